use std::time::Duration;

use gyre_protocol::NodeId;
use gyre_protocol::control::{AdminCommand, DiskSpeed};

use super::model::Model;

pub(super) const SLOW_SPEED: DiskSpeed = DiskSpeed::Slow(Duration::from_millis(100));

#[test]
fn leadership_leaves_a_slow_disk_until_it_has_recovered() {
    let mut model = Model::start(16, 1, 16);
    model.run_for_seconds(10);
    let partitions = model.view.partitions.clone();
    let node = partitions[7].preferred_leader;
    model.disk_speeds.insert(node, SLOW_SPEED);
    let elapsed = model.run_until(|model| model.view.partitions[7].preferred_leader != node);
    assert!(elapsed <= Duration::from_secs(1), "took {elapsed:?}");

    let moved_partitions = model.view.partitions.clone();
    model.elect_leader(model.view.metadata_replicas[1], true);
    for (speed, seconds) in [
        (SLOW_SPEED, 5),
        (DiskSpeed::Degraded, 90),
        (DiskSpeed::Fast, 55),
    ] {
        model.disk_speeds.insert(node, speed);
        for _ in 0..seconds {
            model.run_for_seconds(1);
            assert_eq!(model.view.partitions, moved_partitions, "{speed:?}");
        }
    }
    model.run_for_seconds(10);
    assert_eq!(model.view.partitions, partitions);
    assert_eq!(model.started_instances, []);
}

#[test]
fn leadership_stays_unless_only_its_own_disk_is_slow() {
    use DiskSpeed::{Degraded, Fast};
    for speeds in [
        [SLOW_SPEED, SLOW_SPEED, SLOW_SPEED],
        [SLOW_SPEED, Degraded, Degraded],
        [SLOW_SPEED, Fast, SLOW_SPEED],
        [Degraded, Fast, Fast],
    ] {
        let mut model = Model::start(3, 0, 3);
        model.run_for_seconds(10);
        let partitions = model.view.partitions.clone();
        model.disk_speeds = model.view.nodes.keys().copied().zip(speeds).collect();
        model.run_for_seconds(10);
        assert_eq!(model.view.partitions, partitions, "{speeds:?}");
    }
}

#[test]
fn leadership_leaves_each_disk_that_is_slow_in_turn() {
    let mut model = Model::new(36, 21, 36, Default::default());
    model.run_for_seconds(20);
    for _ in 0..4 {
        let node = model.view.partitions[0].preferred_leader;
        model.disk_speeds = [(node, SLOW_SPEED)].into();
        model.run_for_seconds(2);
        assert_ne!(model.view.partitions[0].preferred_leader, node);
    }
}

#[test]
fn lagging_replicas_leave_a_disk_that_stays_slow_on_a_node_that_is_up() {
    let (mut model, node) = (Model::start(5, 0, 5), NodeId(1));
    let count_replicas = |model: &Model| {
        model.view.hosted_partitions(node).count()
            + usize::from(model.view.metadata_replicas.contains(&node))
    };
    model.run_for_seconds(10);
    let replica_count = count_replicas(&model);
    assert!(model.view.metadata_replicas.contains(&node) && replica_count > 1);

    // Neither a short lag nor a slow disk that keeps up is worth a copy of the logs.
    model.disk_speeds.insert(node, SLOW_SPEED);
    model.unhealthy_replica_nodes.insert(node);
    model.run_for_seconds(5);
    model.unhealthy_replica_nodes.clear();
    model.run_for_seconds(30);
    assert_eq!(count_replicas(&model), replica_count);

    model.unhealthy_replica_nodes.insert(node);
    model.run_for_seconds(30);
    assert_eq!(count_replicas(&model), 0);
}

#[test]
fn lagging_replicas_stay_on_a_disk_with_single_slow_syncs_or_during_an_overload() {
    for (speed, backlog_epoch_count) in [(DiskSpeed::Degraded, 0), (SLOW_SPEED, 64)] {
        let (mut model, node) = (Model::start(5, 0, 5), NodeId(1));
        model.run_for_seconds(10);
        let expected_count = model.view.hosted_partitions(node).count();
        model.disk_speeds.insert(node, SLOW_SPEED);
        model.run_for_seconds(2);
        model.disk_speeds.insert(node, speed);
        model.backlog_epoch_count = backlog_epoch_count;
        model.unhealthy_replica_nodes.insert(node);
        model.run_for_seconds(60);
        let count = model.view.hosted_partitions(node).count();
        assert_eq!(count, expected_count, "{speed:?}");
    }
}

/// The disk is slow only under the load of its replicas.
#[test]
fn each_relapse_of_a_slow_disk_doubles_the_time_until_replicas_return() {
    let (mut model, node) = (Model::start(5, 0, 5), NodeId(1));
    let has_replica = |model: &Model| model.view.hosted_partitions(node).next().is_some();
    model.run_for_seconds(10);
    for expected_seconds in [60, 120, 240] {
        model.disk_speeds.insert(node, SLOW_SPEED);
        model.unhealthy_replica_nodes.insert(node);
        model.run_for_seconds(30);
        model.disk_speeds.clear();
        model.unhealthy_replica_nodes.clear();
        model.run_for_seconds(expected_seconds - 5);
        assert!(!has_replica(&model), "before {expected_seconds} s");
        model.run_for_seconds(10);
        assert!(has_replica(&model), "after {expected_seconds} s");
    }
}

#[test]
fn emptied_node_gets_no_work_until_its_disk_is_fast() {
    let (mut model, node) = (Model::start(5, 0, 5), NodeId(4));
    let has_replica = |model: &Model| model.view.hosted_partitions(node).next().is_some();
    model.run_for_seconds(10);
    model.administer(AdminCommand::Drain(node)).unwrap();
    model.run_until(|model| !model.view.has_placement_on(node));
    model.disk_speeds.insert(node, SLOW_SPEED);
    // The new leader has never seen a replica on that disk.
    model.elect_leader(model.view.metadata_replicas[1], true);
    model.administer(AdminCommand::Undrain(node)).unwrap();
    model.run_for_seconds(200);
    assert_eq!(
        (model.count_primaries(node), has_replica(&model)),
        (0, false)
    );

    model.disk_speeds.clear();
    model.run_for_seconds(90);
    assert_eq!(
        (model.count_primaries(node), has_replica(&model)),
        (1, true)
    );
}

#[test]
fn emptied_node_gets_a_worker_if_all_disks_are_as_slow() {
    let (mut model, node) = (Model::start(5, 0, 5), NodeId(4));
    model.run_for_seconds(10);
    model.administer(AdminCommand::Drain(node)).unwrap();
    model.run_until(|model| !model.view.has_placement_on(node));
    model.disk_speeds = (model.view.nodes.keys().map(|&it| (it, SLOW_SPEED))).collect();
    model.administer(AdminCommand::Undrain(node)).unwrap();
    model.run_until(|model| model.count_primaries(node) == 1);
}
