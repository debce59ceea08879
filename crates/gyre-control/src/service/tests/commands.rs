//! Commands and the status while nodes are paused, and later read what was sent to them.

use std::collections::BTreeSet;
use std::time::Duration;

use gyre_protocol::control::{
    AdminCommand, ControlError, ControlReply, ControlRequest, ControlResult,
};
use gyre_protocol::{Epoch, NodeId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::cluster::Cluster;
use super::{LATEST, complete_epochs};

const SETTLING_TIME: Duration = Duration::from_secs(5);

fn administer(cluster: &mut Cluster, node: NodeId, command: AdminCommand) -> ControlResult {
    cluster.call(node, ControlRequest::Administer(command))
}

/// Returns the committed pins, or `None` without a quorum.
fn read_pins(cluster: &mut Cluster, node: NodeId) -> Option<BTreeSet<Epoch>> {
    cluster.call(node, LATEST).ok()?;
    Some(cluster.get_view(node).pins.clone())
}

fn get_parent(cluster: &Cluster, node: NodeId) -> Option<NodeId> {
    cluster.processes[&node].host.service.uplink.parent()
}

/// Calls `test` with a cluster, a gateway, its parent, and a delay at which to pause that parent.
/// The parent is the leader or an inner node, and the delays cover every step of a command.
fn run_pause_cases(test: impl Fn(&mut Cluster, NodeId, NodeId, Duration)) {
    for (node_count, is_parent_leader) in [(4, true), (20, false)] {
        for delay_ms in 0..14 {
            let mut cluster = Cluster::start(node_count);
            let gateway = NodeId(node_count - 1);
            let parent = get_parent(&cluster, gateway).unwrap();
            assert_eq!(cluster.find_leader() == Some(parent), is_parent_leader);
            let delay = Duration::from_millis(delay_ms);
            test(&mut cluster, gateway, parent, delay);
        }
    }
}

/// Sends `command` to `gateway`, pauses `paused_node` after `delay`, and returns the result.
fn administer_with_pause(
    cluster: &mut Cluster,
    gateway: NodeId,
    command: AdminCommand,
    paused_node: NodeId,
    delay: Duration,
) -> ControlResult {
    let request_id = cluster.send_request(gateway, ControlRequest::Administer(command));
    cluster.run_for(delay);
    cluster.pause_node(paused_node);
    cluster.run_until(|cluster| cluster.replies.contains_key(&request_id));
    cluster.replies.remove(&request_id).unwrap()
}

#[test]
fn resumed_node_does_not_repeat_a_command() {
    run_pause_cases(|cluster, gateway, parent, delay| {
        administer(cluster, gateway, AdminCommand::Pin(0)).unwrap();
        _ = administer_with_pause(cluster, gateway, AdminCommand::Unpin(0), parent, delay);
        administer(cluster, gateway, AdminCommand::Pin(0)).unwrap();
        cluster.resume_node(parent);
        cluster.run_for(SETTLING_TIME);
        assert_eq!(read_pins(cluster, gateway), Some([0].into()), "{delay:?}");
    });
}

#[test]
fn refused_command_does_not_run_once_it_is_valid() {
    run_pause_cases(|cluster, gateway, parent, delay| {
        let command = AdminCommand::PruneBefore(3);
        administer_with_pause(cluster, gateway, command, parent, delay).unwrap_err();
        complete_epochs(cluster, 1..5, 1);
        cluster.resume_node(parent);
        cluster.run_for(SETTLING_TIME);
        assert_eq!(cluster.get_view(gateway).oldest_epoch, 0, "{delay:?}");
    });
}

#[test]
fn command_whose_reply_is_lost_takes_effect_once() {
    for is_leader_replaced in [false, true] {
        let cluster = &mut Cluster::start(5);
        let (leader, gateway, other) = (cluster.find_leader().unwrap(), NodeId(3), NodeId(4));
        let request = ControlRequest::Administer(AdminCommand::Pin(0));
        let request_id = cluster.send_request(gateway, request);
        cluster.run_until(|cluster| !cluster.get_view(leader).pins.is_empty());
        cluster.network.close_link(leader, gateway);
        cluster.pause_node(gateway);
        if is_leader_replaced {
            cluster.refuses_connections = true;
            cluster.cut_power(leader);
        }
        administer(cluster, other, AdminCommand::Unpin(0)).unwrap();
        cluster.resume_node(gateway);
        cluster.run_for(SETTLING_TIME);
        assert_eq!(read_pins(cluster, other), Some([].into()));
        match &cluster.replies[&request_id] {
            Ok(ControlReply::Applied { .. }) => {}
            Err(ControlError::Unavailable(_)) if is_leader_replaced => {}
            reply => panic!("the pin has taken effect, but its reply is {reply:?}"),
        }
    }
}

/// Returns a cluster whose former leader has just resumed, still cut off, and that node. It has
/// missed the deletion of the pin of epoch 0, and epoch 1.
fn resume_deposed_leader() -> (Cluster, NodeId) {
    let mut cluster = Cluster::start(4);
    let leader = cluster.find_leader().unwrap();
    administer(&mut cluster, leader, AdminCommand::Pin(0)).unwrap();
    cluster.isolate_node(leader);
    cluster.pause_node(leader);
    complete_epochs(&mut cluster, 1..2, 1);
    administer(&mut cluster, NodeId(3), AdminCommand::Unpin(0)).unwrap();
    cluster.resume_node(leader);
    (cluster, leader)
}

#[test]
fn deposed_leader_neither_acknowledges_nor_refuses_a_command() {
    for command in [AdminCommand::Pin(0), AdminCommand::PruneBefore(1)] {
        let (mut cluster, leader) = resume_deposed_leader();
        let reply = administer(&mut cluster, leader, command.clone());
        assert!(
            matches!(reply, Err(ControlError::Unavailable(_))),
            "{command:?} got {reply:?}"
        );
    }
}

#[test]
fn deposed_leader_reports_no_quorum() {
    let (mut cluster, leader) = resume_deposed_leader();
    let reply = cluster.call(leader, ControlRequest::GetStatus);
    let Ok(ControlReply::Status(status)) = reply else {
        panic!("the status must be answered without a quorum, got {reply:?}");
    };
    assert_eq!(status.metadata_leader, None);
}

/// One sequential client changes pins, so they may differ from its model only by a command without
/// a known outcome, and only until the next read.
#[test]
fn pins_change_only_during_their_commands_under_random_pauses() {
    const NODE_COUNT: u32 = 20;
    for seed in 0..8 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let cluster = &mut Cluster::start(NODE_COUNT);
        complete_epochs(cluster, 1..3, 1);
        let mut possible_pins = BTreeSet::from([BTreeSet::new()]);
        let mut acknowledged_count = 0;
        for _ in 0..20 {
            let gateway = NodeId(random.random_range(3..NODE_COUNT));
            cluster.run_until(|cluster| get_parent(cluster, gateway).is_some());
            let paused_node = match random.random_bool(0.7) {
                true => get_parent(cluster, gateway).unwrap(),
                false => NodeId(random.random_range(0..3)),
            };
            for _ in 0..random.random_range(1..5) {
                let (epoch, is_pin) = (random.random_range(0..2), random.random_bool(0.5));
                let command = match is_pin {
                    true => AdminCommand::Pin(epoch),
                    false => AdminCommand::Unpin(epoch),
                };
                let next_pins = BTreeSet::from_iter(possible_pins.iter().map(|pins| {
                    let others = pins.iter().copied().filter(|&pin| pin != epoch);
                    others.chain(is_pin.then_some(epoch)).collect()
                }));
                let delay = Duration::from_millis(random.random_range(0..12));
                match administer_with_pause(cluster, gateway, command, paused_node, delay) {
                    Ok(_) => {
                        possible_pins = next_pins;
                        acknowledged_count += 1;
                    }
                    Err(ControlError::Unavailable(_)) => possible_pins.extend(next_pins),
                    Err(error) => panic!("seed {seed}: {error}"),
                }
            }
            for is_resumed in [false, true] {
                if is_resumed {
                    cluster.resume_node(paused_node);
                    cluster.run_for(Duration::from_millis(1 << random.random_range(5..12)));
                }
                if let Some(pins) = read_pins(cluster, gateway) {
                    assert!(
                        possible_pins.contains(&pins),
                        "seed {seed}: pins {pins:?} are not among {possible_pins:?}"
                    );
                    possible_pins = [pins].into();
                }
            }
        }
        assert!(
            acknowledged_count >= 20,
            "seed {seed}: {acknowledged_count}"
        );
    }
}
