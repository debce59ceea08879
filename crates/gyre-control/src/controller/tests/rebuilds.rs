use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::Grid;
use gyre_protocol::control::{
    AdminCommand, ClusterSettings, DeploymentRequest, InputSnapshot, MergePace, RebuildAttempt,
    RebuildError, RebuildGoal, RebuildReport, RebuildStage, Rollout, RolloutPhase, SnapshotCheck,
};
use gyre_protocol::testing::build_cluster;
use gyre_protocol::{ClusterConfig, Epoch, NodeId, Settings};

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
    // These are too few spares for dedicated roles.
    let mut model = Model::start(16, 7, 16);
    // The spares have enough of the free memory to be preferred.
    model.resident_bytes = (0..16).map(|id| (NodeId(id), 400 << 20)).collect();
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
    let spares = (16..23).map(NodeId);
    let idle_nodes = Vec::from_iter(spares.filter(|it| !model.view.metadata_replicas.contains(it)));
    assert_eq!(fail_attempt(&mut model).hosts, idle_nodes);

    // A replica that is in use is not evicted at once.
    model.run_for_seconds(30);
    assert_eq!(get_stage(&model, 3), Some(&RebuildStage::Queued));
    let idle_report = RebuildReport::Ready(Duration::from_secs(5));
    (model.rebuild_reports).insert(replica.generation, idle_report);
    assert_eq!(fail_attempt(&mut model).hosts, idle_nodes);
    assert_eq!(fail_attempt(&mut model).hosts.len(), 23);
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

#[test]
fn reader_is_refused_rather_than_placed_on_compute_nodes() {
    let mut model = Model::start(4, 6, 4);
    // The compute nodes have most of the free memory.
    model.resident_bytes = (4..10).map(|id| (NodeId(id), 700 << 20)).collect();
    request_replica(&mut model, 1);
    let error = RebuildError::InsufficientMemory("too large".to_owned());
    let attempt = end_attempt(&mut model, 1, RebuildReport::Failed(error.clone()));
    assert_eq!(attempt.hosts, [7, 8, 9].map(NodeId));
    assert_eq!(get_stage(&model, 1), Some(&RebuildStage::Failed(error)));
}

#[test]
fn running_rebuild_leaves_a_host_that_takes_a_worker_over() {
    let mut model = Model::start(4, 10, 4);
    request_replica(&mut model, 1);
    let list_hosts = |model: &Model| {
        let rebuild = model.view.find_rebuild(create_goal(1), 0).unwrap();
        rebuild.attempt.clone().map_or(Vec::new(), |it| it.hosts)
    };
    model.run_for_seconds(1);
    let mut expected_hosts = list_hosts(&model);
    model.stopped_nodes.insert(NodeId(2));
    model.run_for_seconds(10);
    let index = expected_hosts.binary_search(&model.view.workers[2].primary);
    expected_hosts.remove(index.unwrap());
    assert_eq!(list_hosts(&model), expected_hosts);
}

#[test]
fn rebuild_avoids_a_node_that_has_failed_recently_unless_it_needs_the_memory() {
    let mut model = Model::start(4, 0, 4);
    let node = NodeId(3);
    model.stopped_nodes.insert(node);
    model.run_until(|model| !model.view.is_live(node));
    model.stopped_nodes.clear();
    model.run_until_healed();

    request_replica(&mut model, 1);
    let error = RebuildError::InsufficientMemory("too large".to_owned());
    let attempt = end_attempt(&mut model, 1, RebuildReport::Failed(error));
    assert_eq!(attempt.hosts, [0, 1, 2].map(NodeId));
    let attempt = end_attempt(&mut model, 1, RebuildReport::Ready(Duration::ZERO));
    assert_eq!(attempt.hosts, [0, 1, 2, 3].map(NodeId));
}

#[test]
fn failure_of_a_pin_expires_for_queries_before_it_is_rebuilt_without_one() {
    let mut model = Model::start(3, 0, 3);
    model.administer(AdminCommand::Pin(1)).unwrap();
    let report = RebuildReport::Failed(RebuildError::Permanent("no object".to_owned()));
    end_attempt(&mut model, 1, report.clone());
    model.run_for_seconds(61);
    assert_eq!(get_stage(&model, 1), None);

    request_replica(&mut model, 1);
    end_attempt(&mut model, 1, report);
    model.run_for_seconds(590);
    assert_eq!(get_stage(&model, 1), None);
    model.run_for_seconds(15);
    assert_eq!(get_stage(&model, 1), Some(&RebuildStage::Running));
}

