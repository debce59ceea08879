//! Epochs of a fixed size, as fast as the cluster completes them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use gyre_client::EventBatch;
use gyre_workload::ProducerStream;
use tokio::time::Instant;

use super::Target;
use super::readers::Readers;
use super::recorder::{Recorder, Slice};
use super::sender::{StreamSender, encode_events};
use crate::workload_args::parse_count;

/// An epoch takes the events of 100 ms of the stream, as in `gyre generate`.
pub(super) const EPOCHS_PER_STREAM_SECOND: u64 = 10;
/// The number of epochs that are generated ahead, in parallel.
const PREPARED_EPOCHS: usize = 16;
/// A producer sends this many consecutive epochs. Within a partition they need not wait for each
/// other's commit, and changing partitions spreads the decoding over the workers.
const EPOCHS_PER_PRODUCER: u64 = 4;

#[derive(clap::Args)]
#[command(next_help_heading = "Closed loop (needs interval_ms = 0 in the job file)")]
pub(super) struct ClosedLoopArgs {
    /// Send epochs of this many events, each as one batch, as fast as they complete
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
        let first_epoch = target.first_summary.epoch + 1;
        let observer_indexes: Vec<_> = (senders.iter())
            .map(|sender| readers.choose_observer(sender.node_index))
            .collect();
        let generator = Arc::new(EpochGenerator::new(&senders));
        let start_generation = |ordinal| {
            let generator = Arc::clone(&generator);
            tokio::task::spawn_blocking(move || generator.generate_epoch(ordinal))
        };
        let send_epoch = |(ordinal, batch): (u64, EventBatch)| {
            let epoch = first_epoch + ordinal;
            let mut event_count = 0;
            for (sender, (_, indexes)) in senders.iter_mut().zip(generator.list_parts(ordinal)) {
                sender.record_events(epoch, indexes.end - indexes.start);
                event_count += indexes.end - indexes.start;
            }
            let sender_index = (ordinal / EPOCHS_PER_PRODUCER) as usize % senders.len();
            let request = senders[sender_index].producer.send_epoch(epoch, &batch);
            let (recorder, observer_index) = (&recorder, observer_indexes[sender_index]);
            async move {
                let scheduled_at = recorder.elapsed();
                tokio::spawn(request).await??;
                let slices = vec![Slice {
                    scheduled_at,
                    event_count,
                }];
                let latency = recorder.elapsed() - scheduled_at;
                recorder
                    .lock()
                    .record_acknowledgement(observer_index, epoch, slices, latency);
                recorder.wait_until_complete(epoch).await;
                anyhow::Ok(())
            }
        };
        let send_epochs = stream::iter(0..self.epochs)
            .map(start_generation)
            .buffered(PREPARED_EPOCHS)
            .err_into()
            .map_ok(send_epoch)
            .try_buffered(self.epochs_in_flight as usize)
            .try_collect::<()>();
        tokio::select! {
            result = send_epochs => result?,
            error = readers.wait_for_failure() => return Err(error),
        }
        recorder.lock().end_time = recorder.elapsed();
        try_join_all(senders.iter_mut().map(StreamSender::save_cursor)).await?;
        Ok((senders, recorder))
    }
}

/// Generates each epoch as one batch: the events of every stream, in the order of the streams.
struct EpochGenerator {
    /// Each with the index of its first event in this run.
    streams: Vec<(Arc<ProducerStream>, u64)>,
    is_binary: bool,
}

impl EpochGenerator {
    fn new(senders: &[StreamSender]) -> Self {
        let get_start =
            |sender: &StreamSender| (Arc::clone(&sender.stream), sender.receipts.first_index);
        Self {
            streams: senders.iter().map(get_start).collect(),
            is_binary: senders.iter().any(|sender| sender.is_binary),
        }
    }

    /// Returns the indexes of each stream's events in the run's epoch number `ordinal`.
    fn list_parts(&self, ordinal: u64) -> impl Iterator<Item = (&ProducerStream, Range<u64>)> {
        self.streams.iter().map(move |(stream, first_index)| {
            let [start, end] = [ordinal, ordinal + 1].map(|ordinal| {
                let elapsed = Duration::from_millis(ordinal * 1000 / EPOCHS_PER_STREAM_SECOND);
                first_index + stream.count_due_events(elapsed)
            });
            (&**stream, start..end)
        })
    }

    fn generate_epoch(&self, ordinal: u64) -> (u64, EventBatch) {
        (
            ordinal,
            encode_events(self.list_parts(ordinal), self.is_binary),
        )
    }
}
