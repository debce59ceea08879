//! Saves the records of one Kafka partition through one producer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use gyre_client::{ClientError, EventBatch, Producer};
use gyre_model::Epoch;
use gyre_model::api::ErrorCode;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{Instant, sleep};

use super::RETRY_DELAY;
use super::batch::{Record, RecordBatch, TARGET_BATCH_BYTES};
use super::cursor::{Cursor, Fingerprint, check_topic_id};
use super::dead_letters::{DeadLetter, DeadLetterFile};
use super::messages::print_warning;
use super::monitor::{Observation, TopicMonitor};
use super::progress::Progress;
use crate::connection::ClusterClients;
use crate::output::escape_text;

/// A writer releases the memory of its records at the latest after saving this much of it.
const MAX_UNRELEASED_BYTES: usize = 8 * TARGET_BATCH_BYTES;

const MAX_SHORT_EPOCH_INTERVAL: Duration = Duration::from_secs(1);

/// Consecutive records of one partition.
pub(super) struct RecordChunk {
    pub records: Vec<Record>,
    /// A time after the arrival of the last record.
    pub queued_at: Instant,
    /// Whether every broker must confirm the partition count before the records are saved.
    pub needs_all_brokers: bool,
    /// The chunk's share of the memory for records that are not saved yet.
    pub permit: OwnedSemaphorePermit,
}

impl RecordChunk {
    fn is_confirmed_by(&self, observation: &Observation) -> bool {
        self.queued_at < observation.requested_at
            && (!self.needs_all_brokers || Some(self.queued_at) < observation.confirmed_by_all_at)
    }
}

/// Where the records of a topic go.
pub(super) struct Destination {
    pub cluster: ClusterClients,
    /// The interval at the bridge's start, or `None` if epochs were sealed only on request.
    pub epoch_interval: Option<Duration>,
    /// The producers' names without the partition.
    pub producer_group: String,
    pub topic: &'static str,
    pub monitor: TopicMonitor,
    /// Whether a record with a key sets [`RecordChunk::needs_all_brokers`].
    pub keys_need_all_brokers: bool,
    pub dead_letters: Option<DeadLetterFile>,
    pub progress: Arc<Progress>,
}

impl Destination {
    /// Returns whether the wait for a seal is short, and seals no epoch of the user.
    pub fn has_short_epochs(&self) -> bool {
        (self.epoch_interval).is_some_and(|interval| interval <= MAX_SHORT_EPOCH_INTERVAL)
    }
}

pub(super) struct PartitionWriter {
    destination: Arc<Destination>,
    partition: i32,
    producer: Producer,
    /// No batch up to the cursor of `producer` has a later epoch. `None` if that is unknown.
    max_epoch: Option<Epoch>,
    /// The records that follow the cursor, in order of offset.
    pending: VecDeque<Record>,
    /// The chunks that are not saved. The records of the first ones have moved to `pending`.
    chunks: VecDeque<RecordChunk>,
}

/// Evaluates a request until its result is not a transient error. An outage must not end the bridge.
macro_rules! retry_request {
    ($request:expr) => {
        loop {
            match $request.await {
                Err(error) if gyre_client::ClientError::is_transient(&error) => {
                    $crate::kafka::messages::print_warning(format_args!("{error}; retrying"));
                    tokio::time::sleep($crate::kafka::RETRY_DELAY).await;
                }
                result => break result,
            }
        }
    };
}
pub(super) use retry_request;

impl PartitionWriter {
    pub async fn open(destination: Arc<Destination>, partition: i32) -> Result<Self> {
        let (cluster, group) = (&destination.cluster, &destination.producer_group);
        let producer = retry_request!(cluster.open_producer(Some(group), partition as u64))?;
        let writer = Self {
            destination,
            partition,
            producer,
            max_epoch: None,
            pending: VecDeque::new(),
            chunks: VecDeque::new(),
        };
        writer.publish_cursor()?;
        Ok(writer)
    }

    /// Returns the saved cursor, unless the partition has never started.
    pub fn get_cursor(&self) -> Result<Option<Cursor>> {
        let (name, Some(text)) = (self.producer.name(), self.producer.cursor()) else {
            return Ok(None);
        };
        let cursor: Cursor = serde_json::from_str(text).ok().with_context(|| {
            format!("the cursor of producer {name:?} is not a Kafka position; pass another --name")
        })?;
        let Destination { topic, monitor, .. } = &*self.destination;
        check_topic_id(topic, cursor.topic_id.as_deref(), monitor.topic_id())?;
        Ok(Some(cursor))
    }

