//! What the services of a node tell the controller.
//!
//! A report describes the sender's whole current state and replaces its
//! previous report, so a lost report is repaired by the next one. Services send
//! reports to the Control service of their own node, which costs no packet.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_log::GroupStatus;
use serde::{Deserialize, Serialize};

use super::MemoryUsage;
use crate::{Epoch, NodeId, ThreadTimes};

/// Neighbors that are waited for during a smaller fraction of the time are not reported.
const MIN_REPORTED_WAIT_FRACTION: f32 = 0.1;

/// The state of one worker instance.
///
/// Sent when the instance starts, when it has restored, and then every 250 ms.
/// Counters are cumulative since the instance started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerReport {
    /// The worker index.
    pub worker: usize,
    /// The [`generation`](super::ClusterView::generation) of the instance.
    pub generation: u64,
    /// Whether the instance is still fetching or loading its checkpoint.
    pub is_restoring: bool,
    /// The bytes of retained batches that are in memory because the disk has no space for them.
    pub unspilled_batch_bytes: u64,
    /// Why the job asks the cluster to refuse input, if it does.
    pub refusal_reason: Option<String>,
    /// See [`Job::estimate_base_bytes_per_event`](gyre_dataflow::Job::estimate_base_bytes_per_event).
    pub base_bytes_per_event: u64,
    /// See [`Job::estimate_disk_bytes_per_event`](gyre_dataflow::Job::estimate_disk_bytes_per_event).
    pub disk_bytes_per_event: u64,
    /// See [`Job::get_load_limits`](gyre_dataflow::Job::get_load_limits).
    pub load_limits: Option<gyre_dataflow::LoadLimits>,
    /// The last epoch that the instance has retired or restored.
    pub retired_epoch: Option<Epoch>,
    /// On worker 0, the first epoch whose output awaits its stored summary. A candidate always has one.
    pub first_uncompared_epoch: Option<Epoch>,
    /// Bytes of checkpoint that the instance has loaded.
    pub restored_byte_count: u64,
    /// The units of work that the dataflow has done, plus the fragments of batches that it has received.
    pub step_count: u64,
    /// Wall-clock time spent running the dataflow.
    pub busy_time: Duration,
    /// The scheduler's totals for the worker's thread and the network thread.
    pub thread_times: ThreadTimes,
    /// Bytes of records sent, as a measure of the work done. Together with
    /// `busy_time` it distinguishes a slow machine from a heavy key.
    pub sent_byte_count: u64,
    /// Time for which the oldest epoch in flight lacked each grid neighbor's
    /// batch while all missing batches were due from one node, including the
    /// current wait. Neighbors with zero are omitted.
    pub neighbor_waits: Vec<NeighborWait>,
    /// What the oldest epoch in flight is waiting for, if anything.
    pub wait: Option<WorkerWait>,
}

/// The time that a worker has spent waiting for one grid neighbor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NeighborWait {
    /// The neighbor's worker index.
    pub worker: usize,
    /// The cumulative waiting time.
    pub duration: Duration,
}

/// The position at which a worker's oldest epoch in flight currently stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerWait {
    /// The oldest epoch that the worker has not retired.
    pub epoch: Epoch,
    /// The innermost loop counter, if the epoch is inside a loop.
    pub iteration: Option<u64>,
    /// The operator or loop that holds the epoch back, if known.
    pub operator: Option<String>,
    /// The job's own account of why the epoch takes long, if it gave one.
    pub explanation: Option<String>,
    /// Whether the worker takes no input until its checkpoints are saved.
    pub has_unsaved_checkpoints: bool,
    /// What has to happen next.
    pub cause: WaitCause,
    /// Time since the epoch last advanced on this worker.
    pub duration: Duration,
}

/// What a worker is waiting for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WaitCause {
    /// The worker's partition has not delivered the sealed epoch.
    Input,
    /// Batches of these grid neighbors are missing.
    Neighbors(Vec<usize>),
    /// The worker's own operators are running.
    Computation,
    /// Rounds are advancing, but a loop has not converged.
    Loop,
    /// The job has failed, and the worker has stopped.
    Failure {
        /// The kind of failure.
        reason: super::BlockReason,
        /// The exchange in which two runs differ. A lower one is further upstream.
        channel: Option<usize>,
    },
}

