//! Observes a run and checks it against the promises.

mod input;
mod results;
mod times;
mod zones;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::Epoch;
use gyre_protocol::control::{
    ClusterView, ControlMessage, EncodedSummary, RebuildError, RebuildStage, StoreReport,
    WorkerReport,
};
use gyre_protocol::execution::{ExchangeMessage, Fragment, WorkerMessage};
use gyre_protocol::input::LogMessage;
use gyre_protocol::{Address, Message, NodeId, ServiceId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::input::{BatchId, InputHistory};
pub use self::results::ResultHistory;
pub use self::results::compare_values;
pub use self::times::TimeHistory;
pub use self::zones::check_zone_spread;
use crate::{FaultRecord, Profile, Scenario, Violation};

/// The damping of the readers' rank queries.
pub const DAMPING_PERCENT: u64 = 85;

/// Identifies a sealed batch, whichever instances exchange it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct BatchKey {
    generation: u64,
    sender: usize,
    receiver: usize,
    epoch: Epoch,
    round: u32,
}

/// The history of a run.
pub struct Checker {
    pub input: InputHistory,
    pub results: ResultHistory,
    pub times: TimeHistory,
    /// The last epoch that any node has announced.
    pub announced_epoch: Option<Epoch>,
    /// When `announced_epoch` last advanced.
    announcement_time: Duration,
    node_announcement_times: BTreeMap<NodeId, Duration>,
    /// The longest time between two announcements of each node.
    pub longest_node_gaps: BTreeMap<NodeId, Duration>,
    /// The faults injected so far.
    pub faults: Vec<FaultRecord>,
    /// The newest view that any node has adopted.
    pub view: Option<Arc<ClusterView>>,
    /// The nodes that the current fault affects, and that may therefore restore their workers.
    pub faulty_nodes: BTreeSet<NodeId>,
    /// The nodes that some view has not shown as up.
    pub demoted_nodes: BTreeSet<NodeId>,
    /// The number of batches that were sent more than once, each time with the same bytes.
    pub repeated_batch_count: u64,
    /// The last report of each node's checkpoint store, unless its disk has been replaced since.
    pub store_reports: BTreeMap<NodeId, StoreReport>,
    /// Whether failures stay within the model under which recovery must be confined.
    pub expects_confined_recovery: bool,
    batch_hashes: HashMap<BatchKey, u64>,
    /// The fragments so far of the batch that one instance is sending to another.
    partial_batches: BTreeMap<(Address, Address), Vec<u8>>,
    /// The worker, subscription and epoch of each delivery that holds a snapshot instead of input.
    snapshot_deliveries: BTreeSet<(Address, u64, Epoch)>,
    /// The last epoch that each worker instance has reported as retired.
    pub retired_epochs: BTreeMap<Address, Epoch>,
    worker_reports: BTreeMap<Address, WorkerReport>,
    /// The job version of each generation that has been active.
    job_versions: BTreeMap<u64, usize>,
}

