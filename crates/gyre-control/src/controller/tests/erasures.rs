//! The schedule of automatic erasures, and the limits of their deployments.

use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::Grid;
use gyre_protocol::control::{
    AbortCause, AdminCommand, ClusterSettings, ControlError, DeletionEpochs, DeploymentRequest,
    ErasureCommand, InputSnapshot, RequiredHistory, Rollout, RolloutPhase,
};
use gyre_protocol::{Epoch, NodeId};

use super::model::Model;
use crate::pruner::{ErasureStep, plan_erasure};

const WINDOW_EPOCHS: Epoch = 3;
const INTERVAL_MS: u64 = 1000;
const DELETION_EPOCH: Epoch = 5;

/// The lowest `oldest_epoch` that allows the erasure of [`DELETION_EPOCH`].
const DUE_EPOCH: Epoch = DELETION_EPOCH + WINDOW_EPOCHS + 128;

fn plan_step(model: &Model, time: u64) -> ErasureStep {
    let interval = Duration::from_millis(INTERVAL_MS);
    plan_erasure(&model.view, WINDOW_EPOCHS, time, interval)
}

fn administer(model: &mut Model, command: ErasureCommand) -> Result<(), ControlError> {
    model.administer(AdminCommand::Erasure(command)).map(drop)
}

#[track_caller]
fn commit_step(model: &mut Model, time: u64) {
    match plan_step(model, time) {
        ErasureStep::Administer(command) => administer(model, command).unwrap(),
        step => panic!("expected a command, got {step:?}"),
    }
}

fn create_deletion_record(epoch: Epoch) -> ErasureCommand {
    ErasureCommand::RecordDeletions {
        epochs: Some(DeletionEpochs::new(epoch)),
        next_epoch: epoch + 1,
    }
}

fn create_request(number: u64) -> DeploymentRequest {
    DeploymentRequest {
        number,
        layout: Grid::for_worker_count(3).into(),
        copy_count: 1,
        node_count: 3,
        job: None,
        window_epochs: WINDOW_EPOCHS,
        can_coalesce: false,
    }
}

fn deploy_automatically(model: &mut Model, number: u64) -> Result<(), ControlError> {
    administer(model, ErasureCommand::Deploy(create_request(number)))
}

fn commit_snapshot(model: &mut Model, first_stored_epoch: Epoch) {
    let snapshot = InputSnapshot {
        next_epoch: first_stored_epoch + 1 - WINDOW_EPOCHS,
        ..InputSnapshot::default()
    };
    model.view.commit_snapshot(snapshot).unwrap();
}

fn set_setting(model: &mut Model, key: &str, value: &str) {
    let settings = model.view.settings.get_or_insert_default();
    (Arc::make_mut(settings).values).insert(key.to_owned(), value.to_owned());
}

/// Returns a cluster whose first attempt is about to deploy, after checking the earlier steps.
fn start_attempt(spare_count: u32) -> Model {
    let mut model = Model::start(3, spare_count, 3);
    model.run_for_seconds(20);
    model.view.oldest_epoch = DUE_EPOCH;
    assert_eq!(plan_step(&model, 0), ErasureStep::Idle);
    model.view.oldest_epoch = DUE_EPOCH - 1;
    let command = create_deletion_record(DELETION_EPOCH);
    administer(&mut model, command).unwrap();
    assert_eq!(plan_step(&model, 0), ErasureStep::Idle);
    model.view.oldest_epoch = DUE_EPOCH;
    commit_step(&mut model, 0);
    assert_eq!(plan_step(&model, INTERVAL_MS - 1), ErasureStep::Idle);
    commit_step(&mut model, INTERVAL_MS);
    let step = plan_step(&model, INTERVAL_MS);
    assert_eq!(step, ErasureStep::ForceSnapshot(DUE_EPOCH));
    commit_snapshot(&mut model, DUE_EPOCH);
    assert_eq!(plan_step(&model, INTERVAL_MS), ErasureStep::Deploy);
    model
}

fn get_rollout(model: &Model) -> &Rollout {
    model.view.deployments.rollout.as_ref().unwrap()
}

fn set_resident_mib(model: &mut Model, resident_mib: u64) {
    (model.resident_bytes).extend((0..3).map(|index| (NodeId(index), resident_mib << 20)));
}

