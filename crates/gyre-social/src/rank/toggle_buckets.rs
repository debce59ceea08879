//! The edges that a large epoch adds or removes, partitioned by source as they arrive.
//!
//! Each range of sources is then sorted within the cache, and each edge block is written once.

use super::edge_block::SOURCES_PER_BLOCK;
use crate::state::{grow_to, prefetch};

/// The number of low bits of the target that an element holds. The others hold the source's offset.
const TARGET_BITS: u32 = 15;
const TARGET_MASK: u32 = (1 << TARGET_BITS) - 1;

/// Whole blocks, whose offsets fit beside [`TARGET_BITS`].
const SOURCES_PER_BUCKET: usize =
    (1 << (u32::BITS - TARGET_BITS)) / SOURCES_PER_BLOCK * SOURCES_PER_BLOCK;

const MIN_BUCKET_GROWTH: usize = 256;

#[derive(Clone, Debug, Default)]
struct Bucket {
    elements: Vec<u32>,
    /// The high bits of the targets of each run of `elements`, and the position of its start.
    runs: Vec<(u32, usize)>,
}

/// Stores a toggle in about 4 bytes, provided that targets arrive in long ascending runs.
#[derive(Debug, Default)]
pub(super) struct ToggleBuckets {
    buckets: Vec<Bucket>,
}

/// The toggled targets of consecutive sources.
pub(super) struct ToggleLists<'a> {
    /// The first source of a block.
    pub first_source: usize,
    /// Where the ascending list of each source starts in `targets`, and where the last one ends.
    /// They cover whole blocks.
    pub offsets: &'a [usize],
    pub targets: &'a [u32],
}

impl ToggleLists<'_> {
    /// Iterates over the source and the target of each toggle, in ascending order.
    pub fn iterate_toggles(&self) -> impl Iterator<Item = (u32, u32)> {
        let lists = (self.first_source..).zip(self.offsets.windows(2));
        lists.flat_map(|(source, bounds)| {
            (self.targets[bounds[0]..bounds[1]].iter()).map(move |&it| (source as u32, it))
        })
    }
}

impl ToggleBuckets {
    pub fn is_empty(&self) -> bool {
        self.buckets.is_empty()
    }

    #[inline]
    pub fn push(&mut self, source: u32, target: u32) {
        let number = source as usize / SOURCES_PER_BUCKET;
        let offset = source % SOURCES_PER_BUCKET as u32;
        grow_to(&mut self.buckets, number + 1);
        let Bucket { elements, runs } = &mut self.buckets[number];
        let high_bits = target & !TARGET_MASK;
        if runs.last().is_none_or(|run| run.0 != high_bits) {
            runs.push((high_bits, elements.len()));
        }
        if elements.len() == elements.capacity() {
            // Doubling would raise the peak memory of a load.
            elements.reserve_exact(elements.len() / 4 + MIN_BUCKET_GROWTH);
        }
        prefetch(elements, elements.len() + 32);
        elements.push(offset << TARGET_BITS | target & TARGET_MASK);
    }

    /// Removes all toggles, and passes them to `visit` in ascending ranges of sources.
    pub fn drain(&mut self, mut visit: impl FnMut(ToggleLists)) {
        let (mut offsets, mut targets) = (Vec::new(), Vec::new());
        for (number, bucket) in std::mem::take(&mut self.buckets).into_iter().enumerate() {
            if let Some(offsets) = bucket.sort_by_source(&mut offsets, &mut targets) {
                visit(ToggleLists {
                    first_source: number * SOURCES_PER_BUCKET,
                    offsets,
                    targets: &targets,
                });
            }
        }
    }
}

impl Bucket {
    /// Fills `targets` by a counting sort, and returns [`ToggleLists::offsets`] unless it is empty.
    #[inline(never)]
    fn sort_by_source<'a>(
        self,
        offsets: &'a mut Vec<usize>,
        targets: &mut Vec<u32>,
    ) -> Option<&'a [usize]> {
        let get_offset = |element: u32| (element >> TARGET_BITS) as usize;
        let last_offset = get_offset(self.elements.iter().copied().max()?);
        let source_count = (last_offset + 1).next_multiple_of(SOURCES_PER_BLOCK);
        offsets.clear();
        offsets.resize(source_count + 1, 0);
        // Each element holds the count of the previous source, then its start, and last its end.
        let positions = &mut offsets[1..];
        (self.elements.iter()).for_each(|&element| positions[get_offset(element)] += 1);
        let mut start = 0;
        for count in &mut *positions {
            start += std::mem::replace(count, start);
        }

        let ends = (self.runs.iter().skip(1).map(|run| run.1)).chain([self.elements.len()]);
        let mut runs = Vec::from_iter(self.runs.iter().zip(ends));
        // Most lists are then in order already.
        runs.sort_unstable();
        targets.resize(self.elements.len(), 0);
        for (&(high_bits, start), end) in runs {
            for &element in &self.elements[start..end] {
                let position = &mut positions[get_offset(element)];
                targets[std::mem::replace(position, *position + 1)] =
                    high_bits | element & TARGET_MASK;
            }
        }
        for bounds in offsets.windows(2) {
            targets[bounds[0]..bounds[1]].sort_unstable();
        }
        Some(offsets)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn toggles_in_any_order_are_drained_in_ascending_order() {
        let mut random = StdRng::seed_from_u64(1);
        let boundary = SOURCES_PER_BUCKET as u32;
        let mut expected = vec![(0, 0), (boundary - 1, 5), (u32::MAX, u32::MAX)];
        for (sources, max_target) in [
            (0..100, u32::MAX),
            (boundary - 50..boundary + 50, 3 * TARGET_MASK),
            (3 * boundary..5 * boundary, 1_000),
        ] {
            expected.extend((0..10_000).map(|_| {
                let source = random.random_range(sources.clone());
                (source, random.random_range(0..=max_target))
            }));
        }
        let (mut buckets, mut actual) = (ToggleBuckets::default(), Vec::new());
        (expected.iter()).for_each(|&(source, target)| buckets.push(source, target));
        buckets.drain(|lists| actual.extend(lists.iterate_toggles()));
        expected.sort_unstable();
        assert!(actual == expected && buckets.is_empty());
    }
}
