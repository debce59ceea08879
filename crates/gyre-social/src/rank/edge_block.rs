//! The targets of a range of consecutive sources, in one allocation.

use std::borrow::Cow;
use std::sync::Arc;

use crate::state::{append_toggled, prefetch};

/// The number of sources whose list lengths fit in a cache line with the other fields.
pub(super) const SOURCES_PER_BLOCK: usize = 40;

/// The length that stands for a list that is stored outside its block.
const LONG: u8 = u8::MAX;

/// The size of the reference counts of an [`Arc`], in targets.
const HEADER_LENGTH: usize = 2 * size_of::<usize>() / size_of::<u32>();

const EPOCH_MASK: u64 = u64::MAX >> SOURCES_PER_BLOCK;

/// One cache line from which the position of a source's list follows.
#[derive(Clone, Debug)]
#[repr(align(64))]
pub(super) struct EdgeBlock {
    /// The concatenated ascending lists, and then spare capacity. A checkpoint may share them.
    targets: Option<Arc<[u32]>>,
    lengths: [u8; SOURCES_PER_BLOCK],
    /// One bit for each source that an epoch in flight may have edited, and above them the low bits
    /// of the newest epoch that edited any.
    recent_edits: u64,
}

impl Default for EdgeBlock {
    fn default() -> Self {
        Self {
            targets: None,
            lengths: [0; _],
            recent_edits: 0,
        }
    }
}

impl EdgeBlock {
    /// Creates the block in which each slot has the part of `targets` from its element of `offsets` to
    /// the next. It passes the lists that are too long to `store_long_list`, with their slots.
    pub fn from_lists(
        offsets: &[usize; SOURCES_PER_BLOCK + 1],
        targets: &[u32],
        mut store_long_list: impl FnMut(usize, &[u32]),
    ) -> Self {
        let get_length = |slot: usize| (offsets[slot + 1] - offsets[slot]).min(LONG.into()) as u8;
        let lengths = std::array::from_fn(get_length);
        let mut short_lists = Cow::Borrowed(&targets[offsets[0]..offsets[SOURCES_PER_BLOCK]]);
        for slot in (0..SOURCES_PER_BLOCK)
            .rev()
            .filter(|&it| lengths[it] == LONG)
        {
            let (start, end) = (offsets[slot], offsets[slot + 1]);
            store_long_list(slot, &targets[start..end]);
            (short_lists.to_mut()).drain(start - offsets[0]..end - offsets[0]);
        }
        Self {
            targets: allocate_targets(&short_lists, &[]),
            lengths,
            recent_edits: 0,
        }
    }

    #[inline]
    fn get_targets(&self) -> &[u32] {
        self.targets.as_deref().unwrap_or_default()
    }

    /// Returns the sum of the lengths of the short lists before `slot`.
    #[inline]
    fn get_offset(&self, slot: usize) -> usize {
        // A loop of fixed length compiles to vector instructions without a branch.
        let select = |(position, &length): (u8, &u8)| {
            u16::from(if position < slot as u8 && length != LONG {
                length
            } else {
                0
            })
        };
        (0..).zip(&self.lengths).map(select).sum::<u16>().into()
    }

    /// Returns the list of the source at `slot`, or `None` if it is stored outside the block.
    #[inline]
    pub fn get_list(&self, slot: usize) -> Option<&[u32]> {
        let length = self.lengths[slot];
        (length != LONG).then(|| &self.get_targets()[self.get_offset(slot)..][..length.into()])
    }

    /// Iterates over [`Self::get_list`] of each slot.
    pub fn iterate_lists(&self) -> impl Iterator<Item = Option<&[u32]>> {
        let mut targets = self.get_targets();
        (self.lengths.iter())
            .map(move |&length| (length != LONG).then(|| targets.split_off(..length.into()))?)
    }

