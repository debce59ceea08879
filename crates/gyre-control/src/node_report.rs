//! Assembles what a node tells the controller from the reports of its services.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::control::{
    ClusterView, DiskFault, DiskSpeed, InstanceReport, KeySketch, LogReport, MemoryUsage,
    NodeReport, RebuildReport, StoreReport, StoredCheckpoints, WaitCause, WatchdogReport,
    WorkerLoad, WorkerReport, WorkerWait, count_epochs,
};
use gyre_protocol::{Epoch, Instant, NodeId, ServiceContext, WorkerId};

/// An instance within this many epochs of the last complete one counts as caught up.
const MAX_CAUGHT_UP_LAG: u64 = 2;

/// An instance that has caught up counts as such until it is more than this many epochs behind.
const MAX_COPY_LAG: u64 = 20;

/// The shortest interval over which a worker's load is averaged.
const LOAD_WINDOW: Duration = Duration::from_millis(900);

/// Shorter waits are normal and are not reported.
const MIN_REPORTED_WAIT: Duration = Duration::from_millis(500);

/// A change of the pending events by about this many is reported without waiting for the timer.
const PENDING_EVENT_STEP: u64 = 1 << 15;
/// So is a change of the initial load's distinct keys by about this many.
const LOAD_KEY_STEP: u64 = 1 << 13;

/// A worker that has sent no report during this many reports of the watchdog is named in the status.
const MAX_SILENT_SAMPLE_COUNT: u32 = 3;

const LONG_STEP_EXPLANATION: &str = "one step of the worker's thread has not returned; \
    if no bulk change explains that, check the job's operators for an infinite loop";

struct TrackedInstance {
    report: InstanceReport,
    window_start: (Instant, WorkerReport),
    /// Whether the instance does anything but wait for epoch 0.
    has_input: bool,
    /// The reports of the watchdog since `report`. Unlike time, they exclude a pause of the process.
    silent_sample_count: u32,
}

impl TrackedInstance {
    /// Returns the last report, corrected for the silence of an instance whose step does not return.
    fn build_report(
        &self,
        complete_epoch: Option<Epoch>,
        sample_interval: Duration,
    ) -> InstanceReport {
        let mut report = self.report.clone();
        let previous_wait = self.report.wait.as_ref();
        if self.silent_sample_count < MAX_SILENT_SAMPLE_COUNT
            || report.is_restoring
            || previous_wait.is_some_and(|it| matches!(it.cause, WaitCause::Failure { .. }))
        {
            return report;
        }
        let epoch = count_epochs(report.retired_epoch);
        report.lag = count_epochs(complete_epoch).saturating_sub(epoch);
        report.is_caught_up &= report.lag <= MAX_COPY_LAG;
        let computation = previous_wait.filter(|it| it.cause == WaitCause::Computation);
        let explanation = computation.and_then(|it| it.explanation.clone());
        report.long_step_time = sample_interval * self.silent_sample_count;
        report.wait = Some(WorkerWait {
            epoch,
            iteration: computation.and_then(|it| it.iteration),
            operator: computation.and_then(|it| it.operator.clone()),
            explanation: explanation.or_else(|| Some(LONG_STEP_EXPLANATION.to_owned())),
            has_unsaved_checkpoints: computation.is_some_and(|wait| wait.has_unsaved_checkpoints),
            cause: WaitCause::Computation,
            duration: report.long_step_time,
        });
        report
    }
}

/// Collects the reports of the local services.
pub(super) struct Reporter {
    node: NodeId,
    incarnation: u64,
    process_id: u32,
    descriptor: Option<gyre_protocol::NodeDescriptor>,
    job_build: Option<String>,
    last_job_crash: Option<String>,
    next_sequence: u64,
    instances: BTreeMap<WorkerId, TrackedInstance>,
    rebuilds: BTreeMap<WorkerId, RebuildReport>,
    max_rebuild_bytes: u64,
    failure_timeout: Duration,
    watchdog: WatchdogReport,
    is_disk_full: bool,
    checkpoints: Option<Vec<StoredCheckpoints>>,
    log: LogReport,
    memory: Option<MemoryUsage>,
    reference_time: Option<Duration>,
    load_keys: KeySketch,
    has_significant_change: bool,
    has_urgent_change: bool,
}

