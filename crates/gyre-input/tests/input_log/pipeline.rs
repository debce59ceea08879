//! The seal timer in front of a model of several worker groups, which run each epoch one after the other.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use gyre_protocol::control::Deployment;
use gyre_protocol::{Epoch, Settings};

use crate::cluster::Cluster;
use crate::workload::create_batch;

/// The producers create one batch per step. Times are in milliseconds.
const STEP_TIME: u64 = 20;
/// The most batches that the producers send in a step, when they make up for a pause.
const MAX_BATCHES_PER_STEP: u64 = 10;
/// What each group spends on an epoch and on each of its batches, so it is busy for half of the time.
const EPOCH_COST: u64 = 10;
const BATCH_COST: u64 = 8;
const LINK_DELAY: u64 = 20;

struct Pipeline {
    /// When each group has finished the epochs so far.
    finish_times: Vec<u64>,
    /// When each of the last `max_epochs_in_flight` epochs completes.
    completion_times: VecDeque<u64>,
}

impl Pipeline {
    /// Returns when an epoch with `batch_count` batches completes, if it can start at `time`.
    fn add_epoch(&mut self, mut time: u64, batch_count: u64) -> u64 {
        time = time.max(self.completion_times.pop_front().unwrap());
        for finish_time in &mut self.finish_times {
            *finish_time = time.max(*finish_time) + EPOCH_COST + BATCH_COST * batch_count;
            time = *finish_time + LINK_DELAY;
        }
        self.completion_times.push_back(time);
        time
    }
}

fn start_cluster(group_count: usize) -> Cluster {
    let mut cluster = Cluster::start(1, 3, 1, Settings::default());
    let deployment = Deployment {
        layout: (cluster.config.worker_layout()).with_region("rank", group_count - 1, 1),
        copy_count: 1,
        job_version: 0,
        home_nodes: Vec::new(),
        start: None,
        first_exact_epoch: 0,
    };
    Arc::make_mut(&mut cluster.view.deployments).current = Some(deployment);
    cluster.publish_view();
    cluster
}

/// Runs for a minute, during which the producers send nothing in `pause` and no epoch starts in `stall`.
/// Returns the time from each epoch's first batch to its completion, by the time of that batch.
fn measure_freshness(
    group_count: usize,
    pause: Range<u64>,
    stall: Range<u64>,
) -> BTreeMap<u64, u64> {
    let mut cluster = start_cluster(group_count);
    let mut pipeline = Pipeline {
        finish_times: vec![0; group_count],
        completion_times: vec![0; Settings::default().max_epochs_in_flight].into(),
    };
    let mut batch_times = BTreeMap::<Epoch, Vec<u64>>::new();
    let (mut incomplete_epochs, mut freshness) = (VecDeque::new(), BTreeMap::new());
    let (mut next_epoch, mut sent_count) = (1, 0);
    let start_time = cluster.now();
    let get_time = |cluster: &Cluster| (cluster.now() - start_time).as_millis() as u64;
    cluster.max_complete_epoch = 0;
    while let time @ ..60_000 = get_time(&cluster) {
        let due_count = (time / STEP_TIME - sent_count).min(MAX_BATCHES_PER_STEP);
        if due_count > 0 && !pause.contains(&time) {
            let batch = create_batch(None, format!("events {sent_count}"));
            let epoch = cluster.append(0, batch).unwrap().epoch;
            let times = batch_times.entry(epoch).or_default();
            times.extend((0..due_count).map(|_| time));
            sent_count += due_count;
        }
        while cluster.seal_times.range(next_epoch..).next().is_some() && !stall.contains(&time) {
            let times = batch_times.remove(&next_epoch).unwrap_or_default();
            let completion_time = pipeline.add_epoch(time, times.len() as u64);
            freshness.extend(times.first().map(|&time| (time, completion_time - time)));
            incomplete_epochs.push_back((next_epoch, completion_time));
            next_epoch += 1;
        }
        while let Some((epoch, _)) = incomplete_epochs.pop_front_if(|(_, due)| *due <= time) {
            cluster.max_complete_epoch = epoch;
        }
        cluster.run_for(STEP_TIME - get_time(&cluster) % STEP_TIME);
    }
    freshness
}

#[test]
fn backlog_drains_in_every_pipeline() {
    for group_count in [2, 8, 13] {
        for (pause, stall) in [(10_000..14_000, 0..0), (0..0, 10_000..14_000)] {
            let freshness = measure_freshness(group_count, pause.clone(), stall);
            let find_max = |times| freshness.range(times).map(|(_, &value)| value).max();
            let (usual, later) = (find_max(5_000..9_000), find_max(29_000..60_000));
            assert!(
                later.unwrap() <= usual.unwrap() * 6 / 5,
                "freshness rose from {usual:?} to {later:?} ms with {group_count} groups and pause {pause:?}"
            );
        }
    }
}
