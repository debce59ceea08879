//! Incremental checkpoints of a large array, as blocks and a change log.

use gyre_dataflow::{DecodeError, TableDelta, codec};
use serde::{Deserialize, Serialize};

// Restoring visits keys in byte order, and therefore in the order of these prefixes.
const PROGRESS: u8 = 0;
const BLOCK: u8 = 1;
const LOG: u8 = 2;

/// The kind of a record of a [`RollingSnapshot`], in the order that a restore encounters them.
#[derive(Debug)]
pub enum SnapshotRecord {
    /// The snapshot's own position, which its owner ignores.
    Progress,
    /// The block with this number, as of some checkpoint. Blocks come in ascending order.
    Block(usize),
    /// The concatenated changes between two checkpoints. Logs come oldest first.
    Log,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Progress {
    next_block: usize,
    /// Bytes of blocks that may still be written; negative after a large block.
    byte_credit: i64,
    oldest_log: u64,
    /// The oldest log that some block of the current cycle may lack.
    cycle_start_log: u64,
    next_log: u64,
}

/// Checkpoints an array in one table, at a cost proportional to its changes.
///
/// Each checkpoint writes one log record with the changes since the previous one, and rewrites the
/// next few blocks in round-robin order. Once every block has been rewritten, the logs from before
/// that cycle are deleted. No checkpoint of a steady stream writes the whole array, and the table
/// stays below `1 + 2 / rewrite_ratio` times the size of the blocks.
///
/// A change must assign a value rather than add to one, because a restore replays the logs over
/// blocks that may already contain them.
#[derive(Debug)]
pub struct RollingSnapshot {
    /// Bytes of blocks rewritten per byte of log. A higher ratio makes the log shorter.
    rewrite_ratio: i64,
    progress: Progress,
    log: Vec<u8>,
    change_count: usize,
    is_log_abandoned: bool,
}

impl RollingSnapshot {
    /// Creates the snapshot of an empty array, which rewrites `rewrite_ratio` bytes of blocks per
    /// byte of log.
    pub fn new(rewrite_ratio: u32) -> Self {
        Self {
            rewrite_ratio: rewrite_ratio.into(),
            progress: Progress::default(),
            log: Vec::new(),
            change_count: 0,
            is_log_abandoned: false,
        }
    }

    /// Records `change_count` changes to an array that now has `element_count` elements.
    ///
    /// `encode` appends them to the log. It is not called once a quarter as many changes as
    /// elements have accumulated, and the next checkpoint then rewrites every block. From there on
    /// the log and the blocks that it pays for would be larger.
    pub fn record_changes(
        &mut self,
        change_count: usize,
        element_count: usize,
        encode: impl FnOnce(&mut Vec<u8>),
    ) {
        if change_count == 0 || self.is_log_abandoned {
            return;
        }
        self.change_count += change_count;
        if self.change_count > element_count / 4 {
            self.is_log_abandoned = true;
            self.log = Vec::new();
        } else {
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
        if std::mem::take(&mut self.change_count) == 0 {
            return;
        }
        let mut buffer = std::mem::take(&mut self.log);
        let progress = &mut self.progress;
        if std::mem::take(&mut self.is_log_abandoned) {
            (progress.next_block, progress.byte_credit) = (0, i64::MAX);
        } else {
            table.put(&encode_key(LOG, progress.next_log), &buffer);
            progress.next_log += 1;
            progress.byte_credit += buffer.len() as i64 * self.rewrite_ratio;
        }

        while progress.byte_credit > 0 && progress.next_block < block_count {
            if progress.next_block == 0 {
                progress.cycle_start_log = progress.next_log;
            }
            buffer.clear();
            encode_block(progress.next_block, &mut buffer);
            table.put(&encode_key(BLOCK, progress.next_block as u64), &buffer);
            progress.next_block += 1;
            progress.byte_credit -= buffer.len() as i64;
        }
        if progress.next_block == block_count {
            for number in progress.oldest_log..progress.cycle_start_log {
                table.delete(&encode_key(LOG, number));
            }
            progress.oldest_log = progress.cycle_start_log;
            (progress.next_block, progress.byte_credit) = (0, progress.byte_credit.min(0));
        }
        let value = codec::encode(progress);
        table.put(&encode_key(PROGRESS, 0), &value);
    }

    /// Returns the kind of a restored record, whose `value` the owner then decodes.
    ///
    /// # Errors
    ///
    /// Returns [`DecodeError`] if [`Self::write`] cannot have written the record.
    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<SnapshotRecord, DecodeError> {
        match key.split_last_chunk() {
            Some(([PROGRESS], _)) => {
                self.progress = codec::decode(value)?;
                Ok(SnapshotRecord::Progress)
            }
            Some(([BLOCK], &number)) => {
                Ok(SnapshotRecord::Block(u64::from_be_bytes(number) as usize))
            }
            Some(([LOG], _)) => Ok(SnapshotRecord::Log),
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