impl Reporter {
    pub fn new(context: &ServiceContext) -> Self {
        Self {
            node: context.node_id,
            incarnation: context.incarnation,
            process_id: context.process_id,
            descriptor: context.settings.descriptor.clone(),
            job_build: context.settings.get_job_build().map(str::to_owned),
            last_job_crash: context.settings.last_job_crash.clone(),
            next_sequence: 0,
            instances: BTreeMap::new(),
            rebuilds: BTreeMap::new(),
            max_rebuild_bytes: context.settings.max_rebuild_bytes,
            failure_timeout: context.settings.failure_timeout,
            watchdog: WatchdogReport::default(),
            is_disk_full: false,
            checkpoints: None,
            log: LogReport::default(),
            memory: None,
            reference_time: None,
            load_keys: KeySketch::default(),
            has_significant_change: false,
            has_urgent_change: false,
        }
    }

    /// Returns whether something has changed since the last report on which the controller may act.
    pub fn has_significant_change(&self) -> bool {
        self.has_significant_change
    }

    /// Returns whether a candidate has compared the last complete epoch since the last report.
    /// Completions may be paused until the controller learns of that.
    pub fn has_urgent_change(&self) -> bool {
        self.has_urgent_change
    }

    pub fn record_worker(
        &mut self,
        now: Instant,
        report: WorkerReport,
        complete_epoch: Option<Epoch>,
    ) {
        let id = WorkerId {
            generation: report.generation,
            index: report.worker,
        };
        let instance = self.instances.entry(id).or_insert_with(|| {
            self.has_significant_change = true;
            TrackedInstance {
                report: InstanceReport::default(),
                window_start: (now, report.clone()),
                has_input: false,
                silent_sample_count: 0,
            }
        });
        instance.silent_sample_count = 0;
        instance.has_input = complete_epoch.is_some()
            || (report.wait.as_ref()).is_some_and(|wait| wait.cause != WaitCause::Input);
        let previous = std::mem::take(&mut instance.report);
        let mut load = previous.load;
        let elapsed = now - instance.window_start.0;
        if elapsed >= LOAD_WINDOW {
            load = WorkerLoad::between(&instance.window_start.1, &report, elapsed);
            instance.window_start = (now, report.clone());
        }
        let lag = count_epochs(complete_epoch).saturating_sub(count_epochs(report.retired_epoch));
        let is_same_run = previous.generation == report.generation
            && previous.retired_epoch.is_some()
            && previous.retired_epoch <= report.retired_epoch;
        let max_lag = match is_same_run && previous.is_caught_up {
            true => MAX_COPY_LAG,
            false => MAX_CAUGHT_UP_LAG,
        };
        let is_caught_up = !report.is_restoring
            && lag <= max_lag
            && (report.retired_epoch.is_some() || complete_epoch.is_none());
        let wait = report
            .wait
            .filter(|wait| wait.duration >= MIN_REPORTED_WAIT);

        let mut stored_epochs = (self.checkpoints.iter().flatten())
            .filter(|stored| {
                stored.worker == report.worker && stored.generation == report.generation
            })
            .flat_map(|stored| stored.epochs.iter().map(|&epoch| Some(epoch)));
        self.has_significant_change |= previous.is_restoring != report.is_restoring
            || previous.is_caught_up != is_caught_up
            || (previous.unspilled_batch_bytes == 0) != (report.unspilled_batch_bytes == 0)
            || previous.refusal_reason != report.refusal_reason
            || previous.wait.is_some() != wait.is_some()
            || stored_epochs
                .any(|epoch| previous.retired_epoch < epoch && epoch <= report.retired_epoch);
        self.has_urgent_change |= report.first_uncompared_epoch != previous.first_uncompared_epoch
            && report.first_uncompared_epoch > complete_epoch;
        instance.report = InstanceReport {
            worker: report.worker,
            generation: report.generation,
            is_restoring: report.is_restoring,
            is_caught_up,
            lag,
            has_fallen_behind: is_same_run
                && !is_caught_up
                && (previous.is_caught_up || previous.has_fallen_behind),
            unspilled_batch_bytes: report.unspilled_batch_bytes,
            refusal_reason: report.refusal_reason.clone(),
            base_bytes_per_event: report.base_bytes_per_event,
            disk_bytes_per_event: report.disk_bytes_per_event,
            load_limits: report.load_limits,
            retired_epoch: report.retired_epoch,
            first_uncompared_epoch: report.first_uncompared_epoch,
            restored_byte_count: report.restored_byte_count,
            step_count: report.step_count,
            long_step_time: Duration::ZERO,
            load,
            wait,
        };
    }

