//! Sequences in which the `raft` crate relies on its caller.

use gyre_log::Placement;

use crate::network::{BLOCK_BYTES, GROUP, Network, TICK};

#[test]
fn restarted_group_does_not_wait_for_a_replaced_member() {
    let mut network = Network::start(&[0, 1, 2]);
    network.nodes.remove(&2);
    network.set_placement(&[0, 1, 3]);
    network.wait_until_converged();
    network.run_ticks(100);
    for node in [0, 1, 3] {
        network.restart_node(node).unwrap();
    }
    network.wait_until_converged();
}

#[test]
fn former_sole_voter_follows_the_restart_rule() {
    let mut network = Network::start(&[0]);
    network.set_placement(&[0, 1, 2]);
    network.wait_until_converged();
    network.commit_commands(3, 8);
    network.isolated_node = Some(0);
    network.restart_node(0).unwrap();
    network.run_ticks(10);
    assert_eq!(network.get_status(0).awaited_members, [1, 2]);
}

#[test]
fn former_sole_voter_does_not_lead_with_an_old_disk() {
    let mut network = Network::start(&[0]);
    let image = network.get_disk(0).capture_image();
    network.set_placement(&[0, 1, 2]);
    network.wait_until_converged();
    network.commit_commands(3, 8);
    network.isolated_node = Some(0);
    network.get_disk(0).restore_image(&image);
    network.restart_node(0).unwrap();
    network.commit_commands(50, 8);
    assert_eq!(network.get_status(0).awaited_members, [1, 2]);
    network.isolated_node = None;
    network.wait_until_converged();
}

#[test]
fn survivor_of_two_voters_continues_at_any_step_of_adding_a_third() {
    for (survivor, lost_node) in [(0, 1), (1, 0)] {
        for step_count in 0..80 {
            let mut network = Network::start(&[0, 1]);
            network.commit_commands(3, 8);
            network.set_placement(&[0, 1, 2]);
            (0..step_count).for_each(|_| network.run_step());
            network.nodes.remove(&lost_node);
            network.packets.retain(|packet| packet.from != lost_node);
            for groups in network.nodes.values_mut() {
                groups.set_lost_nodes(vec![lost_node]);
            }
            network.set_placement(&[survivor, 2]);
            network.wait_until_converged();
        }
    }
}

#[test]
fn split_vote_does_not_repeat() {
    let mut network = Network::start(&[0, 1, 2]);
    network.nodes.remove(&0);
    for node in [1, 2] {
        let placement = Placement {
            replicas: vec![0, 1, 2],
            preferred_leader: node,
        };
        network.get_groups(node).set_placement(GROUP, placement);
    }
    network.wait_until(|network| {
        network
            .get_status(1)
            .leader
            .is_some_and(|leader| leader != 0)
    });
}

#[test]
fn follower_does_not_campaign_with_an_unsynced_snapshot() {
    let mut network = Network::start(&[0, 1, 2]);
    network.isolated_node = Some(2);
    network.commit_commands(3, BLOCK_BYTES);
    network.get_groups(0).prune(GROUP, u64::MAX);
    network.get_disk(2).set_capacity(0);
    network.isolated_node = None;
    network.wait_until(|network| network.nodes[&2].is_out_of_space());
    assert_eq!(
        network.get_status(2).first_index,
        network.get_status(0).first_index
    );

    network.isolated_node = Some(2);
    network.run_ticks(100);
    network.get_disk(2).set_capacity(u64::MAX);
    network.isolated_node = None;
    network.wait_until_converged();
}

#[test]
fn delayed_heartbeat_does_not_commit_the_stale_entries_of_an_old_disk() {
    let mut network = Network::start(&[0, 1, 2]);
    network.isolated_node = Some(0);
    network.commit_commands(5, 8);
    let old_image = network.get_disk(0).capture_image();

    network.set_placement(&[1, 0, 2]);
    network.wait_until(|network| network.nodes[&1].get_leader_term(GROUP).is_some());
    network.commit_commands(2, 8);
    network.isolated_node = None;
    network.wait_until_converged();
    let mut heartbeats = network.run_ticks(10);
    heartbeats.retain(|packet| packet.to == 0);

    network.get_disk(0).restore_image(&old_image);
    network.restart_node(0).unwrap();
    while !network.get_status(0).awaited_members.is_empty() {
        network.run_step();
    }
    network.deliver_packet(heartbeats.pop().unwrap());
    network.wait_until_converged();
}

#[test]
fn delayed_acknowledgement_does_not_stall_a_replica_with_an_empty_disk() {
    let mut network = Network::start(&[0, 1, 2]);
    network.commit_commands(4, BLOCK_BYTES);
    network.propose_command(8);
    let mut acknowledgements = network.run_ticks(2);
    acknowledgements.retain(|packet| packet.from == 2);

    network.get_disk(2).restore_image(&Default::default());
    network.restart_node(2).unwrap();
    while !network.get_status(2).awaited_members.is_empty() {
        network.run_step();
    }
    network.packets.extend(acknowledgements);
    network.wait_until_converged();
}

/// Returns a group whose first term is stable, with half the election timeout in such terms.
fn start_stable_group() -> Network {
    let mut network = Network::start(&[0, 1, 2]);
    for groups in network.nodes.values_mut() {
        groups.set_stable_election_timeout(8 * TICK);
    }
    network.run_ticks(100);
    network
}

