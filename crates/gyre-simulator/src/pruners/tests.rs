use gyre_archive::Archive;
use gyre_protocol::control::{InputSnapshot, Rebuild, RebuildError, RebuildGoal, RebuildStage};

use super::*;
use crate::faults::{Fault, run_fault};
use crate::memory_faults::fill_memory;
use crate::operator::{wait_for_health, wait_for_progress};
use crate::rebuilds::{audit_old_epoch, run_rebuild};
use crate::world::Shutdown;
use crate::{Profile, Scenario, audit_history, run_alongside, run_world, writers};

const NODE_COUNT: usize = 4;

/// Runs `script` on a healthy cluster that has some epochs to prune, and then audits its history.
fn run_script(
    seed: u64,
    script: impl AsyncFnOnce(&WorldHandle) -> Result<(), Violation> + 'static,
) {
    run_adjusted_script(seed, |_| {}, script);
}

pub(super) fn run_adjusted_script(
    seed: u64,
    adjust_scenario: impl FnOnce(&mut Scenario),
    script: impl AsyncFnOnce(&WorldHandle) -> Result<(), Violation> + 'static,
) {
    run_script_with_archive(seed, adjust_scenario, None, script);
}

pub(super) fn run_script_with_archive(
    seed: u64,
    adjust_scenario: impl FnOnce(&mut Scenario),
    archive: Option<Archive>,
    script: impl AsyncFnOnce(&WorldHandle) -> Result<(), Violation> + 'static,
) {
    let report = report_script(seed, adjust_scenario, archive, script);
    assert!(report.violation.is_none(), "seed {seed}: {report}");
}

pub(super) fn report_script(
    seed: u64,
    adjust_scenario: impl FnOnce(&mut Scenario),
    archive: Option<Archive>,
    script: impl AsyncFnOnce(&WorldHandle) -> Result<(), Violation> + 'static,
) -> crate::Report {
    let mut scenario = Scenario {
        profile: Profile::Overlapping,
        has_resource_limits: true,
        ..Scenario::for_scale_test(seed, NODE_COUNT, NODE_COUNT)
    };
    scenario.job.trending.window_epochs = 4;
    adjust_scenario(&mut scenario);
    run_world(&scenario, async move |handle| {
        if let Some(archive) = archive {
            handle.world().archive = Some(archive.into());
        }
        (0..NODE_COUNT).for_each(|machine| handle.world().start_process(machine));
        writers::load_initial_graph(&handle).await?;
        let script = async {
            wait_for_health(&handle).await?;
            handle.sleep(Duration::from_secs(5)).await;
            script(&handle).await?;
            wait_for_health(&handle).await?;
            audit_history(&handle).await
        };
        let script = run_alongside(run_pruners(&handle), script);
        run_alongside(writers::run_producer(&handle, "first"), script).await
    })
}

#[test]
fn next_pruner_commits_the_snapshot_of_one_that_fails_in_any_stage() {
    for (seed, (is_verification, is_finished)) in
        (0..).zip([(false, false), (false, true), (true, false), (true, true)])
    {
        run_script(seed, async move |handle| {
            prune_complete_epochs(handle).await.unwrap();
            let has_reached_stage = || {
                get_view(handle).rebuilds.values().any(|rebuild| {
                    matches!(rebuild.goal, RebuildGoal::VerifySnapshot(_)) == is_verification
                        && matches!(rebuild.stage, RebuildStage::Finished(_)) == is_finished
                })
            };
            let deadline = handle.now() + Duration::from_secs(30);
            while !has_reached_stage() {
                assert!(handle.now() < deadline, "the snapshot has stalled");
                handle.sleep_millis(0..1).await;
            }
            let view = get_view(handle);
            assert_eq!(view.input_snapshot, None);
            let machine = find_pruner(&view).unwrap().0 as usize;
            handle.world().stop_process(machine, Shutdown::PowerLoss);
            wait_for_idle_pruner(handle, view.oldest_epoch).await?;

            let view = get_view(handle);
            assert_eq!(view.get_first_log_epoch(), view.oldest_epoch - 3);
            assert_eq!(view.rebuilds.len(), 2, "{:?}", view.rebuilds);
            handle.world().start_process(machine);
            Ok(())
        });
    }
}

/// Waits until a host of the rebuild that writes or verifies a snapshot has spilled a run, and returns it.
pub(super) async fn wait_for_spill(
    handle: &WorldHandle,
    is_verification: bool,
) -> (usize, std::path::PathBuf) {
    let deadline = handle.now() + Duration::from_secs(120);
    loop {
        for (rebuild, attempt) in get_view(handle).iterate_rebuild_attempts() {
            for machine in attempt.hosts.iter().map(|host| host.0 as usize) {
                let mut files = handle.world().machines[machine].disk.list_files();
                files.retain(|(path, _)| {
                    path.to_string_lossy()
                        .contains(&attempt.generation.to_string())
                });
                if matches!(rebuild.goal, RebuildGoal::VerifySnapshot(_)) == is_verification
                    && let Some((path, 1..)) = files.pop()
                {
                    return (machine, path);
                }
            }
        }
        assert!(handle.now() < deadline, "no run was spilled");
        handle.sleep_millis(1..2).await;
    }
}

