//! Admits only as many exports to the live workers as can finish before their epochs expire.
//!
//! Concurrent exports divide the workers' time for exports among them. The node of worker 0 counts
//! them for the whole cluster.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use gyre_dataflow::codec::encode;
use gyre_model::api::ErrorCode;
use gyre_node::NodeHandle;
use gyre_protocol::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::calls::{Call, Endpoint, call_node};
use crate::{ApiError, JobContext};

/// The time after which an export starts without a lease, so that it depends on no single node.
const LEASE_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Serialize, Deserialize)]
enum LeaseRequest {
    Acquire {
        id: u64,
        /// How long the export takes if it is the only one.
        duration: Duration,
        /// How long the workers still retain its epoch.
        retention_time: Duration,
    },
    Release {
        id: u64,
    },
}

impl Call for LeaseRequest {
    const ENDPOINT: Endpoint = Endpoint::ExportLeases;
}

struct Lease {
    expiry_time: Instant,
    /// The number of concurrent exports with which this one still finishes.
    max_export_count: u128,
}

#[derive(Default)]
struct LeaseTable(HashMap<u64, Lease>);

impl LeaseTable {
    /// Returns whether `request` is granted.
    fn handle_request(&mut self, now: Instant, request: LeaseRequest) -> bool {
        self.0.retain(|_, lease| lease.expiry_time > now);
        match request {
            LeaseRequest::Acquire {
                id,
                duration,
                retention_time,
            } => {
                let lease = Lease {
                    expiry_time: now + retention_time,
                    max_export_count: (retention_time.as_nanos() / duration.as_nanos().max(1))
                        .max(1),
                };
                let has_capacity = |lease: &Lease| lease.max_export_count > self.0.len() as u128;
                if !self.0.values().chain([&lease]).all(has_capacity) {
                    return false;
                }
                self.0.insert(id, lease);
            }
            LeaseRequest::Release { id } => _ = self.0.remove(&id),
        }
        true
    }
}

/// Makes this node grant leases to the others.
pub(super) fn serve_lease_requests(context: &JobContext) {
    let table = Mutex::new(LeaseTable::default());
    context.calls.add_handler(move |request| {
        let is_granted = table.lock().handle_request(Instant::now(), request);
        std::future::ready(encode(&Ok::<_, ApiError>(is_granted)))
    });
}

/// The admission of one export. Dropping it releases the lease.
pub(super) struct ExportLease {
    node: NodeHandle,
    grantor: NodeId,
    id: u64,
}

impl ExportLease {
    /// Admits an export that takes `duration` alone and must end within `retention_time`, or
    /// returns a 429 error.
    pub async fn acquire(
        node: &NodeHandle,
        duration: Duration,
        retention_time: Duration,
    ) -> Result<Self, ApiError> {
        let grantor = (node.get_view())
            .and_then(|view| Some(view.workers.first()?.primary))
            .unwrap_or(node.node_id());
        let id = rand::random();
        let lease = Self {
            node: node.clone(),
            grantor,
            id,
        };
        let request = LeaseRequest::Acquire {
            id,
            duration,
            retention_time,
        };
        match timeout(LEASE_REQUEST_TIMEOUT, call_node(node, grantor, &request)).await {
            Ok(Ok(false)) => Err(ApiError::new(
                ErrorCode::Overloaded,
                "the workers already serve as many exports as can finish; retry later",
            )),
            _ => Ok(lease),
        }
    }
}

impl Drop for ExportLease {
    fn drop(&mut self) {
        let (node, grantor) = (self.node.clone(), self.grantor);
        let request = LeaseRequest::Release { id: self.id };
        // A lease whose release is lost expires.
        tokio::spawn(async move { call_node::<_, bool>(&node, grantor, &request).await });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn export_is_refused_if_it_or_a_running_one_could_not_finish() {
        let (mut table, start_time) = (LeaseTable::default(), Instant::now());
        let create_request = |id, seconds| LeaseRequest::Acquire {
            id,
            duration: Duration::from_secs(seconds),
            retention_time: Duration::from_secs(30),
        };
        for (second, request, expected) in [
            (0, create_request(0, 12), true),
            (1, create_request(1, 20), false),
            (2, create_request(2, 1), true),
            (3, create_request(3, 1), false),
            (4, LeaseRequest::Release { id: 2 }, true),
            (5, create_request(4, 1), true),
            (29, create_request(5, 1), false),
            (30, create_request(6, 1), true),
        ] {
            let now = start_time + Duration::from_secs(second);
            assert_eq!(
                table.handle_request(now, request),
                expected,
                "second {second}"
            );
        }
    }
}
