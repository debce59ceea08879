//! The calls to librdkafka.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::consumer::{CommitMode, Consumer, ConsumerContext, StreamConsumer};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::message::BorrowedMessage;
use rdkafka::{ClientConfig, ClientContext, Offset, TopicPartitionList};

use super::StartPosition;
use super::progress::print_warning;
use crate::parallel::run_blocking;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A new partition, or one whose leader is changing, briefly has no offsets.
const LIST_OFFSETS_RETRY_COUNT: usize = 5;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// An offset for each partition.
pub(super) type Offsets = BTreeMap<i32, i64>;

pub(super) enum ConsumerEvent {
    Record(BorrowedMessage<'static>),
    /// The partition has no further record at present.
    EndOfPartition(i32),
    /// The broker lacks the next offset of some partition, which librdkafka no longer fetches.
    OffsetOutOfRange,
}

struct WarningPrinter;

impl ClientContext for WarningPrinter {
    fn log(&self, _: RDKafkaLogLevel, facility: &str, message: &str) {
        // Failed connections are reported as errors too.
        if facility != "FAIL" {
            print_warning(format_args!("Kafka: {message}"));
        }
    }

    fn error(&self, error: KafkaError, reason: &str) {
        if error.rdkafka_error_code() != Some(RDKafkaErrorCode::PartitionEOF) {
            print_warning(format_args!("Kafka: {reason}"));
        }
    }
}

impl ConsumerContext for WarningPrinter {}

/// Reads assigned partitions of one topic. It does not join its consumer group.
#[derive(Clone, Copy)]
pub(super) struct TopicConsumer {
    /// It lives until the process exits, because closing it waits for unreachable brokers.
    consumer: &'static StreamConsumer<WarningPrinter>,
    topic: &'static str,
}

impl TopicConsumer {
    pub fn new(config: &ClientConfig, topic: &str) -> Result<Self> {
        let consumer = config
            .create_with_context(WarningPrinter)
            .map_err(|error| match error {
                // The error's own text includes the value.
                KafkaError::ClientConfig(_, description, key, _) => {
                    anyhow!("invalid Kafka property {key}: {description}")
                }
                error => error.into(),
            })?;
        Ok(Self {
            consumer: Box::leak(Box::new(consumer)),
            topic: topic.to_owned().leak(),
        })
    }

    /// Waits for the next event. Cancelling it loses nothing.
    pub async fn receive_event(self) -> Result<ConsumerEvent> {
        use RDKafkaErrorCode as Code;
        loop {
            match self.consumer.recv().await {
                Ok(message) => return Ok(ConsumerEvent::Record(message)),
                Err(KafkaError::PartitionEOF(partition)) => {
                    return Ok(ConsumerEvent::EndOfPartition(partition));
                }
                Err(KafkaError::MessageConsumption(Code::AutoOffsetReset)) => {
                    return Ok(ConsumerEvent::OffsetOutOfRange);
                }
                // librdkafka retries these. After others, such as a wrong checksum, it skips records.
                Err(KafkaError::MessageConsumption(
                    Code::BrokerTransportFailure
                    | Code::AllBrokersDown
                    | Code::Resolve
                    | Code::SSL
                    | Code::Authentication
                    | Code::OperationTimedOut
                    | Code::GroupAuthorizationFailed,
                )) => {}
                Err(error) => bail!("cannot read topic {}: {error}", self.topic),
            }
        }
    }

    pub async fn fetch_partition_count(self) -> Result<i32> {
        let topic = self.topic;
        run_blocking(move || {
            let metadata = (self.consumer.fetch_metadata(Some(topic), REQUEST_TIMEOUT))
                .context("no Kafka broker answers; check --brokers and --config")?;
            let found = metadata.topics().first();
            match found.map(|found| (found.error(), found.partitions().len())) {
                Some((None, count @ 1..)) => Ok(count as i32),
                Some((Some(code), _)) => {
                    bail!(
                        "cannot open topic {topic}: {}",
                        RDKafkaErrorCode::from(code)
                    )
                }
                _ => bail!("topic {topic} has no partitions"),
            }
        })
        .await
    }

    /// Returns the offset at `position` in each of `partitions`.
    pub async fn fetch_offsets(
        self,
        partitions: impl IntoIterator<Item = i32>,
        position: StartPosition,
    ) -> Result<Offsets> {
        // The protocol's special timestamps have the values of these two logical offsets.
        let timestamp = match position {
            StartPosition::Earliest => Offset::Beginning,
            StartPosition::Latest => Offset::End,
            StartPosition::Time(time) => Offset::Offset(time.as_millisecond().max(0)),
        };
        let list = self.build_list(partitions.into_iter().map(|index| (index, timestamp)))?;
        let send_request = || {
            let list = list.clone();
            run_blocking(move || {
                read_list(&self.consumer.offsets_for_times(list, REQUEST_TIMEOUT)?)
            })
        };
        let mut offsets = send_request().await;
        for _ in 0..LIST_OFFSETS_RETRY_COUNT {
            if offsets.is_err() {
                tokio::time::sleep(RETRY_DELAY).await;
                offsets = send_request().await;
            }
        }
        offsets.with_context(|| format!("cannot list the offsets of topic {}", self.topic))
    }

    /// Starts reading each partition at its offset, and stops reading all others.
    pub fn assign_partitions(self, offsets: &Offsets) -> KafkaResult<()> {
        self.consumer.assign(&self.convert_offsets(offsets)?)
    }

    /// Returns the offset after the last record or transaction marker that `partition` has yielded.
    pub fn get_position(self, partition: i32) -> KafkaResult<Option<i64>> {
        let list = self.consumer.position()?;
        let element = list.find_partition(self.topic, partition);
        Ok(element.and_then(|element| get_absolute_offset(element.offset())))
    }

    /// Commits `offsets` to the consumer group in the background, for tools that monitor lag.
    pub fn commit_offsets(self, offsets: &Offsets) -> KafkaResult<()> {
        self.consumer
            .commit(&self.convert_offsets(offsets)?, CommitMode::Async)
    }

    fn convert_offsets(self, offsets: &Offsets) -> KafkaResult<TopicPartitionList> {
        let offsets = offsets.iter();
        self.build_list(offsets.map(|(&partition, &offset)| (partition, Offset::Offset(offset))))
    }

    fn build_list(
        self,
        offsets: impl Iterator<Item = (i32, Offset)>,
    ) -> KafkaResult<TopicPartitionList> {
        let mut list = TopicPartitionList::new();
        for (partition, offset) in offsets {
            list.add_partition_offset(self.topic, partition, offset)?;
        }
        Ok(list)
    }
}

/// A partition without a record at or after the requested time is omitted.
fn read_list(list: &TopicPartitionList) -> KafkaResult<Offsets> {
    let mut offsets = Offsets::new();
    for element in list.elements() {
        element.error()?;
        let offset = get_absolute_offset(element.offset());
        offsets.extend(offset.map(|offset| (element.partition(), offset)));
    }
    Ok(offsets)
}

fn get_absolute_offset(offset: Offset) -> Option<i64> {
    offset.to_raw().filter(|&offset| offset >= 0)
}
