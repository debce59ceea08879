//! Specific failures, and the injected bugs that they must expose.

use std::path::Path;
use std::time::Duration;

use gyre_fs::{DiskImage, FileSystem};
use gyre_log::injected_bugs::{InjectedBug, inject_bug};
use gyre_protocol::control::NodeState;
use gyre_protocol::input::{AppendRequest, LogError, LogRequest, LogResponse};
use gyre_protocol::{NodeId, Settings};
use rand::Rng;

use crate::cluster::Cluster;
use crate::contract::{create_manual_settings, create_read};
use crate::random_faults::run_schedule;
use crate::workload::{Workload, create_batch};

/// Starts a cluster with one partition, whose replicas are nodes 0, 1 and 2 with 0 leading.
fn start_cluster(node_count: usize) -> Cluster {
    Cluster::start(1, node_count, 1, Settings::default())
}

/// Returns the virtual time that node 2 needs to save a batch after `inject_fault`.
fn measure_failover(inject_fault: impl FnOnce(&mut Cluster)) -> Duration {
    let mut cluster = start_cluster(3);
    cluster.append(2, create_batch(None, "before")).unwrap();
    inject_fault(&mut cluster);
    let started_at = cluster.now();
    assert_eq!(
        cluster
            .append(2, create_batch(None, "after"))
            .unwrap()
            .offset,
        1
    );
    cluster.now() - started_at
}

#[test]
fn failover_takes_about_a_second_at_most() {
    let durations = [
        measure_failover(|cluster| cluster.stop_node(0, true)),
        measure_failover(|cluster| cluster.crash_node(0)),
        measure_failover(|cluster| cluster.nodes[0].is_paused = true),
        measure_failover(|cluster| cluster.block_links([(1, 0), (2, 0)])),
        measure_failover(|cluster| cluster.block_links([(0, 1), (0, 2)])),
    ];
    println!("killed, powered off, paused, inbound blocked, outbound blocked: {durations:?}");
    assert!(durations[0] < Duration::from_millis(200));
    assert!(
        durations
            .iter()
            .all(|duration| *duration < Duration::from_millis(1100))
    );
}

#[test]
fn follower_that_hears_nothing_does_not_depose_the_leader() {
    let mut cluster = start_cluster(3);
    cluster.block_links([(0, 2), (1, 2)]);
    for step in 0..6000 {
        if step == 3000 {
            cluster.network.blocked_links.clear();
        }
        cluster.step();
        assert_eq!(cluster.find_leader(0), Some(0));
    }
}

#[test]
fn leadership_reaches_a_preferred_leader_that_is_cut_off_from_the_current_one() {
    let mut cluster = start_cluster(3);
    cluster.block_links([(0, 1), (1, 0)]);
    cluster.view.partitions[0].preferred_leader = NodeId(1);
    cluster.publish_view();
    let duration = cluster.run_until("the new leader", |cluster| {
        cluster.find_leader(0) == Some(1)
    });
    assert!(duration < Duration::from_secs(3), "{duration:?}");
}

#[test]
fn followers_depose_a_leader_that_is_declared_down() {
    let mut cluster = start_cluster(3);
    let mut workload = Workload::new(&cluster);
    cluster.view.nodes.get_mut(&NodeId(0)).unwrap().state = NodeState::Down;

    cluster.view.partitions[0].preferred_leader = NodeId(2);
    cluster.publish_view_to(1..3);
    workload.run_for(&mut cluster, 1000);
    assert_eq!(cluster.find_leader(0), Some(2));
    workload.check_log(&mut cluster);
}

#[test]
fn deposed_leader_does_not_truncate_a_read() {
    let mut cluster = Cluster::start(1, 3, 1, create_manual_settings());
    cluster.append(0, create_batch(None, "before")).unwrap();
    cluster.is_completion_stalled = true;
    cluster.nodes[0].is_paused = true;
    cluster.isolate_node(0);
    cluster.append(2, create_batch(None, "after")).unwrap();
    assert_eq!(cluster.seal(2, None), Ok(1));

    let request_id = cluster.send_request(0, LogRequest::Read(create_read(1, 1)));
    cluster.nodes[0].is_paused = false;
    cluster.run_for(100);
    cluster.network.blocked_links.clear();
    cluster.run_for(3000);
    let Some(Ok(LogResponse::Page(page))) = cluster.take_reply(request_id) else {
        panic!("the read must return a page");
    };
    assert_eq!(page.batches.len(), 2);
}

