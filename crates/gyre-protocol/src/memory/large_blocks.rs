//! Lets the large blocks of unguarded threads overflow.
//!
//! Workers that overflow produce deltas and batches of any size, which other threads encode, sort and
//! buffer. Those threads never wait for memory, and their small blocks never wait for the disk.

use std::cell::Cell;
use std::sync::{Mutex, PoisonError};

use super::MemoryLimit;
use super::guard::MIN_BUDGET_BYTES;
use super::overflow::get_overflow;
use super::shared_budget::{self, CHUNK_BYTES};

pub(super) const MIN_BLOCK_BYTES: usize = 16 << 10;

/// The percentage of the limit from which such a block overflows. It is above that of the workers, so
/// that the usual buffers stay in memory.
const OVERFLOW_PERCENT: u64 = 91;

/// The limit that a worker of this process has last applied.
static LIMIT: Mutex<Option<MemoryLimit>> = Mutex::new(None);

thread_local! {
    /// The bytes of large blocks that the thread may allocate before it needs the [`shared_budget`].
    static BUDGET_BYTES: Cell<u64> = const { Cell::new(0) };
}

pub(super) fn set_limit(limit: MemoryLimit) {
    *LIMIT.lock().unwrap_or_else(PoisonError::into_inner) = Some(limit);
}

/// Returns whether a block of `byte_count` bytes must come from the overflow, and can.
///
/// The C ABI turns a panic into an abort, because an allocator must not unwind.
pub(super) extern "C" fn must_overflow(byte_count: u64) -> bool {
    if let Some(budget_bytes) = BUDGET_BYTES.get().checked_sub(byte_count) {
        BUDGET_BYTES.set(budget_bytes);
        return false;
    }
    if shared_budget::try_take_bytes(byte_count) {
        BUDGET_BYTES.set(CHUNK_BYTES);
        return false;
    }
    // The measurement allocates too.
    BUDGET_BYTES.set(u64::MAX);
    let limit = *LIMIT.lock().unwrap_or_else(PoisonError::into_inner);
    let mut budget_bytes = MIN_BUDGET_BYTES;
    let mut is_overflowing = false;
    if let Some(overflow) = get_overflow()
        && let Some(usage) = limit.and_then(MemoryLimit::measure_usage)
    {
        let headroom = (usage.limit_bytes / 100 * OVERFLOW_PERCENT)
            .saturating_sub(usage.without_overflow().resident_bytes);
        is_overflowing = byte_count > headroom
            && byte_count <= usage.spare_overflow_bytes
            && overflow.prepare(usage.limit_bytes);
        if is_overflowing {
            budget_bytes = 0;
        }
        shared_budget::renew_budget(headroom.saturating_sub(byte_count));
    }
    BUDGET_BYTES.set(budget_bytes);
    is_overflowing
}
