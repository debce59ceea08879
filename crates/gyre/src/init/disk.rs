//! How fast the input log fills the disks of a new cluster.

use std::time::Duration;

use gyre_model::EventFormat;
use gyre_protocol::ClusterConfig;
use gyre_protocol::control::build_initial_view;
use indicatif::{HumanCount, HumanDuration};

const DEFAULT_DISK_GIGABYTES: u32 = 100;
const EVENT_RATES: [u64; 3] = [10_000, 100_000, 1_000_000];

/// Returns the size of an event of `format` in one replica of the log.
pub fn estimate_event_bytes(format: EventFormat) -> u64 {
    // The first is measured in `journal/log-compression.md`. Users' events are stored as sent.
    match format {
        EventFormat::Social => 20,
        EventFormat::Json(_) => 100,
    }
}

/// Says how long a disk of `disk_gigabytes` lasts on the host with the most log replicas.
pub fn describe_disk_lifetime(
    cluster: &ClusterConfig,
    event_bytes: u64,
    disk_gigabytes: Option<u32>,
) -> String {
    let disk_gigabytes = disk_gigabytes.unwrap_or(DEFAULT_DISK_GIGABYTES);
    let view = build_initial_view(cluster);
    let replica_counts = view
        .nodes
        .keys()
        .map(|&node| view.hosted_partitions(node).count());
    let log_fraction = replica_counts.max().unwrap_or(0) as f64 / view.partitions.len() as f64;
    let lifetimes = EVENT_RATES.map(|rate| {
        let seconds =
            f64::from(disk_gigabytes) * 1e9 / ((rate * event_bytes) as f64 * log_fraction);
        format!(
            "  {} at {} events/s\n",
            HumanDuration(Duration::from_secs_f64(seconds)),
            HumanCount(rate)
        )
    });
    format!(
        "With events of {event_bytes} bytes, the input log fills {disk_gigabytes} GB of a host's disk in about\n{}\
         unless retention.max_age or archive_url is set. A full disk refuses input.\n",
        lifetimes.concat()
    )
}
