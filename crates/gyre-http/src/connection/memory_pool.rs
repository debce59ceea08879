//! The accounting of the memory of requests.
//!
//! Each kind of request has a small fixed share of the node's limit, so that it also works on a full
//! node. Any byte beyond the shares is borrowed from the [`SpareMemory`], of which a node has one.

use std::sync::Arc;
use std::time::Duration;

use gyre_model::api::ErrorCode;
use gyre_protocol::control::MemoryUsage;
use gyre_protocol::memory::release_free_pages;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use crate::ApiError;

/// A share is this fraction of the node's memory limit, within the bounds.
const SHARE_DIVISOR: u64 = 32;
const MIN_SHARE_BYTES: u64 = 4 << 20;
const MAX_SHARE_BYTES: u64 = 128 << 20;

/// The age up to which a measurement is reused, and the time between two attempts to borrow.
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(50);

/// How long a request waits for the allocator to return the pages of earlier ones, before it gets 507.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// The memory that a node has left before it would refuse input.
pub struct SpareMemory {
    measure_usage: Box<dyn Fn() -> Option<MemoryUsage> + Send + Sync>,
    ledger: Mutex<Ledger>,
}

#[derive(Default)]
struct Ledger {
    lent_bytes: usize,
    /// The spare bytes if no request had any.
    capacity_bytes: usize,
    measurement_time: Option<Instant>,
    /// When the last loan was returned.
    return_time: Option<Instant>,
}

impl SpareMemory {
    /// Creates the ledger of the node whose memory `measure_usage` reads.
    pub fn new(
        measure_usage: impl Fn() -> Option<MemoryUsage> + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            measure_usage: Box::new(measure_usage),
            ledger: Mutex::default(),
        })
    }

    /// Returns the usual share of one kind of request.
    pub(crate) fn compute_share_bytes(&self) -> usize {
        let limit_bytes = (self.measure_usage)().map_or(u64::MAX, |usage| usage.limit_bytes);
        (limit_bytes / SHARE_DIVISOR).clamp(MIN_SHARE_BYTES, MAX_SHARE_BYTES) as usize
    }

    /// Returns the most bytes that all requests together may borrow.
    fn measure_lendable_bytes(&self, ledger: &mut Ledger) -> usize {
        if (ledger.measurement_time).is_none_or(|time| time.elapsed() >= MEASUREMENT_INTERVAL) {
            let spare_bytes = (self.measure_usage)().map_or(u64::MAX, |usage| {
                (usage.max_rebuild_resident_bytes())
                    .saturating_sub(usage.resident_bytes + usage.awaited_bytes)
            });
            let spare_bytes = usize::try_from(spare_bytes).unwrap_or(usize::MAX);
            // The borrowers have allocated anything from none to all of `lent_bytes`.
            let max_bytes = spare_bytes.saturating_add(ledger.lent_bytes);
            ledger.capacity_bytes = ledger.capacity_bytes.clamp(spare_bytes, max_bytes);
            ledger.measurement_time = Some(Instant::now());
        }
        // Admission counts new memory twice: as resident, and as growth.
        ledger.capacity_bytes / 2
    }
}

/// Borrowed bytes. Dropping it returns them.
struct Loan {
    spare_memory: Arc<SpareMemory>,
    byte_count: usize,
}

impl Loan {
    /// Makes the loan cover `byte_count` bytes, and returns whether it does.
    fn try_grow(&mut self, byte_count: usize) -> bool {
        let missing_bytes = byte_count.saturating_sub(self.byte_count);
        if missing_bytes == 0 {
            return true;
        }
        let ledger = &mut *self.spare_memory.ledger.lock();
        let lendable_bytes = self.spare_memory.measure_lendable_bytes(ledger);
        let is_granted = missing_bytes <= lendable_bytes.saturating_sub(ledger.lent_bytes);
        if is_granted {
            ledger.lent_bytes += missing_bytes;
            self.byte_count = byte_count;
        }
        is_granted
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if self.byte_count > 0 {
            let mut ledger = self.spare_memory.ledger.lock();
            ledger.lent_bytes -= self.byte_count;
            ledger.return_time = Some(Instant::now());
        }
    }
}

/// The memory of one kind of request.
#[derive(Clone)]
pub(crate) struct MemoryPool {
    pub share_bytes: usize,
    free_share: Arc<Semaphore>,
    spare_memory: Arc<SpareMemory>,
}

/// The bytes that one request may use. Dropping it returns them.
pub(crate) struct MemoryPermit {
    share: OwnedSemaphorePermit,
    loan: Loan,
}

impl MemoryPool {
    pub fn new(share_bytes: usize, spare_memory: &Arc<SpareMemory>) -> Self {
        Self {
            share_bytes,
            free_share: Arc::new(Semaphore::new(share_bytes)),
            spare_memory: Arc::clone(spare_memory),
        }
    }

    /// Returns a permit for no bytes.
    pub fn create_permit(&self) -> MemoryPermit {
        let share = Arc::clone(&self.free_share).try_acquire_many_owned(0);
        MemoryPermit {
            share: share.expect("free_share is never closed"),
            loan: Loan {
                spare_memory: Arc::clone(&self.spare_memory),
                byte_count: 0,
            },
        }
    }

