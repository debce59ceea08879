//! Follows the id and the partition count of a topic.
//!
//! If a topic is recreated, librdkafka fetches from the new one at the old offsets and reports
//! nothing. So a record is saved only once a request made after its arrival has confirmed the id.

use std::ffi::CString;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rdkafka::ClientConfig;
use rdkafka::consumer::{BaseConsumer, CommitMode, Consumer};
use rdkafka::error::{KafkaResult, RDKafkaErrorCode};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::consumer::{Offsets, convert_offsets, resolve_positions};
use super::cursor::check_topic_id;
use super::describe::{TopicDescription, describe_topic};
use super::messages::print_warning;
use super::{MAX_UNKNOWN_TOPIC_REPLIES, REQUEST_TIMEOUT, RETRY_DELAY, StartPosition};
use crate::parallel::run_blocking;

/// The least time between two requests, and so between two batches of a partition that are not
/// full. The log's cost follows the batch count.
const REQUEST_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
struct MetadataClient {
    /// It has its own connections, because a broker answers no request behind a waiting fetch. It
    /// lives until the process exits, as the consumer does.
    client: &'static BaseConsumer,
    topic: &'static str,
}

struct Observation {
    requested_at: Instant,
    broker_id: i32,
    description: TopicDescription,
}

pub(super) struct TopicMonitor {
    client: MetadataClient,
    topic_id: Option<String>,
    last_observation: Mutex<Observation>,
}

impl TopicMonitor {
    /// Fails if no broker answers or `topic` does not exist.
    pub async fn connect(config: &ClientConfig, topic: &'static str) -> Result<Self> {
        // With `read_committed`, a partition seems to end at its first open transaction.
        let mut config = config.clone();
        config.set("isolation.level", "read_uncommitted");
        let client = Box::leak(Box::new(config.create()?));
        let client = MetadataClient { client, topic };
        let observation = run_blocking(move || client.observe_topic(None)).await?;
        Ok(Self {
            client,
            topic_id: observation.description.id.clone(),
            last_observation: Mutex::new(observation),
        })
    }

    /// Returns the id that the topic had at the start.
    pub fn topic_id(&self) -> Option<&str> {
        self.topic_id.as_deref()
    }

    /// Returns the broker that answered the last request.
    pub async fn get_broker_id(&self) -> i32 {
        self.last_observation.lock().await.broker_id
    }

    /// Returns the offset after the last record, committed or not, of each of `partitions`.
    pub async fn fetch_high_watermarks(
        &self,
        partitions: impl Iterator<Item = i32>,
    ) -> Result<Offsets> {
        let MetadataClient { client, topic } = self.client;
        let positions = partitions.map(|index| (index, StartPosition::Latest));
        resolve_positions(client, topic, positions.collect()).await
    }

    /// Commits `offsets` to the consumer group in the background, for tools that monitor lag. The
    /// consumer must not do this, because a new assignment waits for its pending commits.
    pub fn commit_offsets(&self, offsets: &Offsets) -> KafkaResult<()> {
        let MetadataClient { client, topic } = self.client;
        client.commit(&convert_offsets(topic, offsets)?, CommitMode::Async)
    }

    /// Waits until a request made after this call confirms the topic's id, and returns the partition
    /// count. Concurrent calls share a request. It fails only if the topic was deleted or recreated.
    pub async fn confirm_topic(&self) -> Result<i32> {
        let (called_at, client) = (Instant::now(), self.client);
        let mut last = self.last_observation.lock().await;
        let (mut broker_id, mut unknown_topic_count) = (Some(last.broker_id), 0);
        while last.requested_at <= called_at {
            sleep_until(last.requested_at + REQUEST_INTERVAL).await;
            match run_blocking(move || client.observe_topic(broker_id)).await {
                Ok(mut observation) => {
                    let actual_id = observation.description.id.as_deref();
                    check_topic_id(client.topic, self.topic_id(), actual_id)?;
                    // A broker with older metadata must not undo an increase.
                    let known_count = last.description.partition_count;
                    let partition_count = &mut observation.description.partition_count;
                    *partition_count = known_count.max(*partition_count);
                    // Without `broker_id`, the next request caches the new partitions' leaders.
                    if *partition_count == known_count || broker_id.take().is_none() {
                        *last = observation;
                    }
                }
                Err(error) => {
                    if error.downcast_ref() == Some(&RDKafkaErrorCode::UnknownTopicOrPartition) {
                        unknown_topic_count += 1;
                    }
                    ensure!(
                        unknown_topic_count < MAX_UNKNOWN_TOPIC_REPLIES,
                        "topic {} was deleted",
                        client.topic
                    );
                    print_warning(format_args!("{error:#}; retrying"));
                    broker_id = None;
                    sleep(RETRY_DELAY).await;
                }
            }
        }
        Ok(last.description.partition_count)
    }
}

impl MetadataClient {
    /// Asks `broker_id`, or else the leader of some partition.
    fn observe_topic(self, broker_id: Option<i32>) -> Result<Observation> {
        // The consumer prints the same connection errors, but they must leave this client's queue.
        while self.client.poll(Duration::ZERO).is_some() {}
        let broker_id = broker_id.map_or_else(|| self.find_leader(), Ok)?;
        let (requested_at, topic) = (Instant::now(), CString::new(self.topic)?);
        let description = describe_topic(self.client, broker_id, &topic, REQUEST_TIMEOUT)
            .with_context(|| format!("cannot open topic {}", self.topic))?;
        Ok(Observation {
            requested_at,
            broker_id,
            description,
        })
    }

    fn find_leader(self) -> Result<i32> {
        let topic = self.topic;
        let metadata = (self.client.fetch_metadata(Some(topic), REQUEST_TIMEOUT))
            .context("no Kafka broker answers; check --brokers and --config")?;
        let [entry] = metadata.topics() else {
            bail!("Kafka reported no metadata for topic {topic}");
        };
        if let Some(code) = entry.error() {
            return Err(RDKafkaErrorCode::from(code)).context(format!("cannot open topic {topic}"));
        }
        let mut leaders = entry.partitions().iter().map(|entry| entry.leader());
        (leaders.find(|&broker_id| broker_id >= 0))
            .with_context(|| format!("no partition of topic {topic} has a leader"))
    }
}
