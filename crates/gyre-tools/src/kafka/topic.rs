//! Reads each partition of a topic from its cursor, and checks that no record is skipped.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use rdkafka::Message;

use super::assumptions::Assumption;
use super::batch::{Record, TARGET_BATCH_BYTES};
use super::consumer::{Offsets, TopicConsumer};
use super::cursor::{Cursor, Fingerprint};
use super::events::ConsumerEvent;
use super::lookup::{LookupReply, LookupRequest, OffsetLookups};
use super::messages::{print_message, print_warning};
use super::{KafkaArgs, StartPosition};

/// The most records that are read again before the last queued one.
const MAX_REREAD_RECORDS: i64 = 10_000;
/// The offsets before a cursor without a fingerprint in which a record is searched for one.
const FINGERPRINT_SEARCH_LENGTH: i64 = 100;
/// It limits the rate of requests to a broker that keeps rejecting an offset.
const REASSIGN_DELAY: Duration = Duration::from_millis(100);
/// The most consumer events whose records are passed on together.
const MAX_EVENTS_PER_POLL: usize = 4096;
const REUSED_OFFSETS_REMEDY: &str = "if the topic was recreated or truncated, pass another --name, and --start to choose a position";

pub(super) enum ReaderEvent {
    Consumer(ConsumerEvent<'static>),
    Lookup(LookupReply),
}

#[derive(Clone, Copy, Default, PartialEq)]
enum FetchState {
    #[default]
    Stopped,
    AwaitingLookup,
    Fetching,
}

#[derive(Default)]
struct Partition {
    state: FetchState,
    /// Whether the consumer's assignment has the partition, paused or not.
    is_assigned: bool,
    /// Whether a broker may have rejected `next_offset` since the last lookup.
    may_be_out_of_range: bool,
    /// The offset after the last queued record.
    next_offset: i64,
    /// The last queued record that came from Kafka.
    last_record: Option<Fingerprint>,
    /// The record that Kafka must yield again, as proof that it has not reused offsets.
    expected_record: Option<Fingerprint>,
    has_reached_end: bool,
    is_paused: bool,
    /// The calls of [`TopicReader::check_stalled_partition`] since the last record, if an end of
    /// the partition has followed that record.
    stall_count: Option<u64>,
    /// See [`Cursor::start_offset`].
    start_offset: i64,
    /// See [`Cursor::min_timestamp`].
    min_timestamp: Option<i64>,
    /// The last record before `start_offset` in the current assignment.
    preceding_record: Option<Fingerprint>,
    /// Whether an unread record has followed `preceding_record`, which makes that unnecessary.
    is_search_cancelled: bool,
}

impl Partition {
    /// Returns the first of the offsets before `next_offset` that are known to have no record.
    fn get_gap_offset(&self) -> i64 {
        (self.last_record).map_or(self.start_offset, |record| record.offset + 1)
    }

    /// Returns the offset from which the partition must be read again, as proof that it is unchanged.
    fn get_proof_offset(&self) -> i64 {
        (self.last_record).map_or(self.start_offset, |record| record.offset)
    }

    /// Returns whether the record at `offset` cancels the search for `preceding_record`. Tansu's
    /// latest offset lies inside the last record batch, whose rest only that search would yield.
    fn cancel_search(&mut self, offset: i64) -> bool {
        let is_searching = self.last_record.is_none() && self.preceding_record.is_some();
        let is_cancelled = is_searching && offset >= self.next_offset;
        self.is_search_cancelled |= is_cancelled;
        is_cancelled
    }
}

pub(super) struct TopicReader<'a> {
    args: &'a KafkaArgs,
    consumer: TopicConsumer,
    lookups: OffsetLookups,
    partitions: BTreeMap<i32, Partition>,
    /// The records that the caller has not taken, each with its partition.
    records: Vec<(i32, Record)>,
}

