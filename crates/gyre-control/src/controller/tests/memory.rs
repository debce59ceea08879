use std::sync::Arc;

use gyre_protocol::control::RefusalReason;
use gyre_protocol::control::{AdminCommand, Deployment, Redundancy};
use gyre_protocol::testing::build_cluster;
use gyre_protocol::{NodeId, Settings};

use super::model::Model;

#[test]
fn input_stops_at_the_threshold_and_resumes_well_below_it() {
    let mut model = Model::start(4, 0, 4);
    for (mebibytes, is_refused) in [(790, false), (800, true), (770, true), (750, false)] {
        model.resident_bytes.insert(NodeId(2), mebibytes << 20);
        model.run_for_seconds(1);
        let node = model.view.memory_shortage.map(|shortage| shortage.node);
        assert_eq!(node, is_refused.then_some(NodeId(2)), "at {mebibytes} MiB");
    }
}

#[test]
fn input_resumes_after_ten_seconds_just_below_the_threshold() {
    let mut model = Model::start(4, 0, 4);
    for (mebibytes, second_count, is_refused) in [
        (800, 20, true),
        (790, 8, true),
        (800, 1, true),
        (790, 8, true),
        (790, 3, false),
        (800, 1, true),
        (790, 8, true),
    ] {
        model.resident_bytes.insert(NodeId(2), mebibytes << 20);
        model.run_for_seconds(second_count);
        let has_shortage = model.view.memory_shortage.is_some();
        assert_eq!(
            has_shortage, is_refused,
            "{second_count} s at {mebibytes} MiB"
        );
    }
}

#[test]
fn input_stops_while_the_job_refuses_it_on_any_worker() {
    let mut model = Model::start(4, 0, 4);
    model.refusal_reasons.insert(2, "full".to_owned());
    model.run_for_seconds(1);
    assert_eq!(
        model.view.refusal_reason,
        Some(RefusalReason::JobLimit("full".to_owned()))
    );
    model.refusal_reasons.clear();
    model.run_for_seconds(1);
    assert_eq!(model.view.refusal_reason, None);
}

#[test]
fn unprocessed_input_counts_before_it_takes_any_memory() {
    let mut model = Model::start(4, 0, 4);
    // A single group holds all state: 763 and 811 MiB on each worker, against a threshold of 800.
    for (event_count, is_refused) in [(8_000_000, false), (8_500_000, true), (0, false)] {
        model.pending_event_count = event_count;
        model.run_for_seconds(1);
        assert_eq!(
            model.view.memory_shortage.is_some(),
            is_refused,
            "with {event_count} events"
        );
    }
}

#[test]
fn failover_avoids_a_node_that_is_short_of_memory() {
    let mut model = Model::start(4, 0, 4);
    let holder = model.view.workers[3].checkpoint_holders[1];
    model.resident_bytes.insert(holder, 900 << 20);
    model.stopped_nodes.insert(NodeId(3));
    model.run_until_healed();
    assert_ne!(model.view.workers[3].primary, holder);
}

#[test]
fn pending_input_is_limited_by_the_least_headroom() {
    let mut model = Model::start(4, 0, 4);
    let limits = [100, 120, 700, 950, 100].map(|mebibytes| {
        model.resident_bytes.insert(NodeId(2), mebibytes << 20);
        model.run_for_seconds(1);
        model.view.max_pending_bytes.unwrap() >> 10
    });
    assert_eq!(limits, [10_879, 10_879, 1920, 0, 9600]);
}

#[test]
fn input_limits_stay_until_a_restored_worker_has_caught_up() {
    let mut model = Model::start(4, 1, 4);
    model.resident_bytes.insert(NodeId(3), 840 << 20);
    model.refusal_reasons.insert(3, "full".to_owned());
    model.run_for_seconds(1);
    let get_limits = |model: &Model| {
        let view = &model.view;
        let has_refusal = view.refusal_reason.is_some();
        (view.memory_shortage, view.max_pending_bytes, has_refusal)
    };
    let limits = get_limits(&model);
    assert!(matches!(limits, (Some(_), Some(..300_000), true)));

    // The replacement holds no state yet, so it reports neither memory nor a refusal.
    model.stopped_nodes.insert(NodeId(3));
    model.stuck_nodes.insert(NodeId(4));
    model.refusal_reasons.clear();
    model.run_for_seconds(5);
    assert_eq!(model.view.workers[3].primary, NodeId(4));
    assert_eq!(get_limits(&model), limits);

    model.stuck_nodes.clear();
    model.run_until_healed();
    assert!(matches!(get_limits(&model), (None, Some(300_000..), false)));
}

