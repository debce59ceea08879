//! The `units_per_seed` of workers that start from a snapshot.

use std::time::Duration;

use gyre_testing::{Cluster, EXPIRY_EPOCH_COUNT, Process, run_program, wait_until};
use serde_json::{Value, json};

use crate::identity::copy_as_other_build;

const RANK_GAINS: &str = env!("CARGO_BIN_EXE_rank-gains");
const JOB: &str = "epochs.interval_ms = 0\nrank.iterations = 3\ntrending.window_epochs = 20\n";

fn add_seed(source: u64) -> Value {
    json!({"type": "add_seed", "source": source})
}

/// Asserts that an epoch that changes `units_per_seed` has the same gains after its rebuild.
fn assert_rescale_is_rebuilt(is_window_pruned: bool) {
    let cluster = Cluster::start_program(RANK_GAINS, 1, JOB);
    let api = cluster.get_api(0);
    api.send_epoch([add_seed(1)]);
    api.complete_epochs(40);
    let epoch = api.send_epoch([3, 4, 5].map(add_seed));
    api.wait_for_summary(epoch);
    let path = format!("/v1/epochs/{epoch}/results/gains/1");
    let expected_reply = api.get_with_retries(&path).expect_json();
    assert_eq!(expected_reply["values"], json!([-3 << 20]));
    api.complete_epochs(EXPIRY_EPOCH_COUNT);
    if is_window_pruned {
        let path = format!("/v1/prune?before_epoch={epoch}");
        api.send_with_retries("POST".parse().unwrap(), &path)
            .expect_json();
    }
    let reply = api.get_after_rebuild(&path);
    assert_ne!(reply.status, 500, "the rebuild has failed");
    assert_eq!(reply.expect_json(), expected_reply);
}

#[test]
fn window_of_ranks_is_rebuilt_across_a_rescale() {
    assert_rescale_is_rebuilt(false);
}

#[test]
fn pruned_window_of_ranks_is_rebuilt_across_a_rescale() {
    assert_rescale_is_rebuilt(true);
}

/// Changes `units_per_seed`, restores it, and prunes both epochs. Returns the first of them.
fn prune_two_rescales(cluster: &Cluster) -> u64 {
    let api = cluster.get_api(0);
    api.send_epoch([add_seed(1)]);
    api.complete_epochs(28);
    let rescale_epoch = api.send_epoch([3, 4, 5].map(add_seed));
    api.send_epoch([3, 4, 5].map(|source| json!({"type": "remove_seed", "source": source})));
    api.complete_epochs(8);
    cluster.run_client(0, &format!("prune --before-epoch {}", rescale_epoch + 6));
    rescale_epoch
}

/// Seals the parts of the snapshot that `gyre prune` has written, and waits for its commit.
fn commit_snapshot(cluster: &Cluster) {
    let api = cluster.get_api(0);
    api.complete_epoch();
    wait_until("a snapshot", || {
        api.get_with_retries("/v1/pins").expect_json()["first_log_epoch"] != 0
    });
}

#[test]
fn layout_change_is_exact_after_pruned_rescales_that_restore_the_units() {
    let cluster = Cluster::start_program(RANK_GAINS, 1, JOB);
    let api = cluster.get_api(0);
    let rescale_epoch = prune_two_rescales(&cluster);
    commit_snapshot(&cluster);

    cluster.run_client(0, "deploy --group base=4");
    api.complete_epochs(12);
    let path = format!("/v1/epochs/{}/results/gains/1", rescale_epoch + 20);
    let reply = api.get_after_rebuild(&path).expect_json();
    assert_eq!(reply["values"], json!([3 << 20]));
}

