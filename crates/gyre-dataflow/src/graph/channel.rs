//! Channels: the records of one exchange while they travel along the grid.

use std::cell::RefCell;
use std::rc::Rc;

use super::port::RecordQueue;
use super::round_trip::RoundTripCheck;
use super::{Message, Output, Scope};
use crate::batch::HopWriter;
use crate::codec::DecodeError;
use crate::progress::Location;
use crate::{Epoch, Iteration, SortedMap, Timestamp, clear_buffer};

pub(super) type Combiner<T> = Box<dyn Fn(&mut Vec<T>)>;

/// The epoch, channel and iteration of all records that wait for their first hop. A round therefore
/// visits only the channels that have any.
pub(crate) type UnsentIndex = Rc<RefCell<SortedMap<(Epoch, usize, Iteration), ()>>>;

/// Which workers receive a record.
pub(super) enum Destination<F> {
    /// The worker whose index the function returns.
    To(F),
    All,
}

/// The worker's untyped view of a channel.
///
/// Records that stay on this worker during a hop are encoded too, which costs less than the
/// mispredicted branch that would set them aside.
pub(crate) trait Channel {
    /// Returns the vertex that emits the delivered records.
    fn receiver(&self) -> Location;

    /// Writes the records of `epoch` that wait for the first hop.
    fn send(&self, epoch: Epoch, writer: &mut HopWriter);

    /// Decodes the `records` of a section, for the next call of `relay` or `deliver`.
    fn receive(&self, records: &[u8]) -> Result<(), DecodeError>;

    /// Writes the received records, which belong to `iteration`, for `hop`.
    fn relay(&self, iteration: Iteration, hop: usize, writer: &mut HopWriter);

    /// Moves the received records to the receiver's output, after the last hop.
    fn deliver(&self);
}

/// Routes and encodes each [`Message`] separately, which keeps their order.
pub(super) struct MessageRouter<T, F> {
    /// Indexed by hop, then worker.
    coordinates: Vec<Vec<u16>>,
    route: Destination<F>,
    combine: Option<Combiner<T>>,
    round_trip_check: RoundTripCheck,
}

impl<T: Message, F> MessageRouter<T, F> {
    pub(super) fn new(scope: &Scope, route: Destination<F>, combine: Option<Combiner<T>>) -> Self {
        let grid = &scope.get_region().grid;
        let list_coordinates = |hop| {
            (0..grid.worker_count())
                .map(|worker| grid.coordinate(worker, hop) as u16)
                .collect()
        };
        Self {
            coordinates: (0..grid.hop_count()).map(list_coordinates).collect(),
            route,
            combine,
            round_trip_check: RoundTripCheck::new::<T>(scope),
        }
    }
}

impl<T: Message, F: Fn(&T) -> usize + 'static> MessageRouter<T, F> {
    /// Appends each of `records` to the buffer of its next worker, by coordinate along `hop`.
    fn encode_records(&self, records: &mut Vec<T>, hop: usize, buffers: &mut [Vec<u8>]) {
        if let Some(combine) = &self.combine {
            combine(records);
        }
        // A relay has new values only if it combines them.
        if hop == 0 || self.combine.is_some() {
            self.round_trip_check.check_records(records);
        }
        match &self.route {
            Destination::To(select_worker) => {
                let coordinates = &self.coordinates[hop][..];
                for record in &*records {
                    record.encode(&mut buffers[usize::from(coordinates[select_worker(record)])]);
                }
            }
            Destination::All => {
                let (first, others) = buffers.split_first_mut().expect("a line has a worker");
                let start = first.len();
                records.iter().for_each(|record| record.encode(first));
                for buffer in others {
                    buffer.extend_from_slice(&first[start..]);
                }
            }
        }
    }

    fn decode_records(&self, mut bytes: &[u8], records: &mut Vec<T>) -> Result<(), DecodeError> {
        while !bytes.is_empty() {
            records.push(T::decode(&mut bytes)?);
        }
        Ok(())
    }
}

pub(super) struct TypedChannel<T, F> {
    index: usize,
    router: MessageRouter<T, F>,
    /// The records that wait for the first hop.
    unsent: RecordQueue<T>,
    unsent_index: UnsentIndex,
    /// The records of the hop that is being consumed.
    received: RefCell<Vec<T>>,
    output: Output<T>,
}

impl<T: Message, F: Fn(&T) -> usize + 'static> TypedChannel<T, F> {
    pub(super) fn new(
        index: usize,
        router: MessageRouter<T, F>,
        unsent_index: UnsentIndex,
        output: Output<T>,
    ) -> Self {
        Self {
            index,
            router,
            unsent: RecordQueue::default(),
            unsent_index,
            received: RefCell::default(),
            output,
        }
    }

    pub(super) fn push(&self, timestamp: Timestamp, records: Vec<T>) {
        if !records.is_empty() {
            let key = (timestamp.epoch, self.index, timestamp.iteration);
            self.unsent_index.borrow_mut().insert(key, ());
            self.unsent.append(timestamp, records);
        }
    }

    fn write_records(
        &self,
        records: &mut Vec<T>,
        iteration: Iteration,
        hop: usize,
        writer: &mut HopWriter,
    ) {
        writer.write_sections(self.index, iteration, &mut |buffers| {
            self.router.encode_records(records, hop, buffers);
        });
        clear_buffer(records);
    }
}

fn span_epoch(epoch: Epoch) -> std::ops::Range<Timestamp> {
    let start_of = |epoch| Timestamp {
        epoch,
        iteration: Iteration::ROOT,
    };
    start_of(epoch)..start_of(epoch + 1)
}

impl<T: Message, F: Fn(&T) -> usize + 'static> Channel for TypedChannel<T, F> {
    fn receiver(&self) -> Location {
        self.output.0.location
    }

    fn send(&self, epoch: Epoch, writer: &mut HopWriter) {
        for (timestamp, mut records) in self.unsent.0.borrow_mut().drain(span_epoch(epoch)) {
            self.write_records(&mut records, timestamp.iteration, 0, writer);
            // This buffer is in the cache, and replaces the one that `deliver` gave away.
            if records.capacity() > self.received.borrow().capacity() {
                self.received.replace(records);
            }
        }
    }

    fn receive(&self, records: &[u8]) -> Result<(), DecodeError> {
        self.router
            .decode_records(records, &mut self.received.borrow_mut())
    }

    fn relay(&self, iteration: Iteration, hop: usize, writer: &mut HopWriter) {
        self.write_records(&mut self.received.borrow_mut(), iteration, hop, writer);
    }

    fn deliver(&self) {
        self.output.send_all(self.received.take());
    }
}
