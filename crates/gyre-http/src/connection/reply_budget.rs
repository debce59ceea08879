//! The memory that all requests of a node share.
//!
//! A large reply reserves an estimate from a [`MemoryPool`] before it is built. Every reply then counts
//! with its real length until the socket has taken it. Each of the two sums has the same share, and so
//! has the [`DownloadMemory`].

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use bytes::Bytes;
use gyre_model::api::ErrorCode;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

use super::table::{Connection, ConnectionTable};
use super::{DownloadMemory, MemoryPermit, MemoryPool, SpareMemory};
use crate::ApiError;
use crate::body::BodyBudget;

/// The memory that one row takes while it is fetched, decoded and formatted.
pub(crate) const BYTES_PER_ROW: usize = 256;

/// A smaller estimate never waits, so that bulk readers do not delay other queries and subscribers.
pub(super) const MIN_RESERVED_BYTES: usize = 64 << 10;

/// The wait for memory after which a request is answered with 429.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);

/// A page of the log is usually 1 MiB, but has at least one batch. A node reads one page at a time
/// per this many bytes of its limit, and at least the minimum.
const BYTES_PER_LOG_READ: usize = 8 << 20;
const MIN_LOG_READ_COUNT: usize = 2;

const EVICTION_INTERVAL: Duration = Duration::from_millis(50);

/// Limits the memory of a node's requests and replies. Handlers extract it from the request.
#[derive(Clone)]
pub struct ReplyBudget(Arc<BudgetCounters>, DownloadMemory);

struct BudgetCounters {
    limit_bytes: usize,
    replies: MemoryPool,
    batches: BodyBudget,
    documents: BodyBudget,
    log_reads: Arc<Semaphore>,
    /// Its receivers are notified only when it crosses `limit_bytes`.
    unsent_bytes: watch::Sender<usize>,
}

impl ReplyBudget {
    pub(crate) fn new(limit_bytes: usize, spare_memory: &Arc<SpareMemory>) -> Self {
        let create_pool = || MemoryPool::new(limit_bytes, spare_memory);
        let log_read_count = MIN_LOG_READ_COUNT.max(limit_bytes / BYTES_PER_LOG_READ);
        let counters = BudgetCounters {
            limit_bytes,
            replies: create_pool(),
            batches: BodyBudget::for_batches(limit_bytes, spare_memory),
            documents: BodyBudget::new(create_pool()),
            log_reads: Arc::new(Semaphore::new(log_read_count)),
            unsent_bytes: watch::Sender::new(0),
        };
        Self(Arc::new(counters), DownloadMemory::new(create_pool()))
    }

    /// Returns this budget for a request on `connection`.
    pub(super) fn bind_connection(&self, connection: &Arc<Connection>) -> Self {
        let mut budget = self.clone();
        budget.1.connection = Some(Arc::clone(connection));
        budget
    }

    pub(crate) fn get_download_memory(&self) -> DownloadMemory {
        self.1.clone()
    }

    /// Returns the budget of the batches that are to be saved. No other request can use up its share.
    pub(crate) fn get_batch_budget(&self) -> &BodyBudget {
        &self.0.batches
    }

    /// Returns the budget of all other request bodies.
    pub(crate) fn get_body_budget(&self) -> &BodyBudget {
        &self.0.documents
    }

    /// Returns what limits the concurrent reads of pages from the input log.
    pub(crate) fn get_log_read_limit(&self) -> &Arc<Semaphore> {
        &self.0.log_reads
    }

    /// Waits, in order of arrival, until a reply that needs `estimated_bytes` may be built.
    ///
    /// The permit must not be held while waiting for the client or for an epoch.
    pub(crate) async fn reserve_bytes(
        &self,
        estimated_bytes: usize,
    ) -> Result<MemoryPermit, ApiError> {
        self.reserve_at_least(estimated_bytes, 0).await
    }

    /// Like [`Self::reserve_bytes`], with the parameters of [`MemoryPool::acquire_permit`].
    pub(super) async fn reserve_at_least(
        &self,
        required_bytes: usize,
        desired_bytes: usize,
    ) -> Result<MemoryPermit, ApiError> {
        let pool = &self.0.replies;
        if required_bytes.max(desired_bytes) < MIN_RESERVED_BYTES {
            return Ok(pool.create_permit());
        }
        let reserve = async {
            let permit = pool.acquire_permit(required_bytes, desired_bytes).await?;
            self.wait_for_capacity().await;
            Ok(permit)
        };
        (timeout(RESERVATION_TIMEOUT, reserve).await).map_err(|_| self.create_overload_error())?
    }

