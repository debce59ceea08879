//! The memory that rebuilds may use. It is measured, because only a job could estimate it.

use std::time::{Duration, Instant};

use gyre_cluster::NodeHandle;
use gyre_model::api::ErrorCode;
use gyre_service::control::MemoryUsage;

use crate::ApiError;

/// A measurement reads several files.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the most resident memory at which a node keeps replicas, just short of refusing input.
fn compute_max_bytes(usage: MemoryUsage) -> u64 {
    usage.threshold_bytes() / 20 * 19
}

/// Returns the bytes by which a new rebuild may raise the resident memory of `node`.
pub(super) fn measure_budget(node: &NodeHandle) -> u64 {
    compute_budget(node, node.measure_memory())
}

/// A quarter of the spare memory is left for what a shard allocates between two checks.
fn compute_budget(node: &NodeHandle, usage: Option<MemoryUsage>) -> u64 {
    let spare_bytes = usage.map_or(u64::MAX, |usage| {
        compute_max_bytes(usage).saturating_sub(usage.resident_bytes)
    });
    match node.settings().max_rebuild_bytes {
        0 => spare_bytes / 4 * 3,
        max_bytes => max_bytes.min(spare_bytes / 4 * 3),
    }
}

/// Returns whether `node` is so close to refusing input that it must drop its shards.
pub(super) fn is_memory_short(node: &NodeHandle) -> bool {
    (node.measure_memory()).is_some_and(|usage| usage.resident_bytes > compute_max_bytes(usage))
}

/// Fails a rebuild once the node's resident memory has grown by more than its budget.
#[derive(Clone)]
pub(super) struct RebuildMemoryGuard {
    node: NodeHandle,
    initial_bytes: u64,
    budget_bytes: u64,
    next_check_at: Instant,
}

impl RebuildMemoryGuard {
    pub fn new(node: &NodeHandle) -> Self {
        let usage = node.measure_memory();
        Self {
            node: node.clone(),
            initial_bytes: usage.map_or(0, |usage| usage.resident_bytes),
            budget_bytes: compute_budget(node, usage),
            next_check_at: Instant::now(),
        }
    }

    /// Returns a 507 error if a measurement is due and exceeds the budget.
    pub fn check_usage(&mut self) -> Result<(), ApiError> {
        let now = Instant::now();
        if now < self.next_check_at {
            return Ok(());
        }
        self.next_check_at = now + CHECK_INTERVAL;
        let resident_bytes = (self.node.measure_memory()).map_or(0, |usage| usage.resident_bytes);
        if resident_bytes.saturating_sub(self.initial_bytes) <= self.budget_bytes {
            return Ok(());
        }
        let message = format!(
            "the rebuild needs more than the {} bytes that node {} has for it, where \
             max_rebuild_bytes is {}; delete pins, raise the memory limits, or add spare nodes",
            self.budget_bytes,
            self.node.node_id(),
            self.node.settings().max_rebuild_bytes,
        );
        Err(ApiError::new(ErrorCode::InsufficientMemory, message))
    }
}
