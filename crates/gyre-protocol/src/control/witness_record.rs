//! The nodes that store where the metadata group is placed.

use std::collections::BTreeMap;

use gyre_log::Witnesses;
use serde::{Deserialize, Serialize};

use super::{ClusterView, NodeInfo, NodeState, REPLICA_COUNT};
use crate::{NodeId, Zone};

/// With three of these in each of three zones, both a write and a read succeed without one zone.
const MAX_WITNESS_COUNT: usize = 9;

/// Draining nodes stay witnesses up to this count, the smallest whose write quorum can lose a node.
const MIN_WITNESS_COUNT: usize = Witnesses::OVERLAP + 1;

/// The witnesses of the metadata group, and the progress of the last change of them or of its replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WitnessRecord {
    /// The version of the view that has made the last change.
    pub view_version: u64,
    /// The nodes that a starting replica asks.
    pub witnesses: Witnesses,
    /// Set until write quorums of these and of `witnesses` have stored the change. Meanwhile the group
    /// keeps its voters and its witnesses.
    pub former_witnesses: Option<Witnesses>,
}

impl ClusterView {
    /// Returns `witness_record`, or the one that the members imply if the view has none.
    pub fn get_witness_record(&self) -> WitnessRecord {
        (self.witness_record.clone()).unwrap_or_else(|| WitnessRecord {
            view_version: 0,
            witnesses: self.choose_witnesses(),
            former_witnesses: None,
        })
    }

    /// Returns the witnesses that the view should have: the metadata replicas, and live nodes that are
    /// spread over the zones. Current witnesses are preferred.
    pub fn choose_witnesses(&self) -> Witnesses {
        let members = || (self.nodes.iter()).filter(|(_, info)| info.state != NodeState::Removed);
        let is_replica = |node| self.metadata_replicas.contains(node);
        let is_draining = |info: &NodeInfo| info.state == NodeState::Draining;
        let is_witness = |node: &NodeId| {
            (self.witness_record.as_ref())
                .is_some_and(|record| record.witnesses.nodes.contains(&node.0))
        };
        let candidates =
            || members().filter(|&(node, info)| is_replica(node) || info.state.is_live());
        let max_zone_size = match count_by_zone(candidates()).len() >= REPLICA_COUNT {
            true => MAX_WITNESS_COUNT / REPLICA_COUNT,
            false => MAX_WITNESS_COUNT,
        };

        let mut chosen = BTreeMap::from_iter(candidates().filter(|(node, _)| is_replica(node)));
        while chosen.len() < MAX_WITNESS_COUNT {
            let zone_sizes = count_by_zone(chosen.clone());
            let get_zone_size = |info: &NodeInfo| {
                (info.zone.as_ref()).map_or(0, |zone| zone_sizes.get(zone).copied().unwrap_or(0))
            };
            let best_candidate = candidates()
                .filter(|(node, info)| {
                    !chosen.contains_key(node) && get_zone_size(info) < max_zone_size
                })
                .filter(|(_, info)| !is_draining(info) || chosen.len() < MIN_WITNESS_COUNT)
                .min_by_key(|(node, info)| {
                    (is_draining(info), get_zone_size(info), !is_witness(node))
                });
            let Some((node, info)) = best_candidate else {
                break;
            };
            chosen.insert(node, info);
        }

        // Reads and writes can do without equally many nodes, unless writes must do without a zone.
        let balanced_size = (chosen.len() + Witnesses::OVERLAP) / 2;
        let min_size = count_survivors(members()).clamp(1, Witnesses::OVERLAP);
        let size = balanced_size
            .min(count_survivors(chosen.clone()))
            .max(min_size);
        Witnesses {
            write_quorum_size: size.min(chosen.len()),
            nodes: chosen.keys().map(|node| node.0).collect(),
        }
    }
}

fn count_by_zone<'a>(
    nodes: impl IntoIterator<Item = (&'a NodeId, &'a NodeInfo)>,
) -> BTreeMap<&'a Zone, usize> {
    let mut zone_sizes = BTreeMap::new();
    for zone in nodes.into_iter().filter_map(|(_, info)| info.zone.as_ref()) {
        *zone_sizes.entry(zone).or_default() += 1;
    }
    zone_sizes
}

