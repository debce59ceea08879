//! The graphs and their changes. None of this is timed.

use gyre_model::{Event, mix};
use gyre_workload::{ConfigError, Workload, WorkloadConfig};
use hashbrown::HashSet;
use rayon::prelude::*;

use crate::{Arguments, Graph};

pub type Edge = (u64, u64);

const SOURCE_COUNT: usize = 10;

pub struct Input {
    /// The sources of the shortest paths.
    pub sources: Vec<u64>,
    /// The updates of each epoch. Epoch 0 loads the graph.
    pub epochs: Vec<Vec<(Edge, i64)>>,
}

pub fn generate_input(arguments: &Arguments) -> Result<Input, ConfigError> {
    match arguments.graph {
        Graph::Social => generate_social_input(arguments),
        Graph::Uniform => Ok(generate_uniform_input(arguments)),
    }
}

fn generate_uniform_input(arguments: &Arguments) -> Input {
    let get_vertex = |index: u64| mix(mix(index) % (arguments.edges / 2) + 1);
    let get_edge = |index: u64| (get_vertex(2 * index), get_vertex(2 * index + 1));
    let replace_edge = |index| {
        [
            (get_edge(index), -1),
            (get_edge(index + arguments.edges), 1),
        ]
    };
    let initial_edges = (0..arguments.edges).map(|index| (get_edge(index), 1));
    let step = arguments.changes_per_epoch.div_ceil(2) as u64;
    let stream = (0..arguments.epochs as u64).map(|epoch| {
        (epoch * step..(epoch + 1) * step)
            .flat_map(replace_edge)
            .collect()
    });
    Input {
        sources: (0..SOURCE_COUNT as u64).map(|it| get_vertex(!it)).collect(),
        epochs: [initial_edges.collect()]
            .into_iter()
            .chain(stream)
            .collect(),
    }
}

fn generate_social_input(arguments: &Arguments) -> Result<Input, ConfigError> {
    let workload = Workload::new(WorkloadConfig::standard(arguments.edges))?;
    let initial_edges: Vec<_> = (0..workload.initial_edge_count())
        .into_par_iter()
        .map(|index| (workload.get_initial_edge(index), 1))
        .collect();
    // Only the changes that take effect are kept, so that both engines get a set of edges.
    let mut edges: HashSet<Edge> = initial_edges.iter().map(|&(edge, _)| edge).collect();
    let events = (1..).flat_map(|epoch| workload.generate_epoch(epoch));
    let mut changes = events.filter_map(|event| match event {
        Event::Follow { source, target } if edges.insert((source, target)) => {
            Some(((source, target), 1))
        }
        Event::Unfollow { source, target } if edges.remove(&(source, target)) => {
            Some(((source, target), -1))
        }
        _ => None,
    });
    let stream =
        (0..arguments.epochs).map(|_| changes.by_ref().take(arguments.changes_per_epoch).collect());
    Ok(Input {
        sources: workload.seeds().take(SOURCE_COUNT).collect(),
        epochs: [initial_edges].into_iter().chain(stream).collect(),
    })
}
