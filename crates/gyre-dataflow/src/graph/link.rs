//! Links, which carry records from one worker group to another.
//!
//! For each timestamp, a sender passes each of its receivers a sequence of batches and marks the
//! last. A link needs no round, and no progress is shared between its groups.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use super::channel::Destination;
use super::round_trip::RoundTripCheck;
use super::{
    DeclaredLink, Input, Message, OperatorBuilder, Output, RecordSource, Schedule, Scope, Stream,
};
use crate::batch::HopWriter;
use crate::progress::{Location, PathSummary};
use crate::{DecodeError, Epoch, SortedMap, Timestamp, WorkerGroup};

/// The pairs of workers that a link connects, by their indexes within their groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Topology {
    Full,
    Nested,
    First,
}

impl Topology {
    fn connects(self, sender: usize, receiver: usize, min_width: usize) -> bool {
        match self {
            Self::Full => true,
            Self::Nested => sender % min_width == receiver % min_width,
            Self::First => (sender, receiver) == (0, 0),
        }
    }
}

type WorkerSelector<T> = Box<dyn Fn(&T) -> usize>;
type Inspector<T> = Box<dyn Fn(Epoch, &T)>;

/// Which workers of the receiving group get each record of a link.
///
/// Every connected pair of workers costs a packet per timestamp, even without records, so a route
/// with fewer pairs is faster.
pub struct Route<T> {
    topology: Topology,
    destination: Destination<WorkerSelector<T>>,
    inspect: Option<Inspector<T>>,
}

impl<T> Route<T> {
    fn new(topology: Topology, destination: Destination<WorkerSelector<T>>) -> Self {
        Self {
            topology,
            destination,
            inspect: None,
        }
    }

    /// Sends each record to the worker whose index in its group is `worker` of it.
    pub fn to(worker: impl Fn(&T) -> usize + 'static) -> Self {
        Self::new(Topology::Full, Destination::To(Box::new(worker)))
    }

    /// Sends each record to every worker.
    pub fn broadcast() -> Self {
        Self::new(Topology::Full, Destination::All)
    }

    /// Like [`Self::to`], but the indexes of the sender and the receiver must be congruent modulo
    /// the width of the narrower group. Within one group the records are not even encoded.
    pub fn nested(worker: impl Fn(&T) -> usize + 'static) -> Self {
        Self::new(Topology::Nested, Destination::To(Box::new(worker)))
    }

    /// Sends the records of worker 0, which must be the only one that has any, to worker 0.
    pub fn first() -> Self {
        Self::new(Topology::First, Destination::To(Box::new(|_| 0)))
    }

    /// Sends each record to every worker that [`Self::nested`] allows.
    pub(super) fn nested_broadcast() -> Self {
        Self::new(Topology::Nested, Destination::All)
    }

    /// Returns two routes that share the functions of this one.
    pub(super) fn duplicate(self) -> [Self; 2]
    where
        T: 'static,
    {
        let inspect = self.inspect.map(Rc::new);
        let select_worker = match self.destination {
            Destination::To(select_worker) => Some(Rc::new(select_worker)),
            Destination::All => None,
        };
        [(); 2].map(|()| Self {
            topology: self.topology,
            destination: (select_worker.clone()).map_or(Destination::All, |select_worker| {
                Destination::To(Box::new(move |record| select_worker(record)))
            }),
            inspect: (inspect.clone())
                .map(|inspect| Box::new(move |epoch, record: &T| inspect(epoch, record)) as _),
        })
    }

    /// Passes each record to `inspect` as soon as it reaches its worker, which can be long before
    /// an operator gets it. No batch or output may depend on the timing or the order of the calls.
    #[must_use]
    pub fn inspect_arrivals(mut self, inspect: impl Fn(Epoch, &T) + 'static) -> Self {
        self.inspect = Some(Box::new(inspect));
        self
    }
}

impl<T: Message> Stream<T> {
    /// Sends the records along `route` to every group of `region`.
    ///
    /// A group takes the records of its links in the order in which the links were built, each once
    /// it has no other work in the epoch. Build the link whose records arrive last after the others.
    ///
    /// # Panics
    ///
    /// Panics if this stream or `region` is inside a loop.
    pub fn link_to(&self, region: &Scope, route: Route<T>) -> Self {
        assert!(
            self.scope.path.depth == 0 && region.path.depth == 0,
            "link_to cannot start or end in a loop; a cycle across groups needs a BoundedLoop",
        );
        let [source_index, target_index] = [&self.scope, region].map(|it| it.path.region_index);
        let order = region.graph().declared_links.len();
        if source_index == target_index {
            return self.route_within_group(region, order, route);
        }
        let list_groups = |index| {
            let groups = region.shared.layout.groups();
            Vec::from_iter(groups.filter(|group| group.region_index == index))
        };
        let mut builders = [&self.scope, region].map(|scope| scope.new_operator("link"));
        builders
            .iter_mut()
            .for_each(OperatorBuilder::run_every_epoch);
        self.add_link(
            builders,
            [source_index, target_index].map(list_groups),
            order,
            route,
        )
    }

