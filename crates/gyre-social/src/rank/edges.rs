//! The edges into one rank worker's accounts, listed by source.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;

use gyre_dataflow::{DecodeError, Epoch, MAX_EPOCHS_IN_FLIGHT, TableDelta};
use hashbrown::HashMap;

use super::delta::read_toggled_edges;
use super::edge_block::{BlockEditor, EdgeBlock, SOURCES_PER_BLOCK};
use super::toggle_buckets::{ToggleBuckets, ToggleLists};
use crate::graph::{Direction, Graph, Vertex};
use crate::state::{
    Decoder, Lookahead, PREFETCH_DISTANCE, RollingSnapshot, SnapshotRecord, append_list,
    apply_toggles, grow_to, prefetch, sort_by_radix, write_list, write_varint,
};

/// The number of blocks in one checkpoint record.
const BLOCKS_PER_RECORD: usize = 64;
const SOURCES_PER_RECORD: usize = BLOCKS_PER_RECORD * SOURCES_PER_BLOCK;

/// An epoch with this many toggles partitions them, which costs a scan of all sources.
const MAX_BUFFERED_TOGGLES: usize = 1 << 20;

/// An edge to add or remove: its source in the high half, and its target in the low half.
type Toggle = u64;

fn create_toggle(source: u32, target: u32) -> Toggle {
    u64::from(source) << u32::BITS | u64::from(target)
}

fn get_source(toggle: Toggle) -> u32 {
    (toggle >> u32::BITS) as u32
}

fn sort_by_source(toggles: &mut Vec<Toggle>) {
    sort_by_radix(toggles, |&toggle| get_source(toggle));
}

/// Returns the block and the slot of `source`.
#[inline]
fn locate_source(source: u32) -> (usize, usize) {
    (
        source as usize / SOURCES_PER_BLOCK,
        source as usize % SOURCES_PER_BLOCK,
    )
}

/// The newest version of all lists, and the toggles that an epoch in flight must undo.
pub(super) struct EdgeIndex {
    blocks: Vec<EdgeBlock>,
    /// The lists that are too long for their block, by source.
    long_lists: HashMap<u32, Arc<[u32]>>,
    /// The latest toggles of the current epoch, which have not been applied.
    buffered_toggles: Vec<Toggle>,
    /// The earlier ones, if the epoch is large.
    toggle_buckets: ToggleBuckets,
    /// The toggles of each epoch after `oldest_epoch`, sorted by source. The oldest epoch is first.
    recent_toggles: VecDeque<(Epoch, Vec<Toggle>)>,
    /// The oldest epoch that may still be read.
    oldest_epoch: Option<Epoch>,
    snapshot: Option<RollingSnapshot>,
}

impl EdgeIndex {
    /// Creates an empty index. Unless it `is_checkpointed`, [`Self::load_graph`] restores it.
    pub fn new(is_checkpointed: bool) -> Self {
        Self {
            blocks: Vec::new(),
            long_lists: HashMap::new(),
            buffered_toggles: Vec::new(),
            toggle_buckets: ToggleBuckets::default(),
            recent_toggles: VecDeque::new(),
            oldest_epoch: None,
            snapshot: is_checkpointed.then(|| RollingSnapshot::new(4)),
        }
    }

    /// Prefetches what [`Self::get_newest_targets`] reads.
    #[inline]
    pub fn prefetch_source(&self, source: Vertex) {
        prefetch(&self.blocks, locate_source(source.0).0);
    }

    /// Returns the rank indexes of the local accounts that `source` follows in the newest epoch, and
    /// whether an epoch after `epoch` may have changed them.
    #[inline]
    pub fn get_newest_targets(&self, source: Vertex, epoch: Epoch) -> (&[u32], bool) {
        let (block, slot) = locate_source(source.0);
        let Some(block) = self.blocks.get(block) else {
            return (&[], false);
        };
        (
            (block.get_list(slot)).unwrap_or_else(|| &self.long_lists[&source.0]),
            block.may_be_edited_after(slot, epoch, MAX_EPOCHS_IN_FLIGHT as u64),
        )
    }

    /// Prefetches what [`Self::visit_lists`] reads.
    #[inline]
    pub fn prefetch_lists(&self, block_number: usize) {
        prefetch(&self.blocks, block_number + PREFETCH_DISTANCE);
        if let Some(block) = self.blocks.get(block_number) {
            block.prefetch_lists();
        }
    }

