//! Merges the workers' lists into each community's top topics, at the worker that owns its name.

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::{
    Context, DecodeError, Epoch, History, Input, Iteration, Operator, Output, Partitioner,
    StateMap, StateWriter, Stream, codec,
};
use gyre_model::AccountId;
use serde::{Deserialize, Serialize};

use super::topic::{RankedTopic, TopicInterner, keep_first};
use crate::communities::CommunitySummary;
use crate::state::KeyIndex;

const CURRENT_TABLE: u8 = 0;
const HISTORY_TABLE: u8 = 1;
const TOP_NAMES_TABLE: u8 = 2;
const SURPLUS_TABLE: u8 = 3;

/// Some of the topics of `community`, in trending order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct TopicList {
    pub community: AccountId,
    pub topics: Vec<RankedTopic>,
}

/// The top topics of `community` among those that some workers count.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct PartialList {
    pub community: AccountId,
    /// For a small community, the worker whose earlier list this one replaces. All workers list a
    /// large community in the same epoch, so its lists can be merged on the way.
    pub sender: Option<usize>,
    pub topics: Vec<RankedTopic>,
}

/// The top topics of the communities that this worker owns. A community without any is absent.
#[derive(Default)]
pub(super) struct ListStore {
    pub current: StateMap<AccountId, Vec<RankedTopic>>,
    pub history: History<AccountId, Vec<RankedTopic>>,
    pub names: KeyIndex<AccountId>,
}

/// Sorts `lists` by name and sender, and leaves one per large community.
fn merge_lists(lists: &mut Vec<PartialList>, top_k: usize) {
    lists.sort_by_key(|list| (list.community, list.sender));
    lists.dedup_by(|next, first| {
        let is_same = (next.community, next.sender) == (first.community, first.sender);
        if is_same {
            first.topics.append(&mut next.topics);
        }
        is_same
    });
    lists
        .iter_mut()
        .for_each(|list| keep_first(&mut list.topics, top_k));
}

/// Returns the lists of the largest communities that changed or became largest, and the store.
pub(super) fn build(
    partial_lists: &Stream<PartialList>,
    summaries: &Stream<CommunitySummary>,
    top_k: usize,
) -> (Stream<TopicList>, Rc<RefCell<ListStore>>) {
    let partial_lists = partial_lists.exchange_combined(
        |list| list.community,
        move |lists| merge_lists(lists, top_k),
    );
    let store = Rc::<RefCell<ListStore>>::default();
    let mut builder = partial_lists.scope().new_operator("trending.lists");
    let (top_lists, top_list_stream) = builder.new_output();
    let operator = Lists {
        partial_lists: builder.new_input(&partial_lists),
        summaries: builder.new_input(summaries),
        top_lists,
        top_k,
        partitioner: partial_lists.scope().partitioner(),
        store: store.clone(),
        surplus_topics: StateMap::default(),
        top_names: Vec::new(),
        restored_topics: TopicInterner::default(),
    };
    builder.run_periodically();
    builder.build(operator);
    (top_list_stream, store)
}

struct Lists {
    partial_lists: Input<PartialList>,
    summaries: Input<CommunitySummary>,
    top_lists: Output<TopicList>,
    top_k: usize,
    partitioner: Partitioner,
    store: Rc<RefCell<ListStore>>,
    /// The entries of the workers' latest lists of a small community that follow its top topics.
    surplus_topics: StateMap<AccountId, Vec<RankedTopic>>,
    /// The largest communities, whose lists worker 0 holds.
    top_names: Vec<AccountId>,
    /// A checkpoint repeats the bytes of a topic that many lists share.
    restored_topics: TopicInterner,
}

impl Lists {
    /// Returns the top topics of a community after its new `lists`, which are sorted by sender.
    fn replace_lists(&mut self, lists: &mut [PartialList], store: &ListStore) -> Vec<RankedTopic> {
        let community = lists[0].community;
        let mut topics = self.surplus_topics.remove(&community).unwrap_or_default();
        if lists[0].sender.is_none() {
            return std::mem::take(&mut lists[0].topics);
        }
        topics.extend(store.current.get(&community).into_iter().flatten().cloned());
        topics.retain(|entry| {
            let key = entry.topic.compute_exchange_key(&self.partitioner);
            let sender = Some(self.partitioner.worker_for(key));
            lists
                .binary_search_by_key(&sender, |list| list.sender)
                .is_err()
        });
        topics.extend(
            lists
                .iter_mut()
                .flat_map(|list| std::mem::take(&mut list.topics)),
        );
        topics.sort();
        if topics.len() > self.top_k {
            self.surplus_topics
                .insert(community, topics.split_off(self.top_k));
        }
        topics.shrink_to_fit();
        topics
    }
}

impl Operator for Lists {
    fn run(&mut self, context: &mut Context) {
        let store = Rc::clone(&self.store);
        let store = &mut *store.borrow_mut();
        let mut lists = self.partial_lists.take(context);
        merge_lists(&mut lists, self.top_k);
        let mut previous_lists = Vec::new();
        for lists in lists.chunk_by_mut(|left, right| left.community == right.community) {
            let (community, topics) = (lists[0].community, self.replace_lists(lists, store));
            if store.current.get(&community).map_or(&[][..], Vec::as_slice) != topics {
                let previous = if topics.is_empty() {
                    store.names.remove(community, context.epoch());
                    store.current.remove(&community)
                } else {
                    store.current.insert(community, topics)
                };
                if previous.is_none() {
                    store.names.insert(community);
                }
                previous_lists.push((community, previous.unwrap_or_default()));
            }
        }

        let previous_names = self.top_names.clone();
        if let Some(summary) = self.summaries.take(context).pop() {
            self.top_names = summary
                .top_communities
                .iter()
                .map(|row| row.community)
                .collect();
        }
        for &community in &self.top_names {
            let is_changed = previous_lists
                .binary_search_by_key(&community, |list| list.0)
                .is_ok();
            let topics = store.current.get(&community);
            if is_changed || (topics.is_some() && !previous_names.contains(&community)) {
                self.top_lists.send(TopicList {
                    community,
                    topics: topics.cloned().unwrap_or_default(),
                });
            }
        }
        store.history.record(context.epoch(), previous_lists);
        store.names.expire_keys(context.epoch());
    }

    fn finish_restore(&mut self, epoch: Epoch) {
        self.restored_topics = TopicInterner::default();
        let store = &mut *self.store.borrow_mut();
        let current_names = store.current.iter().map(|(&name, _)| name);
        let earlier_names = store.history.iterate_after(0).flatten().map(|it| it.0);
        store.names = KeyIndex::from_keys(epoch, current_names, earlier_names);
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        let mut store = self.store.borrow_mut();
        store.current.checkpoint(writer.table(CURRENT_TABLE));
        self.surplus_topics.checkpoint(writer.table(SURPLUS_TABLE));
        store.history.checkpoint(writer.table(HISTORY_TABLE));
        writer
            .table(TOP_NAMES_TABLE)
            .set_sole_record(&self.top_names);
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        self.restored_topics.share_topics(|| match table {
            CURRENT_TABLE => self.store.borrow_mut().current.restore(key, value),
            SURPLUS_TABLE => self.surplus_topics.restore(key, value),
            HISTORY_TABLE => self.store.borrow_mut().history.restore(key, value),
            _ => codec::decode(value).map(|top_names| self.top_names = top_names),
        })
    }
}
