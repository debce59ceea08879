//! Rebuilds of old epochs, pins and pruning.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use gyre_fs::{FileSystem, OsFileSystem};
use gyre_model::mix;
use reqwest::Method;
use serde_json::{Value, json};

use crate::support::*;

const JOB: &str = "[epochs]\ninterval_ms = 0\n[trending]\nwindow_epochs = 3\n";

pub fn start_cluster(options: &str) -> Cluster {
    let files = [
        ("job.toml", JOB),
        ("edges", "1 2\n2 3\n3 1\n1 3\n4 5\n"),
        ("seeds", "1\n"),
    ];
    let options = format!("--job job.toml --edges edges --seeds seeds {options}");
    Cluster::start_with_files(3, &files, &options)
}

fn restart_cluster(cluster: &mut Cluster) {
    cluster.stop();
    cluster.restart();
}

fn send_events(api: &Api, partition: u64, epoch: u64, events: &[Value]) {
    let path = format!("/v1/events?producer=epoch-{epoch}@{partition}&sequence=0");
    api.send_events(&path, events);
}

/// Completes `epoch` with events whose outcome depends on the order of epochs and of partitions.
pub fn complete_busy_epoch(api: &Api, epoch: u64) {
    let edge = |kind, source, target| json!({"type": kind, "source": source, "target": target});
    let message =
        json!({"type": "message", "source": epoch % 5, "topics": ["all", format!("t{epoch}")]});
    // Up to three seeds keep the `units_per_seed` of one, which a run from scratch would not choose.
    let seed = json!({"type": "add_seed", "source": 2 + epoch % 2});
    let later_events = [edge("follow", 10 + epoch, 1), edge("unfollow", 3, 4), seed];
    send_events(api, 4, epoch, &later_events);
    let earlier_events = [
        edge("follow", 3, 4),
        edge("unfollow", 7 + epoch, 1),
        edge("follow", 5, 100 + epoch),
        message,
    ];
    send_events(api, 1, epoch, &earlier_events);
    api.seal_epoch(epoch);
    api.wait_for_summary(epoch);
}

/// Seals epochs until the parts of a snapshot are complete and it is committed.
fn wait_for_snapshot(api: &Api, first_log_epoch: u64) {
    wait_until("a snapshot", || {
        api.complete_epoch();
        api.get_with_retries("/v1/pins").expect_json()["first_log_epoch"] == first_log_epoch
    });
}

/// Returns the sorted lines of the reply to every kind of query.
pub fn collect_answers(api: &Api, epoch: u64) -> Vec<Vec<String>> {
    let get_lines = |route| {
        let text = api
            .get_after_rebuild(&format!("/v1/epochs/{epoch}{route}"))
            .expect_text();
        let mut lines: Vec<_> = text.lines().map(str::to_owned).collect();
        lines.sort();
        lines
    };
    [
        "",
        "/accounts/1",
        "/accounts/999",
        "/accounts/1/followers",
        "/accounts/5/following",
        "/seeds",
        "/communities",
        "/communities/2",
        "/communities/4/members",
        "/export",
        "/export?format=edges",
    ]
    .map(get_lines)
    .into()
}

