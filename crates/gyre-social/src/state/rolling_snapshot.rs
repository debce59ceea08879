//! Incremental checkpoints of a large array, as blocks and a change log.

use std::collections::VecDeque;

use gyre_dataflow::{DecodeError, Epoch, TableDelta, codec};
use serde::{Deserialize, Serialize};

// Restoring visits keys in byte order, and therefore in the order of these prefixes.
const PROGRESS: u8 = 0;
const BLOCK: u8 = 1;
const LOG: u8 = 2;

/// How a rewrite of all blocks is spread over several checkpoints.
#[derive(Clone, Copy, Debug)]
struct RewritePace {
    checkpoint_count: usize,
    min_bytes_per_checkpoint: i64,
}

/// The pace after a load, which bounds the memory of the unsaved blocks.
const LOAD_PACE: RewritePace = RewritePace {
    checkpoint_count: 8,
    min_bytes_per_checkpoint: 2 << 20,
};

/// The pace of an array whose log is expensive, and is needed until the end.
const SHORT_PACE: RewritePace = RewritePace {
    checkpoint_count: 3,
    min_bytes_per_checkpoint: 512 << 10,
};

/// The kind of a record of a [`RollingSnapshot`], in the order that a restore encounters them.
#[derive(Debug)]
pub enum SnapshotRecord {
    /// The snapshot's own position, which its owner ignores.
    Progress,
    /// The block with this number, as of some checkpoint. Blocks come in ascending order.
    Block(usize),
    /// The concatenated changes between two checkpoints. Logs come oldest first.
    Log(LogScope),
}

/// A position in the endless round-robin sequence of block rewrites.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Cursor {
    cycle: u64,
    next_block: usize,
}

impl Cursor {
    fn start_cycle(&mut self) {
        (self.cycle, self.next_block) = (self.cycle + 1, 0);
    }
}

/// The blocks that lack the changes of one log, because they were not rewritten since.
#[derive(Clone, Copy, Debug)]
pub struct LogScope {
    /// The first rewrite that included the log's changes.
    start: Cursor,
    end: Cursor,
}

impl LogScope {
    /// Returns whether the log's changes to `block` must be applied. A change that assigns a value
    /// may be applied regardless.
    #[inline]
    pub fn contains(&self, block: usize) -> bool {
        let (is_before, is_after) = (block < self.start.next_block, block >= self.end.next_block);
        if self.start.cycle == self.end.cycle {
            is_before | is_after
        } else {
            is_before & is_after
        }
    }
}

/// The identity of a stored log.
#[derive(Clone, Copy, Debug)]
struct LogId {
    number: u64,
    start: Cursor,
    /// The epoch of the checkpoint that has written the log.
    epoch: Epoch,
}

