//! The conditions under which a candidate takes over.

use std::time::Duration;

use gyre_dataflow::Grid;
use gyre_protocol::control::{
    AdminCommand, DeploymentRequest, NodeState, RequiredHistory, RolloutPhase, WaitCause,
    WorkerWait,
};
use gyre_protocol::{Epoch, NodeId, Settings};

use super::model::Model;

/// Returns a cluster with a candidate that has stored the active deployment's checkpoint epoch.
fn start_candidate() -> Model {
    add_candidate(Model::start(3, 0, 3))
}

fn add_candidate(model: Model) -> Model {
    add_candidate_with_copies(model, 1)
}

fn add_candidate_with_copies(mut model: Model, copy_count: usize) -> Model {
    let request = DeploymentRequest {
        number: 1,
        layout: Grid::for_worker_count(3).into(),
        copy_count,
        node_count: 3,
        job: None,
        window_epochs: Epoch::MAX,
        can_coalesce: false,
    };
    model
        .administer(AdminCommand::Deploy(request, RequiredHistory::None))
        .unwrap();
    model.candidate_checkpoint_epochs = Vec::from_iter(model.view.checkpoint_epoch());
    model
}

fn get_phase(model: &Model) -> RolloutPhase {
    model.view.deployments.rollout.clone().unwrap().phase
}

#[test]
fn completions_pause_until_the_candidate_has_compared_the_last_summary() {
    let mut model = start_candidate();
    for _ in 0..10 {
        // Each step completes an epoch before the leader gets this report.
        let first_epoch = model.complete_epoch.unwrap() + 1;
        model.candidate_report.retired_epoch = Some(first_epoch + 1);
        model.candidate_report.first_uncompared_epoch = Some(first_epoch);
        model.run_step();
        if model.view.get_pending_rollout().is_none() {
            return assert_eq!(get_phase(&model), RolloutPhase::Active { first_epoch });
        }
    }
    panic!("the candidate has not taken over");
}

#[test]
fn candidate_that_stops_comparing_commits_no_checkpoint_and_delays_few_epochs() {
    let mut model = start_candidate();
    let (epoch, checkpoint_epoch) = (model.complete_epoch.unwrap(), model.view.checkpoint_epoch());
    model.candidate_report.retired_epoch = Some(epoch + 2000);
    model.candidate_report.first_uncompared_epoch = Some(epoch);
    model.candidate_checkpoint_epochs.push(epoch);
    model.run_for_seconds(150);
    assert_eq!(get_phase(&model), RolloutPhase::CatchingUp);
    assert_eq!(
        model.view.project_other().unwrap().checkpoint_epoch(),
        checkpoint_epoch
    );
    assert!(model.complete_epoch > Some(epoch + 1100));
}

#[test]
fn candidate_must_finish_the_epoch_in_which_the_active_job_has_failed() {
    let mut model = start_candidate();
    let first_epoch = model.complete_epoch.unwrap() + 1;
    model.has_job_failed = true;
    model.candidate_report.retired_epoch = model.complete_epoch;
    model.candidate_report.first_uncompared_epoch = Some(first_epoch);
    model.run_for_seconds(10);
    assert_eq!(get_phase(&model), RolloutPhase::CatchingUp);

    model.candidate_report.retired_epoch = Some(first_epoch);
    model.run_step();
    assert_eq!(get_phase(&model), RolloutPhase::Active { first_epoch });
}

/// Runs `model` for `seconds`, in which the candidate finishes and compares every epoch.
fn run_current_candidate(model: &mut Model, seconds: u64) {
    let epoch = model.complete_epoch.map(|it| it + 100 * seconds);
    model.candidate_report.retired_epoch = epoch;
    model.candidate_report.first_uncompared_epoch = epoch;
    model.run_for_seconds(seconds);
}

/// Returns a cluster whose candidate has a checkpoint, and waits for `cause` in its next epoch.
fn start_stalled_candidate(cause: WaitCause) -> Model {
    let mut model = start_candidate();
    model.candidate_report.retired_epoch = model.complete_epoch;
    model.candidate_report.lag = 100;
    model.candidate_report.wait = Some(WorkerWait {
        epoch: model.complete_epoch.unwrap() + 1,
        iteration: None,
        operator: None,
        explanation: None,
        has_unsaved_checkpoints: false,
        cause,
        duration: Duration::from_secs(1),
    });
    model
}

