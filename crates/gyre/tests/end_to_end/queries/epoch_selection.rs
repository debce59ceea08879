//! The epochs that times, ranges and provisional queries select.

use std::time::Duration;

use reqwest::Method;
use serde_json::json;

use crate::support::*;

fn list_epochs(api: &Api, query: &str) -> Vec<u64> {
    let series = api.get(&format!("/v1/epochs?{query}")).expect_json();
    let summaries = series["summaries"].as_array().unwrap().iter();
    Vec::from_iter(summaries.map(|summary| summary["epoch"].as_u64().unwrap()))
}

/// Completes the epochs through 6, and returns the distinct `sealed_at` of each.
fn complete_spaced_epochs(api: &Api) -> Vec<String> {
    let complete_epoch = |epoch| {
        std::thread::sleep(Duration::from_millis(5));
        let summary = match epoch {
            0 => api.wait_for_summary(0),
            _ => api.complete_epoch(),
        };
        summary["sealed_at"].as_str().unwrap().to_owned()
    };
    (0..=6).map(complete_epoch).collect()
}

#[test]
fn series_omits_the_epoch_sealed_before_its_lower_bound() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    complete_spaced_epochs(&api);
    let summary: gyre_model::Summary = serde_json::from_value(api.wait_for_summary(2)).unwrap();
    for (offset_micros, first_epoch) in [(0, 2), (1, 3), (1000, 3)] {
        let from = summary.sealed_at.unwrap() + Duration::from_micros(offset_micros);
        let epochs = list_epochs(&api, &format!("from={from}"));
        assert_eq!(epochs, Vec::from_iter(first_epoch..=6), "from={from}");
    }
    assert_eq!(list_epochs(&api, "from=2999-01-01T00:00:00Z"), [0; 0]);
    assert_eq!(list_epochs(&api, "from=1960-01-01T00:00:00Z&to=1"), [0, 1]);
}

#[test]
fn times_and_ranges_tell_pinned_epochs_from_pruned_ones() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    let times = complete_spaced_epochs(&api);
    (api.send_with_retries(Method::PUT, "/v1/pins/2")).expect_json();
    (api.send_with_retries(Method::POST, "/v1/prune?before_epoch=5")).expect_json();

    for epoch in [0, 1, 3, 4] {
        let time = &times[epoch];
        for path in [
            format!("/v1/events?to_epoch={epoch}"),
            format!("/v1/epochs?to={epoch}"),
            format!("/v1/epochs?to={time}"),
            format!("/v1/epochs?from={time}"),
            format!("/v1/epochs/{time}"),
        ] {
            assert_eq!(api.get(&path).status, 410, "{path} for epoch {epoch}");
        }
    }
    for epoch in [2, 5] {
        let time = &times[epoch as usize];
        let summary = api.get(&format!("/v1/epochs/{time}")).expect_json();
        assert_eq!(summary["epoch"], epoch);
        assert_eq!(
            list_epochs(&api, &format!("from={time}&to={time}")),
            [epoch]
        );
        assert_eq!(list_epochs(&api, &format!("to={epoch}")), [epoch]);
    }
}

#[test]
fn replayed_epochs_have_no_estimates() {
    let job = format!("{MANUAL_SEAL_JOB}\n[rank]\niterations = 200\n");
    let mut cluster = Cluster::start(&job);
    let api = cluster.get_api(0);
    for source in 1..=30 {
        api.send_epoch([json!({"type": "add_seed", "source": source})]);
    }
    api.wait_for_summary(30);
    cluster.stop();
    cluster.respawn();
    wait_until("the end of the replay", || {
        for path in ["/v1/provisional", "/v1/provisional/accounts/1"] {
            let reply = api.get_with_retries(path);
            if reply.status != 429 {
                assert_eq!(reply.expect_json()["results"], json!([]), "{path}");
            }
        }
        api.get_with_retries("/v1/status").expect_json()["redundancy"] == "full"
    });
}

#[test]
fn series_through_a_pinned_epoch_includes_the_earlier_pins() {
    let cluster = Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], "--job job.toml");
    let api = cluster.get_api(0);
    api.complete_epochs(8);
    for epoch in [1, 2, 5, 6] {
        (api.send_with_retries(Method::PUT, &format!("/v1/pins/{epoch}"))).expect_json();
    }
    (api.send_with_retries(Method::POST, "/v1/prune?before_epoch=8")).expect_json();
    assert_eq!(list_epochs(&api, "to=5"), [1, 2, 5]);
    assert_eq!(list_epochs(&api, "to=6&step=2"), [1, 5]);
    assert_eq!(api.get("/v1/epochs?to=4").status, 410);
    assert_eq!(api.get_with_retries("/v1/events?to_epoch=2").status, 200);
    assert_eq!(api.get("/v1/events?to_epoch=5").status, 410);
}

#[test]
fn cut_off_node_does_not_answer_for_a_pruned_epoch() {
    // In one attempt, the paused node may still receive the prune from its socket buffers.
    std::thread::scope(|scope| {
        (0..5).for_each(|_| _ = scope.spawn(check_pruned_epoch_on_cut_off_node))
    });
}

fn check_pruned_epoch_on_cut_off_node() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let (api, cut_off_api) = (cluster.get_api(0), cluster.get_api(2));
    api.wait_until_healthy(3);
    let epoch = api.complete_epochs(2);
    cut_off_api.wait_for_summary(epoch);
    let pids = [0, 1, 2].map(|index| cluster.get_pid(index));
    pause_process(pids[2]);
    wait_until("node 2 to be down", || {
        api.get_with_retries("/v1/status").expect_json()["nodes"][2]["state"] == "down"
    });
    // After the failover, the leader has stopped sending to the socket of node 2.
    api.complete_epochs(EXPIRY_EPOCH_COUNT);
    (api.send_with_retries(
        Method::POST,
        &format!("/v1/prune?before_epoch={}", epoch + 1),
    ))
    .expect_json();
    pids[..2]
        .iter()
        .for_each(|&pid| send_signal(pid, libc::SIGKILL));
    send_signal(pids[2], libc::SIGCONT);
    std::thread::scope(|scope| {
        for path in [
            format!("/v1/epochs/{epoch}"),
            format!("/v1/epochs/{epoch}/accounts/1"),
            format!("/v1/events?from_epoch={epoch}&to_epoch={epoch}"),
            format!("/v1/subscribe?from_epoch={epoch}"),
        ] {
            let request = cut_off_api.create_request(Method::GET, &path);
            scope.spawn(move || {
                let status = request.send().unwrap().status().as_u16();
                assert!(matches!(status, 410 | 503), "{path} has status {status}");
            });
        }
    });
}
