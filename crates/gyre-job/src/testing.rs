//! An in-process cluster for an application's tests.

use std::sync::Arc;

use gyre_dataflow::testing::{TestCluster, draw_layout};
use gyre_dataflow::{Epoch, InputBatch, WorkerLayout};
use gyre_model::api::ResultTotals;
use gyre_model::{EventFormat, JobSettings, parse_json_lines};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use crate::{Application, ConfiguredJob, PageRequest, ResultReader};

const PAGE_ROW_COUNT: usize = 10_000;

/// The scheduling actions after each pushed epoch, per worker. They leave most loops unfinished.
const ACTIONS_PER_PUSH: usize = 8;

/// The configuration of a [`TestJob`].
#[derive(Clone, Copy, Debug)]
pub struct TestOptions<'a> {
    /// The number of workers in the base group, 4 by default.
    pub worker_count: usize,
    /// Selects the groups of the job's regions, and the delays, reordering and duplication of
    /// messages. None of them may affect results.
    pub seed: u64,
    /// The text of the job file.
    pub job_file: &'a str,
    /// The test fails when an epoch takes more rounds than this, 10,000 by default. An iteration
    /// of a loop takes one round per exchange.
    pub max_round_count: u32,
}

impl Default for TestOptions<'_> {
    fn default() -> Self {
        Self {
            worker_count: 4,
            seed: 0,
            job_file: "",
            max_round_count: 10_000,
        }
    }
}

/// Runs an application's workers on the calling thread, with real checkpoints and recovery.
///
/// Every method panics on a failure, as a test should: an invalid event, an unknown result, a loop
/// that does not converge, or a restored worker that sends something other than its predecessor did.
///
/// ```
/// use gyre_job::testing::TestJob;
/// use gyre_job::{Application, upsert};
///
/// let mut job = TestJob::new(Application::new("registers", |assignments, job| {
///     job.publish("registers", upsert::<u8, u64>(&assignments));
/// }));
/// job.push_epoch([(1, 10), (2, 20)]);
/// let epoch = job.push_epoch([(1, 11)]);
/// job.fail_worker(2);
/// assert_eq!(job.get_rows("registers", epoch), [(1, 11), (2, 20)]);
/// job.check_determinism();
/// ```
pub struct TestJob {
    job: Arc<ConfiguredJob>,
    cluster: TestCluster,
    layout: WorkerLayout,
    /// The number of events in each partition.
    offsets: Vec<u64>,
    max_round_count: u32,
}

impl TestJob {
    /// Starts `application` with the default [`TestOptions`].
    #[track_caller]
    pub fn new(application: impl Into<Application>) -> Self {
        Self::with_options(application, TestOptions::default())
    }

    /// Starts `application` with `options`.
    #[track_caller]
    pub fn with_options(application: impl Into<Application>, options: TestOptions) -> Self {
        let settings = expect_ok(JobSettings::from_toml(options.job_file));
        let job = expect_ok(application.into().configure(settings));
        let layout = draw_layout(&*job, options.worker_count, options.seed);
        Self {
            cluster: TestCluster::new(job.clone(), layout.clone(), options.seed),
            layout,
            job,
            offsets: vec![0; options.worker_count],
            max_round_count: options.max_round_count,
        }
    }

    /// Returns the worker groups that [`TestOptions::seed`] has selected.
    pub fn layout(&self) -> &WorkerLayout {
        &self.layout
    }

    /// Seals the next epoch with `events`, and returns its number, counting from 0.
    ///
    /// Each event is sent as its JSON. The events are spread over all partitions, and keep their
    /// order in the log. The epoch starts to run, but usually is still in flight on return.
    #[track_caller]
    pub fn push_epoch(&mut self, events: impl IntoIterator<Item: Serialize>) -> Epoch {
        let format_line = |event| expect_ok(serde_json::to_string(&event)) + "\n";
        let lines: Vec<String> = events.into_iter().map(format_line).collect();
        let chunks = lines.chunks(lines.len().div_ceil(self.offsets.len()).max(1));
        let mut batches = Vec::new();
        for (lines, offset) in chunks.zip(&mut self.offsets) {
            let body = lines.concat().into_bytes();
            let (event_count, payload) = match self.job.application().event_format() {
                EventFormat::Social => {
                    let writer = expect_ok(parse_json_lines(&body));
                    (writer.event_count(), writer.finish())
                }
                EventFormat::Json(format) => (expect_ok(format.count_events(&body)), body),
            };
            batches.push(vec![InputBatch::new(*offset, event_count, payload)]);
            *offset += u64::from(event_count);
        }
        let epoch = self.cluster.push_epoch(batches);
        self.run_actions(ACTIONS_PER_PUSH * self.offsets.len());
        epoch
    }

