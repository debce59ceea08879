//! The disk space that a retention needs, and the longest retention that fits.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use gyre_protocol::control::build_initial_view;
use gyre_protocol::{ClusterConfig, NodeId, Settings, WriteClass};
use indicatif::HumanCount;

/// The size of a snapshot, and that of the temporary files from which it is merged. Both are measured in
/// `journal/sorted-snapshots.md`.
const SNAPSHOT_BYTES_PER_EDGE: f64 = 7.0;
const SORT_BYTES_PER_EDGE: f64 = 10.0;

/// The peak size of one copy of all checkpoints. See `journal/disk-budget.md`.
const CHECKPOINT_BYTES_PER_EDGE: f64 = 13.0;
const CHECKPOINT_BYTES_PER_WINDOW_EVENT: f64 = 50.0;

/// The load that a cluster is planned for.
#[derive(Clone, Copy)]
pub struct ExpectedLoad {
    pub edge_count: u64,
    pub events_per_second: u64,
    /// The size of an event in one replica of the log.
    pub event_bytes: u64,
    /// The time for which the job needs an event after its epoch.
    pub window: Duration,
}

/// What the fullest host stores after the loss of another.
pub struct RetentionPlan {
    load: ExpectedLoad,
    /// The fraction of the partitions, and that of the workers' checkpoints.
    log_fraction: f64,
    checkpoint_fraction: f64,
    worker_host_count: usize,
    /// The workers of one copy.
    worker_count: usize,
}

/// Returns the most of `placements` that one host has after the loss of another. A host's zone takes
/// over its share if it can.
fn compute_fullest_fraction(cluster: &ClusterConfig, placements: &[&[NodeId]]) -> f64 {
    let mut counts = BTreeMap::<NodeId, usize>::new();
    for &node in placements.iter().copied().flatten() {
        *counts.entry(node).or_default() += 1;
    }
    let has_dedicated_roles = cluster.has_dedicated_roles();
    // The number of hosts and of their copies, in each zone and in all.
    let (mut zones, mut all_zones) = (BTreeMap::<_, [usize; 2]>::new(), [0; 2]);
    for member in &cluster.initial_members {
        let count = counts.get(&member.id).copied().unwrap_or(0);
        for sums in [zones.entry(&member.zone).or_default(), &mut all_zones] {
            sums[0] += usize::from(count > 0 || member.is_spare || !has_dedicated_roles);
            sums[1] += count;
        }
    }
    let max_count = (zones.into_values().chain([all_zones]))
        .map(|[host_count, count]| count.div_ceil(host_count.max(2) - 1))
        .fold(1, usize::max);
    (max_count as f64 / placements.len() as f64).min(1.0)
}

impl RetentionPlan {
    pub fn new(cluster: &ClusterConfig, load: ExpectedLoad) -> Self {
        let view = build_initial_view(cluster);
        let replicas = Vec::from_iter(view.partitions.iter().map(|it| &it.replicas[..]));
        let holders = Vec::from_iter(view.workers.iter().map(|it| &it.checkpoint_holders[..]));
        Self {
            load,
            log_fraction: compute_fullest_fraction(cluster, &replicas),
            checkpoint_fraction: compute_fullest_fraction(cluster, &holders),
            worker_host_count: cluster.initial_members.len() - cluster.count_spares(),
            worker_count: cluster.worker_count(),
        }
    }

    /// Returns the host's peak with `max_age`.
    fn estimate_peak_bytes(&self, max_age: Duration) -> f64 {
        let load = self.load;
        let (edge_count, rate) = (load.edge_count as f64, load.events_per_second as f64);
        let window_event_count = rate * load.window.as_secs_f64();
        let input_bytes =
            (window_event_count + rate * max_age.as_secs_f64()) * load.event_bytes as f64;
        let snapshot_bytes = edge_count * SNAPSHOT_BYTES_PER_EDGE;
        // The formula is derived in `journal/sorted-snapshots.md`.
        let log_bytes =
            input_bytes + 2.0 * ((input_bytes * snapshot_bytes).sqrt() + snapshot_bytes);
        let checkpoint_bytes = edge_count * CHECKPOINT_BYTES_PER_EDGE
            + window_event_count * CHECKPOINT_BYTES_PER_WINDOW_EVENT;
        log_bytes * self.log_fraction
            + checkpoint_bytes * self.checkpoint_fraction
            + edge_count * SORT_BYTES_PER_EDGE / self.worker_host_count as f64
            // Input also leaves room for the merge of one worker's checkpoints.
            + checkpoint_bytes / self.worker_count as f64
            + WriteClass::Input.get_min_reserve(&Settings::default()) as f64
    }

