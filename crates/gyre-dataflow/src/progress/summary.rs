//! Path summaries: how loop counters change along a path of the dataflow graph.

use crate::{Iteration, MAX_LOOP_DEPTH};

/// Keeps the outermost `retained_depth` counters, zeroes the others, and adds `increments`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PathSummary {
    retained_depth: u8,
    /// Has the depth of the path's end.
    increments: Iteration,
}

impl PathSummary {
    /// Returns the summary of a path from `source_depth` to `target_depth` without feedback: the
    /// identity, an ingress or an egress.
    pub(crate) fn between(source_depth: u8, target_depth: u8) -> Self {
        Self {
            retained_depth: source_depth.min(target_depth),
            increments: Iteration::zero(target_depth),
        }
    }

    /// Returns the summary of a path that adds `step` to the counter of the loop at `depth`.
    pub(crate) fn advance(depth: u8, step: u64) -> Self {
        Self {
            retained_depth: depth,
            increments: Iteration::zero(depth).with_counter(step),
        }
    }

    /// Returns the iteration at the end of the path for `iteration` at its start.
    ///
    /// A counter saturates at `u64::MAX`, which no record or notification may have.
    #[inline]
    pub(crate) fn apply(&self, iteration: &Iteration) -> Iteration {
        let mut result = self.increments;
        for index in 0..usize::from(self.retained_depth).min(MAX_LOOP_DEPTH) {
            result.counters[index] =
                result.counters[index].saturating_add(iteration.counters[index]);
        }
        result
    }

    /// Returns the summary of this path followed by `next`.
    pub(crate) fn followed_by(&self, next: &Self) -> Self {
        Self {
            retained_depth: self.retained_depth.min(next.retained_depth),
            increments: next.apply(&self.increments),
        }
    }

    /// Returns whether this summary maps every iteration to at most what `other` maps it to.
    pub(crate) fn less_equal(&self, other: &Self) -> bool {
        self.retained_depth <= other.retained_depth && self.increments.less_equal(&other.increments)
    }

    /// Returns whether the path never leaves its outermost loop.
    pub(crate) fn stays_in_loop(&self) -> bool {
        self.retained_depth > 0
    }

    /// Returns whether a cycle with this summary increases every iteration lexicographically.
    pub(crate) fn advances(&self) -> bool {
        self.increments.counters[..usize::from(self.retained_depth)]
            .iter()
            .any(|&step| step > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outer_feedback_resets_the_inner_counter() {
        let cycle = PathSummary::advance(2, 1)
            .followed_by(&PathSummary::between(2, 1))
            .followed_by(&PathSummary::advance(1, 1))
            .followed_by(&PathSummary::between(1, 2));
        let start = Iteration::from_counters(&[3, 9]).unwrap();
        assert_eq!(cycle.apply(&start).counters(), [4, 0]);
        assert!(cycle.advances());
    }

    #[test]
    fn reentering_a_loop_does_not_advance() {
        let cycle = PathSummary::between(1, 0)
            .followed_by(&PathSummary::between(0, 1))
            .followed_by(&PathSummary::advance(1, 1));
        assert!(!cycle.advances());
    }
}
