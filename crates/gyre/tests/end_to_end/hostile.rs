//! Hostile but valid traffic under a small memory limit.
//!
//! `GYRE_HOSTILE_SEEDS=100..400` selects other episodes than the few that run by default.

use std::time::Duration;

use gyre_model::Event;
use gyre_testing::{pause_process, send_signal, wait_until};
use gyre_workload::HostileEpisode;

use crate::memory::{LIMIT_BYTES, assert_within_limit, test_with_and_without_reserve};
use crate::support::{Api, Cluster, run_gyre};

const EPISODE_SIZE: u64 = 40_000;

/// Sends `events`, in halves if they are refused, and gives up on a refused short batch.
/// Returns the number of saved events.
fn send_events(api: &Api, events: &[Event]) -> usize {
    let lines = events
        .iter()
        .map(|event| serde_json::to_string(event).unwrap() + "\n");
    let (body, mut status) = (String::from_iter(lines), 0);
    wait_until("the end of throttling", || {
        status = api.post("/v1/events", &body).status;
        status != 429
    });
    match status {
        200 => events.len(),
        503 if body.len() < 40_000 => 0,
        503 => {
            let (first, second) = events.split_at(events.len() / 2);
            match send_events(api, first) {
                0 => 0,
                saved_count => saved_count + send_events(api, second),
            }
        }
        _ => panic!("a valid batch got status {status}"),
    }
}

/// Waits until every saved batch is complete, and returns a complete epoch that covers them.
fn wait_for_completion(api: &Api) -> u64 {
    let get_status = || api.get_with_retries("/v1/status").expect_json();
    let epoch = get_status()["open_epoch"].as_u64().unwrap() + 5;
    let reply = api.get_with_retries(&format!("/v1/epochs/{epoch}?wait_ms=100000"));
    assert_eq!(reply.status, 200, "{}", get_status()["blocked_on"]);
    epoch
}

fn hostile_traffic_completes_within_the_memory_limit(reserve_option: &str) {
    let seeds = std::env::var("GYRE_HOSTILE_SEEDS").unwrap_or("0..4".to_owned());
    let (first_seed, end_seed) = seeds
        .split_once("..")
        .expect("GYRE_HOSTILE_SEEDS is a range");
    let options = format!("--job job.toml --set memory_limit_bytes={LIMIT_BYTES} {reserve_option}");
    let job = ("job.toml", "[trending]\nwindow_epochs = 40\n");
    let cluster = Cluster::start_with_files(3, &[job], &options);
    let (api, pids) = (
        cluster.get_api(0),
        [0, 1, 2].map(|node| cluster.get_pid(node)),
    );
    let mut epochs = Vec::new();
    for seed in first_seed.parse::<u64>().unwrap()..end_seed.parse().unwrap() {
        wait_until("accepted input", || {
            send_events(&api, &[Event::AddSeed { source: 0 }]) == 1
        });
        let episode = HostileEpisode::new(seed, EPISODE_SIZE);
        println!("seed {seed}: {episode:?}");
        let mut batches = episode.generate_batches();
        let removals = batches.pop().unwrap();
        let send_batch = |events: &Vec<Event>| {
            std::thread::sleep(Duration::from_millis(100));
            100 * send_events(&api, events) / events.len()
        };
        println!(
            "saved percentages: {:?}",
            Vec::from_iter(batches.iter().map(send_batch))
        );
        epochs.push(wait_for_completion(&api).to_string());
        send_events(&api, &removals);
        wait_for_completion(&api);
        assert_within_limit(&pids);
    }
    let verify_output = cluster.run_client(0, &format!("verify --epoch {}", epochs.join(",")));
    assert_eq!(
        verify_output.matches("matches the reference").count(),
        epochs.len(),
        "{verify_output}"
    );
}
test_with_and_without_reserve!(hostile_traffic_completes_within_the_memory_limit);

#[test]
fn largest_summaries_are_committed_and_read_in_parts() {
    let cluster = Cluster::start("[epochs]\ninterval_ms = 0\n[trending]\ntop_k = 100\n");
    let api = cluster.get_api(0);
    let post = |source, numbers: std::ops::Range<u64>| Event::Message {
        source,
        topics: numbers.map(|number| format!("{number:0256}")).collect(),
    };
    api.send_epoch((0..100).flat_map(|source| {
        let target = 100 + source;
        [
            Event::Follow { source, target },
            post(source, 0..50),
            post(source, 50..100),
        ]
    }));
    // A node that has missed these summaries cannot get them in one message.
    let pid = cluster.get_pid(2);
    pause_process(pid);
    let epoch = (0..30)
        .map(|_| api.send_epoch([post(0, 0..1)]))
        .max()
        .unwrap();
    send_signal(pid, libc::SIGCONT);
    for epoch in [epoch, 2] {
        let summary = cluster.get_api(2).wait_for_summary(epoch);
        assert_eq!(summary["top_communities"][0]["trending"][0]["count"], epoch);
        assert_eq!(summary["top_communities"][99]["trending"][99]["count"], 1);
    }
    api.wait_until_healthy(3);

    std::fs::write(
        cluster.path().join("large.toml"),
        "[trending]\ntop_k = 101\n",
    )
    .unwrap();
    let port = cluster.ports.first_port + 3;
    let arguments = format!("up --data-dir other --port {port} --job large.toml");
    let error = run_gyre(cluster.path(), &arguments).unwrap_err();
    assert!(error.contains("top_k must be at most 100"), "{error}");
}
