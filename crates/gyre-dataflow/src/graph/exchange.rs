//! The operators that move records between workers. Each takes one round.
//!
//! The records of one round arrive ordered by sending worker, then by the order they were sent.

use std::rc::Rc;

use super::channel::{Combiner, Destination, MessageRouter, TypedChannel};

use super::{Message, RecordSource, Schedule, Stream};
use crate::Context;
use crate::progress::{Edge, PathSummary};

impl<T: Message> Stream<T> {
    /// Sends each record to the worker that [owns](crate::Partitioner::worker_for) its `key`.
    pub fn exchange(&self, key: impl Fn(&T) -> u64 + 'static) -> Self {
        let partitioner = self.scope.partitioner();
        self.send_to(move |record| partitioner.worker_for(key(record)))
    }

    /// Like [`Self::exchange`], but the sender and every relay first apply `combine` to their
    /// records. The receiver can still get several records for one key.
    pub fn exchange_combined(
        &self,
        key: impl Fn(&T) -> u64 + 'static,
        combine: impl Fn(&mut Vec<T>) + 'static,
    ) -> Self {
        let partitioner = self.scope.partitioner();
        self.send_to_combined(move |record| partitioner.worker_for(key(record)), combine)
    }

    /// Sends each record to the worker whose index is `worker` of it.
    pub fn send_to(&self, worker: impl Fn(&T) -> usize + 'static) -> Self {
        self.add_channel(Destination::To(worker), None)
    }

    /// Like [`Self::send_to`], with `combine` as in [`Self::exchange_combined`].
    pub fn send_to_combined(
        &self,
        worker: impl Fn(&T) -> usize + 'static,
        combine: impl Fn(&mut Vec<T>) + 'static,
    ) -> Self {
        self.add_channel(Destination::To(worker), Some(Box::new(combine)))
    }

    /// Sends each record to every worker.
    pub fn broadcast(&self) -> Self {
        self.add_channel(Destination::<fn(&T) -> usize>::All, None)
    }

    /// Gives every worker one record per timestamp that has any: the `merge` of all workers'
    /// records. `merge` must be associative.
    pub fn all_reduce(&self, merge: impl Fn(&mut T, T) + 'static) -> Self {
        self.reduce_along(Destination::<fn(&T) -> usize>::All, merge)
    }

    /// Like [`Self::all_reduce`], but only worker 0 gets the result.
    pub fn gather(&self, merge: impl Fn(&mut T, T) + 'static) -> Self {
        self.reduce_along(Destination::To(|_: &T| 0), merge)
    }

    fn reduce_along(
        &self,
        route: Destination<impl Fn(&T) -> usize + 'static>,
        merge: impl Fn(&mut T, T) + 'static,
    ) -> Self {
        let merge_all = Rc::new(move |records: &mut Vec<T>| {
            let merged = records.drain(..).reduce(|mut merged, record| {
                merge(&mut merged, record);
                merged
            });
            records.extend(merged);
        });
        let merge_at_relay = merge_all.clone();
        let partials = self.add_channel(
            route,
            Some(Box::new(move |records| merge_at_relay(records))),
        );
        let mut builder = self.scope.new_operator("merge");
        let input = builder.new_input(&partials);
        let (output, stream) = builder.new_output();
        builder.build_built_in(Schedule::Complete, move |context: &mut Context| {
            let mut records = input.take(context);
            merge_all(&mut records);
            output.send_all(records);
        });
        stream
    }

    /// Adds a sending vertex, a receiving vertex and the remote edge between them.
    pub(super) fn add_channel(
        &self,
        route: Destination<impl Fn(&T) -> usize + 'static>,
        combine: Option<Combiner<T>>,
    ) -> Self {
        let router = MessageRouter::new(&self.scope, route, combine);
        let mut sender = self.scope.new_operator("send");
        let input = sender.new_input(self);
        let mut receiver = self.scope.new_operator("receive");
        let (output, stream) = receiver.new_output();
        let depth = self.scope.path.depth;
        let edge = Edge {
            source: sender.location(),
            target: receiver.location(),
            summary: PathSummary::between(depth, depth),
            is_remote: true,
        };
        let channel = {
            let mut graph = self.scope.graph();
            let (index, unsent_index) = (graph.channels.len(), graph.unsent_index.clone());
            let channel = Rc::new(TypedChannel::new(index, router, unsent_index, output));
            graph.edges.push(edge);
            graph.channels.push(channel.clone());
            channel
        };
        sender.build_stateless(move |context: &mut Context| {
            channel.push(context.timestamp(), input.take(context));
        });
        receiver.build_stateless(RecordSource);
        stream
    }
}
