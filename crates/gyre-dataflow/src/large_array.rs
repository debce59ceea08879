//! An array that has a memory mapping of its own once it is large.

use std::alloc::{self, Layout};
use std::fmt;
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;
use std::sync::OnceLock;

use crate::growth::{assert_array_length, record_array_length};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A smaller array lives in the global allocator.
const MIN_MAPPED_BYTES: usize = HUGE_PAGE_BYTES;
/// A multiple of every page size.
const MAPPING_UNIT_BYTES: usize = 64 << 10;
/// The size from which a partly used huge page wastes little. A smaller mapping ends in small pages.
const MIN_ROUNDED_BYTES: usize = 3 * HUGE_PAGE_BYTES;
/// The most spare capacity that a growth adds to a mapping.
const MAX_SPARE_BYTES: usize = 8 << 20;

static MAPPING_HOOK: OnceLock<fn(MappingEvent) -> bool> = OnceLock::new();

/// What a [`LargeArray`] does outside the global allocator.
#[derive(Clone, Copy, Debug)]
pub enum MappingEvent {
    /// The array asks to map this many more bytes. If the hook returns `false`, it moves to the global allocator.
    Growth(usize),
    /// The mapped bytes are about to change by this difference.
    Resize(isize),
    /// The operating system has refused a mapping, and the process is about to abort.
    Failure,
}

/// Makes every [`LargeArray`] call `hook`. The first call wins.
pub fn set_mapping_hook(hook: fn(MappingEvent) -> bool) {
    _ = MAPPING_HOOK.set(hook);
}

fn report_event(event: MappingEvent) -> bool {
    MAPPING_HOOK.get().is_none_or(|hook| hook(event))
}

/// A growable array for large operator state, and for the large buffers of a load.
///
/// On Linux, an array of 2 MiB or more grows without a copy and by at most an eighth, asks for
/// huge pages, and returns its pages to the operating system when it shrinks or is dropped.
///
/// # Panics
///
/// [`Self::resize`] and [`Self::grow_to`] panic as [`assert_array_length`] does.
pub struct LargeArray<T: Copy> {
    /// Dangling while `capacity_bytes` is 0. The first `length` elements are initialized.
    pointer: NonNull<T>,
    length: usize,
    capacity_bytes: usize,
    /// Whether the kernel owns the block, and not the global allocator.
    is_mapped: bool,
}

// SAFETY: The array owns its elements, like a `Vec`.
unsafe impl<T: Copy + Send> Send for LargeArray<T> {}
// SAFETY: A shared reference to the array gives only shared references to its elements.
unsafe impl<T: Copy + Sync> Sync for LargeArray<T> {}

fn is_large(byte_count: usize) -> bool {
    cfg!(target_os = "linux") && byte_count >= MIN_MAPPED_BYTES
}

fn round_capacity(byte_count: usize) -> usize {
    byte_count.next_multiple_of(match byte_count {
        ..MIN_MAPPED_BYTES => 1,
        MIN_MAPPED_BYTES..MIN_ROUNDED_BYTES => MAPPING_UNIT_BYTES,
        _ => HUGE_PAGE_BYTES,
    })
}

impl<T: Copy> LargeArray<T> {
    /// Creates an empty array, without an allocation.
    pub const fn new() -> Self {
        const { assert!(size_of::<T>() > 0 && align_of::<T>() <= 4096) };
        Self {
            pointer: NonNull::dangling(),
            length: 0,
            capacity_bytes: 0,
            is_mapped: false,
        }
    }

    /// Returns the number of elements that fit in the current allocation.
    #[inline]
    pub fn capacity(&self) -> usize {
        self.capacity_bytes / size_of::<T>()
    }

    /// Appends `element`.
    #[inline]
    pub fn push(&mut self, element: T) {
        self.extend_from_slice(&[element]);
    }

    /// Appends `elements`.
    #[inline]
    pub fn extend_from_slice(&mut self, elements: &[T]) {
        self.reserve_length(self.length + elements.len());
        // SAFETY: The capacity suffices, and `elements` cannot borrow from `self`.
        unsafe {
            let end = self.pointer.as_ptr().add(self.length);
            end.copy_from_nonoverlapping(elements.as_ptr(), elements.len());
        }
        self.length += elements.len();
    }

