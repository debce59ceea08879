//! The results as streams of updates, for the operators that a user's job adds.
//!
//! These operators have no state: they read two consecutive epochs from the stores and their undo logs.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use gyre_dataflow::{Context, Epoch, Stream};
use gyre_model::text_format::AccountId;

use crate::accounts::Chunk;
use crate::communities::{
    CommunityIndex, CommunitySummary, MAX_SEARCHED_TRANSITION_COUNT, Transition,
};
use crate::graph::{Direction, Graph, GraphChanges, SharedGraph};
use crate::rank::{RankResults, RankSummary};

const PREFETCH_DISTANCE: usize = 16;

/// The degrees and the rank of an account at the end of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Account {
    /// The account's id.
    pub id: AccountId,
    /// The number of its followers.
    pub in_degree: u32,
    /// The number of accounts that it follows.
    pub out_degree: u32,
    /// Its exact integer rank.
    pub rank_units: u64,
}

/// One worker's handles to the results. An operator is built only when a stream is requested.
pub struct ResultStreams {
    pub(crate) graph: SharedGraph,
    pub(crate) graph_changes: Stream<Rc<GraphChanges>>,
    pub(crate) ranks: Rc<RefCell<RankResults>>,
    pub(crate) rank_summaries: Stream<RankSummary>,
    pub(crate) communities: CommunityIndex,
    pub(crate) community_summaries: Stream<CommunitySummary>,
}

impl ResultStreams {
    /// Returns the updates of the `(id, value)` pairs for which `select` returns a value, among the
    /// accounts with an edge or a rank.
    pub fn select_accounts<V: Clone + PartialEq + 'static>(
        &self,
        select: impl Fn(Account) -> Option<V> + 'static,
    ) -> Stream<((AccountId, V), i64)> {
        let (graph, ranks) = (self.graph.clone(), self.ranks.clone());
        let triggers = (self.graph_changes.map(drop)).concat(&self.rank_summaries.map(drop));
        build_reader(&triggers, "social.accounts", move |epoch, updates| {
            let (graph, ranks) = (graph.borrow(), ranks.borrow());
            let evaluate = |index, epoch: Option<Epoch>, rank_units| {
                let account = Account {
                    id: AccountId(graph.account_id(index)),
                    in_degree: graph.degree(Direction::In, index, epoch?),
                    out_degree: graph.degree(Direction::Out, index, epoch?),
                    rank_units,
                };
                let is_present = account.in_degree > 0 || account.out_degree > 0 || rank_units > 0;
                Some((account.id, is_present.then(|| select(account))??))
            };
            let mut compare_epochs = |index, previous_units, units| {
                let previous = evaluate(index, epoch.checked_sub(1), previous_units);
                push_replacement(updates, previous, evaluate(index, Some(epoch), units));
            };
            let mut edited_indexes = list_edited_indexes(&graph, epoch).into_iter().peekable();
            let mut unranked_indexes = Vec::new();
            for page in iterate_pages(|start| ranks.list_differences(epoch, 1, start)) {
                for (position, it) in page.iter().enumerate() {
                    if let Some(later) = page.get(position + PREFETCH_DISTANCE) {
                        graph.prefetch_degree(Direction::In, later.index);
                        graph.prefetch_degree(Direction::Out, later.index);
                    }
                    while let Some(index) = edited_indexes.next_if(|&index| index <= it.index) {
                        unranked_indexes.extend((index != it.index).then_some(index));
                    }
                    compare_epochs(it.index, it.previous_units, it.units);
                }
            }
            for index in unranked_indexes.into_iter().chain(edited_indexes) {
                let mut units = 0;
                ranks.read_ranks(epoch, index, std::slice::from_mut(&mut units));
                compare_epochs(index, units, units);
            }
        })
    }

    /// Returns each edge with +1 when it appears and -1 when it disappears.
    pub fn list_edge_changes(&self) -> Stream<((AccountId, AccountId), i64)> {
        let (graph, space) = (self.graph.clone(), self.graph.borrow().space());
        let edges = self.graph_changes.flat_map(move |changes| {
            let (graph, mut edges, mut buffer) = (graph.borrow(), Vec::new(), Vec::new());
            for change in changes.edges(Direction::Out).iter() {
                let source = graph.account_id(change.index);
                let added = change.get_added(&graph, &mut buffer);
                for (targets, count) in [(added, 1), (change.removed, -1)] {
                    edges.extend(targets.iter().map(|&target| (source, target, count)));
                }
            }
            edges
        });
        let graph = self.graph.clone();
        let edges = edges.send_to(move |&(_, target, _)| space.worker(target));
        edges.map(move |(source, target, count)| {
            let target = graph.borrow().account_id(space.index(target));
            ((AccountId(source), AccountId(target)), count)
        })
    }

    /// Returns each account with +1 when it becomes a seed and -1 when it ceases to be one.
    pub fn list_seed_changes(&self) -> Stream<(AccountId, i64)> {
        let graph = self.graph.clone();
        self.graph_changes.flat_map(move |changes| {
            let (graph, mut seeds) = (graph.borrow(), Vec::new());
            for (indexes, count) in [(&changes.added_seeds, 1), (&changes.removed_seeds, -1)] {
                let ids = indexes.iter().map(|&index| graph.account_id(index));
                seeds.extend(ids.map(|id| (AccountId(id), count)));
            }
            seeds
        })
    }

    /// Returns the accounts that gain their first edge, in each epoch after epoch 0.
    pub fn list_new_accounts(&self) -> Stream<AccountId> {
        let graph = self.graph.clone();
        let list_accounts = move |epoch: Epoch, accounts: &mut Vec<_>| {
            let (graph, Some(previous_epoch)) = (graph.borrow(), epoch.checked_sub(1)) else {
                return;
            };
            let mut indexes = list_edited_indexes(&graph, epoch);
            indexes.retain(|&index| !graph.has_edges(index, previous_epoch));
            accounts.extend(
                indexes
                    .into_iter()
                    .map(|index| AccountId(graph.account_id(index))),
            );
        };
        build_reader(&self.graph_changes, "social.new_accounts", list_accounts)
    }

    /// Returns the updates of the `(account, community)` pairs of the accounts with edges.
    pub fn list_memberships(&self) -> Stream<((AccountId, AccountId), i64)> {
        let (graph, communities) = (self.graph.clone(), self.communities.clone());
        let list_updates = move |epoch, updates: &mut Vec<_>| {
            let graph = graph.borrow();
            let create_pair = |account, community| (AccountId(account), AccountId(community));
            if epoch == 0 {
                for index in list_edited_indexes(&graph, 0) {
                    let account = graph.account_id(index);
                    updates.push((
                        create_pair(account, communities.get_community(account, 0)),
                        1,
                    ));
                }
                return;
            }
            let mut push = |account, names: Transition, had_edges: bool, has_edges: bool| {
                let previous = had_edges.then_some(create_pair(account, names.previous));
                push_replacement(
                    updates,
                    previous,
                    has_edges.then_some(create_pair(account, names.current)),
                );
            };
            for it in iterate_pages(|start| communities.list_moves(epoch, start)).flatten() {
                push(it.account, it.transition, it.had_edges, it.has_edges);
            }
            let clusters = communities.list_renamed_clusters(epoch);
            let renames: BTreeSet<_> = clusters.into_iter().map(|(names, _)| names).collect();
            for renames in Vec::from_iter(renames).chunks(MAX_SEARCHED_TRANSITION_COUNT) {
                let search = |start| communities.search_accounts(epoch, renames, start);
                for (account, names) in iterate_pages(search).flatten() {
                    push(account, names, true, true);
                }
            }
            // The search returns accounts in the order of a hash table, and can repeat a move.
            updates.sort_unstable();
            updates.dedup();
        };
        build_reader(
            &self.community_summaries,
            "social.communities",
            list_updates,
        )
    }
}

