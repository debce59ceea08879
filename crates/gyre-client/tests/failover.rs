//! Checks retries and failover against scripted nodes.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{Request, Response};
use axum::routing::get;
use futures::{StreamExt, stream};
use gyre_client::{
    Client, ClientConfig, ClientError, EventBatch, ExportFormat, SubscriptionEvent,
    SubscriptionOptions,
};
use gyre_model::api::{ErrorCode, SavedBatchHeader};
use gyre_model::{Event, Summary};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

const NEW_PRODUCER: &str = r#"{"next_sequence":0,"cursor":null}"#;
const RECEIPT: &str = r#"{"epoch":3,"partition":0,"offset":0,"event_count":1}"#;
/// The status of a scripted reply that never arrives.
const NO_REPLY: u16 = 0;

type Reply = (u16, Body);
/// Each request that any node received, as `node_index uri`.
type RequestLog = Arc<Mutex<Vec<String>>>;

fn succeed(body: impl Into<Body>) -> Reply {
    (200, body.into())
}

fn fail(status: u16, code: &str) -> Reply {
    (
        status,
        format!(r#"{{"error":{{"code":"{code}","message":"scripted"}}}}"#).into(),
    )
}

/// Starts two nodes that take their replies from one script.
async fn start_nodes(script: impl Into<VecDeque<Reply>>) -> (Client, RequestLog) {
    let (script, log) = (Arc::new(Mutex::new(script.into())), RequestLog::default());
    let mut urls = Vec::new();
    for node_index in 0..2 {
        let (script, log) = (Arc::clone(&script), Arc::clone(&log));
        let handle_request = move |request: Request<Body>| async move {
            log.lock()
                .unwrap()
                .push(format!("{node_index} {}", request.uri()));
            let (status, body) = script
                .lock()
                .unwrap()
                .pop_front()
                .expect("the script has ended");
            axum::body::to_bytes(request.into_body(), usize::MAX)
                .await
                .unwrap();
            if status == NO_REPLY {
                std::future::pending::<()>().await;
            }
            Response::builder()
                .status(status)
                .header("retry-after", "0")
                .body(body)
                .unwrap()
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(listener.local_addr().unwrap().to_string());
        let router = Router::new().route("/healthz", axum::routing::get("ok"));
        tokio::spawn(axum::serve(listener, router.fallback(handle_request)).into_future());
    }
    let config = ClientConfig {
        attempt_timeout: Duration::from_secs(3),
        ..ClientConfig::new(urls)
    };
    (Client::new(config).unwrap(), log)
}

fn build_batch() -> EventBatch {
    EventBatch::from_events(&[Event::AddSeed { source: 1 }]).unwrap()
}

fn format_summary(epoch: u64) -> String {
    serde_json::to_string(&Summary::new(epoch, Default::default())).unwrap()
}

fn start_at(epoch: u64) -> SubscriptionOptions {
    SubscriptionOptions {
        from_epoch: Some(epoch),
        ..SubscriptionOptions::default()
    }
}

fn format_error_event(code: &str) -> String {
    format!("event: error\ndata: {{\"error\":{{\"code\":\"{code}\",\"message\":\"\"}}}}\n\n")
}

fn format_announcements(epochs: &[u64]) -> String {
    epochs
        .iter()
        .map(|&epoch| {
            format!(
                "event: complete\nid: {epoch}\ndata: {}\n\n",
                format_summary(epoch)
            )
        })
        .collect()
}

#[tokio::test]
async fn producer_repeats_its_sequence_on_the_next_node() {
    let (client, log) = start_nodes([
        succeed(NEW_PRODUCER),
        (NO_REPLY, Body::empty()),
        fail(503, "refused"),
        succeed(RECEIPT),
        succeed(RECEIPT),
    ])
    .await;
    let mut producer = client.open_producer("a/b c").await.unwrap();
    assert_eq!(producer.send(&build_batch()).await.unwrap().epoch, 3);
    let mut batch = build_batch();
    batch.cursor = Some("line=7".into());
    producer.send(&batch).await.unwrap();
    assert_eq!(
        (producer.next_sequence(), producer.cursor()),
        (2, Some("line=7"))
    );
    let log = log.lock().unwrap();
    let suffix = &log[1][log[1].find("&writer_id=").unwrap()..];
    assert!(log[1..].iter().all(|it| it.ends_with(suffix)), "{log:?}");
    assert_eq!(
        Vec::from_iter(log.iter().map(|it| it.trim_end_matches(suffix))),
        [
            "0 /v1/producers/a%2Fb%20c",
            "0 /v1/events?producer=a%2Fb+c&sequence=0",
            "1 /v1/events?producer=a%2Fb+c&sequence=0",
            "0 /v1/events?producer=a%2Fb+c&sequence=0",
            "0 /v1/events?producer=a%2Fb+c&cursor=line%3D7&sequence=1",
        ],
    );
}

#[tokio::test]
async fn requests_and_subscriptions_leave_a_frozen_node_without_a_timeout() {
    // The node accepts a subscription, and answers nothing else.
    let silence = async || Body::from_stream(stream::pending::<std::io::Result<String>>());
    let router = Router::new().route("/v1/subscribe", axum::routing::get(silence));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let frozen_url = listener.local_addr().unwrap().to_string();
    tokio::spawn(axum::serve(listener, router.fallback(std::future::pending::<()>)).into_future());

    let script = [succeed(NEW_PRODUCER), succeed(format_announcements(&[0]))];
    let (healthy_nodes, _) = start_nodes(script).await;
    let config = ClientConfig {
        attempt_timeout: Duration::from_secs(3600),
        ..ClientConfig::new([&frozen_url, &healthy_nodes.urls()[0]])
    };
    let client = Client::new(config).unwrap();
    let requests = async {
        client.with_first_node(0).open_producer("name").await?;
        client.subscribe(start_at(0)).read_next().await
    };
    let result = tokio::time::timeout(Duration::from_secs(60), requests).await;
    assert!(
        matches!(result, Ok(Ok(SubscriptionEvent::Complete(_)))),
        "{result:?}"
    );
}

#[tokio::test]
async fn try_send_gives_up_only_on_a_batch_that_is_certainly_unsaved() {
    let overloaded = || fail(429, "overloaded");
    let (client, _) = start_nodes([
        succeed(NEW_PRODUCER),
        overloaded(),
        fail(503, "outcome_unknown"),
        overloaded(),
        succeed(RECEIPT),
    ])
    .await;
    let mut producer = client.open_producer("name").await.unwrap();
    assert_eq!(producer.try_send(&build_batch()).await.unwrap(), None);
    assert_eq!(producer.next_sequence(), 0);
    assert!(producer.try_send(&build_batch()).await.unwrap().is_some());
}

#[tokio::test]
async fn retried_refusals_are_counted() {
    let refused = || fail(503, "refused");
    let script = [
        succeed(NEW_PRODUCER),
        refused(),
        refused(),
        succeed(RECEIPT),
    ];
    let (client, _) = start_nodes(script).await;
    let mut producer = client.open_producer("name").await.unwrap();
    assert!(producer.try_send(&build_batch()).await.unwrap().is_some());
    assert_eq!([(); 2].map(|()| producer.take_refusal_count()), [2, 0]);
}

#[tokio::test]
async fn refusal_after_an_unknown_outcome_is_not_reported_as_a_refusal() {
    let mut script = vec![succeed(NEW_PRODUCER), fail(503, "outcome_unknown")];
    script.resize_with(100, || fail(503, "refused"));
    let (client, _) = start_nodes(script).await;
    let client = client.with_timeouts(Duration::from_secs(3), Duration::from_millis(300));
    let mut producer = client.open_producer("name").await.unwrap();
    let error = producer.send(&build_batch()).await.unwrap_err();
    assert!(
        error.is_transient() && error.code() != Some(ErrorCode::Refused),
        "{error:?}"
    );
}

#[tokio::test]
async fn read_reports_an_unavailable_node_instead_of_a_dead_one() {
    let (client, _) = start_nodes(Vec::from_iter((0..100).map(|_| fail(503, "unavailable")))).await;
    // A socket that does not listen refuses connections.
    let dead_socket = tokio::net::TcpSocket::new_v4().unwrap();
    dead_socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let urls = [
        client.urls()[0].clone(),
        dead_socket.local_addr().unwrap().to_string(),
    ];
    // The last attempt goes to either node.
    for timeout_ms in [10, 40, 100, 200, 400] {
        let config = ClientConfig {
            retry_timeout: Duration::from_millis(timeout_ms),
            ..ClientConfig::new(&urls)
        };
        let error = Client::new(config).unwrap().get_status().await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::Unavailable), "{error}");
    }
}

