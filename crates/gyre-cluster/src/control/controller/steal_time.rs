//! Moves workers off virtual machines whose hosts keep withholding the processor.
//!
//! Such a machine computes as fast as the others, but stands still for tens of milliseconds at a
//! time, and every round waits for it. See `journal/coordination.md`.

use std::time::Duration;

use super::draft::Draft;
use super::worker_loads::MIN_BACKLOG_EPOCH_COUNT;
use crate::{Instant, NodeId};

/// The steal fraction from which a compute node is replaced.
const MIN_STEAL_FRACTION: f32 = 0.06;

/// How many times the steal fraction of its replacement it must have.
const MIN_STEAL_RATIO: f32 = 2.5;

/// Moves delay all results for some seconds, so they start together, and then not for this time.
const MIN_MOVE_INTERVAL: Duration = Duration::from_secs(600);

/// The time after a load, a recovery or another move in which none starts.
const MIN_STEADY_TIME: Duration = Duration::from_secs(40);

/// At most one node in this many is replaced at once.
const NODES_PER_MOVE: usize = 64;

#[derive(Default)]
pub(super) struct StealTimePlanner {
    next_move_at: Instant,
}

impl StealTimePlanner {
    /// Lets the compute nodes with the most steal time trade roles with their checkpoints' holders.
    pub fn plan_moves(&mut self, draft: &mut Draft) {
        let now = draft.state.now;
        if !draft.may_choose_compute_nodes() || draft.has_permanent_copies()
            || now < self.next_move_at
            || draft.steady_time < MIN_STEADY_TIME
            || draft.backlog_epoch_count < MIN_BACKLOG_EPOCH_COUNT
            // `steady_time` does not reflect the moves that this step has started.
            || !draft.is_steady()
        {
            return;
        }
        let mut sources: Vec<_> = (draft.view.nodes.keys())
            .filter_map(|&node| Some((node, get_steal_fraction(draft, node)?)))
            .filter(|&(node, fraction)| {
                fraction >= MIN_STEAL_FRACTION && draft.is_compute_only(node)
            })
            .collect();
        sources.sort_by(|left, right| right.1.total_cmp(&left.1));
        sources.truncate(draft.view.nodes.len().div_ceil(NODES_PER_MOVE));
        for (source, steal_fraction) in sources {
            let workers: Vec<_> = draft.view.hosted_workers(source).collect();
            let is_better = |&node: &NodeId| {
                draft.view.is_up(node)
                    && draft.get_load(node).instance_count() == 0
                    && !draft.view.metadata_replicas.contains(&node)
                    && get_steal_fraction(draft, node)
                        .is_some_and(|fraction| fraction * MIN_STEAL_RATIO <= steal_fraction)
            };
            let holders = draft.view.committed_holders(workers[0]);
            let Some(target) = holders.iter().copied().find(is_better) else {
                continue;
            };
            tracing::info!(%source, steal_fraction, %target, "moving workers off a contended host");
            for worker in workers {
                draft.place_worker(worker, source, Some(target));
            }
            self.next_move_at = now + MIN_MOVE_INTERVAL;
        }
    }
}

fn get_steal_fraction(draft: &Draft, node: NodeId) -> Option<f32> {
    let report = draft.observations.get_report(draft.state.now, node)?;
    Some(report.steal_fraction)
}
