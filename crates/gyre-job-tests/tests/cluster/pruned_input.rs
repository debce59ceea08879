//! Pruning together with upgrades and with readers of the changes.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use gyre_testing::{
    Api, Cluster, EXPIRY_EPOCH_COUNT, MANUAL_SEAL_JOB, Process, run_program, wait_for, wait_until,
};
use serde_json::json;

use crate::identity::copy_as_other_build;
use crate::{MUTUAL_FOLLOWS, set_value};

const CORRECTED_JOB: &str = env!("CARGO_BIN_EXE_corrected-job");
const BUILT_IN_JOB: &str = env!("CARGO_BIN_EXE_built-in-job");
const SOCIAL_JOB: &str = "epochs.interval_ms = 0\nrank.iterations = 1\ntrending.window_epochs = 1";

/// Returns a cluster with some complete epochs, and a spare that runs another build.
fn start_two_builds() -> (Cluster, Process) {
    let cluster = Cluster::start_program(CORRECTED_JOB, 3, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    api.send_epoch([set_value("key", 7)]);
    api.complete_epochs(3);
    let program = copy_as_other_build(cluster.path(), CORRECTED_JOB, "next-build");
    let address = cluster.ports.get_address(0);
    let arguments = format!("node --data-dir data/node-3 --join {address} --spare --upgrade");
    let spare = Process::spawn_program(&program, cluster.path(), &arguments);
    wait_until("the build of the spare", || {
        api.get_with_retries("/v1/status").expect_json()["nodes"][3]["job_build"].is_string()
    });
    api.wait_until_healthy(4);
    (cluster, spare)
}

fn upgrade_job(cluster: &Cluster, options: &str) -> Result<String, String> {
    let arguments = format!(
        "deploy --upgrade {options} --url {}",
        cluster.get_api(0).url
    );
    run_program(
        &cluster.path().join("next-build"),
        cluster.path(),
        &arguments,
    )
}

#[test]
fn erasure_is_not_guaranteed_for_a_users_job() {
    let cluster = Cluster::start_program(MUTUAL_FOLLOWS, 3, "");
    let api = cluster.get_api(0);
    api.wait_for_summary(2);
    let arguments = format!("prune --before-epoch 2 --erase --url {}", api.url);
    let error = run_program(MUTUAL_FOLLOWS.as_ref(), cluster.path(), &arguments).unwrap_err();
    assert!(
        error.contains("not guaranteed for a job other than the built-in one"),
        "{error}"
    );
}

/// Prunes the epochs before `epoch`, and waits until their input is deleted.
pub fn delete_input(cluster: &Cluster, epoch: u64) {
    let api = cluster.get_api(0);
    cluster.run_client(0, &format!("prune --before-epoch {epoch}"));
    wait_until("a snapshot", || {
        api.complete_epoch();
        api.get_with_retries("/v1/pins").expect_json()["first_log_epoch"] == epoch
    });
}

#[test]
fn upgrade_over_pruned_input_is_refused_unless_the_snapshot_is_accepted() {
    let (cluster, _spare) = start_two_builds();
    delete_input(&cluster, 3);
    let error = upgrade_job(&cluster, "--yes").unwrap_err();
    assert!(error.contains("input before epoch 3 is pruned"), "{error}");
    upgrade_job(&cluster, "--yes --accept-snapshot").unwrap();
    let api = cluster.get_api(0);
    let rows = api.get_rows("values", api.send_epoch([set_value("other", None)]));
    assert_eq!(rows, [("key".to_owned(), "#7".to_owned())]);
}

#[test]
fn input_stays_while_an_epoch_of_a_running_former_binary_is_retained() {
    let (cluster, _spare) = start_two_builds();
    let api = cluster.get_api(0);
    cluster.run_client(0, "prune --before-epoch 2");
    upgrade_job(&cluster, "--yes").unwrap();
    let epoch = api.complete_epoch()["epoch"].as_u64().unwrap();
    cluster.run_client(0, "prune --before-epoch 3");
    let progress = wait_for("an idle pruner", || {
        api.complete_epoch();
        let progress = api.get_with_retries("/v1/prune").expect_json();
        (progress["snapshot"] == "idle").then_some(progress)
    });
    assert_eq!(progress["first_log_epoch"], 0, "{progress}");
    delete_input(&cluster, epoch);
}

#[test]
fn prune_before_the_first_epoch_of_a_binary_delays_no_rebuild() {
    let cluster = Cluster::start_program(MUTUAL_FOLLOWS, 1, SOCIAL_JOB);
    let api = cluster.get_api(0);
    let epoch = api.send_epoch([json!({"type": "follow", "source": 1, "target": 2})]);
    api.complete_epochs(EXPIRY_EPOCH_COUNT);
    cluster.run_client(0, "deploy --upgrade built-in --yes");
    // The snapshot of epoch 0 has no part that waits for a seal.
    api.send_with_retries("POST".parse().unwrap(), "/v1/prune?before_epoch=1")
        .expect_json();
    wait_until("a snapshot that waits", || {
        api.get_with_retries("/v1/prune").expect_json()["snapshot"] == "waiting"
    });
    let reply = api.get_after_rebuild(&format!("/v1/epochs/{epoch}/accounts/2"));
    assert_eq!(reply.expect_json()["community"], "1");
}

#[test]
fn changes_are_exact_or_refused_while_the_previous_epoch_is_pruned() {
    let cluster = Cluster::start_program(BUILT_IN_JOB, 3, SOCIAL_JOB);
    let apis = cluster.list_apis(3);
    let api = &apis[0];
    // The epochs are too far apart to share a replay.
    let epochs = [0, 1, 2, 3].map(|source| {
        let epoch =
            api.send_epoch([json!({"type": "follow", "source": source, "target": source + 1})]);
        api.complete_epochs(if source == 0 {
            5
        } else {
            EXPIRY_EPOCH_COUNT + 1
        });
        epoch
    });
    api.send_with_retries("PUT".parse().unwrap(), "/v1/pins/0")
        .expect_json();
    // Distinct thresholds bypass the cache, and affect no row.
    let request_count = AtomicU64::new(1);
    let format_path = |epoch: u64| {
        let threshold = request_count.fetch_add(1, Ordering::Relaxed);
        format!("/v1/epochs/{epoch}/changes?min_rank_change={threshold}")
    };
    for &epoch in &epochs[1..] {
        api.get_after_rebuild(&format_path(epoch + 1)).expect_text();
        let expected_lines = api.get_after_rebuild(&format_path(epoch)).expect_text();
        let (directory, url) = (cluster.path(), &api.url);
        std::thread::scope(|scope| {
            let prune = scope.spawn(|| {
                std::thread::sleep(Duration::from_millis(100));
                let arguments = format!("prune --before-epoch {epoch} --url {url}");
                run_program(BUILT_IN_JOB.as_ref(), directory, &arguments).unwrap();
            });
            let read_changes = |api: &Api| {
                while !prune.is_finished() {
                    let reply = api.get(&format_path(epoch));
                    if reply.status == 200 {
                        assert_eq!(reply.expect_text(), expected_lines);
                    }
                }
            };
            std::thread::scope(|scope| {
                for api in apis.iter().cycle().take(12) {
                    scope.spawn(|| read_changes(api));
                }
            });
        });
    }
}
