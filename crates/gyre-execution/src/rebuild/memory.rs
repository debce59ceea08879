//! The memory that a rebuild may use. It is measured, because a job knows only a lower bound.

use std::time::Duration;

use gyre_protocol::control::{ClusterView, MemoryUsage, RebuildError};
use gyre_protocol::memory::MemoryLimit;
use gyre_protocol::{Instant, ServiceContext};

use super::Failure;

/// A measurement reads several files.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);
const READY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// How long a bounded worker continues at the pause level, which a restore can reach briefly.
const PAUSE_LEVEL_TIMEOUT: Duration = Duration::from_secs(30);

/// Stops a worker before the node refuses input, or once it has grown by more than its budget.
pub(super) struct RebuildMemoryBudget {
    limit: MemoryLimit,
    initial_bytes: u64,
    budget_bytes: u64,
    next_check_at: Instant,
    /// The last measurement below the pause level.
    unpaused_at: Option<Instant>,
}

impl RebuildMemoryBudget {
    pub fn new(context: &ServiceContext, view: &ClusterView) -> Self {
        let limit = MemoryLimit::new(context, view);
        let usage = limit.measure_usage();
        Self {
            limit,
            initial_bytes: usage.map_or(0, |usage| usage.resident_bytes),
            budget_bytes: MemoryUsage::compute_rebuild_budget(
                usage,
                context.settings.max_rebuild_bytes,
            ),
            next_check_at: Instant::ZERO,
            unpaused_at: None,
        }
    }

    /// Returns when to measure again even without other work, because the Log service buffers input.
    pub fn get_deadline(&self) -> Option<Instant> {
        (self.initial_bytes > 0).then_some(self.next_check_at)
    }

    /// Fails if a measurement is due and too high. The budget ends once the worker `is_ready`, because
    /// later growth may be that of another rebuild. A worker that `is_bounded` has only small buffers, so
    /// it may run while the node refuses input: pruning may be needed then too.
    pub fn check_usage(
        &mut self,
        now: Instant,
        is_ready: bool,
        is_bounded: bool,
        context: &ServiceContext,
    ) -> Result<(), Failure> {
        if now < self.next_check_at {
            return Ok(());
        }
        self.next_check_at = now
            + if is_ready {
                READY_CHECK_INTERVAL
            } else {
                CHECK_INTERVAL
            };
        let Some(usage) = self.limit.measure_usage() else {
            return Ok(());
        };
        if !usage.is_at_pause_level() {
            self.unpaused_at = Some(now);
        }
        let is_exceeded = if is_bounded && context.settings.max_rebuild_bytes == 0 {
            (self.unpaused_at).is_none_or(|time| now - time >= PAUSE_LEVEL_TIMEOUT)
        } else {
            usage.resident_bytes > usage.max_rebuild_resident_bytes()
                || !is_ready
                    && usage.resident_bytes.saturating_sub(self.initial_bytes) > self.budget_bytes
        };
        match is_exceeded {
            true => Err(self.describe_shortage("", context)),
            false => Ok(()),
        }
    }

    /// Fails if the budget is below the `min_bytes` that the worker will need.
    pub fn check_estimate(&self, min_bytes: u64, context: &ServiceContext) -> Result<(), Failure> {
        if min_bytes <= self.budget_bytes {
            return Ok(());
        }
        Err(self.describe_shortage(&format!("at least {min_bytes} bytes per host, "), context))
    }

    fn describe_shortage(&self, estimate: &str, context: &ServiceContext) -> Failure {
        Failure(RebuildError::InsufficientMemory(format!(
            "the rebuild needs {estimate}more than the {} bytes that node {} has for it, where \
             max_rebuild_bytes is {}; delete pins, raise the memory limits, or add spare nodes",
            self.budget_bytes, context.node_id, context.settings.max_rebuild_bytes,
        )))
    }
}
