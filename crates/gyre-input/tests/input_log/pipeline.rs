//! The seal timer and admission in front of a model of the workers: stages that run each epoch one after the other.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use gyre_protocol::control::Deployment;
use gyre_protocol::input::LogError;
use gyre_protocol::{Epoch, Settings};

use crate::cluster::Cluster;
use crate::workload::create_batch;

/// The producers create one batch per step. Times are in milliseconds.
const STEP_TIME: u64 = 20;
/// The most batches that the producers send in a step, when they make up for a pause.
const MAX_BATCHES_PER_STEP: u64 = 10;
/// A batch per step then counts as about 1 MB/s.
const EVENTS_PER_BATCH: u32 = 1400;
/// What each stage spends on an empty epoch, and by default on any other besides its batches.
const EPOCH_COST: u64 = 10;
const LINK_DELAY: u64 = 20;
const OVERLOAD_TIME: u64 = 20_000;

struct Pipeline {
    epoch_cost: u64,
    batch_cost: u64,
    /// When each stage has finished the epochs so far.
    finish_times: Vec<u64>,
    /// When each of the last `max_epochs_in_flight` epochs completes.
    completion_times: VecDeque<u64>,
}

impl Pipeline {
    /// Returns when an epoch with `batch_count` batches completes, if it can start at `time`.
    fn add_epoch(&mut self, mut time: u64, batch_count: u64) -> u64 {
        time = time.max(self.completion_times.pop_front().unwrap());
        for finish_time in &mut self.finish_times {
            let epoch_cost = if batch_count > 0 {
                self.epoch_cost
            } else {
                EPOCH_COST
            };
            *finish_time = time.max(*finish_time) + epoch_cost + self.batch_cost * batch_count;
            time = *finish_time + LINK_DELAY;
        }
        self.completion_times.push_back(time);
        time
    }
}

