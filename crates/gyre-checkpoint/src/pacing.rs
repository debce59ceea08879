//! Spreads background work over time.
//!
//! Every round waits for the slowest worker, so a burst on any one node delays the whole cluster.

use std::time::Duration;

use gyre_protocol::{Instant, NodeId};

/// The length of a background read. It fits in one large packet, and occupies a link of 87 MB/s
/// for 0.6 ms.
const CHUNK_LENGTH: u64 = 48 << 10;

/// The length of a read that a worker instance is waiting for.
const URGENT_CHUNK_LENGTH: u64 = 256 << 10;

/// The outstanding bytes of a transfer that a worker instance is waiting for.
const RESTORE_WINDOW: u64 = 16 * URGENT_CHUNK_LENGTH;

/// How often the window of a late background transfer doubles at most.
const MAX_WINDOW_DOUBLINGS: u32 = 4;

/// The longest time over which a transfer is spread. It delays the checkpoint's commit, and so
/// lengthens a replay.
const MAX_TRANSFER_DURATION: Duration = Duration::from_millis(1500);

/// The longest pause between two reads, so that a short transfer ends early.
const MAX_READ_INTERVAL: Duration = Duration::from_millis(40);

/// The shortest pause between two background reads, which limits a transfer to 12 MB/s. On a
/// one-core machine, every byte sent takes processor time from the worker.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(4);

/// That limit doubles after each such period, so that a state of gigabytes gets its second copy too.
const RATE_DOUBLING_PERIOD: Duration = Duration::from_secs(8);

/// The rate of a [`TransferMode::Repair`] doubles after each such period. A transfer takes that long only
/// if the deltas that accumulate meanwhile are about as fast.
const REPAIR_RATE_DOUBLING_PERIOD: Duration = Duration::from_secs(180);

/// A repair has this time's worth of bytes outstanding, and at least two reads. It exceeds a round trip
/// between two loaded machines. A twin whose link or store is saturated answers later, which lowers the rate.
const REPAIR_WINDOW_DURATION: Duration = Duration::from_millis(40);

/// A repair makes up for a pause of at most this time, such as a sync.
const MAX_REPAIR_BURST_DURATION: Duration = Duration::from_millis(50);

/// The greatest result of [`select_save_delay`]. Senders retain their batches for that much longer.
const MAX_SAVE_DELAY: Duration = Duration::from_secs(2);

/// The pause after a slice of a merge on a node that holds one worker's checkpoints, as a multiple
/// of the slice's duration.
const MERGE_PAUSE_RATIO: u32 = 32;

/// The longest such pause. A slice that blocks on the disk leaves the processor to others already.
const MAX_MERGE_PAUSE: Duration = Duration::from_millis(30);

/// Returns the pause after a slice of a merge that took `slice_duration`, on a node that merges
/// for `worker_count` workers in turn.
pub fn select_merge_pause(slice_duration: Duration, worker_count: usize) -> Duration {
    (slice_duration * MERGE_PAUSE_RATIO).min(MAX_MERGE_PAUSE) / worker_count as u32
}

/// The number of uncommitted checkpoints up to which saves are not paced.
const MAX_UNPACED_CHECKPOINTS: usize = 64;

/// What each further uncommitted checkpoint adds to the pause between two saves.
const SAVE_PAUSE_INCREMENT: Duration = Duration::from_millis(5);

/// The longest such pause. It is below the default `checkpoint_interval`, so that new epochs do not
/// wait for a commit.
const MAX_SAVE_PAUSE: Duration = Duration::from_secs(1);

/// Returns the pause between two saves of a worker that has `uncommitted_count` checkpoints.
///
/// A replay produces checkpoints faster than the other holder copies them, and only committed runs
/// are merged. The pause slows it to the rate of the commits, which bounds the number of runs.
pub fn select_save_pause(uncommitted_count: usize) -> Duration {
    let excess_count = uncommitted_count.saturating_sub(MAX_UNPACED_CHECKPOINTS);
    (SAVE_PAUSE_INCREMENT * u32::try_from(excess_count).unwrap_or(u32::MAX)).min(MAX_SAVE_PAUSE)
}

/// What a transfer is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferMode {
    /// It keeps a backup current.
    Background,
    /// It prepares a missing second copy, and has to outpace the deltas that accumulate meanwhile.
    /// No epoch waits for that copy, but every epoch waits for the twin that it reads from.
    Repair { bytes_per_second: u64 },
    /// Epochs are waiting for it, so it runs at full speed.
    Urgent,
}

