//! The checkpoint of the ranks: blocks of different ages, for which the query history is the log.

use gyre_dataflow::{DecodeError, Epoch, HISTORY_EPOCHS, TableDelta, codec};

use super::history::RankHistory;
use super::mass_block::MassBlock;
use super::narrow_array::BLOCK_LENGTH;
use crate::state::LargeArray;

/// A block is rewritten once in this many epochs, before the history drops a change that it lacks.
const REWRITE_INTERVAL: Epoch = HISTORY_EPOCHS;

#[derive(Debug, Default)]
pub(super) struct RankSnapshot {
    /// The epoch as of which each block is stored.
    block_epochs: LargeArray<Epoch>,
    restored_ranks: LargeArray<u64>,
}

impl RankSnapshot {
    /// Writes the blocks of `rank_count` ranks that are due at the checkpoint of `epoch`.
    pub fn write(
        &mut self,
        table: &mut TableDelta,
        epoch: Epoch,
        rank_count: usize,
        mut copy_block: impl FnMut(usize) -> MassBlock,
    ) {
        // After a restore, the ranks end at the last nonzero rank. Later blocks still expire.
        let block_count = (rank_count.div_ceil(BLOCK_LENGTH)).max(self.block_epochs.len());
        if table.start_rewrite() {
            self.block_epochs.truncate(0);
        }
        for number in 0..block_count {
            // The offset spreads the rewrites evenly over the checkpoints.
            let get_period = |epoch: Epoch| (epoch + 37 * number as Epoch) / REWRITE_INTERVAL;
            if self.block_epochs.get(number).copied().map(get_period) == Some(get_period(epoch)) {
                continue;
            }
            self.block_epochs.grow_to(number + 1);
            self.block_epochs[number] = epoch;
            let block = copy_block(number);
            table.defer(move |table| {
                let value = [&epoch.to_le_bytes()[..], &block.encode()].concat();
                table.put(&(number as u32).to_be_bytes(), &value);
            });
        }
        table.expire_before(self.block_epochs.iter().copied().min().unwrap_or(epoch));
    }

    pub fn restore(&mut self, mut key: &[u8], mut value: &[u8]) -> Result<(), DecodeError> {
        let number = u32::from_be_bytes(codec::take_array(&mut key)?) as usize;
        self.restored_ranks.resize(number * BLOCK_LENGTH, 0);
        self.block_epochs.grow_to(number + 1);
        self.block_epochs[number] = Epoch::from_le_bytes(codec::take_array(&mut value)?);
        (self.restored_ranks).extend(MassBlock::decode(value)?.iterate_masses());
        Ok(())
    }

    /// Returns the ranks at the checkpoint, by local index.
    pub fn finish_restore(&mut self, history: &RankHistory) -> LargeArray<u64> {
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