#[test]
fn replica_runs_on_one_of_the_equivalent_builds_unless_it_needs_the_memory() {
    let mut model = Model::start(3, 0, 3);
    let builds = ["new", "old", "new"].map(str::to_owned);
    model.job_builds = (0..).map(NodeId).zip(builds.clone()).collect();
    model.run_for_seconds(1);
    Arc::make_mut(&mut model.view.deployments).binaries = vec![builds.into()];
    request_replica(&mut model, 1);
    let error = RebuildError::InsufficientMemory("too large".to_owned());
    let attempt = end_attempt(&mut model, 1, RebuildReport::Failed(error));
    assert_eq!(attempt.hosts, [0, 2].map(NodeId));
    let attempt = end_attempt(&mut model, 1, RebuildReport::Ready(Duration::ZERO));
    assert_eq!(attempt.hosts, [0, 1, 2].map(NodeId));
}

fn set_epoch_interval(model: &mut Model, milliseconds: u64) {
    let value = (
        ClusterSettings::EPOCH_INTERVAL.to_owned(),
        milliseconds.to_string(),
    );
    model.view.settings = Some(Arc::new(ClusterSettings {
        values: [value].into(),
        ..ClusterSettings::default()
    }));
}

/// Returns a cluster with a failed job and a rollout that waits for a snapshot, and the generation of its writer.
fn start_rollout_snapshot() -> (Model, u64) {
    let mut model = Model::start(3, 0, 3);
    model.has_job_failed = true;
    set_epoch_interval(&mut model, 100);
    Arc::make_mut(&mut model.view.deployments).rollout = Some(Rollout {
        is_automatic: false,
        request: DeploymentRequest {
            number: 1,
            layout: Grid::for_worker_count(3).into(),
            copy_count: 1,
            node_count: 3,
            job: None,
            window_epochs: 1,
            can_coalesce: false,
        },
        phase: RolloutPhase::Snapshotting { next_epoch: 1 },
        first_exact_epoch: 1,
        is_coalescing: false,
        pass_epoch_count: None,
        other: None,
        failed_hosts: [].into(),
    });
    let find_generation =
        |model: &Model| Some(model.view.iterate_rebuild_attempts().next()?.1.generation);
    model.run_until(|model| find_generation(model).is_some());
    let generation = find_generation(&model).unwrap();
    (model, generation)
}

/// Returns a cluster with a failed job and a rollout whose snapshot has a part in the open epoch.
fn write_rollout_snapshot() -> (Model, InputSnapshot) {
    let (mut model, generation) = start_rollout_snapshot();
    let snapshot = InputSnapshot {
        next_epoch: 1,
        last_part_epoch: model.build_report(NodeId(0)).open_epoch.unwrap(),
        part_count: 1,
        ..InputSnapshot::default()
    };
    (model.rebuild_reports).insert(generation, RebuildReport::Written(snapshot));
    model.run_for_seconds(70);
    assert_eq!(
        model.view.find_rollout_seal_epoch(),
        Some(snapshot.last_part_epoch)
    );
    assert_eq!(model.view.get_other_computation(), None);
    (model, snapshot)
}

/// Waits for the candidate, and returns the snapshot from which it starts.
fn wait_for_candidate(model: &mut Model) -> Option<InputSnapshot> {
    model.run_until(|model| model.view.get_other_computation().is_some());
    let candidate = model.view.project_other().unwrap();
    candidate.get_snapshot_start().map(|it| it.snapshot)
}

#[test]
fn candidate_starts_from_its_snapshot_after_the_seal_of_the_last_part() {
    let (mut model, snapshot) = write_rollout_snapshot();
    model.has_job_failed = false;
    let part_epoch = wait_for_candidate(&mut model).map(|it| it.last_part_epoch);
    assert_eq!(part_epoch, Some(snapshot.last_part_epoch));
}

#[test]
fn candidate_replays_the_log_if_the_timer_stops_before_that_seal() {
    let (mut model, _) = write_rollout_snapshot();
    set_epoch_interval(&mut model, 0);
    assert_eq!(wait_for_candidate(&mut model), None);
}

