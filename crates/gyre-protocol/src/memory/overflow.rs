//! The memory that workers get from the disk once the node's own is used up.
//!
//! A small event can need memory in proportion to the state, so no admission rule can promise that
//! accepted input fits. Only later epochs would free memory, so a worker that waited for it could wait forever.

use std::alloc::Layout;
use std::sync::OnceLock;

static OVERFLOW: OnceLock<&'static dyn Overflow> = OnceLock::new();

/// An allocator whose blocks the operating system can write to the disk.
///
/// # Safety
///
/// [`allocate`](Self::allocate) must return null, or a block for its layout that
/// [`contains`](Self::contains) recognizes and that the global allocator's `dealloc` can free.
pub unsafe trait Overflow: Sync {
    /// Returns the free space of the disk, given the `spare_memory_bytes` that a disk in memory could take.
    fn measure_free_bytes(&self, spare_memory_bytes: u64) -> u64;

    /// Precedes allocations, and returns whether they are possible. From then on, their blocks do not
    /// raise the resident memory of the process above `limit_bytes`.
    fn prepare(&self, limit_bytes: u64) -> bool;

    /// Returns a block for `layout`, or null if the disk is full.
    fn allocate(&self, layout: Layout, is_zeroed: bool) -> *mut u8;

    /// Copies `byte_count` bytes between two blocks, of which either may be from [`allocate`](Self::allocate).
    ///
    /// # Safety
    ///
    /// The arguments must be valid for [`std::ptr::copy_nonoverlapping`].
    unsafe fn copy_bytes(&self, source: *const u8, target: *mut u8, byte_count: usize);

    /// Returns whether `block` is from [`allocate`](Self::allocate).
    fn contains(&self, block: *mut u8) -> bool;

    /// Returns the bytes that the blocks take on the disk.
    fn measure_used_bytes(&self) -> u64;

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