impl<'a> TopicReader<'a> {
    /// Starts reading each partition of `cursors`.
    pub fn open(
        args: &'a KafkaArgs,
        consumer: TopicConsumer,
        lookups: OffsetLookups,
        cursors: &BTreeMap<i32, Cursor>,
    ) -> Result<Self> {
        let partitions = cursors.iter().map(|(&index, cursor)| {
            let partition = Partition {
                next_offset: cursor.next_offset,
                last_record: cursor.last_record,
                start_offset: cursor.start_offset.unwrap_or(cursor.next_offset),
                min_timestamp: cursor.min_timestamp,
                ..Partition::default()
            };
            (index, partition)
        });
        let mut reader = Self {
            args,
            consumer,
            lookups,
            partitions: partitions.collect(),
            records: Vec::new(),
        };
        consumer.unassign_all_partitions()?;
        reader.start_lookups(Duration::ZERO)?;
        Ok(reader)
    }

    pub fn partition_indexes(&self) -> impl Iterator<Item = i32> {
        self.partitions.keys().copied()
    }

    /// Returns the partitions that are fetched and have unread offsets.
    pub fn list_lagging_partitions(&self) -> impl Iterator<Item = i32> {
        self.partition_indexes().filter(|index| {
            let partition = &self.partitions[index];
            partition.state == FetchState::Fetching
                && self.consumer.get_high_watermark(*index) > Some(partition.next_offset)
        })
    }

    /// Removes and returns the new records, each with its partition.
    pub fn drain_records(&mut self) -> impl Iterator<Item = (i32, Record)> {
        self.records.drain(..)
    }

    /// Returns whether every partition has been at its end or at an open transaction.
    pub fn has_reached_end(&self) -> bool {
        (self.partitions.values()).all(|partition| partition.has_reached_end)
    }

    /// Fetches only the partitions for which `is_paused` is false.
    pub fn pause_partitions(&mut self, is_paused: impl Fn(i32) -> bool) -> Result<()> {
        for (&index, partition) in &mut self.partitions {
            partition.is_paused = is_paused(index);
        }
        // Unlike librdkafka's own resumption, an assignment proves that no record is skipped.
        self.reassign_partitions(is_paused, Duration::ZERO)
    }

    /// Finds out why partition `index` yields no record, although it is below its high watermark.
    pub async fn check_stalled_partition(&mut self, index: i32) -> Result<()> {
        let (consumer, args) = (self.consumer, self.args);
        let partition = self.get_partition(index)?;
        partition.stall_count = partition.stall_count.map(|count| count + 1);
        if partition.stall_count != Some(2) {
            return Ok(());
        }
        let (next_offset, monitor) = (partition.next_offset, self.lookups.get_monitor());
        let offsets = (consumer.fetch_offsets(monitor, [index], StartPosition::Latest)).await?;
        let stable_offset = *get_offset(&offsets, index)?;
        if stable_offset > next_offset {
            print_message(format_args!(
                "waiting for a replica of {} partition {index} that ends at offset {next_offset}",
                args.topic
            ));
        } else {
            print_message(format_args!(
                "waiting for the open transaction at offset {stable_offset} of {} partition {index}",
                args.topic
            ));
        }
        Ok(())
    }

    /// Waits for the argument of [`Self::handle_events`]. Cancelling it loses nothing.
    pub async fn receive_event(&mut self) -> Result<ReaderEvent> {
        tokio::select! {
            biased;
            reply = self.lookups.receive_reply() => reply.map(ReaderEvent::Lookup),
            event = self.consumer.receive_event() => event.map(ReaderEvent::Consumer),
        }
    }

