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

pub(super) struct MemoryMonitor {
    next_sample_at: Instant,
    /// The resident bytes since the last sample before the growth window.
    samples: VecDeque<(Instant, u64)>,
    resident_metric: Metric,
    limit_metric: Metric,
}

impl MemoryMonitor {
    pub fn new(context: &ServiceContext) -> Self {
        let register_gauge = |name, help| context.metrics.register_gauge(name, help, &[]);
        Self {
            next_sample_at: Instant::ZERO,
            samples: VecDeque::new(),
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
    ) -> Option<MemoryUsage> {
        if now < self.next_sample_at {
            return None;
        }
        self.next_sample_at = now + RELAXED_INTERVAL;
        let usage = MemoryLimit::new(context, view).measure_usage()?;
        if usage.limit_bytes < usage.resident_bytes + RELAXED_HEADROOM_BYTES {
            self.next_sample_at = now + context.settings.heartbeat_interval / 2;
        }
        self.samples.push_back((now, usage.resident_bytes));
        while self
            .samples
            .get(1)
            .is_some_and(|&(sampled_at, _)| now - sampled_at >= GROWTH_WINDOW)
        {
            self.samples.pop_front();
        }
        self.resident_metric.set(usage.resident_bytes);
        self.limit_metric.set(usage.limit_bytes);
        Some(MemoryUsage {
            growth_bytes: usage.resident_bytes.saturating_sub(self.samples[0].1),
            ..usage
        })
    }
}
