//! Reading a range of epochs from all partitions of the input log.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::{Range, RangeInclusive};

use futures::{StreamExt, TryStreamExt, stream};
use gyre_cluster::NodeHandle;
use gyre_cluster::input::{ReadRequest, SavedBatch};
use gyre_model::Epoch;

use crate::ApiError;

const MAX_CONCURRENT_READS: usize = 16;

/// Yields saved batches in the order (epoch, partition, offset), holding one page per partition.
pub(crate) struct LogScan {
    node: NodeHandle,
    first_partition: usize,
    partitions: Vec<PartitionScan>,
    /// The epoch and the partition of each partition's next batch.
    next_batches: BinaryHeap<Reverse<(Epoch, usize)>>,
}

struct PartitionScan {
    batches: std::vec::IntoIter<SavedBatch>,
    next_request: Option<ReadRequest>,
    /// Whether the scan yields the parts of snapshots instead of the batches of events.
    reads_snapshot_parts: bool,
}

impl PartitionScan {
    /// Reads pages until there is a batch, and returns its epoch.
    async fn peek_epoch(&mut self, node: &NodeHandle) -> Result<Option<Epoch>, ApiError> {
        while self.batches.len() == 0
            && let Some(request) = self.next_request
        {
            let mut page = node
                .read_epochs(request)
                .await
                .map_err(ApiError::from_log_read)?;
            page.batches
                .retain(|batch| batch.is_snapshot_part() == self.reads_snapshot_parts);
            self.batches = page.batches.into_iter();
            self.next_request = page.next_cursor.map(|cursor| ReadRequest {
                cursor: Some(cursor),
                ..request
            });
        }
        Ok(self.batches.as_slice().first().map(|batch| batch.epoch))
    }
}

impl LogScan {
    /// Reads the first page of `epochs` from every partition.
    pub async fn open(node: NodeHandle, epochs: RangeInclusive<Epoch>) -> Result<Self, ApiError> {
        let partitions = 0..node.cluster().worker_count();
        Self::open_partitions(node, partitions, epochs, false).await
    }

    /// Opens a scan of the snapshot parts in `epochs` of `partition`.
    pub async fn open_snapshot_parts(
        node: NodeHandle,
        partition: usize,
        epochs: RangeInclusive<Epoch>,
    ) -> Result<Self, ApiError> {
        Self::open_partitions(node, partition..partition + 1, epochs, true).await
    }

    async fn open_partitions(
        node: NodeHandle,
        partitions: Range<usize>,
        epochs: RangeInclusive<Epoch>,
        reads_snapshot_parts: bool,
    ) -> Result<Self, ApiError> {
        let first_partition = partitions.start;
        let (from_epoch, to_epoch) = epochs.into_inner();
        let open_partition = |partition| {
            let node = node.clone();
            async move {
                let request = ReadRequest {
                    partition,
                    from_epoch,
                    to_epoch,
                    cursor: None,
                };
                let mut scan = PartitionScan {
                    batches: Default::default(),
                    next_request: Some(request),
                    reads_snapshot_parts,
                };
                let epoch = scan.peek_epoch(&node).await?;
                Ok::<_, ApiError>((scan, epoch.map(|epoch| Reverse((epoch, partition)))))
            }
        };
        let (partitions, next_batches): (Vec<_>, Vec<_>) = stream::iter(partitions)
            .map(open_partition)
            .buffered(MAX_CONCURRENT_READS)
            .try_collect()
            .await?;
        Ok(Self {
            node,
            first_partition,
            partitions,
            next_batches: next_batches.into_iter().flatten().collect(),
        })
    }

    /// Returns the next batch and its partition, or `None` after the last.
    pub async fn read_batch(&mut self) -> Result<Option<(usize, SavedBatch)>, ApiError> {
        let Some(Reverse((_, partition))) = self.next_batches.pop() else {
            return Ok(None);
        };
        let scan = &mut self.partitions[partition - self.first_partition];
        let batch = scan
            .batches
            .next()
            .expect("a partition in next_batches has a batch");
        if let Some(epoch) = scan.peek_epoch(&self.node).await? {
            self.next_batches.push(Reverse((epoch, partition)));
        }
        Ok(Some((partition, batch)))
    }
}
