//! The metrics of a node's checkpoint store.

use gyre_protocol::metrics::{Metric, Registry};

/// Handles to the store's time series.
#[derive(Clone)]
pub struct StoreMetrics {
    pub saved_checkpoints: Metric,
    pub saved_bytes: Metric,
    pub compacted_bytes: Metric,
    pub downloaded_bytes: Metric,
    pub corrupt_runs: Metric,
    pub busy_microseconds: Metric,
    pub stored_bytes: Metric,
}

impl StoreMetrics {
    /// Registers the series in `registry`.
    pub fn new(registry: &Registry) -> Self {
        let register = |name, help| registry.register_counter(name, help, &[]);
        Self {
            saved_checkpoints: register(
                "checkpoint_saves",
                "Checkpoints that this node's workers have saved.",
            ),
            saved_bytes: register(
                "checkpoint_saved_bytes",
                "Bytes written for the changes of this node's workers.",
            ),
            compacted_bytes: register(
                "checkpoint_compacted_bytes",
                "Bytes written by checkpoint compactions.",
            ),
            downloaded_bytes: register(
                "checkpoint_downloaded_bytes",
                "Bytes of checkpoints copied from other nodes.",
            ),
            corrupt_runs: register(
                "checkpoint_corrupt_runs",
                "Checkpoint files on this node that failed verification.",
            ),
            busy_microseconds: register(
                "checkpoint_busy_microseconds",
                "Wall-clock time of the checkpoint store's work, disk waits included.",
            ),
            stored_bytes: registry.register_gauge(
                "checkpoint_stored_bytes",
                "Bytes of checkpoints on this node's disk.",
                &[],
            ),
        }
    }
}
