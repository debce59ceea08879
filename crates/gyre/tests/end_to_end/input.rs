//! Saving events and sealing epochs.

use std::io::{Read, Write};
use std::net::TcpStream;

use gyre_model::{BATCH_CONTENT_TYPE, MAX_BATCH_BYTES, parse_json_lines};
use reqwest::Method;
use serde_json::json;

use crate::support::{Cluster, MANUAL_SEAL_JOB, Reply, pause_process, send_signal, wait_for};

const FOLLOW: &str = "{\"type\":\"follow\",\"source\":1,\"target\":2}\n";
const UNFOLLOW: &str = "{\"type\":\"unfollow\",\"source\":1,\"target\":2}\n";

#[test]
fn rejected_batches_save_nothing() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    let first_batch = "/v1/events?producer=p&sequence=0";

    let body = format!("{FOLLOW}\n{{\"type\":\"follow\",\"source\":1,\"target\":-4}}\n");
    let message = api
        .post(first_batch, &body)
        .expect_error(400, "invalid_event");
    assert!(message.starts_with("line 3: \"target\""), "{message}");

    let oversized_body = FOLLOW.repeat(MAX_BATCH_BYTES / FOLLOW.len() + 1);
    api.post(first_batch, &oversized_body)
        .expect_error(413, "payload_too_large");

    let payload = parse_json_lines(FOLLOW.repeat(2).as_bytes())
        .unwrap()
        .finish();
    let request = api
        .create_request(Method::POST, first_batch)
        .header("Content-Type", BATCH_CONTENT_TYPE);
    Reply::receive(request.body(payload[..payload.len() - 1].to_vec()))
        .expect_error(400, "invalid_event");

    let long_name = format!("producer={}&sequence=0", "p".repeat(300));
    for query in [
        "producer=p",
        "sequence=0",
        "cursor=c",
        "producer=&sequence=0",
        "producer=p&sequence=-1",
        &long_name,
    ] {
        api.post(&format!("/v1/events?{query}"), FOLLOW)
            .expect_error(400, "invalid_request");
    }
    api.post("/v1/events?producer=p&sequence=1", FOLLOW)
        .expect_error(409, "sequence_gap");
    api.post("/v1/events?initial=true", FOLLOW)
        .expect_error(409, "conflict");

    let mut stream = TcpStream::connect(cluster.ports.get_address(0)).unwrap();
    write!(
        stream,
        "POST {first_batch} HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1000\r\n\r\n{FOLLOW}"
    )
    .unwrap();
    stream.shutdown(std::net::Shutdown::Write).unwrap();
    stream.read_to_end(&mut Vec::new()).unwrap();

    assert_eq!(api.complete_epoch()["event_count"], 0);
    assert_eq!(
        api.get("/v1/producers/p").expect_json(),
        json!({"next_sequence": 0, "cursor": null})
    );
}

#[test]
fn empty_binary_and_largest_batches_are_saved() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let api = cluster.get_api(1);
    assert_eq!(api.post("/v1/events", "").expect_json()["event_count"], 0);

    let payload = parse_json_lines(FOLLOW.as_bytes()).unwrap().finish();
    let request = api
        .create_request(Method::POST, "/v1/events")
        .header("Content-Type", BATCH_CONTENT_TYPE);
    assert_eq!(
        Reply::receive(request.body(payload)).expect_json()["event_count"],
        1
    );
    assert_eq!(api.complete_epoch()["edge_count"], 1);

    let event_count = MAX_BATCH_BYTES / UNFOLLOW.len();
    let body = UNFOLLOW.repeat(event_count) + &" ".repeat(MAX_BATCH_BYTES % UNFOLLOW.len());
    assert_eq!(
        api.post("/v1/events", &body).expect_json()["event_count"],
        event_count
    );
    let summary = api.complete_epoch();
    assert_eq!(
        json!([summary["event_count"], summary["edge_count"]]),
        json!([event_count, 0])
    );
}

#[test]
fn retry_on_any_node_returns_the_original_receipt() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let apis = cluster.list_apis(3);
    let send = |index: usize, sequence: u64, body| {
        apis[index].post(
            &format!("/v1/events?producer=a%2Fb%20%C3%A9&sequence={sequence}&cursor=at-{sequence}"),
            body,
        )
    };
    let receipt = send(0, 0, FOLLOW).expect_json();
    assert_eq!(
        json!([receipt["epoch"], receipt["offset"], receipt["event_count"]]),
        json!([1, 0, 1])
    );
    assert_eq!(send(1, 1, UNFOLLOW).expect_json()["offset"], 1);
    assert_eq!(apis[0].complete_epoch()["event_count"], 2);

    assert_eq!(send(2, 0, FOLLOW).expect_json(), receipt);
    send(2, 0, UNFOLLOW).expect_error(409, "sequence_conflict");
    let summary = apis[1].complete_epoch();
    assert_eq!(
        json!([
            summary["epoch"],
            summary["event_count"],
            summary["edge_count"]
        ]),
        json!([2, 0, 0])
    );
    assert_eq!(
        apis[2].get("/v1/producers/a%2Fb%20%C3%A9").expect_json(),
        json!({"next_sequence": 2, "cursor": "at-1"})
    );

    (2..64).for_each(|sequence| _ = send(0, sequence, "").expect_json());
    assert_eq!(send(1, 0, FOLLOW).expect_json(), receipt);
}

