//! The behavior of a healthy input log.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{InputSnapshot, RebuildGoal, RebuildStage};
use gyre_protocol::input::BatchKind;
use gyre_protocol::input::*;
use gyre_protocol::{Address, NodeId, Settings, WriteClass};

use crate::cluster::Cluster;
use crate::workload::create_batch;

pub fn create_manual_settings() -> Settings {
    Settings {
        epoch_interval: Duration::ZERO,
        ..Settings::default()
    }
}

pub fn read_batches(
    cluster: &mut Cluster,
    mut request: ReadRequest,
) -> Result<Vec<SavedBatch>, LogError> {
    let mut batches = Vec::new();
    loop {
        let LogResponse::Page(page) = cluster.call(1, LogRequest::Read(request))? else {
            panic!("a read must return a page");
        };
        batches.extend(page.batches);
        request.cursor = page.next_cursor;
        if request.cursor.is_none() {
            return Ok(batches);
        }
    }
}

pub fn create_read(from_epoch: u64, to_epoch: u64) -> ReadRequest {
    ReadRequest {
        partition: 0,
        from_epoch,
        to_epoch,
        cursor: None,
    }
}

/// Fills epochs `1..=epoch_count` of partition 0 with three 200 kB batches each.
pub fn fill_epochs(cluster: &mut Cluster, epoch_count: u64) {
    for sequence in 0..3 * epoch_count {
        let mut payload = sequence.to_le_bytes().to_vec();
        payload.resize(200_000, 0);
        cluster
            .append(0, create_batch(Some(("p@0", sequence)), payload))
            .unwrap();
        if sequence % 3 == 2 {
            cluster.seal(0, None).unwrap();
        }
    }
}

#[test]
fn producer_sequences_are_deduplicated() {
    let mut cluster = Cluster::start(1, 3, 4, create_manual_settings());
    let create_numbered_batch =
        |sequence| create_batch(Some(("p", sequence)), sequence.to_string());
    let receipts: Vec<_> = (0..70)
        .map(|sequence| {
            cluster
                .append(sequence as usize % 3, create_numbered_batch(sequence))
                .unwrap()
        })
        .collect();
    assert!(receipts.iter().map(|receipt| receipt.offset).eq(0..70));
    cluster.seal(0, None).unwrap();
    (0..3).for_each(|node| cluster.crash_node(node));
    (0..3).for_each(|node| cluster.start_node(node));

    let next_sequence = 70;
    assert_eq!(cluster.append(1, create_numbered_batch(6)), Ok(receipts[6]));
    assert_eq!(
        cluster.append(1, create_numbered_batch(5)),
        Err(LogError::SequenceExpired {
            sequence: 5,
            next_sequence
        })
    );
    assert_eq!(
        cluster.append(1, create_numbered_batch(71)),
        Err(LogError::SequenceGap {
            sequence: 71,
            next_sequence
        })
    );
    assert_eq!(
        cluster.append(1, create_batch(Some(("p", 69)), "other")),
        Err(LogError::SequenceReused {
            sequence: 69,
            next_sequence
        })
    );
    let receipt = cluster.append(2, create_numbered_batch(70)).unwrap();
    assert_eq!((receipt.epoch, receipt.offset), (2, 70));
}

#[test]
fn pipelined_batches_keep_their_order_across_a_failover() {
    let mut cluster = Cluster::start(1, 3, 3, Settings::default());
    let request_ids: Vec<_> = (0..40)
        .map(|sequence| {
            if sequence == 20 {
                cluster.crash_node(0);
            }
            cluster.step();
            let batch = create_batch(Some(("p@0", sequence)), sequence.to_string());
            cluster.send_request(1, LogRequest::Append(batch))
        })
        .collect();
    cluster.run_for(2000);
    for (offset, request_id) in (0..).zip(request_ids) {
        let reply = cluster.take_reply(request_id);
        assert!(
            matches!(reply, Some(Ok(LogResponse::Appended(receipt))) if receipt.offset == offset),
            "{reply:?}"
        );
    }
}

