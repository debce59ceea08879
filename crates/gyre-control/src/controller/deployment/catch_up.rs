//! Lowers the epoch rate for a candidate that does not catch up, and detects when that does not suffice.

use std::time::Duration;

use gyre_protocol::control::{AbortCause, AbortReason};
use gyre_protocol::{Epoch, Instant};

/// The longest epoch during a deployment, in epoch intervals.
const MAX_INTERVAL_FACTOR: u32 = 16;

/// No epoch is lengthened beyond this duration, so that results stay fresh within about a second.
const MAX_THROTTLED_INTERVAL: Duration = Duration::from_millis(800);

/// The time and the number of completions over which an [`EpochThrottle`] compares the rates.
const THROTTLE_PERIOD: Duration = Duration::from_secs(4);
const MIN_THROTTLE_PERIOD_EPOCHS: u64 = 4;

/// A short `catch_up_timeout` has this many such periods, so that its second half has the longest epochs.
const MIN_THROTTLE_PERIOD_COUNT: u32 = 10;

/// Epochs are lengthened for a candidate that retires fewer than this many per completion.
const MIN_RELATIVE_RATE: f64 = 1.25;

/// From this many on, no interval could save more than a third of the remaining time.
const MAX_RELATIVE_RATE: f64 = 3.0;

/// The periods that may fail to reduce the lag before it is lower than at the start of the first.
const MAX_FAILED_PERIODS: usize = 2;

/// A candidate that will outlast `catch_up_timeout` must gain an epoch while this many are completed.
const MAX_COMPLETIONS_PER_GAINED_EPOCH: u64 = 10;

/// How far the slowest worker of a candidate had got at `time`.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub time: Instant,
    pub retired_epoch: Epoch,
    pub complete_epoch: Epoch,
}

impl Progress {
    fn get_lag(self) -> u64 {
        self.complete_epoch.saturating_sub(self.retired_epoch)
    }
}

/// Divides a candidate's time into periods, in each of which it should reduce its lag.
///
/// A period ends only when an epoch is retired, so a load or an outage of any length is within one.
pub(crate) struct ProgressMonitor {
    period_start: Progress,
    /// Whether the previous period did not reduce the lag enough.
    has_previous_period_failed: bool,
    /// The starts of all such periods since the lag was last lower than at the first of them.
    failed_period_starts: Vec<Progress>,
    retired_epoch: Epoch,
}

impl ProgressMonitor {
    pub fn new(progress: Progress) -> Self {
        Self {
            period_start: progress,
            has_previous_period_failed: false,
            failed_period_starts: Vec::new(),
            retired_epoch: progress.retired_epoch,
        }
    }

    /// Fails if two successive periods of at least half of `timeout` have not reduced the lag enough,
    /// or if the other periods only undo the increases.
    pub fn check_progress(
        &mut self,
        progress: Progress,
        timeout: Duration,
    ) -> Result<(), AbortReason> {
        let previous_epoch = std::mem::replace(&mut self.retired_epoch, progress.retired_epoch);
        if progress.retired_epoch < previous_epoch {
            *self = Self::new(progress);
        }
        if progress.retired_epoch == previous_epoch
            || progress.time - self.period_start.time < timeout / 2
        {
            return Ok(());
        }
        let start = std::mem::replace(&mut self.period_start, progress);
        let gain = start.get_lag().saturating_sub(progress.get_lag());
        let complete_count = progress.complete_epoch - start.complete_epoch;
        let will_outlast_timeout = 2 * gain < progress.get_lag();
        let has_failed = gain == 0
            || (will_outlast_timeout && gain * MAX_COMPLETIONS_PER_GAINED_EPOCH < complete_count);
        let had_failed = std::mem::replace(&mut self.has_previous_period_failed, has_failed);
        let starts = &mut self.failed_period_starts;
        if starts
            .first()
            .is_some_and(|it| progress.get_lag() < it.get_lag())
        {
            starts.clear();
        }
        starts.extend(has_failed.then_some(start));
        if (has_failed && had_failed) || starts.len() > MAX_FAILED_PERIODS {
            let start = starts[0];
            return Err(AbortCause::TooSlow.with_message(format!(
                "it cannot keep up with the input: it computed {} epochs in {:.1} s while {} were \
                 completed, and is {} behind; choose another layout, give it nodes of its own, or \
                 raise the catch_up_timeout of {timeout:?}",
                progress.retired_epoch - start.retired_epoch,
                (progress.time - start.time).as_secs_f64(),
                progress.complete_epoch - start.complete_epoch,
                progress.get_lag()
            )));
        }
        Ok(())
    }
}

