use gyre_protocol::DiskForecast;
use gyre_protocol::control::{
    ClusterSettings, CommittedCheckpoint, RebuildError, RebuildGoal, RebuildStage,
    build_initial_view,
};
use gyre_protocol::testing::build_cluster;

use super::decision::{Decision, SnapshotChoice, compute_required_bytes};
use super::progress::find_last_obsolete_rebuild;
use super::*;
use crate::controller::tests::model::Model;

#[test]
fn attempt_reuses_neither_a_failure_nor_a_snapshot_of_another_job_version() {
    let goal = RebuildGoal::WriteSnapshot {
        next_epoch: 5,
        is_for_rollout: false,
    };
    let create_snapshot = |id| InputSnapshot {
        id,
        ..InputSnapshot::default()
    };
    for (stage, is_reused) in [
        (RebuildStage::Running, true),
        (RebuildStage::Finished(create_snapshot(1 << 16)), true),
        (RebuildStage::Finished(create_snapshot(7)), false),
        (
            RebuildStage::Failed(RebuildError::Interrupted(String::new())),
            true,
        ),
        (
            RebuildStage::Failed(RebuildError::Permanent(String::new())),
            false,
        ),
        (
            RebuildStage::Failed(RebuildError::InsufficientMemory(String::new())),
            false,
        ),
    ] {
        let mut view = ClusterView::default();
        view.request_rebuild(goal, 0, Some(5)).unwrap();
        Arc::make_mut(view.rebuilds.values_mut().next().unwrap()).stage = stage.clone();
        let rebuild = view.find_rebuild(goal, find_last_obsolete_rebuild(&view));
        assert_eq!(rebuild.is_some(), is_reused, "{stage:?}");
    }
}

#[test]
fn error_delays_the_next_attempt() {
    let view = Arc::new(build_initial_view(&build_cluster(3, 0, 1)));
    let node = find_pruner(&view).unwrap();
    for (error, delay) in [
        (PruneError::Transient(String::new()), ATTEMPT_INTERVAL),
        (PruneError::Persistent(String::new()), FAILED_SNAPSHOT_DELAY),
    ] {
        let starts_attempt = |pruner: &mut Pruner, time| {
            let action = pruner.poll_action(Instant::from_origin(time), node, &view, None);
            matches!(action, PruneAction::FindWindow(..))
        };
        let mut pruner = Pruner::default();
        assert!(starts_attempt(&mut pruner, Duration::ZERO));
        pruner.handle_reply(Instant::ZERO, Err(error));
        assert!(!starts_attempt(
            &mut pruner,
            delay - Duration::from_millis(1)
        ));
        assert!(starts_attempt(&mut pruner, delay));
    }
}

#[test]
fn long_max_age_makes_snapshots_rare() {
    let mut view = ClusterView {
        input_snapshot: Some(InputSnapshot {
            next_epoch: 100,
            byte_count: 1000,
            ..InputSnapshot::default()
        }),
        ..ClusterView::default()
    };
    assert_eq!(compute_required_bytes(&view, 200, Some(10_200)), 500);
    view.settings = Some(Arc::new(ClusterSettings {
        values: [(ClusterSettings::MAX_AGE.to_owned(), "1000s".to_owned())].into(),
        ..ClusterSettings::default()
    }));
    // The retained epochs would hold 100 snapshots, or 10, if each replaced that many epochs.
    assert_eq!(compute_required_bytes(&view, 200, Some(10_200)), 100_000);
    assert_eq!(compute_required_bytes(&view, 1100, Some(11_100)), 10_000);
    // An operator has pruned nearly everything.
    assert_eq!(compute_required_bytes(&view, 11_000, Some(11_100)), 500);
}

/// The input of one epoch of the full load, and the size of its snapshot.
const EPOCH_BYTES: u64 = 2_800_000;
const SNAPSHOT_BYTES: u64 = 14_000_000_000;

/// Returns the first `next_epoch` for which a snapshot starts at the full load, with a `max_age` of two
/// minutes. The current one ends at epoch 10,000, and its parts are in `part_epochs`. `obsolete_bytes` of
/// parts have expired, and every disk has `usable_bytes` for a whole copy of the log.
fn find_start_epoch(part_epochs: [Epoch; 2], obsolete_bytes: u64, usable_bytes: u64) -> Epoch {
    find_forced_start_epoch(part_epochs, obsolete_bytes, usable_bytes, 0)
}

