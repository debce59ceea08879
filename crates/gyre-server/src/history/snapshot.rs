//! Snapshots of the input, stored in the input log, which replicates, repairs and moves them.
//!
//! Each shard appends its parts to the partition of its node's anonymous batches.

use std::time::Duration;

use bytes::Bytes;
use gyre_cluster::NodeHandle;
use gyre_dataflow::InputBatch;
use gyre_model::Epoch;
use gyre_model::api::ErrorCode;
use gyre_service::control::InputSnapshot;
use gyre_service::input::{AppendRequest, Receipt, SnapshotPartDecoder, encode_snapshot_part};
use tokio::time::sleep;

use super::protocol::ShardId;
use crate::ApiError;
use crate::log_scan::{BatchKind, LogScan};

/// Limits a partition to about 5 MiB/s, which leaves the log and the network to the live job.
const PART_INTERVAL: Duration = Duration::from_millis(200);

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The failed attempts at one part after which the cause is reported. A failover takes fewer.
const STALLED_ATTEMPT_COUNT: usize = 5;

/// Appends `batches` as the parts of `shard`, one of `shard_count`, in the snapshot of the epochs
/// before `next_epoch`.
///
/// Calls `report_stall` with the cause while a part cannot be saved, and then with `None`.
pub(super) async fn write_parts(
    node: &NodeHandle,
    shard: ShardId,
    shard_count: usize,
    next_epoch: Epoch,
    batches: Vec<InputBatch>,
    report_stall: impl Fn(Option<ApiError>),
) -> Result<InputSnapshot, ApiError> {
    let mut snapshot = InputSnapshot {
        next_epoch,
        id: shard.rebuild,
        ..InputSnapshot::default()
    };
    let shards_per_partition = shard_count.div_ceil(node.cluster().partition_count());
    for batch in batches {
        let payload = encode_snapshot_part(
            snapshot.id,
            shard.index as u32,
            snapshot.part_count,
            &batch.payload,
        );
        let byte_count = payload.len() as u64;
        let Receipt { epoch, .. } = append_part(node, payload, &report_stall).await?;
        report_stall(None);
        let part = InputSnapshot {
            first_part_epoch: epoch,
            last_part_epoch: epoch,
            part_count: 1,
            byte_count,
            ..snapshot
        };
        snapshot = merge_parts(snapshot, part);
        sleep(PART_INTERVAL * shards_per_partition as u32).await;
    }
    Ok(snapshot)
}

/// Combines two disjoint sets of parts of one snapshot.
pub(super) fn merge_parts(left: InputSnapshot, right: InputSnapshot) -> InputSnapshot {
    match (left.part_count, right.part_count) {
        (0, _) => right,
        (_, 0) => left,
        _ => InputSnapshot {
            first_part_epoch: left.first_part_epoch.min(right.first_part_epoch),
            last_part_epoch: left.last_part_epoch.max(right.last_part_epoch),
            part_count: left.part_count + right.part_count,
            byte_count: left.byte_count + right.byte_count,
            ..left
        },
    }
}

/// Retries until `payload` is saved. The reader skips the duplicates that this can create.
async fn append_part(
    node: &NodeHandle,
    payload: Bytes,
    report_stall: impl Fn(Option<ApiError>),
) -> Result<Receipt, ApiError> {
    let request = AppendRequest {
        payload,
        ..AppendRequest::default()
    };
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        match node.append(request.clone()).await.map_err(ApiError::from) {
            Err(error) if error.is_transient() => {
                report_stall((attempt_count >= STALLED_ATTEMPT_COUNT).then_some(error));
                sleep(RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

/// Yields the payloads of one snapshot's parts in some partitions, each once.
pub(super) struct SnapshotReader {
    scan: LogScan,
    decoder: SnapshotPartDecoder,
}

impl SnapshotReader {
    pub async fn open(
        node: NodeHandle,
        snapshot: InputSnapshot,
        mut partitions: Vec<usize>,
    ) -> Result<Self, ApiError> {
        if snapshot.part_count == 0 {
            partitions.clear();
        }
        let epochs = snapshot.first_part_epoch..=snapshot.last_part_epoch;
        Ok(Self {
            scan: LogScan::open(node, partitions, epochs, BatchKind::SnapshotParts).await?,
            decoder: SnapshotPartDecoder::new(snapshot.id),
        })
    }

    pub async fn read_part(&mut self) -> Result<Option<Bytes>, ApiError> {
        while let Some((_, batch)) = self.scan.read_batch().await? {
            let part = self.decoder.decode_part(&batch);
            if let Some(payload) =
                part.map_err(|error| ApiError::new(ErrorCode::Internal, error))?
            {
                return Ok(Some(payload));
            }
        }
        Ok(None)
    }
}
