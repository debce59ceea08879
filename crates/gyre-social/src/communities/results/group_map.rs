//! A map from accounts or clusters to groups, readable as of recent epochs and by group.

use gyre_dataflow::{DecodeError, Epoch, Partitioner, StateWriter};
use itertools::Itertools;

use crate::communities::Group;
use crate::communities::tables::{RowMap, StoredMap, UndoLog};

/// It takes two checkpoint tables.
pub(super) struct GroupMap {
    /// A key and the columns of its group.
    newest: StoredMap<3, 1>,
    history: UndoLog<3>,
    /// The hash of a group, a key, and the number of their rows in `newest` and `history`.
    keys_by_group: RowMap<3, 2>,
    partitioner: Partitioner,
    /// The rows replaced since the last [`Self::commit_epoch`].
    replaced_rows: Vec<[u64; 3]>,
    /// The changes to `keys_by_group` since then.
    index_differences: Vec<([u64; 2], i64)>,
}

fn get_group([_, kind, id]: [u64; 3]) -> Option<Group> {
    Group::decode_columns([kind, id])
}

fn encode_row(key: u64, group: Option<Group>) -> [u64; 3] {
    let [kind, id] = Group::encode_columns(group);
    [key, kind, id]
}

/// Returns a hash of 28 bits. That takes fewer bytes than `group`, and readers check each key anyway.
fn hash_group(partitioner: Partitioner, group: Group) -> u64 {
    let [kind, id] = Group::encode_columns(Some(group));
    partitioner.hash(partitioner.hash(id) ^ kind) % (1 << 28)
}

impl GroupMap {
    /// See [`StoredMap::new`] for `range_bits`.
    pub fn new(range_bits: u32, partitioner: Partitioner) -> Self {
        Self {
            newest: StoredMap::new(range_bits),
            history: UndoLog::default(),
            keys_by_group: RowMap::default(),
            partitioner,
            replaced_rows: Vec::new(),
            index_differences: Vec::new(),
        }
    }

    /// Returns the group of `key` at the end of `epoch`.
    #[inline]
    pub fn get(&self, key: u64, epoch: Epoch) -> Option<Group> {
        get_group((self.history.find_row(key, epoch)).or_else(|| self.newest.get([key]))?)
    }

    /// Prefetches what [`Self::get`] and [`Self::set`] read, as [`RowMap::prefetch_rows`] does.
    pub fn prefetch_keys(&self, keys: impl Iterator<Item = u64> + Clone, epoch: Epoch) {
        self.history.prefetch_rows(keys.clone(), epoch);
        self.newest.prefetch_rows(keys.map(|key| [key]));
    }

    /// Sets or removes the `group` of `key`, and returns the previous one. An epoch's keys must ascend.
    pub fn set(&mut self, key: u64, group: Option<Group>, epoch: Epoch) -> Option<Group> {
        let row = group.map(|_| encode_row(key, group));
        let previous = self.newest.set_row([key], row).and_then(get_group);
        if epoch > 0 && previous != group {
            self.replaced_rows.push(encode_row(key, previous));
            if let Some(group) = group {
                (self.index_differences).push(([hash_group(self.partitioner, group), key], 1));
            }
        }
        previous
    }

    /// Ends the changes of `epoch`.
    pub fn commit_epoch(&mut self, epoch: Epoch) {
        let replaced_rows = std::mem::take(&mut self.replaced_rows);
        let mut differences = std::mem::take(&mut self.index_differences);
        self.history.record_epoch(epoch, &replaced_rows, |row| {
            if let Some(group) = get_group(row) {
                differences.push(([hash_group(self.partitioner, group), row[0]], -1));
            }
        });
        self.keys_by_group.add_counts(differences);
        if epoch == 0 {
            self.rebuild_index();
        }
    }

    /// Derives `keys_by_group`, which is not checkpointed.
    pub fn rebuild_index(&mut self) {
        let rows = self
            .newest
            .iterate_from([0])
            .chain(self.history.iterate_rows());
        let get_key = |row| Some([hash_group(self.partitioner, get_group(row)?), row[0]]);
        self.keys_by_group = RowMap::from_counted_keys(rows.filter_map(get_key));
    }

    /// Iterates over the newest entries, in order of key.
    pub fn iterate_newest(&self) -> impl Iterator<Item = (u64, Group)> {
        (self.newest.iterate_from([0])).filter_map(|row| Some((row[0], get_group(row)?)))
    }

    /// Returns the number of keys that `epoch` changed.
    pub fn count_changes(&self, epoch: Epoch) -> usize {
        self.history.count_changes(epoch)
    }

    /// Iterates over the keys that `epoch` changed and their previous groups, without the first `start`.
    pub fn iterate_changes(
        &self,
        epoch: Epoch,
        start: usize,
    ) -> impl Iterator<Item = (u64, Option<Group>)> {
        (self.history.iterate_changes(epoch, start)).map(|row| (row[0], get_group(row)))
    }

    /// Iterates over a superset of the keys that had `group` in any retained epoch.
    pub fn iterate_candidates(&self, group: Group) -> impl Iterator<Item = u64> {
        (self
            .keys_by_group
            .iterate_prefix(hash_group(self.partitioner, group)))
        .map(|row| row[1])
    }

    /// Iterates in ascending order from `start` over the positions of the candidates of `groups`. The
    /// low 32 bits of a position are the key, which must fit.
    pub fn iterate_positions(&self, groups: &[Group], start: u64) -> impl Iterator<Item = u64> {
        let hashes = groups
            .iter()
            .map(|&group| hash_group(self.partitioner, group));
        let start = [start >> u32::BITS, start & u64::from(u32::MAX)];
        hashes.sorted().dedup().flat_map(move |hash| {
            (self.keys_by_group.iterate_from(start.max([hash, 0])))
                .take_while(move |row| row[0] == hash)
                .map(|row| row[0] << u32::BITS | row[1])
        })
    }

    pub fn is_position_of_group(&self, position: u64, group: Group) -> bool {
        position >> u32::BITS == hash_group(self.partitioner, group)
    }

    /// Writes the tables `first_table`, which must be even, and `first_table + 1`.
    pub fn checkpoint(&mut self, first_table: u8, writer: &mut StateWriter<'_>) {
        self.newest.checkpoint(writer.table(first_table));
        self.history.checkpoint(writer.table(first_table + 1));
    }

    pub fn restore(&mut self, table: u8, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        match table % 2 {
            0 => self.newest.restore(key, value),
            _ => self.history.restore(key, value),
        }
    }
}
