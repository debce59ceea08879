//! Resident pages that a warm standby sets aside for a restore.
//!
//! On a virtual machine the first touch of a page can cost 10 ms per MiB, several times as much as
//! restoring its content. The reserve pays that in advance, and is freed just before a restore, so
//! that the allocator hands the same pages out again. Like the allocator, it belongs to the process.

use std::time::Duration;

use parking_lot::Mutex;

use crate::Instant;
use crate::control::MemoryUsage;

/// The length of one allocation, and the greatest growth per [`MemoryReserve::adjust_size`].
const CHUNK_BYTES: u64 = 4 << 20;

/// The pause in growth after a release, so that the reserve does not take its pages back from the restore.
const GROWTH_PAUSE: Duration = Duration::from_secs(10);

/// The reserve that all standbys of the process share, because the node takes over one worker.
pub(crate) static MEMORY_RESERVE: Mutex<MemoryReserve> = Mutex::new(MemoryReserve::new());

/// Returns whether the process's reserve has given up pages for good since the last call. The
/// allocator should then return its free pages to the operating system.
pub fn poll_reserve_shrinkage() -> bool {
    (MEMORY_RESERVE.try_lock()).is_some_and(|mut reserve| std::mem::take(&mut reserve.has_shrunk))
}

pub(crate) struct MemoryReserve {
    chunks: Vec<Vec<u8>>,
    growth_time: Instant,
    has_shrunk: bool,
}

impl MemoryReserve {
    const fn new() -> Self {
        Self {
            chunks: Vec::new(),
            growth_time: Instant::ZERO,
            has_shrunk: false,
        }
    }

    /// Shrinks to about `target_bytes`, or grows toward it by one chunk. It gives up whatever would
    /// take the node's `usage` above half of its threshold.
    pub fn adjust_size(&mut self, now: Instant, target_bytes: u64, usage: MemoryUsage) {
        let reserved_bytes = self.chunks.len() as u64 * CHUNK_BYTES;
        let max_bytes =
            (usage.threshold_bytes() / 2 + reserved_bytes).saturating_sub(usage.resident_bytes);
        let chunk_count = (target_bytes.min(max_bytes) / CHUNK_BYTES) as usize;
        if self.chunks.len() < chunk_count && now >= self.growth_time {
            // Zeroed memory would be mapped without being touched.
            self.chunks.push(vec![1; CHUNK_BYTES as usize]);
        }
        if self.chunks.len() > chunk_count + chunk_count / 16 {
            self.chunks.truncate(chunk_count);
            self.has_shrunk = true;
        }
    }

    /// Frees all pages, for a restore to reuse.
    pub fn release_pages(&mut self, now: Instant) {
        self.chunks.clear();
        self.has_shrunk = false;
        self.growth_time = now + GROWTH_PAUSE;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adjusts `reserve` 30 times on a node whose threshold is 40 chunks, and returns its chunk count.
    fn settle_reserve(
        reserve: &mut MemoryReserve,
        now: Instant,
        target_chunk_count: u64,
        other_chunk_count: u64,
    ) -> usize {
        for _ in 0..30 {
            let usage = MemoryUsage {
                resident_bytes: (other_chunk_count + reserve.chunks.len() as u64) * CHUNK_BYTES,
                growth_bytes: 0,
                awaited_bytes: 0,
                limit_bytes: 50 * CHUNK_BYTES,
                max_limit_bytes: 50 * CHUNK_BYTES,
            };
            reserve.adjust_size(now, target_chunk_count * CHUNK_BYTES, usage);
        }
        reserve.chunks.len()
    }

    #[test]
    fn reserve_follows_its_target_and_yields_to_other_memory() {
        let mut reserve = MemoryReserve::new();
        for (target, other, expected) in [(8, 2, 8), (25, 2, 18), (5, 2, 5), (5, 17, 3), (5, 30, 0)]
        {
            let chunk_count = settle_reserve(&mut reserve, Instant::ZERO, target, other);
            assert_eq!(chunk_count, expected, "target {target}, other {other}");
            assert_eq!(std::mem::take(&mut reserve.has_shrunk), expected <= 5);
        }
    }

    #[test]
    fn reserve_stays_empty_during_a_restore() {
        let mut reserve = MemoryReserve::new();
        settle_reserve(&mut reserve, Instant::ZERO, 3, 0);
        reserve.release_pages(Instant::ZERO);
        assert_eq!(settle_reserve(&mut reserve, Instant::ZERO, 3, 0), 0);
        assert!(!reserve.has_shrunk);
        let later = Instant::ZERO + GROWTH_PAUSE;
        assert_eq!(settle_reserve(&mut reserve, later, 3, 0), 3);
    }
}
