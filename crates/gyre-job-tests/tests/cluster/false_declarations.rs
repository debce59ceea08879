//! Deployments of a job whose results depend on more than its `enable_snapshots` declares.

use gyre_testing::Cluster;
use serde_json::json;

use crate::identity::copy_as_other_build;
use crate::pruned_input::delete_input;
use crate::snapshot_rules::{LAST_PAGE, complete_epoch, deploy_job, list_pages};
use crate::upgrades::{get_deployments, restart_cluster};

const COUNTING_JOB: &str = "parameters.has_visit_counts = true";
const CHANGED_JOB: &str = "parameters = { has_visit_counts = true, offset = 10 }";

fn send_visits(cluster: &Cluster, visit_count: usize) {
    (cluster.get_api(0)).send_epoch(vec![json!(["user", "tablet", 1]); visit_count]);
}

/// Returns a cluster with three visits, whose log is so long that a deployment writes a snapshot.
fn start_cluster_with_long_log(job_file: &str) -> Cluster {
    let cluster = Cluster::start_program(
        LAST_PAGE,
        1,
        &format!("epochs.interval_ms = 20\n{job_file}"),
    );
    send_visits(&cluster, 3);
    (cluster.get_api(0)).wait_for_summary(complete_epoch(&cluster) + 120);
    cluster
}

fn assert_visits_are_counted(cluster: &Cluster) {
    let rows = (cluster.get_api(0)).get_rows("frequent_visitors", complete_epoch(cluster));
    assert_eq!(rows, [("user".to_owned(), 3)]);
}

#[test]
fn change_of_an_unrelated_parameter_keeps_a_total_over_all_time() {
    let cluster = start_cluster_with_long_log(COUNTING_JOB);
    deploy_job(&cluster, CHANGED_JOB, "").unwrap();
    assert_eq!(list_pages(&cluster), [11]);
    assert_visits_are_counted(&cluster);
}

#[test]
fn upgrade_that_adds_a_total_over_all_time_counts_all_input() {
    let mut cluster = start_cluster_with_long_log("");
    let program = copy_as_other_build(cluster.path(), LAST_PAGE, "next-build");
    let job_file = format!("epochs.interval_ms = 20\n{COUNTING_JOB}");
    std::fs::write(cluster.path().join("new.toml"), job_file).unwrap();
    restart_cluster(
        &mut cluster,
        program.to_str().unwrap(),
        "--upgrade --yes --job new.toml",
    );
    assert_visits_are_counted(&cluster);
}

#[test]
fn deployment_with_a_true_declaration_starts_from_a_snapshot() {
    let cluster = start_cluster_with_long_log("");
    for window_epochs in [10, 1] {
        let job_file =
            format!("parameters = {{ min_window_epochs = {window_epochs}, offset = 10 }}");
        deploy_job(&cluster, &job_file, "").unwrap();
        let latest = &get_deployments(&cluster.get_api(0))["latest"];
        assert!(latest["snapshot_epoch"].as_u64() >= Some(100), "{latest}");
        assert_eq!(list_pages(&cluster), [11]);
    }
}

#[test]
fn deployment_is_aborted_if_pruned_input_has_come_to_matter() {
    let job_file = format!("epochs.interval_ms = 0\n{COUNTING_JOB}");
    let cluster = Cluster::start_program(LAST_PAGE, 1, &job_file);
    // Neither two visits nor the one in the snapshot give a row, so the snapshot is committed.
    send_visits(&cluster, 2);
    cluster.get_api(0).complete_epochs(3);
    delete_input(&cluster, 3);
    send_visits(&cluster, 1);
    assert_visits_are_counted(&cluster);
    let error = deploy_job(&cluster, CHANGED_JOB, "--accept-snapshot").unwrap_err();
    assert!(
        error.contains("more than enable_snapshots declares"),
        "{error}"
    );
    assert_visits_are_counted(&cluster);
}
