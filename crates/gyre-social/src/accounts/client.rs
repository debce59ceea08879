//! The requests of each query, and the combination of the workers' replies.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use gyre_dataflow::{Epoch, QueryError, QueryTransport};
use gyre_model::api::{Provisional, ProvisionalAccountValue, ProvisionalResult};
use gyre_model::{AccountId, RankRow};
use itertools::Itertools;

use super::{AccountValues, Chunk, EdgeCursor, ExportedAccount, Request};
use crate::graph::{Direction, Vertex, VertexSpace};
use crate::rank::{Estimate, Estimates, RankSummary};
use crate::remote::{query_keys, query_worker, query_workers};

/// The most workers that a provisional list samples, so that its cost is independent of the size
/// of the cluster.
const MAX_SAMPLED_WORKERS: usize = 32;

/// Beyond this many accounts per worker, a lookup requests them in the order of their local indexes.
/// Neighboring ones share the segments of the rank history that an old epoch must decode.
const MAX_UNSORTED_COUNT: usize = 256;

/// One page of a list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page<T> {
    /// The elements of this page.
    pub items: Vec<T>,
    /// The opaque value of `after` that requests the next page, or `None` on the last page.
    pub next_after: Option<u64>,
}

pub async fn get_values(
    transport: &impl QueryTransport,
    epoch: Epoch,
    accounts: &[AccountId],
) -> Result<Vec<AccountValues>, QueryError> {
    let partitioner = transport.partitioner();
    let get_worker = |account| partitioner.worker_for(account);
    if accounts.len() <= MAX_UNSORTED_COUNT * partitioner.worker_count() {
        return query_keys(transport, epoch, accounts, get_worker, Request::GetValues).await;
    }
    let indexes: Vec<Option<u32>> =
        query_keys(transport, epoch, accounts, get_worker, Request::FindIndexes).await?;
    let positions = Vec::from_iter((0..accounts.len()).sorted_by_key(|&it| indexes[it]));
    let accounts = Vec::from_iter(positions.iter().map(|&position| accounts[position]));
    let values = query_keys(transport, epoch, &accounts, get_worker, Request::GetValues).await?;
    let values = positions.into_iter().zip(values).sorted_by_key(|it| it.0);
    Ok(values.map(|(_, values)| values).collect())
}

async fn get_ids(
    transport: &impl QueryTransport,
    epoch: Epoch,
    vertices: &[Vertex],
    build_request: fn(Vec<Vertex>) -> Request,
) -> Result<Vec<AccountId>, QueryError> {
    let space = VertexSpace::new(transport.partitioner().worker_count());
    query_keys(
        transport,
        epoch,
        vertices,
        |vertex| space.worker(vertex),
        build_request,
    )
    .await
}

pub async fn list_neighbors(
    transport: &impl QueryTransport,
    epoch: Epoch,
    account: AccountId,
    direction: Direction,
    after: Option<u64>,
    limit: usize,
) -> Result<Page<AccountId>, QueryError> {
    let start = u32::try_from(after.unwrap_or(0)).map(Vertex).map_err(|_| {
        QueryError::Invalid("after must be the next_after of the previous page".to_owned())
    })?;
    let worker = transport.partitioner().worker_for(account);
    let request = Request::ListNeighbors {
        account,
        direction,
        start,
        limit,
    };
    let (neighbors, next): Chunk<Vertex, Vertex> =
        query_worker(transport, worker, Some(epoch), &request).await?;
    let mut items = get_ids(transport, epoch, &neighbors, Request::GetIds).await?;
    items.sort_unstable();
    Ok(Page {
        items,
        next_after: next.map(|vertex| vertex.0.into()),
    })
}

