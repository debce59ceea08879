//! The rules for receipts, and for what the log holds of the recorder's batches.

use std::collections::{BTreeMap, HashMap};

use gyre_model::{Epoch, Event};

use super::own_graph::get_own_source;
use super::reads::Completions;
use super::{Report, Rule};
use crate::history::{History, MARKER_ACCOUNT, Operation, Receipt, SentBatch, Time};
use crate::saved_log::SavedBatch;

/// The epoch, partition and offset of an event. Events apply in this order.
type InputPosition = (Epoch, u32, u64);

/// All attempts to save one batch.
pub(super) struct Attempts<'a> {
    batch: &'a SentBatch,
    pub first_invoked_at: Time,
    pub first_acknowledged_at: Time,
    pub receipts: Vec<Receipt>,
    is_always_refused: bool,
}

/// Groups the appends of `history` by the name of their batch.
pub(super) fn group_attempts(history: &History) -> BTreeMap<&str, Attempts<'_>> {
    let mut groups = BTreeMap::new();
    for record in &history.records {
        let Operation::Append { batch, reply } = &record.operation else {
            continue;
        };
        let attempts = groups.entry(batch.name.as_str()).or_insert(Attempts {
            batch,
            first_invoked_at: record.invoked_at,
            first_acknowledged_at: Time::MAX,
            receipts: Vec::new(),
            is_always_refused: true,
        });
        attempts.first_invoked_at = attempts.first_invoked_at.min(record.invoked_at);
        if let Ok(receipt) = reply {
            attempts.first_acknowledged_at =
                attempts.first_acknowledged_at.min(record.completed_at);
            attempts.receipts.push(*receipt);
        }
        attempts.is_always_refused &= reply.as_ref().is_err_and(|failure| failure.is_refusal());
    }
    groups
}

pub(super) fn check_receipts(history: &History, report: &mut Report) {
    let completions = Completions::new(history);
    let mut receipts_by_producer: BTreeMap<&str, BTreeMap<u64, Receipt>> = BTreeMap::new();
    for (name, attempts) in group_attempts(history) {
        let Some((&receipt, repeated_receipts)) = attempts.receipts.split_first() else {
            continue;
        };
        for repeated in repeated_receipts {
            report.require(Rule::RetryRepeatsReceipt, *repeated == receipt, || {
                format!("batch {name} got {receipt:?}, then {repeated:?}")
            });
        }
        let complete_epoch = completions.get_epoch_before(attempts.first_invoked_at);
        report.require(Rule::CompleteEpochIsClosed, Some(receipt.epoch) > complete_epoch, || {
            format!("batch {name} got {receipt:?}, but was sent after epoch {complete_epoch:?} completed")
        });
        if let Some((producer, sequence)) = &attempts.batch.producer {
            receipts_by_producer
                .entry(producer)
                .or_default()
                .insert(*sequence, receipt);
        }
    }
    for (producer, receipts) in receipts_by_producer {
        for (earlier, later) in receipts.iter().zip(receipts.iter().skip(1)) {
            report.require(Rule::ProducerOrder, earlier.1 < later.1, || {
                format!("producer {producer} got {earlier:?} and {later:?}")
            });
        }
    }

    // For each node, the times of its anonymous receipts, with the greatest receipt until then.
    let mut anonymous_receipts: HashMap<usize, Vec<(Time, Receipt)>> = HashMap::new();
    for record in &history.records {
        match &record.operation {
            Operation::Append { batch, reply } => {
                let is_consistent = match reply {
                    Ok(_) => !batch.is_invalid,
                    Err(failure) => batch.is_invalid || !matches!(failure.status, Some(400 | 409)),
                };
                report.require(Rule::Validation, is_consistent, || format!("{record:?}"));
                if let (None, Ok(receipt)) = (&batch.producer, reply) {
                    let receipts = anonymous_receipts.entry(record.node).or_default();
                    let earlier_count =
                        receipts.partition_point(|&(time, _)| time < record.invoked_at);
                    if let Some((_, earlier)) = receipts[..earlier_count].last() {
                        report.require(Rule::ProducerOrder, earlier < receipt, || {
                            format!("after {earlier:?}: {record:?}")
                        });
                    }
                    let greatest = receipts
                        .last()
                        .map_or(*receipt, |(_, last)| *last.max(receipt));
                    receipts.push((record.completed_at, greatest));
                }
            }
            Operation::ProducerPosition {
                acknowledged_count,
                reply: Ok(position),
            } => {
                let expected_cursor = Some((acknowledged_count - 1).to_string());
                report.require(
                    Rule::ProducerPosition,
                    position.next_sequence == *acknowledged_count
                        && position.cursor == expected_cursor,
                    || format!("{record:?}"),
                );
            }
            _ => {}
        }
    }
}

