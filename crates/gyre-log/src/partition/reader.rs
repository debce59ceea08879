//! Reads the records of sealed epochs from a local replica.

use std::io;

use bytes::Bytes;

use super::record::Header;
use super::{
    ArchivedRange, FIRST_RECORD_INDEX, PartitionResponse, PartitionState, RecordPage, RecordRange,
    SavedRecord,
};
use crate::{Epoch, Groups, ReadError};

pub(super) const PAGE_BYTES: u64 = 1 << 20;

/// Returns the index of the seal of `epoch`, which must be sealed.
pub(super) fn find_seal(
    groups: &Groups<PartitionState>,
    partition: usize,
    epoch: Epoch,
) -> Result<u64, ReadError> {
    let get_order = |command: &_| {
        let (header, _) = Header::decode(command).ok()?;
        Some((header.epoch(), matches!(header, Header::Seal(_))))
    };
    let found = groups.search_entries(partition, |command| {
        Some(get_order(command)? >= (epoch, true))
    })?;
    let seal = found.filter(|(_, command)| get_order(command) == Some((epoch, true)));
    seal.map(|(index, _)| index).ok_or(ReadError::Pruned)
}

/// Returns the first whole epoch of the local log, if earlier records were deleted without an archive.
pub(super) fn find_pruned_epoch(
    groups: &Groups<PartitionState>,
    partition: usize,
) -> Option<Epoch> {
    let first_index = groups.get_status(partition)?.first_index;
    if first_index == FIRST_RECORD_INDEX || groups.get_state(partition)?.archive_head().is_some() {
        return None;
    }
    let commands = groups.read_entries(partition, first_index, 1).ok()?;
    // Pruning keeps the seal before the first whole epoch.
    Some(Header::decode(&commands.first()?.1).ok()?.0.epoch() + 1)
}

/// Returns the first page of `range`, or where it is in the archive.
pub(super) fn read_page(
    groups: &Groups<PartitionState>,
    partition: usize,
    mut range: RecordRange,
) -> Result<PartitionResponse, ReadError> {
    let state = groups.get_state(partition).ok_or(ReadError::Unavailable)?;
    let end_epoch =
        (state.open_epoch() + u64::from(range.is_raw)).min(range.to_epoch.saturating_add(1));
    if range.from_epoch >= end_epoch {
        return Ok(PartitionResponse::Records(RecordPage {
            records: Vec::new(),
            commands: range.is_raw.then(Vec::new),
            cursor: range.cursor,
            is_last: true,
            omitted_term: None,
        }));
    }
    range.to_epoch = end_epoch - 1;
    match (
        read_local_page(groups, partition, range),
        state.get_archive_chain(),
    ) {
        (Err(ReadError::Pruned), Some(chain)) if range.starts_before(chain.head.end) => {
            Ok(PartitionResponse::Archived(ArchivedRange {
                partition,
                chain,
                range,
            }))
        }
        (result, _) => result.map(PartitionResponse::Records),
    }
}

fn read_local_page(
    groups: &Groups<PartitionState>,
    partition: usize,
    range: RecordRange,
) -> Result<RecordPage, ReadError> {
    let first_index = match (range.cursor, range.from_epoch) {
        (Some(cursor), _) => cursor,
        (None, 0) => FIRST_RECORD_INDEX,
        (None, from_epoch) => find_seal(groups, partition, from_epoch - 1)? + 1,
    };
    let commands = groups.read_entries(partition, first_index, PAGE_BYTES)?;
    let mut page = build_page(first_index, commands, range).map_err(|_| ReadError::Unavailable)?;
    let is_seal = |record: &SavedRecord| matches!(record, SavedRecord::Seal(_));
    if range.omits_batches
        && !page.records.iter().all(is_seal)
        && let Some(term) = page
            .cursor
            .and_then(|cursor| groups.get_entry_term(partition, cursor - 1))
    {
        page.records.retain(is_seal);
        page.omitted_term = Some(term);
    }
    Ok(page)
}

impl RecordPage {
    /// Takes the omitted batches from the local replica of `partition`, and returns whether it has them.
    /// The page must start at `first_index`.
    pub fn restore_batches(
        &mut self,
        groups: &Groups<PartitionState>,
        partition: usize,
        first_index: u64,
    ) -> bool {
        let (Some(last_term), Some(end_index)) = (self.omitted_term, self.cursor) else {
            return true;
        };
        let Some(commands) =
            groups.read_matching_commands(partition, first_index..end_index, last_term)
        else {
            return false;
        };
        let Ok(records) = commands
            .iter()
            .map(Header::decode)
            .collect::<io::Result<Vec<_>>>()
        else {
            return false;
        };
        let records = records
            .into_iter()
            .filter_map(|(header, payload)| header.into_saved_record(payload));
        (self.records, self.omitted_term) = (records.collect(), None);
        true
    }
}

/// Decodes `commands`, which are the log from `first_index` on, up to the seal of `to_epoch`.
pub(super) fn build_page(
    first_index: u64,
    commands: Vec<(u64, Bytes)>,
    range @ RecordRange { to_epoch, .. }: RecordRange,
) -> io::Result<RecordPage> {
    let mut page = RecordPage {
        records: Vec::new(),
        commands: range.is_raw.then(Vec::new),
        cursor: Some(first_index),
        is_last: false,
        omitted_term: None,
    };
    for (index, command) in commands {
        let (header, payload) = Header::decode(&command)?;
        if header.epoch() > to_epoch {
            page.is_last = true;
            break;
        }
        page.is_last = matches!(header, Header::Seal(seal) if seal.epoch == to_epoch);
        match &mut page.commands {
            Some(commands) => commands.push((index, command)),
            None => page.records.extend(header.into_saved_record(payload)),
        }
        page.cursor = Some(index.saturating_add(1));
    }
    Ok(page)
}
