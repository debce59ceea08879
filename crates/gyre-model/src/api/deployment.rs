//! The layout and the job settings that a cluster runs, and their replacement.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Epoch, JobSettings};

/// Stands for the build of the built-in job, which every executable contains.
pub const BUILT_IN_BUILD: &str = "built-in";

/// The workers of a deployment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeploymentLayout {
    /// The region `base`, and then each region of the job that has workers of its own.
    pub regions: Vec<RegionShape>,
    /// The running copies of each worker: 1 or 2.
    pub copy_count: usize,
    /// The number of nodes over which they are spread, if the cluster has as many.
    pub node_count: usize,
}

/// The worker groups of one region of the job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RegionShape {
    /// The region's name.
    pub name: String,
    /// The number of groups.
    pub group_count: usize,
    /// The dimensions of each group's grid. Their product is its number of workers.
    pub grid: Vec<usize>,
}

/// The body of `PUT /v1/deployments/{number}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewDeployment {
    /// The workers.
    pub layout: DeploymentLayout,
    /// The job file, or null to keep the settings. Its `epochs` and `retention` have no effect.
    pub job: Option<JobSettings>,
    /// The `job_build` of the nodes whose job is to run, `built-in` for the built-in job, or null to
    /// keep the binary.
    #[serde(default)]
    pub job_build: Option<String>,
    /// Whether earlier epochs may come to depend on a binary that is no longer active.
    #[serde(default)]
    pub is_confirmed: bool,
    /// Declares that the new job needs no event that the snapshot of the pruned input lacks, and
    /// neither the epochs nor the order of those that it has. A new binary then also starts from a new
    /// snapshot, instead of replaying the retained log.
    #[serde(default)]
    pub is_snapshot_sufficient: bool,
}

/// The reply to `GET /v1/deployments`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Deployments {
    /// The workers of the active deployment.
    pub layout: DeploymentLayout,
    /// The number of members that are not spares.
    pub compute_node_count: usize,
    /// The first epoch of each version of the job's settings, ascending from 0.
    pub job_epochs: Vec<Epoch>,
    /// The equivalent builds of the active job, or only `built-in`.
    pub job_builds: Vec<String>,
    /// The value of `job_builds` after the deployment that is in progress, if there is one.
    pub pending_job_builds: Option<Vec<String>>,
    /// The most recently requested deployment, if there is one.
    pub latest: Option<DeploymentProgress>,
}

/// The state of a requested deployment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeploymentProgress {
    /// Counts the requests from 1.
    pub number: u64,
    /// Whether release 0.4.0 has started it to erase deleted accounts.
    #[serde(default)]
    pub is_automatic: bool,
    /// How far it has got.
    pub phase: DeploymentPhase,
    /// The last epoch of the snapshot from which its workers have started, if they run and have one.
    pub snapshot_epoch: Option<Epoch>,
    /// While it catches up, the last epoch that it has computed.
    pub replayed_epoch: Option<Epoch>,
    /// Once it is active, the epoch at which it took over.
    pub first_epoch: Option<Epoch>,
    /// Why it was aborted.
    pub reason: Option<String>,
}

/// How far a deployment has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DeploymentPhase {
    /// The cluster writes a snapshot of its input.
    Snapshotting,
    /// The new workers load the snapshot and replay the log.
    CatchingUp,
    /// They have taken over.
    Active,
    /// Nothing was changed.
    Aborted,
}

impl std::fmt::Display for DeploymentProgress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "deployment {} ", self.number)?;
        if self.is_automatic {
            write!(formatter, "(automatic, for an erasure) ")?;
        }
        match (self.phase, self.replayed_epoch) {
            (DeploymentPhase::Snapshotting, _) => {
                write!(formatter, "is writing a snapshot of the input")
            }
            (DeploymentPhase::CatchingUp, None) => write!(formatter, "is loading its state"),
            (DeploymentPhase::CatchingUp, Some(epoch)) => {
                write!(formatter, "is catching up at epoch {epoch}")
            }
            (DeploymentPhase::Active, _) => write!(
                formatter,
                "is active from epoch {}",
                self.first_epoch.unwrap_or(0)
            ),
            (DeploymentPhase::Aborted, _) => {
                let reason = self
                    .reason
                    .as_deref()
                    .unwrap_or_default()
                    .replace(char::is_control, " ");
                write!(formatter, "was aborted and has changed nothing: {reason}")
            }
        }
    }
}
