//! The schedule of automatic erasures.

use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::Epoch;
use gyre_protocol::control::{
    AdminCommand, ClusterSettings, ControlError, DeletionEpochs, ErasureCommand, InputSnapshot,
};

use super::model::Model;
use crate::pruner::{ErasureStep, plan_erasure};

const WINDOW_EPOCHS: Epoch = 3;
const INTERVAL_MS: u64 = 1000;
const DELETION_EPOCH: Epoch = 5;

/// The lowest `oldest_epoch` that allows the erasure of [`DELETION_EPOCH`].
const DUE_EPOCH: Epoch = DELETION_EPOCH + WINDOW_EPOCHS + 128;

fn plan_step(model: &Model, time: u64) -> ErasureStep {
    let interval = Duration::from_millis(INTERVAL_MS);
    plan_erasure(&model.view, WINDOW_EPOCHS, time, interval, false)
}

fn plan_step_after_block(model: &Model, time: u64) -> ErasureStep {
    let interval = Duration::from_millis(INTERVAL_MS);
    plan_erasure(&model.view, WINDOW_EPOCHS, time, interval, true)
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

/// Returns a cluster whose first attempt is about to erase the files, after checking the earlier steps.
fn start_attempt() -> Model {
    let mut model = Model::start(3, 0, 3);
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
    assert_eq!(
        plan_step(&model, INTERVAL_MS),
        ErasureStep::EraseFiles(DUE_EPOCH)
    );
    model
}

/// Starts the attempt that follows a blocked step, no earlier than `time`.
#[track_caller]
fn start_attempt_after_block(model: &mut Model, time: u64) {
    let step = plan_step_after_block(model, time - 1);
    assert_eq!(step, plan_step(model, time));
    let ErasureStep::Administer(command) = plan_step_after_block(model, time) else {
        panic!("no attempt follows {step:?}");
    };
    administer(model, command).unwrap();
}

#[test]
fn blocked_attempt_is_replaced_by_one_for_the_later_epochs() {
    let mut model = start_attempt();
    let step = plan_step_after_block(&model, 2 * INTERVAL_MS);
    assert_eq!(step, ErasureStep::EraseFiles(DUE_EPOCH));
    model.view.oldest_epoch = 400;
    administer(&mut model, create_deletion_record(300)).unwrap();
    start_attempt_after_block(&mut model, 2 * INTERVAL_MS);
    assert_eq!(plan_step(&model, 0), ErasureStep::ForceSnapshot(400));
}

#[test]
fn retained_snapshot_does_not_stop_the_attempts_for_later_deletions() {
    let mut model = start_attempt();
    record_erasure(&mut model, 1000);
    administer(&mut model, create_deletion_record(200)).unwrap();
    administer(&mut model, ErasureCommand::StartTimer(0)).unwrap();
    model.view.oldest_epoch = 400;
    start_attempt_after_block(&mut model, INTERVAL_MS);
    commit_snapshot(&mut model, 400);
    assert_eq!(plan_step(&model, 0), ErasureStep::EraseFiles(400));
    record_erasure(&mut model, 1000);
    assert!(matches!(plan_step(&model, 0), ErasureStep::Blocked(_)));
    assert_eq!(
        model.view.get_unerased_epochs().unwrap().first,
        DELETION_EPOCH
    );
}

fn record_erasure(model: &mut Model, part_epoch: Epoch) {
    let first_log_epoch = model.view.get_first_log_epoch();
    let command = ErasureCommand::RecordErasure {
        first_log_epoch,
        before_epoch: first_log_epoch - 128,
        part_epoch: Some(part_epoch),
    };
    administer(model, command).unwrap();
}

#[test]
fn erasure_waits_only_for_the_snapshots_that_preceded_it() {
    let mut model = start_attempt();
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
    let mut model = start_attempt();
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

#[test]
fn attempt_forces_no_snapshot_if_the_committed_one_follows_the_deletion() {
    let mut model = start_attempt();
    model.view.oldest_epoch = 400;
    start_attempt_after_block(&mut model, 2 * INTERVAL_MS);
    assert_eq!(plan_step(&model, 0), ErasureStep::EraseFiles(400));
    // Any snapshot that follows this deletion by 128 epochs suffices.
    administer(&mut model, create_deletion_record(200)).unwrap();
    let step = ErasureStep::ForceSnapshot(200 + WINDOW_EPOCHS + 128);
    assert_eq!(plan_step(&model, 0), step);
}