/// The checkpoints that one node's Store holds durably.
///
/// Sent at startup, even if empty, and after every change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreReport {
    /// One entry per worker and generation with at least one checkpoint on this node.
    pub checkpoints: Vec<StoredCheckpoints>,
    /// Whether checkpoints cannot be written for lack of space.
    pub is_disk_full: bool,
}

/// The checkpoints of one worker on one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredCheckpoints {
    /// The worker index.
    pub worker: usize,
    /// The [`generation`](super::ClusterView::generation) that wrote them.
    pub generation: u64,
    /// Every epoch that can be restored from this node alone, ascending.
    pub epochs: Vec<Epoch>,
    /// The approximate number of bytes that another node would have to fetch.
    pub byte_count: u64,
    /// The epoch of the newest delta, if that has left its checkpoint incomplete.
    pub incomplete_epoch: Option<Epoch>,
}

impl StoredCheckpoints {
    /// Returns the epoch of the newest checkpoint, restorable or not.
    pub fn get_newest_epoch(&self) -> Option<Epoch> {
        self.incomplete_epoch.or(self.epochs.last().copied())
    }
}

/// The log partitions that one node leads.
///
/// Sent at startup, even if empty, and after every change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogReport {
    /// One entry per partition whose leader is on this node.
    pub led_partitions: Vec<PartitionReport>,
    /// One entry per replica on this node that knows of no leader.
    pub leaderless_replicas: Vec<ReplicaReport>,
    /// The highest open epoch among the replicas on this node.
    pub open_epoch: Option<Epoch>,
    /// The approximate number of events of incomplete epochs in the led partitions.
    pub pending_event_count: u64,
    /// The space on the node's disk.
    pub disk: Option<crate::DiskForecast>,
    /// Its current free space, rounded down so that it changes rarely.
    pub free_disk_bytes: Option<u64>,
    /// The replicas on it, and its reserves.
    pub disk_usage: Option<crate::DiskUsage>,
    /// The speed of that disk.
    pub disk_speed: DiskSpeed,
}

/// How long the recent syncs of a node's input log took.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskSpeed {
    /// None took long.
    #[default]
    Fast,
    /// Some took long.
    Degraded,
    /// The last several all took very long. Holds their median duration.
    Slow(Duration),
}

/// What a node finds by monitoring its own threads and disk. Sent once per `failure_timeout`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchdogReport {
    /// The workers whose threads are stuck, including those that the view has since moved.
    pub stuck_workers: Vec<usize>,
    /// The sign that the node's disk has failed, if there is one.
    pub disk_fault: Option<DiskFault>,
}

/// The sign that the disk of a running node has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskFault {
    /// The thread of the Log service has work, but does not run.
    LogStuck,
    /// The same for the Store service.
    StoreStuck,
    /// Data that was just written cannot be read, or differs.
    VerificationFailed,
}

impl DiskFault {
    /// Returns the fault as a predicate about its node.
    pub fn get_description(self) -> &'static str {
        match self {
            Self::LogStuck => "has a hung disk: the thread of its input log is stuck",
            Self::StoreStuck => "has a hung disk: the thread of its checkpoint store is stuck",
            Self::VerificationFailed => "has a disk that does not return what is written to it",
        }
    }
}

/// The health of one partition, according to its leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionReport {
    /// The partition index.
    pub partition: usize,
    /// The leader's Raft term, which orders reports from successive leaders.
    pub term: u64,
    /// The nodes of all Raft members, voters and learners, ascending.
    pub members: Vec<NodeId>,
    /// Those that are learners, ascending.
    pub learners: Vec<NodeId>,
    /// The number of voters that form a majority.
    pub quorum_size: usize,
    /// The nodes of the voters that are reachable, caught up and undamaged, each with the incarnation for
    /// which that holds. It says nothing about a later one, whose disk may be empty.
    pub healthy_voters: BTreeMap<NodeId, u64>,
    /// See [`GroupStatus::damaged_voters`].
    pub damaged_voters: Vec<NodeId>,
    /// Whether the log lacks saved input, and therefore refuses every request.
    pub has_lost_records: bool,
    /// Whether the partition has committed an event.
    pub has_input: bool,
}