/// Like [`find_start_epoch`], after a snapshot has been forced for `forced_epoch`.
fn find_forced_start_epoch(
    part_epochs: [Epoch; 2],
    obsolete_bytes: u64,
    usable_bytes: u64,
    forced_epoch: Epoch,
) -> Epoch {
    let [first_part_epoch, last_part_epoch] = part_epochs;
    let mut view = build_initial_view(&build_cluster(3, 0, 1));
    view.settings = Some(Arc::new(ClusterSettings {
        values: [
            (ClusterSettings::MAX_AGE.to_owned(), "2m".to_owned()),
            (ClusterSettings::EPOCH_INTERVAL.to_owned(), "100".to_owned()),
        ]
        .into(),
        ..ClusterSettings::default()
    }));
    view.input_snapshot = Some(InputSnapshot {
        next_epoch: 10_000,
        first_part_epoch,
        last_part_epoch,
        byte_count: SNAPSHOT_BYTES,
        ..InputSnapshot::default()
    });
    view.committed_checkpoint = Some(CommittedCheckpoint {
        epoch: 100_000,
        holders: vec![vec![NodeId(0)]],
    });
    let node = NodeStatus {
        disk: Some(DiskForecast {
            usable_bytes,
            remaining_seconds: None,
        }),
        ..Model::start(3, 0, 1).get_status().nodes.remove(0)
    };
    let starts_snapshot = |&next_epoch: &Epoch| {
        view.oldest_epoch = next_epoch + 2999;
        let (mut decision, mut progress) = (
            Decision::new(Arc::new(view.clone())),
            SnapshotProgress::default(),
        );
        progress.forced_epoch = forced_epoch;
        let part_count = next_epoch.clamp(first_part_epoch, last_part_epoch) - first_part_epoch;
        let size = InputSize {
            event_bytes: (next_epoch - 10_000) * EPOCH_BYTES,
            part_bytes: obsolete_bytes
                + SNAPSHOT_BYTES * part_count / (last_part_epoch - first_part_epoch),
        };
        loop {
            let action = match decision.choose_snapshot(Some(next_epoch + 4200), &mut progress) {
                Ok(choice) => return matches!(choice, SnapshotChoice::New { .. }),
                Err(Stop::End(outcome)) => {
                    let is_waiting = matches!(outcome, Ok(PruneOutcome::Waiting(_)));
                    assert_eq!(is_waiting, forced_epoch > 0, "{outcome:?}");
                    return false;
                }
                Err(Stop::Action(action)) => *action,
            };
            decision.handle_reply(match action {
                PruneAction::FindWindow(_, version) => PruneReply::Window(version, Some(3000)),
                PruneAction::CheckCompatibility(_, version) => {
                    PruneReply::Compatibility(version, true)
                }
                PruneAction::EstimateSnapshot => PruneReply::SnapshotBytes(SNAPSHOT_BYTES / 7 * 8),
                PruneAction::GetStatus => PruneReply::Nodes(vec![node.clone()]),
                PruneAction::CountInput(_) => PruneReply::InputBytes(vec![(size, None)]),
                _ => PruneReply::Done,
            });
        }
    };
    (10_100..20_000).step_by(100).find(starts_snapshot).unwrap()
}

#[test]
fn snapshot_waits_for_the_parts_of_the_last_one_only_if_they_expire_soon() {
    assert_eq!(find_start_epoch([14_750, 15_550], 0, u64::MAX), 15_600);
    assert_eq!(find_start_epoch([18_750, 19_550], 0, u64::MAX), 14_600);
}

#[test]
fn nearly_full_disk_starts_a_snapshot_once_obsolete_parts_make_it_free_space() {
    let part_epochs = [14_750, 15_550];
    assert_eq!(
        find_start_epoch(part_epochs, SNAPSHOT_BYTES, u64::MAX),
        15_600
    );
    assert_eq!(
        find_start_epoch(part_epochs, SNAPSHOT_BYTES, 5_000_000_000),
        11_500
    );
    assert_eq!(find_start_epoch(part_epochs, 0, 5_000_000_000), 15_600);
}

#[test]
fn forced_snapshot_waits_for_the_regular_one_unless_an_extra_one_fits() {
    let find_epoch = |part_epochs, snapshot_count: u64| {
        find_forced_start_epoch(part_epochs, 0, snapshot_count * SNAPSHOT_BYTES, 13_099)
    };
    assert_eq!(find_epoch([14_750, 15_550], 2), 15_600);
    assert_eq!(find_epoch([14_750, 15_550], 5), 10_100);
    // This one deletes the parts of the current snapshot, so it is not an extra one.
    assert_eq!(find_epoch([10_010, 10_050], 1), 10_100);
}
