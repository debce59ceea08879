//! Long-running clients across replaced nodes, large epochs, pruning and a receiver's outage.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use gyre_model::Event;
use gyre_testing::create_command;
use reqwest::Method;
use serde_json::{Value, json};

use crate::changes::Mirror;
use crate::support::*;

fn start_cluster(node_count: usize, options: &str) -> Cluster {
    let files = [("job.toml", MANUAL_SEAL_JOB)];
    Cluster::start_with_files(node_count, &files, &format!("--job job.toml {options}"))
}

fn spawn_sink(cluster: &Cluster, receiver: &WebhookReceiver, options: &str) -> Process {
    let (address, url) = (cluster.ports.get_address(0), &receiver.url);
    let arguments =
        format!("webhook-sink --position-file position --url {address} {options} {url}");
    let mut sink = Process::spawn(cluster.path(), &arguments);
    sink.wait_for_output("posting from epoch");
    sink
}

/// Completes an epoch in which each of `sources` follows the next id, and returns it.
fn complete_follows(api: &Api, sources: impl IntoIterator<Item = u64>) -> u64 {
    let create_follow = |source| Event::Follow {
        source,
        target: source + 1,
    };
    let epoch = api.send_epoch(Vec::from_iter(sources.into_iter().map(create_follow)));
    api.wait_for_summary(epoch);
    epoch
}

/// Returns all bodies, once `receiver` has one of `epoch`.
fn wait_for_bodies(receiver: &WebhookReceiver, epoch: u64) -> Vec<Value> {
    wait_for(&format!("a request for epoch {epoch}"), || {
        let bodies = Vec::from_iter(receiver.list_requests().into_iter().map(|it| it.body));
        bodies
            .iter()
            .any(|body| body["epoch"] == epoch)
            .then_some(bodies)
    })
}

#[test]
fn commands_continue_after_all_their_nodes_are_replaced() {
    let (mut cluster, receiver) = (start_cluster(1, ""), WebhookReceiver::start(0));
    let address = cluster.ports.get_address(0);
    // The second URL stands for a load balancer.
    let url_option = format!("--url {address},{}", cluster.ports.get_address(1));
    let _sink = spawn_sink(&cluster, &receiver, &url_option);
    let mut watch = Process::spawn(cluster.path(), &format!("watch --changes {url_option}"));
    watch.wait_for_output("epoch 0 complete");
    let mut command = create_command(env!("CARGO_BIN_EXE_gyre"));
    command.args(["send", "-"]).args(url_option.split(' '));
    let mut sender = command.stdin(Stdio::piped()).spawn().unwrap();
    let send_follow = |source: u64| {
        let event = json!({"type": "follow", "source": source, "target": 9});
        writeln!(sender.stdin.as_ref().unwrap(), "{event}").unwrap();
    };
    send_follow(1);
    wait_until("the first event", || {
        let api = cluster.get_api(0);
        api.wait_for_summary(api.complete_epochs(1))["edge_count"] == 1
    });

    let _nodes = replace_only_node(&mut cluster);
    let api = cluster.get_api(1);
    send_follow(2);
    assert!(sender.wait().unwrap().success());
    wait_for_bodies(&receiver, api.complete_epochs(1));
    watch.wait_for_output("account 2: added");
}

#[test]
fn webhook_sink_divides_an_epoch_until_the_receiver_accepts_its_parts() {
    let (cluster, receiver) = (
        start_cluster(1, ""),
        WebhookReceiver::start_with_body_limit(0, 600_000),
    );
    let api = cluster.get_api(0);
    let _sink = spawn_sink(&cluster, &receiver, "");
    // The changes exceed the 4 MiB of an event.
    let large_epoch = complete_follows(&api, 1..50_000);
    let last_epoch = complete_follows(&api, [100_000]);
    let mut parts = wait_for_bodies(&receiver, last_epoch);
    let last_body = parts.pop().unwrap();
    let mut rows = Vec::new();
    for (index, part) in parts.iter().enumerate() {
        let label = json!([part["epoch"], part["part"], part["part_count"]]);
        assert_eq!(label, json!([large_epoch, index, parts.len()]));
        rows.extend_from_slice(part["changes"].as_array().unwrap());
    }
    let mut mirror = Mirror::default();
    mirror.apply_event(&json!({"changes": rows}));
    mirror.apply_event(&last_body);
    assert!(mirror == Mirror::export(&api, last_epoch));
    let requests = receiver.list_requests();
    let keys = BTreeSet::from_iter(requests.iter().map(|it| &it.headers["idempotency-key"]));
    assert_eq!(keys.len(), requests.len());
}

