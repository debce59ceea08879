//! The difference between two consecutive views.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{
    ClusterSettings, ClusterView, CommittedCheckpoint, Deployments, HostFailures, InputSnapshot,
    MemoryShortage, NodeInfo, PartitionPlacement, PastCommands, Rebuild, RefusalReason,
    WitnessRecord, WorkerPlacement,
};
use crate::tagged::{IgnoredField, is_default};
use crate::{Epoch, NodeId};

/// Turns the view with `base_version` into the next one.
///
/// The most frequent change, a newer checkpoint on the same holders, takes about 100 bytes at any
/// cluster size. Every field of a [`ClusterView`] needs a counterpart here.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ViewDelta {
    pub base_version: u64,
    #[serde(skip_serializing_if = "is_default")]
    pub generation: u64,
    /// `None` if the deployments are unchanged.
    #[serde(skip_serializing_if = "is_default")]
    pub deployments: Option<Arc<Deployments>>,
    /// The rebuilds that have changed, with `None` for those that are removed.
    #[serde(skip_serializing_if = "is_default")]
    pub rebuilds: Vec<(u64, Option<Arc<Rebuild>>)>,
    /// `None` if the number of workers is unchanged.
    #[serde(skip_serializing_if = "is_default")]
    pub worker_count: Option<usize>,
    #[serde(skip_serializing_if = "is_default")]
    pub oldest_epoch: Epoch,
    #[serde(skip_serializing_if = "is_default")]
    pub pins: BTreeSet<Epoch>,
    #[serde(skip_serializing_if = "is_default")]
    pub ambiguous_times: Vec<super::AmbiguousTimes>,
    /// `None` if they are unchanged.
    #[serde(skip_serializing_if = "is_default")]
    pub past_commands: Option<Arc<PastCommands>>,
    #[serde(skip_serializing_if = "is_default")]
    pub input_snapshot: Option<InputSnapshot>,
    /// `None` if the settings are unchanged.
    #[serde(skip_serializing_if = "is_default")]
    pub settings: Option<Arc<ClusterSettings>>,
    pub next_node_id: u32,
    pub metadata_replicas: Vec<NodeId>,
    /// `None` if the record is unchanged.
    #[serde(skip_serializing_if = "is_default")]
    pub witness_record: Option<WitnessRecord>,
    #[serde(skip_serializing_if = "is_default")]
    pub removed_nodes: Vec<NodeId>,
    #[serde(skip_serializing_if = "is_default")]
    pub nodes: Vec<(NodeId, NodeInfo)>,
    #[serde(skip_serializing_if = "is_default")]
    pub workers: Vec<(usize, WorkerPlacement)>,
    #[serde(skip_serializing_if = "is_default")]
    pub partitions: Vec<(usize, PartitionPlacement)>,
    #[serde(skip_serializing_if = "is_default")]
    pub memory_shortage: Option<MemoryShortage>,
    #[serde(skip_serializing_if = "is_default")]
    pub refusal_reason: Option<RefusalReason>,
    #[serde(skip_serializing_if = "is_default")]
    pub max_pending_bytes: Option<u64>,
    #[serde(skip_serializing_if = "is_default")]
    pub host_failures: Option<HostFailures>,
    #[serde(skip_serializing_if = "is_default")]
    pub checkpoint_epoch: Option<Epoch>,
    #[serde(skip_serializing_if = "is_default")]
    pub replay_epoch: Option<Epoch>,
    /// Deltas of release 0.4.0 have this field.
    #[serde(skip_serializing)]
    pub checkpoint_schedule: IgnoredField,
    #[serde(skip_serializing_if = "is_default")]
    pub committed_holders: Vec<(usize, Vec<NodeId>)>,
}

