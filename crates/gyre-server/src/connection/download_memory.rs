//! The memory for what a download must keep in one piece while its client reads.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use super::table::Connection;

/// Fewer bytes are not counted, because the number of downloads bounds them.
const MIN_HELD_BYTES: usize = 512 << 10;

const EVICTION_INTERVAL: Duration = Duration::from_millis(50);

/// Limits the bytes that downloads hold. A larger piece is held while no other is.
#[derive(Clone)]
pub(crate) struct DownloadMemory {
    limit_bytes: usize,
    free_bytes: Arc<Semaphore>,
    holders: Arc<Mutex<Vec<Arc<Connection>>>>,
    /// The connection on whose behalf this value holds bytes.
    pub(super) connection: Option<Arc<Connection>>,
}

/// Dropping it frees the bytes.
pub(crate) struct HeldBytes {
    memory: DownloadMemory,
    permit: Option<OwnedSemaphorePermit>,
}

impl DownloadMemory {
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            limit_bytes,
            free_bytes: Arc::new(Semaphore::new(limit_bytes)),
            holders: Arc::default(),
            connection: None,
        }
    }

    /// Waits, in order of arrival, until `byte_count` bytes are free, and meanwhile closes the
    /// connections that hold some and do not read. The caller must hold no others.
    pub async fn hold_bytes(self, byte_count: usize) -> Option<HeldBytes> {
        if byte_count < MIN_HELD_BYTES {
            return None;
        }
        let permit_count = byte_count.min(self.limit_bytes) as u32;
        // The semaphore also assigns bytes to a waiter.
        self.holders.lock().extend(self.connection.clone());
        let mut held_bytes = HeldBytes {
            memory: self,
            permit: None,
        };
        let memory = &held_bytes.memory;
        let evict_holders = async {
            loop {
                (memory.holders.lock().iter()).for_each(|holder| holder.evict_if_stalled());
                sleep(EVICTION_INTERVAL).await;
            }
        };
        held_bytes.permit = tokio::select! {
            biased;
            permit = Arc::clone(&memory.free_bytes).acquire_many_owned(permit_count) => permit.ok(),
            permit = evict_holders => permit,
        };
        Some(held_bytes)
    }
}

impl Drop for HeldBytes {
    fn drop(&mut self) {
        let (mut holders, connection) = (self.memory.holders.lock(), &self.memory.connection);
        let is_own = |holder| {
            connection
                .as_ref()
                .is_some_and(|it| Arc::ptr_eq(it, holder))
        };
        if let Some(index) = holders.iter().position(is_own) {
            holders.swap_remove(index);
        }
    }
}
