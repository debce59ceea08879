//! What all threads together may allocate between two measurements of the memory.
//!
//! With a budget per thread, the excess over a level would grow with the number of threads, and a
//! thread could spend on a full node what it was granted on an empty one.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The memory is measured again once this fraction of the headroom is allocated.
const HEADROOM_DIVISOR: u64 = 8;

/// What a thread takes at a time, so that few allocations write to the shared counter.
pub(super) const CHUNK_BYTES: u64 = 256 << 10;

static BUDGET_BYTES: AtomicU64 = AtomicU64::new(0);

/// The sum of [`OWN_UNTOUCHED_BYTES`] over all threads.
static UNTOUCHED_BYTES: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// The size of a block that the thread is allocating or filling. A measurement misses its untouched pages.
    static OWN_UNTOUCHED_BYTES: Cell<u64> = const { Cell::new(0) };
}

/// Takes `byte_count` bytes and a chunk, and returns whether the budget had them beside the untouched
/// blocks of other threads.
pub(super) fn try_take_bytes(byte_count: u64) -> bool {
    let untouched_bytes = (UNTOUCHED_BYTES.load(Relaxed)).saturating_sub(OWN_UNTOUCHED_BYTES.get());
    let subtract = |bytes: u64| {
        (bytes.checked_sub(byte_count.saturating_add(CHUNK_BYTES)))
            .filter(|&remaining_bytes| remaining_bytes >= untouched_bytes)
    };
    BUDGET_BYTES.try_update(Relaxed, Relaxed, subtract).is_ok()
}

/// Renews the budget after a measurement that leaves `headroom` bytes.
pub(super) fn renew_budget(headroom: u64) {
    BUDGET_BYTES.store(headroom / HEADROOM_DIVISOR, Relaxed);
}

/// Sets the size of the block that this thread is about to fill, and returns that of all other threads.
pub(super) fn set_untouched_bytes(byte_count: u64) -> u64 {
    let former_bytes = OWN_UNTOUCHED_BYTES.replace(byte_count);
    let difference = byte_count.wrapping_sub(former_bytes);
    (UNTOUCHED_BYTES.fetch_add(difference, Relaxed)).wrapping_sub(former_bytes)
}

/// Records that this thread has filled its block.
#[inline]
pub(super) fn clear_untouched_bytes() {
    if OWN_UNTOUCHED_BYTES.get() > 0 {
        set_untouched_bytes(0);
    }
}
