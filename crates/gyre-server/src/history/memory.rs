//! The memory that rebuilds and replicas share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use gyre_cluster::control::MemoryUsage;
use gyre_model::api::ErrorCode;

use super::History;
use crate::ApiError;

/// How long a rebuild waits for evicted replicas, which live until their downloads end.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const EVICTION_INTERVAL: Duration = Duration::from_millis(200);

/// The default `max_rebuild_bytes` on a system that does not report its memory.
const FALLBACK_MAX_BYTES: u64 = 1 << 30;

/// One rebuild's share of the reserved memory, which is released on drop.
pub(super) struct Reservation {
    byte_count: u64,
    total_bytes: Arc<AtomicU64>,
}

impl Reservation {
    pub fn byte_count(&self) -> u64 {
        self.byte_count
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

impl History {
    pub(super) fn create_reservation(&self) -> Reservation {
        Reservation {
            byte_count: 0,
            total_bytes: Arc::clone(&self.reserved_bytes),
        }
    }

    /// Grows `reservation` to at least `byte_count`, evicting unpinned replicas if necessary.
    ///
    /// The caller must hold `rebuild_lock`, so that no other reservation grows.
    pub(super) async fn reserve_memory(
        &self,
        reservation: &mut Reservation,
        byte_count: u64,
    ) -> Result<(), ApiError> {
        let started_at = Instant::now();
        while reservation.byte_count < byte_count {
            let (max_bytes, spare_bytes) = self.measure_limits();
            let other_bytes = self.reserved_bytes.load(Relaxed) - reservation.byte_count;
            if byte_count + other_bytes <= max_bytes && byte_count <= spare_bytes {
                let added_bytes = byte_count - reservation.byte_count;
                self.reserved_bytes.fetch_add(added_bytes, Relaxed);
                reservation.byte_count = byte_count;
                break;
            }
            let view = self.node.get_view().unwrap_or_default();
            let pinned_bytes = self.cache.lock().count_pinned_bytes(&view);
            let evictable_bytes = other_bytes.saturating_sub(pinned_bytes);
            if byte_count + pinned_bytes > max_bytes
                || byte_count > spare_bytes.saturating_add(evictable_bytes)
            {
                let message = format!(
                    "the rebuild needs at least {byte_count} bytes of memory, but on node {} \
                     max_rebuild_bytes is {max_bytes}, pins use {pinned_bytes}, and {spare_bytes} \
                     bytes are spare; delete pins, raise max_rebuild_bytes, or query a node with \
                     more memory",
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

    /// Returns the limit on all reservations, and the memory left before the node refuses input.
    fn measure_limits(&self) -> (u64, u64) {
        let usage = self.node.measure_memory();
        let max_bytes = match self.node.settings().max_rebuild_bytes {
            0 => usage.map_or(FALLBACK_MAX_BYTES, |usage| usage.limit_bytes / 4),
            max_bytes => max_bytes,
        };
        let get_spare_bytes =
            |usage: MemoryUsage| usage.threshold_bytes().saturating_sub(usage.resident_bytes);
        (max_bytes, usage.map_or(u64::MAX, get_spare_bytes))
    }
}
