//! The division of messages among their targets' workers, and their encoding.
//!
//! A [chunk](super::chunk) orders only the high bits of its indexes, so one pass of a counting sort
//! suffices. Most messages to the same account become adjacent in it, and are summed.

use bytes::Bytes;

use super::changes::{Change, ChangeEncoder};
use super::messages::MessageBatch;
use super::placement::Placement;
use super::plan::Slot;
use super::processor::{prefer_avx512, run_optimized};
use crate::graph::Vertex;
use crate::state::prefetch;

/// The batches that one round sends.
pub(super) type Part = Vec<MessageBatch>;

/// Differences to the masses of accounts, as two arrays of equal length.
#[derive(Debug, Default)]
pub(super) struct Messages {
    pub targets: Vec<Vertex>,
    pub differences: Vec<i64>,
}

impl Messages {
    #[inline]
    pub fn len(&self) -> usize {
        self.targets.len()
    }

    #[inline]
    pub fn truncate(&mut self, length: usize) {
        self.targets.truncate(length);
        self.differences.truncate(length);
    }

    /// Gives `difference` to the targets that have none yet.
    #[inline]
    pub fn fill_differences(&mut self, difference: i64) {
        // Whole blocks spare most lists an unpredictable branch.
        while self.differences.len() < self.targets.len() {
            self.differences.extend_from_slice(&[difference; 32]);
        }
        self.differences.truncate(self.targets.len());
    }
}

/// Maps a range of rank indexes to ascending buckets, each within one value of `index >> shift`.
///
/// Popular accounts have low indexes, since a load meets them first. A logarithmic term gives those
/// narrower buckets, so that fewer messages to other accounts lie between theirs.
#[derive(Clone, Copy)]
struct BucketScale {
    first_index: u32,
    shift: u32,
    /// Added to the argument of the logarithm, which limits its slope.
    bias: u32,
    logarithm_shift: u32,
}

impl BucketScale {
    /// The number of doublings of the logarithm's argument over the range.
    const OCTAVE_COUNT: u32 = 14;

    /// The logarithmic term adds between a quarter and a half to the number of buckets.
    fn new(first_index: u32, last_index: u32, shift: u32) -> Self {
        let range = last_index - first_index;
        let max_logarithm = Self::OCTAVE_COUNT << (f32::MANTISSA_DIGITS - 1);
        Self {
            first_index,
            shift,
            bias: (range >> 2 >> Self::OCTAVE_COUNT) + 1,
            logarithm_shift: ((max_logarithm / ((range >> shift) / 4 + 1)) | 1).ilog2(),
        }
    }

    #[inline(always)]
    fn find_bucket(self, index: u32) -> u32 {
        // The bits of a positive float approximate its logarithm. The argument fits in 31 bits.
        let get_logarithm = |offset: u32| (((offset >> 2) + self.bias) as i32 as f32).to_bits();
        let logarithm = get_logarithm(index - self.first_index) - get_logarithm(0);
        (index >> self.shift) - (self.first_index >> self.shift)
            + (logarithm >> self.logarithm_shift)
    }
}

#[derive(Debug)]
pub(super) struct PartWriter {
    placement: Placement,
    /// About the most messages of a part.
    pub max_length: usize,
    /// By worker and then by the high bits of the rank index, the end of a bucket of `sorted_changes`.
    bucket_ends: Vec<u32>,
    /// The bucket of each message.
    buckets: Vec<u32>,
    sorted_changes: Vec<Change>,
    encoder: ChangeEncoder,
    /// By worker.
    lists: Vec<Vec<u8>>,
    /// The number of messages in `lists`.
    length: usize,
    parts: Vec<Part>,
}

impl PartWriter {
    pub fn new(placement: Placement, max_length: usize) -> Self {
        Self {
            placement,
            max_length,
            bucket_ends: Vec::new(),
            buckets: Vec::new(),
            sorted_changes: Vec::new(),
            encoder: ChangeEncoder::default(),
            lists: vec![Vec::new(); placement.width()],
            length: 0,
            parts: Vec::new(),
        }
    }

    /// Frees the memory that more than `message_count` messages need.
    pub fn shrink_to(&mut self, message_count: usize) {
        self.bucket_ends.clear();
        self.bucket_ends.shrink_to(2 * message_count);
        self.buckets.truncate(message_count);
        self.buckets.shrink_to(message_count);
        self.sorted_changes.truncate(message_count);
        self.sorted_changes.shrink_to(message_count);
    }

    /// Removes and encodes `messages`, and then ends the part if it is full.
    pub fn write_messages(&mut self, messages: &mut Messages) {
        if messages.targets.is_empty() {
            return;
        }
        let (unordered_bit_count, bucket_count) = run_optimized(
            #[inline(always)]
            || self.sort_messages(messages),
        );
        let mut start = 0;
        for (list, ends) in (self.lists.iter_mut()).zip(self.bucket_ends.chunks(bucket_count)) {
            let end = ends[bucket_count - 1] as usize;
            let changes = &self.sorted_changes[std::mem::replace(&mut start, end)..end];
            (self.encoder).append_chunks(changes, unordered_bit_count, list);
        }
        self.length += messages.len();
        messages.truncate(0);
        if self.length >= self.max_length {
            self.finish_part();
        }
    }

