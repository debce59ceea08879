//! The three algorithms in which each vertex takes the least value that its neighbors offer.

use gyre_model::mix;

use crate::graph::{Graph, build_quotient, count_differences};
use crate::{Algorithm, Cost};

/// The successive values of one vertex, each with its iteration.
type History = Vec<(u32, u64)>;

/// Stops the runs that would take as many iterations as a long chain has accounts.
const MAX_ITERATION_COUNT: u32 = 200;

/// Iterates `value = min(value, offer(value of a neighbor))` from `initial` values. Returns each
/// vertex's history and the number of iterations.
fn propagate(
    graph: &Graph,
    initial: impl Fn(u32) -> Option<u64>,
    offer: impl Fn(u64) -> u64,
    max_iteration_count: u32,
) -> (Vec<History>, usize) {
    let vertices = 0..graph.ids.len() as u32;
    let mut values: Vec<u64> = vertices
        .clone()
        .map(|it| initial(it).unwrap_or(u64::MAX))
        .collect();
    let mut changed: Vec<u32> = vertices.filter(|&it| initial(it).is_some()).collect();
    let mut histories = vec![History::new(); values.len()];
    let mut iteration = 0;
    while !changed.is_empty() && iteration < max_iteration_count {
        let offers: Vec<(u32, u64)> = changed
            .drain(..)
            .map(|it| (it, values[it as usize]))
            .collect();
        let previous_values = values.clone();
        for (vertex, value) in offers {
            histories[vertex as usize].push((iteration, value));
            for &neighbor in &graph.neighbors[vertex as usize] {
                values[neighbor as usize] = values[neighbor as usize].min(offer(value));
            }
        }
        changed.extend(
            (0..values.len())
                .filter(|&it| values[it] != previous_values[it])
                .map(|it| it as u32),
        );
        iteration += 1;
    }
    (histories, iteration as usize)
}

/// Counts one message per edge of a vertex for each change to its history, and one per entry of
/// the histories of a changed edge's vertices.
fn count_messages(
    graph: &Graph,
    old: &[History],
    new: &[History],
    changed_edges: &[[u32; 2]],
) -> usize {
    let count_vertex = |(vertex, history): (usize, &History)| {
        count_differences(old.get(vertex).map_or(&[][..], Vec::as_slice), history)
            * graph.neighbors[vertex].len()
    };
    let edge_messages = changed_edges
        .iter()
        .flatten()
        .map(|&vertex| new[vertex as usize].len());
    new.iter()
        .enumerate()
        .map(count_vertex)
        .chain(edge_messages)
        .sum()
}

fn get_max_degree(graph: &Graph) -> usize {
    graph.neighbors.iter().map(Vec::len).max().unwrap_or(0)
}

/// Differential propagation of the smallest id. Each vertex stores the distinct labels that its
/// neighbors offer at each iteration.
#[derive(Default)]
pub struct LabelPropagation {
    histories: Vec<History>,
}

impl Algorithm for LabelPropagation {
    fn recompute(&mut self, graph: &Graph, changed_edges: &[[u32; 2]]) -> Cost {
        use rayon::prelude::*;

        let (histories, round_count) = propagate(
            graph,
            |it| Some(graph.ids[it as usize]),
            |label| label,
            MAX_ITERATION_COUNT,
        );
        let count_records = |neighbors: &Vec<u32>| {
            let mut offers: History = neighbors
                .iter()
                .flat_map(|&it| &histories[it as usize])
                .copied()
                .collect();
            offers.sort_unstable();
            offers.dedup();
            offers.len()
        };
        let record_counts: Vec<usize> = graph.neighbors.par_iter().map(count_records).collect();
        let message_count = count_messages(graph, &self.histories, &histories, changed_edges);
        self.histories = histories;
        let max_vertex_records = record_counts.iter().copied().max().unwrap_or(0);
        Cost {
            message_count,
            round_count,
            record_count: record_counts.iter().sum(),
            max_vertex_records,
        }
    }
}

/// Each vertex holds its community's root, chosen by degree class and hash, and its distance from
/// it. Only changes of the final values are counted, which is a lower bound.
#[derive(Default)]
pub struct SpanningForest {
    classes: Vec<u64>,
    final_values: Vec<History>,
}

impl Algorithm for SpanningForest {
    fn recompute(&mut self, graph: &Graph, changed_edges: &[[u32; 2]]) -> Cost {
        let new_vertices = &graph.neighbors[self.classes.len()..];
        self.classes.extend(
            new_vertices
                .iter()
                .map(|list| u64::from(list.len().max(1).ilog(4))),
        );
        // The low 16 bits of a value are the distance.
        let get_priority = |it: u32| {
            Some((31 - self.classes[it as usize]) << 56 | mix(graph.ids[it as usize]) >> 24 << 16)
        };
        let (mut histories, round_count) =
            propagate(graph, get_priority, |value| value + 1, MAX_ITERATION_COUNT);
        histories
            .iter_mut()
            .for_each(|history| drop(history.drain(..history.len() - 1)));
        let message_count = count_messages(graph, &self.final_values, &histories, changed_edges);
        self.final_values = histories;
        Cost {
            message_count,
            round_count,
            record_count: graph.ids.len(),
            max_vertex_records: 1,
        }
    }
}

/// Clusters grow for eight stages from one account in 4,096. The quotient graph goes to a dynamic
/// connectivity algorithm, whose own cost is not counted.
#[derive(Default)]
pub struct HashedRoots {
    histories: Vec<History>,
    quotient: Vec<(u32, u32)>,
}

impl Algorithm for HashedRoots {
    fn recompute(&mut self, graph: &Graph, changed_edges: &[[u32; 2]]) -> Cost {
        // A value is the distance in the high 32 bits and the root in the low ones.
        let get_root = |it: u32| {
            mix(graph.ids[it as usize])
                .is_multiple_of(4096)
                .then_some(it.into())
        };
        let (histories, round_count) = propagate(graph, get_root, |value| value + (1 << 32), 8);
        let get_cluster = |it: u32| {
            histories[it as usize]
                .last()
                .map_or(it, |&(_, value)| value as u32)
        };
        let quotient = build_quotient(graph.iter_edges(), get_cluster);
        let mut message_count = count_messages(graph, &self.histories, &histories, changed_edges);
        message_count += changed_edges.len() + count_differences(&self.quotient, &quotient);
        // A vertex needs each neighbor's cluster to find a replacement and to move its edges.
        let record_count = graph.neighbors.iter().map(Vec::len).sum::<usize>() + quotient.len();
        println!("  (the quotient has {} edges)", quotient.len());
        (self.histories, self.quotient) = (histories, quotient);
        Cost {
            message_count,
            round_count: round_count + 3,
            record_count,
            max_vertex_records: get_max_degree(graph),
        }
    }
}
