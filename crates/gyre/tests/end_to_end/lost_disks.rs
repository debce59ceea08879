//! Nodes that return with empty or old disks.

use std::fs;
use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};

use crate::support::*;

#[test]
fn next_disk_may_be_lost_as_soon_as_redundancy_is_full() {
    let mut deployment = Deployment::start(3, "--spares 2");
    let apis = deployment.list_apis(3);
    let load = Load::start(apis.clone());
    load.wait_for_progress(&apis[0]);
    apis[0].wait_until_healthy(3);
    for index in [2, 0, 1, 2, 1, 0] {
        deployment.wipe_node(index);
        deployment.start_node(index);
        wait_until("full redundancy with the new process", || {
            let status = apis[(index + 1) % 3].get_with_retries("/v1/status");
            let status = status.expect_json();
            status["redundancy"] == "full"
                && status["nodes"][index]["pid"] == deployment.processes[&index].pid()
        });
        let paths = list_files(&deployment.get_path(&format!("node-{index}/log")));
        let mut files = paths.iter().flat_map(fs::read);
        assert!(
            files.any(|bytes| String::from_utf8_lossy(&bytes).contains("topic-")),
            "redundancy is full, but node {index} stores no event"
        );
    }
    load.wait_for_progress(&apis[0]);
    load.stop_and_verify(&apis);
}

#[test]
fn join_at_an_awaited_address_names_the_removal_that_restores_the_quorum() {
    let mut deployment = Deployment::start(3, "");
    let apis = deployment.list_apis(4);
    deployment.join_node(3);
    apis[3].wait_until_ready();
    apis[1].wait_until_healthy(4);
    // A draining node does not become a witness, and the replicas then have no reason to await it.
    wait_until("a fourth witness", || {
        let view = gyre_node::DataDirectory::read_view(&deployment.get_path("node-1")).unwrap();
        (view.witness_record).is_some_and(|record| record.witnesses.nodes.len() == 4)
    });
    deployment.run_client("drain 3").unwrap();
    (1..3).for_each(|index| deployment.kill_node(index));
    deployment.wipe_node(0);
    deployment.wipe_node(3);
    (0..4).for_each(|index| deployment.start_node(index));
    let joining_node = deployment.processes.get_mut(&3).unwrap();
    joining_node.wait_for_output("gyre remove NODE --accept-data-loss");

    // A pending removal of an unused id would remove the node that joins next.
    let error = deployment
        .run_client("remove 4 --retry-timeout 5s")
        .unwrap_err();
    assert!(error.contains("there is no node"), "{error}");
    // Node 0 is first in `GYRE_URL`, and its view lacks node 3.
    (deployment.run_client("remove 3 --accept-data-loss")).unwrap();
    apis[3].wait_until_ready();
}

/// Grows one initial member to four nodes under load. `image` is its data directory from before that.
fn grow_cluster() -> (Deployment, Load) {
    let mut deployment = Deployment::start(1, "");
    deployment.allow_joins();
    deployment.kill_node(0);
    let [directory, image] = ["node-0", "image"].map(|name| deployment.get_path(name));
    copy_directory(&directory, &image);
    let apis = deployment.list_apis(4);
    for (index, api) in apis.iter().enumerate() {
        deployment.start_node(index);
        deployment.run_client("activate").unwrap();
        api.wait_until_ready();
    }
    let load = Load::start(apis.clone());
    apis[1].wait_until_healthy(4);
    load.wait_for_progress(&apis[1]);
    (deployment, load)
}

#[test]
fn sole_initial_member_with_an_empty_disk_and_the_original_bundle_rejoins() {
    let (mut deployment, load) = grow_cluster();
    let apis = deployment.list_apis(4);
    deployment.wipe_node(0);
    wait_until("the replacement of node 0's replicas", || {
        let status = apis[1].get("/v1/status").expect_json();
        status["nodes"][0]["is_metadata_replica"] == false
    });
    deployment.start_node(0);
    apis[0].wait_until_ready();
    load.wait_for_progress(&apis[0]);
    load.stop_and_verify(&apis);
}

#[test]
fn sole_initial_member_waits_for_the_joined_nodes_if_all_of_them_are_down() {
    let (mut deployment, load) = grow_cluster();
    let apis = deployment.list_apis(4);
    for is_disk_empty in [true, false] {
        (1..4).for_each(|index| deployment.kill_node(index));
        deployment.wipe_node(0);
        if !is_disk_empty {
            fs::rename(deployment.get_path("image"), deployment.get_path("node-0")).unwrap();
        }
        deployment.start_node(0);
        let initial_member = deployment.processes.get_mut(&0).unwrap();
        initial_member.wait_for_output("waiting for activation");
        (1..4).for_each(|index| deployment.start_node(index));
        load.wait_for_progress(&apis[0]);
        apis[0].wait_until_healthy(4);
    }
    load.stop_and_verify(&apis);
}

