//! Rebuilds: deployments that compute an old epoch again, or a snapshot of the input.
//!
//! A rebuild has one group with one worker per host, no copies and no checkpoints. It never takes
//! over, and it starts again in a new generation if it loses a worker. Only a merge, which writes or
//! checks a snapshot of the built-in job, replaces that worker and continues.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::codec::encode;
use gyre_dataflow::{Grid, HISTORY_EPOCHS, MAX_EPOCHS_IN_FLIGHT};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{ClusterView, ControlError, Deployment, Deployments, InputSnapshot, WorkerPlacement};
use crate::{ClusterId, Epoch, NodeId, WorkerId};

/// The number of epochs before the last complete one that workers always answer.
pub const RECENT_EPOCH_COUNT: Epoch = HISTORY_EPOCHS - MAX_EPOCHS_IN_FLIGHT as Epoch;

/// The most rebuilds that wait or run at once.
pub const MAX_PENDING_REBUILDS: usize = 16;

/// The bit that is set in the generations of rebuilds, and in no other.
pub const REBUILD_GENERATION_FLAG: u64 = 1 << 63;

/// Changes with the sizes or the indexes of a snapshot's parts. Release 0.4.0 and earlier ones had none.
const PART_LAYOUT_VERSION: u32 = 1;

/// What a rebuild computes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum RebuildGoal {
    /// Answers the queries of a range of epochs with one job version.
    Replica {
        /// The first of them.
        first_epoch: Epoch,
        /// The last, at most [`RECENT_EPOCH_COUNT`] later.
        last_epoch: Epoch,
    },
    /// Answers the queries of this epoch, and moves forward as its readers [ask](AdvanceRequest).
    Replay(Epoch),
    /// Appends a snapshot to the log.
    WriteSnapshot {
        /// The first epoch that it does not cover.
        next_epoch: Epoch,
        /// Whether a candidate waits for it.
        is_for_rollout: bool,
    },
    /// Compares a stored summary with the digests or the results that this snapshot gives: the active
    /// binary's first, or [a rollout's](ClusterView::get_rollout_check_epoch).
    VerifySnapshot(InputSnapshot),
}

/// One entry of [`ClusterView::rebuilds`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rebuild {
    /// What it computes.
    pub goal: RebuildGoal,
    /// How far it has got.
    pub stage: RebuildStage,
    /// The current attempt, while `stage` is `Running` or `Ready`.
    pub attempt: Option<RebuildAttempt>,
    /// The number of attempts that have been interrupted.
    pub interruption_count: u32,
    /// What the next attempt does about the memory that an earlier one has lacked.
    pub memory_remedy: Option<MemoryRemedy>,
    /// The workers of the interrupted attempt at a merge. Only as many write the same parts.
    #[serde(default)]
    pub worker_count: Option<usize>,
}

/// The state of a [`Rebuild`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RebuildStage {
    /// It waits for the earlier ones.
    Queued,
    /// Its workers compute.
    Running,
    /// Its workers answer queries.
    Ready,
    /// It has written or verified this snapshot.
    Finished(InputSnapshot),
    /// It is not tried again while this entry lasts.
    Failed(RebuildError),
}

/// A way to make a rebuild fit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemoryRemedy {
    /// Waits until the unpinned replicas have been dropped.
    EvictReplicas,
    /// Also uses the nodes that every epoch waits for, and those of every equivalent build.
    UseAllNodes,
    /// Also reads the log this many times, and merges a part of the keys in each pass.
    MergeInPasses(usize),
}

/// One generation of the workers of a [`Rebuild`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RebuildAttempt {
    /// The version of the view that has started it, with [`REBUILD_GENERATION_FLAG`].
    pub generation: u64,
    /// The node of each worker. A node can have several workers of a merge.
    pub hosts: Vec<NodeId>,
    /// The snapshot that replaces the start of the log.
    pub base: Option<InputSnapshot>,
    /// The first epoch whose results must be exact, unless a snapshot is written.
    pub first_epoch: Epoch,
    /// The version of the job that the workers run.
    pub job_version: usize,
    /// Whether they run only the built-in part of that version, because no node has its binary.
    #[serde(default)]
    pub is_base_only: bool,
    /// The last epoch that `base` covers, if its parts are compared with the summary of that epoch.
    #[serde(default)]
    pub covered_epoch: Option<Epoch>,
    /// How much of its rate a merge takes on the nodes that run workers.
    #[serde(default)]
    pub pace: MergePace,
    /// The last report of each worker of a merge that has finished, by index.
    #[serde(default)]
    pub finished_shares: BTreeMap<usize, RebuildReport>,
}

