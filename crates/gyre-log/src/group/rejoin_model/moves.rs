//! Model-checks restarts on bad disks while a group moves: the real [`Rejoin`] and [`Witnesses`].
//!
//! The group follows a script, and each step reaches any set of nodes. The log holds only the changes of
//! membership, and elections are left to the parent module. A replica collects its answers in one step,
//! from any set of nodes: one that acts on earlier answers equals one that was admitted then and lags.

use stateright::{Checker, Model, Property};

use crate::NodeId;
use crate::group::message::ReplicaSummary;
use crate::group::rejoin::Rejoin;
use crate::group::witnesses::{WitnessAnswer, Witnesses};
use crate::storage::{EntryId, Membership};

const SAFETY: &str = "no quorum lacks a committed entry that some disk holds";
const LIVENESS: &str = "a replica beside at most one bad disk is admitted once all nodes answer";

/// Which nodes besides the members a starting replica waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rule {
    /// All nodes if a voter has no log, and otherwise none, as in release 0.3.0.
    AllNodesBesideBlankVoter,
    /// A read quorum of witnesses, and the placement that they report.
    Witnesses,
    /// The same, but with the witnesses of the replica's own disk, even if they report newer ones.
    OwnWitnesses,
    /// Like `Witnesses`, but the group moves with one witness less than a write quorum.
    ShortWrite,
}

/// The group after one step of the script.
#[derive(Clone)]
struct Stage {
    /// The last stage that has changed `placement`, `witnesses` or `removed_nodes`.
    record: u8,
    placement: Vec<NodeId>,
    witnesses: Witnesses,
    /// The last stage that has changed `voters`.
    entry: u8,
    voters: Vec<NodeId>,
    /// See [`Membership::replacement`].
    replacement: Option<[NodeId; 2]>,
    /// The nodes that have been removed from the cluster. They never run again.
    removed_nodes: Vec<NodeId>,
}

impl Stage {
    fn get_membership(&self) -> Membership {
        Membership {
            index: u64::from(self.entry) + 2,
            voters: self.voters.clone(),
            learners: Vec::new(),
            replacement: self.replacement,
        }
    }
}

/// A set of nodes, as a bit for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct NodeSet(u16);

impl NodeSet {
    fn contains(self, node: NodeId) -> bool {
        self.0 >> node & 1 == 1
    }
}

/// A node, whose numbers are indexes of stages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    record: Option<u8>,
    last_entry: Option<u8>,
    /// `None` until the replica is admitted.
    floor: Option<u8>,
    has_bad_disk: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Node>,
    stage: u8,
    /// Whether the last record has reached no write quorum, which ends the script.
    is_blocked: bool,
}

impl State {
    fn count_bad_disks(&self) -> usize {
        self.nodes.iter().filter(|node| node.has_bad_disk).count()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// Writes the next stage's record or entry to these nodes.
    Advance(NodeSet),
    /// Restarts a node on an image from this stage, or on an empty disk.
    RollBack(NodeId, Option<u8>),
    /// Starts a replica that has been deleted or has had a bad disk, with the lowest floor that any set
    /// of answers yields. A restart of another could only raise its floor.
    Admit(NodeId),
}

struct MoveModel {
    rule: Rule,
    node_count: NodeId,
    max_bad_disk_count: usize,
    stages: Vec<Stage>,
}

impl MoveModel {
    /// Starts a script with the voters 0, 1 and 2, and the first `witness_count` nodes as witnesses.
    fn new(rule: Rule, witness_count: NodeId, write_quorum_size: usize) -> Self {
        let stage = Stage {
            record: 0,
            placement: vec![0, 1, 2],
            witnesses: Witnesses {
                nodes: (0..witness_count).collect(),
                write_quorum_size,
            },
            entry: 0,
            voters: vec![0, 1, 2],
            replacement: None,
            removed_nodes: Vec::new(),
        };
        Self {
            rule,
            node_count: witness_count,
            max_bad_disk_count: 2,
            stages: vec![stage],
        }
    }

    fn add_stage(mut self, change: impl FnOnce(&mut Stage, u8)) -> Self {
        let mut stage = self.stages[self.stages.len() - 1].clone();
        change(&mut stage, self.stages.len() as u8);
        let nodes = stage.placement.iter().chain(&stage.witnesses.nodes);
        self.node_count = nodes.fold(self.node_count, |count, node| count.max(node + 1));
        self.stages.push(stage);
        self
    }