    /// Appends copies of `element`, or [truncates](Self::truncate), to reach `length`.
    pub fn resize(&mut self, length: usize, element: T) {
        if length <= self.length {
            return self.truncate(length);
        }
        if length > self.capacity() {
            assert_array_length::<T>(length);
            self.grow_capacity(length);
        }
        for index in self.length..length {
            // SAFETY: `index` is below the capacity.
            unsafe { self.pointer.add(index).write(element) };
        }
        self.length = length;
    }

    /// Appends default elements until there are at least `length`.
    #[inline]
    pub fn grow_to(&mut self, length: usize)
    where
        T: Default,
    {
        if length > self.length {
            self.resize(length, T::default());
        }
    }

    /// Keeps at most `length` elements, and releases the capacity beyond twice the usual spare one.
    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
        let used_bytes = self.length * size_of::<T>();
        if round_capacity(used_bytes + 2 * self.get_spare_bytes(used_bytes)) < self.capacity_bytes {
            self.shrink_to_fit();
        }
    }

    /// Releases the spare capacity.
    pub fn shrink_to_fit(&mut self) {
        self.reallocate(round_capacity(self.length * size_of::<T>()));
    }

    /// Removes all elements, and releases their memory.
    pub fn clear(&mut self) {
        self.truncate(0);
    }

    #[inline]
    fn reserve_length(&mut self, length: usize) {
        if length > self.capacity() {
            self.grow_capacity(length);
        }
    }

    #[cold]
    fn grow_capacity(&mut self, length: usize) {
        record_array_length::<T>(length);
        let layout = Layout::array::<T>(length).expect("length exceeds the address space");
        self.reallocate(round_capacity(
            layout.size() + self.get_spare_bytes(layout.size()),
        ));
    }

    /// Returns the spare capacity that the array gets when it grows to `byte_count` bytes.
    fn get_spare_bytes(&self, byte_count: usize) -> usize {
        // A large array outside a mapping is copied at each growth.
        let is_copied = !self.is_mapped && is_large(self.capacity_bytes);
        if is_large(byte_count) && !is_copied {
            (byte_count / 8).min(MAX_SPARE_BYTES)
        } else {
            byte_count / 4 + 64
        }
    }

    /// Sets the capacity to `size` bytes, which must hold the current elements.
    fn reallocate(&mut self, size: usize) {
        let (old_block, old_size) = (self.pointer.as_ptr().cast::<u8>(), self.capacity_bytes);
        let [old_layout, layout] = [old_size, size].map(|byte_count| {
            Layout::from_size_align(byte_count, align_of::<T>())
                .expect("size exceeds the address space")
        });
        let growth_bytes = size.saturating_sub(if self.is_mapped { old_size } else { 0 });
        let is_mapped = is_large(size) && report_event(MappingEvent::Growth(growth_bytes));
        let check_block =
            |block| NonNull::new(block).unwrap_or_else(|| alloc::handle_alloc_error(layout));
        // SAFETY: `old_block` is from the previous call, whose layout was `old_layout`, and
        // `self.is_mapped` names its owner. Both blocks hold `length` elements.
        let block = unsafe {
            if old_size.min(size) > 0 && self.is_mapped == is_mapped {
                check_block(match is_mapped {
                    true => resize_mapping(old_block, old_size, size),
                    false => alloc::realloc(old_block, old_layout, size),
                })
            } else {
                let block = check_block(match size {
                    0 => std::ptr::without_provenance_mut(layout.align()),
                    _ if is_mapped => resize_mapping(std::ptr::null_mut(), 0, size),
                    _ => alloc::alloc(layout),
                });
                old_block.copy_to_nonoverlapping(block.as_ptr(), self.length * size_of::<T>());
                if self.is_mapped {
                    resize_mapping(old_block, old_size, 0);
                } else if old_size > 0 {
                    alloc::dealloc(old_block, old_layout);
                }
                block
            }
        };
        (self.pointer, self.capacity_bytes, self.is_mapped) = (block.cast(), size, is_mapped);
    }
}

