//! Results and the routes that read them.

mod epoch_selection;
mod traversals;

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::support::{Api, Cluster, MANUAL_SEAL_JOB};

pub const EXAMPLE_EPOCH_1: &str = r#"{"type":"unfollow","source":1,"target":3}
{"type":"follow","source":3,"target":4}
{"type":"message","source":5,"topics":["rust","café","rust"]}
{"type":"message","source":"9","topics":["rust"]}
"#;

/// Asserts the documented results of epochs 0 and 1 of the worked example.
pub fn assert_worked_example(api: &Api) {
    let expected_epochs = [
        (
            [12572804, 5337999, 9869862, 0, 0],
            ["1", "1", "1", "4", "4"],
            ["f9301c3802349290", "11887cc20adda1c4", "0000000000000000"],
        ),
        (
            [6052919, 5144953, 4373210, 1858615, 1579796],
            ["1"; 5],
            ["70fa18ce40874260", "c1b1e89380170b15", "1ae46076ee194e19"],
        ),
    ];
    for (epoch, (rank_units, communities, digests)) in (0..).zip(expected_epochs) {
        let expected_digests =
            json!({"communities": digests[0], "rank": digests[1], "trending": digests[2]});
        assert_eq!(api.wait_for_summary(epoch)["digests"], expected_digests);
        for index in 0..5 {
            let row = api
                .get_with_retries(&format!("/v1/epochs/{epoch}/accounts/{}", index + 1))
                .expect_json();
            assert_eq!(
                (&row["rank_units"], &row["community"]),
                (&json!(rank_units[index]), &json!(communities[index]))
            );
        }
    }
}

fn start_at_epoch_1() -> Cluster {
    let cluster = Cluster::start_worked_example();
    cluster
        .get_api(1)
        .post("/v1/events", EXAMPLE_EPOCH_1)
        .expect_json();
    assert_eq!(cluster.get_api(2).complete_epoch()["epoch"], 1);
    cluster
}

#[test]
fn every_node_answers_the_worked_example() {
    let cluster = start_at_epoch_1();
    let trending = json!([{"topic": "café", "count": 1}, {"topic": "rust", "count": 1}]);
    for api in cluster.list_apis(3) {
        assert_worked_example(&api);
        let get = |path: &str| api.get(&format!("/v1/epochs/latest{path}")).expect_json();

        let mut summary = get("");
        let summary = summary.as_object_mut().unwrap();
        assert_eq!(
            summary["top_ranks"][0],
            json!({"account": "1", "rank_units": 6052919, "rank": 6052919.0 / 19009493.0})
        );
        for key in ["sealed_at", "digests", "top_ranks"] {
            summary.remove(key).unwrap();
        }
        let expected_summary = json!({
            "status": "complete", "epoch": 1, "event_count": 4, "edge_count": 5, "account_count": 5,
            "community_count": 1, "units_per_seed": 4194304, "total_rank_units": 19009493,
            "top_communities": [{"community": "1", "size": 5, "trending": trending}],
        });
        assert_eq!(json!(summary), expected_summary);

        let expected_account = json!({
            "status": "complete", "epoch": 1, "account": "5", "community": "1", "community_size": 5,
            "rank_units": 1579796, "rank": 1579796.0 / 19009493.0, "in_degree": 1, "out_degree": 0,
        });
        assert_eq!(get("/accounts/5"), expected_account);
        let expected_community = json!({"status": "complete", "epoch": 1, "community": "1", "size": 5, "trending": trending});
        assert_eq!(get("/communities/4"), expected_community);
        assert_eq!(
            get("/communities/9")["trending"],
            json!([{"topic": "rust", "count": 1}])
        );
        assert_eq!(get("/seeds")["seeds"], json!(["1"]));

        let body = r#"{"accounts":[5,"18446744073709551615",5]}"#;
        let rows = &api.post("/v1/epochs/0/accounts", body).expect_json()["accounts"];
        let communities: Vec<_> = rows
            .as_array()
            .unwrap()
            .iter()
            .map(|row| (&row["community"], &row["community_size"]))
            .collect();
        assert_eq!(
            json!(communities),
            json!([["4", 2], ["18446744073709551615", 1], ["4", 2]])
        );
    }
}