/// Returns how many of `nodes` are left without one of them, or without the largest of three or more zones.
fn count_survivors<'a>(
    nodes: impl IntoIterator<Item = (&'a NodeId, &'a NodeInfo)> + Clone,
) -> usize {
    let zone_sizes = count_by_zone(nodes.clone());
    let largest_size = zone_sizes
        .values()
        .max()
        .filter(|_| zone_sizes.len() >= REPLICA_COUNT);
    (nodes.into_iter().count()).saturating_sub(largest_size.copied().unwrap_or(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a view with one node in the zone of each letter of `zones`, or without one for a dot.
    fn build_view(zones: &str) -> ClusterView {
        let create_info = |letter: char| {
            let zone = (letter != '.').then(|| letter.to_string().parse().unwrap());
            NodeInfo::new("", "", false, zone)
        };
        let nodes = BTreeMap::from_iter((0..).map(NodeId).zip(zones.chars().map(create_info)));
        ClusterView {
            metadata_replicas: nodes.keys().copied().take(REPLICA_COUNT).collect(),
            nodes,
            ..ClusterView::default()
        }
    }

    fn get_sizes(view: &ClusterView) -> (usize, usize) {
        let witnesses = view.choose_witnesses();
        (witnesses.nodes.len(), witnesses.write_quorum_size)
    }

    #[test]
    fn witness_count_is_bounded_and_no_write_quorum_needs_one_of_three_zones() {
        for (zones, expected_sizes) in [
            (".", (1, 1)),
            ("..", (2, 1)),
            ("...", (3, 2)),
            ("....", (4, 3)),
            (".....", (5, 4)),
            ("ababab", (6, 4)),
            (&".".repeat(1000), (9, 6)),
            ("abc", (3, 2)),
            ("abca", (4, 2)),
            ("abcab", (5, 3)),
            ("abcabc", (6, 4)),
            ("abcaaaaaab", (6, 3)),
            (&"abc".repeat(333), (9, 6)),
        ] {
            assert_eq!(
                get_sizes(&build_view(zones)),
                expected_sizes,
                "zones {zones}"
            );
        }
    }

    #[test]
    fn down_and_draining_nodes_are_dropped_without_shrinking_the_overlap() {
        for (zones, state, nodes, expected_sizes) in [
            (".....", NodeState::Down, &[3, 4][..], (3, 3)),
            (".....", NodeState::Down, &[2, 3, 4], (3, 3)),
            (".....", NodeState::Draining, &[3, 4], (4, 3)),
            (".....", NodeState::Removed, &[3, 4], (3, 2)),
            ("abaabbcccab", NodeState::Down, &[6, 7, 8], (8, 5)),
        ] {
            let mut view = build_view(zones);
            for &node in nodes {
                view.nodes.get_mut(&NodeId(node)).unwrap().state = state;
            }
            assert_eq!(
                get_sizes(&view),
                expected_sizes,
                "{zones} {state:?} {nodes:?}"
            );
        }
    }

    /// Calls `check_view` with every view that extends `view` by up to `node_count` nodes of `kinds`.
    fn visit_views(
        view: &mut ClusterView,
        kinds: &[NodeInfo],
        node_count: usize,
        check_view: fn(&mut ClusterView),
    ) {
        check_view(view);
        let node = NodeId(view.nodes.len() as u32);
        for (index, info) in kinds.iter().enumerate().filter(|_| node_count > 0) {
            view.nodes.insert(node, info.clone());
            visit_views(view, &kinds[index..], node_count - 1, check_view);
            view.nodes.remove(&node);
        }
    }

    fn check_witnesses(view: &mut ClusterView) {
        view.witness_record = None;
        view.witness_record = Some(view.get_witness_record());
        let witnesses = view.get_witness_record().witnesses;
        let (nodes, members) = (&view.nodes, || {
            (view.nodes.iter()).filter(|(_, info)| info.state != NodeState::Removed)
        });
        assert_eq!(view.choose_witnesses(), witnesses, "{nodes:?}");
        assert!(witnesses.nodes.len() <= MAX_WITNESS_COUNT, "{nodes:?}");
        for (node, info) in nodes {
            let is_witness = witnesses.nodes.contains(&node.0);
            match view.metadata_replicas.contains(node) {
                true => assert_eq!(is_witness, info.state != NodeState::Removed, "{nodes:?}"),
                false => assert!(!is_witness || info.state.is_live(), "{nodes:?}"),
            }
        }

        // A failure domain is one node, or a zone if there are three.
        let has_zones = count_by_zone(members()).len() >= REPLICA_COUNT;
        let survives = |node: &NodeId, failed_node: &NodeId| {
            node != failed_node && !(has_zones && nodes[node].zone == nodes[failed_node].zone)
        };
        let count_remaining = |failed| members().filter(|it| survives(it.0, failed)).count();
        let min_remaining_count = members().map(|it| count_remaining(it.0)).min().unwrap_or(0);
        let min_size = (Witnesses::OVERLAP.min(min_remaining_count)).min(witnesses.nodes.len());
        assert!(
            (min_size..=witnesses.nodes.len()).contains(&witnesses.write_quorum_size),
            "{nodes:?}"
        );
        if members().all(|(_, info)| info.state == NodeState::Up) && min_remaining_count > 0 {
            for (failed_node, _) in members() {
                let has_stored = |node| survives(&NodeId(node), failed_node);
                assert!(witnesses.is_write_quorum(has_stored), "{nodes:?}");
            }
        }
    }

    /// The model of `gyre-log` shows that a write quorum of three survives two bad disks.
    #[test]
    fn witnesses_of_any_small_cluster_are_stable_safe_and_survive_a_failure() {
        use NodeState::{Down, Draining, Removed, Up};
        for (replica_zones, zones) in [("...", "."), ("abc", "abc"), ("aab", "abc")] {
            // The second pass exceeds `MAX_WITNESS_COUNT`.
            for (states, node_count) in [(&[Up, Down, Draining, Removed][..], 3), (&[Up], 9)] {
                let infos = build_view(zones).nodes.into_values();
                let kinds = Vec::from_iter(infos.flat_map(|info| {
                    (states.iter()).map(move |&state| NodeInfo {
                        state,
                        ..info.clone()
                    })
                }));
                let mut view = build_view(replica_zones);
                for combination in 0..states.len().pow(REPLICA_COUNT as u32) {
                    for (index, info) in (0..).zip(view.nodes.values_mut()) {
                        info.state = states[combination / states.len().pow(index) % states.len()];
                    }
                    visit_views(&mut view, &kinds, node_count, check_witnesses);
                }
            }
        }
    }

    #[test]
    fn returning_node_does_not_replace_a_witness() {
        let mut view = build_view(&"abc".repeat(5));
        view.nodes.get_mut(&NodeId(3)).unwrap().state = NodeState::Down;
        view.witness_record = Some(view.get_witness_record());
        view.nodes.get_mut(&NodeId(3)).unwrap().state = NodeState::Up;
        assert_eq!(view.choose_witnesses(), view.get_witness_record().witnesses);
    }
}