    /// Returns the records in `scope`, which the same group runs, after following `route`.
    pub(super) fn route_within_group(&self, scope: &Scope, order: usize, route: Route<T>) -> Self {
        let (routed, select_worker) = match (route.topology, route.destination) {
            (Topology::Full, destination) => (self.add_channel(destination, None), None),
            (_, Destination::To(select_worker)) => (self.clone(), Some(select_worker)),
            (_, Destination::All) => (self.clone(), None),
        };
        let identity = PathSummary::between(scope.path.depth, scope.path.depth);
        let routed = routed.summarize(scope.clone(), identity);
        let (mut builder, own_index) = (scope.new_operator("link"), scope.worker_index());
        scope.graph().declared_links.push(DeclaredLink {
            source_region: self.scope.path.region_name.clone(),
            sender_location: builder.location(),
            receiver_location: builder.location(),
            order,
        });
        let input = builder.new_input(&routed);
        let (output, stream) = builder.new_output();
        builder.build_stateless(move |context: &mut crate::Context| {
            let records = input.take(context);
            if let Some(select_worker) = &select_worker {
                for record in &records {
                    find_receiver(&[own_index], select_worker(record));
                }
            }
            if let Some(inspect) = &route.inspect {
                records.iter().for_each(|it| inspect(context.epoch(), it));
            }
            output.send_all(records);
        });
        stream
    }

    /// Adds a link from the `groups[0]` to the `groups[1]`, with `builders` as its two vertices.
    pub(super) fn add_link(
        &self,
        [mut sender, mut receiver]: [OperatorBuilder; 2],
        groups: [Vec<WorkerGroup>; 2],
        order: usize,
        route: Route<T>,
    ) -> Self {
        let input = sender.new_input(self);
        let (output, stream) = receiver.new_output();
        let [source_width, target_width] = groups.each_ref().map(|it| it[0].grid.worker_count());
        let list_connected = |scope: &Scope, width| {
            let (own_index, min_width) = (scope.worker_index(), source_width.min(target_width));
            let is_connected =
                |&index: &usize| route.topology.connects(own_index, index, min_width);
            Vec::from_iter((0..width).filter(|index| scope.is_local() && is_connected(index)))
        };
        let list_workers = |groups: &[WorkerGroup], indexes: &[usize]| {
            (groups.iter())
                .flat_map(|group| indexes.iter().map(|index| group.first_worker + index))
                .collect::<Vec<_>>()
        };
        let receiver_indexes = list_connected(&self.scope, target_width);
        let senders = list_workers(&groups[0], &list_connected(&stream.scope, source_width));
        let index = self.scope.graph().links.len();
        let link = Link {
            sender_location: sender.location(),
            receiver_location: receiver.location(),
            order,
            is_feedback: self.scope.path.is_in_bounded_loop,
            max_bytes_per_round: 2 * self.scope.part_bytes(),
            receivers: list_workers(&groups[1], &receiver_indexes),
            payload_count: match route.destination {
                Destination::To(_) => receiver_indexes.len(),
                Destination::All => receiver_indexes.len().min(1),
            },
            records: Box::new(TypedLinkRecords {
                route,
                round_trip_check: RoundTripCheck::new::<T>(&self.scope),
                input,
                output,
                receiver_indexes,
                sender_count: senders.len(),
                queues: RefCell::default(),
            }),
            senders,
        };
        self.scope.graph().declared_links.push(DeclaredLink {
            source_region: self.scope.path.region_name.clone(),
            sender_location: link.sender_location,
            receiver_location: link.receiver_location,
            order,
        });
        self.scope.graph().links.push(link);
        sender.build_built_in(Schedule::LinkSender(index), RecordSource);
        receiver.build_built_in(Schedule::LinkReceiver(index), RecordSource);
        stream
    }
}

/// Returns the position of `worker` in `receiver_indexes`, which are those that a sender reaches.
fn find_receiver(receiver_indexes: &[usize], worker: usize) -> usize {
    receiver_indexes.binary_search(&worker).unwrap_or_else(|_| {
        panic!(
            "the route leads from this sender to the workers {receiver_indexes:?}, not to {worker}"
        )
    })
}

