//! Stores a cluster of a user's job for a release. `scripts/store-clusters.sh` runs it.

#[path = "../tests/cluster/stored_clusters/links.rs"]
mod links;

use gyre_testing::{Cluster, MANUAL_SEAL_JOB};

use self::links::complete_next_epoch;

fn main() {
    let program = std::env::args()
        .nth(1)
        .expect("the argument must be the path of stored-job");
    let options = "--set checkpoint_interval=1ms";
    let mut cluster = Cluster::start_program_with_options(&program, 3, MANUAL_SEAL_JOB, options);
    let api = cluster.get_api(0);
    for _ in 0..4 {
        complete_next_epoch(&api);
    }
    cluster.write_last_checkpoints(|| complete_next_epoch(&api));
    let last_epoch = complete_next_epoch(&api);
    let routes = ["", "/results/distance", "/results/recent_event_count"];
    let list_paths = |epoch| routes.map(|route| format!("/v1/epochs/{epoch}{route}"));
    cluster.store((1..=last_epoch).flat_map(list_paths));
}
