//! Repeats a late query on a second route, and takes the first answer.

use std::pin::pin;
use std::time::Duration;

use gyre_dataflow::QueryError;
use gyre_service::execution::WorkerReply;
use parking_lot::Mutex;
use tokio::time::sleep;

/// The time without an answer after which a query is hedged, if the budget allows it.
const EARLY_HEDGE_DELAY: Duration = Duration::from_millis(20);

/// The time after which every query is hedged.
const LATE_HEDGE_DELAY: Duration = Duration::from_millis(200);

/// At most one query in this many is hedged early, so that hedging cannot double an overload.
const QUERIES_PER_EARLY_HEDGE: u32 = 10;

/// The number of early hedges by which a burst may exceed that ratio.
const MAX_BURST_HEDGE_COUNT: u32 = 100;

/// Limits the early hedges of one node.
#[derive(Default)]
pub struct HedgeBudget {
    /// The number of further queries that would make up for the early hedges so far.
    deficit_query_count: Mutex<u32>,
}

impl HedgeBudget {
    /// Runs `query(false)`, and also `query(true)` if that is late or its instance is unavailable.
    ///
    /// An error of the hedge is ignored, because a new copy retains fewer epochs than its twin.
    pub async fn run_query<F: Future<Output = Option<WorkerReply>>>(
        &self,
        may_hedge_early: bool,
        query: impl Fn(bool) -> F,
    ) -> Option<WorkerReply> {
        self.record_query();
        let run_hedge = async {
            sleep(EARLY_HEDGE_DELAY).await;
            if !(may_hedge_early && self.reserve_hedge()) {
                sleep(LATE_HEDGE_DELAY - EARLY_HEDGE_DELAY).await;
            }
            query(true).await.filter(Result::is_ok)
        };
        let (mut first, mut hedge) = (pin!(query(false)), pin!(run_hedge));
        tokio::select! {
            biased;
            reply = &mut first => match reply {
                Some(Err(QueryError::Unavailable(_))) => hedge.await.or(reply),
                _ => reply,
            },
            reply = &mut hedge => match reply {
                Some(_) => reply,
                None => first.await,
            },
        }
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
    use super::*;

    /// Returns the reply and its latency in milliseconds, given those of the two routes.
    async fn race_routes(
        budget: &HedgeBudget,
        routes: [(bool, u64); 2],
    ) -> (Option<Vec<u8>>, u128) {
        let start_time = tokio::time::Instant::now();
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
    async fn one_slow_query_in_ten_is_hedged_early() {
        let (budget, mut latencies) = (HedgeBudget::default(), Vec::new());
        for _ in 0..300 {
            latencies.push(race_routes(&budget, [(true, 9000), (true, 5)]).await.1);
        }
        latencies[200..].sort_unstable();
        assert_eq!(latencies[200..], [&[25; 10][..], &[205; 90]].concat());
    }
}
