//! A graph that outgrows the memory limit.

use gyre_model::mix;

use crate::support::{Api, Cluster};

const LIMIT_BYTES: u64 = 256 << 20;
const EDGES_PER_BATCH: u64 = 20_000;

/// Returns the `index`th batch of follows, each between two new accounts.
fn build_batch(index: u64) -> String {
    let edges = index * EDGES_PER_BATCH..(index + 1) * EDGES_PER_BATCH;
    let format_edge = |edge: u64| {
        let (source, target) = (mix(2 * edge), mix(2 * edge + 1));
        format!("{{\"type\":\"follow\",\"source\":{source},\"target\":{target}}}\n")
    };
    edges.map(format_edge).collect()
}

fn get_resident_bytes(api: &Api) -> u64 {
    let metrics = api.get("/metrics").expect_text();
    let value = metrics
        .lines()
        .find_map(|line| line.strip_prefix("gyre_memory_resident_bytes "));
    value.expect("the metric is exported").parse().unwrap()
}

fn get_latest_epoch(api: &Api) -> u64 {
    api.get("/v1/epochs/latest").expect_json()["epoch"]
        .as_u64()
        .unwrap()
}

#[test]
fn input_is_refused_near_the_memory_limit_and_queries_continue() {
    let cluster =
        Cluster::start_with_files(3, &[], &format!("--set memory_limit_bytes={LIMIT_BYTES}"));
    let apis = cluster.list_apis(3);
    // Fast growth is refused early and briefly, so only repeated refusals mean that memory is full.
    let (mut batch_count, mut refusal_count) = (0, 0);
    while refusal_count < 30 {
        assert!(
            batch_count < 1000,
            "input is still accepted after {batch_count} batches"
        );
        let reply = apis[0].post("/v1/events", &build_batch(batch_count));
        let epoch = if reply.status == 200 {
            (batch_count, refusal_count) = (batch_count + 1, 0);
            reply.expect_json()["epoch"].as_u64().unwrap()
        } else {
            let message = reply.expect_error(503, "refused");
            assert!(
                message.contains("near its memory limit") && message.contains("of 256 MiB"),
                "{message}"
            );
            refusal_count += 1;
            get_latest_epoch(&apis[0]) + 1
        };
        apis[0].wait_for_summary(epoch);
    }

    let epoch = get_latest_epoch(&apis[0]);
    for api in &apis {
        assert_eq!(
            api.wait_for_summary(epoch)["edge_count"],
            batch_count * EDGES_PER_BATCH
        );
        let account = api.get_with_retries(&format!("/v1/epochs/latest/accounts/{}", mix(0)));
        assert_eq!(account.expect_json()["community_size"], 2);
        let resident_bytes = get_resident_bytes(api);
        assert!(
            resident_bytes < LIMIT_BYTES,
            "resident_bytes {resident_bytes} exceeds the limit"
        );
    }
}
