//! Looks up the offsets that a partition needs before it is fetched. Each leader has its own task,
//! so that an unavailable one delays only its own partitions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use jiff::Timestamp;
use rdkafka::error::KafkaResult;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::consumer::{Offsets, TopicConsumer};
use super::messages::print_warning;
use super::monitor::TopicMonitor;
use super::partition::Destination;
use super::{RETRY_DELAY, StartPosition};

/// For each partition, the timestamp of its last read record.
pub(super) type LookupRequest = BTreeMap<i32, Option<Timestamp>>;

pub(super) struct LookupReply {
    pub partitions: Vec<i32>,
    pub first_offsets: Offsets,
    pub end_offsets: Offsets,
    /// Tansu omits a record batch unless the fetch starts at its first offset or earlier. Looking
    /// up the last read record's timestamp yields such an offset.
    pub batch_offsets: Offsets,
}

pub(super) struct OffsetLookups {
    consumer: TopicConsumer,
    destination: Arc<Destination>,
    /// A task that fails returns its request.
    tasks: JoinSet<Result<LookupReply, LookupRequest>>,
}

impl OffsetLookups {
    pub fn new(consumer: TopicConsumer, destination: Arc<Destination>) -> Self {
        Self {
            consumer,
            destination,
            tasks: JoinSet::new(),
        }
    }

    pub fn get_monitor(&self) -> &TopicMonitor {
        &self.destination.monitor
    }

    /// Looks up the partitions of `request` after `delay`, and retries without limit.
    pub fn start_lookups(&mut self, request: &LookupRequest, delay: Duration) -> Result<()> {
        let observation = self.destination.monitor.get_observation()?;
        for (leader_id, group) in observation.group_by_leader(request.keys().copied()) {
            let (consumer, destination) = (self.consumer, Arc::clone(&self.destination));
            let subject = format!("{} partitions {group:?}", destination.topic);
            if leader_id.is_none() {
                print_warning(format_args!("waiting for a leader of {subject}"));
            }
            let request = group.iter().map(|index| (*index, request[index])).collect();
            self.tasks.spawn(async move {
                sleep(delay).await;
                let error = match look_up_offsets(consumer, &request).await {
                    Ok(reply) => return Ok(reply),
                    Err(error) => error,
                };
                print_warning(format_args!(
                    "cannot list the offsets of {subject}: {error}; retrying"
                ));
                sleep(RETRY_DELAY).await;
                // The retry uses the leaders, or reports the error, that this request finds.
                _ = destination.monitor.confirm_topic(Instant::now()).await;
                Err(request)
            });
        }
        Ok(())
    }

    /// Waits for the next reply. Cancelling it loses nothing.
    pub async fn receive_reply(&mut self) -> Result<LookupReply> {
        while let Some(result) = self.tasks.join_next().await {
            match result? {
                Ok(reply) => return Ok(reply),
                Err(request) => self.start_lookups(&request, Duration::ZERO)?,
            }
        }
        std::future::pending().await
    }
}

async fn look_up_offsets(
    consumer: TopicConsumer,
    request: &LookupRequest,
) -> KafkaResult<LookupReply> {
    let request_offsets = |get_position: fn(Option<Timestamp>) -> Option<StartPosition>| {
        let positions = request.iter();
        let positions = positions.filter_map(|(&index, &time)| Some((index, get_position(time)?)));
        consumer.request_offsets(positions.collect())
    };
    let (first_offsets, end_offsets, batch_offsets) = tokio::try_join!(
        request_offsets(|_| Some(StartPosition::Earliest)),
        request_offsets(|_| Some(StartPosition::Latest)),
        request_offsets(|time| time.map(StartPosition::Time)),
    )?;
    Ok(LookupReply {
        partitions: request.keys().copied().collect(),
        first_offsets,
        end_offsets,
        batch_offsets,
    })
}
