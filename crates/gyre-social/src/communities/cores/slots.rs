//! The state of each account at one stage, by local index. It takes 2 bits per account where few have
//! support, and otherwise 16.

use gyre_dataflow::growth::assert_array_length;
use gyre_dataflow::{DecodeError, TableDelta};

use crate::communities::labels::{CoreSet, MAX_CORE_COUNT};
use crate::state::{
    Decoder, RollingSnapshot, SnapshotRecord, prefetch, sort_by_radix, write_varint,
};

/// What a stage does with an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum AccountRole {
    /// Nothing: the account has no edges, or an earlier stage did not pass it on.
    #[default]
    Ineligible,
    /// Passes it to the next stage.
    Outside,
    /// Passes it to the contraction.
    Residual,
    /// Makes it a member of the stage's core.
    Member,
}

/// The state of one account at one stage. It is the default for an account without edges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Slot {
    /// The number of edges to members of the previous stage, plus the previous stage's `support` if
    /// it passed the account on.
    pub support: u32,
    pub role: AccountRole,
    /// The earlier cores that have a member next to the account, if the account is eligible.
    pub contacts: CoreSet,
}

const ROLE_BITS: u8 = 2;
const FLAG_BITS: u8 = ROLE_BITS + MAX_CORE_COUNT;

impl Slot {
    #[inline]
    fn to_code(self) -> u64 {
        u64::from(self.support) << FLAG_BITS
            | u64::from(self.contacts.0) << ROLE_BITS
            | self.role as u64
    }

    #[inline]
    fn from_code(code: u64) -> Self {
        use AccountRole::{Ineligible, Member, Outside, Residual};
        Self {
            support: (code >> FLAG_BITS) as u32,
            role: [Ineligible, Outside, Residual, Member][code as usize % (1 << ROLE_BITS)],
            contacts: CoreSet((code as u8 % (1 << FLAG_BITS)) >> ROLE_BITS),
        }
    }
}

const PAGE_LENGTH: usize = if cfg!(test) { 64 } else { 1 << 14 };
const NARROW_BYTES: usize = PAGE_LENGTH / 4;
const WIDE_BYTES: usize = PAGE_LENGTH * 2;
const MAX_NARROW_CODE: u64 = 3;

/// A narrow page with more overflows becomes wide.
const MAX_NARROW_OVERFLOW_COUNT: usize = PAGE_LENGTH / 12;

/// The codes of consecutive slots.
#[derive(Default)]
struct Page {
    /// Empty while all codes are 0. The greatest value of a cell refers to `overflows`.
    cells: Box<[u8]>,
    /// `code * PAGE_LENGTH + offset` of each code that is too large for its cell, in order of offset.
    overflows: Vec<u64>,
}

impl Page {
    /// Returns the cell at `offset`, and its greatest value.
    #[inline]
    fn read_cell(&self, offset: usize) -> (u64, u64) {
        match self.cells.len() {
            WIDE_BYTES => {
                let cell = u16::from_le_bytes(self.cells.as_chunks().0[offset]);
                (cell.into(), u16::MAX.into())
            }
            NARROW_BYTES => {
                let cells = u64::from(self.cells[offset / 4]);
                (cells >> (offset % 4 * 2) & MAX_NARROW_CODE, MAX_NARROW_CODE)
            }
            _ => (0, MAX_NARROW_CODE),
        }
    }

    fn search_overflows(&self, offset: usize) -> usize {
        (self.overflows).partition_point(|&entry| entry as usize % PAGE_LENGTH < offset)
    }

    #[inline]
    fn get_code(&self, offset: usize) -> u64 {
        match self.read_cell(offset) {
            (cell, max_cell) if cell < max_cell => cell,
            _ => self.overflows[self.search_overflows(offset)] / PAGE_LENGTH as u64,
        }
    }

    #[inline]
    fn set_code(&mut self, offset: usize, code: u64) {
        let (old_cell, max_cell) = self.read_cell(offset);
        let cell = code.min(max_cell);
        if self.cells.len() == WIDE_BYTES {
            self.cells.as_chunks_mut().0[offset] = (cell as u16).to_le_bytes();
        } else {
            if self.cells.is_empty() {
                self.cells = vec![0; NARROW_BYTES].into();
            }
            self.cells[offset / 4] ^= ((old_cell ^ cell) << (offset % 4 * 2)) as u8;
        }
        if old_cell == max_cell || cell == max_cell {
            self.set_overflow(
                offset,
                old_cell == max_cell,
                (cell == max_cell).then_some(code),
            );
        }
    }

    fn set_overflow(&mut self, offset: usize, had_overflow: bool, code: Option<u64>) {
        let position = self.search_overflows(offset);
        match code.map(|code| code * PAGE_LENGTH as u64 + offset as u64) {
            Some(entry) if had_overflow => self.overflows[position] = entry,
            Some(entry) => self.overflows.insert(position, entry),
            None => _ = self.overflows.remove(position),
        }
        if self.cells.len() == NARROW_BYTES && self.overflows.len() > MAX_NARROW_OVERFLOW_COUNT {
            let narrow_page = std::mem::take(self);
            self.cells = vec![0; WIDE_BYTES].into();
            (0..PAGE_LENGTH).for_each(|offset| self.set_code(offset, narrow_page.get_code(offset)));
        }
    }