#[test]
fn cursor_is_saved_with_its_batch() {
    let mut cluster = Cluster::start(1, 3, 2, Settings::default());
    let get_status =
        |cluster: &mut Cluster| cluster.call(2, LogRequest::GetProducer { name: "p".into() });
    assert_eq!(
        get_status(&mut cluster),
        Ok(LogResponse::Producer(ProducerStatus::default()))
    );
    let mut batch = create_batch(Some(("p", 0)), "");
    batch.event_count = 0;
    batch.producer.as_mut().unwrap().cursor = Some("x".repeat(MAX_CURSOR_LENGTH + 1));
    assert!(matches!(
        cluster.append(0, batch.clone()),
        Err(LogError::Invalid(_))
    ));
    batch.producer.as_mut().unwrap().cursor = Some("offset=7".into());
    cluster.append(0, batch).unwrap();
    cluster
        .append(1, create_batch(Some(("p", 1)), "second"))
        .unwrap();
    let expected_status = ProducerStatus {
        generation: 0,
        next_sequence: 2,
        cursor: Some("offset=7".into()),
    };
    assert_eq!(
        get_status(&mut cluster),
        Ok(LogResponse::Producer(expected_status))
    );
}

#[test]
fn requested_seals_count_up_and_can_be_retried() {
    for node_count in [1, 2, 5] {
        let mut cluster = Cluster::start(1, node_count, 6, create_manual_settings());
        for epoch in 1..4 {
            let node = epoch as usize % node_count;
            assert_eq!(
                cluster
                    .append(node, create_batch(None, epoch.to_string()))
                    .unwrap()
                    .epoch,
                epoch
            );
            cluster.run_for(500);
            assert_eq!(cluster.seal(node, None), Ok(epoch));
            assert_eq!(cluster.seal(0, Some(epoch)), Ok(epoch));
        }
        assert_eq!(
            cluster.seal(0, Some(5)),
            Err(LogError::EpochNotOpen {
                epoch: 5,
                open_epoch: 4
            })
        );
        assert_eq!(cluster.seal(0, Some(4)), Ok(4));
        cluster.run_for(10_000);
        assert_eq!(cluster.complete_epoch(), Some(4));
    }
}

#[test]
fn epoch_zero_holds_only_the_initial_load() {
    let settings = Settings {
        max_pending_bytes: 1,
        ..Settings::default()
    };
    let mut cluster = Cluster::new(1, 3, 2, settings);
    let create_initial_batch = |sequence| AppendRequest {
        is_initial: true,
        ..create_batch(Some(("load", sequence)), sequence.to_string())
    };
    assert!(matches!(
        cluster.append(0, create_batch(None, "early")),
        Err(LogError::Refused(_))
    ));
    let receipt = cluster.append(0, create_initial_batch(0)).unwrap();
    cluster.run_for(1000);
    assert_eq!(cluster.append(0, create_initial_batch(1)).unwrap().epoch, 0);
    assert_eq!(cluster.seal(1, Some(0)), Ok(0));
    assert_eq!(cluster.append(0, create_initial_batch(0)), Ok(receipt));
    assert_eq!(
        cluster.append(0, create_initial_batch(2)),
        Err(LogError::InitialLoadFinished)
    );
    cluster.wait_until_complete(0);
    assert!(cluster.history.get_delivery(0, 0).checkpoint);
}

#[test]
fn timer_keeps_its_rate_and_all_partitions_in_step() {
    // With this many nodes, seals are announced through relays.
    let mut cluster = Cluster::start(1, 25, 25, Settings::default());
    let first_epoch = cluster.complete_epoch().unwrap() + 2;
    cluster.wait_until_complete(first_epoch);
    let duration = cluster.wait_until_complete(first_epoch + 40);
    assert!(duration.abs_diff(Duration::from_secs(4)) < Duration::from_millis(10));
    let deliveries: Vec<_> = (1..=40)
        .map(|index| cluster.history.get_delivery(0, first_epoch + index))
        .collect();
    assert!(
        (1..=2).contains(
            &deliveries
                .iter()
                .filter(|delivery| delivery.checkpoint)
                .count()
        )
    );
    let sealed_at = cluster.seal_times[&(first_epoch + 40)];
    let lag_millis = (cluster.now().since_origin() - sealed_at).as_millis();
    assert!(lag_millis <= 15, "lag_millis {lag_millis}");
}

