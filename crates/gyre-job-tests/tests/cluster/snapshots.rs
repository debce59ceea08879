//! Jobs that enable snapshots.

use gyre_testing::{
    Cluster, EXPIRY_EPOCH_COUNT, MANUAL_SEAL_JOB, list_checkpoint_directories, wait_until,
};
use serde_json::{Value, json};

use crate::MUTUAL_FOLLOWS;

/// Prunes `cluster`, and expects a deployment, a recomputation and a rebuild from its snapshot to
/// keep the rows of the result `name`. Each of them also compares the stored summaries.
fn check_snapshots(mut cluster: Cluster, name: &str, generate_event: fn(u64) -> Value) {
    let api = cluster.get_api(0);
    for epoch in 1..=12 {
        api.wait_for_summary(api.send_epoch((epoch * 10..epoch * 10 + 10).map(generate_event)));
    }
    let get_rows = || api.get_rows::<u64, u64>(name, 10);
    let expected_rows = get_rows();
    assert!(!expected_rows.is_empty());
    cluster.run_client(0, "prune --before-epoch 10");
    wait_until("a snapshot", || {
        std::thread::sleep(std::time::Duration::from_secs(1));
        api.complete_epoch();
        api.get_with_retries("/v1/pins").expect_json()["first_log_epoch"] == 8
    });

    cluster.run_client(0, "deploy --group base=4");
    assert_eq!(get_rows(), expected_rows);

    cluster.stop();
    for path in list_checkpoint_directories(cluster.path()) {
        std::fs::remove_dir_all(path).unwrap();
    }
    cluster.restart();
    assert_eq!(get_rows(), expected_rows);

    api.complete_epochs(EXPIRY_EPOCH_COUNT);
    api.get_rows::<u64, u64>(name, 12);
    assert_eq!(get_rows(), expected_rows);
}

#[test]
fn job_with_its_own_events_downloads_and_frees_its_input() {
    let cluster = Cluster::start_program(env!("CARGO_BIN_EXE_stored-job"), 3, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    api.post(
        "/v1/events?producer=test@2&sequence=0",
        "[0, 9, 1]\r\n\n[9,8,null]",
    )
    .expect_json();
    api.complete_epoch();
    let expected_lines = [
        json!({"epoch": 1, "partition": 2, "offset": 0, "event": [0, 9, 1]}),
        json!({"epoch": 1, "partition": 2, "offset": 1, "event": [9, 8, null]}),
    ];
    assert_eq!(api.get("/v1/events").expect_json_lines(), expected_lines);
    check_snapshots(cluster, "distance", |index| {
        json!([
            index % 7,
            index % 8,
            (index % 3 > 0).then_some(index % 5 + 1)
        ])
    });
}

#[test]
fn extended_social_job_frees_its_input() {
    let job = "epochs.interval_ms = 0\nrank.iterations = 3\ntrending.window_epochs = 3";
    check_snapshots(
        Cluster::start_program(MUTUAL_FOLLOWS, 3, job),
        "mutual",
        |index| {
            // The second and third seed keep the `units_per_seed` of the first.
            let kind = match index {
                10 | 20 | 30 => return json!({"type": "add_seed", "source": index % 7}),
                _ => ["follow", "message", "follow", "unfollow", "follow"][index as usize % 5],
            };
            json!({"type": kind, "source": index % 7, "target": index % 8, "topics": ["rust"]})
        },
    );
}