/// An erasure of the built-in job deletes the summaries of all pruned epochs, as release 0.2.0 did for any job.
#[test]
fn window_with_rescales_before_the_first_summary_is_refused() {
    let cluster = Cluster::start_program(RANK_GAINS, 1, JOB);
    let api = cluster.get_api(0);
    api.complete_epoch();
    let status = api.get_with_retries("/v1/status").expect_json();
    let build = status["nodes"][0]["job_build"].as_str().unwrap();
    cluster.run_client(0, "deploy --upgrade built-in --yes");
    let rescale_epoch = prune_two_rescales(&cluster);
    commit_snapshot(&cluster);
    let path = format!("/v1/prune/erasure?before_epoch={}", rescale_epoch + 6);
    (api.send_with_retries("POST".parse().unwrap(), &path)).expect_json();

    let arguments = format!(
        "deploy --upgrade {build} --yes --accept-snapshot --url {}",
        api.url
    );
    let upgrade_job = || run_program(RANK_GAINS.as_ref(), cluster.path(), &arguments);
    let error = upgrade_job().unwrap_err();
    let expected_error = format!(
        "units_per_seed may have changed in epoch {} ",
        rescale_epoch + 1
    );
    assert!(error.contains(&expected_error), "{error}");

    api.complete_epochs(12);
    upgrade_job().unwrap();
    let epoch = api.send_epoch([3, 4, 5].map(add_seed));
    api.wait_for_summary(epoch);
    let reply = api.get_with_retries(&format!("/v1/epochs/{epoch}/results/gains/1"));
    assert_eq!(reply.expect_json()["values"], json!([-3 << 20]));
}

#[test]
fn pruned_summaries_are_kept_only_for_the_window_of_a_job_with_snapshots() {
    for (has_snapshots, window_epochs) in [(true, 20), (false, 0)] {
        let job = format!("{JOB}parameters.has_snapshots = {has_snapshots}\n");
        let cluster = Cluster::start_program(RANK_GAINS, 1, &job);
        let api = cluster.get_api(0);
        let oldest_epoch = prune_two_rescales(&cluster) + 6;
        wait_until("the deletion of summaries", || {
            let reply = api.get_with_retries("/v1/backup/history?epoch=0");
            reply.expect_json()["history"]["first_summary_epoch"] == oldest_epoch - window_epochs
        });
        let path = format!("/v1/epochs/{}", oldest_epoch - 1);
        assert_eq!(api.get_with_retries(&path).status, 410);
    }
}

#[test]
fn summaries_of_a_window_are_kept_while_no_node_has_its_binary() {
    let mut cluster = Cluster::start_program(RANK_GAINS, 1, JOB);
    let api = cluster.get_api(0);
    let rescale_epoch = prune_two_rescales(&cluster);
    commit_snapshot(&cluster);
    cluster.stop();

    let program = copy_as_other_build(cluster.path(), RANK_GAINS, "other-build");
    let arguments = "node --data-dir data/node-0 --upgrade";
    cluster.up = Process::spawn_program(&program, cluster.path(), arguments);
    api.wait_until_ready();
    // The pruner makes an attempt every 500 ms.
    std::thread::sleep(Duration::from_secs(5));
    let arguments = format!("deploy --upgrade --yes --url {}", api.url);
    run_program(&program, cluster.path(), &arguments).unwrap();
    api.complete_epochs(12);
    let path = format!("/v1/epochs/{}/results/gains/1", rescale_epoch + 20);
    let reply = api.get_after_rebuild(&path).expect_json();
    assert_eq!(reply["values"], json!([3 << 20]));
}

#[test]
fn job_with_snapshots_never_adopts_the_units_of_a_version_that_pinned_them() {
    let unpinned_job = format!("{JOB}parameters.has_snapshots = false\n");
    let pinned_job = format!("{unpinned_job}rank.units_per_seed = 5000000");
    let cluster = Cluster::start_program(RANK_GAINS, 1, &pinned_job);
    let api = cluster.get_api(0);
    api.wait_for_summary(api.send_epoch([add_seed(1)]));
    std::fs::write(cluster.path().join("new.toml"), unpinned_job).unwrap();
    cluster.run_client(0, "deploy --job new.toml");
    let arguments = format!(
        "deploy --upgrade built-in --yes --job new.toml --url {}",
        api.url
    );
    std::fs::write(cluster.path().join("new.toml"), JOB).unwrap();
    let upgrade_job = || run_program(RANK_GAINS.as_ref(), cluster.path(), &arguments);
    let error = upgrade_job().unwrap_err();
    assert!(error.contains("deploy once epoch 2 is complete"), "{error}");

    api.complete_epoch();
    upgrade_job().unwrap();
    let epoch = api.send_epoch([json!({"type": "follow", "source": 1, "target": 2})]);
    assert_eq!(api.wait_for_summary(epoch)["units_per_seed"], 1 << 22);
    cluster.run_client(0, &format!("verify --epoch {epoch}"));
}

