//! Times out the queries of an instance that loads its checkpoint, since its thread cannot do that.

use std::collections::BTreeSet;
use std::time::Duration;

use gyre_dataflow::QueryError;
use gyre_execution::QUERY_TIMEOUT;
use gyre_service::control::ClusterStatus;
use gyre_service::{NodeId, WorkerId};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::NodeHandle;

/// The least time between two status requests of one node, for any number of waiting queries.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The node and the worker index of each restoring instance of the active deployment.
type RestoringInstances = BTreeSet<(NodeId, usize)>;

/// The instances of the last status, and its arrival time.
#[derive(Default)]
pub struct RestoreStatusCache(Mutex<Option<(RestoringInstances, Instant)>>);

impl NodeHandle {
    /// Returns an error once [`QUERY_TIMEOUT`] has passed and `node` is restoring `worker`. An instance
    /// that is late for another reason, such as a long step, may still answer.
    pub(super) async fn wait_for_restore_timeout(
        &self,
        node: NodeId,
        worker: WorkerId,
    ) -> QueryError {
        sleep(QUERY_TIMEOUT).await;
        // The box keeps the future of every query small.
        while !Box::pin(self.is_instance_restoring(node, worker)).await {
            sleep(POLL_INTERVAL).await;
        }
        QueryError::Unavailable(format!("worker {} is being restored", worker.index))
    }

    async fn is_instance_restoring(&self, node: NodeId, worker: WorkerId) -> bool {
        if self
            .get_view()
            .is_none_or(|it| it.generation != worker.generation)
        {
            return false;
        }
        let mut cache = self.get_router().gateway.restore_status.0.lock().await;
        if cache
            .as_ref()
            .is_none_or(|it| it.1.elapsed() >= POLL_INTERVAL)
        {
            let instances = self.get_status().await.map(list_restoring_instances);
            *cache = Some((instances.unwrap_or_default(), Instant::now()));
        }
        cache
            .as_ref()
            .is_some_and(|it| it.0.contains(&(node, worker.index)))
    }
}

fn list_restoring_instances(status: ClusterStatus) -> RestoringInstances {
    // Without a leader, every instance is unreported, which the status describes as restoring.
    let nodes = status
        .nodes
        .iter()
        .filter(|_| status.metadata_leader.is_some());
    nodes
        .flat_map(|node| {
            let workers = node.workers.iter().filter(|it| it.is_restoring);
            workers.map(|it| (node.id, it.worker))
        })
        .collect()
}