    fn move_replica(self, source: NodeId, target: NodeId) -> Self {
        self.add_stage(|stage, index| {
            stage.record = index;
            stage.placement.retain(|&node| node != source);
            stage.placement.push(target);
        })
        .add_stage(|stage, index| {
            stage.entry = index;
            stage.voters.push(target);
            stage.replacement = Some([source, target]);
        })
        .add_stage(|stage, index| {
            stage.entry = index;
            stage.voters.retain(|&node| node != source);
            stage.replacement = None;
        })
    }

    fn remove_node(self, node: NodeId) -> Self {
        self.add_stage(|stage, index| {
            stage.record = index;
            stage.removed_nodes.push(node);
        })
    }

    fn replace_witnesses(self, nodes: &[NodeId], write_quorum_size: usize) -> Self {
        self.add_stage(|stage, index| {
            stage.record = index;
            stage.witnesses = Witnesses {
                nodes: nodes.iter().copied().collect(),
                write_quorum_size,
            };
        })
    }

    fn get_stage(&self, index: u8) -> &Stage {
        &self.stages[usize::from(index)]
    }

    fn iterate_node_sets(&self) -> impl Iterator<Item = NodeSet> {
        (0..1 << self.node_count).map(NodeSet)
    }

    fn advance_script(&self, state: &mut State, receivers: NodeSet) -> Option<()> {
        let previous = self.get_stage(state.stage);
        state.stage += 1;
        let next = self.get_stage(state.stage);
        for &id in &next.removed_nodes {
            (!receivers.contains(id)).then_some(())?;
            state.nodes[id as usize] = Node::default();
        }
        let nodes = (0..).zip(&mut state.nodes);
        let nodes = nodes.filter(|(id, _)| receivers.contains(*id));
        if next.record == state.stage {
            nodes.for_each(|(_, node)| node.record = Some(next.record));
            let is_removal = next.removed_nodes != previous.removed_nodes;
            let has_stored = |node| receivers.contains(node) || next.removed_nodes.contains(&node);
            // A removal waits for no witness.
            state.is_blocked = !is_removal
                && [previous, next].iter().any(|stage| {
                    let mut witnesses = stage.witnesses.clone();
                    witnesses.write_quorum_size -= usize::from(self.rule == Rule::ShortWrite);
                    !witnesses.is_write_quorum(has_stored)
                });
            return Some(());
        }
        let mut has_leader = false;
        for (id, node) in nodes {
            let is_voter = previous.voters.contains(&id);
            node.floor
                .filter(|_| is_voter || next.voters.contains(&id))?;
            has_leader |= node.last_entry == Some(previous.entry);
            // A replica that learns of its removal is deleted.
            node.last_entry = next.voters.contains(&id).then_some(next.entry);
            node.floor = node.last_entry.and(Some(0));
        }
        let is_learner_caught_up =
            (next.voters.iter()).all(|&id| previous.voters.contains(&id) || receivers.contains(id));
        let is_committed = (previous.get_membership()).is_quorum(|id| receivers.contains(id));
        (has_leader && is_learner_caught_up && is_committed).then_some(())
    }

    fn summarize_replica(&self, node: &Node) -> Option<ReplicaSummary> {
        let entry = node.last_entry?;
        let position = EntryId {
            term: 2,
            index: u64::from(entry) + 2,
        };
        Some(ReplicaSummary {
            term: position.term,
            last_position: position,
            committed_position: position,
            membership: self.get_stage(entry).get_membership(),
            ..Default::default()
        })
    }

    /// Returns the nodes that `id` takes for the placement once the nodes in `reachable` have answered.
    fn read_placement(&self, state: &State, id: NodeId, reachable: NodeSet) -> Option<Vec<NodeId>> {
        let answers = (0..).zip(&state.nodes);
        let answers = answers.filter_map(|(other, node)| reachable.contains(other).then_some(node));
        if self.rule == Rule::AllNodesBesideBlankVoter {
            let entry = answers.filter_map(|node| node.last_entry).max()?;
            let voters = &self.get_stage(entry).voters;
            let is_blank = |&voter: &NodeId| state.nodes[voter as usize].last_entry.is_none();
            return Some(match voters.iter().any(is_blank) {
                true => (0..self.node_count).collect(),
                false => voters.clone(),
            });
        }
        let newest_record = answers.filter_map(|node| node.record).max()?;
        let read_record = match self.rule {
            Rule::OwnWitnesses => state.nodes[id as usize].record.unwrap_or(0),
            _ => newest_record,
        };
        let removed_nodes = &self.get_stage(newest_record).removed_nodes;
        let get_answer = |witness: NodeId| match state.nodes[witness as usize].record {
            _ if removed_nodes.contains(&witness) => WitnessAnswer::Removed,
            _ if !reachable.contains(witness) => WitnessAnswer::Missing,
            Some(_) => WitnessAnswer::Current,
            None => WitnessAnswer::Blank,
        };
        let witnesses = &self.get_stage(read_record).witnesses;
        (witnesses.is_read_quorum(get_answer))
            .then(|| self.get_stage(newest_record).placement.clone())
    }

