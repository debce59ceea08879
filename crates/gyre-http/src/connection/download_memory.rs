//! The memory for what a download must keep in one piece while its client reads.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use gyre_model::Epoch;
use gyre_social::MoveCache;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::sleep;

use super::table::{Connection, STALL_TIMEOUT};
use super::{MemoryPermit, MemoryPool};
use crate::ApiError;

/// Fewer bytes are not counted, because the number of downloads bounds them.
const MIN_HELD_BYTES: usize = 512 << 10;

const EVICTION_INTERVAL: Duration = Duration::from_millis(50);

/// The stall timeout of a download that holds moves. It cannot resume, and a sink pauses for
/// seconds while its destination is slow.
const MOVES_STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// The generation of the workers, and the epoch.
type MovesKey = (u64, Epoch);

/// A connection with its stall timeout.
type Holder = (Arc<Connection>, Duration);

/// Bytes that count once, however many downloads hold them.
#[derive(Default)]
struct Allocation {
    moves: MoveCache,
    permit: OnceCell<MemoryPermit>,
}

/// Limits the bytes that downloads hold.
#[derive(Clone)]
pub(crate) struct DownloadMemory {
    pool: MemoryPool,
    holders: Arc<Mutex<Vec<Holder>>>,
    move_allocations: Arc<Mutex<HashMap<MovesKey, Weak<Allocation>>>>,
    /// The connection on whose behalf this value holds bytes.
    pub(super) connection: Option<Arc<Connection>>,
}

/// Dropping it frees the bytes, unless another download shares them.
pub(crate) struct HeldBytes {
    memory: DownloadMemory,
    allocation: Arc<Allocation>,
}

impl DownloadMemory {
    pub fn new(pool: MemoryPool) -> Self {
        Self {
            pool,
            holders: Arc::default(),
            move_allocations: Arc::default(),
            connection: None,
        }
    }

    /// Takes `byte_count` bytes from the share or the spare memory. Otherwise it waits, in order of
    /// arrival, until the share has them, and meanwhile closes the connections that hold some and do
    /// not read. The caller must hold no others.
    ///
    /// The bytes are those of one batch. Their number is bounded, so a batch above the share is held
    /// while no other has any of it, and a full node can still be backed up.
    pub async fn hold_bytes(self, byte_count: usize) -> Option<HeldBytes> {
        if byte_count < MIN_HELD_BYTES {
            return None;
        }
        let (mut permit, share_bytes) = (self.pool.create_permit(), self.pool.share_bytes);
        let is_granted = self
            .pool
            .try_take_share(&mut permit, byte_count.min(share_bytes))
            || self.pool.try_borrow(&mut permit, byte_count);
        let allocation = Arc::new(Allocation {
            moves: MoveCache::default(),
            permit: OnceCell::new_with(is_granted.then_some(permit)),
        });
        let byte_count = byte_count.min(share_bytes);
        let held_bytes = self.hold_allocation(allocation, byte_count, STALL_TIMEOUT);
        Some(held_bytes.await.expect("byte_count is within the share"))
    }

    /// Like [`Self::hold_bytes`], but all callers with the same `key` share the bytes and the cache.
    /// Fails with 507 if the node cannot give one request `byte_count` bytes.
    pub async fn hold_moves(
        self,
        key: MovesKey,
        byte_count: usize,
    ) -> Result<(MoveCache, Option<HeldBytes>), ApiError> {
        if byte_count < MIN_HELD_BYTES {
            return Ok((MoveCache::default(), None));
        }
        let allocation = {
            let mut allocations = self.move_allocations.lock();
            allocations.retain(|_, allocation| allocation.strong_count() > 0);
            let allocation = allocations
                .get(&key)
                .and_then(Weak::upgrade)
                .unwrap_or_default();
            allocations.insert(key, Arc::downgrade(&allocation));
            allocation
        };
        let held_bytes = self
            .hold_allocation(allocation, byte_count, MOVES_STALL_TIMEOUT)
            .await?;
        Ok((held_bytes.allocation.moves.clone(), Some(held_bytes)))
    }

    async fn hold_allocation(
        self,
        allocation: Arc<Allocation>,
        byte_count: usize,
        stall_timeout: Duration,
    ) -> Result<HeldBytes, ApiError> {
        // The semaphore also assigns bytes to a waiter.
        let holder = self.connection.clone().map(|it| (it, stall_timeout));
        self.holders.lock().extend(holder);
        let held_bytes = HeldBytes {
            memory: self,
            allocation,
        };
        let acquire_permit = || held_bytes.memory.acquire_permit(byte_count);
        held_bytes
            .allocation
            .permit
            .get_or_try_init(acquire_permit)
            .await?;
        Ok(held_bytes)
    }

