//! Detects the recreation of a topic that has no id, as before Kafka 2.8.
//!
//! librdkafka continues in the new topic at the old offsets. If a saved record can still be read,
//! the topic is the original one, and so are all records that arrived before that read began.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::bootstrap::BootstrapBrokers;
use super::continuity::Continuity;
use super::cursor::Fingerprint;
use super::events::{ConsumerEvent, EventDecoder};
use super::topic::{REUSED_OFFSETS_REMEDY, describe_missing_record};
use crate::parallel::run_blocking;

/// The first attempt's timeout, after which the partitions with an available leader get their turn.
const MIN_READ_TIMEOUT: Duration = Duration::from_secs(1);
/// The timeout doubles after each attempt, at most this many times.
const MAX_TIMEOUT_DOUBLINGS: u32 = 4;

enum ReadOutcome {
    Found(Fingerprint),
    /// The offset is inside the partition, and holds no record.
    Missing,
    /// Retention has deleted the record, or the partition is shorter, which the reader reports.
    OutOfRange,
    Unavailable,
}

#[derive(Clone)]
pub(super) struct RecordRereader {
    /// It lives until the process exits, as the main consumer does.
    consumer: &'static BaseConsumer<EventDecoder>,
    topic: &'static str,
    skips_deleted: bool,
    /// The lock serializes the reads.
    continuity: Arc<Mutex<Continuity>>,
}

impl RecordRereader {
    pub fn new(config: &ClientConfig, topic: &'static str, skips_deleted: bool) -> Result<Self> {
        let mut config = config.clone();
        config.set("isolation.level", "read_uncommitted");
        let consumer = config.create_with_context(EventDecoder::default())?;
        let consumer: &BaseConsumer<_> = Box::leak(Box::new(consumer));
        tokio::spawn(BootstrapBrokers::new(&config)?.watch_client(consumer.client()));
        Ok(Self {
            consumer,
            topic,
            skips_deleted,
            continuity: Arc::default(),
        })
    }

    /// Checks that the topic has not been replaced between the arrival of `expected`, a record of
    /// `partition`, and `time`. Returns false if the caller must try again with the next `attempt_index`.
    ///
    /// If `expected` `is_saved`, the check can count for other partitions.
    pub async fn confirm_record(
        &self,
        partition: i32,
        (expected, is_saved): (Fingerprint, bool),
        time: Instant,
        attempt_index: u32,
    ) -> Result<bool> {
        let mut continuity = self.continuity.lock().await;
        if continuity.try_extend_period(partition, time) {
            return Ok(true);
        }
        let (reader, started_at, offset) = (self.clone(), Instant::now(), expected.offset);
        let deadline =
            started_at + MIN_READ_TIMEOUT * (1 << attempt_index.min(MAX_TIMEOUT_DOUBLINGS));
        let outcome = run_blocking(move || reader.read_record(partition, offset, deadline)).await?;
        match outcome {
            ReadOutcome::Found(actual) if actual != expected => bail!(
                "offset {offset} of {} partition {partition} holds another record than the one that was read; {REUSED_OFFSETS_REMEDY}",
                self.topic
            ),
            ReadOutcome::Found(_) | ReadOutcome::OutOfRange => {}
            ReadOutcome::Missing => ensure!(
                self.skips_deleted,
                "{}; pass --skip-deleted to continue without them",
                describe_missing_record(self.topic, partition, offset)
            ),
            ReadOutcome::Unavailable => return Ok(false),
        }
        let has_found_saved_record = is_saved && matches!(outcome, ReadOutcome::Found(_));
        continuity.record_read(
            partition,
            started_at..=Instant::now(),
            has_found_saved_record,
        );
        Ok(true)
    }

    fn read_record(&self, partition: i32, offset: i64, deadline: Instant) -> Result<ReadOutcome> {
        let mut assignment = TopicPartitionList::new();
        assignment.add_partition_offset(self.topic, partition, Offset::Offset(offset))?;
        self.consumer.assign(&assignment)?;
        let outcome = loop {
            let timeout = deadline.checked_duration_since(Instant::now());
            let Some(result) = timeout.and_then(|timeout| self.consumer.poll(timeout)) else {
                break ReadOutcome::Unavailable;
            };
            match self.consumer.context().decode_event(result)? {
                Some(ConsumerEvent::Record(record)) if record.offset() == offset => {
                    break ReadOutcome::Found(Fingerprint::from_message(&record));
                }
                Some(ConsumerEvent::Record(_)) => break ReadOutcome::Missing,
                Some(ConsumerEvent::EndOfPartition { offset: end, .. }) if end > offset => {
                    break ReadOutcome::Missing;
                }
                Some(ConsumerEvent::EndOfPartition { .. } | ConsumerEvent::OffsetOutOfRange) => {
                    break ReadOutcome::OutOfRange;
                }
                Some(ConsumerEvent::UnknownPartition) | None => {}
            }
        };
        self.consumer.unassign()?;
        Ok(outcome)
    }
}