    /// Records `open_epoch`, which was requested after this writer last loaded its cursor.
    pub fn set_open_epoch(&mut self, open_epoch: Epoch) {
        self.max_epoch = Some(open_epoch);
    }

    fn publish_cursor(&self) -> Result<()> {
        if let Some(cursor) = self.get_cursor()? {
            let progress = &self.destination.progress;
            progress.record_cursor(self.partition, cursor.next_offset);
        }
        Ok(())
    }

    /// Saves a cursor at `start_offset` if there is none, and returns the cursor.
    pub async fn initialize_cursor(
        &mut self,
        start_offset: i64,
        min_timestamp: Option<i64>,
    ) -> Result<Cursor> {
        loop {
            if let Some(cursor) = self.get_cursor()? {
                return Ok(cursor);
            }
            let cursor = Cursor {
                next_offset: start_offset,
                min_timestamp,
                is_keyless: true,
                ..Cursor::default()
            };
            let batch = self.create_event_batch(Vec::new(), cursor)?;
            self.send_batch(&batch).await?;
            // Another bridge may have saved its own, equally empty batch.
            self.reload_producer().await?;
        }
    }

    /// Saves the records from `queue` until it is closed or the topic exceeds `partition_count`.
    pub async fn save_records(
        &mut self,
        mut queue: mpsc::UnboundedReceiver<RecordChunk>,
        partition_count: i32,
    ) -> Result<()> {
        loop {
            if self.chunks.is_empty() {
                self.chunks.extend(queue.recv().await);
            }
            let Some(chunk) = self.chunks.front() else {
                return Ok(());
            };
            let (monitor, time) = (&self.destination.monitor, chunk.queued_at);
            let observation = match chunk.needs_all_brokers {
                true => monitor.confirm_partition_count(time, partition_count).await,
                false => monitor.confirm_topic(time).await,
            }?;
            // A record that was read after the topic grew may have overtaken one with its key.
            if observation.partition_count() > partition_count {
                return Ok(());
            }
            (self.chunks).extend(std::iter::from_fn(|| queue.try_recv().ok()));
            self.save_chunks(&observation).await?;
        }
    }

    /// Saves the first chunks that `observation` confirms.
    async fn save_chunks(&mut self, observation: &Observation) -> Result<()> {
        let (mut chunk_count, mut byte_count) = (0, 0);
        for chunk in &mut self.chunks {
            if !chunk.is_confirmed_by(observation) || byte_count >= MAX_UNRELEASED_BYTES {
                break;
            }
            self.pending.extend(std::mem::take(&mut chunk.records));
            byte_count += chunk.permit.num_permits();
            chunk_count += 1;
        }
        while self.discard_saved_records()? {
            self.save_prefix().await?;
        }
        // Otherwise every partition would keep the capacity of its longest backlog.
        self.pending.shrink_to_fit();
        self.chunks.drain(..chunk_count);
        Ok(())
    }

    fn require_cursor(&self) -> Result<Cursor> {
        let cursor = self.get_cursor()?;
        cursor.with_context(|| format!("producer {:?} was deleted", self.producer.name()))
    }

    /// Returns whether any record remains.
    fn discard_saved_records(&mut self) -> Result<bool> {
        let cursor = self.require_cursor()?;
        let get_offset = |record: Option<Fingerprint>| record.map_or(i64::MAX, |it| it.offset);
        let is_saved = |record: &&Record| {
            let improves_cursor = (cursor.last_record.is_none() && record.fingerprint.is_some()
                || get_offset(cursor.unproven_record) < get_offset(record.unproven_record))
                && record.value.is_empty()
                && record.offset + 1 == cursor.next_offset;
            record.offset < cursor.next_offset && !improves_cursor
        };
        let saved_count = self.pending.iter().take_while(is_saved).count();
        self.pending.drain(..saved_count);
        Ok(!self.pending.is_empty())
    }