#[test]
fn old_epochs_give_their_original_answers_after_a_restart() {
    let mut cluster = start_cluster("GYRE_LOG=info");
    let api = cluster.get_api(0);
    (1..=6).for_each(|epoch| complete_busy_epoch(&api, epoch));
    let epochs = [0, 1, 2, 3, 4, 6];
    let expected = epochs.map(|epoch| collect_answers(&api, epoch));
    let expected_output = cluster.run_client(0, "query account 1 --epoch 5");
    let followers_path = "/v1/epochs/6/accounts/1/followers";
    let get_page = |query: &str| api.get_after_rebuild(&format!("{followers_path}?{query}"));
    let mut expected_followers = get_page("").expect_json()["followers"].take();
    let live_cursor = get_page("limit=1").expect_json()["next_after"].take();
    api.send_with_retries(Method::PUT, "/v1/pins/3")
        .expect_json();
    api.complete_epochs(EXPIRY_EPOCH_COUNT);
    restart_cluster(&mut cluster);

    // The pin becomes ready without a query.
    cluster.up.wait_for_output("rebuilt an epoch epoch=3");
    api.get_with_retries("/v1/epochs/3/seeds").expect_json();
    let reply = api.get_with_retries("/v1/epochs/4/seeds");
    assert_eq!(reply.status, 202, "{}", reply.text);
    assert_eq!(reply.headers["retry-after"], "1");
    let progress: Value = serde_json::from_str(&reply.text).unwrap();
    assert_eq!(progress["status"], "rebuilding");
    assert_eq!(progress["epoch"], 4);
    for api in cluster.list_apis(2) {
        assert_eq!(epochs.map(|epoch| collect_answers(&api, epoch)), expected);
    }
    assert_eq!(
        cluster.run_client(2, "query account 1 --epoch 5"),
        expected_output
    );
    let event = (cluster
        .get_api(2)
        .subscribe("from_epoch=2&accounts=1", None)
        .next())
    .unwrap();
    assert_eq!(event.id, Some(2));
    let account = api.get("/v1/epochs/2/accounts/1").expect_json();
    assert_eq!(
        event.data["accounts"][0]["rank_units"],
        account["rank_units"]
    );

    get_page(&format!("after={}", live_cursor.as_str().unwrap())).expect_error(409, "conflict");
    let mut page = get_page("limit=1").expect_json();
    let mut followers = vec![page["followers"][0].take()];
    while let Some(after) = page["next_after"].as_str() {
        page = get_page(&format!("limit=1&after={after}")).expect_json();
        followers.append(page["followers"].as_array_mut().unwrap());
    }
    let expected_followers = expected_followers.as_array_mut().unwrap();
    expected_followers.sort_by_key(Value::to_string);
    followers.sort_by_key(Value::to_string);
    assert_eq!(&followers, expected_followers);
}

/// Returns a hash of the export of `epoch` that ignores the order of its lines.
fn hash_export(api: &Api, epoch: u64, format: &str) -> u64 {
    let path = format!("/v1/epochs/{epoch}/export?format={format}");
    let text = api.get_after_rebuild(&path).expect_text();
    let hash_line = |line: &str| {
        line.bytes()
            .fold(0, |hash, byte| mix(hash ^ u64::from(byte)))
    };
    text.lines().map(hash_line).fold(0, u64::wrapping_add)
}

/// Returns the directory in `/proc` of a thread of `node` that runs a worker of a rebuild.
fn find_rebuild_thread(node: &Process) -> Option<PathBuf> {
    let threads = std::fs::read_dir(format!("/proc/{}/task", node.pid())).unwrap();
    threads.flatten().map(|entry| entry.path()).find(|path| {
        std::fs::read_to_string(path.join("comm")).is_ok_and(|name| name.starts_with("rebuild-"))
    })
}