/// The share of `rebuild_bytes_per_second` that a merge takes beside the workers of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MergePace {
    /// Half.
    #[default]
    Normal,
    /// All of it, because the cluster has no input or will soon refuse it.
    Urgent,
    /// 30%, because the backlog is unusually long or a worker's checkpoints are being copied.
    Reduced,
}

/// The comparison of a snapshot with a committed digest, or some workers' share of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SnapshotCheck {
    /// The epoch of the digest.
    pub epoch: Epoch,
    /// The wrapping sum of the computed digests. Worker 0 subtracts the committed one.
    pub digest_difference: u64,
    /// The parts that were read.
    pub part_count: u32,
}

impl SnapshotCheck {
    /// Fails unless this check of all workers confirms `snapshot`.
    pub fn verify_snapshot(&self, snapshot: &InputSnapshot) -> Result<(), RebuildError> {
        match self.digest_difference {
            0 => snapshot.verify_part_count(self.part_count),
            _ => Err(RebuildError::SummaryDiffers(self.epoch)),
        }
    }
}

impl InputSnapshot {
    /// Fails if the `part_count` that a reader has found in all partitions is too low.
    pub fn verify_part_count(&self, part_count: u32) -> Result<(), RebuildError> {
        if part_count >= self.part_count {
            return Ok(());
        }
        Err(RebuildError::Permanent(format!(
            "the input snapshot is incomplete: the log has {part_count} of its {} parts",
            self.part_count
        )))
    }
}

/// The snapshot that the pruner's last rebuild writes or checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UncommittedSnapshot {
    /// Its [`InputSnapshot::id`], once it has workers.
    pub id: Option<u64>,
    /// Its [`InputSnapshot::next_epoch`].
    pub next_epoch: Epoch,
    /// Whether all parts are saved.
    pub is_written: bool,
}

/// Why a rebuild has stopped. The later variants can be effects of the earlier ones.
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
pub enum RebuildError {
    /// The results of this epoch differ, so the job is nondeterministic or its snapshots lack events.
    #[error("the rebuild of epoch {0} differs from its stored summary")]
    SummaryDiffers(Epoch),
    /// Another attempt would fail in the same way.
    #[error("{0}")]
    Permanent(String),
    /// A host lacks the memory.
    #[error("{0}")]
    InsufficientMemory(String),
    /// A worker, a batch or the input is no longer available.
    #[error("{0}")]
    Interrupted(String),
}

/// The state of one worker of a rebuild, or of all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RebuildReport {
    /// It reads or computes.
    Running {
        /// Whether the input has been compacted.
        is_computing: bool,
        /// The last epoch of the log that has been processed.
        replayed_epoch: Option<Epoch>,
        /// The bytes of input so far.
        replayed_bytes: u64,
        /// The first epoch that is not compacted, once known. Each host derives it from its own build.
        window_start: Option<Epoch>,
        /// Grows with any progress: input, work of the dataflow, or a saved part of a snapshot.
        step_count: u64,
    },
    /// The log keeps refusing a part of a snapshot, for this reason.
    Stalled(String),
    /// It has retired the last epoch, and has had no query for this long.
    Ready(Duration),
    /// It has appended these parts of a snapshot.
    Written(InputSnapshot),
    /// It has stopped.
    Failed(RebuildError),
    /// It has hashed its share of a snapshot.
    Checked(SnapshotCheck),
}

/// The query without an epoch by which a reader asks worker 0 of a replay for a range of epochs.
///
/// The reply is the last epoch that the replay has verified, or `None` if it has left the range
/// behind or is far from it.
pub type AdvanceRequest = (Epoch, Epoch);