impl Checker {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            input: InputHistory::new(scenario.count_partitions()),
            results: ResultHistory::new(scenario),
            times: TimeHistory::new(scenario),
            announced_epoch: None,
            announcement_time: Duration::ZERO,
            node_announcement_times: BTreeMap::new(),
            longest_node_gaps: BTreeMap::new(),
            faults: Vec::new(),
            view: None,
            faulty_nodes: BTreeSet::new(),
            demoted_nodes: BTreeSet::new(),
            repeated_batch_count: 0,
            store_reports: BTreeMap::new(),
            expects_confined_recovery: scenario.profile != Profile::Overlapping,
            batch_hashes: HashMap::new(),
            partial_batches: BTreeMap::new(),
            snapshot_deliveries: BTreeSet::new(),
            retired_epochs: BTreeMap::new(),
            worker_reports: BTreeMap::new(),
            job_versions: BTreeMap::new(),
        }
    }

    /// Returns the first epoch that neither the operator nor `max_age` has pruned.
    pub fn get_oldest_epoch(&self) -> Epoch {
        let oldest_epoch = self.view.as_ref().map_or(0, |view| view.oldest_epoch);
        oldest_epoch.max(self.times.requested_oldest_epoch)
    }

    /// Returns the version of the job that must compute `epoch`.
    pub fn find_job_version(&self, epoch: Epoch) -> usize {
        self.view
            .as_ref()
            .map_or(0, |view| view.find_job_version(epoch))
    }

    /// Checks a message at the moment that it leaves its sender.
    pub fn observe_message(
        &mut self,
        now: Duration,
        from: Address,
        to: Address,
        message: &Message,
    ) -> Result<(), Violation> {
        match (from.service, to.service, message) {
            (
                _,
                _,
                Message::Log(LogMessage::Subscribe {
                    subscription_id,
                    from_epoch,
                    snapshot: Some(_),
                    ..
                }),
            ) => {
                self.snapshot_deliveries
                    .insert((from, *subscription_id, *from_epoch));
                Ok(())
            }
            (_, _, Message::Worker(WorkerMessage::Input(delivery)))
                if (self.snapshot_deliveries).contains(&(
                    to,
                    delivery.subscription_id,
                    delivery.epoch,
                )) =>
            {
                Ok(())
            }
            (_, _, Message::Worker(WorkerMessage::Input(delivery))) => {
                self.times.record_seal(now, delivery.epoch);
                delivery.partition.map_or(Ok(()), |partition| {
                    (self.input).record_delivery(partition, delivery.epoch, &delivery.batches)
                })
            }
            (
                ServiceId::Worker(sender),
                ServiceId::Worker(receiver),
                Message::Worker(WorkerMessage::Exchange(ExchangeMessage::Batches {
                    fragments,
                    ..
                })),
            ) => fragments.iter().try_for_each(|fragment| {
                self.check_fragment(
                    (from, to),
                    sender.generation,
                    sender.index,
                    receiver.index,
                    fragment,
                )
            }),
            (_, _, Message::Control(ControlMessage::OfferSummary(summary)))
                if self.job_versions[&summary.generation]
                    == self.find_job_version(summary.epoch) =>
            {
                self.results
                    .check_payload(&self.input, summary.epoch, &summary.payload)
            }
            (_, _, Message::Control(ControlMessage::Sealed { epoch, .. })) => {
                self.times.record_seal(now, *epoch);
                Ok(())
            }
            (_, _, Message::Control(ControlMessage::StoreReport(report))) => {
                self.store_reports.insert(from.node, report.clone());
                Ok(())
            }
            (_, _, Message::Control(ControlMessage::WorkerReport(report))) => {
                self.check_worker_report(from, report)
            }
            _ => Ok(()),
        }
    }

    /// Checks that `node`, which last announced `previous_epoch`, may announce `epoch`.
    pub fn observe_announcement(
        &mut self,
        now: Duration,
        node: NodeId,
        previous_epoch: Option<Epoch>,
        epoch: Epoch,
    ) -> Result<(), Violation> {
        if previous_epoch > Some(epoch) {
            return Err(Violation::WrongAnnouncement(format!(
                "node {node} announced epoch {epoch} after {previous_epoch:?}"
            )));
        }
        if let Some(previous_time) = self.node_announcement_times.insert(node, now) {
            let longest_gap = self.longest_node_gaps.entry(node).or_default();
            *longest_gap = (now - previous_time).max(*longest_gap);
        }
        if Some(epoch) > self.announced_epoch {
            self.announced_epoch = Some(epoch);
            let gap = now - std::mem::replace(&mut self.announcement_time, now);
            if gap >= Duration::from_millis(500) {
                tracing::debug!(time = ?now, "epoch {epoch} is announced after a gap of {gap:?}");
            }
            if let Some(fault) = self.faults.last_mut() {
                fault.longest_gap = fault.longest_gap.max(gap);
            }
        }
        self.results.compute_expected(&self.input, epoch).map(drop)
    }

    /// Checks a summary that a node has served as complete.
    pub fn check_summary(
        &mut self,
        now: Duration,
        summary: &EncodedSummary,
    ) -> Result<(), Violation> {
        self.announced_epoch = self.announced_epoch.max(Some(summary.epoch));
        self.results
            .check_payload(&self.input, summary.epoch, &summary.payload)?;
        self.times.check_seal_time(now, summary)
    }

    /// Checks a view that a node has adopted at time `now`.
    pub fn observe_view(
        &mut self,
        now: Duration,
        view: &Arc<ClusterView>,
    ) -> Result<(), Violation> {
        (self.job_versions).insert(view.generation, view.get_current_job_version());
        let version = view.version;
        match &self.view {
            Some(newest) if newest.version == version && newest != view => {
                return Err(Violation::WrongAnnouncement(format!(
                    "two views have version {version}"
                )));
            }
            Some(newest) if newest.version >= version => return Ok(()),
            _ => {}
        }
        tracing::debug!(time = ?now, "{}", describe_view(view));
        if self.expects_confined_recovery && !view.deployments.former_generations.is_empty() {
            return Err(Violation::UnconfinedRecovery(format!(
                "view {version} restarts all workers"
            )));
        }
        if view.oldest_epoch > self.get_oldest_epoch() {
            self.times.check_pruning(now, view.oldest_epoch)?;
        }
        for rebuild in view.rebuilds.values() {
            if let RebuildStage::Failed(RebuildError::Permanent(error)) = &rebuild.stage {
                return Err(Violation::WrongResult(format!(
                    "{:?}: {error}",
                    rebuild.goal
                )));
            }
        }
        self.demoted_nodes
            .extend(view.nodes.keys().filter(|&&node| !view.is_up(node)));
        for job in &view.deployments.job_versions
            [self.find_job_version(Epoch::MAX)..view.get_current_job_version()]
        {
            if Some(job.first_epoch) <= self.announced_epoch {
                return Err(Violation::WrongAnnouncement(format!(
                    "{job:?} changes a complete epoch"
                )));
            }
            self.results.change_job(&self.input, job)?;
        }
        self.view = Some(Arc::clone(view));
        Ok(())
    }

    /// Checks that two nodes store a checkpoint of `worker`, as a status of `full` claims.
    pub fn check_checkpoint_copies(&self, worker: usize) -> Result<(), Violation> {
        let copy_count = (self.store_reports.values())
            .flat_map(|report| &report.checkpoints)
            .filter(|stored| stored.worker == worker && !stored.epochs.is_empty())
            .count();
        if copy_count < 2 {
            return Err(Violation::WrongStatus(format!(
                "redundancy is full while {copy_count} nodes store a checkpoint of worker {worker}"
            )));
        }
        Ok(())
    }

    /// Notes that a new worker instance has started at `address`.
    pub fn observe_worker_start(&mut self, address: Address) {
        self.worker_reports.remove(&address);
    }

    /// Compares whole batches, because where a batch is split depends on what is sent with it.
    fn check_fragment(
        &mut self,
        route: (Address, Address),
        generation: u64,
        sender: usize,
        receiver: usize,
        fragment: &Fragment,
    ) -> Result<(), Violation> {
        let Fragment {
            position,
            hop,
            offset,
            is_last,
            data,
        } = fragment;
        let key = BatchKey {
            generation,
            sender,
            receiver,
            epoch: position.epoch,
            round: position.round,
        };
        let mut payload = self.partial_batches.remove(&route).unwrap_or_default();
        if *offset != payload.len() as u64 {
            return Err(Violation::DivergentBatch(format!(
                "{key:?} has a fragment at offset {offset} after {} bytes",
                payload.len()
            )));
        }
        payload.extend_from_slice(data);
        if !is_last {
            self.partial_batches.insert(route, payload);
            return Ok(());
        }
        let hash = xxh3_64_with_seed(&payload, u64::from(*hop));
        match self.batch_hashes.insert(key, hash) {
            Some(previous_hash) if previous_hash != hash => {
                return Err(Violation::DivergentBatch(format!("{key:?}")));
            }
            Some(_) => self.repeated_batch_count += 1,
            None => {}
        }
        Ok(())
    }

    /// Checks that a running primary on a healthy node is never restored again.
    fn check_worker_report(
        &mut self,
        address: Address,
        report: &WorkerReport,
    ) -> Result<(), Violation> {
        (self.retired_epochs).extend(report.retired_epoch.map(|epoch| (address, epoch)));
        let is_primary = |view: &Arc<ClusterView>| {
            view.generation == report.generation
                && view.workers[report.worker].primary == address.node
        };
        if !self.view.as_ref().is_some_and(is_primary) {
            self.worker_reports.remove(&address);
        } else if let Some(previous) = self.worker_reports.insert(address, report.clone())
            && self.expects_confined_recovery
            && !self.faulty_nodes.contains(&address.node)
            && !previous.is_restoring
            && (report.is_restoring
                || report.retired_epoch < previous.retired_epoch
                || report.restored_byte_count != previous.restored_byte_count)
        {
            return Err(Violation::UnconfinedRecovery(format!(
                "{address} reported {previous:?}, then {report:?}"
            )));
        }
        Ok(())
    }
}

