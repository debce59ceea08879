//! Bounds the time for which a partition's accepted input waits for its epoch's completion.
//!
//! The expected wait is the pending bytes divided by the rate at which bytes complete. Once it is too long,
//! batches are admitted at about that rate. A limit on the bytes alone would admit them in a burst after each
//! completion, and epochs of uneven size leave workers idle.
//!
//! A stall or a pause of the producers also causes a long wait, but the backlog then drains by itself. So the
//! rate that the partition has recently carried is always admitted. See `journal/pending-time.md`.

use std::collections::VecDeque;
use std::time::Duration;

use super::{PartitionEnvironment, PartitionState, PartitionsConfig};
use crate::Epoch;

/// Fewer pending bytes are never limited, because the latency of small epochs does not depend on their input.
const MIN_PENDING_BYTES: u64 = 1 << 20;

// The next three are fractions of `max_pending_time`.
/// Nothing is limited while the oldest pending batch is younger.
const MIN_AGE_FRACTION: f64 = 0.4;
/// The limit starts when the geometric mean of that age and of the expected wait exceeds this. At this expected
/// wait, batches are then admitted exactly as fast as they complete.
const TARGET_FRACTION: f64 = 0.77;
/// The time over which a deviation from the target is corrected.
const CORRECTION_FRACTION: f64 = 1.33;

/// The limit ends this long after the last refusal.
const LIMIT_LIFETIME: Duration = Duration::from_secs(1);
/// The time constants of the moving averages.
const SHORT_TIME_CONSTANT: Duration = Duration::from_millis(200);
const MEDIUM_TIME_CONSTANT: Duration = Duration::from_secs(3);
const LONG_TIME_CONSTANT: Duration = Duration::from_secs(10);
/// The carried rate does not rise for this time after a refusal.
const OVERLOAD_LIFETIME: Duration = Duration::from_secs(10);
/// The time constant with which the carried rate is forgotten, while epochs complete.
const CARRIED_TIME_CONSTANT: Duration = Duration::from_secs(100);
/// Input counts as carried only while it completes at this fraction of its rate.
const MIN_CARRIED_FRACTION: f64 = 0.87;
/// Refusals start only above this multiple of the carried rate. They then leave the rate itself.
const CARRIED_RATE_FACTOR: f64 = 1.2;
/// This fraction of the rate of completion is always admitted, because any backlog shrinks at it.
const DRAINING_RATE_FRACTION: f64 = 0.75;
/// A replica that starts with a backlog knows no carried rate. It limits nothing until the backlog is gone,
/// or for this time after the first completion.
const STARTUP_TIME: Duration = Duration::from_secs(60);

/// An exponential moving average of bytes per second.
#[derive(Clone, Copy, Default)]
struct ByteRate(f64);

impl ByteRate {
    fn record_bytes(&mut self, byte_count: u64, elapsed_time: Duration, time_constant: Duration) {
        let weight = (-elapsed_time.div_duration_f64(time_constant)).exp();
        self.0 = self.0 * weight + byte_count as f64 / time_constant.as_secs_f64();
    }
}

/// The recent input and completions of one replica. A follower tracks them too, because a new leader usually
/// starts in a stall.
#[derive(Default)]
pub(super) struct PendingTime {
    /// The time of the last sample, and the next three fields at that time.
    now: Duration,
    max_time: Duration,
    first_incomplete_epoch: Epoch,
    pending_bytes: u64,
    /// When each incomplete epoch with input received its first batch.
    start_times: VecDeque<(Epoch, Duration)>,
    /// The bytes that have completed since the first of `start_times`, with their times.
    completions: VecDeque<(Duration, u64)>,
    completed_at: Duration,
    short_input_rate: ByteRate,
    medium_input_rate: ByteRate,
    long_input_rate: ByteRate,
    completion_rate: ByteRate,
    /// The highest recent rate of both input and completion without an overload.
    carried_rate: ByteRate,
    refused_at: Option<Duration>,
    /// See [`STARTUP_TIME`].
    enforced_from: Option<Duration>,
}

impl PendingTime {
    pub fn new(state: &PartitionState, environment: &PartitionEnvironment) -> Self {
        let (now, first_incomplete_epoch) = (environment.now, environment.first_incomplete_epoch);
        let pending_bytes = state.count_bytes_from(first_incomplete_epoch);
        Self {
            now,
            first_incomplete_epoch,
            pending_bytes,
            start_times: VecDeque::from_iter(
                (pending_bytes > 0).then_some((state.open_epoch(), now)),
            ),
            ..Self::default()
        }
    }

