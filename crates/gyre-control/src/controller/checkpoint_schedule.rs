//! Lets workers skip checkpoints while each has two running copies, and rolls all of them back if
//! one then loses both.

use std::time::Duration;

use gyre_service::control::{CheckpointSchedule, InstanceReport, StoredCheckpoints, count_epochs};
use gyre_service::{Epoch, Instant};

use super::draft::Draft;

/// Deltas below the state's size divided by this cost less than rewriting the skipped state.
const MAX_STATE_BYTES_PER_DELTA_BYTE: u64 = 1024;

/// The schedule changes this many epochs after the complete one. Twins then mostly learn of a change
/// in time to write identical deltas, which lets a returning node fetch only those that it has missed.
const NOTICE_EPOCHS: Epoch = 8;

/// How long an instance waits for a newer checkpoint while no epoch completes.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct CheckpointScheduler {
    /// The complete epoch, and since when an instance has been waiting for a checkpoint at it.
    stalled_since: Option<(Option<Epoch>, Instant)>,
}

impl CheckpointScheduler {
    /// Updates the schedule of the active deployment.
    pub fn plan_schedule(&mut self, draft: &mut Draft) {
        if self.needs_rollback(draft) {
            tracing::warn!(
                epoch = draft.view.checkpoint_epoch(),
                "a worker has no copy that can continue; all workers restore the committed checkpoint"
            );
            return roll_back_workers(draft);
        }
        let mut schedule = draft.view.get_checkpoint_schedule();
        let epochs = &mut schedule.skippable_epochs;
        let notice_epoch = count_epochs(draft.state.complete_epoch) + NOTICE_EPOCHS;
        match draft.view.checkpoint_epoch().zip(find_retired_epoch(draft)) {
            None => epochs.end = epochs.end.min(notice_epoch),
            Some((checkpoint_epoch, retired_epoch)) => {
                let end_epoch = checkpoint_epoch.saturating_add(count_skippable_epochs(draft));
                if epochs.end <= checkpoint_epoch
                    && notice_epoch < end_epoch
                    && has_large_deltas(draft)
                {
                    *epochs = notice_epoch..end_epoch;
                }
                // A job that skips nothing keeps its batches until each commit.
                let incomplete_epochs =
                    iterate_stored(draft).filter_map(|stored| stored.incomplete_epoch);
                let released_epoch = incomplete_epochs
                    .filter(|epoch| epochs.contains(epoch) && *epoch <= retired_epoch)
                    .max();
                schedule.released_epoch = schedule.released_epoch.max(released_epoch);
            }
        }
        if schedule != draft.view.get_checkpoint_schedule() {
            draft.view.checkpoint_schedule = schedule;
        }
    }

    fn needs_rollback(&mut self, draft: &Draft) -> bool {
        let previous_stall = self.stalled_since.take();
        let view = &draft.view;
        if view.can_replay_from_checkpoint() {
            return false;
        }
        let released_epoch = view.get_released_batch_epoch();
        let (now, complete_epoch) = (draft.state.now, draft.state.complete_epoch);
        for (worker, placement) in view.workers.iter().enumerate() {
            let is_waiting =
                |(_, instance): &(_, &InstanceReport)| instance.retired_epoch < released_epoch;
            if draft.iterate_instances(worker).find(is_waiting).is_none() {
                continue;
            }
            let stall = previous_stall.filter(|&(epoch, _)| epoch == complete_epoch);
            let (_, since) = *self
                .stalled_since
                .insert(stall.unwrap_or((complete_epoch, now)));
            let waiting_count = (draft.iterate_permanent_instances(worker))
                .filter(is_waiting)
                .count();
            let copies = [placement.primary].into_iter().chain(placement.copy);
            let live_count = copies.filter(|&node| view.is_live(node)).count();
            if waiting_count == live_count || now - since >= STALL_TIMEOUT {
                return true;
            }
        }
        false
    }
}

/// Makes every instance restore the committed checkpoint, and so regenerate the batches after it.
pub(super) fn roll_back_workers(draft: &mut Draft) {
    let schedule = draft.view.get_checkpoint_schedule();
    let end_epoch = (schedule.skippable_epochs.end).min(count_epochs(schedule.released_epoch));
    draft.view.checkpoint_schedule = CheckpointSchedule {
        generation: schedule.generation,
        skippable_epochs: schedule.skippable_epochs.start..end_epoch,
        released_epoch: None,
        rollback_version: draft.state.view.version + 1,
    };
    draft.view.replay_epoch = None;
}

/// Returns the last complete epoch that all instances have retired, unless a worker lacks a healthy
/// copy or some node is about to need a recent checkpoint.
fn find_retired_epoch(draft: &Draft) -> Option<Epoch> {
    let view = &draft.view;
    if !draft.has_permanent_copies() || view.get_pending_rollout().is_some() {
        return None;
    }
    let mut retired_epoch = draft.state.complete_epoch?;
    for (worker, placement) in view.workers.iter().enumerate() {
        placement.copy?;
        for &node in &placement.checkpoint_holders {
            let is_ready = |instance: &&InstanceReport| {
                draft.is_healthy(node, worker)
                    && instance.first_uncompared_epoch.is_none()
                    && view.committed_holders(worker).contains(&node)
            };
            let instance = draft.get_instance(node, worker).filter(is_ready)?;
            retired_epoch = retired_epoch.min(instance.retired_epoch?);
        }
    }
    Some(retired_epoch)
}

/// Returns the epochs in `max_checkpoint_interval`, or 0 if they are sealed on request.
fn count_skippable_epochs(draft: &Draft) -> Epoch {
    let settings = draft.view.settings.as_ref();
    let epoch_millis = settings.map_or(0, |settings| settings.get_epoch_interval().as_millis());
    let interval_millis = draft.settings.max_checkpoint_interval.as_millis();
    interval_millis.checked_div(epoch_millis).unwrap_or(0) as Epoch
}

fn has_large_deltas(draft: &Draft) -> bool {
    iterate_stored(draft).any(|stored| {
        let break_even_bytes = stored.byte_count / MAX_STATE_BYTES_PER_DELTA_BYTE;
        stored.min_delta_bytes >= break_even_bytes.max(draft.settings.min_skipped_delta_bytes)
    })
}

/// Iterates over the checkpoints of each worker's primary.
fn iterate_stored<'a>(draft: &'a Draft) -> impl Iterator<Item = &'a StoredCheckpoints> {
    (draft.view.workers.iter().enumerate()).filter_map(|(worker, placement)| {
        (draft.observations).get_checkpoints(&draft.view, placement.primary, worker)
    })
}
