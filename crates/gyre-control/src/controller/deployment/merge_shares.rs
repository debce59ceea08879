//! Keeps a merge running through the failures of its hosts, and sets its speed.

use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{Rebuild, RebuildAttempt, RebuildReport, RebuildStage};
use gyre_protocol::{Instant, NodeId};

use super::rebuilds::find_host_error;
use crate::controller::draft::Draft;
use crate::controller::placement::rebuild_hosts::is_merge;

/// A worker starts again on a host that has restarted. It leaves one that has done so twice in this time.
const RESTART_WINDOW: Duration = Duration::from_secs(600);

/// The time for which the urgency of a merge must have changed before a view says so.
const URGENCY_DELAY: Duration = Duration::from_secs(2);

/// A merge is urgent once a disk has less space for input than its share of a snapshot divided by this.
const URGENT_SPACE_DIVISOR: u64 = 4;

/// What this leader has seen of the running merges.
#[derive(Default)]
pub(super) struct MergeShares {
    /// Since when `is_urgent` of the running merge has been out of date.
    urgency_change_time: Option<Instant>,
}

/// Returns whether no event waits for its results, or a disk will soon refuse input.
fn is_merge_urgent(draft: &Draft) -> bool {
    let list_reports = || draft.observations.list_reports(draft.state.now);
    list_reports().all(|report| report.pending_event_count == 0)
        || (list_reports().filter_map(|report| report.disk_usage.as_ref())).any(|usage| {
            let snapshot_bytes =
                usage.snapshot_bytes_per_replica * usage.replica_bytes.len() as u64;
            usage.available_bytes
                < usage
                    .input_reserve_bytes
                    .saturating_add(snapshot_bytes / URGENT_SPACE_DIVISOR)
        })
}

impl MergeShares {
    /// If the rebuild `number` is a running merge, records its finished shares and moves the workers of
    /// failed hosts. Returns its entry in the draft.
    pub fn update_attempt(
        &mut self,
        draft: &mut Draft,
        number: u64,
        rebuild: &Arc<Rebuild>,
    ) -> Arc<Rebuild> {
        let (now, view) = (draft.state.now, &draft.view);
        let Some(mut attempt) = (rebuild.stage == RebuildStage::Running
            && is_merge(view, rebuild.goal))
        .then(|| rebuild.attempt.clone())
        .flatten() else {
            return Arc::clone(rebuild);
        };
        for (worker, host) in Vec::from_iter(attempt.iterate_workers()) {
            let report = draft.observations.get_report(now, host);
            if let Some(report @ (RebuildReport::Written(_) | RebuildReport::Checked(_))) =
                report.and_then(|report| report.rebuilds.get(&worker))
            {
                (attempt.finished_shares.entry(worker.index)).or_insert_with(|| report.clone());
            }
            if let Some(next_host) = find_next_host(draft, &attempt, host) {
                tracing::info!(shard = worker.index, %host, %next_host, "moving a share of a snapshot");
                attempt.hosts[worker.index] = next_host;
            }
        }
        if is_merge_urgent(draft) == attempt.is_urgent {
            self.urgency_change_time = None;
        } else if now - *self.urgency_change_time.get_or_insert(now) >= URGENCY_DELAY {
            (attempt.is_urgent, self.urgency_change_time) = (!attempt.is_urgent, None);
        }
        if rebuild.attempt.as_ref() == Some(&attempt) {
            return Arc::clone(rebuild);
        }
        let rebuild = Arc::new(Rebuild {
            attempt: Some(attempt),
            ..Rebuild::clone(rebuild)
        });
        draft.view.rebuilds.insert(number, Arc::clone(&rebuild));
        rebuild
    }
}

/// Returns the node that takes a worker of `attempt` over from `host`, if that has failed or keeps
/// restarting.
fn find_next_host(draft: &Draft, attempt: &RebuildAttempt, host: NodeId) -> Option<NodeId> {
    let is_unstable = |node| {
        let [_, restart_time] = draft.observations.get_restart_times(node);
        restart_time.is_some_and(|time| draft.state.now - time < RESTART_WINDOW)
    };
    let has_failed =
        find_host_error(draft.observations, draft.state.now, &draft.view, host).is_some();
    if !has_failed && !is_unstable(host) {
        return None;
    }
    let count_workers = |node| attempt.hosts.iter().filter(|&&host| host == node).count();
    (draft.view.iterate_rebuild_hosts(attempt.job_version))
        // A move discards the progress since the restart, and a further worker slows its host.
        .filter(|&node| {
            has_failed || !is_unstable(node) && count_workers(node) <= count_workers(host)
        })
        .min_by_key(|&node| {
            let instance_count = draft.get_load(node).instance_count();
            (count_workers(node), is_unstable(node), instance_count)
        })
}
