//! The events of one epoch for one kind of list, sorted by account and neighbor.
//!
//! A large epoch is kept as compressed runs of about 5 bytes per event. They are merged in ranges of
//! indexes that fit in the cache, and shrink while the lists grow.

use super::Vertex;
use super::column::{read_column, write_column};
use super::decode::Position;
use super::resolve::ResolvedEndpoint;
use crate::state::{Assignment, Decoder, LargeArray, append_list, sort_with_buffer, write_list};

/// The number of events that are encoded together.
const BLOCK_LENGTH: usize = 128;
/// The number of blocks that start in one merged range, unless they all belong to one list.
const RANGE_BLOCK_COUNT: usize = 128;
/// A shorter list is sorted faster by comparisons.
const MIN_RADIX_SORT_LENGTH: usize = 512;
/// The capacity that the buffers keep between epochs.
const RETAINED_CAPACITY: usize = 1 << 14;

#[derive(Clone, Copy, Debug)]
struct Event {
    index: u32,
    neighbor: Vertex,
    /// The [`Position`], above a bit that is 1 for a removal.
    attributes: u32,
}

impl Event {
    fn get_position(&self) -> Position {
        Position(self.attributes >> 1)
    }
}

impl From<&Event> for Assignment {
    fn from(event: &Event) -> Self {
        Self {
            index: event.index,
            element: event.neighbor,
            is_present: event.attributes & 1 == 0,
        }
    }
}

/// Events in a stable order by index.
struct Run {
    /// The blocks in reverse order, so that reading them releases the end of the array.
    bytes: LargeArray<u8>,
    /// The first index and the offset of each block of `bytes`.
    blocks: Vec<(u32, u32)>,
    /// The unread events of the block that was decoded last.
    decoded_events: Vec<Event>,
}

impl Run {
    fn new(events: &[Event]) -> Self {
        let (mut bytes, mut blocks, mut values) = (Vec::new(), Vec::new(), Vec::new());
        for block in events.chunks(BLOCK_LENGTH).rev() {
            let first_index = block[0].index;
            blocks.push((first_index, bytes.len() as u32));
            values.clear();
            values.extend(block.iter().map(|event| event.index - first_index));
            values.extend(block.iter().map(|event| event.neighbor.0));
            values.extend(block.iter().map(|event| event.attributes));
            let (indexes, columns) = values.split_at(block.len());
            write_list(indexes, &mut bytes);
            columns
                .chunks(block.len())
                .for_each(|column| write_column(column, &mut bytes));
        }
        let mut run = Self {
            bytes: LargeArray::new(),
            blocks,
            decoded_events: Vec::new(),
        };
        run.bytes.extend_from_slice(&bytes);
        run.bytes.shrink_to_fit();
        run
    }

    /// Moves the events whose index is at most `last_index` to `events`.
    fn take_events(&mut self, last_index: u32, events: &mut Vec<Event>) {
        loop {
            let count = self
                .decoded_events
                .partition_point(|event| event.index <= last_index);
            events.extend(self.decoded_events.drain(..count));
            let Some((first_index, offset)) = self.blocks.pop_if(|block| block.0 <= last_index)
            else {
                return;
            };
            let (mut decoder, mut indexes) = (
                Decoder::new(&self.bytes[offset as usize..]),
                Vec::<u32>::new(),
            );
            append_list(&mut decoder, &mut indexes).expect("a run is valid");
            let [neighbors, attributes] =
                [(); 2].map(|()| read_column(&mut decoder).expect("a run is valid"));
            let create_event = |(&index, (neighbor, attributes))| Event {
                index: first_index + index,
                neighbor: Vertex(neighbor as u32),
                attributes: attributes as u32,
            };
            self.decoded_events.extend(
                indexes
                    .iter()
                    .zip(neighbors.zip(attributes))
                    .map(create_event),
            );
            self.bytes.truncate(offset as usize);
        }
    }
}

/// Collects events, and selects the last one for each account and neighbor.
pub(super) struct EventSorter {
    run_length: usize,
    /// Oldest first.
    runs: Vec<Run>,
    /// The events after the last run.
    events: Vec<Event>,
    sort_buffer: Vec<Event>,
}

impl EventSorter {
    /// Creates a sorter that compresses every `run_length` events.
    pub fn new(run_length: usize) -> Self {
        Self {
            run_length,
            runs: Vec::new(),
            events: Vec::new(),
            sort_buffer: Vec::new(),
        }
    }

    /// Adds an event. Those of one reader must be added in the order of the log.
    #[inline]
    pub fn push(
        &mut self,
        ResolvedEndpoint { index, endpoint }: ResolvedEndpoint,
        neighbor: Vertex,
    ) {
        let attributes = endpoint.get_position().0 << 1 | u32::from(!endpoint.is_addition);
        self.push_event(index, neighbor, attributes);
    }

    /// Adds the removal of a stored edge of a deleted account. It precedes all events.
    #[inline]
    pub fn push_removal(&mut self, index: u32, neighbor: Vertex) {
        self.push_event(index, neighbor, Position::default().0 << 1 | 1);
    }

    #[inline]
    fn push_event(&mut self, index: u32, neighbor: Vertex, attributes: u32) {
        self.events.push(Event {
            index,
            neighbor,
            attributes,
        });
        if self.events.len() >= self.run_length {
            self.compress_events();
        }
    }

    #[cold]
    fn compress_events(&mut self) {
        sort_with_buffer(&mut self.events, &mut self.sort_buffer, |event| event.index);
        self.runs.push(Run::new(&self.events));
        self.events.clear();
    }

