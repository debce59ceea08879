//! The leader checks the history that a deployment needs against the view to which it applies the command.

use std::sync::Arc;

use gyre_dataflow::Grid;
use gyre_protocol::NodeId;
use gyre_protocol::control::{
    AdminCommand, DeploymentRequest, InputSnapshot, NewJob, Rebuild, RebuildGoal, RebuildStage,
    RequiredHistory,
};

use super::model::Model;

/// Returns a cluster whose epoch 100 is complete.
fn start_model() -> Model {
    let mut model = Model::start(3, 0, 3);
    model.complete_epoch = Some(100);
    model
}

fn create_command(required_history: RequiredHistory) -> AdminCommand {
    let request = DeploymentRequest {
        number: 1,
        layout: Grid::for_worker_count(3).into(),
        copy_count: 1,
        node_count: 3,
        job: None,
        window_epochs: 20,
        can_coalesce: false,
    };
    AdminCommand::Deploy(request, required_history)
}

#[test]
fn deployment_that_needs_the_whole_input_is_refused_after_a_snapshot() {
    let mut model = start_model();
    model.administer(AdminCommand::PruneBefore(50)).unwrap();
    let snapshot = InputSnapshot {
        next_epoch: 10,
        ..InputSnapshot::default()
    };
    (model.administer(AdminCommand::CommitSnapshot(snapshot))).unwrap();
    let error = (model.administer(create_command(RequiredHistory::WholeInput))).unwrap_err();
    assert!(error.to_string().contains("nor that order"), "{error}");
    (model.administer(create_command(RequiredHistory::None))).unwrap();
}

#[test]
fn deployment_never_reuses_the_snapshot_of_an_earlier_rollout() {
    let mut model = start_model();
    let goal = RebuildGoal::WriteSnapshot {
        next_epoch: 10,
        is_for_rollout: true,
    };
    let rebuild = Rebuild {
        goal,
        stage: RebuildStage::Finished(InputSnapshot::default()),
        attempt: None,
        interruption_count: 0,
        memory_remedy: None,
        worker_count: None,
    };
    model.view.rebuilds.insert(1, Arc::new(rebuild));
    (model.administer(create_command(RequiredHistory::None))).unwrap();
    assert!(model.view.find_rebuild(goal, 0).is_none());
}

#[test]
fn job_change_discards_a_snapshot_only_if_another_one_fits() {
    for (is_writing, capacity_gibibytes, is_started) in
        [(true, 2, false), (true, 4, true), (false, 2, true)]
    {
        let mut model = start_model();
        model.snapshot_bytes_per_replica = 1 << 30;
        (model.log_capacities).insert(NodeId(1), capacity_gibibytes << 30);
        model.run_for_seconds(2);
        if is_writing {
            let goal = RebuildGoal::WriteSnapshot {
                next_epoch: 10,
                is_for_rollout: false,
            };
            model.view.request_rebuild(goal, 0, Some(100)).unwrap();
        }
        let mut command = create_command(RequiredHistory::None);
        if let AdminCommand::Deploy(request, _) = &mut command {
            request.job = Some(NewJob {
                job_file: String::new(),
                identity: Vec::new(),
                build: None,
                former_window_epochs: None,
                state_reset: None,
            });
        }
        let result = model.administer(command);
        assert_eq!(result.is_ok(), is_started, "{result:?}");
    }
}

#[test]
fn written_snapshot_stays_in_the_view_until_its_parts_are_complete() {
    // A job that stays behind its input may have failed, and then needs a deployment.
    let cases = [(100, 0, false), (10_000, 0, true), (10_000, 4, false)];
    for (last_part_epoch, backlog_epoch_count, is_kept) in cases {
        let mut model = start_model();
        model.backlog_epoch_count = backlog_epoch_count;
        model.administer(AdminCommand::PruneBefore(50)).unwrap();
        let goal = RebuildGoal::WriteSnapshot {
            next_epoch: 10,
            is_for_rollout: false,
        };
        model.view.request_rebuild(goal, 0, Some(100)).unwrap();
        let rebuild = Arc::make_mut(model.view.rebuilds.values_mut().next().unwrap());
        rebuild.stage = RebuildStage::Finished(InputSnapshot {
            next_epoch: 10,
            last_part_epoch,
            ..InputSnapshot::default()
        });
        model.run_for_seconds(70);
        // The pruner needs a moment to request the verification.
        model.complete_epoch = Some(last_part_epoch).max(model.complete_epoch);
        model.run_for_seconds(2);
        assert_eq!(model.view.find_rebuild(goal, 0).is_some(), is_kept);
    }
}