#[tokio::test]
async fn permanent_errors_are_not_retried() {
    let (client, log) = start_nodes([fail(401, "unauthorized")]).await;
    assert_eq!(
        client.get_status().await.unwrap_err().code(),
        Some(ErrorCode::Unauthorized)
    );
    assert_eq!(log.lock().unwrap().len(), 1);
}

#[tokio::test]
async fn queries_wait_for_a_rebuild_and_for_completion() {
    let (client, _) = start_nodes([
        fail(404, "epoch_not_complete"),
        (202, "{}".into()),
        succeed(format_summary(5)),
    ])
    .await;
    assert_eq!(client.wait_for_summary(5.into()).await.unwrap().epoch, 5);
}

#[tokio::test]
async fn subscription_resumes_after_its_last_epoch_and_rejects_gaps() {
    let truncated_reply = format_announcements(&[4, 5]) + "event: complete\ndata: {\"sta";
    let (client, log) = start_nodes([
        succeed(truncated_reply),
        succeed(format_announcements(&[6, 8])),
    ])
    .await;
    let mut subscription = client.subscribe(start_at(4));
    for expected_epoch in 4..=6 {
        let event = subscription.read_next().await.unwrap();
        assert!(
            matches!(event, SubscriptionEvent::Complete(event) if event.summary.epoch == expected_epoch)
        );
    }
    assert!(matches!(
        subscription.read_next().await,
        Err(ClientError::InvalidReply(_))
    ));
    assert_eq!(
        log.lock().unwrap()[1],
        "1 /v1/subscribe?provisional=false&from_epoch=6"
    );
}

