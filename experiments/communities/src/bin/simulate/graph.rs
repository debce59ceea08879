//! An undirected graph with dense vertex numbers.

use gyre_model::Event;
use hashbrown::HashMap;

#[derive(Default)]
pub struct Graph {
    vertices: HashMap<u64, u32>,
    pub ids: Vec<u64>,
    /// A mutual follow appears twice in each list.
    pub neighbors: Vec<Vec<u32>>,
}

impl Graph {
    /// Applies a follow of an absent edge or an unfollow of a present one, and returns its vertices.
    pub fn apply_event(&mut self, event: &Event) -> [u32; 2] {
        let (&Event::Follow { source, target } | &Event::Unfollow { source, target }) = event
        else {
            panic!("{event:?} is not an edge event");
        };
        let [source, target] = [source, target].map(|id| self.find_or_add_vertex(id));
        for (vertex, neighbor) in [(source, target), (target, source)] {
            let list = &mut self.neighbors[vertex as usize];
            if matches!(event, Event::Follow { .. }) {
                list.push(neighbor);
            } else if let Some(position) = list.iter().position(|&other| other == neighbor) {
                list.swap_remove(position);
            }
        }
        [source, target]
    }

    fn find_or_add_vertex(&mut self, id: u64) -> u32 {
        *self.vertices.entry(id).or_insert_with(|| {
            self.ids.push(id);
            self.neighbors.push(Vec::new());
            self.ids.len() as u32 - 1
        })
    }

    /// Iterates over the edges, each with its smaller vertex first.
    pub fn iter_edges(&self) -> impl Iterator<Item = (u32, u32)> {
        (0..).zip(&self.neighbors).flat_map(|(vertex, neighbors)| {
            neighbors
                .iter()
                .filter(move |&&other| vertex < other)
                .map(move |&other| (vertex, other))
        })
    }
}

/// Returns the sorted, distinct edges between different values of `label`.
pub fn build_quotient(
    edges: impl Iterator<Item = (u32, u32)>,
    label: impl Fn(u32) -> u32,
) -> Vec<(u32, u32)> {
    use rayon::slice::ParallelSliceMut;

    let mut quotient: Vec<(u32, u32)> = edges
        .map(|(first, second)| (label(first), label(second)))
        .filter(|(first, second)| first != second)
        .map(|(first, second)| (first.min(second), first.max(second)))
        .collect();
    quotient.par_sort_unstable();
    quotient.dedup();
    quotient.shrink_to_fit();
    quotient
}

/// Returns the number of elements that are in exactly one of two sorted, duplicate-free lists.
pub fn count_differences<T: Ord>(old: &[T], new: &[T]) -> usize {
    let mut remaining = new.iter().peekable();
    let common_count = (old.iter())
        .filter(|&element| {
            while remaining.next_if(|&other| other < element).is_some() {}
            remaining.next_if_eq(&element).is_some()
        })
        .count();
    old.len() + new.len() - 2 * common_count
}