/// Returns a cluster with large checkpoints whose four workers each take 75% of a node's memory.
fn start_full_cluster(spare_count: u32) -> Model {
    let mut model = Model::start(4, spare_count, 4);
    model.resident_bytes = (0..4).map(|id| (NodeId(id), 750 << 20)).collect();
    model.checkpoint_bytes = 250 << 20;
    model.run_for_seconds(1);
    model
}

#[test]
fn spare_takes_over_directly_if_the_checkpoint_holder_lacks_the_memory() {
    let mut model = start_full_cluster(1);
    model.stopped_nodes.insert(NodeId(3));
    model.run_until_healed();
    assert_eq!(model.started_instances, [(NodeId(4), 3)]);
}

#[test]
fn worker_that_fits_nowhere_waits_for_its_node() {
    let mut model = start_full_cluster(0);
    model.stopped_nodes.insert(NodeId(3));
    model.run_for_seconds(30);
    let explanation = model.get_status().blocked_on.remove(0).explanation.unwrap();
    assert!(
        explanation.starts_with("no other node has the memory"),
        "{explanation}"
    );
    model.stopped_nodes.clear();
    model.run_for_seconds(3);
    let expected_issues = ["the other nodes lack the memory for the workers of node 0"];
    model.run_until(|model| model.get_status().redundancy_issues == expected_issues);
    assert_eq!(model.started_instances, [(NodeId(3), 3)]);
}

#[test]
fn node_that_waits_for_memory_is_explained_and_keeps_its_workers() {
    let mut model = Model::start(4, 0, 8);
    model.resident_bytes.insert(NodeId(2), 270 << 20);
    model.awaited_bytes.insert(NodeId(2), 900 << 20);
    model.slow_nodes.insert(NodeId(2));
    model.run_for_seconds(60);
    assert_eq!(model.started_instances, []);
    assert!(model.view.is_up(NodeId(2)));
    assert_eq!(model.view.memory_shortage.unwrap().node, NodeId(2));
    let explanation = model.get_status().blocked_on.remove(0).explanation.unwrap();
    assert!(explanation.contains("needs 900 MiB more"), "{explanation}");
}

#[test]
fn worker_that_pauses_with_unspilled_batches_moves_only_to_a_disk_with_space() {
    let mut model = Model::start(3, 1, 3);
    model.resident_bytes = (0..3).map(|id| (NodeId(id), 880 << 20)).collect();
    model.short_disk_nodes = (0..4).map(NodeId).collect();
    model.unspilled_batch_bytes = 50 << 20;
    model.run_for_seconds(30);
    assert_eq!(model.started_instances, []);
    model.short_disk_nodes.remove(&NodeId(3));
    model.run_for_seconds(60);
    assert_eq!(model.count_primaries(NodeId(3)), 1);
    assert_eq!(model.started_instances.len(), 1);
}

#[test]
fn exhausted_nodes_share_an_empty_one() {
    let mut model = Model::start(3, 1, 12);
    model.resident_bytes = (0..3).map(|id| (NodeId(id), 950 << 20)).collect();
    model.run_for_seconds(60);
    let worker_counts = [0, 1, 2, 3].map(|id| model.count_primaries(NodeId(id)));
    assert_eq!(worker_counts, [3; 4]);
    assert_eq!(model.started_instances.len(), 3);
}

/// Returns a cluster of `node_count` nodes with 4 base workers, and 4 rank workers of a tenth of
/// their size.
fn start_grouped_cluster(node_count: u32, spare_count: u32) -> Model {
    let mut cluster = build_cluster(node_count, spare_count, 4);
    cluster.set_worker_layout(&cluster.worker_layout().with_region("rank", 2, 2));
    let mut model = Model::from_cluster(&cluster, Settings::default());
    (model.checkpoint_bytes, model.region_checkpoint_bytes) = (250 << 20, Some(25 << 20));
    model.run_until_healed();
    model
}

#[test]
fn further_groups_do_not_dilute_the_unprocessed_input() {
    let mut model = start_grouped_cluster(8, 0);
    model.base_bytes_per_event = 60;
    // The 8 nodes report 48 and 56 million events, which take 687 and 801 MiB on each of 4 workers.
    // A planned layout has 90 bytes per edge or more, so it must accept the first, at 87 bytes.
    for (event_count, is_refused) in [(6_000_000, false), (7_000_000, true)] {
        model.pending_event_count = event_count;
        model.run_for_seconds(1);
        let has_shortage = model.view.memory_shortage.is_some();
        assert_eq!(has_shortage, is_refused, "with {event_count} events");
    }
}

