//! The rebuilt epochs of one node, and those that are queued or have failed.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use gyre_cluster::control::ClusterView;
use gyre_model::Epoch;
use gyre_model::api::{ErrorCode, RebuildProgress};

use super::Replica;
use crate::ApiError;

const MAX_PENDING_REBUILDS: usize = 16;
const MAX_UNPINNED_REPLICAS: usize = 16;

/// An unpinned replica is dropped after this time without a query.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// How long a new replica that nobody has queried is exempt from eviction. Without this, two
/// clients could evict each other's epochs between their retries forever.
const FIRST_QUERY_TIMEOUT: Duration = Duration::from_secs(5);

/// How long the error of a rebuild is repeated before another attempt is made.
const TRANSIENT_ERROR_TIMEOUT: Duration = Duration::from_secs(2);
const PERMANENT_ERROR_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Cache {
    entries: BTreeMap<Epoch, Entry>,
}

enum Entry {
    Pending(RebuildProgress),
    Ready {
        replica: Replica,
        used_at: Instant,
        evictable_at: Instant,
    },
    Failed {
        error: ApiError,
        expires_at: Instant,
    },
}

impl Cache {
    pub fn contains_epoch(&self, epoch: Epoch) -> bool {
        self.entries.contains_key(&epoch)
    }

    /// Adds a pending entry for `epoch` unless it has an entry, and returns whether it did.
    pub fn enqueue_rebuild(&mut self, epoch: Epoch) -> Result<bool, ApiError> {
        if self.contains_epoch(epoch) {
            return Ok(false);
        }
        let is_pending = |entry: &&Entry| matches!(entry, Entry::Pending(_));
        if self.entries.values().filter(is_pending).count() >= MAX_PENDING_REBUILDS {
            let message = format!("this node already has {MAX_PENDING_REBUILDS} epochs to rebuild");
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        self.record_progress(RebuildProgress::new(epoch));
        Ok(true)
    }

    pub fn record_progress(&mut self, progress: RebuildProgress) {
        self.entries
            .insert(progress.epoch, Entry::Pending(progress));
    }

    pub fn record_outcome(&mut self, epoch: Epoch, outcome: Result<Replica, ApiError>) {
        let now = Instant::now();
        let entry = match outcome {
            Ok(replica) => Entry::Ready {
                replica,
                used_at: now,
                evictable_at: now + FIRST_QUERY_TIMEOUT,
            },
            Err(error) if error.is_transient() => Entry::Failed {
                error,
                expires_at: now + TRANSIENT_ERROR_TIMEOUT,
            },
            Err(error) => Entry::Failed {
                error,
                expires_at: now + PERMANENT_ERROR_TIMEOUT,
            },
        };
        self.entries.insert(epoch, entry);
    }

    /// Returns the replica of `epoch`, which must have an entry, or the reply to send instead.
    pub fn get_replica(&mut self, epoch: Epoch) -> Result<Replica, ApiError> {
        match self.entries.get_mut(&epoch).expect("epoch has an entry") {
            Entry::Pending(progress) => Err(ApiError::from_progress(*progress)),
            Entry::Failed { error, .. } => Err(error.clone()),
            Entry::Ready {
                replica,
                used_at,
                evictable_at,
            } => {
                *used_at = Instant::now();
                *evictable_at = *used_at;
                Ok(replica.clone())
            }
        }
    }

    /// Removes old errors, and the replicas that are idle, pruned, stopped or too many.
    pub fn expire_entries(&mut self, view: &ClusterView) {
        self.entries.retain(|epoch, entry| match entry {
            Entry::Pending(_) => true,
            Entry::Failed { expires_at, .. } => Instant::now() < *expires_at,
            Entry::Ready {
                replica, used_at, ..
            } => {
                let is_in_use = *epoch >= view.oldest_epoch && used_at.elapsed() < IDLE_TIMEOUT;
                replica.is_running() && (is_in_use || view.pins.contains(epoch))
            }
        });
        while self.list_evictable(view).count() > MAX_UNPINNED_REPLICAS {
            self.evict_replica(view);
        }
    }

    /// Drops the least recently used replica among those that may be evicted, if there is one.
    pub fn evict_replica(&mut self, view: &ClusterView) {
        if let Some((_, epoch)) = self.list_evictable(view).min() {
            self.entries.remove(&epoch);
        }
    }

    /// Returns the memory reserved by the replicas of pinned epochs.
    pub fn count_pinned_bytes(&self, view: &ClusterView) -> u64 {
        let get_bytes = |epoch| match self.entries.get(epoch) {
            Some(Entry::Ready { replica, .. }) => replica.reserved_bytes,
            _ => 0,
        };
        view.pins.iter().map(get_bytes).sum()
    }

    fn list_evictable(&self, view: &ClusterView) -> impl Iterator<Item = (Instant, Epoch)> {
        let now = Instant::now();
        (self.entries.iter()).filter_map(move |(epoch, entry)| match *entry {
            Entry::Ready {
                used_at,
                evictable_at,
                ..
            } if evictable_at <= now && !view.pins.contains(epoch) => Some((used_at, *epoch)),
            _ => None,
        })
    }
}
