//! Replies whose size is known only once their parts have arrived.

use std::sync::Arc;

use parking_lot::Mutex;

use super::reply_budget::MIN_RESERVED_BYTES;
use super::{MemoryPermit, ReplyBudget};
use crate::ApiError;

/// The memory of one attempt to build a reply.
#[derive(Clone)]
pub(crate) struct Reservation {
    budget: ReplyBudget,
    usage: Arc<Mutex<Usage>>,
}

struct Usage {
    permit: MemoryPermit,
    charged_bytes: usize,
    is_exceeded: bool,
}

impl Reservation {
    /// Counts a part of the reply that takes `byte_count` bytes.
    ///
    /// # Errors
    ///
    /// Fails if the reservation would have to wait in order to grow. The attempt must then end.
    pub fn charge_bytes(&self, byte_count: usize) -> Result<(), ApiError> {
        let usage = &mut *self.usage.lock();
        usage.charged_bytes += byte_count;
        usage.is_exceeded |= usage.charged_bytes >= MIN_RESERVED_BYTES
            && !(self.budget).try_grow_permit(&mut usage.permit, usage.charged_bytes);
        match usage.is_exceeded {
            true => Err(self.budget.create_overload_error()),
            false => Ok(()),
        }
    }

    /// Like [`Self::charge_bytes`] for `length` bytes of JSON, which are copied into the body.
    pub fn charge_json(&self, length: usize) -> Result<(), ApiError> {
        self.charge_bytes(2 * length)
    }
}

impl ReplyBudget {
    /// Runs `build` under a reservation of `estimated_bytes`. If it exceeds that while the budget is
    /// exhausted, it runs again under a larger one, so that no reply waits while it holds memory.
    /// It fails with 507 once it has charged more than the node can give one request.
    pub(crate) async fn build_reply<T, Attempt: Future<Output = Result<T, ApiError>>>(
        &self,
        mut estimated_bytes: usize,
        build: impl Fn(Reservation) -> Attempt,
    ) -> Result<T, ApiError> {
        let mut required_bytes = 0;
        loop {
            let usage = Arc::new(Mutex::new(Usage {
                permit: (self.reserve_at_least(required_bytes, estimated_bytes)).await?,
                charged_bytes: 0,
                is_exceeded: false,
            }));
            let reservation = Reservation {
                budget: self.clone(),
                usage: Arc::clone(&usage),
            };
            let result = build(reservation).await;
            let usage = usage.lock();
            if !usage.is_exceeded {
                return result;
            }
            required_bytes = usage.charged_bytes;
            estimated_bytes = required_bytes.max(estimated_bytes.saturating_mul(2));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::time::Duration;

    use super::super::create_spare_memory;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn replies_that_exceed_their_estimate_stay_within_the_limit() {
        let budget = ReplyBudget::new(4 << 20, &create_spare_memory(2));
        for (part_bytes, expected_count) in [(1 << 19, 4), (3 << 20, 1)] {
            let (active_count, peak_count) = (&AtomicUsize::new(0), &AtomicUsize::new(0));
            let build = |reservation: Reservation| async move {
                reservation.charge_bytes(part_bytes)?;
                tokio::task::yield_now().await;
                reservation.charge_bytes(part_bytes)?;
                let count = active_count.fetch_add(1, Ordering::Relaxed) + 1;
                peak_count.fetch_max(count, Ordering::Relaxed);
                tokio::time::sleep(Duration::from_millis(10)).await;
                Ok(active_count.fetch_sub(1, Ordering::Relaxed))
            };
            let replies = (0..50).map(|_| budget.build_reply(0, build));
            futures::future::try_join_all(replies).await.unwrap();
            assert_eq!(peak_count.load(Ordering::Relaxed), expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn holder_of_the_whole_share_gets_no_more_than_the_spare_memory() {
        let budget = ReplyBudget::new(4 << 20, &create_spare_memory(20));
        for (part_count, expected_status) in [(24, None), (25, Some(507))] {
            let build = |reservation: Reservation| async move {
                (0..part_count).try_for_each(|_| reservation.charge_bytes(1 << 20))
            };
            let error = budget.build_reply(16 << 20, build).await.err();
            assert_eq!(error.map(|it| it.code().http_status()), expected_status);
        }
    }
}
