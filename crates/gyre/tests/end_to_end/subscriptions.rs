//! Server-sent events and provisional results.

use std::io::{BufRead, BufReader};

use serde_json::json;

use crate::queries::EXAMPLE_EPOCH_1;
use crate::support::{Cluster, Load, MANUAL_SEAL_JOB, send_signal};

#[test]
fn subscription_resumes_on_another_node_without_gaps() {
    let cluster = Cluster::start("");
    let apis = cluster.list_apis(3);
    apis[0].wait_until_healthy(3);
    let load = Load::start(apis.clone());

    let mut subscription = apis[0].subscribe("from_epoch=0", None);
    let mut events: Vec<_> = subscription.by_ref().take(10).collect();
    send_signal(cluster.get_pid(0), libc::SIGKILL);
    events.extend(subscription);
    let last_event_id = events.last().unwrap().id;
    events.extend(apis[1].subscribe("from_epoch=0", last_event_id).take(20));

    for (event, epoch) in events.iter().zip(0..) {
        assert_eq!((event.name.as_str(), event.id), ("complete", Some(epoch)));
        assert_eq!(event.data, apis[2].wait_for_summary(epoch));
    }
    load.stop_and_verify(&apis[1..]);
}

#[test]
fn idle_subscription_gets_heartbeats() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let request = cluster
        .get_api(1)
        .create_request(reqwest::Method::GET, "/v1/subscribe?from_epoch=1");
    let response = request.send().unwrap();
    assert_eq!(response.headers()["cache-control"], "no-cache");
    assert_eq!(response.headers()["x-accel-buffering"], "no");
    let first_line = BufReader::new(response).lines().next().unwrap().unwrap();
    assert_eq!(first_line, ": heartbeat");
}

#[test]
fn subscription_adds_the_rows_that_it_names() {
    let cluster = Cluster::start_worked_example();
    let api = cluster.get_api(2);
    let mut subscription = api.subscribe("accounts=5,2&communities=5", None);
    api.post("/v1/events", EXAMPLE_EPOCH_1).expect_json();
    api.complete_epoch();
    for expected in [
        json!([0, 0, 5337999, "4", 2]),
        json!([1, 1579796, 5144953, "1", 5]),
    ] {
        let data = subscription.next().unwrap().data;
        let (accounts, community) = (&data["accounts"], &data["communities"][0]);
        let actual = json!([
            data["epoch"],
            accounts[0]["rank_units"],
            accounts[1]["rank_units"],
            community["community"],
            community["size"]
        ]);
        assert_eq!(actual, expected);
    }
}

#[test]
fn subscriber_that_does_not_read_stalls_nothing_and_misses_nothing() {
    // Each summary has about 260 kB, so the events exceed the socket buffers.
    let cluster = Cluster::start(&format!("{MANUAL_SEAL_JOB}[trending]\ntop_k = 100"));
    let api = cluster.get_api(0);
    let subscription = api.subscribe("from_epoch=0", None);
    let events = (0..1000).flat_map(|index| {
        let source = index % 10;
        [
            json!({"type": "message", "source": source, "topics": [format!("{index:0240}")]}),
            json!({"type": "follow", "source": source, "target": 10 + source}),
        ]
    });
    api.send_events("/v1/events", events);
    for epoch in 1..=150 {
        api.post(&format!("/v1/epochs/seal?epoch={epoch}"), "")
            .expect_json();
    }
    api.wait_for_summary(150);
    assert!(
        subscription
            .take(151)
            .map(|event| event.id.unwrap())
            .eq(0..=150)
    );
}

#[test]
fn provisional_events_are_labeled_and_precede_completion() {
    assert_provisional_events_precede_completion("");
}

/// Checks the provisional results of a cluster with further `options` of `gyre up`.
pub fn assert_provisional_events_precede_completion(options: &str) {
    let edges: String = (0..60_000u64)
        .map(|index| format!("{} {}\n", index % 10_000, gyre_model::mix(index) % 10_000))
        .collect();
    let cluster = Cluster::start_with_files(
        3,
        &[("edges", &edges), ("job.toml", MANUAL_SEAL_JOB)],
        &format!("--edges edges --job job.toml {options}"),
    );
    let api = cluster.get_api(1);
    assert_eq!(
        api.get("/v1/provisional").expect_json(),
        json!({"results": []})
    );
    assert_eq!(
        api.get("/v1/provisional/accounts/7").expect_json(),
        json!({"account": "7", "results": []})
    );

    // Iterations are sampled, so a fast epoch can pass without a provisional event.
    let mut subscription = api.subscribe("from_epoch=1&provisional=true", None);
    let has_rank_estimate = (1..200).any(|epoch| {
        api.post(
            "/v1/events",
            &format!("{{\"type\":\"add_seed\",\"source\":{epoch}}}"),
        )
        .expect_json();
        api.post("/v1/epochs/seal", "").expect_json();
        let estimates: Vec<_> = subscription
            .by_ref()
            .take_while(|event| event.name != "complete")
            .collect();
        for event in &estimates {
            assert_eq!((event.name.as_str(), event.id), ("provisional", None));
            assert_eq!(
                json!([event.data["status"], event.data["epoch"]]),
                json!(["provisional", epoch])
            );
            assert!(event.data["iteration"].is_u64());
        }
        estimates.iter().any(|event| {
            event.data["result"] == "rank" && event.data["top_ranks"][0]["account"].is_string()
        })
    });
    assert!(has_rank_estimate);
}