#[test]
fn deployment_needs_free_memory_and_disk_space_on_live_members() {
    let deploy_after = |spare_count, change: fn(&mut Model)| {
        let mut model = start_attempt(spare_count);
        change(&mut model);
        model.run_for_seconds(3);
        let result = deploy_automatically(&mut model, 1).map_err(|error| error.to_string());
        assert_eq!(model.view.deployments.rollout.is_some(), result.is_ok());
        result
    };
    deploy_after(0, |model| set_resident_mib(model, 230)).unwrap();
    deploy_after(3, |model| set_resident_mib(model, 390)).unwrap();
    for (result, expected_text) in [
        (
            deploy_after(0, |model| set_resident_mib(model, 250)),
            "MiB of memory on node 0",
        ),
        (
            deploy_after(2, |model| set_resident_mib(model, 250)),
            "MiB of memory on node 0",
        ),
        (
            deploy_after(3, |model| set_resident_mib(model, 410)),
            "MiB of memory on node 3",
        ),
        (
            deploy_after(1, |model| _ = model.stopped_nodes.insert(NodeId(3))),
            "node 3 is down",
        ),
        (
            deploy_after(0, |model| {
                set_resident_mib(model, 100);
                model.short_disk_nodes.insert(NodeId(1));
            }),
            "on the disk of node 1",
        ),
    ] {
        let error = result.unwrap_err();
        assert!(error.contains(expected_text), "{error}");
    }
}

#[test]
fn deployment_is_aborted_before_it_hinders_the_active_workers() {
    let find_abort_reason = |is_placed, change: fn(&mut Model)| {
        let mut model = start_attempt(0);
        model.view.settings = Some(Arc::default());
        set_setting(&mut model, ClusterSettings::EPOCH_INTERVAL, "100");
        deploy_automatically(&mut model, 1).unwrap();
        model.candidate_report.is_restoring = true;
        match is_placed {
            true => model.run_for_seconds(1),
            false => {
                model.view.get_rollout_mut().phase = RolloutPhase::Snapshotting {
                    next_epoch: DUE_EPOCH,
                }
            }
        }
        assert_eq!(get_rollout(&model).other.is_some(), is_placed);
        change(&mut model);
        model.run_for_seconds(3);
        model.view.start_candidate(None);
        model.run_for_seconds(1);
        match &get_rollout(&model).phase {
            RolloutPhase::Aborted(reason) if reason.cause == AbortCause::Preempted => {
                reason.to_string()
            }
            phase => format!("{phase:?}"),
        }
    };
    for (reason, expected_text) in [
        (find_abort_reason(true, |_| {}), "CatchingUp"),
        (
            find_abort_reason(false, |model| set_resident_mib(model, 250)),
            "MiB of memory",
        ),
        (
            find_abort_reason(true, |model| model.pending_event_count = 3 << 20),
            "half of max_pending_bytes",
        ),
        (
            find_abort_reason(true, |model| _ = model.stopped_nodes.insert(NodeId(2))),
            "node 2 is down",
        ),
        (
            find_abort_reason(true, |model| _ = model.short_disk_nodes.insert(NodeId(1))),
            "disk of node 1",
        ),
    ] {
        assert!(
            reason.contains(expected_text),
            "expected {expected_text:?}, got {reason:?}"
        );
    }
}

#[test]
fn operators_deployment_replaces_the_automatic_one_and_is_never_replaced() {
    // An operator who has not seen the automatic deployment uses its number.
    for number in [1, 2] {
        let command = AdminCommand::Deploy(create_request(number), RequiredHistory::None);
        let mut model = start_attempt(0);
        deploy_automatically(&mut model, 1).unwrap();
        model.run_for_seconds(1);
        model.administer(command).unwrap();
        let rollout = get_rollout(&model).clone();
        assert!(rollout.is_pending() && !rollout.is_automatic && rollout.other.is_none());
        assert_eq!(rollout.request.number, number);
        assert_eq!(plan_step(&model, 0), ErasureStep::AwaitDeployment(number));
        deploy_automatically(&mut model, 1).unwrap();
        assert_eq!(*get_rollout(&model), rollout);
    }
    let mut model = start_attempt(0);
    let command = AdminCommand::Deploy(create_request(1), RequiredHistory::None);
    model.administer(command).unwrap();
    for number in [1, 2] {
        deploy_automatically(&mut model, number).unwrap_err();
    }
}

