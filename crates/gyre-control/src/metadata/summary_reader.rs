//! Reads old summaries from the metadata log, where they are sorted by epoch and by time.

use std::collections::VecDeque;

use bytes::Bytes;
use gyre_log::Groups;
use gyre_protocol::Epoch;
use gyre_protocol::control::EncodedSummary;

use super::GROUP;
use super::payload_delta::apply_delta;
use super::state::{MetadataCommand, MetadataState, StoredPayload, SummaryRecord};

/// The bytes read ahead for a request for nearby epochs.
const READ_AHEAD_BYTES: u64 = 64 << 10;

/// Epochs further apart are searched for one by one.
const MAX_READ_AHEAD_DISTANCE: u64 = 16;

/// A cursor over the local replica's log. `None` from any method means that the replica lacks
/// the entry, and that another node should be asked.
pub(super) struct SummaryReader<'a> {
    groups: &'a Groups<MetadataState>,
    /// The epoch of the last record returned, and the index after the last entry read.
    cursor: Option<(Epoch, u64)>,
    read_ahead: VecDeque<SummaryRecord>,
    /// The epoch and the payload of the last inline record, and of the last delta.
    last_inline_payload: Option<(Epoch, Bytes)>,
    last_delta_payload: Option<(Epoch, Bytes)>,
}

impl<'a> SummaryReader<'a> {
    pub fn new(groups: &'a Groups<MetadataState>) -> Self {
        Self {
            groups,
            cursor: None,
            read_ahead: VecDeque::new(),
            last_inline_payload: None,
            last_delta_payload: None,
        }
    }

    /// Returns the summary of `epoch`. Ascending calls for nearby epochs read sequentially.
    pub fn read_summary(&mut self, epoch: Epoch) -> Option<EncodedSummary> {
        let record = self.read_record(epoch)?;
        let payload = self.resolve_payload(epoch, record.payload)?;
        Some(EncodedSummary {
            epoch,
            sealed_at: record.sealed_at,
            payload,
        })
    }

    /// Returns the payload that the record of `epoch` has `stored`.
    fn resolve_payload(&mut self, epoch: Epoch, stored: StoredPayload) -> Option<Bytes> {
        let (payload, cache) = match stored {
            StoredPayload::SameAs(source) => return self.read_payload(source),
            StoredPayload::Inline(payload) => (payload, &mut self.last_inline_payload),
            StoredPayload::Delta { base_epoch, delta } => (
                apply_delta(&self.read_payload(base_epoch)?, &delta),
                &mut self.last_delta_payload,
            ),
        };
        *cache = Some((epoch, payload.clone()));
        Some(payload)
    }

    fn read_payload(&mut self, epoch: Epoch) -> Option<Bytes> {
        let caches = [&self.last_inline_payload, &self.last_delta_payload];
        let cached = caches.into_iter().flatten().find(|it| it.0 == epoch);
        match cached {
            Some((_, payload)) => Some(payload.clone()),
            None => self.resolve_payload(epoch, self.search_epoch(epoch)?.1.payload),
        }
    }

    /// Returns the first retained epoch sealed after `time`, or `Some(None)` if there is none.
    pub fn find_epoch_after(&self, time: u64) -> Option<Option<Epoch>> {
        Some(
            self.search_records(|record| record.sealed_at > time)?
                .map(|(_, record)| record.epoch),
        )
    }

    /// Returns the last record before `next_epoch` that precedes all those for which `has_reached` holds.
    pub fn find_record_before(
        &self,
        next_epoch: Epoch,
        has_reached: impl Fn(&SummaryRecord) -> bool,
    ) -> Option<SummaryRecord> {
        let end =
            (self.search_records(has_reached)?).map_or(next_epoch, |(_, record)| record.epoch);
        Some(self.search_epoch(end.min(next_epoch).checked_sub(1)?)?.1)
    }

    /// Returns the index of the first entry that is needed to read `epoch` and all later ones.
    pub fn find_first_needed_index(&self, epoch: Epoch) -> Option<u64> {
        let (index, record) = self.search_epoch(epoch)?;
        match record.payload {
            StoredPayload::Inline(_) => Some(index),
            StoredPayload::SameAs(source)
            | StoredPayload::Delta {
                base_epoch: source, ..
            } => self.find_first_needed_index(source),
        }
    }

    fn read_record(&mut self, epoch: Epoch) -> Option<SummaryRecord> {
        let cursor = self
            .cursor
            .filter(|&(last, _)| last < epoch && epoch - last <= MAX_READ_AHEAD_DISTANCE);
        let Some((_, mut next_index)) = cursor else {
            let (index, record) = self.search_epoch(epoch)?;
            self.cursor = Some((epoch, index + 1));
            self.read_ahead.clear();
            return Some(record);
        };
        loop {
            while let Some(record) = self.read_ahead.pop_front() {
                if record.epoch == epoch {
                    self.cursor = Some((epoch, next_index));
                    return Some(record);
                }
            }
            let entries = self
                .groups
                .read_entries(GROUP, next_index, READ_AHEAD_BYTES)
                .ok()?;
            next_index = entries.last()?.0 + 1;
            self.read_ahead.extend(
                entries
                    .iter()
                    .filter_map(|(_, command)| decode_record(command)),
            );
        }
    }

    fn search_epoch(&self, epoch: Epoch) -> Option<(u64, SummaryRecord)> {
        self.search_records(|record| record.epoch >= epoch)?
            .filter(|(_, record)| record.epoch == epoch)
    }

    fn search_records(
        &self,
        has_reached: impl Fn(&SummaryRecord) -> bool,
    ) -> Option<Option<(u64, SummaryRecord)>> {
        let classify = |command: &Bytes| decode_record(command).map(|record| has_reached(&record));
        let entry = self.groups.search_entries(GROUP, classify).ok()?;
        Some(entry.and_then(|(index, command)| Some((index, decode_record(&command)?))))
    }
}

fn decode_record(command: &[u8]) -> Option<SummaryRecord> {
    match MetadataCommand::decode(command).expect("an applied command is decodable") {
        MetadataCommand::AppendSummary(record) => Some(record),
        MetadataCommand::Initialize { .. } | MetadataCommand::ChangeView(_) => None,
    }
}
