//! Cache prefetching for operators that visit large state in a random order.

/// How many elements ahead a loop prefetches: about as many cache misses as a core can overlap.
pub const PREFETCH_DISTANCE: usize = 48;

/// How many elements a loop prefetches in a row.
///
/// A prefetch that misses the TLB retires only after its page walk, so walks overlap only if their
/// instructions are close together. See `journal/rank-groups-kernel.md`.
const BURST_LENGTH: usize = 16;

/// A second iterator over the elements of a loop, which stays at least [`PREFETCH_DISTANCE`] ahead.
pub struct Lookahead<I> {
    elements: I,
    /// Most lists of an epoch are short, so the first elements need prefetching too.
    burst_length: usize,
    /// The number of calls before the next burst.
    remaining_count: usize,
}

impl<I: Iterator> Lookahead<I> {
    /// Creates the lookahead of a loop over `elements`.
    pub fn new(elements: impl IntoIterator<IntoIter = I>) -> Self {
        Self::with_distance(elements, PREFETCH_DISTANCE)
    }

    /// Like [`Self::new`], but stays `distance` elements ahead. A very short loop body needs more.
    pub fn with_distance(elements: impl IntoIterator<IntoIter = I>, distance: usize) -> Self {
        Self {
            elements: elements.into_iter(),
            burst_length: distance + BURST_LENGTH,
            remaining_count: 0,
        }
    }

    /// Passes the elements that come within range to `prefetch`. Call it once per element.
    #[inline]
    pub fn advance(&mut self, prefetch: impl FnMut(I::Item)) {
        if self.remaining_count == 0 {
            let length = std::mem::replace(&mut self.burst_length, BURST_LENGTH);
            self.elements.by_ref().take(length).for_each(prefetch);
            self.remaining_count = BURST_LENGTH;
        }
        self.remaining_count -= 1;
    }
}

/// Starts loading `array[index]` into the cache. `index` may be out of bounds.
///
/// It targets the second level, which overlaps three times as many misses as the first. See
/// `journal/rank-on-out-lists.md`.
#[inline]
pub fn prefetch<T>(array: &[T], index: usize) {
    let address = array.as_ptr().wrapping_add(index);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: A prefetch never faults, whatever the address, and SSE is part of x86-64.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Like [`prefetch`], for elements whose size is no power of two, so that some span two cache lines.
///
/// Even one such element in 32 costs more than the second prefetch, because its miss overlaps no other.
#[inline]
pub fn prefetch_packed<T>(array: &[T], index: usize) {
    prefetch(array, index);
    prefetch(array, index + 1);
}
