//! The disk space that copies take.

use gyre_fs::FileSystem;

use crate::network::{BLOCK_BYTES, GROUP, Network};

const COMMAND_COUNT: usize = 60;
const LOG_BYTES: u64 = (COMMAND_COUNT * BLOCK_BYTES) as u64;

#[test]
fn learner_stops_at_its_reserve_and_continues_once_there_is_space() {
    const RESERVE_BYTES: u64 = 8 << 20;
    let mut network = Network::start(&[0, 1, 2]);
    network.commit_commands(COMMAND_COUNT, BLOCK_BYTES);
    network.get_disk(3).set_capacity(LOG_BYTES / 2);
    (network.get_groups(3)).set_learner_reserves([(GROUP, RESERVE_BYTES)].into());
    network.set_placement(&[0, 1, 3]);
    network.run_ticks(100);
    let space = network.get_disk(3).get_disk_space().unwrap();
    let expected_bytes = RESERVE_BYTES - (2 << 20)..RESERVE_BYTES;
    assert!(expected_bytes.contains(&space.available_bytes), "{space:?}");
    network.get_disk(3).set_capacity(u64::MAX);
    network.wait_until_converged();
}

#[test]
fn replica_that_starts_over_needs_no_space_for_both_logs() {
    for is_pruned in [false, true] {
        let mut network = Network::start(&[0, 1, 2]);
        network.commit_commands(COMMAND_COUNT, BLOCK_BYTES);
        network.nodes.remove(&2);
        let disk = network.get_disk(2).clone();
        if is_pruned {
            network.commit_commands(4, BLOCK_BYTES);
            (0..2).for_each(|node| network.get_groups(node).prune(GROUP, u64::MAX));
            network.commit_commands(COMMAND_COUNT, BLOCK_BYTES);
        } else {
            let paths = disk.list_files().into_iter().map(|(path, _)| path);
            for path in paths.filter(|path| path.to_string_lossy().contains("wal-")) {
                disk.corrupt_file(&path, 20);
            }
        }
        disk.set_capacity(disk.count_used_bytes() + LOG_BYTES * 3 / 4);
        network.restart_process(2).unwrap();
        network.wait_until_converged();
    }
}

#[test]
fn measured_size_follows_appends_restarts_and_pruning() {
    let mut network = Network::start(&[0]);
    let check_size = |network: &mut Network| {
        let files = network.get_disk(0).list_files().into_iter();
        let lengths = files.filter_map(|(path, length)| path.extension().map(|_| length));
        let sizes = Vec::from_iter(network.get_groups(0).measure_replicas());
        assert_eq!(sizes, [(GROUP, lengths.sum())]);
    };
    for _ in 0..2 {
        network.commit_commands(8, BLOCK_BYTES);
        check_size(&mut network);
        network.restart_process(0).unwrap();
        network.wait_until_converged();
        check_size(&mut network);
    }
    network.get_groups(0).prune(GROUP, u64::MAX);
    network.wait_until(|network| network.list_segments(0).len() == 1);
    check_size(&mut network);
}