/// Formats `view` on one line.
pub fn describe_view(view: &ClusterView) -> String {
    let list_ids = |nodes: &[NodeId]| nodes.iter().map(|node| node.0).collect::<Vec<_>>();
    let nodes = view
        .nodes
        .iter()
        .map(|(id, node)| format!("{id}:{:?}", node.state));
    let workers = view.workers.iter().enumerate().map(|(index, worker)| {
        let copy = String::from_iter(worker.instances().skip(1).map(|node| format!("+{node}")));
        let (holders, committed) = (
            list_ids(&worker.checkpoint_holders),
            list_ids(view.committed_holders(index)),
        );
        let mirror = worker
            .mirror
            .map_or(String::new(), |node| format!("~{node}"));
        format!("{}{copy}{holders:?}{committed:?}{mirror}", worker.primary)
    });
    let partitions = view
        .partitions
        .iter()
        .map(|partition| list_ids(&partition.replicas));
    format!(
        "view {} generation {} checkpoint {:?} released {:?} nodes {} metadata {:?} workers {} partitions {:?} {:?} {:?}",
        view.version,
        view.generation,
        view.checkpoint_epoch(),
        view.get_released_epoch(),
        nodes.collect::<Vec<_>>().join(" "),
        list_ids(&view.metadata_replicas),
        workers.collect::<Vec<_>>().join(" "),
        partitions.collect::<Vec<_>>(),
        view.deployments.rollout,
        view.rebuilds,
    )
}
