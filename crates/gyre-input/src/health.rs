//! What the Log service reports to the controller and to metrics.

use gyre_log::DiskActivity;
use gyre_log::partition::{PartitionState, Partitions};
use gyre_protocol::control::{LogReport, PartitionReport, ReplicaReport};
use gyre_protocol::input::{LogError, LogReply, LogResponse};
use gyre_protocol::metrics::{Metric, Registry};
use gyre_protocol::{DiskForecaster, DiskUsage, Instant};

use crate::sync_monitor::SyncMonitor;

pub(super) struct Health {
    pub disk: DiskForecaster,
    pub sync_monitor: SyncMonitor,
    pub disk_usage: Option<DiskUsage>,
    free_disk_bytes: Option<u64>,
    last_report: Option<LogReport>,
    last_activity: DiskActivity,
    saved_events: Metric,
    overloaded_requests: Metric,
    failed_requests: Metric,
    syncs: Metric,
    written_bytes: Metric,
    led_partitions: Metric,
    rejoining_replicas: Metric,
}

impl Health {
    pub fn new(registry: &Registry) -> Self {
        let register_counter = |name, help| registry.register_counter(name, help, &[]);
        let register_gauge = |name, help| registry.register_gauge(name, help, &[]);
        Self {
            disk: DiskForecaster::new(registry),
            sync_monitor: SyncMonitor::default(),
            disk_usage: None,
            free_disk_bytes: None,
            last_report: None,
            last_activity: DiskActivity::default(),
            saved_events: register_counter(
                "log_acknowledged_events",
                "Events that this node acknowledged to clients.",
            ),
            overloaded_requests: register_counter(
                "log_overloaded_requests",
                "Batches rejected by admission control.",
            ),
            failed_requests: register_counter(
                "log_unavailable_requests",
                "Log requests that were refused or timed out.",
            ),
            syncs: register_counter("log_syncs", "Syncs of the input write-ahead log."),
            written_bytes: register_counter("log_written_bytes", "Bytes written to the input log."),
            led_partitions: register_gauge(
                "log_led_partitions",
                "Log partitions that this node leads.",
            ),
            rejoining_replicas: register_gauge(
                "log_rejoining_replicas",
                "Log replicas that have started and not caught up yet.",
            ),
        }
    }

    /// Records the three most significant bits of `available_bytes`, since each change is reported.
    pub fn record_free_space(&mut self, available_bytes: u64) {
        let shift = available_bytes.max(1).ilog2().saturating_sub(2);
        self.free_disk_bytes = Some(available_bytes >> shift << shift);
    }

    pub fn count_reply(&self, reply: &LogReply) {
        match reply {
            Ok(LogResponse::Appended(receipt)) => self.saved_events.add(receipt.event_count.into()),
            Err(LogError::Overloaded { .. }) => self.overloaded_requests.add(1),
            Err(LogError::Refused(_) | LogError::OutcomeUnknown(_)) => self.failed_requests.add(1),
            _ => {}
        }
    }

    /// Updates the metrics, and returns the report if it has changed.
    pub fn update_report<Ticket>(
        &mut self,
        now: Instant,
        partitions: &Partitions<Ticket>,
    ) -> Option<LogReport> {
        let groups = partitions.groups();
        let mut report = LogReport {
            disk: self.disk.forecast(),
            free_disk_bytes: self.free_disk_bytes,
            disk_usage: self.disk_usage.clone(),
            disk_speed: self.sync_monitor.get_speed(now),
            led_partitions: Vec::new(),
            leaderless_replicas: Vec::new(),
            open_epoch: partitions.get_highest_open_epoch(),
            pending_event_count: partitions.estimate_pending_event_count(),
        };
        let mut rejoining_count = 0;
        for partition in groups.iterate_groups() {
            let Some(status) = groups.get_status(partition) else {
                continue;
            };
            rejoining_count += u64::from(status.is_rejoining);
            if groups.get_leader_term(partition) == Some(status.term) {
                report.led_partitions.push(PartitionReport {
                    has_lost_records: partitions.has_lost_records(partition),
                    has_input: (groups.get_state(partition)).is_some_and(PartitionState::has_input),
                    ..PartitionReport::new(partition, &status)
                });
            } else if status.leader.is_none() {
                (report.leaderless_replicas).push(ReplicaReport::new(partition, &status));
            }
        }
        self.rejoining_replicas.set(rejoining_count);
        self.led_partitions.set(report.led_partitions.len() as u64);
        let activity = groups.get_disk_activity();
        let last_activity = std::mem::replace(&mut self.last_activity, activity);
        self.syncs
            .add(activity.sync_count - last_activity.sync_count);
        self.written_bytes
            .add(activity.written_bytes - last_activity.written_bytes);

        let last_report = self.last_report.replace(report.clone());
        (last_report != self.last_report).then_some(report)
    }
}