    /// Distributes `messages` over about as many buckets, and overwrites their targets. Returns the number
    /// of a rank index's low bits that do not select its bucket, and the number of each worker's buckets.
    #[inline(always)]
    fn sort_messages(&mut self, messages: &mut Messages) -> (u32, usize) {
        let (placement, targets) = (self.placement, &mut messages.targets[..]);
        let (first_index, last_index) = placement.find_index_bounds(targets);
        let index_count = u64::from(last_index - first_index) * placement.width() as u64;
        let shift = ((index_count / targets.len() as u64) | 1)
            .ilog2()
            .min(u32::BITS - 1);
        let scale = BucketScale::new(first_index, last_index, shift);
        let bucket_count = scale.find_bucket(last_index) as usize + 1;
        if self.sorted_changes.len() < targets.len() {
            self.sorted_changes.resize(targets.len(), Change::default());
            self.buckets.resize(targets.len(), 0);
        }
        let buckets = &mut self.buckets[..targets.len()];
        for (bucket, target) in buckets.iter_mut().zip(&mut *targets) {
            let (worker, index) = placement.locate_vertex(*target);
            *bucket = worker * bucket_count as u32 + scale.find_bucket(index);
            target.0 = index;
        }

        self.bucket_ends.clear();
        (self.bucket_ends).resize((bucket_count * placement.width()).next_multiple_of(16), 0);
        let (ends, sorted_changes) = (&mut self.bucket_ends[..], &mut self.sorted_changes[..]);
        // Each of these groups fills less than a cache line, which a scattered store would wait for.
        let (groups, remainder) = buckets.as_chunks::<4>();
        for (number, group) in groups.iter().enumerate() {
            prefetch(sorted_changes, 4 * number);
            (group.iter()).for_each(|&bucket| ends[bucket as usize] += 1);
        }
        (remainder.iter()).for_each(|&bucket| ends[bucket as usize] += 1);
        accumulate_counts(ends);
        for ((&bucket, &Vertex(index)), &difference) in
            buckets.iter().zip(&*targets).zip(&messages.differences)
        {
            let end = &mut ends[bucket as usize];
            sorted_changes[std::mem::replace(end, *end + 1) as usize] =
                Change { index, difference };
        }
        (shift, bucket_count)
    }

    /// Turns `lists` into a part, whose batches share one allocation.
    fn finish_part(&mut self) {
        if std::mem::take(&mut self.length) == 0 {
            return;
        }
        let mut bytes = Bytes::from(self.lists.concat());
        let mut batches = Vec::with_capacity(self.lists.len());
        for (worker, buffer) in self.lists.iter_mut().enumerate() {
            if !buffer.is_empty() {
                let list = bytes.split_to(buffer.len());
                batches.push(MessageBatch {
                    worker,
                    slot: 0,
                    list,
                });
                gyre_dataflow::clear_buffer(buffer);
            }
        }
        self.parts.push(batches);
    }

    /// Removes the parts, of which the last need not be full, and addresses them to `slot`.
    pub fn take_parts(&mut self, slot: Slot) -> impl Iterator<Item = Part> {
        self.finish_part();
        (self.parts.iter_mut().flatten()).for_each(|batch| batch.slot = slot);
        self.parts.drain(..)
    }
}

/// Replaces each of `counts`, whose length must be a multiple of 16, by the sum of those before it.
#[inline(always)]
fn accumulate_counts(counts: &mut [u32]) {
    prefer_avx512!(accumulate_counts(counts));
    let mut start = 0;
    for count in counts {
        start += std::mem::replace(count, start);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::rank::changes::decode_lists;
    use crate::rank::changes::tests::{generate_changes, sum_changes};
    use crate::rank::processor::compare_variants;

    /// Returns what each of `width` workers receives of `changes`, whose indexes are handles.
    fn send_changes(changes: &[Change], width: usize) -> Vec<Vec<Change>> {
        let batches = compare_variants(|| {
            let mut writer = PartWriter::new(Placement::from_widths(width, width), usize::MAX);
            let mut messages = Messages::default();
            for change in changes {
                messages.targets.push(Vertex(change.index));
                messages.fill_differences(change.difference);
            }
            writer.write_messages(&mut messages);
            Vec::from_iter(writer.take_parts(0).flatten())
        });
        let mut received = vec![Vec::new(); width];
        for MessageBatch { worker, list, .. } in batches {
            decode_lists(&[list], |changes| received[worker].extend(changes.iter()));
        }
        received
    }

    proptest! {
        #[test]
        fn each_worker_receives_the_sums_of_its_messages(changes in generate_changes(32), worker_bits in 0..6_u32) {
            for (worker, received) in (0..).zip(send_changes(&changes, 1 << worker_bits)) {
                let mut expected = changes.clone();
                expected.retain(|change| change.index % (1 << worker_bits) == worker);
                expected.iter_mut().for_each(|change| change.index >>= worker_bits);
                prop_assert_eq!(sum_changes(&received), sum_changes(&expected));
            }
        }
    }

    #[test]
    fn most_repeated_messages_to_popular_accounts_are_summed() {
        let changes = Vec::from_iter((0..10_000).map(|number| Change {
            index: ((gyre_model::mix(number) as f64 / u64::MAX as f64).powi(3) * 1e6) as u32,
            difference: 1,
        }));
        let (sent_count, distinct_count) = (
            send_changes(&changes, 4).concat().len(),
            sum_changes(&changes).len(),
        );
        let repeat_count = changes.len() - distinct_count;
        assert!(
            sent_count - distinct_count < repeat_count / 2,
            "sent_count {sent_count}, distinct_count {distinct_count}"
        );
    }
}