/// Returns the seeds in ascending order, or if `is_isolated_only` those without edges.
pub async fn list_seeds(
    transport: &impl QueryTransport,
    epoch: Epoch,
    is_isolated_only: bool,
    reserve_seeds: &(dyn Fn(usize) -> bool + Sync),
) -> Result<Vec<AccountId>, QueryError> {
    let list_local_seeds = |worker| async move {
        let (mut seeds, mut next_index) = (Vec::new(), Some(0));
        while let Some(start_index) = next_index {
            let request = Request::ListSeeds {
                start_index,
                is_isolated_only,
            };
            let page: Chunk<AccountId, u32> =
                query_worker(transport, worker, Some(epoch), &request).await?;
            if !reserve_seeds(page.0.len()) {
                return Err(QueryError::Overloaded);
            }
            seeds.extend(page.0);
            next_index = page.1;
        }
        Ok::<_, QueryError>(seeds)
    };
    let workers = 0..transport.partitioner().worker_count();
    let mut seeds = try_join_all(workers.map(list_local_seeds)).await?.concat();
    seeds.sort_unstable();
    Ok(seeds)
}

/// Returns some accounts of `worker` that have an edge or a rank.
pub async fn export_accounts(
    transport: &impl QueryTransport,
    epoch: Epoch,
    worker: usize,
    start_index: u32,
) -> Result<Chunk<ExportedAccount, u32>, QueryError> {
    query_worker(
        transport,
        worker,
        Some(epoch),
        &Request::ExportAccounts { start_index },
    )
    .await
}

/// Returns the source and target of some edges whose source is on `worker`.
pub async fn export_edges(
    transport: &impl QueryTransport,
    epoch: Epoch,
    worker: usize,
    cursor: EdgeCursor,
) -> Result<Chunk<(AccountId, AccountId), EdgeCursor>, QueryError> {
    let (lists, next_cursor): Chunk<(AccountId, Vec<Vertex>), EdgeCursor> = query_worker(
        transport,
        worker,
        Some(epoch),
        &Request::ExportEdges(cursor),
    )
    .await?;
    let (sources, targets): (Vec<_>, Vec<_>) = (lists.into_iter())
        .flat_map(|(source, targets)| targets.into_iter().map(move |target| (source, target)))
        .unzip();
    let targets = get_ids(transport, epoch, &targets, Request::ExportIds).await?;
    Ok((sources.into_iter().zip(targets).collect(), next_cursor))
}

/// Returns the estimated top ranks of each epoch in the rank loop.
///
/// A large cluster is sampled: the list then omits the accounts of the other workers, and the total
/// that normalizes it is extrapolated.
pub async fn get_provisional(
    transport: &impl QueryTransport,
) -> Result<Vec<Provisional<ProvisionalResult>>, QueryError> {
    let worker_count = transport.partitioner().worker_count();
    let sample_size = worker_count.min(MAX_SAMPLED_WORKERS);
    let replies: Vec<Estimates<RankSummary>> =
        query_workers(transport, 0..sample_size, None, &Request::EstimateSummary).await?;

    let mut iterations = BTreeMap::new();
    for estimate in replies.iter().flat_map(|reply| &reply.pending) {
        let iteration = iterations
            .entry(estimate.epoch)
            .or_insert(estimate.iteration);
        *iteration = estimate.iteration.min(*iteration);
    }
    let combine_replies = |(epoch, iteration)| {
        let mut summary = RankSummary::default();
        for reply in &replies {
            summary.merge(reply.get_value(epoch).clone());
        }
        let total =
            u128::from(summary.total_rank_units) * worker_count as u128 / sample_size as u128;
        let top_ranks = (summary.top_ranks.iter())
            .map(|ranked| RankRow::new(ranked.account, ranked.rank_units, total as u64))
            .collect();
        Provisional::new(epoch, iteration, ProvisionalResult::Rank { top_ranks })
    };
    Ok(iterations.into_iter().map(combine_replies).collect())
}

/// Returns the estimated rank of `account` in each epoch in the rank loop.
pub async fn get_provisional_account(
    transport: &impl QueryTransport,
    account: AccountId,
) -> Result<Vec<Provisional<ProvisionalAccountValue>>, QueryError> {
    let worker = transport.partitioner().worker_for(account);
    let reply: Estimates<u64> =
        query_worker(transport, worker, None, &Request::EstimateRank(account)).await?;
    let label = |estimate: Estimate<u64>| {
        let value = ProvisionalAccountValue::Rank {
            rank_units: estimate.value,
        };
        Provisional::new(estimate.epoch, estimate.iteration, value)
    };
    Ok(reply.pending.into_iter().map(label).collect())
}
