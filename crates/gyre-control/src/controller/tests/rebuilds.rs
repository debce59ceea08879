use std::time::Duration;

use gyre_service::control::{
    AdminCommand, RebuildAttempt, RebuildError, RebuildGoal, RebuildReport, RebuildStage,
};
use gyre_service::{Epoch, NodeId};

use super::model::Model;

fn create_goal(epoch: Epoch) -> RebuildGoal {
    RebuildGoal::Replica {
        first_epoch: epoch,
        last_epoch: epoch,
    }
}

fn request_replica(model: &mut Model, epoch: Epoch) {
    let (goal, after_number) = (create_goal(epoch), 0);
    (model.administer(AdminCommand::Rebuild { goal, after_number })).unwrap();
}

fn get_stage(model: &Model, epoch: Epoch) -> Option<&RebuildStage> {
    (model.view.find_rebuild(create_goal(epoch), 0)).map(|it| &it.stage)
}

/// Waits for an attempt at `epoch`, and until the controller has acted on its `report`.
fn end_attempt(model: &mut Model, epoch: Epoch, report: RebuildReport) -> RebuildAttempt {
    let is_running = |model: &Model| get_stage(model, epoch) == Some(&RebuildStage::Running);
    model.run_until(is_running);
    let rebuild = model.view.find_rebuild(create_goal(epoch), 0).unwrap();
    let attempt = rebuild.attempt.clone().unwrap();
    model.rebuild_reports.insert(attempt.generation, report);
    model.run_until(|model| !is_running(model));
    attempt
}

#[test]
fn lack_of_memory_evicts_unpinned_replicas_and_then_uses_all_nodes() {
    let mut model = Model::start(4, 6, 4);
    model.administer(AdminCommand::Pin(1)).unwrap();
    end_attempt(
        &mut model,
        1,
        RebuildReport::Ready(Duration::from_secs(700)),
    );
    (2..=3).for_each(|epoch| request_replica(&mut model, epoch));
    let replica = end_attempt(&mut model, 2, RebuildReport::Ready(Duration::ZERO));
    let error = RebuildError::InsufficientMemory("too large".to_owned());
    let fail_attempt =
        |model: &mut Model| end_attempt(model, 3, RebuildReport::Failed(error.clone()));
    let spares = (4..10).map(NodeId);
    let idle_nodes = Vec::from_iter(spares.filter(|it| !model.view.metadata_replicas.contains(it)));
    assert_eq!(fail_attempt(&mut model).hosts, idle_nodes);

    // A replica that is in use is not evicted at once.
    model.run_for_seconds(30);
    assert_eq!(get_stage(&model, 3), Some(&RebuildStage::Queued));
    let idle_report = RebuildReport::Ready(Duration::from_secs(5));
    (model.rebuild_reports).insert(replica.generation, idle_report);
    assert_eq!(fail_attempt(&mut model).hosts, idle_nodes);
    assert_eq!(fail_attempt(&mut model).hosts.len(), 10);
    let expected = [
        Some(&RebuildStage::Ready),
        None,
        Some(&RebuildStage::Failed(error)),
    ];
    assert_eq!([1, 2, 3].map(|epoch| get_stage(&model, epoch)), expected);
}

#[test]
fn replica_outlasts_its_leader_and_a_pin_is_rebuilt_without_a_failed_host() {
    let mut model = Model::start(4, 6, 4);
    model.administer(AdminCommand::Pin(1)).unwrap();
    let attempt = end_attempt(&mut model, 1, RebuildReport::Ready(Duration::ZERO));
    model.elect_leader(model.view.metadata_replicas[1], true);
    model.run_for_seconds(5);
    assert!(
        model
            .view
            .find_rebuild_attempt(attempt.generation)
            .is_some()
    );

    let host = attempt.hosts[0];
    model.stopped_nodes.insert(host);
    let attempt = end_attempt(&mut model, 1, RebuildReport::Ready(Duration::ZERO));
    assert!(!attempt.hosts.contains(&host), "{attempt:?}");
}

#[test]
fn rebuild_that_keeps_being_interrupted_makes_way_for_the_next() {
    let mut model = Model::start(4, 6, 4);
    (1..=2).for_each(|epoch| request_replica(&mut model, epoch));
    for _ in 0..5 {
        assert_eq!(get_stage(&model, 2), Some(&RebuildStage::Queued));
        let error = RebuildError::Interrupted("no archive".to_owned());
        end_attempt(&mut model, 1, RebuildReport::Failed(error));
    }
    end_attempt(&mut model, 2, RebuildReport::Ready(Duration::ZERO));
    model.run_until(|model| get_stage(model, 1).is_none());
}