#[test]
fn seal_with_an_epoch_is_idempotent() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let apis = cluster.list_apis(3);
    for api in &apis {
        assert_eq!(
            api.post("/v1/epochs/seal?epoch=1", "").expect_json(),
            json!({"epoch": 1})
        );
    }
    apis[0]
        .post("/v1/epochs/seal?epoch=3", "")
        .expect_error(409, "conflict");
    for (api, epoch) in apis.iter().zip(2..) {
        assert_eq!(api.post("/v1/events", FOLLOW).expect_json()["epoch"], epoch);
        assert_eq!(
            api.post("/v1/epochs/seal", "").expect_json(),
            json!({"epoch": epoch})
        );
    }
}

#[test]
fn overload_is_refused_until_the_backlog_has_completed() {
    let options = "--job job.toml --set max_pending_bytes=10";
    let cluster = Cluster::start_with_files(3, &[("job.toml", MANUAL_SEAL_JOB)], options);
    let api = cluster.get_api(0);
    let backlog = FOLLOW.repeat(1000);
    api.post("/v1/events?producer=p&sequence=0", &backlog)
        .expect_json();

    let send_next_batch = || api.post("/v1/events?producer=p&sequence=1", UNFOLLOW);
    let reply = send_next_batch();
    let retry_after = reply.headers["Retry-After"].to_str().unwrap();
    assert!(retry_after.parse::<u32>().unwrap() >= 1);
    reply.expect_error(429, "overloaded");
    assert_eq!(api.complete_epoch()["event_count"], 1000);

    let receipt = wait_for("the batch is accepted", || {
        Some(send_next_batch()).filter(|reply| reply.status != 429)
    });
    assert_eq!(receipt.expect_json()["offset"], 1000);
    assert_eq!(api.complete_epoch()["edge_count"], 0);
}

#[test]
fn download_has_only_whole_epochs_and_is_refused_for_an_unsealed_one() {
    // A batch must exceed the socket buffers, so that the node is still reading at the next seal.
    const BATCH_LENGTH: usize = 40_000;
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    let send_batch = |partition, sequence, body: &str| {
        let path = format!("/v1/events?producer=p@{partition}&sequence={sequence}");
        api.post(&path, body).expect_json();
    };
    let messages = (0..BATCH_LENGTH).map(|index| {
        json!({"type": "message", "source": 1, "topics": [format!("{index:256}")]}).to_string()
    });
    let messages = Vec::from_iter(messages).join("\n");
    (0..3).for_each(|sequence| send_batch(1, sequence, &messages));
    api.complete_epoch();

    send_batch(0, 0, FOLLOW);
    for to_epoch in [2, 1000] {
        (api.get(&format!("/v1/events?to_epoch={to_epoch}")))
            .expect_error(404, "epoch_not_complete");
    }
    let request = api.create_request(Method::GET, "/v1/events");
    let download = request.send().unwrap();
    send_batch(1, 3, FOLLOW);
    api.complete_epoch();
    assert_eq!(download.text().unwrap().lines().count(), 3 * BATCH_LENGTH);
    let reply = api.get("/v1/events?from_epoch=2&to_epoch=2");
    assert_eq!(reply.expect_json_lines().len(), 2);
}

#[test]
fn pending_batches_of_a_producer_keep_their_order_across_a_failover() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    api.wait_until_healthy(3);
    let partition = wait_for("a partition that node 1 leads", || {
        api.get("/v1/status").expect_json()["nodes"][1]["led_partitions"][0].as_u64()
    });
    let format_path =
        |sequence| format!("/v1/events?producer=source@{partition}&sequence={sequence}");
    api.post(&format_path(0), "").expect_json();
    // Without a quorum, all batches are pending when the next leader is elected.
    let follower_pid = cluster.get_pid(2);
    let leader_pid = cluster.get_pid(1);
    pause_process(follower_pid);
    send_signal(leader_pid, libc::SIGKILL);
    std::thread::scope(|scope| {
        for sequence in 1..=8 {
            let (api, path) = (&api, format_path(sequence));
            scope.spawn(move || api.post(&path, "").expect_json());
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        send_signal(follower_pid, libc::SIGCONT);
    });
}
