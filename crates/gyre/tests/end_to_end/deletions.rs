//! The deletion of an account, and its erasure from the nodes' files.

use std::collections::BTreeSet;
use std::path::Path;

use gyre_dataflow::codec::decode;
use gyre_dataflow::testing::list_id_patterns;
use gyre_fs::frame::split_frame;
use gyre_model::{AccountId, EventBatch};
use reqwest::Method;
use serde_json::json;

use crate::support::*;

pub const DELETED_ACCOUNT: AccountId = 0x9e37_79b9_7f4a_7c15;
pub const DELETED_TOPIC: &str = "Zq7-deleted-Kx93";
pub const KEPT_ACCOUNT: AccountId = 0xbf58_476d_1ce4_e5b9;
pub const KEPT_TOPIC: &str = "Wm2-retained-Pv58";

/// Returns `bytes`, and the decompressed content of each of their frames that has any.
fn decompress_frames(bytes: &[u8]) -> Vec<Vec<u8>> {
    let (mut contents, mut remainder) = (vec![bytes.to_vec()], bytes);
    while let Ok((frame, rest)) = split_frame(remainder) {
        if frame
            .first_chunk()
            .is_some_and(|&length| u32::from_le_bytes(length) < 1 << 24)
        {
            contents.extend(lz4_flex::block::decompress_size_prepended(frame));
        }
        remainder = rest;
    }
    contents
}

/// Returns the decompressed pages of the archived `object`.
fn decompress_object(object: &[u8]) -> Vec<Vec<u8>> {
    type PageEntry = (u64, (u64, u64), std::ops::Range<usize>, u64);
    type Origin = (u64, (u64, std::time::Duration), u8);
    let (directory, body) = split_frame(object).unwrap();
    let (_, entries, _): (Vec<u64>, Vec<PageEntry>, Origin) = decode(&directory[12..]).unwrap();
    assert_eq!(entries.last().unwrap().2.end, body.len());
    let decompress_page = |entry: &PageEntry| {
        lz4_flex::block::decompress_size_prepended(&body[entry.2.clone()]).unwrap()
    };
    entries.iter().map(decompress_page).collect()
}

/// Returns whether a short sorted batch that names `account` starts at the first of `bytes`.
fn starts_with_sorted_batch(bytes: &[u8], account: AccountId) -> bool {
    if !matches!(bytes, [2, _, 0, 0, 0, _, 0, 0, 0, ..]) {
        return false;
    }
    let mut batches =
        (0..=bytes.len().min(8000)).filter_map(|end| EventBatch::validate(&bytes[..end]).ok());
    batches.any(|batch| batch.events().any(|event| event.involves_account(account)))
}

/// Returns whether `bytes` have `topic`, or `account` in any encoding of the stored formats.
fn has_account(bytes: &[u8], account: AccountId, topic: &str) -> bool {
    let patterns = [list_id_patterns(account), vec![topic.into()]].concat();
    (0..bytes.len()).map(|start| &bytes[start..]).any(|suffix| {
        patterns.iter().any(|pattern| suffix.starts_with(pattern))
            || starts_with_sorted_batch(suffix, account)
    })
}

/// Returns the entries of the nodes' data directories, such as `log`, that hold `account` or `topic`.
pub fn find_stored_account(directory: &Path, account: AccountId, topic: &str) -> BTreeSet<String> {
    let paths = list_files(&directory.join("data"))
        .into_iter()
        .filter(|path| {
            let contents = decompress_frames(&std::fs::read(path).unwrap());
            contents
                .iter()
                .any(|bytes| has_account(bytes, account, topic))
        });
    let get_entry = |path: &Path| {
        let name = path
            .strip_prefix(directory)
            .unwrap()
            .iter()
            .nth(2)
            .unwrap_or(path.as_os_str());
        name.to_string_lossy().into_owned()
    };
    paths.map(|path| get_entry(&path)).collect()
}