#[track_caller]
fn assert_aborted(model: &Model, expected_text: &str) {
    let phase = get_phase(model);
    assert!(
        matches!(&phase, RolloutPhase::Aborted(reason) if reason.to_string().contains(expected_text)),
        "expected an abort, got {phase:?}"
    );
}

#[test]
fn candidate_that_finishes_no_epoch_is_aborted_after_the_timeout() {
    let mut model = start_stalled_candidate(WaitCause::Computation);
    model.run_for_seconds(590);
    assert_eq!(get_phase(&model), RolloutPhase::CatchingUp);
    model.run_for_seconds(20);
    assert_aborted(&model, "has not finished epoch");
}

#[test]
fn candidate_that_waits_for_its_input_is_not_aborted() {
    let mut model = start_stalled_candidate(WaitCause::Input);
    model.run_for_seconds(700);
    assert_eq!(get_phase(&model), RolloutPhase::CatchingUp);
}

#[test]
fn candidate_that_gets_no_checkpoint_is_aborted_after_the_timeout() {
    let mut model = start_candidate();
    model.candidate_checkpoint_epochs.clear();
    run_current_candidate(&mut model, 590);
    assert_eq!(get_phase(&model), RolloutPhase::CatchingUp);
    run_current_candidate(&mut model, 20);
    assert_aborted(&model, "has committed no checkpoint");
}

#[test]
fn candidate_that_cannot_save_its_checkpoints_is_aborted() {
    let mut model = start_stalled_candidate(WaitCause::Input);
    model.candidate_checkpoint_epochs.clear();
    model
        .candidate_report
        .wait
        .as_mut()
        .unwrap()
        .has_unsaved_checkpoints = true;
    model.run_for_seconds(610);
    assert_aborted(&model, "has committed no checkpoint");
}

#[test]
fn candidate_that_hangs_in_its_load_is_aborted() {
    let mut model = start_stalled_candidate(WaitCause::Computation);
    model.candidate_report.retired_epoch = None;
    model.run_for_seconds(1300);
    assert_aborted(&model, "catch_up_timeout");
}

#[test]
fn load_that_makes_progress_may_outlast_the_timeout() {
    let mut model = start_stalled_candidate(WaitCause::Computation);
    model.candidate_report.retired_epoch = None;
    for _ in 0..3 {
        model.candidate_report.step_count += 1;
        model.run_for_seconds(590);
    }
    assert_eq!(get_phase(&model), RolloutPhase::CatchingUp);
}

#[test]
fn candidate_that_hangs_in_the_first_incomplete_epoch_is_aborted() {
    let mut model = start_candidate();
    model.has_job_failed = true;
    model.candidate_report.retired_epoch = model.complete_epoch;
    model.run_for_seconds(610);
    assert_aborted(&model, "has made no progress");
}

#[test]
fn candidate_that_hangs_in_its_restore_is_aborted() {
    let mut model = start_candidate();
    model.candidate_report.is_restoring = true;
    model.run_for_seconds(590);
    assert_eq!(get_phase(&model), RolloutPhase::CatchingUp);
    model.run_for_seconds(20);
    assert_aborted(&model, "has not started or restored");
}

#[test]
fn short_timeout_is_extended_after_the_restart_of_a_node() {
    for (has_restart, expected_seconds) in [(false, 8), (true, 30)] {
        let settings = Settings {
            catch_up_timeout: Duration::from_secs(8),
            ..Settings::default()
        };
        let mut model = Model::new(3, 0, 3, settings);
        model.run_for_seconds(7);
        let mut model = add_candidate(model);
        model.candidate_checkpoint_epochs.clear();
        run_current_candidate(&mut model, 1);
        model
            .incarnations
            .extend(has_restart.then_some((NodeId(2), 7)));
        run_current_candidate(&mut model, expected_seconds - 2);
        assert_eq!(get_phase(&model), RolloutPhase::CatchingUp);
        run_current_candidate(&mut model, 2);
        assert_aborted(&model, "has committed no checkpoint");
    }
}

/// Returns two nodes, one of which has entered `state` after a request for two copies.
fn request_two_copies(state: NodeState) -> Model {
    let mut model = add_candidate_with_copies(Model::start(2, 0, 2), 2);
    model.view.nodes.get_mut(&NodeId(1)).unwrap().state = state;
    model
}

#[test]
fn candidate_is_placed_on_a_slow_node_if_the_others_do_not_suffice() {
    let mut model = request_two_copies(NodeState::Slow);
    model.run_for_seconds(1);
    assert_eq!(get_phase(&model), RolloutPhase::CatchingUp);
}

