//! `gyre up` and its errors.

use std::fs;
use std::net::{TcpListener, TcpStream};

use crate::support::{
    Cluster, MANUAL_SEAL_JOB, PortRange, Process, pause_process, run_gyre, wait_until,
};

#[test]
fn demo_completes_epochs_that_the_reference_confirms() {
    let mut cluster = Cluster::start_with_files(3, &[], "--demo");
    cluster.up.wait_for_output("is complete");
    let api = cluster.get_api(0);
    let summary = api
        .subscribe("from_epoch=1", None)
        .find(|event| event.data["event_count"] != 0)
        .unwrap()
        .data;
    assert_ne!(summary["total_rank_units"], 0);
    cluster.run_client(1, &format!("verify --epoch {}", summary["epoch"]));
}

#[test]
fn demo_is_refused_for_a_cluster_with_another_graph() {
    let mut cluster = Cluster::start_with_files(1, &[("edges", "1 2\n")], "--edges edges");
    cluster.stop();
    let mut demo = Process::spawn(cluster.path(), "up --data-dir data --demo");
    demo.wait_for_output("was created without --demo");
    assert!(!demo.wait_for_exit().0.success());
    cluster.restart();
    cluster.up.wait_for_output("A restart ignores --edges");
    assert_eq!(cluster.get_api(0).complete_epoch()["edge_count"], 1);
}

#[test]
fn restart_with_other_fixed_settings_is_an_error_that_names_them() {
    let mut cluster = Cluster::start(MANUAL_SEAL_JOB);
    let error = run_gyre(cluster.path(), &cluster.up_arguments).unwrap_err();
    assert!(error.contains("another `gyre up`"), "{error}");
    cluster.up.stop(libc::SIGTERM);

    let error = run_gyre(cluster.path(), "up --data-dir data --nodes 4").unwrap_err();
    assert!(error.contains("--nodes 3"), "{error}");
    fs::write(cluster.path().join("job.toml"), "[rank]\niterations = 5").unwrap();
    let error = run_gyre(cluster.path(), &cluster.up_arguments).unwrap_err();
    assert!(error.contains("rank.iterations"), "{error}");

    fs::write(
        cluster.path().join("job.toml"),
        "[epochs]\ninterval_ms = 20",
    )
    .unwrap();
    cluster.restart();
    cluster.get_api(0).wait_for_summary(3);
}

#[test]
fn failed_initial_load_is_repeated_from_the_corrected_file() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let arguments = format!(
        "up --workers-per-node 1 --port {} --edges edges",
        ports.first_port
    );
    fs::write(directory.path().join("edges"), "1 2\n3 4\n5 -6\n").unwrap();
    let error = run_gyre(directory.path(), &arguments).unwrap_err();
    assert!(error.contains("edges:3"), "{error}");

    fs::write(directory.path().join("edges"), "5 6\n").unwrap();
    Process::spawn(directory.path(), &arguments).wait_for_output("with 1 edges");
}

#[test]
fn awaited_load_stays_open_across_a_restart() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let path = directory.path();
    let start = |options: &str| {
        let mut up = Process::spawn(
            path,
            &format!(
                "up --workers-per-node 1 --port {} {options}",
                ports.first_port
            ),
        );
        up.wait_for_output("Awaiting");
        up
    };
    let load = |edges: &str, options: &str| {
        fs::write(path.join("edges"), edges).unwrap();
        run_gyre(
            path,
            &format!(
                "load --initial edges --url {} {options}",
                ports.get_address(0)
            ),
        )
        .unwrap();
    };
    let mut up = start("--await-load");
    load("1 2\n", "--producer first");
    up.stop(libc::SIGTERM);
    let mut up = start("");
    load("3 4\n", "--producer second --finish");
    up.wait_for_output("with 2 edges");
}

#[test]
fn load_that_finishes_while_gyre_up_starts_survives_a_restart() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let (path, address) = (directory.path(), ports.get_address(0));
    fs::write(path.join("edges"), "1 2\n").unwrap();
    let arguments = format!(
        "up --workers-per-node 1 --await-load --port {}",
        ports.first_port
    );
    let mut up = Process::spawn(path, &arguments);
    run_gyre(
        path,
        &format!("load --initial edges --finish --url {address}"),
    )
    .unwrap();
    up.stop(libc::SIGTERM);
    let mut up = Process::spawn(path, &arguments);
    up.wait_for_output("http://");
    assert!(
        !up.get_output().contains("did not finish"),
        "{}",
        up.get_output()
    );
    up.wait_for_output("with 1 edges");
}

#[test]
fn occupied_port_is_an_error() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let _listener = TcpListener::bind(ports.get_address(1)).unwrap();
    let error = run_gyre(directory.path(), &format!("up --port {}", ports.first_port)).unwrap_err();
    assert!(
        error.contains(&format!("cannot listen on {}", ports.get_address(1))),
        "{error}"
    );
}

#[test]
fn first_run_with_an_occupied_peer_port_does_not_fix_the_port() {
    let directory = tempfile::tempdir().unwrap();
    let [occupied_ports, free_ports] = [(); 2].map(|()| PortRange::reserve());
    let _listener = TcpListener::bind(("127.0.0.1", occupied_ports.first_port + 1000)).unwrap();
    let format_arguments = |port| format!("up --nodes 1 --await-load --port {port}");
    let error = run_gyre(
        directory.path(),
        &format_arguments(occupied_ports.first_port),
    );
    assert!(error.is_err_and(|error| error.contains("cannot listen")));
    let mut up = Process::spawn(directory.path(), &format_arguments(free_ports.first_port));
    up.wait_for_output("Awaiting");
}

#[test]
fn restart_leaves_its_own_running_node_alone_but_rejects_a_foreign_listener() {
    let mut cluster = Cluster::start(MANUAL_SEAL_JOB);
    cluster.up.stop(libc::SIGTERM);
    let listener = TcpListener::bind(cluster.ports.get_address(2)).unwrap();
    let error = run_gyre(cluster.path(), &cluster.up_arguments).unwrap_err();
    assert!(error.contains("cannot listen on"), "{error}");
    gyre_testing::close_listener(listener);

    let mut node = cluster.spawn_node(2, "");
    node.wait_for_output("node started");
    cluster.restart();
    cluster.up.wait_for_output("node-2 is already running");
    assert_eq!(cluster.get_api(2).complete_epoch()["epoch"], 1);
}

#[test]
fn running_and_paused_nodes_stop_when_gyre_up_is_killed() {
    let start_cluster = || {
        let cluster = Cluster::start("");
        pause_process(cluster.get_pid(1));
        cluster
    };
    // The end of the thread kills `gyre up`, as the end of an aborted test does.
    let cluster = std::thread::spawn(start_cluster).join().unwrap();
    wait_until("the nodes to stop", || {
        (0..3).all(|index| TcpStream::connect(cluster.ports.get_address(index)).is_err())
    });
}

#[test]
fn completions_list_the_commands() {
    let script = run_gyre(&std::env::temp_dir(), "completions bash").unwrap();
    assert!(
        ["drain", "reference", "--workers-per-node"]
            .iter()
            .all(|word| script.contains(word))
    );
}
