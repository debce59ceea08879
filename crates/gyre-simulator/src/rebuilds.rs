//! Clients of the rebuilds: a reader of old epochs, and a writer of snapshots.

use std::convert::Infallible;
use std::sync::Arc;

use gyre_dataflow::Epoch;
use gyre_dataflow::codec::{decode, encode};
use gyre_protocol::control::{AdminCommand, ClusterView, Rebuild, RebuildGoal, RebuildStage};

use crate::Violation;
use crate::handle::WorldHandle;
use crate::operator::{administer, wait_until};
use crate::readers::read_account_of;

/// Returns the newest view that any node has adopted.
pub fn get_view(handle: &WorldHandle) -> Arc<ClusterView> {
    handle.world().checker.view.clone().unwrap_or_default()
}

/// Requests a rebuild for `goal`, and returns it once it is no longer pending, unless it is dropped.
pub async fn run_rebuild(handle: &WorldHandle, goal: RebuildGoal) -> Option<Rebuild> {
    let after_number = get_view(handle).version;
    _ = administer(handle, AdminCommand::Rebuild { goal, after_number }).await;
    loop {
        handle.sleep_millis(100..300).await;
        let view = get_view(handle);
        let rebuild = view.find_rebuild(goal, after_number)?;
        if !rebuild.is_pending() {
            return Some(rebuild.clone());
        }
    }
}

/// Commits a new snapshot whenever a pruned epoch has left the window of all retained ones.
///
/// Unlike a [pruner](crate::pruners), it checks nothing first, so the controller must refuse an unsafe one.
pub async fn run_snapshot_writer(handle: &WorldHandle) -> Result<Infallible, Violation> {
    let window_epochs = handle.world().scenario.job.trending.window_epochs;
    loop {
        handle.sleep_millis(0..3000).await;
        let view = get_view(handle);
        let next_epoch = (view.get_first_stored_epoch() + 1).saturating_sub(window_epochs);
        let next_epoch = next_epoch.min(view.get_first_window_epoch());
        let goal = RebuildGoal::WriteSnapshot {
            next_epoch,
            is_for_rollout: false,
        };
        if next_epoch > view.get_first_log_epoch()
            && let Some(RebuildStage::Finished(snapshot)) =
                run_rebuild(handle, goal).await.map(|it| it.stage)
        {
            while handle.world().checker.announced_epoch < Some(snapshot.last_part_epoch) {
                handle.sleep_millis(0..500).await;
            }
            let rebuild = run_rebuild(handle, RebuildGoal::VerifySnapshot(snapshot)).await;
            if rebuild.is_some_and(|it| it.stage == RebuildStage::Finished(snapshot)) {
                _ = administer(handle, AdminCommand::CommitSnapshot(snapshot)).await;
            }
        }
    }
}

/// Keeps reading random old epochs from replicas and replays.
pub async fn run_history_reader(handle: &WorldHandle) -> Result<Infallible, Violation> {
    loop {
        handle.sleep_millis(2000..20_000).await;
        read_old_epoch(handle).await?;
    }
}

/// Expects a healthy cluster to answer for a random old epoch from a replica and from a replay. The
/// epoch is pinned, because `max_age` can be shorter than a rebuild.
pub async fn audit_old_epoch(handle: &WorldHandle) -> Result<(), Violation> {
    let epoch = wait_until(handle, "a pin", async || {
        let last_epoch = handle.world().checker.announced_epoch.unwrap_or(0);
        let epoch =
            handle.draw_number(get_view(handle).oldest_epoch.min(last_epoch)..last_epoch + 1);
        Ok(administer(handle, AdminCommand::Pin(epoch))
            .await
            .is_ok()
            .then_some(epoch))
    });
    let epoch = epoch.await?;
    wait_for_pin(handle, epoch).await?;
    wait_until(handle, "an answer from a replay", async || {
        let read = read_from_rebuild(handle, RebuildGoal::Replay(epoch), epoch, epoch);
        Ok(read.await?.then_some(()))
    })
    .await
}

fn find_replica(handle: &WorldHandle, epoch: Epoch) -> Option<Rebuild> {
    let goal = RebuildGoal::Replica {
        first_epoch: epoch,
        last_epoch: epoch,
    };
    get_view(handle).find_rebuild(goal, 0).cloned()
}

/// Waits until the replica of the pinned `epoch` has given a correct answer.
async fn wait_for_pin(handle: &WorldHandle, epoch: Epoch) -> Result<(), Violation> {
    wait_until(handle, "an answer from a pin", async || {
        let replica = find_replica(handle, epoch).filter(|it| it.stage == RebuildStage::Ready);
        let Some(attempt) = replica.and_then(|it| it.attempt) else {
            return Ok(None);
        };
        let read = read_account_of(
            handle,
            handle.draw_machine(),
            Some(attempt.generation),
            epoch,
        );
        Ok(read.await?.then_some(()))
    })
    .await
}

