//! The migration that writes owners into the files of releases 0.1.0 and 0.2.0.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use gyre_fs::frame::split_frame;
use gyre_fs::owner_label::parse_label;
use gyre_fs::{FileSystem, SimulatedFileSystem};
use gyre_node::{DataDirectory, add_file_owners};
use gyre_protocol::NodeId;

use crate::support::*;

const NODE_DIRECTORY: &str = "data/node-0";

/// Returns the clusters of releases 0.1.0 and 0.2.0.
fn extract_ownerless_clusters() -> Vec<StoredCluster> {
    let mut clusters = StoredCluster::extract_directory("tests/stored".as_ref());
    clusters.truncate(2);
    clusters
}

fn copy_to_simulated_disk(directory: &Path) -> SimulatedFileSystem {
    let disk = SimulatedFileSystem::new(0);
    for path in list_files(directory) {
        let relative_path = path.strip_prefix(directory).unwrap();
        let parent = relative_path.parent().unwrap();
        disk.create_directory(parent).unwrap();
        let file = disk.create_file(relative_path).unwrap();
        file.write_all_at(&fs::read(&path).unwrap(), 0).unwrap();
        file.sync().unwrap();
        disk.sync_directory(parent).unwrap();
    }
    disk
}

/// Returns every file. For a write-ahead log, of which one file may be torn as after any rotation, it
/// returns the directory and the valid checkpoints without their generations.
fn read_contents(disk: &SimulatedFileSystem) -> BTreeSet<(PathBuf, Vec<u8>)> {
    let read_file = |(path, _): (PathBuf, u64)| {
        let bytes = disk.read_file(&path).unwrap();
        Some(match path.to_string_lossy().contains("/wal-") {
            true => (
                path.parent()?.into(),
                split_frame(&bytes).ok()?.0[8..].to_vec(),
            ),
            false => (path, bytes),
        })
    };
    disk.list_files()
        .into_iter()
        .filter_map(read_file)
        .collect()
}

#[test]
fn migration_has_the_same_result_after_a_power_loss_at_any_step() {
    for stored in extract_ownerless_clusters() {
        let directory = stored.path().join(NODE_DIRECTORY);
        let cluster = DataDirectory::read_cluster_config(&directory).unwrap();
        let disk = copy_to_simulated_disk(&directory);
        let (image, migrate) = (disk.capture_image(), || {
            add_file_owners(&disk, NodeId(0), &cluster)
        });
        migrate().unwrap();
        let expected = read_contents(&disk);
        for (path, bytes) in &expected {
            if path
                .extension()
                .is_some_and(|extension| extension == "segment" || extension == "run")
            {
                assert!(
                    parse_label(split_frame(bytes).unwrap().0).is_some(),
                    "{path:?}"
                );
            }
        }
        for mutation_count in 0.. {
            disk.restore_image(&image);
            disk.fail_after_mutations(mutation_count);
            let is_complete = migrate().is_ok();
            disk.lose_power_with_torn_writes();
            if !is_complete {
                migrate().unwrap();
            }
            assert!(
                read_contents(&disk) == expected,
                "mutation_count {mutation_count}"
            );
            if is_complete {
                println!("the migration has {mutation_count} steps");
                break;
            }
        }
    }
}

#[test]
fn migrated_node_refuses_files_without_an_owner() {
    let [foreign, own] = <[_; 2]>::try_from(extract_ownerless_clusters())
        .ok()
        .unwrap();
    let (directory, _ports) = own.replace_ports();
    let arguments = format!("node --data-dir {NODE_DIRECTORY}");
    Process::spawn(directory.path(), &arguments).wait_for_output("node started");
    for name in ["log/wal-0", "metadata/wal-1", "server.json"] {
        let [path, foreign_path] =
            [directory.path(), foreign.path()].map(|root| root.join(NODE_DIRECTORY).join(name));
        let own_bytes = fs::read(&path).unwrap();
        fs::copy(foreign_path, &path).unwrap();
        let error = run_gyre(directory.path(), &arguments).unwrap_err();
        let expected_text =
            format!("{name} is invalid: it belongs to a cluster of an earlier release");
        assert!(error.contains(&expected_text), "{error}");
        fs::write(path, own_bytes).unwrap();
    }
}
