//! Reading a range of epochs from several partitions of the input log.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use gyre_model::Epoch;
use gyre_model::api::ErrorCode;
use gyre_node::NodeHandle;
use gyre_protocol::NodeId;
use gyre_protocol::input::{BatchKind, ReadRequest, SavedBatch};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::connection::HeldBytes;
use crate::epochs::create_no_epoch_error;
use crate::limited_work::run_with_permit;
use crate::{ApiError, JobContext, ReplyBudget};

#[cfg(test)]
mod tests;

pub(crate) const MAX_CONCURRENT_READS: usize = 16;

/// A partition reads its next page only while it has buffered fewer bytes.
const READ_AHEAD_BYTES: usize = 256 << 10;

/// The bytes that a batch counts as besides its contents.
const BATCH_OVERHEAD_BYTES: usize = 128;

/// A larger batch is not buffered, but read again when it is next and memory is reserved for it.
const MAX_BUFFERED_BATCH_BYTES: usize = 1 << 20;

/// Returns the node that can read `partition` without the network: its leader, or else `node`.
pub(crate) fn find_reader(node: &NodeHandle, partition: usize) -> NodeId {
    let leader = node.get_view().and_then(|view| {
        Some(view.partitions[partition].preferred_leader).filter(|&leader| view.is_live(leader))
    });
    leader.unwrap_or(node.node_id())
}

/// Some batches of one partition, and the cursor of the next page.
pub(crate) type Page<Batch> = (Vec<Batch>, Option<u64>);

/// Reads the log for a [`LogScan`].
pub(crate) trait PageSource: Send + Sync + 'static {
    type Batch: Send + 'static;

    /// The batches from one `request` on must be the same in every call. The end of the page may differ.
    fn read_page(
        &self,
        request: ReadRequest,
    ) -> impl Future<Output = Result<Page<Self::Batch>, ApiError>> + Send;

    /// Returns the epoch of `batch`, and the bytes of its contents.
    fn measure_batch(batch: &Self::Batch) -> (Epoch, usize);

    fn get_max_concurrent_reads(&self) -> usize {
        MAX_CONCURRENT_READS
    }
}

/// Reads all batches of events.
impl PageSource for NodeHandle {
    type Batch = SavedBatch;

    async fn read_page(&self, request: ReadRequest) -> Result<Page<SavedBatch>, ApiError> {
        let mut page = (self.read_epochs(request).await).map_err(ApiError::from_log_read)?;
        (page.batches).retain(|batch| batch.kind == BatchKind::Events);
        Ok((page.batches, page.next_cursor))
    }

    fn measure_batch(batch: &SavedBatch) -> (Epoch, usize) {
        (batch.epoch, batch.payload.len())
    }
}

/// What the partitions of one scan share.
struct PageReader<Source> {
    source: Source,
    budget: ReplyBudget,
    read_limit: Semaphore,
}

/// A batch, or how to read it again.
struct Entry<Batch> {
    epoch: Epoch,
    byte_count: usize,
    batch: Option<Batch>,
    /// The batch has this `index` among those from `request` on.
    request: ReadRequest,
    index: usize,
}

/// A nonempty page, and its share of the partition's [`READ_AHEAD_BYTES`].
type BufferedPage<Batch> = (std::vec::IntoIter<Entry<Batch>>, OwnedSemaphorePermit);
type PageResult<Batch> = Result<Option<BufferedPage<Batch>>, ApiError>;