/// One worker's view of a link.
pub(crate) struct Link {
    pub(crate) sender_location: Location,
    pub(crate) receiver_location: Location,
    /// Links are received by `order`, then iteration, then index. Those of one loop share it.
    pub(crate) order: usize,
    /// Whether the link leads from one iteration of a loop to the next.
    pub(crate) is_feedback: bool,
    /// A round takes no further batch once it has this many bytes, which bounds its own batches.
    pub(crate) max_bytes_per_round: usize,
    /// The workers that send to this one, in ascending order.
    pub(crate) senders: Vec<usize>,
    /// The workers that this one sends to. They get the payloads in turn, cyclically.
    pub(crate) receivers: Vec<usize>,
    pub(crate) payload_count: usize,
    pub(crate) records: Box<dyn LinkRecords>,
}

/// The worker's untyped view of the records of a link. A `sender` is an index in [`Link::senders`].
pub(crate) trait LinkRecords {
    /// Writes the records that wait at `timestamp` to the payloads, as a section of `channel`.
    fn encode_records(&self, timestamp: Timestamp, channel: usize, writer: &mut HopWriter);

    /// Decodes and queues the next batch of `sender` at `timestamp`.
    fn push_batch(
        &self,
        timestamp: Timestamp,
        sender: usize,
        bytes: &[u8],
        is_last: bool,
    ) -> Result<(), DecodeError>;

    /// Returns whether the next batch of `sender` at `timestamp` exists but has not arrived.
    fn is_batch_missing(&self, timestamp: Timestamp, sender: usize) -> bool;

    /// Moves the next batch of each sender to the output, and calls `visit(sender, byte_count)`.
    /// Returns whether those were the last at `timestamp`. No batch may be missing.
    fn deliver_batches(&self, timestamp: Timestamp, visit: &mut dyn FnMut(usize, usize)) -> bool;
}

/// The undelivered batches of one sender at one timestamp, each with its encoded length.
#[derive(Clone)]
struct BatchQueue<T> {
    batches: VecDeque<(Vec<T>, usize)>,
    has_last: bool,
}

struct TypedLinkRecords<T> {
    route: Route<T>,
    round_trip_check: RoundTripCheck,
    input: Input<T>,
    output: Output<T>,
    /// The index in its group of the receiver of each payload.
    receiver_indexes: Vec<usize>,
    sender_count: usize,
    queues: RefCell<SortedMap<Timestamp, Vec<BatchQueue<T>>>>,
}

impl<T: Message> LinkRecords for TypedLinkRecords<T> {
    fn encode_records(&self, timestamp: Timestamp, channel: usize, writer: &mut HopWriter) {
        let records = self.input.take(&crate::Context::new(timestamp, true));
        self.round_trip_check.check_records(&records);
        writer.write_sections(channel, timestamp.iteration, &mut |buffers| {
            for record in &records {
                let position = match &self.route.destination {
                    Destination::To(select_worker) => {
                        find_receiver(&self.receiver_indexes, select_worker(record))
                    }
                    Destination::All => 0,
                };
                record.encode(&mut buffers[position]);
            }
        });
    }

    fn push_batch(
        &self,
        timestamp: Timestamp,
        sender: usize,
        mut bytes: &[u8],
        is_last: bool,
    ) -> Result<(), DecodeError> {
        let (mut records, byte_count) = (Vec::new(), bytes.len());
        while !bytes.is_empty() {
            records.push(T::decode(&mut bytes)?);
        }
        if let Some(inspect) = &self.route.inspect {
            records.iter().for_each(|it| inspect(timestamp.epoch, it));
        }
        let create_queues = || {
            let (batches, has_last) = (VecDeque::new(), false);
            vec![BatchQueue { batches, has_last }; self.sender_count]
        };
        let mut queues = self.queues.borrow_mut();
        let queue = &mut queues.get_or_insert_with(timestamp, create_queues)[sender];
        queue.batches.push_back((records, byte_count));
        queue.has_last = is_last;
        Ok(())
    }

    fn is_batch_missing(&self, timestamp: Timestamp, sender: usize) -> bool {
        (self.queues.borrow().get(&timestamp))
            .is_none_or(|queues| queues[sender].batches.is_empty() && !queues[sender].has_last)
    }

    fn deliver_batches(&self, timestamp: Timestamp, visit: &mut dyn FnMut(usize, usize)) -> bool {
        let mut all_queues = self.queues.borrow_mut();
        let mut is_closed = true;
        let queues = all_queues.get_mut(&timestamp).into_iter().flatten();
        for (sender, queue) in queues.enumerate() {
            if let Some((records, byte_count)) = queue.batches.pop_front() {
                self.output.send_all(records);
                visit(sender, byte_count);
            }
            is_closed &= queue.has_last && queue.batches.is_empty();
        }
        if is_closed {
            all_queues.remove(&timestamp);
        }
        is_closed
    }
}
