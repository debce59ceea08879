//! The limit on permanent producers, and `gyre producers`.

use std::io::Write;
use std::net::TcpStream;

use futures::{StreamExt, stream};
use gyre_client::{Client, ClientConfig, EventBatch};
use gyre_model::api::ErrorCode;
use reqwest::Method;
use serde_json::{Value, json};

use crate::support::*;

/// Gives partition 0 its limit of permanent producers.
fn fill_partition(cluster: &Cluster) {
    let client = Client::new(ClientConfig::new([cluster.ports.get_address(0)])).unwrap();
    let register_producer = async |index| {
        let name = format!("other-{index}@0");
        client.register_producer(&name).await.unwrap();
    };
    let requests = stream::iter(0..20_000).for_each_concurrent(100, register_producer);
    tokio::runtime::Runtime::new().unwrap().block_on(requests);
}

#[test]
fn full_partition_refuses_a_named_load_before_it_saves_anything() {
    let edges: String = (0..200_000).map(|id| format!("{id} {id}\n")).collect();
    let files = [("edges", edges.as_str()), ("job.toml", MANUAL_SEAL_JOB)];
    let cluster = Cluster::start_with_files(3, &files, "--job job.toml");
    let api = cluster.get_api(0);
    fill_partition(&cluster);

    let url = cluster.ports.get_address(0);
    let named_load = format!("load edges --producer import --url {url}");
    let error = run_gyre(cluster.path(), &named_load).unwrap_err();
    assert!(error.contains("gyre producers delete"), "{error}");
    assert_eq!(api.complete_epoch()["event_count"], 0);
    api.post("/v1/events?producer=new@0&sequence=0", "")
        .expect_error(409, "too_many_producers");
    cluster.run_client(0, "load edges");
    assert_eq!(api.complete_epoch()["event_count"], 200_000);

    cluster.run_client(0, "producers delete other-7@0");
    let list = cluster.run_client(0, "producers list --prefix other- --json");
    let list: Vec<Value> = serde_json::from_str(&list).unwrap();
    let expected_first = json!({"name": "other-0@0", "next_sequence": 0, "cursor": null});
    assert_eq!((list.len(), &list[0]), (19_999, &expected_first));
    cluster.run_client(0, "producers delete --prefix other-");
    run_gyre(cluster.path(), &named_load).unwrap();
    assert_eq!(api.complete_epoch()["event_count"], 200_000);
}

#[tokio::main]
async fn send_empty_batches(urls: Vec<String>, first_node: usize, batch_count: usize) {
    let client = Client::new(ClientConfig::new(urls)).unwrap();
    let client = client.with_first_node(first_node);
    let mut producer = client.open_producer("source@0").await.unwrap();
    for _ in 0..batch_count {
        let batch = EventBatch::from_json_lines("");
        producer.send(&batch).await.unwrap();
    }
}

#[test]
fn producer_moves_to_the_leader_of_its_partition() {
    let cluster = Cluster::start_with_files(3, &[], "");
    let count_batches = |node_index| -> u64 {
        let series = (cluster.get_api(node_index)).get_metric("gyre_http_requests_total");
        let series = (series.iter()).filter(|(labels, _)| labels.contains("POST /v1/events\""));
        series.map(|(_, count)| count).sum()
    };
    let urls = Vec::from_iter((0..3).map(|index| cluster.ports.get_address(index)));
    for first_node in 0..3 {
        send_empty_batches(urls.clone(), first_node, 20);
    }
    // Each producer would otherwise leave 20 batches on its first node.
    let counts = [0, 1, 2].map(count_batches);
    assert!(counts.iter().any(|&count| count >= 39), "{counts:?}");
}

const FIRST_BATCH_PATH: &str = "/v1/events?producer=source&sequence=0";

/// Sends a request to node 0 without its last byte, which holds it back as a slow network would.
pub fn start_delayed_request(cluster: &Cluster, request_line: &str) -> TcpStream {
    let mut stream = TcpStream::connect(cluster.ports.get_address(0)).unwrap();
    let header = format!("{request_line} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r");
    stream.write_all(header.as_bytes()).unwrap();
    stream
}

