//! Expected failures. Each test asserts the promised behavior for a known issue of the README.

use std::io::{BufRead, BufReader};

use gyre_fs::{FileSystem, OsFileSystem};
use reqwest::Method;
use serde_json::json;

use crate::support::*;

/// The snapshot is written before the input that it replaces is deleted.
#[test]
#[should_panic(expected = "free space on it for the snapshot")]
fn prune_frees_a_disk_that_other_files_have_filled() {
    let files = [("job.toml", "trending.window_epochs = 1")];
    let mut cluster = Cluster::start_with_files(3, &files, "--job job.toml");
    let api = cluster.get_api(0);
    let follow = json!({"type": "follow", "source": 1, "target": 2});
    let epoch = api.send_events("/v1/events", [&follow])["epoch"]
        .as_u64()
        .unwrap()
        + 1;
    api.wait_for_summary(epoch);
    api.wait_until_healthy(3);
    wait_until("a checkpoint", || {
        api.get_with_retries("/v1/status").expect_json()["checkpoint_epoch"].is_u64()
    });
    cluster.stop();
    let space = OsFileSystem::new(cluster.path()).unwrap().get_disk_space();
    let min_free_bytes = space.unwrap().available_bytes * 10;
    cluster.up_arguments += &format!(" --set min_free_disk_bytes={min_free_bytes}");
    cluster.restart();
    wait_until("a refusal", || {
        let reply = api.post("/v1/events", &follow.to_string());
        reply.text.contains("is nearly full")
    });
    cluster.run_client(0, &format!("prune --before-epoch {epoch}"));
}

/// The id of an event is its bare epoch, unless the cluster was restored.
#[test]
#[should_panic(expected = "the other cluster has resumed the subscription")]
fn event_id_of_another_new_cluster_is_refused() {
    let clusters = [(); 2].map(|()| Cluster::start_with_files(1, &[], ""));
    let [api, other_api] = clusters.each_ref().map(|cluster| cluster.get_api(0));
    for api in [&api, &other_api] {
        api.wait_for_summary(1);
    }
    let events = api
        .create_request(Method::GET, "/v1/subscribe?from_epoch=0")
        .send()
        .unwrap();
    let mut lines = BufReader::new(events).lines().map(Result::unwrap);
    let id = lines.find_map(|line| Some(line.strip_prefix("id:")?.trim().to_owned()));
    let request = other_api.create_request(Method::GET, "/v1/subscribe");
    let reply = request.header("Last-Event-ID", id.unwrap()).send().unwrap();
    assert_ne!(
        reply.status(),
        200,
        "the other cluster has resumed the subscription"
    );
}

/// Without a `writer_id`, a second writer's batch equals a retry of the first one's.
#[test]
#[should_panic(expected = "the second writer's batch is acknowledged but not saved")]
fn equal_batch_of_a_second_writer_is_saved_or_refused() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let apis = cluster.list_apis(2);
    let message = r#"{"type":"message","source":1,"topics":["a"]}"#;
    let path = "/v1/events?producer=shared&sequence=0";
    apis[0].wait_until_healthy(3);
    apis[0].post(path, message).expect_json();
    let receipt_count = 1 + u64::from(apis[1].post(path, message).status == 200);
    let summary = apis[0].complete_epoch();
    assert_eq!(
        summary["event_count"], receipt_count,
        "the second writer's batch is acknowledged but not saved"
    );
}

/// pandas writes this header for a frame without column names, and the file is also a valid list of two edges.
#[test]
#[should_panic(expected = "the header is loaded as an edge")]
fn numeric_header_is_not_loaded_as_an_edge() {
    let cluster = Cluster::start_with_files(1, &[("edges", "0 1\n7 8\n")], "--edges edges");
    let summary = cluster.get_api(0).wait_for_summary(0);
    assert_eq!(summary["edge_count"], 1, "the header is loaded as an edge");
}