impl RebuildReport {
    /// Combines the reports of two workers.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        use RebuildReport::{Checked, Failed, Ready, Running, Stalled, Written};
        match (self, other) {
            (Failed(left), Failed(right)) => Failed(left.min(right)),
            (report @ Failed(_), _) | (_, report @ Failed(_)) => report,
            (report @ Stalled(_), _) | (_, report @ Stalled(_)) => report,
            // Such workers would wait for each other indefinitely.
            (
                Running {
                    window_start: Some(left),
                    ..
                },
                Running {
                    window_start: Some(right),
                    ..
                },
            ) if left != right => Failed(RebuildError::Permanent(
                "the rebuild needs nodes whose builds differ in enable_snapshots; \
                     restart all nodes with the same declaration"
                    .to_owned(),
            )),
            (
                Running {
                    is_computing,
                    replayed_epoch,
                    replayed_bytes,
                    window_start,
                    step_count,
                },
                Running {
                    is_computing: is_other_computing,
                    replayed_epoch: other_epoch,
                    replayed_bytes: other_bytes,
                    window_start: other_start,
                    step_count: other_step_count,
                },
            ) => Running {
                is_computing: is_computing && is_other_computing,
                replayed_epoch: replayed_epoch.min(other_epoch),
                replayed_bytes: replayed_bytes + other_bytes,
                window_start: window_start.or(other_start),
                step_count: step_count + other_step_count,
            },
            (report @ Running { .. }, _) | (_, report @ Running { .. }) => report,
            (Ready(left), Ready(right)) => Ready(left.min(right)),
            (Written(left), Written(right)) if left.id != right.id => Failed(
                RebuildError::Interrupted("the build of a host has changed".to_owned()),
            ),
            (Written(left), Written(right)) => Written(left.merge_parts(right)),
            (Checked(left), Checked(right)) if left.epoch == right.epoch => {
                Checked(SnapshotCheck {
                    digest_difference: (left.digest_difference)
                        .wrapping_add(right.digest_difference),
                    part_count: left.part_count + right.part_count,
                    ..left
                })
            }
            (Checked(_), _) | (_, Checked(_)) => Failed(RebuildError::Interrupted(
                "the hosts have checked the snapshot in different ways".to_owned(),
            )),
            (report, _) => report,
        }
    }
}

impl Default for RebuildReport {
    fn default() -> Self {
        Self::Running {
            is_computing: false,
            replayed_epoch: None,
            replayed_bytes: 0,
            window_start: None,
            step_count: 0,
        }
    }
}

impl RebuildGoal {
    /// Returns the first epoch that it answers, unless it concerns a snapshot.
    pub fn get_first_epoch(self) -> Option<Epoch> {
        match self {
            Self::Replica { first_epoch, .. } | Self::Replay(first_epoch) => Some(first_epoch),
            Self::WriteSnapshot { .. } | Self::VerifySnapshot(_) => None,
        }
    }

    /// Returns whether it is a replica that answers `epoch`.
    pub fn covers(self, epoch: Epoch) -> bool {
        matches!(self, Self::Replica { first_epoch, last_epoch } if (first_epoch..=last_epoch).contains(&epoch))
    }

    /// Returns whether a rebuild with this goal serves a request for `other`.
    pub fn satisfies(self, other: Self) -> bool {
        match other {
            Self::Replica { first_epoch, .. } => self.covers(first_epoch),
            _ => self == other,
        }
    }
}

impl RebuildAttempt {
    /// Iterates over the workers and their hosts.
    pub fn iterate_workers(&self) -> impl Iterator<Item = (WorkerId, NodeId)> {
        let generation = self.generation;
        (self.hosts.iter().enumerate())
            .map(move |(index, &host)| (WorkerId { generation, index }, host))
    }
}

impl Rebuild {
    /// Returns the number of times that a merge reads its input.
    pub fn get_pass_count(&self) -> usize {
        match self.memory_remedy {
            Some(MemoryRemedy::MergeInPasses(pass_count)) => pass_count,
            _ => 1,
        }
    }

