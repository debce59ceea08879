//! Load at a fixed rate, whatever the cluster does.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use gyre_model::parse_duration;
use gyre_workload::{ProducerStream, Workload};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep_until};

use super::Target;
use super::readers::Readers;
use super::recorder::{Recorder, Slice};
use super::sender::{MAX_BATCH_EVENTS, StreamSender};
use crate::changes::SelectionArgs;
use crate::connection::ClusterClients;
use crate::output::print_diagnostic;
use crate::parallel::split_range;

/// The graph size at which the standard query and subscriber counts apply unscaled.
const FULL_EDGE_COUNT: u64 = 2_000_000_000;
const SLICES_PER_BATCH: u64 = 16;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(next_help_heading = "Open loop (the default)")]
pub(super) struct OpenLoopArgs {
    /// Length of the load, including the warmup
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    duration: Duration,
    /// Initial time that the quantiles omit
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    warmup: Duration,
    /// RFC 3339 time at which to begin, so that shards begin together
    #[arg(long, value_name = "TIME")]
    start_at: Option<jiff::Timestamp>,
    /// Time between one producer's batches
    #[arg(long, value_name = "DURATION", default_value = "20ms", value_parser = parse_duration)]
    batch_interval: Duration,
    /// Point queries per second, over all shards [default: 1,000 per 2 billion edges, at least 20]
    #[arg(long, value_name = "RATE")]
    queries: Option<u64>,
    /// Subscribers over all shards, one of them provisional [default: 100 per 2 billion edges, at least 3]
    #[arg(long, value_name = "COUNT")]
    subscribers: Option<u64>,
    /// Clients over all shards that read member pages, exports and old epochs without a pause
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    bulk_readers: u64,
    /// Subscribers to the change feed over all shards. The next two options select their rows
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    change_subscribers: u64,
    #[command(flatten)]
    change_selection: SelectionArgs,
    /// Time without a reply after which a producer or subscriber leaves even a healthy node
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_duration)]
    pub failover_timeout: Duration,
    /// Time to wait for outstanding events after the load
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_duration)]
    drain_timeout: Duration,
}

impl OpenLoopArgs {
    pub async fn run(
        &self,
        target: &Target,
        senders: Vec<StreamSender>,
    ) -> Result<(Vec<StreamSender>, Recorder)> {
        ensure!(
            target.settings.epochs.interval().is_some(),
            "the cluster seals epochs only on request; pass --events-per-epoch"
        );
        ensure!(
            self.warmup < self.duration,
            "--warmup must be shorter than --duration"
        );
        ensure!(
            !self.batch_interval.is_zero(),
            "--batch-interval must be positive"
        );
        let change_selection = self.change_selection.to_selection();
        ensure!(
            self.change_subscribers > 0 || change_selection == Default::default(),
            "--results and --min-rank-change need --change-subscribers"
        );
        let delay = self
            .start_at
            .and_then(|time| time.duration_since(jiff::Timestamp::now()).try_into().ok());
        let recorder = Recorder::new(Instant::now() + delay.unwrap_or_default(), self.warmup);

        let edge_count = target.workload.config().edge_count;
        let mut readers = Readers::start(target, &recorder);
        readers.add_subscribers(
            self.subscribers
                .unwrap_or((100 * edge_count / FULL_EDGE_COUNT).max(3)),
        );
        readers.add_bulk_readers(self.bulk_readers);
        readers.add_change_subscribers(self.change_subscribers, &change_selection);
        readers.add_queries(
            self.queries
                .unwrap_or((1000 * edge_count / FULL_EDGE_COUNT).max(20)),
            self.duration,
        );

        // Senders stop at `end_time` and are cancelled when `cancellation` is dropped.
        let (end_time, _) = watch::channel(self.duration);
        let (cancellation, _) = watch::channel(());
        let (failure_sender, mut failures) = tokio::sync::mpsc::unbounded_channel();
        let mut tasks = JoinSet::new();
        for sender in senders {
            // Staggered phases spread the producers' requests over the interval.
            let phase = (sender.receipts.stream_index as f64 * 0.618_034).fract();
            let mut task = SenderTask {
                observer_index: readers.choose_observer(sender.node_index),
                sender,
                recorder: recorder.clone(),
                end_time: end_time.subscribe(),
                next_slot: 0,
            };
            let timer = create_timer(
                recorder.started_at + self.batch_interval.mul_f64(phase),
                self.batch_interval,
            );
            let (mut cancellation, failure_sender) =
                (cancellation.subscribe(), failure_sender.clone());
            tasks.spawn(async move {
                tokio::select! {
                    result = task.run(timer) => {
                        _ = result.map_err(|error| failure_sender.send(error));
                    }
                    _ = cancellation.changed() => {}
                }
                task.record_refused_attempts();
                task.record_unsent_events();
                task.sender
            });
        }

        let mut senders = Vec::new();
        let wait_for_end = async {
            tokio::select! {
                () = sleep_until(recorder.started_at + self.duration) => {}
                () = print_progress(&recorder) => {}
                _ = tokio::signal::ctrl_c() => {
                    end_time.send_replace(recorder.elapsed());
                }
            }
            let drain = async {
                while let Some(sender) = tasks.join_next().await {
                    senders.push(sender.expect("a sender task panicked"));
                }
                recorder.wait_until_complete(gyre_model::Epoch::MAX).await;
            };
            tokio::select! {
                _ = tokio::time::timeout(self.drain_timeout, drain) => {}
                _ = tokio::signal::ctrl_c() => {}
            }
        };
        let failure = tokio::select! {
            biased;
            error = failures.recv() => error,
            error = readers.wait_for_failure() => Some(error),
            () = wait_for_end => None,
        };
        let failure = failure.or(failures.try_recv().ok());
        end_time.send_modify(|time| *time = recorder.elapsed().min(*time));
        drop(cancellation);
        senders.extend(tasks.join_all().await);
        let mut measurements = recorder.lock();
        measurements.end_time = *end_time.borrow();
        measurements
            .errors
            .extend(failure.map(|error| format!("{error:#}")));
        drop(measurements);
        Ok((senders, recorder))
    }
}

