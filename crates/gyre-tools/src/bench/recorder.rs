//! Joins acknowledgements with completions, and accumulates the measurements of a run.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use gyre_client::ClientError;
use gyre_model::{Epoch, Summary};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Target;
use super::failures::Failures;
use super::report::{BenchReport, Counts, Histograms, Second};

/// Every epoch that is a multiple of this has its summary saved for verification.
const SUMMARY_SAMPLE_INTERVAL: Epoch = 100;
/// Two nodes announce completions, so that each producer has one that is not its own.
pub(super) const OBSERVER_COUNT: usize = 2;

/// Consecutive events, all timed from the schedule of the first.
#[derive(Clone, Copy)]
pub(super) struct Slice {
    pub scheduled_at: Duration,
    pub event_count: u64,
}

/// The completions that one subscriber has received.
#[derive(Default)]
struct Observer {
    completion_times: BTreeMap<Epoch, Duration>,
    /// Acknowledged events whose epoch is not complete yet.
    pending_slices: BTreeMap<Epoch, Vec<Slice>>,
}

/// The measurements so far. Those from before `warmup` appear only in the time series.
#[derive(Default)]
pub(super) struct Measurements {
    warmup: Duration,
    /// When the load ended.
    pub end_time: Duration,
    longest_gap_ms: f64,
    observers: [Observer; OBSERVER_COUNT],
    histograms: Histograms,
    query_failures: Failures,
    pub bulk_failures: Failures,
    seconds: Vec<Second>,
    /// The first epoch that received an event, and the first and last that received a measured one.
    first_epoch: Option<Epoch>,
    measured_epochs: Option<[Epoch; 2]>,
    sampled_summaries: Vec<Summary>,
    last_summary: Option<Summary>,
    pub announced_event_counts: BTreeMap<Epoch, u64>,
    pub errors: Vec<String>,
}

/// A shared handle to the clock and the measurements of a run.
#[derive(Clone)]
pub(super) struct Recorder {
    pub started_at: Instant,
    measurements: Arc<Mutex<Measurements>>,
    completions: Arc<Notify>,
}

impl Recorder {
    pub fn new(started_at: Instant, warmup: Duration) -> Self {
        Self {
            started_at,
            completions: Arc::default(),
            measurements: Arc::new(Mutex::new(Measurements {
                warmup,
                ..Measurements::default()
            })),
        }
    }

    pub fn elapsed(&self) -> Duration {
        self.started_at.elapsed()
    }

    pub fn lock(&self) -> MutexGuard<'_, Measurements> {
        self.measurements
            .lock()
            .expect("no task panics while recording")
    }

    pub fn record_completion(&self, observer_index: usize, summary: Summary) {
        self.lock()
            .record_completion(observer_index, summary, self.elapsed());
        self.completions.notify_waiters();
    }

    /// Waits until no acknowledged event of `epoch` or before is incomplete.
    pub async fn wait_until_complete(&self, epoch: Epoch) {
        loop {
            // A completion after this line ends the wait, even if it precedes the await.
            let completion = self.completions.notified();
            if !self.lock().has_pending_events(epoch) {
                return;
            }
            completion.await;
        }
    }

    /// Returns the report and the summaries to save.
    pub fn finish(self, target: &Target) -> (BenchReport, Vec<Summary>) {
        let mut measurements = std::mem::take(&mut *self.lock());
        measurements.abandon_pending_events(self.elapsed());
        let mut summaries = vec![target.first_summary.clone()];
        summaries.append(&mut measurements.sampled_summaries);
        summaries.extend(measurements.last_summary.take());
        let start_time = jiff::Timestamp::now() - self.elapsed();
        (measurements.into_report(target, start_time), summaries)
    }
}

impl Measurements {
    /// Returns the counters of the second that contains `time`.
    pub fn get_counts(&mut self, time: Duration) -> &mut Counts {
        &mut self.get_second(time).counts
    }

    /// Returns the second that contains `time`.
    pub fn get_second(&mut self, time: Duration) -> &mut Second {
        let index = time.as_secs() as usize;
        if index >= self.seconds.len() {
            self.seconds.resize_with(index + 1, Second::default);
        }
        &mut self.seconds[index]
    }

