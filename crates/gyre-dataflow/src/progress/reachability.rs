//! The could-result-in relation between pointstamps.
//!
//! Paths are kept in two classes. A *local* path crosses no exchange, so only this worker's
//! pointstamps can send along it. A *remote* path crosses at least one, so any worker's can.

use super::{Location, PathSummary, Pointstamp};
use crate::MAX_LOOP_DEPTH;

/// An edge of the dataflow graph.
pub(crate) struct Edge {
    pub(crate) source: Location,
    pub(crate) target: Location,
    pub(crate) summary: PathSummary,
    pub(crate) is_remote: bool,
}

/// The minimal summaries of the paths between two vertices.
#[derive(Clone, Default)]
struct Paths {
    local: Vec<PathSummary>,
    remote: Vec<PathSummary>,
}

/// The minimal path summaries between all pairs of vertices.
pub(crate) struct Reachability {
    /// Indexed by source, then target. A vertex reaches itself locally by the empty path.
    paths: Vec<Vec<Paths>>,
}

impl Reachability {
    /// Summarizes the graph whose vertex at index `location` lies inside `depths[location]` loops.
    ///
    /// Returns a vertex on a cycle that advances no loop counter as the error.
    pub(crate) fn new(depths: &[u8], edges: &[Edge]) -> Result<Self, Location> {
        let mut outgoing_edges = vec![Vec::new(); depths.len()];
        for edge in edges {
            outgoing_edges[edge.source].push(edge);
        }
        let summarize_from = |source: Location| {
            let identity = PathSummary::between(depths[source], depths[source]);
            let mut paths = vec![Paths::default(); depths.len()];
            paths[source].local.push(identity);
            let mut worklist = vec![(source, identity, false)];
            while let Some((location, summary, was_remote)) = worklist.pop() {
                for edge in &outgoing_edges[location] {
                    let extended = summary.followed_by(&edge.summary);
                    if edge.target == source && !extended.advances() {
                        return Err(source);
                    }
                    let is_remote = was_remote || edge.is_remote;
                    let Paths { local, remote } = &mut paths[edge.target];
                    let antichain = if is_remote { remote } else { local };
                    if insert_minimal(antichain, extended, PathSummary::less_equal) {
                        worklist.push((edge.target, extended, is_remote));
                    }
                }
            }
            Ok(paths)
        };
        Ok(Self {
            paths: (0..depths.len())
                .map(summarize_from)
                .collect::<Result<_, _>>()?,
        })
    }

    /// Returns whether `source` could result in `target` on the same worker without an exchange.
    pub(crate) fn reaches_locally(&self, source: &Pointstamp, target: &Pointstamp) -> bool {
        has_path(
            &self.paths[source.location][target.location].local,
            source,
            target,
        )
    }

    /// Returns whether `source` on any worker could result in `target` through an exchange.
    pub(crate) fn reaches_remotely(&self, source: &Pointstamp, target: &Pointstamp) -> bool {
        has_path(
            &self.paths[source.location][target.location].remote,
            source,
            target,
        )
    }

    /// Returns the lexicographically least counters at which `source` could reach `target`, along
    /// a remote path if `is_remote` and a local one otherwise.
    pub(crate) fn find_earliest_arrival(
        &self,
        source: &Pointstamp,
        target: Location,
        is_remote: bool,
    ) -> Option<[u32; MAX_LOOP_DEPTH]> {
        let Paths { local, remote } = &self.paths[source.location][target];
        let summaries = if is_remote { remote } else { local };
        (summaries.iter())
            .map(|summary| summary.apply(&source.iteration).counters)
            .min()
    }

    /// Returns whether any exchange lies downstream of `source`.
    pub(crate) fn reaches_exchange(&self, source: &Pointstamp) -> bool {
        self.paths[source.location]
            .iter()
            .any(|paths| !paths.remote.is_empty())
    }

    /// Adds `pointstamp` to `frontier`, a sorted antichain under could-result-in.
    ///
    /// The result does not depend on the order or the repetition of insertions.
    pub(crate) fn insert_into(&self, frontier: &mut Vec<Pointstamp>, pointstamp: Pointstamp) {
        let could_result_in = |source: &Pointstamp, target: &Pointstamp| {
            self.reaches_locally(source, target) || self.reaches_remotely(source, target)
        };
        if !frontier.contains(&pointstamp) && insert_minimal(frontier, pointstamp, could_result_in)
        {
            frontier.sort_unstable();
        }
    }
}

fn has_path(summaries: &[PathSummary], source: &Pointstamp, target: &Pointstamp) -> bool {
    summaries.iter().any(|summary| {
        summary
            .apply(&source.iteration)
            .less_equal(&target.iteration)
    })
}

/// Adds `element` to `antichain` unless an element precedes it, and returns whether it was added.
fn insert_minimal<T>(
    antichain: &mut Vec<T>,
    element: T,
    precedes: impl Fn(&T, &T) -> bool,
) -> bool {
    if antichain
        .iter()
        .any(|existing| precedes(existing, &element))
    {
        return false;
    }
    antichain.retain(|existing| !precedes(&element, existing));
    antichain.push(element);
    true
}
