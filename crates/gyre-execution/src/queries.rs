//! Schedules a worker's queries, so that they take a bounded share of its time.
//!
//! A query first waits for its epoch, and then in the queue of its [`QueryClass`]. Each class is a
//! token bucket of CPU time, so no class can delay epochs or another class by more than its share.

use std::collections::VecDeque;
use std::time::Duration;

use gyre_dataflow::{Epoch, QueryClass, QueryError};
use gyre_protocol::execution::WorkerReply;
use gyre_protocol::{Address, Instant, Outbox, RequestId};

/// How long a query waits for its epoch, and again for its turn. It covers a typical restore.
pub const QUERY_TIMEOUT: Duration = Duration::from_secs(4);

/// The queueing delay beyond which a class refuses further queries.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);

/// The request bytes in one queue beyond which further queries are refused.
const MAX_WAITING_BYTES: usize = 16 << 20;

/// The bytes that a query counts as in addition to its request.
const QUERY_OVERHEAD: usize = 128;

/// How long a bulk query waits for the batches in the outbox to leave. It is not zero, because the
/// runtime combines the writes of a node's workers only if they do not ask to be polled at once.
const SEND_DELAY: Duration = Duration::from_micros(100);

/// The CPU time of a request's and a reply's packets between machines, charged to bulk queries.
const NETWORK_COST: Duration = Duration::from_micros(300);

/// How one class shares the worker with the dataflow.
struct Policy {
    /// The class gets at most one part in this many of the worker's time.
    share_divisor: u32,
    /// The CPU time after which a run of queries ends.
    time_slice: Duration,
    /// How long each slice waits for a pause between epochs. It is zero except for bulk reads.
    max_deferral: Duration,
    /// Whether a query may be refused because of its queueing delay.
    is_sheddable: bool,
}

impl Policy {
    fn is_bulk(&self) -> bool {
        !self.max_deferral.is_zero()
    }

    fn for_class(class: QueryClass) -> Self {
        let (share_divisor, slice_microseconds, deferral_milliseconds) = match class {
            QueryClass::Point => (3, 1000, 0),
            QueryClass::Provisional => (20, 1000, 0),
            QueryClass::Page => (10, 500, 24),
            QueryClass::Export => (6, 500, 8),
            QueryClass::Changes => (8, 1000, 4),
            QueryClass::Traversal => (10, 500, 4),
        };
        Self {
            share_divisor,
            time_slice: Duration::from_micros(slice_microseconds),
            max_deferral: Duration::from_millis(deferral_milliseconds),
            is_sheddable: !matches!(class, QueryClass::Export | QueryClass::Changes),
        }
    }
}

/// The worker instance that answers queries.
pub trait QueryTarget {
    /// Returns the newest epoch that can be queried.
    fn get_readable_epoch(&self) -> Option<Epoch>;

    /// Returns whether an epoch is exchanging batches, so that any delay would hold up neighbors.
    fn is_exchanging(&self) -> bool;

    /// Returns the class of a query whose `epoch` is readable.
    fn classify_query(&self, epoch: Option<Epoch>, request: &[u8]) -> QueryClass;

    /// Returns the reply to `request`, and the CPU time that it took.
    fn answer_query(&mut self, epoch: Option<Epoch>, request: &[u8]) -> (WorkerReply, Duration);
}

/// A query for a complete epoch, or without `epoch` for provisional values.
pub struct Query {
    pub from: Address,
    pub request_id: RequestId,
    pub epoch: Option<Epoch>,
    pub request: Vec<u8>,
}

impl Query {
    fn get_size(&self) -> usize {
        self.request.len() + QUERY_OVERHEAD
    }

    fn send_reply(&self, reply: WorkerReply, outbox: &mut Outbox) {
        outbox.reply(self.from, self.request_id, reply);
    }

    fn refuse(&self, reason: &str, outbox: &mut Outbox) {
        let message = match self.epoch {
            Some(epoch) => format!("cannot answer for epoch {epoch}: {reason}"),
            None => format!("cannot answer provisionally: {reason}"),
        };
        self.send_reply(Err(QueryError::Unavailable(message)), outbox);
    }
}

