//! Clusters whose nodes are in three or more zones.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use gyre_protocol::control::{AdminCommand, ClusterView, NodeRole, Redundancy};
use gyre_protocol::testing::build_cluster;
use gyre_protocol::{NodeId, Settings, Zone, interleave_zones};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::model::Model;

/// Returns clusters with and without dedicated roles and second copies. Nodes `2k` and `2k + 1` are
/// in zone `k % 3`.
fn create_models() -> [Model; 4] {
    [(0, 1), (0, 2), (30, 1), (42, 2)].map(|(spare_count, copy_count)| {
        let mut cluster = build_cluster(12, spare_count, 12 / copy_count);
        cluster.copy_count = copy_count;
        for initial_member in &mut cluster.initial_members {
            initial_member.zone = (initial_member.id.0 / 2 % 3).to_string().parse().ok();
        }
        Model::from_cluster(&cluster, Settings::default())
    })
}

fn are_zones_distinct(view: &ClusterView) -> bool {
    let replicas = view.partitions.iter().map(|partition| &partition.replicas);
    let holders = view.workers.iter().map(|worker| &worker.checkpoint_holders);
    (replicas.chain(holders).chain([&view.metadata_replicas])).all(|nodes| {
        BTreeSet::from_iter(nodes.iter().map(|node| &view.nodes[node].zone)).len() == nodes.len()
    })
}

#[test]
fn initial_placement_on_the_fastest_machines_separates_zones() {
    for mut model in create_models() {
        assert!(are_zones_distinct(&model.view));
        model.awaits_load = true;
        let measure =
            |&node: &NodeId| (node, Duration::from_millis(10 + u64::from(node.0 * 7 % 11)));
        model.reference_times = model.view.nodes.keys().map(measure).collect();
        model.run_for_seconds(1);
        assert!(are_zones_distinct(&model.view));
    }
}

#[test]
fn zones_are_separate_again_after_the_loss_of_a_node_or_the_return_of_a_zone() {
    for mut model in create_models() {
        model.run_until_healed();
        model.stopped_nodes.insert(NodeId(2));
        model.run_until_healed();
        model.run_until(|model| are_zones_distinct(&model.view));

        let nodes = model.view.nodes.keys().copied();
        model.stopped_nodes = nodes.filter(|node| node.0 / 2 % 3 == 1).collect();
        model.run_until_healed();
        model.stopped_nodes.clear();
        model.run_for_seconds(60);
        assert!(are_zones_distinct(&model.view), "{:?}", model.view.workers);
        assert_eq!(model.view.generation, 0);

        let (workers, partitions) = (model.view.workers.clone(), model.view.partitions.clone());
        model.run_for_seconds(11);
        assert_eq!(
            (workers, partitions),
            (model.view.workers, model.view.partitions)
        );
    }
}

