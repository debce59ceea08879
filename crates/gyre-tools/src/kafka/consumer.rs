//! Reads records and offsets through librdkafka.

use std::collections::BTreeMap;
use std::ffi::CString;

use anyhow::{Result, bail};
use rdkafka::bindings::rd_kafka_get_watermark_offsets;
use rdkafka::consumer::{Consumer, ConsumerContext, StreamConsumer};
use rdkafka::error::KafkaResult;
use rdkafka::{ClientConfig, Offset, TopicPartitionList};
use tokio::time::Instant;

use super::bootstrap::BootstrapBrokers;
use super::events::{ConsumerEvent, EventDecoder};
use super::messages::print_warning;
use super::monitor::TopicMonitor;
use super::properties::describe_config_error;
use super::{REQUEST_TIMEOUT, RETRY_DELAY, StartPosition};
use crate::parallel::run_blocking;

/// An offset for each partition.
pub(super) type Offsets = BTreeMap<i32, i64>;

/// Reads assigned partitions of one topic. It does not join its consumer group.
#[derive(Clone, Copy)]
pub(super) struct TopicConsumer {
    /// It lives until the process exits, because closing it waits for unreachable brokers.
    consumer: &'static StreamConsumer<EventDecoder>,
    topic: &'static str,
}

impl TopicConsumer {
    pub fn new(config: &ClientConfig, topic: &'static str) -> Result<Self> {
        let consumer = config
            .create_with_context(EventDecoder::default())
            .map_err(describe_config_error)?;
        let consumer: &StreamConsumer<_> = Box::leak(Box::new(consumer));
        tokio::spawn(BootstrapBrokers::new(config)?.watch_client(consumer.client()));
        Ok(Self { consumer, topic })
    }

    /// Waits for the next event. Cancelling it loses nothing.
    pub async fn receive_event(self) -> Result<ConsumerEvent<'static>> {
        loop {
            let result = self.consumer.recv().await;
            match self.consumer.context().decode_event(result) {
                Ok(Some(event)) => return Ok(event),
                Ok(None) => {}
                Err(error) => bail!("cannot read topic {}: {error}", self.topic),
            }
        }
    }

    /// Returns the offset at `position` in each of `partitions`. It outlasts an outage.
    pub async fn fetch_offsets(
        self,
        monitor: &TopicMonitor,
        partitions: impl IntoIterator<Item = i32>,
        position: StartPosition,
    ) -> Result<Offsets> {
        fetch_offsets(self.consumer, self.topic, monitor, partitions, position).await
    }

    /// Asks once for the offset of each partition's position in `positions`.
    pub async fn request_offsets(
        self,
        positions: Vec<(i32, StartPosition)>,
    ) -> KafkaResult<Offsets> {
        request_offsets(self.consumer, self.topic, positions).await
    }

    /// Starts reading each partition at its offset. None of them may be assigned already.
    pub fn assign_partitions(self, offsets: &Offsets) -> KafkaResult<()> {
        let list = convert_offsets(self.topic, offsets)?;
        // A partition stays paused when it is unassigned.
        self.consumer.resume(&list.clone())?;
        self.consumer.incremental_assign(&list)
    }

    /// Stops reading `partitions` until they are assigned again, and discards their queued events.
    /// Unassigning them instead would leave the reply that is being parsed in librdkafka's memory.
    pub fn pause_partitions(self, partitions: &[i32]) -> KafkaResult<()> {
        self.consumer.pause(&self.list_partitions(partitions)?)
    }

    /// Unassigns `partitions`, which must be assigned.
    pub fn unassign_partitions(self, partitions: &[i32]) -> KafkaResult<()> {
        (self.consumer).incremental_unassign(&self.list_partitions(partitions)?)
    }

    fn list_partitions(self, partitions: &[i32]) -> KafkaResult<TopicPartitionList> {
        let offsets = partitions.iter().map(|&index| (index, Offset::Invalid));
        build_list(self.topic, offsets)
    }

    pub fn unassign_all_partitions(self) -> KafkaResult<()> {
        self.consumer.unassign()
    }

    /// Returns the high watermark of `partition` in the last reply to a fetch.
    pub fn get_high_watermark(self, partition: i32) -> Option<i64> {
        let (client, topic) = (
            self.consumer.client().native_ptr(),
            CString::new(self.topic).ok()?,
        );
        let (mut low, mut high) = (-1, -1);
        // SAFETY: all pointers outlive the call, which leaves `high` negative if it is unknown.
        unsafe {
            rd_kafka_get_watermark_offsets(client, topic.as_ptr(), partition, &mut low, &mut high)
        };
        (high >= 0).then_some(high)
    }
}

/// Implements [`TopicConsumer::request_offsets`] with the isolation level of `client`.
pub(super) async fn request_offsets<Context: ConsumerContext>(
    client: &'static (impl Consumer<Context> + Sync),
    topic: &'static str,
    positions: Vec<(i32, StartPosition)>,
) -> KafkaResult<Offsets> {
    if positions.is_empty() {
        return Ok(Offsets::new());
    }
    // The protocol's special timestamps have the values of these two logical offsets.
    let convert_position = |(index, position)| match position {
        StartPosition::Earliest => (index, Offset::Beginning),
        StartPosition::Latest => (index, Offset::End),
        StartPosition::Time(time) => (index, Offset::Offset(time.as_millisecond().max(0))),
    };
    let list = build_list(topic, positions.into_iter().map(convert_position))?;
    run_blocking(move || read_list(&client.offsets_for_times(list, REQUEST_TIMEOUT)?)).await
}

/// Implements [`TopicConsumer::fetch_offsets`] with the isolation level of `client`.
pub(super) async fn fetch_offsets<Context: ConsumerContext>(
    client: &'static (impl Consumer<Context> + Sync),
    topic: &'static str,
    monitor: &TopicMonitor,
    partitions: impl IntoIterator<Item = i32>,
    position: StartPosition,
) -> Result<Offsets> {
    let positions = Vec::from_iter(partitions.into_iter().map(|index| (index, position)));
    loop {
        let error = match request_offsets(client, topic, positions.clone()).await {
            Ok(offsets) => return Ok(offsets),
            Err(error) => error,
        };
        print_warning(format_args!(
            "cannot list the offsets of topic {topic}: {error}; retrying"
        ));
        tokio::time::sleep(RETRY_DELAY).await;
        monitor.confirm_topic(Instant::now()).await?;
    }
}

pub(super) fn convert_offsets(topic: &str, offsets: &Offsets) -> KafkaResult<TopicPartitionList> {
    let offsets = offsets.iter();
    build_list(
        topic,
        offsets.map(|(&partition, &offset)| (partition, Offset::Offset(offset))),
    )
}

fn build_list(
    topic: &str,
    offsets: impl Iterator<Item = (i32, Offset)>,
) -> KafkaResult<TopicPartitionList> {
    let mut list = TopicPartitionList::new();
    for (partition, offset) in offsets {
        list.add_partition_offset(topic, partition, offset)?;
    }
    Ok(list)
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
