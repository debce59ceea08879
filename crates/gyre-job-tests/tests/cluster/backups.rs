//! Backups of a user's job.

use gyre_testing::{Cluster, MANUAL_SEAL_JOB};

use crate::failures::wait_for_block;
use crate::{FAULTY_JOB, set_value};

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
