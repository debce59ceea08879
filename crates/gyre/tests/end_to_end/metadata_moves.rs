//! Old and empty disks around the metadata group, its moves, and the loss of a zone.

use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::support::{
    Api, Deployment, Load, PortRange, copy_directory, pause_process, run_gyre, send_signal,
    wait_until,
};

/// Several times what a restarted group needs to elect a leader.
const ELECTION_DURATION: Duration = Duration::from_secs(12);

fn get_status(api: &Api) -> Value {
    api.get_with_retries("/v1/status").expect_json()
}

fn wait_until_replicas_are_on(api: &Api, is_allowed: impl Fn(u64) -> bool) {
    wait_until("three metadata replicas on the expected nodes", || {
        let status = get_status(api);
        let nodes = status["nodes"].as_array().unwrap().iter();
        let replicas = Vec::from_iter(nodes.filter(|node| node["is_metadata_replica"] == true));
        replicas.len() == 3
            && (replicas.iter()).all(|node| is_allowed(node["id"].as_u64().unwrap()))
    });
}

fn wait_until_down(api: &Api, indexes: Range<usize>) {
    wait_until("the nodes to be down", || {
        let status = get_status(api);
        (indexes.clone()).all(|index| status["nodes"][index]["state"] == "down")
    });
}

/// Copies the data directory of node `index`, which is paused or stopped.
fn capture_image(deployment: &Deployment, index: usize) {
    let [source, target] =
        ["node", "image"].map(|name| deployment.get_path(&format!("{name}-{index}")));
    copy_directory(&source, &target);
}

/// Kills node `index`, and replaces its data directory with the result of [`capture_image`].
fn restore_image(deployment: &mut Deployment, index: usize) {
    deployment.wipe_node(index);
    let [source, target] =
        ["image", "node"].map(|name| deployment.get_path(&format!("{name}-{index}")));
    fs::rename(source, target).unwrap();
}

/// Moves the group to nodes 1, 3 and 4 without node 2. Then runs only the former replicas: node 1 on an
/// old image, and node 0 after `damage_disk`.
fn assert_move_survives_two_disks(damage_disk: fn(&mut Deployment, usize)) {
    let mut deployment = Deployment::start(5, "");
    let apis = deployment.list_apis(5);
    apis[1].wait_until_healthy(5);
    wait_until_replicas_are_on(&apis[1], |node| node < 3);
    for index in 0..2 {
        let pid = deployment.processes[&index].pid();
        pause_process(pid);
        capture_image(&deployment, index);
        send_signal(pid, libc::SIGCONT);
    }
    deployment.kill_node(2);
    wait_until_replicas_are_on(&apis[1], |node| node != 2);
    deployment.run_client("drain 0").unwrap();
    wait_until_replicas_are_on(&apis[1], |node| [1, 3, 4].contains(&node));
    let follow = serde_json::json!({"type": "follow", "source": 1, "target": 2});
    let epoch = apis[1].send_epoch([follow]);
    let expected_summary = apis[1].wait_for_summary(epoch);

    (0..5).for_each(|index| deployment.kill_node(index));
    damage_disk(&mut deployment, 0);
    restore_image(&mut deployment, 1);
    (0..3).for_each(|index| deployment.start_node(index));
    let started_at = Instant::now();
    wait_until("the end of the observation", || {
        let status = get_status(&apis[1]);
        assert_eq!(
            status["has_quorum"], false,
            "the former replicas have elected a leader"
        );
        started_at.elapsed() >= ELECTION_DURATION
    });
    (3..5).for_each(|index| deployment.start_node(index));
    apis[1].wait_until_healthy(5);
    for api in &apis {
        assert_eq!(api.wait_for_summary(epoch), expected_summary);
    }
}

#[test]
fn two_old_disks_do_not_undo_a_move() {
    assert_move_survives_two_disks(restore_image);
}

#[test]
fn old_disk_and_empty_disk_do_not_undo_a_move() {
    assert_move_survives_two_disks(Deployment::wipe_node);
}

