//! A cluster is founded, or continued by its only member, only on request.

use std::fs;

use gyre_testing::copy_directory;
use serde_json::{Value, json};

use crate::support::{Api, Cluster, Deployment, PortRange, Process};

const WAIT_TEXT: &str = "waiting for activation";
const FOLLOW: &str = r#"{"type":"follow","source":7,"target":8}"#;

fn spawn_inactive_cluster(host_count: usize, command: &str) -> Deployment {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    Deployment::create_bundle(directory.path(), &ports, host_count, command);
    Deployment::spawn_inactive(directory, ports, host_count, "")
}

/// Asserts that the log, the status and the refusals of a node name the missing activation.
#[track_caller]
fn assert_process_waits(process: &mut Process, api: &Api) {
    process.wait_for_output(WAIT_TEXT);
    let message = api.post("/v1/events", FOLLOW).expect_error(503, "refused");
    assert!(message.contains("gyre activate"), "{message}");
    let message = api.get("/readyz").expect_error(503, "unavailable");
    assert!(message.contains(WAIT_TEXT), "{message}");
    let status = api.get("/v1/status").expect_json();
    assert_eq!(status["blocked_on"][0]["reason"], "awaiting_activation");
}

#[track_caller]
fn assert_first_node_waits(deployment: &mut Deployment) {
    let api = deployment.get_api(0);
    assert_process_waits(deployment.processes.get_mut(&0).unwrap(), &api);
}

fn get_activation(api: &Api) -> Value {
    api.get_with_retries("/v1/activation").expect_json()
}

fn restart_first_node(deployment: &mut Deployment) {
    deployment.kill_node(0);
    deployment.start_node(0);
}

#[test]
fn empty_disks_found_a_cluster_only_on_a_request_to_their_processes() {
    let mut deployment = spawn_inactive_cluster(3, "init");
    assert_first_node_waits(&mut deployment);
    for (token, expected_text) in [
        (deployment.read_token("write"), "admin"),
        ("gyre_admin_0".to_owned(), "not one of this cluster's"),
    ] {
        let error = (deployment.run_client(&format!("activate --token {token}"))).unwrap_err();
        assert!(error.contains(expected_text), "{error}");
    }
    deployment.kill_node(2);
    let error = (deployment.run_client("activate --retry-timeout 2s")).unwrap_err();
    assert!(error.contains("node 2 at"), "{error}");
    deployment.start_node(2);

    let apis = deployment.list_apis(3);
    let first_processes = Vec::from_iter(apis.iter().map(get_activation));
    for _ in 0..2 {
        deployment.run_client("activate").unwrap();
    }
    apis[0].complete_epochs(1);

    (0..3).for_each(|index| deployment.wipe_node(index));
    (0..3).for_each(|index| deployment.start_node(index));
    for (api, first_process) in apis.iter().zip(first_processes) {
        assert_eq!(get_activation(api)["phase"], "new");
        let incarnation = first_process["incarnation"].as_str().unwrap();
        let delayed_request = format!("/v1/activation?incarnation={incarnation}");
        api.post(&delayed_request, "").expect_error(409, "conflict");
    }
    assert_first_node_waits(&mut deployment);
}

#[test]
fn cluster_of_one_host_either_restarts_unattended_or_accepts_joins() {
    let mut deployment = Deployment::start(1, "");
    let apis = deployment.list_apis(2);
    restart_first_node(&mut deployment);
    apis[0].wait_until_ready();
    deployment.start_node(1);
    let (status, output) = deployment.processes.get_mut(&1).unwrap().wait_for_exit();
    assert!(
        !status.success() && output.contains("gyre activate --allow-joins"),
        "{output}"
    );

    let error = deployment.run_client("activate --allow-joins").unwrap_err();
    assert!(error.contains("--confirm-images-deleted"), "{error}");
    assert_eq!(get_activation(&apis[0])["allows_joins"], false);
    deployment.allow_joins();
    restart_first_node(&mut deployment);
    assert_first_node_waits(&mut deployment);
    deployment.run_client("activate").unwrap();

    deployment.start_node(1);
    apis[1].wait_until_ready();
    gyre_testing::wait_until("the second metadata replica", || {
        let status = apis[0].get_with_retries("/v1/status").expect_json();
        status["nodes"][1]["is_metadata_replica"] == true
    });
    restart_first_node(&mut deployment);
    apis[0].wait_until_ready();
}

