//! One worker's answers to traversals.

use gyre_dataflow::codec::{decode, encode};
use gyre_dataflow::{Epoch, QueryClass, QueryError, QueryHandler};
use gyre_model::api::TraversalDirection;
use itertools::Itertools;

use super::{Degrees, ListPage, ListRead, ListSelection, Request};
use crate::graph::{Direction, Graph, SharedGraph, Vertex};
use crate::remote::{MAX_LOOKUP_COUNT, classify_lookups};
use crate::state::Lookahead;

/// The cost after which a request ends, which is about 0.4 ms. The unit is one decoded neighbor.
const MAX_REQUEST_COST: usize = 1 << 15;
/// The cost of the degrees of one account.
const DEGREE_COST: usize = 4;
/// The cost of finding the start of a page, or of undoing one epoch's change of a list.
const SEEK_COST: usize = 24;

/// The number of neighbors that each step of an intersection reads from each list.
const INTERSECTION_PAGE_LENGTH: usize = 128;

/// Answers the requests of traversals from one worker's graph store.
pub(crate) struct TraversalHandler(pub SharedGraph);

impl QueryHandler for TraversalHandler {
    fn classify_request(&self, _: Epoch, request: &[u8]) -> QueryClass {
        // A key takes at least one byte.
        let is_short = classify_lookups(request.len()) == QueryClass::Point;
        match is_short.then(|| decode(request)) {
            Some(Ok(Request::FindVertices(_) | Request::GetIds(_))) => QueryClass::Point,
            _ => QueryClass::Traversal,
        }
    }

    fn answer(&mut self, epoch: Option<Epoch>, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        let epoch = epoch.ok_or(QueryError::Invalid("the query needs an epoch".to_owned()))?;
        let graph = &*self.0.borrow();
        let mut reader = ListReader {
            graph,
            epoch,
            cost: 0,
        };
        Ok(match decode(request)? {
            Request::FindVertices(accounts) => {
                let accounts = &accounts[..accounts.len().min(MAX_LOOKUP_COUNT)];
                let mut vertices = Vec::new();
                for index in graph.find_indexes(accounts) {
                    // The index of an account without edges may be reassigned during the traversal.
                    let index = index.filter(|&index| reader.read_degrees(index).get_sum() > 0);
                    vertices.push(index.map(|index| graph.vertex(index)));
                    if reader.is_exhausted() {
                        break;
                    }
                }
                encode(&vertices)
            }
            Request::GetIds(vertices) => {
                let vertices = vertices.into_iter().take(MAX_REQUEST_COST / DEGREE_COST);
                let ids = vertices.map(|vertex| graph.account_id(graph.space().index(vertex)));
                encode(&Vec::from_iter(ids))
            }
            Request::ReadLists {
                read,
                selections,
                start,
            } => encode(&reader.read_lists(read, &selections, start)),
        })
    }
}

/// Reads the graph of `epoch` until one request has had its `cost`.
struct ListReader<'a> {
    graph: &'a Graph,
    epoch: Epoch,
    cost: usize,
}

impl ListReader<'_> {
    fn is_exhausted(&self) -> bool {
        self.cost >= MAX_REQUEST_COST
    }

    fn charge_changes(&mut self, direction: Direction, index: u32) {
        self.cost += SEEK_COST * self.graph.count_changes_after(direction, index, self.epoch);
    }

    fn read_degrees(&mut self, index: u32) -> Degrees {
        self.cost += DEGREE_COST;
        let [out_degree, in_degree] = Direction::BOTH.map(|direction| {
            self.charge_changes(direction, index);
            self.graph.degree(direction, index, self.epoch)
        });
        Degrees {
            in_degree,
            out_degree,
        }
    }

    fn read_page(
        &mut self,
        direction: Direction,
        index: u32,
        start: Vertex,
        limit: usize,
    ) -> Vec<Vertex> {
        let neighbors = (self.graph).list_neighbors(direction, index, self.epoch, start, limit);
        self.charge_changes(direction, index);
        self.cost += SEEK_COST + neighbors.len();
        neighbors
    }

    fn read_lists(
        &mut self,
        read: ListRead,
        selections: &[ListSelection],
        mut start: Vertex,
    ) -> ListPage {
        let (graph, mut page) = (self.graph, ListPage::default());
        let mut lookahead = Lookahead::new(selections);
        for &(vertex, max_degree) in selections {
            lookahead.advance(|&(later, _)| {
                for direction in Direction::BOTH {
                    graph.prefetch_degree(direction, graph.space().index(later));
                }
            });
            let index = graph.space().index(vertex);
            let degrees = self.read_degrees(index);
            let length;
            (length, page.next_start) = match read {
                ListRead::MutualCount => self.count_mutual_follows(index, start),
                ListRead::Neighbors(direction) => match degrees.get_bounds(direction).0 {
                    min_degree if min_degree == 0 || min_degree > max_degree => (0, None),
                    _ => self.append_neighbors(direction, index, start, &mut page.neighbors),
                },
            };
            page.rows.push((degrees, length as u32));
            if page.next_start.is_some() || self.is_exhausted() {
                break;
            }
            start = Vertex(0);
        }
        page
    }

    /// Appends some neighbors from `start` on, and returns their number and the start of the rest.
    fn append_neighbors(
        &mut self,
        direction: TraversalDirection,
        index: u32,
        start: Vertex,
        neighbors: &mut Vec<Vertex>,
    ) -> (usize, Option<Vertex>) {
        let limit = (MAX_REQUEST_COST.saturating_sub(self.cost) / 2).max(1);
        let mut read_page = |direction| self.read_page(direction, index, start, limit + 1);
        let (targets, sources) = match direction {
            TraversalDirection::Forward => (read_page(Direction::Out), Vec::new()),
            TraversalDirection::Reverse => (Vec::new(), read_page(Direction::In)),
            TraversalDirection::Both => (read_page(Direction::Out), read_page(Direction::In)),
        };
        let (mut union, previous_length) =
            (targets.into_iter().merge(sources).dedup(), neighbors.len());
        neighbors.extend(union.by_ref().take(limit));
        (neighbors.len() - previous_length, union.next())
    }

    /// Counts some mutual follows from `start` on, and returns the start of the rest. It skips the parts
    /// of one list that lie between two elements of the other.
    fn count_mutual_follows(&mut self, index: u32, mut start: Vertex) -> (usize, Option<Vertex>) {
        let mut count = 0;
        loop {
            let pages = Direction::BOTH
                .map(|direction| self.read_page(direction, index, start, INTERSECTION_PAGE_LENGTH));
            let [targets, sources] = &pages;
            let pairs = targets
                .iter()
                .merge_join_by(sources, |left, right| left.cmp(right));
            count += pairs.filter(|pair| pair.is_both()).count();
            let [first_page, other_page] = match targets.last() <= sources.last() {
                true => [targets, sources],
                false => [sources, targets],
            };
            let end = first_page.get(INTERSECTION_PAGE_LENGTH - 1);
            let next_start = end.map(|&end| {
                let later_neighbor = other_page.iter().find(|&&neighbor| neighbor > end);
                later_neighbor.copied().unwrap_or(Vertex(end.0 + 1))
            });
            match next_start {
                Some(next_start) if !self.is_exhausted() => start = next_start,
                _ => return (count, next_start),
            }
        }
    }
}