/// Sends one stream on its schedule.
///
/// A slot is a scheduled time. The events of a refused batch stay next in the stream while their
/// slots pass, so the accepted events are always a prefix of the stream.
struct SenderTask {
    sender: StreamSender,
    observer_index: usize,
    recorder: Recorder,
    end_time: watch::Receiver<Duration>,
    next_slot: u64,
}

impl SenderTask {
    async fn run(&mut self, mut timer: tokio::time::Interval) -> Result<()> {
        loop {
            timer.tick().await;
            let (now, end_time) = (self.recorder.elapsed(), *self.end_time.borrow());
            let due_count = self.sender.stream.count_due_events(now.min(end_time));
            while self.next_slot < due_count && self.send_batch(due_count).await? {}
            if now >= end_time && self.next_slot >= due_count {
                return Ok(());
            }
        }
    }

    /// Sends events for the slots before `due_count`, and returns whether those slots have passed.
    async fn send_batch(&mut self, due_count: u64) -> Result<bool> {
        let slots = self.next_slot..due_count.min(self.next_slot + MAX_BATCH_EVENTS);
        let batch = self.sender.prepare_batch(slots.end - slots.start);
        let slices = slice_slots(&self.sender.stream, slots.clone());
        let sent_at = Instant::now();
        let epoch = self.sender.try_send(&batch).await?;
        self.record_refused_attempts();
        let mut measurements = self.recorder.lock();
        match epoch {
            Some(epoch) => measurements.record_acknowledgement(
                self.observer_index,
                epoch,
                slices,
                sent_at.elapsed(),
            ),
            None => {
                let counts = measurements.get_counts(slices[0].scheduled_at);
                if !self.sender.stream.is_sheddable() {
                    counts.refused_events += batch.event_count;
                    return Ok(false);
                }
                // A late producer would otherwise upload all of its backlog just to have it refused.
                counts.refused_events += due_count - slots.start;
                self.next_slot = due_count;
                return Ok(true);
            }
        }
        self.next_slot = slots.end;
        Ok(true)
    }

    fn record_refused_attempts(&self) {
        if let attempt_count @ 1.. = self.sender.producer.take_refusal_count() {
            let scheduled_at = self.sender.stream.get_scheduled_time(self.next_slot);
            (self.recorder.lock().get_counts(scheduled_at)).refused_attempts += attempt_count;
        }
    }

    fn record_unsent_events(&self) {
        let due_count = self.sender.stream.count_due_events(*self.end_time.borrow());
        for slice in slice_slots(
            &self.sender.stream,
            self.next_slot..due_count.max(self.next_slot),
        ) {
            self.recorder
                .lock()
                .record_unfinished_events(slice, self.recorder.elapsed());
        }
    }
}

fn slice_slots(stream: &ProducerStream, slots: Range<u64>) -> Vec<Slice> {
    let slice_size = (slots.end - slots.start).div_ceil(SLICES_PER_BATCH).max(1);
    split_range(slots, slice_size)
        .map(|slots| Slice {
            scheduled_at: stream.get_scheduled_time(slots.start),
            event_count: slots.end - slots.start,
        })
        .collect()
}

fn create_timer(first_tick: Instant, period: Duration) -> tokio::time::Interval {
    let mut timer = interval_at(first_tick, period);
    timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
    timer
}

/// Periodically prints a recent second to standard error. It never returns.
async fn print_progress(recorder: &Recorder) {
    let mut timer = create_timer(recorder.started_at + PROGRESS_INTERVAL, PROGRESS_INTERVAL);
    loop {
        timer.tick().await;
        let index = recorder.elapsed().as_secs() - 3;
        let second = recorder
            .lock()
            .get_second(Duration::from_secs(index))
            .clone();
        print_diagnostic(format_args!(
            "second {index:>4}: {} events acknowledged, {} refused, {} epochs completed, freshness p99 so far {:.0} ms",
            second.counts.acknowledged_events,
            second.counts.refused_events,
            second.counts.completed_epochs,
            second.histograms.freshness.compute_quantiles().p99,
        ));
    }
}

/// Sends the first stream of `workload` at its rate, without measuring and without catching up
/// after an outage.
pub(crate) async fn send_stream_forever(
    cluster: &ClusterClients,
    workload: &Workload,
    batch_interval: Duration,
) -> Result<()> {
    let mut cluster = cluster.clone();
    cluster.client = cluster
        .client
        .with_timeouts(Duration::from_secs(2), Duration::MAX);
    let mut sender = StreamSender::open(&cluster, workload, 0, true).await?;
    let event_count = sender.stream.count_due_events(batch_interval);
    let mut timer = create_timer(Instant::now(), batch_interval);
    loop {
        timer.tick().await;
        sender.try_send(&sender.prepare_batch(event_count)).await?;
        sender.receipts.event_counts.clear();
        sender.receipts.log_ranges.clear();
    }
}