#[test]
fn idle_cluster_seals_runs_of_epochs_until_a_batch_arrives() {
    for node in [0, 7, 19] {
        let mut cluster = Cluster::start(1, 25, 25, Settings::default());
        cluster.wait_until_complete(60);
        let epoch = cluster.complete_epoch().unwrap() + 1;
        cluster.wait_until_complete(epoch);
        let duration = cluster.wait_until_complete(epoch + 100);
        assert!(duration.abs_diff(Duration::from_secs(10)) < Duration::from_millis(10));
        let get_seal_time = |epoch| *cluster.seal_times.range(epoch..).next().unwrap().1;
        let seal_times: BTreeSet<_> = (epoch..epoch + 100).map(get_seal_time).collect();
        assert_eq!(seal_times.len(), 25);

        cluster.run_for(node as u64 * 10);
        for index in 0..200 {
            let reply = cluster.call(
                node,
                LogRequest::Append(create_batch(None, index.to_string())),
            );
            let Ok(LogResponse::Appended(receipt)) = reply else {
                panic!("expected a receipt, got {reply:?}");
            };
            let duration = cluster.wait_until_complete(receipt.epoch);
            assert!(duration <= Duration::from_millis(115), "{duration:?}");
        }
    }
}

#[test]
fn stalled_completion_holds_the_epoch_open_and_then_refuses_input() {
    let settings = Settings {
        max_pending_bytes: 1000,
        max_epochs_in_flight: 5,
        ..Settings::default()
    };
    let mut cluster = Cluster::start(1, 3, 3, settings);
    cluster.is_completion_stalled = true;
    cluster.run_for(3000);
    let open_epoch = cluster.complete_epoch().unwrap() + 6;
    assert_eq!(
        cluster
            .append(0, create_batch(None, vec![1; 1000]))
            .unwrap()
            .epoch,
        open_epoch
    );
    let result = cluster.append(0, create_batch(None, "refused"));
    assert!(
        matches!(result, Err(LogError::Overloaded { .. })),
        "{result:?}"
    );
    cluster.is_completion_stalled = false;
    cluster.wait_until_complete(open_epoch);
    assert_eq!(
        cluster
            .append(0, create_batch(None, "accepted"))
            .unwrap()
            .offset,
        1
    );
}

#[test]
fn burst_takes_few_epochs_even_before_one_has_completed() {
    let mut cluster = Cluster::start(1, 1, 1, Settings::default());
    cluster.is_completion_stalled = true;
    let mut epochs = Vec::from_iter((0..30).map(|index| {
        let receipt = cluster.append(0, create_batch(None, format!("events {index}")));
        cluster.run_for(100);
        receipt.unwrap().epoch
    }));
    epochs.dedup();
    assert!(epochs.len() <= 8, "{epochs:?}");
    cluster.is_completion_stalled = false;
    cluster.wait_until_complete(*epochs.last().unwrap());
}

#[test]
fn nearly_full_disk_of_any_replica_refuses_input() {
    let mut cluster = Cluster::start(1, 3, 1, Settings::default());
    for node in [0, 2] {
        cluster.nodes[node].disk.set_capacity(100 << 20);
        cluster.run_for(500);
        let error = cluster
            .append(1, create_batch(None, "refused"))
            .unwrap_err();
        assert!(
            error
                .to_string()
                .contains(&format!("disk of node {node} is nearly full")),
            "{error}"
        );
        cluster.nodes[node].disk.set_capacity(1 << 40);
        cluster.run_for(500);
        cluster
            .append(1, create_batch(None, node.to_string()))
            .unwrap();
    }
}

