//! The checkpoint of the ranks: blocks of different ages, for which the query history is the log.

use gyre_dataflow::growth::assert_array_length;
use gyre_dataflow::{DecodeError, Epoch, EpochMap, HISTORY_EPOCHS, TableDelta, codec};

use super::history::PackedChanges;
use super::top::RankedAccount;
use crate::state::{Decoder, grow_to, write_varint};

const BLOCK_LENGTH: usize = 4096;

/// A block is rewritten once in this many epochs, before the history drops a change that it lacks.
const REWRITE_INTERVAL: Epoch = HISTORY_EPOCHS;

#[derive(Debug, Default)]
pub(super) struct RankSnapshot {
    /// The epoch as of which each block is stored.
    block_epochs: Vec<Epoch>,
    restored_ranks: Vec<u64>,
}

impl RankSnapshot {
    /// Writes the blocks of `accounts` that are due at the checkpoint of `epoch`.
    pub fn write(&mut self, table: &mut TableDelta, epoch: Epoch, accounts: &[RankedAccount]) {
        let mut bytes = Vec::new();
        // After a restore, `accounts` ends at the last nonzero rank. Later blocks still expire.
        let block_count = (accounts.len().div_ceil(BLOCK_LENGTH)).max(self.block_epochs.len());
        for number in 0..block_count {
            let block = accounts
                .chunks(BLOCK_LENGTH)
                .nth(number)
                .unwrap_or_default();
            // The offset spreads the rewrites evenly over the checkpoints.
            let get_period = |epoch: Epoch| (epoch + 37 * number as Epoch) / REWRITE_INTERVAL;
            if self.block_epochs.get(number).copied().map(get_period) == Some(get_period(epoch)) {
                continue;
            }
            grow_to(&mut self.block_epochs, number + 1);
            self.block_epochs[number] = epoch;
            bytes.clear();
            write_varint(&mut bytes, epoch);
            block
                .iter()
                .for_each(|it| write_varint(&mut bytes, it.rank_units));
            table.put(&(number as u32).to_be_bytes(), &bytes);
        }
    }

    pub fn restore(&mut self, mut key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        let number = u32::from_be_bytes(codec::take_array(&mut key)?) as usize;
        let mut decoder = Decoder::new(value);
        assert_array_length::<u64>(number * BLOCK_LENGTH);
        grow_to(&mut self.block_epochs, number + 1);
        self.block_epochs[number] = decoder.read_varint()?;
        self.restored_ranks.resize(number * BLOCK_LENGTH, 0);
        while !decoder.is_empty() {
            self.restored_ranks.push(decoder.read_varint()?);
        }
        Ok(())
    }

    /// Returns the ranks at the checkpoint, by local index.
    pub fn finish_restore(&mut self, history: &EpochMap<PackedChanges>) -> Vec<u64> {
        let mut ranks = std::mem::take(&mut self.restored_ranks);
        ranks.resize(self.block_epochs.len() * BLOCK_LENGTH, 0);
        for (number, block) in ranks.chunks_mut(BLOCK_LENGTH).enumerate() {
            for changes in history.iterate_after(self.block_epochs[number]) {
                changes.add_multiple(1, (number * BLOCK_LENGTH) as u32, block);
            }
        }
        ranks
    }
}
