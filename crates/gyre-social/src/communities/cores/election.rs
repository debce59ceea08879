//! The choice of a core's root: the account with the most edges, with hysteresis.
//!
//! Replacing a root rebuilds its core, so accounts are compared by degree class (the logarithm to
//! base 4) and then by seniority in that class. The root changes only when another account reaches
//! a higher class or the root loses half of its class's least degree.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use gyre_dataflow::{DecodeError, Epoch, StateMap, TableDelta};
use serde::{Deserialize, Serialize};

use crate::communities::parameters::reaches_with_hysteresis;
use crate::graph::Vertex;

/// An account that may become a root. The greatest candidate wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Candidate {
    degree_class: u32,
    entry_epoch: Reverse<Epoch>,
    /// The degree at `entry_epoch`.
    entry_degree: u32,
    pub vertex: Vertex,
}

/// The candidates among one worker's accounts.
#[derive(Default)]
pub(super) struct Candidates {
    by_vertex: StateMap<Vertex, Candidate>,
    ordered: BTreeSet<Candidate>,
}

impl Candidates {
    pub fn get_best(&self) -> Option<Candidate> {
        self.ordered.last().copied()
    }

    /// Records that `vertex` has `degree` at `epoch`. It is a candidate while its degree class is
    /// at least `min_degree_class`, which must be positive and constant for the vertex.
    pub fn update(&mut self, vertex: Vertex, degree: u32, min_degree_class: u32, epoch: Epoch) {
        let degree_class = degree.checked_ilog2().unwrap_or(0) / 2;
        if let Some(old) = self.by_vertex.get(&vertex).copied() {
            let least_degree = 1 << (2 * old.degree_class);
            if degree_class <= old.degree_class
                && reaches_with_hysteresis(degree.into(), least_degree, true)
            {
                return;
            }
            self.ordered.remove(&old);
            self.by_vertex.remove(&vertex);
        }
        if degree_class >= min_degree_class {
            let entry_epoch = Reverse(epoch);
            let candidate = Candidate {
                degree_class,
                entry_epoch,
                entry_degree: degree,
                vertex,
            };
            self.ordered.insert(candidate);
            self.by_vertex.insert(vertex, candidate);
        }
    }

    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        self.by_vertex.checkpoint(table);
    }

    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.by_vertex.restore(key, value)
    }

    pub fn finish_restore(&mut self) {
        self.ordered = self
            .by_vertex
            .iter()
            .map(|(_, candidate)| *candidate)
            .collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn best_candidate_changes_only_across_degree_classes() {
        let mut candidates = Candidates::default();
        let mut epoch = 0;
        let mut update = |vertex, degree| {
            epoch += 1;
            candidates.update(Vertex(vertex), degree, 2, epoch);
            candidates.get_best().map(|candidate| candidate.vertex.0)
        };
        assert_eq!(update(1, 15), None);
        assert_eq!(update(1, 64), Some(1));
        assert_eq!(update(2, 255), Some(1));
        assert_eq!(update(1, 32), Some(1));
        assert_eq!(update(1, 31), Some(2));
        assert_eq!(update(1, 256), Some(1));
        assert_eq!(update(1, 0), Some(2));
    }
}
