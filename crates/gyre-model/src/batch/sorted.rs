//! Sorted batches: the encoding of initial loads and snapshots.
//!
//! ```text
//! header  version: u8 = 2, edge_count: u32, seed_count: u32, min_target: u64, an order per column: u8
//! lists   per source: gap to the previous source, degree - 1, first target - min_target, target gaps
//! seeds   per seed: gap to the previous seed
//! ```
//!
//! Lists and seeds form one bit stream of exponential Golomb codes, least significant bit first. The
//! order of a target's code falls by `log2(degree)`, as its expected gap does. A gap of 0 repeats an
//! edge or a seed, so a batch keeps its event count.

use super::BatchError;
use crate::{AccountId, GraphEvent};

pub(super) const FORMAT_VERSION: u8 = 2;

/// The most edges and seeds in one sorted batch. Its length is no limit, since an edge can take one bit.
pub const MAX_SORTED_BATCH_EVENTS: usize = 1 << 17;

/// The kinds of values, each of which has its own order.
#[derive(Clone, Copy)]
enum Column {
    SourceGap,
    Degree,
    FirstTarget,
    TargetGap,
    SeedGap,
}

const COLUMN_COUNT: usize = Column::SeedGap as usize + 1;
const MAX_ORDER: u8 = 63;

/// The number of values by the sum of their bit length and the reduction of their order.
type LengthHistogram = [u32; 65 + MAX_SORTED_BATCH_EVENTS.ilog2() as usize];

/// Returns the batch that follows each of `edges`, as source and target, and then adds each of `seeds`.
///
/// # Panics
///
/// Panics unless `edges` and `seeds` ascend, and have at most [`MAX_SORTED_BATCH_EVENTS`] elements in all.
pub fn encode_sorted_batch(edges: &[(AccountId, AccountId)], seeds: &[AccountId]) -> Vec<u8> {
    let event_count = edges.len() + seeds.len();
    assert!(
        event_count <= MAX_SORTED_BATCH_EVENTS,
        "event_count {event_count} exceeds {MAX_SORTED_BATCH_EVENTS}"
    );
    assert!(
        edges.is_sorted() && seeds.is_sorted(),
        "edges and seeds must ascend"
    );
    let min_target = edges.iter().map(|&(_, target)| target).min().unwrap_or(0);
    let mut histograms: [LengthHistogram; COLUMN_COUNT] = [[0; _]; _];
    visit_values(edges, seeds, min_target, |column, reduction, value| {
        histograms[column as usize][(count_bits(value) + reduction) as usize] += 1;
    });
    let orders = histograms.each_ref().map(choose_order);

    let mut bytes = Vec::with_capacity(32 + 12 * event_count);
    bytes.push(FORMAT_VERSION);
    bytes.extend((edges.len() as u32).to_le_bytes());
    bytes.extend((seeds.len() as u32).to_le_bytes());
    bytes.extend(min_target.to_le_bytes());
    bytes.extend(orders);
    let mut writer = BitWriter {
        bytes,
        pending_bits: 0,
        pending_count: 0,
    };
    visit_values(edges, seeds, min_target, |column, reduction, value| {
        writer.write_code(
            value,
            u32::from(orders[column as usize]).saturating_sub(reduction),
        );
    });
    writer.finish()
}

/// Calls `visit` with the column, the reduction of the order and the value of each code.
#[inline]
fn visit_values(
    edges: &[(AccountId, AccountId)],
    seeds: &[AccountId],
    min_target: AccountId,
    mut visit: impl FnMut(Column, u32, u64),
) {
    let mut previous_source = 0;
    for list in edges.chunk_by(|left, right| left.0 == right.0) {
        visit(Column::SourceGap, 0, list[0].0 - previous_source);
        visit(Column::Degree, 0, list.len() as u64 - 1);
        previous_source = list[0].0;
        let (mut column, mut previous_target) = (Column::FirstTarget, min_target);
        for &(_, target) in list {
            visit(column, list.len().ilog2(), target - previous_target);
            (column, previous_target) = (Column::TargetGap, target);
        }
    }
    let mut previous_seed = 0;
    for &seed in seeds {
        visit(Column::SeedGap, 0, seed - previous_seed);
        previous_seed = seed;
    }
}

fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// Returns the order that gives the values of `histogram` the shortest codes.
fn choose_order(histogram: &LengthHistogram) -> u8 {
    let count_code_bits = |&order: &u8| -> u32 {
        let order = u32::from(order);
        (0_u32..)
            .zip(histogram)
            .map(|(length, count)| count * (order + (2 * length.saturating_sub(order)).max(1)))
            .sum()
    };
    (0..=MAX_ORDER).min_by_key(count_code_bits).unwrap_or(0)
}

struct BitWriter {
    bytes: Vec<u8>,
    pending_bits: u128,
    pending_count: u32,
}

impl BitWriter {
    /// Writes the bit length of `value >> order` in unary, and then the bits of `value` that it leaves open.
    #[inline]
    fn write_code(&mut self, value: u64, order: u32) {
        let zero_count = count_bits(value >> order);
        let low_count = order + zero_count.saturating_sub(1);
        self.write_bits(0, zero_count);
        self.write_bits((value & ((1 << low_count) - 1)) << 1 | 1, low_count + 1);
    }

