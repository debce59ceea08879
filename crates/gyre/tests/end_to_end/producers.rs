//! The limit on permanent producers, and `gyre producers`.

use futures::{StreamExt, stream};
use gyre_client::{Client, ClientConfig};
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
