//! What a merge repeats after a failure, and how its snapshot is checked.

use gyre_protocol::control::{RebuildGoal, RebuildStage};

use super::tests::{report_script, run_adjusted_script, wait_for_rebuild, wait_for_spill};
use super::*;
use crate::Scenario;
use crate::operator::wait_for_health;
use crate::rebuilds::{audit_old_epoch, run_rebuild};
use crate::world::Shutdown;

fn slow_down_merges(scenario: &mut Scenario) {
    scenario.settings.max_resident_batch_bytes = 64;
    scenario.settings.rebuild_bytes_per_second = 2000;
}

/// Waits for the snapshot that is being written, and asserts that its first attempt finishes it.
async fn assert_first_attempt_finishes(handle: &WorldHandle) {
    wait_for_rebuild(handle, |it| matches!(it.stage, RebuildStage::Finished(_))).await;
    let rebuilds = &get_view(handle).rebuilds;
    let (_, rebuild) = rebuilds.first_key_value().unwrap();
    assert_eq!(rebuild.interruption_count, 0, "{rebuilds:?}");
}

#[test]
fn merge_continues_without_a_lost_host() {
    for machine in 0..4 {
        run_adjusted_script(machine as u64, slow_down_merges, async move |handle| {
            prune_complete_epochs(handle).await.unwrap();
            wait_for_spill(handle, false).await;
            handle.world().stop_process(machine, Shutdown::PowerLoss);
            assert_first_attempt_finishes(handle).await;
            handle.world().start_process(machine);
            wait_for_idle_pruner(handle, get_view(handle).oldest_epoch).await?;
            assert!(get_view(handle).input_snapshot.is_some());
            wait_for_health(handle).await?;
            audit_old_epoch(handle).await
        });
    }
}

#[test]
fn merge_finishes_beside_a_host_that_keeps_restarting() {
    run_adjusted_script(0, slow_down_merges, async |handle| {
        prune_complete_epochs(handle).await.unwrap();
        wait_for_spill(handle, false).await;
        let restart_host = async {
            loop {
                handle.world().stop_process(3, Shutdown::PowerLoss);
                handle.world().start_process(3);
                handle.sleep(Duration::from_secs(1)).await;
            }
        };
        let wait = async {
            assert_first_attempt_finishes(handle).await;
            Ok(())
        };
        crate::run_alongside(restart_host, wait).await?;
        wait_for_idle_pruner(handle, get_view(handle).oldest_epoch).await
    });
}

#[test]
fn snapshot_is_compared_with_the_summary_of_its_own_last_epoch() {
    run_adjusted_script(0, slow_down_merges, async |handle| {
        for _ in 0..2 {
            handle.sleep(Duration::from_secs(20)).await;
            prune_complete_epochs(handle).await.unwrap();
            let next_epoch = get_view(handle).oldest_epoch - 3;
            wait_for_rebuild(handle, |rebuild| {
                (rebuild.attempt.as_ref())
                    .is_some_and(|it| it.covered_epoch == Some(next_epoch - 1))
            })
            .await;
            wait_for_idle_pruner(handle, get_view(handle).oldest_epoch).await?;
            assert_eq!(get_view(handle).get_first_summary_epoch(), next_epoch - 1);
        }
        Ok(())
    });
}

#[test]
fn check_and_merge_reject_a_snapshot_with_fewer_parts_than_its_part_count() {
    for is_merged in [false, true] {
        let report = report_script(0, slow_down_merges, None, async move |handle| {
            audit_pruning(handle).await?;
            let mut snapshot = get_view(handle).input_snapshot.unwrap();
            snapshot.part_count += 1;
            if is_merged {
                // Without a check, the pruner's next merge is the first to read it.
                snapshot.next_epoch += 1;
                administer(handle, AdminCommand::CommitSnapshot(snapshot))
                    .await
                    .unwrap();
                handle.sleep(Duration::from_secs(20)).await;
                return audit_pruning(handle).await;
            }
            run_rebuild(handle, RebuildGoal::VerifySnapshot(snapshot)).await;
            Ok(())
        });
        let goal = if is_merged {
            "WriteSnapshot"
        } else {
            "VerifySnapshot"
        };
        let text = report.to_string();
        assert!(
            text.contains(goal) && text.contains("snapshot is incomplete"),
            "{text}"
        );
    }
}

/// A known issue: a worker that restarts repeats its whole share.
#[test]
#[should_panic(expected = "no snapshot was written")]
fn merge_finishes_while_all_hosts_restart_in_turn() {
    let slow_down_further = |scenario: &mut Scenario| {
        slow_down_merges(scenario);
        scenario.settings.rebuild_bytes_per_second = 20;
    };
    run_adjusted_script(0, slow_down_further, async |handle| {
        prune_complete_epochs(handle).await.unwrap();
        for machine in (0..4).cycle().take(60) {
            handle.sleep(Duration::from_secs(2)).await;
            let rebuilds = &get_view(handle).rebuilds;
            if (rebuilds.values()).any(|it| matches!(it.stage, RebuildStage::Finished(_))) {
                return Ok(());
            }
            handle.world().stop_process(machine, Shutdown::PowerLoss);
            handle.world().start_process(machine);
        }
        panic!("no snapshot was written during 60 restarts");
    });
}

#[test]
fn rebuild_from_a_snapshot_without_its_parts_answers_no_query() {
    let report = report_script(0, slow_down_merges, None, async move |handle| {
        audit_pruning(handle).await?;
        // No leader knows this id, so each reader expects no part.
        let mut snapshot = get_view(handle).input_snapshot.unwrap();
        (snapshot.id, snapshot.next_epoch) = (snapshot.id ^ 1 << 32, snapshot.next_epoch + 1);
        (administer(handle, AdminCommand::CommitSnapshot(snapshot)).await).unwrap();
        let epoch = handle.world().checker.announced_epoch.unwrap();
        let goal = RebuildGoal::Replica {
            first_epoch: epoch,
            last_epoch: epoch,
        };
        let stage = run_rebuild(handle, goal).await.unwrap().stage;
        // This ends the run before the audits, which need a valid snapshot.
        Err(Violation::WrongResult(format!("the rebuild is {stage:?}")))
    });
    let text = report.to_string();
    assert!(
        text.contains("the rebuild is Failed(SummaryDiffers("),
        "{text}"
    );
}
