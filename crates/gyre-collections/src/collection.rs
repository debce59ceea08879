//! Collections and their stateless operators.

use std::hash::Hash;
use std::marker::PhantomData;

use gyre_dataflow::{Context, Stream};

use crate::{Data, Diff, Root, Time, consolidate, exchange_by_key};

/// What is known about the worker that holds each update. It saves exchanges.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Partitioning {
    Unknown,
    /// The owner of the whole record holds it.
    ByRecord,
    /// The record is a pair, and the owner of its first field holds it.
    ByKey,
}

/// A multiset of `T` that changes over epochs, and over the iterations of the scope `L`.
///
/// It is a handle to a stream of updates: cloning it copies no data. Operators on pairs are in
/// [`Keyed`](crate::Keyed).
///
/// ```
/// # use gyre_collections::{Collection, testing::evaluate_program};
/// let program = |numbers: Collection<u32>| {
///     let even = numbers.filter(|number| number % 2 == 0);
///     let odd = numbers.concat(&even.negate());
///     odd.map(|number| number * 10)
/// };
/// let results = evaluate_program(program, [vec![(1, 1), (2, 1), (3, 1)], vec![(1, -1)]]);
/// assert_eq!(results, [vec![10, 30], vec![30]]);
/// ```
#[derive(Clone)]
pub struct Collection<T, L = Root> {
    pub(crate) updates: Stream<(T, Diff)>,
    pub(crate) partitioning: Partitioning,
    /// Bit d is set if a variable of the loop at depth d reaches this collection along a path that
    /// never consolidates. Updates that cancel would circulate on such a path without end.
    pub(crate) unconsolidated_loops: u8,
    time: PhantomData<L>,
}

impl<T: Data> Collection<T> {
    /// Creates the collection that is the sum of all `updates` so far, on any workers.
    ///
    /// # Panics
    ///
    /// Panics if `updates` is inside a loop.
    pub fn new(updates: &Stream<(T, Diff)>) -> Self {
        assert!(
            updates.scope().parent().is_none(),
            "updates must be outside all loops; create the collection there and call enter",
        );
        Self::from_parts(updates.clone(), Partitioning::Unknown, 0)
    }
}

impl<T: Data, L: Time> Collection<T, L> {
    /// Returns the updates, for a hand-written operator. They may cancel each other.
    pub fn updates(&self) -> Stream<(T, Diff)> {
        self.updates.clone()
    }

    /// Replaces each record by `function` of it.
    pub fn map<U: Data>(&self, function: impl Fn(T) -> U + 'static) -> Collection<U, L> {
        self.map_into(Partitioning::Unknown, function)
    }

