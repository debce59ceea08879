//! The coordinator's record of the rebuilt epochs, and of those that are queued or have failed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use gyre_model::Epoch;
use gyre_model::api::{ErrorCode, RebuildProgress};
use gyre_service::control::ClusterView;

use super::protocol::{RebuildId, RebuildKind, RebuildPlan};
use crate::ApiError;

const MAX_PENDING_REBUILDS: usize = 16;
const MAX_UNPINNED_REPLICAS: usize = 16;

/// An unpinned replica is dropped after this time without a query.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// The same for a replay, which nobody returns to once its reader has caught up.
const REPLAY_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// How long the error of a rebuild is repeated before another attempt is made.
const ERROR_TIMEOUT: Duration = Duration::from_secs(60);

/// The same for a pin, whose attempts need no query and would otherwise occupy the cluster.
const PIN_ERROR_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Cache {
    entries: BTreeMap<Key, Entry>,
}

/// What a rebuild is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Key {
    Epoch(Epoch),
    /// A replay from this epoch that is not ready.
    NewReplay(Epoch),
    /// A ready replay. It moves on, so another one may start from the same epoch.
    Replay(RebuildId),
}

impl Key {
    pub fn from_ready_plan(plan: &RebuildPlan) -> Self {
        match plan.task.goal {
            RebuildKind::Replay => Self::Replay(plan.id),
            _ => Self::Epoch(plan.task.summary.epoch),
        }
    }
}

enum Entry {
    Pending(RebuildProgress),
    Ready {
        plan: Arc<RebuildPlan>,
        used_at: Instant,
    },
    Failed {
        error: ApiError,
        failed_at: Instant,
    },
}

impl Cache {
    /// Returns the replica that covers `epoch`, or the reply to send instead, or `None` if `epoch`
    /// needs a rebuild.
    pub fn find_replica(&mut self, epoch: Epoch) -> Option<Result<Arc<RebuildPlan>, ApiError>> {
        for entry in self.entries.values_mut() {
            if let Entry::Ready { plan, used_at } = entry
                && plan.covers(epoch)
            {
                *used_at = Instant::now();
                return Some(Ok(Arc::clone(plan)));
            }
        }
        self.find_outcome(Key::Epoch(epoch))
    }

    /// Like [`Self::find_replica`], for the latest replay from at most `epoch` that is not `rejected`.
    pub fn find_replay(
        &self,
        epoch: Epoch,
        rejected: &[RebuildId],
    ) -> Option<Result<Arc<RebuildPlan>, ApiError>> {
        let plan = (self.list_replicas().into_iter())
            .filter(|plan| plan.replays(epoch) && !rejected.contains(&plan.id))
            .max_by_key(|plan| plan.task.summary.epoch);
        plan.map(Ok)
            .or_else(|| self.find_outcome(Key::NewReplay(epoch)))
    }

    fn find_outcome(&self, key: Key) -> Option<Result<Arc<RebuildPlan>, ApiError>> {
        match self.entries.get(&key)? {
            Entry::Pending(progress) => Some(Err(ApiError::from_progress(*progress))),
            Entry::Failed { error, .. } => Some(Err(error.clone())),
            Entry::Ready { plan, .. } => Some(Ok(Arc::clone(plan))),
        }
    }

    /// Adds a pending entry for `epoch`, or returns a 429 error if there are too many.
    pub fn enqueue_rebuild(&mut self, key: Key, epoch: Epoch) -> Result<(), ApiError> {
        let is_pending = |entry: &&Entry| matches!(entry, Entry::Pending(_));
        if self.entries.values().filter(is_pending).count() >= MAX_PENDING_REBUILDS {
            let message = format!("{MAX_PENDING_REBUILDS} epochs already wait for a rebuild");
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        self.record_progress(key, RebuildProgress::new(epoch));
        Ok(())
    }

    pub fn record_progress(&mut self, key: Key, progress: RebuildProgress) {
        self.entries.insert(key, Entry::Pending(progress));
    }

    pub fn record_outcome(&mut self, key: Key, outcome: Result<Arc<RebuildPlan>, ApiError>) {
        let now = Instant::now();
        self.entries.remove(&key);
        let key = outcome.as_deref().map_or(key, Key::from_ready_plan);
        let entry = match outcome {
            Ok(plan) => Entry::Ready { plan, used_at: now },
            Err(error) => Entry::Failed {
                error,
                failed_at: now,
            },
        };
        self.entries.insert(key, entry);
    }

    /// Records that the shards of `key` answered a query `idle_time` ago.
    pub fn record_use(&mut self, key: Key, idle_time: Duration) {
        if let Some(Entry::Ready { used_at, .. }) = self.entries.get_mut(&key) {
            *used_at += used_at.elapsed().saturating_sub(idle_time);
        }
    }

    /// Forgets `key`, so that its next query starts a rebuild.
    pub fn remove_entry(&mut self, key: Key) {
        self.entries.remove(&key);
    }

    pub fn list_replicas(&self) -> Vec<Arc<RebuildPlan>> {
        let get_plan = |entry: &Entry| match entry {
            Entry::Ready { plan, .. } => Some(Arc::clone(plan)),
            _ => None,
        };
        self.entries.values().filter_map(get_plan).collect()
    }

    /// Returns the last use and the key of each replica that covers no pin, oldest use first.
    pub fn list_evictable(&self, view: &ClusterView) -> Vec<(Instant, Key)> {
        let describe_entry = |(&key, entry): (&Key, &Entry)| match entry {
            Entry::Ready { plan, used_at } if !view.pins.iter().any(|&pin| plan.covers(pin)) => {
                Some((*used_at, key))
            }
            _ => None,
        };
        let mut replicas: Vec<_> = self.entries.iter().filter_map(describe_entry).collect();
        replicas.sort_unstable();
        replicas
    }

    /// Removes old errors, and the unpinned replicas that are idle, pruned or too many.
    pub fn expire_entries(&mut self, view: &ClusterView) {
        self.entries.retain(|key, entry| match entry {
            Entry::Failed { failed_at, .. } if matches!(key, Key::Epoch(epoch) if view.pins.contains(epoch)) => {
                failed_at.elapsed() < PIN_ERROR_TIMEOUT
            }
            Entry::Failed { failed_at, .. } => failed_at.elapsed() < ERROR_TIMEOUT,
            Entry::Pending(_) | Entry::Ready { .. } => true,
        });
        for (rank, (used_at, key)) in self.list_evictable(view).into_iter().rev().enumerate() {
            let is_expired = match key {
                Key::Epoch(epoch) => used_at.elapsed() >= IDLE_TIMEOUT || epoch < view.oldest_epoch,
                Key::NewReplay(_) | Key::Replay(_) => used_at.elapsed() >= REPLAY_IDLE_TIMEOUT,
            };
            if rank >= MAX_UNPINNED_REPLICAS || is_expired {
                self.remove_entry(key);
            }
        }
    }
}
