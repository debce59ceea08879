//! The latest report of every node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gyre_protocol::control::{
    ClusterView, InstanceReport, NodeReport, PartitionReport, StoredCheckpoints,
};
use gyre_protocol::{Epoch, Instant, NodeId, Settings, WorkerId};

/// Nodes report once per `failure_timeout`. A report is stale after this many of them.
const REPORT_LIFETIME_IN_TIMEOUTS: u32 = 3;

/// The reports that the leader has received during its term.
pub(super) struct Observations {
    reports: BTreeMap<NodeId, (Instant, NodeReport)>,
    /// The previous incarnation of each restarted node, and until when its reports are ignored. Each
    /// report of the current one extends that.
    /// Incarnations are unordered, so the one that reported first may be the later after all.
    previous_incarnations: BTreeMap<NodeId, (u64, Instant)>,
    /// When each node has last reported a new incarnation, and when it has before that.
    restart_times: BTreeMap<NodeId, [Option<Instant>; 2]>,
    /// The nodes whose connection to the leader has closed since their last report.
    disconnected_nodes: BTreeSet<NodeId>,
    /// The retired epoch of each instance, and when it was first reported.
    advanced_at: BTreeMap<NodeId, BTreeMap<WorkerId, (Option<Epoch>, Instant)>>,
    /// The highest reported term of each partition, and the members that its leader reported last.
    last_members: BTreeMap<usize, (u64, Vec<NodeId>)>,
    failure_timeout: Duration,
    report_lifetime: Duration,
    pub term_started_at: Instant,
    /// When a node last reported for the first time in this term.
    pub last_arrival_at: Instant,
}

impl Observations {
    pub fn new(now: Instant, settings: &Settings) -> Self {
        Self {
            reports: BTreeMap::new(),
            previous_incarnations: BTreeMap::new(),
            restart_times: BTreeMap::new(),
            disconnected_nodes: BTreeSet::new(),
            advanced_at: BTreeMap::new(),
            last_members: BTreeMap::new(),
            failure_timeout: settings.failure_timeout,
            report_lifetime: settings.failure_timeout * REPORT_LIFETIME_IN_TIMEOUTS,
            term_started_at: now,
            last_arrival_at: now,
        }
    }

    /// Records `report` unless a later one is known. Returns whether it names a new suspect.
    pub fn record_report(&mut self, now: Instant, report: NodeReport) -> bool {
        if let Some(&(incarnation, expires_at)) = self.previous_incarnations.get(&report.node)
            && incarnation == report.incarnation
            && now < expires_at
        {
            return false;
        }
        let previous_suspects = match self.reports.get(&report.node) {
            Some((_, previous))
                if previous.incarnation == report.incarnation
                    && previous.sequence >= report.sequence =>
            {
                return false;
            }
            Some((_, previous)) => previous.unreachable_nodes.as_slice(),
            None => {
                self.last_arrival_at = now;
                &[]
            }
        };
        let has_new_suspect = report
            .unreachable_nodes
            .iter()
            .any(|node| !previous_suspects.contains(node));
        for partition in &report.led_partitions {
            let (term, members) = self.last_members.entry(partition.partition).or_default();
            if *term <= partition.term {
                *term = partition.term;
                members.clone_from(&partition.members);
            }
        }
        let (node, incarnation) = (report.node, report.incarnation);
        self.disconnected_nodes.remove(&node);
        self.record_progress(now, &report);
        let previous = self.reports.insert(node, (now, report));
        if let Some((_, previous)) = previous.filter(|(_, it)| it.incarnation != incarnation) {
            let entry = (previous.incarnation, now + self.failure_timeout);
            self.previous_incarnations.insert(node, entry);
            let [last_time, _] = self.get_restart_times(node);
            self.restart_times.insert(node, [Some(now), last_time]);
        } else if let Some((_, expires_at)) = self.previous_incarnations.get_mut(&node) {
            *expires_at = now + self.report_lifetime;
        }
        has_new_suspect
    }

    /// Returns the times of the last restart of `node` and of the one before it.
    pub fn get_restart_times(&self, node: NodeId) -> [Option<Instant>; 2] {
        self.restart_times.get(&node).copied().unwrap_or_default()
    }

    fn record_progress(&mut self, now: Instant, report: &NodeReport) {
        let entries = self.advanced_at.entry(report.node).or_default();
        let build_entry = |instance: &InstanceReport| {
            let (generation, epoch) = (instance.generation, instance.retired_epoch);
            let id = WorkerId {
                generation,
                index: instance.worker,
            };
            let previous = entries.get(&id).filter(|previous| previous.0 == epoch);
            (id, previous.copied().unwrap_or((epoch, now)))
        };
        *entries = report.instances.iter().map(build_entry).collect();
    }

    /// Returns when the instance of `worker` on `node` last reported a new retired epoch.
    pub fn get_progress_time(&self, node: NodeId, worker: WorkerId) -> Option<Instant> {
        Some(self.advanced_at.get(&node)?.get(&worker)?.1)
    }

