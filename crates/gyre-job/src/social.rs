//! The social job's input, as streams for additional results.

use std::cell::OnceCell;

use gyre_collections::Data;
use gyre_dataflow::{InputBatch, Stream};
use gyre_model::{AccountId, Batch, GraphEvent};

use crate::upsert;

/// The input of the social job on one worker. A stream costs nothing unless it is requested.
pub struct Social {
    input: Stream<InputBatch>,
    follows: OnceCell<Stream<((AccountId, AccountId), i64)>>,
    seeds: OnceCell<Stream<(AccountId, i64)>>,
}

impl Social {
    pub(crate) fn new(input: Stream<InputBatch>) -> Self {
        Self {
            input,
            follows: OnceCell::new(),
            seeds: OnceCell::new(),
        }
    }

    /// Returns each `(source, target)` edge with +1 when it appears and -1 when it disappears.
    ///
    /// It is the set that the built-in results use: the last event of an edge decides, and a
    /// repeated follow or a self-follow changes nothing.
    pub fn follows(&self) -> Stream<((AccountId, AccountId), i64)> {
        let select_edge = |event| match event {
            GraphEvent::Follow { source, target } => Some(((source, target), true)),
            GraphEvent::Unfollow { source, target } => Some(((source, target), false)),
            _ => None,
        };
        let is_not_self_follow = |((source, target), _): &(_, bool)| source != target;
        let build = || self.build_set(move |event| select_edge(event).filter(is_not_self_follow));
        self.follows.get_or_init(build).clone()
    }

    /// Returns each account with +1 when it becomes a seed and -1 when it ceases to be one.
    pub fn seeds(&self) -> Stream<(AccountId, i64)> {
        let select_seed = |event| match event {
            GraphEvent::AddSeed { source } => Some((source, true)),
            GraphEvent::RemoveSeed { source } => Some((source, false)),
            _ => None,
        };
        (self.seeds.get_or_init(|| self.build_set(select_seed))).clone()
    }

    /// Returns the author and the topics of each message.
    pub fn messages(&self) -> Stream<(AccountId, Vec<String>)> {
        self.input.flat_map(|input| {
            let messages = open_batch(&input).messages();
            let copy_topic = |topic| String::from_utf8_lossy(topic).into_owned();
            Vec::from_iter(
                messages.map(|message| (message.source, message.topics.map(copy_topic).collect())),
            )
        })
    }

    /// Returns the changes of a set. `select` gives an event's member and whether it is present.
    fn build_set<T: Data>(
        &self,
        select: impl Fn(GraphEvent) -> Option<(T, bool)> + 'static,
    ) -> Stream<(T, i64)> {
        let assignments = self.input.flat_map(move |input| {
            let selected = open_batch(&input).graph_events().filter_map(&select);
            Vec::from_iter(selected.map(|(member, is_present)| (member, is_present.then_some(()))))
        });
        upsert(&assignments).map(|((member, ()), count)| (member, count))
    }
}

fn open_batch(input: &InputBatch) -> Batch<'_> {
    Batch::new(&input.payload)
        .unwrap_or_else(|error| panic!("the batch at offset {} is invalid: {error}", input.offset))
}
