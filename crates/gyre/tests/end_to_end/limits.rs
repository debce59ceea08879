//! Oversized, malformed and slow requests on real sockets.

#[cfg(target_os = "linux")]
mod large_reads;
mod readers;

use std::io::Write;
use std::net::TcpStream;

use gyre_model::mix;
use serde_json::json;

use crate::support::{
    Cluster, Load, MANUAL_SEAL_JOB, open_connection, read_status, start_get, wait_for,
};

const EXCESS_CONNECTION_COUNT: usize = 64;

fn start_post(address: &str, header: &str) -> TcpStream {
    let request = format!("POST /v1/events HTTP/1.1\r\nHost: {address}\r\n{header}\r\n\r\n");
    open_connection(address, request.as_bytes())
}

fn read_peak_memory_bytes(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status
        .lines()
        .find(|line| line.starts_with("VmHWM"))
        .unwrap();
    line.split_whitespace()
        .nth(1)
        .unwrap()
        .parse::<u64>()
        .unwrap()
        << 10
}

#[test]
fn abusive_requests_are_refused_in_bounded_memory_while_the_job_continues() {
    let cluster = Cluster::start("");
    let (address, pid) = (cluster.ports.get_address(0), cluster.get_pid(0));
    let peer_address = cluster.ports.get_address(1000);
    let load = Load::start(cluster.list_apis(3));
    let initial_peak_bytes = read_peak_memory_bytes(pid);

    let stalled_body = start_post(&address, "Content-Length: 100");
    let silent_peer = open_connection(&peer_address, b"");
    assert_eq!(
        read_status(start_post(&address, "Content-Length: 99999999999")),
        Some(413)
    );
    let long_header = format!("X-Padding: {}", "x".repeat(1 << 20));
    assert_eq!(read_status(start_post(&address, &long_header)), Some(431));
    let noise: Vec<_> = (0..1 << 20).map(|index| mix(index) as u8).collect();
    assert_eq!(read_status(open_connection(&address, &noise)), Some(400));
    assert_eq!(read_status(open_connection(&peer_address, &noise)), None);

    let chunk = format!("100000\r\n{}\r\n", " ".repeat(1 << 20));
    let send_chunks = |chunk_count| {
        let mut stream = start_post(&address, "Transfer-Encoding: chunked");
        _ = (0..chunk_count).try_for_each(|_| stream.write_all(chunk.as_bytes()));
        stream
    };
    assert_eq!(read_status(send_chunks(20)), Some(413));

    // Together these unfinished bodies are almost 1 GiB, and the node buffers at most 256 MiB.
    let connections: Vec<_> = (0..EXCESS_CONNECTION_COUNT)
        .map(|_| send_chunks(15))
        .collect();
    load.wait_for_progress(&cluster.get_api(0));
    let statuses: Vec<_> = connections.into_iter().map(read_status).collect();
    assert!(
        statuses.contains(&Some(429)) && statuses.contains(&Some(408)),
        "{statuses:?}"
    );
    let growth_bytes = read_peak_memory_bytes(pid) - initial_peak_bytes;
    println!("peak memory grew by {growth_bytes} bytes");
    assert!(
        growth_bytes < 600 << 20,
        "peak memory grew by {growth_bytes} bytes"
    );

    assert_eq!(read_status(stalled_body), Some(408));
    assert_eq!(read_status(silent_peer), None);
    load.wait_for_progress(&cluster.get_api(0));
    load.stop_and_verify(&cluster.list_apis(3));
}

#[test]
fn clients_that_do_not_read_take_bounded_memory_and_delay_no_write() {
    const LIMIT_BYTES: u64 = 512 << 20;
    _ = rlimit::increase_nofile_limit(u64::MAX);
    let edges: String = (1..=10_000)
        .map(|index| format!("1 {}\n", mix(index)))
        .collect();
    let files = [
        ("job.toml", MANUAL_SEAL_JOB),
        ("edges", &edges),
        ("seeds", "1\n"),
    ];
    let options = format!(
        "--job job.toml --edges edges --seeds seeds --set memory_limit_bytes={LIMIT_BYTES}"
    );
    let cluster = Cluster::start_with_files(1, &files, &options);
    let (api, address) = (cluster.get_api(0), cluster.ports.get_address(0));
    // Long topics in ten communities make the series larger than any socket buffer.
    let topics: Vec<_> = (0..10).map(|index| format!("{index:0256}")).collect();
    api.send_epoch((10..20).flat_map(|source| {
        [
            json!({"type": "follow", "source": source, "target": source + 10}),
            json!({"type": "message", "source": source, "topics": topics}),
        ]
    }));
    let last_epoch = api.complete_epochs(250);

    let paths = [
        ("/v1/epochs", 100),
        ("/v1/epochs/latest/accounts/1/following?limit=10000", 50),
        ("/v1/subscribe?from_epoch=0", 50),
    ];
    let mut clients = Vec::new();
    for (path, client_count) in paths {
        clients.extend((0..client_count).map(|_| start_get(&address, path)));
    }
    for client in &clients {
        // A node may reset the connection before its status is read here.
        let status = read_status(client);
        assert!(matches!(status, Some(200 | 429) | None), "{status:?}");
    }
    api.post("/v1/events", r#"{"type":"follow","source":2,"target":3}"#)
        .expect_json();
    api.get("/v1/epochs/latest/accounts/1").expect_json();
    let series = wait_for("a series", || {
        Some(api.get("/v1/epochs")).filter(|reply| reply.status != 429)
    });
    assert!(series.text.len() > 6 << 20, "{}", series.text.len());
    let series = series.expect_json();
    assert_eq!(
        series["summaries"][last_epoch as usize]["epoch"],
        last_epoch
    );
    let peak_bytes = read_peak_memory_bytes(cluster.get_pid(0));
    println!("peak_bytes is {peak_bytes}");
    assert!(
        peak_bytes < LIMIT_BYTES / 5 * 4,
        "peak_bytes is {peak_bytes}"
    );
}