#[test]
fn aborted_deployment_is_repeated_once_per_interval_and_five_times_in_all() {
    let mut model = start_attempt(0);
    for number in 1..=5 {
        assert_eq!(plan_step(&model, number * INTERVAL_MS), ErasureStep::Deploy);
        deploy_automatically(&mut model, number).unwrap();
        model
            .administer(AdminCommand::CancelDeployment(number))
            .unwrap();
        let step = plan_step(&model, (number + 1) * INTERVAL_MS - 1);
        assert!(
            matches!(&step, ErasureStep::Blocked(reason) if reason.contains("canceled")),
            "{step:?}"
        );
        if number < 5 {
            commit_step(&mut model, (number + 1) * INTERVAL_MS);
        }
    }
    let step = plan_step(&model, u64::MAX);
    assert!(
        matches!(&step, ErasureStep::Blocked(reason) if reason.contains("prune --erase")),
        "{step:?}"
    );
}

#[test]
fn erasure_waits_only_for_the_snapshots_that_preceded_it() {
    let mut model = start_attempt(0);
    let record_erasure = |model: &mut Model, part_epoch| {
        let first_log_epoch = model.view.get_first_log_epoch();
        let command = ErasureCommand::RecordErasure {
            first_log_epoch,
            before_epoch: first_log_epoch - 128,
            part_epoch: Some(part_epoch),
        };
        administer(model, command).unwrap();
    };
    record_erasure(&mut model, 200);
    record_erasure(&mut model, 250);
    let step = plan_step(&model, 0);
    assert!(
        matches!(&step, ErasureStep::Blocked(reason) if reason.ends_with("before 203")),
        "{step:?}"
    );
    set_setting(&mut model, ClusterSettings::MAX_AGE, "1h");
    assert_eq!(plan_step(&model, 0), ErasureStep::Idle);
    model.view.pins.insert(202);
    assert_eq!(plan_step(&model, 0), step);

    (model.view.oldest_epoch, model.view.pins) = (210, [].into());
    assert_eq!(plan_step(&model, 0), ErasureStep::ForceSnapshot(203));
    commit_snapshot(&mut model, 210);
    assert_eq!(plan_step(&model, 0), ErasureStep::EraseFiles(203));
    record_erasure(&mut model, 300);
    assert_eq!(model.view.deployments.erasure, None);

    // A former pruner's command arrives late.
    let command = create_deletion_record(DELETION_EPOCH);
    administer(&mut model, command).unwrap();
    assert_eq!(model.view.deployments.erasure, None);
}

#[test]
fn later_deletion_stays_pending_after_an_erasure() {
    let mut model = start_attempt(0);
    let command = create_deletion_record(DUE_EPOCH);
    administer(&mut model, command).unwrap();
    let command = ErasureCommand::RecordErasure {
        first_log_epoch: model.view.get_first_log_epoch(),
        before_epoch: DELETION_EPOCH + 1,
        part_epoch: None,
    };
    administer(&mut model, command).unwrap();
    assert_eq!(plan_step(&model, 0), ErasureStep::Idle);
    model.view.oldest_epoch = 2 * DUE_EPOCH;
    assert_eq!(
        plan_step(&model, 7),
        ErasureStep::Administer(ErasureCommand::StartTimer(7))
    );
}

#[test]
fn unscanned_pruned_input_counts_as_unerased() {
    let mut model = Model::start(3, 0, 3);
    assert_eq!(model.view.get_first_unerased_epoch(10), Some(0));
    let (epochs, next_epoch) = (None, 4);
    administer(
        &mut model,
        ErasureCommand::RecordDeletions { epochs, next_epoch },
    )
    .unwrap();
    assert_eq!(model.view.get_first_unerased_epoch(4), None);
    assert_eq!(model.view.get_first_unerased_epoch(10), Some(4));
    administer(&mut model, create_deletion_record(DELETION_EPOCH)).unwrap();
    assert_eq!(model.view.get_first_unerased_epoch(6), Some(DELETION_EPOCH));
}
