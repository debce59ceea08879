//! The processor time and the heap of each worker's thread.

use std::sync::{Arc, Mutex};

use gyre_dataflow::testing::ThreadedCluster;
use gyre_dataflow::{Dataflow, Job, QueryHandler};

use crate::usage::ThreadUsage;

/// A job that records the threads on which another one is built.
pub struct ObservedJob {
    job: Arc<dyn Job>,
    threads: Mutex<Vec<ThreadUsage>>,
}

impl Job for ObservedJob {
    fn identity(&self) -> Vec<(String, String)> {
        self.job.identity()
    }

    fn build(&self, dataflow: &Dataflow) -> Box<dyn QueryHandler> {
        self.threads.lock().unwrap().push(ThreadUsage::current());
        self.job.build(dataflow)
    }
}

impl ObservedJob {
    pub fn new(job: Arc<dyn Job>) -> Self {
        let threads = Mutex::default();
        Self { job, threads }
    }

    /// Returns the processor time of each worker so far. The cluster must be running.
    pub fn list_cpu_seconds(&self) -> Vec<f64> {
        self.map_threads(|thread| thread.get_cpu_time().as_secs_f64())
    }

    /// Stops `cluster`, and returns the number of bytes that each worker freed.
    pub fn measure_held_bytes(&self, cluster: ThreadedCluster) -> Vec<f64> {
        let list_heap_bytes = || self.map_threads(|thread| thread.count_heap_bytes() as f64);
        let running_bytes = list_heap_bytes();
        cluster.finish();
        subtract_values(&running_bytes, &list_heap_bytes())
    }

    fn map_threads(&self, get: impl Fn(&ThreadUsage) -> f64) -> Vec<f64> {
        self.threads.lock().unwrap().iter().map(get).collect()
    }
}

pub fn subtract_values(left: &[f64], right: &[f64]) -> Vec<f64> {
    left.iter().zip(right).map(|(a, b)| a - b).collect()
}

pub fn compute_mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

/// Returns the maximum of `values` divided by their mean.
pub fn compute_imbalance(values: &[f64]) -> f64 {
    values.iter().copied().fold(0.0, f64::max) / compute_mean(values)
}
