//! The shards that one node runs for the coordinator.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use gyre_dataflow::QueryError;
use gyre_model::Epoch;
use gyre_model::api::ErrorCode;
use parking_lot::Mutex;

use super::memory::is_memory_short;
use super::placement::find_coordinator;
use super::protocol::{Query, RebuildId, RebuildPlan, ShardDelivery, ShardId, ShardStatus};
use super::shard::ShardHandle;
use super::{MAINTENANCE_INTERVAL, RebuildEnvironment};
use crate::ApiError;

/// How long shards live without a renewal, which is how they end if the coordinator restarts.
const LEASE_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Host {
    environment: Arc<RebuildEnvironment>,
    leases: Mutex<BTreeMap<ShardId, Lease>>,
}

struct Lease {
    plan: Arc<RebuildPlan>,
    shard: ShardHandle,
    renewed_at: Instant,
}

impl Host {
    /// Spawns the task that stops the shards that nobody needs or that the node cannot afford.
    pub fn start(environment: Arc<RebuildEnvironment>) -> Arc<Self> {
        let host = Arc::new(Self {
            environment,
            leases: Mutex::default(),
        });
        tokio::spawn(Arc::clone(&host).expire_leases());
        host
    }

    /// Creates the shards that `plan` places on this node, without starting them.
    pub fn prepare_shards(&self, plan: Arc<RebuildPlan>) {
        let node = self.environment.node.node_id();
        for index in (0..plan.hosts.len()).filter(|&index| plan.hosts[index] == node) {
            let lease = Lease {
                plan: Arc::clone(&plan),
                shard: ShardHandle::new(Arc::clone(&self.environment), Arc::clone(&plan), index),
                renewed_at: Instant::now(),
            };
            let rebuild = plan.id;
            self.leases.lock().insert(ShardId { rebuild, index }, lease);
        }
    }

    /// Starts or keeps the shards of `rebuilds`, stops all others, and describes the former.
    pub fn renew_shards(&self, rebuilds: &[RebuildId]) -> Vec<(ShardId, ShardStatus)> {
        let mut leases = self.leases.lock();
        leases.retain(|id, _| rebuilds.contains(&id.rebuild));
        let renew_lease = |(&id, lease): (&ShardId, &mut Lease)| {
            lease.renewed_at = Instant::now();
            lease.shard.start();
            (id, lease.shard.get_status())
        };
        leases.iter_mut().map(renew_lease).collect()
    }

    pub fn deliver(&self, id: ShardId, delivery: ShardDelivery) -> Result<(), ApiError> {
        self.use_shard(id, |shard| shard.deliver(delivery))
    }

    pub async fn answer_query(
        &self,
        id: ShardId,
        query: Query,
    ) -> Result<Result<Vec<u8>, QueryError>, ApiError> {
        let reply = self.use_shard(id, |shard| shard.submit_query(query))?;
        reply.await.map_err(|_| self.describe_missing_shard())
    }

    /// Answers [`Request::Advance`](super::protocol::Request::Advance).
    pub async fn advance_replay(
        &self,
        rebuild: RebuildId,
        epochs: RangeInclusive<Epoch>,
    ) -> Result<bool, ApiError> {
        let id = ShardId { rebuild, index: 0 };
        let position = self.use_shard(id, |shard| shard.position.clone())?;
        position.advance_to(epochs).await
    }

    fn use_shard<T>(
        &self,
        id: ShardId,
        action: impl FnOnce(&mut ShardHandle) -> T,
    ) -> Result<T, ApiError> {
        let mut leases = self.leases.lock();
        let result = leases.get_mut(&id).map(|lease| action(&mut lease.shard));
        result.ok_or_else(|| self.describe_missing_shard())
    }

    fn describe_missing_shard(&self) -> ApiError {
        let node = self.environment.node.node_id();
        let message = format!("node {node} no longer holds its share of the rebuilt epoch");
        ApiError::new(ErrorCode::Unavailable, message)
    }

    async fn expire_leases(self: Arc<Self>) {
        let node = &self.environment.node;
        loop {
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
            if self.leases.lock().is_empty() {
                continue;
            }
            let coordinator = find_coordinator(&node.get_view().unwrap_or_default());
            let is_short = is_memory_short(node);
            self.leases.lock().retain(|_, lease| {
                // A running shard watches the memory itself, and reports an error.
                let is_ready = matches!(lease.shard.get_status(), ShardStatus::Ready { .. });
                Some(lease.plan.coordinator) == coordinator
                    && lease.renewed_at.elapsed() < LEASE_TIMEOUT
                    && !(is_short && is_ready)
            });
        }
    }
}