impl<Source: PageSource> PageReader<Source> {
    /// Reads one page within the limits of the scan and the node. It keeps the small batches, and
    /// that at `needed_index`.
    async fn read_entries(
        self: &Arc<Self>,
        request: ReadRequest,
        needed_index: Option<usize>,
    ) -> Result<Page<Entry<Source::Batch>>, ApiError> {
        let _scan_permit = self.read_limit.acquire().await;
        let permit = Arc::clone(self.budget.get_log_read_limit())
            .acquire_owned()
            .await;
        let create_entry = move |(index, batch)| {
            let (epoch, byte_count) = Source::measure_batch(&batch);
            let is_kept = byte_count <= MAX_BUFFERED_BATCH_BYTES || needed_index == Some(index);
            Entry {
                epoch,
                byte_count,
                batch: is_kept.then_some(batch),
                request,
                index,
            }
        };
        let reader = Arc::clone(self);
        run_with_permit(permit, async move {
            let (batches, cursor) = reader.source.read_page(request).await?;
            Ok((
                batches.into_iter().enumerate().map(create_entry).collect(),
                cursor,
            ))
        })
        .await
    }

    /// Passes the nonempty pages from `request` on to `pages`.
    async fn read_ahead(
        self: Arc<Self>,
        mut request: ReadRequest,
        pages: &mpsc::UnboundedSender<PageResult<Source::Batch>>,
    ) -> Result<(), ApiError> {
        let free_bytes = Arc::new(Semaphore::new(READ_AHEAD_BYTES));
        loop {
            drop(free_bytes.acquire().await);
            let (entries, cursor) = self.read_entries(request, None).await?;
            if !entries.is_empty() {
                let byte_count: usize = entries
                    .iter()
                    .map(|it| it.byte_count + BATCH_OVERHEAD_BYTES)
                    .sum();
                let permit = Arc::clone(&free_bytes)
                    .acquire_many_owned(byte_count.min(READ_AHEAD_BYTES) as u32);
                let permit = permit.await.expect("free_bytes is never closed");
                _ = pages.send(Ok(Some((entries.into_iter(), permit))));
            }
            request.cursor = cursor;
            if cursor.is_none() {
                return Ok(());
            }
        }
    }

    /// Returns the batch with `index` among those from `request` on.
    async fn reread_batch(
        self: &Arc<Self>,
        mut request: ReadRequest,
        mut index: usize,
    ) -> Result<Source::Batch, ApiError> {
        loop {
            let (mut entries, cursor) = self.read_entries(request, Some(index)).await?;
            if let Some(batch) = entries.get_mut(index).and_then(|it| it.batch.take()) {
                return Ok(batch);
            }
            index -= entries.len();
            request.cursor =
                Some(cursor.ok_or_else(|| create_incomplete_error(request.partition))?);
        }
    }
}

fn create_incomplete_error(partition: usize) -> ApiError {
    let message = format!("the read of partition {partition} ended before its last batch");
    ApiError::new(ErrorCode::Internal, message)
}

struct PartitionScan<Batch> {
    /// Ends with an error or with `None`.
    pages: mpsc::UnboundedReceiver<PageResult<Batch>>,
    page: Option<BufferedPage<Batch>>,
}

/// Yields batches in the order (epoch, partition, offset). It holds about one page of small batches
/// per partition, and one large batch.
pub(crate) struct LogScan<Source: PageSource> {
    reader: Arc<PageReader<Source>>,
    partitions: Vec<PartitionScan<Source::Batch>>,
    /// The epoch and the partition of each partition's next batch.
    next_batches: BinaryHeap<Reverse<(Epoch, usize)>>,
    /// The partition of the last batch, which `next_batches` lacks.
    last_partition: Option<usize>,
    last_batch_bytes: Option<HeldBytes>,
}