    fn compute_floor(&self, state: &State, id: NodeId, reachable: NodeSet) -> Option<u8> {
        let removed_nodes = &self.get_stage(state.stage).removed_nodes;
        let reachable =
            NodeSet((removed_nodes.iter()).fold(reachable.0, |set, id| set & !(1 << id)));
        reachable.contains(id).then_some(())?;
        let placement = self.read_placement(state, id, reachable)?;
        let mut newest_record = 0;
        let mut rejoin = Rejoin::default();
        for (other, node) in (0..).zip(&state.nodes) {
            if reachable.contains(other) {
                newest_record = newest_record.max(node.record.unwrap_or(0));
            }
            if other != id && reachable.contains(other) {
                rejoin.record_answer(other, self.summarize_replica(node));
            }
        }
        let own = self.summarize_replica(&state.nodes[id as usize]);
        let lost_nodes = &self.get_stage(newest_record).removed_nodes;
        let admission =
            rejoin.evaluate(id, &own.unwrap_or_default(), lost_nodes, Some(&placement))?;
        Some((admission.floor.index - 2) as u8)
    }

    /// Returns whether a replica can be elected although another disk holds a later committed entry.
    fn has_stale_quorum(&self, state: &State) -> bool {
        let last_entries = || state.nodes.iter().filter_map(|node| node.last_entry);
        let mut stale_entries = last_entries().filter(|&entry| Some(entry) < last_entries().max());
        stale_entries.any(|entry| {
            let membership = self.get_stage(entry).get_membership();
            let is_supporter = |voter: NodeId| {
                let node = &state.nodes[voter as usize];
                node.floor.is_some() && node.floor.max(node.last_entry) <= Some(entry)
            };
            membership.is_quorum(is_supporter)
                && (membership.voters.iter()).any(|&voter| {
                    is_supporter(voter) && state.nodes[voter as usize].last_entry == Some(entry)
                })
        })
    }

    fn assert_properties(self) {
        let checker = self.checker().threads(2).spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }

