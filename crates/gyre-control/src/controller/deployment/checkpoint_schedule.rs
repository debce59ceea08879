//! Lets workers with two copies skip checkpoints until a new copy needs one, and rolls all of them
//! back if one then has no copy that can continue.

use std::time::Duration;

use gyre_protocol::control::{CheckpointSchedule, InstanceReport, StoredCheckpoints, count_epochs};
use gyre_protocol::{Epoch, Instant, NodeId};

use crate::controller::draft::Draft;

/// Deltas below the state's size divided by this cost less than rewriting the skipped state.
const MAX_STATE_BYTES_PER_DELTA_BYTE: u64 = 1024;

/// The schedule changes this many epochs after the complete one. Twins then mostly learn of a change
/// in time to write identical deltas, which lets a returning node fetch only those that it has missed.
const NOTICE_EPOCHS: Epoch = 8;

/// How long an instance waits for a newer checkpoint while no epoch completes.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct CheckpointScheduler {
    /// The complete epoch, and since when an instance has been waiting for a checkpoint at it.
    stalled_since: Option<(Option<Epoch>, Instant)>,
    /// The committed epoch, and since when this leader has known it.
    committed_since: Option<(Epoch, Instant)>,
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
        let checkpoint_epoch = draft.view.checkpoint_epoch();
        match checkpoint_epoch.filter(|&epoch| self.is_recent(draft, epoch) && may_skip(draft)) {
            None => epochs.end = epochs.end.min(notice_epoch),
            Some(checkpoint_epoch) => {
                let epoch_count = count_epochs_in(draft, draft.settings.max_checkpoint_interval);
                let end_epoch = checkpoint_epoch.saturating_add(epoch_count);
                if epochs.end <= checkpoint_epoch
                    && notice_epoch < end_epoch
                    && has_large_deltas(draft)
                {
                    *epochs = notice_epoch..end_epoch;
                }
            }
        }
        if schedule != draft.view.get_checkpoint_schedule() {
            draft.view.checkpoint_schedule = schedule;
        }
    }

    /// Returns whether `checkpoint_epoch` was committed within `max_checkpoint_interval`. That ends
    /// before the skippable epochs do if an overload has lengthened them.
    fn is_recent(&mut self, draft: &Draft, checkpoint_epoch: Epoch) -> bool {
        let now = draft.state.now;
        (self.committed_since).take_if(|(epoch, _)| *epoch != checkpoint_epoch);
        let (_, since) = *self.committed_since.get_or_insert((checkpoint_epoch, now));
        now - since < draft.settings.max_checkpoint_interval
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
pub(crate) fn roll_back_workers(draft: &mut Draft) {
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

/// Returns whether every worker has a healthy copy and is to have another, and no new copy waits for a
/// checkpoint.
///
/// Skipping continues during the transfers to new copies, which full deltas would make much longer.
/// One checkpoint then serves all of them.
fn may_skip(draft: &Draft) -> bool {
    let view = &draft.view;
    if !draft.has_permanent_copies() || view.get_pending_rollout().is_some() {
        return false;
    }
    let (mut receiver_count, mut ready_count) = (0, 0);
    for (worker, placement) in view.workers.iter().enumerate() {
        let is_compared = (draft.iterate_instances(worker))
            .all(|(_, instance)| instance.first_uncompared_epoch.is_none());
        let mut holders = placement.checkpoint_holders.iter().copied();
        let receivers = holders.clone().filter(|&node| {
            draft.is_usable_host(node) && get_resumable_epoch(draft, node, worker).is_none()
        });
        if !is_compared
            || !holders.any(|node| draft.is_healthy(node, worker))
            || (placement.copy.is_none() && receivers.clone().next().is_none())
        {
            return false;
        }
        for node in receivers {
            receiver_count += 1;
            ready_count += usize::from(has_finished_transfer(draft, node, worker));
        }
    }
    receiver_count == 0 || ready_count < receiver_count
}

/// Returns the last epoch that the instance of `worker` on `node` has retired, if senders have the
/// batches after it.
fn get_resumable_epoch(draft: &Draft, node: NodeId, worker: usize) -> Option<Epoch> {
    let epoch = draft.get_instance(node, worker)?.retired_epoch;
    epoch.filter(|_| epoch >= draft.view.get_released_batch_epoch())
}

/// Returns whether `node` could start an instance of `worker`, or lacks only its last two deltas.
fn has_finished_transfer(draft: &Draft, node: NodeId, worker: usize) -> bool {
    let view = &draft.view;
    let get_newest_epoch =
        |node| (draft.observations.get_checkpoints(view, node, worker))?.get_newest_epoch();
    let max_lag = count_epochs_in(draft, 2 * draft.settings.checkpoint_interval);
    get_newest_epoch(node).is_some_and(|epoch| {
        view.can_replay_from_checkpoint()
            || Some(epoch + max_lag) >= get_newest_epoch(view.workers[worker].primary)
    })
}

/// Returns the epochs in `duration`, or 0 if they are sealed on request.
fn count_epochs_in(draft: &Draft, duration: Duration) -> Epoch {
    let settings = draft.view.settings.as_ref();
    let epoch_millis = settings.map_or(0, |settings| settings.get_epoch_interval().as_millis());
    duration.as_millis().checked_div(epoch_millis).unwrap_or(0) as Epoch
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