    /// Takes up to `action_count` scheduling actions, such as an operator's run or a message's
    /// delivery, and returns whether work may remain.
    #[track_caller]
    pub fn run_actions(&mut self, action_count: usize) -> bool {
        let has_work = self.cluster.run_actions(action_count);
        let groups = self.layout.groups();
        for progress in groups.flat_map(|group| self.cluster.get_progress(group.first_worker)) {
            for element in &progress.frontier {
                assert!(
                    progress.round <= self.max_round_count || element.loop_name.is_empty(),
                    "loop {} does not converge: epoch {} is at iteration {:?} and has exceeded \
                     max_round_count {}",
                    element.loop_name,
                    progress.epoch,
                    element.iteration,
                    self.max_round_count,
                );
            }
        }
        has_work
    }

    /// Runs until every pushed epoch is complete.
    #[track_caller]
    pub fn run_until_complete(&mut self) {
        while self.run_actions(1000) {}
        self.cluster.run_until_complete();
    }

    /// See [`TestCluster::set_full_checkpoint_interval`].
    pub fn set_full_checkpoint_interval(&mut self, interval: Epoch) {
        self.cluster.set_full_checkpoint_interval(interval);
    }

    /// Discards worker `index`, and restores it from its last checkpoint. The others continue.
    pub fn fail_worker(&mut self, index: usize) {
        self.cluster.fail_worker(index);
    }

    /// Runs all epochs again from empty state, and compares every message with the first run's.
    ///
    /// # Panics
    ///
    /// Panics with the operator's name if one is nondeterministic.
    #[track_caller]
    pub fn check_determinism(&mut self) {
        self.run_until_complete();
        self.cluster.restart_without_checkpoints();
        self.run_until_complete();
    }

    /// Completes all epochs, and returns the rows of `result` in `epoch`, in ascending order.
    ///
    /// `epoch` must be one of the last 300.
    #[track_caller]
    pub fn get_rows<K: DeserializeOwned, V: DeserializeOwned>(
        &mut self,
        result: &str,
        epoch: Epoch,
    ) -> Vec<(K, V)> {
        self.run_until_complete();
        let (reader, mut rows, mut after) = (self.find_result(result), Vec::new(), None);
        loop {
            let page = PageRequest {
                after: after.as_deref(),
                limit: PAGE_ROW_COUNT,
            };
            let page = expect_reply(reader.list_rows(&self.cluster, epoch, page));
            rows.extend(
                (page.rows.iter()).map(|row| (parse_json(&row.key), parse_json(&row.value))),
            );
            after = page.next_after;
            if after.is_none() {
                return rows;
            }
        }
    }

    /// Returns the provisional values of `key` in `result`, without running anything.
    ///
    /// `key` is written as in a URL: the text of a string, or else JSON.
    #[track_caller]
    pub fn get_provisional<V: DeserializeOwned>(&self, result: &str, key: &str) -> Vec<V> {
        let reader = self.find_result(result);
        let estimate = expect_reply(reader.get_provisional(&self.cluster, key, usize::MAX));
        estimate
            .values
            .iter()
            .map(|value| parse_json(value))
            .collect()
    }

    /// Completes all epochs, and returns the event count, row counts and digests of `epoch`.
    #[track_caller]
    pub fn get_totals(&mut self, epoch: Epoch) -> ResultTotals {
        self.run_until_complete();
        expect_ok(
            self.job
                .decode_totals(&self.cluster.outputs()[epoch as usize]),
        )
    }

    #[track_caller]
    fn find_result(&self, name: &str) -> &ResultReader {
        let error = format!("the job has no result {name:?}");
        expect_ok(self.job.find_result(name).ok_or(error))
    }
}

/// Like `unwrap`, but displays the error.
#[track_caller]
fn expect_ok<T>(result: Result<T, impl std::fmt::Display>) -> T {
    match result {
        Ok(value) => value,
        Err(error) => panic!("{error}"),
    }
}

#[track_caller]
fn expect_reply<T>(query: impl Future<Output = Result<T, gyre_dataflow::QueryError>>) -> T {
    expect_ok(futures::executor::block_on(query))
}

#[track_caller]
fn parse_json<T: DeserializeOwned>(json: &RawValue) -> T {
    expect_ok(serde_json::from_str(json.get()))
}
