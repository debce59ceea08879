//! Keeps a merge running through the failures of its hosts, and sets its speed.

use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{MergePace, Rebuild, RebuildAttempt, RebuildReport, RebuildStage};
use gyre_protocol::{Instant, NodeId};

use super::rebuilds::find_host_error;
use crate::controller::draft::Draft;
use crate::controller::placement::rebuild_hosts::is_merge;

/// A worker starts again on a host that has restarted. It leaves one that has done so twice in this time.
const RESTART_WINDOW: Duration = Duration::from_secs(600);

/// The time for which the pace of a merge must have changed before a view says so.
const PACE_DELAY: Duration = Duration::from_secs(2);

/// The time constant of the usual backlog.
const BACKLOG_SMOOTHING_TIME: Duration = Duration::from_secs(20);

/// A merge slows down once the backlog exceeds twice the usual one by this many epochs.
const BACKLOG_MARGIN_EPOCHS: f64 = 3.0;

/// A merge is urgent once a disk has less space for input than its share of a snapshot divided by this.
const URGENT_SPACE_DIVISOR: u64 = 4;

/// What this leader has seen of the running merges.
#[derive(Default)]
pub(super) struct MergeShares {
    /// Since when the `pace` of the running merge has been out of date.
    pace_change_time: Option<Instant>,
    /// The mean backlog in epochs while no rebuild has run, and the time of the last planning step.
    usual_backlog: Option<(f64, Instant)>,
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

/// Returns whether a worker has lost one of its two copies, and another node fetches its checkpoints.
fn is_repairing_worker(draft: &Draft) -> bool {
    draft.has_permanent_copies()
        && draft.view.workers.iter().any(|worker| {
            let is_fetching = |&node: &NodeId| node != worker.primary && draft.view.is_up(node);
            worker.copy.is_none() && worker.checkpoint_holders.iter().any(is_fetching)
        })
}

impl MergeShares {
    /// Updates the usual backlog. It must be called in every planning step.
    pub fn record_backlog(&mut self, draft: &Draft) {
        let (now, epoch_count) = (draft.state.now, draft.backlog_epoch_count as f64);
        let (mean, time) = self.usual_backlog.get_or_insert((epoch_count, now));
        let elapsed_time = now - std::mem::replace(time, now);
        if !(draft.view.rebuilds.values()).any(|it| it.stage == RebuildStage::Running) {
            let weight = elapsed_time.div_duration_f64(BACKLOG_SMOOTHING_TIME);
            *mean += (epoch_count - *mean) * weight.min(1.0);
        }
    }

    fn choose_pace(&self, draft: &Draft) -> MergePace {
        // A longer backlog is an overload, however long it has lasted.
        let max_usual_count = draft.settings.max_epochs_in_flight as f64 / 2.0;
        let usual_count = (self.usual_backlog).map_or(0.0, |(mean, _)| mean.min(max_usual_count));
        if is_merge_urgent(draft) {
            MergePace::Urgent
        } else if draft.backlog_epoch_count as f64 > 2.0 * usual_count + BACKLOG_MARGIN_EPOCHS
            || is_repairing_worker(draft)
        {
            MergePace::Reduced
        } else {
            MergePace::Normal
        }
    }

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
            if let Some(next_host) = find_next_host(draft, &attempt, worker.index) {
                tracing::info!(shard = worker.index, %host, %next_host, "moving a share of a snapshot");
                attempt.hosts[worker.index] = next_host;
            }
        }
        let pace = self.choose_pace(draft);
        if pace == attempt.pace {
            self.pace_change_time = None;
        } else if now - *self.pace_change_time.get_or_insert(now) >= PACE_DELAY {
            (attempt.pace, self.pace_change_time) = (pace, None);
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

/// Returns the node that takes the worker of `attempt` with `index` over, if its host has failed or keeps
/// restarting.
fn find_next_host(draft: &Draft, attempt: &RebuildAttempt, index: usize) -> Option<NodeId> {
    let (host, partition) = (attempt.hosts[index], draft.view.partitions.get(index));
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
            let is_remote = partition.is_none_or(|it| !it.replicas.contains(&node));
            (
                count_workers(node),
                is_unstable(node),
                is_remote,
                instance_count,
            )
        })
}
