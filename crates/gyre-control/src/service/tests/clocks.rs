//! Scenarios in which clocks are wrong.

use std::time::Duration;

use gyre_protocol::control::{
    ControlError, ControlReply, ControlRequest, EncodedSummary, NodeState,
};
use gyre_protocol::{Epoch, NodeId};

use super::cluster::{Cluster, build_summary};
use super::settings::start_network;
use super::{LATEST, restart_cluster};
use crate::cluster_clock::ClusterClock;
use crate::metadata::MetadataCommand;

const MONTH_SECONDS: i64 = 30 * 86_400;

/// The round trip of the simulated cluster, which bounds the error of a clock reading.
const ROUND_TRIP_MILLIS: u64 = 2;

/// Seals `epoch` now unless it is sealed, completes it, and returns its `sealed_at`.
fn complete_epoch(cluster: &mut Cluster, epoch: Epoch) -> u64 {
    let node = *cluster.processes.keys().next().unwrap();
    let summary = EncodedSummary {
        sealed_at: cluster.get_true_time(),
        ..build_summary(epoch, 1)
    };
    cluster.offer_summary(node, summary);
    cluster.run_until_announced(epoch);
    match cluster.call(node, LATEST) {
        Ok(ControlReply::Latest(Some(summary))) => summary.sealed_at,
        reply => panic!("expected a summary, got {reply:?}"),
    }
}

#[track_caller]
fn assert_sealed_at_true_time(cluster: &mut Cluster, epoch: Epoch) {
    let expected_time = cluster.get_true_time();
    let sealed_at = complete_epoch(cluster, epoch);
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
        let mut cluster = Cluster::start(3);
        cluster.set_clock_error(node, error_seconds);
        assert_sealed_at_true_time(&mut cluster, 1);
        cluster.run_for(Duration::from_secs(3));
        assert_sealed_at_true_time(&mut cluster, 2);

        restart_cluster(&mut cluster);
        assert_sealed_at_true_time(&mut cluster, 3);

        // The two remaining clocks disagree.
        cluster.run_for(Duration::from_secs(1));
        cluster.cut_power(NodeId((node.0 + 1) % 3));
        cluster.run_for(Duration::from_secs(20));
        assert_sealed_at_true_time(&mut cluster, 4);
    }
}

#[test]
fn new_leader_knows_when_an_incomplete_epoch_was_sealed() {
    let mut cluster = Cluster::start(3);
    let expected_time = cluster.get_true_time();
    cluster.seal_epoch(2, expected_time);
    cluster.cut_power(cluster.find_leader().unwrap());
    cluster.run_for(Duration::from_secs(10));
    for epoch in [1, 2] {
        assert_eq!(complete_epoch(&mut cluster, epoch), expected_time);
    }
}

#[test]
fn local_clock_alone_gives_no_time_although_the_other_replicas_are_marked_down() {
    let cluster = Cluster::start(3);
    let mut view = cluster.get_view(NodeId(0)).clone();
    (view.nodes.values_mut().skip(1)).for_each(|node| node.state = NodeState::Down);
    let context = &cluster.processes[&NodeId(0)].host.service.context;
    let time = ClusterClock::default().get_time_at(cluster.now, cluster.now, context, &view);
    assert_eq!(time, None);
}

fn get_oldest_epoch(cluster: &Cluster) -> Epoch {
    cluster.get_view(NodeId(0)).oldest_epoch
}

/// Completes `epoch`, and expects the earlier ones to be pruned when it is 20 s old and no sooner.
#[track_caller]
fn assert_pruned_on_time(cluster: &mut Cluster, epoch: Epoch) {
    complete_epoch(cluster, epoch);
    cluster.run_for(Duration::from_secs(19));
    assert_eq!(get_oldest_epoch(cluster), 0);
    cluster.run_for(Duration::from_secs(4));
    assert_eq!(get_oldest_epoch(cluster), epoch);
}