    pub fn record_rebuild(&mut self, worker: WorkerId, report: RebuildReport) {
        let kind = std::mem::discriminant(&report);
        let previous = self.rebuilds.insert(worker, report).unwrap_or_default();
        self.has_significant_change |= std::mem::discriminant(&previous) != kind;
    }

    pub fn record_watchdog(&mut self, report: WatchdogReport) {
        self.has_significant_change |= report != self.watchdog;
        self.watchdog = report;
        (self.instances.values_mut()).for_each(|instance| instance.silent_sample_count += 1);
    }

    pub fn record_store(&mut self, report: StoreReport) {
        self.is_disk_full = report.is_disk_full;
        self.has_significant_change = true;
        self.checkpoints = Some(report.checkpoints);
    }

    pub fn record_log(&mut self, report: LogReport) {
        self.has_significant_change |= report.led_partitions != self.log.led_partitions
            || report.free_disk_bytes != self.log.free_disk_bytes
            || report.disk_usage.is_some() != self.log.disk_usage.is_some()
            || report.leaderless_replicas != self.log.leaderless_replicas
            || std::mem::discriminant(&report.disk_speed)
                != std::mem::discriminant(&self.log.disk_speed)
            || report.pending_event_count / PENDING_EVENT_STEP
                != self.log.pending_event_count / PENDING_EVENT_STEP;
        self.log = report;
    }

    pub fn get_log_report(&self) -> &LogReport {
        &self.log
    }

    pub fn record_load_keys(&mut self, keys: &KeySketch) {
        let previous_count = self.load_keys.estimate_key_count();
        self.load_keys.merge(keys);
        self.has_significant_change |=
            self.load_keys.estimate_key_count() / LOAD_KEY_STEP != previous_count / LOAD_KEY_STEP;
    }

    pub fn record_reference_time(&mut self, duration: Duration) {
        self.reference_time = Some(duration);
    }

    /// Returns whether a local worker has received input.
    pub fn is_computing(&self) -> bool {
        self.instances.values().any(|instance| instance.has_input)
    }

    /// Returns whether a local worker is loading its checkpoint.
    pub fn is_restoring(&self) -> bool {
        (self.instances.values()).any(|instance| instance.report.is_restoring)
    }

    pub fn record_memory(&mut self, usage: MemoryUsage) {
        let previous = self.memory.replace(usage);
        self.has_significant_change |= previous.map(MemoryUsage::level) != Some(usage.level());
    }

    /// Returns the node's current state under a new sequence number.
    pub fn build_report(
        &mut self,
        view: &ClusterView,
        complete_epoch: Option<Epoch>,
        unreachable_nodes: Vec<NodeId>,
    ) -> NodeReport {
        let workers = view.list_worker_services(self.node);
        self.instances.retain(|id, _| workers.contains(id));
        self.rebuilds.retain(|id, _| workers.contains(id));
        (self.has_significant_change, self.has_urgent_change) = (false, false);
        self.next_sequence += 1;
        self.describe_node(view, complete_epoch, unreachable_nodes)
    }