    fn encode(&self, buffer: &mut Vec<u8>) {
        write_varint(buffer, self.cells.len() as u64);
        buffer.extend(&self.cells);
        (self.overflows.iter()).for_each(|&entry| write_varint(buffer, entry));
    }

    fn decode(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        let byte_count = decoder.read_u32()? as usize;
        let (cells, mut overflows) = (decoder.read_bytes(byte_count)?.into(), Vec::new());
        while !decoder.is_empty() {
            overflows.push(decoder.read_varint()?);
        }
        Ok(Self { cells, overflows })
    }
}

/// The slots of one stage, checkpointed as pages and a change log.
pub(super) struct Slots {
    pages: Vec<Page>,
    /// The indexes that belong in the next log. They can repeat.
    dirty_indexes: Vec<u32>,
    snapshot: RollingSnapshot,
}

impl Default for Slots {
    fn default() -> Self {
        Self {
            pages: Vec::new(),
            dirty_indexes: Vec::new(),
            snapshot: RollingSnapshot::new(1),
        }
    }
}

#[inline]
fn get_code(pages: &[Page], index: u32) -> u64 {
    let page = pages.get(index as usize / PAGE_LENGTH);
    page.map_or(0, |page| page.get_code(index as usize % PAGE_LENGTH))
}

impl Slots {
    #[inline]
    pub fn get(&self, index: u32) -> Slot {
        Slot::from_code(get_code(&self.pages, index))
    }

    #[inline]
    pub fn prefetch(&self, index: u32) {
        if let Some(Page { cells, .. }) = self.pages.get(index as usize / PAGE_LENGTH) {
            prefetch(
                cells,
                index as usize % PAGE_LENGTH * cells.len() / PAGE_LENGTH,
            );
        }
    }

    #[inline]
    fn get_page_mut(&mut self, number: usize) -> &mut Page {
        if number >= self.pages.len() {
            assert_array_length::<Page>(number);
            self.pages.resize_with(number + 1, Page::default);
        }
        &mut self.pages[number]
    }

    #[inline]
    fn set_code(&mut self, index: u32, code: u64) {
        let page = self.get_page_mut(index as usize / PAGE_LENGTH);
        page.set_code(index as usize % PAGE_LENGTH, code);
    }

    #[inline]
    pub fn set(&mut self, index: u32, slot: Slot) {
        self.set_code(index, slot.to_code());
        if self
            .snapshot
            .count_changes(1, self.pages.len() * PAGE_LENGTH)
        {
            self.dirty_indexes.push(index);
        }
    }

    /// Iterates in ascending order over the indexes of the eligible accounts whose role is selected.
    pub fn iterate_indexes(
        &self,
        is_selected: impl Fn(AccountRole) -> bool,
    ) -> impl Iterator<Item = u32> {
        (self.pages.iter().enumerate())
            .filter(|(_, page)| !page.cells.is_empty())
            .flat_map(|(number, _)| number * PAGE_LENGTH..(number + 1) * PAGE_LENGTH)
            .map(|index| index as u32)
            .filter(move |&index| {
                let role = self.get(index).role;
                role != AccountRole::Ineligible && is_selected(role)
            })
    }

    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        let (pages, mut indexes) = (&self.pages, std::mem::take(&mut self.dirty_indexes));
        let has_changes = !indexes.is_empty();
        let encode_log = |log: &mut Vec<u8>| {
            sort_by_radix(&mut indexes, |&index| index);
            indexes.dedup();
            let mut previous_index = 0;
            for &index in &indexes {
                write_varint(
                    log,
                    (index - std::mem::replace(&mut previous_index, index)).into(),
                );
                write_varint(log, get_code(pages, index));
            }
        };
        // `set` has counted the changes.
        (self.snapshot).record_changes(has_changes.into(), usize::MAX, encode_log);
        (self.snapshot).write(table, pages.len(), |number, buffer| {
            pages[number].encode(buffer)
        });
    }

    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        let mut decoder = Decoder::new(value);
        match self.snapshot.restore(key, value)? {
            SnapshotRecord::Progress => {}
            SnapshotRecord::Block(number) => {
                *self.get_page_mut(number) = Page::decode(&mut decoder)?
            }
            SnapshotRecord::Log(_) => {
                let mut index = 0;
                while !decoder.is_empty() {
                    index = decoder.read_gap(index)?;
                    self.set_code(index, decoder.read_varint()?);
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn codes_of_any_size_match_an_array_while_a_page_widens() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut page, mut expected) = (Page::default(), [0; PAGE_LENGTH]);
        for step in 0..2000 {
            let offset = random.random_range(0..PAGE_LENGTH.min(1 + step / 20));
            let codes = [0, 1, 2, 3, 4, 65_534, 65_535, 65_536, (1 << 38) - 1];
            expected[offset] = *codes.choose(&mut random).unwrap();
            page.set_code(offset, expected[offset]);
            let mut bytes = Vec::new();
            page.encode(&mut bytes);
            page = Page::decode(&mut Decoder::new(&bytes)).unwrap();
            assert!(
                (0..PAGE_LENGTH)
                    .map(|offset| page.get_code(offset))
                    .eq(expected)
            );
        }
        assert_eq!(page.cells.len(), WIDE_BYTES);
    }
}
