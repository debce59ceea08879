//! The wire format of [`Increment`]s: sorted, summed by target, and packed into about two bytes.
//!
//! ```text
//! section = hop (gap difference)*        each an exponential Golomb code
//! ```
//!
//! A target's *position* in a section combines its index with the coordinates of its worker that
//! later hops still have to resolve. Positions ascend, and `gap` is the distance from the previous.

use super::channel::Router;
use super::radix_sort::sort_by_key;
use crate::batch::PayloadWriter;
use crate::codec::{BitReader, BitWriter};
use crate::{DecodeError, Grid};

/// The differences 1 and -1 take two bits, and those up to 3 four.
const DIFFERENCE_ORDER: u32 = 1;

/// An addition to one element of an array on some worker. Sums of `difference` wrap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Increment {
    /// The index of the worker that holds the array.
    pub worker: u32,
    /// The index of the element.
    pub index: u32,
    /// The value to add.
    pub difference: i64,
}

/// Selects the order of each gap's code from a moving average, since targets are rarely uniform.
struct GapModel {
    /// Four times the average.
    scaled_average: u64,
}

impl GapModel {
    const INITIAL: Self = Self {
        scaled_average: 4 << 10,
    };

    #[inline]
    fn get_order(&self) -> u32 {
        (self.scaled_average | 4).ilog2() - 2
    }

    #[inline]
    fn record_gap(&mut self, gap: u64) {
        self.scaled_average += gap;
        self.scaled_average -= self.scaled_average / 4;
    }
}

/// Maps 1, -1, 2, -2 and so on to 0, 1, 2, 3. `difference` must not be 0.
#[inline]
fn fold_sign(difference: i64) -> u64 {
    (difference.unsigned_abs() - 1) << 1 | u64::from(difference < 0)
}

#[inline]
fn unfold_sign(code: u64) -> i64 {
    let sign_mask = -((code & 1) as i64);
    (((code >> 1) as i64).wrapping_add(1) ^ sign_mask).wrapping_sub(sign_mask)
}

/// How one hop divides a worker index, as seen from this worker.
struct HopLayout {
    /// By worker: its coordinate along this hop, and its *tail*, the digits of the later hops.
    digits: Vec<(u32, u32)>,
    /// By tail: the worker whose other digits are this worker's.
    workers: Vec<u32>,
}

pub(super) struct IncrementRouter {
    hops: Vec<HopLayout>,
}

impl IncrementRouter {
    pub(super) fn new(grid: &Grid, own_index: usize) -> Self {
        let workers = 0..grid.worker_count();
        let create_layout = |hop| {
            let tail_stride: usize = grid.dimensions()[..=hop].iter().product();
            let split_index = |worker| {
                let coordinate = grid.coordinate(worker, hop);
                (coordinate as u32, (worker / tail_stride) as u32)
            };
            let reachable_workers = (workers.clone().skip(own_index % tail_stride))
                .step_by(tail_stride)
                .map(|worker| worker as u32);
            HopLayout {
                digits: workers.clone().map(split_index).collect(),
                workers: reachable_workers.collect(),
            }
        };
        Self {
            hops: (0..grid.hop_count()).map(create_layout).collect(),
        }
    }
}

impl Router<Increment> for IncrementRouter {
    fn encode_records(&self, records: Vec<Increment>, hop: usize, writers: &mut [PayloadWriter]) {
        let HopLayout { digits, workers } = &self.hops[hop];
        let tail_count = workers.len() as u64;
        let max_index = records.iter().map(|record| record.index).max().unwrap_or(0);
        let position_count = (u64::from(max_index) + 1) * tail_count;
        let compute_key = |record: Increment| {
            let (coordinate, tail) = digits[record.worker as usize];
            let position = u64::from(record.index) * tail_count + u64::from(tail);
            let key = u64::from(coordinate) * position_count + position;
            (key, record.difference)
        };
        let mut entries: Vec<_> = records.into_iter().map(compute_key).collect();
        sort_by_key(&mut entries, writers.len() as u64 * position_count);
        sum_equal_keys(&mut entries);

        let mut remainder = &entries[..];
        for (coordinate, writer) in (0..).zip(writers) {
            let start_key = coordinate * position_count;
            let length = remainder.partition_point(|&(key, _)| key < start_key + position_count);
            let section;
            (section, remainder) = remainder.split_at(length);
            if !section.is_empty() {
                encode_section(hop, start_key, section, &mut writer.bytes);
            }
        }
    }

    fn decode_records(
        &self,
        bytes: &[u8],
        records: &mut Vec<Increment>,
    ) -> Result<(), DecodeError> {
        let mut reader = BitReader::new(bytes);
        let hop = reader.read_code(0)?;
        let HopLayout { workers, .. } = (self.hops.get(hop as usize))
            .ok_or_else(|| DecodeError::new(format!("hop {hop} is not in this grid")))?;
        let tail_count = workers.len() as u64;
        let (mut model, mut position) = (GapModel::INITIAL, 0_u64);
        while !reader.is_empty() {
            let gap = reader.read_code(model.get_order())?;
            position = position.saturating_add(gap);
            let (index, tail) = match tail_count {
                1 => (position, 0),
                _ => (position / tail_count, position % tail_count),
            };
            let index = u32::try_from(index)
                .map_err(|_| DecodeError::new(format!("index {} exceeds 32 bits", { index })))?;
            model.record_gap(gap);
            records.push(Increment {
                worker: workers[tail as usize],
                index,
                difference: unfold_sign(reader.read_code(DIFFERENCE_ORDER)?),
            });
        }
        Ok(())
    }
}

