//! The serialized form of [`Deployments`], which extends that of release 0.2.0.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Deployment, Deployments, JobVersion, Rollout};
use crate::{Epoch, NodeId};

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedDeployments {
    current: Option<Deployment>,
    former_generations: BTreeSet<u64>,
    job_versions: Vec<JobVersion>,
    binaries: Vec<BTreeSet<String>>,
    optional_fields: OptionalFields,
}

/// In postcard, the first two variants equal the `Option<Rollout>` that release 0.2.0 has stored.
#[derive(Serialize, Deserialize)]
enum OptionalFields {
    None,
    Rollout(Rollout),
    RolloutAndSummaryEpoch(Option<Rollout>, Epoch),
    WithMemoryBaseline(Option<Rollout>, Option<Epoch>, BTreeMap<NodeId, u64>),
}

impl From<Deployments> for EncodedDeployments {
    fn from(deployments: Deployments) -> Self {
        Self {
            current: deployments.current,
            former_generations: deployments.former_generations,
            job_versions: deployments.job_versions,
            binaries: deployments.binaries,
            optional_fields: match (
                deployments.rollout,
                deployments.first_summary_epoch,
                deployments.memory_baseline,
            ) {
                (None, None, None) => OptionalFields::None,
                (Some(rollout), None, None) => OptionalFields::Rollout(rollout),
                (rollout, Some(epoch), None) => {
                    OptionalFields::RolloutAndSummaryEpoch(rollout, epoch)
                }
                (rollout, epoch, Some(baseline)) => {
                    OptionalFields::WithMemoryBaseline(rollout, epoch, baseline)
                }
            },
        }
    }
}

impl From<EncodedDeployments> for Deployments {
    fn from(encoded: EncodedDeployments) -> Self {
        let (rollout, first_summary_epoch, memory_baseline) = match encoded.optional_fields {
            OptionalFields::None => (None, None, None),
            OptionalFields::Rollout(rollout) => (Some(rollout), None, None),
            OptionalFields::RolloutAndSummaryEpoch(rollout, epoch) => (rollout, Some(epoch), None),
            OptionalFields::WithMemoryBaseline(rollout, epoch, baseline) => {
                (rollout, epoch, Some(baseline))
            }
        };
        Self {
            current: encoded.current,
            former_generations: encoded.former_generations,
            job_versions: encoded.job_versions,
            binaries: encoded.binaries,
            rollout,
            first_summary_epoch,
            memory_baseline,
            is_projection: false,
        }
    }
}