impl LogId {
    fn encode_key(self) -> Vec<u8> {
        let mut key = encode_key(LOG, self.number).to_vec();
        codec::encode_into(&(self.start, self.epoch), &mut key);
        key
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Progress {
    cursor: Cursor,
    /// The cost of the blocks that may still be written; negative after a large block.
    credit: i64,
    next_log: u64,
    /// The epoch in which an unfinished rewrite of all blocks has started.
    full_rewrite_epoch: Option<Epoch>,
}

/// Checkpoints an array in one table, at a cost proportional to its changes.
///
/// Each checkpoint writes one log record with the changes since the previous one, and rewrites the
/// next few blocks in round-robin order. A log is deleted once every block has been rewritten after
/// it. No checkpoint of a steady stream writes the whole array, and the logs cost about
/// `1 / rewrite_ratio` times as much as the blocks.
#[derive(Debug)]
pub struct RollingSnapshot {
    /// The cost of blocks rewritten per cost of log. A higher ratio makes the log shorter.
    rewrite_ratio: i64,
    progress: Progress,
    /// Oldest first.
    stored_logs: VecDeque<LogId>,
    log: Vec<u8>,
    change_count: usize,
    is_log_abandoned: bool,
    pace: RewritePace,
}

impl RollingSnapshot {
    /// Creates the snapshot of an empty array, which rewrites `rewrite_ratio` bytes of blocks per
    /// byte of log.
    pub fn new(rewrite_ratio: u32) -> Self {
        Self {
            rewrite_ratio: rewrite_ratio.into(),
            progress: Progress::default(),
            stored_logs: VecDeque::new(),
            log: Vec::new(),
            change_count: 0,
            is_log_abandoned: false,
            pace: LOAD_PACE,
        }
    }

    /// Spreads the first write of all blocks over fewer checkpoints, for an array that changes quickly.
    pub fn with_short_rewrites(mut self) -> Self {
        self.pace = SHORT_PACE;
        self
    }

    /// Counts `change_count` changes to an array that now has `element_count` elements, and returns
    /// whether they belong in the log.
    ///
    /// They do not once a quarter as many changes as elements have accumulated, and the next
    /// checkpoint then rewrites every block. From there on the log and the blocks that it pays for
    /// would be larger.
    #[inline]
    pub fn count_changes(&mut self, change_count: usize, element_count: usize) -> bool {
        self.change_count += change_count;
        self.is_log_abandoned |= change_count > 0 && self.change_count > element_count / 4;
        change_count > 0 && !self.is_log_abandoned
    }

    /// [Counts](Self::count_changes) changes, and lets `encode` append them to the log.
    pub fn record_changes(
        &mut self,
        change_count: usize,
        element_count: usize,
        encode: impl FnOnce(&mut Vec<u8>),
    ) {
        if self.count_changes(change_count, element_count) {
            encode(&mut self.log);
        }
    }

    /// Writes the recorded changes, and the blocks that are due, to `table`.
    ///
    /// `block_count` must never decrease. `encode_block` appends the current content of a block.
    pub fn write(
        &mut self,
        table: &mut TableDelta,
        block_count: usize,
        mut encode_block: impl FnMut(usize, &mut Vec<u8>),
    ) {
        let mut buffer = Vec::new();
        self.write_deferred(table, block_count, |table, key, block| {
            buffer.clear();
            encode_block(block, &mut buffer);
            table.put(&key, &buffer);
            buffer.len()
        });
    }

    /// Like [`Self::write`], for an owner that defers the encoding of blocks.
    ///
    /// `put_block` sets the record at the given key, and returns its estimated length.
    pub fn write_deferred(
        &mut self,
        table: &mut TableDelta,
        block_count: usize,
        put_block: impl FnMut(&mut TableDelta, [u8; 9], usize) -> usize,
    ) {
        let log = std::mem::take(&mut self.log);
        let put_log = |table: &mut TableDelta, key: Vec<u8>| {
            table.put(&key, &log);
            log.len()
        };
        self.write_records(table, block_count, put_log, put_block);
    }

    /// Like [`Self::write_deferred`], for an owner that keeps the log itself.
    ///
    /// `put_log` and `put_block` set the record at the given key, and return its estimated length.
    pub fn write_records(
        &mut self,
        table: &mut TableDelta,
        block_count: usize,
        put_log: impl FnOnce(&mut TableDelta, Vec<u8>) -> usize,
        mut put_block: impl FnMut(&mut TableDelta, [u8; 9], usize) -> usize,
    ) {
        let is_rewrite = table.start_rewrite() && block_count > 0;
        if !is_rewrite && self.change_count == 0 && self.progress.full_rewrite_epoch.is_none() {
            return;
        }
        let has_changes = std::mem::take(&mut self.change_count) > 0;
        let progress = &mut self.progress;
        let pace = self.pace;
        let mut may_spread = table.may_spread(pace.checkpoint_count);
        if std::mem::take(&mut self.is_log_abandoned) || is_rewrite {
            // An array that abandons every log would otherwise never be complete.
            may_spread &= is_rewrite || progress.cursor.cycle == 0;
            progress.cursor.start_cycle();
            progress.full_rewrite_epoch = Some(table.epoch());
        } else if has_changes {
            let id = LogId {
                number: progress.next_log,
                start: progress.cursor,
                epoch: table.epoch(),
            };
            progress.next_log += 1;
            progress.credit += put_log(table, id.encode_key()) as i64 * self.rewrite_ratio;
            self.stored_logs.push_back(id);
        }

        let Progress { cursor, credit, .. } = progress;
        let mut min_end_block = 0;
        if progress.full_rewrite_epoch.is_some() {
            let checkpoint_count = if may_spread { pace.checkpoint_count } else { 1 };
            min_end_block = cursor.next_block + block_count.div_ceil(checkpoint_count);
            *credit = pace.min_bytes_per_checkpoint;
        }
        while (*credit > 0 || cursor.next_block < min_end_block) && cursor.next_block < block_count
        {
            let key = encode_key(BLOCK, cursor.next_block as u64);
            *credit -= put_block(table, key, cursor.next_block) as i64;
            cursor.next_block += 1;
        }
        let mut first_live_epoch = 0;
        if cursor.next_block >= block_count {
            cursor.start_cycle();
            *credit = (*credit).min(0);
            if let Some(epoch) = progress.full_rewrite_epoch.take() {
                (first_live_epoch, *credit) = (epoch, 0);
            }
        }
        // The deletions are deferred, so that they follow a deferred log of this very checkpoint.
        let is_obsolete = |id: &mut LogId| {
            (id.start.cycle + 1, id.start.next_block) <= (cursor.cycle, cursor.next_block)
        };
        while let Some(id) = self.stored_logs.pop_front_if(is_obsolete) {
            first_live_epoch = first_live_epoch.max(id.epoch);
            let key = id.encode_key();
            table.defer(move |table| table.delete(&key));
        }
        match progress.full_rewrite_epoch {
            Some(_) => table.mark_incomplete(),
            None => table.expire_before(first_live_epoch),
        }
        table.put(&encode_key(PROGRESS, 0), &codec::encode(&self.progress));
    }

    /// Deletes all records of an array that had at most `block_count` blocks.
    pub fn delete_records(self, table: &mut TableDelta, block_count: usize) {
        table.expire_before(table.epoch());
        table.delete(&encode_key(PROGRESS, 0));
        (0..block_count).for_each(|block| table.delete(&encode_key(BLOCK, block as u64)));
        (self.stored_logs.iter()).for_each(|id| table.delete(&id.encode_key()));
    }

    /// Returns the kind of a restored record, whose `value` the owner then decodes.
    ///
    /// # Errors
    ///
    /// Returns [`DecodeError`] if [`Self::write`] cannot have written the record.
    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<SnapshotRecord, DecodeError> {
        let mut suffix = key;
        let [prefix] = codec::take_array(&mut suffix)?;
        let number = u64::from_be_bytes(codec::take_array(&mut suffix)?);
        match prefix {
            PROGRESS => {
                self.progress = codec::decode(value)?;
                Ok(SnapshotRecord::Progress)
            }
            BLOCK => Ok(SnapshotRecord::Block(number as usize)),
            LOG => {
                let ((start, epoch), end) = (codec::decode(suffix)?, self.progress.cursor);
                self.stored_logs.push_back(LogId {
                    number,
                    start,
                    epoch,
                });
                Ok(SnapshotRecord::Log(LogScope { start, end }))
            }
            _ => Err(DecodeError::new(format!(
                "key {key:?} is not a snapshot key"
            ))),
        }
    }
}

fn encode_key(prefix: u8, number: u64) -> [u8; 9] {
    let mut key = [prefix; 9];
    key[1..].copy_from_slice(&number.to_be_bytes());
    key
}

#[cfg(test)]
mod tests {
    use gyre_dataflow::testing::MemoryCheckpoint;
    use gyre_dataflow::{CheckpointMode, CheckpointReader, Iteration, StateDelta, TableId};
    use proptest::prelude::*;

    use super::*;

    const BLOCK_COUNT: usize = 24;

    /// Returns the snapshot and the array, which has one counter per block.
    fn restore_array(
        checkpoint: &mut MemoryCheckpoint,
        id: &TableId,
    ) -> (RollingSnapshot, Vec<u32>) {
        let (mut snapshot, mut counters) = (RollingSnapshot::new(2), vec![0; BLOCK_COUNT]);
        let mut restore_record = |key: &[u8], value: &[u8]| {
            match snapshot.restore(key, value).unwrap() {
                SnapshotRecord::Progress => {}
                SnapshotRecord::Block(block) => counters[block] = codec::decode(value).unwrap(),
                SnapshotRecord::Log(scope) => (value.iter().map(|&block| usize::from(block)))
                    .for_each(|block| counters[block] += u32::from(scope.contains(block))),
            }
            Ok(())
        };
        checkpoint.read_table(id, &mut restore_record).unwrap();
        (snapshot.with_short_rewrites(), counters)
    }

    proptest! {
        #[test]
        fn checkpoints_become_complete_soon_and_restore_the_array(
            steps in prop::collection::vec(
                (prop::collection::vec(0..BLOCK_COUNT as u8, 0..8), 0..8_usize, any::<bool>()),
                1..80,
            ),
        ) {
            let id = TableId { operator: String::new(), iteration: Iteration::ROOT, table: 0 };
            let mut checkpoint = MemoryCheckpoint::default();
            let (mut snapshot, mut counters) = restore_array(&mut checkpoint, &id);
            let mut spread_count = 0;
            for (epoch, (log, mode, restores)) in (0..).zip(steps) {
                let mode = match mode {
                    0 => CheckpointMode::Complete,
                    _ => CheckpointMode::Gradual { uncommitted_count: mode % 3 },
                };
                log.iter().for_each(|&block| counters[usize::from(block)] += 1);
                snapshot.count_changes(log.len(), BLOCK_COUNT);
                let mut table = TableDelta::for_checkpoint(id.clone(), epoch, mode);
                let put_record = |table: &mut TableDelta, key: &[u8], value: &[u8]| {
                    table.put(key, value);
                    1 << 20
                };
                snapshot.write_records(
                    &mut table,
                    BLOCK_COUNT,
                    |table, key| put_record(table, &key, &log),
                    |table, key, block| put_record(table, &key, &codec::encode(&counters[block])),
                );
                let is_complete = table.is_complete();
                prop_assert!(is_complete || table.may_spread(SHORT_PACE.checkpoint_count));
                spread_count = if is_complete { 0 } else { spread_count + 1 };
                prop_assert!(spread_count < SHORT_PACE.checkpoint_count);
                let previous_epoch = checkpoint.epoch();
                checkpoint.apply(&StateDelta { epoch, previous_epoch, tables: vec![table] });
                if is_complete {
                    let (restored_snapshot, restored_counters) = restore_array(&mut checkpoint, &id);
                    prop_assert_eq!(&restored_counters, &counters);
                    if restores {
                        snapshot = restored_snapshot;
                    }
                }
            }
        }
    }
}