/// The recorder's part of the log.
#[derive(Default)]
pub(super) struct SavedInput {
    last_position: InputPosition,
    next_offsets: HashMap<u32, u64>,
    own_events: HashMap<InputPosition, Event>,
    marker_positions: BTreeMap<String, Vec<InputPosition>>,
}

impl SavedInput {
    pub fn add_batch(&mut self, batch: &SavedBatch, report: &mut Report) {
        let position = (batch.epoch, batch.partition, batch.offset);
        let next_offset = self.next_offsets.entry(batch.partition).or_default();
        report.require(
            Rule::LogIsContiguous,
            position >= self.last_position && batch.offset == *next_offset,
            || {
                format!(
                    "a batch at {position:?} follows {:?}; expected offset {next_offset}",
                    self.last_position
                )
            },
        );
        *next_offset = batch.offset + batch.events.len() as u64;
        self.last_position = position;
        for (event, offset) in batch.events.iter().zip(batch.offset..) {
            if get_own_source(event).is_none() {
                continue;
            }
            let position = (batch.epoch, batch.partition, offset);
            self.own_events.insert(position, event.clone());
            if let Event::Message {
                source: MARKER_ACCOUNT,
                topics,
            } = event
            {
                self.marker_positions
                    .entry(topics.concat())
                    .or_default()
                    .push(position);
            }
        }
    }

    pub fn compare_with_history(&self, history: &History, report: &mut Report) {
        let groups = group_attempts(history);
        let last_epoch = history.find_last_epoch();
        for (name, attempts) in &groups {
            let events = &attempts.batch.events;
            let positions = self
                .marker_positions
                .get(*name)
                .map_or(&[][..], Vec::as_slice);
            let describe = || {
                format!(
                    "batch {name} with receipt {:?} is saved at {positions:?}",
                    attempts.receipts.first()
                )
            };
            let is_whole = |&(epoch, partition, offset): &InputPosition| {
                events.iter().zip(offset..).all(|(event, offset)| {
                    self.own_events.get(&(epoch, partition, offset)) == Some(event)
                })
            };
            report.require(
                Rule::SavedAtMostOnce,
                positions.len() <= 1 && positions.iter().all(is_whole),
                describe,
            );
            if attempts.is_always_refused || attempts.batch.is_invalid {
                report.require(Rule::RefusedIsAbsent, positions.is_empty(), describe);
            }
            let Some(receipt) = attempts.receipts.first() else {
                continue;
            };
            report.require(
                Rule::AcknowledgedCompletes,
                receipt.epoch <= last_epoch,
                describe,
            );
            if receipt.epoch <= last_epoch {
                let position = (receipt.epoch, receipt.partition, receipt.offset);
                let is_saved = receipt.event_count == events.len() as u64 && is_whole(&position);
                report.require(Rule::AcknowledgedIsSaved, is_saved, describe);
            }
        }
        let prefix = format!("{}/", history.header.started_at_unix_ms);
        for (name, positions) in &self.marker_positions {
            if name.starts_with(&prefix) && !groups.contains_key(name.as_str()) {
                report.require(Rule::SavedAtMostOnce, false, || {
                    format!("batch {name} at {positions:?} was never sent")
                });
            }
        }
    }
}