/// Returns the time after which `node` starts to save a delta of `worker`, which has two copies.
///
/// All workers finish a checkpoint in the same epoch. If they also encoded it at the same time, both
/// copies of a worker would be slow together, and the saves would occupy all cores of a node. Multiples
/// of an irrational number spread any range of ids evenly.
pub fn select_save_delay(node: NodeId, worker: usize, checkpoint_interval: Duration) -> Duration {
    let fraction = (f64::from(node.0) * 0.618_034 + worker as f64 * 0.267_949).fract();
    (checkpoint_interval * 2 / 3)
        .min(MAX_SAVE_DELAY)
        .mul_f64(fraction)
}

/// Schedules the reads of one transfer.
///
/// A background transfer is spread over half a checkpoint interval, with one read outstanding. If
/// that is too slow for its length or its link, the window doubles after each further such period.
/// A whole checkpoint takes longer, because of the rate limit.
pub struct TransferPacer {
    start_time: Instant,
    duration: Duration,
    read_interval: Duration,
    next_read_time: Instant,
    /// When the rate limit allows the next read.
    rate_limit_time: Instant,
    pub mode: TransferMode,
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
            rate_limit_time: now,
            mode: TransferMode::Background,
        }
    }

    /// Returns when the next read is due, or `None` if `outstanding_bytes` fill the window.
    pub fn get_read_time(&self, now: Instant, outstanding_bytes: u64) -> Option<Instant> {
        let read_time = match self.mode {
            TransferMode::Background => self.next_read_time.max(self.rate_limit_time),
            TransferMode::Repair { .. } => self.rate_limit_time,
            TransferMode::Urgent => now,
        };
        (outstanding_bytes < self.get_window(now)).then_some(read_time)
    }

    /// Returns the length of a read of at most `unread_bytes` if one is due, and schedules the next
    /// one. The pause is proportional to that length, so many short runs cost no more than a long one.
    pub fn start_read(
        &mut self,
        now: Instant,
        outstanding_bytes: u64,
        unread_bytes: u64,
    ) -> Option<u64> {
        if self.get_read_time(now, outstanding_bytes)? > now {
            return None;
        }
        if self.mode == TransferMode::Urgent {
            return Some(unread_bytes.min(URGENT_CHUNK_LENGTH));
        }
        let length = unread_bytes.min(CHUNK_LENGTH);
        let scale_pause = |pause: Duration| pause * length as u32 / CHUNK_LENGTH as u32;
        self.next_read_time += scale_pause(self.read_interval);
        // A late poll is made up for by `max_delay` at most, which bounds a burst.
        let (interval, period, max_delay) = match self.mode {
            TransferMode::Repair { bytes_per_second } => (
                Duration::from_secs_f64(CHUNK_LENGTH as f64 / bytes_per_second as f64),
                REPAIR_RATE_DOUBLING_PERIOD,
                MAX_REPAIR_BURST_DURATION,
            ),
            _ => (MIN_READ_INTERVAL, RATE_DOUBLING_PERIOD, MIN_READ_INTERVAL),
        };
        let delay = (now - self.rate_limit_time).saturating_sub(max_delay);
        self.rate_limit_time +=
            delay + scale_pause(interval) / 2_u32.saturating_pow(self.count_periods(now, period));
        Some(length)
    }

    fn get_window(&self, now: Instant) -> u64 {
        let (initial_window, period) = match self.mode {
            TransferMode::Background => (CHUNK_LENGTH, self.duration),
            TransferMode::Repair { bytes_per_second } => {
                let window = bytes_per_second as f64 * REPAIR_WINDOW_DURATION.as_secs_f64();
                (
                    (window as u64).max(2 * CHUNK_LENGTH),
                    REPAIR_RATE_DOUBLING_PERIOD,
                )
            }
            TransferMode::Urgent => return RESTORE_WINDOW,
        };
        initial_window << self.count_periods(now, period).min(MAX_WINDOW_DOUBLINGS)
    }

    /// Returns how many whole `period`s have passed since the start.
    fn count_periods(&self, now: Instant, period: Duration) -> u32 {
        (now - self.start_time).div_duration_f64(period) as u32
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const REPAIR: TransferMode = TransferMode::Repair {
        bytes_per_second: 16_000_000,
    };

    #[test]
    fn save_delays_cover_two_thirds_of_the_interval_evenly() {
        let mut node_counts = [0; 10];
        for id in 0..200 {
            let delay = select_save_delay(NodeId(id), 0, Duration::from_secs(3));
            node_counts[delay.as_millis() as usize / 200] += 1;
        }
        assert!(
            node_counts.iter().all(|count| (18..=22).contains(count)),
            "{node_counts:?}"
        );
    }

    #[test]
    fn four_workers_of_a_node_save_at_separate_times() {
        for id in 0..15 {
            let get_delay = |index| {
                select_save_delay(NodeId(id), 4 * id as usize + index, Duration::from_secs(3))
            };
            let mut delays = [0, 1, 2, 3].map(get_delay);
            delays.sort_unstable();
            assert!(
                (delays.windows(2)).all(|pair| pair[1] - pair[0] > Duration::from_millis(350)),
                "{delays:?}"
            );
        }
    }

    /// Returns the duration and the greatest window of a transfer whose reads take `round_trip`.
    fn simulate_transfer(
        byte_count: u64,
        round_trip: Duration,
        mode: TransferMode,
    ) -> (Duration, u64) {
        let mut now = Instant::ZERO;
        let mut pacer = TransferPacer::new(now, byte_count, Duration::from_secs(3));
        pacer.mode = mode;
        let (mut received_bytes, mut outstanding_bytes, mut max_window) = (0, 0, 0);
        let mut reads = VecDeque::new();
        while received_bytes < byte_count {
            while let Some(length) = pacer.start_read(now, outstanding_bytes, u64::MAX) {
                reads.push_back((now + round_trip, length));
                outstanding_bytes += length;
            }
            max_window = max_window.max(outstanding_bytes);
            let reply_time = reads.front().map(|&(time, _)| time);
            let read_time = pacer.get_read_time(now, outstanding_bytes);
            now = reply_time.into_iter().chain(read_time).min().unwrap();
            while let Some((_, length)) = reads.pop_front_if(|(time, _)| *time <= now) {
                outstanding_bytes -= length;
                received_bytes += length;
            }
        }
        (now - Instant::ZERO, max_window)
    }

    #[test]
    fn delta_is_spread_over_half_an_interval_in_single_chunks() {
        let (duration, window) =
            simulate_transfer(4 << 20, Duration::from_millis(2), TransferMode::Background);
        assert!(
            (1400..=1500).contains(&duration.as_millis()),
            "{duration:?}"
        );
        assert_eq!(window, CHUNK_LENGTH);
    }

    #[test]
    fn window_grows_on_a_slow_link() {
        let (duration, window) = simulate_transfer(
            200 << 20,
            Duration::from_millis(20),
            TransferMode::Background,
        );
        assert!(duration < Duration::from_secs(20), "{duration:?}");
        assert!(window > 4 * CHUNK_LENGTH, "{window}");
    }

    #[test]
    fn whole_checkpoint_is_rate_limited_and_a_huge_one_accelerates() {
        for (mode, byte_count, expected_seconds) in [
            (TransferMode::Background, 70 << 20, 5..7),
            (TransferMode::Background, 7500 << 20, 45..60),
            (REPAIR, 70 << 20, 4..5),
            (REPAIR, 1_500_000_000, 92..95),
        ] {
            let (duration, _) = simulate_transfer(byte_count, Duration::from_millis(1), mode);
            assert!(
                expected_seconds.contains(&duration.as_secs()),
                "{duration:?}"
            );
        }
    }

    #[test]
    fn repair_keeps_its_rate_between_loaded_machines_and_slows_down_on_a_saturated_source() {
        for (round_trip_milliseconds, expected_seconds) in [(25, 31), (100, 72)] {
            let round_trip = Duration::from_millis(round_trip_milliseconds);
            let (duration, window) = simulate_transfer(500_000_000, round_trip, REPAIR);
            assert_eq!(duration.as_secs(), expected_seconds);
            assert!(window <= 14 * CHUNK_LENGTH, "{window}");
        }
    }

    #[test]
    fn urgent_transfer_does_not_pause() {
        let round_trip = Duration::from_millis(2);
        assert_eq!(
            simulate_transfer(RESTORE_WINDOW, round_trip, TransferMode::Urgent),
            (round_trip, RESTORE_WINDOW)
        );
    }
}
