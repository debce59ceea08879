//! The entry point: an initial graph, seeds and producer streams.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use gyre_model::Event;

use crate::config::{ConfigError, WorkloadConfig};
use crate::graph::{Edge, Graph, IdScheme};
use crate::random::Random;
use crate::scenario::Script;
use crate::shape::{ClusteredGraph, EdgeSequence, HotListGraph, Shape, SparseGraph};
use crate::stream::ProducerStream;

/// A generated graph and stream. It holds only tables of a few hundred kilobytes, at any scale.
pub struct Workload {
    config: WorkloadConfig,
    graph: Arc<dyn EdgeSequence>,
    script: Option<Arc<Script>>,
}

impl Workload {
    /// Builds the tables for `config`.
    ///
    /// # Errors
    ///
    /// Returns an error for a parameter outside its range, and for a `scenario` with a `shape` other
    /// than the standard one.
    pub fn new(config: WorkloadConfig) -> Result<Self, ConfigError> {
        config.validate()?;
        let (edge_count, random) = (config.edge_count, Random::new(config.random_seed));
        let mut script = None;
        let graph: Arc<dyn EdgeSequence> = match (config.shape, config.scenario) {
            (Shape::Standard, None) => Arc::new(Graph::new(edge_count, IdScheme::STANDARD, random)),
            (Shape::Sparse, None) => Arc::new(SparseGraph::new(edge_count, random)),
            (Shape::Clustered, None) => Arc::new(ClusteredGraph::new(edge_count, random)),
            (Shape::HotLists, None) => Arc::new(HotListGraph::new(edge_count, random)),
            (Shape::Standard, Some(scenario)) => {
                let graph = Arc::new(Graph::new(edge_count, scenario.id_scheme(), random));
                script = Some(Arc::new(Script::new(scenario, &graph, &config)));
                graph
            }
            (shape, Some(scenario)) => {
                return Err(ConfigError::UnsupportedScenario { scenario, shape });
            }
        };
        Ok(Self {
            config,
            graph,
            script,
        })
    }

    /// Returns the parameters.
    pub fn config(&self) -> &WorkloadConfig {
        &self.config
    }

    /// Returns the number of initial edges, including those of the scenario. All are distinct.
    pub fn initial_edge_count(&self) -> u64 {
        self.config.edge_count + self.extra_graph().map_or(0, |(_, edge_count)| *edge_count)
    }

    /// Returns the initial edge `index`, which must be below [`Self::initial_edge_count`].
    pub fn get_initial_edge(&self, index: u64) -> Edge {
        let edge_count = self.initial_edge_count();
        assert!(
            index < edge_count,
            "index {index} must be below initial_edge_count {edge_count}"
        );
        match (
            index.checked_sub(self.config.edge_count),
            self.extra_graph(),
        ) {
            (Some(extra_index), Some((graph, _))) => graph.get_initial_edge(extra_index),
            _ => self.graph.get_initial_edge(index),
        }
    }

    /// Returns all initial edges, in index order.
    pub fn initial_edges(&self) -> impl Iterator<Item = Edge> {
        (0..self.initial_edge_count()).map(|index| self.get_initial_edge(index))
    }

    /// Returns the rank seeds. A small graph has fewer than `seed_count`.
    pub fn seeds(&self) -> impl Iterator<Item = u64> {
        self.graph.list_seeds(self.config.seed_count).into_iter()
    }

    /// Returns the events of epoch 0: the initial edges and the seeds.
    pub fn initial_events(&self) -> impl Iterator<Item = Event> {
        let follows = self
            .initial_edges()
            .map(|(source, target)| Event::Follow { source, target });
        follows.chain(self.seeds().map(|source| Event::AddSeed { source }))
    }

    /// Returns the account that the point query `index` asks for; active accounts are likelier.
    pub fn get_queried_account(&self, index: u64) -> u64 {
        let random = Random::new(self.config.random_seed)
            .derive("queries")
            .derive_indexed(index);
        self.graph.sample_author(self.graph.prefix_length(), random)
    }

    /// Returns the number of producer streams: the standard ones, then as many for a scenario.
    pub fn stream_count(&self) -> u64 {
        self.config.producer_count * if self.script.is_some() { 2 } else { 1 }
    }

    /// Returns the stream `stream_index`, which must be below [`Self::stream_count`].
    pub fn build_stream(&self, stream_index: u64) -> ProducerStream {
        let stream_count = self.stream_count();
        assert!(
            stream_index < stream_count,
            "stream_index {stream_index} must be below stream_count {stream_count}"
        );
        let producer_count = self.config.producer_count;
        match (stream_index.checked_sub(producer_count), &self.script) {
            (Some(residue), Some(script)) => {
                ProducerStream::new_scenario(Arc::clone(script), producer_count, residue)
            }
            _ => ProducerStream::new_standard(Arc::clone(&self.graph), &self.config, stream_index),
        }
    }

    /// Returns the events of all streams that are scheduled within `time`, stream by stream.
    pub fn generate_events(&self, time: Range<Duration>) -> Vec<Event> {
        let mut events = Vec::new();
        for stream in (0..self.stream_count()).map(|index| self.build_stream(index)) {
            let indexes = stream.count_due_events(time.start)..stream.count_due_events(time.end);
            events.extend(indexes.map(|index| Event::from(stream.get_event(index))));
        }
        events
    }

    /// Returns the events of `epoch >= 1` for epochs of 100 ms. Scenarios begin in epoch 101.
    pub fn generate_epoch(&self, epoch: u64) -> Vec<Event> {
        assert!(
            epoch >= 1,
            "epoch must be at least 1; epoch 0 holds initial_events"
        );
        self.generate_events(
            Duration::from_millis(100 * (epoch - 1))..Duration::from_millis(100 * epoch),
        )
    }

    fn extra_graph(&self) -> Option<&(Arc<Graph>, u64)> {
        self.script.as_ref()?.extra_graph.as_ref()
    }
}