#[test]
fn snapshot_may_use_half_of_the_space_that_events_must_leave() {
    let mut cluster = Cluster::start(1, 3, 1, Settings::default());
    let part = AppendRequest {
        kind: BatchKind::SnapshotPart,
        payload: gyre_protocol::input::encode_snapshot_part(1, 0, 0, b"edges"),
        ..AppendRequest::default()
    };
    for (capacity, is_part_saved) in [(100 << 20, false), (200 << 20, true)] {
        cluster.nodes[2].disk.set_capacity(capacity);
        cluster.run_for(500);
        assert!(cluster.append(1, create_batch(None, "refused")).is_err());
        assert_eq!(cluster.append(1, part.clone()).is_ok(), is_part_saved);
    }
}

#[test]
fn events_leave_space_for_a_pending_snapshot_and_for_its_successor() {
    let mut cluster = Cluster::start(1, 3, 1, Settings::default());
    let min_free_bytes = Settings::default().min_free_disk_bytes;
    cluster.set_snapshot_estimate(2, 1000 << 20);
    cluster.view.input_snapshot = Some(InputSnapshot {
        last_part_epoch: 10,
        ..InputSnapshot::default()
    });
    for (next_epoch, spare_mebibytes, is_accepted) in [
        (Some(10), 2500, true),
        (Some(10), 1500, false),
        // This snapshot deletes its predecessor.
        (Some(11), 1500, true),
        (None, 1500, true),
        (None, 500, false),
    ] {
        cluster.view.rebuilds.clear();
        if let Some(next_epoch) = next_epoch {
            let goal = RebuildGoal::WriteSnapshot {
                next_epoch,
                is_for_rollout: false,
            };
            cluster.view.request_rebuild(goal, 0, Some(20)).unwrap();
        }
        cluster.publish_view();
        (cluster.nodes[2].disk).set_capacity(min_free_bytes + (spare_mebibytes << 20));
        cluster.run_for(500);
        let result = cluster.append(
            1,
            create_batch(None, format!("{next_epoch:?} {spare_mebibytes}")),
        );
        assert_eq!(
            result.is_ok(),
            is_accepted,
            "next_epoch {next_epoch:?}, {spare_mebibytes} MiB: {result:?}"
        );
    }
}

#[test]
fn snapshot_reserve_returns_with_the_deletion_of_the_replaced_input() {
    const SNAPSHOT_BYTES: u64 = 1 << 20;
    let mut cluster = Cluster::start(1, 3, 1, create_manual_settings());
    fill_epochs(&mut cluster, 130);
    cluster.set_snapshot_estimate(0, SNAPSHOT_BYTES);
    cluster.commit_checkpoint(125);
    let get_reserve = |cluster: &Cluster| {
        let budget = cluster.nodes[0].disk_budget.as_ref().unwrap();
        budget.get_reserve(WriteClass::Input) - budget.get_min_reserve(WriteClass::Input)
    };
    let snapshot = InputSnapshot {
        next_epoch: 125,
        ..InputSnapshot::default()
    };
    cluster.view.oldest_epoch = 125;
    let goal = RebuildGoal::VerifySnapshot(snapshot);
    cluster.view.request_rebuild(goal, 0, Some(129)).unwrap();
    cluster.publish_view();
    cluster.run_for(500);
    let lowered_bytes = get_reserve(&cluster);
    assert!(lowered_bytes < SNAPSHOT_BYTES);

    let segment_count = cluster.list_segments(0).len();
    cluster.view.input_snapshot = Some(snapshot);
    cluster.publish_view();
    cluster.run_until("the first deletion", |cluster| {
        let is_deleted = cluster.list_segments(0).len() < segment_count;
        assert!(is_deleted || get_reserve(cluster) == lowered_bytes);
        is_deleted
    });
    cluster.run_until("all deletions", |it| it.list_segments(0).len() <= 2);
    cluster.run_for(500);
    assert_eq!(get_reserve(&cluster), SNAPSHOT_BYTES);
}

