//! `rank.scale` in a cluster.

use gyre_model::Event;
use reqwest::Method;
use serde_json::json;

use crate::support::*;

const JOB: &str = "epochs.interval_ms = 0\ntrending.window_epochs = 2\nrank.iterations = 2\n";
const EDGE_COUNT: u64 = 5 << 18;

fn count_recommendations(api: &Api) -> usize {
    let status = api.get_with_retries("/v1/status").expect_json();
    status["recommendations"].as_array().unwrap().len()
}

/// Completes an epoch with `event`. Returns its `units_per_seed`, and whether it has a `rescale` row.
fn apply_event(api: &Api, event: Event) -> (u64, bool) {
    let epoch = api.send_epoch([event]);
    let units = api.wait_for_summary(epoch)["units_per_seed"]
        .as_u64()
        .unwrap();
    let changes = api.get_after_rebuild(&format!("/v1/epochs/{epoch}/changes"));
    let rescale = (changes.expect_json_lines().into_iter()).find(|row| row["type"] == "rescale");
    assert!(rescale.iter().all(|row| row["units_per_seed"] == units));
    (units, rescale.is_some())
}

#[test]
fn deployment_switches_to_the_proportional_scale() {
    let edges = String::from_iter(
        (0..EDGE_COUNT).map(|number| format!("{} {}\n", number % 1024, 1024 + number / 1024)),
    );
    let stepwise_job = format!("{JOB}rank.scale = 'stepwise'");
    let files = [
        ("job.toml", stepwise_job.as_str()),
        ("other.toml", &format!("{JOB}trending.top_k = 3")),
        ("edges.txt", &edges),
        ("seeds.txt", "1"),
    ];
    let options = "--job job.toml --edges edges.txt --seeds seeds.txt";
    let mut cluster = Cluster::start_with_files(3, &files, options);
    let api = cluster.get_api(0);
    let add_seed = |source| apply_event(&api, Event::AddSeed { source });
    let add_edge = |target| apply_event(&api, Event::Follow { source: 1, target });
    assert_eq!(add_seed(2), (1 << 23, false));

    // A job file without `scale` keeps the stored one, at a restart and in a deployment.
    cluster.stop();
    std::fs::write(cluster.path().join("job.toml"), JOB).unwrap();
    cluster.restart();
    cluster.run_client(0, "deploy --job other.toml");
    api.complete_epochs(1);
    assert_eq!(add_edge(2), (1 << 23, false));
    let mut job = api.get_with_retries("/v1/job").expect_json();
    assert_eq!(job["rank"]["scale"], json!("stepwise"));
    assert_eq!(count_recommendations(&api), 1);

    // A run from epoch 0 would have kept the seed scale 2^22 of one seed.
    job["rank"]["scale"] = json!("proportional");
    let layout = &api.get_with_retries("/v1/deployments").expect_json()["layout"];
    let body = json!({"layout": layout, "job": job}).to_string();
    Reply::receive(
        api.create_request(Method::PUT, "/v1/deployments/2")
            .body(body),
    )
    .expect_json();
    // The candidate must load the graph before it takes over.
    let reply = api.post("/v1/events", r#"{"type":"remove_seed","source":2}"#);
    assert!(reply.expect_error(503, "refused").contains("rank.scale"));
    cluster.run_client(0, "deploy");
    api.complete_epochs(1);
    assert_eq!(count_recommendations(&api), 0);
    assert_eq!(add_edge(3), (2 * (EDGE_COUNT + 2), false));
    let removal = Event::RemoveSeed { source: 2 };
    assert_eq!(apply_event(&api, removal), (4 * (EDGE_COUNT + 2), true));
    assert_eq!(add_seed(2), (4 * (EDGE_COUNT + 2), false));

    cluster.stop();
    for path in list_checkpoint_directories(cluster.path()) {
        std::fs::remove_dir_all(path).unwrap();
    }
    cluster.restart();
    assert_eq!(add_edge(4), (4 * (EDGE_COUNT + 3), false));
    cluster.run_client(0, "verify --epoch 1,3,4,5,6,latest");
}
