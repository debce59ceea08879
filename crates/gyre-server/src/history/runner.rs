//! The coordinator's side of the calls to hosts: placing shards, and following their status.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use gyre_cluster::NodeHandle;
use gyre_dataflow::Grid;
use gyre_model::api::ErrorCode;
use gyre_service::NodeId;

use super::placement::{Candidate, choose_hosts, is_critical};
use super::protocol::{RebuildPlan, RebuildTask, Request, ShardId, ShardStatus};
use super::{MAINTENANCE_INTERVAL, RebuildEnvironment};
use crate::ApiError;
use crate::calls::call_node;

/// The time between renewals per host, which bounds their cost to the coordinator: while a rebuild
/// runs, and otherwise.
const POLL_INTERVAL_PER_HOST: Duration = Duration::from_millis(5);
const RENEWAL_INTERVAL_PER_HOST: Duration = Duration::from_millis(25);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

/// The shards that the hosts have reported.
pub(super) struct Statuses(BTreeMap<ShardId, ShardStatus>);

impl Statuses {
    /// Returns the status of each shard of `plan`.
    ///
    /// # Errors
    ///
    /// Fails if a shard has failed or is missing. A permanent error takes precedence, because the
    /// other shards may only have noticed its effect.
    pub fn list_shards(&self, plan: &RebuildPlan) -> Result<Vec<ShardStatus>, ApiError> {
        let (mut statuses, mut errors) = (Vec::new(), Vec::new());
        for (index, host) in plan.hosts.iter().enumerate() {
            let rebuild = plan.id;
            match self.0.get(&ShardId { rebuild, index }) {
                Some(ShardStatus::Failed(error)) => errors.push(error.clone()),
                Some(status) => statuses.push(status.clone()),
                None => {
                    let message = format!("node {host} has lost shard {index} of the rebuild");
                    errors.push(ApiError::new(ErrorCode::Unavailable, message));
                }
            }
        }
        let error = errors.into_iter().min_by_key(ApiError::is_transient);
        error.map_or(Ok(statuses), Err)
    }
}

/// Makes all calls that create and end shards, so that they cannot overtake each other.
pub(super) struct Runner {
    environment: Arc<RebuildEnvironment>,
    /// The nodes that may have shards.
    hosts: BTreeSet<NodeId>,
    renewed_at: Instant,
}

impl Runner {
    pub fn new(environment: Arc<RebuildEnvironment>) -> Self {
        Self {
            environment,
            hosts: BTreeSet::new(),
            renewed_at: Instant::now(),
        }
    }

    /// Chooses hosts for `task`. See [`choose_hosts`] for `avoids_critical`.
    pub async fn create_plan(
        &self,
        task: RebuildTask,
        avoids_critical: bool,
    ) -> Result<RebuildPlan, ApiError> {
        let node = &self.environment.node;
        let candidates = list_candidates(node, task.job_version).await;
        let view = self.environment.jobs.get_view();
        let version = task.job_version.min(view.deployments.job_versions.len());
        // A replay has one shard per partition.
        let fixed_grid = (!self.environment.jobs.is_built_in(&view, version))
            .then(|| node.cluster().grid.clone());
        let max_count = fixed_grid.as_ref().map_or(usize::MAX, Grid::worker_count);
        let nodes = choose_hosts(candidates, max_count, avoids_critical);
        if nodes.is_empty() {
            let message = "no node is available for a rebuild";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        let grid = fixed_grid.unwrap_or_else(|| Grid::for_worker_count(nodes.len()));
        let shard_count = grid.worker_count();
        let get_host = |index| nodes[index * nodes.len() / shard_count];
        Ok(RebuildPlan {
            id: rand::random(),
            coordinator: node.node_id(),
            task,
            grid,
            hosts: (0..shard_count).map(get_host).collect(),
        })
    }

    /// Creates the shards of `plan`. They start at the next renewal that includes it.
    pub async fn prepare_shards(&mut self, plan: &Arc<RebuildPlan>) -> Result<(), ApiError> {
        let hosts: BTreeSet<_> = plan.hosts.iter().copied().collect();
        self.hosts.extend(&hosts);
        let request = Request::Prepare(Arc::clone(plan));
        let prepare = |host| call_node::<_, ()>(&self.environment.node, host, &request);
        try_join_all(hosts.into_iter().map(prepare)).await.map(drop)
    }

    /// Keeps the shards of `plans`, stops all others, and returns what the hosts report.
    pub async fn renew_shards(&mut self, plans: &[Arc<RebuildPlan>]) -> Statuses {
        let node = &self.environment.node;
        let view = node.get_view().unwrap_or_default();
        let request = Request::Renew(plans.iter().map(|plan| plan.id).collect());
        let live_hosts = self.hosts.iter().filter(|&&host| view.is_live(host));
        let renew = |&host| call_node::<_, Vec<(ShardId, ShardStatus)>>(node, host, &request);
        let replies = join_all(live_hosts.map(renew)).await;
        self.hosts = plans.iter().flat_map(|plan| plan.hosts.clone()).collect();
        self.renewed_at = Instant::now();
        Statuses(replies.into_iter().flatten().flatten().collect())
    }

    /// Returns the pause between renewals while a rebuild runs.
    pub fn get_poll_interval(&self) -> Duration {
        (POLL_INTERVAL_PER_HOST * self.hosts.len() as u32)
            .clamp(MIN_POLL_INTERVAL, MAINTENANCE_INTERVAL)
    }

    pub fn is_renewal_due(&self) -> bool {
        let interval = RENEWAL_INTERVAL_PER_HOST * self.hosts.len() as u32;
        self.renewed_at.elapsed() >= interval.min(MAX_RENEWAL_INTERVAL)
    }
}

/// Returns the nodes that are up, can run `job_version` and report their budget.
async fn list_candidates(node: &NodeHandle, job_version: usize) -> Vec<Candidate> {
    let view = node.get_view().unwrap_or_default();
    let describe_node = async |id| {
        Some(Candidate {
            node: id,
            budget_bytes: call_node(node, id, &Request::MeasureBudget).await.ok()?,
            is_critical: is_critical(&view, id),
        })
    };
    // The deployment of that version may have been aborted.
    let is_known = job_version <= view.deployments.job_versions.len();
    let nodes = (view.nodes.keys().copied())
        .filter(|&id| is_known && view.is_up(id) && view.can_run_job(id, job_version));
    let candidates = join_all(nodes.map(describe_node)).await;
    candidates.into_iter().flatten().collect()
}