/// Commits a batch on nodes 0 and 1 only, rolls node 1 back to `image` or to a copy from before the
/// batch, and cuts node 0 off. Returns whether nodes 1 and 2 then accept input.
fn accepts_input_after_rollback(image: Option<DiskImage>) -> bool {
    let mut cluster = start_cluster(3);
    let image = image.unwrap_or_else(|| cluster.nodes[1].disk.capture_image());
    cluster.block_links([(0, 2)]);
    let receipt = cluster
        .append(0, create_batch(None, "acknowledged"))
        .unwrap();
    cluster.isolate_node(0);
    cluster.stop_node(1, true);
    cluster.nodes[1].disk.restore_image(&image);
    cluster.start_node(1);
    if cluster.append(2, create_batch(None, "competing")).is_ok() {
        return true;
    }
    cluster.network.blocked_links.clear();
    cluster.wait_until_complete(receipt.epoch);
    assert_eq!(
        cluster.history.find_batch(&"acknowledged".into()),
        Some(receipt)
    );
    false
}

#[test]
fn old_or_empty_disk_does_not_vote() {
    assert!(!accepts_input_after_rollback(None));
    assert!(!accepts_input_after_rollback(Some(DiskImage::default())));
    inject_bug(Some(InjectedBug::OldDiskVotes));
    assert!(accepts_input_after_rollback(None));
}

#[test]
fn random_faults_expose_the_injected_bugs() {
    for bug in [
        InjectedBug::AcknowledgeBeforeSync,
        InjectedBug::OldDiskVotes,
    ] {
        inject_bug(Some(bug));
        let is_exposed_by = |seed| {
            let panic = std::panic::catch_unwind(|| run_schedule(seed)).err();
            let message = panic.and_then(|panic| panic.downcast::<String>().ok());
            message.is_some_and(|message| message.contains("violation"))
        };
        assert!((0..200).any(is_exposed_by), "{bug:?}");
    }
}

#[test]
fn restart_waits_for_a_missing_member_until_it_is_removed() {
    let mut cluster = start_cluster(3);
    cluster.append(0, create_batch(None, "first")).unwrap();
    (0..3).for_each(|node| cluster.crash_node(node));
    (0..2).for_each(|node| cluster.start_node(node));
    assert!(matches!(
        cluster.append(0, create_batch(None, "refused")),
        Err(LogError::Refused(_))
    ));
    cluster.view.nodes.get_mut(&NodeId(2)).unwrap().state = NodeState::Removed;
    cluster.publish_view();
    assert_eq!(
        cluster
            .append(0, create_batch(None, "second"))
            .unwrap()
            .offset,
        1
    );
}

#[test]
fn initial_members_that_start_at_different_times_all_join() {
    for seed in 0..50 {
        let mut cluster = Cluster::new(seed, 3, 1, Settings::default());
        (0..3).for_each(|node| cluster.stop_node(node, true));
        for offset in 0..3 {
            cluster.start_node((seed as usize + offset) % 3);
            let delay_millis = cluster.random.random_range(1..300);
            cluster.run_for(delay_millis);
        }
        cluster.run_until("a healthy cluster", Cluster::is_healthy);
    }
}

#[test]
fn two_empty_disks_stop_the_partition() {
    let mut cluster = start_cluster(3);
    cluster.append(0, create_batch(None, "first")).unwrap();
    for node in 0..2 {
        cluster.stop_node(node, true);
        cluster.nodes[node]
            .disk
            .restore_image(&DiskImage::default());
    }
    (0..2).for_each(|node| cluster.start_node(node));
    assert!(matches!(
        cluster.append(2, create_batch(None, "refused")),
        Err(LogError::Refused(_))
    ));
}

