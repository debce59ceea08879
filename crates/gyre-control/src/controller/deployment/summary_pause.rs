//! Stops the proposals of summaries, so that a candidate can compare all of them before its takeover.
//!
//! Otherwise further epochs would always complete while its report is on the way.

use std::time::Duration;

use gyre_protocol::Instant;

/// The timeout of the first pause. It doubles after each pause that ends without a takeover.
const MIN_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT: Duration = Duration::from_secs(16);

/// The time between two pauses, as a multiple of the first one's timeout.
const RETRY_DELAY_FACTOR: u32 = 4;

/// The pauses of one rollout under one leader.
pub(crate) struct SummaryPause {
    end_time: Instant,
    next_start_time: Instant,
    timeout: Duration,
}

impl SummaryPause {
    pub fn new() -> Self {
        Self {
            end_time: Instant::ZERO,
            next_start_time: Instant::ZERO,
            timeout: MIN_TIMEOUT,
        }
    }

    /// Starts a pause, unless the previous one is too recent.
    pub fn request_pause(&mut self, now: Instant) {
        if now >= self.next_start_time {
            self.end_time = now + self.timeout;
            self.next_start_time = self.end_time + self.timeout * RETRY_DELAY_FACTOR;
            self.timeout = MAX_TIMEOUT.min(2 * self.timeout);
        }
    }

    pub fn is_active(&self, now: Instant) -> bool {
        now < self.end_time
    }
}
