//! The writers of all partitions, and barriers across them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use gyre_model::api::ErrorCode;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use super::batch::Record;
use super::messages::print_message;
use super::partition::{Destination, PartitionWriter, QueuedRecord, retry_request};

/// The memory of the records that the writers have not saved.
const MAX_PENDING_BYTES: u32 = 64 << 20;
const SEAL_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A wait for a seal is reported after this many polls.
const SILENT_POLL_COUNT: u64 = 100;

pub(super) struct Writers {
    destination: Arc<Destination>,
    /// By partition.
    queues: Vec<mpsc::UnboundedSender<QueuedRecord>>,
    tasks: JoinSet<Result<()>>,
    memory_budget: Arc<Semaphore>,
}

impl Writers {
    pub fn spawn(destination: Arc<Destination>, writers: Vec<PartitionWriter>) -> Self {
        let (mut queues, mut tasks) = (Vec::new(), JoinSet::new());
        let partition_count = writers.len() as i32;
        for mut writer in writers {
            let (sender, receiver) = mpsc::unbounded_channel();
            queues.push(sender);
            // The queue closes before `writer` releases the memory of its unsaved records.
            tasks.spawn(async move { writer.save_records(receiver, partition_count).await });
        }
        Self {
            destination,
            queues,
            tasks,
            memory_budget: Arc::new(Semaphore::new(MAX_PENDING_BYTES as usize)),
        }
    }

    pub async fn queue_record(&self, partition: i32, record: Record) -> Result<()> {
        let byte_count = record.count_bytes().min(MAX_PENDING_BYTES as usize) as u32;
        // A writer that stops releases its memory, so this cannot wait forever.
        let permit = Arc::clone(&self.memory_budget).acquire_many_owned(byte_count);
        // If the writer has stopped, `wait_for_stop` reports that.
        _ = self.queues[partition as usize].send((record, permit.await?));
        Ok(())
    }

    /// Waits until all queued records are saved in sealed epochs, and returns `true`. Returns
    /// `false` if a writer has stopped instead.
    pub async fn pass_barrier(&self) -> Result<bool> {
        drop(self.memory_budget.acquire_many(MAX_PENDING_BYTES).await?);
        if self.queues.iter().any(mpsc::UnboundedSender::is_closed) {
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
        self.tasks.join_next().await.unwrap_or(Ok(Ok(())))?
    }

    /// Waits until every writer has saved its records or has stopped.
    pub async fn close(mut self) -> Result<()> {
        self.queues.clear();
        while let Some(result) = self.tasks.join_next().await {
            result??;
        }
        Ok(())
    }
}