    /// Calls `visit` for the slots of a block whose bits are set in `slot_mask`, with the slot, a slice
    /// that starts with its list at the end of `epoch`, and the length of that list.
    #[inline]
    pub fn visit_lists(
        &self,
        block_number: usize,
        mut slot_mask: u64,
        epoch: Epoch,
        mut visit: impl FnMut(usize, &[u32], usize),
    ) {
        let Some(block) = self.blocks.get(block_number) else {
            return;
        };
        let locate_list = block.index_lists();
        while slot_mask != 0 {
            let slot = slot_mask.trailing_zeros() as usize;
            slot_mask &= slot_mask - 1;
            if let Some((targets, length)) = locate_list(slot)
                && !block.may_be_edited_after(slot, epoch, MAX_EPOCHS_IN_FLIGHT as u64)
            {
                visit(slot, targets, length);
            } else {
                let source = Vertex((block_number * SOURCES_PER_BLOCK + slot) as u32);
                let (newest_targets, _) = self.get_newest_targets(source, epoch);
                let targets = self.undo_later_toggles(source, newest_targets, epoch);
                visit(slot, &targets, targets.len());
            }
        }
    }

    /// Turns the newest `list` of `source` into that at the end of `epoch`.
    #[inline(never)]
    pub fn undo_later_toggles<'a>(
        &self,
        Vertex(source): Vertex,
        list: &'a [u32],
        epoch: Epoch,
    ) -> Cow<'a, [u32]> {
        let mut toggled = Vec::new();
        for (_, toggles) in (self.recent_toggles.iter().rev()).take_while(|entry| entry.0 > epoch) {
            let toggles = &toggles[toggles.partition_point(|&it| get_source(it) < source)..];
            toggled.extend(
                (toggles.iter()).map_while(|&it| (get_source(it) == source).then_some(it as u32)),
            );
        }
        if toggled.is_empty() {
            return Cow::Borrowed(list);
        }
        toggled.sort_unstable();
        Cow::Owned(apply_toggles(list, &toggled, usize::MAX))
    }

    /// Adds the `toggled_edges` of a delta. [`Self::apply_buffered_toggles`] must follow the last.
    pub fn buffer_toggles(&mut self, toggled_edges: &[u8]) {
        let toggles = &mut self.buffered_toggles;
        let previous_count = toggles.len();
        read_toggled_edges(toggled_edges, |source, target| {
            toggles.push(create_toggle(source.0, target))
        })
        .expect("rank.delta writes valid deltas");
        if let Some(snapshot) = &mut self.snapshot {
            snapshot.record_changes(
                toggles.len() - previous_count,
                self.blocks.len() * SOURCES_PER_BLOCK,
                |log| log.extend_from_slice(toggled_edges),
            );
        }
        if toggles.len() >= MAX_BUFFERED_TOGGLES {
            self.partition_toggles();
        }
    }

    #[inline(never)]
    fn partition_toggles(&mut self) {
        for toggle in self.buffered_toggles.drain(..) {
            self.toggle_buckets.push(get_source(toggle), toggle as u32);
        }
    }

    pub fn apply_buffered_toggles(&mut self, epoch: Epoch) {
        let reader_count = epoch - *self.oldest_epoch.get_or_insert(epoch);
        let record_edit =
            |block: &mut EdgeBlock, slot| block.record_edit(slot, epoch, reader_count);
        let mut toggles = Vec::new();
        if self.toggle_buckets.is_empty() {
            toggles = std::mem::take(&mut self.buffered_toggles);
            sort_by_source(&mut toggles);
            self.edit_blocks(&toggles, record_edit);
        } else {
            self.partition_toggles();
            self.buffered_toggles = Vec::new();
            std::mem::take(&mut self.toggle_buckets).drain(|lists| {
                if reader_count == 0 && lists.first_source >= self.blocks.len() * SOURCES_PER_BLOCK
                {
                    return self.append_blocks(&lists);
                }
                let start = if reader_count > 0 { toggles.len() } else { 0 };
                toggles.truncate(start);
                toggles.extend(lists.iterate_toggles().map(|it| create_toggle(it.0, it.1)));
                self.edit_blocks(&toggles[start..], record_edit);
            });
        }
        if reader_count > 0 {
            self.recent_toggles.push_back((epoch, toggles));
        }
    }

    /// Fills the empty index from the in-edges of `graph` at `epoch`. Its local indexes must be this
    /// worker's rank indexes.
    pub fn load_graph(&mut self, graph: &Graph, epoch: Epoch) {
        let mut buckets = ToggleBuckets::default();
        for target in 0..graph.index_count() as u32 {
            let sources = graph.neighbors(Direction::In, target, epoch);
            (sources.iter()).for_each(|source| buckets.push(source.0, target));
        }
        buckets.drain(|lists| self.append_blocks(&lists));
    }

    /// Adds the edges of `lists`, whose sources must follow all blocks.
    #[inline(never)]
    fn append_blocks(&mut self, lists: &ToggleLists) {
        let first_block = lists.first_source / SOURCES_PER_BLOCK;
        let block_count = lists.offsets.len() / SOURCES_PER_BLOCK;
        grow_to(&mut self.blocks, first_block + block_count);
        let block_offsets = lists.offsets.array_windows().step_by(SOURCES_PER_BLOCK);
        for (number, offsets) in (first_block..).zip(block_offsets) {
            self.blocks[number] = EdgeBlock::from_lists(offsets, lists.targets, |slot, list| {
                let source = number * SOURCES_PER_BLOCK + slot;
                self.long_lists.insert(source as u32, list.into());
            });
        }
    }

    /// Applies `toggles`, which are sorted by source, and calls `visit` for each source.
    fn edit_blocks(&mut self, toggles: &[Toggle], visit: impl Fn(&mut EdgeBlock, usize)) {
        let locate = |toggle: &Toggle| locate_source(get_source(*toggle));
        grow_to(
            &mut self.blocks,
            toggles.last().map_or(0, |it| locate(it).0 + 1),
        );
        let (mut buffer, mut toggled) = (Vec::new(), Vec::new());
        let split_blocks = || toggles.chunk_by(|left, right| locate(left).0 == locate(right).0);
        let mut block_lookahead = Lookahead::new(split_blocks().skip(PREFETCH_DISTANCE));
        let mut target_lookahead = Lookahead::new(split_blocks());
        for block_toggles in split_blocks() {
            block_lookahead.advance(|later| prefetch(&self.blocks, locate(&later[0]).0));
            target_lookahead.advance(|later| {
                let (block, slot) = locate(&later[0]);
                self.blocks[block].prefetch_edit(slot);
            });
            let lists =
                block_toggles.chunk_by(|&left, &right| get_source(left) == get_source(right));
            let (block, first_slot) = locate(&block_toggles[0]);
            let block = &mut self.blocks[block];
            lists
                .clone()
                .for_each(|list| visit(block, locate(&list[0]).1));
            let mut editor = BlockEditor::new(block, first_slot, &mut buffer);
            for list in lists {
                let source = get_source(list[0]);
                toggled.clear();
                toggled.extend(list.iter().map(|&toggle| toggle as u32));
                toggled.sort_unstable();
                let take_long_list =
                    || (self.long_lists.remove(&source)).expect("a long list is stored");
                if let Some(list) =
                    editor.toggle_targets(locate(&list[0]).1, &toggled, take_long_list)
                {
                    self.long_lists.insert(source, list);
                }
            }
            editor.finish();
        }
    }

    pub fn retire_epoch(&mut self, epoch: Epoch) {
        self.oldest_epoch = Some(epoch + 1);
        while (self
            .recent_toggles
            .pop_front_if(|entry| entry.0 <= epoch + 1))
        .is_some()
        {}
    }

    /// Hands the log and the due blocks to `table`, which encodes the blocks later.
    pub fn write(&mut self, table: &mut TableDelta) {
        let put_record = |table: &mut TableDelta, key: [u8; 9], number: usize| {
            let blocks = self.blocks.chunks(BLOCKS_PER_RECORD).nth(number);
            let blocks = blocks.unwrap_or_default();
            // A clone is an atomic operation, whose cache miss would overlap no other.
            blocks.iter().for_each(EdgeBlock::prefetch_reference_count);
            let blocks = blocks.to_vec();
            let (mut long_lists, mut byte_count) = (Vec::new(), 0);
            let sources = (number * SOURCES_PER_RECORD) as u32..=u32::MAX;
            for (source, list) in sources.zip(blocks.iter().flat_map(EdgeBlock::iterate_lists)) {
                long_lists.extend(list.is_none().then(|| self.long_lists[&source].clone()));
                byte_count += 1 + 3 * list.unwrap_or_else(|| &self.long_lists[&source]).len();
            }
            table.defer(move |table| table.put(&key, &encode_record(&blocks, &long_lists)));
            byte_count
        };
        let record_count = self.blocks.len().div_ceil(BLOCKS_PER_RECORD);
        if let Some(snapshot) = &mut self.snapshot {
            snapshot.write_deferred(table, record_count, put_record);
        }
    }

    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        let mut toggles = Vec::new();
        let snapshot = (self.snapshot.as_mut())
            .ok_or_else(|| DecodeError::new("the base group stores no edge index"))?;
        match snapshot.restore(key, value)? {
            SnapshotRecord::Progress => {}
            SnapshotRecord::Block(number) => {
                grow_to(&mut self.blocks, number * BLOCKS_PER_RECORD + 1);
                let (mut decoder, mut targets) = (Decoder::new(value), Vec::new());
                let mut source = (number * SOURCES_PER_RECORD) as u32;
                while !decoder.is_empty() {
                    source = decoder.read_gap(source)?;
                    append_list(&mut decoder, &mut targets)?;
                    toggles.extend(targets.drain(..).map(|it| create_toggle(source, it)));
                }
            }
            SnapshotRecord::Log(scope) => {
                read_toggled_edges(value, |source, target| {
                    if scope.contains(source.0 as usize / SOURCES_PER_RECORD) {
                        toggles.push(create_toggle(source.0, target));
                    }
                })?;
                sort_by_source(&mut toggles);
            }
        }
        self.edit_blocks(&toggles, |_, _| {});
        Ok(())
    }
}

