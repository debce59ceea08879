//! The choice of a core's root: the account with the highest score, with hysteresis.
//!
//! Replacing a root rebuilds its core, so accounts are compared by score class (the logarithm to
//! base 4) and then by seniority in that class. The root changes only when another account reaches
//! a higher class or the root loses half of its class's least score. The classes have a maximum that
//! the top account of a social graph reaches at any size, so such a root cannot be overtaken.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use gyre_dataflow::{DecodeError, Epoch, StateMap, TableDelta};
use serde::{Deserialize, Serialize};

use super::output::StageEnvironment;
use super::update::AccountUpdate;
use crate::communities::parameters::{Parameters, reaches_with_hysteresis};
use crate::graph::{Direction, Vertex};

/// An account's score is its followers plus this fraction of the accounts that it follows, which it
/// can change at will.
const FOLLOWING_DIVISOR: u32 = 8;

/// No class is higher than that of the sum of all degrees divided by this.
const MAX_SCORE_DIVISOR: u64 = 2048;

/// An account that may become a root. The greatest candidate wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Candidate {
    class: u32,
    entry_epoch: Reverse<Epoch>,
    /// The score at `entry_epoch`.
    entry_score: u32,
    vertex: Vertex,
    /// A uniform random number divided by the least score of the uncapped class.
    draw: u64,
}

/// A worker's proposal for a root. The greatest wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Nomination {
    ByScore(Candidate),
    ByDraw(Reverse<(u64, Vertex)>),
}

impl Nomination {
    pub fn get_vertex(self) -> Vertex {
        match self {
            Self::ByScore(Candidate { vertex, .. }) | Self::ByDraw(Reverse((_, vertex))) => vertex,
        }
    }
}

/// The candidates among one worker's accounts.
#[derive(Default)]
pub(super) struct Candidates {
    by_vertex: StateMap<Vertex, Candidate>,
    ordered: BTreeSet<Candidate>,
    draws: BTreeSet<(u64, Vertex)>,
}

impl Candidates {
    pub fn nominate_by_score(&self) -> Option<Nomination> {
        self.ordered.last().copied().map(Nomination::ByScore)
    }

    pub fn nominate_by_draw(&self) -> Option<Nomination> {
        Some(Nomination::ByDraw(Reverse(*self.draws.first()?)))
    }

    /// Updates the candidacy of the account of `update`.
    #[inline]
    pub fn apply_update(
        &mut self,
        update: &AccountUpdate,
        total_volume: u64,
        environment: &StageEnvironment<'_>,
    ) {
        let StageEnvironment { graph, epoch, .. } = *environment;
        let vertex = graph.vertex(update.index);
        // Each lower class is sampled 16 times more sparsely, and keeps the smallest draws.
        let random = environment.partitioner.hash(vertex.0.into());
        let discount = random.leading_zeros() / 4;
        let min_class = environment
            .parameters
            .unsampled_score_class
            .saturating_sub(discount)
            .max(1);
        // A score is at most the degree, so most accounts neither were nor become candidates.
        let max_degree = update.degree.max(update.previous_degree);
        if get_class(max_degree.saturating_mul(2)) < min_class {
            return;
        }
        let follower_count = graph.degree(Direction::In, update.index, epoch);
        let score = follower_count + (update.degree - follower_count) / FOLLOWING_DIVISOR;
        let Parameters {
            unsampled_score_class,
            max_score_class,
            ..
        } = environment.parameters;
        let max_score = u32::try_from(total_volume / MAX_SCORE_DIVISOR).unwrap_or(u32::MAX);
        let max_class = get_class(max_score)
            .max(unsampled_score_class)
            .min(max_score_class);
        self.set_score(
            vertex,
            random,
            if update.is_eligible { score } else { 0 },
            min_class..=max_class,
            epoch,
        );
    }

    /// Records that `vertex` has `score` at `epoch`. It becomes a candidate when its class reaches
    /// the start of `classes`, which must be positive. A higher class counts as their end.
    fn set_score(
        &mut self,
        vertex: Vertex,
        random: u64,
        score: u32,
        classes: RangeInclusive<u32>,
        epoch: Epoch,
    ) {
        let class = get_class(score).min(*classes.end());
        if let Some(old) = self.by_vertex.get(&vertex).copied() {
            if class <= old.class
                && reaches_with_hysteresis(score.into(), 1 << (2 * old.class), true)
            {
                return;
            }
            self.ordered.remove(&old);
            self.draws.remove(&(old.draw, vertex));
            self.by_vertex.remove(&vertex);
        }
        if classes.contains(&class) {
            let candidate = Candidate {
                class,
                entry_epoch: Reverse(epoch),
                entry_score: score,
                vertex,
                draw: random >> (2 * get_class(score)),
            };
            self.ordered.insert(candidate);
            self.draws.insert((candidate.draw, vertex));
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
        self.draws = self.ordered.iter().map(|it| (it.draw, it.vertex)).collect();
    }
}

fn get_class(score: u32) -> u32 {
    score.checked_ilog2().unwrap_or(0) / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn best_candidate_changes_only_across_classes() {
        let mut candidates = Candidates::default();
        let mut epoch = 0;
        let mut update = |vertex, score| {
            epoch += 1;
            candidates.set_score(Vertex(vertex), 0, score, 2..=4, epoch);
            candidates.nominate_by_score().map(|it| it.get_vertex().0)
        };
        assert_eq!(update(1, 15), None);
        assert_eq!(update(1, 64), Some(1));
        assert_eq!(update(2, 255), Some(1));
        assert_eq!(update(1, 32), Some(1));
        assert_eq!(update(1, 31), Some(2));
        assert_eq!(update(1, 256), Some(1));
        assert_eq!(update(2, 1 << 20), Some(1));
        assert_eq!(update(1, 0), Some(2));
    }
}
