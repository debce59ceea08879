//! Nodes with low resource limits, a wrong clock, or a standard error that nothing reads.

mod supervisors;

use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use rlimit::Resource;

use crate::support::{
    Cluster, Load, create_command, open_connection, read_status, send_signal, start_get, wait_for,
    wait_until,
};

/// A node that runs outside `gyre up`. It is killed when it is dropped.
pub struct RestartedNode(Child);

impl RestartedNode {
    /// Kills node `index`, and starts it again with a command that `configure` has modified.
    fn start(cluster: &Cluster, index: usize, configure: impl FnOnce(&mut Command)) -> Self {
        let pid = cluster.get_pid(index);
        cluster.kill_node(index);
        wait_until("the node to exit", || {
            !std::fs::exists(format!("/proc/{pid}")).unwrap()
        });
        let mut command = create_command(std::env::var_os("CARGO_BIN_EXE_gyre").unwrap());
        command
            .args(["node", "--data-dir", &format!("data/node-{index}")])
            .current_dir(cluster.path())
            .stderr(Stdio::piped());
        configure(&mut command);
        let mut node = Self(command.spawn().unwrap());
        if let Some(stderr) = node.0.stderr.take() {
            let lines = BufReader::new(stderr).lines().map_while(Result::ok);
            std::thread::spawn(move || lines.for_each(|line| println!("node-{index}: {line}")));
        }
        cluster.get_api(index).wait_until_ready();
        node
    }

    /// Restarts node `index` with `limit` as the soft and hard limit of `resource`, and with
    /// the command line `options`.
    pub fn start_with_limit(
        cluster: &Cluster,
        index: usize,
        resource: Resource,
        limit: u64,
        options: &str,
    ) -> Self {
        Self::start(cluster, index, |command| {
            command.args(options.split_whitespace());
            // SAFETY: `setrlimit` is a plain system call, and the closure does not allocate.
            unsafe { command.pre_exec(move || resource.set(limit, limit)) };
        })
    }
}

impl Drop for RestartedNode {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn subscribers_and_idle_connections_leave_descriptors_for_files_writes_and_probes() {
    const DESCRIPTOR_LIMIT: u64 = 240;
    _ = rlimit::increase_nofile_limit(u64::MAX);
    let cluster = Cluster::start("");
    let _node =
        RestartedNode::start_with_limit(&cluster, 2, Resource::NOFILE, DESCRIPTOR_LIMIT, "");
    let (api, address) = (cluster.get_api(2), cluster.ports.get_address(2));
    api.wait_until_healthy(3);

    let mut subscribers = Vec::new();
    for _ in 0..DESCRIPTOR_LIMIT {
        let stream = start_get(&address, "/v1/subscribe?allow_stale=true");
        match read_status(&stream) {
            Some(200) => subscribers.push(stream),
            status => assert_eq!(status, Some(429)),
        }
    }
    assert_eq!(subscribers.len(), 80);
    let _idle_connections: Vec<_> = [&address, &cluster.ports.get_address(1002)]
        .into_iter()
        .flat_map(|address| (0..DESCRIPTOR_LIMIT).map(|_| open_connection(address, b"")))
        .collect();

    for path in ["/healthz", "/readyz", "/metrics", "/v1/status"] {
        assert_eq!(read_status(start_get(&address, path)), Some(200), "{path}");
    }
    let get_status = || api.get_with_retries("/v1/status").expect_json();
    let open_epoch = get_status()["open_epoch"].as_u64();
    let load = Load::start(vec![cluster.get_api(2)]);
    load.wait_for_progress(&cluster.get_api(0));
    wait_until("a checkpoint", || {
        get_status()["checkpoint_epoch"].as_u64() > open_epoch
    });
    load.stop_and_verify(&cluster.list_apis(2));
}

#[test]
fn node_whose_standard_error_is_full_takes_over_workers_and_stops() {
    let cluster = Cluster::start_with_files(4, &[], "");
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[b'\n'; 4096]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let mut node = RestartedNode::start(&cluster, 3, |command| {
        command.stderr(OwnedFd::from(writer));
    });

    let api = cluster.get_api(3);
    let load = Load::start(vec![cluster.get_api(0), cluster.get_api(3)]);
    api.wait_until_healthy(4);
    cluster.run_client(0, "drain 1");
    wait_until("a worker on node 3", || {
        api.get_with_retries("/v1/status").expect_json()["nodes"][3]["workers"][0].is_u64()
    });
    load.wait_for_progress(&api);
    load.stop_and_verify(&[api]);

    send_signal(node.0.id(), libc::SIGTERM);
    assert!(wait_for("the node to exit", || node.0.try_wait().unwrap()).success());
}

#[test]
fn node_refuses_to_start_with_a_clock_before_1970() {
    let Some(library) = gyre_testing::find_faketime_library() else {
        return;
    };
    let mut cluster = Cluster::start_with_files(1, &[], "");
    cluster.stop();
    let variables = format!("LD_PRELOAD={library} FAKETIME=-100y FAKETIME_DONT_FAKE_MONOTONIC=1");
    let mut node = cluster.spawn_node(0, &variables);
    wait_until("the refusal to start", || {
        _ = (cluster
            .get_api(0)
            .create_request(reqwest::Method::GET, "/v1/status"))
        .send();
        assert!(!node.get_output().contains("panicked"));
        node.get_output()
            .contains("the system clock is before 1970")
    });
    assert!(!node.wait_for_exit().0.success());
}

#[test]
fn node_restarts_after_its_monotonic_clock_has_gone_back() {
    let Some(library) = gyre_testing::find_faketime_library() else {
        return;
    };
    let mut cluster = Cluster::start_with_files(1, &[("offset", "+0")], "");
    cluster.stop();
    let variables = format!(
        "LD_PRELOAD={library} FAKETIME_TIMESTAMP_FILE=offset FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=0"
    );
    let mut node = cluster.spawn_node(0, &variables);
    cluster.get_api(0).wait_until_ready();
    let next_path = cluster.path().join("next-offset");
    std::fs::write(&next_path, "-30").unwrap();
    std::fs::rename(next_path, cluster.path().join("offset")).unwrap();
    node.wait_for_output("restarting the process: the monotonic clock has gone back");
}