    pub fn record_disconnect(&mut self, node: NodeId) {
        self.disconnected_nodes.insert(node);
    }

    /// Returns the incarnation of `node`, unless its report is stale or its process may have ended.
    pub fn get_running_incarnation(&self, now: Instant, node: NodeId) -> Option<u64> {
        let report = self.get_report(now, node)?;
        (!self.disconnected_nodes.contains(&node)).then_some(report.incarnation)
    }

    pub fn retain_members(&mut self, view: &ClusterView) {
        self.reports.retain(|node, _| view.nodes.contains_key(node));
        self.advanced_at
            .retain(|node, _| view.nodes.contains_key(node));
    }

    /// Returns the last report of `node`, however old.
    pub fn get_last_report(&self, node: NodeId) -> Option<&NodeReport> {
        self.reports.get(&node).map(|(_, report)| report)
    }

    /// Returns how long `node` last took for the reference computation.
    pub fn get_reference_time(&self, node: NodeId) -> Option<Duration> {
        self.get_last_report(node)?.reference_time
    }

    /// Returns the last report of `node` unless it is stale.
    pub fn get_report(&self, now: Instant, node: NodeId) -> Option<&NodeReport> {
        let (received_at, report) = self.reports.get(&node)?;
        (now - *received_at < self.report_lifetime).then_some(report)
    }

    /// Returns whether `node` reports that its thread of `worker` is stuck.
    pub fn is_stuck(&self, now: Instant, node: NodeId, worker: usize) -> bool {
        (self.get_report(now, node)).is_some_and(|report| report.stuck_workers.contains(&worker))
    }

    /// Returns the reports that are not stale, by ascending node.
    pub fn list_reports(&self, now: Instant) -> impl Iterator<Item = &NodeReport> {
        (self.reports.values())
            .filter(move |(received_at, _)| now - *received_at < self.report_lifetime)
            .map(|(_, report)| report)
    }

    /// Returns the time since `node` last reported, or else since the term started.
    pub fn get_silence(&self, now: Instant, node: NodeId) -> Duration {
        now - self
            .reports
            .get(&node)
            .map_or(self.term_started_at, |(received_at, _)| *received_at)
    }

    /// Returns the state of the instance of `worker` on `node`.
    pub fn get_instance(
        &self,
        now: Instant,
        view: &ClusterView,
        node: NodeId,
        worker: usize,
    ) -> Option<&InstanceReport> {
        let mut instances = self.get_report(now, node)?.instances.iter();
        instances
            .find(|instance| instance.worker == worker && instance.generation == view.generation)
    }

    /// Returns the checkpoints of `worker` in the last report of `node`.
    pub fn get_checkpoints(
        &self,
        view: &ClusterView,
        node: NodeId,
        worker: usize,
    ) -> Option<&StoredCheckpoints> {
        let mut checkpoints = self.get_last_report(node)?.checkpoints.iter().flatten();
        checkpoints.find(|stored| stored.worker == worker && stored.generation == view.generation)
    }

    /// Returns the health of each partition according to its most recent live leader.
    pub fn list_partitions(
        &self,
        now: Instant,
        view: &ClusterView,
    ) -> Vec<Option<&PartitionReport>> {
        let mut partitions: Vec<Option<&PartitionReport>> = vec![None; view.partitions.len()];
        let reports = self
            .list_reports(now)
            .filter(|report| view.is_live(report.node));
        for report in reports.flat_map(|report| &report.led_partitions) {
            let latest = &mut partitions[report.partition];
            if latest.is_none_or(|latest| latest.term < report.term) {
                *latest = Some(report);
            }
        }
        partitions
    }

    /// Returns the members of `partition` in the last report of its latest leader, however old.
    pub fn get_last_members(&self, partition: usize) -> Option<&[NodeId]> {
        (self.last_members.get(&partition)).map(|(_, members)| members.as_slice())
    }

    /// Returns the number of sealed but incomplete epochs that the typical node has reported.
    pub fn get_median_backlog(&self, now: Instant) -> u64 {
        let reports = self
            .list_reports(now)
            .filter(|report| report.open_epoch.is_some());
        let mut counts: Vec<_> = reports.map(|report| report.backlog_epoch_count).collect();
        counts.sort_unstable();
        counts
            .get(counts.len().saturating_sub(1) / 2)
            .copied()
            .unwrap_or(0)
    }

    /// Returns every pair of a reporting node and a member that it cannot reach.
    pub fn list_broken_links(&self, now: Instant, view: &ClusterView) -> Vec<(NodeId, NodeId)> {
        self.list_reports(now)
            .flat_map(|report| {
                report
                    .unreachable_nodes
                    .iter()
                    .map(|&target| (report.node, target))
            })
            .filter(|(_, target)| view.nodes.contains_key(target))
            .collect()
    }
}
