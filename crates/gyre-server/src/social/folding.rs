//! Folds the input of many epochs into one: the final edges and seeds, and the window's messages.

use std::hash::Hash;
use std::sync::Arc;

use gyre_dataflow::codec::{decode, encode_into};
use gyre_dataflow::{InputBatch, Job};
use gyre_model::{AccountId, BatchWriter, Epoch, GraphEvent, JobSettings, SummaryContent};
use gyre_service::control::Summary;
use gyre_social::SocialJob;
use hashbrown::HashSet;
use serde::{Deserialize, Serialize};

use super::decode_batch;
use crate::history::BATCH_BYTES;
use crate::{ApiError, EpochFolding, InputCompactor, InputFolding};

/// An event on its way to a compactor.
#[derive(Serialize, Deserialize)]
enum Change<'a> {
    Edge {
        source: AccountId,
        target: AccountId,
        is_present: bool,
    },
    Seed {
        account: AccountId,
        is_present: bool,
    },
    Message {
        source: AccountId,
        #[serde(borrow)]
        topics: Vec<&'a str>,
    },
}

/// The [`InputFolding`] of the built-in job with these settings.
pub(crate) struct SocialFolding(pub JobSettings);

impl InputFolding for SocialFolding {
    fn get_window_start(&self, epoch: Epoch) -> Epoch {
        (epoch + 1).saturating_sub(self.0.trending.window_epochs)
    }

    fn split_batch(
        &self,
        result_epoch: Epoch,
        epoch: Epoch,
        payload: &[u8],
        emit: &mut dyn FnMut(u64, &[u8]),
    ) -> Result<(), ApiError> {
        let batch = decode_batch(payload)?;
        let mut buffer = Vec::new();
        let mut emit_change = |key, change: Change| {
            buffer.clear();
            encode_into(&change, &mut buffer);
            emit(key, &buffer);
        };
        for event in batch.graph_events() {
            let is_present = matches!(
                event,
                GraphEvent::Follow { .. } | GraphEvent::AddSeed { .. }
            );
            match event {
                GraphEvent::Follow { source, target } | GraphEvent::Unfollow { source, target } => {
                    emit_change(
                        source,
                        Change::Edge {
                            source,
                            target,
                            is_present,
                        },
                    );
                }
                GraphEvent::AddSeed { source: account }
                | GraphEvent::RemoveSeed { source: account } => {
                    emit_change(
                        account,
                        Change::Seed {
                            account,
                            is_present,
                        },
                    );
                }
            }
        }
        if epoch >= self.get_window_start(result_epoch) {
            for message in batch.messages() {
                let source = message.source;
                let topics = message.topics.map(decode_topic).collect();
                // Messages have no order, so the key also spreads those of one author.
                emit_change(source ^ epoch, Change::Message { source, topics });
            }
        }
        Ok(())
    }

    fn create_compactor(&self) -> Box<dyn InputCompactor> {
        Box::new(Compactor::default())
    }
}

impl EpochFolding for SocialFolding {
    fn select_expiring_events(&self, batch: &InputBatch) -> Result<InputBatch, ApiError> {
        let mut writer = BatchWriter::new();
        for message in decode_batch(&batch.payload)?.messages() {
            (writer.push_message(message.source, message.topics.map(decode_topic)))
                .expect("a saved message is within the limits");
        }
        Ok(InputBatch::new(
            batch.offset,
            writer.event_count(),
            writer.finish(),
        ))
    }

    fn create_job(&self, epoch: Epoch, summary: &Summary) -> Result<Arc<dyn Job>, ApiError> {
        Ok(SocialJob::new(self.0.clone()).resume_from_snapshot(epoch, &summary.payload)?)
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

fn decode_topic(topic: &[u8]) -> &str {
    str::from_utf8(topic).expect("a saved topic is UTF-8")
}

#[derive(Default)]
struct Compactor {
    edges: HashSet<(AccountId, AccountId)>,
    seeds: HashSet<AccountId>,
    /// The messages so far.
    output: BatchSequence,
}

impl InputCompactor for Compactor {
    fn push_event(&mut self, event: &[u8]) -> Result<(), ApiError> {
        match decode(event)? {
            Change::Edge {
                source,
                target,
                is_present,
            } => {
                update_set(&mut self.edges, (source, target), is_present);
            }
            Change::Seed {
                account,
                is_present,
            } => update_set(&mut self.seeds, account, is_present),
            Change::Message { source, topics } => (self.output.get_writer())
                .push_message(source, topics)
                .expect("a saved message is within the limits"),
        }
        Ok(())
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

fn update_set<T: Eq + Hash>(set: &mut HashSet<T>, element: T, is_present: bool) {
    if is_present {
        set.insert(element);
    } else {
        set.remove(&element);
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