#[test]
fn exports_and_saved_events_are_whole() {
    let cluster = start_at_epoch_1();
    let api = cluster.get_api(0);

    let mut lines = api.get("/v1/epochs/1/export").expect_json_lines();
    assert_eq!(lines.pop(), Some(json!({"end": true})));
    assert_eq!(lines.len(), 7);
    assert!(lines.contains(&json!({"account": "5", "community": "1", "rank_units": 1579796})));
    assert!(
        lines.contains(&json!({"community": "9", "trending": [{"topic": "rust", "count": 1}]}))
    );

    let edges = api.get("/v1/epochs/0/export?format=edges").expect_text();
    assert_eq!(
        edges.lines().collect::<BTreeSet<_>>(),
        ["1 2", "1 3", "2 3", "3 1", "4 5"].into()
    );

    let events = api.get("/v1/events").expect_json_lines();
    assert_eq!(events.len(), 10);
    assert!(events.is_sorted_by_key(|event| {
        ["epoch", "partition", "offset"].map(|key| event[key].as_u64().unwrap())
    }));
    let events = api
        .get("/v1/events?from_epoch=1&to_epoch=1&account=3")
        .expect_json_lines();
    let types: Vec<_> = events.iter().map(|event| &event["type"]).collect();
    assert_eq!(types, ["unfollow", "follow"]);
    assert_eq!(api.get("/v1/events?from_epoch=7").expect_text(), "");
    cluster.run_client(0, "verify --epoch 1");
}

/// Follows `next_after` from `path`, and returns the elements of `key` of all pages.
fn read_all_pages(api: &Api, path: &str, key: &str) -> Vec<Value> {
    let (mut rows, mut after) = (Vec::new(), String::new());
    loop {
        let page = api
            .get(&format!("/v1/epochs/0/{path}limit=70{after}"))
            .expect_json();
        assert!(page[key].as_array().unwrap().len() <= 70);
        rows.extend(page[key].as_array().unwrap().iter().cloned());
        let Some(next_after) = page["next_after"].as_str() else {
            return rows;
        };
        after = format!("&after={next_after}");
    }
}

#[test]
fn pages_cover_each_row_once() {
    let star = (2..=500)
        .map(|id| format!("{id} 1\n"))
        .chain((2..=200).map(|id| format!("1 {id}\n")));
    let pairs = (1000..1300)
        .step_by(2)
        .map(|id| format!("{id} {}\n", id + 1));
    let edges: String = star.chain(pairs).collect();
    let cluster = Cluster::start_with_files(
        3,
        &[("edges", &edges), ("job.toml", MANUAL_SEAL_JOB)],
        "--edges edges --job job.toml",
    );
    let api = cluster.get_api(1);
    let list_ids = |path, key| {
        let rows = read_all_pages(&api, path, key);
        let mut ids: Vec<u64> = rows
            .iter()
            .map(|row| {
                row.get("community")
                    .unwrap_or(row)
                    .as_str()
                    .unwrap()
                    .parse()
                    .unwrap()
            })
            .collect();
        ids.sort_unstable();
        ids
    };
    assert_eq!(
        list_ids("accounts/1/followers?", "followers"),
        Vec::from_iter(2..=500)
    );
    assert_eq!(
        list_ids("accounts/1/following?", "following"),
        Vec::from_iter(2..=200)
    );
    assert_eq!(
        list_ids("communities/77/members?", "members"),
        Vec::from_iter(1..=500)
    );
    assert_eq!(list_ids("communities/9999/members?", "members"), [9999]);
    assert_eq!(
        list_ids("communities?max_size=2&", "communities"),
        Vec::from_iter((1000..1300).step_by(2))
    );
    assert_eq!(list_ids("communities?min_size=3&", "communities"), [1]);
}

