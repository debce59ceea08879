//! Sorted runs of changes, and the merge of several.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io;
use std::ops::Range;

use gyre_dataflow::BlockStore;
use gyre_dataflow::codec::{decode_next, encode};
use gyre_model::{AccountId, GraphEvent, encode_sorted_batch};
use hashbrown::HashMap;

use super::open_batch;

/// The changes in one block. A merge holds a decoded block of each run.
pub(super) const BLOCK_CHANGES: usize = 1024;

/// The position of an event's batch, and the number of deletions that were pushed before the event.
/// The latter orders a deletion among the events of its own position.
pub(super) type Order = (u64, u32);

/// An assignment to an edge or a seed.
#[derive(Clone, Copy)]
pub(super) struct Change {
    is_seed: bool,
    source: AccountId,
    /// 0 for a seed.
    target: AccountId,
    pub position: u64,
    pub deletion_count: u32,
    pub is_present: bool,
}

/// Orders the edges as a sorted batch does, and the seeds after them.
type Key = (bool, u128);

impl Change {
    pub fn new(event: GraphEvent, (position, deletion_count): Order) -> Self {
        let (source, target, is_present) = match event {
            GraphEvent::Follow { source, target } => (source, target, true),
            GraphEvent::Unfollow { source, target } => (source, target, false),
            GraphEvent::AddSeed { source } => (source, 0, true),
            GraphEvent::RemoveSeed { source } => (source, 0, false),
            GraphEvent::DeleteAccount { .. } => unreachable!("{event:?} has no key"),
        };
        Self {
            is_seed: event.is_seed_event(),
            source,
            target,
            position,
            deletion_count,
            is_present,
        }
    }

    /// Returns whether `deletions` has a later entry for an account of the key.
    pub fn is_deleted(&self, deletions: &HashMap<AccountId, Order>) -> bool {
        let order = (self.position, self.deletion_count);
        let is_deleted = |account| deletions.get(account).is_some_and(|&last| order <= last);
        !deletions.is_empty()
            && (is_deleted(&self.source) || !self.is_seed && is_deleted(&self.target))
    }

    pub fn get_key(&self) -> Key {
        (
            self.is_seed,
            u128::from(self.source) << 64 | u128::from(self.target),
        )
    }
}

/// Returns a sorted batch with the keys of `changes`, which must ascend.
pub(super) fn encode_keys(changes: &[Change]) -> Vec<u8> {
    let (edges, seeds) = changes.split_at(changes.partition_point(|change| !change.is_seed));
    encode_sorted_batch(
        &Vec::from_iter(edges.iter().map(|edge| (edge.source, edge.target))),
        &Vec::from_iter(seeds.iter().map(|seed| seed.source)),
    )
}

/// Encodes `values` without their trailing zeros.
fn encode_column(values: impl Iterator<Item = u64>) -> Vec<u8> {
    let mut values = Vec::from_iter(values);
    while values.pop_if(|value| *value == 0).is_some() {}
    encode(&values)
}

/// Consumes a result of [`encode_column`] at the start of `block`. Endless zeros follow its values.
fn decode_column(block: &mut &[u8]) -> impl Iterator<Item = u64> + use<> {
    let values: Vec<u64> = decode_next(block).expect("append_changes has encoded the block");
    values.into_iter().chain(std::iter::repeat(0))
}

/// Changes with distinct, ascending keys.
pub(super) struct Run {
    pub block_ids: Range<u64>,
    pub change_count: usize,
}

impl Run {
    pub fn new(first_block_id: u64) -> Self {
        Self {
            block_ids: first_block_id..first_block_id,
            change_count: 0,
        }
    }

    /// Appends `changes` in blocks. A block has a column of tags, one of deletion counts, and the keys.
    pub fn append_changes(&mut self, changes: &[Change], store: &mut dyn BlockStore) {
        for changes in changes.chunks(BLOCK_CHANGES) {
            let get_tag = |change: &Change| change.position << 1 | u64::from(!change.is_present);
            let sections = [
                encode_column(changes.iter().map(get_tag)),
                encode_column(changes.iter().map(|change| change.deletion_count.into())),
                encode_keys(changes),
            ];
            store.insert_block(self.block_ids.end, sections.concat().into());
            self.block_ids.end += 1;
        }
        self.change_count += changes.len();
    }
}

struct RunReader {
    block_ids: Range<u64>,
    /// The unread changes of the current block, in descending order.
    changes: Vec<Change>,
}

impl RunReader {
    /// Returns the key of the next change, for which it may read a block.
    fn peek_key(&mut self, store: &mut dyn BlockStore) -> io::Result<Option<Key>> {
        if self.changes.is_empty()
            && let Some(block_id) = self.block_ids.next()
        {
            let mut block = &store.take_block(block_id)?[..];
            let columns = decode_column(&mut block).zip(decode_column(&mut block));
            let events = open_batch(block).graph_events();
            self.changes.extend(
                events
                    .zip(columns)
                    .map(|(event, (tag, deletion_count))| Change {
                        is_present: tag & 1 == 0,
                        ..Change::new(event, (tag >> 1, deletion_count as u32))
                    }),
            );
            self.changes.reverse();
        }
        Ok(self.changes.last().map(Change::get_key))
    }
}

/// Consumes runs, and yields the last change of each key in ascending order.
pub(super) struct RunMerge {
    readers: Vec<RunReader>,
    /// The next key and the index of each reader that has one.
    heads: BinaryHeap<Reverse<(Key, usize)>>,
}

impl RunMerge {
    /// Starts a merge. Between equal positions, the later of `runs` counts.
    pub fn new(runs: Vec<Run>, store: &mut dyn BlockStore) -> io::Result<Self> {
        let (mut readers, mut heads) = (Vec::new(), BinaryHeap::new());
        for (index, run) in runs.into_iter().enumerate() {
            let mut reader = RunReader {
                block_ids: run.block_ids,
                changes: Vec::new(),
            };
            heads.extend(reader.peek_key(store)?.map(|key| Reverse((key, index))));
            readers.push(reader);
        }
        Ok(Self { readers, heads })
    }

    pub fn is_finished(&self) -> bool {
        self.heads.is_empty()
    }

    pub fn take_change(&mut self, store: &mut dyn BlockStore) -> io::Result<Option<Change>> {
        let mut last_change: Option<Change> = None;
        while let Some(mut head) = self.heads.peek_mut()
            && let Reverse((key, index)) = *head
            && last_change.is_none_or(|change| change.get_key() == key)
        {
            let reader = &mut self.readers[index];
            let change = reader.changes.pop().expect("a head has a change");
            if last_change.is_none_or(|last| last.position <= change.position) {
                last_change = Some(change);
            }
            match reader.peek_key(store)? {
                Some(key) => *head = Reverse((key, index)),
                None => _ = PeekMut::pop(head),
            }
        }
        Ok(last_change)
    }
}
