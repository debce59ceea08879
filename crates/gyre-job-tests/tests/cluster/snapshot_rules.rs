//! Pruning in a job whose parameter selects the function of `enable_snapshots`.

use gyre_testing::{Cluster, MANUAL_SEAL_JOB, Process, run_program, wait_for};
use serde_json::json;

use crate::identity::copy_as_other_build;
use crate::pruned_input::delete_input;

pub const LAST_PAGE: &str = env!("CARGO_BIN_EXE_last-page");
const USER_COUNT: usize = 32;

/// Returns a cluster in which each user has visited page 1, and in a later epoch page 2 with another device.
fn start_cluster(is_per_device: bool) -> Cluster {
    let job = format!("epochs.interval_ms = 0\nparameters.is_per_device = {is_per_device}");
    let cluster = Cluster::start_program(LAST_PAGE, 1, &job);
    let api = cluster.get_api(0);
    for (device, page) in [("tablet", 1), ("laptop", 2)] {
        api.send_epoch((0..USER_COUNT).map(|user| json!([user.to_string(), device, page])));
    }
    api.complete_epochs(2);
    cluster
}

pub fn deploy_job(cluster: &Cluster, job_file: &str, options: &str) -> Result<String, String> {
    std::fs::write(cluster.path().join("new.toml"), job_file).unwrap();
    let url = cluster.get_api(0).url;
    let arguments = format!("deploy --job new.toml --url {url} {options}");
    run_program(LAST_PAGE.as_ref(), cluster.path(), arguments.trim_end())
}

pub fn complete_epoch(cluster: &Cluster) -> u64 {
    let summary = cluster.get_api(0).complete_epoch();
    summary["epoch"].as_u64().unwrap()
}

/// Returns the pages of all rows in a new epoch.
pub fn list_pages(cluster: &Cluster) -> Vec<u64> {
    let rows: Vec<(String, u64)> =
        (cluster.get_api(0)).get_rows("last_page", complete_epoch(cluster));
    rows.into_iter().map(|(_, page)| page).collect()
}

#[test]
fn deployment_refuses_an_overflowing_parameter_that_was_unset() {
    let cluster = Cluster::start_program(LAST_PAGE, 1, MANUAL_SEAL_JOB);
    let error = deploy_job(&cluster, "parameters.unused_limit = 1e39", "").unwrap_err();
    assert!(error.contains("exceeds the range of f32"), "{error}");
}

#[test]
fn parameter_changes_over_pruned_input_only_if_the_snapshot_is_accepted() {
    let cluster = start_cluster(false);
    delete_input(&cluster, 3);
    // The function of `enable_snapshots` has the same address for each `offset`, and could still read
    // that parameter from a global variable.
    for job_file in ["parameters.is_per_device = true", "parameters.offset = 10"] {
        let error = deploy_job(&cluster, job_file, "").unwrap_err();
        assert!(error.contains("input before epoch 3 is pruned"), "{error}");
    }
    deploy_job(&cluster, "parameters.offset = 10", "--accept-snapshot").unwrap();
    assert_eq!(list_pages(&cluster), [12; USER_COUNT]);
}

#[test]
fn input_stays_while_an_epoch_of_another_classifier_is_retained() {
    let cluster = start_cluster(false);
    deploy_job(&cluster, "parameters.is_per_device = true", "").unwrap();
    assert_eq!(list_pages(&cluster).len(), 2 * USER_COUNT);
    deploy_job(&cluster, "", "").unwrap();
    let epoch = complete_epoch(&cluster);
    for job_file in ["parameters.offset = 10", ""] {
        deploy_job(&cluster, job_file, "").unwrap();
    }
    cluster.run_client(0, "prune --before-epoch 3");
    let api = cluster.get_api(0);
    let progress = wait_for("an idle pruner", || {
        api.complete_epoch();
        let progress = api.get_with_retries("/v1/prune").expect_json();
        (progress["snapshot"] == "idle").then_some(progress)
    });
    assert_eq!(progress["first_log_epoch"], 0, "{progress}");
    // The two remaining versions with epochs have the same parameters.
    delete_input(&cluster, epoch);
}

/// The last page of a user depends on the order of that user's devices, which the snapshot has lost.
fn assert_merged_keys_are_refused(cluster: &Cluster) {
    let error = deploy_job(cluster, "", "--accept-snapshot").unwrap_err();
    assert!(error.contains("several events for one key"), "{error}");
    assert_eq!(list_pages(cluster).len(), 2 * USER_COUNT);
}

