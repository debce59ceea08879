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
fn unreadable_sector_of_a_write_ahead_log_stops_only_a_sole_replica() {
    for replicas in [&[0][..], &[0, 1, 2]] {
        for path in ["log/wal-0", "log/wal-1"] {
            let mut network = Network::start(replicas);
            network.commit_commands(3, 8);
            network.get_disk(0).make_unreadable(Path::new(path), 0);
            match network.restart_node(0) {
                Ok(()) if replicas.len() > 1 => network.wait_until_converged(),
                result => assert!(replicas.len() == 1 && is_corruption(&result.unwrap_err())),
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

/// Returns a group whose write-ahead logs refer to none of its `command_count` blocks.
fn start_with_blocks(command_count: usize, length: usize) -> Network {
    let mut network = Network::start(&[0, 1, 2]);
    network.commit_commands(command_count, length);
    network.run_ticks(GENERATION_TICKS);
    network
}

fn list_healthy_voters(network: &Network) -> Vec<u32> {
    network.get_status(0).healthy_voters.into_keys().collect()
}

#[test]
fn replicas_with_different_damage_in_one_segment_repair_each_other() {
    let mut network = start_with_blocks(20, 40_000);
    let first_index = network.get_status(0).first_index + 3;
    let read_commands =
        |network: &Network, node| network.nodes[&node].read_entries(GROUP, first_index, 700_000);
    let expected_commands = read_commands(&network, 0);
    // No entry of the segment stays in a cache.
    network.commit_commands(5, BLOCK_BYTES);
    network.run_ticks(GENERATION_TICKS);
    for node in 0..3 {
        // A repair omits the pruned entries, which moves the others.
        network.get_groups(node).prune(GROUP, first_index);
        // Each of three blocks is intact on one node only.
        for block_index in [5, 10, 15]
            .into_iter()
            .filter(|it| it / 5 - 1 != u64::from(node))
        {
            let path = network.list_segments(node).remove(0);
            (network.get_disk(node)).corrupt_file(&path, block_index * 40_000 + 20_000);
        }
    }
    network.run_ticks(600);
    for node in 0..3 {
        network.restart_node(node).unwrap();
        network.wait_until_converged();
        assert!(read_commands(&network, node) == expected_commands);
    }
}

#[test]
fn damaged_replica_is_not_healthy_until_all_its_segments_are_intact() {
    for (node, is_restarted) in [(0, false), (1, false), (1, true)] {
        let mut network = start_with_blocks(40, BLOCK_BYTES);
        let paths = network.list_segments(node);
        let read_segments = |network: &Network| {
            Vec::from_iter(
                (paths.iter()).map(|path| network.get_disk(node).read_file(path).unwrap()),
            )
        };
        let expected_segments = read_segments(&network);
        for path in &paths {
            network.get_disk(node).corrupt_file(path, 1000);
        }
        network.wait_until(|network| network.get_status(0).damaged_voters == [node]);
        if is_restarted {
            network.run_ticks(1);
            network.restart_node(node).unwrap();
            assert!(network.get_status(node).is_damaged);
        }
        assert!(!list_healthy_voters(&network).contains(&node));
        network.wait_until(|network| list_healthy_voters(network) == [0, 1, 2]);
        assert!(read_segments(&network) == expected_segments);
    }
}

#[test]
fn scrub_returns_to_the_first_segment_of_a_growing_log() {
    let mut network = Network::start(&[0, 1, 2]);
    network.commit_commands(100, 100_000);
    let path = network.list_segments(1).remove(0);
    let expected_bytes = network.get_disk(1).read_file(&path).unwrap();
    network.get_disk(1).corrupt_file(&path, 1000);
    network.commit_commands(150, 100_000);
    assert!(network.get_disk(1).read_file(&path).unwrap() == expected_bytes);
}

#[test]
fn commit_takes_one_sync_while_syncs_stall() {
    let mut network = Network::start(&[0, 1, 2]);
    network.commit_commands(2, 40 << 10);
    for (are_stalling, expected_count) in [(false, 2), (true, 1)] {
        network.get_groups(1).set_syncs_stalling(are_stalling);
        let initial_count = network.get_disk(1).statistics().sync_count;
        network.commit_commands(1, 40 << 10);
        let sync_count = network.get_disk(1).statistics().sync_count - initial_count;
        assert_eq!(sync_count, expected_count, "are_stalling is {are_stalling}");
    }
    network.restart_node(1).unwrap();
    network.wait_until_converged();
}
