//! Finds a node that takes far too long to save, fetch or restore a checkpoint.
//!
//! Each holder is timed from the moment at which it could have a checkpoint until it has that one.
//! Commits do not restart the timer, so a holder that progresses too slowly is found too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gyre_protocol::control::NodeState;
use gyre_protocol::{Epoch, Instant, NodeId};

use super::slow_disks::shares_slow_disks;
use crate::controller::draft::Draft;

/// A holder may lag for this long, plus the transfer time. Completion continues meanwhile, but the
/// senders' logs and the next recovery keep growing.
const MAX_CHECKPOINT_DELAY: Duration = Duration::from_secs(20);

/// The factor on the timeout for a restore, and for a holder's first checkpoint.
const WHOLE_CHECKPOINT_FACTOR: u32 = 2;

/// The factor on it if most disks are slow. The node with the most checkpoints then lags although its
/// disk is no worse.
const SHARED_SLOW_DISK_FACTOR: u32 = 4;

/// A node is blamed only if its delay is this many times that of any other. Otherwise the cause is
/// shared, and a move would not help.
const MIN_DELAY_RATIO: f64 = 2.0;

/// The most doublings of a worker's restore timeout.
const MAX_DOUBLING_COUNT: u32 = 10;

/// What a holder has to do next for one worker.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Task {
    /// Its instance fetches or loads the committed checkpoint.
    Restore,
    /// It saves or fetches the checkpoint of this epoch, or a later one.
    Store(Epoch),
}

/// A task that a node has started.
#[derive(Clone, Copy)]
struct Attempt {
    task: Task,
    started_at: Instant,
    /// The elapsed time as a multiple of the timeout.
    timeout_fraction: f64,
}

impl Attempt {
    fn blocks_completion(&self, draft: &Draft, worker: usize) -> bool {
        self.task == Task::Restore && !is_running(draft, worker)
    }
}

/// A node that has exceeded the timeout of its task for `worker`.
pub struct OverdueHolder {
    pub node: NodeId,
    pub worker: usize,
    /// Whether the task is a restore that every epoch waits for.
    pub blocks_completion: bool,
}

#[derive(Default)]
pub struct HolderDelayTracker {
    generation: u64,
    /// By node and worker.
    attempts: BTreeMap<(NodeId, usize), Attempt>,
    /// Each finished attempt is compared with the others for as long as it took, until this time.
    finished_attempts: Vec<((NodeId, usize), Attempt, Instant)>,
    /// The abandoned restores of each worker since it last ran. Each doubles its timeout, so a
    /// restore that is slow on every node ends too.
    abandoned_restore_counts: BTreeMap<usize, u32>,
}

impl HolderDelayTracker {
    pub fn record_abandoned_restore(&mut self, worker: usize) {
        *self.abandoned_restore_counts.entry(worker).or_default() += 1;
    }

    /// Returns whether the epochs wait for a restore that is being timed.
    pub fn has_blocking_restore(&self, draft: &Draft) -> bool {
        (self.attempts.iter()).any(|(&(_, worker), it)| it.blocks_completion(draft, worker))
    }

    /// Updates the timers, and returns the node to blame if there is one.
    pub fn find_overdue_holder(&mut self, draft: &Draft) -> Option<OverdueHolder> {
        self.update_attempts(draft);
        let (&(node, worker), attempt) = (self.attempts.iter())
            .filter(|((node, _), it)| it.timeout_fraction >= 1.0 && draft.view.is_up(*node))
            .max_by(|(_, left), (_, right)| {
                (left.timeout_fraction).total_cmp(&right.timeout_fraction)
            })?;
        let finished_attempts = self.finished_attempts.iter().map(|(key, it, _)| (key, it));
        let is_shared = (self.attempts.iter().chain(finished_attempts)).any(|(key, other)| {
            let (other_node, placement) = (key.0, &draft.view.workers[key.1]);
            let fetches_from_node =
                placement.primary == node && !placement.is_hosted_on(other_node);
            other_node != node
                && !fetches_from_node
                && other.timeout_fraction * MIN_DELAY_RATIO > attempt.timeout_fraction
        });
        let has_other_host = draft.view.workers.iter().any(|it| it.primary != node);
        let blocks_completion = attempt.blocks_completion(draft, worker);
        (!is_shared && (has_other_host || blocks_completion)).then_some(OverdueHolder {
            node,
            worker,
            blocks_completion,
        })
    }