/// Runs `gyre prune` with `options` while epochs complete.
fn run_prune(cluster: &Cluster, options: &str) -> Result<String, String> {
    let (api, directory) = (cluster.get_api(0), cluster.path());
    let arguments = format!("prune {options} --url {}", api.url);
    std::thread::scope(|scope| {
        let command = scope.spawn(|| run_gyre(directory, &arguments));
        while !command.is_finished() {
            api.complete_epoch();
        }
        command.join().unwrap()
    })
}

/// Prunes the epochs before `epoch`, and waits until a snapshot has replaced their input.
pub fn commit_snapshot(cluster: &Cluster, epoch: u64) {
    let api = cluster.get_api(0);
    run_prune(cluster, &format!("--before-epoch {epoch}")).unwrap();
    wait_until("a snapshot", || {
        api.complete_epoch();
        api.get_with_retries("/v1/pins").expect_json()["first_log_epoch"] == epoch - 2
    });
}

fn start_cluster(options: &str) -> Cluster {
    start_cluster_with_interval(0, options)
}

pub fn start_cluster_with_interval(interval_ms: u64, options: &str) -> Cluster {
    let job = format!("[epochs]\ninterval_ms = {interval_ms}\n[trending]\nwindow_epochs = 3\n");
    let edges = (1..=60).map(|id| format!("{id} {DELETED_ACCOUNT}\n{KEPT_ACCOUNT} {id}\n"));
    let files = [
        ("job.toml", job.as_str()),
        ("edges", &String::from_iter(edges)),
        ("seeds", &format!("{DELETED_ACCOUNT}\n{KEPT_ACCOUNT}\n")),
        (
            "deletion.jsonl",
            &format!(
                "{}\n",
                json!({"type": "delete_account", "source": DELETED_ACCOUNT})
            ),
        ),
    ];
    let options = format!("--job job.toml --edges edges --seeds seeds {options}");
    Cluster::start_with_files(3, &files, &options)
}

