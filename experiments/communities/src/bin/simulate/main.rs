//! Simulates the components algorithms that the product does not use.
//!
//! Each algorithm's state is recomputed from scratch in every epoch, and the messages of an
//! incremental implementation are modeled from the differences. No time is measured.

mod contraction;
mod graph;
mod propagation;

use clap::Parser;
use communities_experiments::{EdgeSource, InputArguments};
use gyre_model::Event;

use self::graph::Graph;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    input: InputArguments,
    /// The first epoch to measure. Scenarios start in epoch 101.
    #[arg(long, default_value_t = 101)]
    first_epoch: u64,
    #[arg(long, default_value_t = 10)]
    epochs: u64,
}

/// What one epoch costs an algorithm.
#[derive(Clone, Copy, Default)]
struct Cost {
    message_count: usize,
    round_count: usize,
    /// The records that the algorithm stores besides the graph.
    record_count: usize,
    /// The most of them that belong to one vertex, and therefore to one worker.
    max_vertex_records: usize,
}

trait Algorithm {
    /// Recomputes the state for `graph`, and returns the cost of reaching it from the last one.
    fn recompute(&mut self, graph: &Graph, changed_edges: &[[u32; 2]]) -> Cost;
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let source = EdgeSource::new(&arguments.input)?;
    let mut graph = Graph::default();
    let initial_edges = (0..source.initial_edge_count()).map(|index| source.get_edge(index));
    let initial_events = initial_edges.map(|(source, target)| Event::Follow { source, target });
    for event in initial_events
        .chain((1..arguments.first_epoch).flat_map(|epoch| source.generate_epoch(epoch)))
    {
        graph.apply_event(&event);
    }

    let mut algorithms: [(&str, Box<dyn Algorithm>, Vec<Cost>); 4] = [
        (
            "contraction by degree",
            Box::<contraction::Contraction>::default(),
            Vec::new(),
        ),
        (
            "label propagation",
            Box::<propagation::LabelPropagation>::default(),
            Vec::new(),
        ),
        (
            "spanning forest",
            Box::<propagation::SpanningForest>::default(),
            Vec::new(),
        ),
        (
            "hashed roots",
            Box::<propagation::HashedRoots>::default(),
            Vec::new(),
        ),
    ];
    for (_, algorithm, _) in &mut algorithms {
        algorithm.recompute(&graph, &[]);
    }
    let mut change_count = 0;
    for epoch in (arguments.first_epoch..).take(arguments.epochs as usize) {
        let changed_edges: Vec<_> = source
            .generate_epoch(epoch)
            .iter()
            .map(|it| graph.apply_event(it))
            .collect();
        change_count += changed_edges.len();
        for (_, algorithm, costs) in &mut algorithms {
            costs.push(algorithm.recompute(&graph, &changed_edges));
        }
    }

    println!(
        "algorithm              messages/change  worst epoch  rounds  records/edge  most at one vertex"
    );
    for (name, _, costs) in &algorithms {
        let max = |get: fn(&Cost) -> usize| costs.iter().map(get).max().unwrap_or(0);
        println!(
            "{name:22} {:15.1} {:12} {:7} {:13.3} {:19}",
            costs.iter().map(|cost| cost.message_count).sum::<usize>() as f64 / change_count as f64,
            max(|cost| cost.message_count),
            max(|cost| cost.round_count),
            max(|cost| cost.record_count) as f64 / source.initial_edge_count() as f64,
            max(|cost| cost.max_vertex_records),
        );
    }
    Ok(())
}