#[test]
fn image_from_before_a_join_acknowledges_nothing_until_it_has_rejoined() {
    let mut deployment = spawn_inactive_cluster(1, "init");
    deployment.run_client("activate --allow-joins").unwrap();
    let apis = deployment.list_apis(3);
    apis[0].wait_until_ready();
    let [directory, image] = ["node-0", "image"].map(|name| deployment.get_path(name));
    let pid = deployment.processes[&0].pid();
    gyre_testing::pause_process(pid);
    copy_directory(&directory, &image);
    gyre_testing::send_signal(pid, libc::SIGCONT);
    for index in [1, 2] {
        deployment.start_node(index);
        apis[index].wait_until_ready();
    }
    apis[0].wait_until_healthy(3);
    let receipt = apis[0].send_events(
        "/v1/events",
        [json!({"type": "follow", "source": 1, "target": 2})],
    );

    (0..3).for_each(|index| deployment.kill_node(index));
    deployment.wipe_node(0);
    fs::rename(image, directory).unwrap();
    deployment.start_node(0);
    assert_first_node_waits(&mut deployment);
    (1..3).for_each(|index| deployment.start_node(index));
    let summary = apis[0].wait_for_summary(receipt["epoch"].as_u64().unwrap());
    assert_eq!(summary["edge_count"], 1);
}

#[test]
fn initial_load_founds_a_cluster_but_continues_no_sole_member() {
    for host_count in [4, 1] {
        let mut deployment = spawn_inactive_cluster(host_count, "init --await-load");
        fs::write(deployment.get_path("edges"), "1 2\n").unwrap();
        deployment.run_client("load --initial edges").unwrap();
        if host_count == 1 {
            deployment.allow_joins();
            restart_first_node(&mut deployment);
            get_activation(&deployment.get_api(0));
            let error = (deployment.run_client("load --finish --retry-timeout 1s")).unwrap_err();
            assert!(error.contains("gyre activate"), "{error}");
            deployment.run_client("activate").unwrap();
        }
        deployment.run_client("load --finish").unwrap();
        assert_eq!(deployment.get_api(0).wait_for_summary(0)["edge_count"], 1);
    }
}

#[test]
fn only_node_of_up_restarts_alone_unless_another_directory_is_newer() {
    let mut cluster = Cluster::start_with_files(1, &[], "");
    let apis = cluster.list_apis(2);
    cluster.stop();
    let [directory, image] = ["data/node-0", "image"].map(|name| cluster.path().join(name));
    copy_directory(&directory, &image);
    let first_node = cluster.spawn_node(0, "");
    apis[0].wait_until_ready();

    let join_option = format!("--join {}", cluster.ports.get_address(0));
    let arguments = format!("node --data-dir node-1 {join_option}");
    let error = gyre_testing::run_gyre(cluster.path(), &arguments).unwrap_err();
    assert!(error.contains("must be DIR/node-N"), "{error}");
    let second_node = cluster.spawn_node(1, &join_option);
    apis[1].wait_until_ready();
    drop((first_node, second_node));
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(image, directory).unwrap();
    assert_process_waits(&mut cluster.spawn_node(0, ""), &apis[0]);
}

#[test]
fn reinstalled_founder_is_not_activated_again_without_a_confirmation() {
    let mut deployment = spawn_inactive_cluster(1, "init --await-load");
    fs::write(deployment.get_path("edges"), "1 2\n").unwrap();
    deployment.run_client("load --initial edges").unwrap();
    deployment.wipe_node(0);
    deployment.start_node(0);
    let api = deployment.get_api(0);
    api.get_with_retries("/v1/status").expect_json();
    assert_eq!(get_activation(&api)["phase"], "new");

    let other_machine = format!("XDG_STATE_HOME={}", deployment.get_path("other").display());
    for (command, expected_text) in [
        ("load --initial edges", "has run before"),
        ("activate", "has run before"),
        (
            &format!("{other_machine} load --initial edges"),
            "nothing shows",
        ),
    ] {
        let error = (deployment.run_client(&format!("{command} --retry-timeout 1s"))).unwrap_err();
        assert!(error.contains(expected_text), "{command}: {error}");
        assert_eq!(get_activation(&api)["is_activated"], false, "{command}");
    }
    deployment.run_client("activate --start-over").unwrap();
}