    #[inline]
    fn write_bits(&mut self, bits: u64, bit_count: u32) {
        self.pending_bits |= u128::from(bits) << self.pending_count;
        self.pending_count += bit_count;
        if self.pending_count >= u64::BITS {
            (self.bytes).extend_from_slice(&(self.pending_bits as u64).to_le_bytes());
            self.pending_bits >>= u64::BITS;
            self.pending_count -= u64::BITS;
        }
    }

    fn finish(mut self) -> Vec<u8> {
        let byte_count = self.pending_count.div_ceil(8) as usize;
        (self.bytes).extend_from_slice(&self.pending_bits.to_le_bytes()[..byte_count]);
        self.bytes.shrink_to_fit();
        self.bytes
    }
}

/// A position in the bit stream of a sorted batch.
#[derive(Clone, Copy, Debug)]
pub(super) struct SortedDecoder {
    orders: [u8; COLUMN_COUNT],
    min_target: AccountId,
    bit_offset: usize,
    /// The edges in the lists that follow the current one.
    later_edge_count: u32,
    /// The undecoded targets of the current list.
    target_count: u32,
    reduction: u32,
    source: AccountId,
    target: AccountId,
    seed: AccountId,
}

impl SortedDecoder {
    /// Parses the header after its version. Returns the decoder, the event count and the bit stream.
    pub fn parse_header(bytes: &[u8]) -> Result<(Self, usize, &[u8]), BatchError> {
        let split_fields = || {
            let (edge_count, bytes) = bytes.split_first_chunk()?;
            let (seed_count, bytes) = bytes.split_first_chunk()?;
            let (min_target, bytes) = bytes.split_first_chunk()?;
            let (&orders, stream) = bytes.split_first_chunk()?;
            let [edge_count, seed_count] = [*edge_count, *seed_count].map(u32::from_le_bytes);
            let decoder = Self {
                orders,
                min_target: u64::from_le_bytes(*min_target),
                bit_offset: 0,
                later_edge_count: edge_count,
                target_count: 0,
                reduction: 0,
                source: 0,
                target: 0,
                seed: 0,
            };
            Some((decoder, edge_count as usize + seed_count as usize, stream))
        };
        let fields @ (decoder, event_count, _) =
            split_fields().ok_or(BatchError::Malformed("the header is truncated"))?;
        if event_count > MAX_SORTED_BATCH_EVENTS {
            return Err(BatchError::Malformed("a sorted batch has too many events"));
        }
        if decoder.orders.iter().any(|&order| order > MAX_ORDER) {
            return Err(BatchError::Malformed("the order of a code exceeds 63"));
        }
        Ok(fields)
    }

    /// Returns the bytes of the stream that the decoded events occupy.
    pub fn count_decoded_bytes(&self) -> usize {
        self.bit_offset.div_ceil(8)
    }

    /// Returns the next event of `stream`, or `None` if it is malformed. Bits beyond its end read as 0.
    #[inline]
    pub fn decode_event(&mut self, stream: &[u8]) -> Option<GraphEvent> {
        let mut column = Column::TargetGap;
        if self.target_count == 0 {
            if self.later_edge_count == 0 {
                self.seed = (self.read_code(stream, Column::SeedGap, 0)?).checked_add(self.seed)?;
                return Some(GraphEvent::AddSeed { source: self.seed });
            }
            self.source =
                (self.read_code(stream, Column::SourceGap, 0)?).checked_add(self.source)?;
            let degree = self.read_code(stream, Column::Degree, 0)?.checked_add(1)?;
            self.target_count = u32::try_from(degree).ok()?;
            self.later_edge_count = self.later_edge_count.checked_sub(self.target_count)?;
            (self.reduction, self.target) = (degree.ilog2(), self.min_target);
            column = Column::FirstTarget;
        }
        self.target_count -= 1;
        self.target = (self.read_code(stream, column, self.reduction)?).checked_add(self.target)?;
        Some(GraphEvent::Follow {
            source: self.source,
            target: self.target,
        })
    }

    #[inline]
    fn read_code(&mut self, stream: &[u8], column: Column, reduction: u32) -> Option<u64> {
        let order = u32::from(self.orders[column as usize]).saturating_sub(reduction);
        let zero_count = self.peek_bits(stream)?.trailing_zeros();
        if order + zero_count > u64::BITS {
            return None;
        }
        self.bit_offset += zero_count as usize + 1;
        let low_count = order + zero_count.saturating_sub(1);
        let low_bits = self.peek_bits(stream)? as u64 & ((1 << low_count) - 1);
        self.bit_offset += low_count as usize;
        Some(u64::from(zero_count > 0) << low_count | low_bits)
    }

    /// Returns at least 121 bits from `bit_offset` on.
    #[inline]
    fn peek_bits(&self, stream: &[u8]) -> Option<u128> {
        let bytes = stream.get(self.bit_offset / 8..)?;
        Some(u128::from_le_bytes(super::load_padded(bytes)) >> (self.bit_offset % 8))
    }
}
