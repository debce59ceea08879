//! One worker's progress in one epoch, and the deterministic choice of what runs next.

use std::cell::Cell;
use std::ops::RangeBounds;

use bytes::Bytes;

use super::background::BackgroundRun;
use crate::graph::{Link, Schedule, Vertex};
use crate::progress::{Location, Pointstamp, Reachability};
use crate::{Epoch, Iteration, MAX_LOOP_DEPTH, SortedMap};

/// One run of an operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Task {
    pub(super) pointstamp: Pointstamp,
    /// False for an early run of an eager operator.
    pub(super) is_complete: bool,
}

/// What an epoch does next on this worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// Select the round's next task, or end the round.
    Selecting,
    /// Run this task as soon as earlier epochs allow.
    Selected(Task),
    /// Wait for the neighbors' batches of this hop; ours are sent.
    Exchanging {
        hop: usize,
    },
    Finished,
}

#[derive(Default)]
struct Pending {
    has_input: bool,
    /// The operator asked to resume in the next round.
    is_deferred: bool,
    /// The operator has [declared](crate::Context::skip_exchange) that no exchange brings it input here.
    has_no_remote_input: bool,
    /// The frontier is known to reach the pointstamp in this round. It only saves repeating the check.
    is_reached_remotely: Cell<bool>,
}

pub(super) struct EpochState {
    pub(super) epoch: Epoch,
    pub(super) round: u32,
    pub(super) phase: Phase,
    /// Whether the epoch cannot advance until a batch of its round arrives or an earlier epoch
    /// advances. It only saves repeating the check.
    pub(super) is_stalled: bool,
    /// Whether the epoch has sent a hop, and waits for `Worker::resume_epochs`.
    pub(super) is_paused: bool,
    /// Whether any worker heard from so far has requested a checkpoint.
    pub(super) is_checkpoint: bool,
    /// Whether `is_checkpoint` is final: after round 0 in the base group, and always elsewhere.
    pub(super) is_checkpoint_known: bool,
    /// The number of link batches sent, by receiver.
    pub(super) sent_counts: SortedMap<usize, u32>,
    /// The bytes of the link batches delivered in this round.
    pub(super) link_byte_count: usize,
    /// The minimal pointstamps of all workers at the start of this round.
    pub(super) frontier: Vec<Pointstamp>,
    /// The minimal pointstamps at the end of this round of the workers heard from so far.
    pub(super) next_frontier: Vec<Pointstamp>,
    /// The last reason that an operator gave for this epoch's duration.
    pub(super) explanation: Option<String>,
    /// What this worker sent to itself in the current hop.
    pub(super) own_payload: Bytes,
    pub(super) background_runs: SortedMap<Pointstamp, BackgroundRun>,
    /// This worker's pointstamps.
    pending: SortedMap<Pointstamp, Pending>,
}

impl EpochState {
    pub(super) fn new(epoch: Epoch, is_checkpoint: bool, is_checkpoint_known: bool) -> Self {
        Self {
            epoch,
            round: 0,
            phase: Phase::Selecting,
            is_stalled: false,
            is_paused: false,
            is_checkpoint,
            is_checkpoint_known,
            sent_counts: SortedMap::default(),
            link_byte_count: 0,
            frontier: Vec::new(),
            next_frontier: Vec::new(),
            explanation: None,
            own_payload: Bytes::new(),
            background_runs: SortedMap::default(),
            pending: SortedMap::default(),
        }
    }

    pub(super) fn add_pending(&mut self, pointstamp: Pointstamp, has_input: bool) {
        self.pending
            .get_or_insert_with(pointstamp, Pending::default)
            .has_input |= has_input;
    }

    /// Returns the frontier, or the selected task in a group that no longer exchanges frontiers.
    pub(super) fn list_earliest_work(&self) -> &[Pointstamp] {
        match &self.phase {
            Phase::Selected(task) if self.frontier.is_empty() => {
                std::slice::from_ref(&task.pointstamp)
            }
            _ => &self.frontier,
        }
    }

    pub(super) fn pending_pointstamps(&self) -> impl Iterator<Item = Pointstamp> {
        self.pending.keys().copied()
    }

    /// Returns the round's next task, or `None` if the round has no more.
    ///
    /// The choice depends only on this epoch's pointstamps. Earlier epochs and links can delay the
    /// task, but never change it, so every batch is independent of timing.
    pub(super) fn select_task(
        &self,
        vertices: &[Vertex],
        links: &[Link],
        paths: &Reachability,
    ) -> Option<Task> {
        // Another group waits for the loop, so it comes before the work that follows from it.
        let is_in_ring = links
            .iter()
            .any(|it| it.is_feedback && !it.receivers.is_empty());
        let loop_start = Pointstamp {
            iteration: Iteration::zero(1),
            location: 0,
        };
        (is_in_ring.then(|| self.select_operator(loop_start.., vertices, paths)))
            .flatten()
            .or_else(|| self.select_operator(.., vertices, paths))
            .or_else(|| self.select_link_receiver(vertices, links, paths))
    }

