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