    /// Waits for `required_bytes`, and takes up to `desired_bytes` if that needs no wait for a loan.
    /// Requests get the share in order of arrival. The caller must hold no other permit of this pool.
    ///
    /// # Errors
    ///
    /// Fails with 507 if `required_bytes` would not fit without other requests either.
    pub async fn acquire_permit(
        &self,
        required_bytes: usize,
        desired_bytes: usize,
    ) -> Result<MemoryPermit, ApiError> {
        let (mut permit, start) = (self.create_permit(), Instant::now());
        let desired_bytes = desired_bytes.max(required_bytes);
        // A large request leaves the share to the others if it can.
        if desired_bytes > self.share_bytes && permit.loan.try_grow(desired_bytes) {
            return Ok(permit);
        }
        while !(permit.loan).try_grow(required_bytes.saturating_sub(self.share_bytes)) {
            let return_time = self.spare_memory.ledger.lock().return_time;
            if return_time.is_none_or(|time| time.min(start).elapsed() >= RELEASE_TIMEOUT) {
                self.check_capacity(required_bytes)?;
            }
            release_free_pages();
            sleep(MEASUREMENT_INTERVAL).await;
        }
        let permit_count = desired_bytes.min(self.share_bytes) as u32;
        let share = Arc::clone(&self.free_share).acquire_many_owned(permit_count);
        permit.share = share.await.expect("free_share is never closed");
        Ok(permit)
    }

    /// Fails with 507 unless one request could have `byte_count` bytes.
    pub fn check_capacity(&self, byte_count: usize) -> Result<(), ApiError> {
        let ledger = &mut *self.spare_memory.ledger.lock();
        let max_bytes = self.share_bytes + self.spare_memory.measure_lendable_bytes(ledger);
        if byte_count <= max_bytes {
            return Ok(());
        }
        let message = format!(
            "the request needs at least {byte_count} bytes of memory, but this node can give it \
             {max_bytes}; request less, or use a node with more free memory"
        );
        Err(ApiError::new(ErrorCode::InsufficientMemory, message))
    }

    /// Makes `permit` cover `byte_count` bytes from the share, and returns whether it does.
    pub fn try_take_share(&self, permit: &mut MemoryPermit, byte_count: usize) -> bool {
        let missing_bytes = byte_count.saturating_sub(permit.count_bytes());
        let share = (u32::try_from(missing_bytes).ok())
            .and_then(|count| (Arc::clone(&self.free_share).try_acquire_many_owned(count)).ok());
        share.map(|share| permit.share.merge(share)).is_some()
    }

    /// Makes `permit` cover `byte_count` bytes, from the spare memory as far as possible, and returns
    /// whether it does.
    pub fn try_borrow(&self, permit: &mut MemoryPermit, byte_count: usize) -> bool {
        let share_bytes = permit.share.num_permits();
        if permit.loan.try_grow(byte_count) {
            drop(permit.share.split(share_bytes));
            return true;
        }
        permit.loan.try_grow(byte_count.saturating_sub(share_bytes))
            || self.try_take_share(permit, byte_count)
    }
}

impl MemoryPermit {
    pub fn count_bytes(&self) -> usize {
        self.share.num_permits() + self.loan.byte_count
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use futures::FutureExt;

    use super::*;

    /// Returns the usage of a node with a limit of 1,000 MiB, on which requests end at 760.
    fn create_usage(resident_mebibytes: u64) -> Option<MemoryUsage> {
        Some(MemoryUsage {
            resident_bytes: resident_mebibytes << 20,
            overflow_bytes: 0,
            spare_overflow_bytes: 0,
            growth_bytes: 0,
            transient_bytes: 0,
            awaited_bytes: 0,
            limit_bytes: 1000 << 20,
            max_limit_bytes: 1000 << 20,
        })
    }

    /// Returns spare memory that lends `mebibytes` MiB.
    pub fn create_spare_memory(mebibytes: u64) -> Arc<SpareMemory> {
        SpareMemory::new(move || create_usage(760 - 2 * mebibytes))
    }

    #[tokio::test(start_paused = true)]
    async fn pools_share_the_spare_memory_and_no_request_exceeds_it() {
        let spare_memory = create_spare_memory(100);
        let [pool, other_pool] = [(); 2].map(|()| MemoryPool::new(10 << 20, &spare_memory));
        // A download would have sent its status after a wait.
        let result = pool.acquire_permit(111 << 20, 0).now_or_never().unwrap();
        let error = result.err().unwrap();
        assert_eq!(error.code(), ErrorCode::InsufficientMemory);

        let mut permit = pool.acquire_permit(90 << 20, 0).await.unwrap();
        assert_eq!(pool.free_share.available_permits(), 10 << 20);
        let mut waiter = Box::pin(other_pool.acquire_permit(21 << 20, 0));
        assert!((tokio::time::timeout(10 * RELEASE_TIMEOUT, &mut waiter).await).is_err());
        assert!(pool.try_borrow(&mut permit, 100 << 20) && pool.try_borrow(&mut permit, 110 << 20));
        assert!(!pool.try_borrow(&mut permit, 111 << 20));
        drop(permit);
        assert_eq!(waiter.await.unwrap().count_bytes(), 21 << 20);
        assert_eq!(spare_memory.ledger.lock().lent_bytes, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn borrowed_bytes_count_once_and_the_growth_of_workers_counts_too() {
        static RESIDENT_MEBIBYTES: AtomicU64 = AtomicU64::new(560);
        let spare_memory = SpareMemory::new(|| create_usage(RESIDENT_MEBIBYTES.load(Relaxed)));
        let pool = MemoryPool::new(0, &spare_memory);
        let acquisition = pool.acquire_permit(60 << 20, 0).now_or_never();
        let mut permit = acquisition.unwrap().unwrap();
        for (resident_mebibytes, mebibytes, expected) in [(620, 99, true), (700, 100, false)] {
            RESIDENT_MEBIBYTES.store(resident_mebibytes, Relaxed);
            sleep(MEASUREMENT_INTERVAL).await;
            assert_eq!(pool.try_borrow(&mut permit, mebibytes << 20), expected);
        }
    }
}