/// Queries with their arrival times, in that order.
#[derive(Default)]
struct Backlog {
    queries: VecDeque<(Instant, Query)>,
    byte_count: usize,
}

impl Backlog {
    fn push(&mut self, arrival_time: Instant, query: Query) {
        self.byte_count += query.get_size();
        self.queries.push_back((arrival_time, query));
    }

    fn pop(&mut self) -> Option<Query> {
        let (_, query) = self.queries.pop_front()?;
        self.byte_count -= query.get_size();
        Some(query)
    }

    /// Returns how long the oldest query has waited.
    fn get_delay(&self, now: Instant) -> Duration {
        (self.queries.front()).map_or(Duration::ZERO, |&(arrival_time, _)| now - arrival_time)
    }

    fn pop_expired(&mut self, now: Instant) -> Option<Query> {
        (self.get_delay(now) >= QUERY_TIMEOUT).then(|| self.pop())?
    }

    fn is_full(&self) -> bool {
        self.byte_count >= MAX_WAITING_BYTES
    }
}

/// The queries of one class whose epochs are readable.
struct ClassQueue {
    policy: Policy,
    backlog: Backlog,
    /// The cost of a query in addition to its measured time.
    fixed_cost: Duration,
    /// The time at which the class's share will have covered all costs so far.
    refill_time: Instant,
    /// Since when the class has had budget but has yielded to the dataflow.
    deferred_since: Option<Instant>,
    /// Whether a query has been unfinished since the last check of the memory.
    had_unfinished_query: bool,
    /// Whether that check has found too little memory for unfinished queries to continue.
    is_memory_short: bool,
}

impl ClassQueue {
    /// Returns the time until the class may run a query.
    fn get_budget_delay(&self, now: Instant) -> Duration {
        (self.refill_time - now).saturating_sub(self.policy.time_slice * self.policy.share_divisor)
    }

    /// Answers queries for at most one time slice, and returns when to continue.
    ///
    /// `busy_time` is how long the dataflow needs the worker, unless another poll follows sooner.
    fn run_slice(
        &mut self,
        now: Instant,
        target: &mut impl QueryTarget,
        busy_time: Duration,
        outbox: &mut Outbox,
    ) -> Option<Instant> {
        self.backlog.queries.front()?;
        if self.get_budget_delay(now).is_zero() {
            let deferral_end = *self.deferred_since.get_or_insert(now) + self.policy.max_deferral;
            let start_time = deferral_end.min(now + busy_time);
            if now < start_time {
                return Some(start_time);
            }
        }
        self.deferred_since = None;
        while self.get_budget_delay(now).is_zero() {
            let query = self.backlog.pop()?;
            let (reply, mut cost) = target.answer_query(query.epoch, &query.request);
            let is_unfinished = reply == Err(QueryError::Unfinished);
            self.had_unfinished_query |= is_unfinished;
            if is_unfinished && self.is_memory_short {
                query.send_reply(Err(QueryError::Overloaded), outbox);
            } else if is_unfinished {
                self.backlog.push(now, query);
            } else {
                query.send_reply(reply, outbox);
                cost += self.fixed_cost;
            }
            self.refill_time = self.refill_time.max(now) + cost * self.policy.share_divisor;
        }
        while self.policy.is_sheddable
            && let Some(query) = self.backlog.pop_expired(now)
        {
            query.send_reply(Err(QueryError::Overloaded), outbox);
        }
        (self.backlog.queries.front()).map(|_| now + self.get_budget_delay(now))
    }
}

/// The unanswered queries of one Worker service. They survive a restore.
pub struct QueryQueue {
    /// The queries whose epochs are not readable yet.
    early_queries: Backlog,
    /// The readable epoch when `early_queries` were last examined.
    examined_epoch: Option<Epoch>,
    /// Indexed by [`QueryClass`].
    classes: [ClassQueue; QueryClass::ALL.len()],
}

