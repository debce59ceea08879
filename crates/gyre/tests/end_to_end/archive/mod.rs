//! Archiving to an S3-compatible store.

mod copies;
mod limited_stores;
mod locations;
mod store;

use std::fs;
use std::sync::mpsc::{self, RecvTimeoutError::Timeout};
use std::time::Duration;

use gyre_model::mix;
use reqwest::Method;
use serde_json::json;

use self::store::{ACCESS_KEY_ID, ObjectStore};
use crate::support::*;

const EVENTS_PER_EPOCH: u64 = 2000;

/// `options` override those of `store`.
fn start_cluster(store: &ObjectStore, options: &str) -> Cluster {
    start_cluster_with_options(&format!("{} {options}", store.format_options()))
}

fn start_cluster_with_options(options: &str) -> Cluster {
    start_cluster_with_node_count(3, options)
}

fn start_cluster_with_node_count(node_count: usize, options: &str) -> Cluster {
    let job = format!("{MANUAL_SEAL_JOB}[trending]\nwindow_epochs = 2\n");
    let options = format!("--job job.toml {options}");
    Cluster::start_with_files(node_count, &[("job.toml", &job)], &options)
}

/// Returns the topic of the event with `offset`. It does not compress.
fn generate_topic(offset: u64) -> String {
    (0..15)
        .map(|part| format!("{:016x}", mix(offset * 16 + part)))
        .collect()
}

/// Saves a batch of about 0.5 MB in partition 0.
fn send_batch(api: &Api) {
    let producer = api.get_with_retries("/v1/producers/p@0").expect_json();
    let sequence = producer["next_sequence"].as_u64().unwrap();
    let create_line = |index| {
        let offset = sequence * EVENTS_PER_EPOCH + index;
        let topics = [generate_topic(offset)];
        json!({"type": "message", "source": offset % 50, "topics": topics}).to_string() + "\n"
    };
    let body: String = (0..EVENTS_PER_EPOCH).map(create_line).collect();
    let path = format!("/v1/events?producer=p@0&sequence={sequence}");
    wait_until("a receipt", || api.post(&path, &body).status == 200);
}

/// Completes `epoch_count` epochs of one batch each, and returns the last.
fn complete_epochs(api: &Api, epoch_count: u64) -> u64 {
    let complete_epoch = |_| {
        send_batch(api);
        api.complete_epochs(1)
    };
    (0..epoch_count).map(complete_epoch).max().unwrap()
}

fn wait_until_archived(cluster: &Cluster) {
    wait_until("the deletion of local segments", || {
        cluster.get_api(0).complete_epoch();
        // Each of the three replicas keeps its last segment.
        count_segment_bytes(&cluster.path().join("data")) < 3 * 5_000_000
    });
}

fn count_saved_events(api: &Api, from_epoch: u64) -> u64 {
    let reply = api.get_with_retries(&format!("/v1/events?from_epoch={from_epoch}"));
    let lines = reply.expect_json_lines();
    lines
        .iter()
        .filter(|line| line.get("offset").is_some())
        .count() as u64
}

#[test]
fn archived_input_survives_an_outage_serves_recovery_and_is_pruned() {
    let Some(store) = ObjectStore::start() else {
        return;
    };
    let mut cluster = start_cluster(&store, "");
    let api = cluster.get_api(1);
    complete_epochs(&api, 20);
    wait_until_archived(&cluster);

    // The job continues while the store hangs, and only reads of archived epochs fail.
    pause_process(store.server.pid());
    let last_epoch = complete_epochs(&api, 20);
    let message = api
        .get("/v1/events?from_epoch=1")
        .expect_error(503, "unavailable");
    assert!(message.contains("cannot read archived input"), "{message}");
    assert_eq!(
        count_saved_events(&api, last_epoch - 19),
        20 * EVENTS_PER_EPOCH
    );
    send_signal(store.server.pid(), libc::SIGCONT);
    wait_until_archived(&cluster);
    assert!(store.count_bytes() > 15_000_000);
    assert!(cluster.sum_metric(3, "gyre_archive_uploaded_bytes_total") > 15_000_000);
    assert_eq!(count_saved_events(&api, 0), 40 * EVENTS_PER_EPOCH);

    // Without any checkpoint, the workers replay the archive.
    cluster.stop();
    for index in 0..3 {
        fs::remove_dir_all(
            cluster
                .path()
                .join(format!("data/node-{index}/checkpoints")),
        )
        .unwrap();
    }
    cluster.restart();
    let last_epoch = complete_epochs(&api, 3);
    assert!(cluster.sum_metric(3, "gyre_archive_read_pages_total") > 10);
    cluster.run_client(2, &format!("verify --epoch {last_epoch}"));

    cluster.run_client(0, &format!("prune --before-epoch {last_epoch}"));
    wait_until("the deletion of objects", || {
        api.complete_epoch();
        store.count_bytes() < 5_000_000
    });
    api.get_with_retries("/v1/events?from_epoch=1")
        .expect_error(410, "epoch_pruned");
    assert_eq!(count_saved_events(&api, last_epoch), EVENTS_PER_EPOCH);
}

