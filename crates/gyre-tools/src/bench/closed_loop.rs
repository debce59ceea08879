//! Epochs of a fixed size, as fast as the cluster completes them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use gyre_model::Epoch;
use tokio::sync::mpsc::{Receiver, channel};
use tokio::time::{Instant, sleep};

use super::Target;
use super::readers::Readers;
use super::recorder::{Recorder, Slice};
use super::sender::{MAX_BATCH_EVENTS, PreparedBatch, StreamSender};
use crate::parallel::split_range;
use crate::workload_args::parse_count;

/// An epoch takes the events of 100 ms of the stream, as in `gyre generate`.
pub(super) const EPOCHS_PER_STREAM_SECOND: u64 = 10;
/// The number of epochs that each producer generates ahead.
const PREPARED_EPOCHS: usize = 2;
const OVERLOAD_BACKOFF: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
#[command(next_help_heading = "Closed loop (needs interval_ms = 0 in the job file)")]
pub(super) struct ClosedLoopArgs {
    /// Send and seal epochs of this many events as fast as they complete
    #[arg(long, value_name = "COUNT", value_parser = parse_count, conflicts_with_all = ["rate", "shard", "duration", "warmup"])]
    pub events_per_epoch: Option<u64>,
    /// Number of epochs
    #[arg(
        long,
        value_name = "COUNT",
        default_value_t = 100,
        requires = "events_per_epoch"
    )]
    epochs: u64,
    /// Number of epochs that may be sent but not complete
    #[arg(long, value_name = "COUNT", default_value_t = 8, requires = "events_per_epoch", value_parser = clap::value_parser!(u64).range(1..))]
    epochs_in_flight: u64,
}

impl ClosedLoopArgs {
    pub async fn run(
        &self,
        target: &Target,
        mut senders: Vec<StreamSender>,
    ) -> Result<(Vec<StreamSender>, Recorder)> {
        ensure!(
            target.settings.epochs.interval().is_none(),
            "--events-per-epoch needs a cluster whose job file has interval_ms = 0"
        );
        let recorder = Recorder::new(Instant::now(), Duration::ZERO);
        let mut readers = Readers::start(target, &recorder);
        let mut producers: Vec<_> = (senders.iter_mut())
            .map(|sender| {
                let parts = spawn_generator(sender, self.epochs);
                (readers.choose_observer(sender.node_index), parts, sender)
            })
            .collect();
        let send_epochs = async {
            let mut epochs = Vec::new();
            for ordinal in 0..self.epochs {
                if let Some(oldest_ordinal) = ordinal.checked_sub(self.epochs_in_flight) {
                    recorder
                        .wait_until_complete(epochs[oldest_ordinal as usize])
                        .await;
                }
                let parts = producers.iter_mut().map(|(observer_index, parts, sender)| {
                    send_part(sender, parts, *observer_index, &recorder)
                });
                let epoch = try_join_all(parts)
                    .await?
                    .into_iter()
                    .flatten()
                    .max()
                    .expect("an epoch has at least one event");
                target.cluster.client.seal_epoch(epoch).await?;
                epochs.push(epoch);
            }
            if let Some(&epoch) = epochs.last() {
                recorder.wait_until_complete(epoch).await;
            }
            anyhow::Ok(())
        };
        tokio::select! {
            result = send_epochs => result?,
            error = readers.wait_for_failure() => return Err(error),
        }
        recorder.lock().end_time = recorder.elapsed();
        Ok((senders, recorder))
    }
}

/// Generates the batches of `sender` for each of `epoch_count` epochs on another thread, which
/// keeps generation out of the sequence of sending and sealing.
fn spawn_generator(sender: &StreamSender, epoch_count: u64) -> Receiver<Vec<PreparedBatch>> {
    let (queue, receiver) = channel(PREPARED_EPOCHS);
    let (stream, mut generate_batch) = (Arc::clone(&sender.stream), sender.build_generator());
    let count_events = move |ordinal| {
        stream.count_due_events(Duration::from_millis(
            ordinal * 1000 / EPOCHS_PER_STREAM_SECOND,
        ))
    };
    std::thread::spawn(move || {
        (0..epoch_count).try_for_each(|ordinal| {
            let events = count_events(ordinal)..count_events(ordinal + 1);
            let batches = split_range(events, MAX_BATCH_EVENTS)
                .map(|chunk| generate_batch(chunk.end - chunk.start));
            queue.blocking_send(batches.collect()).ok()
        })
    });
    receiver
}

/// Sends one producer's events of the next epoch, and returns the epoch that got them.
async fn send_part(
    sender: &mut StreamSender,
    parts: &mut Receiver<Vec<PreparedBatch>>,
    observer_index: usize,
    recorder: &Recorder,
) -> Result<Option<Epoch>> {
    let scheduled_at = recorder.elapsed();
    let mut last_epoch = None;
    for batch in parts.recv().await.context("a generator thread failed")? {
        let sent_at = Instant::now();
        let epoch = loop {
            if let Some(epoch) = sender.try_send(&batch).await? {
                break epoch;
            }
            recorder.lock().get_counts(scheduled_at).refused_events += batch.event_count;
            sleep(OVERLOAD_BACKOFF).await;
        };
        let slice = Slice {
            scheduled_at,
            event_count: batch.event_count,
        };
        recorder.lock().record_acknowledgement(
            observer_index,
            epoch,
            vec![slice],
            sent_at.elapsed(),
        );
        last_epoch = Some(epoch);
    }
    Ok(last_epoch)
}
