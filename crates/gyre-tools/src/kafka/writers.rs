//! The writers of all partitions, and barriers across them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use gyre_model::api::ErrorCode;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::batch::{Record, TARGET_BATCH_BYTES};
use super::messages::print_message;
use super::partition::{Destination, PartitionWriter, RecordChunk, retry_request};

/// The memory of the records that the writers have not saved.
const MAX_PENDING_BYTES: u32 = 64 << 20;
const SEAL_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A wait for a seal is reported after this many polls.
const SILENT_POLL_COUNT: u64 = 100;

pub(super) struct Writers {
    destination: Arc<Destination>,
    /// By partition.
    queues: BTreeMap<i32, mpsc::UnboundedSender<RecordChunk>>,
    /// The records of each partition that wait for [`Self::flush_records`].
    buffers: BTreeMap<i32, Vec<Record>>,
    buffered_byte_count: usize,
    tasks: JoinSet<Result<()>>,
    memory_budget: Arc<Semaphore>,
}

impl Writers {
    /// Runs the writer of each partition until the topic exceeds `partition_count`.
    pub fn spawn(
        destination: Arc<Destination>,
        writers: BTreeMap<i32, PartitionWriter>,
        partition_count: i32,
    ) -> Self {
        let (mut queues, mut tasks) = (BTreeMap::new(), JoinSet::new());
        for (partition, mut writer) in writers {
            let (sender, receiver) = mpsc::unbounded_channel();
            queues.insert(partition, sender);
            // The queue closes before `writer` releases the memory of its unsaved records.
            tasks.spawn(async move { writer.save_records(receiver, partition_count).await });
        }
        Self {
            destination,
            queues,
            buffers: BTreeMap::new(),
            buffered_byte_count: 0,
            tasks,
            memory_budget: Arc::new(Semaphore::new(MAX_PENDING_BYTES as usize)),
        }
    }

    /// Buffers `record`. Call [`Self::flush_records`] before waiting for more records.
    pub async fn queue_record(&mut self, partition: i32, record: Record) -> Result<()> {
        self.buffered_byte_count += record.count_bytes();
        self.buffers.entry(partition).or_default().push(record);
        if self.buffered_byte_count >= TARGET_BATCH_BYTES {
            self.flush_records().await?;
        }
        Ok(())
    }

    /// Passes the buffered records to their writers.
    pub async fn flush_records(&mut self) -> Result<()> {
        self.buffered_byte_count = 0;
        for (partition, records) in std::mem::take(&mut self.buffers) {
            let byte_count: usize = records.iter().map(Record::count_bytes).sum();
            let byte_count = byte_count.min(MAX_PENDING_BYTES as usize) as u32;
            // A writer that stops releases its memory, so this cannot wait forever.
            let permit = Arc::clone(&self.memory_budget).acquire_many_owned(byte_count);
            let chunk = RecordChunk {
                records,
                queued_at: Instant::now(),
                permit: permit.await?,
            };
            // If the writer has stopped, `wait_for_stop` reports that.
            _ = self.queues[&partition].send(chunk);
        }
        Ok(())
    }

    /// Waits until all queued records are saved in sealed epochs, and returns `true`. Returns
    /// `false` if a writer has stopped instead.
    pub async fn pass_barrier(&mut self) -> Result<bool> {
        self.flush_records().await?;
        drop(self.memory_budget.acquire_many(MAX_PENDING_BYTES).await?);
        if self.queues.values().any(mpsc::UnboundedSender::is_closed) {
            return Ok(false);
        }
        let client = &self.destination.cluster.client;
        let epoch = retry_request!(client.get_log_epochs())?.open_epoch;
        if self.destination.epoch_interval.is_none()
            && let Err(error) = retry_request!(client.seal_epoch(epoch))
            && error.code() != Some(ErrorCode::Forbidden)
        {
            return Err(error.into());
        }
        let mut poll_count = 0;
        while retry_request!(client.get_log_epochs())?.sealed_epoch_count <= epoch {
            poll_count += 1;
            if poll_count == SILENT_POLL_COUNT {
                print_message(format_args!(
                    "waiting until epoch {epoch} is sealed, because keys have changed their partition"
                ));
            }
            tokio::time::sleep(SEAL_POLL_INTERVAL).await;
        }
        Ok(true)
    }

    /// Waits until a writer fails, or stops because the topic has gained partitions.
    pub async fn wait_for_stop(&mut self) -> Result<()> {
        match self.tasks.join_next().await {
            Some(result) => result?,
            // A shard has no writer if its index is not below the partition count.
            None => std::future::pending().await,
        }
    }

    /// Waits until every writer has saved its records or has stopped.
    pub async fn close(mut self) -> Result<()> {
        self.flush_records().await?;
        self.queues.clear();
        while let Some(result) = self.tasks.join_next().await {
            result??;
        }
        Ok(())
    }
}