#[test]
fn one_wrong_clock_does_not_affect_max_age() {
    for (node, error_seconds) in list_clock_faults() {
        let mut cluster = start_network(3, "20s");
        cluster.set_clock_error(node, error_seconds);
        assert_pruned_on_time(&mut cluster, 1);
    }
}

#[test]
fn two_clocks_that_disagree_delete_nothing() {
    for (node, error_seconds) in list_clock_faults().take(4) {
        let mut cluster = start_network(2, "20s");
        complete_epoch(&mut cluster, 1);
        cluster.set_clock_error(node, error_seconds);
        restart_cluster(&mut cluster);
        cluster.run_for(Duration::from_secs(30));
        assert!(complete_epoch(&mut cluster, 2) <= cluster.get_true_time());
        cluster.run_for(Duration::from_secs(3));
        assert_eq!(get_oldest_epoch(&cluster), 0);

        // The `sealed_at` of epoch 2 may be too early, like any that release 0.1.0 stored.
        cluster.set_clock_error(node, 0);
        cluster.run_for(Duration::from_secs(10));
        assert!(get_oldest_epoch(&cluster) < 2);
        complete_epoch(&mut cluster, 3);
        cluster.run_for(Duration::from_secs(23));
        assert_eq!(get_oldest_epoch(&cluster), 3);
    }
}

/// Returns a cluster with a `max_age` of 20 s and without expired epochs, whose epoch 1 is new.
fn start_cluster_with_max_age(node_count: u32) -> Cluster {
    let mut cluster = start_network(node_count, "20s");
    complete_epoch(&mut cluster, 1);
    cluster
}

fn set_all_clock_errors(cluster: &mut Cluster, error_seconds: i64) {
    for node in Vec::from_iter(cluster.processes.keys().copied()) {
        cluster.set_clock_error(node, error_seconds);
    }
}

/// Moves the monotonic clock of the leader, and with it its wall clock, a month ahead.
fn advance_leader_clocks(cluster: &mut Cluster) -> NodeId {
    let leader = cluster.find_leader().unwrap();
    let process = cluster.processes.get_mut(&leader).unwrap();
    process.monotonic_clock_error += Duration::from_secs(MONTH_SECONDS as u64);
    leader
}

#[test]
fn jump_of_both_clocks_of_the_leader_does_not_advance_sealed_at() {
    let mut cluster = Cluster::start(3);
    advance_leader_clocks(&mut cluster);
    let sealed_at = complete_epoch(&mut cluster, 1);
    assert!(
        sealed_at <= cluster.get_true_time(),
        "sealed_at {sealed_at} is in the future"
    );
}

#[test]
fn jump_of_the_monotonic_clock_does_not_backdate_an_incomplete_epoch() {
    let mut cluster = Cluster::start(1);
    let true_time = cluster.get_true_time();
    cluster.seal_epoch(1, true_time);
    let leader = advance_leader_clocks(&mut cluster);
    cluster.set_clock_error(leader, -MONTH_SECONDS);
    assert_sealed_at_true_time(&mut cluster, 1);
}

#[test]
fn brief_step_of_all_wall_clocks_has_no_effect() {
    for node_count in [1, 3] {
        let mut cluster = start_network(node_count, "20s");
        set_all_clock_errors(&mut cluster, MONTH_SECONDS);
        assert_pruned_on_time(&mut cluster, 1);
        assert_sealed_at_true_time(&mut cluster, 2);
        set_all_clock_errors(&mut cluster, 0);
        cluster.run_for(Duration::from_secs(2));
        assert_sealed_at_true_time(&mut cluster, 3);
    }
}

/// Sets all clocks a month ahead for 3 s, and expects the true time for epoch 1.
#[track_caller]
fn assert_shared_step_is_ignored(cluster: &mut Cluster) {
    set_all_clock_errors(cluster, MONTH_SECONDS);
    cluster.run_for(Duration::from_secs(3));
    assert_sealed_at_true_time(cluster, 1);
}