    /// Returns a function like [`Self::get_list`] that is faster for many slots. It returns all targets
    /// from the start of a list, and the length of that list.
    #[inline]
    pub fn index_lists<'a>(&'a self) -> impl Fn(usize) -> Option<(&'a [u32], usize)> {
        let (targets, mut offsets, mut end) = (self.get_targets(), [0; SOURCES_PER_BLOCK], 0);
        for (offset, &length) in offsets.iter_mut().zip(&self.lengths) {
            *offset = end;
            end += u16::from(if length == LONG { 0 } else { length });
        }
        move |slot| {
            let length = self.lengths[slot];
            (length != LONG).then(|| (&targets[usize::from(offsets[slot])..], length.into()))
        }
    }

    /// Prefetches the first two kilobytes of targets, which is usually all of them.
    #[inline]
    pub fn prefetch_lists(&self) {
        let targets = self.get_targets();
        for position in (0..targets.len().min(512) + 15).step_by(16) {
            prefetch(targets, position);
        }
    }

    /// Prefetches what an edit of the list at `slot` reads first.
    #[inline]
    pub fn prefetch_edit(&self, slot: usize) {
        let offset = self.get_offset(slot);
        self.prefetch_reference_count();
        for position in [offset, offset + 16, offset + 32] {
            prefetch(self.get_targets(), position);
        }
    }

    /// Prefetches the reference count of `targets`, which precedes them.
    #[inline]
    pub fn prefetch_reference_count(&self) {
        prefetch(self.get_targets(), HEADER_LENGTH.wrapping_neg());
    }

    /// Returns whether one of the `epoch_count` epochs after `epoch` may have edited `slot`.
    #[inline]
    pub fn may_be_edited_after(&self, slot: usize, epoch: u64, epoch_count: u64) -> bool {
        let distance =
            (self.recent_edits >> SOURCES_PER_BLOCK).wrapping_sub(epoch + 1) & EPOCH_MASK;
        (self.recent_edits >> slot & 1 == 1) & (distance < epoch_count)
    }

    /// Records an edit of `slot` in `epoch`, and forgets the edits if all are `max_age` or older.
    pub fn record_edit(&mut self, slot: usize, epoch: u64, max_age: u64) {
        let age = epoch.wrapping_sub(self.recent_edits >> SOURCES_PER_BLOCK) & EPOCH_MASK;
        let slots = if age < max_age {
            self.recent_edits % (1 << SOURCES_PER_BLOCK)
        } else {
            0
        };
        self.recent_edits = epoch << SOURCES_PER_BLOCK | slots | 1 << slot;
    }
}

/// Rewrites some lists of a block, in ascending order of slot.
pub(super) struct BlockEditor<'a> {
    block: &'a mut EdgeBlock,
    new_lengths: [u8; SOURCES_PER_BLOCK],
    /// The number of targets that precede the first edit.
    prefix_length: usize,
    /// The number of old targets that have been kept or replaced.
    read_count: usize,
    /// The new targets after the prefix.
    suffix: &'a mut Vec<u32>,
}

impl<'a> BlockEditor<'a> {
    /// Starts an edit at `first_slot`. `buffer` is working memory.
    pub fn new(block: &'a mut EdgeBlock, first_slot: usize, buffer: &'a mut Vec<u32>) -> Self {
        let prefix_length = block.get_offset(first_slot);
        buffer.clear();
        Self {
            new_lengths: block.lengths,
            block,
            prefix_length,
            read_count: prefix_length,
            suffix: buffer,
        }
    }

    /// Adds each of the ascending `toggled` targets that the list at `slot` lacks, and removes the
    /// others. A list that is too long for the block comes from `take_long_list`, or is returned.
    pub fn toggle_targets(
        &mut self,
        slot: usize,
        toggled: &[u32],
        take_long_list: impl FnOnce() -> Arc<[u32]>,
    ) -> Option<Arc<[u32]>> {
        let offset = self.block.get_offset(slot);
        (self.suffix).extend_from_slice(&self.block.get_targets()[self.read_count..offset]);
        self.read_count = offset;
        let start = self.suffix.len();
        match self.block.lengths[slot] {
            LONG => append_toggled(&take_long_list(), toggled, usize::MAX, self.suffix),
            length => {
                self.read_count += usize::from(length);
                let list = &self.block.get_targets()[offset..self.read_count];
                append_toggled(list, toggled, usize::MAX, self.suffix);
            }
        }
        self.new_lengths[slot] = (self.suffix.len() - start).min(LONG.into()) as u8;
        (self.new_lengths[slot] == LONG).then(|| self.suffix.drain(start..).collect())
    }

    /// Stores the edits.
    pub fn finish(self) {
        let Self {
            block,
            prefix_length,
            suffix,
            ..
        } = self;
        let old_length = block.get_offset(SOURCES_PER_BLOCK);
        suffix.extend_from_slice(&block.get_targets()[self.read_count..old_length]);
        block.lengths = self.new_lengths;
        let length = prefix_length + suffix.len();
        match block.targets.as_mut().and_then(Arc::get_mut) {
            Some(targets) if length > 0 && (length..2 * length + 8).contains(&targets.len()) => {
                targets[prefix_length..length].copy_from_slice(suffix);
            }
            _ => block.targets = allocate_targets(&block.get_targets()[..prefix_length], suffix),
        }
    }
}

/// Returns [`EdgeBlock::targets`] for the concatenation of `prefix` and `suffix`.
fn allocate_targets(prefix: &[u32], suffix: &[u32]) -> Option<Arc<[u32]>> {
    let length = prefix.len() + suffix.len();
    let padding = std::iter::repeat_n(0, get_capacity(length) - length);
    (length > 0).then(|| {
        prefix
            .iter()
            .chain(suffix)
            .copied()
            .chain(padding)
            .collect()
    })
}

/// Rounds `length` up so that the allocation, with its reference counts, fills one of four size
/// classes per power of two. The allocator would round it up that far anyway.
fn get_capacity(length: usize) -> usize {
    let total_length = length + HEADER_LENGTH;
    total_length.next_multiple_of((total_length.next_power_of_two() / 8).max(4)) - HEADER_LENGTH
}
