//! Shortest paths, by a breadth-first search from both ends.
//!
//! Each step extends the search whose frontier has fewer edges, so an end with millions of neighbors
//! is usually reached instead of read.

use gyre_dataflow::{QueryError, QueryTransport};
use gyre_model::api::{PathReply, PathRequest, TraversalDirection};
use gyre_model::{AccountId, text_format};
use hashbrown::{HashMap, HashSet};

use super::client::{Lists, STEPS_PER_POLL};
use super::{ListRead, Traversal, TraversalError};
use crate::graph::Vertex;

/// The memory of an account in [`Search::visited`] and in a frontier.
const BYTES_PER_ACCOUNT: usize = 16;

/// The memory of an edge of a shortest path, with the ids of its accounts.
const BYTES_PER_PATH_EDGE: usize = 96;

/// The search from one end.
struct Search {
    origin: Vertex,
    direction: TraversalDirection,
    visited: HashSet<Vertex>,
    /// The accounts at the distance `layers.len()`.
    frontier: Vec<Vertex>,
    /// A lower bound of the edges of `frontier`, once that has only accounts which a path may pass.
    frontier_edge_count: Option<usize>,
    /// The lists of the earlier frontiers.
    layers: Vec<Lists>,
}

impl Search {
    fn new(origin: Vertex, direction: TraversalDirection) -> Self {
        Self {
            origin,
            direction,
            visited: HashSet::from([origin]),
            frontier: vec![origin],
            frontier_edge_count: None,
            layers: Vec::new(),
        }
    }

    /// Returns the number of degrees or of edges that the next step reads.
    fn estimate_step_cost(&self) -> usize {
        self.frontier_edge_count.unwrap_or(self.frontier.len())
    }

    /// Reads the degrees of the frontier, and drops the accounts at which a path cannot continue.
    async fn filter_frontier(
        &mut self,
        traversal: &Traversal<'_, impl QueryTransport>,
        max_degree: u64,
    ) -> Result<(), TraversalError> {
        let degrees = read_degrees(traversal, self.frontier.drain(..)).await?;
        let mut edge_count = 0;
        for (vertex, degrees, _) in degrees.iterate_rows() {
            let (min_degree, _) = degrees.get_bounds(self.direction);
            if min_degree > 0 && (degrees.get_sum() <= max_degree || vertex == self.origin) {
                self.frontier.push(vertex);
                edge_count += min_degree as usize;
            }
        }
        self.frontier_edge_count = Some(edge_count);
        Ok(())
    }

    /// Reads the lists of the frontier, and returns the neighbors at which a path meets `other`.
    async fn extend_frontier(
        &mut self,
        traversal: &Traversal<'_, impl QueryTransport>,
        other: &Self,
        max_degree: u64,
    ) -> Result<HashSet<Vertex>, TraversalError> {
        traversal.check_edge_limit(self.frontier_edge_count.take().unwrap_or(0))?;
        let selections = self
            .frontier
            .drain(..)
            .map(|vertex| (vertex, u32::MAX))
            .collect();
        let lists = (traversal.read_lists(ListRead::Neighbors(self.direction), selections)).await?;
        let mut candidates = HashSet::new();
        visit_neighbors(traversal, &lists, |_, neighbors| {
            let is_visited = |neighbor: &&Vertex| other.visited.contains(*neighbor);
            candidates.extend(neighbors.iter().filter(is_visited));
            Ok(())
        })
        .await?;
        self.layers.push(lists);
        let degrees = read_degrees(traversal, candidates.into_iter()).await?;
        let rows = (degrees.iterate_rows()).filter(|&(vertex, degrees, _)| {
            degrees.get_sum() <= max_degree || vertex == other.origin
        });
        Ok(rows.map(|(vertex, ..)| vertex).collect())
    }

    /// Makes the unvisited neighbors of the last layer the frontier.
    async fn collect_frontier(
        &mut self,
        traversal: &Traversal<'_, impl QueryTransport>,
    ) -> Result<(), QueryError> {
        let mut reserved_count = 0;
        let lists = self.layers.last().expect("the search has been extended");
        visit_neighbors(traversal, lists, |_, neighbors| {
            (self.frontier).extend(
                neighbors
                    .iter()
                    .filter(|&&neighbor| self.visited.insert(neighbor)),
            );
            if self.frontier.len() > reserved_count {
                reserved_count += STEPS_PER_POLL;
                traversal.reserve_bytes(STEPS_PER_POLL * BYTES_PER_ACCOUNT)?;
            }
            Ok(())
        })
        .await
    }

