//! Repeats a late query on a second route, and takes the first answer.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use gyre_dataflow::QueryError;
use gyre_protocol::execution::WorkerReply;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The bounds of the time without an answer after which a query is hedged, if the budget allows it.
const MIN_EARLY_HEDGE_DELAY: Duration = Duration::from_millis(2);
const MAX_EARLY_HEDGE_DELAY: Duration = Duration::from_millis(20);

/// That time settles where one query in this many is late, which is within the budget.
const QUERIES_PER_LATE_QUERY: u32 = 12;

/// The factor by which a late query raises it. A node that serves few queries still adapts in seconds.
const DELAY_GROWTH_FACTOR: f64 = 1.2;

/// The time after which every query is hedged.
const LATE_HEDGE_DELAY: Duration = Duration::from_millis(200);

/// At most one query in this many is hedged early, so that hedging cannot double an overload.
const QUERIES_PER_EARLY_HEDGE: u32 = 10;

/// The number of early hedges by which a burst may exceed that ratio.
const MAX_BURST_HEDGE_COUNT: u32 = 100;

/// Times and limits the early hedges of one node.
pub struct HedgeBudget {
    /// The number of further queries that would make up for the early hedges so far.
    deficit_query_count: Mutex<u32>,
    early_delay: Mutex<Duration>,
    /// Whether queries go to the second copies first.
    prefers_copy: AtomicBool,
}

impl Default for HedgeBudget {
    fn default() -> Self {
        Self {
            deficit_query_count: Mutex::new(0),
            early_delay: Mutex::new(MAX_EARLY_HEDGE_DELAY),
            prefers_copy: AtomicBool::new(false),
        }
    }
}

impl HedgeBudget {
    /// Like [`Self::run_query`], but starts with the copy, `query(true)`, if that has won the last hedge.
    ///
    /// The faster of the two dataflows completes an epoch, and the other cannot answer for it yet.
    pub async fn run_on_faster_copy<F: Future<Output = Option<WorkerReply>>>(
        &self,
        query: impl Fn(bool) -> F,
    ) -> Option<WorkerReply> {
        let (prefers_copy, query) = (self.prefers_copy.load(Ordering::Relaxed), &query);
        let run_attempt = |is_hedge: bool| async move {
            let is_copy = is_hedge != prefers_copy;
            let reply = query(is_copy).await;
            let is_answer = matches!(reply, Some(Ok(_)));
            if is_hedge && is_answer {
                self.prefers_copy.store(is_copy, Ordering::Relaxed);
            } else if !is_hedge && is_copy && !is_answer {
                // Only the primary's error counts.
                self.prefers_copy.store(false, Ordering::Relaxed);
                return query(false).await;
            }
            reply
        };
        self.run_query(true, run_attempt).await
    }

    /// Runs `query(false)`, and also `query(true)` if that is late or its instance is unavailable.
    ///
    /// An error of the hedge is ignored, because a new copy retains fewer epochs than its twin.
    pub async fn run_query<F: Future<Output = Option<WorkerReply>>>(
        &self,
        may_hedge_early: bool,
        query: impl Fn(bool) -> F,
    ) -> Option<WorkerReply> {
        self.record_query();
        let (start_time, early_delay) = (Instant::now(), *self.early_delay.lock());
        let is_late = AtomicBool::new(false);
        let run_hedge = async {
            sleep_until(start_time + early_delay).await;
            if may_hedge_early {
                is_late.store(true, Ordering::Relaxed);
                self.scale_delay(DELAY_GROWTH_FACTOR);
            }
            if !(may_hedge_early && self.reserve_hedge()) {
                sleep_until(start_time + LATE_HEDGE_DELAY).await;
            }
            query(true).await.filter(Result::is_ok)
        };
        let (mut first, mut hedge) = (pin!(query(false)), pin!(run_hedge));
        tokio::select! {
            biased;
            reply = &mut first => match reply {
                Some(Err(QueryError::Unavailable(_))) => hedge.await.or(reply),
                _ => {
                    if may_hedge_early && !is_late.load(Ordering::Relaxed) {
                        let exponent = -1.0 / f64::from(QUERIES_PER_LATE_QUERY - 1);
                        self.scale_delay(DELAY_GROWTH_FACTOR.powf(exponent));
                    }
                    reply
                }
            },
            reply = &mut hedge => match reply {
                Some(_) => reply,
                None => first.await,
            },
        }
    }

