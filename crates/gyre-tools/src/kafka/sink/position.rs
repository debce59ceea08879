//! Finds the last committed epoch in the sink's partition.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use gyre_model::Epoch;
use gyre_model::api::JobSummary;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use serde::{Deserialize, Serialize};

use super::SinkDestination;
use crate::kafka::events::{ConsumerEvent, EventDecoder};
use crate::kafka::properties::{add_consumer_properties, describe_config_error};
use crate::kafka::{REQUEST_TIMEOUT, RETRY_DELAY};
use crate::parallel::run_blocking;

/// The number of offsets in the first search from the end. It doubles while they are all aborted.
const FIRST_SEARCH_LENGTH: i64 = 1024;

/// Skipping a large aborted transaction yields no record for a long time.
const RECORD_TIMEOUT: Duration = Duration::from_secs(900);

/// The last record of each epoch.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct EpochMarker {
    pub epoch: Epoch,
    end: bool,
    /// Distinguishes the epoch from that of another cluster.
    sealed_at: Option<jiff::Timestamp>,
}

impl From<JobSummary> for EpochMarker {
    fn from(summary: JobSummary) -> Self {
        Self {
            epoch: summary.epoch,
            end: true,
            sealed_at: summary.sealed_at,
        }
    }
}

pub(super) enum SinkPosition {
    /// The partition has never had a committed record.
    Empty,
    /// The partition has no committed record, and Kafka has deleted those before these offsets.
    Deleted(Range<i64>),
    After(EpochMarker),
}

/// Reads the position in `destination`. It is final only if the earlier writers `are_fenced`.
pub(super) async fn read_position(
    config: &ClientConfig,
    destination: &SinkDestination,
    are_fenced: bool,
) -> Result<SinkPosition> {
    let (mut config, destination) = (config.clone(), destination.clone());
    add_consumer_properties(&mut config, "sink");
    config.set("fetch.wait.max.ms", "10");
    run_blocking(move || {
        let reader = PartitionReader::new(&mut config, &destination, "read_committed")?;
        if !are_fenced {
            return reader.search_backward(reader.fetch_offsets()?);
        }
        let end_offset = PartitionReader::new(&mut config, &destination, "read_uncommitted")?
            .fetch_offsets()?
            .end;
        reader.search_backward(reader.wait_for_stable_offset(end_offset)?)
    })
    .await
}

struct PartitionReader<'a> {
    consumer: BaseConsumer<EventDecoder>,
    destination: &'a SinkDestination,
}

impl<'a> PartitionReader<'a> {
    fn new(
        config: &mut ClientConfig,
        destination: &'a SinkDestination,
        isolation: &str,
    ) -> Result<Self> {
        let consumer =
            (config.set("isolation.level", isolation)).create_with_context(EventDecoder::default());
        Ok(Self {
            consumer: consumer.map_err(describe_config_error)?,
            destination,
        })
    }

    fn fetch_offsets(&self) -> Result<Range<i64>> {
        let SinkDestination { topic, partition } = self.destination;
        let (start, end) = (self.consumer).fetch_watermarks(topic, *partition, REQUEST_TIMEOUT)?;
        Ok(start..end)
    }

    /// Returns the offsets once no transaction is open before `end_offset`. An open one would hide
    /// the committed records that follow it.
    fn wait_for_stable_offset(&self, end_offset: i64) -> Result<Range<i64>> {
        let started_at = Instant::now();
        loop {
            let offsets = self.fetch_offsets()?;
            if offsets.end >= end_offset {
                return Ok(offsets);
            }
            anyhow::ensure!(
                started_at.elapsed() < REQUEST_TIMEOUT,
                "another producer has a transaction open at offset {}; use a partition that only the \
                 sink writes to",
                offsets.end
            );
            std::thread::sleep(RETRY_DELAY);
        }
    }

    fn search_backward(&self, mut offsets: Range<i64>) -> Result<SinkPosition> {
        let (mut length, end_offset) = (FIRST_SEARCH_LENGTH, offsets.end);
        while !offsets.is_empty() {
            let start = offsets.start.max(offsets.end - length);
            if let Some(value) = self.read_last_value(start..offsets.end)? {
                return Ok(SinkPosition::After(serde_json::from_slice(&value).ok().context(
                    "its last record does not end an epoch; use a partition that only the sink writes to",
                )?));
            }
            (offsets.end, length) = (start, 2 * length);
        }
        Ok(if offsets.start == 0 {
            SinkPosition::Empty
        } else {
            SinkPosition::Deleted(offsets.start..end_offset)
        })
    }

    /// Returns the value of the last committed record from `offsets.start` on. It waits for a
    /// replica that ends before `offsets.end`.
    fn read_last_value(&self, offsets: Range<i64>) -> Result<Option<Vec<u8>>> {
        let SinkDestination { topic, partition } = self.destination;
        let mut assignment = TopicPartitionList::new();
        assignment.add_partition_offset(topic, *partition, Offset::Offset(offsets.start))?;
        self.consumer.assign(&assignment)?;
        let (mut value, started_at) = (None, Instant::now());
        let code = loop {
            let result =
                (self.consumer.poll(RECORD_TIMEOUT)).ok_or(KafkaError::NoMessageReceived)?;
            match self.consumer.context().decode_event(result)? {
                Some(ConsumerEvent::Record(record)) => {
                    value = Some(record.payload().unwrap_or_default().to_vec());
                }
                Some(ConsumerEvent::EndOfPartition { offset, .. }) if offset >= offsets.end => {
                    return Ok(value);
                }
                Some(ConsumerEvent::EndOfPartition { .. }) => {}
                Some(ConsumerEvent::OffsetOutOfRange) => break Code::OffsetOutOfRange,
                Some(ConsumerEvent::UnknownPartition) => break Code::UnknownPartition,
                None if started_at.elapsed() > RECORD_TIMEOUT => break Code::OperationTimedOut,
                None => {}
            }
        };
        Err(KafkaError::MessageConsumption(code).into())
    }
}
