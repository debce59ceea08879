//! One worker's answers.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use gyre_dataflow::codec::{decode, encode};
use gyre_dataflow::{Epoch, QueryClass, QueryError, QueryHandler};
use gyre_model::AccountId;

use super::{AccountValues, Chunk, EdgeCursor, ExportedAccount, Request};
use crate::communities::CommunityIndex;
use crate::graph::{Direction, Graph, SharedGraph, Vertex};
use crate::rank::RankResults;
use crate::remote::{MAX_LOOKUP_COUNT, classify_lookups};

/// The number of local indexes that one export request visits at most.
const EXPORT_INDEX_COUNT: usize = 4096;
/// The number of edges in one export reply at most.
const EXPORT_EDGE_COUNT: usize = 1 << 16;

/// Answers queries from one worker's graph store, ranks and communities.
#[derive(Clone)]
pub struct AccountHandler {
    pub graph: SharedGraph,
    pub ranks: Rc<RefCell<RankResults>>,
    pub communities: CommunityIndex,
}

/// Returns the number of lookups that the values of one account at `epoch` take.
fn count_value_lookups(ranks: &RankResults, epoch: Epoch) -> usize {
    2 * (1 + ranks.count_epochs_after(epoch))
}

impl QueryHandler for AccountHandler {
    fn classify_request(&self, epoch: Epoch, request: &[u8]) -> QueryClass {
        match decode(request) {
            Ok(Request::GetValues(accounts)) => {
                classify_lookups(accounts.len() * count_value_lookups(&self.ranks.borrow(), epoch))
            }
            Ok(Request::GetIds(vertices)) => classify_lookups(vertices.len()),
            Ok(Request::ListNeighbors {
                account, direction, ..
            }) => {
                let graph = self.graph.borrow();
                let get_degree = |index| graph.degree(direction, index, epoch) as usize;
                classify_lookups(graph.find_index(account).map_or(0, get_degree))
            }
            Ok(
                Request::ExportAccounts { .. } | Request::ExportEdges(_) | Request::ExportIds(_),
            ) => QueryClass::Export,
            _ => QueryClass::Page,
        }
    }

    fn answer(&mut self, epoch: Option<Epoch>, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        let (graph, ranks) = (&*self.graph.borrow(), &mut *self.ranks.borrow_mut());
        let get_epoch = || epoch.ok_or(QueryError::Invalid("the query needs an epoch".to_owned()));
        Ok(match decode(request)? {
            Request::GetValues(accounts) => {
                let epoch = get_epoch()?;
                let mut indexes =
                    graph.find_indexes(&accounts[..accounts.len().min(MAX_LOOKUP_COUNT / 2)]);
                indexes.truncate(ranks.limit_lookups(epoch, &indexes, |&index| index));
                encode(&get_values(
                    graph,
                    ranks,
                    &self.communities,
                    &accounts,
                    indexes,
                    epoch,
                ))
            }
            Request::FindIndexes(accounts) => encode(&graph.find_indexes(&accounts)),
            Request::GetIds(vertices) | Request::ExportIds(vertices) => {
                let get = |vertex| graph.account_id(graph.space().index(vertex));
                encode(&vertices.into_iter().map(get).collect::<Vec<_>>())
            }
            Request::ListNeighbors {
                account,
                direction,
                start,
                limit,
            } => {
                let epoch = get_epoch()?;
                let list = |index| list_neighbors(graph, direction, index, epoch, start, limit);
                encode(&graph.find_index(account).map(list).unwrap_or_default())
            }
            Request::ListSeeds {
                start_index,
                is_isolated_only,
            } => {
                let epoch = get_epoch()?;
                let (mut seeds, next_index) = graph.list_seed_page(epoch, start_index);
                seeds.retain(|&index| !(is_isolated_only && graph.has_edges(index, epoch)));
                let ids = Vec::from_iter(seeds.into_iter().map(|index| graph.account_id(index)));
                encode(&(ids, next_index))
            }
            Request::ExportAccounts { start_index } => encode(&export_accounts(
                graph,
                ranks,
                &self.communities,
                get_epoch()?,
                start_index,
            )),
            Request::ExportEdges(cursor) => encode(&export_edges(graph, get_epoch()?, cursor)),
            Request::EstimateSummary => encode(
                &ranks
                    .estimate_summary(graph)
                    .ok_or(QueryError::Unfinished)?,
            ),
            Request::EstimateRank(account) => {
                encode(&ranks.estimate_account(graph.find_index(account)))
            }
        })
    }
}