    /// Returns whether its hosts may include the nodes that every epoch waits for.
    pub fn uses_all_nodes(&self) -> bool {
        matches!(
            self.memory_remedy,
            Some(MemoryRemedy::UseAllNodes | MemoryRemedy::MergeInPasses(_))
        )
    }

    /// Returns whether it waits or runs.
    pub fn is_pending(&self) -> bool {
        matches!(self.stage, RebuildStage::Queued | RebuildStage::Running)
    }
}

impl ClusterView {
    /// Returns a rebuild numbered above `after_number` that serves `goal`, preferably a ready one.
    pub fn find_rebuild(&self, goal: RebuildGoal, after_number: u64) -> Option<&Rebuild> {
        (self.rebuilds.range(after_number + 1..))
            .map(|(_, rebuild)| &**rebuild)
            .filter(|rebuild| rebuild.goal.satisfies(goal))
            .min_by_key(|rebuild| rebuild.stage != RebuildStage::Ready)
    }

    /// Returns the epoch after whose seal a rollout can read the snapshot that was written for it.
    pub fn find_rollout_seal_epoch(&self) -> Option<Epoch> {
        self.rebuilds
            .values()
            .find_map(|it| match (it.goal, &it.stage) {
                (
                    RebuildGoal::WriteSnapshot {
                        is_for_rollout: true,
                        ..
                    },
                    RebuildStage::Finished(snapshot),
                ) => Some(*snapshot.get_part_epochs().end()),
                _ => None,
            })
    }

    /// Returns the snapshot that the pruner of the cluster `cluster_id` is about to commit, if any.
    pub fn find_uncommitted_snapshot(&self, cluster_id: ClusterId) -> Option<UncommittedSnapshot> {
        let describe_rebuild = |rebuild: &Rebuild| {
            let (id, next_epoch, is_written) = match (rebuild.goal, &rebuild.stage) {
                (
                    RebuildGoal::WriteSnapshot {
                        is_for_rollout: true,
                        ..
                    },
                    _,
                ) => return None,
                (RebuildGoal::VerifySnapshot(it), _)
                    if self.find_rollout_snapshot() == Some(it) =>
                {
                    return None;
                }
                (RebuildGoal::VerifySnapshot(it), _) | (_, &RebuildStage::Finished(it)) => {
                    (Some(it.id), it.next_epoch, true)
                }
                (RebuildGoal::WriteSnapshot { next_epoch, .. }, _) => {
                    let derive_id =
                        |attempt| self.derive_snapshot_id(cluster_id, attempt, next_epoch);
                    (rebuild.attempt.as_ref().map(derive_id), next_epoch, false)
                }
                _ => return None,
            };
            let is_failed = matches!(rebuild.stage, RebuildStage::Failed(_));
            Some((
                is_failed,
                UncommittedSnapshot {
                    id,
                    next_epoch,
                    is_written,
                },
            ))
        };
        let (is_failed, snapshot) = self
            .rebuilds
            .values()
            .rev()
            .find_map(|it| describe_rebuild(it))?;
        (!is_failed && snapshot.next_epoch > self.get_first_log_epoch()).then_some(snapshot)
    }

    /// Returns the id of the snapshot with `next_epoch` that `attempt` writes in the cluster `cluster_id`.
    pub fn derive_snapshot_id(
        &self,
        cluster_id: ClusterId,
        attempt: &RebuildAttempt,
        next_epoch: Epoch,
    ) -> u64 {
        let writer_hash = self.compute_writer_hash(attempt);
        InputSnapshot::derive_id(cluster_id, writer_hash, next_epoch, attempt.job_version)
    }

    /// Returns whether [`MAX_PENDING_REBUILDS`] wait or run.
    pub fn is_rebuild_queue_full(&self) -> bool {
        self.rebuilds.values().filter(|it| it.is_pending()).count() >= MAX_PENDING_REBUILDS
    }

