//! The memory that many readers of large replies take.

use std::net::TcpStream;

use serde_json::json;

use super::read_peak_memory_bytes;
use crate::support::{Cluster, MANUAL_SEAL_JOB, open_connection, read_status, start_get, wait_for};

fn start_node() -> Cluster {
    _ = rlimit::increase_nofile_limit(u64::MAX);
    let options = format!("--job job.toml --set memory_limit_bytes={}", 1 << 30);
    let cluster = Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], &options);
    cluster.get_api(0).wait_for_summary(0);
    cluster
}

/// Opens `count` requests for `path`, and reads nothing but their status.
fn open_paused_readers(cluster: &Cluster, path: &str, count: usize) -> Vec<TcpStream> {
    let address = cluster.ports.get_address(0);
    let clients = Vec::from_iter((0..count).map(|_| start_get(&address, path)));
    for client in &clients {
        // A node may reset the connection before its status is read here.
        let status = read_status(client);
        assert!(matches!(status, Some(200 | 429) | None), "{status:?}");
    }
    clients
}

fn wait_for_reset(clients: &[TcpStream]) {
    // `read_status` may have taken the error, but a socket that was reset has no peer.
    wait_for("a reset", || {
        clients.iter().find_map(|client| client.peer_addr().err())
    });
}

#[track_caller]
fn assert_peak_below(cluster: &Cluster, max_bytes: u64) {
    let peak_bytes = read_peak_memory_bytes(cluster.get_pid(0));
    assert!(peak_bytes < max_bytes, "peak_bytes is {peak_bytes}");
}

#[test]
fn subscribers_whose_event_is_unexpectedly_large_take_bounded_memory() {
    let cluster = start_node();
    let api = cluster.get_api(0);
    let clients = open_paused_readers(&cluster, "/v1/subscribe?changes=true&from_epoch=1", 300);
    let follow = |index| json!({"type": "follow", "source": 2 * index, "target": 2 * index + 1});
    api.send_epoch((0..24_000).map(follow));
    // Only a node whose replies have reached their limit resets a client.
    wait_for_reset(&clients);
    assert_peak_below(&cluster, 600 << 20);
}

#[test]
fn paused_downloads_of_large_changes_survive_one_that_reads() {
    const ACCOUNT_COUNT: usize = 200_000;
    let cluster = start_node();
    let api = cluster.get_api(0);
    let follow = |source| json!({"type": "follow", "source": source, "target": 0});
    api.wait_for_summary(api.send_epoch((1..ACCOUNT_COUNT).map(follow)));
    let (address, path) = (cluster.ports.get_address(0), "/v1/epochs/1/changes");
    // The reply to HTTP/1.0 has no chunk headers, and ends with the connection.
    let request = format!("GET {path} HTTP/1.0\r\n\r\n");
    let clients = [(); 2].map(|()| open_connection(&address, request.as_bytes()));
    for client in &clients {
        assert_eq!(read_status(client), Some(200));
    }
    let count_accounts = |text: &str| text.matches(r#""type":"added""#).count();
    assert_eq!(count_accounts(&api.get(path).text), ACCOUNT_COUNT);
    for client in clients {
        let text = std::io::read_to_string(client).expect("the download is not reset");
        assert_eq!(count_accounts(&text), ACCOUNT_COUNT);
    }
}

#[test]
fn listings_of_producers_with_long_cursors_take_bounded_memory() {
    let cluster = start_node();
    let cursor = "c".repeat(1024);
    std::thread::scope(|scope| {
        for thread_index in 0..20 {
            let (api, cursor) = (cluster.get_api(0), &cursor);
            scope.spawn(move || {
                for index in 0..50 {
                    let query =
                        format!("producer={thread_index}-{index}&sequence=0&cursor={cursor}");
                    api.post(&format!("/v1/events?{query}"), "").expect_json();
                }
            });
        }
    });
    let initial_bytes = read_peak_memory_bytes(cluster.get_pid(0));
    open_paused_readers(&cluster, "/v1/producers", 500);
    assert_peak_below(&cluster, initial_bytes + (150 << 20));
    let page = wait_for("a page", || {
        Some(cluster.get_api(0).get("/v1/producers")).filter(|reply| reply.status != 429)
    });
    assert_eq!(page.expect_json()["producers"][999]["cursor"], cursor);
}
