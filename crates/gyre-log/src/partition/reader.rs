//! Reads the records of sealed epochs from a local replica.

use super::record::Header;
use super::{PartitionState, RecordPage, RecordRange, SavedRecord};
use crate::storage::Position;
use crate::{Epoch, Groups, ReadError};

const PAGE_BYTES: u64 = 1 << 20;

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

pub(super) fn read_page(
    groups: &Groups<PartitionState>,
    partition: usize,
    range: RecordRange,
) -> Result<RecordPage, ReadError> {
    let state = groups.get_state(partition).ok_or(ReadError::Unavailable)?;
    let end_epoch = state.open_epoch().min(range.to_epoch.saturating_add(1));
    let mut page = RecordPage {
        records: Vec::new(),
        cursor: range.cursor,
        is_last: true,
    };
    if range.from_epoch >= end_epoch {
        return Ok(page);
    }
    let first_index = match (range.cursor, range.from_epoch) {
        (Some(cursor), _) => cursor,
        (None, 0) => Position::INITIAL.index + 1,
        (None, from_epoch) => find_seal(groups, partition, from_epoch - 1)? + 1,
    };
    for (index, command) in groups.read_entries(partition, first_index, PAGE_BYTES)? {
        let (header, payload) = Header::decode(&command).map_err(|_| ReadError::Unavailable)?;
        if header.epoch() >= end_epoch {
            break;
        }
        let record = header.into_saved_record(payload);
        page.is_last = matches!(&record, SavedRecord::Seal(seal) if seal.epoch + 1 == end_epoch);
        page.records.push(record);
        page.cursor = Some(index + 1);
    }
    Ok(page)
}
