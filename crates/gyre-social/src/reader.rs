//! Typed queries of a running [`SocialJob`](crate::SocialJob).

use std::ops::RangeInclusive;

use futures::future::try_join;
use futures::{Stream, StreamExt, stream};
use gyre_dataflow::{Epoch, QueryError, QueryTransport};
use gyre_model::api::{
    AccountRow, CommunityPage, CommunitySize, ExportLine, MemberPage, PathReply, PathRequest,
    ProvisionalAccountReply, ProvisionalReply, RankReply, RankRequest,
};
use gyre_model::{AccountId, CommunityRow, normalize_rank};

use crate::accounts::{self, AccountValues, Chunk, Page};
use crate::graph::Direction;
use crate::job::{Part, PartTransport};
use crate::traversal::{self, Traversal, TraversalError, TraversalLimits};
use crate::views::ViewReader;
use crate::{communities, trending};

/// Reads the results of complete epochs, and estimates of the epochs in flight.
///
/// Every method fails with the [`QueryError`] of the first worker that cannot answer.
#[derive(Clone, Debug)]
pub struct Reader<T> {
    transport: T,
}

/// The position of an export of results on one worker.
#[derive(Clone, Copy)]
enum ResultCursor {
    Accounts { start_index: u32 },
    Topics { after: Option<AccountId> },
}

impl Default for ResultCursor {
    fn default() -> Self {
        Self::Accounts { start_index: 0 }
    }
}

/// The number of workers that an export reads at a time, which hides their response time.
const EXPORT_CONCURRENCY: usize = 4;

impl<T: QueryTransport> Reader<T> {
    /// Creates a reader that reaches the workers through `transport`.
    pub fn new(transport: T) -> Self {
        Self { transport }
    }

    /// Returns one row for each of `accounts`, known or not, in the same order.
    ///
    /// `total_rank_units` comes from the summary of `epoch`, and normalizes the ranks.
    pub async fn get_accounts(
        &self,
        epoch: Epoch,
        accounts: &[AccountId],
        total_rank_units: u64,
    ) -> Result<Vec<AccountRow>, QueryError> {
        let values = accounts::get_values(&self.route(Part::Accounts), epoch, accounts).await?;
        let communities = values.iter().map(|values| values.community).collect();
        let communities =
            communities::add_sizes(&self.route(Part::Communities), epoch, communities).await?;
        let build_row =
            |((&account, values), community): ((_, AccountValues), CommunitySize)| AccountRow {
                account,
                community: community.community,
                community_size: community.size,
                rank_units: values.rank_units,
                rank: normalize_rank(values.rank_units, total_rank_units),
                in_degree: values.in_degree.into(),
                out_degree: values.out_degree.into(),
            };
        Ok(accounts
            .iter()
            .zip(values)
            .zip(communities)
            .map(build_row)
            .collect())
    }

    /// Returns at most `limit` neighbors of `account`. Ids ascend within a page, but not from one
    /// page to the next. `after` is the `next_after` of the previous page of the same epoch.
    pub async fn list_neighbors(
        &self,
        epoch: Epoch,
        account: AccountId,
        direction: Direction,
        after: Option<u64>,
        limit: usize,
    ) -> Result<Page<AccountId>, QueryError> {
        let transport = self.route(Part::Accounts);
        accounts::list_neighbors(&transport, epoch, account, direction, after, limit).await
    }

    /// Returns the seeds in ascending order.
    ///
    /// `reserve_seeds` is called with the length of each page. If it returns `false`, the listing fails
    /// with [`QueryError::Overloaded`].
    pub async fn list_seeds(
        &self,
        epoch: Epoch,
        reserve_seeds: &(dyn Fn(usize) -> bool + Sync),
    ) -> Result<Vec<AccountId>, QueryError> {
        accounts::list_seeds(&self.route(Part::Accounts), epoch, false, reserve_seeds).await
    }

    /// Returns the seeds without edges in ascending order.
    pub(crate) async fn list_isolated_seeds(
        &self,
        epoch: Epoch,
    ) -> Result<Vec<AccountId>, QueryError> {
        accounts::list_seeds(&self.route(Part::Accounts), epoch, true, &|_| true).await
    }

    /// Computes the rank from the seeds of `request`, with the job's `damping_percent` at `epoch`.
    pub async fn compute_rank(
        &self,
        epoch: Epoch,
        request: &RankRequest,
        damping_percent: u64,
        limits: TraversalLimits<'_>,
    ) -> Result<RankReply, TraversalError> {
        let traversal = Traversal::new(self.route(Part::Traversal), epoch, limits);
        traversal::compute_rank(&traversal, request, damping_percent).await
    }

    /// Finds the shortest path that `request` describes.
    pub async fn find_path(
        &self,
        epoch: Epoch,
        request: &PathRequest,
        limits: TraversalLimits<'_>,
    ) -> Result<PathReply, TraversalError> {
        let traversal = Traversal::new(self.route(Part::Traversal), epoch, limits);
        traversal::find_path(&traversal, request).await
    }

    /// Returns the community of `member`, with its trending topics.
    pub async fn get_community(
        &self,
        epoch: Epoch,
        member: AccountId,
    ) -> Result<CommunityRow, QueryError> {
        let CommunitySize { community, size } =
            communities::get_communities(&self.route(Part::Communities), epoch, &[member]).await?
                [0];
        let trending = trending::get_topics(&self.route(Part::Trending), epoch, community).await?;
        Ok(CommunityRow {
            community,
            size,
            trending,
        })
    }

