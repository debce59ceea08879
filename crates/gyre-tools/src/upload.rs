//! Resumable, exactly-once sending of many batches through one or more producers.
//!
//! By default, each batch's cursor is a hash of its producer's batches so far. A repeated upload
//! skips the saved batches, and the hash proves that they are the same ones.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use gyre_client::{EventBatch, Producer};
use gyre_model::{BatchWriter, Epoch, GraphEvent};
use indicatif::{HumanCount, ProgressBar};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::output::create_progress_bar;
use crate::parallel::run_blocking;

/// What an upload did.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub(crate) struct UploadTotals {
    pub saved_event_count: u64,
    /// Events that an earlier upload had saved.
    pub skipped_event_count: u64,
    /// The last epoch that received a batch, from this upload or an earlier one.
    pub last_epoch: Option<Epoch>,
}

impl UploadTotals {
    pub fn add(&mut self, other: Self) {
        self.saved_event_count += other.saved_event_count;
        self.skipped_event_count += other.skipped_event_count;
        self.last_epoch = self.last_epoch.max(other.last_epoch);
    }
}

impl std::fmt::Display for UploadTotals {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "saved {} events",
            HumanCount(self.saved_event_count)
        )?;
        if let Some(epoch) = self.last_epoch.filter(|_| self.saved_event_count > 0) {
            write!(formatter, ", the last in epoch {epoch}")?;
        }
        if self.skipped_event_count > 0 {
            write!(
                formatter,
                "; {} were already saved",
                HumanCount(self.skipped_event_count)
            )?;
        }
        Ok(())
    }
}

/// A batch with the number of its events.
pub(crate) struct CountedBatch {
    pub batch: EventBatch,
    pub event_count: u32,
}

impl From<BatchWriter> for CountedBatch {
    fn from(writer: BatchWriter) -> Self {
        Self {
            event_count: writer.event_count(),
            batch: writer.into(),
        }
    }
}

pub(crate) struct Upload {
    /// The producers, by the index that batches name.
    pub producers: BTreeMap<u64, Producer>,
    pub is_initial: bool,
    /// Whether the batches have cursors of their own, and start after the saved ones.
    pub has_cursors: bool,
    /// The total for the progress bar, if it is known.
    pub event_count: Option<u64>,
}

impl Upload {
    /// Sends each batch through the producer with its index. `batches` may block.
    pub async fn run(
        self,
        batches: impl Iterator<Item = Result<(u64, impl Into<CountedBatch>)>> + Send + 'static,
    ) -> Result<UploadTotals> {
        let progress_bar = create_progress_bar(self.event_count);
        let mut tasks = JoinSet::new();
        let mut queues = BTreeMap::new();
        for (index, producer) in self.producers {
            let (sender, receiver) = mpsc::channel(1);
            queues.insert(index, sender);
            tasks.spawn(send_batches(
                producer,
                receiver,
                self.is_initial,
                self.has_cursors,
                progress_bar.clone(),
            ));
        }
        let reader = tokio::spawn(run_blocking(move || -> Result<()> {
            for batch in batches {
                let (index, batch) = batch?;
                let batch: CountedBatch = batch.into();
                if batch.event_count > 0 && queues[&index].blocking_send(batch).is_err() {
                    break;
                }
            }
            Ok(())
        }));

        let mut totals = UploadTotals::default();
        let describe_progress = || {
            format!(
                "stopped after {} events were saved",
                HumanCount(progress_bar.position())
            )
        };
        while let Some(result) = tasks.join_next().await {
            totals.add(result?.with_context(describe_progress)?);
        }
        reader.await?.with_context(describe_progress)?;
        Ok(totals)
    }
}

async fn send_batches(
    mut producer: Producer,
    mut batches: mpsc::Receiver<CountedBatch>,
    is_initial: bool,
    has_cursors: bool,
    progress_bar: ProgressBar,
) -> Result<UploadTotals> {
    let mut totals = UploadTotals::default();
    let (mut batch_count, mut hash) = (0, 0);
    // The last batch of an interrupted run over the same input may still be in flight.
    producer.accept_equal_batches();
    let saved_batch_count = if has_cursors {
        0
    } else {
        producer.next_sequence()
    };
    let mismatch = describe_mismatch(&producer);
    while let Some(CountedBatch {
        mut batch,
        event_count,
    }) = batches.recv().await
    {
        let event_count = u64::from(event_count);
        if !has_cursors {
            hash = xxh3_64_with_seed(batch.body(), hash);
            batch.cursor = Some(format!("{hash:016x}"));
        }
        batch.is_initial = is_initial;
        batch_count += 1;
        if batch_count > saved_batch_count {
            totals.last_epoch = Some(producer.send(&batch).await?.epoch);
            totals.saved_event_count += event_count;
            progress_bar.inc(event_count);
        } else {
            totals.skipped_event_count += event_count;
            if batch_count == saved_batch_count {
                ensure!(batch.cursor.as_deref() == producer.cursor(), mismatch);
                totals.last_epoch = Some(producer.repeat_last_batch(&batch).await?.epoch);
                progress_bar.inc(totals.skipped_event_count);
            }
        }
    }
    ensure!(batch_count >= saved_batch_count, mismatch);
    Ok(totals)
}

pub(crate) fn describe_mismatch(producer: &Producer) -> String {
    format!(
        "producer {:?} has saved {} batches of different input; pass another --producer to send this input from its start",
        producer.name(),
        producer.next_sequence(),
    )
}

pub(crate) fn encode_graph_events(events: impl IntoIterator<Item = GraphEvent>) -> BatchWriter {
    let mut writer = BatchWriter::new();
    events
        .into_iter()
        .for_each(|event| writer.push_graph_event(event));
    writer
}
