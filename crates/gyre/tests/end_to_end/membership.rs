//! Joining, draining and removing nodes under load.

use serde_json::json;

use crate::support::{Cluster, Load, run_gyre, send_signal, wait_for};

#[test]
fn node_is_replaced_by_join_drain_and_remove() {
    let mut cluster = Cluster::start("");
    let apis = cluster.list_apis(4);
    let load = Load::start(apis.clone());
    load.wait_for_progress(&apis[0]);

    let _node = cluster.spawn_node(3, &format!("--join {}", cluster.ports.get_address(0)));
    apis[3].wait_until_ready();
    apis[3].wait_until_healthy(4);
    let error = run_gyre(cluster.path(), &format!("remove 0 --url {}", apis[3].url)).unwrap_err();
    assert!(error.contains("drain"), "{error}");

    cluster.run_client(3, &format!("drain {}", cluster.ports.get_address(0)));
    let node = &apis[3].get("/v1/status").expect_json()["nodes"][0];
    assert_eq!(
        json!([node["state"], node["workers"], node["partitions"]]),
        json!(["drained", [], []])
    );
    cluster.run_client(3, "remove 0");
    cluster.up.wait_for_output("node-0 ended");
    apis[3].wait_until_healthy(3);
    load.wait_for_progress(&apis[3]);
    load.stop_and_verify(&apis[1..]);
}

fn run_rolling_restart(node_count: usize) {
    let mut cluster = Cluster::start_with_files(node_count, &[], "");
    let apis = cluster.list_apis(node_count);
    let load = Load::start(apis.clone());
    let mut restarted_nodes = Vec::new();
    for index in 0..node_count {
        let other_index = (index + 1) % node_count;
        apis[other_index].wait_until_healthy(node_count);
        cluster.run_client(other_index, &format!("drain {index}"));
        send_signal(cluster.get_pid(index), libc::SIGTERM);
        cluster.up.wait_for_output(&format!("node-{index} ended"));
        restarted_nodes.push(cluster.spawn_node(index, ""));
        load.wait_for_progress(&apis[index]);
    }
    apis[0].wait_until_healthy(node_count);
    load.stop_and_verify(&apis);
}

#[test]
fn rolling_restart_keeps_results_exact() {
    run_rolling_restart(4);
}

#[test]
fn drain_ends_on_three_nodes() {
    run_rolling_restart(3);
}

#[test]
fn removal_beside_a_restarted_node_requires_confirmation() {
    let mut cluster = Cluster::start("");
    let apis = cluster.list_apis(3);
    let load = Load::start(apis.clone());
    apis[0].wait_until_healthy(3);
    for index in [2, 1] {
        cluster.kill_node(index);
        cluster.up.wait_for_output(&format!("node-{index} ended"));
    }
    let mut node = cluster.spawn_node(1, "");
    node.wait_for_output("a restarted replica needs every other member");
    let error = run_gyre(cluster.path(), &format!("remove 2 --url {}", apis[1].url)).unwrap_err();
    assert!(error.contains("may hold the only copy"), "{error}");
    cluster.run_client(0, "remove 2 --accept-data-loss");
    load.wait_for_progress(&apis[1]);
    load.stop_and_verify(&apis[..2]);
}

#[test]
fn join_does_not_evict_a_running_member() {
    let cluster = Cluster::start("");
    let address = cluster.ports.get_address(1);
    let error = run_gyre(
        cluster.path(),
        &format!("node --data-dir other --join {address} --address {address}"),
    )
    .unwrap_err();
    assert!(error.contains("cannot listen"), "{error}");
    assert_eq!(
        cluster.get_api(0).get("/v1/status").expect_json()["nodes"][1]["id"],
        1
    );
}

#[test]
fn late_removal_or_join_from_an_earlier_outage_is_refused() {
    let mut cluster = Cluster::start("");
    let api = cluster.get_api(0);
    api.wait_until_healthy(3);
    for index in [2, 1] {
        cluster.kill_node(index);
        cluster.up.wait_for_output(&format!("node-{index} ended"));
    }
    let mut node = cluster.spawn_node(1, "");
    node.wait_for_output("a restarted replica needs every other member");
    let wait_for_outage_fence = || {
        wait_for("a fence without a quorum", || {
            let reply = api.get_with_retries("/v1/membership-fence").expect_json();
            Some(reply["fence"].as_str()?.to_owned()).filter(|it| it.starts_with("0-"))
        })
    };
    let fence = wait_for_outage_fence();
    cluster.run_client(0, "remove 2 --accept-data-loss");

    let assert_refusals = || {
        let path = format!("/v1/nodes/1?accept_data_loss=true&fence={fence}");
        (api.send_with_retries(reqwest::Method::DELETE, &path)).expect_error(409, "stale_fence");
        let addresses = "http_address=127.0.0.1:1&peer_address=127.0.0.1:2";
        let path = format!("/v1/nodes?join_token=1&{addresses}&is_spare=false&fence={fence}");
        (api.send_with_retries(reqwest::Method::POST, &path)).expect_error(409, "stale_fence");
    };
    assert_refusals();
    // In the next outage, no leader could refuse the declaration of a loss.
    node.stop(libc::SIGKILL);
    assert_ne!(wait_for_outage_fence(), fence);
    assert_refusals();
}