pub fn finish_delayed_request(mut stream: TcpStream) -> String {
    stream.write_all(b"\n").unwrap();
    std::io::read_to_string(stream).unwrap()
}

fn get_next_sequence(api: &Api) -> Value {
    api.get_with_retries("/v1/producers/source").expect_json()["next_sequence"].take()
}

/// Registers the producer `name`, which has been deleted, and saves its batch 0.
fn recreate_producer(api: &Api, name: &str) {
    let reply = api.send_with_retries(Method::PUT, &format!("/v1/producers/{name}"));
    let generation = &reply.expect_json()["generation"];
    let path = format!("/v1/events?producer={name}&sequence=0&generation={generation}");
    api.send_with_retries(Method::POST, &path).expect_json();
}

#[test]
fn late_copy_of_a_deletion_spares_the_recreated_producer() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let api = cluster.get_api(1);
    for (query, path, arguments) in [
        ("?name=source", "/source?", "source"),
        ("", "?prefix=s&", "--prefix s"),
    ] {
        let reply = api.get(&format!("/v1/producer-fence{query}")).expect_json();
        let parameter = format!("fence={}", reply["fence"].as_str().unwrap());
        let late_copies = [(parameter.as_str(), 204), ("", 428)].map(|(parameter, status)| {
            let request_line = format!("DELETE /v1/producers{path}{parameter}");
            (start_delayed_request(&cluster, &request_line), status)
        });
        cluster.run_client(1, &format!("producers delete {arguments}"));
        recreate_producer(&api, "source");
        for (late_copy, status) in late_copies {
            let reply = finish_delayed_request(late_copy);
            assert!(reply.starts_with(&format!("HTTP/1.1 {status}")), "{reply}");
            assert_eq!(get_next_sequence(&api), 1);
        }
        api.send_with_retries(
            Method::DELETE,
            &format!("/v1/producers{path}fence={}", u64::MAX),
        )
        .expect_error(400, "invalid_request");
    }
}

#[test]
fn abandoned_batches_do_not_enter_a_deleted_or_recreated_producer() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let (api, pid) = (cluster.get_api(1), cluster.get_pid(0));
    cluster.get_api(0).wait_until_healthy(3);
    pause_process(pid);
    for index in 0..30 {
        for (name, sequence) in [(format!("deleted-{index}"), 0), (format!("p{index}"), 1)] {
            let path = format!("/v1/events?producer={name}&sequence=");
            let mut stream = start_delayed_request(&cluster, &format!("POST {path}{sequence}"));
            stream.write_all(b"\n").unwrap();
            drop(stream);
            api.send_with_retries(Method::POST, &format!("{path}0"))
                .expect_json();
            let reply = api.send_with_retries(Method::DELETE, &format!("/v1/producers/{name}"));
            assert_eq!(reply.status, 204);
        }
        recreate_producer(&api, &format!("p{index}"));
    }
    send_signal(pid, libc::SIGCONT);
    cluster.get_api(0).wait_until_healthy(3);
    cluster.get_api(0).complete_epoch();
    let list = api.get_with_retries("/v1/producers").expect_json();
    let producers = list["producers"].as_array().unwrap().iter();
    let next_sequences = Vec::from_iter(producers.map(|producer| &producer["next_sequence"]));
    assert_eq!(next_sequences, [1; 30]);
}

#[test]
fn late_copy_of_a_first_batch_is_not_saved_after_the_deletion() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let api = cluster.get_api(1);
    let late_copy = start_delayed_request(&cluster, &format!("POST {FIRST_BATCH_PATH}"));
    api.post(FIRST_BATCH_PATH, "").expect_json();
    cluster.run_client(1, "producers delete source");
    let reply = finish_delayed_request(late_copy);
    assert_eq!(get_next_sequence(&api), 0, "the late copy was saved");
    assert!(reply.starts_with("HTTP/1.1 428"), "{reply}");
}