/// The next step of a candidate, if no outage delays it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum AwaitedStep {
    /// Any work of the rebuild that writes or delays its snapshot, after this `step_count`.
    RebuildWorkAfter(u64),
    /// The placement of its workers.
    Placement,
    /// A running instance of every worker. Their checkpoints may take `max_transfer_time` to arrive.
    Start { max_transfer_time: Duration },
    /// Any work in a load, a pass or an incomplete epoch, after this total `step_count`.
    WorkAfter(u64),
    /// The end of this complete epoch.
    Epoch(Epoch),
    /// The commit of a checkpoint after this one.
    CheckpointAfter(Option<Epoch>),
}

/// Detects a candidate that has stopped, and so ends no period of a [`ProgressMonitor`].
#[derive(Default)]
pub(crate) struct StallMonitor {
    awaited_since: Option<(AwaitedStep, Instant)>,
    last_check_time: Option<Instant>,
}

impl StallMonitor {
    /// Fails if every call during `timeout` has had the same `step`.
    pub fn check_step(
        &mut self,
        now: Instant,
        step: Option<AwaitedStep>,
        timeout: Duration,
    ) -> Result<(), AbortReason> {
        // A pause of this node may have paused the candidate too, so a long gap counts only in part.
        let gap = now - self.last_check_time.replace(now).unwrap_or(now);
        let previous = (self.awaited_since.filter(|it| Some(it.0) == step))
            .map(|(step, since)| (step, since + gap.saturating_sub(timeout / 4)));
        self.awaited_since = previous.or(step.map(|it| (it, now)));
        let max_duration = match step {
            Some(AwaitedStep::Start { max_transfer_time }) => {
                timeout.saturating_add(max_transfer_time)
            }
            _ => timeout,
        };
        let message = match self.awaited_since.filter(|it| now - it.1 >= max_duration) {
            None => return Ok(()),
            Some((AwaitedStep::RebuildWorkAfter(_), _)) => format!(
                "its snapshot has made no progress within the catch_up_timeout of {timeout:?}"
            ),
            Some((AwaitedStep::Placement, _)) => format!(
                "fewer nodes than its copy_count could run it within the catch_up_timeout of \
                 {timeout:?}; add nodes with its binary, and deploy again"
            ),
            Some((AwaitedStep::Start { .. }, _)) => format!(
                "it has not started or restored all workers within the catch_up_timeout of \
                 {timeout:?}; fix the job, check the disks of its nodes, or raise that setting"
            ),
            Some((AwaitedStep::WorkAfter(_), _)) => format!(
                "it has made no progress within the catch_up_timeout of {timeout:?}; check the \
                 job's operators for an infinite loop or a deadlock, or raise that setting"
            ),
            Some((AwaitedStep::Epoch(epoch), _)) => format!(
                "it has not finished epoch {epoch} within the catch_up_timeout of {timeout:?}; fix \
                 the job, choose another layout, or raise that setting"
            ),
            Some((AwaitedStep::CheckpointAfter(_), _)) => format!(
                "it has committed no checkpoint within the catch_up_timeout of {timeout:?}; check \
                 the disks of its nodes, or raise that setting"
            ),
        };
        Err(AbortCause::Stalled.with_message(message))
    }
}

/// Doubles the epoch interval after each period in which a candidate has gained too little.
///
/// An epoch has a fixed cost in rounds, so the same events cost less in fewer epochs. The seal timer
/// does the same for an active deployment, by spacing its seals.
pub(crate) struct EpochThrottle {
    period_start: Option<Progress>,
    interval_factor: u32,
}

