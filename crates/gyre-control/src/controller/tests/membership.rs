use gyre_protocol::NodeId;
use gyre_protocol::control::{
    AdminCommand, ControlError, NodeState, Redundancy, build_initial_view,
};
use gyre_protocol::testing::build_cluster;

use super::model::Model;

fn build_join(join_token: u64, is_spare: bool) -> AdminCommand {
    AdminCommand::Join {
        join_token,
        peer_address: format!("new-{join_token}:7500"),
        http_address: String::new(),
        is_spare,
        zone: None,
    }
}

#[test]
fn initial_placement_is_even_and_keeps_spares_free() {
    for (active_count, spare_count, workers_per_node) in
        [(3, 0, 1), (8, 0, 4), (31, 1, 1), (392, 8, 1)]
    {
        let view = build_initial_view(&build_cluster(
            active_count,
            spare_count,
            active_count as usize * workers_per_node,
        ));
        for (&node, info) in &view.nodes {
            let replica_count = view.hosted_partitions(node).count();
            let checkpoint_count = view
                .workers
                .iter()
                .filter(|worker| worker.checkpoint_holders.contains(&node))
                .count();
            let share = if info.is_spare { 0 } else { workers_per_node };
            assert_eq!(view.hosted_workers(node).count(), share);
            assert!(
                replica_count <= 3 * share + 1,
                "node {node} of {active_count} has {replica_count} replicas"
            );
            assert!(
                checkpoint_count <= 2 * share + 1,
                "node {node} of {active_count} has {checkpoint_count} checkpoints"
            );
        }
        let spare_replica_count = view
            .metadata_replicas
            .iter()
            .filter(|node| view.nodes[node].is_spare)
            .count();
        assert_eq!(spare_replica_count, spare_count.min(3) as usize);
    }
}

#[test]
fn small_clusters_checkpoint_but_report_insufficient_redundancy() {
    for node_count in [1, 2] {
        let mut model = Model::start(node_count, 0, 2);
        assert_eq!(model.view.committed_holders(0).len(), node_count as usize);
        assert_eq!(model.get_status().redundancy, Redundancy::Insufficient);

        for join_token in node_count..3 {
            model
                .administer(build_join(join_token.into(), false))
                .unwrap();
        }
        model.run_until_healed();
    }
}

#[test]
fn joined_node_gets_its_share_and_a_spare_gets_none() {
    let mut model = Model::start(3, 0, 12);
    assert_eq!(model.administer(build_join(1, true)), Ok(Some(NodeId(3))));
    assert_eq!(model.administer(build_join(2, false)), Ok(Some(NodeId(4))));
    assert_eq!(
        model.administer(build_join(1, true)),
        Ok(Some(NodeId(3))),
        "a retry gets the same id"
    );
    model.run_for_seconds(40);
    assert_eq!(
        [0, 1, 2, 3, 4].map(|node| model.count_primaries(NodeId(node))),
        [3, 3, 3, 0, 3]
    );
    assert_eq!(model.started_instances.len(), 3);
    assert_eq!(model.get_status().redundancy, Redundancy::Full);
}

#[test]
fn drained_node_can_be_removed_and_no_epoch_is_delayed() {
    let mut model = Model::start(5, 0, 10);
    let node = model.leader;
    assert!(matches!(
        model.administer(AdminCommand::Remove(node)),
        Err(ControlError::Invalid(_))
    ));

    let epoch = model.complete_epoch.unwrap();
    model.administer(AdminCommand::Drain(node)).unwrap();
    let elapsed = model.run_until(|model| !model.view.has_placement_on(node));
    assert_eq!(
        model.complete_epoch,
        Some(epoch + elapsed.as_millis() as u64 / 100)
    );

    model.administer(AdminCommand::Remove(node)).unwrap();
    model.run_until_healed();
    assert!(!model.view.nodes.contains_key(&node));
    assert_eq!(
        model.administer(AdminCommand::Remove(node)),
        Ok(Some(node)),
        "a retry succeeds"
    );
}

#[test]
fn restart_ends_a_drain_but_a_pause_does_not() {
    let mut model = Model::start(4, 0, 8);
    let node = NodeId(3);
    model.administer(AdminCommand::Drain(node)).unwrap();
    for (incarnation, expected_state) in [(0, NodeState::Draining), (1, NodeState::Up)] {
        model.stopped_nodes.insert(node);
        model.run_until(|model| !model.view.is_live(node));
        model.stopped_nodes.clear();
        model.incarnations.insert(node, incarnation);
        model.run_until(|model| model.view.is_live(node));
        assert_eq!(model.view.nodes[&node].state, expected_state);
    }
}

#[test]
fn three_nodes_keep_a_failed_replica_until_it_is_removed() {
    let mut model = Model::start(3, 0, 3);
    model.stopped_nodes.insert(NodeId(2));
    model.run_for_seconds(30);
    assert_eq!(model.view.partitions[0].replicas.len(), 3);
    assert_eq!(model.get_status().redundancy, Redundancy::Degraded);

    model.administer(AdminCommand::Remove(NodeId(2))).unwrap();
    model.run_until(|model| model.view.nodes.len() == 2);
    assert_eq!(model.get_status().redundancy, Redundancy::Insufficient);
}