    fn assert_unsafe(self) {
        let finish_condition = stateright::HasDiscoveries::AnyOf([SAFETY].into());
        let checker = self.checker().finish_when(finish_condition);
        let path = checker.spawn_bfs().join().assert_any_discovery(SAFETY);
        println!("{:?}", path.into_actions());
    }
}

impl Model for MoveModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_node = |id| Node {
            record: Some(0),
            last_entry: self.stages[0].voters.contains(&id).then_some(0),
            floor: Some(0),
            has_bad_disk: false,
        };
        vec![State {
            nodes: (0..self.node_count).map(create_node).collect(),
            stage: 0,
            is_blocked: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if !state.is_blocked && usize::from(state.stage) + 1 < self.stages.len() {
            actions.extend(self.iterate_node_sets().map(Action::Advance));
        }
        for (id, node) in (0..).zip(&state.nodes) {
            if node.has_bad_disk || node.floor.is_none() {
                actions.push(Action::Admit(id));
            }
            if !node.has_bad_disk && state.count_bad_disks() < self.max_bad_disk_count {
                let images = (0..state.stage).map(Some).chain([None]);
                actions.extend(images.map(|image| Action::RollBack(id, image)));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Advance(receivers) => self.advance_script(&mut state, receivers)?,
            Action::RollBack(id, image) => {
                let stage = image.map(|index| self.get_stage(index));
                let voter_stage = stage.filter(|stage| stage.voters.contains(&id));
                let node = &mut state.nodes[id as usize];
                *node = Node {
                    record: node.record.min(stage.map(|stage| stage.record)),
                    last_entry: voter_stage
                        .map(|stage| stage.entry.min(node.last_entry.unwrap_or(u8::MAX))),
                    floor: None,
                    has_bad_disk: true,
                };
            }
            Action::Admit(id) => {
                let node_sets = self.iterate_node_sets().filter(|set| set.contains(id));
                let floors = node_sets.filter_map(|set| self.compute_floor(&state, id, set));
                state.nodes[id as usize].floor = Some(floors.min()?);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |model: &Self, state| !model.has_stale_quorum(state)),
            Property::always(LIVENESS, |model: &Self, state: &State| {
                // A removal that no disk has stored must be repeated.
                state.count_bad_disks() > 1
                    || !model.get_stage(state.stage).removed_nodes.is_empty()
                    || (model.get_stage(state.stage).voters.iter())
                        .all(|&id| model.compute_floor(state, id, NodeSet(u16::MAX)).is_some())
            }),
        ]
    }
}

/// Returns five nodes whose group moves from the nodes 0, 1 and 2 to the nodes 1, 3 and 4.
fn build_two_moves(rule: Rule) -> MoveModel {
    (MoveModel::new(rule, 5, 4).move_replica(2, 3)).move_replica(0, 4)
}

/// Returns four nodes that drop the witness 3, add the new node 4, and move a replica there.
fn build_witness_changes(rule: Rule) -> MoveModel {
    (MoveModel::new(rule, 4, 3).replace_witnesses(&[0, 1, 2], 3))
        .replace_witnesses(&[0, 1, 2, 4], 3)
        .move_replica(2, 4)
}

#[test]
fn rule_of_release_0_3_0_is_unsafe_with_two_bad_disks() {
    let mut model = build_two_moves(Rule::AllNodesBesideBlankVoter);
    model.max_bad_disk_count = 1;
    model.assert_properties();
    build_two_moves(Rule::AllNodesBesideBlankVoter).assert_unsafe();
}

#[test]
fn witnesses_keep_moves_with_two_bad_disks() {
    build_two_moves(Rule::Witnesses).assert_properties();
}

#[test]
fn replaced_witnesses_keep_a_move_with_two_bad_disks() {
    build_witness_changes(Rule::Witnesses).assert_properties();
}

#[test]
fn witnesses_keep_a_move_without_one_of_three_zones() {
    (MoveModel::new(Rule::Witnesses, 6, 4).move_replica(2, 3)).assert_properties();
}

#[test]
fn three_witnesses_keep_a_move_with_only_one_bad_disk() {
    let build_model = || {
        (MoveModel::new(Rule::Witnesses, 1, 1).replace_witnesses(&[0, 1, 2], 2)).move_replica(2, 3)
    };
    let mut model = build_model();
    model.max_bad_disk_count = 1;
    model.assert_properties();
    build_model().assert_unsafe();
}

#[test]
fn witnesses_keep_the_move_off_a_removed_node_with_two_bad_disks() {
    (MoveModel::new(Rule::Witnesses, 5, 4).remove_node(2))
        .move_replica(2, 3)
        .assert_properties();
}

/// After a failure of the nodes 2 and 4, three witnesses are left to store a change.
#[test]
fn three_of_five_witnesses_suffice_only_if_every_restart_needs_all_five() {
    let build_move = |rule, size| MoveModel::new(rule, 5, size).move_replica(2, 3);
    build_move(Rule::ShortWrite, 4).assert_unsafe();
    // The three first replace the five, and all of them store the move: `ShortWrite` subtracts one.
    (MoveModel::new(Rule::ShortWrite, 5, 4).replace_witnesses(&[0, 1, 3], 4))
        .move_replica(2, 3)
        .assert_unsafe();

    let model = build_move(Rule::Witnesses, 3);
    let get_answer = |node| match node {
        4 => WitnessAnswer::Missing,
        _ => WitnessAnswer::Current,
    };
    assert!(!model.stages[0].witnesses.is_read_quorum(get_answer));
    model.assert_properties();
}

/// Node 3 has failed and returned, and one of the three remaining witnesses has failed since.
#[test]
fn two_of_three_witnesses_and_a_former_one_do_not_suffice() {
    (MoveModel::new(Rule::ShortWrite, 4, 4).replace_witnesses(&[0, 1, 2], 3))
        .move_replica(2, 3)
        .assert_unsafe();
}

#[test]
fn weaker_witness_rules_are_unsafe() {
    build_two_moves(Rule::ShortWrite).assert_unsafe();
    build_witness_changes(Rule::OwnWitnesses).assert_unsafe();
}