    /// Queues a rebuild for `goal` under the next view's version, unless [`Self::find_rebuild`]
    /// finds one.
    pub fn request_rebuild(
        &mut self,
        goal: RebuildGoal,
        after_number: u64,
        complete_epoch: Option<Epoch>,
    ) -> Result<(), ControlError> {
        if self.find_rebuild(goal, after_number).is_some() {
            return Ok(());
        }
        goal.get_first_epoch()
            .map_or(Ok(()), |epoch| self.check_retained(epoch))?;
        let last_epoch = match goal {
            RebuildGoal::Replica { last_epoch, .. } => last_epoch,
            _ => goal.get_first_epoch().unwrap_or(0),
        };
        if complete_epoch < Some(last_epoch) {
            let message = format!("epoch {last_epoch} is not complete");
            return Err(ControlError::Postponed(message));
        }
        if self.is_rebuild_queue_full() || self.rebuilds.contains_key(&(self.version + 1)) {
            let message = "too many epochs wait for a rebuild";
            return Err(ControlError::Overloaded(message.to_owned()));
        }
        let rebuild = Rebuild {
            goal,
            stage: RebuildStage::Queued,
            attempt: None,
            interruption_count: 0,
            memory_remedy: None,
            worker_count: None,
        };
        self.rebuilds.insert(self.version + 1, Arc::new(rebuild));
        Ok(())
    }

    /// Iterates over the rebuilds that have workers.
    pub fn iterate_rebuild_attempts(&self) -> impl Iterator<Item = (&Rebuild, &RebuildAttempt)> {
        (self.rebuilds.values()).filter_map(|it| Some((&**it, it.attempt.as_ref()?)))
    }

    /// Returns the rebuild whose workers have `generation`.
    pub fn find_rebuild_attempt(&self, generation: u64) -> Option<(&Rebuild, &RebuildAttempt)> {
        (self.iterate_rebuild_attempts()).find(|(_, attempt)| attempt.generation == generation)
    }

    /// Returns the `writer_hash` of the [snapshot](InputSnapshot::derive_id) that `attempt` writes.
    ///
    /// Attempts with as many passes and hosts of the same builds share it, so the log saves each part once.
    pub fn compute_writer_hash(&self, attempt: &RebuildAttempt) -> u64 {
        // Another job can reuse the version of a rollout that was aborted.
        let rollout_number = self.rebuilds.iter().find_map(|(number, it)| {
            let is_for_rollout = matches!(
                it.goal,
                RebuildGoal::WriteSnapshot {
                    is_for_rollout: true,
                    ..
                }
            );
            (is_for_rollout && it.attempt.as_ref() == Some(attempt)).then_some(number)
        });
        let get_build = |host| self.nodes.get(host).map(|it| &it.job_build);
        let builds = Vec::from_iter(attempt.hosts.iter().map(get_build));
        let pass_count = (self.find_rebuild_attempt(attempt.generation))
            .map(|(rebuild, _)| rebuild.get_pass_count());
        // Another release may encode the same events differently, even with the same layout.
        xxh3_64(&encode(&(
            PART_LAYOUT_VERSION,
            env!("CARGO_PKG_VERSION"),
            rollout_number,
            builds,
            pass_count,
        )))
    }

    /// Returns the view that describes the workers of `attempt`.
    pub(super) fn project_rebuild(&self, attempt: &RebuildAttempt) -> Self {
        let deployment = Deployment {
            layout: Grid::for_worker_count(attempt.hosts.len()).into(),
            copy_count: 1,
            job_version: attempt.job_version,
            home_nodes: attempt.hosts.clone(),
            start: None,
            first_exact_epoch: attempt.first_epoch,
        };
        Self {
            generation: attempt.generation,
            deployments: Arc::new(Deployments {
                current: Some(deployment),
                rollout: None,
                ..Deployments::clone(&self.deployments)
            }),
            workers: attempt.hosts.iter().copied().map(place_on_host).collect(),
            committed_checkpoint: None,
            replay_epoch: None,
            ..self.clone()
        }
    }
}

pub(super) fn place_on_host(primary: NodeId) -> WorkerPlacement {
    WorkerPlacement {
        primary,
        copy: None,
        checkpoint_holders: Vec::new(),
        successor: None,
        mirror: None,
    }
}
