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

/// Starts a cluster with the stepwise scale and one seed.
fn start_stepwise_cluster() -> Cluster {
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
    Cluster::start_with_files(3, &files, options)
}

/// Starts deployment `number` with the proportional scale. It must load the graph before it takes over.
fn start_switch(api: &Api, number: u64) {
    let mut job = api.get_with_retries("/v1/job").expect_json();
    job["rank"]["scale"] = json!("proportional");
    let layout = &api.get_with_retries("/v1/deployments").expect_json()["layout"];
    let request = api.create_request(Method::PUT, &format!("/v1/deployments/{number}"));
    Reply::receive(request.body(json!({"layout": layout, "job": job}).to_string())).expect_json();
}

fn restart_without_checkpoints(cluster: &mut Cluster) {
    cluster.stop();
    for path in list_checkpoint_directories(cluster.path()) {
        std::fs::remove_dir_all(path).unwrap();
    }
    cluster.restart();
}

#[test]
fn deployment_switches_to_the_proportional_scale() {
    let mut cluster = start_stepwise_cluster();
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
    let job = api.get_with_retries("/v1/job").expect_json();
    assert_eq!(job["rank"]["scale"], json!("stepwise"));
    assert_eq!(count_recommendations(&api), 1);

    // A run from epoch 0 would have kept the seed scale 2^22 of one seed.
    start_switch(&api, 2);
    cluster.run_client(0, "deploy");
    api.complete_epochs(1);
    assert_eq!(count_recommendations(&api), 0);
    assert_eq!(add_edge(3), (2 * (EDGE_COUNT + 2), false));
    let removal = Event::RemoveSeed { source: 2 };
    assert_eq!(apply_event(&api, removal), (4 * (EDGE_COUNT + 2), true));
    assert_eq!(add_seed(2), (4 * (EDGE_COUNT + 2), false));

    restart_without_checkpoints(&mut cluster);
    assert_eq!(add_edge(4), (4 * (EDGE_COUNT + 3), false));
    cluster.run_client(0, "verify --epoch 1,3,4,5,6,latest");
}

#[test]
fn seeds_that_change_during_a_switch_keep_their_effect_in_a_pruned_cluster() {
    let mut cluster = start_stepwise_cluster();
    let api = cluster.get_api(0);
    start_switch(&api, 1);
    // The second seed keeps the seed scale 2^22, which no summary before the takeover shows.
    api.complete_epochs(1);
    let epoch = api.send_epoch([Event::AddSeed { source: 2 }]);
    cluster.run_client(0, "deploy");
    let add_edge = |target| apply_event(&api, Event::Follow { source: 1, target }).0;
    // A candidate that is placed only after `epoch` selects the scale for two seeds.
    let job = api.get_with_retries("/v1/job").expect_json();
    let units_per_edge = if job["rank"]["scale_epoch"] == epoch {
        2
    } else {
        4
    };
    assert_eq!(add_edge(2), units_per_edge * (EDGE_COUNT + 1));

    cluster.run_client(0, &format!("prune --before-epoch {epoch}"));
    wait_until("a snapshot", || {
        api.complete_epochs(1);
        let progress = api.get_with_retries("/v1/pins").expect_json();
        progress["first_log_epoch"] != 0
    });
    restart_without_checkpoints(&mut cluster);
    assert_eq!(add_edge(3), units_per_edge * (EDGE_COUNT + 2));
}