#[test]
fn copy_takes_its_margin_only_if_another_replica_lacks_that_too() {
    let mut cluster = Cluster::start(1, 4, 1, Settings::default());
    let min_free_bytes = Settings::default().min_free_disk_bytes;
    let capacity_bytes = min_free_bytes + min_free_bytes / 8;
    cluster.nodes[3].disk.set_capacity(capacity_bytes);
    cluster.append(1, create_batch(None, "first")).unwrap();
    cluster.view.partitions[0].replicas[2].0 = 3;
    cluster.publish_view();
    cluster.run_for(5000);
    assert!(!cluster.is_healthy());
    cluster.nodes[1].disk.set_capacity(capacity_bytes);
    cluster.run_until("the copy", Cluster::is_healthy);
    cluster.append(1, create_batch(None, "second")).unwrap();
}

#[test]
fn events_leave_space_for_the_peak_of_the_checkpoints() {
    let mut cluster = Cluster::start(1, 3, 1, Settings::default());
    let min_free_bytes = Settings::default().min_free_disk_bytes;
    let budget = cluster.nodes[2].disk_budget.clone().unwrap();
    // They may grow by 600 MiB again, and a merge may need 500 MiB.
    budget.record_checkpoints([500 << 20; 2].into_iter());
    budget.record_checkpoints([200 << 20; 2].into_iter());
    for (spare_mebibytes, is_accepted) in [(1200, true), (1000, false)] {
        (cluster.nodes[2].disk).set_capacity(min_free_bytes + (spare_mebibytes << 20));
        cluster.run_for(500);
        let result = cluster.append(1, create_batch(None, spare_mebibytes.to_string()));
        assert_eq!(
            result.is_ok(),
            is_accepted,
            "{spare_mebibytes} MiB: {result:?}"
        );
    }
}

#[test]
fn snapshot_of_a_deployment_does_not_take_the_reserve_of_the_pruner() {
    let mut cluster = Cluster::start(1, 3, 1, Settings::default());
    let min_free_bytes = Settings::default().min_free_disk_bytes;
    cluster.set_snapshot_estimate(2, 1000 << 20);
    for (id, is_for_rollout, spare_mebibytes, is_saved) in [
        (1, true, 1500, true),
        (2, true, 500, false),
        (3, false, 500, true),
    ] {
        cluster.view.rebuilds.clear();
        let goal = RebuildGoal::WriteSnapshot {
            next_epoch: 1,
            is_for_rollout,
        };
        cluster.view.request_rebuild(goal, 0, Some(1)).unwrap();
        let rebuild = cluster.view.rebuilds.values_mut().next().unwrap();
        Arc::make_mut(rebuild).stage = RebuildStage::Running;
        cluster.publish_view();
        (cluster.nodes[2].disk).set_capacity(min_free_bytes + (spare_mebibytes << 20));
        cluster.run_for(500);
        let part = AppendRequest {
            kind: BatchKind::SnapshotPart,
            payload: encode_snapshot_part(id, 0, 0, b"edges"),
            ..AppendRequest::default()
        };
        assert_eq!(cluster.append(1, part).is_ok(), is_saved, "snapshot {id}");
    }
}

#[test]
fn snapshot_part_is_saved_once_across_attempts_nodes_and_restarts() {
    let mut cluster = Cluster::start(1, 3, 3, Settings::default());
    let create_part = |index, payload: &[u8]| AppendRequest {
        kind: BatchKind::SnapshotPart,
        payload: gyre_protocol::input::encode_snapshot_part(1, 0, index, payload),
        ..AppendRequest::default()
    };
    let receipts = [0, 1, 2].map(|index| cluster.append(0, create_part(index, b"a")).unwrap());
    // The second restart reads the state that the first has written.
    for node in [1, 2, 0] {
        cluster.run_for(1000);
        (0..3).for_each(|node| cluster.crash_node(node));
        (0..3).for_each(|node| cluster.start_node(node));
        cluster.run_until("recovery", Cluster::is_healthy);
        for (index, expected) in (0..).zip(receipts) {
            assert_eq!(cluster.append(node, create_part(index, b"a")), Ok(expected));
        }
    }
    assert_eq!(receipts.map(|it| it.partition), [0, 1, 2]);
    for (snapshot_id, expected_count) in [(1, 1), (2, 0)] {
        let selection = gyre_protocol::input::PartSelection {
            snapshot_id,
            epochs: 0..=receipts[1].epoch,
        };
        let request = LogRequest::CountParts {
            partition: 1,
            selection,
        };
        let expected = Ok(LogResponse::PartCount(expected_count));
        assert_eq!(cluster.call(0, request), expected);
    }
    let result = cluster.append(0, create_part(0, b"b"));
    assert!(matches!(result, Err(LogError::Invalid(_))), "{result:?}");
}

