//! Followers that commit an entry on the notice of their leader's sync.

use gyre_log::NodeId;

use crate::network::{GROUP, Network, Packet};

/// Starts a group in which node 0 leads and has synced a new command. Returns the append to node 1 and
/// the notice to node 1. No other message is in flight.
fn start_with_synced_command() -> (Network, [Packet; 2]) {
    let mut network = Network::start(&[0, 1, 2]);
    network.has_early_commits = true;
    network.run_ticks(8);
    while !network.packets.is_empty() {
        network.run_step();
    }
    network.propose_command(8);
    let packets = [(); 2].map(|()| {
        network.poll_node(0);
        let mut packets = network.packets.drain(..);
        packets.rfind(|packet| packet.to == 1).unwrap()
    });
    (network, packets)
}

/// Delivers `packets` to node 1, polls it until it has synced, and returns its messages.
fn deliver_to_follower(
    network: &mut Network,
    packets: impl IntoIterator<Item = Packet>,
) -> Vec<Packet> {
    for packet in packets {
        network.deliver_packet(packet);
    }
    (0..2).for_each(|_| network.poll_node(1));
    std::mem::take(&mut network.packets)
}

fn has_applied_command(network: &Network, node: NodeId) -> bool {
    network.nodes[&node].get_state(GROUP).unwrap().0 != 0
}

#[test]
fn follower_applies_an_entry_once_it_has_both_the_entry_and_the_notice() {
    for first_index in [0, 1] {
        let (mut network, packets) = start_with_synced_command();
        deliver_to_follower(&mut network, [packets[first_index].clone()]);
        assert!(!has_applied_command(&network, 1));
        deliver_to_follower(&mut network, [packets[1 - first_index].clone()]);
        assert!(has_applied_command(&network, 1));
        assert!(!has_applied_command(&network, 0));
    }
}

#[test]
fn notice_is_void_once_its_sender_has_probed_after_a_restart() {
    let (mut network, packets) = start_with_synced_command();
    // The answer of node 1 lacks the entry, so node 0 may vote against it if its disk has been rolled back.
    network.restart_node(0).unwrap();
    network.poll_node(0);
    let probes = std::mem::take(&mut network.packets);
    deliver_to_follower(&mut network, probes.into_iter().filter(|it| it.to == 1));
    let last_index = network.get_status(1).last_index;
    deliver_to_follower(&mut network, packets);
    assert_eq!(network.get_status(1).last_index, last_index + 1);
    assert!(!has_applied_command(&network, 1));
}

#[test]
fn read_on_the_leader_waits_for_an_entry_that_a_follower_has_applied() {
    let (mut network, packets) = start_with_synced_command();
    let acknowledgements = deliver_to_follower(&mut network, packets);
    assert!(has_applied_command(&network, 1));
    // Node 2, which lacks the entry, confirms the leadership.
    network.isolated_node = Some(1);
    network.get_groups(0).request_read(GROUP, 7).unwrap();
    (0..3).for_each(|_| network.run_step());
    assert!(!has_applied_command(&network, 0));
    assert_eq!(network.ready_reads, []);
    network.isolated_node = None;
    network.packets.extend(acknowledgements);
    network.run_step();
    assert_eq!(network.ready_reads, [7]);
}
