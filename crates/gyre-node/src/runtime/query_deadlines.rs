//! Times out the queries of a restoring worker, whose own thread is busy with its checkpoint.
//!
//! A query counts if the worker is restoring at its arrival or at its deadline, since it may have been
//! queued when the restore began. The worker still receives each query. Its sender takes the first reply, and drops the second.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use gyre_dataflow::QueryError;
use gyre_execution::QUERY_TIMEOUT;
use gyre_protocol::{Address, Envelope, Lane, Message, Reply, RequestId, ServiceId, WorkerId};
use parking_lot::Mutex;

use super::router::{Dispatcher, ServiceRouter};

/// The least time between two checks, so that the thread does not wake for every query.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);

struct TimedQuery {
    deadline: Instant,
    sender: Address,
    request_id: RequestId,
    worker: WorkerId,
    was_restoring: bool,
}

/// The queries that have reached a worker within [`QUERY_TIMEOUT`], oldest first.
#[derive(Default)]
pub struct QueryDeadlines(Mutex<VecDeque<TimedQuery>>);

impl QueryDeadlines {
    /// Records a query that `sender` has sent to `worker`, which `is_restoring` or not.
    pub fn add_query(
        &self,
        sender: Address,
        request_id: RequestId,
        worker: WorkerId,
        is_restoring: bool,
    ) {
        self.0.lock().push_back(TimedQuery {
            deadline: Instant::now() + QUERY_TIMEOUT,
            sender,
            request_id,
            worker,
            was_restoring: is_restoring,
        });
    }

    /// Removes the queries that have expired at `now`. Returns those to refuse, and the delay until the
    /// next call.
    fn take_expired_queries(
        &self,
        now: Instant,
        is_restoring: impl Fn(WorkerId) -> bool,
    ) -> (Vec<TimedQuery>, Duration) {
        let mut queries = self.0.lock();
        let expired_count = queries.partition_point(|query| query.deadline <= now);
        let mut expired_queries = Vec::from_iter(queries.drain(..expired_count));
        let delay = (queries.front()).map_or(QUERY_TIMEOUT, |query| query.deadline - now);
        // The router holds its own lock while it adds a query.
        drop(queries);
        expired_queries.retain(|query| query.was_restoring || is_restoring(query.worker));
        (expired_queries, delay.max(MIN_CHECK_INTERVAL))
    }
}

/// Starts a thread that refuses the expired queries for as long as `router` exists.
pub fn spawn_query_timer(router: &Arc<ServiceRouter>) -> io::Result<()> {
    let router = Arc::downgrade(router);
    let run = move || {
        while let Some(delay) = router.upgrade().map(refuse_expired_queries) {
            std::thread::sleep(delay);
        }
    };
    let builder = std::thread::Builder::new().name("query-timer".to_owned());
    builder.spawn(run).map(drop)
}

/// Returns the delay until the next call.
fn refuse_expired_queries(router: Arc<ServiceRouter>) -> Duration {
    let (queries, delay) = router
        .query_deadlines
        .take_expired_queries(Instant::now(), |worker| router.is_restoring(worker));
    let mut dispatcher = Dispatcher::new(router);
    for query in queries {
        let reason = format!("worker {} is being restored", query.worker.index);
        let envelope = Envelope {
            to: query.sender,
            lane: Lane::Normal,
            message: Message::Reply {
                request_id: query.request_id,
                reply: Reply::Worker(Err(QueryError::Unavailable(reason))),
            },
        };
        // Without this reply, the sender's own timeout applies.
        _ = dispatcher.send(ServiceId::Worker(query.worker), envelope);
    }
    dispatcher.flush();
    delay
}

#[cfg(test)]
mod tests {
    use gyre_protocol::NodeId;

    use super::*;

    #[test]
    fn query_is_refused_if_its_worker_restores_at_its_arrival_or_its_deadline() {
        let deadlines = QueryDeadlines::default();
        for index in 0..3 {
            let worker = WorkerId {
                generation: 0,
                index,
            };
            deadlines.add_query(
                Address::gateway(NodeId(0)),
                RequestId(0),
                worker,
                index == 0,
            );
        }
        let list_refused_workers = |delay| {
            let is_restoring = |worker: WorkerId| worker.index == 1;
            let (queries, _) = deadlines.take_expired_queries(Instant::now() + delay, is_restoring);
            Vec::from_iter(queries.iter().map(|query| query.worker.index))
        };
        assert_eq!(list_refused_workers(Duration::ZERO), [0; 0]);
        assert_eq!(list_refused_workers(QUERY_TIMEOUT), [0, 1]);
        assert!(deadlines.0.lock().is_empty());
    }
}