fn start_cluster(group_count: usize) -> Cluster {
    let mut cluster = Cluster::start(1, 3, 1, Settings::default());
    if group_count == 1 {
        return cluster;
    }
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

/// A run of one minute.
#[derive(Clone, Debug)]
struct Trial {
    group_count: usize,
    stage_count: usize,
    /// What each stage spends on an epoch with input, and on each of its batches.
    epoch_cost: u64,
    batch_cost: u64,
    /// The producers send nothing in this time.
    pause: Range<u64>,
    /// No epoch starts in this time.
    stall: Range<u64>,
    /// The node that leads the partition crashes at this time.
    crash_time: Option<u64>,
    /// A second producer adds this many batches per step from [`OVERLOAD_TIME`] on.
    extra_batch_count: u64,
}

#[derive(Default)]
struct Measurements {
    /// The time from each epoch's first batch to its completion, by the time of that batch.
    freshness: BTreeMap<u64, u64>,
    epoch_count: u64,
    /// By producer.
    refused_batch_counts: [u64; 2],
}

impl Measurements {
    fn find_max_freshness(&self, times: Range<u64>) -> u64 {
        let values = self.freshness.range(times).map(|(_, &value)| value);
        values.max().unwrap()
    }
}

impl Trial {
    /// Returns a trial in which each of `group_count` groups is a stage that is busy for half of the time.
    fn new(group_count: usize) -> Self {
        Self {
            group_count,
            stage_count: group_count,
            epoch_cost: EPOCH_COST,
            batch_cost: 8,
            pause: 0..0,
            stall: 0..0,
            crash_time: None,
            extra_batch_count: 0,
        }
    }

    fn run(&self) -> Measurements {
        let mut cluster = start_cluster(self.group_count);
        let mut pipeline = Pipeline {
            epoch_cost: self.epoch_cost,
            batch_cost: self.batch_cost,
            finish_times: vec![0; self.stage_count],
            completion_times: vec![0; Settings::default().max_epochs_in_flight].into(),
        };
        let mut batch_times = BTreeMap::<Epoch, Vec<u64>>::new();
        let (mut incomplete_epochs, mut measurements) = (VecDeque::new(), Measurements::default());
        let (mut next_epoch, mut sent_count, mut sequences) = (1, 0, [0; 2]);
        let start_time = cluster.now();
        let get_time = |cluster: &Cluster| (cluster.now() - start_time).as_millis() as u64;
        cluster.max_complete_epoch = 0;
        let mut crash_time = self.crash_time;
        while let time @ ..60_000 = get_time(&cluster) {
            if crash_time.take_if(|due| *due <= time).is_some() {
                cluster.stop_node(0, true);
            }
            let due_count = match self.pause.contains(&time) {
                true => 0,
                false => (time / STEP_TIME - sent_count).min(MAX_BATCHES_PER_STEP),
            };
            sent_count += due_count;
            let extra_count = self.extra_batch_count * due_count * u64::from(time >= OVERLOAD_TIME);
            let counts = [due_count, extra_count].into_iter().enumerate();
            for (producer, count) in counts.filter(|&(_, count)| count > 0) {
                let (name, sequence) = (producer.to_string(), sequences[producer]);
                let mut batch = create_batch(Some((&name, sequence)), format!("{name} {sequence}"));
                batch.event_count = count as u32 * EVENTS_PER_BATCH;
                match cluster.append(1, batch) {
                    Ok(receipt) => {
                        sequences[producer] += 1;
                        let times = batch_times.entry(receipt.epoch).or_default();
                        times.extend((0..count).map(|_| time));
                    }
                    Err(LogError::Overloaded { .. }) => {
                        measurements.refused_batch_counts[producer] += count;
                    }
                    Err(error) => panic!("{error}"),
                }
            }
            while cluster.seal_times.range(next_epoch..).next().is_some()
                && !self.stall.contains(&time)
            {
                let times = batch_times.remove(&next_epoch).unwrap_or_default();
                let completion_time = pipeline.add_epoch(time, times.len() as u64);
                let freshness = times.first().map(|&time| (time, completion_time - time));
                measurements.freshness.extend(freshness);
                incomplete_epochs.push_back((next_epoch, completion_time));
                next_epoch += 1;
            }
            while let Some((epoch, _)) = incomplete_epochs.pop_front_if(|(_, due)| *due <= time) {
                cluster.max_complete_epoch = epoch;
            }
            cluster.run_for(STEP_TIME - get_time(&cluster) % STEP_TIME);
        }
        measurements.epoch_count = next_epoch - 1;
        measurements
    }
}

#[test]
fn backlog_drains_in_every_pipeline() {
    // The processors and the network of this group are together busy for longer than the input takes.
    let single_group = Trial {
        stage_count: 2,
        batch_cost: 12,
        ..Trial::new(1)
    };
    for trial in [single_group, Trial::new(2), Trial::new(8), Trial::new(13)] {
        for (pause, stall) in [(10_000..14_000, 0..0), (0..0, 10_000..14_000)] {
            let trial = Trial {
                pause,
                stall,
                ..trial
            };
            let measurements = trial.run();
            let [usual, later] =
                [5_000..9_000, 29_000..60_000].map(|times| measurements.find_max_freshness(times));
            assert!(
                later <= usual * 6 / 5,
                "freshness rose from {usual} to {later} ms in {trial:?}"
            );
        }
    }
}

#[test]
fn overload_is_bounded_in_time_and_keeps_the_workers_busy() {
    for (group_count, stage_count) in [(1, 2), (4, 4)] {
        let trial = Trial {
            stage_count,
            batch_cost: 5,
            extra_batch_count: 5,
            ..Trial::new(group_count)
        };
        let measurements = trial.run();
        let max_freshness = measurements.find_max_freshness(0..60_000);
        assert!(
            max_freshness <= 3000,
            "freshness reached {max_freshness} ms in {trial:?}"
        );
        // Each step offers 6 batches, of which the workers have time for less than 4.
        let step_count = (60_000 - OVERLOAD_TIME) / STEP_TIME;
        let [steady_count, extra_count] = measurements.refused_batch_counts;
        assert!(
            steady_count == 0 && (step_count * 2..step_count * 5 / 2).contains(&extra_count),
            "{steady_count} and {extra_count} batches of {step_count} steps were refused in {trial:?}"
        );
    }
}

#[test]
fn mild_overload_is_bounded_in_time_too() {
    // The workers keep up with this input only in epochs that take longer than the limit.
    let trial = Trial {
        stage_count: 2,
        epoch_cost: 50,
        batch_cost: 2,
        extra_batch_count: 8,
        ..Trial::new(1)
    };
    let measurements = trial.run();
    let max_freshness = measurements.find_max_freshness(0..60_000);
    assert!(
        max_freshness <= 3000,
        "freshness reached {max_freshness} ms"
    );
    assert_eq!(measurements.refused_batch_counts[0], 0);
}

#[test]
fn usual_input_is_not_refused_in_a_stall_or_after_a_pause() {
    let cases = [
        (30_000..34_000, 0..0, None),
        (0..0, 30_000..45_000, None),
        (0..0, 30_000..35_000, Some(30_000)),
    ];
    for (pause, stall, crash_time) in cases {
        let trial = Trial {
            pause,
            stall,
            crash_time,
            ..Trial::new(4)
        };
        assert_eq!(trial.run().refused_batch_counts, [0, 0], "{trial:?}");
    }
}

#[test]
fn epochs_keep_their_rate_while_their_input_is_combined() {
    // An epoch with the input of one interval would take 160 ms.
    let trial = Trial {
        epoch_cost: 120,
        pause: 0..2000,
        ..Trial::new(1)
    };
    let measurements = trial.run();
    let (epoch_count, combined_count) = (measurements.epoch_count, measurements.freshness.len());
    let freshness = measurements.find_max_freshness(20_000..60_000);
    assert!(
        epoch_count >= 570 && combined_count < 300 && freshness < 1800,
        "{combined_count} of {epoch_count} epochs had input, with a freshness of {freshness} ms"
    );
}