    fn update_attempts(&mut self, draft: &Draft) {
        let now = draft.state.now;
        if self.generation != draft.view.generation {
            *self = Self::default();
            self.generation = draft.view.generation;
        }
        (self.abandoned_restore_counts).retain(|&worker, _| !is_running(draft, worker));
        let tasks = list_tasks(draft);
        let mut transfer_times = BTreeMap::<NodeId, Duration>::new();
        for &(node, worker) in tasks.keys() {
            *transfer_times.entry(node).or_default() += draft.get_max_transfer_time(worker);
        }
        let mut previous_attempts = std::mem::take(&mut self.attempts);
        for (key @ (node, worker), task) in tasks {
            let stored_epoch = get_newest_epoch(draft, node, worker);
            let is_unfinished = |previous: &Attempt| match (previous.task, task) {
                (Task::Store(epoch), Task::Store(_)) => stored_epoch < Some(epoch),
                (previous_task, _) => previous_task == task,
            };
            let (task, started_at) = match previous_attempts.get(&key).copied() {
                Some(previous) if is_unfinished(&previous) => {
                    previous_attempts.remove(&key);
                    (previous.task, previous.started_at)
                }
                _ => (task, now),
            };
            let factor = match task {
                Task::Restore => {
                    let count = self.abandoned_restore_counts.get(&worker).copied();
                    WHOLE_CHECKPOINT_FACTOR << count.unwrap_or(0).min(MAX_DOUBLING_COUNT)
                }
                Task::Store(_) if stored_epoch.is_none() => WHOLE_CHECKPOINT_FACTOR,
                Task::Store(_) => 1,
            };
            let mut timeout = (MAX_CHECKPOINT_DELAY + transfer_times[&node]) * factor;
            if shares_slow_disks(draft, node) {
                timeout *= SHARED_SLOW_DISK_FACTOR;
            }
            let attempt = Attempt {
                task,
                started_at,
                timeout_fraction: (now - started_at).div_duration_f64(timeout),
            };
            self.attempts.insert(key, attempt);
        }
        let finished_attempts = previous_attempts.into_iter();
        (self.finished_attempts)
            .extend(finished_attempts.map(|(key, it)| (key, it, now + (now - it.started_at))));
        self.finished_attempts.retain(|&((node, _), _, expiry)| {
            now < expiry && draft.view.is_live(node) && draft.get_state(node) != NodeState::Slow
        });
    }
}

fn is_running(draft: &Draft, worker: usize) -> bool {
    (draft.iterate_permanent_instances(worker)).any(|(_, instance)| !instance.is_restoring)
}

/// Returns whether `node` is live, and not known to be slow or impaired.
fn is_responsive(draft: &Draft, node: NodeId) -> bool {
    draft.view.is_live(node)
        && draft.get_state(node) != NodeState::Slow
        && !draft.is_impaired(node)
        && draft.get_report(node).is_some()
}

fn get_newest_epoch(draft: &Draft, node: NodeId, worker: usize) -> Option<Epoch> {
    let stored = (draft.observations).get_checkpoints(&draft.view, node, worker)?;
    stored.epochs.last().copied()
}

/// Returns the tasks that nothing but their own node delays, by node and worker.
fn list_tasks(draft: &Draft) -> BTreeMap<(NodeId, usize), Task> {
    let view = &draft.view;
    // All workers checkpoint the same epochs.
    let saved_epochs: BTreeSet<_> = (view.workers.iter().enumerate())
        .filter_map(|(worker, placement)| get_newest_epoch(draft, placement.primary, worker))
        .chain(view.checkpoint_epoch())
        .collect();
    let find_task = |node, worker: usize| {
        let placement = &view.workers[worker];
        let primary = placement.primary;
        let has_source = is_responsive(draft, primary) && draft.is_caught_up(primary, worker);
        let available_epoch = if !placement.is_hosted_on(node) {
            let instance = draft.get_instance(primary, worker).filter(|_| has_source)?;
            let stored = draft.observations.get_checkpoints(view, primary, worker)?;
            // The store's report can be ahead of the instance's.
            *(stored.epochs.iter()).rfind(|&&epoch| Some(epoch) <= instance.retired_epoch)?
        } else if let Some(instance) =
            (draft.get_instance(node, worker)).filter(|it| !it.is_restoring)
        {
            *saved_epochs.range(..=instance.retired_epoch?).next_back()?
        } else {
            let mut holders = view.committed_holders(worker).iter();
            let can_restore = view.can_run_workers(node)
                && (node == primary || has_source)
                && holders.any(|&holder| is_responsive(draft, holder));
            return can_restore.then_some(Task::Restore);
        };
        (get_newest_epoch(draft, node, worker) < Some(available_epoch))
            .then_some(Task::Store(available_epoch))
    };
    (view.workers.iter().enumerate())
        .flat_map(|(worker, it)| it.checkpoint_holders.iter().map(move |&it| (it, worker)))
        .filter(|&(node, _)| is_responsive(draft, node))
        .filter_map(|(node, worker)| Some(((node, worker), find_task(node, worker)?)))
        .collect()
}