    /// Records the changes since the last sample.
    pub fn record_sample(
        &mut self,
        state: &PartitionState,
        environment: &PartitionEnvironment,
        config: &PartitionsConfig,
    ) {
        let (now, first_incomplete_epoch) = (environment.now, environment.first_incomplete_epoch);
        let elapsed_time = now.saturating_sub(self.now);
        let total_bytes = state.count_bytes_from(self.first_incomplete_epoch);
        let pending_bytes = state.count_bytes_from(first_incomplete_epoch);
        let input_bytes = total_bytes.saturating_sub(self.pending_bytes);
        let completed_bytes = total_bytes.saturating_sub(pending_bytes);
        let has_completion = first_incomplete_epoch > self.first_incomplete_epoch;
        (self.now, self.max_time) = (now, config.max_pending_time);
        (self.first_incomplete_epoch, self.pending_bytes) = (first_incomplete_epoch, pending_bytes);

        (self.short_input_rate).record_bytes(input_bytes, elapsed_time, SHORT_TIME_CONSTANT);
        (self.medium_input_rate).record_bytes(input_bytes, elapsed_time, MEDIUM_TIME_CONSTANT);
        (self.long_input_rate).record_bytes(input_bytes, elapsed_time, LONG_TIME_CONSTANT);
        (self.completion_rate).record_bytes(completed_bytes, elapsed_time, MEDIUM_TIME_CONSTANT);
        let open_epoch = state.open_epoch();
        if input_bytes > 0 && (self.start_times.back()).is_none_or(|last| last.0 < open_epoch) {
            self.start_times.push_back((open_epoch, now));
        }
        if has_completion {
            self.record_completion(completed_bytes);
        }
    }

    fn record_completion(&mut self, byte_count: u64) {
        let now = self.now;
        (self.start_times).retain(|&(epoch, _)| epoch >= self.first_incomplete_epoch);
        let age = self.get_age();
        self.completions.push_back((now, byte_count));
        self.completions.retain(|&(time, _)| time + age > now);

        // A stall says nothing about the capacity, so its length does not count.
        let gap = now.saturating_sub(std::mem::replace(&mut self.completed_at, now));
        (self.carried_rate).record_bytes(0, gap.min(self.max_time), CARRIED_TIME_CONSTANT);
        let keeps_up = self.completion_rate.0 >= self.medium_input_rate.0 * MIN_CARRIED_FRACTION;
        if keeps_up
            && !self.has_recent_refusal(OVERLOAD_LIFETIME)
            && self.find_rate_limit().is_none()
        {
            // Either rate alone has peaks: that of a burst, and that of the end of a backlog.
            let mut rate = self.completion_rate.0.min(self.medium_input_rate.0);
            // A mild overload keeps up with that fraction too, but the limit starts before this average has risen.
            if age > self.max_time.mul_f64(MIN_AGE_FRACTION) {
                rate = rate.min(self.long_input_rate.0);
            }
            self.carried_rate.0 = self.carried_rate.0.max(rate);
        }
        let enforced_from = self.enforced_from.get_or_insert(now + STARTUP_TIME);
        if age < self.max_time {
            *enforced_from = now.min(*enforced_from);
        }
    }

    /// Returns the age of the oldest pending batch.
    pub fn get_age(&self) -> Duration {
        (self.start_times.front()).map_or(Duration::ZERO, |first| self.now.saturating_sub(first.1))
    }

    /// Returns whether input arrives faster than it can complete in `max_pending_time`.
    pub fn is_overloaded(&self) -> bool {
        let factor = match self.has_recent_refusal(LIMIT_LIFETIME) {
            true => 1.0,
            false => CARRIED_RATE_FACTOR,
        };
        let guaranteed_rate =
            (self.carried_rate.0 * factor).max(self.completion_rate.0 * DRAINING_RATE_FRACTION);
        // The longer averages spare the burst after a pause, and the short one the input after that burst.
        let mut input_rate = self.short_input_rate.0.min(self.medium_input_rate.0);
        // An overload after an idle time resembles that burst, so the longest ceases to count.
        if self.get_age() < self.max_time.mul_f64(TARGET_FRACTION) {
            input_rate = input_rate.min(self.long_input_rate.0);
        }
        self.enforced_from.is_some_and(|time| self.now >= time)
            && input_rate > guaranteed_rate
            && (self.find_rate_limit()).is_some_and(|limit| self.short_input_rate.0 > limit)
    }

    pub fn record_refusal(&mut self) {
        self.refused_at = Some(self.now);
    }

    fn has_recent_refusal(&self, max_age: Duration) -> bool {
        (self.refused_at).is_some_and(|time| self.now < time + max_age)
    }

    /// Returns the bytes per second that bring the expected wait to its target, if it is too long.
    fn find_rate_limit(&self) -> Option<f64> {
        let (age, max_time) = (self.get_age().as_secs_f64(), self.max_time.as_secs_f64());
        if self.pending_bytes < MIN_PENDING_BYTES || age <= max_time * MIN_AGE_FRACTION {
            return None;
        }
        let completed_bytes: u64 = self.completions.iter().map(|&(_, bytes)| bytes).sum();
        let (throughput, pending_bytes) = (completed_bytes as f64 / age, self.pending_bytes as f64);
        // The age alone shows a steep rise too late, and the expected wait is too high while a pipeline fills.
        let is_late = age * pending_bytes > throughput * (max_time * TARGET_FRACTION).powi(2);
        let excess_bytes = pending_bytes - throughput * max_time * TARGET_FRACTION;
        (is_late || self.has_recent_refusal(LIMIT_LIFETIME))
            .then(|| throughput - excess_bytes / (max_time * CORRECTION_FRACTION))
    }
}
