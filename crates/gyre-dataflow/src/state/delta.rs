//! The form in which operator state leaves and enters a worker.

use std::collections::VecDeque;
use std::sync::Arc;
use std::{fmt, io};

use bytes::Buf;
use serde::{Deserialize, Serialize};

use crate::codec::encode_into;
use crate::{CheckpointMode, Epoch, Iteration};

/// The name of a table of checkpointed records.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId {
    /// The name of the operator that owns the table.
    pub operator: String,
    /// The iteration whose state the table holds.
    pub iteration: Iteration,
    /// The operator's own number for the table.
    pub table: u8,
}

/// Makes changes that [`TableDelta::defer`] has postponed.
#[derive(Clone)]
struct DeferredChanges(Arc<dyn Fn(&mut TableDelta) + Send + Sync>);

impl fmt::Debug for DeferredChanges {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DeferredChanges")
    }
}

/// The changes to one table between two checkpoints.
#[derive(Clone, Debug)]
pub struct TableDelta {
    /// The changed table.
    pub id: TableId,
    epoch: Epoch,
    mode: CheckpointMode,
    is_complete: bool,
    /// Whether the checkpoint is a full one.
    is_rewrite_requested: bool,
    /// Whether the table's writer honors that.
    is_rewritable: bool,
    first_live_epoch: Option<Epoch>,
    /// For each change: the key's length, the value's length plus 1 or 0 for a deletion, the key
    /// and the value.
    bytes: Vec<u8>,
    entry_count: usize,
    deferred_changes: VecDeque<DeferredChanges>,
    scratch: Vec<u8>,
}

/// Precedes a length that does not fit in one byte, which follows as a little-endian `u64`.
const LONG_LENGTH_MARKER: u8 = u8::MAX;

impl TableDelta {
    /// Creates a delta without changes, for a complete checkpoint of epoch 0.
    pub fn new(id: TableId) -> Self {
        Self::for_checkpoint(id, 0, CheckpointMode::Complete)
    }

    /// Creates a delta without changes, for the checkpoint of `epoch`.
    pub fn for_checkpoint(id: TableId, epoch: Epoch, mode: CheckpointMode) -> Self {
        Self {
            id,
            epoch,
            mode,
            is_complete: true,
            is_rewrite_requested: false,
            is_rewritable: false,
            first_live_epoch: None,
            bytes: Vec::new(),
            entry_count: 0,
            deferred_changes: VecDeque::new(),
            scratch: Vec::new(),
        }
    }

    /// Returns the epoch of the checkpoint.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns whether the checkpoint is a [full one](crate::Worker::request_full_checkpoint). The
    /// caller, which must be the table's only writer, then puts every live record besides making its
    /// usual changes. It may [spread](Self::may_spread) that.
    #[must_use]
    pub fn start_rewrite(&mut self) -> bool {
        self.is_rewritable = true;
        self.is_rewrite_requested
    }

    pub(crate) fn is_rewritable(&self) -> bool {
        self.is_rewritable
    }

    /// Sets the record of a table that has no other, at the empty key, to the
    /// [encoding](crate::codec) of `value`.
    pub fn set_sole_record<V: Serialize + ?Sized>(&mut self, value: &V) {
        self.is_rewritable = true;
        self.set_encoded(&(), Some(value));
    }

    /// Returns whether a write that is spread over `checkpoint_count` checkpoints may be left
    /// unfinished in this one.
    ///
    /// They count from the committed checkpoint, not from the start of the write. All tables of all
    /// workers therefore become complete together, even if new writes keep starting.
    pub fn may_spread(&self, checkpoint_count: usize) -> bool {
        matches!(self.mode, CheckpointMode::Gradual { uncommitted_count }
            if uncommitted_count + 1 < checkpoint_count)
    }

