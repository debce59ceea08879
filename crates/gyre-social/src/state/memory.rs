//! Growth and prefetching of the large arrays that are indexed by local index.

/// How many elements ahead a loop prefetches: the latency of memory divided by the time of one
/// iteration, with some margin.
pub const PREFETCH_DISTANCE: usize = 16;

/// Extends `array` with default values to at least `length` elements.
///
/// Capacity grows by an eighth rather than by doubling, because these arrays dominate memory.
#[inline]
pub fn grow_to<T: Clone + Default>(array: &mut Vec<T>, length: usize) {
    #[cold]
    fn grow<T: Clone + Default>(array: &mut Vec<T>, length: usize) {
        if length > array.capacity() {
            array.reserve_exact(length + length / 8 + 16 - array.len());
        }
        array.resize(length, T::default());
    }
    if length > array.len() {
        grow(array, length);
    }
}

/// Starts loading `array[index]` into the cache. `index` may be out of bounds.
#[inline]
pub fn prefetch<T>(array: &[T], index: usize) {
    let address = array.as_ptr().wrapping_add(index);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: A prefetch never faults, whatever the address, and SSE is part of x86-64.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
