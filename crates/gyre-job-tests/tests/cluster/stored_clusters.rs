//! The clusters of a user's job that releases have stored. See `docs/formats.md`.

use std::collections::BTreeMap;

use gyre_testing::{Api, Cluster, EXPIRY_EPOCH_COUNT, MANUAL_SEAL_JOB, StoredCluster};

const STORED_JOB: &str = env!("CARGO_BIN_EXE_stored-job");

/// Returns the events of `epoch`. The stored clusters hold them, so they must not change.
fn generate_links(epoch: u64) -> impl Iterator<Item = (u64, u64, Option<u64>)> {
    (60 * epoch.saturating_sub(1)..60 * epoch).map(|index| {
        let (source, length) = (index % 23, index % 7);
        (
            source,
            (source + 1 + index % 4) % 23,
            Some(length).filter(|&length| length > 0),
        )
    })
}

/// Compares the results of `epoch` with a computation from all events.
fn assert_results_match_reference(api: &Api, epoch: u64) {
    let events = (0..=epoch).flat_map(generate_links);
    let links: BTreeMap<_, _> = events
        .map(|(source, target, length)| ((source, target), length))
        .collect();
    let mut distances = BTreeMap::<u64, u64>::new();
    for _ in 0..links.len() {
        for (&(source, target), &length) in &links {
            let start = if source == 0 {
                Some(0)
            } else {
                distances.get(&source).copied()
            };
            if let Some((start, length)) = start.zip(length) {
                let distance = distances.entry(target).or_insert(u64::MAX);
                *distance = (start + length).min(*distance);
            }
        }
    }
    assert!(!distances.is_empty());
    assert_eq!(api.get_rows("distance", epoch), Vec::from_iter(distances));

    let mut counts = BTreeMap::<u64, u64>::new();
    for (source, ..) in (epoch.saturating_sub(2)..=epoch).flat_map(generate_links) {
        *counts.entry(source).or_default() += 1;
    }
    assert_eq!(
        api.get_rows("recent_event_count", epoch),
        Vec::from_iter(counts)
    );
}

fn complete_next_epoch(api: &Api) -> u64 {
    let latest = api.get_with_retries("/v1/epochs/latest").expect_json();
    let epoch = api.send_epoch(generate_links(latest["epoch"].as_u64().unwrap() + 1));
    assert_results_match_reference(api, epoch);
    epoch
}

#[test]
fn cluster_of_every_release_is_restored_and_continues() {
    for stored in StoredCluster::extract_all_variants() {
        let cluster = stored.start(STORED_JOB, "");
        let api = cluster.get_api(1);
        for _ in 0..4 {
            complete_next_epoch(&api);
        }
        // The stored epochs are then replayed from the log.
        api.complete_epochs(EXPIRY_EPOCH_COUNT);
        assert_eq!(
            api.get_with_retries("/v1/epochs/1/results/distance").status,
            202
        );
        cluster.assert_stored_replies();
    }
}

#[test]
fn upgrade_of_a_stored_cluster_recomputes_instead_of_trusting_its_checkpoints() {
    for stored in StoredCluster::extract_all_variants() {
        let mut cluster = stored.spawn(STORED_JOB, "--upgrade --yes");
        cluster.up.wait_for_output("Ready");
        let api = cluster.get_api(1);
        let epoch = complete_next_epoch(&api);
        let deployments = api.get("/v1/deployments").expect_json();
        assert_eq!(deployments["job_epochs"], serde_json::json!([0, epoch]));
    }
}

#[test]
#[ignore = "writes to the repository; run it once per release"]
fn store_cluster() {
    let options = "--set checkpoint_interval=1ms";
    let mut cluster = Cluster::start_program_with_options(STORED_JOB, 3, MANUAL_SEAL_JOB, options);
    let api = cluster.get_api(0);
    for _ in 0..4 {
        complete_next_epoch(&api);
    }
    cluster.write_last_checkpoints(|| complete_next_epoch(&api));
    let last_epoch = complete_next_epoch(&api);
    let routes = ["", "/results/distance", "/results/recent_event_count"];
    let list_paths = |epoch| routes.map(|route| format!("/v1/epochs/{epoch}{route}"));
    cluster.store((1..=last_epoch).flat_map(list_paths));
}
