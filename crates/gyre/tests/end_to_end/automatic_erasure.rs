//! The erasure that the cluster starts by itself.

use std::collections::BTreeSet;

use reqwest::Method;
use serde_json::{Value, json};

use crate::deletions::{
    DELETED_ACCOUNT, DELETED_TOPIC, KEPT_ACCOUNT, KEPT_TOPIC, commit_snapshot, find_stored_account,
    start_cluster_with_interval,
};
use crate::support::*;

const OPTIONS: &str = "--set erasure_interval=2s";

fn get_status(api: &Api) -> Value {
    api.get_with_retries("/v1/status").expect_json()
}

/// Posts a message of the account, deletes the account, and returns the epoch of the deletion.
fn delete_account(cluster: &Cluster) -> u64 {
    let api = cluster.get_api(0);
    let message = json!({"type": "message", "source": DELETED_ACCOUNT, "topics": [DELETED_TOPIC]});
    api.send_epoch([message]);
    api.send_epoch([json!({"type": "delete_account", "source": DELETED_ACCOUNT})])
}

fn is_erased(api: &Api, deletion_epoch: u64) -> bool {
    let retention = api.get_with_retries("/v1/pins").expect_json();
    retention["first_log_epoch"].as_u64() > Some(deletion_epoch)
        && retention["first_unerased_epoch"].is_null()
}

/// Checks the files of the stopped `cluster`, and its results after a restart.
#[track_caller]
fn assert_only_deleted_account_is_erased(cluster: &mut Cluster) {
    let entries = find_stored_account(cluster.path(), DELETED_ACCOUNT, DELETED_TOPIC);
    assert_eq!(entries, BTreeSet::new());
    assert!(find_stored_account(cluster.path(), KEPT_ACCOUNT, KEPT_TOPIC).contains("log"));
    cluster.restart();
    let api = cluster.get_api(1);
    let epoch = api.send_epoch([json!({"type": "follow", "source": 1, "target": 2})]);
    let summary = api.wait_for_summary(epoch);
    assert_eq!(summary["edge_count"], 61);
}

#[test]
fn max_age_erases_a_deleted_account() {
    let mut cluster = start_cluster_with_interval(10, OPTIONS);
    let api = cluster.get_api(0);
    cluster.run_client(0, "settings set retention.max_age 4s");
    let wait_for_snapshot = |epoch| {
        wait_until("a snapshot", || {
            api.get_with_retries("/v1/pins").expect_json()["first_log_epoch"].as_u64() > Some(epoch)
        })
    };
    wait_for_snapshot(0);
    let epoch = delete_account(&cluster);
    wait_until("the pruned deletion", || {
        api.get_with_retries("/v1/pins").expect_json()["first_unerased_epoch"] == epoch
    });
    wait_until("the erasure", || is_erased(&api, epoch));
    assert!(get_status(&api)["deployment"].is_null());
    cluster.run_client(0, "settings unset retention.max_age");
    cluster.stop();
    assert_only_deleted_account_is_erased(&mut cluster);
}

#[test]
fn erasure_outlasts_the_failure_of_the_metadata_leader_and_the_pruner() {
    let mut cluster = start_cluster_with_interval(10, OPTIONS);
    let epoch = delete_account(&cluster);
    cluster.get_api(0).wait_for_summary(epoch + 131);
    let path = format!("/v1/prune?before_epoch={}", epoch + 131);
    (cluster.get_api(0).send_with_retries(Method::POST, &path)).expect_json();
    // The attempt has started by then, and the workers still know the account.
    cluster.get_api(0).wait_for_summary(epoch + 700);
    let leader = wait_for("the metadata leader", || {
        (0..3).find(|&index| cluster.get_api(index).get_metric("gyre_metadata_leader")[0].1 == 1)
    });
    // The first live metadata replica is the pruner.
    let restart_node = |index: usize| {
        let api = cluster.get_api((index + 1) % 3);
        cluster.kill_node(index);
        wait_until("the failure", || {
            get_status(&api)["nodes"][index]["state"] == "down"
        });
        let process = cluster.spawn_node(index, OPTIONS);
        api.wait_until_healthy(3);
        process
    };
    let mut processes = Vec::from_iter(
        BTreeSet::from([leader, 0])
            .into_iter()
            .rev()
            .map(restart_node),
    );
    wait_until("the erasure", || is_erased(&cluster.get_api(1), epoch));
    for process in &mut processes {
        process.stop(libc::SIGKILL);
    }
    cluster.stop();
    assert_only_deleted_account_is_erased(&mut cluster);
}

#[test]
fn erasure_is_overdue_until_an_earlier_snapshot_is_pruned() {
    let mut cluster = start_cluster_with_interval(0, OPTIONS);
    let api = cluster.get_api(0);
    let early_epoch = api.complete_epochs(5);
    let epoch = delete_account(&cluster);
    let late_epoch = api.complete_epochs(140);
    commit_snapshot(&cluster, early_epoch);
    let prune_epochs = |before_epoch: u64| {
        let path = format!("/v1/prune?before_epoch={before_epoch}");
        api.send_with_retries(Method::POST, &path).expect_json();
    };
    // That input is not worth a snapshot, so only the scan finds the deletion.
    prune_epochs(late_epoch);
    let retry_epoch = wait_for("erasure_issue", || {
        api.complete_epochs(10);
        let status = get_status(&cluster.get_api(2));
        let prefix = "the log holds an earlier snapshot; prune and unpin the epochs before ";
        status["erasure_issue"]
            .as_str()?
            .strip_prefix(prefix)?
            .parse()
            .ok()
    });
    wait_until("the metric", || {
        cluster.sum_metric(3, "gyre_erasure_overdue") == 3
    });
    let output = cluster.run_client(2, "status");
    assert!(
        output.contains("The erasure of deleted accounts is overdue: the log"),
        "{output}"
    );

    api.complete_epochs(5);
    prune_epochs(retry_epoch);
    wait_until("the erasure", || {
        api.complete_epochs(10);
        is_erased(&api, epoch)
    });
    wait_until("the metric", || {
        cluster.sum_metric(3, "gyre_erasure_overdue") == 0
    });
    cluster.stop();
    assert_only_deleted_account_is_erased(&mut cluster);
}
