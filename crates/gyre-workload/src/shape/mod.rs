//! The kinds of graphs, and what a stream needs from each.

mod clustered;
mod hot_lists;
mod sparse;

use std::collections::HashSet;
use std::fmt;
use std::str::FromStr;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

pub(crate) use self::clustered::ClusteredGraph;
pub(crate) use self::hot_lists::HotListGraph;
pub(crate) use self::sparse::SparseGraph;
use crate::graph::{Edge, Graph};
use crate::random::Random;

/// The kind of a workload's graph and of its changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// A power-law follower graph.
    #[default]
    Standard,
    /// An identity graph whose links expire.
    Sparse,
    /// Clusters of consecutive ids.
    Clustered,
    /// The standard graph, in which the same lists change in every epoch.
    HotLists,
}

impl Shape {
    /// The name and a one-line description of each shape.
    pub const DESCRIPTIONS: &[(&str, &str)] = &[
        (
            "standard",
            "20 edges per account, power-law degrees and one giant community",
        ),
        (
            "sparse",
            "1.3 edges per account, hashed ids, no giant community, and links that expire",
        ),
        (
            "clustered",
            "20 edges per account, nine in ten of them within a cluster of 128 consecutive ids",
        ),
        (
            "hot-lists",
            "The standard graph, in which the most popular accounts' lists change in every epoch",
        ),
    ];

    /// Returns whether this is [`Self::Standard`].
    pub fn is_standard(&self) -> bool {
        *self == Self::Standard
    }
}

impl FromStr for Shape {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// An unbounded sequence of distinct edges with random access. The initial graph contains a prefix
/// of it. Follows extend that prefix, and unfollows remove its oldest edges.
pub(crate) trait EdgeSequence: Send + Sync {
    /// Returns the number of sequence edges in the initial graph.
    fn prefix_length(&self) -> u64;

    /// Returns the edge at `position` of the sequence.
    fn get_sequence_edge(&self, position: u64) -> Edge;

    /// Returns the edge `index` of the initial graph.
    fn get_initial_edge(&self, index: u64) -> Edge {
        self.get_sequence_edge(index)
    }

    /// Returns `seed_count` distinct rank seeds, or fewer in a small graph. By default they are the
    /// sources of the newest initial edges, which are removed last.
    fn list_seeds(&self, seed_count: u64) -> Vec<u64> {
        let mut seeds = HashSet::new();
        (0..self.prefix_length())
            .rev()
            .map(|position| self.get_sequence_edge(position).0)
            .filter(|&source| seeds.insert(source))
            .take(seed_count as usize)
            .collect()
    }

    /// Draws the author of a message posted when the sequence has `sequence_length` edges.
    fn sample_author(&self, sequence_length: u64, random: Random) -> u64 {
        let age = random.get_below(0, self.prefix_length());
        let (source, target) = self.get_sequence_edge(sequence_length - 1 - age);
        [source, target][random.get_below(1, 2) as usize]
    }

    /// Returns the graph whose islands the stream joins by bridges, if it has bridges.
    fn get_bridged_graph(&self) -> Option<&Graph> {
        None
    }
}