/// Returns the values of the first `accounts`, which have the local `indexes`.
fn get_values(
    graph: &Graph,
    ranks: &RankResults,
    communities: &CommunityIndex,
    accounts: &[AccountId],
    indexes: Vec<Option<u32>>,
    epoch: Epoch,
) -> Vec<AccountValues> {
    let sorted_indexes = BTreeSet::from_iter(indexes.iter().flatten().copied());
    let ranks = ranks.look_up_ranks(epoch, sorted_indexes.into_iter());
    let get_rank = |index| ranks[ranks.partition_point(|rank| rank.0 < index)].1;
    let describe_account = |(&account, index): (_, Option<u32>)| {
        let get_degree = |direction| index.map_or(0, |index| graph.degree(direction, index, epoch));
        AccountValues {
            community: communities.find_community(account, epoch),
            rank_units: index.map_or(0, get_rank),
            in_degree: get_degree(Direction::In),
            out_degree: get_degree(Direction::Out),
        }
    };
    accounts.iter().zip(indexes).map(describe_account).collect()
}

fn list_neighbors(
    graph: &Graph,
    direction: Direction,
    index: u32,
    epoch: Epoch,
    start: Vertex,
    limit: usize,
) -> Chunk<Vertex, Vertex> {
    let mut neighbors =
        graph.list_neighbors(direction, index, epoch, start, limit.saturating_add(1));
    let next_start = neighbors.get(limit).copied();
    neighbors.truncate(limit);
    (neighbors, next_start)
}

/// Returns the end of the local indexes that an export request from `start_index` visits, and
/// whether any follow.
fn get_export_end(graph: &Graph, start_index: u32) -> (u32, bool) {
    let end_index = graph
        .index_count()
        .min(start_index as usize + EXPORT_INDEX_COUNT);
    (end_index as u32, end_index < graph.index_count())
}

pub(super) fn export_accounts(
    graph: &Graph,
    ranks: &RankResults,
    communities: &CommunityIndex,
    epoch: Epoch,
    start_index: u32,
) -> Chunk<ExportedAccount, u32> {
    let (end_index, has_more) = get_export_end(graph, start_index);
    let mut rank_units = vec![0; (start_index..end_index).len()];
    ranks.read_ranks(epoch, start_index, &mut rank_units);
    let rows = ((start_index..end_index).zip(rank_units))
        .filter(|&(index, rank_units)| rank_units > 0 || graph.has_edges(index, epoch))
        .map(|(index, rank_units)| {
            let account = graph.account_id(index);
            let community = communities.get_community_at_index(account, index, epoch);
            ExportedAccount {
                account,
                community,
                rank_units,
                in_degree: graph.degree(Direction::In, index, epoch),
                out_degree: graph.degree(Direction::Out, index, epoch),
            }
        });
    (rows.collect(), has_more.then_some(end_index))
}

pub(super) fn export_edges(
    graph: &Graph,
    epoch: Epoch,
    cursor: EdgeCursor,
) -> Chunk<(AccountId, Vec<Vertex>), EdgeCursor> {
    let (end_index, has_more) = get_export_end(graph, cursor.index);
    let (mut lists, mut edge_count) = (Vec::new(), 0);
    for index in cursor.index..end_index {
        let start = if index == cursor.index {
            cursor.target
        } else {
            Vertex(0)
        };
        let limit = EXPORT_EDGE_COUNT - edge_count;
        let (targets, next_target) =
            list_neighbors(graph, Direction::Out, index, epoch, start, limit);
        edge_count += targets.len();
        if !targets.is_empty() {
            lists.push((graph.account_id(index), targets));
        }
        if let Some(target) = next_target {
            return (lists, Some(EdgeCursor { index, target }));
        }
    }
    (
        lists,
        has_more.then_some(EdgeCursor {
            index: end_index,
            target: Vertex(0),
        }),
    )
}
