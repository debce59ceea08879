//! Spreads background work over time.
//!
//! Every round waits for the slowest worker, so a burst on any one node delays the whole cluster.

use std::time::Duration;

use crate::Instant;

/// The length of a background read. It fits in one large packet, and occupies a link of 87 MB/s
/// for 0.6 ms.
const CHUNK_LENGTH: u64 = 48 << 10;

/// The greatest length of any read.
const MAX_CHUNK_LENGTH: u64 = 256 << 10;

/// The outstanding bytes of a transfer that a worker instance is waiting for.
const RESTORE_WINDOW: u64 = 16 * MAX_CHUNK_LENGTH;

/// How often the window of a late background transfer doubles at most.
const MAX_WINDOW_DOUBLINGS: u32 = 4;

/// The longest time over which a transfer is spread. It delays the checkpoint's commit, and so
/// lengthens a replay.
const MAX_TRANSFER_DURATION: Duration = Duration::from_millis(1500);

/// The longest pause between two reads, so that a short transfer ends early.
const MAX_READ_INTERVAL: Duration = Duration::from_millis(40);

/// The pause after a slice of a merge, as a multiple of the slice's duration.
const MERGE_PAUSE_RATIO: u32 = 9;

/// The longest such pause. A slice that blocks on the disk leaves the processor to others already.
const MAX_MERGE_PAUSE: Duration = Duration::from_millis(20);

/// Returns the pause after a slice of a merge that took `slice_duration`.
pub fn select_merge_pause(slice_duration: Duration) -> Duration {
    (slice_duration * MERGE_PAUSE_RATIO).min(MAX_MERGE_PAUSE)
}

/// Schedules the reads of one transfer.
///
/// A background transfer is spread over half a checkpoint interval, with one read outstanding. If
/// that is too slow for its length or its link, the window doubles after each further such period.
pub struct TransferPacer {
    start_time: Instant,
    duration: Duration,
    read_interval: Duration,
    next_read_time: Instant,
    /// Whether a worker instance is waiting for the transfer, which then runs at full speed.
    pub is_urgent: bool,
}

impl TransferPacer {
    /// Starts the schedule for `byte_count` bytes.
    pub fn new(now: Instant, byte_count: u64, checkpoint_interval: Duration) -> Self {
        let duration = (checkpoint_interval / 2).min(MAX_TRANSFER_DURATION);
        let read_count = u32::try_from(byte_count / CHUNK_LENGTH + 1).unwrap_or(u32::MAX);
        Self {
            start_time: now,
            duration,
            read_interval: (duration / read_count).min(MAX_READ_INTERVAL),
            next_read_time: now,
            is_urgent: false,
        }
    }

    /// Returns when the next read is due, or `None` if `outstanding_bytes` fill the window.
    pub fn get_read_time(&self, now: Instant, outstanding_bytes: u64) -> Option<Instant> {
        let read_time = if self.is_urgent {
            now
        } else {
            self.next_read_time
        };
        (outstanding_bytes < self.get_window(now)).then_some(read_time)
    }

    /// Returns the greatest length of a read if one is due, and schedules the next one.
    pub fn start_read(&mut self, now: Instant, outstanding_bytes: u64) -> Option<u64> {
        if self.get_read_time(now, outstanding_bytes)? > now {
            return None;
        }
        self.next_read_time += self.read_interval;
        Some((self.get_window(now) / 2).clamp(CHUNK_LENGTH, MAX_CHUNK_LENGTH))
    }

    fn get_window(&self, now: Instant) -> u64 {
        if self.is_urgent {
            return RESTORE_WINDOW;
        }
        let period_count = (now - self.start_time).as_nanos() / self.duration.as_nanos().max(1);
        CHUNK_LENGTH << period_count.min(MAX_WINDOW_DOUBLINGS.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the duration and the greatest window of a transfer whose reads take `round_trip`.
    fn simulate_transfer(
        byte_count: u64,
        round_trip: Duration,
        is_urgent: bool,
    ) -> (Duration, u64) {
        let mut now = Instant::ZERO;
        let mut pacer = TransferPacer::new(now, byte_count, Duration::from_secs(3));
        pacer.is_urgent = is_urgent;
        let (mut received_bytes, mut max_window) = (0, 0);
        while received_bytes < byte_count {
            now = now.max(pacer.get_read_time(now, 0).unwrap());
            let mut outstanding_bytes = 0;
            while let Some(length) = pacer.start_read(now, outstanding_bytes) {
                outstanding_bytes += length;
            }
            now += round_trip;
            received_bytes += outstanding_bytes;
            max_window = max_window.max(outstanding_bytes);
        }
        (now - Instant::ZERO, max_window)
    }

    #[test]
    fn delta_is_spread_over_half_an_interval_in_single_chunks() {
        let (duration, window) = simulate_transfer(4 << 20, Duration::from_millis(2), false);
        assert!(
            (1400..=1500).contains(&duration.as_millis()),
            "{duration:?}"
        );
        assert_eq!(window, CHUNK_LENGTH);
    }

    #[test]
    fn window_grows_on_a_slow_link() {
        let (duration, window) = simulate_transfer(200 << 20, Duration::from_millis(20), false);
        assert!(duration < Duration::from_secs(11), "{duration:?}");
        assert_eq!(window, CHUNK_LENGTH << MAX_WINDOW_DOUBLINGS);
    }

    #[test]
    fn urgent_transfer_does_not_pause() {
        let round_trip = Duration::from_millis(2);
        assert_eq!(
            simulate_transfer(RESTORE_WINDOW, round_trip, true),
            (round_trip, RESTORE_WINDOW)
        );
    }
}