#[test]
fn deployment_without_enough_nodes_for_its_copies_is_aborted() {
    let mut model = request_two_copies(NodeState::Draining);
    model.run_for_seconds(610);
    assert_aborted(&model, "fewer nodes than its copy_count");
}

/// Sets the memory of each node, whose limit is 1,000 MiB.
fn set_resident_mebibytes(model: &mut Model, mebibytes: u64) {
    model.resident_bytes = (0..3).map(|it| (NodeId(it), mebibytes << 20)).collect();
}

/// Returns a cluster whose nodes use `active_mebibytes`, and `total_mebibytes` with the candidate.
fn start_large_candidate(active_mebibytes: u64, total_mebibytes: u64) -> Model {
    let mut model = Model::start(3, 0, 3);
    set_resident_mebibytes(&mut model, active_mebibytes);
    model.run_for_seconds(1);
    let mut model = add_candidate(model);
    model.run_for_seconds(1);
    set_resident_mebibytes(&mut model, total_mebibytes);
    model
}

#[test]
fn candidate_that_would_use_the_failover_reserve_is_aborted() {
    let mut model = start_large_candidate(150, 650);
    run_current_candidate(&mut model, 40);
    assert_aborted(&model, "reserve_failover_memory");
}

#[test]
fn candidate_takes_over_after_a_peak_or_if_the_reserve_was_already_in_use() {
    for (active_mebibytes, final_mebibytes) in [(150, 450), (440, 700)] {
        let mut model = start_large_candidate(active_mebibytes, 700);
        run_current_candidate(&mut model, 10);
        set_resident_mebibytes(&mut model, final_mebibytes);
        run_current_candidate(&mut model, 1);
        assert!(matches!(get_phase(&model), RolloutPhase::Active { .. }));
    }
}

#[test]
fn new_leader_aborts_a_candidate_that_would_use_the_failover_reserve() {
    let mut model = start_large_candidate(150, 650);
    model.elect_leader(NodeId(1), true);
    (model.candidate_checkpoint_epochs).extend(model.complete_epoch.map(|it| it + 50));
    run_current_candidate(&mut model, 40);
    assert_aborted(&model, "reserve_failover_memory");
}

#[test]
fn new_leader_waits_for_the_memory_report_of_every_host() {
    let mut model = add_candidate(Model::start(3, 1, 3));
    model.run_for_seconds(1);
    let workers = model.view.project_other().unwrap().workers;
    model.silent_node = (0..4)
        .map(NodeId)
        .find(|&node| !workers.iter().any(|it| it.is_hosted_on(node)));
    let rollout = model.view.get_rollout_mut();
    for placement in &mut rollout.other.as_mut().unwrap().workers {
        placement.checkpoint_holders = workers.iter().map(|it| it.primary).collect();
    }
    model.elect_leader(NodeId(1), true);
    run_current_candidate(&mut model, 1);
    assert_eq!(get_phase(&model), RolloutPhase::CatchingUp);
    model.silent_node = None;
    run_current_candidate(&mut model, 1);
    assert!(matches!(get_phase(&model), RolloutPhase::Active { .. }));
}

#[test]
fn node_is_not_drained_while_it_has_a_worker_of_the_candidate() {
    let mut model = add_candidate(Model::start(3, 3, 3));
    let is_candidate_on = |model: &Model, node| {
        let workers = &model.view.get_other_computation().unwrap().workers;
        workers.iter().any(|worker| worker.is_stored_on(node))
    };
    model.run_until(|model| model.view.get_other_computation().is_some());
    let node = model.view.get_other_computation().unwrap().workers[0].primary;
    assert_eq!(model.view.hosted_workers(node).count(), 0);
    model.administer(AdminCommand::Drain(node)).unwrap();
    for _ in 0..100 {
        let is_drained = model.get_status().nodes[node.0 as usize].is_drained;
        assert!(!(is_drained && is_candidate_on(&model, node)));
        model.run_step();
    }
}

#[test]
fn candidate_is_aborted_once_three_nodes_have_failed_under_one_worker() {
    let mut model = add_candidate(Model::start(3, 9, 3));
    for _ in 0..3 {
        model.run_for_seconds(10);
        assert_eq!(get_phase(&model), RolloutPhase::CatchingUp);
        let candidate = model.view.project_other().unwrap();
        model.stopped_nodes.insert(candidate.workers[1].primary);
    }
    model.run_for_seconds(10);
    assert_aborted(&model, "3 nodes have failed under its worker 1");
}
