//! Follows the id, the partition count and the partition leaders of a topic.
//!
//! If a topic is recreated, librdkafka fetches from the new one at the old offsets and reports
//! nothing. So a record is saved only once a request made after its arrival has confirmed the id.

use std::collections::BTreeMap;
use std::ffi::CString;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::{join_all, select_ok};
use rdkafka::ClientConfig;
use rdkafka::consumer::{BaseConsumer, CommitMode, Consumer};
use rdkafka::error::{KafkaResult, RDKafkaErrorCode};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::consumer::{Offsets, convert_offsets, fetch_offsets, request_offsets};
use super::cursor::check_topic_id;
use super::describe::{TopicDescription, describe_topic};
use super::messages::print_warning;
use super::{MAX_UNKNOWN_TOPIC_REPLIES, REQUEST_TIMEOUT, RETRY_DELAY, StartPosition};
use crate::parallel::run_blocking;

/// The least time between two requests, and so between two batches of a partition that are not
/// full. The log's cost follows the batch count.
const REQUEST_INTERVAL: Duration = Duration::from_millis(20);
/// Each time that this passes without a reply, twice as many further brokers are asked.
const HEDGE_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct MetadataClient {
    /// It has its own connections, because a broker answers no request behind a waiting fetch. It
    /// lives until the process exits, as the consumer does.
    client: &'static BaseConsumer,
    topic: &'static str,
}

/// One broker's description of the topic.
pub(super) struct Observation {
    pub requested_at: Instant,
    pub broker_id: i32,
    description: TopicDescription,
}

impl Observation {
    pub fn partition_count(&self) -> i32 {
        self.description.leader_ids.len() as i32
    }

    /// Groups `partitions` by their leader's id. A request for offsets fails as a whole if one
    /// leader is missing or does not answer, so each group needs its own.
    pub fn group_by_leader(
        &self,
        partitions: impl IntoIterator<Item = i32>,
    ) -> BTreeMap<Option<i32>, Vec<i32>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for index in partitions {
            let leader_id = self.description.leader_ids[index as usize];
            groups.entry(leader_id).or_default().push(index);
        }
        groups
    }
}

/// The last observation, or why the topic can no longer be copied.
type TopicState = Result<Arc<Observation>>;

pub(super) struct TopicMonitor {
    client: MetadataClient,
    topic_id: Option<String>,
    state: watch::Receiver<TopicState>,
    refresh_request: Arc<Notify>,
}

impl TopicMonitor {
    /// Fails if no broker answers or `topic` does not exist.
    pub async fn connect(config: &ClientConfig, topic: &'static str) -> Result<Self> {
        // With `read_committed`, a partition seems to end at its first open transaction.
        let mut config = config.clone();
        config.set("isolation.level", "read_uncommitted");
        let client = Box::leak(Box::new(config.create()?));
        let (client, mut broker_ids) = (MetadataClient { client, topic }, Vec::new());
        let mut last = Arc::new(client.observe_topic(&mut broker_ids).await?);
        let (sender, state) = watch::channel(Ok(Arc::clone(&last)));
        let refresh_request = Arc::new(Notify::new());
        let monitor = Self {
            client,
            topic_id: last.description.id.clone(),
            state,
            refresh_request: Arc::clone(&refresh_request),
        };
        tokio::spawn(async move {
            let error = loop {
                refresh_request.notified().await;
                sleep_until(last.requested_at + REQUEST_INTERVAL).await;
                match client.refresh_observation(&last, &mut broker_ids).await {
                    Ok(observation) => last = Arc::new(observation),
                    Err(error) => break error,
                }
                _ = sender.send(Ok(Arc::clone(&last)));
            };
            _ = sender.send(Err(error));
        });
        Ok(monitor)
    }

    /// Returns the id that the topic had at the start.
    pub fn topic_id(&self) -> Option<&str> {
        self.topic_id.as_deref()
    }

    /// Returns the last observation. It fails only if the topic was deleted or recreated.
    pub fn get_observation(&self) -> Result<Arc<Observation>> {
        let state = self.state.borrow();
        state.as_ref().cloned().map_err(|error| anyhow!("{error}"))
    }

    /// Waits until a request made after `time` confirms the topic's id. Concurrent calls share a
    /// request. It fails only if the topic was deleted or recreated.
    pub async fn confirm_topic(&self, time: Instant) -> Result<Arc<Observation>> {
        let mut state = self.state.clone();
        loop {
            state.mark_unchanged();
            let observation = self.get_observation()?;
            if observation.requested_at > time {
                return Ok(observation);
            }
            self.refresh_request.notify_one();
            state.changed().await?;
        }
    }

    /// Returns the offset after the last record, committed or not, of each of `partitions`.
    pub async fn fetch_high_watermarks(
        &self,
        partitions: impl Iterator<Item = i32>,
    ) -> Result<Offsets> {
        let MetadataClient { client, topic } = self.client;
        fetch_offsets(client, topic, partitions, StartPosition::Latest).await
    }

