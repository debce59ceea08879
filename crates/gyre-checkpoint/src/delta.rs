//! Sorts a worker's state delta into a run.

use std::cmp::Reverse;
use std::io;

use gyre_dataflow::{Epoch, StateDelta, TableDelta};
use gyre_protocol::checkpoint::{CheckpointId, RunId, RunKind};

use super::directory::RunDirectory;
use super::run::{Key, RunRecord, RunWriter, SealedRun};

/// Packs an entry's first key bytes above its offset, so that one integer sort orders a table except
/// for keys that agree in those bytes. They are 12 unless the table exceeds 4 GiB.
#[derive(Clone, Copy)]
struct SortKeyLayout {
    offset_mask: u128,
}

impl SortKeyLayout {
    fn new(table_byte_count: usize) -> Self {
        let offset_limit = (table_byte_count as u128).next_power_of_two();
        Self {
            offset_mask: offset_limit.max(1 << 32) - 1,
        }
    }

    fn build_sort_key(self, key: &[u8], offset: usize) -> u128 {
        self.get_prefix(Key::new(key).head) | offset as u128
    }

    fn get_prefix(self, sort_key: u128) -> u128 {
        sort_key & !self.offset_mask
    }

    fn get_offset(self, sort_key: u128) -> usize {
        (sort_key & self.offset_mask) as usize
    }
}

/// Writes a [`StateDelta`] as a run, a slice at a time.
///
/// The caller keeps the delta, so that it can start again if the disk is full.
pub struct DeltaWriter {
    epoch: Epoch,
    parent: Option<CheckpointId>,
    kind: RunKind,
    origin_epoch: Epoch,
    /// The indexes of the unwritten tables, in descending order of id. The last is being written.
    table_indexes: Vec<usize>,
    /// The last entry for each key of the table that is being written.
    sort_keys: Vec<u128>,
    written_count: usize,
    writer: RunWriter,
}

impl DeltaWriter {
    /// Starts to write `delta`, which follows the run `parent`, into `directory`.
    pub fn new(
        directory: &RunDirectory,
        parent: Option<RunId>,
        delta: &StateDelta,
        required_bytes: u64,
    ) -> io::Result<Self> {
        let origin_epoch = parent.map_or(delta.epoch, |run| run.origin_epoch);
        let file = directory.create_file("delta", origin_epoch, required_bytes)?;
        let mut table_indexes: Vec<_> = (0..delta.tables.len()).collect();
        table_indexes.sort_by_key(|&index| Reverse(&delta.tables[index].id));
        let mut writer = RunWriter::new(file, parent.is_some());
        for table in &delta.tables {
            if let Some(epoch) = table.first_live_epoch() {
                writer.declared_expiry.raise_epoch(&table.id, epoch);
            }
        }
        Ok(Self {
            origin_epoch,
            kind: match delta.is_complete() {
                true => RunKind::Complete,
                false => RunKind::Incomplete,
            },
            epoch: delta.epoch,
            parent: parent.map(|run| run.checkpoint),
            table_indexes,
            sort_keys: Vec::new(),
            written_count: 0,
            writer,
        })
    }

    /// Writes about `byte_count` bytes of `delta`, and returns whether all of it has been written.
    ///
    /// The slice that starts a table also sorts it.
    pub fn write_slice(&mut self, delta: &StateDelta, byte_count: usize) -> io::Result<bool> {
        let mut slice_byte_count = 0;
        while let Some(&table_index) = self.table_indexes.last() {
            let table = &delta.tables[table_index];
            let layout = SortKeyLayout::new(table.byte_count());
            if self.sort_keys.is_empty() {
                sort_entries(table, layout, &mut self.sort_keys);
            }
            for &sort_key in &self.sort_keys[self.written_count..] {
                if slice_byte_count >= byte_count {
                    self.writer.flush()?;
                    return Ok(false);
                }
                let (key, value) = table.get_entry(layout.get_offset(sort_key));
                self.writer.append_record(RunRecord {
                    key: Key::new(key),
                    value,
                });
                slice_byte_count += key.len() + value.map_or(0, <[u8]>::len);
                self.written_count += 1;
            }
            self.writer.finish_table(&table.id);
            self.table_indexes.pop();
            self.sort_keys.clear();
            self.written_count = 0;
        }
        Ok(true)
    }

    /// Ends the run, after [`Self::write_slice`] has returned `true`.
    pub fn seal(self) -> io::Result<SealedRun> {
        let digest = self.writer.compute_digest(&(self.parent, self.kind));
        let checkpoint = CheckpointId {
            epoch: self.epoch,
            digest,
        };
        self.writer.seal(RunId {
            checkpoint,
            parent: self.parent,
            kind: self.kind,
            origin_epoch: self.origin_epoch,
        })
    }
}

/// Fills `sort_keys` with the last entry for each key of `table`, in order of key.
fn sort_entries(table: &TableDelta, layout: SortKeyLayout, sort_keys: &mut Vec<u128>) {
    let get_key = |sort_key| table.get_entry(layout.get_offset(sort_key)).0;
    let has_same_prefix = |left, right| layout.get_prefix(left) == layout.get_prefix(right);
    let keys = table.iterate_keys();
    sort_keys.extend(keys.map(|(offset, key)| layout.build_sort_key(key, offset)));
    sort_keys.sort_unstable();
    for group in sort_keys.chunk_by_mut(|&left, &right| has_same_prefix(left, right)) {
        group.sort_unstable_by_key(|&sort_key| (get_key(sort_key), Reverse(sort_key)));
    }
    sort_keys.dedup_by(|&mut left, &mut right| {
        has_same_prefix(left, right) && get_key(left) == get_key(right)
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sort_keys_hold_offsets_beyond_4_gibibytes() {
        for byte_count in [100, 1 << 32, (1 << 32) + 1, 1 << 40] {
            let layout = SortKeyLayout::new(byte_count);
            let sort_key = layout.build_sort_key(b"a key that is long", byte_count - 1);
            assert_eq!(layout.get_offset(sort_key), byte_count - 1);
            assert!(sort_key < layout.build_sort_key(b"b", 0));
        }
    }
}
