//! Checks how quickly a client leaves a failed zone whose URLs are first and adjacent.

use std::future::pending;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::http::StatusCode;
use axum::routing::get;
use futures::future::join_all;
use gyre_client::{Client, ClientConfig, SubscriptionOptions};
use reqwest::Method;
use serde_json::Value;
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::{sleep, timeout};

const ZONE_NODE_COUNT: usize = 20;
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Killed,
    Paused,
    RepliesWith(StatusCode),
}

const FAULTS: [Fault; 4] = [
    Fault::Killed,
    Fault::Paused,
    Fault::RepliesWith(StatusCode::SERVICE_UNAVAILABLE),
    Fault::RepliesWith(StatusCode::BAD_GATEWAY),
];

async fn start_server(router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = listener.local_addr().unwrap().to_string();
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

async fn start_failed_node(fault: Fault) -> String {
    let send_nothing =
        async || Body::from_stream(futures::stream::pending::<std::io::Result<String>>());
    let router = Router::new().route("/v1/subscribe", get(send_nothing));
    match fault {
        Fault::Paused => start_server(router.fallback(pending::<()>)).await,
        Fault::RepliesWith(status) => start_server(router.fallback(status)).await,
        Fault::Killed => {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
            let url = socket.local_addr().unwrap().to_string();
            tokio::spawn(async move {
                let _reserved_socket = socket;
                pending::<()>().await;
            });
            url
        }
    }
}

/// Starts a node that replies with its `node_index`.
async fn start_healthy_node(
    node_index: usize,
    probe_delay: Duration,
    reply_delay: Duration,
) -> String {
    let send_reply = move |body: Body| async move {
        axum::body::to_bytes(body, usize::MAX).await.unwrap();
        sleep(reply_delay).await;
        node_index.to_string()
    };
    let router = Router::new()
        .route("/healthz", get(move || sleep(probe_delay)))
        .route(
            "/v1/subscribe",
            get("event: complete\ndata: {\"epoch\":0}\n\n"),
        );
    start_server(router.fallback(send_reply)).await
}

async fn connect_after_zone_loss(fault: Fault) -> Client {
    let mut urls = join_all((0..ZONE_NODE_COUNT).map(|_| start_failed_node(fault))).await;
    for node_index in ZONE_NODE_COUNT..3 * ZONE_NODE_COUNT {
        urls.push(start_healthy_node(node_index, Duration::ZERO, Duration::ZERO).await);
    }
    Client::new(ClientConfig::new(urls)).unwrap()
}

async fn get_answering_node(client: &Client) -> usize {
    client.request(Method::GET, "/node").await.unwrap()
}

#[tokio::test]
async fn queries_uploads_and_subscriptions_leave_a_failed_zone() {
    let body = Value::from("x".repeat(3 << 20));
    for fault in FAULTS {
        let urls = connect_after_zone_loss(fault).await.urls().to_vec();
        let create_client = || Client::new(ClientConfig::new(&urls)).unwrap();
        let result = timeout(FAILOVER_TIMEOUT, get_answering_node(&create_client())).await;
        assert!(result.is_ok(), "query, {fault:?}");

        let client = create_client();
        let upload = client.request_with_body::<usize>(Method::POST, "/node", &body);
        let result = timeout(FAILOVER_TIMEOUT, upload).await;
        assert!(matches!(result, Ok(Ok(_))), "upload, {fault:?}: {result:?}");

        let mut subscription = create_client().subscribe(SubscriptionOptions {
            from_epoch: Some(0),
            ..SubscriptionOptions::default()
        });
        let result = timeout(
            FAILOVER_TIMEOUT,
            subscription.read_next_as::<Value, Value>(),
        )
        .await;
        assert!(
            matches!(result, Ok(Ok(_))),
            "subscription, {fault:?}: {result:?}"
        );
    }
}

#[tokio::test]
async fn clones_do_not_wait_for_a_node_that_is_known_to_have_failed() {
    let client = connect_after_zone_loss(Fault::Paused).await;
    get_answering_node(&client).await;
    let started_at = Instant::now();
    for _ in 0..20 {
        get_answering_node(&client.with_first_node(0)).await;
    }
    assert!(started_at.elapsed() < FAILOVER_TIMEOUT);
}

#[tokio::test]
async fn long_poll_stays_on_its_node_even_if_all_probes_are_slow() {
    for probe_delay in [Duration::ZERO, Duration::from_millis(400)] {
        let start_node = |node_index| start_healthy_node(node_index, probe_delay, FAILOVER_TIMEOUT);
        let urls = join_all((0..12).map(start_node)).await;
        let client = Client::new(ClientConfig::new(urls)).unwrap();
        assert_eq!(
            get_answering_node(&client).await,
            0,
            "probe_delay {probe_delay:?}"
        );
    }
}