    /// Replaces each record by the items of `function` of it.
    pub fn flat_map<I>(&self, function: impl Fn(T) -> I + 'static) -> Collection<I::Item, L>
    where
        I: IntoIterator<Item: Data>,
    {
        let updates = (self.updates).flat_map(move |(record, diff)| {
            function(record).into_iter().map(move |item| (item, diff))
        });
        self.with_updates(updates, Partitioning::Unknown)
    }

    /// Keeps the records that satisfy `predicate`.
    pub fn filter(&self, predicate: impl Fn(&T) -> bool + 'static) -> Self {
        let updates = self.updates.filter(move |(record, _)| predicate(record));
        self.with_updates(updates, self.partitioning)
    }

    /// Returns the records of both collections; multiplicities add.
    pub fn concat(&self, other: &Self) -> Self {
        let partitioning = if self.partitioning == other.partitioning {
            self.partitioning
        } else {
            Partitioning::Unknown
        };
        let loops = self.unconsolidated_loops | other.unconsolidated_loops;
        Self::from_parts(self.updates.concat(&other.updates), partitioning, loops)
    }

    /// Negates each multiplicity, so that [`Self::concat`] subtracts.
    pub fn negate(&self) -> Self {
        let updates = (self.updates).map(|(record, diff)| (record, diff.wrapping_neg()));
        self.with_updates(updates, self.partitioning)
    }

    /// Returns the same collection with at most one update per record and timestamp.
    ///
    /// Keyed operators do this themselves. Call it before a costly stateless step.
    pub fn consolidate(&self) -> Self {
        let exchanged = match self.partitioning {
            Partitioning::Unknown => self.exchange(Partitioning::ByRecord, |record| record),
            _ => self.clone(),
        };
        let mut builder = self.updates.scope().new_operator("consolidate");
        let input = builder.new_input(&exchanged.updates);
        let (output, updates) = builder.new_output();
        builder.build(move |context: &mut Context| {
            let mut updates = input.take(context);
            consolidate(&mut updates);
            output.send_all(updates);
        });
        Self::from_parts(updates, exchanged.partitioning, 0)
    }

    pub(crate) fn from_parts(
        updates: Stream<(T, Diff)>,
        partitioning: Partitioning,
        unconsolidated_loops: u8,
    ) -> Self {
        Self {
            updates,
            partitioning,
            unconsolidated_loops,
            time: PhantomData,
        }
    }

    /// Wraps `updates` that were computed from this collection's without consolidation.
    pub(crate) fn with_updates<U: Data, M: Time>(
        &self,
        updates: Stream<(U, Diff)>,
        partitioning: Partitioning,
    ) -> Collection<U, M> {
        Collection::from_parts(updates, partitioning, self.unconsolidated_loops)
    }

    /// Gives the collection the `partitioning` in which the owner of `select_key` holds a record.
    pub(crate) fn exchange<K: Hash>(
        &self,
        partitioning: Partitioning,
        select_key: impl Fn(&T) -> &K + 'static,
    ) -> Self {
        if self.partitioning == partitioning {
            return self.clone();
        }
        let updates = exchange_by_key(&self.updates, move |(record, _)| select_key(record));
        self.with_updates(updates, partitioning)
    }

    /// Turns each record into a key without a value.
    pub(crate) fn map_to_keys(&self) -> Collection<(T, ()), L> {
        let partitioning = self.convert_partitioning(Partitioning::ByRecord, Partitioning::ByKey);
        self.map_into(partitioning, |record| (record, ()))
    }

    /// Returns `converted` if this collection has the `required` partitioning.
    pub(crate) fn convert_partitioning(
        &self,
        required: Partitioning,
        converted: Partitioning,
    ) -> Partitioning {
        if self.partitioning == required {
            converted
        } else {
            Partitioning::Unknown
        }
    }

    fn map_into<U: Data>(
        &self,
        partitioning: Partitioning,
        function: impl Fn(T) -> U + 'static,
    ) -> Collection<U, L> {
        let updates = (self.updates).map(move |(record, diff)| (function(record), diff));
        self.with_updates(updates, partitioning)
    }
}

impl<K: Data, V: Data, L: Time> Collection<(K, V), L> {
    /// Replaces each value by `function` of it. Unlike [`Self::map`], it lets the next keyed
    /// operator skip its exchange if the pairs are already partitioned by key.
    pub fn map_values<W: Data>(
        &self,
        function: impl Fn(V) -> W + 'static,
    ) -> Collection<(K, W), L> {
        let partitioning = self.convert_partitioning(Partitioning::ByKey, Partitioning::ByKey);
        self.map_into(partitioning, move |(key, value)| (key, function(value)))
    }

    /// Returns the key of each pair, as often as it occurs.
    pub fn keys(&self) -> Collection<K, L> {
        let partitioning = self.convert_partitioning(Partitioning::ByKey, Partitioning::ByRecord);
        self.map_into(partitioning, |(key, _)| key)
    }
}

impl<T: Data> From<Stream<(T, Diff)>> for Collection<T> {
    fn from(updates: Stream<(T, Diff)>) -> Self {
        Self::new(&updates)
    }
}

impl<T: Data> From<&Collection<T>> for Stream<(T, Diff)> {
    fn from(collection: &Collection<T>) -> Self {
        collection.updates()
    }
}
