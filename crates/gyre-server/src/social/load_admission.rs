//! Refuses a batch of the initial load whose accounts would not fit in memory.
//!
//! The workers see epoch 0 only after its seal, so their memory cannot be measured in time. The node
//! of worker 0 instead keeps a [`LoadSketch`] of all admitted batches, in memory.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gyre_cluster::NodeHandle;
use gyre_dataflow::codec::encode;
use gyre_model::GraphEvent;
use gyre_model::api::ErrorCode;
use gyre_service::control::MemoryShortage;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::load_sketch::LoadSketch;
use super::{SocialApi, decode_batch};
use crate::calls::{Call, Endpoint, call_node};
use crate::{ApiError, JobContext};

/// The time after which only the charge per event applies, so that a load depends on no single node.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);

impl Call for LoadSketch {
    const ENDPOINT: Endpoint = Endpoint::LoadAdmission;
}

/// Makes this node admit the batches of all nodes.
pub(super) fn serve_admission_requests(context: &JobContext) {
    let (node, admitted) = (context.node.clone(), Arc::default());
    context.calls.add_handler(move |batch: LoadSketch| {
        let (node, admitted) = (node.clone(), Arc::clone(&admitted));
        let task = spawn_blocking(move || admit_sketch(&node, &admitted, &batch));
        async { encode(&(task.await).map_err(|error| ApiError::new(ErrorCode::Internal, error))) }
    });
}

/// Adds `batch` to `admitted` if both fit. The retry of an admitted batch always succeeds.
fn admit_sketch(
    node: &NodeHandle,
    admitted: &Mutex<LoadSketch>,
    batch: &LoadSketch,
) -> Result<(), MemoryShortage> {
    let Some((view, usage)) = node.get_view().zip(node.measure_memory()) else {
        return Ok(());
    };
    let base_worker_count = view.count_base_workers();
    let workers = view.hosted_workers(node.node_id());
    let hosted_count = workers.filter(|&it| it < base_worker_count).count() as u64;

    let mut admitted = admitted.lock();
    let mut merged = admitted.clone();
    merged.merge_sketch(batch);
    let needed_bytes = usage.resident_bytes
        + merged.estimate_peak_bytes() / base_worker_count as u64 * hosted_count;
    if needed_bytes >= usage.threshold_bytes() && merged != *admitted {
        return Err(MemoryShortage {
            node: node.node_id(),
            needed_bytes,
            limit_bytes: usage.limit_bytes,
        });
    }
    *admitted = merged;
    Ok(())
}

fn sketch_batch(payload: &[u8]) -> Result<LoadSketch, ApiError> {
    let mut sketch = LoadSketch::default();
    for event in decode_batch(payload)?.graph_events() {
        if let GraphEvent::Follow { source, target } = event {
            sketch.add_edge(source, target);
        }
    }
    Ok(sketch)
}

impl SocialApi {
    /// Returns a 503 error if epoch 0 is open, and would not fit in memory with `payload`.
    pub async fn admit_initial_batch(&self, payload: Bytes) -> Result<(), ApiError> {
        let node = &self.context.node;
        let Some(arbiter) = (node.get_view()).and_then(|view| Some(view.workers.first()?.primary))
        else {
            return Ok(());
        };
        let sketch = (spawn_blocking(move || sketch_batch(&payload)).await)
            .map_err(|error| ApiError::new(ErrorCode::Internal, error))??;
        let call = call_node::<_, Result<(), MemoryShortage>>(node, arbiter, &sketch);
        if let Ok(Ok(Err(shortage))) = timeout(ADMISSION_TIMEOUT, call).await
            // After the seal, the log answers with a receipt or a permanent error.
            && !matches!(node.get_open_epoch().await, Ok(1..))
        {
            let message = format!("with the accounts of the initial load, {shortage}");
            return Err(ApiError::new(ErrorCode::Refused, message));
        }
        Ok(())
    }
}
