//! Parameters with a field that their serialized form, and so the job's identity, omits.

use gyre_testing::{Cluster, Process};
use serde_json::json;

const LAST_PAGE: &str = env!("CARGO_BIN_EXE_last-page");

fn format_job_file(offset: u64) -> String {
    format!("epochs.interval_ms = 0\nparameters.secret.offset = {offset}")
}

fn get_page(cluster: &Cluster) -> u64 {
    let api = cluster.get_api(0);
    api.send_epoch([json!(["ada", "laptop", 1])]);
    let rows: Vec<(String, u64)> = api.get_rows("last_page", api.complete_epochs(1));
    rows[0].1
}

#[test]
fn deployment_changes_a_field_that_is_not_serialized() {
    let cluster = Cluster::start_program(LAST_PAGE, 1, &format_job_file(10));
    assert_eq!(get_page(&cluster), 11);
    std::fs::write(cluster.path().join("new.toml"), format_job_file(20)).unwrap();
    cluster.run_client(0, "deploy --job new.toml");
    assert_eq!(get_page(&cluster), 21);
}

#[test]
fn restart_refuses_another_value_of_a_field_that_is_not_serialized() {
    let mut cluster = Cluster::start_program(LAST_PAGE, 1, &format_job_file(10));
    assert_eq!(get_page(&cluster), 11);
    cluster.stop();
    std::fs::write(cluster.path().join("new.toml"), format_job_file(20)).unwrap();
    let arguments = "node --data-dir data/node-0 --job new.toml";
    let mut node = Process::spawn_program(LAST_PAGE.as_ref(), cluster.path(), arguments);
    node.wait_for_output("parameters.secret differs");
    drop(node);
    cluster.restart();
    assert_eq!(get_page(&cluster), 11);
}