#[test]
fn graph_that_fits_no_single_node_is_rebuilt_pruned_and_survives_a_failure() {
    // A rebuild takes about 420 MB on one host, and 140 MB on each of four. With a smaller or denser
    // graph, the buffers of each host would outweigh its share of the state.
    const MAX_REBUILD_BYTES: u64 = 260_000_000;
    let edges: String = (0..4_000_000)
        .map(|index| format!("{} {}\n", mix(index / 2), mix(mix(index) % 2_000_000)))
        .collect();
    let seeds = mix(0).to_string();
    let files = [("job.toml", JOB), ("edges", &edges), ("seeds", &seeds)];
    // The initial members have no memory for rebuilds, and each spare has too little for the whole graph.
    let options = "--job job.toml --edges edges --seeds seeds --set max_rebuild_bytes=1";
    let cluster = Cluster::start_with_files(3, &files, options);
    let spawn_spare = |index| {
        let address = cluster.ports.get_address(0);
        let options =
            format!("--join {address} --spare --set max_rebuild_bytes={MAX_REBUILD_BYTES}");
        let spare = cluster.spawn_node(index, &options);
        cluster.get_api(index).wait_until_ready();
        spare
    };
    let api = cluster.get_api(1);
    let hash_exports =
        |api: &Api, epoch| ["results", "edges"].map(|it| hash_export(api, epoch, it));
    (1..=6).for_each(|epoch| complete_busy_epoch(&api, epoch));
    let expected = hash_exports(&api, 6);
    api.complete_epochs(EXPIRY_EPOCH_COUNT);

    let mut spares = vec![spawn_spare(3)];
    let message = api
        .get_after_rebuild("/v1/epochs/0/seeds")
        .expect_error(507, "insufficient_memory");
    assert!(
        message.contains(&format!("max_rebuild_bytes is {MAX_REBUILD_BYTES}")),
        "{message}"
    );
    api.get_with_retries("/v1/epochs/0").expect_json();

    spares.extend((4..9).map(spawn_spare));
    wait_until("progress on another node", || {
        api.get_with_retries("/v1/epochs/6/seeds");
        let reply = cluster.get_api(2).get_with_retries("/v1/epochs/6/seeds");
        reply.status != 202 || !reply.text.contains("queued")
    });
    spares[5].stop(libc::SIGKILL);
    assert_eq!(hash_exports(&api, 6), expected);

    // A spare that was slow, or had just returned from a failure, is no host of the replica.
    let mut hosts: Vec<_> = (spares[..5].iter_mut())
        .filter_map(|spare| Some((find_rebuild_thread(spare)?, spare)))
        .collect();
    assert!(hosts.len() >= 2, "the replica has {} hosts", hosts.len());

    // The replica loses a worker, so the next one comes from the snapshot.
    cluster.run_client(1, "prune --before-epoch 6");
    wait_for_snapshot(&api, 4);
    hosts[1].1.stop(libc::SIGKILL);
    wait_until("the end of all workers of the lost replica", || {
        hosts.iter().all(|(thread_path, _)| !thread_path.exists())
    });
    wait_until("a lost replica", || {
        api.get_with_retries("/v1/epochs/6/seeds").status == 202
    });
    assert_eq!(hash_exports(&cluster.get_api(3), 6), expected);
}

#[test]
fn rebuild_whose_summary_exceeds_the_budget_is_refused_before_it_reads_input() {
    // These 1.2 million accounts need over 70 MB.
    let edges: String = (0..600_000)
        .map(|index| format!("{} {}\n", 2 * index, 2 * index + 1))
        .collect();
    let options = "--job job.toml --edges edges --set max_rebuild_bytes=60000000";
    let cluster = Cluster::start_with_files(1, &[("job.toml", JOB), ("edges", &edges)], options);
    let api = cluster.get_api(0);
    api.wait_for_summary(0);
    api.complete_epochs(EXPIRY_EPOCH_COUNT);
    let reply = api.get_after_rebuild("/v1/epochs/0/seeds");
    let message = reply.expect_error(507, "insufficient_memory");
    assert!(message.contains("needs at least"), "{message}");
}

/// A known issue: the Log service passes an epoch or a snapshot to the worker only once it is complete.
#[test]
#[should_panic(expected = "step_count has stayed 0")]
fn step_count_grows_while_a_rebuild_reads_a_large_epoch() {
    const TIMEOUT: Duration = Duration::from_secs(5);
    let format_edge = |index: u64| format!("{} {}\n", mix(2 * index), mix(2 * index + 1));
    let edges = String::from_iter((1..=600_000).map(format_edge));
    // At this rate, the rebuild reads only the first page of each partition.
    let options = "--job job.toml --edges edges --set rebuild_bytes_per_second=100";
    let cluster = Cluster::start_with_files(1, &[("job.toml", JOB), ("edges", &edges)], options);
    let api = cluster.get_api(0);
    api.wait_for_summary(0);
    api.complete_epochs(EXPIRY_EPOCH_COUNT);
    let get_progress = || -> Value {
        serde_json::from_str(&api.get_with_retries("/v1/epochs/0/seeds").text).unwrap()
    };
    wait_until("the start of the rebuild", || {
        get_progress()["phase"] == "reading"
    });
    let deadline = Instant::now() + TIMEOUT;
    wait_until("a step", || {
        assert!(Instant::now() < deadline, "step_count has stayed 0");
        get_progress()["step_count"] != 0
    });
}

