//! A client's handle to a rebuilt epoch.

use std::sync::Arc;

use gyre_cluster::NodeHandle;
use gyre_dataflow::{Partitioner, QueryError, QueryTransport};
use gyre_model::Epoch;

use super::protocol::{Query, RebuildPlan, Request, ShardId};
use crate::calls::call_node;

/// Carries queries to the shards of a rebuilt epoch.
#[derive(Clone)]
pub struct Replica {
    node: NodeHandle,
    plan: Arc<RebuildPlan>,
}

impl Replica {
    pub(super) fn new(node: NodeHandle, plan: Arc<RebuildPlan>) -> Self {
        Self { node, plan }
    }

    /// Returns a random number that differs for each rebuild of the same epoch.
    pub fn id(&self) -> u64 {
        self.plan.id
    }
}

impl QueryTransport for Replica {
    fn partitioner(&self) -> Partitioner {
        Partitioner::new(self.node.cluster().seed, self.plan.hosts.len())
    }

    async fn query(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> Result<Vec<u8>, QueryError> {
        let (Some(&host), Some(epoch)) = (
            self.plan.hosts.get(worker),
            epoch.filter(|&epoch| self.plan.covers(epoch) || self.plan.replays(epoch)),
        ) else {
            let message = format!("the replica has no worker {worker} at epoch {epoch:?}");
            return Err(QueryError::Invalid(message));
        };
        let shard = ShardId {
            rebuild: self.plan.id,
            index: worker,
        };
        let request = request.into();
        let request = Request::Query(shard, Query { epoch, request });
        let reply = call_node(&self.node, host, &request).await;
        reply.unwrap_or_else(|error| Err(QueryError::Unavailable(error.to_string())))
    }
}
