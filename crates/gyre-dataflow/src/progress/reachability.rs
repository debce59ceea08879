//! The could-result-in relation between pointstamps.
//!
//! Paths are kept in two classes. A *local* path crosses no exchange, so only this worker's
//! pointstamps can send along it. A *remote* path crosses at least one, so any worker's can.

use super::{Location, PathSummary, Pointstamp};
use crate::{Iteration, MAX_LOOP_DEPTH};

/// An edge of the dataflow graph.
pub(crate) struct Edge {
    pub(crate) source: Location,
    pub(crate) target: Location,
    pub(crate) summary: PathSummary,
    pub(crate) is_remote: bool,
}

/// A vertex in an outermost loop that sends nothing from the iteration `last_counter` on.
pub(crate) struct LoopLimit {
    pub(crate) location: Location,
    pub(crate) last_counter: u32,
}

/// The minimal summaries of the paths between two vertices.
#[derive(Clone, Default)]
struct Paths {
    local: Vec<PathSummary>,
    remote: Vec<PathSummary>,
}

/// The minimal path summaries between all pairs of vertices.
///
/// The paths from one source form a *row*. Row `location` has all paths from that vertex.
pub(crate) struct Reachability {
    vertex_count: usize,
    /// The distinct lists of summaries. They are few, so they stay in the cache.
    summary_lists: Vec<Vec<PathSummary>>,
    /// An index into `summary_lists` by row, then target, then local before remote. A vertex
    /// reaches itself locally by the empty path.
    list_indexes: Vec<u32>,
    /// By row: whether it has any remote path.
    has_remote_path: Vec<bool>,
    /// By source: the counter from which every limit of its loop drops its records, and the row
    /// without the paths through them. It saves the round that would find the loop empty.
    final_rows: Vec<(u64, u32)>,
}

impl Reachability {
    /// Summarizes the graph whose vertex at index `location` lies inside `depths[location]` loops.
    ///
    /// Returns a vertex on a cycle that advances no loop counter as the error.
    pub(crate) fn new(
        depths: &[u8],
        edges: &[Edge],
        limits: &[LoopLimit],
    ) -> Result<Self, Location> {
        let mut outgoing_edges = vec![Vec::new(); depths.len()];
        for edge in edges {
            outgoing_edges[edge.source].push(edge);
        }
        let summarize_from = |source: Location, closed_locations: &[Location]| {
            let identity = PathSummary::between(depths[source], depths[source]);
            let mut paths = vec![Paths::default(); depths.len()];
            paths[source].local.push(identity);
            let mut worklist = vec![(source, identity, false)];
            while let Some((location, summary, was_remote)) = worklist.pop() {
                if closed_locations.contains(&location) {
                    continue;
                }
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
        let mut result = Self {
            vertex_count: depths.len(),
            summary_lists: Vec::new(),
            list_indexes: Vec::new(),
            has_remote_path: Vec::new(),
            final_rows: (0..depths.len() as u32).map(|row| (0, row)).collect(),
        };
        for source in 0..depths.len() {
            result.push_row(summarize_from(source, &[])?);
        }
        for (source, &depth) in depths.iter().enumerate().filter(|it| *it.1 > 0) {
            let find_final_counter = |limit: &LoopLimit| {
                let distance = result.find_loop_distance(source, depth, limit.location)?;
                Some((
                    limit.location,
                    u64::from(limit.last_counter).saturating_sub(distance),
                ))
            };
            let (locations, counters): (Vec<_>, Vec<_>) =
                limits.iter().filter_map(find_final_counter).unzip();
            if let Some(counter) = counters.into_iter().max() {
                result.final_rows[source] = (counter, result.has_remote_path.len() as u32);
                result.push_row(summarize_from(source, &locations)?);
            }
        }
        Ok(result)
    }

    fn push_row(&mut self, row: Vec<Paths>) {
        (self.has_remote_path).push(row.iter().any(|paths| !paths.remote.is_empty()));
        for list in row.into_iter().flat_map(|it| [it.local, it.remote]) {
            let index = self.summary_lists.iter().position(|other| *other == list);
            (self.list_indexes).push(index.unwrap_or(self.summary_lists.len()) as u32);
            self.summary_lists.extend(index.is_none().then_some(list));
        }
    }

    /// Returns the least increase of the outermost counter from `location`, which lies inside `depth`
    /// loops, to `target`. Returns `None` unless there are paths and all stay in that loop.
    fn find_loop_distance(&self, location: Location, depth: u8, target: Location) -> Option<u64> {
        let summaries = [false, true].map(|it| self.get_summaries(location, target, it));
        let get_distance = |summary: &PathSummary| {
            (summary.stays_in_loop()).then(|| summary.apply(&Iteration::zero(depth)).counters[0])
        };
        summaries.into_iter().flatten().map(get_distance).min()?
    }

    #[inline]
    fn select_row(&self, source: &Pointstamp) -> usize {
        match self.final_rows[source.location] {
            (counter, row) if source.iteration.counters[0] >= counter => row as usize,
            _ => source.location,
        }
    }

    /// Returns the summaries of the remote paths if `is_remote`, and of the local ones otherwise.
    #[inline]
    fn get_summaries(&self, row: usize, target: Location, is_remote: bool) -> &[PathSummary] {
        let index = 2 * (row * self.vertex_count + target) + usize::from(is_remote);
        &self.summary_lists[self.list_indexes[index] as usize]
    }

    #[inline]
    fn has_path(&self, source: &Pointstamp, target: &Pointstamp, is_remote: bool) -> bool {
        let summaries = self.get_summaries(self.select_row(source), target.location, is_remote);
        (summaries.iter()).any(|summary| {
            summary
                .apply(&source.iteration)
                .less_equal(&target.iteration)
        })
    }

    /// Returns whether `source` could result in `target` on the same worker without an exchange.
    #[inline]
    pub(crate) fn reaches_locally(&self, source: &Pointstamp, target: &Pointstamp) -> bool {
        self.has_path(source, target, false)
    }

    /// Returns whether `source` on any worker could result in `target` through an exchange.
    #[inline]
    pub(crate) fn reaches_remotely(&self, source: &Pointstamp, target: &Pointstamp) -> bool {
        self.has_path(source, target, true)
    }

    /// Returns the lexicographically least counters at which `source` could reach `target`, along
    /// a remote path if `is_remote` and a local one otherwise.
    pub(crate) fn find_earliest_arrival(
        &self,
        source: &Pointstamp,
        target: Location,
        is_remote: bool,
    ) -> Option<[u64; MAX_LOOP_DEPTH]> {
        (self
            .get_summaries(self.select_row(source), target, is_remote)
            .iter())
        .map(|summary| summary.apply(&source.iteration).counters)
        .min()
    }

    /// Returns whether any path leads from `source` to `target`.
    pub(crate) fn reaches_location(&self, source: Location, target: Location) -> bool {
        [false, true]
            .iter()
            .any(|&is_remote| !self.get_summaries(source, target, is_remote).is_empty())
    }

    /// Returns whether any exchange lies downstream of `source`.
    pub(crate) fn reaches_exchange(&self, source: &Pointstamp) -> bool {
        self.has_remote_path[self.select_row(source)]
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

/// Adds `element` to `antichain` unless an element precedes it, and returns whether it was added.
#[inline]
pub fn insert_minimal<T>(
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