    /// Returns the first open link, unless waiting for it could hold back a round or an earlier link.
    fn select_link_receiver(
        &self,
        vertices: &[Vertex],
        links: &[Link],
        paths: &Reachability,
    ) -> Option<Task> {
        let get_order = |pointstamp: &Pointstamp| match vertices[pointstamp.location].schedule {
            Schedule::LinkReceiver(link) => Some((links[link].order, *pointstamp)),
            _ => None,
        };
        let order = self.pending.keys().filter_map(get_order).min()?;
        let is_awaited = |source: &Pointstamp| {
            let reaches_link =
                |link: &Link| paths.reaches_location(source.location, link.sender_location);
            get_order(source) < Some(order)
                && (paths.reaches_exchange(source) || links.iter().any(reaches_link))
        };
        let can_advance = |source: &Pointstamp| {
            vertices[source.location].schedule != Schedule::Serial
                || !(self.list_work_behind_links(vertices, paths)).contains(source)
        };
        let has_other_work = (self.frontier.iter()).any(|it| is_awaited(it) && can_advance(it))
            || self
                .pending
                .range(..)
                .any(|(_, pending)| pending.is_deferred);
        (!has_other_work).then_some(Task {
            pointstamp: order.1,
            is_complete: true,
        })
    }

    /// Returns the open links, and the serial pointstamps of the frontier that cannot run before
    /// one of those is received. No further round would advance them.
    fn list_work_behind_links(&self, vertices: &[Vertex], paths: &Reachability) -> Vec<Pointstamp> {
        // This is the converse of `is_next_in_series`, for one `source`.
        let holds_back = |source: &Pointstamp, target: &Pointstamp| {
            let (vertex, counters) = (&vertices[target.location], target.iteration.counters);
            let find_arrival = |location| {
                let arrivals =
                    [false, true].map(|it| paths.find_earliest_arrival(source, location, it));
                arrivals.into_iter().flatten().min()
            };
            vertex.schedule == Schedule::Serial
                && (find_arrival(target.location).is_some_and(|arrival| arrival <= counters)
                    || (vertex.state_readers.0.borrow().iter())
                        .any(|&reader| find_arrival(reader).is_some_and(|it| it < counters)))
        };
        let mut blocked = Vec::from_iter(
            (self.pending_pointstamps())
                .filter(|it| matches!(vertices[it.location].schedule, Schedule::LinkReceiver(_))),
        );
        while let Some(&target) = self.frontier.iter().find(|target| {
            !blocked.contains(target) && blocked.iter().any(|source| holds_back(source, target))
        }) {
            blocked.push(target);
        }
        blocked
    }

    fn select_operator(
        &self,
        pointstamps: impl RangeBounds<Pointstamp>,
        vertices: &[Vertex],
        paths: &Reachability,
    ) -> Option<Task> {
        // A background task comes after the task that starts a loop.
        let (mut background_task, mut eager_task) = (None, None);
        for &(pointstamp, ref pending) in self
            .pending
            .range(pointstamps)
            .filter(|(_, pending)| !pending.is_deferred)
        {
            let vertex = &vertices[pointstamp.location];
            let is_complete = match vertex.schedule {
                Schedule::Stateless => true,
                Schedule::LinkReceiver(_) => continue,
                // A link batch tells its receiver whether the epoch is checkpointed.
                Schedule::LinkSender(_) if !self.is_checkpoint_known => continue,
                Schedule::Serial => self.is_next_in_series(&pointstamp, vertex, paths),
                _ if pending.has_no_remote_input => !self.is_reached_locally(&pointstamp, paths),
                _ => {
                    let is_reached = &pending.is_reached_remotely;
                    is_reached.update(|it| it || self.is_reached_remotely(&pointstamp, paths));
                    !is_reached.get() && !self.is_reached_locally(&pointstamp, paths)
                }
            };
            if is_complete {
                let task = Task {
                    pointstamp,
                    is_complete: true,
                };
                if vertex.following_round_count.is_none() {
                    return Some(task);
                }
                background_task.get_or_insert(task);
            } else if matches!(vertex.schedule, Schedule::Eager | Schedule::LinkSender(_))
                && pending.has_input
            {
                eager_task.get_or_insert(Task {
                    pointstamp,
                    is_complete: false,
                });
            }
        }
        background_task.or(eager_task)
    }

