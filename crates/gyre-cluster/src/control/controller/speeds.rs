//! Runs the workers of a cluster with dedicated roles on its fastest machines.
//!
//! The candidates are the nodes that hold no log, and that therefore time a reference computation
//! while they are idle. Until epoch 0 is sealed a worker has no state, so changing its node is free.
//! A later move costs a restore, so it needs a large and lasting difference.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::draft::Draft;
use super::worker_loads::{MIN_BACKLOG_EPOCH_COUNT, compute_median};
use crate::{Instant, NodeId};

/// How many times as long as a candidate a node must take to be replaced before epoch 0.
const MIN_INITIAL_RATIO: f32 = 1.1;

/// The same ratio for a node whose workers are running.
const MIN_RUNNING_RATIO: f32 = 1.6;

/// The time over which the workers' loads are averaged. Each such period starts at most one move.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(30);

/// A worker is moved at most once in this time, in case it is itself the cause.
const MIN_MOVE_INTERVAL: Duration = Duration::from_secs(600);

/// The sums of one worker's reported loads.
#[derive(Clone, Copy, Default)]
struct LoadSum {
    busy_fraction: f32,
    sent_bytes_per_second: f32,
}

pub(super) struct SpeedPlanner {
    period_started_at: Instant,
    /// By worker index.
    load_sums: Vec<LoadSum>,
    /// The steps of this period, and those of them in which results were not fresh.
    step_count: usize,
    backlogged_step_count: usize,
    moved_at: BTreeMap<usize, Instant>,
}

impl SpeedPlanner {
    pub fn new(now: Instant) -> Self {
        Self {
            period_started_at: now,
            load_sums: Vec::new(),
            step_count: 0,
            backlogged_step_count: 0,
            moved_at: BTreeMap::new(),
        }
    }

    pub fn plan(&mut self, draft: &mut Draft) {
        if !draft.may_choose_compute_nodes() {
            return;
        }
        let now = draft.state.now;
        if draft.state.complete_epoch.is_none() || !draft.is_steady() {
            self.start_period(now);
            if is_awaiting_first_seal(draft) {
                swap_slow_nodes(draft);
            }
            return;
        }
        self.record_loads(draft);
        if now - self.period_started_at >= OBSERVATION_PERIOD {
            if self.backlogged_step_count * 2 > self.step_count && !draft.has_permanent_copies() {
                self.vacate_slowest_node(draft);
            }
            self.start_period(now);
        }
    }

    fn start_period(&mut self, now: Instant) {
        self.period_started_at = now;
        self.load_sums.clear();
        (self.step_count, self.backlogged_step_count) = (0, 0);
        self.moved_at
            .retain(|_, moved_at| now - *moved_at < MIN_MOVE_INTERVAL);
    }

    fn record_loads(&mut self, draft: &Draft) {
        self.step_count += 1;
        self.backlogged_step_count +=
            usize::from(draft.backlog_epoch_count >= MIN_BACKLOG_EPOCH_COUNT);
        self.load_sums
            .resize(draft.view.workers.len(), LoadSum::default());
        for (sum, load) in self.load_sums.iter_mut().zip(draft.list_steady_loads()) {
            sum.busy_fraction += load.busy_fraction;
            sum.sent_bytes_per_second += load.sent_bytes_per_second;
        }
    }

    /// Starts moving the workers of the node that computes longest for its share of the work.
    fn vacate_slowest_node(&mut self, draft: &mut Draft) {
        let sums = &self.load_sums;
        let median_busy = compute_median(sums.iter().map(|sum| sum.busy_fraction));
        let median_bytes = compute_median(sums.iter().map(|sum| sum.sent_bytes_per_second));
        // A node counts as only as slow as its fastest worker.
        let mut slowdowns = BTreeMap::<NodeId, f32>::new();
        for (worker, (sum, placement)) in sums.iter().zip(&draft.view.workers).enumerate() {
            let work_ratio = (sum.sent_bytes_per_second / median_bytes.max(1.0)).max(1.0);
            let slowdown = match self.moved_at.contains_key(&worker) {
                true => 0.0,
                false => sum.busy_fraction / median_busy.max(f32::EPSILON) / work_ratio,
            };
            let entry = slowdowns.entry(placement.primary).or_insert(slowdown);
            *entry = entry.min(slowdown);
        }
        let slowest = slowdowns
            .into_iter()
            .max_by(|left, right| left.1.total_cmp(&right.1));
        let Some((source, slowdown)) = slowest else {
            return;
        };
        let workers: Vec<_> = draft.view.hosted_workers(source).collect();
        let mut candidates = list_candidates(draft)
            .into_iter()
            .map(|(_, node)| node)
            .filter(|&node| slowdown >= MIN_RUNNING_RATIO * draft.get_slowdown(node).max(1.0));
        // The holder of the checkpoint need not fetch it.
        let holders = draft.view.committed_holders(workers[0]);
        let holder = candidates.clone().find(|node| holders.contains(node));
        let Some(target) = holder.or_else(|| candidates.next()) else {
            return;
        };
        tracing::info!(%source, slowdown, %target, "moving workers to a faster node");
        for worker in workers {
            self.moved_at.insert(worker, draft.state.now);
            draft.place_worker(worker, source, Some(target));
        }
    }
}

fn is_awaiting_first_seal(draft: &Draft) -> bool {
    let reports = draft.observations.list_reports(draft.state.now);
    draft.state.complete_epoch.is_none()
        && reports.filter_map(|report| report.open_epoch).max() == Some(0)
}

/// Returns the measured nodes that could take workers without giving up a log, fastest first.
fn list_candidates(draft: &Draft) -> Vec<(Duration, NodeId)> {
    let is_idle = |node: &NodeId| {
        let load = draft.get_load(*node);
        draft.view.is_up(*node)
            && load.instance_count() + load.replica_count == 0
            && !draft.view.metadata_replicas.contains(node)
    };
    sort_by_speed(draft, draft.view.nodes.keys().copied().filter(is_idle))
}

fn sort_by_speed(draft: &Draft, nodes: impl Iterator<Item = NodeId>) -> Vec<(Duration, NodeId)> {
    let measure = |node| Some((draft.observations.get_reference_time(node)?, node));
    let mut speeds: Vec<_> = nodes.filter_map(measure).collect();
    speeds.sort_unstable();
    speeds
}

/// Lets the slowest compute nodes trade places with the fastest candidates.
fn swap_slow_nodes(draft: &mut Draft) {
    let nodes = draft
        .view
        .workers
        .iter()
        .flat_map(|worker| worker.instances());
    let compute_nodes = sort_by_speed(draft, nodes.collect::<BTreeSet<_>>().into_iter());
    let pairs = compute_nodes.into_iter().rev().zip(list_candidates(draft));
    for ((slow_time, slow_node), (fast_time, fast_node)) in pairs {
        if slow_time < fast_time.mul_f32(MIN_INITIAL_RATIO) || slow_time == fast_time {
            break;
        }
        tracing::info!(%slow_node, ?slow_time, %fast_node, ?fast_time, "placing workers on a faster node");
        draft.swap_nodes(slow_node, fast_node);
    }
}
