//! The quorums with which the group that stores the placements records and finds its own.
//!
//! A starting replica needs its group's current placement (see [`super::rejoin`]), and this group cannot
//! ask itself. So its voters follow a new placement only once a write quorum of *witnesses* has stored
//! that, and a replica that starts without a leader first asks a read quorum. The two share three nodes,
//! of which one still knows the placement after two disks have been rolled back.
//!
//! The witnesses are replaced in the same way. A reader that learns of newer ones asks those instead.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The nodes that store where a group is placed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Witnesses {
    /// The witnesses, with or without a replica of the group.
    pub nodes: BTreeSet<NodeId>,
    /// How many of `nodes` must store a change before it takes effect.
    pub write_quorum_size: usize,
}

/// What a starting replica knows of one witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WitnessAnswer {
    /// It has not answered since the replica's process started.
    Missing,
    /// It has answered, and knows no later placement than the replica does now.
    Current,
    /// It has answered that its disk is empty.
    Blank,
    /// It has been removed from the cluster, and will never answer.
    Removed,
}

impl Witnesses {
    /// The number of nodes that a read quorum shares with each write quorum of at least this size.
    pub const OVERLAP: usize = 3;

    /// Returns whether the witnesses for which `has_stored` holds are a write quorum.
    pub fn is_write_quorum(&self, has_stored: impl Fn(NodeId) -> bool) -> bool {
        self.nodes.iter().filter(|&&node| has_stored(node)).count() >= self.write_quorum_size
    }

    /// Returns whether the answers show that no later placement has taken effect.
    ///
    /// All blank answers together count as one, so the result holds with two old disks, or with one
    /// old disk and any number of empty ones. Once no answer is missing, there is no more to learn.
    pub fn is_read_quorum(&self, get_answer: impl Fn(NodeId) -> WitnessAnswer) -> bool {
        let count_answers = |expected| {
            let nodes = self.nodes.iter();
            nodes.filter(|&&node| get_answer(node) == expected).count()
        };
        let answer_count =
            count_answers(WitnessAnswer::Current) + count_answers(WitnessAnswer::Blank).min(1);
        answer_count + self.write_quorum_size >= self.nodes.len() + Self::OVERLAP
            || count_answers(WitnessAnswer::Missing) == 0
    }
}