    fn scale_delay(&self, factor: f64) {
        let mut delay = self.early_delay.lock();
        *delay = (delay.mul_f64(factor)).clamp(MIN_EARLY_HEDGE_DELAY, MAX_EARLY_HEDGE_DELAY);
    }

    fn record_query(&self) {
        let mut count = self.deficit_query_count.lock();
        *count = count.saturating_sub(1);
    }

    fn reserve_hedge(&self) -> bool {
        let mut count = self.deficit_query_count.lock();
        let is_allowed = *count < MAX_BURST_HEDGE_COUNT * QUERIES_PER_EARLY_HEDGE;
        *count += u32::from(is_allowed) * QUERIES_PER_EARLY_HEDGE;
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Returns the reply and its latency in milliseconds, given those of the two routes.
    async fn race_routes(
        budget: &HedgeBudget,
        routes: [(bool, u64); 2],
    ) -> (Option<Vec<u8>>, u128) {
        let start_time = Instant::now();
        let query = |is_hedge| async move {
            let (is_available, milliseconds) = routes[usize::from(is_hedge)];
            sleep(Duration::from_millis(milliseconds)).await;
            let reply = is_available.then(|| vec![u8::from(is_hedge)]);
            Some(reply.ok_or(QueryError::Unavailable(String::new())))
        };
        let reply = budget.run_query(true, query).await.unwrap();
        (reply.ok(), start_time.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn first_successful_reply_is_used() {
        for (routes, expected) in [
            ([(true, 19), (true, 1)], (Some(vec![0]), 19)),
            ([(true, 9000), (true, 5)], (Some(vec![1]), 25)),
            ([(false, 1), (true, 5)], (Some(vec![1]), 25)),
            ([(true, 90), (false, 5)], (Some(vec![0]), 90)),
            ([(false, 1), (false, 5)], (None, 25)),
        ] {
            assert_eq!(race_routes(&HedgeBudget::default(), routes).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn queries_follow_the_copy_that_is_ahead() {
        let budget = HedgeBudget::default();
        // Each step has the latencies of the primary and the copy, which fails at 0 ms.
        for (route_ms, expects_copy, expected_ms) in [
            ([300, 5], true, 25),
            ([300, 5], true, 5),
            ([5, 300], false, 25),
            ([5, 300], false, 5),
            ([300, 5], true, 25),
            ([7, 0], false, 7),
        ] {
            let start_time = Instant::now();
            let query = |is_copy| async move {
                let milliseconds = route_ms[usize::from(is_copy)];
                sleep(Duration::from_millis(milliseconds)).await;
                let reply = (milliseconds > 0).then(|| vec![u8::from(is_copy)]);
                Some(reply.ok_or(QueryError::EpochNotRetained { oldest_epoch: 9 }))
            };
            let reply = budget.run_on_faster_copy(query).await;
            assert_eq!(reply, Some(Ok(vec![u8::from(expects_copy)])));
            assert_eq!(start_time.elapsed().as_millis(), expected_ms);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn hedge_delay_follows_the_usual_latency() {
        let budget = HedgeBudget::default();
        for usual_ms in [4, 12, 1] {
            let mut slow_latencies = Vec::new();
            for index in 0..400 {
                let first_ms = if index % 25 == 0 { 9000 } else { usual_ms };
                let (_, latency) = race_routes(&budget, [(true, first_ms), (true, 5)]).await;
                slow_latencies.extend((first_ms > usual_ms && index > 200).then_some(latency));
            }
            let expected = u128::from(usual_ms) + 4..u128::from(usual_ms) * 5 / 4 + 7;
            assert!(
                slow_latencies.iter().all(|it| expected.contains(it)),
                "{slow_latencies:?}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_slow_query_in_ten_is_hedged_early() {
        let (budget, mut latencies) = (HedgeBudget::default(), Vec::new());
        for _ in 0..300 {
            latencies.push(race_routes(&budget, [(true, 9000), (true, 5)]).await.1);
        }
        latencies[200..].sort_unstable();
        assert_eq!(latencies[200..], [&[25; 10][..], &[205; 90]].concat());
    }
}
