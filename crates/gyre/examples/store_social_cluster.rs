//! Stores the clusters of the social job for a release. `scripts/store-clusters.sh` runs it.
#![allow(
    dead_code,
    unused_imports,
    reason = "only the tests use all of the shared modules"
)]

#[path = "../tests/end_to_end/stored_clusters/batches.rs"]
mod batches;
#[path = "../tests/end_to_end/support/mod.rs"]
mod support;
#[path = "../tests/end_to_end/stored_clusters/tls_cluster.rs"]
mod tls_cluster;

use std::path::PathBuf;

use gyre_model::Event;
use gyre_model::api::Receipt;
use reqwest::Method;

use self::batches::*;
use self::support::*;
use self::tls_cluster::{STORED_TLS_DIRECTORY, store_tls_cluster};

const JOB: &str = "[epochs]\ninterval_ms = 0\n[rank]\niterations = 6\n\
                   [trending]\nwindow_epochs = 3\ntop_k = 100\n";

fn main() {
    store_archived_cluster();
    store_tls_cluster(STORED_TLS_DIRECTORY.as_ref());
}

fn store_archived_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let bucket_path = directory.path().join(BUCKET_DIRECTORY);
    let bucket = Bucket::serve(bucket_path.clone());
    let files = [("job.toml", JOB), ("seeds", "1\n")];
    let options = format!(
        "--job job.toml --seeds seeds --set archive_object_bytes=300000 \
         --set checkpoint_interval=1ms {}",
        bucket.up_options
    );
    let mut cluster = Cluster::start_with_files(3, &files, &options);
    let api = cluster.get_api(0);
    let initial_receipt = Receipt {
        epoch: 0,
        partition: 0,
        offset: 0,
        event_count: 1,
    };
    let initial_batch = (vec![Event::AddSeed { source: 1 }], initial_receipt);
    let mut batches = Batches([(String::new(), vec![initial_batch])].into());
    // An account of this degree is mirrored on all workers.
    let follows = (0..8200).map(|index| (1000, u64::MAX - index));
    let follows = follows
        .chain([(1, 1000)])
        .map(|(source, target)| Event::Follow { source, target });
    batches.send_batch(&api, "idle", follows.collect());

    // The snapshot holds the first view, and the retained log the second.
    cluster.run_client(0, "view apply followed --where in_degree>0");

    join_and_remove_node(&cluster);
    while batches.complete_epoch(&api, 1500) < OLDEST_EPOCH + 3 {}
    api.send_with_retries(Method::PUT, &format!("/v1/pins/{PINNED_EPOCH}"))
        .expect_json();
    cluster.run_client(0, &format!("prune --before-epoch {OLDEST_EPOCH}"));
    wait_until("a snapshot", || {
        api.complete_epoch();
        api.get_with_retries("/v1/pins").expect_json()["first_log_epoch"] != 0
    });
    wait_until("the archiving of the oldest epoch", || {
        api.complete_epoch();
        let count_reads = || cluster.sum_metric(3, "gyre_archive_read_pages_total");
        let read_count = count_reads();
        api.get_with_retries(&format!("/v1/events?to_epoch={OLDEST_EPOCH}"));
        count_reads() > read_count
    });

    // Later input stays on the nodes.
    cluster.stop();
    cluster.up_arguments += " --set archive_object_bytes=60000000";
    cluster.restart();
    // Only a block of small entries is compressed.
    while list_segments(&cluster, "log/group-2-").is_empty() {
        batches.send_batch(&api, "small@2", create_long_messages(14));
    }
    while list_segments(&cluster, "log/group-0-").len() < 2
        || list_segments(&cluster, "metadata").is_empty()
    {
        batches.complete_epoch(&api, 1500);
    }

    cluster.run_client(0, "view apply following --where out_degree>0");
    batches.send_batch(&api, "", vec![Event::DeleteAccount { source: u64::MAX }]);
    cluster.write_last_checkpoints(|| batches.complete_epoch(&api, 0));
    let [_, last_epoch] = [0; 2].map(|count| batches.complete_epoch(&api, count));
    batches.send_mixed_events(&api);
    batches.assert_summaries_match_reference(cluster.path(), &api, last_epoch);

    write_json(&cluster.path().join(BATCHES_FILE), &batches);
    cluster.run_client(0, &format!("backup {BACKUP_DIRECTORY}"));
    std::os::unix::fs::symlink(bucket_path, cluster.path().join(BUCKET_DIRECTORY)).unwrap();
    cluster.store(list_recorded_paths(last_epoch));
}

/// Changes the membership twice, after which each node has a `view` file.
fn join_and_remove_node(cluster: &Cluster) {
    let options = format!("--spare --join {}", cluster.ports.get_address(0));
    let mut node = cluster.spawn_node(3, &options);
    cluster.get_api(0).wait_until_healthy(4);
    cluster.run_client(0, "drain 3");
    cluster.run_client(0, "remove 3");
    node.wait_for_exit();
    std::fs::remove_dir_all(cluster.path().join("data/node-3")).unwrap();
    assert!(cluster.path().join("data/node-0/view").exists());
}

fn list_recorded_paths(last_epoch: u64) -> Vec<String> {
    let mut paths = vec![
        "/v1/job".to_owned(),
        "/v1/pins".to_owned(),
        "/v1/views".to_owned(),
        "/v1/producers/idle".to_owned(),
        "/v1/producers/small@2".to_owned(),
        "/v1/events?from_epoch=1".to_owned(),
        format!("/v1/events?to_epoch={last_epoch}"),
        format!("/v1/epochs/{}", OLDEST_EPOCH - 1),
        format!("/v1/epochs?from={OLDEST_EPOCH}&to={last_epoch}"),
    ];
    for epoch in [PINNED_EPOCH, OLDEST_EPOCH, last_epoch] {
        let routes = [
            "",
            "/accounts/1000",
            "/communities/1",
            "/views",
            "/views/followed",
            "/export",
            "/export?format=edges",
        ];
        paths.extend(routes.map(|route| format!("/v1/epochs/{epoch}{route}")));
    }
    paths
}

/// Returns the segment files of node 0 whose paths contain `pattern`.
fn list_segments(cluster: &Cluster, pattern: &str) -> Vec<PathBuf> {
    let mut paths = list_files(&cluster.path().join("data/node-0"));
    paths.retain(|path| {
        let path = path.to_str().unwrap();
        path.ends_with(".segment") && path.contains(pattern)
    });
    paths
}
