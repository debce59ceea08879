//! Asks every broker about a topic.
//!
//! Metadata reaches brokers at different times, and a producer uses the partition count of any one
//! of them. So only the replies of all brokers prove that no producer uses a higher count.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CString;
use std::time::Duration;

use anyhow::Result;
use rdkafka::consumer::BaseConsumer;
use rdkafka::error::RDKafkaErrorCode as Code;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::REQUEST_TIMEOUT;
use super::describe::{TopicDescription, describe_topic};

/// A broker that takes longer is not awaited again until it has replied within this time.
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);

struct BrokerReply {
    broker_id: i32,
    requested_at: Instant,
    is_timely: bool,
    result: Result<TopicDescription, Code>,
}

pub(super) struct BrokerPoller {
    client: &'static BaseConsumer,
    topic: CString,
    /// Each listed broker, and the start of its last successful request since the list changed.
    confirmation_times: BTreeMap<i32, Option<Instant>>,
    list_changed_at: Instant,
    requests: JoinSet<BrokerReply>,
    /// The brokers that have a request in `requests`.
    pending_ids: BTreeSet<i32>,
    /// The brokers whose last finished request exceeded [`REPLY_TIMEOUT`].
    unresponsive_ids: BTreeSet<i32>,
}

impl BrokerPoller {
    pub fn new(client: &'static BaseConsumer, topic: &str) -> Result<Self> {
        Ok(Self {
            client,
            topic: CString::new(topic)?,
            confirmation_times: BTreeMap::new(),
            list_changed_at: Instant::now(),
            requests: JoinSet::new(),
            pending_ids: BTreeSet::new(),
            unresponsive_ids: BTreeSet::new(),
        })
    }

    /// Sets the listed brokers. A change discards all confirmations: a removed broker may have
    /// reported new partitions, which the others are only sure to know after its removal.
    pub fn set_broker_ids(&mut self, broker_ids: BTreeSet<i32>) {
        if !self.confirmation_times.keys().eq(&broker_ids) {
            self.confirmation_times = broker_ids.into_iter().map(|id| (id, None)).collect();
            self.list_changed_at = Instant::now();
        }
    }

    pub fn get_confirmation_times(&self) -> &BTreeMap<i32, Option<Instant>> {
        &self.confirmation_times
    }

    /// Returns the descriptions of the responsive brokers, and late replies to earlier
    /// calls, each with its broker. It fails unless a request of this call has succeeded.
    pub async fn collect_descriptions(&mut self) -> Result<Vec<(i32, TopicDescription)>> {
        let (started_at, mut descriptions) = (Instant::now(), Vec::new());
        let mut awaited_ids = BTreeSet::new();
        // A failed call discards its descriptions, so they must not count as confirmations.
        let mut confirmation_times = self.confirmation_times.clone();
        for &broker_id in confirmation_times.keys() {
            if self.send_request(broker_id) && !self.unresponsive_ids.contains(&broker_id) {
                awaited_ids.insert(broker_id);
            }
        }
        let mut result = Err(Code::AllBrokersDown);
        loop {
            let next_reply = match result {
                Err(_) => self.requests.join_next().await,
                Ok(()) if awaited_ids.is_empty() => self.requests.try_join_next(),
                Ok(()) => (timeout_at(started_at + REPLY_TIMEOUT, self.requests.join_next()).await)
                    .unwrap_or(None),
            };
            let Some(reply) = next_reply.transpose()? else {
                result?;
                self.confirmation_times = confirmation_times;
                return Ok(descriptions);
            };
            let broker_id = reply.broker_id;
            self.pending_ids.remove(&broker_id);
            match reply.is_timely {
                true => self.unresponsive_ids.remove(&broker_id),
                false => self.unresponsive_ids.insert(broker_id),
            };
            if let Some(time) = confirmation_times.get_mut(&broker_id)
                && reply.result.is_ok()
                && reply.requested_at >= self.list_changed_at
            {
                *time = Some(reply.requested_at);
            }
            if reply.requested_at >= started_at {
                awaited_ids.remove(&broker_id);
                result = result.or(reply.result.as_ref().map(drop).map_err(|&code| code));
            } else if confirmation_times.contains_key(&broker_id) {
                self.send_request(broker_id);
                awaited_ids.extend(reply.is_timely.then_some(broker_id));
            }
            descriptions.extend(reply.result.map(|description| (broker_id, description)));
        }
    }

    /// Sends a request to `broker_id`, or returns `false` if one is pending.
    fn send_request(&mut self, broker_id: i32) -> bool {
        if !self.pending_ids.insert(broker_id) {
            return false;
        }
        let (client, topic, requested_at) = (self.client, self.topic.clone(), Instant::now());
        self.requests.spawn_blocking(move || {
            let result = describe_topic(client, broker_id, &topic, REQUEST_TIMEOUT);
            BrokerReply {
                broker_id,
                requested_at,
                is_timely: requested_at.elapsed() < REPLY_TIMEOUT,
                result,
            }
        });
        true
    }
}