/// Leaves one of the sorted `entries` per key with a nonzero sum.
fn sum_equal_keys(entries: &mut Vec<(u64, i64)>) {
    // Repeated keys are unpredictable, so this has no branch.
    let (mut kept_count, mut sum) = (0, 0_i64);
    for position in 0..entries.len() {
        let (key, difference) = entries[position];
        let is_last = entries.get(position + 1).is_none_or(|next| next.0 != key);
        sum = sum.wrapping_add(difference);
        entries[kept_count] = (key, sum);
        kept_count += usize::from(is_last & (sum != 0));
        sum = std::hint::select_unpredictable(is_last, 0, sum);
    }
    entries.truncate(kept_count);
}

fn encode_section(hop: usize, start_key: u64, entries: &[(u64, i64)], bytes: &mut Vec<u8>) {
    let mut writer = BitWriter::new(bytes);
    writer.write_code(hop as u64, 0);
    let (mut model, mut previous_key) = (GapModel::INITIAL, start_key);
    for &(key, difference) in entries {
        let gap = key - std::mem::replace(&mut previous_key, key);
        writer.write_code(gap, model.get_order());
        writer.write_code(fold_sign(difference), DIFFERENCE_ORDER);
        model.record_gap(gap);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    fn sum_by_target(records: &[Increment]) -> BTreeMap<(u32, u32), i64> {
        let mut sums = BTreeMap::<_, i64>::new();
        for record in records {
            let sum = sums.entry((record.worker, record.index)).or_default();
            *sum = sum.wrapping_add(record.difference);
        }
        sums.retain(|_, sum| *sum != 0);
        sums
    }

    /// Returns the records that arrive from `sender`, and the bytes of each hop.
    fn route_records(
        grid: &Grid,
        sender: usize,
        records: Vec<Increment>,
    ) -> (Vec<Increment>, Vec<usize>) {
        let (mut holders, mut byte_counts) = (vec![(sender, records)], Vec::new());
        for (hop, &line_length) in grid.dimensions().iter().enumerate() {
            byte_counts.push(0);
            for (worker, records) in std::mem::take(&mut holders) {
                let mut writers = vec![PayloadWriter::default(); line_length];
                IncrementRouter::new(grid, worker).encode_records(records, hop, &mut writers);
                for (receiver, writer) in grid.line(worker, hop).zip(writers) {
                    if !writer.bytes.is_empty() {
                        let (router, mut records) = (IncrementRouter::new(grid, receiver), vec![]);
                        router.decode_records(&writer.bytes, &mut records).unwrap();
                        byte_counts[hop] += writer.bytes.len();
                        holders.push((receiver, records));
                    }
                }
            }
        }
        for (worker, records) in &holders {
            assert!(records.iter().all(|it| it.worker as usize == *worker));
        }
        let records = holders.into_iter().flat_map(|(_, records)| records);
        (records.collect(), byte_counts)
    }

    fn generate_increment() -> impl Strategy<Value = Increment> {
        let index = prop_oneof![0..20_u32, any::<u32>(), Just(u32::MAX)];
        let difference = prop_oneof![-2..3_i64, any::<i64>(), Just(i64::MIN), Just(i64::MAX)];
        (0..12_u32, index, difference).prop_map(|(worker, index, difference)| Increment {
            worker,
            index,
            difference,
        })
    }

    proptest! {
        #[test]
        fn each_nonzero_sum_arrives_once_at_its_worker(
            dimensions in prop::sample::select(vec![vec![12], vec![4, 3], vec![2, 3, 2]]),
            sender in 0..12_usize,
            records in prop::collection::vec(generate_increment(), 0..400),
        ) {
            let expected_sums = sum_by_target(&records);
            let (received, _) = route_records(&Grid::new(&dimensions), sender, records);
            prop_assert_eq!(received.len(), expected_sums.len());
            prop_assert_eq!(sum_by_target(&received), expected_sums);
        }

        #[test]
        fn arbitrary_bytes_decode_to_an_error_or_to_valid_workers(bytes: Vec<u8>) {
            let mut records = Vec::new();
            _ = IncrementRouter::new(&Grid::new(&[4, 3]), 5).decode_records(&bytes, &mut records);
            prop_assert!(records.iter().all(|record| [1, 5, 9].contains(&record.worker)));
        }
    }

    #[test]
    fn unit_increments_of_a_million_elements_take_two_bytes() {
        let records = (0..8_000_u32).map(|number| Increment {
            worker: number % 8,
            index: number.wrapping_mul(number).wrapping_mul(0x9E37_79B9) >> 12,
            difference: [1, -1][number as usize / 8 % 2],
        });
        let (_, byte_counts) = route_records(&Grid::new(&[8]), 0, records.collect());
        assert!(byte_counts[0] < 2 * 8_000, "byte_counts {byte_counts:?}");
    }
}
