//! The frozen types whose stored form has another structure than their tagged one.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::release_0_3::{Deployment, Epoch, JobVersion, NodeId, Rollout};

#[derive(Serialize, Deserialize)]
#[serde(from = "StoredDeployments")]
pub struct Deployments {
    current: Option<Deployment>,
    former_generations: BTreeSet<u64>,
    job_versions: Vec<JobVersion>,
    binaries: Vec<BTreeSet<String>>,
    rollout: Option<Rollout>,
    first_summary_epoch: Option<Epoch>,
    memory_baseline: Option<BTreeMap<NodeId, u64>>,
}

#[derive(Deserialize)]
struct StoredDeployments {
    current: Option<Deployment>,
    former_generations: BTreeSet<u64>,
    job_versions: Vec<JobVersion>,
    binaries: Vec<BTreeSet<String>>,
    optional_fields: OptionalFields,
}

/// The first two variants equal the `Option<Rollout>` of release 0.2.0.
#[derive(Deserialize)]
enum OptionalFields {
    None,
    Rollout(Rollout),
    RolloutAndSummaryEpoch(Option<Rollout>, Epoch),
    WithMemoryBaseline(Option<Rollout>, Option<Epoch>, BTreeMap<NodeId, u64>),
}

impl From<StoredDeployments> for Deployments {
    fn from(stored: StoredDeployments) -> Self {
        let (rollout, first_summary_epoch, memory_baseline) = match stored.optional_fields {
            OptionalFields::None => (None, None, None),
            OptionalFields::Rollout(rollout) => (Some(rollout), None, None),
            OptionalFields::RolloutAndSummaryEpoch(rollout, epoch) => (rollout, Some(epoch), None),
            OptionalFields::WithMemoryBaseline(rollout, epoch, baseline) => {
                (rollout, epoch, Some(baseline))
            }
        };
        Self {
            current: stored.current,
            former_generations: stored.former_generations,
            job_versions: stored.job_versions,
            binaries: stored.binaries,
            rollout,
            first_summary_epoch,
            memory_baseline,
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(from = "StoredSettings")]
pub struct ClusterSettings {
    version: u64,
    values: BTreeMap<String, String>,
    is_final: bool,
    agreed_values: BTreeMap<String, String>,
    pending_options: Vec<(String, String)>,
    overridden_options: Vec<(String, String)>,
}

#[derive(Deserialize)]
struct StoredSettings {
    version: u64,
    values: BTreeMap<String, String>,
    is_final: bool,
    /// Also maps `option.{key}={value}` to `pending` or `overridden`.
    agreed_values: BTreeMap<String, String>,
}

impl From<StoredSettings> for ClusterSettings {
    fn from(mut stored: StoredSettings) -> Self {
        let parse_option = |record_key: &str| {
            let (key, value) = record_key.strip_prefix("option.")?.split_once('=')?;
            Some((key.to_owned(), value.to_owned()))
        };
        let [pending_options, overridden_options] =
            ["pending", "overridden"].map(|expected_state| {
                (stored.agreed_values.iter())
                    .filter(|&(_, state)| state == expected_state)
                    .filter_map(|(record_key, _)| parse_option(record_key))
                    .collect()
            });
        (stored.agreed_values).retain(|key, _| parse_option(key).is_none());
        Self {
            version: stored.version,
            values: stored.values,
            is_final: stored.is_final,
            agreed_values: stored.agreed_values,
            pending_options,
            overridden_options,
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(from = "String")]
pub enum RefusalReason {
    JobLimit(String),
    RetainedBatches(NodeId),
    FailoverReserve(NodeId),
}

impl From<String> for RefusalReason {
    fn from(message: String) -> Self {
        let parse_node_after = |prefix| {
            message
                .strip_prefix(prefix)?
                .split(' ')
                .next()?
                .parse()
                .ok()
        };
        let disk_prefix = "the batches that a recovery needs would not fit on the disk of node ";
        let reserve_prefix = "the cluster is near its memory limit for a failover: with more data, \
                              the workers of node ";
        (parse_node_after(disk_prefix).map(Self::RetainedBatches))
            .or(parse_node_after(reserve_prefix).map(Self::FailoverReserve))
            .unwrap_or(Self::JobLimit(message))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(from = "String")]
pub struct AbortReason {
    /// The name of a variant.
    cause: String,
    message: String,
}

/// The start of each message, and its cause.
const ABORT_CAUSES: [(&str, &str); 9] = [
    ("it was canceled", "Canceled"),
    ("it has ", "Stalled"),
    ("fewer nodes than its copy_count", "Stalled"),
    ("it cannot keep up", "TooSlow"),
    ("one of its checkpoints is lost", "CheckpointLost"),
    ("node ", "InsufficientMemory"),
    ("input would be refused", "FailoverReserve"),
    ("3 nodes have failed", "CrashLoop"),
    ("its worker ", "JobFailed"),
];

impl From<String> for AbortReason {
    fn from(message: String) -> Self {
        let entry = (ABORT_CAUSES.iter()).find(|(prefix, _)| message.starts_with(prefix));
        let cause = entry.map_or("Unknown", |&(_, cause)| cause).to_owned();
        Self { cause, message }
    }
}

#[cfg(test)]
mod tests {
    use gyre_protocol::{control, tagged};
    use serde::de::DeserializeOwned;

    use super::super::transcode;
    use super::*;

    fn convert<Frozen: Serialize + DeserializeOwned, Live: DeserializeOwned>(
        stored: &impl Serialize,
    ) -> Live {
        let bytes = postcard::to_vec(stored).unwrap();
        tagged::decode(&transcode::<Frozen>(&bytes).unwrap()).unwrap()
    }

    #[test]
    fn refusal_messages_become_typed_reasons() {
        let node = gyre_protocol::NodeId(17);
        for (message, expected_reason) in [
            (
                "the batches that a recovery needs would not fit on the disk of node 17 or in its memory limit",
                control::RefusalReason::RetainedBatches(node),
            ),
            (
                "the cluster is near its memory limit for a failover: with more data, the workers of node 17 would not fit",
                control::RefusalReason::FailoverReserve(node),
            ),
            (
                "node 17",
                control::RefusalReason::JobLimit("node 17".to_owned()),
            ),
        ] {
            assert_eq!(expected_reason, convert::<RefusalReason, _>(&message));
        }
    }

    #[test]
    fn abort_messages_get_a_cause_and_keep_their_text() {
        for (message, expected_cause) in ABORT_CAUSES.into_iter().chain([("other", "Unknown")]) {
            let reason: control::AbortReason = convert::<AbortReason, _>(&message);
            assert_eq!(format!("{:?}", reason.cause), expected_cause);
            assert_eq!(reason.to_string(), message);
        }
    }

    #[test]
    fn option_records_move_out_of_the_agreed_values() {
        let values = BTreeMap::from([("a", "1")]);
        let mut agreed_values = values.clone();
        agreed_values.extend([("option.a=2", "overridden"), ("option.b=x=y", "pending")]);
        let settings: control::ClusterSettings =
            convert::<ClusterSettings, _>(&(7u64, values, true, agreed_values));
        assert_eq!(settings.agreed_values, settings.values);
        assert_eq!(
            settings.overridden_options,
            [("a".into(), "2".into())].into()
        );
        assert_eq!(
            settings.pending_options,
            [("b".into(), "x=y".into())].into()
        );
    }

    #[test]
    fn optional_fields_of_deployments_become_fields() {
        let (empty_fields, variant, rollout) = ([0u8; 4], 3u8, None::<()>);
        let baseline = BTreeMap::from([(2u32, 900u64)]);
        let deployments: control::Deployments =
            convert::<Deployments, _>(&(empty_fields, variant, rollout, Some(40u64), baseline));
        assert_eq!(deployments.first_summary_epoch, Some(40));
        assert_eq!(
            deployments.memory_baseline,
            Some([(gyre_protocol::NodeId(2), 900)].into())
        );
    }
}
