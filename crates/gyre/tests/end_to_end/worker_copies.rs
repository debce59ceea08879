//! Clusters in which every worker has two copies.

use serde_json::{Value, json};

use crate::support::{Deployment, Load, pause_process, send_signal, wait_until};

fn start_cluster(settings: &str) -> Deployment {
    let cluster = Deployment::start_with_node_options(8, "--compute-nodes 4 --copies 2", settings);
    cluster.get_api(7).wait_until_healthy(8);
    cluster
}

fn get_status(cluster: &Deployment) -> Value {
    cluster.get_api(7).get("/v1/status").expect_json()
}

/// The controller neither marks a node down nor slow, so only the other copy can mask the pause.
#[test]
fn either_paused_copy_stops_no_epoch_query_or_checkpoint() {
    let cluster = start_cluster(
        "--set failure_timeout=10s --set move_stragglers=false --set checkpoint_interval=500ms",
    );
    let api = cluster.get_api(7);
    let load = Load::start(vec![api.clone()]);
    for pid in [0, 3].map(|index| cluster.processes[&index].pid()) {
        pause_process(pid);
        load.wait_for_progress(&api);
        let epoch = get_status(&cluster)["complete_epoch"].as_u64();
        wait_until("a checkpoint", || {
            // This asks every worker.
            api.get("/v1/epochs/latest/seeds").expect_json();
            get_status(&cluster)["checkpoint_epoch"].as_u64() > epoch
        });
        send_signal(pid, libc::SIGCONT);
        api.wait_until_healthy(8);
    }
    load.stop_and_verify(&[api]);
}

#[test]
fn replacement_of_a_killed_copy_survives_its_twin() {
    let mut cluster = start_cluster("");
    let api = cluster.get_api(7);
    let load = Load::start(vec![api.clone()]);
    for index in [0, 2] {
        load.wait_for_progress(&api);
        cluster.kill_node(index);
        wait_until("the replacement", || {
            let status = get_status(&cluster);
            status["nodes"][index]["state"] == json!("down")
                && status["redundancy"] == json!("full")
        });
    }
    load.wait_for_progress(&api);
    load.stop_and_verify(&[api]);
}