/// A known issue: the lower bound omits the window, so this rebuild runs until its memory is full.
#[test]
#[should_panic(expected = "the rebuild needs more than")]
fn rebuild_whose_window_exceeds_the_budget_is_refused_before_it_reads_input() {
    let options = "--job job.toml --set max_rebuild_bytes=5000000";
    let mut cluster = Cluster::start_with_files(1, &[("job.toml", JOB)], options);
    let api = cluster.get_api(0);
    api.wait_for_summary(0);
    let create_message =
        |source: u64| json!({"type": "message", "source": source, "topics": [source.to_string()]});
    let epoch = api.send_epoch((0..150_000).map(create_message));
    api.wait_for_summary(api.complete_epochs(EXPIRY_EPOCH_COUNT));
    restart_cluster(&mut cluster);
    let reply = api.get_after_rebuild(&format!("/v1/epochs/{epoch}/seeds"));
    let message = reply.expect_error(507, "insufficient_memory");
    assert!(message.contains("needs at least"), "{message}");
}

/// A message takes several times the memory while its author has no community, so these fit only if the
/// rebuild has the graph first.
#[test]
fn rebuild_of_a_window_full_of_messages_needs_no_more_memory_than_the_job() {
    const AUTHOR_COUNT: u64 = 20_000;
    let edges = String::from_iter((1..=AUTHOR_COUNT).map(|source| format!("{source} 0\n")));
    let job = "epochs.interval_ms = 0\ntrending.window_epochs = 20";
    let options = "--job job.toml --edges edges --set max_rebuild_bytes=60000000";
    let mut cluster =
        Cluster::start_with_files(1, &[("job.toml", job), ("edges", &edges)], options);
    let api = cluster.get_api(0);
    api.wait_for_summary(0);
    for epoch in 1..=22_u64 {
        let create_message = |source: u64| {
            let topics = [0, 1].map(|index: u64| ((source + 2 * epoch + index) % 50).to_string());
            json!({"type": "message", "source": source, "topics": topics})
        };
        api.send_epoch((1..=AUTHOR_COUNT).map(create_message));
    }
    api.wait_for_summary(22);
    // The window of the first epoch starts with the graph, and that of the second after it.
    let paths = [19, 22].map(|epoch| format!("/v1/epochs/{epoch}/communities/0"));
    let expected = (paths.each_ref()).map(|path| api.get_with_retries(path).expect_json());
    api.complete_epochs(EXPIRY_EPOCH_COUNT);
    for (path, expected) in paths.iter().zip(expected).rev() {
        // The budget bounds the node's growth, which free pages would hide.
        restart_cluster(&mut cluster);
        assert_eq!(api.get_after_rebuild(path).expect_json(), expected);
    }
}

#[test]
fn pruning_keeps_pinned_and_later_epochs_answerable() {
    let mut cluster = start_cluster("");
    let api = cluster.get_api(0);
    (1..=14).for_each(|epoch| complete_busy_epoch(&api, epoch));
    let epochs = [5, 12, 14];
    let expected = epochs.map(|epoch| collect_answers(&api, epoch));
    let events_path = "/v1/events?from_epoch=12";
    let expected_events = api.get_with_retries(events_path).expect_text();

    api.send_with_retries(Method::PUT, "/v1/pins/99")
        .expect_error(404, "epoch_not_complete");
    api.send_with_retries(Method::PUT, "/v1/pins/5")
        .expect_json();
    api.send_with_retries(Method::POST, "/v1/prune?before_epoch=99")
        .expect_error(400, "invalid_request");
    let output = cluster.run_client(1, "prune --before-epoch 12");
    assert!(output.contains("[5] remain"), "{output}");
    wait_for_snapshot(&api, 3);
    api.complete_epochs(EXPIRY_EPOCH_COUNT);
    restart_cluster(&mut cluster);

    for api in cluster.list_apis(3) {
        assert_eq!(epochs.map(|epoch| collect_answers(&api, epoch)), expected);
        for path in [
            "/v1/epochs/4",
            "/v1/epochs/11/seeds",
            "/v1/events?from_epoch=0",
        ] {
            api.get_with_retries(path).expect_error(410, "epoch_pruned");
        }
    }
    api.send_with_retries(Method::PUT, "/v1/pins/6")
        .expect_error(410, "epoch_pruned");
    assert_eq!(api.get("/v1/status").expect_json()["oldest_epoch"], 12);
    assert_eq!(
        api.get_with_retries(events_path).expect_text(),
        expected_events
    );
    // The filtered events come from two partitions in each epoch, and from no snapshot part.
    let involves_account = |event: &Value| event["source"] == "1" || event["target"] == "1";
    let mut account_events = api.get(events_path).expect_json_lines();
    account_events.retain(involves_account);
    assert_eq!(account_events.len(), 6);
    let reply = api.get(&format!("{events_path}&account=1"));
    assert_eq!(reply.expect_json_lines(), account_events);

    // The second snapshot is built from the first.
    api.send_with_retries(Method::DELETE, "/v1/pins/5")
        .expect_json();
    wait_for_snapshot(&api, 10);
    restart_cluster(&mut cluster);
    // The snapshot survives the loss of the node that wrote it.
    api.wait_until_healthy(3);
    send_signal(cluster.get_pid(0), libc::SIGKILL);
    let api = cluster.get_api(1);
    api.get_with_retries("/v1/epochs/5")
        .expect_error(410, "epoch_pruned");
    assert_eq!(
        [12, 14].map(|epoch| collect_answers(&api, epoch)),
        expected[1..]
    );
}