#[test]
fn client_of_a_deleted_producer_fails_and_a_new_one_starts_again() {
    let cluster = Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], "--job job.toml");
    let client = Client::new(ClientConfig::new([cluster.ports.get_address(0)])).unwrap();
    let batch = EventBatch::from_json_lines(r#"{"type":"follow","source":1,"target":2}"#);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for expected_offset in 0..3 {
            let mut producer = client.open_producer("a@0").await.unwrap();
            client.delete_producer("unrelated@0").await.unwrap();
            assert_eq!(producer.send(&batch).await.unwrap().offset, expected_offset);
            client.delete_producer("a@0").await.unwrap();
            let error = producer.repeat_last_batch(&batch).await.unwrap_err();
            assert_eq!(error.code(), Some(ErrorCode::ProducerExpired), "{error}");
        }
    });
}

#[test]
fn second_writer_with_another_cursor_gets_a_conflict() {
    let cluster = Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], "--job job.toml");
    let api = cluster.get_api(0);
    let cursors = ["", "&cursor=", "&cursor=file-1", "&cursor=file-2"];
    for (index, saved_cursor) in cursors.into_iter().enumerate() {
        let post_batch = |cursor| {
            let path = format!("/v1/events?producer={index}&sequence=0{cursor}");
            api.send_with_retries(Method::POST, &path)
        };
        let receipt = post_batch(saved_cursor).expect_json();
        for cursor in cursors.into_iter().filter(|&cursor| cursor != saved_cursor) {
            post_batch(cursor).expect_error(409, "sequence_conflict");
        }
        assert_eq!(post_batch(saved_cursor).expect_json(), receipt);
    }
}

#[test]
fn second_writer_with_equal_events_gets_a_conflict() {
    let cluster = Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], "--job job.toml");
    let api = cluster.get_api(0);
    let client = Client::new(ClientConfig::new([cluster.ports.get_address(0)])).unwrap();
    let batch = EventBatch::from_json_lines(r#"{"type":"follow","source":1,"target":2}"#);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut first = client.open_producer("a").await.unwrap();
        let mut second = client.open_producer("a").await.unwrap();
        let mut third = client.open_producer("a").await.unwrap();
        let receipt = first.send(&batch).await.unwrap();
        let error = second.send(&batch).await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::SequenceConflict), "{error}");
        third.accept_equal_batches();
        assert_eq!(third.send(&batch).await.unwrap(), receipt);

        let resumed = client.open_producer("a").await.unwrap();
        assert_eq!(resumed.repeat_last_batch(&batch).await.unwrap(), receipt);
        let empty_batch = EventBatch::from_json_lines("");
        assert!(resumed.repeat_last_batch(&empty_batch).await.is_err());
    });
    let post_batch = |query| api.send_with_retries(Method::POST, &format!("/v1/events?{query}"));
    let receipt = post_batch("producer=b&sequence=0&writer_id=7").expect_json();
    assert_eq!(
        post_batch("producer=b&sequence=0&writer_id=7").expect_json(),
        receipt
    );
    post_batch("producer=b&sequence=0").expect_error(409, "sequence_conflict");
    assert_eq!(
        post_batch("producer=b&sequence=0&any_writer=true").expect_json(),
        receipt
    );
    for query in [
        "writer_id=7",
        "any_writer=true",
        "producer=b&sequence=1&writer_id=0",
    ] {
        assert_eq!(post_batch(query).status, 400, "{query}");
    }
}

/// The batch exceeds its partition's share of the memory budget, and holds that until its epoch is complete.
#[test]
fn retry_of_a_saved_batch_gets_its_receipt_before_any_admission_check() {
    let options = "--job job.toml --set memory_limit_bytes=256000000";
    let cluster = Cluster::start_with_files(3, &[("job.toml", MANUAL_SEAL_JOB)], options);
    let (api, path) = (cluster.get_api(0), "/v1/events?producer=a&sequence=0");
    let body = "{\"type\":\"follow\",\"source\":1,\"target\":2}\n".repeat(300_000);
    let post_batch = |transient_statuses: &[u16]| {
        let reply = wait_for("a reply", || {
            Some(api.post(path, &body)).filter(|reply| !transient_statuses.contains(&reply.status))
        });
        reply.expect_json()
    };
    let receipt = post_batch(&[429, 503]);
    for _ in 0..4 {
        assert_eq!(post_batch(&[503]), receipt);
    }
}