    /// Records that the events of `slices` were saved in `epoch`, `latency` after being sent.
    pub fn record_acknowledgement(
        &mut self,
        observer_index: usize,
        epoch: Epoch,
        slices: Vec<Slice>,
        latency: Duration,
    ) {
        self.first_epoch = Some(
            self.first_epoch
                .map_or(epoch, |first_epoch| first_epoch.min(epoch)),
        );
        for slice in slices {
            let second = self.get_second(slice.scheduled_at);
            second.counts.acknowledged_events += slice.event_count;
            (second.histograms.acknowledgement).record(latency, slice.event_count);
            if slice.scheduled_at >= self.warmup {
                self.histograms
                    .acknowledgement
                    .record(latency, slice.event_count);
                let [first, last] = self.measured_epochs.unwrap_or([epoch; 2]);
                self.measured_epochs = Some([first.min(epoch), last.max(epoch)]);
            }
            let observer = &mut self.observers[observer_index];
            match observer.completion_times.get(&epoch) {
                Some(&completed_at) => self.record_freshness(slice, completed_at),
                None => observer
                    .pending_slices
                    .entry(epoch)
                    .or_default()
                    .push(slice),
            }
        }
    }

    fn record_completion(&mut self, observer_index: usize, summary: Summary, now: Duration) {
        let observer = &mut self.observers[observer_index];
        observer.completion_times.insert(summary.epoch, now);
        for slice in observer
            .pending_slices
            .remove(&summary.epoch)
            .unwrap_or_default()
        {
            self.record_freshness(slice, now);
        }
        (self.announced_event_counts).insert(summary.epoch, summary.content.event_count);
        // An epoch's first announcement counts, so one observer's failover is not a gap.
        if self
            .last_summary
            .as_ref()
            .is_none_or(|last| last.epoch < summary.epoch)
        {
            self.record_gap(summary.epoch, now);
            self.get_counts(now).completed_epochs += 1;
            if summary.epoch.is_multiple_of(SUMMARY_SAMPLE_INTERVAL) {
                self.sampled_summaries.push(summary.clone());
            }
            self.last_summary = Some(summary);
        }
    }

    pub fn record_query(
        &mut self,
        scheduled_at: Duration,
        now: Duration,
        error: Option<ClientError>,
    ) {
        let latency = now.saturating_sub(scheduled_at);
        let second = self.get_second(scheduled_at);
        second.counts.queries += 1;
        second.counts.failed_queries += u64::from(error.is_some());
        second.histograms.query.record(latency, 1);
        if let Some(error) = error {
            self.query_failures.record_error(&error);
        }
        if scheduled_at >= self.warmup {
            self.histograms.query.record(latency, 1);
        }
    }

    /// Records that a subscriber to the change feed received the `row_count` changes of `epoch`.
    pub fn record_changes(&mut self, epoch: Epoch, row_count: u64, now: Duration) {
        let counts = self.get_counts(now);
        counts.change_epochs += 1;
        counts.change_rows += row_count;
        if now >= self.warmup {
            let delay = now.saturating_sub(self.find_completion_time(epoch).unwrap_or(now));
            self.histograms.change_delay.record(delay, 1);
        }
    }

    /// Returns the time of the first announcement of `epoch`.
    fn find_completion_time(&self, epoch: Epoch) -> Option<Duration> {
        let observers = self.observers.iter();
        (observers.filter_map(|it| it.completion_times.get(&epoch).copied())).min()
    }

    pub fn record_checkpoint(&mut self, epoch: Option<Epoch>, now: Duration) {
        self.get_second(now).checkpoint_epoch = epoch;
    }

    fn has_pending_events(&self, last_epoch: Epoch) -> bool {
        self.observers.iter().any(|observer| {
            observer
                .pending_slices
                .range(..=last_epoch)
                .next()
                .is_some()
        })
    }

    /// Records events that had no completion by `now`, which is a lower bound of their freshness.
    pub fn record_unfinished_events(&mut self, slice: Slice, now: Duration) {
        self.get_counts(slice.scheduled_at).unfinished_events += slice.event_count;
        self.record_freshness(slice, now);
    }

    fn abandon_pending_events(&mut self, now: Duration) {
        if self.has_pending_events(Epoch::MAX) {
            self.record_gap(
                self.last_summary
                    .as_ref()
                    .map_or(0, |summary| summary.epoch + 1),
                now,
            );
        }
        for index in 0..OBSERVER_COUNT {
            for slice in std::mem::take(&mut self.observers[index].pending_slices)
                .into_values()
                .flatten()
            {
                self.record_unfinished_events(slice, now);
            }
        }
    }

    /// Records the time from the first announcement of the epoch before `epoch` until `now`.
    fn record_gap(&mut self, epoch: Epoch, now: Duration) {
        let previous_time = (epoch.checked_sub(1))
            .and_then(|previous_epoch| self.find_completion_time(previous_epoch))
            .unwrap_or_default();
        let gap_ms = now.saturating_sub(previous_time).as_micros() as f64 / 1000.0;
        let second = self.get_second(now);
        second.longest_completion_gap_ms = second.longest_completion_gap_ms.max(gap_ms);
        if now >= self.warmup {
            self.longest_gap_ms = self.longest_gap_ms.max(gap_ms);
        }
    }

