//! Stores the cluster of `tests/stored_grown`, with its backup.
//!
//! Run it in `crates/gyre`, with `CARGO_BIN_EXE_gyre` set to a binary of release 0.3.0, and name the
//! file that it writes after that release.

#[path = "../tests/end_to_end/stored_clusters/grown_cluster.rs"]
mod grown_cluster;

use gyre_model::Event;
use gyre_testing::{Cluster, StoredCluster, record_replies, wait_until};

use self::grown_cluster::*;

/// The first epoch that is not pruned.
const FIRST_RETAINED_EPOCH: u64 = 6;

fn main() {
    let format_edge = |event| match event {
        Event::Follow { source, target } => Some(format!("{source} {target}\n")),
        _ => None,
    };
    let edges = String::from_iter(list_grown_events(0).into_iter().filter_map(format_edge));
    let files = [("job.toml", GROWN_JOB), ("edges", &edges), ("seeds", "1")];
    let options = "--job job.toml --edges edges --seeds seeds";
    let mut cluster = Cluster::start_with_files(3, &files, options);
    std::fs::remove_file(cluster.path().join("edges")).unwrap();

    let api = cluster.get_api(0);
    let get_units = |epoch| api.wait_for_summary(epoch)["units_per_seed"].take();
    assert_eq!(get_units(0), GROWN_UNITS_PER_SEED / 2);
    for epoch in 1..=LAST_INPUT_EPOCH {
        assert_eq!(api.send_epoch(list_grown_events(epoch)), epoch);
        assert_eq!(get_units(epoch), GROWN_UNITS_PER_SEED);
    }
    cluster.run_client(0, &format!("prune --before-epoch {FIRST_RETAINED_EPOCH}"));
    wait_until("a snapshot", || {
        api.complete_epoch();
        let first_log_epoch = &api.get_with_retries("/v1/pins").expect_json()["first_log_epoch"];
        first_log_epoch.as_u64() > Some(2)
    });
    cluster.run_client(0, "backup backup");

    let list_paths = |epoch| {
        ["", "/accounts/1", "/accounts/1030", "/export", "/seeds"]
            .map(|route| format!("/v1/epochs/{epoch}{route}"))
    };
    let epochs = [1, FIRST_RETAINED_EPOCH, LAST_INPUT_EPOCH];
    api.wait_until_healthy(3);
    record_replies(
        cluster.path(),
        &api,
        epochs.into_iter().flat_map(list_paths),
    );
    cluster.stop();
    StoredCluster::create(cluster.path(), STORED_GROWN_DIRECTORY.as_ref());
}