/// Asserts that `gyre deploy` with `options` changes a job whose pruned window holds no ranks, and
/// that the results are exact although `units_per_seed` has changed in that window.
fn assert_pruned_window_is_deployed(options: &str) {
    let job = format!("{JOB}parameters.has_rank_window = false\n");
    let cluster = Cluster::start_program(RANK_GAINS, 1, &job);
    let api = cluster.get_api(0);
    api.send_epoch([add_seed(1)]);
    api.complete_epochs(25);
    api.send_epoch([json!({"type": "follow", "source": 1, "target": 2})]);
    let epoch = api.send_epoch([3, 4, 5].map(add_seed));
    api.wait_for_summary(epoch);
    let path = format!("/v1/prune?before_epoch={epoch}");
    api.send_with_retries("POST".parse().unwrap(), &path)
        .expect_json();

    std::fs::write(cluster.path().join("new.toml"), job + "trending.top_k = 2").unwrap();
    let arguments = format!("deploy --job new.toml --url {} {options}", api.url);
    run_program(RANK_GAINS.as_ref(), cluster.path(), arguments.trim_end()).unwrap();
    let epoch = api.send_epoch([add_seed(1)]);
    api.wait_for_summary(epoch);
    let reply = api.get_with_retries(&format!("/v1/epochs/{epoch}/results/gains/1"));
    assert_eq!(reply.expect_json()["values"], json!([1 << 20]));
}

#[test]
fn pruned_window_without_ranks_is_deployed_with_accept_snapshot() {
    assert_pruned_window_is_deployed("--accept-snapshot");
}

#[test]
fn pruned_window_without_ranks_is_deployed_by_default() {
    assert_pruned_window_is_deployed("");
}

#[test]
fn window_of_ranks_is_rebuilt_across_a_switch_of_the_scale() {
    let format_job = |scale| format!("{}rank.scale = '{scale}'", JOB.replace("ms = 0", "ms = 20"));
    let cluster = Cluster::start_program(RANK_GAINS, 1, &format_job("stepwise"));
    let api = cluster.get_api(0);
    api.send_events("/v1/events", [add_seed(1)]);
    api.wait_for_summary(40);
    let (directory, arguments) = (
        cluster.path(),
        format!("deploy --job next.toml --url {}", api.url),
    );
    let deploy_scale = |scale| {
        std::fs::write(directory.join("next.toml"), format_job(scale)).unwrap();
        run_program(RANK_GAINS.as_ref(), directory, &arguments)
    };
    let get_deployments = || api.get_with_retries("/v1/deployments").expect_json();
    let receipt = std::thread::scope(|scope| {
        scope.spawn(|| deploy_scale("proportional").unwrap());
        wait_until("a deployment", || !get_deployments()["latest"].is_null());
        // It is repeated until the refusal ends.
        api.send_events("/v1/events", [3, 4, 5].map(add_seed))
    });
    let rescale_epoch = receipt["epoch"].as_u64().unwrap();
    assert!(Some(rescale_epoch) >= get_deployments()["job_epochs"][1].as_u64());
    api.wait_for_summary(rescale_epoch + EXPIRY_EPOCH_COUNT);
    let reply = api.get_after_rebuild(&format!("/v1/epochs/{rescale_epoch}/results/gains/1"));
    assert_eq!(reply.expect_json()["values"], json!([-3 << 20]));
    let error = deploy_scale("stepwise").unwrap_err();
    assert!(error.contains("cannot switch rank.scale"), "{error}");
}
