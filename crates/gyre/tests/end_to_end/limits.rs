//! Oversized, malformed and slow requests on real sockets.

use std::io::{Read, Write};
use std::net::TcpStream;

use gyre_model::mix;

use crate::support::{Cluster, Load, TIMEOUT};

const FLOOD_CONNECTION_COUNT: usize = 64;

fn open_connection(address: &str, first_bytes: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.set_write_timeout(Some(TIMEOUT)).unwrap();
    // The node may refuse the request before it has been sent in full.
    _ = stream.write_all(first_bytes);
    stream
}

fn start_post(address: &str, header: &str) -> TcpStream {
    let request = format!("POST /v1/events HTTP/1.1\r\nHost: {address}\r\n{header}\r\n\r\n");
    open_connection(address, request.as_bytes())
}

/// Returns the status code, or `None` if the connection was closed without a reply.
fn read_status(mut stream: TcpStream) -> Option<u16> {
    let mut start = [0; 12];
    if let Err(error) = stream.read_exact(&mut start) {
        assert_ne!(
            error.kind(),
            std::io::ErrorKind::WouldBlock,
            "the connection stays open"
        );
        return None;
    }
    str::from_utf8(&start[9..]).ok()?.parse().ok()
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
    let flood: Vec<_> = (0..FLOOD_CONNECTION_COUNT)
        .map(|_| send_chunks(15))
        .collect();
    load.wait_for_progress(&cluster.get_api(0));
    let statuses: Vec<_> = flood.into_iter().map(read_status).collect();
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