    /// Makes `permit` cover `byte_count` bytes. Returns `false` if that would have to wait.
    pub(super) fn try_grow_permit(&self, permit: &mut MemoryPermit, byte_count: usize) -> bool {
        let pool = &self.0.replies;
        byte_count <= permit.count_bytes()
            || *self.0.unsent_bytes.borrow() <= self.0.limit_bytes
                && match byte_count <= pool.share_bytes {
                    true => pool.try_take_share(permit, byte_count),
                    false => pool.try_borrow(permit, byte_count),
                }
    }

    pub(super) fn create_overload_error(&self) -> ApiError {
        let message = format!(
            "this node already buffers {} bytes of replies; retry, or request fewer rows",
            self.0.limit_bytes
        );
        ApiError::new(ErrorCode::Overloaded, message)
    }

    /// Like [`Self::reserve_bytes`], for a reply of `row_count` rows.
    pub(crate) async fn reserve_rows(&self, row_count: usize) -> Result<MemoryPermit, ApiError> {
        self.reserve_bytes(row_count * BYTES_PER_ROW).await
    }

    /// Waits until the unsent bytes are within the limit.
    pub(crate) async fn wait_for_capacity(&self) {
        let mut receiver = self.0.unsent_bytes.subscribe();
        _ = (receiver.wait_for(|&bytes| bytes <= self.0.limit_bytes)).await;
    }

    /// Counts `bytes` as unsent on `connection` until the result is dropped.
    pub(super) fn track_chunk(&self, connection: &Arc<Connection>, bytes: Bytes) -> Bytes {
        self.add_unsent_bytes(connection, bytes.len() as isize);
        Bytes::from_owner(UnsentChunk {
            bytes,
            budget: self.clone(),
            connection: Arc::clone(connection),
        })
    }

    /// Closes the connections of `table` that do not read, whenever the limit is exceeded.
    pub(super) async fn enforce_limit(self, table: Arc<ConnectionTable>) {
        let (mut receiver, limit_bytes) = (self.0.unsent_bytes.subscribe(), self.0.limit_bytes);
        loop {
            _ = receiver.wait_for(|&bytes| bytes > limit_bytes).await;
            let excess_bytes = receiver.borrow().saturating_sub(limit_bytes / 2);
            table.evict_stalled_connections(excess_bytes);
            sleep(EVICTION_INTERVAL).await;
        }
    }

    fn add_unsent_bytes(&self, connection: &Connection, byte_count: isize) {
        connection.add_unsent_bytes(byte_count);
        self.0.unsent_bytes.send_if_modified(|unsent_bytes| {
            let was_exceeded = *unsent_bytes > self.0.limit_bytes;
            *unsent_bytes = unsent_bytes.strict_add_signed(byte_count);
            was_exceeded != (*unsent_bytes > self.0.limit_bytes)
        });
    }
}

impl<S: Sync> FromRequestParts<S> for ReplyBudget {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let budget = parts.extensions.get::<Self>();
        Ok(budget.expect("`serve` attaches the budget").clone())
    }
}

struct UnsentChunk {
    bytes: Bytes,
    budget: ReplyBudget,
    connection: Arc<Connection>,
}

impl AsRef<[u8]> for UnsentChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for UnsentChunk {
    fn drop(&mut self) {
        (self.budget).add_unsent_bytes(&self.connection, -(self.bytes.len() as isize));
    }
}

#[cfg(test)]
mod tests {
    use super::super::create_spare_memory;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_large_replies_wait_for_reservations_and_unsent_bytes() {
        let budget = ReplyBudget::new(1 << 20, &create_spare_memory(0));
        let get_error_code = async |bytes| Some(budget.reserve_bytes(bytes).await.err()?.code());
        let expected_code = Some(ErrorCode::InsufficientMemory);
        assert_eq!(get_error_code(5 << 20).await, expected_code);
        let permit = budget.reserve_bytes(1 << 20).await.unwrap();
        assert_eq!(get_error_code(1 << 17).await, Some(ErrorCode::Overloaded));
        drop(permit);

        let registration = ConnectionTable::new(1).register_connection().await.unwrap();
        let chunk = budget.track_chunk(&registration.connection, vec![0; 2 << 20].into());
        assert_eq!(get_error_code(1 << 17).await, Some(ErrorCode::Overloaded));
        assert_eq!(get_error_code(1 << 10).await, None);
        drop(chunk);
        assert_eq!(get_error_code(1 << 17).await, None);
    }
}
