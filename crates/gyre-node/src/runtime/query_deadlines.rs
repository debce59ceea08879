//! Times out the queries of a restoring worker, whose own thread is busy with its checkpoint.
//!
//! The worker still receives each query. Its sender takes the first reply, and drops the second.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use gyre_dataflow::QueryError;
use gyre_execution::QUERY_TIMEOUT;
use gyre_protocol::{Address, Envelope, Lane, Message, Reply, RequestId, ServiceId, WorkerId};
use parking_lot::Mutex;

use super::router::{Dispatcher, ServiceRouter};

struct TimedQuery {
    deadline: Instant,
    sender: Address,
    request_id: RequestId,
    worker: WorkerId,
}

/// The queries that have reached a restoring worker within [`QUERY_TIMEOUT`], oldest first.
#[derive(Default)]
pub struct QueryDeadlines(Mutex<VecDeque<TimedQuery>>);

impl QueryDeadlines {
    /// Schedules the refusal of a query that `sender` has sent to `worker`.
    pub fn add_query(&self, sender: Address, request_id: RequestId, worker: WorkerId) {
        self.0.lock().push_back(TimedQuery {
            deadline: Instant::now() + QUERY_TIMEOUT,
            sender,
            request_id,
            worker,
        });
    }

    /// Removes the expired queries, and returns them with the time before which no other expires.
    fn take_expired_queries(&self) -> (Vec<TimedQuery>, Duration) {
        let (mut queries, now) = (self.0.lock(), Instant::now());
        let expired_count = queries.partition_point(|query| query.deadline <= now);
        let expired_queries = queries.drain(..expired_count).collect();
        let delay = (queries.front()).map_or(QUERY_TIMEOUT, |query| query.deadline - now);
        (expired_queries, delay)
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
    let (queries, delay) = router.query_deadlines.take_expired_queries();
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
