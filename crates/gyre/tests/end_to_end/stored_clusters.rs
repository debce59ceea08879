//! The clusters of the social job that releases have stored. See `docs/formats.md`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use gyre_model::api::Receipt;
use gyre_model::{Event, JobSettings};
use gyre_reference::Reference;
use reqwest::Method;
use serde::{Deserialize, Serialize};

use crate::support::*;

const JOB: &str = "[epochs]\ninterval_ms = 0\n[rank]\niterations = 6\n\
                   [trending]\nwindow_epochs = 3\ntop_k = 100\n";
const BATCHES_FILE: &str = "batches.json";
pub const BUCKET_DIRECTORY: &str = "bucket";
const PINNED_EPOCH: u64 = 7;
const OLDEST_EPOCH: u64 = 10;

/// The batches of a producer whose receipts the log remembers.
const REMEMBERED_BATCH_COUNT: usize = 64;

/// Every batch that the cluster has acknowledged, by producer. The empty name is anonymous.
#[derive(Default, Serialize, Deserialize)]
struct Batches(BTreeMap<String, Vec<(Vec<Event>, Receipt)>>);

impl Batches {
    fn send_batch(&mut self, api: &Api, producer: &str, events: Vec<Event>) -> u64 {
        let batches = self.0.entry(producer.to_owned()).or_default();
        let receipt = post_batch(api, producer, batches.len(), &events);
        batches.push((events, receipt));
        receipt.epoch
    }

    /// Sends new events of every type to several partitions, and returns their epoch.
    fn send_mixed_events(&mut self, api: &Api) -> u64 {
        ["", "first@0", "hashed", "last@5"].map(|producer| {
            let start = 15 * self.0.values().map(Vec::len).sum::<usize>() as u64;
            self.send_batch(
                api,
                producer,
                (start..start + 15).map(generate_event).collect(),
            )
        })[0]
    }

    /// Completes an epoch with mixed events, and `topic_count` long topics in partition 0.
    ///
    /// The topics fill segments of that partition and of the metadata, and compress well.
    fn complete_epoch(&mut self, api: &Api, topic_count: u64) -> u64 {
        let epoch = self.send_mixed_events(api);
        if topic_count > 0 {
            self.send_batch(api, "bulk@0", create_long_messages(topic_count));
        }
        api.seal_epoch(epoch);
        api.wait_for_summary(epoch);
        epoch
    }

    fn assert_retries_are_deduplicated(&self, api: &Api) {
        for (producer, batches) in self.0.iter().filter(|(name, _)| !name.is_empty()) {
            let last_batches = batches.iter().enumerate().rev();
            for (sequence, (events, receipt)) in last_batches.take(REMEMBERED_BATCH_COUNT) {
                assert_eq!(post_batch(api, producer, sequence, events), *receipt);
            }
        }
    }

    fn assert_summaries_match_reference(&self, cluster: &Cluster, api: &Api, last_epoch: u64) {
        let job = std::fs::read_to_string(cluster.path().join("job.toml")).unwrap();
        let mut batches = Vec::from_iter(self.0.values().flatten());
        batches.sort_by_key(|(_, receipt)| (receipt.partition, receipt.offset));
        let mut reference = Reference::new(&JobSettings::from_toml(&job).unwrap());
        for epoch in 0..=last_epoch {
            let batches = batches.iter().filter(|(_, receipt)| receipt.epoch == epoch);
            reference.apply_epoch(batches.flat_map(|(events, _)| events));
            if epoch == PINNED_EPOCH || epoch >= OLDEST_EPOCH {
                assert_summary_equals(api, &reference.compute_summary());
            }
        }
    }
}

fn post_batch(api: &Api, producer: &str, sequence: usize, events: &[Event]) -> Receipt {
    let path = match producer {
        "" => "/v1/events".to_owned(),
        _ => format!("/v1/events?producer={producer}&sequence={sequence}&cursor=line-{sequence}"),
    };
    serde_json::from_value(api.send_events(&path, events)).unwrap()
}

fn create_long_messages(topic_count: u64) -> Vec<Event> {
    let create_message = |index| Event::Message {
        source: 1000,
        topics: vec![format!("{:0250}", index % 200)],
    };
    (0..topic_count).map(create_message).collect()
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

#[test]
fn cluster_of_every_release_is_restored_and_continues() {
    for stored in StoredCluster::extract_all_variants() {
        let mut batches: Batches = read_json(&stored.path().join(BATCHES_FILE));
        let bucket = Bucket::serve(stored.path().join(BUCKET_DIRECTORY));
        let cluster = stored.start(env!("CARGO_BIN_EXE_gyre"), &bucket.up_options);
        assert!(cluster.sum_metric(3, "gyre_archive_read_pages_total") > 0);

        let api = cluster.get_api(1);
        batches.assert_retries_are_deduplicated(&api);
        // The first of these has the stored unsealed batches. The last has no stored message left.
        let [.., last_epoch] = [0; 4].map(|count| batches.complete_epoch(&api, count));
        batches.assert_summaries_match_reference(&cluster, &api, last_epoch);

        // The cluster still reports the addresses that it was stored with.
        let groups = "--group base=4 --group rank=2x2 --group communities=1";
        cluster.run_client(1, &format!("deploy --no-discovery {groups} --copies 2"));
        let last_epoch = batches.complete_epoch(&api, 0);
        batches.assert_summaries_match_reference(&cluster, &api, last_epoch);

        // The stored epochs are then rebuilt from the snapshot, the archive and the segments.
        api.complete_epochs(EXPIRY_EPOCH_COUNT);
        let path = format!("/v1/epochs/{OLDEST_EPOCH}/seeds");
        assert_eq!(api.get_with_retries(&path).status, 202);
        cluster.assert_stored_replies();
    }
}

#[test]
#[ignore = "writes to the repository; run it once per release"]
fn store_cluster() {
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
    while list_segments(&cluster, "log/group-0-").len() < 2 {
        batches.complete_epoch(&api, 1500);
    }
    assert!(!list_segments(&cluster, "metadata").is_empty());

    cluster.write_last_checkpoints(|| batches.complete_epoch(&api, 0));
    let [_, last_epoch] = [0; 2].map(|count| batches.complete_epoch(&api, count));
    batches.send_mixed_events(&api);
    batches.assert_summaries_match_reference(&cluster, &api, last_epoch);

    write_json(&cluster.path().join(BATCHES_FILE), &batches);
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
            "/export",
            "/export?format=edges",
        ];
        paths.extend(routes.map(|route| format!("/v1/epochs/{epoch}{route}")));
    }
    paths
}
