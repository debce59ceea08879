//! Reading a range of epochs from several partitions of the input log.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::RangeInclusive;

use futures::{StreamExt, TryStreamExt, stream};
use gyre_cluster::NodeHandle;
use gyre_model::Epoch;
use gyre_service::NodeId;
use gyre_service::input::{ReadRequest, SavedBatch};
use gyre_social::rank::SeedHint;

use crate::{ApiError, JobContext};

const MAX_CONCURRENT_READS: usize = 16;

/// Returns the node that can read `partition` without the network: its leader, or else `node`.
pub(crate) fn find_reader(node: &NodeHandle, partition: usize) -> NodeId {
    let leader = node.get_view().and_then(|view| {
        Some(view.partitions[partition].preferred_leader).filter(|&leader| view.is_live(leader))
    });
    leader.unwrap_or(node.node_id())
}

/// Yields saved batches in the order (epoch, partition, offset), holding one page per partition.
pub(crate) struct LogScan {
    node: NodeHandle,
    partitions: Vec<PartitionScan>,
    /// The epoch and the index in `partitions` of each partition's next batch.
    next_batches: BinaryHeap<Reverse<(Epoch, usize)>>,
}

struct PartitionScan {
    partition: usize,
    batches: std::vec::IntoIter<SavedBatch>,
    next_request: Option<ReadRequest>,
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
            page.batches.retain(|batch| {
                !batch.is_snapshot_part() && SeedHint::decode(&batch.payload).is_none()
            });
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
    /// Reads the first page of `epochs` from each of `partitions`, which must ascend.
    pub async fn open(
        node: NodeHandle,
        partitions: Vec<usize>,
        epochs: RangeInclusive<Epoch>,
    ) -> Result<Self, ApiError> {
        let (from_epoch, to_epoch) = epochs.into_inner();
        let open_partition = |(index, partition)| {
            let node = node.clone();
            async move {
                let request = ReadRequest {
                    partition,
                    from_epoch,
                    to_epoch,
                    cursor: None,
                };
                let mut scan = PartitionScan {
                    partition,
                    batches: Default::default(),
                    next_request: Some(request),
                };
                let epoch = scan.peek_epoch(&node).await?;
                Ok::<_, ApiError>((scan, epoch.map(|epoch| Reverse((epoch, index)))))
            }
        };
        let (partitions, next_batches): (Vec<_>, Vec<_>) = stream::iter(partitions)
            .enumerate()
            .map(open_partition)
            .buffered(MAX_CONCURRENT_READS)
            .try_collect()
            .await?;
        Ok(Self {
            node,
            partitions,
            next_batches: next_batches.into_iter().flatten().collect(),
        })
    }

    /// Returns the next batch and its partition, or `None` after the last.
    pub async fn read_batch(&mut self) -> Result<Option<(usize, SavedBatch)>, ApiError> {
        let Some(Reverse((_, index))) = self.next_batches.pop() else {
            return Ok(None);
        };
        let scan = &mut self.partitions[index];
        let batch = scan
            .batches
            .next()
            .expect("a partition in next_batches has a batch");
        if let Some(epoch) = scan.peek_epoch(&self.node).await? {
            self.next_batches.push(Reverse((epoch, index)));
        }
        Ok(Some((scan.partition, batch)))
    }
}

/// Returns the requested epochs that every partition has sealed, so that none is read in part.
pub(crate) async fn resolve_epochs(
    JobContext { node, epochs, .. }: &JobContext,
    from_epoch: Option<Epoch>,
    to_epoch: Option<Epoch>,
    allow_stale: bool,
) -> Result<RangeInclusive<Epoch>, ApiError> {
    let from_epoch = from_epoch.unwrap_or_else(|| epochs.get_default_start(to_epoch));
    epochs.check_retained(from_epoch)?;
    let announced_epoch = epochs.get_last_announced().map(|summary| summary.epoch);
    let to_epoch = match to_epoch {
        None => epochs.get_latest(allow_stale).await?.epoch,
        Some(epoch) if to_epoch <= announced_epoch => epoch,
        Some(epoch) => match (node.count_sealed_epochs().await).map_err(ApiError::from_log_read)? {
            0 => return Ok(RangeInclusive::new(1, 0)),
            sealed_count => epoch.min(sealed_count - 1),
        },
    };
    // The epochs after a pinned one may be pruned.
    (from_epoch..=to_epoch.min(epochs.get_oldest_epoch()))
        .try_for_each(|epoch| epochs.check_retained(epoch))?;
    Ok(from_epoch..=to_epoch)
}
