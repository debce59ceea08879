//! The writers of all partitions, and barriers across them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use gyre_model::Epoch;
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
/// A wait for a seal reads `interval_ms`, which the operator can change, once in this many polls.
const POLLS_PER_INTERVAL_CHECK: u64 = 40;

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
            self.destination.monitor.add_waiting_records(records.len());
            let byte_count: usize = records.iter().map(Record::count_bytes).sum();
            let byte_count = byte_count.min(MAX_PENDING_BYTES as usize) as u32;
            // A writer that stops releases its memory, so this cannot wait forever.
            let permit = Arc::clone(&self.memory_budget).acquire_many_owned(byte_count);
            let chunk = RecordChunk {
                needs_all_brokers: self.destination.keys_need_all_brokers
                    && records.iter().any(|record| record.key.is_some()),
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
        let Some(epoch) = self.wait_until_saved().await? else {
            return Ok(false);
        };
        self.wait_for_seal(epoch).await?;
        Ok(true)
    }

    /// Waits until all queued records are saved, and returns the open epoch. Returns `None` if a
    /// writer has stopped instead.
    async fn wait_until_saved(&mut self) -> Result<Option<Epoch>> {
        self.flush_records().await?;
        drop(self.memory_budget.acquire_many(MAX_PENDING_BYTES).await?);
        if self.queues.values().any(mpsc::UnboundedSender::is_closed) {
            return Ok(None);
        }
        let client = &self.destination.cluster.client;
        Ok(Some(retry_request!(client.get_log_epochs())?.open_epoch))
    }

    async fn is_epoch_sealed(&self, epoch: Epoch) -> Result<bool> {
        let client = &self.destination.cluster.client;
        Ok(retry_request!(client.get_log_epochs())?.sealed_epoch_count > epoch)
    }

    /// Waits until `epoch` is sealed. It requests the seal if the job has no epoch interval.
    async fn wait_for_seal(&self, epoch: Epoch) -> Result<()> {
        let (mut poll_count, mut has_requested_seal) = (0, false);
        while !self.is_epoch_sealed(epoch).await? {
            if !has_requested_seal && poll_count % POLLS_PER_INTERVAL_CHECK == 0 {
                has_requested_seal = self.request_manual_seal(epoch).await?;
                if has_requested_seal {
                    continue;
                }
            }
            poll_count += 1;
            if poll_count == SILENT_POLL_COUNT {
                print_message(format_args!(
                    "waiting until epoch {epoch} is sealed, because keys may have changed their partition; pass --ignore-keys if keys do not determine partitions"
                ));
            }
            tokio::time::sleep(SEAL_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Requests the seal of `epoch` if the cluster's current `interval_ms` is 0, and returns whether it is.
    async fn request_manual_seal(&self, epoch: Epoch) -> Result<bool> {
        let client = &self.destination.cluster.client;
        let settings = retry_request!(client.get_job_settings())?;
        if settings.epochs.interval().is_some() {
            return Ok(false);
        }
        match retry_request!(client.seal_epoch(epoch)) {
            Err(error) if error.code() != Some(ErrorCode::Forbidden) => Err(error.into()),
            _ => Ok(true),
        }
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