#[test]
fn export_that_the_workers_cannot_copy_in_time_comes_from_a_rebuild() {
    // The workers keep an epoch for about 0.35 s, and the export is assumed to take 0.4 s.
    let job = "[epochs]\ninterval_ms = 1\n";
    let edges: String = (0..400_000)
        .map(|index| format!("{} {}\n", index / 500, 1000 + index % 500))
        .collect();
    let files = [("job.toml", job), ("edges", &edges)];
    let cluster = Cluster::start_with_files(3, &files, "--job job.toml --edges edges");
    // The client follows the redirect to a numbered epoch.
    let reply = (cluster.get_api(0)).get_with_retries("/v1/epochs/latest/export?format=edges");
    assert_eq!(reply.status, 202, "{}", reply.text);
    let output = cluster.run_client(1, "export --format edges");
    assert!(output.lines().collect::<BTreeSet<_>>() == edges.lines().collect());
}

#[test]
fn max_age_frees_log_segments_and_keeps_the_graph() {
    let job = "[trending]\nwindow_epochs = 3\n[retention]\nmax_age = \"5s\"\n";
    let cluster = Cluster::start(job);
    let api = cluster.get_api(0);
    let follow = r#"{"type":"follow","source":1,"target":2}"#;
    let topics: Vec<_> = (0..64).map(|index| format!("{index:0250}")).collect();
    let message = json!({"type": "message", "source": 1, "topics": topics});
    let body = format!("{follow}\n{}", format!("{message}\n").repeat(64));
    let log_directory = cluster.path().join("data/node-0/log");
    let send_batch = || {
        let reply = wait_for("a receipt", || {
            Some(api.post("/v1/events", &body)).filter(|reply| reply.status == 200)
        });
        api.wait_for_summary(reply.expect_json()["epoch"].as_u64().unwrap());
    };
    let mut peak_bytes = 0;
    wait_until("8 MiB of segments", || {
        send_batch();
        peak_bytes = count_segment_bytes(&log_directory);
        peak_bytes > 8 << 20
    });
    wait_until("deleted segments", || {
        count_segment_bytes(&log_directory) < peak_bytes / 2
    });
    api.get_with_retries("/v1/epochs/0")
        .expect_error(410, "epoch_pruned");

    // A replica's cursor starts a rebuild from the snapshot. It is found to be another replica's
    // only once the rebuild has reproduced the summary.
    let epoch = api
        .send_with_retries(Method::PUT, "/v1/pins/latest")
        .expect_json()["pins"][0]
        .take();
    let path = format!("/v1/epochs/{epoch}/accounts/2/followers");
    assert_eq!(api.get(&path).expect_json()["followers"], json!(["1"]));
    api.get_after_rebuild(&format!("{path}?after={}", 3_u64 << 32))
        .expect_error(409, "conflict");
}

