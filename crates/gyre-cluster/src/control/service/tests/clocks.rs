//! Scenarios in which one wall clock is wrong.

use std::time::Duration;

use super::network::{Network, build_summary};
use super::{LATEST, restart_cluster};
use crate::control::{ControlReply, Summary};
use crate::{Epoch, NodeId};

const MONTH_SECONDS: i64 = 30 * 86_400;

/// The round trip of the simulated network, which bounds the error of a clock reading.
const ROUND_TRIP_MILLIS: u64 = 2;

/// Seals `epoch` now unless it is sealed, completes it, and returns its `sealed_at`.
fn complete_epoch(network: &mut Network, epoch: Epoch) -> u64 {
    let node = *network.processes.keys().next().unwrap();
    let summary = Summary {
        sealed_at: network.get_true_time(),
        ..build_summary(epoch, 1)
    };
    network.offer_summary(node, summary);
    network.run_until_announced(epoch);
    match network.call(node, LATEST) {
        Ok(ControlReply::Latest(Some(summary))) => summary.sealed_at,
        reply => panic!("expected a summary, got {reply:?}"),
    }
}

#[track_caller]
fn assert_sealed_at_true_time(network: &mut Network, epoch: Epoch) {
    let expected_time = network.get_true_time();
    let sealed_at = complete_epoch(network, epoch);
    assert!(
        sealed_at.abs_diff(expected_time) <= ROUND_TRIP_MILLIS,
        "epoch {epoch} has sealed_at {sealed_at}, expected {expected_time}"
    );
}

/// Returns each of three nodes with each direction of error.
fn list_clock_faults() -> impl Iterator<Item = (NodeId, i64)> {
    (0..3).flat_map(|node| [-MONTH_SECONDS, MONTH_SECONDS].map(|error| (NodeId(node), error)))
}

#[test]
fn one_wrong_clock_does_not_affect_sealed_at() {
    for (node, error_seconds) in list_clock_faults() {
        let mut network = Network::start(3);
        network.set_clock_error(node, error_seconds);
        assert_sealed_at_true_time(&mut network, 1);
        network.run_for(Duration::from_secs(3));
        assert_sealed_at_true_time(&mut network, 2);

        restart_cluster(&mut network);
        assert_sealed_at_true_time(&mut network, 3);

        // The two remaining clocks disagree.
        network.run_for(Duration::from_secs(1));
        network.cut_power(NodeId((node.0 + 1) % 3));
        network.run_for(Duration::from_secs(20));
        assert_sealed_at_true_time(&mut network, 4);
    }
}

#[test]
fn new_leader_knows_when_an_incomplete_epoch_was_sealed() {
    let mut network = Network::start(3);
    let expected_time = network.get_true_time();
    network.seal_epoch(2, expected_time);
    network.cut_power(network.find_leader().unwrap());
    network.run_for(Duration::from_secs(10));
    for epoch in [1, 2] {
        assert_eq!(complete_epoch(&mut network, epoch), expected_time);
    }
}
