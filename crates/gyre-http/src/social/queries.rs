//! Queries about the accounts and communities of a complete epoch.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use gyre_dataflow::QueryError;
use gyre_model::api::{
    AccountList, AccountRow, AccountsRequest, CommunityPage, Complete, ErrorCode, FollowerPage,
    FollowingPage, MemberPage, SeedList,
};
use gyre_model::text_format::id;
use gyre_model::{AccountId, CommunityRow};
use gyre_node::Workers;
use gyre_protocol::control::EncodedSummary;
use gyre_social::{Direction, Page, Reader};
use serde::Deserialize;
use utoipa::IntoParams;

use super::paged_query::{PageParameters, PagedQuery};
use super::{SocialApi, decode_summary};
use crate::connection::Reservation;
use crate::epoch_request::{
    CompleteReply, EpochPath, EpochRequest, WaitParameters, label_complete,
};
use crate::extract::{Path, Query};
use crate::page_limit::MAX_ROW_COUNT;
use crate::{ApiError, CompleteEpoch, ReplyBudget};

/// The low bits of a neighbor cursor. The high bits identify the source, because each replica and
/// each generation of the workers lists neighbors in its own order.
const CURSOR_POSITION_MASK: u64 = u32::MAX as u64;

/// The bit that is set in the cursors of a replica.
const REPLICA_CURSOR_FLAG: u64 = 1 << u32::BITS;

/// The memory of one seed in the growing lists and in the growing JSON of a reply.
const BYTES_PER_SEED: usize = 64;

/// Returns the high bits of the cursors of `source`.
///
/// Every history numbers its generations from 0, so the random history id offsets them.
fn get_cursor_tag(source: &Workers) -> u64 {
    (source.generation().wrapping_add(source.get_history_id()) << (u32::BITS + 1))
        | (u64::from(source.is_rebuild()) * REPLICA_CURSOR_FLAG)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct AccountPath {
    /// An account id.
    #[serde(with = "id")]
    #[param(value_type = String)]
    pub id: AccountId,
}

impl SocialApi {
    /// Returns the row of each of `accounts` at the epoch of `summary`.
    async fn get_account_rows(
        &self,
        summary: &EncodedSummary,
        accounts: &[AccountId],
    ) -> Result<Vec<AccountRow>, ApiError> {
        let total_rank_units = decode_summary(summary)?.content.total_rank_units;
        Ok(self
            .get_reader(summary)
            .await?
            .get_accounts(summary.epoch, accounts, total_rank_units)
            .await?)
    }

    /// Returns one page of neighbors, from the same source as the previous page.
    async fn list_neighbors(
        &self,
        page: &PagedQuery,
        account: AccountId,
        direction: Direction,
    ) -> Result<Page<AccountId>, ApiError> {
        let (summary, limit) = (&page.summary, page.limit);
        let source = match page.after {
            None => self.context.history.select_source(summary).await?,
            Some(after) if after & REPLICA_CURSOR_FLAG == 0 => {
                self.context.history.select_workers(summary).await?
            }
            Some(_) => self.context.history.get_replica(summary).await?,
        };
        let create_expiry_error = || {
            let message = format!(
                "after has expired, because another copy of epoch {} now answers; start again \
                 from the first page",
                summary.epoch
            );
            ApiError::new(ErrorCode::Conflict, message)
        };
        let tag = get_cursor_tag(&source);
        if page
            .after
            .is_some_and(|after| after & !CURSOR_POSITION_MASK != tag)
        {
            return Err(create_expiry_error());
        }
        let (reader, after) = (Reader::new(source), page.after.map(|after| after - tag));
        match reader
            .list_neighbors(summary.epoch, account, direction, after, limit)
            .await
        {
            Ok(Page { items, next_after }) => Ok(Page {
                items,
                next_after: next_after.map(|after| after + tag),
            }),
            Err(QueryError::EpochNotRetained { .. }) if after.is_some() => {
                Err(create_expiry_error())
            }
            Err(error) => Err(error.into()),
        }
    }
}

/// Get the community, rank and degrees of an account.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/accounts/{id}", tag = "results", params(EpochPath, AccountPath, WaitParameters),
    responses((status = 200, description = "The account. An unknown one is its own community.", body = Complete<AccountRow>)),
)]
pub(super) async fn get_account(
    State(social): State<Arc<SocialApi>>,
    Path(AccountPath { id }): Path<AccountPath>,
    epoch: EpochRequest,
) -> CompleteReply<AccountRow> {
    let social = &*social;
    let read = |summary: EncodedSummary| async move {
        let mut rows = social.get_account_rows(&summary, &[id]).await?;
        label_complete(&summary, rows.swap_remove(0))
    };
    epoch.read_epoch(read).await
}

