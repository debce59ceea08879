//! Samples the node's memory and derives its limit.

use std::collections::VecDeque;
use std::time::Duration;

use gyre_protocol::control::{ClusterView, MemoryUsage};
use gyre_protocol::memory::MemoryLimit;
use gyre_protocol::metrics::Metric;
use gyre_protocol::{Instant, ServiceContext};

/// A sample reads several files, so a node that is far from its limit takes few.
const RELAXED_INTERVAL: Duration = Duration::from_secs(2);
const RELAXED_HEADROOM_BYTES: u64 = 2 << 30;

/// About how long memory keeps growing after a sample has caused the input to stop.
const GROWTH_WINDOW: Duration = Duration::from_secs(1);

/// Input makes memory grow in each of this many slices of that window. A checkpoint raises it in one
/// step, which is not projected up to the limit divided by [`MAX_STEP_DIVISOR`].
const SLICE_COUNT: u32 = 3;
const MAX_STEP_DIVISOR: u64 = 5;

/// The buffers of a checkpoint or a repair are freed within this time, whether or not input stops.
const TRANSIENT_WINDOW: Duration = Duration::from_secs(5);

/// At most the limit divided by this counts as transient, so that input stops before workers pause.
const MAX_TRANSIENT_DIVISOR: u64 = 10;

/// What makes a node's memory grow.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MemoryPhase {
    /// Epoch 0 is incomplete, so no checkpoint is written and all growth counts.
    InitialLoad,
    /// A local worker loads its checkpoint.
    Restore,
    Stream,
}

/// The resident bytes since the last sample before [`TRANSIENT_WINDOW`].
#[derive(Default)]
struct MemoryHistory {
    samples: VecDeque<(Instant, u64)>,
    /// The last sample during a restore, whose growth ends with it and is not caused by input.
    restored_at: Instant,
    was_restoring: bool,
}

impl MemoryHistory {
    /// Records `usage`, and returns it with its `growth_bytes` and `transient_bytes`.
    fn record_usage(
        &mut self,
        now: Instant,
        usage: MemoryUsage,
        phase: MemoryPhase,
    ) -> MemoryUsage {
        let is_restoring = phase == MemoryPhase::Restore;
        if std::mem::replace(&mut self.was_restoring, is_restoring) || is_restoring {
            self.restored_at = now;
        }
        self.samples.push_back((now, usage.resident_bytes));
        while (self.samples.get(1)).is_some_and(|&(time, _)| now - time >= TRANSIENT_WINDOW) {
            self.samples.pop_front();
        }
        let find_bytes = |slice_count| {
            let age = GROWTH_WINDOW * slice_count / SLICE_COUNT;
            let mut samples = self.samples.iter();
            let sample = samples.rfind(|&&(time, _)| now - time >= age || time <= self.restored_at);
            sample.unwrap_or(&self.samples[0]).1
        };
        let measure_growth = |start, end| find_bytes(end).saturating_sub(find_bytes(start));
        // Without an overflow, input that is refused too late stops the job.
        if phase == MemoryPhase::InitialLoad || !usage.can_overflow() {
            return MemoryUsage {
                growth_bytes: measure_growth(SLICE_COUNT, 0),
                ..usage
            };
        }
        let slice_growths = (0..SLICE_COUNT).map(|index| measure_growth(index + 1, index));
        let steady_bytes = slice_growths.fold(u64::MAX, u64::min) * u64::from(SLICE_COUNT);
        let max_step_bytes = usage.limit_bytes / MAX_STEP_DIVISOR;
        let growth_bytes =
            steady_bytes.max(measure_growth(SLICE_COUNT, 0).saturating_sub(max_step_bytes));
        let lasting_bytes = (self.samples.iter()).fold(u64::MAX, |min, sample| min.min(sample.1));
        MemoryUsage {
            growth_bytes,
            transient_bytes: (usage.resident_bytes - lasting_bytes + growth_bytes)
                .min(usage.limit_bytes / MAX_TRANSIENT_DIVISOR),
            ..usage
        }
    }
}

