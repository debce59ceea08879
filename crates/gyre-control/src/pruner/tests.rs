use gyre_protocol::control::{
    ClusterSettings, RebuildError, RebuildGoal, RebuildStage, build_initial_view,
};
use gyre_protocol::testing::build_cluster;

use super::decision::compute_required_bytes;
use super::progress::find_last_obsolete_rebuild;
use super::*;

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
