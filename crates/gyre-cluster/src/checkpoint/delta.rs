//! Sorts a worker's state delta into a run.

use std::cmp::Reverse;
use std::io;

use gyre_dataflow::{Epoch, StateDelta, TableDelta};

use super::run::{Key, PendingFile, Record, RunWriter};
use super::{CheckpointId, RunId, RunInfo};

/// An entry's first 12 key bytes above its 32-bit offset, so that one integer sort orders a table
/// except for keys that agree in those bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct SortKey(u128);

impl SortKey {
    fn new(key: &[u8], offset: usize) -> Self {
        let offset = u32::try_from(offset).expect("a table delta is shorter than 4 GiB");
        Self(Key::new(key).head >> 32 << 32 | u128::from(offset))
    }

    fn has_same_prefix(&self, other: &Self) -> bool {
        self.0 >> 32 == other.0 >> 32
    }

    fn offset(self) -> usize {
        self.0 as u32 as usize
    }
}

/// Writes a [`StateDelta`] as a run, a slice at a time.
///
/// The caller keeps the delta, so that it can start again if the disk is full.
pub struct DeltaWriter {
    epoch: Epoch,
    parent: Option<CheckpointId>,
    /// The indexes of the unwritten tables, in descending order of id. The last is being written.
    table_indexes: Vec<usize>,
    /// The entries of the table that is being written.
    sort_keys: Vec<SortKey>,
    written_count: usize,
    writer: RunWriter,
}

impl DeltaWriter {
    /// Starts to write `delta`, which applies to `parent`, into `file`.
    pub fn new(file: PendingFile, parent: Option<CheckpointId>, delta: &StateDelta) -> Self {
        let mut table_indexes: Vec<_> = (0..delta.tables.len()).collect();
        table_indexes.sort_by_key(|&index| Reverse(&delta.tables[index].id));
        Self {
            epoch: delta.epoch,
            parent,
            table_indexes,
            sort_keys: Vec::new(),
            written_count: 0,
            writer: RunWriter::new(file, parent.is_some()),
        }
    }

    /// Writes about `byte_count` bytes of `delta`, and returns whether all of it has been written.
    ///
    /// The slice that starts a table also sorts it.
    pub fn write_slice(&mut self, delta: &StateDelta, byte_count: usize) -> io::Result<bool> {
        let mut slice_byte_count = 0;
        while let Some(&table_index) = self.table_indexes.last() {
            let table = &delta.tables[table_index];
            if self.sort_keys.is_empty() {
                let keys = table.iterate_keys();
                self.sort_keys
                    .extend(keys.map(|(offset, key)| SortKey::new(key, offset)));
                self.sort_keys.sort_unstable();
            }
            let unwritten = &mut self.sort_keys[self.written_count..];
            for group in unwritten.chunk_by_mut(SortKey::has_same_prefix) {
                if slice_byte_count >= byte_count {
                    self.writer.flush()?;
                    return Ok(false);
                }
                slice_byte_count += write_group(table, group, &mut self.writer);
                self.written_count += group.len();
            }
            self.writer.finish_table(&table.id);
            self.table_indexes.pop();
            self.sort_keys.clear();
            self.written_count = 0;
        }
        Ok(true)
    }

    /// Durably stores the run, after [`Self::write_slice`] has returned `true`.
    pub fn commit(self) -> io::Result<RunInfo> {
        let digest = self.writer.compute_digest(&self.parent);
        let checkpoint = CheckpointId {
            epoch: self.epoch,
            digest,
        };
        self.writer.commit(RunId {
            checkpoint,
            parent: self.parent,
        })
    }
}

/// Writes the last entry for each key of `group`, and returns the bytes of keys and values.
#[inline]
fn write_group(table: &TableDelta, group: &mut [SortKey], writer: &mut RunWriter) -> usize {
    let get_key = |sort_key: &SortKey| table.get_entry(sort_key.offset()).0;
    if group.len() > 1 {
        group.sort_unstable_by_key(|sort_key| (get_key(sort_key), sort_key.offset()));
    }
    let mut byte_count = 0;
    for versions in group.chunk_by(|left, right| get_key(left) == get_key(right)) {
        let (key, value) = table.get_entry(versions[versions.len() - 1].offset());
        writer.append_record(Record {
            key: Key::new(key),
            value,
        });
        byte_count += key.len() + value.map_or(0, <[u8]>::len);
    }
    byte_count
}