#[test]
fn partition_that_lacks_a_complete_epoch_refuses_everything() {
    for is_rolled_back in [false, true] {
        let mut cluster = start_cluster(3);
        let images = [0, 1, 2].map(|node| cluster.nodes[node].disk.capture_image());
        let receipt = cluster.append(0, create_batch(None, "first")).unwrap();
        cluster.seal(0, None).unwrap();
        cluster.wait_until_complete(receipt.epoch);
        for (node, image) in images.into_iter().enumerate() {
            cluster.stop_node(node, true);
            let image = if is_rolled_back {
                image
            } else {
                DiskImage::default()
            };
            cluster.nodes[node].disk.restore_image(&image);
        }
        (0..3).for_each(|node| cluster.start_node(node));
        let complete_epoch = cluster.complete_epoch();

        let initial_batch = AppendRequest {
            is_initial: true,
            ..create_batch(None, "initial")
        };
        let errors = [
            cluster.append(1, initial_batch).unwrap_err(),
            cluster.append(1, create_batch(None, "second")).unwrap_err(),
            cluster.seal(1, Some(0)).unwrap_err(),
            cluster.seal(1, None).unwrap_err(),
        ];
        for error in errors {
            assert!(
                error.to_string().contains("has lost saved input"),
                "{error}"
            );
        }
        cluster.run_for(10_000);
        assert_eq!(cluster.complete_epoch(), complete_epoch);
        assert!(cluster.reports[&0].1.has_lost_records);
    }
}

#[test]
fn machines_can_be_destroyed_one_after_another() {
    let mut cluster = start_cluster(8);
    let mut workload = Workload::new(&cluster);
    for node in 0..5 {
        workload.run_for(&mut cluster, 1000);
        cluster.crash_node(node);
        let placement = &mut cluster.view.partitions[0];
        placement.replicas = (1..4).map(|offset| NodeId(node as u32 + offset)).collect();
        placement.preferred_leader = placement.replicas[0];
        cluster.publish_view();
        workload.run_for(&mut cluster, 2000);
        assert!(cluster.is_healthy(), "after destroying node {node}");
    }
    cluster.start_node(0);
    workload.check_log(&mut cluster);
}

/// Starts a cluster whose replicas have archived at least three segments.
fn start_loaded_cluster() -> (Cluster, Workload) {
    let mut cluster = start_cluster(3);
    let mut workload = Workload::new(&cluster);
    while cluster.list_segments(2).len() < 3 {
        workload.run_for(&mut cluster, 1000);
    }
    (cluster, workload)
}

/// Waits until every segment of `node` equals that of `intact_node`.
fn wait_until_repaired(cluster: &mut Cluster, node: usize, intact_node: usize) {
    let read_segments = |cluster: &Cluster, node| {
        let paths = cluster.list_segments(node).into_iter();
        paths
            .map(|path| cluster.nodes[node].disk.read_file(&path).unwrap())
            .collect::<Vec<_>>()
    };
    for _ in 0..30 {
        cluster.run_for(1000);
        if read_segments(cluster, node) == read_segments(cluster, intact_node) {
            return;
        }
    }
    panic!("the segments of node {node} were not repaired");
}

#[test]
fn scrubbing_repairs_corruption_that_nobody_reads() {
    let (mut cluster, _) = start_loaded_cluster();
    // These offsets hit a segment header, a block descriptor and a block body.
    for (path, offset) in cluster.list_segments(2).iter().zip([10, 30, 1000]) {
        cluster.nodes[2].disk.corrupt_file(path, offset);
    }
    wait_until_repaired(&mut cluster, 2, 0);
}

#[test]
fn missing_segments_are_restored() {
    let (mut cluster, mut workload) = start_loaded_cluster();
    let paths = cluster.list_segments(0);

    for removed_path in paths.iter().map(Some).chain([None]) {
        cluster.stop_node(0, true);
        let disk = &cluster.nodes[0].disk;
        match removed_path {
            Some(path) => drop(disk.remove_file(path)),
            None => disk.remove_directory(paths[0].parent().unwrap()).unwrap(),
        }
        cluster.start_node(0);
        workload.run_for(&mut cluster, 2000);
        assert_eq!(cluster.find_leader(0), Some(0));
        workload.check_log(&mut cluster);
    }
}

#[test]
fn replicas_with_different_corrupt_blocks_repair_each_other() {
    let (mut cluster, workload) = start_loaded_cluster();
    cluster.crash_node(2);
    for node in 0..2 {
        let path = &cluster.list_segments(node)[node];
        cluster.nodes[node].disk.corrupt_file(path, 1000);
    }
    workload.check_log(&mut cluster);
}

