//! HTTP on raw sockets, for clients that do not follow the protocol.

use std::io::{Read, Write};
use std::net::TcpStream;

use gyre_testing::TIMEOUT;

/// Connects to `address` and sends `first_bytes`.
pub fn open_connection(address: &str, first_bytes: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.set_write_timeout(Some(TIMEOUT)).unwrap();
    // The node may refuse the request before it has been sent in full.
    _ = stream.write_all(first_bytes);
    stream
}

/// Sends a request for `path` on a new connection.
pub fn start_get(address: &str, path: &str) -> TcpStream {
    let request = format!("GET {path} HTTP/1.1\r\nHost: {address}\r\n\r\n");
    open_connection(address, request.as_bytes())
}

/// Returns the status code, or `None` if the connection was closed without a reply.
pub fn read_status(mut stream: impl Read) -> Option<u16> {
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
