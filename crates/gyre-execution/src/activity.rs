//! Accounts for a worker's time, from which the controller identifies stragglers.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_service::Instant;
use gyre_service::control::{ClusterView, NeighborWait};

/// The cumulative busy and waiting times of one instance.
#[derive(Default)]
pub struct Activity {
    busy_time: Duration,
    neighbor_waits: BTreeMap<usize, Duration>,
    /// The neighbors that are charged for the time since `wait_start`.
    charged_neighbors: Vec<usize>,
    wait_start: Instant,
}

impl Activity {
    /// Returns the time spent running the dataflow.
    pub fn busy_time(&self) -> Duration {
        self.busy_time
    }

    /// Records that the dataflow ran from `start` to `end`, and that its oldest epoch then lacked
    /// the batches of `missing_neighbors`.
    ///
    /// The wait that follows is charged only if all of them run on one node. A wait for several
    /// nodes is the normal latency of a hop and singles out none of them.
    pub fn record_run(
        &mut self,
        start: Instant,
        end: Instant,
        mut missing_neighbors: Vec<usize>,
        view: &ClusterView,
    ) {
        for &neighbor in &self.charged_neighbors {
            *self.neighbor_waits.entry(neighbor).or_default() += start - self.wait_start;
        }
        let get_node = |&neighbor: &usize| view.workers[neighbor].primary;
        if missing_neighbors
            .windows(2)
            .any(|pair| get_node(&pair[0]) != get_node(&pair[1]))
        {
            missing_neighbors.clear();
        }
        self.busy_time += end - start;
        self.charged_neighbors = missing_neighbors;
        self.wait_start = end;
    }

    /// Returns the time charged to each neighbor, up to the start of the last run.
    pub fn list_neighbor_waits(&self) -> Vec<NeighborWait> {
        let waits = self
            .neighbor_waits
            .iter()
            .filter(|(_, duration)| !duration.is_zero());
        waits
            .map(|(&worker, &duration)| NeighborWait { worker, duration })
            .collect()
    }
}