#[test]
fn candidate_replays_the_log_once_its_snapshot_makes_no_progress() {
    let (mut model, generation) = start_rollout_snapshot();
    for step_count in 1..3 {
        let report = RebuildReport::Running {
            is_computing: false,
            replayed_epoch: None,
            replayed_bytes: 0,
            window_start: None,
            step_count,
        };
        model.rebuild_reports.insert(generation, report);
        model.run_for_seconds(595);
        assert_eq!(model.view.get_other_computation(), None);
    }
    assert_eq!(wait_for_candidate(&mut model), None);
}

#[test]
fn stalled_snapshot_keeps_its_attempt_and_does_not_block_the_queue() {
    let mut model = Model::start(3, 0, 3);
    let goal = request_snapshot(&mut model);
    (1..=2).for_each(|epoch| request_replica(&mut model, epoch));
    let get_attempt = |model: &Model| model.view.find_rebuild(goal, 0).unwrap().attempt.clone();
    model.run_for_seconds(5);
    let generation = get_attempt(&model).unwrap().generation;
    let report = RebuildReport::Stalled("a disk is nearly full".to_owned());
    model.rebuild_reports.insert(generation, report);
    model.run_for_seconds(5);
    assert_eq!(get_stage(&model, 1), Some(&RebuildStage::Running));
    assert_eq!(get_stage(&model, 2), Some(&RebuildStage::Queued));
    assert_eq!(get_attempt(&model).unwrap().generation, generation);

    // The snapshot's next attempt waits for the running rebuild.
    let error = RebuildError::Interrupted("a batch is lost".to_owned());
    (model.rebuild_reports).insert(generation, RebuildReport::Failed(error));
    model.run_for_seconds(5);
    assert_eq!(get_attempt(&model), None);
    end_attempt(&mut model, 1, RebuildReport::Ready(Duration::ZERO));
    model.run_until(|model| get_attempt(model).is_some());
    assert_eq!(get_stage(&model, 2), Some(&RebuildStage::Queued));
}

#[test]
fn snapshot_of_the_pruner_precedes_queued_rebuilds() {
    let mut model = Model::start(3, 0, 3);
    (1..=2).for_each(|epoch| request_replica(&mut model, epoch));
    model.run_until(|model| get_stage(model, 1) == Some(&RebuildStage::Running));
    let goal = request_snapshot(&mut model);
    end_attempt(&mut model, 1, RebuildReport::Ready(Duration::ZERO));
    model.run_for_seconds(5);
    let get_generation = |goal| {
        let rebuild = model.view.find_rebuild(goal, 0).unwrap();
        rebuild.attempt.as_ref().unwrap().generation
    };
    assert!(get_generation(goal) < get_generation(create_goal(2)));
    let rebuild = model.view.find_rebuild(goal, 0).unwrap();
    assert_eq!(rebuild.stage, RebuildStage::Running);
}

#[test]
fn epochs_are_rebuilt_one_at_a_time_beside_the_merge_of_a_snapshot() {
    let mut model = Model::start(3, 0, 3);
    let goal = request_snapshot(&mut model);
    let attempt = wait_for_attempt(&mut model, goal);
    (1..=2).for_each(|epoch| request_replica(&mut model, epoch));
    model.run_for_seconds(5);
    let expected = [Some(&RebuildStage::Running), Some(&RebuildStage::Queued)];
    assert_eq!([1, 2].map(|epoch| get_stage(&model, epoch)), expected);
    for epoch in 1..=2 {
        end_attempt(&mut model, epoch, RebuildReport::Ready(Duration::ZERO));
    }
    assert_eq!(
        wait_for_attempt(&mut model, goal).generation,
        attempt.generation
    );
}

#[test]
fn queued_snapshot_does_not_start_from_a_later_one() {
    for committed_next_epoch in [1, 2] {
        let mut model = Model::start(3, 0, 3);
        request_replica(&mut model, 2);
        model.run_until(|model| get_stage(model, 2) == Some(&RebuildStage::Running));
        let goal = request_snapshot(&mut model);
        model.view.input_snapshot = Some(InputSnapshot {
            next_epoch: committed_next_epoch,
            ..InputSnapshot::default()
        });
        end_attempt(&mut model, 2, RebuildReport::Ready(Duration::ZERO));
        let is_queued =
            |model: &Model| model.view.find_rebuild(goal, 0).unwrap().stage == RebuildStage::Queued;
        model.run_until(|model| !is_queued(model));
        // The pruner repeats an interrupted attempt at once, and any other after ten minutes.
        let stage = &model.view.find_rebuild(goal, 0).unwrap().stage;
        assert!(
            matches!(stage, RebuildStage::Failed(RebuildError::Interrupted(_))),
            "{stage:?}"
        );
    }
}