#[test]
fn snapshots_survive_faults_while_runs_are_on_disk() {
    let slow_down_merges = |scenario: &mut Scenario| {
        scenario.settings.max_resident_batch_bytes = 64;
        scenario.settings.rebuild_bytes_per_second = 5000;
    };
    for seed in 0..10 {
        run_adjusted_script(seed, slow_down_merges, async move |handle| {
            // The second snapshot reads the first.
            for is_verification in [seed % 2 == 0, seed % 2 == 1] {
                prune_complete_epochs(handle).await.unwrap();
                if is_verification {
                    prune_summaries(handle).await;
                }
                let (machine, path) = wait_for_spill(handle, is_verification).await;
                match seed / 2 {
                    0 => handle.world().machines[machine].disk.corrupt_file(&path, 9),
                    1 => handle.world().reset_connections(machine),
                    2 => {
                        handle.world().set_paused(machine, true);
                        handle.sleep(Duration::from_secs(3)).await;
                        handle.world().set_paused(machine, false);
                    }
                    // A quick restart does not make the node count as down.
                    fault => {
                        handle.world().stop_process(machine, Shutdown::PowerLoss);
                        handle.sleep(Duration::from_secs(5 * (fault - 3))).await;
                        handle.world().start_process(machine);
                    }
                }
                let oldest_epoch = get_view(handle).oldest_epoch;
                wait_for_idle_pruner(handle, oldest_epoch).await?;
                assert_eq!(get_view(handle).get_first_log_epoch(), oldest_epoch - 3);
                wait_for_health(handle).await?;
                handle.sleep(Duration::from_secs(10)).await;
            }
            Ok(())
        });
    }
}

#[test]
fn snapshot_without_its_parts_differs_from_the_committed_digests() {
    run_script(0, async |handle| {
        audit_pruning(handle).await?;
        let snapshot = get_view(handle).input_snapshot.unwrap();
        let goal = RebuildGoal::VerifySnapshot(InputSnapshot {
            id: snapshot.id ^ 1 << 63,
            ..snapshot
        });
        // Without the summary of the snapshot's last epoch, the check merges the later input.
        for epoch in [snapshot.next_epoch - 1, get_view(handle).oldest_epoch] {
            let rebuild = run_rebuild(handle, goal).await.unwrap();
            let expected_error = RebuildError::SummaryDiffers(epoch);
            assert_eq!(rebuild.stage, RebuildStage::Failed(expected_error));
            prune_summaries(handle).await;
        }
        Ok(())
    });
}

/// Waits until a rebuild in the view satisfies `is_expected`.
pub(super) async fn wait_for_rebuild(handle: &WorldHandle, is_expected: impl Fn(&Rebuild) -> bool) {
    let deadline = handle.now() + Duration::from_secs(120);
    while !get_view(handle)
        .rebuilds
        .values()
        .any(|rebuild| is_expected(rebuild))
    {
        assert!(handle.now() < deadline, "{:?}", get_view(handle).rebuilds);
        handle.sleep_millis(0..1).await;
    }
}

/// Changes a byte of each file of the input log of `machine`, and restarts it so that none is cached.
fn corrupt_input_log(handle: &WorldHandle, machine: MachineIndex) {
    handle.world().has_damaged_disk = true;
    handle.world().stop_process(machine, Shutdown::PowerLoss);
    let disk = handle.world().machines[machine].disk.clone();
    let mut files = disk.list_files();
    files.retain(|(path, length)| path.starts_with("log") && *length > 0);
    assert!(!files.is_empty(), "machine {machine} has no log");
    for (path, length) in files {
        disk.corrupt_file(&path, length / 4);
    }
    handle.world().start_process(machine);
}

#[test]
fn snapshot_survives_the_damage_or_loss_of_a_disk_in_any_stage() {
    let faults = [
        None,
        Some(Fault::EmptyDisk),
        Some(Fault::OldDisk),
        Some(Fault::ClusterRestart(Shutdown::PowerLoss)),
    ];
    // The stages are writing, written, verifying, verified and committed.
    for (seed, stage) in (0..20).map(|seed| (seed, seed % 5)) {
        let fault = faults[seed as usize / 5];
        let slow_down_merges = |scenario: &mut Scenario| {
            scenario.settings.rebuild_bytes_per_second = 20_000;
        };
        run_adjusted_script(seed, slow_down_merges, async move |handle| {
            prune_complete_epochs(handle).await.unwrap();
            let has_reached_stage = |rebuild: &Rebuild| {
                matches!(rebuild.goal, RebuildGoal::VerifySnapshot(_)) == (stage >= 2)
                    && match stage {
                        0 | 2 => rebuild.stage == RebuildStage::Running,
                        _ => matches!(rebuild.stage, RebuildStage::Finished(_)),
                    }
            };
            wait_for_rebuild(handle, has_reached_stage).await;
            let oldest_epoch = get_view(handle).oldest_epoch;
            if stage == 4 {
                wait_for_idle_pruner(handle, oldest_epoch).await?;
            }
            let machine = seed as usize % NODE_COUNT;
            match fault {
                Some(fault) => run_fault(handle, fault, machine).await?,
                None => corrupt_input_log(handle, machine),
            }
            wait_for_health(handle).await?;
            wait_for_idle_pruner(handle, oldest_epoch).await?;
            assert_eq!(get_view(handle).get_first_log_epoch(), oldest_epoch - 3);
            // The workers of this replica read the snapshot.
            audit_old_epoch(handle).await
        });
    }
}

