//! Divides the rate at which a node may copy data for repairs among its logs and its checkpoints.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

/// A claim or a backlog counts for this long after it was last stated.
const EXPIRY_TIME: Duration = Duration::from_millis(500);

/// The most incomplete epochs at which logs are copied at the whole rate. A healthy cluster at its full
/// load has up to about as many.
const MAX_LOG_BACKLOG: u64 = 10;

/// The same for checkpoints. A cluster that lacks a copy has up to about as many, and needs three quarters
/// of the rate to be repaired in time. See `journal/repair-transfers.md`.
const MAX_CHECKPOINT_BACKLOG: u64 = 20;

/// The rate of the logs is divided by this while checkpoints are copied.
const CONCURRENT_LOG_DIVISOR: usize = 4;

/// The share of the rate that remains at any backlog, so that an overloaded cluster is repaired too.
const MIN_RATE_FRACTION: f64 = 0.25;

/// Which way copied bytes travel. Each direction has the whole rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CopyDirection {
    /// From this node.
    Send,
    /// To this node.
    Receive,
}

/// What is being copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CopyStream {
    /// The input partitions, which divide their share further.
    InputLog,
    /// The metadata group.
    MetadataLog,
    /// The checkpoints of one worker.
    Checkpoint {
        /// The worker's generation.
        generation: u64,
        /// The worker's index.
        worker: usize,
    },
}

impl CopyStream {
    fn is_checkpoint(self) -> bool {
        matches!(self, Self::Checkpoint { .. })
    }
}

/// The rate of one node, which its threads share. All times have the same origin.
#[derive(Debug)]
pub struct CopyBudget {
    bytes_per_second: u64,
    state: Mutex<BudgetState>,
}

#[derive(Debug, Default)]
struct BudgetState {
    /// When the claim of each stream expires.
    claims: BTreeMap<(CopyDirection, CopyStream), Duration>,
    /// The longest recent backlog in epochs, and when it expires.
    backlog: (u64, Duration),
}

impl BudgetState {
    fn get_rate_fraction(&self, now: Duration, max_backlog: u64) -> f64 {
        let (epoch_count, expiry) = self.backlog;
        match now < expiry && epoch_count > max_backlog {
            true => (max_backlog as f64 / epoch_count as f64).powi(2),
            false => 1.0,
        }
    }
}

impl Default for CopyBudget {
    fn default() -> Self {
        Self::new(20 << 20)
    }
}

impl CopyBudget {
    /// Creates a budget of `bytes_per_second` in each direction.
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            bytes_per_second,
            state: Mutex::default(),
        }
    }

    /// Records that `stream` has bytes to copy, and returns its share in bytes per second, at least 1.
    ///
    /// Checkpoints share the whole rate, because they must outpace the deltas that accumulate
    /// meanwhile. Logs then share a quarter as much besides.
    pub fn claim_rate(&self, now: Duration, direction: CopyDirection, stream: CopyStream) -> u64 {
        let mut state = self.lock_state();
        state.claims.retain(|_, expiry| now < *expiry);
        state.claims.insert((direction, stream), now + EXPIRY_TIME);
        let claims = state.claims.keys().filter(|claim| claim.0 == direction);
        let same_kind_count = (claims.clone())
            .filter(|claim| claim.1.is_checkpoint() == stream.is_checkpoint())
            .count();
        let divisor = match !stream.is_checkpoint() && same_kind_count < claims.count() {
            true => CONCURRENT_LOG_DIVISOR,
            false => 1,
        };
        let max_backlog = match stream.is_checkpoint() {
            true => MAX_CHECKPOINT_BACKLOG,
            false => MAX_LOG_BACKLOG,
        };
        let fraction = state.get_rate_fraction(now, max_backlog);
        let rate = self.bytes_per_second as f64 * fraction.max(MIN_RATE_FRACTION);
        ((rate / (divisor * same_kind_count) as f64) as u64).max(1)
    }

    /// Records that a worker of this node has the input of `epoch_count` incomplete epochs. The rate
    /// falls with the square of a long backlog.
    pub fn record_backlog(&self, now: Duration, epoch_count: u64) {
        let backlog = &mut self.lock_state().backlog;
        if epoch_count >= backlog.0 || now >= backlog.1 {
            *backlog = (epoch_count, now + EXPIRY_TIME);
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, BudgetState> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use super::CopyDirection::{Receive, Send};
    use super::*;

    fn create_stream(worker: usize) -> CopyStream {
        CopyStream::Checkpoint {
            generation: 0,
            worker,
        }
    }

    #[test]
    fn streams_of_one_direction_share_the_rate_until_their_claims_expire() {
        let (budget, now) = (CopyBudget::new(1200), Duration::ZERO);
        let rates = [0, 1, 2].map(|worker| budget.claim_rate(now, Send, create_stream(worker)));
        assert_eq!(rates, [1200, 600, 400]);
        assert_eq!(budget.claim_rate(now, Receive, CopyStream::InputLog), 1200);
        assert_eq!(budget.claim_rate(now, Send, CopyStream::InputLog), 300);
        assert_eq!(budget.claim_rate(now, Send, create_stream(0)), 400);
        assert_eq!(budget.claim_rate(EXPIRY_TIME, Send, create_stream(0)), 1200);
    }

    #[test]
    fn rate_follows_the_longest_recent_backlog() {
        let budget = CopyBudget::new(1600);
        let get_rate = |now, epoch_count| {
            budget.record_backlog(now, epoch_count);
            budget.claim_rate(now, Send, CopyStream::InputLog)
        };
        let rates = [10, 16, 100, 0].map(|epoch_count| get_rate(Duration::ZERO, epoch_count));
        assert_eq!(rates, [1600, 625, 400, 400]);
        assert_eq!(get_rate(EXPIRY_TIME, 0), 1600);
    }

    #[test]
    fn checkpoints_keep_their_rate_at_the_backlog_of_a_degraded_cluster() {
        let budget = CopyBudget::new(1600);
        let rates = [20, 32, 100].map(|epoch_count| {
            budget.record_backlog(Duration::ZERO, epoch_count);
            budget.claim_rate(Duration::ZERO, Send, create_stream(0))
        });
        assert_eq!(rates, [1600, 625, 400]);
    }
}