#[test]
fn reads_page_through_sealed_epochs_only() {
    let mut cluster = Cluster::start(1, 3, 1, create_manual_settings());
    fill_epochs(&mut cluster, 12);
    cluster.append(0, create_batch(None, "unsealed")).unwrap();
    for (from_epoch, to_epoch, expected_offsets) in [
        (0, 99, 0..36),
        (3, 7, 6..21),
        (12, 12, 33..36),
        (13, 13, 0..0),
        (0, 0, 0..0),
    ] {
        let batches = read_batches(&mut cluster, create_read(from_epoch, to_epoch)).unwrap();
        assert!(
            batches
                .iter()
                .map(|batch| batch.offset)
                .eq(expected_offsets)
        );
    }
}

#[test]
fn pruning_frees_segments_and_new_replicas_get_the_rest() {
    let mut cluster = Cluster::start(1, 4, 1, create_manual_settings());
    fill_epochs(&mut cluster, 130);
    let count_segments = |cluster: &Cluster| cluster.list_segments(0).len();
    assert!(count_segments(&cluster) > 10);
    cluster.view.oldest_epoch = 125;
    cluster.view.input_snapshot = Some(InputSnapshot {
        next_epoch: 125,
        ..InputSnapshot::default()
    });
    cluster.commit_checkpoint(119);
    cluster.run_for(1000);
    assert!((1..=2).contains(&count_segments(&cluster)));

    // A replica that repairs a partly pruned segment gets only the retained part.
    let path = cluster.list_segments(1).swap_remove(0);
    cluster.nodes[1].disk.corrupt_file(&path, 10);
    cluster.run_for(3000);
    cluster.view.partitions[0].preferred_leader.0 = 1;
    cluster.publish_view();
    cluster.run_until("the new leader", Cluster::is_healthy);

    let placement = &mut cluster.view.partitions[0];
    (placement.replicas[0].0, placement.preferred_leader.0) = (3, 3);
    cluster.publish_view();
    cluster.run_until("the move", Cluster::is_healthy);
    assert_eq!(
        read_batches(&mut cluster, create_read(119, 130)),
        Err(LogError::Pruned { epoch: 119 })
    );
    assert_eq!(
        read_batches(&mut cluster, create_read(120, 130))
            .unwrap()
            .len(),
        33
    );
    assert_eq!(
        cluster
            .append(0, create_batch(Some(("p@0", 390)), "next"))
            .unwrap()
            .offset,
        390
    );
    cluster.run_for(2000);
    assert_eq!(
        count_segments(&cluster),
        0,
        "the old replica must be deleted"
    );
}

#[test]
fn restart_reads_only_recent_data() {
    let mut cluster = Cluster::start(1, 1, 1, create_manual_settings());
    fill_epochs(&mut cluster, 400);
    cluster.stop_node(0, true);
    let read_bytes = cluster.nodes[0].disk.statistics().read_bytes;
    cluster.start_node(0);
    let disk = &cluster.nodes[0].disk;
    assert!(disk.count_used_bytes() > 240_000_000);
    assert!(disk.statistics().read_bytes - read_bytes < 70 << 20);
    assert_eq!(
        cluster
            .append(0, create_batch(None, "next"))
            .unwrap()
            .offset,
        1200
    );
}