#[test]
fn invalid_commands_are_refused() {
    let mut model = Model::start(1, 0, 1);
    let commands = [
        AdminCommand::Drain(NodeId(0)),
        AdminCommand::Drain(NodeId(9)),
        AdminCommand::Remove(NodeId(9)),
        AdminCommand::PruneBefore(1000),
    ];
    for command in commands {
        assert!(
            matches!(
                model.administer(command.clone()),
                Err(ControlError::Invalid(_))
            ),
            "{command:?}"
        );
    }
}

#[test]
fn drain_uses_a_slow_node_for_replicas_if_no_other_is_left() {
    let mut model = Model::start(4, 0, 4);
    model.slow_nodes.insert(NodeId(2));
    model.run_until(|model| model.count_primaries(NodeId(2)) == 0);
    model.administer(AdminCommand::Drain(NodeId(1))).unwrap();
    model.run_until(|model| !model.view.has_placement_on(NodeId(1)));
    assert_eq!(model.view.nodes[&NodeId(2)].state, NodeState::Slow);
}

#[test]
fn lost_disk_is_replaced_on_three_nodes_while_one_is_drained() {
    for is_removed_first in [false, true] {
        let mut model = Model::start(3, 0, 3);
        model.administer(AdminCommand::Drain(NodeId(0))).unwrap();
        model.run_until_healed();
        if is_removed_first {
            model.stopped_nodes.insert(NodeId(2));
            model.run_for_seconds(3);
            model.administer(AdminCommand::Remove(NodeId(2))).unwrap();
            model.run_for_seconds(3);
        }
        let join = AdminCommand::Join {
            join_token: 1,
            peer_address: "host-2:7500".to_owned(),
            http_address: String::new(),
            is_spare: false,
            zone: None,
        };
        model.administer(join).unwrap();
        // The leaders may still report the replicas of node 2 as healthy.
        model.run_until(|model| model.view.metadata_replicas.contains(&NodeId(3)));
        assert_eq!(model.view.metadata_replicas, [0, 1, 3].map(NodeId));
        model.stopped_nodes.insert(NodeId(2));
        model.run_until_healed();
    }
}

#[test]
fn drained_node_takes_replicas_back_if_only_three_members_remain() {
    let mut model = Model::start(4, 0, 4);
    model.administer(AdminCommand::Drain(NodeId(0))).unwrap();
    model.run_until(|model| !model.view.has_placement_on(NodeId(0)));
    model.stopped_nodes.insert(NodeId(2));
    model.run_for_seconds(30);
    assert!(!model.view.has_placement_on(NodeId(0)));
    model.administer(AdminCommand::Remove(NodeId(2))).unwrap();
    model.run_until_healed();
}

fn change_address(model: &mut Model, id: NodeId) {
    let descriptor = gyre_protocol::NodeDescriptor {
        id,
        peer_address: format!("moved-{id}:7500"),
        http_address: String::new(),
        is_spare: false,
        zone: None,
    };
    model.descriptors.insert(id, descriptor);
}

/// The nodes of a copied cluster start one after another, all at new addresses.
#[test]
fn member_that_starts_later_witnesses_a_move_only_at_its_former_address() {
    for is_copy in [false, true] {
        let mut model = Model::start(3, 0, 3);
        model.stopped_nodes.insert(NodeId(2));
        model.run_for_seconds(5);
        change_address(&mut model, NodeId(0));
        let is_witnessed = |model: &mut Model| {
            model.run_for_seconds(5);
            model.view.nodes[&NodeId(0)].former_address.is_some()
        };
        assert!(!is_witnessed(&mut model));
        if is_copy {
            change_address(&mut model, NodeId(2));
        }
        model.stopped_nodes.clear();
        assert_eq!(is_witnessed(&mut model), !is_copy);
    }
}

#[test]
fn new_address_is_a_move_only_beside_members_that_have_stayed() {
    for (moved_count, is_move) in [(1, true), (2, false)] {
        let mut model = Model::start(3, 0, 3);
        let former_address = model.view.nodes[&NodeId(0)].peer_address.clone();
        for id in (0..moved_count).map(NodeId) {
            change_address(&mut model, id);
        }
        model.run_for_seconds(2);
        let info = &model.view.nodes[&NodeId(0)];
        assert_eq!(info.peer_address, "moved-0:7500");
        let address = info.former_address.clone().map(|(address, _)| address);
        assert_eq!(address, is_move.then_some(former_address));
    }
}

/// A known issue: the view keeps only the last move of a member.
#[test]
#[should_panic(expected = "the first address is forgotten")]
fn two_moves_without_witnesses_keep_the_first_address() {
    let mut model = Model::start(3, 0, 3);
    let first_address = model.view.nodes[&NodeId(0)].peer_address.clone();
    model.stopped_nodes.insert(NodeId(2));
    model.run_for_seconds(5);
    change_address(&mut model, NodeId(0));
    model.run_for_seconds(5);
    model.descriptors.get_mut(&NodeId(0)).unwrap().peer_address = "third:7500".to_owned();
    model.run_for_seconds(5);
    let text = format!("{:?}", model.view.nodes[&NodeId(0)]);
    assert!(
        text.contains(&first_address),
        "the first address is forgotten"
    );
}
