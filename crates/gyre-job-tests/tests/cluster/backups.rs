//! Backups of a user's job.

use gyre_testing::{Cluster, MANUAL_SEAL_JOB, Process, StoredCluster};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;

use crate::failures::wait_for_block;
use crate::identity::copy_as_other_build;
use crate::{FAULTY_JOB, set_value};

const LIMITED_LOOP_JOB: &str = env!("CARGO_BIN_EXE_limited-loop");

#[test]
fn stalled_job_is_restored_with_its_incomplete_epochs() {
    let mut cluster = Cluster::start_program(
        FAULTY_JOB,
        3,
        "epochs.interval_ms = 0\nparameters.scale = 4",
    );
    let api = cluster.get_api(0);
    let complete_epoch = api.send_epoch([set_value("key", 7)]);
    api.wait_for_summary(complete_epoch);
    let failed_epoch = api.send_epoch([set_value("large", i64::MAX)]);
    wait_for_block(&api, "operator_failed");
    cluster.run_client(0, "backup backup");

    cluster.stop();
    let port = cluster.ports.first_port;
    cluster.up_arguments =
        format!("up --restore backup --nodes 2 --workers-per-node 2 --port {port}");
    cluster.restart();
    wait_for_block(&api, "operator_failed");
    std::fs::write(cluster.path().join("job.toml"), MANUAL_SEAL_JOB).unwrap();
    cluster.run_client(0, "deploy --job job.toml");
    let expected_rows = [("key".to_owned(), 7), ("large".to_owned(), i64::MAX)];
    assert_eq!(api.get_rows("values", failed_epoch), expected_rows);
    assert_eq!(
        api.get_rows("values", complete_epoch),
        [("key".to_owned(), 28)]
    );
}

/// Starts to restore the backup `name`, which release 0.2.0 has made of `limited-loop`.
///
/// Epoch 1 has the event `[2, 0]`, and epoch 2 has `[1, 1]`, or in `beyond-limit` `[9, 0]` and `[0, 50]`.
/// Before epoch 2, `redeployed` and `upgraded` have raised `iteration_count` to 4.
fn spawn_restore_of_release_0_2(name: &str) -> Cluster {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/backups");
    let backups = StoredCluster::extract_directory(directory.as_ref()).remove(0);
    let mut cluster = Cluster::start_program(LIMITED_LOOP_JOB, 1, MANUAL_SEAL_JOB);
    cluster.stop();
    std::fs::rename(backups.path().join(name), cluster.path().join("backup")).unwrap();
    let port = cluster.ports.first_port;
    cluster.up_arguments =
        format!("up --restore backup --nodes 2 --workers-per-node 1 --port {port}");
    cluster.respawn();
    cluster
}

/// Restarts `cluster` with another build of `limited-loop`, whose id replaces `BUILD` in `options`.
fn restart_with_other_build(cluster: &mut Cluster, options: &str) {
    cluster.stop();
    let program = copy_as_other_build(cluster.path(), LIMITED_LOOP_JOB, "later");
    let build = format!("{:016x}", xxh3_64(&std::fs::read(&program).unwrap()));
    let arguments = format!("up {}", options.replace("BUILD", &build));
    cluster.up = Process::spawn_program(&program, cluster.path(), &arguments);
    cluster.up.wait_for_output("Ready");
}

#[test]
fn backup_of_release_0_2_is_restored_with_other_operators() {
    for name in ["within-limit", "redeployed", "upgraded"] {
        let mut cluster = spawn_restore_of_release_0_2(name);
        cluster.up.wait_for_output("Ready");
        let api = cluster.get_api(0);
        assert_eq!(api.get_rows("counts", 2), [(0, 2), (1, 2), (2, 1)]);
        // Epoch 1 of that backup belongs to a former binary.
        if name != "upgraded" {
            assert_eq!(api.get_rows("counts", 1), [(0, 1), (1, 1), (2, 1)]);
        }

        // This compares the stored identities with the new operators.
        restart_with_other_build(&mut cluster, "--accept-build BUILD");
        let epoch = api.send_epoch([json!([9, 1])]);
        let mut expected_rows = vec![(0, 2), (1, 2), (2, 1), (7, 1), (8, 1), (9, 1)];
        expected_rows.retain(|row| row.0 != 7 || name != "within-limit");
        assert_eq!(api.get_rows("counts", epoch), expected_rows);
    }
}

#[test]
fn backup_with_results_beyond_the_iteration_limit_continues_after_an_upgrade() {
    let mut cluster = spawn_restore_of_release_0_2("beyond-limit");
    (cluster.up).wait_for_output("the recomputed summary of epoch 2 differs from the stored one");
    let api = cluster.get_api(0);
    assert_eq!(api.get("/v1/epochs/2/results/counts").status, 503);

    restart_with_other_build(&mut cluster, "--upgrade --yes");
    let epoch = api.send_epoch([json!([0, 0])]);
    let expected_rows = [(0, 2), (1, 1), (2, 1), (7, 1), (8, 1), (9, 1)];
    assert_eq!(api.get_rows("counts", epoch), expected_rows);
    let digest = &api.wait_for_summary(2)["results"]["counts"]["digest"];
    assert_eq!(digest, "c442a34ebccc3c3b");
}