/// The size of each zone, the number of compute nodes, their workers and the copies of each worker.
type Shape = (&'static [u32], u32, usize, usize);

const SHAPES: [Shape; 12] = [
    (&[1, 1, 1], 3, 2, 2),
    (&[2, 1, 1], 4, 1, 1),
    (&[2, 2, 2], 6, 1, 2),
    (&[4, 4, 4], 12, 2, 1),
    (&[4, 4, 4], 6, 1, 1),
    (&[4, 4, 4], 8, 1, 2),
    (&[5, 5, 5], 10, 4, 2),
    (&[5, 5, 5], 9, 4, 1),
    (&[6, 3, 3], 8, 2, 2),
    (&[7, 6, 2], 8, 3, 2),
    (&[4, 4, 3, 3, 2], 10, 2, 2),
    (&[12, 12, 12], 24, 1, 2),
];

/// Returns a healthy cluster of `shape`, with the roles that `gyre init` assigns.
pub(super) fn start_model(
    (zone_sizes, compute_count, workers_per_node, copy_count): Shape,
) -> Model {
    let zones = Vec::from_iter((zone_sizes.iter().zip('a'..)).flat_map(|(&size, name)| {
        std::iter::repeat_n(name.to_string().parse::<Zone>().unwrap(), size as usize)
    }));
    let worker_count = compute_count as usize * workers_per_node / copy_count;
    let mut cluster = build_cluster(
        compute_count,
        zones.len() as u32 - compute_count,
        worker_count,
    );
    cluster.copy_count = copy_count;
    let zones = interleave_zones(Vec::from_iter(&zones), |&zone| Some(zone));
    for (member, zone) in cluster.initial_members.iter_mut().zip(zones) {
        member.zone = Some(zone.clone());
    }
    let mut model = Model::from_cluster(&cluster, Settings::default());
    model.run_for_seconds(4);
    model.run_until_healed();
    model
}

pub(super) fn list_zone_nodes(model: &Model, zone: &str) -> BTreeSet<NodeId> {
    let nodes = model.view.nodes.iter();
    (nodes.filter_map(|(&node, info)| (info.zone == zone.parse().ok()).then_some(node))).collect()
}

/// Runs until the placement has not changed for 8 s. Asserts that no `full` status hides a shared zone.
#[track_caller]
fn run_until_settled(model: &mut Model) {
    let get_placement = |view: &ClusterView| (view.workers.clone(), view.partitions.clone());
    let last_change = RefCell::new((get_placement(&model.view), model.now));
    model.run_until(|model| {
        let (status, view) = (model.get_status(), &model.view);
        let is_full = status.redundancy == Redundancy::Full;
        if is_full && status.capacity_issues.is_empty() {
            let count_zones = |nodes: &[NodeId]| {
                BTreeSet::from_iter(nodes.iter().map(|node| &view.nodes[node].zone)).len()
            };
            assert_eq!(count_zones(&view.metadata_replicas), 3);
            assert!(
                (view.partitions.iter()).all(|partition| count_zones(&partition.replicas) == 3)
            );
            assert!(
                (0..view.workers.len())
                    .all(|worker| count_zones(view.committed_holders(worker)) > 1)
            );
        }
        let (placement, changed_at) = &mut *last_change.borrow_mut();
        if *placement != get_placement(view) {
            (*placement, *changed_at) = (get_placement(view), model.now);
        }
        is_full && model.now - *changed_at > Duration::from_secs(8)
    });
}

/// Returns the number of compute nodes, and the most workers and log replicas on one node.
fn measure_loads(view: &ClusterView) -> [usize; 3] {
    let worker_counts = (view.nodes.keys()).map(|&node| view.hosted_workers(node).count());
    let replica_counts = (view.nodes.keys()).map(|&node| view.hosted_partitions(node).count());
    [
        worker_counts.clone().filter(|&count| count > 0).count(),
        worker_counts.max().unwrap(),
        replica_counts.max().unwrap(),
    ]
}

fn count_compute_nodes_with_replicas(model: &Model) -> usize {
    (model.get_status().nodes.iter())
        .filter(|node| node.role == NodeRole::Compute)
        .filter(|node| node.is_metadata_replica || !node.partitions.is_empty())
        .count()
}

#[test]
fn spread_roles_and_loads_return_after_restarts_of_nodes_and_zones() {
    for (seed, shape) in (0..).zip(SHAPES) {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut model = start_model(shape);
        run_until_settled(&mut model);
        assert_eq!(model.started_instances, [], "{shape:?}");
        let [host_count, worker_count, replica_count] = measure_loads(&model.view);
        let mixed_count = count_compute_nodes_with_replicas(&model);
        for fault_index in 0..6 {
            let node = NodeId(random.random_range(0..model.view.next_node_id));
            model.stopped_nodes = match fault_index % 2 {
                0 => [node].into(),
                _ => list_zone_nodes(&model, ["a", "b", "c"][random.random_range(0..3)]),
            };
            model.run_for_seconds(random.random_range(1..25));
            let stopped_nodes = std::mem::take(&mut model.stopped_nodes);
            model.run_until(|model| stopped_nodes.iter().all(|&node| model.view.is_up(node)));
            run_until_settled(&mut model);
            let loads = measure_loads(&model.view);
            let context = format!("{shape:?}, fault {fault_index}, loads {loads:?}");
            assert!(are_zones_distinct(&model.view), "{context}");
            assert_eq!(loads[..2], [host_count, worker_count], "{context}");
            assert!(
                loads[2] <= replica_count,
                "{context} exceed {replica_count}"
            );
            assert!(
                count_compute_nodes_with_replicas(&model) <= mixed_count,
                "{context}"
            );
            assert_eq!(model.view.generation, 0, "{context}");
        }
    }
}

/// Release 0.3.0 left this placement after a restart of zone `a`.
#[test]
fn cluster_with_all_replicas_in_one_zone_is_degraded_until_it_has_spread_them() {
    let mut model = start_model((&[4, 4, 4], 8, 1, 2));
    let storage_nodes = Vec::from_iter(list_zone_nodes(&model, "a"));
    model.view.metadata_replicas = storage_nodes[..3].to_vec();
    for partition in &mut model.view.partitions {
        partition.replicas = storage_nodes[1..].to_vec();
        partition.preferred_leader = storage_nodes[1];
    }
    let hosts = Vec::from_iter(
        ["b", "c"]
            .iter()
            .flat_map(|zone| list_zone_nodes(&model, zone)),
    );
    let checkpoint = model.view.committed_checkpoint.as_mut().unwrap();
    for (worker, hosts) in hosts.chunks(2).enumerate() {
        let placement = &mut model.view.workers[worker];
        (placement.primary, placement.copy) = (hosts[0], Some(hosts[1]));
        placement.checkpoint_holders = hosts.to_vec();
        checkpoint.holders[worker] = hosts.to_vec();
        let epochs = BTreeSet::from([checkpoint.epoch]);
        (model.stored).extend(hosts.iter().map(|&host| ((host, worker), epochs.clone())));
    }
    model.transfer_time = Duration::from_secs(5);
    model.elect_leader(storage_nodes[0], false);
    model.run_for_seconds(1);
    let status = model.get_status();
    assert_eq!(status.redundancy, Redundancy::Degraded);
    for expected_issue in [
        "3 of 3 replicas of the metadata group are in zone a",
        "3 of 3 replicas of partition 2 are in zone a",
        "2 of 2 copies of worker 3 are in zone c",
        "2 of 2 checkpoint copies of worker 3 are in zone c",
    ] {
        let issues = &status.redundancy_issues;
        assert!(
            issues.iter().any(|issue| issue == expected_issue),
            "{issues:?}"
        );
    }
    run_until_settled(&mut model);
    assert!(are_zones_distinct(&model.view));
    assert_eq!(count_compute_nodes_with_replicas(&model), 0);
}

#[test]
fn drained_zone_gives_up_everything_and_the_status_warns_of_the_next_loss() {
    let mut model = start_model((&[4, 4, 4], 6, 1, 2));
    let nodes = list_zone_nodes(&model, "b");
    for &node in &nodes {
        model.administer(AdminCommand::Drain(node)).unwrap();
    }
    run_until_settled(&mut model);
    assert!(!nodes.iter().any(|&node| model.view.has_placement_on(node)));
    assert!(model.get_status().capacity_issues[0].starts_with("only 2 of 3 zones are available"));
    for &node in &nodes {
        model.administer(AdminCommand::Undrain(node)).unwrap();
    }
    assert_eq!(model.get_status().redundancy, Redundancy::Degraded);
    run_until_settled(&mut model);
    assert!(are_zones_distinct(&model.view));
}

#[test]
fn replica_of_the_only_storage_node_of_a_zone_moves_to_a_compute_node_of_that_zone() {
    for is_drained in [false, true] {
        let mut model = start_model((&[4, 4, 4], 8, 1, 2));
        let storage_node = list_zone_nodes(&model, "a").pop_last().unwrap();
        match is_drained {
            true => drop(model.administer(AdminCommand::Drain(storage_node)).unwrap()),
            false => drop(model.stopped_nodes.insert(storage_node)),
        }
        model.run_until(|model| {
            assert!(are_zones_distinct(&model.view));
            !model.view.has_placement_on(storage_node)
        });
    }
}

#[test]
fn small_zones_are_not_overloaded_with_copies_and_the_status_names_the_rest() {
    let mut cluster = build_cluster(12, 0, 6);
    cluster.copy_count = 2;
    for (member, zone) in cluster
        .initial_members
        .iter_mut()
        .zip("aaaaaaaaaabc".chars())
    {
        member.zone = zone.to_string().parse().ok();
    }
    let mut model = Model::from_cluster(&cluster, Settings::default());
    model.run_for_seconds(30);
    assert_eq!(measure_loads(&model.view)[1], 2);
    let issues = model.get_status().redundancy_issues;
    assert_eq!(issues.len(), 4, "{issues:?}");
    assert!(
        (issues.iter())
            .all(|issue| issue.contains("copies of worker") && issue.ends_with("zone a"))
    );
}

#[test]
fn node_without_a_zone_cannot_join_a_cluster_with_zones() {
    let mut model = start_model(SHAPES[0]);
    let create_command = |zone| AdminCommand::Join {
        join_token: 1,
        peer_address: "new:8400".to_owned(),
        http_address: "new:7400".to_owned(),
        is_spare: false,
        zone,
    };
    let error = model.administer(create_command(None)).unwrap_err();
    assert!(error.to_string().contains("--zone"), "{error}");
    model.administer(create_command("d".parse().ok())).unwrap();
}

#[test]
fn nodes_of_a_large_zone_are_marked_down_without_the_timeout_for_an_overload() {
    for is_gradual in [false, true] {
        let mut model = start_model((&[6, 3, 3], 8, 2, 2));
        let nodes = Vec::from_iter(list_zone_nodes(&model, "a"));
        for nodes in nodes.chunks(if is_gradual { 1 } else { nodes.len() }) {
            model.stopped_nodes.extend(nodes);
            let delay =
                model.run_until(|model| !nodes.iter().any(|&node| model.view.is_live(node)));
            assert!(delay < Duration::from_secs(2), "{nodes:?} took {delay:?}");
        }
    }
}

#[test]
fn redundancy_is_degraded_until_a_returned_node_is_a_witness_again() {
    let mut model = start_model((&[2, 2, 1], 5, 1, 1));
    let full_record = model.view.get_witness_record();
    model.stopped_nodes.insert(NodeId(4));
    model.run_until_healed();
    model.view.witness_record = Some(model.view.get_witness_record());
    model.stopped_nodes.clear();
    model.run_for_seconds(30);
    let issues = model.get_status().redundancy_issues;
    assert_eq!(issues, ["the metadata group is adding witnesses"]);
    model.view.witness_record = Some(full_record);
    assert_eq!(model.get_status().redundancy, Redundancy::Full);
}

#[test]
fn cut_between_two_zones_evicts_one_of_them_within_seconds() {
    for (first_zone, second_zone) in [("a", "b"), ("b", "c"), ("c", "a")] {
        let mut model = start_model((&[4, 4, 4], 12, 2, 1));
        let sides = [first_zone, second_zone].map(|zone| list_zone_nodes(&model, zone));
        for &left in &sides[0] {
            (model.broken_links).extend(sides[1].iter().map(|&right| (left, right)));
        }
        let epoch = model.complete_epoch;
        let elapsed = model.run_until(|model| model.complete_epoch > epoch);
        assert!(elapsed <= Duration::from_secs(4), "took {elapsed:?}");
        model.run_for_seconds(30);
        let nodes = model.view.nodes.keys().copied();
        let down_nodes = BTreeSet::from_iter(nodes.filter(|&node| !model.view.is_live(node)));
        assert!(sides.contains(&down_nodes), "{down_nodes:?}");
    }
}
