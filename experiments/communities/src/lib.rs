//! The input that the measurements and the simulations share.

use clap::{Args, ValueEnum};
use gyre_model::{Event, mix};
use gyre_workload::{ConfigError, Scenario, Workload, WorkloadConfig};

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Shape {
    /// The standard load.
    Standard,
    /// Both ends of each edge are drawn uniformly.
    Uniform,
    /// Blocks of 1,000 accounts without hubs; one edge in ten leaves its block.
    Clustered,
    /// Each edge joins two accounts that have no other edge.
    Pairs,
    /// One path through all accounts.
    Chain,
    /// A square grid.
    Mesh,
}

#[derive(Args)]
pub struct InputArguments {
    #[arg(long, default_value_t = 40_000_000)]
    edges: u64,
    #[arg(long, value_enum, default_value = "standard")]
    shape: Shape,
    /// Applies to the uniform and the clustered shape.
    #[arg(long, default_value_t = 20)]
    edges_per_account: u64,
    /// Multiplies the standard event rate.
    #[arg(long, default_value_t = 1)]
    rate_factor: u64,
    /// Traffic on top of the standard load, from epoch 101.
    #[arg(long)]
    scenario: Option<Scenario>,
}

/// An initial graph and a stream of edge events.
pub struct EdgeSource {
    workload: Workload,
    shape: Shape,
    account_count: u64,
}

impl EdgeSource {
    pub fn new(arguments: &InputArguments) -> Result<Self, ConfigError> {
        let mut config = WorkloadConfig::standard(arguments.edges);
        config.scenario = arguments.scenario;
        config.events_per_second *= arguments.rate_factor;
        let account_count = arguments.edges / arguments.edges_per_account;
        Ok(Self {
            workload: Workload::new(config)?,
            shape: arguments.shape,
            account_count,
        })
    }

    pub fn initial_edge_count(&self) -> u64 {
        self.workload.initial_edge_count()
    }

    /// Returns the initial edge at `index`. The random shapes continue past the initial edges.
    pub fn get_edge(&self, index: u64) -> (u64, u64) {
        let [source, target] = [0, 1].map(|end| mix(2 * index + end) % self.account_count);
        match self.shape {
            Shape::Standard => self.workload.get_initial_edge(index),
            Shape::Clustered if !index.is_multiple_of(10) => {
                (mix(source), mix(source - source % 1000 + target % 1000))
            }
            Shape::Uniform | Shape::Clustered => (mix(source), mix(target)),
            Shape::Pairs => (mix(2 * index), mix(2 * index + 1)),
            Shape::Chain => (mix(index), mix(index + 1)),
            Shape::Mesh => {
                let side = (self.initial_edge_count() / 2).isqrt();
                let step = if index.is_multiple_of(2) { 1 } else { side };
                (mix(index / 2), mix(index / 2 + step))
            }
        }
    }

    /// Returns the follows and unfollows of the stream epoch `epoch`.
    pub fn generate_epoch(&self, epoch: u64) -> Vec<Event> {
        if self.shape == Shape::Standard {
            let mut events = self.workload.generate_epoch(epoch);
            events.retain(|event| matches!(event, Event::Follow { .. } | Event::Unfollow { .. }));
            return events;
        }
        let unfollow_count = self.workload.config().events_per_second / 200;
        let get_edges = |first_index: u64, count: u64| {
            ((epoch - 1) * count..epoch * count)
                .map(move |index| self.get_edge(first_index + index))
        };
        let follows = get_edges(self.initial_edge_count(), 3 * unfollow_count)
            .map(|(source, target)| Event::Follow { source, target });
        let unfollows =
            get_edges(0, unfollow_count).map(|(source, target)| Event::Unfollow { source, target });
        follows.chain(unfollows).collect()
    }
}
