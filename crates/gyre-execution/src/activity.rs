//! Accounts for a worker's time, by which stragglers are identified.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::Instant;
use gyre_protocol::control::NeighborWait;

use super::publisher::InstanceId;

/// The cumulative busy and waiting times of one instance.
///
/// A wait is charged to the missing neighbors only while all of them run on one node. A wait for
/// several nodes is the normal latency of a hop and singles out none of them.
#[derive(Default)]
pub struct Activity {
    busy_time: Duration,
    neighbor_waits: BTreeMap<usize, Duration>,
    /// The neighbors whose batches the oldest epoch has lacked since `wait_start`.
    missing_neighbors: Vec<InstanceId>,
    wait_start: Instant,
}

impl Activity {
    /// Returns the time spent running the dataflow.
    pub fn busy_time(&self) -> Duration {
        self.busy_time
    }

    /// Records that the dataflow ran from `start` to `end`, and that its oldest epoch then lacked
    /// the batches of `missing_neighbors`.
    pub fn record_run(
        &mut self,
        start: Instant,
        end: Instant,
        missing_neighbors: impl Iterator<Item = InstanceId>,
    ) {
        self.charge_wait(start);
        self.busy_time += end - start;
        self.missing_neighbors.clear();
        self.missing_neighbors.extend(missing_neighbors);
        self.wait_start = end;
    }

    /// Records that the batch of `neighbor` for the oldest epoch's round reached the node at `arrival_time`.
    pub fn record_arrival(&mut self, neighbor: usize, arrival_time: Instant) {
        let mut neighbors = self.missing_neighbors.iter();
        if let Some(index) = neighbors.position(|&(worker, _)| worker == neighbor) {
            self.charge_wait(arrival_time);
            self.missing_neighbors.remove(index);
        }
    }

    fn charge_wait(&mut self, end: Instant) {
        let mut pairs = self.missing_neighbors.windows(2);
        if end > self.wait_start && pairs.all(|pair| pair[0].1 == pair[1].1) {
            for &(neighbor, _) in &self.missing_neighbors {
                *self.neighbor_waits.entry(neighbor).or_default() += end - self.wait_start;
            }
        }
        self.wait_start = self.wait_start.max(end);
    }

    /// Returns the time charged to `neighbor`.
    pub fn get_wait_time(&self, neighbor: usize) -> Duration {
        (self.neighbor_waits.get(&neighbor).copied()).unwrap_or_default()
    }

    /// Iterates over the time charged to each neighbor.
    pub fn list_neighbor_waits(&self) -> impl Iterator<Item = NeighborWait> {
        (self.neighbor_waits.iter()).map(|(&worker, &duration)| NeighborWait { worker, duration })
    }
}
