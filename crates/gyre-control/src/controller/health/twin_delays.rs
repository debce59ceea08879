//! Times how long each worker with two copies has depended on one of them.
//!
//! Most faults end within `max_repair_delay`. Until then senders keep the batches that the other copy
//! lacks, and no checkpoint is committed without it. A copy that was paused then continues without a
//! restore, and one that returns still has the committed checkpoint if its twin's turns out corrupt.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::Instant;
use gyre_protocol::control::{CHECKPOINT_COPY_COUNT, DeploymentRole, StoredCheckpoints};

use crate::controller::draft::Draft;

/// The longest delay of a candidate, whose takeover should not wait for a slow copy. It covers the
/// time between two twins' saves. It does not apply to the first commit, because a takeover needs a
/// second holder once anyway.
const MAX_CANDIDATE_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct TwinDelays {
    /// Since when only one live node has had the newest run of each worker, or the last commit if
    /// that is later.
    unreplicated_since: BTreeMap<usize, Instant>,
    /// Whether some retained batches fit on no disk, which ends all delays.
    is_space_short: bool,
}

impl TwinDelays {
    pub fn update_timers(&mut self, draft: &Draft) {
        let (view, now) = (&draft.view, draft.state.now);
        let previous = std::mem::take(self);
        if !draft.has_permanent_copies() {
            return;
        }
        self.is_space_short = draft.is_batch_space_short();
        for (worker, placement) in view.workers.iter().enumerate() {
            let holders = (placement.checkpoint_holders.iter()).filter(|&&node| view.is_live(node));
            let epochs = holders.map(|&node| {
                let stored = draft.observations.get_checkpoints(view, node, worker);
                stored.and_then(StoredCheckpoints::get_newest_epoch)
            });
            let newest_epoch = epochs.clone().max().flatten();
            if epochs.filter(|&epoch| epoch == newest_epoch).count() < CHECKPOINT_COPY_COUNT {
                let since = previous.unreplicated_since.get(&worker).unwrap_or(&now);
                self.unreplicated_since.insert(worker, *since);
            }
        }
    }

    /// Restarts the delay of commits, so that a successor has that long to fetch each checkpoint.
    pub fn record_commit(&mut self) {
        self.unreplicated_since.clear();
    }

    /// Returns whether a commit has to wait for a second holder of the checkpoint of `worker`.
    pub fn is_holder_awaited(&self, draft: &Draft, worker: usize) -> bool {
        let since = self.unreplicated_since.get(&worker);
        let now = draft.state.now;
        let delay = match draft.view.get_role() {
            DeploymentRole::Candidate if draft.view.committed_checkpoint.is_some() => {
                MAX_CANDIDATE_DELAY.min(draft.settings.max_repair_delay)
            }
            _ => draft.settings.max_repair_delay,
        };
        !self.is_space_short && now - *since.unwrap_or(&now) < delay
    }
}
