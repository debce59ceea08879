//! Damaged and missing files.

use std::path::Path;

use gyre_fs::{FileSystem, is_corruption};
use gyre_log::LogOwner;

use crate::network::{BLOCK_BYTES, GROUP, Network};

/// The ticks after which a write-ahead log that has grown has written a checkpoint.
const GENERATION_TICKS: u32 = 220;

#[test]
fn segment_that_disappears_while_it_is_appended_to_is_repaired() {
    let mut network = Network::start(&[0, 1, 2]);
    network.commit_commands(1, BLOCK_BYTES);
    network.wait_until(|network| !network.list_segments(1).is_empty());
    let path = network.list_segments(1).remove(0);
    network.get_disk(1).remove_file(&path).unwrap();
    network.commit_commands(3, BLOCK_BYTES);
    network.wait_until(|network| {
        let [expected, actual] = [0, 1].map(|node| network.get_disk(node).read_file(&path).ok());
        actual == expected
    });
}

#[test]
fn pruning_skips_a_missing_segment() {
    let mut network = Network::start(&[0, 1, 2]);
    network.commit_commands(8, BLOCK_BYTES);
    let paths = network.list_segments(0);
    assert_eq!(paths.len(), 3);
    network.get_disk(0).remove_file(&paths[0]).unwrap();
    network.get_groups(0).prune(GROUP, u64::MAX);
    network.wait_until(|network| network.list_segments(0) == paths[2..]);
}

#[test]
fn pruning_keeps_the_segment_that_the_checkpoint_names() {
    let mut network = Network::start(&[0]);
    network.commit_commands(2, BLOCK_BYTES);
    network.get_groups(0).prune(GROUP, u64::MAX);
    network.run_ticks(GENERATION_TICKS);
    network.commit_commands(1, BLOCK_BYTES);
    network.run_ticks(2);
    network.restart_node(0).unwrap();
    network.wait_until_converged();
}

#[test]
fn sole_replica_never_rolls_back_when_a_checkpoint_is_corrupt() {
    for command_length in [8, BLOCK_BYTES] {
        let mut network = Network::start(&[0]);
        network.commit_commands(1, command_length);
        network.run_ticks(GENERATION_TICKS);
        network.commit_commands(3, 8);
        let expected_hash = network.nodes[&0].get_state(GROUP).unwrap().0;
        let image = network.get_disk(0).capture_image();
        for path in ["log/wal-0", "log/wal-1"] {
            for offset in 0..40 {
                network.get_disk(0).restore_image(&image);
                network.get_disk(0).corrupt_file(Path::new(path), offset);
                match network.restart_node(0) {
                    Err(error) => assert!(is_corruption(&error), "{error}"),
                    Ok(()) => {
                        network.run_ticks(5);
                        let hash = network.nodes[&0].get_state(GROUP).unwrap().0;
                        assert_eq!(hash, expected_hash, "{path} at offset {offset}");
                    }
                }
            }
        }
    }
}

#[test]
fn segment_of_another_history_is_repaired() {
    let [mut network, other] = [1, 2].map(|history_id| {
        let owner = LogOwner::default();
        owner.history_id.set(history_id).unwrap();
        let mut network = Network::start_with_owner(&[0, 1, 2], owner);
        network.commit_commands(1, BLOCK_BYTES);
        network.wait_until(|network| !network.list_segments(1).is_empty());
        network
    });
    let path = network.list_segments(1).remove(0);
    let [expected, foreign] = [&network, &other].map(|it| it.get_disk(1).read_file(&path).unwrap());
    assert!(expected != foreign, "a segment must name its history");
    let file = network.get_disk(1).open_file(&path).unwrap();
    file.write_all_at(&foreign, 0).unwrap();
    network.wait_until(|network| network.get_disk(1).read_file(&path).unwrap() == expected);
}

#[test]
fn first_member_without_a_write_ahead_log_starts_only_if_its_group_has_grown() {
    for has_grown in [true, false] {
        let mut network = Network::start(&[0]);
        network.commit_commands(2, BLOCK_BYTES);
        if has_grown {
            network.set_placement(&[0, 1, 2]);
            network.wait_until_converged();
        }
        let expected_hash = network.nodes[&0].get_state(GROUP).unwrap().0;
        for path in ["log/wal-0", "log/wal-1"] {
            network.get_disk(0).corrupt_file(Path::new(path), 0);
        }
        network.owner.has_peers = true;
        network.restart_node(0).unwrap();
        network.run_ticks(100);
        let hash = network.nodes[&0].get_state(GROUP).unwrap().0;
        assert_eq!(hash == expected_hash, has_grown);
        assert_eq!(network.get_status(0).is_rejoining, !has_grown);
    }
}
