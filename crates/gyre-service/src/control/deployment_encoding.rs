//! The serialized form of [`Deployments`], which extends that of release 0.2.0.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Deployment, Deployments, JobVersion, Rollout};
use crate::Epoch;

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
}

impl From<Deployments> for EncodedDeployments {
    fn from(deployments: Deployments) -> Self {
        Self {
            current: deployments.current,
            former_generations: deployments.former_generations,
            job_versions: deployments.job_versions,
            binaries: deployments.binaries,
            optional_fields: match (deployments.rollout, deployments.first_summary_epoch) {
                (None, None) => OptionalFields::None,
                (Some(rollout), None) => OptionalFields::Rollout(rollout),
                (rollout, Some(epoch)) => OptionalFields::RolloutAndSummaryEpoch(rollout, epoch),
            },
        }
    }
}

impl From<EncodedDeployments> for Deployments {
    fn from(encoded: EncodedDeployments) -> Self {
        let (rollout, first_summary_epoch) = match encoded.optional_fields {
            OptionalFields::None => (None, None),
            OptionalFields::Rollout(rollout) => (Some(rollout), None),
            OptionalFields::RolloutAndSummaryEpoch(rollout, epoch) => (rollout, Some(epoch)),
        };
        Self {
            current: encoded.current,
            former_generations: encoded.former_generations,
            job_versions: encoded.job_versions,
            binaries: encoded.binaries,
            rollout,
            first_summary_epoch,
            is_projection: false,
        }
    }
}
