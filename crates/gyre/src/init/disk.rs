//! How fast the input log fills the disks of a new cluster.

use std::time::Duration;

use gyre_model::EventFormat;
use gyre_protocol::ClusterConfig;
use gyre_protocol::control::build_initial_view;
use indicatif::{HumanCount, HumanDuration};

const DISK_GIGABYTES: u64 = 100;
const EVENT_RATES: [u64; 3] = [10_000, 100_000, 1_000_000];

/// Says how long a disk lasts on the host with the most log replicas.
pub fn describe_disk_lifetime(cluster: &ClusterConfig, format: EventFormat) -> String {
    // The first is measured in `journal/log-compression.md`. Users' events are stored as sent.
    let event_bytes = match format {
        EventFormat::Social => 20,
        EventFormat::Json(_) => 100,
    };
    let view = build_initial_view(cluster);
    let replica_counts = view
        .nodes
        .keys()
        .map(|&node| view.hosted_partitions(node).count());
    let log_fraction = replica_counts.max().unwrap_or(0) as f64 / view.partitions.len() as f64;
    let lifetimes = EVENT_RATES.map(|rate| {
        let seconds = DISK_GIGABYTES as f64 * 1e9 / ((rate * event_bytes) as f64 * log_fraction);
        format!(
            "  {} at {} events/s\n",
            HumanDuration(Duration::from_secs_f64(seconds)),
            HumanCount(rate)
        )
    });
    format!(
        "With events of {event_bytes} bytes, the input log fills {DISK_GIGABYTES} GB of a host's disk in about\n{}\
         unless retention.max_age or archive_url is set. A full disk refuses input.\n",
        lifetimes.concat()
    )
}