pub(super) struct MemoryMonitor {
    next_sample_at: Instant,
    history: MemoryHistory,
    resident_metric: Metric,
    limit_metric: Metric,
}

impl MemoryMonitor {
    pub fn new(context: &ServiceContext) -> Self {
        let register_gauge = |name, help| context.metrics.register_gauge(name, help, &[]);
        Self {
            next_sample_at: Instant::ZERO,
            history: MemoryHistory::default(),
            resident_metric: register_gauge(
                "memory_resident_bytes",
                "The resident memory of the process.",
            ),
            limit_metric: register_gauge(
                "memory_limit_bytes",
                "The memory that the node may use. Input is refused at 80% of it.",
            ),
        }
    }

    /// Returns the node's usage if a sample is due.
    pub fn sample_usage(
        &mut self,
        now: Instant,
        context: &ServiceContext,
        view: &ClusterView,
        phase: MemoryPhase,
    ) -> Option<MemoryUsage> {
        if now < self.next_sample_at {
            return None;
        }
        self.next_sample_at = now + RELAXED_INTERVAL;
        let usage = MemoryLimit::new(context, view).measure_usage()?;
        if usage.limit_bytes < usage.resident_bytes + RELAXED_HEADROOM_BYTES {
            self.next_sample_at = now + context.settings.heartbeat_interval / 2;
        }
        self.resident_metric.set(usage.resident_bytes);
        self.limit_metric.set(usage.limit_bytes);
        Some(self.history.record_usage(now, usage, phase))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Samples every 100 ms for 20 s, and returns the first index at which input would be refused.
    fn find_refusal(get_percent: impl Fn(u64) -> u64, restore_end_index: u64) -> Option<u64> {
        find_refusal_with_overflow(get_percent, restore_end_index, 100)
    }

    fn find_refusal_with_overflow(
        get_percent: impl Fn(u64) -> u64,
        restore_end_index: u64,
        spare_overflow_bytes: u64,
    ) -> Option<u64> {
        let mut history = MemoryHistory::default();
        (0..200).find(|&index| {
            let usage = MemoryUsage {
                resident_bytes: get_percent(index),
                overflow_bytes: 0,
                spare_overflow_bytes,
                growth_bytes: 0,
                transient_bytes: 0,
                awaited_bytes: 0,
                limit_bytes: 100,
                max_limit_bytes: 100,
            };
            let now = Instant::ZERO + Duration::from_millis(100 * index);
            let phase = match index < restore_end_index {
                true => MemoryPhase::Restore,
                false => MemoryPhase::Stream,
            };
            let usage = history.record_usage(now, usage, phase);
            usage.projected_bytes() >= usage.threshold_bytes()
        })
    }

    #[test]
    fn buffers_of_a_checkpoint_cause_no_refusal() {
        let get_percent = |index| if (100..130).contains(&index) { 85 } else { 70 };
        assert_eq!(find_refusal(get_percent, 0), None);
        assert_eq!(find_refusal_with_overflow(get_percent, 0, 0), Some(100));
    }

    #[test]
    fn restore_causes_no_refusal_unless_its_result_does() {
        assert_eq!(find_refusal(|index| (5 * index).min(75), 15), None);
        assert_eq!(find_refusal(|index| (5 * index).min(85), 17), Some(66));
    }

    #[test]
    fn lasting_usage_above_the_threshold_causes_a_refusal() {
        let get_percent = |index| if index < 100 { 79 } else { 81 };
        assert_eq!(find_refusal(get_percent, 0), Some(150));
    }

    #[test]
    fn fast_growth_causes_a_refusal_at_once() {
        let get_percent = |index: u64| 10 + 2 * index.saturating_sub(100);
        assert_eq!(find_refusal(get_percent, 0).map(get_percent), Some(72));
        let get_percent = |index| if index < 100 { 40 } else { 80 };
        assert_eq!(find_refusal(get_percent, 0), Some(100));
    }
}