/// Builds an operator that calls `read` once in each epoch in which `triggers` has a local record.
fn build_reader<T: Clone + 'static, U: Clone + 'static>(
    triggers: &Stream<T>,
    name: &str,
    read: impl Fn(Epoch, &mut Vec<U>) + 'static,
) -> Stream<U> {
    let mut builder = triggers.scope().new_operator(name);
    let input = builder.new_input(triggers);
    let (output, stream) = builder.new_output();
    builder.build(move |context: &mut Context| {
        let mut records = Vec::new();
        input.take(context);
        read(context.epoch(), &mut records);
        output.send_all(records);
    });
    stream
}

/// Returns the local indexes of the accounts whose edges `epoch` changed, in ascending order.
fn list_edited_indexes(graph: &Graph, epoch: Epoch) -> Vec<u32> {
    let mut indexes = Vec::new();
    if let Some(changes) = graph.changes(epoch) {
        indexes.extend(
            Direction::BOTH
                .into_iter()
                .flat_map(|it| changes.edges(it).indexes()),
        );
    }
    indexes.sort();
    indexes.dedup();
    indexes
}

fn iterate_pages<T, Cursor: Default>(
    read_page: impl Fn(Cursor) -> Chunk<T, Cursor>,
) -> impl Iterator<Item = Vec<T>> {
    let mut cursor = Some(Cursor::default());
    std::iter::from_fn(move || {
        let items;
        (items, cursor) = read_page(cursor.take()?);
        Some(items)
    })
}

fn push_replacement<T: PartialEq>(updates: &mut Vec<(T, i64)>, old: Option<T>, new: Option<T>) {
    if old != new {
        updates.extend(old.map(|record| (record, -1)));
        updates.extend(new.map(|record| (record, 1)));
    }
}
