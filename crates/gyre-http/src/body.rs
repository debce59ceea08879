//! Reading request bodies in bounded time and memory.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::StreamExt;
use gyre_model::MAX_BATCH_BYTES;
use gyre_model::api::ErrorCode;
use serde::de::DeserializeOwned;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::ApiError;
use crate::connection::{MemoryPermit, MemoryPool, SpareMemory};

/// The bytes of request bodies that one budget holds at once, however much memory is spare.
const MAX_BUFFERED_BYTES: usize = 256 << 20;

/// The memory per byte of a body: the buffer, and its copy or its parsed form.
const BYTES_PER_BODY_BYTE: usize = 2;

/// The limit of a body that is one JSON document.
const MAX_DOCUMENT_BYTES: usize = 1 << 20;

/// A buffer starts with the declared length, up to this multiple of the first chunk.
const MAX_PREALLOCATION_FACTOR: usize = 16;

/// How long a body may pause, and how far it may lag behind [`MIN_BYTES_PER_SECOND`].
const READ_TIMEOUT: Duration = Duration::from_secs(10);

const MIN_BYTES_PER_SECOND: f64 = 16_384.0;

/// The memory that request bodies share.
pub(crate) struct BodyBudget {
    free_length: Arc<Semaphore>,
    pool: MemoryPool,
}

/// A complete body. It counts against the budget until `reservation` is dropped.
pub(crate) struct BufferedBody {
    pub bytes: Bytes,
    pub reservation: BodyReservation,
}

pub(crate) struct BodyReservation {
    length: OwnedSemaphorePermit,
    memory: MemoryPermit,
}

impl BodyBudget {
    pub fn new(pool: MemoryPool) -> Self {
        Self {
            free_length: Arc::new(Semaphore::new(MAX_BUFFERED_BYTES)),
            pool,
        }
    }

    /// Returns a budget that holds bodies of `share_bytes`, or else one batch, without spare memory.
    pub fn for_batches(share_bytes: usize, spare_memory: &Arc<SpareMemory>) -> Self {
        let share_bytes = BYTES_PER_BODY_BYTE * share_bytes.max(MAX_BATCH_BYTES);
        Self::new(MemoryPool::new(share_bytes, spare_memory))
    }

    /// Reads `body`, unless it exceeds `max_bytes`, arrives too slowly or exhausts the budget.
    ///
    /// Memory is reserved as bytes arrive, so that a declared length alone reserves nothing.
    pub async fn read_body(&self, body: Body, max_bytes: usize) -> Result<BufferedBody, ApiError> {
        let check_length = |byte_count: u64| {
            if byte_count <= max_bytes as u64 {
                return Ok(());
            }
            let message =
                format!("the body exceeds {max_bytes} bytes; nothing was saved; split it");
            Err(ApiError::new(ErrorCode::PayloadTooLarge, message))
        };
        let declared_length = body.size_hint().lower();
        check_length(declared_length)?;

        let mut chunks = body.into_data_stream();
        let mut bytes = Vec::new();
        let mut reservation = self.create_reservation();
        let start = Instant::now();
        loop {
            let time_earned = Duration::from_secs_f64(bytes.len() as f64 / MIN_BYTES_PER_SECOND);
            let deadline = Instant::now().min(start + time_earned) + READ_TIMEOUT;
            let chunk = timeout_at(deadline, chunks.next()).await.map_err(|_| {
                let message = format!(
                    "the body is too slow: got {} bytes in {:.0?}; nothing was saved",
                    bytes.len(),
                    start.elapsed()
                );
                ApiError::new(ErrorCode::RequestTimeout, message)
            })?;
            let Some(chunk) = chunk else {
                return Ok(BufferedBody {
                    bytes: bytes.into(),
                    reservation,
                });
            };
            let chunk = chunk.map_err(|error| {
                ApiError::invalid_request(format!("cannot read the body: {error}"))
            })?;
            check_length((bytes.len() + chunk.len()) as u64)?;
            self.extend_reservation(&mut reservation, chunk.len())?;
            if bytes.is_empty() {
                bytes.reserve(
                    (declared_length as usize).min(MAX_PREALLOCATION_FACTOR * chunk.len()),
                );
            }
            bytes.extend_from_slice(&chunk);
        }
    }