    async fn acquire_permit(&self, byte_count: usize) -> Result<MemoryPermit, ApiError> {
        let evict_holders = async {
            loop {
                for (connection, stall_timeout) in self.holders.lock().iter() {
                    connection.evict_if_stalled(*stall_timeout);
                }
                sleep(EVICTION_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            permit = self.pool.acquire_permit(byte_count, 0) => permit,
            permit = evict_holders => permit,
        }
    }
}

impl Drop for HeldBytes {
    fn drop(&mut self) {
        let (mut holders, connection) = (self.memory.holders.lock(), &self.memory.connection);
        let is_own = |(holder, _): &Holder| {
            connection
                .as_ref()
                .is_some_and(|it| Arc::ptr_eq(it, holder))
        };
        if let Some(index) = holders.iter().position(is_own) {
            holders.swap_remove(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt, TryStreamExt, stream};
    use tokio::time::timeout;

    use super::super::table::ConnectionTable;
    use super::*;
    use crate::spool::spool_chunks;
    use crate::spool::tests::create_queue;

    const LIMIT_BYTES: usize = 1 << 20;

    fn create_memory(spare_mebibytes: u64) -> DownloadMemory {
        let spare_memory = super::super::create_spare_memory(spare_mebibytes);
        DownloadMemory::new(MemoryPool::new(LIMIT_BYTES, &spare_memory))
    }

    #[tokio::test(start_paused = true)]
    async fn moves_beyond_the_share_need_spare_memory() {
        for (spare_mebibytes, expected) in [(3, false), (4, true)] {
            let result = create_memory(spare_mebibytes).hold_moves((0, 1), 5 << 20);
            assert_eq!(result.await.is_ok(), expected);
        }
    }

    /// Returns how many of four batches that each fill the share are held without a wait.
    fn count_held_batches(spare_mebibytes: u64) -> usize {
        let memory = create_memory(spare_mebibytes);
        let batches = [(); 4].map(|()| memory.clone().hold_bytes(LIMIT_BYTES).now_or_never());
        batches.iter().flatten().count()
    }

    #[tokio::test(start_paused = true)]
    async fn large_batches_wait_for_each_other_only_beyond_the_spare_memory() {
        assert_eq!([0, 2, 9].map(count_held_batches), [1, 3, 4]);
    }

    #[tokio::test(start_paused = true)]
    async fn moves_count_once_until_their_last_download_ends() {
        let memory = create_memory(0);
        let try_hold = |key| memory.clone().hold_moves(key, LIMIT_BYTES).now_or_never();
        let downloads = [(); 2].map(|()| try_hold((0, 1)).expect("the key is shared"));
        for download in downloads {
            assert!(try_hold((0, 2)).is_none() && try_hold((1, 1)).is_none());
            drop(download);
        }
        assert!(try_hold((0, 2)).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn holder_of_moves_is_evicted_only_after_a_long_stall() {
        let registration = ConnectionTable::new(1).register_connection().await.unwrap();
        let (connection, memory) = (&registration.connection, create_memory(0));
        let mut bound_memory = memory.clone();
        bound_memory.connection = Some(Arc::clone(connection));
        let _download = bound_memory.hold_moves((0, 1), LIMIT_BYTES).await;
        connection.block_writes();
        for expected in [false, true] {
            let waiter = memory.clone().hold_moves((0, 2), LIMIT_BYTES);
            assert!(timeout(Duration::from_secs(20), waiter).await.is_err());
            assert_eq!(
                connection.wait_for_eviction().now_or_never().is_some(),
                expected
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_download_does_not_delay_that_of_another_large_epoch() {
        let memory = create_memory(0);
        let moves = memory
            .clone()
            .hold_moves((0, 1), LIMIT_BYTES)
            .await
            .unwrap();
        let rows = stream::iter(0..100).map(|index| Ok(vec![index]));
        let download = spool_chunks(rows.boxed(), moves, create_queue(1 << 30).0);
        let result = timeout(
            Duration::from_secs(1),
            memory.hold_moves((0, 2), LIMIT_BYTES),
        )
        .await;
        assert!(
            matches!(result, Ok(Ok(_))),
            "epoch 2 waits for the reader of epoch 1"
        );
        assert_eq!(download.try_concat().await.unwrap(), Vec::from_iter(0..100));
    }
}
