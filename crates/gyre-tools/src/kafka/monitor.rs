//! Follows the id, the partition count and the partition leaders of a topic.
//!
//! If a topic is recreated, librdkafka fetches from the new one at the old offsets and reports
//! nothing. So a record is saved only once a request made after its arrival has confirmed the id.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CString;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::join_all;
use rdkafka::ClientConfig;
use rdkafka::consumer::{BaseConsumer, CommitMode, Consumer};
use rdkafka::error::{KafkaResult, RDKafkaErrorCode};
use tokio::sync::{Mutex, Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::bootstrap::BootstrapBrokers;
use super::broker_poll::BrokerPoller;
use super::consumer::{Offsets, convert_offsets, fetch_offsets, request_offsets};
use super::cursor::check_topic_id;
use super::describe::{TopicDescription, describe_property};
use super::messages::print_warning;
use super::{MAX_UNKNOWN_TOPIC_REPLIES, REQUEST_TIMEOUT, RETRY_DELAY, StartPosition};
use crate::parallel::run_blocking;

/// The least time between two requests, and so between two batches of a partition that are not
/// full. The log's cost follows the batch count.
const REQUEST_INTERVAL: Duration = Duration::from_millis(20);
/// An observation costs one request for each broker. Unless it confirms this many records for each,
/// it waits for [`INTERVAL_PER_BROKER`], up to [`MAX_REQUEST_INTERVAL`].
const MIN_RECORDS_PER_BROKER: usize = 10;
const INTERVAL_PER_BROKER: Duration = Duration::from_millis(10);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_millis(200);
/// A wait for all brokers is reported once in this time.
const WAIT_REPORT_INTERVAL: Duration = Duration::from_secs(5);

struct BrokerList {
    requested_at: Instant,
    ids: BTreeSet<i32>,
}

#[derive(Clone, Copy)]
struct MetadataClient {
    /// It has its own connections, because a broker answers no request behind a waiting fetch. It
    /// lives until the process exits, as the consumer does.
    client: &'static BaseConsumer,
    topic: &'static str,
}

/// The description of the topic by a broker that knows the most partitions.
pub(super) struct Observation {
    pub requested_at: Instant,
    /// The list of brokers, and a description from each of them, were requested after this time.
    /// So no producer used more partitions before it.
    pub confirmed_by_all_at: Option<Instant>,
    /// The broker whose last description is the oldest.
    slowest_broker_id: i32,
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

#[derive(Clone)]
pub(super) struct TopicMonitor {
    client: MetadataClient,
    topic_id: Option<String>,
    state: watch::Receiver<TopicState>,
    refresh_request: Arc<Notify>,
    /// The records that have been queued since the last observation began.
    waiting_record_count: Arc<AtomicUsize>,
    wait_reported_at: Arc<Mutex<Instant>>,
}

impl TopicMonitor {
    /// Fails if no broker answers or `topic` does not exist.
    pub async fn connect(config: &ClientConfig, topic: &'static str) -> Result<Self> {
        // With `read_committed`, a partition seems to end at its first open transaction.
        let mut config = config.clone();
        config.set("isolation.level", "read_uncommitted");
        let client: &BaseConsumer = Box::leak(Box::new(config.create()?));
        tokio::spawn(BootstrapBrokers::new(&config)?.watch_client(client.client()));
        let client = MetadataClient { client, topic };
        let mut observer = TopicObserver::connect(client).await?;
        let mut last = Arc::new(observer.observe_topic(None).await?);
        let (sender, state) = watch::channel(Ok(Arc::clone(&last)));
        let refresh_request = Arc::new(Notify::new());
        let waiting_record_count = Arc::<AtomicUsize>::default();
        let monitor = Self {
            client,
            topic_id: last.description.id.clone(),
            state,
            refresh_request: Arc::clone(&refresh_request),
            waiting_record_count: Arc::clone(&waiting_record_count),
            wait_reported_at: Arc::new(Mutex::new(Instant::now())),
        };
        tokio::spawn(async move {
            let error = loop {
                refresh_request.notified().await;
                observer
                    .limit_rate(last.requested_at, &waiting_record_count)
                    .await;
                match observer.refresh_observation(&last).await {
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

    /// Reports that `record_count` more records will wait for [`Self::confirm_topic`].
    pub fn add_waiting_records(&self, record_count: usize) {
        (self.waiting_record_count).fetch_add(record_count, Ordering::Relaxed);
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

    /// Like [`Self::confirm_topic`], but waits for every listed broker, unless one reports more
    /// than `partition_count` partitions.
    pub async fn confirm_partition_count(
        &self,
        time: Instant,
        partition_count: i32,
    ) -> Result<Arc<Observation>> {
        let started_at = Instant::now();
        let mut observation = self.confirm_topic(time).await?;
        while observation.confirmed_by_all_at <= Some(time)
            && observation.partition_count() <= partition_count
        {
            if let Ok(mut reported_at) = self.wait_reported_at.try_lock()
                && started_at.max(*reported_at).elapsed() >= WAIT_REPORT_INTERVAL
            {
                *reported_at = Instant::now();
                print_warning(format_args!(
                    "records with keys wait until broker {} answers or is no longer listed, because it may know new partitions of {}; if no partitions are being added, pass --assume no-hidden-partitions",
                    observation.slowest_broker_id, self.client.topic
                ));
            }
            observation = self.confirm_topic(observation.requested_at).await?;
        }
        Ok(observation)
    }

    /// Returns a responsive broker's reply for the topic's property `key`. It fails only if the
    /// topic was deleted or recreated.
    pub async fn fetch_property(
        &self,
        key: &'static str,
    ) -> Result<Result<Option<String>, RDKafkaErrorCode>> {
        let broker_id = self.confirm_topic(Instant::now()).await?.broker_id;
        let (client, topic) = (self.client.client, CString::new(self.client.topic)?);
        let request = move || describe_property(client, broker_id, &topic, key, REQUEST_TIMEOUT);
        Ok(run_blocking(request).await)
    }

    /// Returns the offset after the last record, committed or not, of each of `partitions`.
    pub async fn fetch_high_watermarks(
        &self,
        partitions: impl Iterator<Item = i32>,
    ) -> Result<Offsets> {
        let MetadataClient { client, topic } = self.client;
        fetch_offsets(client, topic, self, partitions, StartPosition::Latest).await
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

/// The state of the task that makes observations.
struct TopicObserver {
    client: MetadataClient,
    poller: BrokerPoller,
    /// The start of the request for the brokers of `poller`.
    listed_at: Instant,
    /// At most one request. A hung broker can delay it.
    broker_list_request: JoinSet<Result<BrokerList>>,
}

impl TopicObserver {
    async fn connect(client: MetadataClient) -> Result<Self> {
        let mut observer = Self {
            client,
            poller: BrokerPoller::new(client.client, client.topic)?,
            listed_at: Instant::now(),
            broker_list_request: JoinSet::new(),
        };
        observer.set_brokers(client.fetch_brokers().await?);
        Ok(observer)
    }

    fn set_brokers(&mut self, brokers: BrokerList) {
        if brokers.requested_at >= self.listed_at {
            self.listed_at = brokers.requested_at;
            self.poller.set_broker_ids(brokers.ids);
        }
    }

    /// Waits until an observation may follow that of `last_requested_at`, and resets `waiting_record_count`.
    async fn limit_rate(&self, last_requested_at: Instant, waiting_record_count: &AtomicUsize) {
        let broker_count = self.poller.get_confirmation_times().len();
        let max_interval = MAX_REQUEST_INTERVAL.min(INTERVAL_PER_BROKER * broker_count as u32);
        for interval in (1..).map(|step_count| REQUEST_INTERVAL * step_count) {
            sleep_until(last_requested_at + interval).await;
            let record_count = waiting_record_count.load(Ordering::Relaxed);
            if interval >= max_interval || record_count >= MIN_RECORDS_PER_BROKER * broker_count {
                break;
            }
        }
        waiting_record_count.store(0, Ordering::Relaxed);
    }

    /// Returns the observation that follows `last`. It outlasts an outage.
    async fn refresh_observation(&mut self, last: &Observation) -> Result<Observation> {
        let (topic, known, mut unknown_topic_count) = (self.client.topic, &last.description, 0);
        loop {
            let mut error = match self.observe_topic(known.id.as_deref()).await {
                Ok(mut observation) => {
                    let TopicDescription { id, leader_ids } = &mut observation.description;
                    check_topic_id(topic, known.id.as_deref(), id.as_deref())?;
                    // A broker with older metadata must not remove the id or a partition.
                    id.clone_from(&known.id);
                    leader_ids.extend(known.leader_ids.iter().skip(leader_ids.len()));
                    if leader_ids.len() > known.leader_ids.len() {
                        // Requests for offsets are retried until librdkafka's cache has the new
                        // partitions. This request refreshes it.
                        _ = self.client.fetch_brokers().await;
                    }
                    return Ok(observation);
                }
                Err(error) => error,
            };
            match self.client.fetch_brokers().await {
                Ok(brokers) => self.set_brokers(brokers),
                // A starting broker knows no topic, but it lists no brokers either.
                Err(list_error) => error = list_error,
            }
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

    /// Asks all brokers. Returns a description whose id differs from `expected_id`, or else the
    /// latest one with the most partitions.
    async fn observe_topic(&mut self, expected_id: Option<&str>) -> Result<Observation> {
        let client = self.client;
        // The consumer prints the same connection errors, but they must leave this client's queue.
        while client.client.poll(Duration::ZERO).is_some() {}
        if let Some(Ok(Ok(brokers))) = self.broker_list_request.try_join_next() {
            self.set_brokers(brokers);
        }
        if self.broker_list_request.is_empty() {
            self.broker_list_request.spawn(client.fetch_brokers());
        }
        let requested_at = Instant::now();
        let descriptions = (self.poller.collect_descriptions().await)
            .with_context(|| format!("cannot open topic {}", client.topic))?;
        let selected = descriptions.into_iter().max_by_key(|(_, description)| {
            let id_check = check_topic_id(client.topic, expected_id, description.id.as_deref());
            (id_check.is_err(), description.leader_ids.len())
        });
        let (broker_id, description) = selected.expect("a request has succeeded");
        let list_reply = timeout(REQUEST_INTERVAL, self.broker_list_request.join_next());
        if let Ok(Some(Ok(Ok(brokers)))) = list_reply.await {
            self.set_brokers(brokers);
        }
        let confirmations = self.poller.get_confirmation_times().iter();
        let oldest_confirmation = confirmations.min_by_key(|&(_, time)| time);
        let (&slowest_broker_id, &confirmed_at) = oldest_confirmation.expect("a broker is listed");
        Ok(Observation {
            requested_at,
            confirmed_by_all_at: confirmed_at.min(Some(self.listed_at)),
            slowest_broker_id,
            broker_id,
            description,
        })
    }
}

impl MetadataClient {
    async fn fetch_brokers(self) -> Result<BrokerList> {
        run_blocking(move || self.list_brokers()).await
    }

    /// Returns at least one broker id.
    fn list_brokers(self) -> Result<BrokerList> {
        let (topic, requested_at) = (self.topic, Instant::now());
        let metadata = (self.client.fetch_metadata(Some(topic), REQUEST_TIMEOUT))
            .context("no Kafka broker answers; check --brokers and --config")?;
        let ([entry], brokers @ [_, ..]) = (metadata.topics(), metadata.brokers()) else {
            bail!("Kafka reported no metadata for topic {topic}");
        };
        if let Some(code) = entry.error() {
            return Err(RDKafkaErrorCode::from(code)).context(format!("cannot open topic {topic}"));
        }
        let ids = brokers.iter().map(|broker| broker.id()).collect();
        Ok(BrokerList { requested_at, ids })
    }
}