    /// Handles `first_event`, and the consumer events that are ready.
    pub async fn handle_events(&mut self, first_event: ReaderEvent) -> Result<()> {
        match first_event {
            ReaderEvent::Lookup(reply) => return self.assign_partitions(&reply),
            ReaderEvent::Consumer(event) => self.handle_consumer_event(event).await?,
        }
        let mut byte_count = 0;
        for _ in 1..MAX_EVENTS_PER_POLL {
            let Some(event) = self.consumer.receive_event().now_or_never() else {
                break;
            };
            let record_index = self.records.len();
            self.handle_consumer_event(event?).await?;
            let record = self.records.get(record_index);
            byte_count += record.map_or(0, |(_, record)| record.count_bytes());
            if byte_count >= TARGET_BATCH_BYTES {
                break;
            }
        }
        Ok(())
    }

    async fn handle_consumer_event(&mut self, event: ConsumerEvent<'static>) -> Result<()> {
        match event {
            ConsumerEvent::Record(message) => {
                let (index, offset) = (message.partition(), message.offset());
                if self.get_partition(index)?.cancel_search(offset) {
                    return self.reassign_partitions(|other| other == index, Duration::ZERO);
                }
                let (key, value) = (message.key(), message.payload().unwrap_or_default());
                let fingerprint = Fingerprint::from_message(&message);
                self.check_record(index, fingerprint)?;
                self.check_gap(index, offset)?;
                let record = Record {
                    offset,
                    fingerprint: Some(fingerprint),
                    unproven_record: None,
                    key: key.map(Vec::from),
                    value: value.into(),
                };
                if record.key.is_some() {
                    self.check_timestamp(index, fingerprint)?;
                }
                self.get_partition(index)?.stall_count = None;
                self.queue_record(index, record)?;
            }
            ConsumerEvent::EndOfPartition { partition, offset } => {
                self.handle_partition_end(partition, offset).await?;
            }
            // The lookups fail if the topic was deleted.
            ConsumerEvent::UnknownPartition => {
                self.reassign_partitions(|_| true, REASSIGN_DELAY)?
            }
            ConsumerEvent::OffsetOutOfRange => {
                // The event does not name its partition.
                for partition in self.partitions.values_mut() {
                    partition.may_be_out_of_range |= partition.state == FetchState::Fetching;
                }
                self.reassign_partitions(|_| true, REASSIGN_DELAY)?;
            }
        }
        Ok(())
    }

    /// Handles a replica's report that partition `index` ends at `end_offset`.
    async fn handle_partition_end(&mut self, index: i32, end_offset: i64) -> Result<()> {
        if end_offset < self.get_partition(index)?.next_offset {
            // Only the leader's end offset distinguishes a truncation from a lagging replica.
            let monitor = self.lookups.get_monitor();
            let end_offsets =
                (self.consumer).fetch_offsets(monitor, [index], StartPosition::Latest);
            let end_offsets = end_offsets.await?;
            return self.check_partition_length(index, &end_offsets);
        }
        if let Some(expected) = self.get_partition(index)?.expected_record.take() {
            self.report_missing_record(index, expected.offset)?;
        }
        self.check_gap(index, end_offset)?;
        let partition = self.get_partition(index)?;
        (partition.has_reached_end, partition.stall_count) = (true, Some(0));
        if partition.last_record.is_none() && partition.preceding_record.is_some() {
            partition.last_record = partition.preceding_record;
            let record = Record {
                offset: partition.next_offset - 1,
                fingerprint: partition.last_record,
                ..Record::default()
            };
            self.records.push((index, record));
        }
        // If the cursor stayed before a last transaction marker, deleting the marker would look
        // like the loss of a record.
        self.skip_to_offset(index, end_offset)
    }

    fn get_partition(&mut self, index: i32) -> Result<&mut Partition> {
        let partition = self.partitions.get_mut(&index);
        partition.with_context(|| format!("partition {index} is not assigned"))
    }