    /// Declares that the table lacks changes. The checkpoint is then never restored, and the
    /// operator takes part in the next one even if it has not run.
    ///
    /// # Panics
    ///
    /// Panics unless [`Self::may_spread`] can return `true`.
    pub fn mark_incomplete(&mut self) {
        let epoch = self.epoch;
        assert!(
            self.mode != CheckpointMode::Complete,
            "checkpoint {epoch} must be complete"
        );
        self.is_complete = false;
    }

    /// Returns whether [`Self::mark_incomplete`] has not been called.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Declares that every record that a checkpoint before `epoch` has put is now overwritten or
    /// deleted. The store drops those records without reading them.
    pub fn expire_before(&mut self, epoch: Epoch) {
        self.first_live_epoch = self.first_live_epoch.max(Some(epoch.min(self.epoch)));
    }

    /// Returns the greatest argument of [`Self::expire_before`], up to the checkpoint's epoch.
    pub fn first_live_epoch(&self) -> Option<Epoch> {
        self.first_live_epoch
    }

    /// Sets the record at `key` to `value`.
    #[inline]
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.push_entry(key, Some(value));
    }

    /// Removes the record at `key`, if there is one.
    #[inline]
    pub fn delete(&mut self, key: &[u8]) {
        self.push_entry(key, None);
    }

    /// Sets the record at the [encoding](crate::codec) of `key`, or removes it if `value` is `None`.
    pub fn set_encoded<K, V>(&mut self, key: &K, value: Option<&V>)
    where
        K: Serialize + ?Sized,
        V: Serialize + ?Sized,
    {
        let mut scratch = std::mem::take(&mut self.scratch);
        scratch.clear();
        encode_into(key, &mut scratch);
        let key_length = scratch.len();
        if let Some(value) = value {
            encode_into(value, &mut scratch);
        }
        let (key_bytes, value_bytes) = scratch.split_at(key_length);
        self.push_entry(key_bytes, value.map(|_| value_bytes));
        self.scratch = scratch;
    }

    /// Postpones the changes that `write` makes, which then follow all immediate ones.
    ///
    /// A cluster calls `write` on a thread of the store. An operator can therefore hand over raw data
    /// and leave its sorting and encoding to a time when the worker is idle.
    pub fn defer(&mut self, write: impl Fn(&mut Self) + Send + Sync + 'static) {
        self.deferred_changes
            .push_back(DeferredChanges(Arc::new(write)));
    }

    /// Returns whether [`Self::write_deferred`] has anything to do.
    pub fn has_deferred(&self) -> bool {
        !self.deferred_changes.is_empty()
    }

    /// Makes the oldest deferred changes, and returns whether there were any.
    pub fn write_deferred(&mut self) -> bool {
        let changes = self.deferred_changes.pop_front();
        changes.map(|changes| changes.0(self)).is_some()
    }

    /// Makes all deferred changes.
    pub fn write_all_deferred(&mut self) {
        while self.write_deferred() {}
    }

    /// Returns whether there are no changes, deferred or not.
    pub fn is_empty(&self) -> bool {
        self.entry_count == 0 && self.deferred_changes.is_empty()
    }

    /// Returns the changes in the order they were made; the last one for a key wins. This and the
    /// following methods omit changes that are still deferred.
    pub fn entries(&self) -> impl ExactSizeIterator<Item = (&[u8], Option<&[u8]>)> {
        let mut bytes = &self.bytes[..];
        (0..self.entry_count).map(move |_| split_entry(&mut bytes))
    }

    /// Returns each change's key with its offset for [`Self::get_entry`]. Offsets ascend in the
    /// order the changes were made.
    pub fn iterate_keys(&self) -> impl ExactSizeIterator<Item = (usize, &[u8])> {
        let mut bytes = &self.bytes[..];
        (0..self.entry_count)
            .map(move |_| (self.bytes.len() - bytes.len(), split_entry(&mut bytes).0))
    }

    /// Returns the change at an `offset` that [`Self::iterate_keys`] returned.
    #[inline]
    pub fn get_entry(&self, offset: usize) -> (&[u8], Option<&[u8]>) {
        split_entry(&mut &self.bytes[offset..])
    }

    /// Returns the encoded size of the changes.
    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    fn push_entry(&mut self, key: &[u8], value: Option<&[u8]>) {
        push_length(&mut self.bytes, key.len());
        push_length(&mut self.bytes, value.map_or(0, |value| value.len() + 1));
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value.unwrap_or_default());
        self.entry_count += 1;
    }
}

