//! Processes under a supervisor, in a container, or in a hardened service.

use std::net::TcpListener;
use std::path::Path;

use gyre_testing::{Api, Cluster, PortRange, Process, create_command, report_skipped, send_signal};

const UNSHARE: &str = "/usr/bin/unshare";
const NAMESPACE_OPTIONS: &str = "--mount --pid --kill-child";
const MOUNT_COMMAND: &str = "/bin/mount -t proc -o subset=pid proc /proc";

/// Runs `gyre` as the first process of a container whose `/proc` has only processes.
fn spawn_container(directory: &Path, arguments: &str) -> Option<Process> {
    let mut command = create_command(UNSHARE);
    command
        .args(NAMESPACE_OPTIONS.split(' '))
        .args(["sh", "-c", MOUNT_COMMAND]);
    if !command.status().unwrap().success() {
        report_skipped("a private /proc needs root");
        return None;
    }
    std::fs::write(
        directory.join("start.sh"),
        format!("{MOUNT_COMMAND} && exec \"$@\""),
    )
    .unwrap();
    let program = std::env::var("CARGO_BIN_EXE_gyre").unwrap();
    let arguments = format!("{NAMESPACE_OPTIONS} /bin/sh start.sh {program} {arguments}");
    Some(Process::spawn_program(
        UNSHARE.as_ref(),
        directory,
        &arguments,
    ))
}

/// Sends `signal` to the first process of `container`, and returns its exit code.
fn stop_container(mut container: Process, signal: i32) -> Option<i32> {
    let parent_line = format!("\nPPid:\t{}\n", container.pid());
    let child_pid = std::fs::read_dir("/proc").unwrap().find_map(|entry| {
        let pid = entry.ok()?.file_name().to_str()?.parse().ok()?;
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        status.contains(&parent_line).then_some(pid)
    });
    send_signal(child_pid.unwrap(), signal);
    container.wait_for_exit().0.code()
}

#[test]
fn node_without_meminfo_accepts_input() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let arguments = format!(
        "up --nodes 1 --workers-per-node 1 --port {} --set memory_limit_bytes=1000000000",
        ports.first_port
    );
    let Some(mut container) = spawn_container(directory.path(), &arguments) else {
        return;
    };
    container.wait_for_output("Ready");
    container.wait_for_output("cannot read /proc/meminfo");
    let api = Api::new(format!("http://{}", ports.get_address(0)), None);
    api.post("/v1/events", r#"{"type":"follow","source":1,"target":2}"#)
        .expect_json();
    assert_eq!(
        api.get_metric("gyre_memory_limit_bytes")[0].1,
        1_000_000_000
    );
    assert_eq!(stop_container(container, libc::SIGTERM), Some(0));
}

#[test]
fn stop_signal_ends_a_command_that_is_the_first_process_of_a_container() {
    for signal in [libc::SIGINT, libc::SIGTERM] {
        let directory = tempfile::tempdir().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let arguments = format!("watch --url {}", listener.local_addr().unwrap());
        let Some(container) = spawn_container(directory.path(), &arguments) else {
            return;
        };
        let _connection = gyre_testing::wait_for("a connection", || listener.accept().ok());
        assert_eq!(stop_container(container, signal), Some(128 + signal));
    }
}

#[test]
fn node_logs_and_survives_reload_signals() {
    let mut cluster = Cluster::start_with_files(1, &[], "");
    cluster.stop();
    let mut node = cluster.spawn_node(0, "");
    cluster
        .get_api(0)
        .get_with_retries("/healthz")
        .expect_text();
    for (signal, name) in [
        (libc::SIGHUP, "SIGHUP"),
        (libc::SIGUSR1, "SIGUSR1"),
        (libc::SIGUSR2, "SIGUSR2"),
    ] {
        send_signal(node.pid(), signal);
        node.wait_for_output(&format!("ignoring {name}"));
    }
    cluster.get_api(0).get("/healthz").expect_text();
    assert!(node.stop(libc::SIGTERM).success());
}