impl ViewDelta {
    /// Returns the delta that turns `base` into `next`. The version of `next` is ignored.
    pub fn between(base: &ClusterView, next: &ClusterView) -> Self {
        let removed_nodes = base
            .nodes
            .keys()
            .filter(|node| !next.nodes.contains_key(node));
        let nodes = next
            .nodes
            .iter()
            .filter(|&(node, info)| base.nodes.get(node) != Some(info));
        let list_holders = |view: &'_ ClusterView| {
            (0..view.workers.len())
                .map(|worker| view.committed_holders(worker).to_vec())
                .collect()
        };
        let (base_holders, next_holders): (Vec<_>, Vec<_>) =
            (list_holders(base), list_holders(next));
        Self {
            base_version: base.version,
            generation: next.generation,
            deployments: (next.deployments != base.deployments).then(|| next.deployments.clone()),
            rebuilds: BTreeSet::from_iter(base.rebuilds.keys().chain(next.rebuilds.keys()))
                .into_iter()
                .filter(|number| base.rebuilds.get(number) != next.rebuilds.get(number))
                .map(|number| (*number, next.rebuilds.get(number).cloned()))
                .collect(),
            worker_count: Some(next.workers.len()).filter(|&it| it != base.workers.len()),
            oldest_epoch: next.oldest_epoch,
            pins: next.pins.clone(),
            ambiguous_times: next.ambiguous_times.clone(),
            past_commands: (next.past_commands != base.past_commands)
                .then(|| next.past_commands.clone()),
            input_snapshot: next.input_snapshot,
            settings: (next.settings.clone()).filter(|_| next.settings != base.settings),
            next_node_id: next.next_node_id,
            metadata_replicas: next.metadata_replicas.clone(),
            witness_record: (next.witness_record.clone())
                .filter(|_| next.witness_record != base.witness_record),
            removed_nodes: removed_nodes.copied().collect(),
            nodes: nodes.map(|(&node, info)| (node, info.clone())).collect(),
            workers: list_changed_elements(&base.workers, &next.workers),
            partitions: list_changed_elements(&base.partitions, &next.partitions),
            memory_shortage: next.memory_shortage,
            refusal_reason: next.refusal_reason.clone(),
            max_pending_bytes: next.max_pending_bytes,
            host_failures: next.host_failures.clone(),
            checkpoint_epoch: next.checkpoint_epoch(),
            replay_epoch: next.replay_epoch,
            checkpoint_schedule: IgnoredField,
            committed_holders: list_changed_elements(&base_holders, &next_holders),
        }
    }

    /// Returns the version of the view to which the delta applies.
    pub fn base_version(&self) -> u64 {
        self.base_version
    }

    /// Changes `view` into its successor.
    ///
    /// # Panics
    ///
    /// Panics unless `view` has [`Self::base_version`].
    pub fn apply_to(&self, view: &mut ClusterView) {
        assert_eq!(
            view.version, self.base_version,
            "view version must equal base_version"
        );
        view.version += 1;
        view.generation = self.generation;
        if let Some(deployments) = &self.deployments {
            view.deployments = Arc::clone(deployments);
        }
        for (number, rebuild) in &self.rebuilds {
            match rebuild {
                Some(rebuild) => view.rebuilds.insert(*number, Arc::clone(rebuild)),
                None => view.rebuilds.remove(number),
            };
        }
        view.oldest_epoch = self.oldest_epoch;
        view.pins.clone_from(&self.pins);
        view.ambiguous_times.clone_from(&self.ambiguous_times);
        if let Some(past_commands) = &self.past_commands {
            view.past_commands = Arc::clone(past_commands);
        }
        view.input_snapshot = self.input_snapshot;
        view.settings = self.settings.clone().or(view.settings.take());
        view.next_node_id = self.next_node_id;
        view.metadata_replicas.clone_from(&self.metadata_replicas);
        view.witness_record = self.witness_record.clone().or(view.witness_record.take());
        for node in &self.removed_nodes {
            view.nodes.remove(node);
        }
        view.nodes.extend(self.nodes.iter().cloned());
        view.workers
            .truncate(self.worker_count.unwrap_or(usize::MAX));
        replace_elements(&mut view.workers, &self.workers);
        replace_elements(&mut view.partitions, &self.partitions);
        view.memory_shortage = self.memory_shortage;
        view.refusal_reason = self.refusal_reason.clone();
        view.max_pending_bytes = self.max_pending_bytes;
        view.host_failures.clone_from(&self.host_failures);
        view.replay_epoch = self.replay_epoch;
        let previous_checkpoint = view.committed_checkpoint.take();
        view.committed_checkpoint = self.checkpoint_epoch.map(|epoch| {
            let mut holders = previous_checkpoint.map_or_else(Vec::new, |it| it.holders);
            holders.resize(view.workers.len(), Vec::new());
            replace_elements(&mut holders, &self.committed_holders);
            CommittedCheckpoint { epoch, holders }
        });
    }
}

fn list_changed_elements<T: Clone + PartialEq>(base: &[T], next: &[T]) -> Vec<(usize, T)> {
    let changed_indexes = (0..next.len()).filter(|&index| base.get(index) != next.get(index));
    changed_indexes
        .map(|index| (index, next[index].clone()))
        .collect()
}

fn replace_elements<T: Clone>(elements: &mut Vec<T>, changes: &[(usize, T)]) {
    for (index, element) in changes {
        match elements.get_mut(*index) {
            Some(previous) => previous.clone_from(element),
            None => elements.push(element.clone()),
        }
    }
}
