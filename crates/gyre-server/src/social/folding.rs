//! Folds the input of many epochs into one: the final edges and seeds, and the window's messages.

use std::sync::Arc;

use gyre_cluster::control::Summary;
use gyre_dataflow::{InputBatch, Job};
use gyre_model::api::ErrorCode;
use gyre_model::{AccountId, Batch, BatchWriter, Epoch, GraphEvent, JobSettings, SummaryContent};
use gyre_social::SocialJob;
use hashbrown::HashSet;

use super::decode_summary;
use crate::{ApiError, InputCompactor, InputFolding};

const BATCH_BYTES: usize = 1 << 20;

/// The peak is during the growth of a hash table, when the old and the new one exist.
const COMPACTOR_BYTES_PER_ELEMENT: u64 = 64;

// The terms of the job's peak memory. `journal/history.md` compares them with measurements.
const JOB_BASE_BYTES: u64 = 16 << 20;
const JOB_BYTES_PER_EDGE: u64 = 72;
const JOB_BYTES_PER_ACCOUNT: u64 = 1200;
const JOB_BYTES_PER_ACCOUNT_ITERATION: u64 = 8;
const JOB_BYTES_PER_MENTION: u64 = 300;
const JOB_BYTES_PER_TOPIC_BYTE: u64 = 4;

/// The [`InputFolding`] of the built-in job with these settings.
pub(super) struct SocialFolding(pub JobSettings);

fn decode_batch(payload: &[u8]) -> Result<Batch<'_>, ApiError> {
    Batch::new(payload).map_err(|error| ApiError::new(ErrorCode::Internal, error))
}

impl InputFolding for SocialFolding {
    fn get_window_start(&self, epoch: Epoch) -> Epoch {
        (epoch + 1).saturating_sub(self.0.trending.window_epochs)
    }

    fn create_compactor(&self, epoch: Epoch) -> Box<dyn InputCompactor> {
        Box::new(Compactor {
            window_start: self.get_window_start(epoch),
            ..Compactor::default()
        })
    }

    fn create_job(&self, summary: &Summary) -> Result<Arc<dyn Job>, ApiError> {
        // The automatic value depends on earlier epochs. It is 0 only without seeds.
        let units_per_seed = decode_summary(summary)?.content.units_per_seed;
        let mut settings = self.0.clone();
        settings.rank.units_per_seed = Some(units_per_seed.max(1));
        Ok(Arc::new(SocialJob::new(settings)))
    }

    fn estimate_job_bytes(&self, summary: &Summary, input: &[InputBatch]) -> Result<u64, ApiError> {
        let content = decode_summary(summary)?.content;
        let (mut graph_event_count, mut message_bytes) = (0, 0);
        for batch in input {
            let batch = decode_batch(&batch.payload)?;
            graph_event_count += batch.graph_events().len() as u64;
            message_bytes += (batch.messages().flat_map(|message| message.topics))
                .map(|topic| JOB_BYTES_PER_MENTION + JOB_BYTES_PER_TOPIC_BYTE * topic.len() as u64)
                .sum::<u64>();
        }
        let seed_count = graph_event_count.saturating_sub(content.edge_count);
        let bytes_per_account = JOB_BYTES_PER_ACCOUNT
            + JOB_BYTES_PER_ACCOUNT_ITERATION * u64::from(self.0.rank.iterations);
        Ok(JOB_BASE_BYTES
            + content.edge_count * JOB_BYTES_PER_EDGE
            + (content.account_count + seed_count) * bytes_per_account
            + message_bytes)
    }

    fn is_output_expected(&self, summary: &Summary, output: &[u8]) -> bool {
        // The folded epoch has other events than the original one.
        let decode_results = |payload| {
            SummaryContent::decode(payload).map(|content| SummaryContent {
                event_count: 0,
                ..content
            })
        };
        let results = (decode_results(output), decode_results(&summary.payload));
        matches!(results, (Ok(actual), Ok(expected)) if actual == expected)
    }
}

#[derive(Default)]
struct Compactor {
    window_start: Epoch,
    edges: HashSet<(AccountId, AccountId)>,
    seeds: HashSet<AccountId>,
    /// The messages so far.
    output: BatchSequence,
}

impl InputCompactor for Compactor {
    fn push_batch(&mut self, epoch: Epoch, payload: &[u8]) -> Result<(), ApiError> {
        let batch = decode_batch(payload)?;
        for event in batch.graph_events() {
            match event {
                GraphEvent::Follow { source, target } if source == target => false,
                GraphEvent::Follow { source, target } => self.edges.insert((source, target)),
                GraphEvent::Unfollow { source, target } => self.edges.remove(&(source, target)),
                GraphEvent::AddSeed { source } => self.seeds.insert(source),
                GraphEvent::RemoveSeed { source } => self.seeds.remove(&source),
            };
        }
        if epoch >= self.window_start {
            for message in batch.messages() {
                let topics = (message.topics)
                    .map(|topic| str::from_utf8(topic).expect("a saved topic is UTF-8"));
                (self.output.get_writer())
                    .push_message(message.source, topics)
                    .expect("a saved message is within the limits");
            }
        }
        Ok(())
    }

    fn estimate_bytes(&self) -> u64 {
        let element_count = (self.edges.len() + self.seeds.len()) as u64;
        element_count * COMPACTOR_BYTES_PER_ELEMENT
            + (self.output.batches.len() * BATCH_BYTES) as u64
    }

    fn finish(self: Box<Self>) -> Vec<InputBatch> {
        let mut output = self.output;
        let follows =
            sort_set(self.edges).map(|(source, target)| GraphEvent::Follow { source, target });
        let seeds = sort_set(self.seeds).map(|source| GraphEvent::AddSeed { source });
        for event in follows.chain(seeds) {
            output.get_writer().push_graph_event(event);
        }
        output.finish_batch();
        output.batches
    }
}

fn sort_set<T: Ord>(set: HashSet<T>) -> impl Iterator<Item = T> {
    let mut elements = Vec::from_iter(set);
    elements.sort_unstable();
    elements.into_iter()
}

/// Splits a sequence of events into batches of about [`BATCH_BYTES`].
#[derive(Default)]
struct BatchSequence {
    batches: Vec<InputBatch>,
    writer: BatchWriter,
    next_offset: u64,
}

impl BatchSequence {
    fn get_writer(&mut self) -> &mut BatchWriter {
        if self.writer.byte_count() >= BATCH_BYTES {
            self.finish_batch();
        }
        &mut self.writer
    }

    fn finish_batch(&mut self) {
        let writer = std::mem::take(&mut self.writer);
        let event_count = writer.event_count();
        if event_count > 0 {
            let batch = InputBatch::new(self.next_offset, event_count, writer.finish());
            self.batches.push(batch);
            self.next_offset += u64::from(event_count);
        }
    }
}