    /// Returns the edges of all shortest paths to `ends`, by layer from the last to the first. An edge
    /// leads away from the origin.
    async fn list_path_edges(
        &self,
        traversal: &Traversal<'_, impl QueryTransport>,
        mut ends: HashSet<Vertex>,
    ) -> Result<Vec<Vec<[Vertex; 2]>>, QueryError> {
        let mut layers = Vec::new();
        for lists in self.layers.iter().rev() {
            let mut edges = Vec::new();
            visit_neighbors(traversal, lists, |vertex, neighbors| {
                let (previous_count, is_end) =
                    (edges.len(), |neighbor: &&Vertex| ends.contains(*neighbor));
                edges.extend(
                    neighbors
                        .iter()
                        .filter(is_end)
                        .map(|&neighbor| [vertex, neighbor]),
                );
                match edges.len() - previous_count {
                    0 => Ok(()),
                    edge_count => traversal.reserve_bytes(edge_count * BYTES_PER_PATH_EDGE),
                }
            })
            .await?;
            ends = edges.iter().map(|edge| edge[0]).collect();
            layers.push(edges);
        }
        Ok(layers)
    }
}

async fn read_degrees(
    traversal: &Traversal<'_, impl QueryTransport>,
    vertices: impl Iterator<Item = Vertex>,
) -> Result<Lists, TraversalError> {
    let selections = vertices.map(|vertex| (vertex, 0)).collect();
    (traversal.read_lists(ListRead::Neighbors(TraversalDirection::Both), selections)).await
}

/// Passes each account of `lists` to `visit`, with at most [`STEPS_PER_POLL`] of its neighbors at a time.
async fn visit_neighbors(
    traversal: &Traversal<'_, impl QueryTransport>,
    lists: &Lists,
    mut visit: impl FnMut(Vertex, &[Vertex]) -> Result<(), QueryError>,
) -> Result<(), QueryError> {
    for (vertex, _, neighbors) in lists.iterate_lists() {
        for neighbors in neighbors.chunks(STEPS_PER_POLL) {
            visit(vertex, neighbors)?;
            traversal.yield_periodically(neighbors.len()).await;
        }
    }
    Ok(())
}

pub(crate) async fn find_path(
    traversal: &Traversal<'_, impl QueryTransport>,
    request: &PathRequest,
) -> Result<PathReply, TraversalError> {
    request.validate().map_err(QueryError::Invalid)?;
    let path = match request.from == request.to {
        true => Some(vec![request.from]),
        false => search_path(traversal, request).await?,
    };
    let path = path.map(|ids| ids.into_iter().map(text_format::AccountId).collect());
    Ok(PathReply { path })
}

async fn search_path(
    traversal: &Traversal<'_, impl QueryTransport>,
    request: &PathRequest,
) -> Result<Option<Vec<AccountId>>, TraversalError> {
    let [Some(from), Some(to)] = traversal.find_vertices(&[request.from, request.to]).await?[..]
    else {
        return Ok(None);
    };
    let opposite_direction = match request.direction {
        TraversalDirection::Forward => TraversalDirection::Reverse,
        TraversalDirection::Reverse => TraversalDirection::Forward,
        TraversalDirection::Both => TraversalDirection::Both,
    };
    let mut from_search = Search::new(from, request.direction);
    let mut to_search = Search::new(to, opposite_direction);
    let mut remaining_hops = request.max_hops;
    while remaining_hops > 0 {
        let (search, other) =
            match from_search.estimate_step_cost() <= to_search.estimate_step_cost() {
                true => (&mut from_search, &to_search),
                false => (&mut to_search, &from_search),
            };
        if search.frontier.is_empty() {
            break;
        }
        if search.frontier_edge_count.is_none() {
            search
                .filter_frontier(traversal, request.max_degree)
                .await?;
            continue;
        }
        let meetings = (search.extend_frontier(traversal, other, request.max_degree)).await?;
        if !meetings.is_empty() {
            let mut hops = from_search
                .list_path_edges(traversal, meetings.clone())
                .await?;
            hops.reverse();
            for mut edges in to_search.list_path_edges(traversal, meetings).await? {
                edges.iter_mut().for_each(|edge| edge.reverse());
                hops.push(edges);
            }
            return Ok(Some(
                select_smallest_path(traversal, (request.from, from), &hops).await?,
            ));
        }
        remaining_hops -= 1;
        if remaining_hops > 0 {
            search.collect_frontier(traversal).await?;
        }
    }
    Ok(None)
}

/// Returns the path from `origin` with the smallest ids. `hops` has the edges of all shortest paths.
async fn select_smallest_path(
    traversal: &Traversal<'_, impl QueryTransport>,
    origin: (AccountId, Vertex),
    hops: &[Vec<[Vertex; 2]>],
) -> Result<Vec<AccountId>, QueryError> {
    let vertices = Vec::from_iter(HashSet::<_>::from_iter(
        hops.iter().flatten().map(|edge| edge[1]),
    ));
    let ids = traversal.get_ids(&vertices).await?;
    let ids = HashMap::<_, _>::from_iter(vertices.into_iter().zip(ids));
    let (mut path, mut last_vertex) = (vec![origin.0], origin.1);
    for edges in hops {
        let successors = edges.iter().filter(|edge| edge[0] == last_vertex);
        let id;
        (id, last_vertex) = (successors.map(|edge| (ids[&edge[1]], edge[1])).min())
            .expect("every edge lies on a shortest path");
        path.push(id);
    }
    Ok(path)
}