#[tokio::test]
async fn subscription_leaves_a_silent_node_and_stays_on_one_with_heartbeats() {
    let silence = stream::pending::<std::io::Result<String>>();
    // The heartbeats last longer than the attempt timeout.
    let chunks =
        std::iter::repeat_n(": heartbeat\n\n".to_owned(), 40).chain([format_announcements(&[0])]);
    let chunks = stream::iter(chunks).then(|chunk| async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        std::io::Result::Ok(chunk)
    });
    let (client, log) = start_nodes([
        succeed(Body::from_stream(silence)),
        succeed(Body::from_stream(chunks)),
        succeed(format_announcements(&[0])),
    ])
    .await;
    let mut subscription = client.subscribe(start_at(0));
    subscription.read_next().await.unwrap();
    assert_eq!(log.lock().unwrap().len(), 2);
}

#[tokio::test]
async fn subscription_retries_only_after_a_transient_error_event() {
    let (client, _) = start_nodes([
        succeed(format_error_event("unavailable")),
        succeed(format_error_event("invalid_request")),
        succeed(format_announcements(&[0])),
    ])
    .await;
    let mut subscription = client.subscribe(start_at(0));
    let error = subscription.read_next().await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::InvalidRequest));
}

#[tokio::test]
async fn subscription_keeps_its_default_start_if_it_reconnects_before_an_event() {
    for (latest_reply, epoch) in [
        (succeed(format_summary(7)), 7),
        (fail(404, "epoch_not_complete"), 0),
    ] {
        let script = [
            latest_reply,
            succeed(": heartbeat\n\n"),
            succeed(format_announcements(&[epoch])),
        ];
        let (client, log) = start_nodes(script).await;
        let mut subscription = client.subscribe(SubscriptionOptions::default());
        subscription.read_next().await.unwrap();
        let path = format!("/v1/subscribe?provisional=false&from_epoch={epoch}");
        assert_eq!(
            log.lock().unwrap()[1..],
            [0, 1].map(|node| format!("{node} {path}"))
        );
    }
}

#[tokio::test]
async fn subscription_reports_an_error_event_that_recurs_without_a_heartbeat() {
    for (heartbeat, expected_code) in [
        ("", Some(ErrorCode::Unavailable)),
        (": rebuilding\n\n", None),
    ] {
        let body = heartbeat.to_owned() + &format_error_event("unavailable");
        // The delays before the reconnections exceed the retry timeout.
        let mut script = Vec::from_iter((0..30).map(|_| succeed(body.clone())));
        script.push(succeed(format_announcements(&[0])));
        let (client, _) = start_nodes(script).await;
        let client = client.with_timeouts(Duration::from_secs(60), Duration::from_millis(200));
        let result = client.subscribe(start_at(0)).read_next().await;
        assert_eq!(
            result.err().map(|error| error.code()),
            expected_code.map(Some)
        );
    }
}