#[inline]
fn push_length(bytes: &mut Vec<u8>, length: usize) {
    if length < usize::from(LONG_LENGTH_MARKER) {
        bytes.push(length as u8);
    } else {
        bytes.push(LONG_LENGTH_MARKER);
        bytes.extend_from_slice(&(length as u64).to_le_bytes());
    }
}

#[inline]
fn split_length(bytes: &mut &[u8]) -> usize {
    match split_bytes(bytes, 1)[0] {
        LONG_LENGTH_MARKER => bytes.get_u64_le() as usize,
        length => length.into(),
    }
}

#[inline]
fn split_bytes<'a>(bytes: &mut &'a [u8], length: usize) -> &'a [u8] {
    bytes
        .split_off(..length)
        .expect("push_entry wrote a whole entry")
}

#[inline]
fn split_entry<'a>(bytes: &mut &'a [u8]) -> (&'a [u8], Option<&'a [u8]>) {
    let key_length = split_length(bytes);
    let value_length = split_length(bytes).checked_sub(1);
    let key = split_bytes(bytes, key_length);
    (key, value_length.map(|length| split_bytes(bytes, length)))
}

/// The changes to all of one worker's state between two checkpoints.
#[derive(Clone, Debug)]
pub struct StateDelta {
    /// The checkpoint that results from applying the changes.
    pub epoch: Epoch,
    /// The checkpoint that the changes apply to, or `None` for the empty state, as in the first
    /// checkpoint and in a full one.
    pub previous_epoch: Option<Epoch>,
    /// The tables that have changes, each once.
    pub tables: Vec<TableDelta>,
}

impl StateDelta {
    /// Returns whether the resulting checkpoint can be restored.
    pub fn is_complete(&self) -> bool {
        self.tables.iter().all(TableDelta::is_complete)
    }
}

/// Receives the changes to one iteration of one operator's state.
pub struct StateWriter<'a> {
    pub(crate) operator: &'a str,
    pub(crate) epoch: Epoch,
    pub(crate) mode: CheckpointMode,
    pub(crate) is_full: bool,
    pub(crate) iteration: Iteration,
    pub(crate) tables: Vec<TableDelta>,
}

impl StateWriter<'_> {
    /// Returns the epoch of the checkpoint being written.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns the delta of the operator's table number `table`.
    pub fn table(&mut self, table: u8) -> &mut TableDelta {
        let index = self.tables.iter().position(|delta| delta.id.table == table);
        let index = index.unwrap_or_else(|| {
            let id = TableId {
                operator: self.operator.to_owned(),
                iteration: self.iteration,
                table,
            };
            self.tables.push(TableDelta {
                is_rewrite_requested: self.is_full,
                ..TableDelta::for_checkpoint(id, self.epoch, self.mode)
            });
            self.tables.len() - 1
        });
        &mut self.tables[index]
    }
}

/// Receives the key and value of a checkpointed record.
pub type RecordVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> io::Result<()> + 'a;

/// One worker's state at one checkpoint: the result of applying its [`StateDelta`]s in order.
pub trait CheckpointReader {
    /// Returns the tables that may have records, in any order.
    fn list_tables(&self) -> Vec<TableId>;

    /// Calls `visitor` for each record of `table`, in the order of the key bytes.
    fn read_table(&mut self, table: &TableId, visitor: &mut RecordVisitor<'_>) -> io::Result<()>;
}
