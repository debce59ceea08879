//! The metrics of a Worker service, labeled with the worker's index and group.

use gyre_dataflow::WorkerStatistics;
use gyre_protocol::ServiceContext;
use gyre_protocol::control::{ClusterView, DeploymentRole};
use gyre_protocol::metrics::Metric;

/// Handles to one worker's time series on this node.
#[derive(Clone)]
pub struct WorkerMetrics {
    pub restores: Metric,
    pub restored_bytes: Metric,
    pub restore_microseconds: Metric,
    pub busy_microseconds: Metric,
    pub query_microseconds: Metric,
    rounds: Metric,
    batches: Metric,
    progress_bytes: Metric,
    data_bytes: Metric,
    pub sent_bytes: Metric,
    pub retired_epochs: Metric,
    pub resident_batch_bytes: Metric,
    pub spilled_batch_bytes: Metric,
}

impl WorkerMetrics {
    /// Registers the series of `worker` in the registry of `context`.
    pub fn new(context: &ServiceContext, view: &ClusterView, worker: usize) -> Self {
        let (registry, layout) = (&context.metrics, view.get_worker_layout(&context.cluster));
        let group = layout.format_group_name(&layout.find_group(worker));
        let worker = worker.to_string();
        let labels = [("group", group.as_str()), ("worker", worker.as_str())];
        let register_counter = |name, help| registry.register_counter(name, help, &labels);
        let register_gauge = |name, help| registry.register_gauge(name, help, &labels);
        // Two deployments can run workers with the same index on one node.
        let role = match view.get_role() {
            DeploymentRole::Candidate => "candidate",
            DeploymentRole::Active => "active",
            DeploymentRole::Retired => "retired",
        };
        let restore_labels = [("deployment", role), labels[0], labels[1]];
        let register_restore_counter =
            |name, help| registry.register_counter(name, help, &restore_labels);
        Self {
            restores: register_restore_counter(
                "worker_restores",
                "Checkpoints loaded into the worker.",
            ),
            restored_bytes: register_restore_counter(
                "worker_restored_bytes",
                "Bytes of checkpoints loaded into the worker.",
            ),
            restore_microseconds: register_restore_counter(
                "worker_restore_microseconds",
                "Wall-clock time spent loading checkpoints from the local disk.",
            ),
            busy_microseconds: register_counter(
                "worker_busy_microseconds",
                "Wall-clock time spent running the dataflow.",
            ),
            query_microseconds: register_counter(
                "worker_query_microseconds",
                "CPU time spent answering queries.",
            ),
            rounds: register_counter("worker_rounds", "Rounds that ended with an exchange."),
            batches: register_counter("worker_batches", "Batches that the worker produced."),
            progress_bytes: register_counter(
                "worker_progress_bytes",
                "Bytes of pointstamps in the worker's batches.",
            ),
            data_bytes: register_counter(
                "worker_data_bytes",
                "Bytes of records in the worker's batches, relayed ones included.",
            ),
            sent_bytes: register_counter(
                "worker_sent_bytes",
                "Bytes of batches sent to other nodes, repetitions included.",
            ),
            retired_epochs: register_counter(
                "worker_retired_epochs",
                "Epochs that the worker has finished, replayed ones included.",
            ),
            resident_batch_bytes: register_gauge(
                "worker_resident_batch_bytes",
                "Bytes of batches retained in memory for recovery.",
            ),
            spilled_batch_bytes: register_gauge(
                "worker_spilled_batch_bytes",
                "Bytes of batches retained on disk for recovery.",
            ),
        }
    }

    /// Adds the increase from the `previous` to the `current` statistics.
    pub fn add_statistics(&self, current: WorkerStatistics, previous: WorkerStatistics) {
        self.rounds.add(current.round_count - previous.round_count);
        self.batches.add(current.batch_count - previous.batch_count);
        self.progress_bytes
            .add(current.progress_bytes - previous.progress_bytes);
        self.data_bytes
            .add(current.data_bytes - previous.data_bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gyre_fs::SimulatedFileSystem;
    use gyre_protocol::control::build_initial_view;
    use gyre_protocol::testing::{build_cluster, create_context};
    use gyre_protocol::{NodeId, Settings};

    use super::WorkerMetrics;

    #[test]
    fn restores_of_another_deployment_have_their_own_series() {
        let cluster = Arc::new(build_cluster(3, 0, 3));
        let (settings, disk) = (Arc::new(Settings::default()), SimulatedFileSystem::new(0));
        let context = create_context(NodeId(0), &cluster, &settings, &disk);
        let mut view = build_initial_view(&cluster);
        WorkerMetrics::new(&context, &view, 0).restored_bytes.add(1);
        Arc::make_mut(&mut view.deployments).is_projection = true;
        WorkerMetrics::new(&context, &view, 0).restored_bytes.add(2);

        let families = context.metrics.gather();
        let series: Vec<_> = (families.iter())
            .filter(|family| family.name() == "gyre_worker_restored_bytes_total")
            .flat_map(|family| family.get_metric())
            .map(|series| {
                (
                    series.get_label()[0].value(),
                    series.get_counter().get_value(),
                )
            })
            .collect();
        assert_eq!(series, [("active", 1.0), ("retired", 2.0)]);
    }
}