#[test]
fn summaries_are_found_by_range_and_by_time() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let api = cluster.get_api(2);
    let mut times = vec![
        api.wait_for_summary(0)["sealed_at"]
            .as_str()
            .unwrap()
            .to_owned(),
    ];
    for _ in 1..=6 {
        std::thread::sleep(std::time::Duration::from_millis(2));
        times.push(
            api.complete_epoch()["sealed_at"]
                .as_str()
                .unwrap()
                .to_owned(),
        );
    }
    let list_epochs = |query: &str| {
        let series = api.get(&format!("/v1/epochs?{query}")).expect_json();
        Vec::from_iter(
            series["summaries"]
                .as_array()
                .unwrap()
                .iter()
                .map(|summary| summary["epoch"].as_u64().unwrap()),
        )
    };
    assert_eq!(list_epochs(""), [0, 1, 2, 3, 4, 5, 6]);
    assert_eq!(list_epochs("from=1&to=100&step=2"), [1, 3, 5]);
    assert_eq!(list_epochs("from=2&step=18446744073709551615"), [2]);
    assert_eq!(list_epochs("from=7"), [0; 0]);
    assert_eq!(
        list_epochs(&format!("from={}&to={}", times[2], times[4])),
        [2, 3, 4]
    );

    assert_eq!(
        api.get(&format!("/v1/epochs?at={}", times[3]))
            .expect_json()["epoch"],
        3
    );
    assert_eq!(
        api.get("/v1/epochs?at=2999-01-01T00:00:00+02:00")
            .expect_json()["epoch"],
        6
    );
    api.get("/v1/epochs?at=1999-01-01T00:00:00Z")
        .expect_error(404, "not_found");
    let output = cluster.run_client(0, &format!("query account 1 --json --epoch {}", times[3]));
    assert_eq!(serde_json::from_str::<Value>(&output).unwrap()["epoch"], 3);
}

#[test]
fn invalid_queries_get_errors_that_name_the_cause() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    for (path, expected_text) in [
        ("/v1/epochs/newest", "latest"),
        ("/v1/epochs/0?wait_ms=-1", "wait_ms"),
        ("/v1/epochs/0/accounts/-4", "account id"),
        ("/v1/epochs/0/accounts/18446744073709551616", "account id"),
        ("/v1/epochs/0/accounts/1/followers?limit=0", "limit"),
        ("/v1/epochs/0/export?format=xml", "format"),
        ("/v1/epochs?step=0", "step"),
        ("/v1/epochs?at=yesterday", "RFC 3339"),
        ("/v1/subscribe?accounts=1,x", "accounts"),
    ] {
        let message = api.get(path).expect_error(400, "invalid_request");
        assert!(message.contains(expected_text), "{path}: {message}");
    }
    api.post("/v1/epochs/0/accounts", r#"{"accounts":[1.5]}"#)
        .expect_error(400, "invalid_request");
    for path in [
        "/v1/epochs/1?wait_ms=50",
        "/v1/epochs/18446744073709551615/accounts/1",
        "/v1/epochs/1/export",
    ] {
        api.get(path).expect_error(404, "epoch_not_complete");
    }
    api.get("/v2/status").expect_error(404, "not_found");
    api.post("/v1/status", "")
        .expect_error(405, "method_not_allowed");
}

#[test]
fn status_metrics_and_api_description_are_served() {
    let cluster = start_at_epoch_1();
    let api = cluster.get_api(1);
    api.wait_until_healthy(3);
    api.wait_for_summary(1);
    let status = api.get("/v1/status").expect_json();
    assert_eq!(
        json!([
            status["open_epoch"],
            status["complete_epoch"],
            status["oldest_epoch"]
        ]),
        json!([2, 1, 0])
    );
    assert_eq!(
        status["nodes"][2]["http_address"],
        cluster.ports.get_address(2)
    );

    let metrics = api.get("/metrics").expect_text();
    for sample in [
        "gyre_announced_epoch 1\n",
        "gyre_log_acknowledged_events_total ",
        "gyre_cluster_redundancy_full 1\n",
    ] {
        assert!(
            metrics.contains(sample),
            "{sample} is missing from {metrics}"
        );
    }

    let text = api.get("/openapi.json").expect_text();
    let description: Value = serde_json::from_str(&text).unwrap();
    assert!(
        ["get", "post"]
            .iter()
            .all(|method| description["paths"]["/v1/events"][method].is_object())
    );
    for reference in text.split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(
            description["components"]["schemas"][name].is_object(),
            "schema {name} is missing"
        );
    }
}