/// Returns each nonempty list of `blocks` after the distance of its source from the previous one.
fn encode_record(blocks: &[EdgeBlock], long_lists: &[Arc<[u32]>]) -> Vec<u8> {
    let (mut bytes, mut long_lists, mut previous_offset) = (Vec::new(), long_lists.iter(), 0);
    for (offset, list) in (0..).zip(blocks.iter().flat_map(EdgeBlock::iterate_lists)) {
        let list = list.unwrap_or_else(|| long_lists.next().expect("each long list was copied"));
        if !list.is_empty() {
            write_varint(
                &mut bytes,
                offset - std::mem::replace(&mut previous_offset, offset),
            );
            write_list(list, &mut bytes);
        }
    }
    bytes
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn large_and_small_epochs_match_ordered_sets_with_and_without_overlap() {
        const SOURCE_COUNT: u32 = 300_000;
        for has_overlap in [false, true] {
            let mut random = StdRng::seed_from_u64(1);
            let (mut edges, mut versions) = (EdgeIndex::new(false), vec![BTreeSet::new()]);
            // The second large epoch edits existing blocks, and adds others.
            let epochs = [(110_000, 100_000), (50, 100_000), (110_000, SOURCE_COUNT)];
            for (epoch, (target_count, source_count)) in (0..).zip(epochs) {
                let mut toggled = BTreeSet::new();
                for target in 0..target_count {
                    let mut sources = BTreeSet::from([7 + target % 3 * 13, 50 + target % 431]);
                    sources.extend((0..9).map(|_| random.random_range(0..source_count)));
                    toggled.extend(sources.iter().map(|&source| (source, target)));
                    let mut bytes = Vec::new();
                    write_varint(&mut bytes, target.into());
                    write_list(&Vec::from_iter(sources), &mut bytes);
                    write_list::<u32>(&[], &mut bytes);
                    edges.buffer_toggles(&bytes);
                }
                assert_eq!(edges.toggle_buckets.is_empty(), epoch == 1);
                edges.apply_buffered_toggles(epoch);
                versions.push(&versions[epoch as usize] ^ &toggled);
                let first_epoch = if has_overlap { 0 } else { epoch };
                for read_epoch in first_epoch..=epoch {
                    let actual = (0..SOURCE_COUNT).flat_map(|source| {
                        let (list, needs_undo) =
                            edges.get_newest_targets(Vertex(source), read_epoch);
                        let list = match needs_undo {
                            true => edges.undo_later_toggles(Vertex(source), list, read_epoch),
                            false => list.into(),
                        };
                        Vec::from_iter(list.iter().map(|&target| (source, target)))
                    });
                    let expected = versions[read_epoch as usize + 1].iter().copied();
                    assert!(
                        actual.eq(expected),
                        "epoch {epoch}, read_epoch {read_epoch}"
                    );
                }
                if !has_overlap {
                    edges.retire_epoch(epoch);
                }
            }
        }
    }
}
