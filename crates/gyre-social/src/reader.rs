//! Typed queries of a running [`SocialJob`](crate::SocialJob).

use std::ops::RangeInclusive;

use futures::future::try_join;
use futures::{Stream, stream};
use gyre_dataflow::{Epoch, QueryError, QueryTransport};
use gyre_model::api::{
    AccountRow, CommunityPage, CommunitySize, ExportLine, MemberPage, ProvisionalAccountReply,
    ProvisionalReply,
};
use gyre_model::{AccountId, CommunityRow, normalize_rank};

use crate::accounts::{self, AccountValues, Chunk, Page};
use crate::graph::Direction;
use crate::job::{Part, PartTransport};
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

/// The worker that an export is reading, and its position there.
#[derive(Default)]
struct ExportPosition<Cursor> {
    worker: usize,
    cursor: Cursor,
}

impl<Cursor: Default> ExportPosition<Cursor> {
    /// Returns the position at `next_cursor`, or at the start of the next worker without one.
    fn advance(self, next_cursor: Option<Cursor>) -> Self {
        let worker = self.worker + usize::from(next_cursor.is_none());
        Self {
            worker,
            cursor: next_cursor.unwrap_or_default(),
        }
    }
}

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
    pub async fn list_seeds(&self, epoch: Epoch) -> Result<Vec<AccountId>, QueryError> {
        accounts::list_seeds(&self.route(Part::Accounts), epoch).await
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
    ) -> impl Stream<Item = Result<Vec<ExportLine>, QueryError>> {
        stream::try_unfold(
            (self, ExportPosition::default()),
            move |(reader, position)| async move {
                if position.worker == reader.transport.partitioner().worker_count() {
                    return Ok(None);
                }
                let (lines, cursor) = reader.read_results(epoch, &position).await?;
                Ok(Some((lines, (reader, position.advance(cursor)))))
            },
        )
    }

    /// Streams the source and target of each edge, in chunks of bounded size. A chunk may be empty.
    pub fn export_edges(
        self,
        epoch: Epoch,
    ) -> impl Stream<Item = Result<Vec<(AccountId, AccountId)>, QueryError>> {
        stream::try_unfold(
            (self, ExportPosition::default()),
            move |(reader, position)| async move {
                if position.worker == reader.transport.partitioner().worker_count() {
                    return Ok(None);
                }
                let transport = reader.route(Part::Accounts);
                let (edges, cursor) =
                    accounts::export_edges(&transport, epoch, position.worker, position.cursor)
                        .await?;
                Ok(Some((edges, (reader, position.advance(cursor)))))
            },
        )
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
        &ExportPosition { worker, cursor }: &ExportPosition<ResultCursor>,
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

    fn route(&self, part: Part) -> PartTransport<'_, T> {
        PartTransport {
            transport: &self.transport,
            part,
        }
    }
}