/// Stops `cluster`, changes a byte in every 100 KB of the input segments of node `index`, and restarts.
fn corrupt_segments(cluster: &mut Cluster, index: usize) {
    cluster.stop();
    let list_paths = |path: PathBuf| {
        (fs::read_dir(path).into_iter().flatten()).map(|entry| entry.unwrap().path())
    };
    let mut byte_count = 0;
    for path in
        list_paths(cluster.path().join(format!("data/node-{index}/log"))).flat_map(list_paths)
    {
        let mut bytes = fs::read(&path).unwrap();
        (bytes.iter_mut().skip(50_000).step_by(100_000)).for_each(|byte| *byte ^= 1);
        byte_count += bytes.len();
        fs::write(path, bytes).unwrap();
    }
    assert!(byte_count > 2 << 20, "the segments have {byte_count} bytes");
    cluster.restart();
}

#[test]
fn corrupt_parts_of_a_snapshot_are_repaired_before_and_after_its_commit() {
    let edges =
        (0..400_000).map(|index| format!("{} {}\n", mix(index / 20), mix(mix(index) % 20_000)));
    let files = [("job.toml", JOB), ("edges", &String::from_iter(edges))];
    let mut cluster = Cluster::start_with_files(3, &files, "--job job.toml --edges edges");
    let api = cluster.get_api(2);
    let follow = json!({"type": "follow", "source": 1, "target": 2});
    send_events(&api, 0, 1, &[follow]);
    let mut epoch = 0;
    wait_until("a checkpoint", || {
        epoch = api.complete_epoch()["epoch"].as_u64().unwrap();
        api.get_with_retries("/v1/status").expect_json()["checkpoint_epoch"].as_u64() > Some(5)
    });
    let output = cluster.run_client(2, &format!("prune --before-epoch {epoch}"));
    let progress = api.get_with_retries("/v1/prune").expect_json();
    assert_eq!(progress["snapshot"], "waiting", "{output}");
    corrupt_segments(&mut cluster, 0);
    wait_for_snapshot(&api, epoch - 2);
    api.wait_until_healthy(3);
    corrupt_segments(&mut cluster, 1);

    // The cursor is found to be another replica's once a rebuild has reproduced the summary.
    let path = format!(
        "/v1/epochs/{epoch}/accounts/2/followers?after={}",
        3_u64 << 32
    );
    api.get_after_rebuild(&path).expect_error(409, "conflict");
}

#[test]
fn prune_waits_for_the_timer_to_seal_its_snapshot() {
    let cluster = Cluster::start("[epochs]\ninterval_ms = 3000\n[trending]\nwindow_epochs = 1\n");
    let api = cluster.get_api(0);
    let follow = serde_json::json!({"type": "follow", "source": 1, "target": 2});
    let receipt = api.send_events("/v1/events", [follow]);
    let epoch = receipt["epoch"].as_u64().unwrap() + 1;
    api.wait_for_summary(epoch);
    let address = cluster.ports.get_address(0);
    let command = format!("prune --before-epoch {epoch} --url {address}");
    let output = run_gyre(cluster.path(), &command).unwrap();
    let expected = format!("from epoch {epoch} on");
    assert!(output.contains(&expected), "{output}");
}

#[test]
fn prune_progress_is_not_reported_from_an_unconfirmed_view() {
    let cluster = start_cluster("");
    let api = cluster.get_api(0);
    api.wait_until_healthy(3);
    wait_until("an attempt of the pruner", || {
        api.get_with_retries("/v1/prune").expect_json()["snapshot"] == "idle"
    });
    // Node 0 cannot tell whether the other two have committed a prune.
    let pids = [1, 2].map(|index| cluster.get_pid(index));
    pids.into_iter().for_each(pause_process);
    let reply = api.get("/v1/prune");
    pids.iter().for_each(|&pid| send_signal(pid, libc::SIGCONT));
    reply.expect_error(503, "unavailable");
}