#[test]
fn distinct_keys_of_an_initial_load_count_toward_the_memory_and_the_capacity() {
    let mut model = Model::start(4, 0, 4);
    let mut random = <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(1);
    (0..100_000).for_each(|_| {
        model
            .load_keys
            .insert_hash(rand::RngCore::next_u64(&mut random))
    });
    // All nodes report the same keys.
    for (event_count, bytes_per_key, max_key_count, expected) in [
        (0, 22_000, 120_000, [false, false]),
        (6_000_000, 100, 120_000, [false, false]),
        (6_000_000, 22_000, 120_000, [true, false]),
        (0, 40_000, 120_000, [true, false]),
        (0, 100, 80_000, [false, true]),
    ] {
        model.pending_event_count = event_count;
        model.load_limits = Some(gyre_dataflow::LoadLimits {
            bytes_per_key,
            max_key_count,
            max_event_count: u64::MAX,
        });
        model.run_for_seconds(1);
        let is_at_capacity = matches!(model.view.refusal_reason, Some(RefusalReason::JobLimit(_)));
        let actual = [model.view.memory_shortage.is_some(), is_at_capacity];
        assert_eq!(actual, expected, "with {:?}", model.load_limits);
    }
}

#[test]
fn single_further_worker_does_not_raise_the_admitted_input() {
    let mut cluster = build_cluster(8, 0, 4);
    cluster.set_worker_layout(&cluster.worker_layout().with_region("communities", 1, 1));
    let mut model = Model::from_cluster(&cluster, Settings::default());
    model.run_until_healed();
    // The 8 nodes report 24 and 40 million events, which take 572 and 954 MiB on each of 4 workers.
    for (event_count, is_refused) in [(3_000_000, false), (5_000_000, true)] {
        model.pending_event_count = event_count;
        model.run_for_seconds(1);
        let has_shortage = model.view.memory_shortage.is_some();
        assert_eq!(has_shortage, is_refused, "with {event_count} events");
    }
}

#[test]
fn pending_input_of_all_partitions_fits_the_workers() {
    let total_budgets = [1, 4, 16].map(|partition_count| {
        let mut cluster = build_cluster(4, 0, 4);
        cluster.restored_partition_count = Some(partition_count);
        let mut model = Model::from_cluster(&cluster, Settings::default());
        Arc::make_mut(&mut model.view.deployments).current = Some(Deployment {
            layout: cluster.worker_layout(),
            copy_count: 1,
            job_version: 0,
            home_nodes: (0..4).map(NodeId).collect(),
            start: None,
            first_exact_epoch: 0,
        });
        model.resident_bytes.insert(NodeId(2), 700 << 20);
        model.run_for_seconds(5);
        (model.view.max_pending_bytes.unwrap() * partition_count as u64) >> 10
    });
    assert_eq!(total_budgets, [4 * 1920; 3]);
}

#[test]
fn pending_input_of_all_partitions_fits_a_nearly_full_worker_that_gathers_it() {
    let cases = [(0, 700), (1, 700), (16, 700), (16, 400)];
    let total_budgets = cases.map(|(worker, mebibytes)| {
        let mut cluster = build_cluster(17, 0, 16);
        cluster.set_worker_layout(&cluster.worker_layout().with_region("communities", 1, 1));
        let mut model = Model::from_cluster(&cluster, Settings::default());
        let node = model.view.workers[worker].primary;
        model.resident_bytes.insert(node, mebibytes << 20);
        model.run_for_seconds(7);
        (model.view.max_pending_bytes.unwrap() * 16) >> 10
    });
    assert_eq!(total_budgets, [5 * 1920, 16 * 1920, 5 * 1920, 16 * 5760]);
}

#[test]
fn exhausted_node_moves_a_large_worker_to_a_node_with_small_ones() {
    let mut model = start_grouped_cluster(4, 0);
    model.resident_bytes = [950, 790, 95, 95]
        .into_iter()
        .zip(0..)
        .map(|(it, id)| (NodeId(id), it << 20))
        .collect();
    model.run_for_seconds(8);
    assert_eq!(model.started_instances, [(NodeId(3), 1)]);
}