#[test]
fn erased_account_is_in_no_stored_file() {
    let mut cluster = start_cluster("");
    let api = cluster.get_api(0);
    let request = api.create_request(Method::PUT, "/v1/views/all");
    Reply::receive(request.body(r#"{"where":"in_degree + out_degree > 0"}"#)).expect_json();
    let post = |source, topic| json!({"type": "message", "source": source, "topics": [topic]});
    let follow = json!({"type": "follow", "source": DELETED_ACCOUNT, "target": 99});
    api.send_epoch([post(DELETED_ACCOUNT, DELETED_TOPIC), follow]);
    let all_entries = BTreeSet::from(["checkpoints", "log", "metadata"].map(String::from));
    let find_deleted_account =
        |cluster: &Cluster| find_stored_account(cluster.path(), DELETED_ACCOUNT, DELETED_TOPIC);
    // The pruned input is then smaller than a snapshot, which therefore has to be forced.
    let epoch = api.complete_epochs(5);
    commit_snapshot(&cluster, epoch);

    cluster.run_client(1, "send deletion.jsonl");
    let summary = api.complete_epoch();
    assert_eq!(
        (&summary["event_count"], &summary["edge_count"]),
        (&json!(1), &json!(60))
    );
    let epoch = api.complete_epochs(140);
    api.send_epoch([post(KEPT_ACCOUNT, KEPT_TOPIC)]);
    cluster.stop();
    assert!(find_deleted_account(&cluster).is_superset(&all_entries));

    cluster.restart();
    let output = run_prune(&cluster, &format!("--before-epoch {epoch} --erase")).unwrap();
    let expected = format!("deleted before epoch {} are erased", epoch - 2 - 128);
    assert!(output.contains(&expected), "{output}");
    cluster.stop();
    assert_eq!(find_deleted_account(&cluster), BTreeSet::new());
    assert!(
        find_stored_account(cluster.path(), KEPT_ACCOUNT, KEPT_TOPIC).is_superset(&all_entries)
    );

    cluster.restart();
    let api = cluster.get_api(2);
    assert_eq!(
        api.complete_epoch()["digests"]["rank"],
        summary["digests"]["rank"]
    );
    let groups = api
        .get_with_retries("/v1/epochs/latest/views/all")
        .expect_json();
    assert_eq!(groups["groups"][0]["size"], 61);
    let path = format!("/v1/epochs/{}/communities/1", epoch + 1);
    assert_eq!(
        api.get_after_rebuild(&path).expect_json()["trending"][0]["topic"],
        KEPT_TOPIC
    );
}

#[test]
fn erasure_writes_no_snapshot_if_the_last_one_follows_the_deletion() {
    let mut cluster = start_cluster("");
    let api = cluster.get_api(0);
    api.complete_epoch();
    cluster.run_client(1, "send deletion.jsonl");
    let snapshot_epoch = api.complete_epochs(140);
    commit_snapshot(&cluster, snapshot_epoch);
    let epoch = api.complete_epochs(20);
    let output = run_prune(&cluster, &format!("--before-epoch {epoch} --erase")).unwrap();
    let expected = format!("deleted before epoch {} are erased", epoch - 2 - 128);
    assert!(output.contains(&expected), "{output}");
    let retention = api.get_with_retries("/v1/pins").expect_json();
    assert_eq!(retention["first_log_epoch"], snapshot_epoch - 2);
    assert!(retention["first_unerased_epoch"].is_null(), "{retention}");
    cluster.stop();
    let entries = find_stored_account(cluster.path(), DELETED_ACCOUNT, DELETED_TOPIC);
    assert_eq!(entries, BTreeSet::new());
}

/// They may hold an account whose erasure release 0.4.0 has recorded.
#[test]
fn erasure_removes_pruned_parts_of_an_earlier_snapshot_without_a_pending_deletion() {
    let cluster = start_cluster("");
    let api = cluster.get_api(0);
    let [first_epoch, second_epoch] = [(); 2].map(|()| api.complete_epochs(5));
    commit_snapshot(&cluster, first_epoch);
    run_prune(&cluster, &format!("--before-epoch {second_epoch}")).unwrap();
    let path = format!("/v1/prune/snapshot?before_epoch={second_epoch}");
    wait_until("the second snapshot", || {
        api.complete_epoch();
        let progress = api.send_with_retries(Method::POST, &path).expect_json();
        progress["first_log_epoch"] == second_epoch - 2
    });
    let epoch = api.complete_epochs(5);
    run_prune(&cluster, &format!("--before-epoch {epoch} --erase")).unwrap();
    let retention = api.get_with_retries("/v1/pins").expect_json();
    assert_eq!(retention["first_log_epoch"], epoch - 2);
}

/// Returns a cluster whose snapshot holds the deleted account, and an epoch that precedes its parts and
/// follows the deletion by more than the window and 128.
fn start_cluster_with_late_snapshot() -> (Cluster, u64) {
    let cluster = start_cluster("");
    let api = cluster.get_api(0);
    let early_epoch = api.complete_epochs(5);
    cluster.run_client(1, "send deletion.jsonl");
    let epoch = api.complete_epochs(140);
    commit_snapshot(&cluster, early_epoch);
    (cluster, epoch)
}

#[test]
#[should_panic(expected = "the log holds an earlier snapshot in epoch")]
fn erasure_removes_an_earlier_snapshot_from_retained_epochs() {
    let (mut cluster, epoch) = start_cluster_with_late_snapshot();
    run_prune(&cluster, &format!("--before-epoch {epoch} --erase")).unwrap();
    cluster.stop();
    let entries = find_stored_account(cluster.path(), DELETED_ACCOUNT, DELETED_TOPIC);
    assert_eq!(entries, BTreeSet::new());
}

#[test]
fn erasure_waits_until_max_age_has_pruned_an_earlier_snapshot() {
    let (mut cluster, epoch) = start_cluster_with_late_snapshot();
    cluster.run_client(0, "settings set retention.max_age 1h");
    let api = cluster.get_api(0);
    let arguments = format!("prune --before-epoch {epoch} --erase --url {}", api.url);
    let mut command = Process::spawn(cluster.path(), &arguments);
    let wait_for_output = |text: &str| {
        wait_until(text, || {
            api.complete_epochs(10);
            command.get_output().contains(text)
        })
    };
    wait_for_output("Waiting for max_age");
    assert!(!command.get_output().contains("are erased"));
    cluster.run_client(0, "settings set retention.max_age 1s");
    wait_for_output(&format!(
        "deleted before epoch {} are erased",
        epoch - 2 - 128
    ));
    assert!(command.wait_for_exit().0.success());
    wait_until("the record of the erasure", || {
        api.get_with_retries("/v1/pins").expect_json()["first_unerased_epoch"].is_null()
    });
    cluster.stop();
    let entries = find_stored_account(cluster.path(), DELETED_ACCOUNT, DELETED_TOPIC);
    assert_eq!(entries, BTreeSet::new());
}

#[test]
fn earlier_snapshot_does_not_fail_an_erasure_that_covers_no_deletion() {
    let (cluster, epoch) = start_cluster_with_late_snapshot();
    let output = run_prune(&cluster, &format!("--before-epoch {} --erase", epoch - 20)).unwrap();
    assert!(output.contains("are erased"), "{output}");
}

#[test]
fn erasure_fails_while_the_log_holds_an_earlier_snapshot() {
    let (mut cluster, epoch) = start_cluster_with_late_snapshot();
    let api = cluster.get_api(0);
    let error = run_prune(&cluster, &format!("--before-epoch {epoch} --erase")).unwrap_err();
    assert!(
        error.contains("the log holds an earlier snapshot in epoch"),
        "{error}"
    );

    let epoch = api.complete_epochs(5);
    run_prune(&cluster, &format!("--before-epoch {epoch} --erase")).unwrap();
    cluster.stop();
    assert_eq!(
        find_stored_account(cluster.path(), DELETED_ACCOUNT, DELETED_TOPIC),
        BTreeSet::new()
    );
}

#[test]
fn erasure_finds_an_earlier_snapshot_if_the_last_one_has_no_parts() {
    let job = [(
        "job.toml",
        "[epochs]\ninterval_ms = 0\n[trending]\nwindow_epochs = 3\n",
    )];
    let cluster = Cluster::start_with_files(1, &job, "--job job.toml");
    let api = cluster.get_api(0);
    api.send_epoch([json!({"type": "follow", "source": DELETED_ACCOUNT, "target": 1})]);
    let early_epoch = api.complete_epochs(5);
    api.send_epoch([json!({"type": "delete_account", "source": DELETED_ACCOUNT})]);
    let epoch = api.complete_epochs(140);
    commit_snapshot(&cluster, early_epoch);
    let error = run_prune(&cluster, &format!("--before-epoch {epoch} --erase")).unwrap_err();
    assert!(
        error.contains("the log holds an earlier snapshot in epoch"),
        "{error}"
    );
}

#[test]
fn pruned_deletion_is_reported_although_the_log_keeps_its_input() {
    let cluster = start_cluster("");
    let api = cluster.get_api(0);
    let pin_path = format!("/v1/pins/{}", api.complete_epochs(2));
    api.send_with_retries(Method::PUT, &pin_path).expect_json();
    let epoch = api.send_epoch([json!({"type": "delete_account", "source": DELETED_ACCOUNT})]);
    api.complete_epoch();
    let prune_epochs = |before_epoch: u64| {
        let path = format!("/v1/prune?before_epoch={before_epoch}");
        api.send_with_retries(Method::POST, &path).expect_json()["first_unerased_epoch"].as_u64()
    };
    let wait_for_report = |expected: Option<u64>| {
        wait_until("first_unerased_epoch", || {
            let retention = api.get_with_retries("/v1/pins").expect_json();
            retention["first_unerased_epoch"].as_u64() == expected
        })
    };
    prune_epochs(epoch);
    wait_for_report(None);
    assert_eq!(prune_epochs(epoch + 1), Some(epoch));
    wait_for_report(Some(epoch));
}

#[test]
fn erased_account_is_in_no_archived_object() {
    let directory = tempfile::tempdir().unwrap();
    let bucket = Bucket::serve(directory.path().to_owned());
    let settings = "--set archive_object_bytes=200000 --set checkpoint_interval=1ms";
    let mut cluster = start_cluster(&format!("{} {settings}", bucket.up_options));
    let api = cluster.get_api(0);
    let send_to_partition = |partition, sequence, events: Vec<_>| {
        let path = format!("/v1/events?producer=p@{partition}&sequence={sequence}");
        api.send_events(&path, events)["epoch"].as_u64().unwrap()
    };
    let post =
        |source, topic: &str| json!({"type": "message", "source": source, "topics": [topic]});
    api.complete_epoch();
    for partition in 0..2 {
        send_to_partition(partition, 0, vec![post(DELETED_ACCOUNT, DELETED_TOPIC)]);
    }
    api.complete_epoch();
    cluster.run_client(1, "send deletion.jsonl");
    api.complete_epochs(140);
    // This fills the first object of a partition, which thus has pruned and retained epochs.
    let fill_object = |partition| {
        let topics = (0..20_000).map(|index| format!("{:016x}", gyre_model::mix(index)));
        let events = topics
            .map(|topic| post(5, &topic))
            .chain([post(KEPT_ACCOUNT, KEPT_TOPIC)]);
        send_to_partition(partition, 1, events.collect())
    };
    let wait_for_object = |partition| {
        wait_until("an archived object", || {
            api.complete_epoch();
            let name = format!("partition-{partition}");
            (list_files(directory.path()).iter())
                .any(|path| path.parent().unwrap().ends_with(&name))
        })
    };
    let is_archived = |account, topic| {
        let mut paths = list_files(directory.path());
        paths.retain(|path| path.to_string_lossy().contains("/partition-"));
        let objects = paths.iter().map(|path| std::fs::read(path).unwrap());
        (objects.flat_map(|object| [decompress_object(&object), vec![object]].concat()))
            .any(|bytes| has_account(&bytes, account, topic))
    };
    let epoch = fill_object(0);
    wait_for_object(0);
    api.complete_epochs(5);
    assert!(is_archived(DELETED_ACCOUNT, DELETED_TOPIC));

    let output = run_prune(&cluster, &format!("--before-epoch {epoch} --erase")).unwrap();
    assert!(output.contains("are erased"), "{output}");
    assert!(!is_archived(DELETED_ACCOUNT, DELETED_TOPIC));
    assert!(is_archived(KEPT_ACCOUNT, KEPT_TOPIC));
    // The leader of partition 1 had collected the deleted account's message for its next object.
    fill_object(1);
    wait_for_object(1);
    cluster.stop();
    assert!(!is_archived(DELETED_ACCOUNT, DELETED_TOPIC));
    assert_eq!(
        find_stored_account(cluster.path(), DELETED_ACCOUNT, DELETED_TOPIC),
        BTreeSet::new()
    );

    cluster.restart();
    let path = format!("/v1/events?from_epoch={epoch}&to_epoch={epoch}");
    let lines = cluster
        .get_api(1)
        .get_with_retries(&path)
        .expect_json_lines();
    let events = lines.iter().filter(|line| line.get("offset").is_some());
    assert_eq!(events.count(), 20_001);
    assert!(cluster.sum_metric(3, "gyre_archive_read_pages_total") > 0);
}
