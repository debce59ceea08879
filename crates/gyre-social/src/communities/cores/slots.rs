//! The state of each account at one stage, in an array by local index.

use gyre_dataflow::prefetch::prefetch_packed;
use gyre_dataflow::{DecodeError, TableDelta};

use crate::communities::labels::CoreSet;
use crate::state::{Bitmap, Decoder, RollingSnapshot, SnapshotRecord, grow_to, write_varint};

/// What a stage does with an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum AccountRole {
    /// Nothing: the account has no edges, or an earlier stage did not pass it on.
    #[default]
    Ineligible,
    /// Passes it to the next stage.
    Outside,
    /// Makes it a member of the stage's core.
    Member,
    /// Passes it to the forest.
    Residual,
}

const ROLES: [AccountRole; 4] = [
    AccountRole::Ineligible,
    AccountRole::Outside,
    AccountRole::Member,
    AccountRole::Residual,
];

/// The state of one account at one stage. It is the default for an account without edges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C, packed(2))]
pub(super) struct Slot {
    /// The number of edges to members of the previous stage, plus the previous stage's `support` if
    /// it passed the account on.
    pub support: u32,
    pub role: AccountRole,
    /// The earlier cores that have a member next to the account, if the account is eligible.
    pub contacts: CoreSet,
}

const BLOCK_LENGTH: usize = 4096;

/// The slots of one stage, checkpointed as blocks and a change log.
pub(super) struct Slots {
    slots: Vec<Slot>,
    dirty: Bitmap,
    snapshot: RollingSnapshot,
}

impl Default for Slots {
    fn default() -> Self {
        Self {
            slots: Vec::new(),
            dirty: Bitmap::default(),
            snapshot: RollingSnapshot::new(1),
        }
    }
}

impl Slots {
    pub fn grow_to(&mut self, index_count: usize) {
        grow_to(&mut self.slots, index_count);
    }

    #[inline]
    pub fn get(&self, index: u32) -> Slot {
        self.slots[index as usize]
    }

    #[inline]
    pub fn prefetch(&self, index: u32) {
        prefetch_packed(&self.slots, index as usize);
    }

    #[inline]
    pub fn set(&mut self, index: u32, slot: Slot) {
        if std::mem::replace(&mut self.slots[index as usize], slot) != slot {
            self.dirty.insert(index);
        }
    }

    /// Adds `difference` to the support at `index`. The sum wraps, because an epoch's differences
    /// apply in any order.
    #[inline]
    pub fn add_support(&mut self, index: u32, difference: i32) {
        let slot = &mut self.slots[index as usize];
        slot.support = { slot.support }.wrapping_add_signed(difference);
        self.dirty.insert(index);
    }

    /// Iterates over the eligible accounts in ascending order of index.
    pub fn iter_eligible(&self) -> impl Iterator<Item = (u32, Slot)> {
        (0..)
            .zip(self.slots.iter().copied())
            .filter(|(_, slot)| slot.role != AccountRole::Ineligible)
    }

    /// Iterates over the indexes of the accounts with the eligible `role`.
    pub fn list_indexes(&self, role: AccountRole) -> impl Iterator<Item = u32> {
        (self.iter_eligible()).filter_map(move |(index, slot)| (slot.role == role).then_some(index))
    }

    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        let Self {
            slots,
            dirty,
            snapshot,
        } = self;
        let mut dirty_indexes = Vec::new();
        dirty.drain(|index| dirty_indexes.push(index));
        snapshot.record_changes(dirty_indexes.len(), slots.len(), |log| {
            encode_slots(slots, dirty_indexes.iter().copied(), log);
        });
        snapshot.write(
            table,
            slots.len().div_ceil(BLOCK_LENGTH),
            |number, buffer| {
                let block = number * BLOCK_LENGTH..slots.len().min((number + 1) * BLOCK_LENGTH);
                let indexes = block.filter(|&index| slots[index] != Slot::default());
                encode_slots(slots, indexes.map(|index| index as u32), buffer);
            },
        );
    }

    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        match self.snapshot.restore(key, value)? {
            SnapshotRecord::Progress => return Ok(()),
            // The snapshot's block count must not decrease, even if the last block is empty.
            SnapshotRecord::Block(number) => self.grow_to(number * BLOCK_LENGTH + 1),
            SnapshotRecord::Log(_) => {}
        }
        let mut decoder = Decoder::new(value);
        let mut index = 0;
        while !decoder.is_empty() {
            index = decoder.read_gap(index)?;
            let flags = decoder.read_u32()?;
            let (role, contacts) = (ROLES[flags as usize % 4], CoreSet((flags / 4) as u8));
            self.grow_to(index as usize + 1);
            self.slots[index as usize] = Slot {
                support: decoder.read_u32()?,
                role,
                contacts,
            };
        }
        Ok(())
    }
}

/// Appends the slots at the ascending `indexes`.
fn encode_slots(slots: &[Slot], indexes: impl Iterator<Item = u32>, buffer: &mut Vec<u8>) {
    let mut previous_index = 0;
    for index in indexes {
        let slot = slots[index as usize];
        write_varint(buffer, (index - previous_index).into());
        write_varint(buffer, u64::from(slot.contacts.0) * 4 + slot.role as u64);
        write_varint(buffer, slot.support.into());
        previous_index = index;
    }
}
