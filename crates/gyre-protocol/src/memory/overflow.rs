//! The memory that workers get from the disk once the node's own is used up.
//!
//! A small event can need memory in proportion to the state, so no admission rule can promise that
//! accepted input fits. Only later epochs would free memory, so a worker that waited for it could wait forever.

use std::alloc::Layout;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

static OVERFLOW: OnceLock<&'static dyn Overflow> = OnceLock::new();

/// The addresses of the overflow's blocks. The range is empty unless a thread sees both final values.
static START_ADDRESS: AtomicUsize = AtomicUsize::new(usize::MAX);
static END_ADDRESS: AtomicUsize = AtomicUsize::new(0);

/// An allocator whose blocks the operating system can write to the disk.
///
/// # Safety
///
/// [`allocate`](Self::allocate) must return null, or a block for its layout within the range of an
/// earlier [`set_overflow_addresses`]. No other allocator may use that range.
pub unsafe trait Overflow: Sync {
    /// Returns the free space of the disk, given the `spare_memory_bytes` that a disk in memory could take.
    fn measure_free_bytes(&self, spare_memory_bytes: u64) -> u64;

    /// Precedes allocations, and returns whether they are possible. From then on, their blocks do not
    /// raise the resident memory of the process above `limit_bytes`.
    fn prepare(&self, limit_bytes: u64) -> bool;

    /// Returns a block for `layout`, or null if the disk is full.
    fn allocate(&self, layout: Layout, is_zeroed: bool) -> *mut u8;

    /// Frees `block`.
    ///
    /// # Safety
    ///
    /// `block` must be from [`allocate`](Self::allocate) with `layout`, and is not used afterwards.
    unsafe fn deallocate(&self, block: *mut u8, layout: Layout);

    /// Sets whether this thread is in an [`AccessScope`], and returns whether it was.
    fn set_in_scope(&self, is_in_scope: bool) -> bool;

    /// Returns the bytes that the blocks take on the disk, including the free space between them.
    fn measure_used_bytes(&self) -> u64;

    /// Returns the total size of the blocks that have not been freed.
    fn count_live_bytes(&self) -> u64;

    /// Returns the resident memory of the process without these blocks, unless there never were any.
    fn measure_other_bytes(&self) -> Option<u64>;
}

/// Lets the workers of this process use `overflow`. The first call wins.
pub fn set_overflow(overflow: &'static dyn Overflow) {
    _ = OVERFLOW.set(overflow);
}

#[inline]
pub(super) fn get_overflow() -> Option<&'static dyn Overflow> {
    OVERFLOW.get().copied()
}

/// Declares the `addresses` of all blocks of the overflow, once and before its first allocation.
pub fn set_overflow_addresses(addresses: Range<usize>) {
    START_ADDRESS.store(addresses.start, Ordering::Relaxed);
    END_ADDRESS.store(addresses.end, Ordering::Relaxed);
}

/// Returns the overflow if `block` is from it. Every deallocation calls this.
#[inline]
pub(super) fn find_owning_overflow(block: *mut u8) -> Option<&'static dyn Overflow> {
    let addresses = START_ADDRESS.load(Ordering::Relaxed)..END_ADDRESS.load(Ordering::Relaxed);
    addresses.contains(&block.addr()).then(get_overflow)?
}

/// A period in which this thread may access much of the overflow. An access maps pages without a call
/// of the allocator, so the thread is interrupted meanwhile to keep the resident memory within the limit.
///
/// While there is no overflow, it costs a few instructions. The thread should not sleep in it.
#[must_use]
pub struct AccessScope {
    was_in_scope: bool,
    /// The scope belongs to its thread.
    _marker: std::marker::PhantomData<*const ()>,
}

impl AccessScope {
    /// Starts the period, which ends when the result is dropped.
    pub fn enter() -> Self {
        Self::replace_state(true)
    }

    /// Interrupts the current period, if any, until the result is dropped.
    pub(super) fn suspend() -> Self {
        Self::replace_state(false)
    }

    fn replace_state(is_in_scope: bool) -> Self {
        Self {
            was_in_scope: get_overflow().is_some_and(|it| it.set_in_scope(is_in_scope)),
            _marker: std::marker::PhantomData,
        }
    }
}

impl Drop for AccessScope {
    fn drop(&mut self) {
        get_overflow().map(|overflow| overflow.set_in_scope(self.was_in_scope));
    }
}