#[test]
fn corrected_clock_does_not_confirm_a_later_step_of_all_clocks() {
    for (node, error_seconds) in list_clock_faults() {
        let mut cluster = Cluster::start(3);
        cluster.set_clock_error(node, error_seconds);
        restart_cluster(&mut cluster);
        cluster.run_for(Duration::from_secs(3));
        cluster.set_clock_error(node, 0);
        cluster.run_for(Duration::from_secs(8));
        assert_shared_step_is_ignored(&mut cluster);
    }
}

#[test]
fn corrected_sole_clock_delays_a_later_step() {
    let mut cluster = Cluster::start(1);
    cluster.set_clock_error(NodeId(0), MONTH_SECONDS);
    restart_cluster(&mut cluster);
    cluster.activate_nodes();
    cluster.run_for(Duration::from_secs(3));
    cluster.set_clock_error(NodeId(0), 0);
    // The total exceeds `MAX_STEP_DELAY`.
    (0..31).for_each(|_| cluster.run_for(Duration::from_secs(30)));
    assert_shared_step_is_ignored(&mut cluster);
}

#[test]
fn restarted_replica_does_not_confirm_a_step_of_all_clocks() {
    for node in (0..3).map(NodeId) {
        assert_shared_step_is_ignored(&mut restart_during_shared_step(node));
    }
}

#[test]
fn correction_of_a_backward_step_is_accepted_at_once() {
    for node_count in [1, 3] {
        let mut cluster = Cluster::start(node_count);
        cluster.run_for(Duration::from_secs(3));
        set_all_clock_errors(&mut cluster, -MONTH_SECONDS);
        cluster.run_for(Duration::from_secs(10));
        set_all_clock_errors(&mut cluster, 0);
        cluster.run_for(Duration::from_secs(2));
        assert_sealed_at_true_time(&mut cluster, 1);
    }
}

/// Pauses `node` for long enough that it discards its readings.
fn pause_past_poll_gap(cluster: &mut Cluster, node: NodeId) {
    cluster.pause_node(node);
    cluster.run_for(Duration::from_secs(6));
    cluster.resume_node(node);
    cluster.run_for(Duration::from_secs(2));
}

#[test]
fn correction_of_a_backward_step_is_accepted_after_a_pause() {
    for node_count in [1, 3] {
        let mut cluster = Cluster::start(node_count);
        cluster.run_for(Duration::from_secs(3));
        set_all_clock_errors(&mut cluster, -3600);
        (0..node_count).for_each(|node| pause_past_poll_gap(&mut cluster, NodeId(node)));
        set_all_clock_errors(&mut cluster, 0);
        cluster.run_for(Duration::from_secs(2));
        assert_sealed_at_true_time(&mut cluster, 1);
    }
}

#[test]
fn correction_of_a_backward_step_is_accepted_after_a_restart() {
    for node_count in [1, 3] {
        let mut cluster = Cluster::start(node_count);
        complete_epoch(&mut cluster, 1);
        set_all_clock_errors(&mut cluster, -3600);
        restart_cluster(&mut cluster);
        cluster.activate_nodes();
        cluster.run_for(Duration::from_secs(30));
        set_all_clock_errors(&mut cluster, 0);
        cluster.run_for(Duration::from_secs(2));
        assert_sealed_at_true_time(&mut cluster, 2);
    }
}

/// Returns each ordered pair of three nodes.
fn list_node_pairs() -> impl Iterator<Item = (NodeId, NodeId)> {
    (0..3).flat_map(|node| [1, 2].map(|distance| (NodeId(node), NodeId((node + distance) % 3))))
}

/// Sets all clocks of three nodes a month ahead, and restarts `node`.
fn restart_during_shared_step(node: NodeId) -> Cluster {
    let mut cluster = Cluster::start(3);
    cluster.run_for(Duration::from_secs(3));
    set_all_clock_errors(&mut cluster, MONTH_SECONDS);
    cluster.cut_power(node);
    cluster.start_node(node);
    cluster
}