/// Calls [`read_from_rebuild`] for a few random epochs.
async fn read_old_epoch(handle: &WorldHandle) -> Result<bool, Violation> {
    let (view, announced_epoch) = (get_view(handle), handle.world().checker.announced_epoch);
    let Some(announced_epoch) = announced_epoch.filter(|&it| it >= view.oldest_epoch) else {
        return Ok(false);
    };
    let first_epoch = handle.draw_number(view.oldest_epoch..announced_epoch + 1);
    let last_epoch = (first_epoch..=announced_epoch.min(first_epoch + handle.draw_number(0..70)))
        .rfind(|&epoch| view.find_job_version(epoch) == view.find_job_version(first_epoch))
        .unwrap_or(first_epoch);
    let goal = match handle.draw_bool(0.5) {
        true => RebuildGoal::Replay(first_epoch),
        false => RebuildGoal::Replica {
            first_epoch,
            last_epoch,
        },
    };
    read_from_rebuild(handle, goal, first_epoch, last_epoch).await
}

/// Requests a rebuild for `goal`, checks an account in `first_epoch` and in `last_epoch`, and
/// returns whether both were answered.
async fn read_from_rebuild(
    handle: &WorldHandle,
    goal: RebuildGoal,
    first_epoch: Epoch,
    last_epoch: Epoch,
) -> Result<bool, Violation> {
    let Some(attempt) = run_rebuild(handle, goal).await.and_then(|it| it.attempt) else {
        return Ok(false);
    };
    let (machine, generation) = (handle.draw_machine(), Some(attempt.generation));
    handle.sleep_millis(200..400).await;
    while goal == RebuildGoal::Replay(first_epoch) {
        let request = encode(&(first_epoch, last_epoch));
        let reply = handle
            .query_worker(machine, generation, 0, None, request)
            .await;
        match reply
            .ok()
            .and_then(|it| decode::<Option<Epoch>>(&it).expect("the reply is valid"))
        {
            Some(verified_epoch) if verified_epoch >= last_epoch => break,
            Some(_) => handle.sleep_millis(5..50).await,
            None => return Ok(false),
        }
    }
    Ok(
        read_account_of(handle, machine, generation, first_epoch).await?
            && read_account_of(handle, machine, generation, last_epoch).await?,
    )
}

#[cfg(test)]
mod tests {
    use std::num::NonZero;
    use std::time::Duration;

    use super::*;
    use crate::deployments::tests::run_script;
    use crate::faults::record_fault;
    use crate::world::Shutdown;
    use crate::{Scenario, run_alongside, run_world, writers};

    #[test]
    fn rebuilds_leave_no_gap_in_completions() {
        let report = run_script(0, None, async |handle| {
            handle.sleep(Duration::from_secs(20)).await;
            record_fault(handle, "Rebuilds".to_owned(), 0);
            for _ in 0..8 {
                assert!(read_old_epoch(handle).await?, "a rebuild did not answer");
            }
            let view = get_view(handle);
            assert!(
                view.rebuilds.values().all(|it| it.interruption_count == 0),
                "{view:?}"
            );
            Ok(())
        });
        let gap = report.faults[0].longest_gap;
        println!("the longest gap is {gap:?} of virtual time");
        assert!(gap < Duration::from_millis(200), "{gap:?}");
    }

    #[test]
    fn pin_is_rebuilt_after_the_loss_of_any_machine_in_any_stage() {
        let stages = [
            RebuildStage::Queued,
            RebuildStage::Running,
            RebuildStage::Ready,
        ];
        for seed in 0..18 {
            let stage = stages[seed / 6].clone();
            run_script(seed as u64, None, async move |handle| {
                let epoch = handle.world().checker.announced_epoch.unwrap();
                administer(handle, AdminCommand::Pin(epoch)).await.unwrap();
                while stage != RebuildStage::Queued
                    && find_replica(handle, epoch).is_none_or(|it| it.stage != stage)
                {
                    handle.sleep_millis(0..1).await;
                }
                handle.world().stop_process(seed % 6, Shutdown::PowerLoss);
                handle.sleep(Duration::from_secs(3)).await;
                wait_for_pin(handle, epoch).await
            });
        }
    }

    /// Writes 600 epochs, and expects a rebuild of the last one within 10 s of virtual time.
    fn rebuild_long_history(part_bytes: Option<NonZero<usize>>) {
        let (node_count, epoch) = (3, 600);
        let mut scenario = Scenario {
            part_bytes,
            account_count: 8,
            network_delay: Duration::from_millis(10),
            ..Scenario::for_scale_test(0, node_count, node_count)
        };
        scenario.job.epochs.interval_ms = 100;
        scenario.job.trending.window_epochs = 4;
        let report = run_world(&scenario, async move |handle| {
            (0..node_count).for_each(|machine| handle.world().start_process(machine));
            writers::load_initial_graph(&handle).await?;
            let is_complete =
                async || Ok((handle.world().checker.announced_epoch >= Some(epoch)).then_some(()));
            run_alongside(
                writers::run_producer(&handle, "first"),
                wait_until(&handle, "the epoch to pin", is_complete),
            )
            .await?;
            administer(&handle, AdminCommand::Pin(epoch)).await.unwrap();
            let start_time = handle.now();
            wait_for_pin(&handle, epoch).await?;
            let duration = handle.now() - start_time;
            println!("with part_bytes {part_bytes:?}, the rebuild takes {duration:?}");
            assert!(duration.as_secs() < 10, "the rebuild took {duration:?}");
            Ok(())
        });
        assert!(report.violation.is_none(), "{report}");
    }

    #[test]
    fn rebuild_of_many_epochs_per_step_finishes_within_the_timeout() {
        rebuild_long_history(None);
    }

    #[test]
    fn rebuild_of_one_epoch_per_step_finishes_within_the_timeout() {
        rebuild_long_history(NonZero::new(8));
    }
}
