//! The typed ends of a worker's local edges.

use std::cell::{RefCell, RefMut};
use std::rc::Rc;

use crate::progress::{Location, PathSummary, Pointstamp};
use crate::{Context, SortedMap, Timestamp};

/// Records grouped by timestamp, each group in arrival order.
pub(super) struct RecordQueue<T>(pub(super) RefCell<SortedMap<Timestamp, Vec<T>>>);

impl<T> Default for RecordQueue<T> {
    fn default() -> Self {
        Self(RefCell::default())
    }
}

impl<T> RecordQueue<T> {
    pub(super) fn append(&self, timestamp: Timestamp, records: Vec<T>) {
        if !records.is_empty() {
            append_records(
                self.0.borrow_mut().get_or_insert_with(timestamp, Vec::new),
                records,
            );
        }
    }
}

fn append_records<T>(destination: &mut Vec<T>, mut records: Vec<T>) {
    if destination.is_empty() {
        *destination = records;
    } else {
        destination.append(&mut records);
    }
}

/// The worker's untyped view of an [`Input`].
pub(crate) trait InputPort {
    fn has_records(&self, timestamp: &Timestamp) -> bool;
}

impl<T> InputPort for RecordQueue<T> {
    fn has_records(&self, timestamp: &Timestamp) -> bool {
        self.0.borrow().contains_key(timestamp)
    }
}

/// The records that wait for an operator on one of its inputs.
pub struct Input<T>(pub(super) Rc<RecordQueue<T>>);

impl<T> Input<T> {
    /// Removes and returns the records at the timestamp of `context`, in arrival order.
    pub fn take(&self, context: &Context) -> Vec<T> {
        self.0
            .0
            .borrow_mut()
            .remove(&context.timestamp())
            .unwrap_or_default()
    }
}

/// An input that an output feeds.
pub(super) struct Consumer<T> {
    pub(super) location: Location,
    pub(super) summary: PathSummary,
    pub(super) queue: Rc<RecordQueue<T>>,
}

pub(super) struct Producer<T> {
    pub(super) location: Location,
    buffer: RefCell<Vec<T>>,
    pub(super) consumers: RefCell<Vec<Consumer<T>>>,
}

/// An operator's output. Records sent during a run carry that run's timestamp.
pub struct Output<T>(pub(super) Rc<Producer<T>>);

impl<T> Output<T> {
    pub(super) fn new(location: Location) -> Self {
        Self(Rc::new(Producer {
            location,
            buffer: RefCell::default(),
            consumers: RefCell::default(),
        }))
    }

    /// Sends `record`.
    #[inline]
    pub fn send(&self, record: T) {
        self.buffer().push(record);
    }

    /// Sends `records`, without copying them if they are the run's first.
    pub fn send_all(&self, records: Vec<T>) {
        append_records(&mut self.buffer(), records);
    }

    /// Returns whether any operator receives this output. It is final once the graph is built.
    pub fn has_consumers(&self) -> bool {
        !self.0.consumers.borrow().is_empty()
    }

    /// Borrows the records sent so far in this run, to append many cheaply.
    #[inline]
    pub fn buffer(&self) -> RefMut<'_, Vec<T>> {
        self.0.buffer.borrow_mut()
    }
}

/// The worker's untyped view of an [`Output`].
pub(crate) trait OutputPort {
    /// Moves the buffered records to the consumers, and appends their pointstamps to `activated`.
    fn flush(&self, timestamp: Timestamp, activated: &mut Vec<Pointstamp>);
}

impl<T: Clone> OutputPort for Output<T> {
    fn flush(&self, timestamp: Timestamp, activated: &mut Vec<Pointstamp>) {
        let records = self.0.buffer.take();
        if records.is_empty() {
            return;
        }
        let consumers = self.0.consumers.borrow();
        for (consumer, records) in consumers
            .iter()
            .zip(std::iter::repeat_n(records, consumers.len()))
        {
            let iteration = consumer.summary.apply(&timestamp.iteration);
            consumer.queue.append(
                Timestamp {
                    epoch: timestamp.epoch,
                    iteration,
                },
                records,
            );
            activated.push(Pointstamp {
                iteration,
                location: consumer.location,
            });
        }
    }
}