#[test]
fn restarted_and_paused_replicas_do_not_confirm_a_step_of_all_clocks() {
    for (restarted_node, paused_node) in list_node_pairs() {
        for delay_seconds in [0, 3] {
            let mut cluster = restart_during_shared_step(restarted_node);
            cluster.run_for(Duration::from_secs(delay_seconds));
            pause_past_poll_gap(&mut cluster, paused_node);
            assert_shared_step_is_ignored(&mut cluster);
        }
    }
}

#[test]
fn rolling_restart_does_not_confirm_a_step_of_all_clocks() {
    for (first_node, second_node) in list_node_pairs() {
        let mut cluster = restart_during_shared_step(first_node);
        cluster.run_for(Duration::from_secs(3));
        cluster.cut_power(second_node);
        cluster.start_node(second_node);
        assert_shared_step_is_ignored(&mut cluster);
    }
}

#[test]
fn lasting_step_of_a_sole_wall_clock_is_accepted() {
    let mut cluster = Cluster::start(1);
    cluster.set_clock_error(NodeId(0), 30);
    cluster.run_for(Duration::from_secs(31));
    let expected_time = cluster.get_true_time() + 30_000;
    assert_eq!(complete_epoch(&mut cluster, 1), expected_time);
}

/// Restarts `cluster` with all clocks a month ahead, and completes epoch 2.
fn restart_with_wrong_clocks(cluster: &mut Cluster) {
    set_all_clock_errors(cluster, MONTH_SECONDS);
    restart_cluster(cluster);
    cluster.activate_nodes();
    complete_epoch(cluster, 2);
}

#[test]
fn restarts_with_wrong_clocks_prune_nothing_early() {
    for node_count in [1, 3] {
        let mut cluster = start_cluster_with_max_age(node_count);
        restart_with_wrong_clocks(&mut cluster);
        restart_cluster(&mut cluster);
        cluster.activate_nodes();
        cluster.run_for(Duration::from_secs(10));
        assert_eq!(get_oldest_epoch(&cluster), 0);
    }
}

#[test]
fn jump_of_both_clocks_of_a_sole_member_prunes_nothing_early() {
    let mut cluster = start_cluster_with_max_age(1);
    advance_leader_clocks(&mut cluster);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(get_oldest_epoch(&cluster), 0);
}

#[test]
fn max_age_prunes_epochs_whose_sealed_at_is_in_the_future() {
    let mut cluster = start_cluster_with_max_age(1);
    restart_with_wrong_clocks(&mut cluster);
    cluster.set_clock_error(NodeId(0), 0);
    cluster.run_for(Duration::from_secs(10));
    complete_epoch(&mut cluster, 3);
    cluster.run_for(Duration::from_secs(19));
    assert_eq!(get_oldest_epoch(&cluster), 2);
    cluster.run_for(Duration::from_secs(4));
    assert_eq!(get_oldest_epoch(&cluster), 3);
}

#[test]
fn new_leader_keeps_the_running_time_since_the_last_summary() {
    let mut cluster = start_cluster_with_max_age(3);
    cluster.run_for(Duration::from_secs(15));
    cluster.cut_power(cluster.find_leader().unwrap());
    cluster.run_for(Duration::from_secs(9));
    let leader = cluster.find_leader().unwrap();
    assert_eq!(cluster.get_view(leader).oldest_epoch, 1);
}

/// Returns the epoch that `time` selects, or `None` if the search is refused.
fn search_epoch(cluster: &mut Cluster, time: u64) -> Option<Epoch> {
    match cluster.call(NodeId(0), ControlRequest::GetSummaryAt { time }) {
        Ok(ControlReply::Summaries(summaries)) => Some(summaries[0].epoch),
        Err(ControlError::Invalid(message)) if message.contains("gone back") => None,
        reply => panic!("expected a summary or a refusal, got {reply:?}"),
    }
}

