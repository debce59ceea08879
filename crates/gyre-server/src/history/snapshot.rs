//! Snapshots of the input, stored in the input log, which replicates, repairs and moves them.
//!
//! A part is a batch with `event_count` 0. Its integers are big-endian:
//!
//! ```text
//! SNAPSHOT_PART_PREFIX, version: u8 = 1, snapshot id: u64, part index: u32, the job's payload
//! ```

use std::time::Duration;

use bytes::Bytes;
use gyre_cluster::NodeHandle;
use gyre_cluster::control::InputSnapshot;
use gyre_cluster::input::{AppendRequest, Receipt, SNAPSHOT_PART_PREFIX};
use gyre_dataflow::InputBatch;
use gyre_model::Epoch;
use gyre_model::api::ErrorCode;
use tokio::time::sleep;

use crate::ApiError;
use crate::log_scan::LogScan;

const FORMAT_VERSION: u8 = 1;

/// Limits a snapshot to about 20 MiB/s, which leaves most of `max_pending_bytes` to clients.
const PART_INTERVAL: Duration = Duration::from_millis(50);

const RETRY_DELAY: Duration = Duration::from_secs(1);

fn encode_header(snapshot_id: u64, part_index: u32) -> Vec<u8> {
    let (id, index) = (snapshot_id.to_be_bytes(), part_index.to_be_bytes());
    [SNAPSHOT_PART_PREFIX, &[FORMAT_VERSION], &id, &index].concat()
}

/// Appends `batches` as the snapshot of the epochs before `next_epoch`. It is not yet committed.
pub(super) async fn write_snapshot(
    node: &NodeHandle,
    next_epoch: Epoch,
    batches: Vec<InputBatch>,
) -> Result<InputSnapshot, ApiError> {
    let mut snapshot = InputSnapshot {
        next_epoch,
        id: rand::random(),
        ..InputSnapshot::default()
    };
    for batch in batches {
        let mut payload = encode_header(snapshot.id, snapshot.part_count);
        payload.extend_from_slice(&batch.payload);
        snapshot.byte_count += payload.len() as u64;
        let receipt = append_part(node, payload.into()).await?;
        if snapshot.part_count == 0 {
            // All anonymous batches of a node go to one partition.
            snapshot.partition = receipt.partition;
            snapshot.first_part_epoch = receipt.epoch;
        }
        snapshot.last_part_epoch = receipt.epoch;
        snapshot.part_count += 1;
        sleep(PART_INTERVAL).await;
    }
    Ok(snapshot)
}

/// Retries until `payload` is saved. The reader skips the duplicates that this can create.
async fn append_part(node: &NodeHandle, payload: Bytes) -> Result<Receipt, ApiError> {
    let request = AppendRequest {
        payload,
        ..AppendRequest::default()
    };
    loop {
        match node.append(request.clone()).await.map_err(ApiError::from) {
            Err(error) if error.is_transient() => sleep(RETRY_DELAY).await,
            result => return result,
        }
    }
}

/// Yields the payloads of one snapshot's parts, in order.
pub(super) struct SnapshotReader {
    snapshot: InputSnapshot,
    /// `None` if the snapshot has no parts.
    scan: Option<LogScan>,
    next_index: u32,
}

impl SnapshotReader {
    pub async fn open(node: NodeHandle, snapshot: InputSnapshot) -> Result<Self, ApiError> {
        let epochs = snapshot.first_part_epoch..=snapshot.last_part_epoch;
        let scan = match snapshot.part_count {
            0 => None,
            _ => Some(LogScan::open_snapshot_parts(node, snapshot.partition, epochs).await?),
        };
        Ok(Self {
            snapshot,
            scan,
            next_index: 0,
        })
    }

    pub async fn read_part(&mut self) -> Result<Option<Bytes>, ApiError> {
        let (snapshot, index) = (self.snapshot, self.next_index);
        let Some(scan) = self.scan.as_mut().filter(|_| index < snapshot.part_count) else {
            return Ok(None);
        };
        let header = encode_header(snapshot.id, index);
        while let Some((_, batch)) = scan.read_batch().await? {
            if batch.payload.starts_with(&header) {
                self.next_index += 1;
                return Ok(Some(batch.payload.slice(header.len()..)));
            }
        }
        let message = format!("the input log lacks part {index} of {snapshot:?}");
        Err(ApiError::new(ErrorCode::Internal, message))
    }
}
