//! Restarts by a supervisor, which asks no operator.

use serde_json::json;

use crate::support::{Api, Deployment, Load, pause_process, send_signal, wait_until};

fn wait_for_stop_probe(cluster: &Deployment, port_index: usize) {
    let api = cluster.get_anonymous_api(port_index);
    api.wait_until_ready();
    wait_until("the probe", || {
        api.get("/readyz?redundancy=true").status == 200
    });
}

/// Each node holds a replica of every log, so a probe that passed early would lose input.
#[test]
fn probe_lets_every_disk_be_wiped_in_turn() {
    let mut cluster = Deployment::start(3, "");
    let apis = cluster.list_apis(3);
    let load = Load::start(apis.clone());
    load.wait_for_progress(&apis[0]);
    wait_for_stop_probe(&cluster, 0);
    for index in 0..3 {
        cluster.wipe_node(index);
        let other_api = cluster.get_anonymous_api((index + 1) % 3);
        wait_until("a failing probe", || {
            other_api.get("/readyz?redundancy=true").status == 503
        });
        other_api.get("/readyz").expect_text();
        cluster.start_node(index);
        wait_for_stop_probe(&cluster, index);
    }
    load.wait_for_progress(&apis[0]);
    load.stop_and_verify(&apis);
}

#[test]
fn members_return_at_new_addresses() {
    let mut cluster = Deployment::start(3, "");
    let apis = cluster.list_apis(4);
    let load = Load::start(apis.clone());
    load.wait_for_progress(&apis[0]);
    wait_for_stop_probe(&cluster, 0);
    // Nodes 1 and 2 each get the former address of another member.
    let port_indexes = [3, 0, 1];
    for (index, port_index) in port_indexes.into_iter().enumerate() {
        let address = cluster.ports.get_address(port_index);
        cluster.kill_node(index);
        cluster.spawn_node(index, &format!("--address {address}"));
        wait_for_stop_probe(&cluster, port_index);
        wait_until("the new address", || {
            let status = apis[port_index].get("/v1/status").expect_json();
            status["nodes"][index]["http_address"] == json!(address)
        });
    }
    (0..3).for_each(|index| cluster.kill_node(index));
    (0..3).for_each(|index| cluster.spawn_node(index, ""));
    wait_for_stop_probe(&cluster, 3);
    load.wait_for_progress(&apis[3]);
    load.stop_and_verify(&port_indexes.map(|index| apis[index].clone()));
}

#[test]
fn cluster_restarts_with_two_metadata_replicas_at_new_addresses() {
    let mut cluster = Deployment::start(5, "--copies 1");
    let status = cluster
        .get_api(0)
        .get_with_retries("/v1/status")
        .expect_json();
    let is_replica = |&index: &usize| status["nodes"][index]["is_metadata_replica"] == true;
    let replicas = Vec::from_iter((0..5).filter(is_replica));
    (0..5).for_each(|index| cluster.kill_node(index));
    for index in 0..5 {
        let position = replicas[..2].iter().position(|&it| it == index);
        let address = cluster
            .ports
            .get_address(position.map_or(index, |it| 5 + it));
        cluster.spawn_node(index, &format!("--address {address}"));
    }
    wait_for_stop_probe(&cluster, 5);
}

#[test]
fn copy_of_a_data_directory_does_not_displace_its_original() {
    let mut cluster = Deployment::start(3, "");
    let api = cluster.get_api(0);
    wait_for_stop_probe(&cluster, 2);
    let pid = cluster.processes[&2].pid();
    pause_process(pid);
    let mut copy_command = std::process::Command::new("cp");
    (copy_command.arg("-a")).args(["node-2", "node-3"].map(|name| cluster.get_path(name)));
    assert!(copy_command.status().unwrap().success());
    send_signal(pid, libc::SIGCONT);
    wait_for_stop_probe(&cluster, 2);

    cluster.spawn_node(3, &format!("--address {}", cluster.ports.get_address(3)));
    let copy = cluster.processes.get_mut(&3).unwrap();
    copy.wait_for_output("node 2 is still connected from another address");
    wait_for_stop_probe(&cluster, 2);
    let status = api.get("/v1/status").expect_json();
    assert_eq!(
        status["nodes"][2]["http_address"],
        json!(cluster.ports.get_address(2))
    );
}

#[test]
fn member_on_a_new_host_issues_its_certificate() {
    let mut cluster = Deployment::start(3, "");
    let address = cluster
        .ports
        .get_address(2)
        .replace("127.0.0.1", "localhost");
    cluster.kill_node(2);
    cluster.spawn_node(2, &format!("--address {address}"));
    let authority = std::fs::read(cluster.get_path("bundle/client/ca.pem")).unwrap();
    Api::new(format!("https://{address}"), Some(&authority)).wait_until_ready();
    wait_until("the new address", || {
        let status = cluster.get_api(0).get("/v1/status").expect_json();
        status["nodes"][2]["http_address"] == json!(address)
    });
}