/// Creates, resizes or removes a mapping, and returns its address, or null after a failure.
///
/// # Safety
///
/// Unless `old_size` is 0, the caller must own a mapping of that size at `address`.
#[cfg(target_os = "linux")]
unsafe fn resize_mapping(address: *mut u8, old_size: usize, size: usize) -> *mut u8 {
    report_event(MappingEvent::Resize(size as isize - old_size as isize));
    // SAFETY: The calls affect only the caller's mapping, or a new one.
    unsafe {
        if size == 0 {
            libc::munmap(address.cast(), old_size);
            return std::ptr::null_mut();
        }
        let protection = libc::PROT_READ | libc::PROT_WRITE;
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
        // The kernel aligns a new address to a huge page only if the size is a multiple of that.
        let aligned_size = size.next_multiple_of(HUGE_PAGE_BYTES);
        let address = match old_size {
            0 => libc::mmap(std::ptr::null_mut(), aligned_size, protection, flags, -1, 0),
            _ => libc::mremap(address.cast(), old_size, aligned_size, libc::MREMAP_MAYMOVE),
        };
        if address == libc::MAP_FAILED {
            report_event(MappingEvent::Failure);
            return std::ptr::null_mut();
        }
        if aligned_size > size {
            libc::munmap(address.byte_add(size), aligned_size - size);
        }
        if old_size == 0 {
            libc::madvise(address, size, libc::MADV_HUGEPAGE);
        }
        address.cast()
    }
}

#[cfg(not(target_os = "linux"))]
unsafe fn resize_mapping(_: *mut u8, _: usize, _: usize) -> *mut u8 {
    unreachable!("arrays are mapped only on Linux")
}

impl<T: Copy> Drop for LargeArray<T> {
    fn drop(&mut self) {
        self.length = 0;
        self.reallocate(0);
    }
}

impl<T: Copy> Deref for LargeArray<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: The first `length` elements are initialized.
        unsafe { std::slice::from_raw_parts(self.pointer.as_ptr(), self.length) }
    }
}

impl<T: Copy> DerefMut for LargeArray<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: The first `length` elements are initialized, and `self` is borrowed exclusively.
        unsafe { std::slice::from_raw_parts_mut(self.pointer.as_ptr(), self.length) }
    }
}

impl<T: Copy> Default for LargeArray<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T: Copy> Clone for LargeArray<T> {
    fn clone(&self) -> Self {
        let mut array = Self::new();
        array.extend_from_slice(self);
        array
    }
}

impl<T: Copy + fmt::Debug> fmt::Debug for LargeArray<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self[..].fmt(formatter)
    }
}

impl<T: Copy> Extend<T> for LargeArray<T> {
    #[inline]
    fn extend<I: IntoIterator<Item = T>>(&mut self, elements: I) {
        elements.into_iter().for_each(|element| self.push(element));
    }
}

impl<T: Copy> FromIterator<T> for LargeArray<T> {
    fn from_iter<I: IntoIterator<Item = T>>(elements: I) -> Self {
        let mut array = Self::new();
        array.extend(elements);
        array
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn elements_survive_each_change_of_storage_and_capacity_follows_the_length() {
        let (mut array, mut expected) = (LargeArray::new(), Vec::new());
        let lengths = [
            3, 0, 100, 30_000, 2_000_000, 2_000_001, 600_000, 50, 40_000, 0,
        ];
        for (length, step) in lengths.into_iter().zip(1..) {
            array.resize(length, [step; 3]);
            expected.resize(length, [step; 3]);
            let elements = (0..1000_u32).map(|value| [value, step, 0]);
            array.extend(elements.clone().take(length));
            expected.extend(elements.take(length));
            assert!(*array == *expected, "length {length}");
            assert!(
                array.capacity() <= array.len() * 3 / 2 + 16,
                "length {length}"
            );
        }
    }

    #[test]
    fn elements_are_aligned() {
        #[derive(Clone, Copy, Default)]
        #[repr(align(64))]
        struct Row(u8);

        let mut array = LargeArray::<Row>::new();
        for length in [1, 100_000, 0] {
            array.resize(length, Row(7));
            assert!(array.as_ptr().is_aligned() && array.iter().all(|row| row.0 == 7));
        }
    }
}
