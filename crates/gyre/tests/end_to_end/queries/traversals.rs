//! `rank` from any seeds and `path`, through HTTP and the command line.

use serde_json::json;

use super::start_at_epoch_1;
use crate::support::{Cluster, MANUAL_SEAL_JOB};

#[test]
fn every_node_ranks_from_any_seeds_and_finds_paths() {
    let cluster = start_at_epoch_1();
    let request = r#"{"seeds":["5"],"iterations":2,"units_per_seed":1000,"limit":2}"#;
    for api in cluster.list_apis(3) {
        let accounts = json!([
            {"account": "5", "rank_units": 1361, "degree": 1},
            {"account": "4", "rank_units": 850, "degree": 2},
        ]);
        assert_eq!(
            api.post("/v1/epochs/latest/rank", request).expect_json(),
            json!({"status": "complete", "epoch": 1, "accounts": accounts})
        );
        for (epoch, path) in [(0, json!(null)), (1, json!(["1", "3", "4", "5"]))] {
            assert_eq!(
                api.get(&format!("/v1/epochs/{epoch}/path?from=1&to=5"))
                    .expect_json(),
                json!({"status": "complete", "epoch": epoch, "path": path})
            );
        }
    }
    let run_query = |arguments| {
        let output = cluster.run_client(1, &format!("query {arguments}"));
        Vec::from_iter(output.split_whitespace()).join(" ")
    };
    assert_eq!(
        run_query(
            "rank 1 --direction forward --iterations 1 --units-per-seed 200 --order-by rank_units --epoch 0"
        ),
        "epoch 0 ACCOUNT RANK UNITS DEGREE 1 200 2 2 85 1 3 85 1"
    );
    assert_eq!(
        run_query("path 5 1 --direction reverse"),
        "epoch 1 5 4 3 2 1"
    );
    assert_eq!(
        run_query("path 1 5 --max-degree 2"),
        "epoch 1 no path within --max-hops 6 and --max-degree 2"
    );
}

#[test]
fn traversals_use_the_jobs_damping_and_refuse_invalid_or_excessive_requests() {
    let cluster = Cluster::start(&format!(
        "{MANUAL_SEAL_JOB}\n[rank]\ndamping_percent = 100\n"
    ));
    let api = cluster.get_api(0);
    api.send_epoch(
        (1..=50_000).map(|source| json!({"type": "follow", "source": source, "target": 0})),
    );
    let compute_rank = |body| api.post("/v1/epochs/1/rank?wait_ms=60000", body);
    assert_eq!(
        compute_rank(r#"{"seeds":[7],"iterations":1,"limit":2}"#).expect_json()["accounts"][1],
        json!({"account": "0", "rank_units": 262144, "degree": 50_000})
    );
    let body = r#"{"seeds":[0],"iterations":200,"units_per_seed":1000000}"#;
    let message = compute_rank(body).expect_error(400, "work_limit_exceeded");
    assert!(
        message.contains("more than 8388608 edges; lower units_per_seed"),
        "{message}"
    );

    for (body, expected_message) in [
        (
            r#"{"seeds":[]}"#,
            "seeds must be between 1 and 10000, got 0",
        ),
        (
            r#"{"seeds":[1],"iterations":201}"#,
            "iterations must be between",
        ),
        (
            r#"{"seeds":[1],"units_per_seed":0}"#,
            "units_per_seed must be between",
        ),
        (r#"{"seeds":[1],"limit":10001}"#, "limit must be between"),
        (
            r#"{"seeds":[1],"direction":"out"}"#,
            "`forward`, `reverse`, `both`",
        ),
        (
            r#"{"seeds":[1],"damping_percent":5}"#,
            "unknown field `damping_percent`",
        ),
        (r#"{"seeds":[1.5]}"#, "account id"),
    ] {
        let message = compute_rank(body).expect_error(400, "invalid_request");
        assert!(message.contains(expected_message), "{message}");
    }
    for (query, expected_message) in [
        ("from=1", "`to`"),
        ("from=1&to=-2", "account id"),
        ("from=1&to=2&max_hops=101", "max_hops must be between"),
        ("from=1&to=2&hops=1", "hops"),
    ] {
        let reply = api.get(&format!("/v1/epochs/latest/path?{query}"));
        let message = reply.expect_error(400, "invalid_request");
        assert!(message.contains(expected_message), "{message}");
    }
}
