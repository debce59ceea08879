//! A token bucket of bytes.

use std::time::Duration;

use crate::Instant;

/// How far the charges may be ahead of the rate. It spares short transfers any wait.
const BURST_DURATION: Duration = Duration::from_millis(5);

/// Spaces transfers so that they keep to a rate.
#[derive(Debug)]
pub struct RateLimiter {
    bytes_per_second: u64,
    /// The time at which the rate will have covered all charges so far.
    refill_time: Instant,
}

impl RateLimiter {
    /// Creates a limiter for `bytes_per_second`, or one without a limit if that is 0.
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            bytes_per_second,
            refill_time: Instant::ZERO,
        }
    }

    /// Returns when the next transfer may start, or `None` if it may at `now`.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let delay = (self.refill_time - now).saturating_sub(BURST_DURATION);
        (!delay.is_zero()).then(|| now + delay)
    }

    /// Records a transfer of `byte_count` bytes.
    pub fn charge_bytes(&mut self, now: Instant, byte_count: usize) {
        let nanoseconds = (byte_count as u64 * 1_000_000_000).checked_div(self.bytes_per_second);
        self.refill_time =
            self.refill_time.max(now) + Duration::from_nanos(nanoseconds.unwrap_or(0));
    }
}