#[test]
fn restart_with_an_empty_disk_does_not_wait_for_nodes_that_were_down() {
    let mut deployment = Deployment::start(4, "");
    let apis = deployment.list_apis(3);
    let load = Load::start(apis.clone());
    apis[1].wait_until_healthy(4);
    deployment.kill_node(3);
    wait_until_down(&apis[1], 3..4);
    wait_until("full redundancy", || {
        get_status(&apis[1])["redundancy"] == "full"
    });
    (0..3).for_each(|index| deployment.kill_node(index));
    deployment.wipe_node(0);
    (0..3).for_each(|index| deployment.start_node(index));
    load.wait_for_progress(&apis[0]);
    load.stop_and_verify(&apis);
}

#[test]
fn removal_through_the_intact_replica_reaches_an_empty_disk() {
    let mut deployment = Deployment::start(3, "");
    let apis = deployment.list_apis(2);
    apis[1].wait_until_healthy(3);
    deployment.kill_node(2);
    deployment.wipe_node(0);
    wait_until("the loss of the quorum", || {
        get_status(&apis[1])["has_quorum"] == false
    });
    deployment.start_node(0);
    let arguments = format!("remove 2 --accept-data-loss --url {}", apis[1].url);
    deployment.run_client(&arguments).unwrap();
    apis[0].wait_until_ready();
    apis[0].complete_epochs(2);
}

#[test]
fn emptied_replica_does_not_wait_for_a_node_that_every_disk_has_forgotten() {
    let mut deployment = Deployment::start(3, "");
    let apis = deployment.list_apis(4);
    apis[1].wait_until_healthy(3);
    // The three images are of one moment.
    (0..3).for_each(|index| deployment.kill_node(index));
    for index in 0..3 {
        capture_image(&deployment, index);
        deployment.start_node(index);
    }
    deployment.join_node(3);
    apis[3].wait_until_ready();
    (0..4).for_each(|index| deployment.kill_node(index));
    deployment.wipe_node(0);
    (1..3).for_each(|index| restore_image(&mut deployment, index));
    (0..3).for_each(|index| deployment.start_node(index));
    apis[1].wait_until_healthy(3);
    apis[0].complete_epochs(2);
}

/// Starts two nodes in each of three zones. Zone 0 has the nodes 0 and 1.
fn start_three_zones() -> (Deployment, Vec<Api>, Load) {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let hosts = (0..6).map(|index| format!("{} zone=z{}\n", ports.get_address(index), index / 2));
    fs::write(directory.path().join("hosts"), String::from_iter(hosts)).unwrap();
    run_gyre(
        directory.path(),
        "init --hosts hosts --workers-per-node 1 -o bundle",
    )
    .unwrap();
    let deployment = Deployment::spawn_in(directory, ports, 6, "");
    let apis = deployment.list_apis(6);
    apis.iter().for_each(Api::wait_until_ready);
    apis[2].wait_until_healthy(6);
    let load = Load::start(apis.clone());
    load.wait_for_progress(&apis[2]);
    (deployment, apis, load)
}

#[test]
fn group_leaves_a_lost_zone_and_the_zone_returns_with_empty_disks() {
    let (mut deployment, apis, load) = start_three_zones();
    (0..2).for_each(|index| deployment.wipe_node(index));
    load.wait_for_progress(&apis[2]);
    wait_until_replicas_are_on(&apis[2], |node| node >= 2);
    (0..2).for_each(|index| deployment.start_node(index));
    apis[2].wait_until_healthy(6);
    load.wait_for_progress(&apis[0]);
    load.stop_and_verify(&apis);
}

#[test]
fn lost_zone_is_removed_and_the_others_restart_without_it() {
    let (mut deployment, apis, load) = start_three_zones();
    (0..2).for_each(|index| deployment.kill_node(index));
    wait_until_down(&apis[2], 0..2);
    for index in 0..2 {
        deployment.run_client(&format!("remove {index}")).unwrap();
    }
    wait_until_replicas_are_on(&apis[2], |node| node >= 2);
    (2..6).for_each(|index| deployment.kill_node(index));
    (2..6).for_each(|index| deployment.start_node(index));
    load.wait_for_progress(&apis[2]);
    load.stop_and_verify(&apis[2..]);
}