    fn record_freshness(&mut self, slice: Slice, completed_at: Duration) {
        let freshness = completed_at.saturating_sub(slice.scheduled_at);
        self.get_second(slice.scheduled_at)
            .histograms
            .freshness
            .record(freshness, slice.event_count);
        if slice.scheduled_at >= self.warmup {
            self.histograms
                .freshness
                .record(freshness, slice.event_count);
        }
    }

    fn into_report(self, target: &Target, start_time: jiff::Timestamp) -> BenchReport {
        let window_epochs = target.settings.trending.window_epochs as f64;
        let compute_fill = |epoch: Epoch| {
            (((epoch - self.first_epoch.unwrap_or(epoch)) + 1) as f64 / window_epochs).min(1.0)
        };
        let mut report = BenchReport {
            workload: target.workload.config().clone(),
            shards: vec![target.shard],
            start_unix_seconds: start_time.as_duration().as_secs_f64(),
            warmup_seconds: self.warmup.as_secs_f64(),
            measured_seconds: self.end_time.saturating_sub(self.warmup).as_secs_f64(),
            measured_epochs: self.measured_epochs,
            window_fill: self
                .measured_epochs
                .map_or([0.0; 2], |epochs| epochs.map(compute_fill)),
            longest_completion_gap_ms: self.longest_gap_ms,
            series: self.seconds,
            histograms: self.histograms,
            query_failures: self.query_failures,
            bulk_failures: self.bulk_failures,
            balance: None,
            errors: self.errors,
            format_version: super::report::FORMAT_VERSION,
            totals: Default::default(),
        };
        report.compute_totals();
        report
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    fn acknowledge(
        measurements: &mut Measurements,
        observer_index: usize,
        epoch: Epoch,
        scheduled_ms: u64,
    ) {
        let slice = Slice {
            scheduled_at: at(scheduled_ms),
            event_count: 10,
        };
        measurements.record_acknowledgement(observer_index, epoch, vec![slice], at(1));
    }

    fn complete(measurements: &mut Measurements, observer_index: usize, epoch: Epoch, now_ms: u64) {
        measurements.record_completion(
            observer_index,
            Summary::new(epoch, Default::default()),
            at(now_ms),
        );
    }

    #[test]
    fn freshness_runs_from_the_schedule_to_the_producers_own_observer() {
        let mut measurements = Measurements {
            warmup: at(1000),
            ..Measurements::default()
        };
        acknowledge(&mut measurements, 0, 1, 0);
        complete(&mut measurements, 0, 1, 1024);
        complete(&mut measurements, 1, 1, 1024);
        acknowledge(&mut measurements, 1, 2, 1000);
        complete(&mut measurements, 0, 2, 1128);
        complete(&mut measurements, 1, 2, 1512);
        // This acknowledgement arrives after its epoch's completion.
        acknowledge(&mut measurements, 0, 2, 1000);

        assert!(!measurements.has_pending_events(Epoch::MAX));
        let quantiles = measurements.histograms.freshness.compute_quantiles();
        assert_eq!((quantiles.p50, quantiles.max), (128.0, 512.0));
        let histograms = &measurements.seconds[0].histograms;
        assert_eq!(histograms.freshness.compute_quantiles().max, 1024.0);
        assert_eq!(histograms.acknowledgement.count_samples(), 10);
    }

    #[test]
    fn change_delay_runs_from_the_first_announcement() {
        let mut measurements = Measurements::default();
        complete(&mut measurements, 1, 1, 100);
        complete(&mut measurements, 0, 1, 110);
        measurements.record_changes(1, 5, at(164));
        measurements.record_changes(2, 7, at(200));
        let quantiles = measurements.histograms.change_delay.compute_quantiles();
        assert_eq!(quantiles.max, 64.0);
        let counts = measurements.get_counts(at(0));
        assert_eq!((counts.change_epochs, counts.change_rows), (2, 12));
    }

    #[test]
    fn a_stall_at_the_end_counts_as_a_gap_and_as_unfinished_events() {
        let mut measurements = Measurements::default();
        complete(&mut measurements, 0, 1, 100);
        acknowledge(&mut measurements, 0, 2, 100);
        measurements.abandon_pending_events(at(4196));
        assert_eq!(measurements.longest_gap_ms, 4096.0);
        assert_eq!(measurements.seconds[4].longest_completion_gap_ms, 4096.0);
        assert_eq!(
            measurements.histograms.freshness.compute_quantiles().p50,
            4096.0
        );
        assert_eq!(measurements.get_counts(at(0)).unfinished_events, 10);
    }
}
