//! Serves small routers on real sockets.

use std::net::SocketAddr;

use axum::body::Body;
use axum::routing::{get, post};
use bytes::Bytes;
use futures::channel::mpsc;
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::runtime::{Builder, Runtime};

use super::*;

type ChunkSender = mpsc::UnboundedSender<io::Result<&'static str>>;

async fn start_server(router: Router, max_connection_count: usize) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let table = ConnectionTable::new(max_connection_count);
    tokio::spawn(accept_connections(
        listener,
        None,
        router,
        create_spare_memory(0),
        table,
    ));
    address
}

/// Sends `request` on a new connection, and reads the reply through `expected_text`.
async fn send_request(address: SocketAddr, request: &str, expected_text: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut reply = Vec::new();
    while !reply.ends_with(expected_text.as_bytes()) {
        reply.push(stream.read_u8().await.expect("the connection is closed"));
    }
    stream
}

/// Starts a download over HTTP/1.0, and reads its first chunk.
async fn start_download() -> (TcpStream, ChunkSender) {
    let (sender, chunks) = mpsc::unbounded();
    sender.unbounded_send(Ok("1 2\n")).unwrap();
    let body = Arc::new(Mutex::new(Body::from_stream(chunks)));
    let take_body = move || std::future::ready(std::mem::take(&mut *body.lock()));
    let address = start_server(Router::new().route("/", get(take_body)), 1).await;
    let stream = send_request(address, "GET / HTTP/1.0\r\n\r\n", "1 2\n").await;
    (stream, sender)
}

#[tokio::test]
async fn whole_http_1_0_download_ends_normally() {
    let (mut stream, sender) = start_download().await;
    (0..100_000).for_each(|_| sender.unbounded_send(Ok("3 4\n")).unwrap());
    drop(sender);
    assert_eq!(stream.read_to_end(&mut Vec::new()).await.unwrap(), 400_000);
}

#[tokio::test]
async fn failed_http_1_0_download_resets_the_connection() {
    let (mut stream, sender) = start_download().await;
    (sender.unbounded_send(Err(io::Error::other("a worker has failed")))).unwrap();
    let error = stream.read_to_end(&mut Vec::new()).await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);
}

#[test]
fn exit_during_an_http_1_0_download_resets_the_connection() {
    let runtime: Runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let (stream, _sender) = runtime.block_on(start_download());
    let stream = stream.into_std().unwrap();
    stream.set_nonblocking(false).unwrap();
    // This closes the server's socket without running its task, as the end of a process does.
    drop(runtime);
    let error = io::read_to_string(stream).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);
}

#[tokio::test]
async fn connection_that_waits_for_a_body_is_evicted_for_a_new_one() {
    let router = Router::new().route("/", post(async |body: Bytes| body));
    let address = start_server(router, 1).await;
    let header = "POST / HTTP/1.1\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n";
    let _stalled_stream = send_request(address, header, "100 Continue").await;
    send_request(address, &format!("{header}x"), "200 OK").await;
}

#[tokio::test]
async fn handler_that_panics_replies_with_500() {
    let router = Router::new().route("/", get(async || -> () { panic!("the key is invalid") }));
    let address = start_server(router, 1).await;
    send_request(
        address,
        "GET / HTTP/1.1\r\n\r\n",
        "500 Internal Server Error",
    )
    .await;
}