    /// Returns the longest `max_age` that fits in `disk_bytes`, in the largest whole unit.
    fn find_longest_max_age(&self, disk_bytes: f64) -> Option<String> {
        let is_fitting =
            |seconds| self.estimate_peak_bytes(Duration::from_secs(seconds)) <= disk_bytes;
        let bits = (0..u32::BITS).rev().map(|index| 1_u64 << index);
        let seconds = bits.fold(0, |sum, bit| {
            if is_fitting(sum + bit) {
                sum + bit
            } else {
                sum
            }
        });
        let units = [(86_400, 'd'), (3600, 'h'), (60, 'm'), (1, 's')];
        let (length, suffix) = units
            .into_iter()
            .find(|&(length, _)| seconds >= 2 * length)?;
        Some(format!("{}{suffix}", seconds / length))
    }

    /// Says what the job's `max_age` needs, and what a host with `disk_gigabytes` allows.
    ///
    /// # Errors
    ///
    /// Fails if `max_age` does not fit.
    pub fn check_max_age(
        &self,
        max_age: Option<Duration>,
        disk_gigabytes: Option<u32>,
    ) -> Result<String> {
        let get_gigabytes = |max_age| (self.estimate_peak_bytes(max_age) / 1e9).ceil();
        let need = max_age.map(|max_age| {
            format!(
                "With retention.max_age = {}, a host needs {} GB for the log, snapshots and checkpoints after the loss of another.",
                humantime::format_duration(max_age),
                get_gigabytes(max_age)
            )
        });
        let limit = disk_gigabytes.map(|gigabytes| {
            match self.find_longest_max_age(f64::from(gigabytes) * 1e9) {
                Some(max_age) => {
                    format!(
                        "The longest retention.max_age that fits in {gigabytes} GB is {max_age}."
                    )
                }
                None => format!(
                    "No retention.max_age fits in {gigabytes} GB; the shortest needs {} GB.",
                    get_gigabytes(Duration::from_secs(2))
                ),
            }
        });
        let description = Vec::from_iter(need.into_iter().chain(limit)).join(" ");
        ensure!(
            (max_age.zip(disk_gigabytes))
                .is_none_or(|(max_age, gigabytes)| get_gigabytes(max_age) <= gigabytes.into()),
            "the retention does not fit in --host-disk with {} edges and {} events/s. {description} Shorten it, add hosts or disk space, or correct --expected-edges and --expected-rate; with an archive, set it after archive_url with `gyre settings`",
            HumanCount(self.load.edge_count),
            HumanCount(self.load.events_per_second)
        );
        Ok(description)
    }
}

#[cfg(test)]
mod tests {
    use gyre_protocol::testing::build_cluster;

    use super::*;

    /// Returns the plan for the standard load on `host_count` hosts in three zones, with one spare.
    fn create_plan(host_count: u32) -> RetentionPlan {
        let mut cluster = build_cluster(host_count - 1, 1, 2 * (host_count as usize - 1));
        cluster.copy_count = 2;
        cluster.planned_partition_count = Some(cluster.worker_count());
        for member in &mut cluster.initial_members {
            member.zone = (member.id.0 % 3).to_string().parse().ok();
        }
        let load = ExpectedLoad {
            edge_count: 2_000_000_000,
            events_per_second: 1_500_000,
            event_bytes: 20,
            window: Duration::from_secs(300),
        };
        RetentionPlan::new(&cluster, load)
    }

    #[test]
    fn retention_that_filled_fifteen_disks_is_refused() {
        let plan = create_plan(15);
        assert_eq!(plan.log_fraction, 0.25);
        let error = plan.check_max_age(Some(Duration::from_secs(120)), Some(24));
        let message = error.unwrap_err().to_string();
        assert!(
            message.contains("No retention.max_age fits in 24 GB"),
            "{message}"
        );
        assert!(plan.check_max_age(None, Some(24)).is_ok());
        assert!(plan.check_max_age(Some(Duration::MAX), None).is_ok());
    }

    #[test]
    fn printed_max_age_is_accepted_and_twice_as_much_is_not() {
        for (host_count, gigabytes) in [(15, 40), (21, 24), (15, 100), (3, 100_000)] {
            let plan = create_plan(host_count);
            let text = plan
                .find_longest_max_age(f64::from(gigabytes) * 1e9)
                .unwrap();
            let max_age = humantime::parse_duration(&text).unwrap();
            let description = plan.check_max_age(Some(max_age), Some(gigabytes)).unwrap();
            assert!(
                description.ends_with(&format!(" is {text}.")),
                "{description}"
            );
            assert!(
                plan.check_max_age(Some(max_age * 2), Some(gigabytes))
                    .is_err()
            );
        }
    }
}