#[test]
fn only_a_stable_term_has_the_short_election_timeout() {
    let mut network = start_stable_group();
    for expected_ticks in [5..=10, 13..=18] {
        let failed_at = network.now;
        network.isolated_node = Some(0);
        network.wait_until(|network| network.get_status(1).leader.is_some_and(|node| node != 0));
        let tick_count = (network.now - failed_at).div_duration_f64(TICK) as u32;
        assert!(
            expected_ticks.contains(&tick_count),
            "tick_count is {tick_count}"
        );
        network.isolated_node = None;
        network.run_ticks(10);
        network.wait_until_converged();
    }
}

#[test]
fn stalls_of_200_milliseconds_cause_no_election() {
    let mut network = start_stable_group();
    let term = network.get_status(0).term;
    for round in 0..60 {
        let node = round % 3;
        let groups = network.nodes.remove(&node).unwrap();
        let packets = network.run_ticks(4);
        network.nodes.insert(node, groups);
        (network.packets).extend(packets.into_iter().filter(|packet| packet.to == node));
        network.commit_commands(round as usize % 2, 8);
        network.run_ticks(2 + round % 5);
    }
    assert_eq!(network.nodes[&0].get_leader_term(GROUP), Some(term));
}

#[test]
fn log_is_copied_to_a_learner_at_one_mebibyte_per_tick() {
    let mut network = Network::start(&[0, 1, 2]);
    network.commit_commands(40, BLOCK_BYTES);
    let started_at = network.now;
    network.set_placement(&[0, 1, 3]);
    network.wait_until(|network| network.get_status(0).membership.voters.contains(&3));
    let tick_count = (network.now - started_at).div_duration_f64(TICK) as u32;
    assert!((20..40).contains(&tick_count), "tick_count is {tick_count}");
}

#[test]
fn learner_is_promoted_and_healthy_if_its_constant_lag_is_below_the_election_timeout() {
    for (lag_ticks, expected_voters) in [(5, [0, 1, 3]), (30, [0, 1, 2])] {
        let mut network = Network::start(&[0, 1, 2]);
        network.set_placement(&[0, 1, 3]);
        let mut delayed_packets = std::collections::VecDeque::new();
        for tick in 0..400 {
            network.propose_command(8);
            while (delayed_packets.front()).is_some_and(|&(due_tick, _)| due_tick <= tick) {
                network.deliver_packet(delayed_packets.pop_front().unwrap().1);
            }
            let end_time = network.now + TICK;
            while network.now < end_time {
                network.run_step();
                let packets = network.packets.extract_if(.., |packet| packet.from == 3);
                delayed_packets.extend(packets.map(|packet| (tick + lag_ticks, packet)));
            }
            if tick >= 300 {
                let healthy_voters = network.get_status(0).healthy_voters;
                assert_eq!(Vec::from_iter(healthy_voters.into_keys()), expected_voters);
            }
        }
    }
}

/// Starts to replace node 0 by node 3, and passes the network to `check` after each number of steps.
fn interrupt_replacement(check: impl Fn(&mut Network)) {
    for initial_replicas in [[0, 1, 2], [1, 2, 0]] {
        for step_count in 0.. {
            let mut network = Network::start(&initial_replicas);
            network.set_placement(&[1, 2, 3]);
            for step in 0..step_count {
                if step % 8 == 0 {
                    network.propose_command(8);
                }
                network.run_step();
            }
            if network.get_status(2).membership.voters == [1, 2, 3] {
                break;
            }
            check(&mut network);
            network.wait_until_converged();
        }
    }
}

#[test]
fn group_survives_the_loss_of_a_voter_and_its_successor_at_any_step_of_the_replacement() {
    interrupt_replacement(|network| {
        network.nodes.retain(|node, _| ![0, 3].contains(node));
        network.set_placement(&[1, 2, 4]);
    });
}

#[test]
fn replacement_can_be_reverted_after_a_restart_at_any_step() {
    interrupt_replacement(|network| {
        network.set_placement(&[0, 1, 2]);
        (0..4).for_each(|node| network.restart_node(node).unwrap());
    });
}

/// Returns a group whose leader 0 has just sent an entry and begun a handover to node 1, and its sync count.
fn start_handover_with_unsynced_entry() -> (Network, u64) {
    let mut network = Network::start(&[0, 1, 2]);
    network.run_ticks(4);
    network.set_placement(&[1, 0, 2]);
    network.propose_command(8);
    let sync_count = network.nodes[&0].get_disk_activity().sync_count;
    network.now += TICK;
    network.poll_node(0);
    assert_eq!(network.nodes[&0].get_leader_term(GROUP), None);
    (network, sync_count)
}

#[test]
fn handover_does_not_wait_for_a_sync_of_the_leader() {
    let (mut network, sync_count) = start_handover_with_unsynced_entry();
    let term = network.get_status(1).term;
    while network.get_status(1).term == term {
        assert_eq!(network.nodes[&0].get_disk_activity().sync_count, sync_count);
        (0..3).for_each(|node| network.poll_node(node));
        for packet in std::mem::take(&mut network.packets) {
            network.deliver_packet(packet);
        }
    }
    network.wait_until_converged();
}

#[test]
fn handover_to_a_silent_node_postpones_syncs_for_one_tick() {
    let (mut network, sync_count) = start_handover_with_unsynced_entry();
    network.isolated_node = Some(1);
    network.now += TICK;
    (0..2).for_each(|_| network.poll_node(0));
    assert!(network.nodes[&0].get_disk_activity().sync_count > sync_count);
}