    /// Reads `body` as one JSON document.
    pub async fn read_json<T: DeserializeOwned>(&self, body: Body) -> Result<T, ApiError> {
        let body = self.read_body(body, MAX_DOCUMENT_BYTES).await?;
        let document = axum::Json::from_bytes(&body.bytes);
        Ok(document
            .map_err(|rejection| ApiError::invalid_request(rejection.body_text()))?
            .0)
    }

    fn create_reservation(&self) -> BodyReservation {
        let length = Arc::clone(&self.free_length).try_acquire_many_owned(0);
        BodyReservation {
            length: length.expect("free_length is never closed"),
            memory: self.pool.create_permit(),
        }
    }

    /// Adds `byte_count` bytes of a body to `reservation`.
    fn extend_reservation(
        &self,
        BodyReservation { length, memory }: &mut BodyReservation,
        byte_count: usize,
    ) -> Result<(), ApiError> {
        let memory_bytes = BYTES_PER_BODY_BYTE * (length.num_permits() + byte_count);
        if let Ok(permit) = Arc::clone(&self.free_length).try_acquire_many_owned(byte_count as u32)
            && (self.pool.try_take_share(memory, memory_bytes)
                || self.pool.try_borrow(memory, memory_bytes))
        {
            length.merge(permit);
            return Ok(());
        }
        self.pool.check_capacity(memory_bytes)?;
        let message = format!(
            "this node already buffers {} bytes of requests; nothing was saved",
            MAX_BUFFERED_BYTES - self.free_length.available_permits()
        );
        Err(ApiError::new(ErrorCode::Overloaded, message))
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use super::*;
    use crate::connection::create_spare_memory;

    /// Creates a body without a declared length, with `interval` before each chunk.
    fn create_body(chunk_count: usize, chunk_bytes: usize, interval: Duration) -> Body {
        Body::from_stream(
            futures::stream::iter(0..chunk_count).then(move |_| async move {
                tokio::time::sleep(interval).await;
                Ok::<_, Infallible>(vec![0; chunk_bytes])
            }),
        )
    }

    async fn get_error_code(budget: &BodyBudget, body: Body) -> Option<ErrorCode> {
        let error = budget.read_body(body, 1 << 20).await.err()?;
        Some(error.into_reply().error.code)
    }

    #[tokio::test(start_paused = true)]
    async fn oversized_paused_and_trickling_bodies_are_refused() {
        let budget = BodyBudget::for_batches(0, &create_spare_memory(300));
        let second = Duration::from_secs(1);
        let cases = [
            (create_body(32, 32 << 10, second), None),
            (
                create_body(usize::MAX, 32 << 10, second),
                Some(ErrorCode::PayloadTooLarge),
            ),
            (
                create_body(2, 512 << 10, 11 * second),
                Some(ErrorCode::RequestTimeout),
            ),
            (create_body(100, 1, second), Some(ErrorCode::RequestTimeout)),
        ];
        for (body, expected_code) in cases {
            assert_eq!(get_error_code(&budget, body).await, expected_code);
            assert_eq!(budget.free_length.available_permits(), MAX_BUFFERED_BYTES);
        }
    }

    #[tokio::test]
    async fn exhausted_budget_refuses_bodies_until_memory_is_released() {
        for (spare_mebibytes, max_bytes) in [(0, MAX_BATCH_BYTES), (380, MAX_BUFFERED_BYTES)] {
            let spare_memory = create_spare_memory(spare_mebibytes);
            let budget = BodyBudget::for_batches(max_bytes / 2, &spare_memory);
            let mut reservations = [(); 64].map(|()| budget.create_reservation());
            for reservation in &mut reservations {
                (budget.extend_reservation(reservation, max_bytes / 64)).unwrap();
            }
            assert_eq!(
                get_error_code(&budget, Body::from("ab")).await,
                Some(ErrorCode::Overloaded)
            );
            drop(reservations);
            assert_eq!(get_error_code(&budget, Body::from("ab")).await, None);
        }
    }
}