#[test]
fn time_that_corrected_clocks_repeat_selects_no_epoch() {
    for node_count in [1, 3] {
        let mut cluster = Cluster::start(node_count);
        let first_time = complete_epoch(&mut cluster, 1);
        set_all_clock_errors(&mut cluster, 60);
        restart_cluster(&mut cluster);
        cluster.activate_nodes();
        complete_epoch(&mut cluster, 2);
        let second_time = cluster.get_true_time();
        set_all_clock_errors(&mut cluster, 0);
        cluster.run_for(Duration::from_secs(40));
        let frozen_time = complete_epoch(&mut cluster, 3);
        let third_time = cluster.get_true_time();
        // The refusal lasts while sealed_at is frozen, and afterwards.
        for _ in 0..2 {
            let times = [first_time, second_time, third_time, frozen_time];
            let epochs = times.map(|time| search_epoch(&mut cluster, time));
            assert_eq!(epochs, [Some(1), None, None, Some(3)]);
            cluster.run_for(Duration::from_secs(40));
        }
        assert_sealed_at_true_time(&mut cluster, 4);
    }
}

#[test]
fn outage_does_not_shorten_the_times_that_select_no_epoch() {
    let mut cluster = Cluster::start(3);
    complete_epoch(&mut cluster, 1);
    set_all_clock_errors(&mut cluster, 70);
    restart_cluster(&mut cluster);
    cluster.activate_nodes();
    let frozen_time = complete_epoch(&mut cluster, 2);
    set_all_clock_errors(&mut cluster, 0);
    cluster.run_for(Duration::from_secs(15));
    complete_epoch(&mut cluster, 3);
    (0..3).for_each(|id| cluster.cut_power(NodeId(id)));
    cluster.run_for(Duration::from_secs(35));
    (0..3).for_each(|id| cluster.start_node(NodeId(id)));
    cluster.run_for(Duration::from_secs(40));
    assert_eq!(search_epoch(&mut cluster, frozen_time - 2000), None);
}

#[test]
fn times_select_epochs_again_after_the_correction_of_a_backward_step() {
    let mut cluster = Cluster::start(3);
    for epoch in 1..3 {
        complete_epoch(&mut cluster, epoch);
        cluster.run_for(Duration::from_secs(5));
    }
    let time = complete_epoch(&mut cluster, 3) - 1000;
    set_all_clock_errors(&mut cluster, -MONTH_SECONDS);
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(search_epoch(&mut cluster, time), None);
    set_all_clock_errors(&mut cluster, 0);
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(search_epoch(&mut cluster, time), Some(2));
}

#[test]
fn true_time_during_a_backward_step_selects_no_epoch() {
    let mut cluster = Cluster::start(3);
    complete_epoch(&mut cluster, 1);
    set_all_clock_errors(&mut cluster, -MONTH_SECONDS);
    cluster.run_for(Duration::from_secs(5));
    let time = cluster.get_true_time();
    cluster.run_for(Duration::from_secs(15));
    complete_epoch(&mut cluster, 2);
    set_all_clock_errors(&mut cluster, 0);
    cluster.run_for(Duration::from_secs(5));
    let later_time = complete_epoch(&mut cluster, 3);
    let epochs = [time, later_time].map(|time| search_epoch(&mut cluster, time));
    assert_eq!(epochs, [None, Some(3)]);
}

/// A known issue: a start with wrong clocks equals one after an outage, and `sealed_at` never decreases.
#[test]
#[should_panic(expected = "epoch 3 has sealed_at")]
fn sealed_at_recovers_from_a_start_with_all_clocks_ahead() {
    let mut cluster = start_cluster_with_max_age(1);
    restart_with_wrong_clocks(&mut cluster);
    cluster.set_clock_error(NodeId(0), 0);
    assert_sealed_at_true_time(&mut cluster, 3);
}

#[test]
fn sealed_at_of_release_0_1_is_not_confirmed() {
    let (version, variant, epoch, sealed_at, same_as_epoch_0) = (4u8, 2u8, 1u64, 5u64, (1u8, 0u64));
    let bytes = postcard::to_vec(&(version, variant, epoch, sealed_at, same_as_epoch_0)).unwrap();
    let Ok(MetadataCommand::AppendSummary(record)) = MetadataCommand::decode(&bytes) else {
        panic!("expected a summary record");
    };
    assert_eq!((record.sealed_at, record.is_time_confirmed), (5, false));
}
