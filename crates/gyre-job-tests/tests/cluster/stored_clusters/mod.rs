//! The clusters of a user's job that releases have stored. See `docs/internals/development.md`.

mod links;

use gyre_testing::{EXPIRY_EPOCH_COUNT, StoredCluster};
use xxhash_rust::xxh3::xxh3_64;

use self::links::complete_next_epoch;
use crate::identity::copy_as_other_build;

/// Returns the path of a build of the job that differs from the one that stored the cluster.
fn create_later_build(stored: &StoredCluster) -> String {
    let path = copy_as_other_build(stored.path(), env!("CARGO_BIN_EXE_stored-job"), "later");
    path.display().to_string()
}

#[test]
fn cluster_of_every_release_is_restored_and_continues() {
    for stored in StoredCluster::extract_all_variants() {
        let program = create_later_build(&stored);
        // Later releases record the build of the job, which is a hash of its executable.
        let build = xxh3_64(&std::fs::read(&program).unwrap());
        let options = match stored.is_first_release() {
            true => String::new(),
            false => format!("--accept-build {build:016x}"),
        };
        let cluster = stored.start(&program, &options);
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
        let program = create_later_build(&stored);
        let mut cluster = stored.spawn(&program, "--upgrade --yes");
        cluster.up.wait_for_output("Ready");
        let api = cluster.get_api(1);
        let epoch = complete_next_epoch(&api);
        let deployments = api.get("/v1/deployments").expect_json();
        assert_eq!(deployments["job_epochs"], serde_json::json!([0, epoch]));
    }
}