#[test]
fn accepted_snapshot_is_refused_if_the_new_job_merges_its_keys() {
    let cluster = start_cluster(true);
    delete_input(&cluster, 3);
    assert_merged_keys_are_refused(&cluster);
}

/// With a timer and a long log, the new job compacts the snapshot before its candidate starts.
#[test]
fn snapshot_of_a_deployment_does_not_merge_the_keys_of_an_accepted_one() {
    let cluster = start_cluster(true);
    delete_input(&cluster, 3);
    cluster.get_api(0).complete_epochs(200);
    cluster.run_client(0, "settings set epochs.interval_ms 200");
    assert_merged_keys_are_refused(&cluster);
    deploy_job(
        &cluster,
        "parameters = { is_per_device = true, offset = 1 }",
        "--accept-snapshot",
    )
    .unwrap();
}

#[test]
fn accepted_snapshot_is_deployed_if_its_keys_stay_distinct() {
    let cluster = Cluster::start_program(LAST_PAGE, 1, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    api.send_epoch((0..USER_COUNT).map(|user| json!([user.to_string(), "tablet", 1])));
    api.complete_epochs(3);
    delete_input(&cluster, 3);
    deploy_job(
        &cluster,
        "parameters.is_per_device = true",
        "--accept-snapshot",
    )
    .unwrap();
    assert_eq!(list_pages(&cluster), [1; USER_COUNT]);
}

/// An assumption of the manual: this snapshot equals that of users who have never had a tablet.
#[test]
#[should_panic(expected = "the snapshot has dropped the earlier devices")]
fn accepted_snapshot_is_refused_if_the_new_job_needs_a_dropped_event() {
    let cluster = start_cluster(false);
    delete_input(&cluster, 3);
    let result = deploy_job(
        &cluster,
        "parameters.is_per_device = true",
        "--accept-snapshot",
    );
    assert!(
        result.is_err() || list_pages(&cluster).len() == 2 * USER_COUNT,
        "the snapshot has dropped the earlier devices"
    );
}

#[test]
fn pruning_uses_the_window_of_a_build_that_is_accepted_after_a_deployment() {
    // The first build has no snapshots, or declares too short a window.
    for first_window in ["WINDOW_EPOCHS=0", "WINDOW_EPOCHS=1"] {
        let mut cluster =
            Cluster::start_program_with_options(LAST_PAGE, 1, MANUAL_SEAL_JOB, first_window);
        let api = cluster.get_api(0);
        api.wait_for_summary(api.send_epoch([json!(["user", "tablet", 2])]));
        deploy_job(&cluster, "parameters.offset = 10", "").unwrap();
        cluster.stop();

        let program = copy_as_other_build(cluster.path(), LAST_PAGE, "other-build");
        let arguments = (cluster.up_arguments).replace(first_window, "WINDOW_EPOCHS=3");
        let error = run_program(&program, cluster.path(), &arguments).unwrap_err();
        let option = error.split('`').find(|it| it.starts_with("--accept-build"));
        let arguments = format!("{arguments} {}", option.unwrap());
        cluster.up = Process::spawn_program(&program, cluster.path(), &arguments);
        cluster.up.wait_for_output("Ready");
        api.complete_epochs(10);
        cluster.run_client(0, "prune --before-epoch 10");
        let progress = wait_for("an idle pruner", || {
            api.complete_epoch();
            let progress = api.get_with_retries("/v1/prune").expect_json();
            assert_ne!(progress["snapshot"], "failed", "{progress}");
            (progress["snapshot"] == "idle").then_some(progress)
        });
        assert_eq!(progress["first_log_epoch"], 8, "{first_window}: {progress}");
        deploy_job(&cluster, "parameters.offset = 20", "--accept-snapshot").unwrap();
        assert_eq!(list_pages(&cluster), [22]);
    }
}

#[test]
fn pruning_uses_the_window_of_the_build_that_has_restored_a_backup() {
    for first_window in ["WINDOW_EPOCHS=0", "WINDOW_EPOCHS=1"] {
        let mut cluster =
            Cluster::start_program_with_options(LAST_PAGE, 1, MANUAL_SEAL_JOB, first_window);
        let api = cluster.get_api(0);
        api.wait_for_summary(api.send_epoch([json!(["user", "tablet", 2])]));
        deploy_job(&cluster, "parameters.offset = 10", "").unwrap();
        api.complete_epoch();
        cluster.run_client(0, "backup copy");

        cluster.stop();
        std::fs::remove_dir_all(cluster.path().join("data")).unwrap();
        cluster.up_arguments = (cluster.up_arguments)
            .replace(first_window, "WINDOW_EPOCHS=3")
            .replace("--job job.toml", "--restore copy");
        cluster.restart();
        api.complete_epochs(10);
        cluster.run_client(0, "prune --before-epoch 10");
        let progress = wait_for("an idle pruner", || {
            api.complete_epoch();
            let progress = api.get_with_retries("/v1/prune").expect_json();
            assert_ne!(progress["snapshot"], "failed", "{progress}");
            (progress["snapshot"] == "idle").then_some(progress)
        });
        assert_eq!(progress["first_log_epoch"], 8, "{first_window}: {progress}");
        assert_eq!(list_pages(&cluster), [12]);
    }
}

#[test]
fn rebuild_on_hosts_with_different_snapshot_rules_fails_with_the_cause() {
    let cluster = Cluster::start_program(LAST_PAGE, 3, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    api.wait_until_healthy(3);
    api.complete_epochs(20);
    let epoch = api.send_epoch([json!(["user", "tablet", 2])]);
    // The nodes have one build id, so the rebuild mixes the rules as it does for lack of memory.
    // It omits at most one node that has restarted.
    let _nodes = [1, 2].map(|index| {
        cluster.kill_node(index);
        let node = cluster.spawn_node(index, "WINDOW_EPOCHS=0");
        cluster.get_api(index).wait_until_ready();
        api.wait_until_healthy(3);
        node
    });
    api.complete_epochs(gyre_testing::EXPIRY_EPOCH_COUNT);
    let reply = api.get_after_rebuild(&format!("/v1/epochs/{epoch}/results/last_page"));
    let message = reply.expect_error(500, "internal");
    assert!(message.contains("differ in enable_snapshots"), "{message}");
}

#[test]
fn prune_returns_with_the_cause_while_no_epoch_completes() {
    let cluster = Cluster::start_program(LAST_PAGE, 1, "parameters.offset = 1");
    let api = cluster.get_api(0);
    let send_visit = |page: u64| {
        let receipt = api.send_events("/v1/events", [json!(["user", "tablet", page])]);
        receipt["epoch"].as_u64().unwrap()
    };
    let epoch = send_visit(1) + 1;
    api.wait_for_summary(epoch);
    // The addition of `offset` overflows, which stops the job.
    send_visit(u64::MAX);
    crate::failures::wait_for_block(&api, "operator_failed");
    let output = cluster.run_client(0, &format!("prune --before-epoch {epoch}"));
    assert!(output.contains("no epoch has completed"), "{output}");
}

#[test]
fn prune_succeeds_once_the_cause_of_a_failed_snapshot_has_gone() {
    let cluster = Cluster::start_program(LAST_PAGE, 3, "");
    let api = cluster.get_api(0);
    api.wait_until_healthy(3);
    let receipt = api.send_events("/v1/events", [json!(["user", "tablet", 2])]);
    let epoch = receipt["epoch"].as_u64().unwrap() + 1;
    api.wait_for_summary(epoch);
    // Node 0, which commits the snapshots, keeps running.
    let restart_nodes = |options| {
        [1, 2].map(|index| {
            cluster.kill_node(index);
            let node = cluster.spawn_node(index, options);
            cluster.get_api(index).wait_until_ready();
            api.wait_until_healthy(3);
            node
        })
    };
    let arguments = format!("prune --before-epoch {epoch} --url {}", api.url);
    let run_prune = || run_program(LAST_PAGE.as_ref(), cluster.path(), &arguments);

    let _nodes = restart_nodes("WINDOW_EPOCHS=0");
    for _ in 0..2 {
        let error = run_prune().unwrap_err();
        assert!(error.contains("the next attempt starts"), "{error}");
    }
    let _nodes = restart_nodes("WINDOW_EPOCHS=1");
    let output = run_prune().unwrap();
    assert!(
        output.contains(&format!("from epoch {epoch} on")),
        "{output}"
    );
}

#[test]
fn build_with_conflicting_declarations_is_not_accepted() {
    let mut cluster = start_cluster(false);
    cluster.stop();
    let program = copy_as_other_build(cluster.path(), LAST_PAGE, "other-build");
    let arguments = format!(
        "{} HAS_SECOND_DECLARATION=1",
        cluster.up_arguments.trim_end()
    );
    let error = run_program(&program, cluster.path(), &arguments).unwrap_err();
    let option = error.split('`').find(|it| it.starts_with("--accept-build"));
    let arguments = format!("{arguments} {}", option.unwrap());
    cluster.up = Process::spawn_program(&program, cluster.path(), &arguments);
    wait_for("the refusal", || {
        let output = cluster.up.get_output();
        assert!(!output.contains("Ready"), "{output}");
        output.contains("call it once").then_some(())
    });
}