#[test]
fn idle_cluster_sends_and_stores_little() {
    let mut cluster = Cluster::start(1, 3, 6, Settings::default());
    cluster.run_for(600_000);
    let measure = |cluster: &Cluster| {
        (
            cluster.nodes[1].disk.count_used_bytes(),
            cluster.packet_count,
            cluster.nodes[1].disk.statistics().sync_count,
        )
    };
    let before = measure(&cluster);
    let epoch_count = 10_240;
    cluster.run_for(100 * epoch_count);
    let after = measure(&cluster);
    let bytes_per_seal = (after.0 - before.0) as f64 / (6 * epoch_count) as f64;
    let packets_per_epoch = (after.1 - before.1) as f64 / (3 * epoch_count) as f64;
    let syncs_per_epoch = (after.2 - before.2) as f64 / epoch_count as f64;
    println!(
        "bytes_per_seal {bytes_per_seal:.2}, per node: packets_per_epoch {packets_per_epoch:.2}, syncs_per_epoch {syncs_per_epoch:.2}"
    );
    assert!(bytes_per_seal < 8.0 && packets_per_epoch < 4.5 && syncs_per_epoch < 3.0);
}

#[test]
fn only_the_active_generation_reads_its_backlog_without_a_rate_limit() {
    let measure_replay = |active_generation| {
        let settings = Settings {
            rebuild_bytes_per_second: 1 << 20,
            ..create_manual_settings()
        };
        let mut cluster = Cluster::start(1, 3, 1, settings);
        for epoch in 1..=6 {
            let batch = create_batch(None, vec![epoch as u8; 1 << 20]);
            cluster.append(0, batch).unwrap();
            cluster.seal(0, None).unwrap();
            cluster.wait_until_complete(epoch);
        }
        // The subscriber has generation 0.
        cluster.view.generation = active_generation;
        cluster.publish_view();
        cluster.subscribe(0, 1, 0);
        cluster.run_until("the replay", Cluster::are_subscribers_current)
    };
    assert!(measure_replay(0) < Duration::from_secs(1));
    assert!(measure_replay(1) > Duration::from_secs(3));
}

#[test]
fn merge_reads_later_pages_of_sealed_epochs_from_the_local_follower() {
    let mut cluster = Cluster::start(1, 3, 1, create_manual_settings());
    fill_epochs(&mut cluster, 6);
    cluster.run_for(500);
    let follower = (cluster.find_leader(0).unwrap() as u32 + 1) % 3;
    let worker = Address::worker(NodeId(follower), 0, 0);
    // The follower cannot know whether the leader has sealed epoch 7.
    for (to_epoch, is_local) in [(5, true), (7, false)] {
        let mut read = create_read(1, to_epoch);
        let expected_batches = read_batches(&mut cluster, read).unwrap();
        let mut batches = Vec::new();
        while batches.is_empty() || read.cursor.is_some() {
            let request_id = cluster.send_request_from(worker, LogRequest::Read(read));
            // A round trip takes at least two steps.
            cluster.step();
            let local_reply = cluster.take_reply(request_id);
            assert_eq!(local_reply.is_some(), is_local && read.cursor.is_some());
            cluster.run_for(20);
            let Some(Ok(LogResponse::Page(page))) = local_reply.or(cluster.take_reply(request_id))
            else {
                panic!("{read:?} has returned no page");
            };
            batches.extend(page.batches);
            read.cursor = page.next_cursor;
        }
        assert_eq!(batches, expected_batches);
    }
}

#[test]
fn backlog_of_requested_seals_has_checkpoints() {
    let settings = Settings {
        epoch_interval: Duration::ZERO,
        ..Settings::default()
    };
    let mut cluster = Cluster::start(1, 1, 1, settings);
    let first_epoch = cluster.seal(0, None).unwrap() + 1;
    // At 100 ms of computation per epoch, they span five checkpoint intervals.
    let mut epochs = first_epoch..first_epoch + 150;
    for epoch in epochs.clone() {
        assert_eq!(cluster.seal(0, Some(epoch)), Ok(epoch));
    }
    cluster.wait_until_complete(epochs.end - 1);
    assert!(
        epochs.any(|epoch| cluster.history.get_delivery(0, epoch).checkpoint),
        "the backlog has no checkpoint"
    );
}