impl PartitionReport {
    /// Describes the group `partition` by the `status` of its leader, without input or lost records.
    pub fn new(partition: usize, status: &GroupStatus) -> Self {
        let mut members: Vec<_> = status.membership.iterate_members().map(NodeId).collect();
        members.sort_unstable();
        Self {
            partition,
            term: status.term,
            members,
            learners: Vec::from_iter(status.membership.learners.iter().copied().map(NodeId)),
            quorum_size: status.membership.quorum_size(),
            healthy_voters: (status.healthy_voters.iter())
                .map(|(&node, &incarnation)| (NodeId(node), incarnation))
                .collect(),
            damaged_voters: Vec::from_iter(status.damaged_voters.iter().copied().map(NodeId)),
            has_lost_records: false,
            has_input: false,
        }
    }
}

/// The condition of a partition's replica that knows of no leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaReport {
    /// The partition index.
    pub partition: usize,
    /// The nodes of the voters according to this replica, ascending.
    pub voters: Vec<NodeId>,
    /// See [`GroupStatus::is_current`].
    pub is_current: bool,
    /// See [`GroupStatus::is_damaged`].
    pub is_damaged: bool,
    /// See [`GroupStatus::is_awaiting_placement`].
    pub is_awaiting_placement: bool,
}

impl ReplicaReport {
    /// Describes the replica of `partition` that has `status`.
    pub fn new(partition: usize, status: &GroupStatus) -> Self {
        Self {
            partition,
            voters: Vec::from_iter(status.membership.voters.iter().copied().map(NodeId)),
            is_current: status.is_current,
            is_damaged: status.is_damaged,
            is_awaiting_placement: status.is_awaiting_placement,
        }
    }
}

/// The whole state of one node, as far as the controller needs it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the other fields are described by their names")]
pub struct NodeReport {
    pub node: NodeId,
    /// Identifies the run of the node's process.
    pub incarnation: u64,
    /// Orders the reports of one incarnation, which may travel along different paths.
    pub sequence: u64,
    /// The [`drained_incarnation`](super::NodeInfo::drained_incarnation) of the node in its own view.
    pub drained_incarnation: Option<u64>,
    /// The node with its current addresses, if its own view has others.
    pub changed_descriptor: Option<Box<crate::NodeDescriptor>>,
    pub process_id: u32,
    pub software_version: String,
    /// See [`SettingsProposal::job_build`](super::SettingsProposal::job_build).
    pub job_build: Option<String>,
    /// See [`Settings::last_job_crash`](crate::Settings::last_job_crash).
    pub last_job_crash: Option<String>,
    /// The generation and the epoch of each committed checkpoint in the node's view.
    pub committed_checkpoints: Vec<(u64, Epoch)>,
    pub open_epoch: Option<Epoch>,
    /// The number of sealed epochs that the node does not know to be complete.
    pub backlog_epoch_count: u64,
    /// See [`LogReport::pending_event_count`].
    pub pending_event_count: u64,
    /// The keys that the node has added to the initial load since it started, until epoch 0 is complete.
    pub load_keys: super::KeySketch,
    pub disk: Option<crate::DiskForecast>,
    /// See [`LogReport::free_disk_bytes`].
    pub free_disk_bytes: Option<u64>,
    pub disk_usage: Option<crate::DiskUsage>,
    pub disk_speed: DiskSpeed,
    pub memory: Option<MemoryUsage>,
    /// How long the reference computation took when the node last had nothing else to do.
    pub reference_time: Option<Duration>,
    pub instances: Vec<InstanceReport>,
    /// The workers of rebuilds.
    pub rebuilds: BTreeMap<crate::WorkerId, super::RebuildReport>,
    /// The node's setting of this name.
    pub max_rebuild_bytes: u64,
    /// The workers whose threads have work but do not run.
    pub stuck_workers: Vec<usize>,
    /// See [`StoreReport::is_disk_full`].
    pub is_disk_full: bool,
    pub disk_fault: Option<DiskFault>,
    /// `None` until the Store has read its disk.
    pub checkpoints: Option<Vec<StoredCheckpoints>>,
    pub led_partitions: Vec<PartitionReport>,
    pub leaderless_replicas: Vec<ReplicaReport>,
    /// The nodes that do not answer this node's probes.
    pub unreachable_nodes: Vec<NodeId>,
}

