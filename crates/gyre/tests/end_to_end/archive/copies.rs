//! A copy of a cluster's data directories that uses the original's archive.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use super::{EVENTS_PER_EPOCH, complete_epochs, count_saved_events, wait_until_archived};
use crate::support::*;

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
        (cluster.up.get_output()).contains("a copy of a data directory")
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
