//! The conditions under which a candidate takes over.

use gyre_dataflow::Grid;
use gyre_service::Epoch;
use gyre_service::control::{AdminCommand, DeploymentRequest, RequiredHistory, RolloutPhase};

use super::model::Model;

/// Returns a cluster with a candidate that has stored the active deployment's checkpoint epoch.
fn start_candidate() -> Model {
    let mut model = Model::start(3, 0, 3);
    let request = DeploymentRequest {
        number: 1,
        layout: Grid::for_worker_count(3).into(),
        copy_count: 1,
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