/// The state of one worker instance.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the other fields are described by their names")]
pub struct InstanceReport {
    pub worker: usize,
    pub generation: u64,
    pub is_restoring: bool,
    pub is_caught_up: bool,
    /// The number of complete epochs that the instance has not retired.
    pub lag: u64,
    /// Whether the instance had caught up, has exceeded `MAX_COPY_LAG` and has not caught up again.
    pub has_fallen_behind: bool,
    pub unspilled_batch_bytes: u64,
    pub refusal_reason: Option<String>,
    pub base_bytes_per_event: u64,
    pub disk_bytes_per_event: u64,
    pub load_limits: Option<gyre_dataflow::LoadLimits>,
    pub retired_epoch: Option<Epoch>,
    /// See [`WorkerReport::first_uncompared_epoch`].
    pub first_uncompared_epoch: Option<Epoch>,
    pub restored_byte_count: u64,
    /// See [`WorkerReport::step_count`].
    pub step_count: u64,
    /// The time for which one step of the worker's thread has not returned, if that is notable.
    pub long_step_time: Duration,
    pub load: WorkerLoad,
    pub wait: Option<WorkerWait>,
}

/// How a worker instance spent the last second or so.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the other fields are described by their names")]
pub struct WorkerLoad {
    /// The fraction of the time spent computing.
    pub busy_fraction: f32,
    /// The fractions of the time that its threads spent on a core, and waiting for one.
    pub cpu_fraction: f32,
    pub run_queue_fraction: f32,
    pub sent_bytes_per_second: f32,
    /// The fraction of the time spent waiting, for each neighbor with a notable one.
    pub wait_fractions: Vec<(usize, f32)>,
}

impl WorkerLoad {
    /// Returns how long the threads waited for a core per unit of time on it. That is about the number
    /// of threads with which they compete, whatever the speed of the machine.
    pub fn get_contention(&self) -> f32 {
        self.run_queue_fraction / self.cpu_fraction.max(f32::EPSILON)
    }

    /// Returns the load in the `elapsed` time between the reports `earlier` and `later`.
    pub fn between(earlier: &WorkerReport, later: &WorkerReport, elapsed: Duration) -> Self {
        let get_fraction = |later: Duration, earlier: Duration| {
            later.saturating_sub(earlier).div_duration_f32(elapsed)
        };
        let wait_fractions = later.neighbor_waits.iter().map(|wait| {
            let mut earlier_waits = earlier.neighbor_waits.iter();
            let earlier_wait = earlier_waits.find(|earlier| earlier.worker == wait.worker);
            let earlier_duration = earlier_wait.map_or(Duration::ZERO, |wait| wait.duration);
            (wait.worker, get_fraction(wait.duration, earlier_duration))
        });
        let sent_byte_count = later
            .sent_byte_count
            .saturating_sub(earlier.sent_byte_count);
        let (times, earlier_times) = (later.thread_times, earlier.thread_times);
        Self {
            busy_fraction: get_fraction(later.busy_time, earlier.busy_time),
            cpu_fraction: get_fraction(times.cpu_time, earlier_times.cpu_time),
            run_queue_fraction: get_fraction(times.run_queue_time, earlier_times.run_queue_time),
            sent_bytes_per_second: sent_byte_count as f32 / elapsed.as_secs_f32(),
            wait_fractions: wait_fractions
                .filter(|&(_, fraction)| fraction >= MIN_REPORTED_WAIT_FRACTION)
                .collect(),
        }
    }
}

/// Returns the number of epochs from 0 through `last_epoch`, which is also the next epoch.
pub fn count_epochs(last_epoch: Option<Epoch>) -> u64 {
    last_epoch.map_or(0, |epoch| epoch + 1)
}
