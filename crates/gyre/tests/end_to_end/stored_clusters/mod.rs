//! The clusters of the social job that releases have stored. See `docs/internals/development.md`.

mod batches;
mod file_owners;
mod grown_cluster;
mod tls_cluster;

use std::path::Path;

use gyre_model::{Event, JobSettings};
use gyre_reference::Reference;

pub use self::batches::BUCKET_DIRECTORY;
use self::batches::{BACKUP_DIRECTORY, BATCHES_FILE, Batches, OLDEST_EPOCH};
use self::grown_cluster::*;
use self::tls_cluster::*;
use crate::support::*;

/// Restores the backup of the stored cluster in `directory`, and asserts that it continues.
fn assert_backup_is_restored(directory: &Path) {
    let options = format!("--restore {}", directory.join(BACKUP_DIRECTORY).display());
    let cluster = Cluster::start_with_files(2, &[], &options);
    assert_recorded_replies(directory, &cluster.list_apis(2));
    assert_cluster_continues(directory, &cluster.get_api(1));
}

/// Repeats the batches that are stored in `directory`, adds exact epochs, and returns all batches.
fn assert_cluster_continues(directory: &Path, api: &Api) -> Batches {
    let mut batches: Batches = read_json(&directory.join(BATCHES_FILE));
    batches.assert_retries_are_deduplicated(api);
    // The first of these has the stored unsealed batches. The last has no stored message left.
    let [.., last_epoch] = [0; 4].map(|count| batches.complete_epoch(api, count));
    batches.assert_summaries_match_reference(directory, api, last_epoch);
    batches
}

#[test]
fn cluster_of_every_release_is_restored_and_continues() {
    for stored in StoredCluster::extract_all_variants() {
        // Release 0.1.0 had no backups.
        if !stored.is_first_release() {
            assert_backup_is_restored(stored.path());
        }
        let bucket = Bucket::serve(stored.path().join(BUCKET_DIRECTORY));
        let cluster = stored.start(env!("CARGO_BIN_EXE_gyre"), &bucket.up_options);
        assert!(cluster.sum_metric(3, "gyre_archive_read_pages_total") > 0);

        let api = cluster.get_api(1);
        let mut batches = assert_cluster_continues(cluster.path(), &api);

        // The cluster still reports the addresses that it was stored with.
        let groups = "--group base=4 --group rank=2x2 --group communities=1";
        cluster.run_client(1, &format!("deploy --no-discovery {groups} --copies 2"));
        let last_epoch = batches.complete_epoch(&api, 0);
        batches.assert_summaries_match_reference(cluster.path(), &api, last_epoch);

        // The stored epochs are then rebuilt from the snapshot, the archive and the segments.
        api.complete_epochs(EXPIRY_EPOCH_COUNT);
        let path = format!("/v1/epochs/{OLDEST_EPOCH}/seeds");
        assert_eq!(api.get_with_retries(&path).status, 202);
        cluster.assert_stored_replies();
    }
}

#[test]
fn tls_cluster_of_every_release_and_of_this_build_is_restored_and_continues() {
    let current_directory = tempfile::tempdir().unwrap();
    store_tls_cluster(current_directory.path());
    let extract_all = || {
        let directories = [STORED_TLS_DIRECTORY.as_ref(), current_directory.path()];
        (directories.into_iter()).flat_map(StoredCluster::extract_directory)
    };
    extract_all().for_each(|stored| assert_backup_is_restored(stored.path()));
    for stored in extract_all().chain(extract_all().map(StoredCluster::with_other_state_format)) {
        let stored_directories = list_checkpoint_directories(stored.path());
        let (directory, ports) = stored.replace_ports();
        let mut deployment = Deployment::spawn_in(directory, ports, MEMBER_COUNT, "");
        let apis = deployment.list_apis(MEMBER_COUNT);
        apis.iter().for_each(Api::wait_until_ready);
        wait_until_restored(deployment.path(), &stored_directories, &apis);
        assert_recorded_replies(deployment.path(), &apis);
        let layout = apis[0].get("/v1/deployments").expect_json()["layout"].take();
        assert_eq!(
            layout,
            read_json::<serde_json::Value>(&deployment.get_path(LAYOUT_FILE))
        );

        let created_token = std::fs::read_to_string(deployment.get_path(TOKEN_FILE)).unwrap();
        for (token, status) in [(created_token, 200), (deployment.read_token("read"), 401)] {
            let api = deployment.get_anonymous_api(1).with_token(token.trim());
            assert_eq!(api.get("/v1/epochs/latest").status, status);
        }

        // The stored bundle replaces a lost disk.
        deployment.wipe_node(2);
        deployment.start_node(2);
        apis[2].wait_until_ready();
        assert_cluster_continues(deployment.path(), &apis[1]);
    }
}

/// Asserts that the grown cluster keeps its `units_per_seed` in new epochs and in a new layout, and
/// that it can then switch to the proportional scale.
fn assert_grown_cluster_continues(cluster: &Cluster) {
    let api = cluster.get_api(1);
    let stored_job = format!("{GROWN_JOB}rank.scale = 'stepwise'");
    let mut reference = Reference::new(&JobSettings::from_toml(&stored_job).unwrap());
    let mut next_epoch = 0;
    let mut add_edge_and_compare = |target| {
        let event = Event::Follow { source: 1, target };
        let last_epoch = api.send_epoch([event.clone()]);
        for epoch in next_epoch..last_epoch {
            reference.apply_epoch(list_grown_events(epoch));
        }
        reference.apply_epoch([event]);
        next_epoch = last_epoch + 1;
        let summary = reference.compute_summary();
        assert_eq!(summary.content.units_per_seed, GROWN_UNITS_PER_SEED);
        assert_summary_equals(&api, &summary);
    };
    add_edge_and_compare(2);
    cluster.run_client(1, "deploy --no-discovery --group base=2");
    add_edge_and_compare(3);

    let job = format!("{GROWN_JOB}rank.scale = 'proportional'");
    std::fs::write(cluster.path().join("proportional.toml"), job).unwrap();
    cluster.run_client(1, "deploy --no-discovery --job proportional.toml");
    api.complete_epochs(1);
    let summary = api.complete_epoch();
    // Two seeds have the seed scale 2^21.
    let edge_count = summary["edge_count"].as_u64().unwrap();
    assert_eq!(summary["units_per_seed"], 2 * edge_count);
}

fn extract_grown_cluster() -> StoredCluster {
    let mut clusters = StoredCluster::extract_directory(STORED_GROWN_DIRECTORY.as_ref());
    clusters.pop().unwrap()
}

#[test]
fn pruned_cluster_that_has_grown_through_a_rescale_continues() {
    let cluster = extract_grown_cluster().start(env!("CARGO_BIN_EXE_gyre"), "");
    assert_grown_cluster_continues(&cluster);
    // The stored epochs are now rebuilt from the snapshot of release 0.3.0.
    cluster.assert_stored_replies();
}

#[test]
fn backup_of_a_pruned_cluster_that_has_grown_through_a_rescale_continues() {
    let stored = extract_grown_cluster();
    let backup_path = stored.path().join(BACKUP_DIRECTORY);
    let options = format!("--restore {}", backup_path.display());
    let cluster = Cluster::start_with_files(3, &[], &options);
    assert_recorded_replies(stored.path(), &cluster.list_apis(3));
    assert_grown_cluster_continues(&cluster);
    assert_recorded_replies(stored.path(), &cluster.list_apis(3));
}