impl EpochThrottle {
    pub fn new() -> Self {
        Self {
            period_start: None,
            interval_factor: 1,
        }
    }

    /// Returns the number of epoch intervals between two seals.
    pub fn get_interval_factor(&self) -> u32 {
        self.interval_factor
    }

    /// Records the `progress` of a candidate, which `is_behind` if it trails too far to take over.
    /// The factor decreases only if the cluster's `epoch_interval` has grown.
    pub fn record_progress(
        &mut self,
        progress: Option<Progress>,
        is_behind: bool,
        epoch_interval: Duration,
        timeout: Duration,
    ) {
        let is_allowed = |factor: u32| {
            factor <= MAX_INTERVAL_FACTOR && epoch_interval * factor <= MAX_THROTTLED_INTERVAL
        };
        while self.interval_factor > 1 && !is_allowed(self.interval_factor) {
            self.interval_factor /= 2;
        }
        let previous_start = std::mem::replace(&mut self.period_start, progress);
        let Some((start, end)) = (previous_start.zip(progress))
            .filter(|(start, end)| start.retired_epoch <= end.retired_epoch)
        else {
            return;
        };
        let duration = end.time - start.time;
        let retired_count = end.retired_epoch - start.retired_epoch;
        let complete_count = end.complete_epoch - start.complete_epoch;
        if duration < THROTTLE_PERIOD.min(timeout / MIN_THROTTLE_PERIOD_COUNT)
            || complete_count < MIN_THROTTLE_PERIOD_EPOCHS
            || retired_count == 0
        {
            self.period_start = Some(start);
            return;
        }
        let relative_rate = retired_count as f64 / complete_count as f64;
        // The rate that removes the lag within `timeout`.
        let required_gain = end.get_lag() as f64 * duration.div_duration_f64(timeout);
        let required_rate = 1.0 + required_gain / complete_count as f64;
        if is_behind
            && relative_rate < required_rate.clamp(MIN_RELATIVE_RATE, MAX_RELATIVE_RATE)
            && is_allowed(self.interval_factor * 2)
        {
            self.interval_factor *= 2;
            tracing::warn!(
                interval_factor = self.interval_factor,
                retired_count,
                complete_count,
                lag = end.get_lag(),
                "lengthening epochs until the new deployment takes over"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the second at which a candidate is aborted that computes `get_rate(second)` epochs in
    /// each second, while 10 are completed.
    fn find_abort_second(get_rate: impl Fn(u64) -> u64) -> Option<u64> {
        let mut progress = Progress {
            time: Instant::ZERO,
            retired_epoch: 0,
            complete_epoch: 100_000,
        };
        let mut monitor = ProgressMonitor::new(progress);
        (1..5000).find(|&second| {
            progress.time = Instant::ZERO + Duration::from_secs(second);
            progress.retired_epoch += get_rate(second);
            progress.complete_epoch += 10;
            (monitor.check_progress(progress, Duration::from_secs(600))).is_err()
        })
    }

    #[test]
    fn candidate_that_does_not_reduce_its_lag_is_aborted_after_the_timeout() {
        assert_eq!(find_abort_second(|_| 11), None);
        assert_eq!(find_abort_second(|_| 10), Some(600));
        assert_eq!(find_abort_second(|it| u64::from(it % 400 == 0)), Some(800));
    }

    #[test]
    fn candidate_that_gains_under_a_tenth_of_the_epoch_rate_is_aborted() {
        assert_eq!(
            find_abort_second(|it| 10 + u64::from(it % 2 == 0)),
            Some(600)
        );
        assert_eq!(
            find_abort_second(|it| 10 + u64::from(it % 300 == 0)),
            Some(600)
        );
    }

    #[test]
    fn steady_gain_over_lengthened_epochs_suffices() {
        let get_progress = |second| Progress {
            time: Instant::ZERO + Duration::from_secs(second),
            retired_epoch: 2 * second,
            complete_epoch: second * 5 / 4 + 1500,
        };
        let mut monitor = ProgressMonitor::new(get_progress(0));
        for progress in (1..2000).map(get_progress) {
            assert_eq!(
                monitor.check_progress(progress, Duration::from_secs(600)),
                Ok(())
            );
        }
    }

    #[test]
    fn pause_of_the_leader_is_not_a_stall_of_the_candidate() {
        let mut monitor = StallMonitor::default();
        let abort_second = (0..=1).chain(36..60).find(|&second| {
            let now = Instant::ZERO + Duration::from_secs(second);
            (monitor.check_step(now, Some(AwaitedStep::Epoch(1)), Duration::from_secs(8))).is_err()
        });
        assert_eq!(abort_second, Some(41));
    }

    #[test]
    fn small_gain_suffices_if_it_removes_the_lag_within_the_timeout() {
        let get_progress = |second| Progress {
            time: Instant::ZERO + Duration::from_secs(second),
            retired_epoch: 10 * second + second / 10,
            complete_epoch: 10 * second + 90,
        };
        let mut monitor = ProgressMonitor::new(get_progress(0));
        for progress in (1..900).map(get_progress) {
            monitor
                .check_progress(progress, Duration::from_secs(600))
                .unwrap();
        }
    }

    /// Returns the final interval factor and the duration in seconds of the catch-up of a candidate that
    /// starts `lag` epochs behind and computes `rate` epochs per second, at an interval of 100 ms.
    fn simulate_catch_up(lag: u64, rate: f64) -> (u32, u64) {
        let mut throttle = EpochThrottle::new();
        let mut complete_epoch = lag as f64;
        let second = (0..10_000).find(|&second| {
            complete_epoch += 10.0 / f64::from(throttle.get_interval_factor());
            let progress = Progress {
                time: Instant::ZERO + Duration::from_secs(second),
                retired_epoch: (second as f64 * rate) as Epoch,
                complete_epoch: complete_epoch as Epoch,
            };
            let interval = Duration::from_millis(100);
            throttle.record_progress(Some(progress), true, interval, Duration::from_secs(600));
            progress.get_lag() == 0
        });
        (throttle.get_interval_factor(), second.unwrap_or(u64::MAX))
    }

    #[test]
    fn epochs_are_lengthened_only_as_far_as_the_candidate_requires() {
        for (lag, rate, expected_factor, max_seconds) in [
            (1000, 15.0, 1, 210),
            (1000, 10.0, 2, 210),
            (100, 2.0, 8, 220),
            (4000, 15.0, 2, 410),
            (100_000, 40.0, 1, 3400),
            (100, 0.1, 8, u64::MAX),
        ] {
            let (factor, seconds) = simulate_catch_up(lag, rate);
            assert_eq!(factor, expected_factor, "lag {lag}, rate {rate}");
            assert!(
                seconds <= max_seconds,
                "lag {lag}, rate {rate}: {seconds} s"
            );
        }
    }

    #[test]
    fn lengthened_epochs_stay_below_one_second_at_any_interval() {
        let mut throttle = EpochThrottle::new();
        let mut steps = 0..;
        for (interval_ms, expected_factor) in [(10, 16), (100, 8), (400, 2), (60_000, 1)] {
            for step in steps.by_ref().take(10) {
                let progress = Progress {
                    time: Instant::ZERO + Duration::from_secs(10 * step),
                    retired_epoch: step,
                    complete_epoch: 10 * step,
                };
                let interval = Duration::from_millis(interval_ms);
                throttle.record_progress(Some(progress), true, interval, Duration::from_secs(600));
            }
            let factor = throttle.get_interval_factor();
            assert_eq!(factor, expected_factor, "{interval_ms} ms");
        }
    }

    #[test]
    fn candidate_whose_lag_only_oscillates_is_aborted() {
        let get_rate = |second| if (second - 1) / 300 % 2 == 0 { 9 } else { 11 };
        find_abort_second(get_rate).expect("the candidate was never aborted");
    }

    #[test]
    fn outage_does_not_abort_a_candidate_that_is_otherwise_fast_enough() {
        for start in (0..700).step_by(7) {
            for duration in [20, 100, 290, 590, 2000] {
                let get_rate = |it| 15 * u64::from(!(start..start + duration).contains(&it));
                assert_eq!(find_abort_second(get_rate), None, "{duration} s at {start}");
            }
        }
    }
}