/// Requests a snapshot, and returns its goal.
fn request_snapshot(model: &mut Model) -> RebuildGoal {
    let goal = RebuildGoal::WriteSnapshot {
        next_epoch: 1,
        is_for_rollout: false,
    };
    let after_number = 0;
    (model.administer(AdminCommand::Rebuild { goal, after_number })).unwrap();
    goal
}

/// Waits for the attempt at `goal`.
fn wait_for_attempt(model: &mut Model, goal: RebuildGoal) -> RebuildAttempt {
    let get_attempt = |model: &Model| model.view.find_rebuild(goal, 0).unwrap().attempt.clone();
    model.run_until(|model| get_attempt(model).is_some());
    get_attempt(model).unwrap()
}

#[test]
fn snapshot_keeps_its_id_after_the_loss_of_a_host() {
    let mut model = Model::start(12, 0, 12);
    let goal = request_snapshot(&mut model);
    let attempt = wait_for_attempt(&mut model, goal);
    let leaders = model.view.partitions.iter().map(|it| it.preferred_leader);
    assert_eq!(attempt.hosts, Vec::from_iter(leaders));
    let writer_hash = model.view.compute_writer_hash(&attempt);
    model.stopped_nodes.insert(attempt.hosts[0]);
    model.run_for_seconds(5);
    let moved_attempt = wait_for_attempt(&mut model, goal);
    assert_eq!(moved_attempt.generation, attempt.generation);
    assert_ne!(moved_attempt.hosts[0], attempt.hosts[0]);
    assert_eq!(moved_attempt.hosts[1..], attempt.hosts[1..]);
    assert_eq!(model.view.compute_writer_hash(&moved_attempt), writer_hash);

    let error = RebuildError::Interrupted("a run is corrupt".to_owned());
    (model.rebuild_reports).insert(attempt.generation, RebuildReport::Failed(error));
    model.run_until(|model| {
        model
            .view
            .find_rebuild_attempt(attempt.generation)
            .is_none()
    });
    let attempt = wait_for_attempt(&mut model, goal);
    assert_eq!(model.view.compute_writer_hash(&attempt), writer_hash);
}

#[test]
fn finished_share_of_a_snapshot_outlasts_its_host() {
    let mut model = Model::start(4, 0, 4);
    let goal = request_snapshot(&mut model);
    let attempt = wait_for_attempt(&mut model, goal);
    let (worker, host) = attempt.iterate_workers().last().unwrap();
    let share = RebuildReport::Written(InputSnapshot::default());
    model.worker_reports.insert((host, worker), share.clone());
    model.run_for_seconds(3);
    model.stopped_nodes.insert(host);
    model.run_for_seconds(5);
    let attempt = wait_for_attempt(&mut model, goal);
    assert!(!attempt.hosts.contains(&host), "{attempt:?}");
    for (worker, host) in attempt.iterate_workers().filter(|it| it.0 != worker) {
        model.worker_reports.insert((host, worker), share.clone());
    }
    model.run_until(|model| !model.view.find_rebuild(goal, 0).unwrap().is_pending());
}

#[test]
fn snapshot_is_urgent_while_no_input_arrives_or_a_disk_is_short() {
    let mut model = Model::start(3, 0, 3);
    let goal = request_snapshot(&mut model);
    for (event_count, short_nodes, pace) in [
        (0, &[][..], MergePace::Urgent),
        (10, &[], MergePace::Normal),
        (10, &[NodeId(1)], MergePace::Urgent),
    ] {
        model.pending_event_count = event_count;
        model.short_disk_nodes = short_nodes.iter().copied().collect();
        model.run_for_seconds(8);
        assert_eq!(wait_for_attempt(&mut model, goal).pace, pace);
    }
}

#[test]
fn snapshot_slows_down_only_beyond_the_backlog_that_was_usual_before_it() {
    for (usual_count, pace) in [(1, MergePace::Reduced), (7, MergePace::Normal)] {
        let mut model = Model::start(3, 0, 3);
        (model.pending_event_count, model.backlog_epoch_count) = (10, usual_count);
        model.run_for_seconds(60);
        let goal = request_snapshot(&mut model);
        wait_for_attempt(&mut model, goal);
        model.backlog_epoch_count = 12;
        model.run_for_seconds(60);
        assert_eq!(wait_for_attempt(&mut model, goal).pace, pace);
    }
}