#[tokio::test]
async fn saved_batches_resume_without_duplicates() {
    let encode_frame = |(epoch, offset)| {
        let batch = build_batch();
        let header = SavedBatchHeader {
            epoch,
            partition: 0,
            offset,
            byte_count: batch.body().len() as u32,
        };
        [&header.encode(), batch.body()].concat()
    };
    let positions = [(0, 0), (1, 1), (1, 2), (2, 3)];
    let frames = positions.map(encode_frame);
    let whole_reply = [
        frames[1..].concat(),
        SavedBatchHeader::default().encode().into(),
    ]
    .concat();
    let (client, log) = start_nodes([succeed(frames[..2].concat()), succeed(whole_reply)]).await;
    let mut batches = client.read_saved_batches(0..=2);
    for expected_position in positions {
        let (header, _) = batches.read_next().await.unwrap().unwrap();
        assert_eq!((header.epoch, header.offset), expected_position);
    }
    assert!(batches.read_next().await.unwrap().is_none());
    assert_eq!(
        log.lock().unwrap()[1],
        "1 /v1/events?format=batches&from_epoch=1&to_epoch=2"
    );
}

#[test]
fn invalid_configurations_are_rejected() {
    let valid_config = || ClientConfig::new(["localhost:7400/"]);
    assert_eq!(
        Client::new(valid_config()).unwrap().urls(),
        ["http://localhost:7400"]
    );
    for config in [
        ClientConfig::new(["ftp://localhost"]),
        ClientConfig {
            urls: Vec::new(),
            ..valid_config()
        },
        ClientConfig {
            token: Some("a\nb".into()),
            ..valid_config()
        },
        ClientConfig {
            ca_certificate: Some("not PEM".into()),
            ..valid_config()
        },
    ] {
        assert!(matches!(
            Client::new(config),
            Err(ClientError::InvalidConfig(_))
        ));
    }
}

/// Starts two nodes whose export of an epoch with two edges is `text`. If `is_hung`, the first node
/// then neither ends the reply nor answers probes.
async fn read_export(
    format: ExportFormat,
    text: &'static str,
    is_hung: bool,
) -> io::Result<String> {
    let mut urls = Vec::new();
    for is_hung in [is_hung, false] {
        let wait_if_hung = move || async move {
            if is_hung {
                std::future::pending::<()>().await;
            }
        };
        let send_export = move || async move {
            let chunks = stream::iter([text]).chain(stream::once(wait_if_hung()).map(|()| ""));
            Body::from_stream(chunks.map(io::Result::Ok))
        };
        let router = Router::new()
            .route("/healthz", get(wait_if_hung))
            .route("/v1/epochs/7/export", get(send_export));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(listener.local_addr().unwrap().to_string());
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    let client = Client::new(ClientConfig::new(urls)).unwrap();
    let (mut reader, mut text) = (
        client.export(7.into(), format).await.unwrap(),
        String::new(),
    );
    reader.read_to_string(&mut text).await.map(|_| text)
}

#[tokio::test]
async fn truncated_export_fails_even_if_its_body_ends_regularly() {
    let results = "{}\n{\"end\":true}\n";
    for (format, text, expected_text) in [
        (ExportFormat::Edges, "1 2\n3 45\n# end\n", "1 2\n3 45\n"),
        (ExportFormat::Edges, "# end\n", ""),
        (ExportFormat::Results, results, results),
    ] {
        assert_eq!(
            read_export(format, text, false).await.unwrap(),
            expected_text
        );
        for length in 0..text.len() {
            let error = read_export(format, &text[..length], false)
                .await
                .unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
        }
    }
}

#[tokio::test]
async fn export_from_a_hung_node_fails() {
    let export = read_export(ExportFormat::Edges, "1 2\n", true);
    let result = tokio::time::timeout(Duration::from_secs(50), export).await;
    assert!(result.unwrap().unwrap_err().to_string().contains("hangs"));
}

#[tokio::test]
async fn producer_name_is_sent_unchanged_or_rejected() {
    let (client, log) = start_nodes([succeed(NEW_PRODUCER)]).await;
    client.open_producer("a\t\r\n/%b").await.unwrap();
    assert_eq!(*log.lock().unwrap(), ["0 /v1/producers/a%09%0D%0A%2F%25b"]);
    for name in [".", ".."] {
        let result = client.open_producer(name).await;
        assert!(matches!(result, Err(ClientError::InvalidConfig(_))));
    }
}
