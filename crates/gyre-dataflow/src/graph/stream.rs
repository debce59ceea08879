//! Streams and their local, stateless transformations.

use std::rc::Rc;

use super::Scope;
use super::port::{Output, Producer};
use crate::Context;
use crate::progress::PathSummary;

/// A sequence of timestamped records on each worker.
///
/// A stream can have many consumers; all but one receive clones of the records.
#[derive(Clone)]
pub struct Stream<T> {
    pub(super) scope: Scope,
    /// Each producer, with the change of timestamp from it to this stream.
    pub(super) sources: Vec<(Rc<Producer<T>>, PathSummary)>,
}

impl<T: Clone + 'static> Stream<T> {
    pub(super) fn new(scope: Scope, producer: Rc<Producer<T>>) -> Self {
        let identity = PathSummary::between(scope.path.depth, scope.path.depth);
        Self {
            scope,
            sources: vec![(producer, identity)],
        }
    }

    /// Returns the scope that the stream belongs to.
    pub fn scope(&self) -> Scope {
        self.scope.clone()
    }

    /// Brings the records into `inner`, at its iteration 0 (ingress).
    ///
    /// # Panics
    ///
    /// Panics unless `inner` is a loop directly inside this stream's scope.
    pub fn enter(&self, inner: &Scope) -> Self {
        inner
            .parent()
            .expect("enter requires a loop, not the root scope")
            .assert_same(&self.scope);
        self.summarize(
            inner.clone(),
            PathSummary::between(self.scope.path.depth, inner.path.depth),
        )
    }

    /// Brings the records of all iterations out of the innermost loop (egress).
    ///
    /// # Panics
    ///
    /// Panics in the root scope.
    pub fn leave(&self) -> Self {
        let outer = self
            .scope
            .parent()
            .expect("leave requires a stream inside a loop");
        let summary = PathSummary::between(self.scope.path.depth, outer.path.depth);
        self.summarize(outer, summary)
    }

    /// Merges this stream with `other`, which must belong to the same scope.
    pub fn concat(&self, other: &Self) -> Self {
        self.scope.assert_same(&other.scope);
        Self {
            scope: self.scope(),
            sources: [&self.sources[..], &other.sources[..]].concat(),
        }
    }

    /// Returns an empty stream whose consumers get the same edges in the graph as those of this one.
    #[doc(hidden)]
    pub fn without_records(&self) -> Self {
        let create_empty_source = |(producer, path): &(Rc<Producer<T>>, PathSummary)| {
            (Output::new(producer.location).0, *path)
        };
        Self {
            scope: self.scope(),
            sources: self.sources.iter().map(create_empty_source).collect(),
        }
    }

    /// Replaces each record by `function` of it.
    pub fn map<U: Clone + 'static>(&self, function: impl Fn(T) -> U + 'static) -> Stream<U> {
        self.map_batch(move |records| records.into_iter().map(&function).collect())
    }

    /// Replaces each record by the items of `function` of it.
    pub fn flat_map<I>(&self, function: impl Fn(T) -> I + 'static) -> Stream<I::Item>
    where
        I: IntoIterator<Item: Clone + 'static>,
    {
        self.map_batch(move |records| records.into_iter().flat_map(&function).collect())
    }

    /// Keeps the records that satisfy `predicate`.
    pub fn filter(&self, predicate: impl Fn(&T) -> bool + 'static) -> Self {
        self.map_batch(move |mut records| {
            records.retain(&predicate);
            records
        })
    }

    /// Replaces each group of records that arrive together by `function` of it.
    ///
    /// A timestamp's records may arrive in several groups.
    pub fn map_batch<U: Clone + 'static>(
        &self,
        function: impl Fn(Vec<T>) -> Vec<U> + 'static,
    ) -> Stream<U> {
        let mut builder = self.scope.new_operator("map");
        let input = builder.new_input(self);
        let (output, stream) = builder.new_output();
        builder.build_stateless(move |context: &mut Context| {
            output.send_all(function(input.take(context)));
        });
        stream
    }

    /// Returns this stream as seen in `scope`, at the end of a path with `summary`.
    pub(super) fn summarize(&self, scope: Scope, summary: PathSummary) -> Self {
        let extend = |(producer, path): &(Rc<Producer<T>>, PathSummary)| {
            (producer.clone(), path.followed_by(&summary))
        };
        Self {
            scope,
            sources: self.sources.iter().map(extend).collect(),
        }
    }
}
