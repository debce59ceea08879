//! The events of one epoch for one kind of list, sorted in ranges that fit in the cache.

use super::Vertex;
use super::adjacency::Assignment;
use super::resolve::ResolvedEndpoint;
use crate::state::{prefetch, sort_with_buffer};

/// The number of low bits in which the local indexes of one bucket differ.
const BUCKET_BITS: u32 = 12;
const INDEX_SHIFT: u32 = u64::BITS - BUCKET_BITS;
const NEIGHBOR_SHIFT: u32 = INDEX_SHIFT - u32::BITS;
/// The reader of all events outside section 0, which follows every real one.
const DEFERRED_READER: u64 = 1 << u16::BITS;

/// Buckets are passed on together until they have this many assignments.
const MIN_GROUP_LENGTH: usize = 1 << 14;
/// A shorter bucket is sorted faster by comparisons.
const MIN_RADIX_SORT_LENGTH: usize = 1 << 10;
/// The capacity that a bucket keeps between epochs.
const RETAINED_CAPACITY: usize = 256;

/// Collects events in 8 bytes each, and selects the last one for each account and neighbor.
#[derive(Debug, Default)]
pub(super) struct EventSorter {
    /// From the high bits down, an element holds the low bits of the index, the neighbor, the
    /// reader, and one bit that is set for an addition.
    buckets: Vec<Vec<u64>>,
    /// The events outside section 0, whose order does not fit in an element of `buckets`.
    deferred_events: Vec<(ResolvedEndpoint, Vertex)>,
    event_count: usize,
    addition_count: usize,
}

impl EventSorter {
    pub fn event_count(&self) -> usize {
        self.event_count
    }

    pub fn addition_count(&self) -> usize {
        self.addition_count
    }

    /// Adds an event. Those of one reader must be added in the order of the log.
    #[inline]
    pub fn push(&mut self, resolved: ResolvedEndpoint, neighbor: Vertex) {
        match resolved.endpoint.section {
            0 => self.push_to_bucket(resolved, neighbor, resolved.endpoint.reader.into()),
            _ => self.deferred_events.push((resolved, neighbor)),
        }
        self.event_count += 1;
        self.addition_count += usize::from(resolved.endpoint.is_addition);
    }

    #[inline]
    fn push_to_bucket(
        &mut self,
        ResolvedEndpoint { index, endpoint }: ResolvedEndpoint,
        neighbor: Vertex,
        reader: u64,
    ) {
        let bucket = (index >> BUCKET_BITS) as usize;
        if bucket >= self.buckets.len() {
            self.buckets.resize(bucket + 1, Vec::new());
        }
        let events = &mut self.buckets[bucket];
        // A load appends to more buckets than the hardware prefetcher follows.
        prefetch(events, events.len() + 16);
        events.push(
            u64::from(index) << INDEX_SHIFT
                | u64::from(neighbor.0) << NEIGHBOR_SHIFT
                | reader << 1
                | u64::from(endpoint.is_addition),
        );
    }

    /// Removes all events, and passes the last one for each index and neighbor to `visit`, in that
    /// order. Each call gets all assignments of its indexes.
    pub fn drain(&mut self, mut visit: impl FnMut(&[Assignment])) {
        let mut deferred_events = std::mem::take(&mut self.deferred_events);
        deferred_events.sort_by_key(|(it, _)| (it.endpoint.section, it.endpoint.reader));
        for (resolved, neighbor) in deferred_events {
            self.push_to_bucket(resolved, neighbor, DEFERRED_READER);
        }
        let mut assignments = Vec::with_capacity(self.event_count.min(MIN_GROUP_LENGTH));
        let mut sort_buffer = Vec::new();
        for (bucket, events) in (0..).zip(&mut self.buckets) {
            if events.len() < MIN_RADIX_SORT_LENGTH {
                events.sort_by_key(|event| event >> NEIGHBOR_SHIFT);
            } else {
                sort_with_buffer(events, &mut sort_buffer, |it| (it >> NEIGHBOR_SHIFT) as u32);
                sort_with_buffer(events, &mut sort_buffer, |it| (it >> INDEX_SHIFT) as u32);
            }
            let edges = events.chunk_by(|left, right| (left ^ right) >> NEIGHBOR_SHIFT == 0);
            assignments.extend(edges.map(|events| {
                // The sorts are stable, so one reader's events are still in offset order.
                let event = events.iter().max_by_key(|&event| event >> 1);
                let event = event.expect("a chunk is not empty");
                Assignment {
                    index: bucket << BUCKET_BITS | (event >> INDEX_SHIFT) as u32,
                    neighbor: Vertex((event >> NEIGHBOR_SHIFT) as u32),
                    is_present: event & 1 == 1,
                }
            }));
            events.clear();
            events.shrink_to(RETAINED_CAPACITY);
            if assignments.len() >= MIN_GROUP_LENGTH {
                visit(&assignments);
                assignments.clear();
            }
        }
        visit(&assignments);
        (self.event_count, self.addition_count) = (0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::decode::Endpoint;

    #[test]
    fn last_event_is_that_of_the_last_section_and_then_of_the_last_reader() {
        let positions = [(0, 0), (0, u16::MAX), (1, 0), (1, 5), (u16::MAX, 2)];
        for (index, &later) in positions.iter().enumerate() {
            for &earlier in &positions[..=index] {
                let mut events = [(earlier, false), (later, true)];
                if earlier != later {
                    events.reverse();
                }
                let mut sorter = EventSorter::default();
                for ((section, reader), is_addition) in events {
                    let endpoint = Endpoint {
                        peer: 0,
                        reader,
                        section,
                        direction: None,
                        is_addition,
                    };
                    sorter.push(ResolvedEndpoint { index: 3, endpoint }, Vertex(9));
                }
                let mut outcomes = Vec::new();
                sorter.drain(|all| {
                    outcomes.extend(
                        all.iter()
                            .map(|it| (it.index, it.neighbor.0, it.is_present)),
                    )
                });
                assert_eq!(outcomes, [(3, 9, true)], "{events:?}");
            }
        }
    }
}