#[test]
fn corrupt_segment_does_not_cost_the_recent_entries() {
    let (mut cluster, mut workload) = start_loaded_cluster();
    cluster.crash_node(2);
    workload.run_for(&mut cluster, 1000);
    cluster.crash_node(0);
    cluster.nodes[0].disk.restore_image(&DiskImage::default());
    cluster.nodes[1]
        .disk
        .corrupt_file(&cluster.list_segments(1)[0], 1000);
    cluster.run_for(20_000);
    (0..3).for_each(|node| cluster.start_node(node));
    workload.check_log(&mut cluster);
}

#[test]
fn corrupt_only_copy_stops_the_node() {
    for (name, offset) in [
        ("log/wal-0", 2),
        ("log/wal-0", 40),
        ("log/wal-0", 4096 + 20),
    ] {
        let mut cluster = start_cluster(1);
        cluster.run_for(2000);
        cluster.stop_node(0, true);
        cluster.nodes[0].disk.corrupt_file(Path::new(name), offset);
        cluster.start_node(0);
        let message = cluster.nodes[0].failure.take().unwrap().to_string();
        assert!(
            message.contains("wal-0 is corrupt") && message.contains("no other replica"),
            "{message}"
        );
    }
}

#[test]
fn suddenly_full_disks_refuse_input_until_space_is_freed() {
    for node_count in [1, 3] {
        let mut cluster = start_cluster(node_count);
        let mut workload = Workload::new(&cluster);
        workload.run_for(&mut cluster, 1000);
        cluster
            .nodes
            .iter()
            .for_each(|node| node.disk.set_capacity(0));
        workload.run_for(&mut cluster, 3000);
        let error = cluster
            .append(0, create_batch(None, "refused"))
            .unwrap_err();
        assert_eq!(
            error,
            LogError::Refused("the disk of node 0 is full; free space on it".into())
        );
        cluster
            .nodes
            .iter()
            .for_each(|node| node.disk.set_capacity(1 << 40));
        workload.run_for(&mut cluster, 2000);
        assert!(cluster.is_healthy());
        workload.check_log(&mut cluster);
    }
}

#[test]
fn nodes_start_on_full_disks_and_resume_when_space_is_freed() {
    for (node_count, full_count) in [(1, 1), (3, 1), (3, 3)] {
        let mut cluster = start_cluster(node_count);
        let mut workload = Workload::new(&cluster);
        workload.run_for(&mut cluster, 1000);
        for node in 0..full_count {
            cluster.nodes[node].disk.set_capacity(0);
            for _ in 0..2 {
                cluster.crash_node(node);
                cluster.start_node(node);
                workload.run_for(&mut cluster, 1500);
            }
        }
        let error = cluster
            .append(0, create_batch(None, "refused"))
            .unwrap_err();
        assert!(error.to_string().contains("node 0 is full"), "{error}");
        for node in &cluster.nodes {
            assert!(node.failure.is_none(), "{:?}", node.failure);
            node.disk.set_capacity(1 << 40);
        }
        workload.run_for(&mut cluster, 4000);
        assert!(cluster.is_healthy());
        workload.check_log(&mut cluster);
    }
}

#[test]
fn failed_sync_stops_the_node() {
    let mut cluster = start_cluster(3);
    cluster.nodes[1].disk.fail_next_sync();
    cluster
        .append(0, create_batch(None, "saved by the others"))
        .unwrap();
    cluster.run_for(10);
    assert!(
        cluster.nodes[1]
            .failure
            .as_ref()
            .unwrap()
            .to_string()
            .contains("cannot sync")
    );
}

/// A known issue: the write-ahead log needs its directory at the start.
#[test]
#[should_panic(expected = "a new node does not start on a full disk")]
fn new_node_starts_on_a_full_disk() {
    let mut cluster = Cluster::new(1, 3, 1, Settings::default());
    cluster.nodes[0].disk = gyre_fs::SimulatedFileSystem::new(0);
    cluster.nodes[0].disk.set_capacity(0);
    cluster.start_node(0);
    assert!(
        cluster.is_running(0),
        "a new node does not start on a full disk"
    );
}
