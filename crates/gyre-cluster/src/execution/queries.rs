//! Queries that wait until the worker has retired their epoch.

use std::collections::VecDeque;
use std::time::Duration;

use gyre_dataflow::{Epoch, QueryError};

use super::WorkerReply;
use crate::{Address, Instant, Outbox, RequestId};

/// How long a query waits for its epoch. It covers the restore of a typical worker.
const QUERY_TIMEOUT: Duration = Duration::from_secs(4);

/// The request bytes of waiting queries beyond which further ones are refused.
const MAX_WAITING_BYTES: usize = 16 << 20;

/// The bytes that a query counts as in addition to its request.
const QUERY_OVERHEAD: usize = 128;

/// A query for a complete epoch.
pub struct Query {
    pub from: Address,
    pub request_id: RequestId,
    pub epoch: Epoch,
    pub request: Vec<u8>,
}

impl Query {
    fn get_size(&self) -> usize {
        self.request.len() + QUERY_OVERHEAD
    }

    fn refuse(&self, reason: &str, outbox: &mut Outbox) {
        let message = format!("cannot answer for epoch {}: {reason}", self.epoch);
        let reply: WorkerReply = Err(QueryError::Unavailable(message));
        outbox.reply(self.from, self.request_id, reply);
    }
}

/// The waiting queries of one Worker service. They survive a restore.
#[derive(Default)]
pub struct QueryQueue {
    /// The queries with their deadlines, in order of arrival.
    queries: VecDeque<(Instant, Query)>,
    byte_count: usize,
}

impl QueryQueue {
    /// Queues `query`, or refuses it if too many are waiting.
    pub fn push(&mut self, now: Instant, query: Query, outbox: &mut Outbox) {
        if self.byte_count >= MAX_WAITING_BYTES {
            return query.refuse("too many queries are waiting for the worker", outbox);
        }
        self.byte_count += query.get_size();
        self.queries.push_back((now + QUERY_TIMEOUT, query));
    }

    /// Replies to the queries up to `retired_epoch` with the result of `answer`.
    pub fn answer_queries(
        &mut self,
        retired_epoch: Epoch,
        mut answer: impl FnMut(Epoch, &[u8]) -> WorkerReply,
        outbox: &mut Outbox,
    ) {
        self.queries.retain(|(_, query)| {
            if query.epoch <= retired_epoch {
                outbox.reply(
                    query.from,
                    query.request_id,
                    answer(query.epoch, &query.request),
                );
                self.byte_count -= query.get_size();
            }
            query.epoch > retired_epoch
        });
    }

    /// Refuses the queries that have waited for too long, and returns the next deadline.
    pub fn expire_queries(&mut self, now: Instant, outbox: &mut Outbox) -> Option<Instant> {
        while let Some((_, query)) = self.queries.pop_front_if(|(deadline, _)| *deadline <= now) {
            query.refuse("the worker is restoring or catching up", outbox);
            self.byte_count -= query.get_size();
        }
        self.queries.front().map(|&(deadline, _)| deadline)
    }

    /// Refuses all queries for `reason`.
    pub fn refuse_all(&mut self, reason: &str, outbox: &mut Outbox) {
        for (_, query) in std::mem::take(self).queries {
            query.refuse(reason, outbox);
        }
    }
}