#[test]
fn wrong_credentials_keep_the_input_local_and_out_of_all_output() {
    let Some(store) = ObjectStore::start() else {
        return;
    };
    let mut cluster = start_cluster(&store, "AWS_SECRET_ACCESS_KEY=wrong-secret-44d0");
    let api = cluster.get_api(0);
    complete_epochs(&api, 10);
    cluster.up.wait_for_output("SignatureDoesNotMatch");
    wait_until("the gauge", || {
        cluster.sum_metric(3, "gyre_archive_failing_partitions") == 1
    });
    assert_eq!(count_saved_events(&api, 0), 10 * EVENTS_PER_EPOCH);
    let replies = ["/v1/status", "/metrics"].map(|path| api.get(path).expect_text());
    for text in replies.into_iter().chain([cluster.up.get_output()]) {
        assert!(
            !text.contains("wrong-secret") && !text.contains(ACCESS_KEY_ID),
            "{text}"
        );
    }
}

#[test]
fn every_event_is_read_back_after_crashes_of_the_store_and_of_nodes() {
    let Some(mut store) = ObjectStore::start() else {
        return;
    };
    let cluster = start_cluster(&store, "");
    let api = cluster.get_api(2);
    let (stop_sender, stop_receiver) = mpsc::channel::<()>();
    let producer_api = api.clone();
    let producer = std::thread::spawn(move || {
        let mut epochs = Vec::new();
        // The interval keeps the input within the 512 MB of the store on a fast machine.
        while stop_receiver.recv_timeout(Duration::from_millis(400)) == Err(Timeout) {
            epochs.push(complete_epochs(&producer_api, 1));
        }
        epochs
    });
    let wait_for_uploads = |store: &ObjectStore| {
        let byte_count = store.count_bytes();
        wait_until("uploads", || store.count_bytes() > byte_count + 2_000_000);
    };
    let mut nodes = Vec::new();
    for index in [0, 1, 0] {
        wait_for_uploads(&store);
        cluster.kill_node(index);
        wait_for_uploads(&store);
        store.server.stop(libc::SIGKILL);
        nodes.push(cluster.spawn_node(index, &store.format_options()));
        store.restart();
        api.wait_until_healthy(3);
    }
    drop(stop_sender);
    let epochs = producer.join().unwrap();
    wait_until("the remaining uploads", || {
        api.complete_epoch();
        store.count_bytes() > 450_000 * epochs.len() as u64
    });
    // Each replica keeps its last segment with events, whose length depends on the outages.
    wait_until("the deletion of local segments", || {
        api.complete_epoch();
        let paths = list_files(&cluster.path().join("data")).into_iter();
        let segments = paths.filter(|path| path.extension() == Some("segment".as_ref()));
        let lengths = segments.flat_map(|path| path.metadata().map(|metadata| metadata.len()));
        lengths.filter(|&length| length > 450_000).count() <= 3
    });
    let lines = api.get_with_retries("/v1/events").expect_json_lines();
    let topics = lines.iter().filter_map(|line| line["topics"][0].as_str());
    assert!(topics.eq((0..epochs.len() as u64 * EVENTS_PER_EPOCH).map(generate_topic)));
    assert!(cluster.sum_metric(3, "gyre_archive_read_pages_total") > 10);
    cluster.run_client(2, &format!("verify --epoch {}", epochs.last().unwrap()));
}

