//! Clusters with worker groups and two copies of each worker.

use serde_json::json;

use crate::history::{collect_answers, complete_busy_epoch, start_cluster};
use crate::scenarios::assert_scenarios_survive_failures;
use crate::subscriptions::assert_provisional_events_precede_completion;
use crate::support::*;

const GROUP_OPTIONS: &str = "--group base=3 --group rank=2x2 --group communities=1 --copies 2";

#[test]
fn queries_give_the_same_answers_after_a_restart_and_a_rebuild() {
    let mut cluster = start_cluster(GROUP_OPTIONS);
    let api = cluster.get_api(0);
    (1..=4).for_each(|epoch| complete_busy_epoch(&api, epoch));
    cluster.run_client(0, "verify --epoch 0,1,2,3,4");
    let collect_all = |api: &Api| [0, 4].map(|epoch| collect_answers(api, epoch));
    let expected = collect_all(&api);

    cluster.stop();
    cluster.restart();
    assert_eq!(collect_all(&cluster.get_api(1)), expected);
    api.complete_epochs(EXPIRY_EPOCH_COUNT);
    assert_eq!(collect_all(&cluster.get_api(2)), expected);
}

#[test]
fn node_killed_during_each_scenario_changes_no_digest() {
    assert_scenarios_survive_failures(GROUP_OPTIONS);
}

#[test]
fn provisional_events_are_labeled_and_precede_completion() {
    assert_provisional_events_precede_completion(GROUP_OPTIONS);
}

#[test]
fn groups_are_reported_and_cannot_change_at_a_restart() {
    let mut cluster = start_cluster(&format!("{GROUP_OPTIONS} --partitions 5"));
    cluster.up.wait_for_output("nodes 3, workers 8, copies 2");
    let status = cluster.get_api(0).get("/v1/status").expect_json();
    assert_eq!(
        [&status["worker_count"], &status["partition_count"]],
        [8, 5]
    );
    assert_eq!(
        status["worker_groups"][2],
        json!({"name": "rank-1", "first_worker": 5, "worker_count": 2, "copy_count": 2})
    );
    let output = cluster.run_client(0, "status");
    let is_expected = |line: &str| line.split_whitespace().take(3).eq(["rank-1", "5-6", "2"]);
    assert!(output.lines().any(is_expected), "{output}");
    let mut series = (cluster.list_apis(3).into_iter())
        .flat_map(|api| api.get_metric("gyre_worker_retired_epochs_total"));
    assert!(series.any(|(labels, _)| labels == r#"{group="communities",worker="7"}"#));

    cluster.stop();
    for (options, expected_text) in [
        ("--copies 1", "created with --copies 2; omit the option"),
        ("--partitions 3", "created with --partitions 5; omit"),
        ("--group rank=2", "created with --group rank=2x2; omit"),
        ("--group base=2x2", "created with --group base=3; omit"),
    ] {
        let error = run_gyre(cluster.path(), &format!("up --data-dir data {options}")).unwrap_err();
        assert!(error.contains(expected_text), "{error}");
    }
}

#[test]
fn layout_that_cannot_run_is_refused() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    std::fs::write(directory.path().join("hosts"), ports.get_address(0)).unwrap();
    for command in [
        "init --hosts hosts",
        &format!("up --port {}", ports.first_port),
    ] {
        for (group, expected_text) in [
            (
                "communities=2x2",
                "cannot have more than one worker per group",
            ),
            ("communities=2x1", "cannot have more than one group"),
            ("rank=3", "width 3 exceeds"),
            ("trending=1", "the job has only the regions"),
        ] {
            let arguments = format!("{command} --group base=2 --group {group}");
            let error = run_gyre(directory.path(), &arguments).unwrap_err();
            assert!(
                error.contains("--group") && error.contains(expected_text),
                "{error}"
            );
        }
    }
}