/// Starts six nodes with two copies of twelve workers, and three spares with the third log replicas.
fn start_with_spares() -> Model {
    let cluster = ClusterConfig {
        copy_count: 2,
        ..build_cluster(6, 3, 12)
    };
    let mut model = Model::from_cluster(&cluster, Settings::default());
    model.run_until_healed();
    for (index, placement) in model.view.partitions.iter_mut().enumerate() {
        let hosts = model.view.workers[index].instances();
        placement.replicas = hosts.chain([NodeId(6 + index as u32 % 3)]).collect();
    }
    model
}

#[test]
fn snapshot_runs_on_the_replicas_without_workers_that_have_disk_space() {
    let mut model = start_with_spares();
    model.short_disk_nodes.insert(NodeId(8));
    model.run_for_seconds(1);
    let goal = request_snapshot(&mut model);
    let hosts = wait_for_attempt(&mut model, goal).hosts;
    let expected_hosts = (model.view.partitions.iter()).map(|it| match it.replicas[2] {
        NodeId(8) => it.preferred_leader,
        spare => spare,
    });
    assert_eq!(hosts, Vec::from_iter(expected_hosts));
    assert!(hosts.contains(&NodeId(6)) && hosts.contains(&NodeId(7)));
}

#[test]
fn snapshot_slows_down_while_a_lost_copy_is_replaced() {
    let mut model = start_with_spares();
    (model.pending_event_count, model.transfer_time) = (10, Duration::from_secs(20));
    let goal = request_snapshot(&mut model);
    model.stopped_nodes.insert(NodeId(5));
    model.run_for_seconds(15);
    assert_eq!(wait_for_attempt(&mut model, goal).pace, MergePace::Reduced);
    model.run_for_seconds(30);
    assert_eq!(wait_for_attempt(&mut model, goal).pace, MergePace::Normal);
}

#[test]
fn check_passes_only_if_the_shares_of_all_workers_add_up() {
    let snapshot = InputSnapshot {
        part_count: 3,
        ..InputSnapshot::default()
    };
    let error = RebuildError::SummaryDiffers(7);
    for (last_digest, expected_stage) in [
        (3_u64.wrapping_neg(), RebuildStage::Finished(snapshot)),
        (0, RebuildStage::Failed(error)),
    ] {
        let mut model = Model::start(3, 0, 3);
        let (goal, after_number) = (RebuildGoal::VerifySnapshot(snapshot), 0);
        (model.administer(AdminCommand::Rebuild { goal, after_number })).unwrap();
        let attempt = wait_for_attempt(&mut model, goal);
        let get_stage = |model: &Model| model.view.find_rebuild(goal, 0).unwrap().stage.clone();
        for ((worker, host), digest_difference) in
            attempt.iterate_workers().zip([0, 3, last_digest])
        {
            assert_eq!(get_stage(&model), RebuildStage::Running);
            let report = RebuildReport::Checked(SnapshotCheck {
                epoch: 7,
                digest_difference,
                part_count: 1,
            });
            model.worker_reports.insert((host, worker), report);
            model.run_for_seconds(3);
        }
        assert_eq!(get_stage(&model), expected_stage);
    }
}

#[test]
fn rebuild_avoids_a_node_that_has_restarted_without_counting_as_down() {
    let mut model = Model::start(4, 0, 4);
    model.incarnations.insert(NodeId(3), 1);
    model.run_for_seconds(5);
    request_replica(&mut model, 1);
    let attempt = wait_for_attempt(&mut model, create_goal(1));
    assert_eq!(attempt.hosts, [0, 1, 2].map(NodeId));
}

#[test]
fn merge_that_lacks_memory_takes_more_passes_before_it_fails() {
    let mut model = Model::start(3, 0, 3);
    let goal = request_snapshot(&mut model);
    let get_rebuild = |model: &Model| model.view.find_rebuild(goal, 0).unwrap().clone();
    let error = RebuildError::InsufficientMemory("too large".to_owned());
    for expected_pass_count in [1, 1, 4, 16, 64] {
        model.run_until(|model| get_rebuild(model).attempt.is_some());
        let rebuild = get_rebuild(&model);
        assert_eq!(rebuild.get_pass_count(), expected_pass_count);
        let report = RebuildReport::Failed(error.clone());
        (model.rebuild_reports).insert(rebuild.attempt.unwrap().generation, report);
        model.run_until(|model| get_rebuild(model).attempt.is_none());
    }
    assert_eq!(get_rebuild(&model).stage, RebuildStage::Failed(error));
}