/// Lets node 0 fork the log from its image while the others are stopped, or else paused, and restarts it.
fn discard_fork_of_restored_sole_member(are_peers_restarted: bool) {
    let (mut deployment, load) = grow_cluster();
    let apis = deployment.list_apis(4);
    load.stop_and_verify(&apis);
    let last_epoch = apis[1].complete_epochs(1);
    let paths = Vec::from_iter(
        ((0..=last_epoch).map(|epoch| format!("/v1/epochs/{epoch}")))
            .chain(["/v1/events", "/v1/producers"].map(str::to_owned)),
    );
    let read_history = |index: usize| {
        Vec::from_iter((paths.iter()).map(|path| apis[index].get_with_retries(path).expect_text()))
    };
    let expected_history = read_history(1);

    for index in 1..4 {
        match are_peers_restarted {
            true => deployment.kill_node(index),
            false => pause_process(deployment.processes[&index].pid()),
        }
    }
    deployment.wipe_node(0);
    fs::rename(deployment.get_path("image"), deployment.get_path("node-0")).unwrap();
    deployment.start_node(0);
    (deployment.processes.get_mut(&0).unwrap()).wait_for_output("waiting for activation");

    // The operator is mistaken.
    deployment.run_client("activate").unwrap();
    apis[0].wait_until_ready();
    apis[0].send_epoch([create_follow(7, 8)]);
    deployment.kill_node(0);

    for index in 1..4 {
        match are_peers_restarted {
            true => deployment.start_node(index),
            false => send_signal(deployment.processes[&index].pid(), libc::SIGCONT),
        }
    }
    deployment.start_node(0);
    (deployment.processes.get_mut(&0).unwrap()).wait_for_output("moved outdated data away");
    apis[0].wait_until_healthy(4);
    let assert_history = |index| assert!(read_history(index) == expected_history, "node {index}");
    (0..4).for_each(assert_history);

    // As the leader, node 0 would replace the logs of the others with its own.
    for index in 1..3 {
        deployment.run_client(&format!("drain {index}")).unwrap();
    }
    deployment.kill_node(3);
    wait_until("the leadership of node 0", || {
        let status = apis[0].get_with_retries("/v1/status").expect_json();
        status["nodes"][0]["led_partitions"] == json!([0])
    });
    assert_history(0);
}

#[test]
fn restored_sole_member_needs_activation_and_its_fork_never_replaces_the_log() {
    discard_fork_of_restored_sole_member(true);
}

#[test]
fn fork_of_a_restored_sole_member_never_replaces_the_log_of_running_nodes() {
    discard_fork_of_restored_sole_member(false);
}

fn create_follow(source: u64, target: u64) -> Value {
    json!({"type": "follow", "source": source, "target": target})
}

#[test]
fn removal_ends_the_wait_for_a_lost_member_that_has_answered() {
    let mut deployment = Deployment::start(3, "");
    let apis = deployment.list_apis(3);
    apis[0].wait_until_healthy(3);
    apis[0].send_epoch([create_follow(1, 2)]);
    (1..3).for_each(|index| deployment.kill_node(index));
    // The log of node 0 ends with entries that no other node has.
    let request = apis[0].create_request(Method::POST, "/v1/events");
    let request = request.body(create_follow(2, 3).to_string());
    let reply = Reply::try_receive(request.timeout(Duration::from_secs(1)));
    assert!(reply.is_none_or(|reply| reply.status == 503));
    deployment.kill_node(0);

    (0..2).for_each(|index| deployment.start_node(index));
    for process in deployment.processes.values_mut() {
        process.wait_for_output("a restarted replica needs every other member");
    }
    deployment.wipe_node(0);
    deployment.start_node(2);
    (deployment.run_client("remove 0 --accept-data-loss")).unwrap();
    let epoch = apis[1].send_epoch([create_follow(3, 4)]);
    assert_eq!(apis[1].wait_for_summary(epoch)["edge_count"], 2);
}

/// Replaces the disk of the last of `node_count` nodes as the runbook says.
fn replace_last_disk(node_count: usize, is_first_drained: bool, expected_redundancy: &str) {
    let mut cluster = Cluster::start_with_files(node_count, &[], "");
    let (apis, index) = (cluster.list_apis(node_count), node_count - 1);
    let load = Load::start(apis.clone());
    load.wait_for_progress(&apis[0]);
    if is_first_drained {
        cluster.run_client(1, "drain 0");
    }
    cluster.kill_node(index);
    cluster.up.wait_for_output(&format!("node-{index} ended"));
    fs::remove_dir_all(cluster.path().join(format!("data/node-{index}"))).unwrap();
    let _node = cluster.spawn_node(index, &format!("--join {}", cluster.ports.get_address(0)));
    wait_until("the lost node to be forgotten", || {
        let status = apis[index].get_with_retries("/v1/status").expect_json();
        status["nodes"][index]["id"] == node_count && status["redundancy"] == expected_redundancy
    });
    load.wait_for_progress(&apis[index]);
    load.stop_and_verify(&apis);
}

#[test]
fn disk_is_replaced_on_two_nodes() {
    replace_last_disk(2, false, "insufficient");
}

#[test]
fn disk_is_replaced_on_three_nodes_while_one_is_drained() {
    replace_last_disk(3, true, "full");
}