    /// Returns the first `limit` members above `after` of the community of `member`.
    pub async fn list_members(
        &self,
        epoch: Epoch,
        member: AccountId,
        after: Option<AccountId>,
        limit: usize,
    ) -> Result<MemberPage, QueryError> {
        communities::list_members(&self.route(Part::Communities), epoch, member, after, limit).await
    }

    /// Returns the first `limit` communities above `after` whose size lies in `sizes`.
    pub async fn list_communities(
        &self,
        epoch: Epoch,
        sizes: RangeInclusive<u64>,
        after: Option<AccountId>,
        limit: usize,
    ) -> Result<CommunityPage, QueryError> {
        let transport = self.route(Part::Communities);
        communities::list_communities(&transport, epoch, sizes, after, limit).await
    }

    /// Streams a line for each account with an edge or a rank and for each community with a topic,
    /// in chunks of bounded size. A chunk may be empty.
    pub fn export_results(
        self,
        epoch: Epoch,
    ) -> impl Stream<Item = Result<Vec<ExportLine>, QueryError>>
    where
        T: Clone,
    {
        self.stream_workers(move |reader, worker, cursor| async move {
            reader.read_results(epoch, worker, cursor).await
        })
    }

    /// Streams the source and target of each edge, in chunks of bounded size. A chunk may be empty.
    pub fn export_edges(
        self,
        epoch: Epoch,
    ) -> impl Stream<Item = Result<Vec<(AccountId, AccountId)>, QueryError>>
    where
        T: Clone,
    {
        self.stream_workers(move |reader, worker, cursor| async move {
            accounts::export_edges(&reader.route(Part::Accounts), epoch, worker, cursor).await
        })
    }

    /// Streams the chunks that `read_chunk` returns for every worker, from the default cursor on.
    fn stream_workers<Item, Cursor: Default, Reply>(
        self,
        read_chunk: impl Fn(Self, usize, Cursor) -> Reply + Copy,
    ) -> impl Stream<Item = Result<Vec<Item>, QueryError>>
    where
        T: Clone,
        Reply: Future<Output = Result<Chunk<Item, Cursor>, QueryError>>,
    {
        let workers = 0..self.transport.partitioner().worker_count();
        let stream_worker = move |worker| {
            let state = (self.clone(), Some(Cursor::default()));
            Box::pin(stream::try_unfold(
                state,
                move |(reader, cursor)| async move {
                    let Some(cursor) = cursor else {
                        return Ok(None);
                    };
                    let (items, cursor) = read_chunk(reader.clone(), worker, cursor).await?;
                    Ok(Some((items, (reader, cursor))))
                },
            ))
        };
        stream::iter(workers).flat_map_unordered(EXPORT_CONCURRENCY, stream_worker)
    }

    /// Returns the estimates of both loops for each epoch in flight, oldest epoch first.
    pub async fn get_provisional(&self) -> Result<ProvisionalReply, QueryError> {
        let (mut results, communities) = try_join(
            accounts::get_provisional(&self.route(Part::Accounts)),
            communities::get_provisional(&self.route(Part::Communities)),
        )
        .await?;
        results.extend(communities);
        results.sort_by_key(|result| result.epoch);
        Ok(ProvisionalReply { results })
    }

    /// Like [`Self::get_provisional`], for the rank and the community of `account`.
    pub async fn get_provisional_account(
        &self,
        account: AccountId,
    ) -> Result<ProvisionalAccountReply, QueryError> {
        let (mut results, communities) = try_join(
            accounts::get_provisional_account(&self.route(Part::Accounts), account),
            communities::get_provisional_account(&self.route(Part::Communities), account),
        )
        .await?;
        results.extend(communities);
        results.sort_by_key(|result| result.epoch);
        Ok(ProvisionalAccountReply { account, results })
    }

    async fn read_results(
        &self,
        epoch: Epoch,
        worker: usize,
        cursor: ResultCursor,
    ) -> Result<Chunk<ExportLine, ResultCursor>, QueryError> {
        match cursor {
            ResultCursor::Accounts { start_index } => {
                let transport = self.route(Part::Accounts);
                let (rows, next_index) =
                    accounts::export_accounts(&transport, epoch, worker, start_index).await?;
                let lines = rows.into_iter().map(|row| ExportLine::Account {
                    account: row.account,
                    community: row.community,
                    rank_units: row.rank_units,
                    in_degree: Some(row.in_degree),
                    out_degree: Some(row.out_degree),
                });
                let next_cursor = match next_index {
                    Some(start_index) => ResultCursor::Accounts { start_index },
                    None => ResultCursor::Topics { after: None },
                };
                Ok((lines.collect(), Some(next_cursor)))
            }
            ResultCursor::Topics { after } => {
                let (lines, after) =
                    trending::export_page(&self.route(Part::Trending), epoch, worker, after)
                        .await?;
                Ok((
                    lines,
                    after.is_some().then_some(ResultCursor::Topics { after }),
                ))
            }
        }
    }

    /// Returns a reader of the view `name` at `epoch`.
    pub fn select_view<'a>(&'a self, name: &'a str, epoch: Epoch) -> ViewReader<'a, T> {
        ViewReader::new(&self.transport, name, epoch)
    }

    fn route(&self, part: Part) -> PartTransport<'_, T> {
        PartTransport {
            transport: &self.transport,
            part,
        }
    }
}