    /// Saves a batch of the first pending records, or rejects those of them that are invalid.
    async fn save_prefix(&mut self) -> Result<()> {
        if let Some(reason) = self.pending[0].check_length() {
            return self.reject_records(vec![(0, reason)]).await;
        }
        let mut batch = RecordBatch::new(&self.pending);
        let last = &self.pending[batch.record_count() - 1];
        let body = std::mem::take(&mut batch.body);
        let timestamp = last.fingerprint.and_then(|record| record.timestamp);
        let previous = self.require_cursor()?;
        let start_offset = previous.start_offset.unwrap_or(previous.next_offset);
        let mut records = self.pending.range(..batch.record_count());
        let cursor = Cursor {
            next_offset: last.offset + 1,
            topic_id: None,
            last_record: last.fingerprint,
            start_offset: last.fingerprint.is_none().then_some(start_offset),
            min_timestamp: (previous.min_timestamp).filter(|&time| timestamp < Some(time)),
            unproven_record: last.unproven_record,
            is_keyless: previous.is_keyless && records.all(|record| record.key.is_none()),
            epoch_bounds: match self.destination.has_short_epochs() {
                true => Vec::new(),
                false => previous.extend_epoch_bounds(self.max_epoch),
            },
        };
        let events = self.create_event_batch(body, cursor)?;
        match self.send_batch(&events).await {
            Err(error) if is_rejection(&error) => {
                let client = self.producer.client();
                let invalid_lines = retry_request!(client.validate_events(&events))?;
                let invalid_records = batch.locate_records(invalid_lines);
                if invalid_records.is_empty() {
                    return Err(error);
                }
                self.reject_records(invalid_records).await
            }
            result => result,
        }
    }

    /// Returns a batch of `body` that saves `cursor` with the topic's id.
    fn create_event_batch(&self, body: Vec<u8>, mut cursor: Cursor) -> Result<EventBatch> {
        cursor.topic_id = self.destination.monitor.topic_id().map(str::to_owned);
        let mut batch = EventBatch::from_json_lines(body);
        batch.cursor = Some(serde_json::to_string(&cursor)?);
        Ok(batch)
    }

    /// Saves `batch`, or reloads the cursor if some other batch has taken its sequence.
    async fn send_batch(&mut self, batch: &EventBatch) -> Result<()> {
        match retry_request!(self.producer.send(batch)) {
            Ok(receipt) => {
                self.max_epoch = Some(receipt.epoch);
                self.destination.progress.record_receipt(receipt);
            }
            Err(error) if is_sequence_taken(&error) => {
                print_warning(format_args!(
                    "another process has advanced producer {:?}; continuing from its cursor",
                    self.producer.name()
                ));
                // The pause lets the other process get ahead, so conflicts stay rare.
                sleep(RETRY_DELAY).await;
                self.reload_producer().await?;
            }
            Err(error) => return Err(error.into()),
        }
        self.publish_cursor()
    }

    async fn reload_producer(&mut self) -> Result<()> {
        let client = self.producer.client();
        self.producer = retry_request!(client.open_producer(self.producer.name()))?;
        self.max_epoch = None;
        self.publish_cursor()
    }

    /// Moves the contents of the pending records with the given indexes to the dead-letter file.
    async fn reject_records(&mut self, mut reasons: Vec<(usize, String)>) -> Result<()> {
        for (index, reason) in &mut reasons {
            self.pending[*index].explain_rejection(reason);
        }
        let destination = Arc::clone(&self.destination);
        let (topic, partition) = (destination.topic, self.partition);
        let Some(file) = &destination.dead_letters else {
            let (index, reason) = &reasons[0];
            bail!(
                "offset {} of {topic} partition {partition} is invalid: {}; pass --dead-letter FILE to continue past such records",
                self.pending[*index].offset,
                escape_text(reason),
            );
        };
        destination.progress.record_invalid_records(reasons.len());
        let take_entry = |(index, reason): (usize, String)| {
            let record = &mut self.pending[index];
            let placeholder = record.copy_position();
            DeadLetter::new(
                topic,
                partition,
                std::mem::replace(record, placeholder),
                reason,
            )
        };
        let entries = reasons.into_iter().map(take_entry).collect();
        file.append_entries(entries).await
    }
}

/// Returns whether `error` says that another process has used the batch's sequence.
pub(super) fn is_sequence_taken(error: &ClientError) -> bool {
    use ErrorCode::{SequenceConflict, SequenceExpired};
    matches!(error.code(), Some(SequenceConflict | SequenceExpired))
}

/// Returns whether `error` may be the fault of individual records.
fn is_rejection(error: &anyhow::Error) -> bool {
    let code = error.downcast_ref().and_then(ClientError::code);
    matches!(code, Some(ErrorCode::InvalidEvent | ErrorCode::Forbidden))
}