    /// Returns the node's current state for local use.
    pub fn describe_node(
        &self,
        view: &ClusterView,
        complete_epoch: Option<Epoch>,
        unreachable_nodes: Vec<NodeId>,
    ) -> NodeReport {
        // A stuck Log service cannot report that it has lost its leaderships.
        let log = match self.watchdog.disk_fault {
            Some(DiskFault::LogStuck) => LogReport {
                disk: self.log.disk,
                disk_speed: DiskSpeed::Slow(Duration::MAX),
                ..LogReport::default()
            },
            _ => self.log.clone(),
        };
        let known_address = view.nodes.get(&self.node).map(|info| &info.peer_address);
        NodeReport {
            node: self.node,
            incarnation: self.incarnation,
            sequence: self.next_sequence,
            drained_incarnation: (view.nodes.get(&self.node)).and_then(|it| it.drained_incarnation),
            changed_descriptor: (self.descriptor.as_ref())
                .filter(|descriptor| known_address != Some(&descriptor.peer_address))
                .map(|descriptor| Box::new(descriptor.clone())),
            process_id: self.process_id,
            software_version: env!("CARGO_PKG_VERSION").to_owned(),
            job_build: self.job_build.clone(),
            last_job_crash: self.last_job_crash.clone(),
            committed_checkpoints: view.list_committed_checkpoints(),
            open_epoch: log.open_epoch,
            backlog_epoch_count: log
                .open_epoch
                .unwrap_or(0)
                .saturating_sub(count_epochs(complete_epoch)),
            instances: self
                .instances
                .values()
                .map(|instance| instance.build_report(complete_epoch, self.failure_timeout))
                .collect(),
            pending_event_count: log.pending_event_count,
            load_keys: match complete_epoch {
                None => self.load_keys.clone(),
                Some(_) => KeySketch::default(),
            },
            disk: log.disk,
            free_disk_bytes: self.log.free_disk_bytes,
            disk_usage: log.disk_usage,
            disk_speed: log.disk_speed,
            rebuilds: self.rebuilds.clone(),
            max_rebuild_bytes: self.max_rebuild_bytes,
            stuck_workers: self.watchdog.stuck_workers.clone(),
            disk_fault: self.watchdog.disk_fault,
            is_disk_full: self.is_disk_full,
            memory: self.memory,
            reference_time: self.reference_time,
            checkpoints: self.checkpoints.clone(),
            led_partitions: log.led_partitions,
            leaderless_replicas: log.leaderless_replicas,
            unreachable_nodes,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gyre_fs::SimulatedFileSystem;
    use gyre_protocol::control::{PartitionReport, build_initial_view};
    use gyre_protocol::testing::{build_cluster, create_context};

    use super::*;

    fn create_reporter() -> (Reporter, ClusterView) {
        let (cluster, disk) = (
            Arc::new(build_cluster(1, 0, 1)),
            SimulatedFileSystem::new(0),
        );
        let context = create_context(NodeId(0), &cluster, &Arc::default(), &disk);
        (Reporter::new(&context), build_initial_view(&cluster))
    }

    #[test]
    fn silent_worker_is_reported_as_computing_and_falls_behind() {
        let (mut reporter, view) = create_reporter();
        let worker_report = WorkerReport {
            retired_epoch: Some(10),
            ..WorkerReport::default()
        };
        for _ in 0..2 {
            reporter.record_worker(Instant::ZERO, worker_report.clone(), Some(10));
            let instances = [(); 3].map(|()| {
                reporter.record_watchdog(WatchdogReport::default());
                reporter
                    .describe_node(&view, Some(50), Vec::new())
                    .instances
                    .remove(0)
            });
            assert_eq!(
                instances.each_ref().map(|it| it.is_caught_up),
                [true, true, false]
            );
            assert_eq!(
                instances.each_ref().map(|it| it.long_step_time.as_secs()),
                [0, 0, 3]
            );
            let explanations = instances.map(|it| it.wait?.explanation);
            assert_eq!(
                explanations,
                [None, None, Some(LONG_STEP_EXPLANATION.to_owned())]
            );
        }
    }

    #[test]
    fn stuck_log_service_leads_no_partition() {
        let (mut reporter, view) = create_reporter();
        reporter.record_log(LogReport {
            led_partitions: vec![PartitionReport {
                partition: 0,
                term: 1,
                members: vec![NodeId(0)],
                quorum_size: 1,
                healthy_voters: [(NodeId(0), 0)].into(),
                learners: Vec::new(),
                damaged_voters: Vec::new(),
                has_lost_records: false,
                has_input: false,
            }],
            ..LogReport::default()
        });
        for (disk_fault, expected_count) in [(Some(DiskFault::LogStuck), 0), (None, 1)] {
            reporter.record_watchdog(WatchdogReport {
                disk_fault,
                ..WatchdogReport::default()
            });
            let report = reporter.build_report(&view, None, Vec::new());
            assert_eq!(report.disk_fault, disk_fault);
            assert_eq!(report.led_partitions.len(), expected_count);
        }
    }
}