#[test]
fn snapshot_is_merged_in_passes_while_disks_and_memory_are_full() {
    for has_restart in [false, true] {
        let shrink_buffers = |scenario: &mut Scenario| {
            scenario.settings.max_resident_batch_bytes = 128;
            scenario.settings.rebuild_bytes_per_second = 5000;
        };
        run_adjusted_script(0, shrink_buffers, async move |handle| {
            let min_free_bytes = handle.world().scenario.settings.min_free_disk_bytes;
            let get_disk = |machine: usize| handle.world().machines[machine].disk.clone();
            let disks = Vec::from_iter((0..NODE_COUNT).map(get_disk));
            for (machine, disk) in disks.iter().enumerate() {
                disk.set_capacity(disk.count_used_bytes() + min_free_bytes / 8 * 7);
                fill_memory(handle, machine, 82);
            }
            handle.sleep(Duration::from_secs(2)).await;
            prune_complete_epochs(handle).await.unwrap();
            let has_passes =
                |rebuild: &Rebuild| rebuild.get_pass_count() > 1 && rebuild.attempt.is_some();
            wait_for_rebuild(handle, has_passes).await;
            if has_restart {
                handle.sleep(Duration::from_secs(1)).await;
                handle.world().stop_process(1, Shutdown::PowerLoss);
                handle.world().start_process(1);
            }
            let oldest_epoch = get_view(handle).oldest_epoch;
            wait_for_idle_pruner(handle, oldest_epoch).await?;
            assert_eq!(get_view(handle).get_first_log_epoch(), oldest_epoch - 3);
            for (machine, disk) in disks.iter().enumerate() {
                disk.set_capacity(u64::MAX);
                fill_memory(handle, machine, 0);
            }
            wait_for_health(handle).await?;
            audit_old_epoch(handle).await
        });
    }
}

#[test]
fn merge_continues_through_a_brief_peak_of_memory() {
    let slow_down_merges = |scenario: &mut Scenario| {
        scenario.settings.max_resident_batch_bytes = 64;
        scenario.settings.rebuild_bytes_per_second = 5000;
    };
    run_adjusted_script(0, slow_down_merges, async |handle| {
        prune_complete_epochs(handle).await.unwrap();
        let (machine, _) = wait_for_spill(handle, false).await;
        fill_memory(handle, machine, 94);
        handle.sleep(Duration::from_millis(500)).await;
        fill_memory(handle, machine, 0);
        let is_finished = |rebuild: &Rebuild| matches!(rebuild.stage, RebuildStage::Finished(_));
        wait_for_rebuild(handle, is_finished).await;
        let rebuilds = &get_view(handle).rebuilds;
        assert!(
            rebuilds
                .values()
                .all(|rebuild| rebuild.memory_remedy.is_none()),
            "{rebuilds:?}"
        );
        wait_for_idle_pruner(handle, get_view(handle).oldest_epoch).await
    });
}

#[test]
fn memory_at_the_pause_level_stops_input_and_snapshots_until_it_is_freed() {
    run_script(0, async |handle| {
        (0..NODE_COUNT).for_each(|machine| fill_memory(handle, machine, 94));
        wait_until(handle, "a shortage", async || {
            Ok(get_view(handle).memory_shortage)
        })
        .await?;
        handle.sleep(Duration::from_secs(1)).await;
        let receipt_count = handle.world().checker.input.count_receipts();
        prune_complete_epochs(handle).await.unwrap();
        let get_failure = async || {
            Ok(
                match access_pruner(handle, |pruner| pruner.get_outcome(0)) {
                    Some(PruneOutcome::Failed(reason)) => Some(reason),
                    _ => None,
                },
            )
        };
        let reason = wait_until(handle, "a failed snapshot", get_failure).await?;
        assert!(reason.contains("raise the memory limits"), "{reason}");
        assert_eq!(handle.world().checker.input.count_receipts(), receipt_count);

        (0..NODE_COUNT).for_each(|machine| fill_memory(handle, machine, 0));
        wait_for_progress(handle).await?;
        handle.sleep(Duration::from_secs(10)).await;
        assert_eq!(get_view(handle).input_snapshot, None);
        audit_pruning(handle).await?;
        assert!(get_view(handle).input_snapshot.is_some());
        Ok(())
    });
}