#[test]
fn failover_expects_the_size_of_the_worker_s_own_region() {
    for (failed_node, is_replaced) in [(0, false), (7, true)] {
        let mut model = start_grouped_cluster(8, 0);
        let get_bytes = |id| if id < 4 { 900 << 20 } else { 600 << 20 };
        model.resident_bytes = (0..8).map(|id| (NodeId(id), get_bytes(id))).collect();
        model.run_for_seconds(1);
        model.stopped_nodes.insert(NodeId(failed_node));
        model.run_for_seconds(30);
        let primary = model.view.workers[failed_node as usize].primary;
        assert_eq!(
            primary != NodeId(failed_node),
            is_replaced,
            "node {failed_node}"
        );
    }
}

/// Lets every node with a worker use `mebibytes`, and returns the redundancy and whether the reserve
/// for a failover stops the input.
fn grow_workers(model: &mut Model, mebibytes: u64) -> (Redundancy, bool) {
    let hosts = model.view.workers.iter().map(|it| it.primary);
    model.resident_bytes = hosts.map(|node| (node, mebibytes << 20)).collect();
    model.run_for_seconds(2);
    let is_refused = matches!(
        model.view.refusal_reason,
        Some(RefusalReason::FailoverReserve(_))
    );
    (model.get_status().redundancy, is_refused)
}

fn join_node(model: &mut Model, join_token: u64, limit_mebibytes: u64) -> NodeId {
    let command = AdminCommand::Join {
        join_token,
        peer_address: format!("new-{join_token}:7500"),
        http_address: String::new(),
        is_spare: false,
        zone: None,
    };
    let node = model.administer(command).unwrap().unwrap();
    model.limit_bytes.insert(node, limit_mebibytes << 20);
    node
}

#[test]
fn input_stops_while_a_failover_still_fits() {
    // A survivor takes one worker, which has half or a third of its node's memory beyond 48 MiB.
    for (worker_count, levels) in [(4, [420, 430, 410, 400]), (12, [610, 615, 590, 580])] {
        let mut model = Model::start(4, 0, worker_count);
        let outcomes = levels.map(|mebibytes| grow_workers(&mut model, mebibytes));
        let expected = [false, true, true, false].map(|it| (Redundancy::Full, it));
        assert_eq!(outcomes, expected, "worker_count {worker_count}");
    }
}

#[test]
fn refusal_for_a_failover_outlasts_an_election_and_ends_with_a_new_node() {
    let mut model = Model::start(4, 0, 4);
    assert_eq!(grow_workers(&mut model, 600), (Redundancy::Degraded, true));
    let issues = model.get_status().redundancy_issues;
    assert!(issues[0].contains("lack the memory"), "{issues:?}");
    model.elect_leader(NodeId(1), true);
    assert_eq!(grow_workers(&mut model, 600), (Redundancy::Degraded, true));
    join_node(&mut model, 1, 1000);
    model.run_until_healed();
    assert_eq!(grow_workers(&mut model, 600), (Redundancy::Full, false));
}

#[test]
fn cluster_that_has_used_its_spare_is_degraded_and_takes_input() {
    let mut model = Model::start(4, 1, 4);
    assert_eq!(grow_workers(&mut model, 700), (Redundancy::Full, false));
    model.resident_bytes.insert(NodeId(4), 700 << 20);
    model.stopped_nodes.insert(NodeId(3));
    model.run_for_seconds(60);
    assert_eq!(grow_workers(&mut model, 700), (Redundancy::Degraded, false));
    model.administer(AdminCommand::Remove(NodeId(3))).unwrap();
    model.run_for_seconds(60);
    assert_eq!(grow_workers(&mut model, 700), (Redundancy::Degraded, false));
}

#[test]
fn reserve_is_optional_and_needless_with_two_copies() {
    for (copy_count, reserve_failover_memory, expected) in [
        (1, false, Redundancy::Degraded),
        (2, true, Redundancy::Full),
    ] {
        let mut cluster = build_cluster(4, 0, 4);
        cluster.copy_count = copy_count;
        let settings = Settings {
            reserve_failover_memory,
            ..Settings::default()
        };
        let mut model = Model::from_cluster(&cluster, settings);
        model.run_until_healed();
        assert_eq!(grow_workers(&mut model, 700), (expected, false));
    }
}

/// A known issue: with two copies, nothing reserves the memory for the replacement of a lost one.
#[test]
#[should_panic(expected = "the lost copy is not replaced")]
fn cluster_with_two_copies_that_accepts_input_regains_full_redundancy() {
    let mut cluster = build_cluster(4, 0, 2);
    cluster.copy_count = 2;
    let mut model = Model::from_cluster(&cluster, Settings::default());
    model.run_until_healed();
    for mebibytes in (300..=450).step_by(10) {
        if model.view.refusal_reason.is_none() {
            model.resident_bytes = (0..4).map(|id| (NodeId(id), mebibytes << 20)).collect();
            model.run_for_seconds(2);
        }
    }
    assert_eq!(model.get_status().redundancy, Redundancy::Full);
    (model.stopped_nodes).extend(model.view.workers[1].copy);
    model.run_for_seconds(120);
    let status = model.get_status();
    assert_eq!(
        status.redundancy,
        Redundancy::Full,
        "the lost copy is not replaced: {:?}",
        status.redundancy_issues
    );
}

