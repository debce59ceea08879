//! The clusters of a user's job that releases have stored. See `docs/internals/development.md`.

mod links;

use gyre_testing::{EXPIRY_EPOCH_COUNT, StoredCluster};

use self::links::complete_next_epoch;

const STORED_JOB: &str = env!("CARGO_BIN_EXE_stored-job");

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