    /// Fails if `actual`, the next record of partition `index`, contradicts what was read before.
    fn check_record(&mut self, index: i32, actual: Fingerprint) -> Result<()> {
        let topic = &self.args.topic;
        let partition = self.get_partition(index)?;
        ensure!(
            !(partition.get_gap_offset()..partition.next_offset).contains(&actual.offset),
            "offset {} of {topic} partition {index} holds a record, but held none when it was read; {REUSED_OFFSETS_REMEDY}",
            actual.offset
        );
        if actual.offset < partition.start_offset {
            partition.preceding_record = Some(actual);
        }
        let expected_record = &mut partition.expected_record;
        match expected_record.take_if(|expected| expected.offset <= actual.offset) {
            Some(expected) if expected.offset < actual.offset => {
                self.report_missing_record(index, expected.offset)
            }
            Some(expected) if expected != actual => bail!(
                "offset {} of {} partition {index} holds another record than the one that was read; {REUSED_OFFSETS_REMEDY}",
                actual.offset,
                self.args.topic
            ),
            _ => Ok(()),
        }
    }

    /// Fails if Kafka has yielded no record for some unread offsets before `offset` of partition
    /// `index`. librdkafka hides transaction markers, so they cannot be told from deleted records.
    fn check_gap(&mut self, index: i32, offset: i64) -> Result<()> {
        let next_offset = self.get_partition(index)?.next_offset;
        if offset <= next_offset {
            return Ok(());
        }
        self.args.require_assumption(
            Assumption::NoCompaction,
            format_args!(
                "offsets {next_offset} to {} of {} partition {index} hold no record, so compaction may have deleted unread records",
                offset - 1,
                self.args.topic
            ),
        )
    }

    /// Fails if the unread `record` suggests that partition `index` was in use while the bridge saved
    /// records without knowing it. The cursor cannot pass `record`, so every run fails.
    fn check_timestamp(&mut self, index: i32, record: Fingerprint) -> Result<()> {
        let partition = self.get_partition(index)?;
        if record.timestamp >= partition.min_timestamp || record.offset < partition.next_offset {
            return Ok(());
        }
        let [start_time, end_time] = [record.timestamp, partition.min_timestamp].map(|timestamp| {
            jiff::Timestamp::from_millisecond(timestamp.unwrap_or(0)).unwrap_or_default()
        });
        self.args.require_assumption(
            Assumption::NoHiddenPartitions,
            format_args!(
                "offset {} of {} partition {index} is older than a record that was saved before any broker reported that partition, so the timestamps are out of order, or keys with records from {start_time} to {end_time} may be reordered",
                record.offset, self.args.topic
            ),
        )
    }

    fn report_missing_record(&self, index: i32, offset: i64) -> Result<()> {
        self.report_loss(format!(
            "Kafka compacted or truncated offset {offset} of {} partition {index}, and may have deleted the unread records after it too",
            self.args.topic
        ))
    }

    /// Fails with `message`, or prints it if deleted records may be skipped.
    fn report_loss(&self, message: String) -> Result<()> {
        ensure!(
            self.args.skip_deleted,
            "{message}; pass --skip-deleted to continue without them"
        );
        print_warning(message);
        Ok(())
    }

    fn queue_record(&mut self, index: i32, record: Record) -> Result<()> {
        let partition = self.get_partition(index)?;
        if record.offset >= partition.next_offset {
            partition.next_offset = record.offset + 1;
            partition.last_record = record.fingerprint;
            self.records.push((index, record));
        }
        Ok(())
    }

    /// Advances the cursor of partition `index` to `next_offset`, unless it has passed that.
    fn skip_to_offset(&mut self, index: i32, next_offset: i64) -> Result<()> {
        let record = Record {
            offset: next_offset - 1,
            fingerprint: self.get_partition(index)?.last_record,
            ..Record::default()
        };
        self.queue_record(index, record)
    }

    /// Fails if partition `index` ends before its next offset.
    fn check_partition_length(&mut self, index: i32, end_offsets: &Offsets) -> Result<()> {
        let next_offset = self.get_partition(index)?.next_offset;
        let (topic, end_offset) = (&self.args.topic, *get_offset(end_offsets, index)?);
        ensure!(
            next_offset <= end_offset,
            "{topic} partition {index} ends at offset {end_offset}, but offset {next_offset} is next; {REUSED_OFFSETS_REMEDY}"
        );
        Ok(())
    }