#[test]
fn webhook_sink_keeps_the_epochs_of_an_outage_across_a_restart() {
    let (cluster, receiver) = (start_cluster(1, ""), WebhookReceiver::start(0));
    let api = cluster.get_api(0);
    receiver.is_down.store(true, SeqCst);
    let mut sink = spawn_sink(&cluster, &receiver, "");
    let mut epochs = Vec::from_iter((1..4).map(|source| complete_follows(&api, [source])));
    let has_entry = |epoch: u64| {
        let mut files = fs::read_dir(cluster.path().join("position.spool")).unwrap();
        files.any(|file| {
            (file.unwrap().file_name().to_str().unwrap()).contains(&format!("-{epoch}."))
        })
    };
    wait_until("the last entry", || has_entry(epochs[2]));
    sink.stop(libc::SIGKILL);
    // Now only the spool has those changes.
    cluster.run_client(0, &format!("prune --before-epoch {}", epochs[2]));
    epochs.push(complete_follows(&api, [4]));
    let _sink = spawn_sink(&cluster, &receiver, "");
    receiver.is_down.store(false, SeqCst);
    let (bodies, mut mirror) = (wait_for_bodies(&receiver, epochs[3]), Mirror::default());
    assert_eq!(
        Vec::from_iter(bodies.iter().map(|body| body["epoch"].clone())),
        epochs
    );
    bodies.iter().for_each(|body| mirror.apply_event(body));
    assert_eq!(mirror, Mirror::export(&api, epochs[3]));
}

#[test]
fn webhook_sink_resumes_at_the_oldest_epoch_but_skips_no_pruned_one() {
    let (cluster, receiver) = (start_cluster(1, ""), WebhookReceiver::start(0));
    let api = cluster.get_api(0);
    let first_epoch = complete_follows(&api, [1]);
    let epoch = complete_follows(&api, [5]);
    cluster.run_client(0, &format!("prune --before-epoch {epoch}"));
    let mut sink = spawn_sink(&cluster, &receiver, &format!("--from-epoch {first_epoch}"));
    let (status, output) = sink.wait_for_exit();
    assert!(
        !status.success() && output.contains("changes are lost"),
        "{output}"
    );

    fs::remove_file(cluster.path().join("position")).unwrap();
    let _sink = spawn_sink(&cluster, &receiver, &format!("--from-epoch {epoch}"));
    let mut watch = Process::spawn(
        cluster.path(),
        &format!(
            "watch --changes --complete-only --url {}",
            cluster.ports.get_address(0)
        ),
    );
    wait_for_bodies(&receiver, epoch);
    let last_epoch = complete_follows(&api, [2]);
    watch.wait_for_output(&format!("epoch {last_epoch} complete"));
    let (bodies, mut mirror) = (wait_for_bodies(&receiver, last_epoch), Mirror::default());
    assert_eq!(bodies[0]["changes"][0], json!({"type": "reset"}));
    bodies.iter().for_each(|body| mirror.apply_event(body));
    assert_eq!(mirror, Mirror::export(&api, last_epoch));
}

#[test]
fn new_webhook_sink_posts_the_groups_that_exist() {
    let (cluster, receiver) = (start_cluster(1, ""), WebhookReceiver::start(0));
    let api = cluster.get_api(0);
    let rule = json!({"where": "in_degree + out_degree > 0"}).to_string();
    let request = api.create_request(Method::PUT, "/v1/views/all").body(rule);
    request.send().unwrap().error_for_status().unwrap();
    complete_follows(&api, [1]);
    let latest_epoch = api.complete_epochs(2);
    api.wait_for_summary(latest_epoch);
    receiver.is_down.store(true, SeqCst);
    spawn_sink(&cluster, &receiver, "--results views").stop(libc::SIGKILL);
    receiver.is_down.store(false, SeqCst);
    let _sink = spawn_sink(&cluster, &receiver, "--results views");
    let epoch = complete_follows(&api, [5]);
    let create_body = |epoch: u64, group: &str| {
        json!({"epoch": epoch, "changes": [{
            "type": "group", "view": "all", "group": group, "size": 2,
            "internal_edges": 1, "inbound_edges": 0, "outbound_edges": 0,
        }]})
    };
    let expected = [create_body(latest_epoch - 1, "1"), create_body(epoch, "5")];
    assert_eq!(wait_for_bodies(&receiver, epoch), expected);
}

#[test]
fn node_without_a_quorum_sends_no_comment_about_a_queued_rebuild() {
    // The first rebuild does not end during the test, so the subscriber's stays queued.
    let cluster = start_cluster(3, "--set rebuild_bytes_per_second=1000");
    let api = cluster.get_api(2);
    api.wait_until_healthy(3);
    let epochs = [0, 1, 2].map(|_| complete_follows(&api, 1..50_000));
    api.wait_for_summary(api.complete_epochs(EXPIRY_EPOCH_COUNT));
    let get_status = |path: &str| api.get(&format!("/v1/epochs/{}/{path}", epochs[2])).status;
    wait_until("the first rebuild", || get_status("accounts/1") == 202);
    let path = format!("/v1/subscribe?changes=true&from_epoch={}", epochs[2]);
    let response = api.create_request(Method::GET, &path).send().unwrap();
    let (sender, lines) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let mut lines = BufReader::new(response).lines().map_while(Result::ok);
        lines.try_for_each(|line| sender.send(line))
    });
    assert_eq!(lines.recv().unwrap(), ": rebuilding");
    let pids = [0, 1].map(|index| cluster.get_pid(index));
    pids.into_iter().for_each(pause_process);
    // A silence, or the end of the stream, makes a client fail over.
    wait_until("a silence", || {
        lines.recv_timeout(Duration::from_secs(3)).is_err()
    });
    pids.into_iter()
        .for_each(|pid| send_signal(pid, libc::SIGCONT));
}