#[test]
fn deleted_object_fails_only_the_reads_that_need_it() {
    let Some(store) = ObjectStore::start() else {
        return;
    };
    let cluster = start_cluster(&store, "");
    let api = cluster.get_api(1);
    complete_epochs(&api, 30);
    wait_until_archived(&cluster);
    let path = store.list_objects().into_keys().nth(5).unwrap();
    let name_parts: Vec<_> = path.rsplit('-').collect();
    let (hash, epoch) = (name_parts[1], name_parts[2].parse::<u64>().unwrap());
    store.move_object(&path, "/buckets/logs/backup");

    let earlier_events = api.get("/v1/events?to_epoch=2").expect_json_lines();
    assert_eq!(earlier_events.len() as u64, 2 * EVENTS_PER_EPOCH);
    assert_eq!(
        count_saved_events(&api, epoch + 1),
        (30 - epoch) * EVENTS_PER_EPOCH
    );
    // A response that has begun must not look complete.
    assert!(Reply::try_receive(api.create_request(Method::GET, "/v1/events")).is_none());
    api.complete_epochs(EXPIRY_EPOCH_COUNT);
    let rebuild_reply = api.get_after_rebuild("/v1/epochs/30/seeds");
    let message = rebuild_reply.expect_error(500, "internal");
    assert!(message.contains(hash), "{message}");

    store.move_object("/buckets/logs/backup", &path);
    assert_eq!(count_saved_events(&api, 0), 30 * EVENTS_PER_EPOCH);
}

#[test]
fn backup_in_the_store_is_verified_and_restored() {
    let Some(store) = ObjectStore::start() else {
        return;
    };
    let (cluster, variables) = (start_cluster(&store, ""), store.format_variables());
    let api = cluster.get_api(0);
    // Partition 0 needs several files, and some of its input is only in the archive.
    let last_epoch = complete_epochs(&api, 20);
    wait_until_archived(&cluster);
    let run_backup = |options: &str| {
        let arguments = format!("backup s3://logs/backup {variables} {options}");
        run_gyre(cluster.path(), &arguments)
    };
    let url_option = format!("--url {}", api.url);
    let assert_refused = |options: &str, expected_text: &str| {
        let message = run_backup(options).unwrap_err();
        assert!(message.contains(expected_text), "{message}");
    };
    assert_refused("--verify", "an unfinished one");
    run_backup(&url_option).unwrap();
    assert_refused(&url_option, "already holds a backup");

    let mut paths = store.list_files("/buckets/logs/backup").into_keys();
    let path = &paths
        .find(|path| path.ends_with("/partition-0/records-00000001"))
        .unwrap();
    store.move_object(path, "/buckets/logs/moved");
    assert_refused("--verify", "records-00000001 is missing");
    store.move_object("/buckets/logs/moved", path);
    run_backup("--verify").unwrap();

    let expected_summary = api.wait_for_summary(last_epoch);
    drop(cluster);
    let command = format!("restore s3://logs/backup {variables}");
    let restored = Deployment::start_with_command(3, &command, &variables);
    let api = restored.get_api(0);
    assert_eq!(api.wait_for_summary(last_epoch), expected_summary);
    let epoch = complete_epochs(&api, 1);
    assert_eq!(count_saved_events(&api, 0), 21 * EVENTS_PER_EPOCH);
    (restored.run_client(&format!("verify --epoch {last_epoch},{epoch}"))).unwrap();
}

/// An open limit: a snapshot is folded from all earlier input, so it would be wrong without the object.
#[test]
#[should_panic(expected = "the lost object blocks the snapshot")]
fn pruning_frees_the_input_after_a_lost_object() {
    let directory = tempfile::tempdir().unwrap();
    let bucket = Bucket::serve(directory.path().to_owned());
    let cluster = start_cluster_with_options(&format!(
        "{} --set archive_object_bytes=300000 --set checkpoint_interval=1ms",
        bucket.up_options
    ));
    let epoch = complete_epochs(&cluster.get_api(0), 20);
    wait_until_archived(&cluster);
    let paths = list_files(directory.path()).into_iter();
    let path = (paths
        .filter(|it| it.parent().unwrap().ends_with("partition-0"))
        .min())
    .unwrap();
    fs::remove_file(&path).unwrap();
    let command = format!(
        "prune --before-epoch {epoch} --url {}",
        cluster.get_api(0).url
    );
    if let Err(output) = run_gyre(cluster.path(), &command) {
        let hash = path.to_str().unwrap().rsplit('-').nth(1).unwrap();
        assert!(output.contains(hash), "{output}");
        panic!("the lost object blocks the snapshot: {output}");
    }
}
