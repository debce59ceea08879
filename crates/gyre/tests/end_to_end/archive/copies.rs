//! A copy of a cluster's data directories that uses the original's archive.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use super::{EVENTS_PER_EPOCH, complete_epochs, count_saved_events, wait_until_archived};
use crate::support::*;

const COPY_ERROR: &str = "a copy of a data directory";

#[test]
fn copied_cluster_deletes_no_object_until_it_is_the_only_user() {
    let bucket_directory = tempfile::tempdir().unwrap();
    let bucket = Bucket::serve(bucket_directory.path().to_owned());
    let mut cluster = super::start_cluster_with_options(&format!(
        "{} --set archive_object_bytes=300000 --set checkpoint_interval=1ms",
        bucket.up_options
    ));
    let api = cluster.get_api(0);
    let last_epoch = complete_epochs(&api, 20);
    wait_until_archived(&cluster);
    let paths = list_files(bucket_directory.path());

    // The copy runs under the same path and addresses, while the original is stopped.
    cluster.stop();
    let [data_path, original_path] = ["data", "original"].map(|name| cluster.path().join(name));
    fs::rename(&data_path, &original_path).unwrap();
    let mut copy_command = Command::new("cp");
    copy_command.arg("-a").args([&original_path, &data_path]);
    assert!(copy_command.status().unwrap().success());
    cluster.restart();
    cluster.run_client(0, &format!("prune --before-epoch {last_epoch}"));
    wait_until("the refusal to delete objects", || {
        api.complete_epoch();
        assert!(paths.iter().all(|path| path.exists()));
        (cluster.up.get_output()).contains(COPY_ERROR)
    });

    cluster.stop();
    fs::remove_dir_all(&data_path).unwrap();
    fs::rename(&original_path, &data_path).unwrap();
    let mut directories = paths.iter().filter_map(|path| path.parent());
    fs::remove_dir_all(
        directories
            .find(|path| path.ends_with("directories"))
            .unwrap(),
    )
    .unwrap();
    cluster.restart();
    assert_eq!(count_saved_events(&api, 0), 20 * EVENTS_PER_EPOCH);

    // A restart is not mistaken for a copy.
    cluster.stop();
    cluster.restart();
    cluster.run_client(0, &format!("prune --before-epoch {last_epoch}"));
    // The job's window needs the epoch before `last_epoch`. An object's name has its last epoch.
    let is_pruned = |path: &&PathBuf| {
        let mut parts = path.file_name().unwrap().to_str().unwrap().split('-');
        path.parent().unwrap().ends_with("partition-0")
            && parts.nth(1).unwrap().parse::<u64>().unwrap() < last_epoch - 1
    };
    let pruned_paths = Vec::from_iter(paths.iter().filter(is_pruned));
    assert!(!pruned_paths.is_empty());
    wait_until("the deletion of objects", || {
        api.complete_epoch();
        pruned_paths.iter().all(|path| !path.exists())
    });
}

/// Completes epochs until some are archived, and returns the last one.
fn archive_few_epochs(cluster: &Cluster, node_count: usize) -> u64 {
    let api = cluster.get_api(0);
    complete_epochs(&api, 1);
    wait_until("an object", || {
        api.complete_epoch();
        cluster.sum_metric(node_count, "gyre_archive_uploaded_bytes_total") > 0
    });
    api.complete_epochs(5)
}

/// Archives a few epochs, stops the cluster, and runs its nodes again, node 0 at the address with index `node_count`.
/// Returns the cluster, the processes of its nodes and the last epoch.
fn restart_archived_cluster_with_new_address(
    bucket: &Bucket,
    node_count: usize,
) -> (Cluster, Vec<Process>, u64) {
    let options = "--set archive_object_bytes=65536 --set checkpoint_interval=1ms";
    let options = format!("{} {options}", bucket.up_options);
    let mut cluster = super::start_cluster_with_node_count(node_count, &options);
    let last_epoch = archive_few_epochs(&cluster, node_count);
    cluster.stop();
    let address = cluster.ports.get_address(node_count);
    let options = format!("--address {address} {}", bucket.variables);
    let mut nodes = vec![cluster.spawn_node(0, &options)];
    nodes.extend((1..node_count).map(|index| cluster.spawn_node(index, &bucket.variables)));
    let api = cluster.get_api(node_count);
    api.wait_until_ready();
    wait_until("the new address", || {
        api.get_with_retries("/v1/status").expect_json()["nodes"][0]["http_address"] == *address
    });
    (cluster, nodes, last_epoch)
}

