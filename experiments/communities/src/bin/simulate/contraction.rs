//! Contraction of the whole graph, with priorities by degree class.

use gyre_model::mix;

use crate::graph::{Graph, build_quotient, count_differences};
use crate::{Algorithm, Cost};

/// One worker finishes a level with at most this many edges.
const MAX_FINAL_EDGE_COUNT: usize = 4000;

#[derive(Default)]
struct Level {
    edges: Vec<(u32, u32)>,
    parents: Vec<u32>,
    /// One more than each vertex's degree class when it first had an edge, which models perfect
    /// hysteresis; 0 before then.
    classes: Vec<u8>,
}

/// A changed edge costs 2 messages. A new parent costs 3 per edge: the announcement, a retraction
/// and an insertion. The messages that carry names and sizes are not counted.
#[derive(Default)]
pub struct Contraction {
    levels: Vec<Level>,
}

impl Algorithm for Contraction {
    fn recompute(&mut self, graph: &Graph, _changed_edges: &[[u32; 2]]) -> Cost {
        let vertex_count = graph.ids.len();
        let mut edges = build_quotient(graph.iter_edges(), |vertex| vertex);
        let mut cost = Cost::default();
        for depth in 0.. {
            if depth == self.levels.len() {
                self.levels.push(Level::default());
            }
            let level = &mut self.levels[depth];
            let mut degrees = vec![0_usize; vertex_count];
            edges
                .iter()
                .flat_map(|&edge| <[u32; 2]>::from(edge))
                .for_each(|it| degrees[it as usize] += 1);
            level.classes.resize(vertex_count, 0);
            for (class, &degree) in level.classes.iter_mut().zip(&degrees) {
                if *class == 0 && degree > 0 {
                    *class = 1 + degree.ilog(4) as u8;
                }
            }
            let priorities: Vec<u64> = (graph.ids.iter().zip(&level.classes))
                .map(|(&id, &class)| u64::from(class) << 56 | mix(id ^ mix(depth as u64)) >> 8)
                .collect();
            let mut parents: Vec<u32> = (0..vertex_count as u32).collect();
            for (vertex, neighbor) in edges
                .iter()
                .flat_map(|&(first, second)| [(first, second), (second, first)])
            {
                let parent = &mut parents[vertex as usize];
                if priorities[neighbor as usize] > priorities[*parent as usize] {
                    *parent = neighbor;
                }
            }

            let reparented =
                (0..level.parents.len()).filter(|&it| level.parents[it] != parents[it]);
            cost.message_count += 3 * reparented.map(|vertex| degrees[vertex]).sum::<usize>();
            cost.message_count += 2 * count_differences(&level.edges, &edges);
            cost.round_count += 2;
            if depth > 0 {
                cost.record_count += 2 * edges.len();
                cost.max_vertex_records = cost
                    .max_vertex_records
                    .max(*degrees.iter().max().unwrap_or(&0));
            }
            let is_final = edges.len() <= MAX_FINAL_EDGE_COUNT;
            let next_edges =
                build_quotient(edges.iter().copied(), |vertex| parents[vertex as usize]);
            (level.edges, level.parents) = (std::mem::replace(&mut edges, next_edges), parents);
            if is_final {
                // Labels flow back down through the levels.
                cost.round_count += depth;
                break;
            }
        }
        cost
    }
}