#[test]
fn larger_nodes_end_a_refusal_without_a_pause_of_any_worker() {
    for copy_count in [1, 2] {
        let mut cluster = build_cluster(3, 0, 3);
        cluster.copy_count = copy_count;
        let mut model = Model::from_cluster(&cluster, Settings::default());
        model.run_until_healed();
        let worker_bytes = (820 << 20) / copy_count as u64;
        let run_for_seconds = |model: &mut Model, seconds| {
            for _ in 0..10 * seconds {
                let view = model.view.clone();
                let get_bytes = |node| view.hosted_workers(node).count() as u64 * worker_bytes;
                model.resident_bytes = view.nodes.keys().map(|&it| (it, get_bytes(it))).collect();
                model.run_step();
                for (previous, placement) in view.workers.iter().zip(&model.view.workers) {
                    assert!(previous.is_hosted_on(placement.primary));
                }
            }
        };
        run_for_seconds(&mut model, 30);
        assert!(model.view.memory_shortage.is_some());
        assert_eq!(model.started_instances, []);
        for join_token in 1..=2 {
            join_node(&mut model, join_token, 16_000);
        }
        run_for_seconds(&mut model, 120);
        assert_eq!(model.view.memory_shortage, None, "copy_count {copy_count}");
        assert_eq!(model.view.refusal_reason, None);
        // Rebalancing does not fill the small nodes again.
        model.started_instances.clear();
        run_for_seconds(&mut model, 120);
        assert_eq!(model.started_instances, [], "copy_count {copy_count}");
    }
}

#[test]
fn refusal_takes_a_spare_only_for_a_smaller_node() {
    for (limit_mebibytes, expected_count) in [(1000, 0), (500, 1)] {
        let mut model = Model::start(3, 1, 6);
        let limit_bytes = limit_mebibytes << 20;
        model.limit_bytes.insert(NodeId(2), limit_bytes);
        model.resident_bytes = (0..2).map(|id| (NodeId(id), 790 << 20)).collect();
        (model.resident_bytes).insert(NodeId(2), limit_bytes / 100 * 82);
        model.run_for_seconds(9);
        let started_nodes = model.started_instances.iter().map(|it| it.0);
        assert_eq!(
            Vec::from_iter(started_nodes),
            [NodeId(3)].repeat(expected_count)
        );
    }
}

#[test]
fn brief_pauses_of_another_node_do_not_postpone_the_end_of_a_refusal() {
    let mut model = Model::start(3, 0, 3);
    model.resident_bytes.insert(NodeId(0), 820 << 20);
    let node = join_node(&mut model, 1, 16_000);
    for mebibytes in [700, 940].repeat(10) {
        model.resident_bytes.insert(NodeId(1), mebibytes << 20);
        model.run_for_seconds(2);
    }
    assert_eq!(model.view.workers[0].primary, node);
}

#[test]
fn input_is_refused_if_its_batches_fit_neither_on_disk_nor_in_memory() {
    let mut model = Model::from_cluster(&build_cluster(4, 0, 4), Settings::default());
    model.run_until_healed();
    model.short_disk_nodes.insert(NodeId(2));
    let is_refused = |model: &mut Model, event_count| {
        model.pending_event_count = event_count;
        model.run_for_seconds(1);
        assert_eq!(model.view.memory_shortage, None);
        model.view.refusal_reason == Some(RefusalReason::RetainedBatches(NodeId(2)))
    };
    // The state and the batches take 95 MiB each on a node of 1 GiB, and then 477 MiB each.
    assert!(!is_refused(&mut model, 1_000_000));
    assert!(is_refused(&mut model, 5_000_000));
    // Batches and a checkpoint of 238 MiB together fit in memory beside that state.
    model.disk_bytes_per_event = 50;
    assert!(!is_refused(&mut model, 5_000_000));
    model.disk_bytes_per_event = 200;
    assert!(is_refused(&mut model, 5_000_000));
    model.short_disk_nodes.clear();
    assert!(!is_refused(&mut model, 5_000_000));
}