    /// Removes all events, and passes them to `visit` in ascending ranges of indexes: the last one for
    /// each index and neighbor, in that order, and the events that those supersede.
    ///
    /// If that last event precedes `get_first_valid_position` of its index and neighbor, a deletion
    /// supersedes it. The deletion appears as an addition and a later removal, which cancel in a digest.
    pub fn drain(
        &mut self,
        get_first_valid_position: impl Fn(u32, Vertex) -> Position,
        mut visit: impl FnMut(&[Assignment], &[Assignment]),
    ) {
        if self.runs.is_empty() {
            self.sort_sparse_events();
            self.drain_sorted_events(&get_first_valid_position, &mut visit);
        } else {
            self.compress_events();
            let mut runs = std::mem::take(&mut self.runs);
            let mut block_indexes =
                Vec::from_iter(runs.iter().flat_map(|run| &run.blocks).map(|block| block.0));
            block_indexes.sort_unstable();
            let mut base_index = 0;
            for last_index in block_indexes
                .into_iter()
                .step_by(RANGE_BLOCK_COUNT)
                .chain([u32::MAX])
            {
                runs.iter_mut()
                    .for_each(|run| run.take_events(last_index, &mut self.events));
                sort_with_buffer(&mut self.events, &mut self.sort_buffer, |event| {
                    event.neighbor.0
                });
                sort_with_buffer(&mut self.events, &mut self.sort_buffer, |event| {
                    event.index - base_index
                });
                self.drain_sorted_events(&get_first_valid_position, &mut visit);
                base_index = last_index;
            }
        }
        for buffer in [&mut self.events, &mut self.sort_buffer] {
            buffer.truncate(RETAINED_CAPACITY);
            buffer.shrink_to(RETAINED_CAPACITY);
        }
    }

    /// Sorts events of which most are alone in their list.
    fn sort_sparse_events(&mut self) {
        sort_with_buffer(&mut self.events, &mut self.sort_buffer, |event| event.index);
        for list in self
            .events
            .chunk_by_mut(|left, right| left.index == right.index)
        {
            if list.len() < MIN_RADIX_SORT_LENGTH {
                list.sort_by_key(|event| event.neighbor);
            } else {
                let mut events = list.to_vec();
                sort_with_buffer(&mut events, &mut self.sort_buffer, |event| event.neighbor.0);
                list.copy_from_slice(&events);
            }
        }
    }

    fn drain_sorted_events(
        &mut self,
        get_first_valid_position: impl Fn(u32, Vertex) -> Position,
        visit: impl FnOnce(&[Assignment], &[Assignment]),
    ) {
        let (mut assignments, mut superseded) = (Vec::with_capacity(self.events.len()), Vec::new());
        let has_same_edge = |left: &Event, right: &Event| {
            (left.neighbor, left.index) == (right.neighbor, right.index)
        };
        for events in self.events.chunk_by_mut(has_same_edge) {
            // All sorts are stable, so one reader's events are still in offset order.
            events.sort_by_key(Event::get_position);
            let (last, mut earlier) = events.split_last().expect("a chunk is not empty");
            let mut assignment = Assignment::from(last);
            if last.get_position() < get_first_valid_position(last.index, last.neighbor) {
                superseded.push(Assignment {
                    is_present: true,
                    ..assignment
                });
                (assignment.is_present, earlier) = (false, events);
            }
            assignments.push(assignment);
            for event in earlier {
                if event.get_position() >= Position::FIRST {
                    superseded.push(event.into());
                }
            }
        }
        self.events.clear();
        visit(&assignments, &superseded);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;
    use crate::graph::decode::Endpoint;

    #[test]
    fn last_event_is_that_of_the_last_section_then_of_the_last_reader_and_then_the_newest() {
        let mut random = StdRng::seed_from_u64(1);
        let positions = [(0, 0), (0, u16::MAX / 2 - 1), (1, 0), (1, 5), (u16::MAX, 2)];
        for run_length in [1, 300, 20_000, usize::MAX] {
            let mut sorter = EventSorter::new(run_length);
            for event_count in [run_length.clamp(20, 600) * 100, 50] {
                let mut expected = BTreeMap::new();
                for number in 0..event_count {
                    let index = random.random_range(0..u32::MAX) >> random.random_range(0..32);
                    let element = Vertex(u32::MAX - random.random_range(0..300));
                    let (&(section, reader), is_addition) =
                        (positions.choose(&mut random).unwrap(), random.random());
                    let endpoint = Endpoint {
                        peer: 0,
                        reader,
                        section,
                        direction: None,
                        is_addition,
                        is_deletion: false,
                    };
                    sorter.push(ResolvedEndpoint { index, endpoint }, element);
                    let outcome = expected.entry((index, element)).or_default();
                    *outcome = (section, reader, number, is_addition).max(*outcome);
                }
                let (mut outcomes, mut superseded_count) = (Vec::<Assignment>::new(), 0);
                sorter.drain(
                    |_, _| Position::FIRST,
                    |assignments, superseded| {
                        assert!(
                            (outcomes.last().zip(assignments.first()))
                                .is_none_or(|(last, first)| last.index < first.index)
                        );
                        outcomes.extend(assignments);
                        superseded_count += superseded.len();
                    },
                );
                assert_eq!(outcomes.len() + superseded_count, event_count);
                let expected = expected
                    .into_iter()
                    .map(|((index, element), (.., is_present))| Assignment {
                        index,
                        element,
                        is_present,
                    });
                assert!(expected.eq(outcomes), "run_length {run_length}");
            }
        }
    }
}
