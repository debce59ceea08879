//! A new member that has the whole log, but always trails by more than an election timeout.

use std::collections::VecDeque;

use crate::network::{GROUP, Network, Packet, TICK};

const LEARNER: u32 = 3;

/// The delay of every message to the learner, which is two election timeouts.
const DELAY_TICKS: u32 = 32;

/// Moves the replica of node 2 to [`LEARNER`] while a command commits in every tick. Returns the
/// voters after `tick_count` ticks.
fn move_to_lagging_learner(network: &mut Network, tick_count: usize) -> Vec<u32> {
    network.set_placement(&[0, 1, LEARNER]);
    let mut delayed_packets = VecDeque::<(_, Packet)>::new();
    for _ in 0..tick_count {
        network.propose_command(8);
        let end_time = network.now + TICK;
        while network.now < end_time {
            let due_time = network.now + DELAY_TICKS * TICK;
            let packets = network.packets.extract_if(.., |it| it.to == LEARNER);
            delayed_packets.extend(packets.map(|packet| (due_time, packet)));
            while let Some((_, packet)) = delayed_packets.pop_front_if(|it| it.0 <= network.now) {
                network.deliver_packet(packet);
            }
            network.run_step();
        }
        assert!(network.nodes[&0].get_leader_term(GROUP).is_some());
    }
    network.get_status(0).membership.voters
}

#[test]
fn lagging_learner_replaces_a_failed_voter() {
    let mut network = Network::start(&[0, 1, 2]);
    network.nodes.remove(&2);
    assert_eq!(move_to_lagging_learner(&mut network, 800), [0, 1, LEARNER]);

    // The group survives the next failure.
    network.nodes.remove(&1);
    network.run_ticks(40);
    let applied_index = network.get_status(0).applied_index;
    network.commit_commands(10, 8);
    network.wait_until(|network| network.get_status(LEARNER).applied_index > applied_index);
}

#[test]
fn lagging_learner_does_not_replace_a_healthy_voter() {
    let mut network = Network::start(&[0, 1, 2]);
    assert_eq!(move_to_lagging_learner(&mut network, 800), [0, 1, 2]);
}