/// Look up as many as 10,000 accounts.
#[utoipa::path(
    post, path = "/v1/epochs/{epoch}/accounts", tag = "results", params(EpochPath, WaitParameters),
    request_body = AccountsRequest,
    responses((status = 200, description = "The accounts.", body = Complete<AccountList>)),
)]
pub(super) async fn get_accounts(
    State(social): State<Arc<SocialApi>>,
    CompleteEpoch(summary): CompleteEpoch,
    budget: ReplyBudget,
    body: Body,
) -> CompleteReply<AccountList> {
    let AccountsRequest { accounts } = budget.get_body_budget().read_json(body).await?;
    if accounts.len() > MAX_ROW_COUNT {
        let message = format!(
            "accounts must have at most {MAX_ROW_COUNT} elements, got {}",
            accounts.len()
        );
        return Err(ApiError::invalid_request(message));
    }
    let _permit = budget.reserve_rows(accounts.len()).await?;
    let accounts = social.get_account_rows(&summary, &accounts).await?;
    label_complete(&summary, AccountList { accounts })
}

/// List the followers of an account.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/accounts/{id}/followers", tag = "results",
    params(EpochPath, AccountPath, PageParameters, WaitParameters),
    responses((status = 200, description = "One page.", body = Complete<FollowerPage>)),
)]
pub(super) async fn list_followers(
    State(social): State<Arc<SocialApi>>,
    Path(AccountPath { id }): Path<AccountPath>,
    query: PagedQuery,
) -> CompleteReply<FollowerPage> {
    let page = social.list_neighbors(&query, id, Direction::In).await?;
    label_complete(
        &query.summary,
        FollowerPage {
            account: id,
            followers: page.items,
            next_after: page.next_after,
        },
    )
}

/// List the accounts that an account follows.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/accounts/{id}/following", tag = "results",
    params(EpochPath, AccountPath, PageParameters, WaitParameters),
    responses((status = 200, description = "One page.", body = Complete<FollowingPage>)),
)]
pub(super) async fn list_following(
    State(social): State<Arc<SocialApi>>,
    Path(AccountPath { id }): Path<AccountPath>,
    query: PagedQuery,
) -> CompleteReply<FollowingPage> {
    let page = social.list_neighbors(&query, id, Direction::Out).await?;
    label_complete(
        &query.summary,
        FollowingPage {
            account: id,
            following: page.items,
            next_after: page.next_after,
        },
    )
}

/// List the seeds.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/seeds", tag = "results", params(EpochPath, WaitParameters),
    responses((status = 200, description = "All seeds.", body = Complete<SeedList>)),
)]
pub(super) async fn list_seeds(
    State(social): State<Arc<SocialApi>>,
    CompleteEpoch(summary): CompleteEpoch,
    budget: ReplyBudget,
) -> Result<Response, ApiError> {
    let (summary, reader) = (&summary, &social.get_reader(&summary).await?);
    let build_body = |reservation: Reservation| async move {
        let reserve_seeds = |count| reservation.charge_bytes(count * BYTES_PER_SEED).is_ok();
        let seeds = reader.list_seeds(summary.epoch, &reserve_seeds).await?;
        Ok(label_complete(summary, SeedList { seeds }).into_response())
    };
    budget.build_reply(0, build_body).await
}

/// Get the size and the trending topics of the community of any member.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/communities/{id}", tag = "results", params(EpochPath, AccountPath, WaitParameters),
    responses((status = 200, description = "The community.", body = Complete<CommunityRow>)),
)]
pub(super) async fn get_community(
    State(social): State<Arc<SocialApi>>,
    Path(AccountPath { id }): Path<AccountPath>,
    CompleteEpoch(summary): CompleteEpoch,
    budget: ReplyBudget,
) -> CompleteReply<CommunityRow> {
    let _permit = budget.reserve_rows(social.get_top_k()).await?;
    label_complete(
        &summary,
        social
            .get_reader(&summary)
            .await?
            .get_community(summary.epoch, id)
            .await?,
    )
}

/// List the members of the community of any member.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/communities/{id}/members", tag = "results",
    params(EpochPath, AccountPath, PageParameters, WaitParameters),
    responses((status = 200, description = "One page.", body = Complete<MemberPage>)),
)]
pub(super) async fn list_members(
    State(social): State<Arc<SocialApi>>,
    Path(AccountPath { id }): Path<AccountPath>,
    query: PagedQuery,
) -> CompleteReply<MemberPage> {
    label_complete(
        &query.summary,
        social
            .get_reader(&query.summary)
            .await?
            .list_members(query.summary.epoch, id, query.after, query.limit)
            .await?,
    )
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SizeParameters {
    /// The least number of members.
    min_size: Option<u64>,
    /// The greatest number of members.
    max_size: Option<u64>,
}

/// List the communities of accounts with edges, by size.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/communities", tag = "results",
    params(EpochPath, SizeParameters, PageParameters, WaitParameters),
    responses((status = 200, description = "One page.", body = Complete<CommunityPage>)),
)]
pub(super) async fn list_communities(
    State(social): State<Arc<SocialApi>>,
    Query(sizes): Query<SizeParameters>,
    query: PagedQuery,
) -> CompleteReply<CommunityPage> {
    let sizes = sizes.min_size.unwrap_or(0)..=sizes.max_size.unwrap_or(u64::MAX);
    label_complete(
        &query.summary,
        social
            .get_reader(&query.summary)
            .await?
            .list_communities(query.summary.epoch, sizes, query.after, query.limit)
            .await?,
    )
}
