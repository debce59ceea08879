//! The sum of the messages that each account receives in a dense iteration.

use hashbrown::HashMap;

use super::changes::{CHUNK_LENGTH, Change};
use crate::state::{PREFETCH_DISTANCE, grow_to, prefetch};

/// A list of up to this many targets is buffered by one copy of fixed length, without a loop.
const COPY_LENGTH: usize = 16;
const BUFFER_LENGTH: usize = 4096;

/// Wrapping sums by rank index. Two bytes per account keep much of the array in the cache.
#[derive(Debug)]
pub(super) struct MessageSums {
    sums: Vec<i16>,
    /// The parts of the sums that did not fit in `sums`.
    overflows: HashMap<u32, i64>,
    buffered_indexes: Box<[u32; BUFFER_LENGTH + COPY_LENGTH]>,
    buffered_differences: Box<[i16; BUFFER_LENGTH + COPY_LENGTH]>,
    buffered_count: usize,
    /// While the sums are drained: the remaining `overflows`, in descending order of index.
    sorted_overflows: Vec<(u32, i64)>,
}

impl MessageSums {
    /// Creates `index_count` sums of 0. A message to a greater index adds more.
    pub fn new(index_count: usize) -> Self {
        let mut sums = Vec::new();
        grow_to(&mut sums, index_count);
        Self {
            sums,
            overflows: HashMap::new(),
            buffered_indexes: Box::new([0; _]),
            buffered_differences: Box::new([0; _]),
            buffered_count: 0,
            sorted_overflows: Vec::new(),
        }
    }

    pub fn index_count(&self) -> usize {
        self.sums.len()
    }

    /// Adds `difference` at the first `length` of `targets`, by the next [`Self::flush_messages`].
    #[inline(always)]
    pub fn push_messages(&mut self, targets: &[u32], length: usize, difference: i64) {
        match (targets.first_chunk::<COPY_LENGTH>(), difference.try_into()) {
            (Some(targets), Ok(difference)) if length <= COPY_LENGTH => {
                self.buffer_messages(targets, length, difference);
            }
            (_, Ok(difference)) => {
                for targets in targets[..length].chunks(COPY_LENGTH) {
                    self.buffer_messages(targets, targets.len(), difference);
                }
            }
            (_, Err(_)) => self.add_overflows(&targets[..length], difference),
        }
    }

    #[inline(always)]
    fn buffer_messages(&mut self, targets: &[u32], length: usize, difference: i16) {
        self.buffered_indexes[self.buffered_count..][..targets.len()].copy_from_slice(targets);
        self.buffered_differences[self.buffered_count..][..COPY_LENGTH].fill(difference);
        self.buffered_count += length;
        if self.buffered_count >= BUFFER_LENGTH {
            self.flush_messages();
        }
    }

    #[cold]
    fn add_overflows(&mut self, targets: &[u32], difference: i64) {
        for &index in targets {
            grow_to(&mut self.sums, index as usize + 1);
            add_overflow(&mut self.overflows, index, difference);
        }
    }

    /// Adds the buffered messages to the sums.
    #[inline(never)]
    pub fn flush_messages(&mut self) {
        const DISTANCE: usize = 8 * PREFETCH_DISTANCE;
        let indexes = &self.buffered_indexes[..std::mem::take(&mut self.buffered_count)];
        let mut sums = &mut self.sums[..];
        (indexes.iter().take(DISTANCE)).for_each(|&index| prefetch(sums, index as usize));
        let messages = indexes.iter().zip(&*self.buffered_differences);
        for (position, (&index, &difference)) in messages.enumerate() {
            if let Some(&later_index) = indexes.get(position + DISTANCE) {
                prefetch(sums, later_index as usize);
            }
            if index as usize >= sums.len() {
                grow_to(&mut self.sums, index as usize + 1);
                sums = &mut self.sums[..];
            }
            let sum = &mut sums[index as usize];
            *sum = sum.checked_add(difference).unwrap_or_else(|| {
                let overflow = i64::from(*sum) + i64::from(difference);
                add_overflow(&mut self.overflows, index, overflow);
                0
            });
        }
    }

    pub fn get(&self, index: u32) -> i64 {
        let sum = self.sums.get(index as usize).copied().unwrap_or(0);
        (self.overflows.get(&index).unwrap_or(&0)).wrapping_add(sum.into())
    }

    /// Returns an upper bound of the number of nonzero sums.
    pub fn count_changes(&self) -> usize {
        self.sums.iter().filter(|&&sum| sum != 0).count() + self.overflows.len()
    }

    /// Prepares the calls of [`Self::drain_chunk`]. No message may follow until the last one.
    pub fn start_drain(&mut self) {
        self.sorted_overflows = Vec::from_iter(self.overflows.drain());
        self.sorted_overflows
            .sort_unstable_by(|left, right| right.cmp(left));
    }

    /// Resets the sums of the chunk `number`, and returns the nonzero ones in ascending order of index,
    /// or `None` beyond the last chunk. The numbers must be consecutive from 0.
    #[inline(never)]
    pub fn drain_chunk<'a>(
        &mut self,
        number: usize,
        changes: &'a mut [Change; CHUNK_LENGTH],
    ) -> Option<&'a [Change]> {
        let mut count = 0;
        let sums = self.sums.chunks_mut(CHUNK_LENGTH).nth(number)?;
        for (offset, sum) in sums.iter_mut().enumerate() {
            let index = (number * CHUNK_LENGTH + offset) as u32;
            let mut difference = i64::from(std::mem::take(sum));
            if let Some((_, overflow)) = self.sorted_overflows.pop_if(|it| it.0 == index) {
                difference = difference.wrapping_add(overflow);
            }
            changes[count] = Change { index, difference };
            count += usize::from(difference != 0);
        }
        Some(&changes[..count])
    }
}

#[cold]
fn add_overflow(overflows: &mut HashMap<u32, i64>, index: u32, difference: i64) {
    let overflow = overflows.entry(index).or_default();
    *overflow = overflow.wrapping_add(difference);
}