/// Prunes through the address with `port_index`, and returns whether one of `nodes` reports a copy before an object in
/// `bucket_directory` is deleted.
fn is_deletion_refused(
    cluster: &Cluster,
    port_index: usize,
    nodes: &[Process],
    before_epoch: u64,
    bucket_directory: &Path,
) -> bool {
    let mut paths = list_files(bucket_directory);
    paths.retain(|path| path.parent().unwrap().ends_with("partition-0"));
    assert!(!paths.is_empty());
    cluster.run_client(port_index, &format!("prune --before-epoch {before_epoch}"));
    let api = cluster.get_api(port_index);
    wait_for("a deletion or its refusal", || {
        api.complete_epoch();
        let is_refused = (nodes.iter()).any(|node| node.get_output().contains(COPY_ERROR));
        let is_deleted = paths.iter().any(|path| !path.exists());
        (is_refused || is_deleted).then_some(!is_deleted)
    })
}

/// A directory at a new address equals a cloned disk whose original is stopped.
#[test]
fn clone_of_a_sole_member_deletes_no_object_after_a_join() {
    let directory = tempfile::tempdir().unwrap();
    let bucket = Bucket::serve(directory.path().to_owned());
    let (cluster, mut nodes, epoch) = restart_archived_cluster_with_new_address(&bucket, 1);
    let [clone_address, address] = [1, 2].map(|index| cluster.ports.get_address(index));
    let options = format!("--join {clone_address} --address {address}");
    nodes.push(cluster.spawn_node(1, &format!("{options} {}", bucket.variables)));
    cluster.get_api(2).wait_until_ready();
    // Nodes refresh their markers every 5 s.
    std::thread::sleep(Duration::from_secs(6));
    assert!(is_deletion_refused(
        &cluster,
        1,
        &nodes,
        epoch,
        directory.path()
    ));
}

/// All nodes start together, so the new address is usually committed before the others have reported.
#[test]
fn archive_is_pruned_after_a_change_of_address() {
    let directory = tempfile::tempdir().unwrap();
    let bucket = Bucket::serve(directory.path().to_owned());
    let (cluster, nodes, epoch) = restart_archived_cluster_with_new_address(&bucket, 3);
    let former_prefix = format!(
        "peer_address 127.0.0.1:{},",
        cluster.ports.first_port + 1000
    );
    let count_markers = |prefix: &str| {
        let paths = list_files(directory.path()).into_iter();
        let texts = paths.filter_map(|path| fs::read_to_string(path).ok());
        texts
            .filter(|text| text.starts_with(prefix) && text.contains("machine"))
            .count()
    };
    wait_until("the replacement of the former marker", || {
        count_markers(&former_prefix) == 0 && count_markers("peer_address") == 3
    });
    let is_refused = is_deletion_refused(&cluster, 3, &nodes, epoch, directory.path());
    assert!(!is_refused, "the moved member counts as a copy");
}

/// A known issue. The cluster stands for its exact clone, which has the same inodes, machine and addresses.
#[test]
#[should_panic(expected = "the clone has deleted an object of its stopped original")]
fn exact_clone_keeps_the_objects_of_its_stopped_original() {
    let directory = tempfile::tempdir().unwrap();
    let bucket = Bucket::serve(directory.path().to_owned());
    let options = "--set archive_object_bytes=65536 --set checkpoint_interval=1ms";
    let mut cluster =
        super::start_cluster_with_node_count(1, &format!("{} {options}", bucket.up_options));
    let epoch = archive_few_epochs(&cluster, 1);
    cluster.stop();
    cluster.restart();
    let nodes = std::slice::from_ref(&cluster.up);
    assert!(
        is_deletion_refused(&cluster, 0, nodes, epoch, directory.path()),
        "the clone has deleted an object of its stopped original"
    );
}
