//! Makes the faster of two machines that run the same workers their primary.
//!
//! The primaries exchange batches with each other, and so do the other copies. An epoch completes when
//! either set has finished it, at the pace of that set's slowest machine. Collecting the slow machines in
//! one set therefore hides all of them, and moves no state. See `journal/fifteen-machines.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::{Instant, NodeId};

use crate::controller::draft::Draft;

/// Both copies do the same work, so a primary that is this many times as busy is slower.
const MIN_BUSY_RATIO: f32 = 1.2;

/// Below this mean fraction of the time, computation is too small a part of a round to matter.
pub(super) const MIN_BUSY_FRACTION: f32 = 0.1;

/// The time for which a primary must be slower. A swap doubles its batches for about a second.
const MIN_SLOW_TIME: Duration = Duration::from_secs(4);

/// The workers that have their primary on one node and their copy on another.
#[derive(Default)]
struct SharedWorkers {
    workers: Vec<usize>,
    /// The sums over those workers whose copies both report.
    primary_busy_fraction: f32,
    copy_busy_fraction: f32,
}

impl SharedWorkers {
    fn is_primary_slower(&self) -> bool {
        self.primary_busy_fraction >= MIN_BUSY_FRACTION * self.workers.len() as f32
            && self.primary_busy_fraction >= MIN_BUSY_RATIO * self.copy_busy_fraction
    }

    /// Returns whether these workers should take the roles of `reversed`, which the same two nodes run
    /// in the opposite roles. Both sets wait for a node that has some of each.
    fn should_join(&self, reversed: &Self) -> bool {
        let get_size = |shared: &Self| (shared.workers.len(), shared.workers[0]);
        !reversed.is_primary_slower() && get_size(self) < get_size(reversed)
    }
}

#[derive(Default)]
pub(crate) struct PrimaryPlanner {
    /// Since when the first node of each pair has been a worse primary than the second would be.
    slow_since: BTreeMap<(NodeId, NodeId), Instant>,
}

impl PrimaryPlanner {
    /// Swaps the roles of each pair of nodes whose primary has been slower for [`MIN_SLOW_TIME`].
    pub fn promote_faster_copies(&mut self, draft: &mut Draft) {
        let previous_times = std::mem::take(&mut self.slow_since);
        if !draft.settings.move_stragglers || draft.view.committed_checkpoint.is_none() {
            return;
        }
        let now = draft.state.now;
        let groups = group_workers_by_nodes(draft);
        for (&(primary, copy), shared) in &groups {
            let should_join =
                (groups.get(&(copy, primary))).is_some_and(|reversed| shared.should_join(reversed));
            if !(shared.is_primary_slower() || should_join) || !draft.view.is_up(copy) {
                continue;
            }
            let since = previous_times.get(&(primary, copy)).copied().unwrap_or(now);
            let is_ready = |&worker: &usize| {
                draft.is_healthy(copy, worker)
                    && draft.view.workers[worker].successor.is_none()
                    && !draft.move_targets.contains_key(&worker)
            };
            if now - since >= MIN_SLOW_TIME && shared.workers.iter().all(is_ready) {
                for &worker in &shared.workers {
                    draft.place_worker(worker, copy, Some(primary));
                }
            } else {
                self.slow_since.insert((primary, copy), since);
            }
        }
    }
}

/// Returns the workers with two copies, by the nodes of their primary and of their copy.
fn group_workers_by_nodes(draft: &Draft) -> BTreeMap<(NodeId, NodeId), SharedWorkers> {
    let mut groups = BTreeMap::<_, SharedWorkers>::new();
    for (worker, placement) in draft.view.workers.iter().enumerate() {
        let Some(copy) = placement.copy else {
            continue;
        };
        let shared = groups.entry((placement.primary, copy)).or_default();
        shared.workers.push(worker);
        let instances = [placement.primary, copy].map(|node| draft.get_instance(node, worker));
        if let [Some(primary), Some(copy)] = instances {
            shared.primary_busy_fraction += primary.load.busy_fraction;
            shared.copy_busy_fraction += copy.load.busy_fraction;
        }
    }
    groups
}
