//! Channels: the records of one exchange while they travel along the grid.

use super::port::RecordQueue;
use super::{Message, Output, Shared};
use crate::batch::PayloadWriter;
use crate::codec::DecodeError;
use crate::progress::{Location, Pointstamp};
use crate::{Epoch, Iteration, Timestamp};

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
    /// Records that stay on this worker are set aside until [`Self::receive_own`].
    fn send(&self, epoch: Epoch, hop: usize, writers: &mut [PayloadWriter]);

    /// Puts the records that [`Self::send`] set aside back in transit.
    fn receive_own(&self, epoch: Epoch);

    /// Puts a neighbor's encoded `records` in transit.
    fn receive(&self, timestamp: Timestamp, records: &[u8]) -> Result<(), DecodeError>;

    /// Moves the records at `timestamp` to the receiver's output, after the last hop.
    fn deliver(&self, timestamp: Timestamp);
}

pub(super) struct TypedChannel<T, F> {
    index: usize,
    worker_index: usize,
    /// Indexed by hop, then worker.
    coordinates: Vec<Vec<u16>>,
    route: Route<F>,
    combine: Option<Combiner<T>>,
    in_transit: RecordQueue<T>,
    set_aside: RecordQueue<T>,
    output: Output<T>,
}

impl<T: Message, F: Fn(&T) -> usize> TypedChannel<T, F> {
    pub(super) fn new(
        index: usize,
        shared: &Shared,
        route: Route<F>,
        combine: Option<Combiner<T>>,
        output: Output<T>,
    ) -> Self {
        let grid = &shared.grid;
        let list_coordinates = |hop| {
            (0..grid.worker_count())
                .map(|worker| grid.coordinate(worker, hop) as u16)
                .collect()
        };
        Self {
            index,
            worker_index: shared.worker_index,
            coordinates: (0..grid.hop_count()).map(list_coordinates).collect(),
            route,
            combine,
            in_transit: RecordQueue::default(),
            set_aside: RecordQueue::default(),
            output,
        }
    }

    pub(super) fn push(&self, timestamp: Timestamp, records: Vec<T>) {
        self.in_transit.append(timestamp, records);
    }

    /// Encodes the `records` that leave this worker at `hop`, and keeps the others.
    fn encode_records(&self, records: &mut Vec<T>, hop: usize, writers: &mut [PayloadWriter]) {
        let coordinates = &self.coordinates[hop];
        let own_coordinate = usize::from(coordinates[self.worker_index]);
        match &self.route {
            Route::To(select_worker) => records.retain(|record| {
                let coordinate = usize::from(coordinates[select_worker(record)]);
                if coordinate != own_coordinate {
                    record.encode(&mut writers[coordinate].bytes);
                }
                coordinate == own_coordinate
            }),
            Route::All => {
                let mut bytes = Vec::new();
                records.iter().for_each(|record| record.encode(&mut bytes));
                for (coordinate, writer) in writers.iter_mut().enumerate() {
                    if coordinate != own_coordinate {
                        writer.bytes.extend_from_slice(&bytes);
                    }
                }
            }
        }
    }
}

fn span_epoch(epoch: Epoch) -> std::ops::Range<Timestamp> {
    let start_of = |epoch| Timestamp {
        epoch,
        iteration: Iteration::ROOT,
    };
    start_of(epoch)..start_of(epoch + 1)
}

fn remove_epoch<T>(queue: &RecordQueue<T>, epoch: Epoch) -> Vec<(Timestamp, Vec<T>)> {
    queue
        .0
        .borrow_mut()
        .extract_if(span_epoch(epoch), |_, _| true)
        .collect()
}

impl<T: Message, F: Fn(&T) -> usize> Channel for TypedChannel<T, F> {
    fn receiver(&self) -> Location {
        self.output.0.location
    }

    fn list_pointstamps(&self, epoch: Epoch, pointstamps: &mut Vec<Pointstamp>) {
        let location = self.receiver();
        for (timestamp, _) in self.in_transit.0.borrow().range(span_epoch(epoch)) {
            pointstamps.push(Pointstamp {
                iteration: timestamp.iteration,
                location,
            });
        }
    }

    fn send(&self, epoch: Epoch, hop: usize, writers: &mut [PayloadWriter]) {
        for (timestamp, mut records) in remove_epoch(&self.in_transit, epoch) {
            if let Some(combine) = &self.combine {
                combine(&mut records);
            }
            for writer in &mut *writers {
                writer.begin_section(self.index, timestamp.iteration);
            }
            self.encode_records(&mut records, hop, writers);
            writers.iter_mut().for_each(PayloadWriter::end_section);
            self.set_aside.append(timestamp, records);
        }
    }

    fn receive_own(&self, epoch: Epoch) {
        for (timestamp, records) in remove_epoch(&self.set_aside, epoch) {
            self.in_transit.append(timestamp, records);
        }
    }

    fn receive(&self, timestamp: Timestamp, mut records: &[u8]) -> Result<(), DecodeError> {
        let mut in_transit = self.in_transit.0.borrow_mut();
        let decoded = in_transit.entry(timestamp).or_default();
        while !records.is_empty() {
            decoded.push(T::decode(&mut records)?);
        }
        Ok(())
    }

    fn deliver(&self, timestamp: Timestamp) {
        let records = self.in_transit.0.borrow_mut().remove(&timestamp);
        self.output.send_all(records.unwrap_or_default());
    }
}