impl QueryQueue {
    /// Creates the queue of a worker in a cluster that `is_on_one_machine` or not.
    pub fn new(is_on_one_machine: bool) -> Self {
        let create_class = |policy: Policy| ClassQueue {
            fixed_cost: NETWORK_COST * u32::from(policy.is_bulk() && !is_on_one_machine),
            policy,
            backlog: Backlog::default(),
            refill_time: Instant::ZERO,
            deferred_since: None,
            had_unfinished_query: false,
            is_memory_short: false,
        };
        Self {
            early_queries: Backlog::default(),
            examined_epoch: None,
            classes: QueryClass::ALL.map(Policy::for_class).map(create_class),
        }
    }

    /// Answers, queues or refuses `query`. `target` is `None` while the worker is being restored.
    pub fn push(
        &mut self,
        now: Instant,
        query: Query,
        target: Option<&mut impl QueryTarget>,
        outbox: &mut Outbox,
    ) {
        let Some(target) = target.filter(|target| query.epoch <= target.get_readable_epoch())
        else {
            return match self.early_queries.is_full() {
                true => query.refuse("too many queries are waiting for the worker", outbox),
                false => self.early_queries.push(now, query),
            };
        };
        let class = &mut self.classes[target.classify_query(query.epoch, &query.request) as usize];
        if class.backlog.is_full()
            || class.policy.is_sheddable && class.backlog.get_delay(now) > MAX_QUEUE_DELAY
        {
            return query.send_reply(Err(QueryError::Overloaded), outbox);
        }
        class.backlog.push(now, query);
        if !class.policy.is_bulk() {
            class.run_slice(now, target, Duration::ZERO, outbox);
        }
    }

    /// Gives each class a time slice, expires queries, and returns when to call this again.
    ///
    /// It follows a run of the dataflow, which has left its batches in `outbox`.
    pub fn poll(
        &mut self,
        now: Instant,
        target: Option<&mut impl QueryTarget>,
        has_dataflow_work: bool,
        outbox: &mut Outbox,
    ) -> Option<Instant> {
        let mut slice_time = None;
        if let Some(target) = target {
            let busy_time = match has_dataflow_work || target.is_exchanging() {
                true => Duration::MAX,
                false => SEND_DELAY * u32::from(!outbox.is_empty()),
            };
            self.admit_early_queries(now, target, outbox);
            slice_time = (self.classes.iter_mut())
                .filter_map(|class| class.run_slice(now, target, busy_time, outbox))
                .min();
        } else {
            self.suspend_queries(now);
        }
        while let Some(query) = self.early_queries.pop_expired(now) {
            query.refuse("the worker is restoring or catching up", outbox);
        }
        let expiry_time = (self.early_queries.queries.front()).map(|it| it.0 + QUERY_TIMEOUT);
        slice_time.into_iter().chain(expiry_time).min()
    }

    /// Passes the queries whose epochs have become readable to their classes.
    fn admit_early_queries(
        &mut self,
        now: Instant,
        target: &mut impl QueryTarget,
        outbox: &mut Outbox,
    ) {
        let epoch = target.get_readable_epoch();
        if std::mem::replace(&mut self.examined_epoch, epoch) == epoch {
            return;
        }
        for (arrival_time, query) in std::mem::take(&mut self.early_queries).queries {
            match query.epoch <= epoch {
                true => self.push(now, query, Some(&mut *target), outbox),
                false => self.early_queries.push(arrival_time, query),
            }
        }
    }

    /// Makes all queries wait for their epochs again, because the next instance starts earlier.
    fn suspend_queries(&mut self, now: Instant) {
        self.examined_epoch = None;
        for class in &mut self.classes {
            while let Some(query) = class.backlog.pop() {
                self.early_queries.push(now, query);
            }
        }
    }

    /// Makes unfinished queries fail until the next call if `is_memory_short`, because their partial
    /// results take memory. It is called only if there have been any.
    pub fn check_memory(&mut self, is_memory_short: impl Fn() -> bool) {
        for class in &mut self.classes {
            class.is_memory_short =
                std::mem::take(&mut class.had_unfinished_query) && is_memory_short();
        }
    }

    /// Refuses all queries for `reason`.
    pub fn refuse_all(&mut self, reason: &str, outbox: &mut Outbox) {
        self.suspend_queries(Instant::ZERO);
        while let Some(query) = self.early_queries.pop() {
            query.refuse(reason, outbox);
        }
    }
}

#[cfg(test)]
mod tests;