    /// Like [`Self::fetch_high_watermarks`], but omits the partitions whose leader does not answer.
    pub async fn fetch_available_high_watermarks(&self, partitions: Vec<i32>) -> Result<Offsets> {
        let MetadataClient { client, topic } = self.client;
        let mut groups = self.get_observation()?.group_by_leader(partitions);
        groups.remove(&None);
        let replies = join_all(groups.into_values().map(|group| {
            let positions = group.iter().map(|&index| (index, StartPosition::Latest));
            request_offsets(client, topic, positions.collect())
        }));
        Ok(replies.await.into_iter().flatten().flatten().collect())
    }

    /// Commits `offsets` to the consumer group in the background, for tools that monitor lag. The
    /// consumer must not do this, because a new assignment waits for its pending commits.
    pub fn commit_offsets(&self, offsets: &Offsets) -> KafkaResult<()> {
        let MetadataClient { client, topic } = self.client;
        client.commit(&convert_offsets(topic, offsets)?, CommitMode::Async)
    }
}

impl MetadataClient {
    /// Returns the observation that follows `last`. It outlasts an outage.
    async fn refresh_observation(
        self,
        last: &Observation,
        broker_ids: &mut Vec<i32>,
    ) -> Result<Observation> {
        let (topic, known, mut unknown_topic_count) = (self.topic, &last.description, 0);
        loop {
            let refreshes_cache = broker_ids.is_empty();
            match self.observe_topic(broker_ids).await {
                Ok(mut observation) => {
                    let TopicDescription { id, leader_ids } = &mut observation.description;
                    check_topic_id(topic, known.id.as_deref(), id.as_deref())?;
                    // A broker with older metadata must not remove the id or a partition.
                    id.clone_from(&known.id);
                    leader_ids.extend(known.leader_ids.iter().skip(leader_ids.len()));
                    // Requests for offsets need the new partitions in librdkafka's cache.
                    if leader_ids.len() == known.leader_ids.len() || refreshes_cache {
                        return Ok(observation);
                    }
                }
                Err(error) => {
                    if error.downcast_ref() == Some(&RDKafkaErrorCode::UnknownTopicOrPartition) {
                        unknown_topic_count += 1;
                    }
                    ensure!(
                        unknown_topic_count < MAX_UNKNOWN_TOPIC_REPLIES,
                        "topic {topic} was deleted"
                    );
                    print_warning(format_args!("{error:#}; retrying"));
                    sleep(RETRY_DELAY).await;
                }
            }
            broker_ids.clear();
        }
    }

    /// Sends hedged requests to `broker_ids`, and moves the broker that answers to the front. If
    /// the list is empty, it is filled first.
    async fn observe_topic(self, broker_ids: &mut Vec<i32>) -> Result<Observation> {
        // The consumer prints the same connection errors, but they must leave this client's queue.
        while self.client.poll(Duration::ZERO).is_some() {}
        if broker_ids.is_empty() {
            *broker_ids = run_blocking(move || self.list_brokers()).await?;
        }
        let requests = (1_u32..).zip(broker_ids.clone()).map(|(rank, broker_id)| {
            Box::pin(async move {
                if rank > 1 {
                    sleep(HEDGE_DELAY * rank.ilog2()).await;
                }
                run_blocking(move || self.query_broker(broker_id)).await
            })
        });
        let (observation, _) = select_ok(requests).await?;
        broker_ids.sort_by_key(|&broker_id| broker_id != observation.broker_id);
        Ok(observation)
    }

    fn query_broker(self, broker_id: i32) -> Result<Observation> {
        let (requested_at, topic) = (Instant::now(), CString::new(self.topic)?);
        let description = describe_topic(self.client, broker_id, &topic, REQUEST_TIMEOUT)
            .with_context(|| format!("cannot open topic {}", self.topic))?;
        Ok(Observation {
            requested_at,
            broker_id,
            description,
        })
    }

    /// Returns at least one broker id. The topic's leaders come first.
    fn list_brokers(self) -> Result<Vec<i32>> {
        let topic = self.topic;
        let metadata = (self.client.fetch_metadata(Some(topic), REQUEST_TIMEOUT))
            .context("no Kafka broker answers; check --brokers and --config")?;
        let ([entry], brokers @ [_, ..]) = (metadata.topics(), metadata.brokers()) else {
            bail!("Kafka reported no metadata for topic {topic}");
        };
        if let Some(code) = entry.error() {
            return Err(RDKafkaErrorCode::from(code)).context(format!("cannot open topic {topic}"));
        }
        let mut broker_ids: Vec<_> = brokers.iter().map(|broker| broker.id()).collect();
        let partitions = entry.partitions();
        broker_ids.sort_by_cached_key(|&id| partitions.iter().all(|entry| entry.leader() != id));
        Ok(broker_ids)
    }
}