impl<Source: PageSource> LogScan<Source> {
    /// Finds the first batch of `epochs` in each partition.
    pub async fn open(
        source: Source,
        partition_count: usize,
        epochs: RangeInclusive<Epoch>,
        budget: ReplyBudget,
    ) -> Result<Self, ApiError> {
        let (from_epoch, to_epoch) = epochs.into_inner();
        let read_limit = Semaphore::new(source.get_max_concurrent_reads());
        let reader = Arc::new(PageReader {
            source,
            budget,
            read_limit,
        });
        let start_partition = |partition| {
            let request = ReadRequest {
                partition,
                from_epoch,
                to_epoch,
                cursor: None,
            };
            let (reader, (sender, pages)) = (Arc::clone(&reader), mpsc::unbounded_channel());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = sender.closed() => {}
                    result = reader.read_ahead(request, &sender) => drop(sender.send(result.map(|()| None))),
                }
            });
            PartitionScan { pages, page: None }
        };
        let mut scan = Self {
            partitions: (0..partition_count).map(start_partition).collect(),
            reader,
            next_batches: BinaryHeap::new(),
            last_partition: None,
            last_batch_bytes: None,
        };
        for partition in 0..partition_count {
            scan.queue_next_batch(partition).await?;
        }
        Ok(scan)
    }

    async fn queue_next_batch(&mut self, partition: usize) -> Result<(), ApiError> {
        let scan = &mut self.partitions[partition];
        scan.page.take_if(|(entries, _)| entries.len() == 0);
        if scan.page.is_none() {
            let page = scan.pages.recv().await;
            scan.page = page.ok_or_else(|| create_incomplete_error(partition))??;
        }
        let epoch = scan.page.as_ref().map(|page| page.0.as_slice()[0].epoch);
        (self.next_batches).extend(epoch.map(|epoch| Reverse((epoch, partition))));
        Ok(())
    }

    /// Returns the next batch and its partition, or `None` after the last. The previous batch must
    /// have been dropped.
    pub async fn read_batch(&mut self) -> Result<Option<(usize, Source::Batch)>, ApiError> {
        self.last_batch_bytes = None;
        if let Some(partition) = self.last_partition.take() {
            self.queue_next_batch(partition).await?;
        }
        let Some(Reverse((_, partition))) = self.next_batches.pop() else {
            return Ok(None);
        };
        self.last_partition = Some(partition);
        let page = self.partitions[partition].page.as_mut();
        let entry =
            (page.and_then(|page| page.0.next())).expect("a partition in next_batches has a batch");
        let batch = match entry.batch {
            Some(batch) => batch,
            None => {
                let memory = self.reader.budget.get_download_memory();
                self.last_batch_bytes = memory.hold_bytes(entry.byte_count).await;
                self.reader.reread_batch(entry.request, entry.index).await?
            }
        };
        Ok(Some((partition, batch)))
    }
}

/// Returns the requested epochs. Fails unless every partition has sealed them, so that none is
/// omitted or read in part.
pub(crate) async fn resolve_epochs(
    JobContext { node, epochs, .. }: &JobContext,
    from_epoch: Option<Epoch>,
    to_epoch: Option<Epoch>,
    allow_stale: bool,
) -> Result<RangeInclusive<Epoch>, ApiError> {
    // The quorum also confirms that this node knows which epochs are pruned.
    let complete_epoch = node
        .get_latest(allow_stale)
        .await?
        .map(|summary| summary.epoch);
    let from_epoch = from_epoch.unwrap_or_else(|| epochs.get_default_start(to_epoch));
    epochs.check_retained(from_epoch)?;
    let to_epoch = to_epoch
        .or(complete_epoch)
        .ok_or_else(create_no_epoch_error)?;
    if Some(to_epoch) > complete_epoch {
        let open_epoch = (node.count_sealed_epochs().await).map_err(ApiError::from_log_read)?;
        if to_epoch >= open_epoch {
            let message = format!(
                "to_epoch {to_epoch} is not sealed: open_epoch is {open_epoch}; wait for that epoch, or omit to_epoch"
            );
            return Err(ApiError::new(ErrorCode::EpochNotComplete, message));
        }
    }
    // The epochs after a pinned one may be pruned.
    (from_epoch..=to_epoch.min(epochs.get_oldest_epoch()))
        .try_for_each(|epoch| epochs.check_retained(epoch))?;
    Ok(from_epoch..=to_epoch)
}
