//! Passes groups from the nodes of one level to their children, on the way down.
//!
//! No level stores a group. A node gets its old and its new group in each epoch in which they differ
//! or its children change.

use gyre_dataflow::Epoch;
use itertools::Itertools;

use super::level::Level;
use super::records::{ChildChange, ClusterUpdate, LabelChange};
use crate::communities::labels::{ClusterId, Group};
use crate::graph::Vertex;

/// The records that leave one worker's level on the way down.
#[derive(Default)]
pub(super) struct ExpansionOutput {
    /// The groups of children, by [`ChildChange::is_gathered`].
    pub labels: [Vec<LabelChange>; 2],
    pub clusters: Vec<ClusterUpdate>,
}

impl Level {
    /// Passes on the `labels` of `epoch`, which must be in order of vertex, from the last one until
    /// the output has about `max_record_count` labels. Leaves the others in `labels`.
    pub fn expand_labels(
        &self,
        epoch: Epoch,
        labels: &mut Vec<LabelChange>,
        max_record_count: usize,
    ) -> ExpansionOutput {
        let mut output = ExpansionOutput::default();
        (self.children).prefetch_children(labels.iter().rev().map(|label| label.vertex).dedup());
        while let Some(vertex) = labels.last().map(|label| label.vertex)
            && output.labels[0].len() < max_record_count
        {
            let mut versions = [None; 2];
            while let Some(label) = labels.pop_if(|label| label.vertex == vertex) {
                versions[usize::from(label.is_added)] = Some(label);
            }
            self.expand_node(epoch, vertex, versions, &mut output);
        }
        output
    }

    fn expand_node(
        &self,
        epoch: Epoch,
        vertex: Vertex,
        labels: [Option<LabelChange>; 2],
        output: &mut ExpansionOutput,
    ) {
        let cluster = ClusterId::for_node(self.level, vertex);
        let select_group = |label: LabelChange| match label.is_large {
            true => Group::Large(cluster),
            false => label.get_group(),
        };
        let groups = labels.map(|label| label.map(select_group));
        let has_small_children = self.label_children(epoch, vertex, false, groups, output);

        let root_groups = labels.map(|label| {
            label
                .filter(|label| label.is_large)
                .map(LabelChange::get_group)
        });
        if root_groups == [None; 2] {
            return;
        }
        self.label_children(epoch, vertex, true, root_groups, output);
        let versions = [0, 1].map(|time| root_groups[time].filter(|_| has_small_children[time]));
        for (root_group, is_added) in versions.into_iter().zip([false, true]) {
            if let Some(root_group) = root_group.filter(|_| versions[0] != versions[1]) {
                output.clusters.push(ClusterUpdate {
                    cluster,
                    root_group,
                    is_added,
                });
            }
        }
    }

    /// Passes the old and the new one of `groups` to the large or to the small children of `parent`.
    /// Returns whether `parent` had such a child before and after `epoch`.
    fn label_children(
        &self,
        epoch: Epoch,
        parent: Vertex,
        is_large: bool,
        groups: [Option<Group>; 2],
        output: &mut ExpansionOutput,
    ) -> [bool; 2] {
        let mut push_label = |vertex, is_gathered: bool, is_added: bool| {
            // The result store knows the old group of an account.
            if is_added || self.level > 1 {
                let group = groups[usize::from(is_added)].expect("a node with a child has a group");
                let label = LabelChange::new(vertex, group, is_large, is_added);
                output.labels[usize::from(is_gathered)].push(label);
            }
        };
        let (mut has_children, mut added_vertices) = ([false; 2], Vec::new());
        let is_selected = |change: &&ChildChange| self.children.is_large(change.node) == is_large;
        if let Some(delta) = self.deltas.get(&epoch) {
            for change in delta.get_child_changes(parent).iter().filter(is_selected) {
                push_label(change.vertex, change.is_gathered, change.is_added);
                has_children[usize::from(change.is_added)] = true;
                added_vertices.extend(change.is_added.then_some(change.vertex));
            }
        }

        let later_deltas = self.deltas.range(epoch + 1..).map(|(_, delta)| delta);
        let undone_count = (later_deltas.clone()).position(|delta| delta.is_initial);
        let ignored_count = undone_count.map_or(0, |count| later_deltas.clone().count() - count);
        let later_changes = (later_deltas.rev().skip(ignored_count))
            .flat_map(|delta| delta.get_child_changes(parent).iter().rev());
        let children = &self.children;
        // The changes and the children are both in order of smallest account.
        let mut added_vertices = added_vertices.into_iter().peekable();
        let unchanged_children = children
            .iterate_earlier_children(parent, is_large, later_changes, ignored_count > 0)
            .filter(|child| added_vertices.next_if_eq(&child.get_vertex()).is_none());
        for child in unchanged_children {
            // An initial epoch lists no changes, and its nodes have no old group.
            has_children = [groups[0].is_some(), true];
            if groups[0] == groups[1] {
                break;
            }
            if has_children[0] {
                push_label(child.get_vertex(), child.is_gathered(), false);
            }
            push_label(child.get_vertex(), child.is_gathered(), true);
        }
        has_children
    }
}
