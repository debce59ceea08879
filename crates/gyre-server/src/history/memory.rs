//! The memory that rebuilds and replicas share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use gyre_model::api::ErrorCode;

use super::History;
use crate::ApiError;

/// How long a rebuild waits for evicted replicas, which live until their downloads end.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const EVICTION_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct MemoryBudget {
    max_bytes: u64,
    available_bytes: Arc<AtomicU64>,
}

impl MemoryBudget {
    pub fn new(max_bytes: u64) -> Self {
        Self {
            max_bytes,
            available_bytes: Arc::new(max_bytes.into()),
        }
    }

    pub fn create_reservation(&self) -> Reservation {
        Reservation {
            byte_count: 0,
            available_bytes: Arc::clone(&self.available_bytes),
        }
    }
}

/// A share of a [`MemoryBudget`], which is returned on drop.
pub(super) struct Reservation {
    byte_count: u64,
    available_bytes: Arc<AtomicU64>,
}

impl Reservation {
    pub fn byte_count(&self) -> u64 {
        self.byte_count
    }

    fn try_grow(&mut self, byte_count: u64) -> bool {
        let missing_bytes = byte_count.saturating_sub(self.byte_count);
        let subtract = |available_bytes: u64| available_bytes.checked_sub(missing_bytes);
        let is_granted = (self.available_bytes)
            .fetch_update(Relaxed, Relaxed, subtract)
            .is_ok();
        if is_granted {
            self.byte_count += missing_bytes;
        }
        is_granted
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.available_bytes.fetch_add(self.byte_count, Relaxed);
    }
}

impl History {
    /// Grows `reservation` to at least `byte_count`, evicting unpinned replicas if necessary.
    pub(super) async fn reserve_memory(
        &self,
        reservation: &mut Reservation,
        byte_count: u64,
    ) -> Result<(), ApiError> {
        let started_at = Instant::now();
        while !reservation.try_grow(byte_count) {
            let view = self.node.get_view().unwrap_or_default();
            let max_bytes = self.memory.max_bytes;
            let pinned_bytes = self.cache.lock().count_pinned_bytes(&view);
            if byte_count + pinned_bytes > max_bytes {
                let message = format!(
                    "the rebuild needs at least {byte_count} bytes of memory, but max_rebuild_bytes \
                     is {max_bytes} on node {} and pins use {pinned_bytes}; delete pins, or query a \
                     node that runs with a larger --set max_rebuild_bytes",
                    self.node.node_id(),
                );
                return Err(ApiError::new(ErrorCode::InsufficientMemory, message));
            }
            if started_at.elapsed() > RELEASE_TIMEOUT {
                let message = "downloads of other old epochs hold the memory for rebuilds";
                return Err(ApiError::new(ErrorCode::Overloaded, message));
            }
            self.cache.lock().evict_replica(&view);
            tokio::time::sleep(EVICTION_INTERVAL).await;
        }
        Ok(())
    }
}