    /// Drops the pointstamp of `task`, unless the operator must run there again.
    pub(super) fn finish_task(&mut self, task: Task, resumes: bool, vertices: &[Vertex]) {
        if task.is_complete && !resumes {
            self.pending.remove(&task.pointstamp);
            let Pointstamp {
                iteration,
                location,
            } = task.pointstamp;
            let repetition = vertices[location].repetition;
            if let Some(iteration) = repetition.and_then(|it| it.get_next_iteration(iteration)) {
                self.add_pending(
                    Pointstamp {
                        iteration,
                        location,
                    },
                    false,
                );
            }
        } else {
            self.pending.insert(
                task.pointstamp,
                Pending {
                    has_input: resumes,
                    is_deferred: resumes,
                    ..Pending::default()
                },
            );
        }
        self.phase = Phase::Selecting;
    }

    /// Lets the repetition that follows `finished` run without waiting for the frontier.
    pub(super) fn exclude_remote_input(&mut self, finished: Pointstamp, vertices: &[Vertex]) {
        let repetition = vertices[finished.location].repetition;
        if let Some(iteration) = repetition.and_then(|it| it.get_next_iteration(finished.iteration))
            && let Some(pending) = self.pending.get_mut(&Pointstamp {
                iteration,
                ..finished
            })
        {
            pending.has_no_remote_input = true;
        }
    }

    /// Starts the next round, or finishes the epoch if no work is left or can still arrive.
    pub(super) fn start_next_round(&mut self, paths: &Reachability) {
        self.round += 1;
        self.link_byte_count = 0;
        std::mem::swap(&mut self.frontier, &mut self.next_frontier);
        self.next_frontier.clear();
        for pending in self.pending.values_mut() {
            pending.is_deferred = false;
            pending.is_reached_remotely.set(false);
        }
        let is_finished = self.pending.is_empty() && !self.needs_exchange(paths);
        self.phase = if is_finished {
            Phase::Finished
        } else {
            Phase::Selecting
        };
    }

    /// Returns whether this round ends with an exchange. All workers get the same answer.
    pub(super) fn needs_exchange(&self, paths: &Reachability) -> bool {
        !self.is_checkpoint_known
            || self
                .frontier
                .iter()
                .any(|source| paths.reaches_exchange(source))
    }

    /// Returns whether this epoch has work that must precede a later epoch's run of `vertex` at
    /// `target` on this worker.
    pub(super) fn must_precede(
        &self,
        target: &Pointstamp,
        vertex: &Vertex,
        paths: &Reachability,
    ) -> bool {
        if vertex.schedule != Schedule::Serial {
            return self.pending.contains_key(target)
                || self.is_reached_remotely(target, paths)
                || self.is_reached_locally(target, paths);
        }
        let readers = vertex.state_readers.0.borrow();
        (readers.iter().chain([&target.location]))
            .any(|&location| self.iterate_arrivals(location, paths).next().is_some())
    }

    /// Returns whether nothing else could reach the serial `vertex` up to `target`, or a reader of
    /// its state before `target`, in lexicographic order.
    fn is_next_in_series(
        &self,
        target: &Pointstamp,
        vertex: &Vertex,
        paths: &Reachability,
    ) -> bool {
        let counters = target.iteration.counters;
        let mut arrivals = self.iterate_arrivals(target.location, paths);
        // `target` arrives at itself along the empty path.
        arrivals.all(|(source, arrival)| arrival > counters || source == target)
            && vertex.state_readers.0.borrow().iter().all(|&reader| {
                (self.iterate_arrivals(reader, paths)).all(|(_, arrival)| arrival >= counters)
            })
    }

    /// Returns each pointstamp that could reach `location` on this worker, with the earliest
    /// counters at which it could.
    fn iterate_arrivals(
        &self,
        location: Location,
        paths: &Reachability,
    ) -> impl Iterator<Item = (&Pointstamp, [u64; MAX_LOOP_DEPTH])> {
        let remote_sources = self.frontier.iter().map(|source| (source, true));
        let local_sources = self.pending.keys().map(|source| (source, false));
        remote_sources
            .chain(local_sources)
            .filter_map(move |(source, is_remote)| {
                let arrival = paths.find_earliest_arrival(source, location, is_remote)?;
                Some((source, arrival))
            })
    }

    /// Returns whether the work of any worker could result in `target` through an exchange.
    fn is_reached_remotely(&self, target: &Pointstamp, paths: &Reachability) -> bool {
        (self.frontier.iter()).any(|source| paths.reaches_remotely(source, target))
    }

    /// Returns whether another pointstamp of this worker could result in `target` without an exchange.
    fn is_reached_locally(&self, target: &Pointstamp, paths: &Reachability) -> bool {
        (self.pending.keys())
            .any(|source| source != target && paths.reaches_locally(source, target))
    }
}
