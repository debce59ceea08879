//! The coordinator's record of the rebuilt epochs, and of those that are queued or have failed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use gyre_cluster::control::ClusterView;
use gyre_model::Epoch;
use gyre_model::api::{ErrorCode, RebuildProgress};

use super::protocol::Plan;
use crate::ApiError;

const MAX_PENDING_REBUILDS: usize = 16;
const MAX_UNPINNED_REPLICAS: usize = 16;

/// An unpinned replica is dropped after this time without a query.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// How long the error of a rebuild is repeated before another attempt is made.
const ERROR_TIMEOUT: Duration = Duration::from_secs(60);

/// The same for a pin, whose attempts need no query and would otherwise occupy the cluster.
const PIN_ERROR_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Cache {
    entries: BTreeMap<Epoch, Entry>,
}

enum Entry {
    Pending(RebuildProgress),
    Ready { plan: Arc<Plan>, used_at: Instant },
    Failed { error: ApiError, failed_at: Instant },
}

impl Cache {
    /// Returns the replica that covers `epoch`, or the reply to send instead, or `None` if `epoch`
    /// needs a rebuild.
    pub fn find_replica(&mut self, epoch: Epoch) -> Option<Result<Arc<Plan>, ApiError>> {
        for entry in self.entries.values_mut() {
            if let Entry::Ready { plan, used_at } = entry
                && plan.covers(epoch)
            {
                *used_at = Instant::now();
                return Some(Ok(Arc::clone(plan)));
            }
        }
        match self.entries.get(&epoch)? {
            Entry::Pending(progress) => Some(Err(ApiError::from_progress(*progress))),
            Entry::Failed { error, .. } => Some(Err(error.clone())),
            Entry::Ready { .. } => unreachable!("the replica of epoch {epoch} covers it"),
        }
    }

    /// Adds a pending entry for `epoch`, or returns a 429 error if there are too many.
    pub fn enqueue_rebuild(&mut self, epoch: Epoch) -> Result<(), ApiError> {
        let is_pending = |entry: &&Entry| matches!(entry, Entry::Pending(_));
        if self.entries.values().filter(is_pending).count() >= MAX_PENDING_REBUILDS {
            let message = format!("{MAX_PENDING_REBUILDS} epochs already wait for a rebuild");
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        self.record_progress(RebuildProgress::new(epoch));
        Ok(())
    }

    pub fn record_progress(&mut self, progress: RebuildProgress) {
        self.entries
            .insert(progress.epoch, Entry::Pending(progress));
    }

    pub fn record_outcome(&mut self, epoch: Epoch, outcome: Result<Arc<Plan>, ApiError>) {
        let now = Instant::now();
        let entry = match outcome {
            Ok(plan) => Entry::Ready { plan, used_at: now },
            Err(error) => Entry::Failed {
                error,
                failed_at: now,
            },
        };
        self.entries.insert(epoch, entry);
    }

    /// Records that the shards of the replica of `epoch` answered a query `idle_time` ago.
    pub fn record_use(&mut self, epoch: Epoch, idle_time: Duration) {
        if let Some(Entry::Ready { used_at, .. }) = self.entries.get_mut(&epoch) {
            *used_at += used_at.elapsed().saturating_sub(idle_time);
        }
    }

    /// Forgets `epoch`, so that its next query starts a rebuild.
    pub fn remove_epoch(&mut self, epoch: Epoch) {
        self.entries.remove(&epoch);
    }

    pub fn list_replicas(&self) -> Vec<Arc<Plan>> {
        let get_plan = |entry: &Entry| match entry {
            Entry::Ready { plan, .. } => Some(Arc::clone(plan)),
            _ => None,
        };
        self.entries.values().filter_map(get_plan).collect()
    }

    /// Returns the last use and the epoch of each replica that covers no pin, oldest use first.
    pub fn list_evictable(&self, view: &ClusterView) -> Vec<(Instant, Epoch)> {
        let describe_entry = |(&epoch, entry): (&Epoch, &Entry)| match entry {
            Entry::Ready { plan, used_at } if !view.pins.iter().any(|&pin| plan.covers(pin)) => {
                Some((*used_at, epoch))
            }
            _ => None,
        };
        let mut replicas: Vec<_> = self.entries.iter().filter_map(describe_entry).collect();
        replicas.sort_unstable();
        replicas
    }

    /// Removes old errors, and the unpinned replicas that are idle, pruned or too many.
    pub fn expire_entries(&mut self, view: &ClusterView) {
        self.entries.retain(|epoch, entry| match entry {
            Entry::Failed { failed_at, .. } if view.pins.contains(epoch) => {
                failed_at.elapsed() < PIN_ERROR_TIMEOUT
            }
            Entry::Failed { failed_at, .. } => failed_at.elapsed() < ERROR_TIMEOUT,
            Entry::Pending(_) | Entry::Ready { .. } => true,
        });
        for (rank, (used_at, epoch)) in self.list_evictable(view).into_iter().rev().enumerate() {
            if rank >= MAX_UNPINNED_REPLICAS
                || used_at.elapsed() >= IDLE_TIMEOUT
                || epoch < view.oldest_epoch
            {
                self.remove_epoch(epoch);
            }
        }
    }
}