/// Expects `gyre prune` to fail with `expected_error` on full disks, and to succeed with 70% of
/// `min_free_disk_bytes` free.
fn check_prune_on_full_disks(has_checkpoint: bool, expected_error: &str) {
    let mut cluster = Cluster::start("[trending]\nwindow_epochs = 1\n");
    let api = cluster.get_api(0);
    let follow = r#"{"type":"follow","source":1,"target":2}"#;
    let receipt = api.send_events(
        "/v1/events",
        [serde_json::from_str::<Value>(follow).unwrap()],
    );
    let epoch = receipt["epoch"].as_u64().unwrap() + 1;
    api.wait_for_summary(epoch);
    let command = format!(
        "prune --before-epoch {epoch} --url {}",
        cluster.ports.get_address(0)
    );
    let is_checkpoint_committed =
        || api.get_with_retries("/v1/status").expect_json()["checkpoint_epoch"].is_u64();
    let mut prune_with_limit = |free_space_percent: u64| {
        cluster.stop();
        if !has_checkpoint {
            for path in list_checkpoint_directories(cluster.path()) {
                std::fs::remove_dir_all(path).unwrap();
            }
        }
        let space = OsFileSystem::new(cluster.path()).unwrap().get_disk_space();
        let min_free_bytes = space.unwrap().available_bytes / free_space_percent * 100;
        cluster.up_arguments += &format!(" --set min_free_disk_bytes={min_free_bytes}");
        cluster.restart();
        wait_until("a refusal", || {
            api.post("/v1/events", follow)
                .text
                .contains("is nearly full")
        });
        // Checkpoints are written with 25% of `min_free_disk_bytes` free.
        if !has_checkpoint && free_space_percent < 25 {
            wait_until("the loss of the checkpoint", || !is_checkpoint_committed());
        }
        run_gyre(cluster.path(), &command)
    };
    api.wait_until_healthy(3);
    wait_until("a checkpoint", is_checkpoint_committed);
    let output = prune_with_limit(10).unwrap_err();
    assert!(output.contains(expected_error), "{output}");
    let output = prune_with_limit(70).unwrap();
    assert!(
        output.contains(&format!("from epoch {epoch} on")),
        "{output}"
    );
}

#[test]
fn prune_frees_input_on_a_nearly_full_disk_or_fails_with_the_cause() {
    check_prune_on_full_disks(true, "free space on it for the snapshot");
}

#[test]
fn prune_without_a_checkpoint_frees_input_on_a_nearly_full_disk_or_fails_with_the_cause() {
    check_prune_on_full_disks(false, "free space on it for a checkpoint");
}

#[test]
fn restarted_pruner_commits_the_snapshot_that_it_has_requested() {
    let mut cluster = start_cluster("");
    let api = cluster.get_api(0);
    (1..=8).for_each(|epoch| complete_busy_epoch(&api, epoch));
    let prune_until_snapshot_is_written = |before_epoch: u64| {
        let path = format!("/v1/prune?before_epoch={before_epoch}");
        api.send_with_retries(Method::POST, &path).expect_json();
        wait_until("a written snapshot", || {
            api.get_with_retries("/v1/prune").expect_json()["snapshot"] == "waiting"
        });
    };
    prune_until_snapshot_is_written(6);
    prune_until_snapshot_is_written(8);
    restart_cluster(&mut cluster);
    prune_until_snapshot_is_written(8);

    let get_first_log_epoch = || {
        let pins = api.get_with_retries("/v1/pins").expect_json();
        pins["first_log_epoch"].as_u64().filter(|&epoch| epoch > 0)
    };
    api.complete_epoch();
    // The next snapshot needs another seal, so this is the first.
    assert_eq!(wait_for("a snapshot", get_first_log_epoch), 4);
}

#[test]
fn prune_returns_while_max_age_keeps_further_snapshots_due() {
    let job = "[trending]\nwindow_epochs = 3\n[retention]\nmax_age = \"5s\"\n";
    let cluster = Cluster::start_with_files(1, &[("job.toml", job)], "--job job.toml");
    let api = cluster.get_api(0);
    let send_batch = || {
        api.post("/v1/events", r#"{"type":"follow","source":1,"target":2}"#);
    };
    wait_until("a snapshot", || {
        send_batch();
        api.get_with_retries("/v1/pins").expect_json()["first_log_epoch"] != 0
    });
    let epoch = api.get_with_retries("/v1/pins").expect_json()["oldest_epoch"].take();
    let address = cluster.ports.get_address(0);
    let command = format!("prune --before-epoch {epoch} --url {address}");
    let directory = cluster.path().to_owned();
    let thread = std::thread::spawn(move || run_gyre(&directory, &command));
    wait_until("the end of the command", || {
        send_batch();
        thread.is_finished()
    });
    let output = thread.join().unwrap().unwrap();
    assert!(output.contains("The log keeps the input from"), "{output}");
}
