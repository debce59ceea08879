//! Restarts while another member is down or removed.

use crate::network::{GROUP, Network};

fn has_leader(network: &Network) -> bool {
    (network.nodes.values()).any(|groups| groups.get_leader_term(GROUP).is_some())
}

/// Returns a group of three in which node 2 is down, and lacks the last commands.
fn start_degraded_group() -> Network {
    let mut network = Network::start(&[0, 1, 2]);
    network.nodes.remove(&2);
    network.commit_commands(3, 8);
    network
}

#[test]
#[should_panic(expected = "timeout with")]
fn restarted_processes_resume_beside_a_down_member() {
    let mut network = start_degraded_group();
    for step_count in 0..20 {
        network.propose_command(8);
        (0..step_count).for_each(|_| network.run_step());
        for node in [0, 1, 1] {
            network.restart_process(node).unwrap();
            network.run_ticks(2);
        }
        network.wait_until(has_leader);
    }
}

#[test]
#[should_panic(expected = "timeout with")]
fn rebooted_machine_resumes_beside_a_down_member() {
    let mut network = start_degraded_group();
    network.restart_node(0).unwrap();
    network.wait_until(has_leader);
}

#[test]
fn disk_that_lacks_one_acknowledged_entry_elects_no_leader() {
    let mut network = Network::start(&[0, 1, 2]);
    network.run_ticks(2);
    let image = network.get_disk(1).capture_image();
    network.isolated_node = Some(2);
    let index = network.get_status(0).last_index + 1;
    network.propose_command(8);
    while network.get_status(0).applied_index < index {
        network.run_step();
    }
    network.isolated_node = Some(0);
    network.get_disk(1).restore_image(&image);
    for _ in 0..2 {
        network.restart_process(1).unwrap();
        network.run_ticks(300);
        assert!(!has_leader(&network) && !network.get_status(1).is_current);
    }
    network.isolated_node = None;
    network.wait_until_converged();
}

#[test]
fn removal_ends_the_wait_for_the_uncommitted_entries_of_a_member_that_has_answered() {
    let mut network = Network::start(&[0, 1, 2]);
    network.nodes.retain(|&node, _| node == 0);
    network.commit_commands(2, 8);
    (0..2).for_each(|node| network.restart_node(node).unwrap());
    network.run_ticks(10);
    network.nodes.remove(&0);
    network.restart_node(2).unwrap();
    network.run_ticks(10);
    (1..3).for_each(|node| network.get_groups(node).set_lost_nodes(vec![0]));
    network.wait_until(has_leader);
}

#[test]
fn old_disks_do_not_revive_a_group_whose_third_member_is_removed() {
    let mut network = Network::start(&[0, 1, 2]);
    let images = [0, 1].map(|node| (node, network.get_disk(node).capture_image()));
    network.set_placement(&[3, 4]);
    network.wait_until_converged();
    network.nodes.clear();
    for (node, image) in images {
        network.get_disk(node).restore_image(&image);
        network.restart_node(node).unwrap();
        network.get_groups(node).set_lost_nodes(vec![2]);
    }
    network.run_ticks(100);
    assert!(!has_leader(&network));
    assert_eq!(network.get_status(0).awaited_members, [3, 4]);
}

#[test]
fn two_members_that_return_to_old_disks_wait_for_the_third() {
    let mut network = Network::start(&[0, 1, 2]);
    network.run_ticks(2);
    let images = [1, 2].map(|node| (node, network.get_disk(node).capture_image()));
    (1..3).for_each(|node| network.restart_node(node).unwrap());
    network.wait_until_converged();
    network.commit_commands(3, 8);
    network.isolated_node = Some(0);
    for (node, image) in images {
        network.get_disk(node).restore_image(&image);
        network.restart_process(node).unwrap();
    }
    network.run_ticks(300);
    assert!(!has_leader(&network));
    network.isolated_node = None;
    network.wait_until_converged();
}

#[test]
fn old_disk_does_not_undo_a_move_before_it_learns_the_placement() {
    let mut network = Network::start(&[0, 1, 2]);
    network.commit_commands(3, 8);
    let image = network.get_disk(0).capture_image();
    let paused_node = network.nodes.remove(&2).unwrap();
    network.set_placement(&[0, 2, 3]);
    network.wait_until(|network| network.nodes[&1].get_status(GROUP).is_none());
    network.commit_commands(3, 8);

    network.isolated_node = Some(3);
    network.get_disk(0).restore_image(&image);
    network.restart_without_placement(0).unwrap();
    network.packets.clear();
    network.nodes.insert(2, paused_node);
    network.run_ticks(300);
    assert!(!has_leader(&network));
    assert!(network.get_status(0).is_awaiting_placement);
    network.isolated_node = None;
    network.set_placement(&[0, 2, 3]);
    assert!(!network.get_status(0).is_awaiting_placement);
    network.wait_until_converged();
}

#[test]
fn two_old_disks_beside_a_lagging_member_do_not_undo_a_move() {
    let mut network = Network::start(&[0, 1, 2]);
    network.commit_commands(3, 8);
    let images = [0, 1].map(|node| (node, network.get_disk(node).capture_image()));
    let paused_node = network.nodes.remove(&2).unwrap();
    network.set_placement(&[1, 3, 4]);
    network.wait_until(|network| network.nodes[&0].get_status(GROUP).is_none());
    network.commit_commands(3, 8);

    network.nodes.clear();
    network.packets.clear();
    network.nodes.insert(2, paused_node);
    for (node, image) in images {
        network.get_disk(node).restore_image(&image);
        network.restart_node(node).unwrap();
    }
    network.run_ticks(300);
    assert!(!has_leader(&network));
    assert_eq!(network.get_status(0).awaited_members, [3, 4]);
    (3..5).for_each(|node| network.restart_node(node).unwrap());
    network.wait_until_converged();
}

#[test]
fn frozen_voters_stay_while_a_learner_catches_up() {
    let mut network = Network::start(&[0, 1, 2]);
    (0..3).for_each(|node| network.get_groups(node).set_voters_frozen(true));
    network.set_placement(&[0, 1, 3]);
    network.run_ticks(300);
    let membership = network.get_status(3).membership;
    assert_eq!(
        (membership.voters, membership.learners),
        (vec![0, 1, 2], vec![3])
    );
    (0..3).for_each(|node| network.get_groups(node).set_voters_frozen(false));
    network.wait_until_converged();
}
