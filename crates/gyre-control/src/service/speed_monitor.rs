//! Measures how fast this machine computes, while that disturbs nothing.

use std::collections::VecDeque;
use std::time::Duration;

use gyre_protocol::{Clock, Instant};

use super::ControlService;

/// A result covers this many of the latest samples, and at least a fifth of them.
const WINDOW_LENGTH: usize = 50;

/// Samples are frequent at first, so that workers can be placed before epoch 0 is sealed. There
/// are enough of them to push those taken during the start of the process out of the window.
const INITIAL_INTERVAL: Duration = Duration::from_millis(100);
const INITIAL_SAMPLE_COUNT: usize = 2 * WINDOW_LENGTH;
const STEADY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct SpeedMonitor {
    samples: VecDeque<Duration>,
    sample_count: usize,
    next_sample_at: Instant,
}

impl SpeedMonitor {
    /// Takes a sample, and returns the 90th percentile of the window once there are enough.
    ///
    /// A round waits for the slowest of many machines, so the tail matters more than the mean.
    fn take_sample(&mut self, now: Instant, clock: &dyn Clock) -> Option<Duration> {
        self.sample_count += 1;
        let is_initial = self.sample_count < INITIAL_SAMPLE_COUNT;
        self.next_sample_at = now
            + if is_initial {
                INITIAL_INTERVAL
            } else {
                STEADY_INTERVAL
            };
        if self.samples.len() == WINDOW_LENGTH {
            self.samples.pop_front();
        }
        self.samples.push_back(clock.time_reference_computation());
        let mut samples = Vec::from(self.samples.clone());
        samples.sort_unstable();
        (samples.len() >= WINDOW_LENGTH / 5).then(|| samples[(samples.len() - 1) * 9 / 10])
    }
}

impl ControlService {
    /// Times the reference computation if the node could be given workers, and runs nothing that
    /// would be delayed or would distort the sample. Otherwise its last result stands.
    pub(super) fn sample_speed(&mut self, now: Instant) {
        if !self.layout.has_dedicated_roles || now < self.speed_monitor.next_sample_at {
            return;
        }
        let (node, view) = (self.context.node_id, self.feed.view());
        let is_busy = self.reporter.is_computing()
            || view.metadata_replicas.contains(&node)
            || view.hosted_partitions(node).next().is_some()
            || (view.committed_checkpoint.is_some() && view.has_placement_on(node));
        if is_busy {
            self.speed_monitor.next_sample_at = now + STEADY_INTERVAL;
        } else if let Some(duration) = self.speed_monitor.take_sample(now, &*self.context.clock) {
            self.reporter.record_reference_time(duration);
        }
    }
}
