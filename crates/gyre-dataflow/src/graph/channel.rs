//! Channels: the records of one exchange while they travel along the grid.

use std::cell::Cell;

use super::port::RecordQueue;
use super::{Message, Output};
use crate::batch::PayloadWriter;
use crate::codec::DecodeError;
use crate::progress::{Location, Pointstamp};
use crate::{Epoch, Grid, Iteration, Timestamp};

pub(super) type Combiner<T> = Box<dyn Fn(&mut Vec<T>)>;

/// Which workers receive a record.
pub(super) enum Route<F> {
    /// The worker whose index the function returns.
    To(F),
    All,
}

/// The worker's untyped view of a channel. Records *in transit* are at this worker, between hops.
pub(crate) trait Channel {
    /// Returns the vertex that emits the delivered records.
    fn receiver(&self) -> Location;

    /// Appends the receiver's pointstamps for the records of `epoch` in transit.
    fn list_pointstamps(&self, epoch: Epoch, pointstamps: &mut Vec<Pointstamp>);

    /// Encodes each record of `epoch` in transit for its next worker, by coordinate along `hop`.
    ///
    /// Records that stay on this worker are encoded too, which costs less than the mispredicted
    /// branch that would set them aside.
    fn send(&self, epoch: Epoch, hop: usize, writers: &mut [PayloadWriter]);
    /// Puts encoded `records` in transit.
    fn receive(&self, timestamp: Timestamp, records: &[u8]) -> Result<(), DecodeError>;

    /// Moves the records at `timestamp` to the receiver's output, after the last hop.
    fn deliver(&self, timestamp: Timestamp);
}

/// The destinations and the wire format of a channel's records.
pub(super) trait Router<T>: 'static {
    /// Appends each of `records` to the writer of its next worker, by coordinate along `hop`.
    fn encode_records(&self, records: Vec<T>, hop: usize, writers: &mut [PayloadWriter]);

    /// Appends the records of one section, `bytes`, to `records`.
    fn decode_records(&self, bytes: &[u8], records: &mut Vec<T>) -> Result<(), DecodeError>;
}

/// Routes and encodes each [`Message`] separately, which keeps their order.
pub(super) struct MessageRouter<T, F> {
    /// Indexed by hop, then worker.
    coordinates: Vec<Vec<u16>>,
    route: Route<F>,
    combine: Option<Combiner<T>>,
}

impl<T, F> MessageRouter<T, F> {
    pub(super) fn new(grid: &Grid, route: Route<F>, combine: Option<Combiner<T>>) -> Self {
        let list_coordinates = |hop| {
            (0..grid.worker_count())
                .map(|worker| grid.coordinate(worker, hop) as u16)
                .collect()
        };
        Self {
            coordinates: (0..grid.hop_count()).map(list_coordinates).collect(),
            route,
            combine,
        }
    }
}

impl<T: Message, F: Fn(&T) -> usize + 'static> Router<T> for MessageRouter<T, F> {
    fn encode_records(&self, mut records: Vec<T>, hop: usize, writers: &mut [PayloadWriter]) {
        if let Some(combine) = &self.combine {
            combine(&mut records);
        }
        match &self.route {
            Route::To(select_worker) => {
                let coordinates = &self.coordinates[hop][..];
                for record in &records {
                    let coordinate = usize::from(coordinates[select_worker(record)]);
                    record.encode(&mut writers[coordinate].bytes);
                }
            }
            Route::All => {
                let mut bytes = Vec::new();
                records.iter().for_each(|record| record.encode(&mut bytes));
                writers
                    .iter_mut()
                    .for_each(|writer| writer.bytes.extend_from_slice(&bytes));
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

pub(super) struct TypedChannel<T, R> {
    index: usize,
    router: R,
    in_transit: RecordQueue<T>,
    /// The number of records of the last hop received, which sizes the next one's buffer.
    expected_count: Cell<usize>,
    output: Output<T>,
}

impl<T, R> TypedChannel<T, R> {
    pub(super) fn new(index: usize, router: R, output: Output<T>) -> Self {
        Self {
            index,
            router,
            in_transit: RecordQueue::default(),
            expected_count: Cell::new(0),
            output,
        }
    }

    pub(super) fn push(&self, timestamp: Timestamp, records: Vec<T>) {
        self.in_transit.append(timestamp, records);
    }
}

fn span_epoch(epoch: Epoch) -> std::ops::Range<Timestamp> {
    let start_of = |epoch| Timestamp {
        epoch,
        iteration: Iteration::ROOT,
    };
    start_of(epoch)..start_of(epoch + 1)
}

impl<T, R: Router<T>> Channel for TypedChannel<T, R> {
    fn receiver(&self) -> Location {
        self.output.0.location
    }

    fn list_pointstamps(&self, epoch: Epoch, pointstamps: &mut Vec<Pointstamp>) {
        let location = self.receiver();
        let in_transit = self.in_transit.0.borrow();
        if in_transit.is_empty() {
            return;
        }
        for (timestamp, _) in in_transit.range(span_epoch(epoch)) {
            pointstamps.push(Pointstamp {
                iteration: timestamp.iteration,
                location,
            });
        }
    }

    fn send(&self, epoch: Epoch, hop: usize, writers: &mut [PayloadWriter]) {
        let mut in_transit = self.in_transit.0.borrow_mut();
        if in_transit.is_empty() {
            return;
        }
        for (timestamp, records) in in_transit.drain(span_epoch(epoch)) {
            for writer in &mut *writers {
                writer.begin_section(self.index, timestamp.iteration);
            }
            self.router.encode_records(records, hop, writers);
            writers.iter_mut().for_each(PayloadWriter::end_section);
        }
    }

    fn receive(&self, timestamp: Timestamp, records: &[u8]) -> Result<(), DecodeError> {
        let mut in_transit = self.in_transit.0.borrow_mut();
        let decoded = in_transit.get_or_insert_with(timestamp, || {
            Vec::with_capacity(self.expected_count.get() * 5 / 4)
        });
        self.router.decode_records(records, decoded)?;
        self.expected_count.set(decoded.len());
        Ok(())
    }

    fn deliver(&self, timestamp: Timestamp) {
        let records = self.in_transit.0.borrow_mut().remove(&timestamp);
        self.output.send_all(records.unwrap_or_default());
    }
}