    /// Stops the partitions for which `is_selected` is true. After `delay`, it reassigns every
    /// stopped partition that is not paused.
    fn reassign_partitions(
        &mut self,
        is_selected: impl Fn(i32) -> bool,
        delay: Duration,
    ) -> Result<()> {
        let mut indexes = Vec::new();
        for (&index, partition) in &mut self.partitions {
            if partition.state == FetchState::Fetching && is_selected(index) {
                partition.state = FetchState::Stopped;
                partition.stall_count = None;
                indexes.push(index);
            }
        }
        self.consumer.pause_partitions(&indexes)?;
        self.start_lookups(delay)
    }

    fn start_lookups(&mut self, delay: Duration) -> Result<()> {
        let mut request = LookupRequest::new();
        for (&index, partition) in &mut self.partitions {
            if partition.state == FetchState::Stopped && !partition.is_paused {
                partition.state = FetchState::AwaitingLookup;
                request.insert(index, partition.last_record.and_then(Fingerprint::get_time));
            }
        }
        self.lookups.start_lookups(&request, delay)
    }

    /// Checks that Kafka still has the next offset of each partition of `reply`, and fetches from
    /// its last record.
    fn assign_partitions(&mut self, reply: &LookupReply) -> Result<()> {
        let (mut fetch_offsets, mut assigned_indexes) = (Offsets::new(), Vec::new());
        for &index in &reply.partitions {
            if std::mem::take(&mut self.get_partition(index)?.may_be_out_of_range) {
                self.check_partition_length(index, &reply.end_offsets)?;
            }
            let next_offset = self.get_partition(index)?.next_offset;
            let first_offset = *get_offset(&reply.first_offsets, index)?;
            if next_offset < first_offset {
                self.report_loss(format!(
                    "Kafka deleted offsets {next_offset} to {} of {} partition {index} before they were read",
                    first_offset - 1,
                    self.args.topic
                ))?;
                self.skip_to_offset(index, first_offset)?;
            }
            let proof_offset = self.get_partition(index)?.get_proof_offset();
            if proof_offset < first_offset {
                self.args.require_assumption(
                    Assumption::NoTruncation,
                    format_args!(
                        "Kafka deleted offset {proof_offset} of {} partition {index}, which must be read again to prove that no offset before {next_offset} was reused",
                        self.args.topic
                    ),
                )?;
            }
            let partition = self.get_partition(index)?;
            partition.expected_record =
                (partition.last_record).filter(|record| record.offset >= first_offset);
            partition.preceding_record = None;
            let mut gap_offset = partition.get_gap_offset();
            if partition.last_record.is_none()
                && !partition.is_search_cancelled
                && reply.end_offsets.get(&index) == Some(&next_offset)
            {
                // No unread record exists that would give the cursor a fingerprint.
                gap_offset -= FINGERPRINT_SEARCH_LENGTH;
            }
            let offset = partition.expected_record.map_or(gap_offset, |record| {
                let batch_offset = reply.batch_offsets.get(&index).unwrap_or(&record.offset);
                (*batch_offset).clamp(record.offset - MAX_REREAD_RECORDS, record.offset)
            });
            partition.state = FetchState::Stopped;
            if !partition.is_paused {
                partition.state = FetchState::Fetching;
                if std::mem::replace(&mut partition.is_assigned, true) {
                    assigned_indexes.push(index);
                }
                fetch_offsets.insert(index, offset.max(first_offset));
            }
        }
        self.consumer.unassign_partitions(&assigned_indexes)?;
        Ok(self.consumer.assign_partitions(&fetch_offsets)?)
    }
}

pub(super) fn get_offset(offsets: &Offsets, partition: i32) -> Result<&i64> {
    (offsets.get(&partition))
        .with_context(|| format!("Kafka reported no offset for partition {partition}"))
}
