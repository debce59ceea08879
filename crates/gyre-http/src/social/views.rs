//! Queries about the views of a complete epoch.

use std::sync::Arc;

use axum::extract::State;
use futures::future::try_join_all;
use gyre_model::api::{
    Complete, ErrorCode, GroupDetails, GroupMemberPage, GroupPage, MembershipPage, TopicAuthors,
    ViewList, ViewState,
};
use gyre_model::{AccountId, Epoch, SummaryPayload, ViewSummary};
use gyre_node::Workers;
use gyre_protocol::control::EncodedSummary;
use gyre_social::trending::TopicTally;
use gyre_social::views::ViewReader;
use serde::Deserialize;
use utoipa::IntoParams;

use super::paged_query::{PageParameters, PagedQuery};
use super::queries::AccountPath;
use super::{SocialApi, decode_batch};
use crate::connection::{BYTES_PER_ROW, Reservation};
use crate::epoch_request::{CompleteReply, EpochPath, WaitParameters, label_complete};
use crate::extract::Path;
use crate::log_scan::LogScan;
use crate::{ApiError, CompleteEpoch, ReplyBudget};

/// Bounds the processor time of the topics that are being counted.
pub(super) const MAX_CONCURRENT_TALLIES: usize = 4;

/// The memory of one member of a group, as an entry of the view in a growing list and as an id.
const BYTES_PER_MEMBER: usize = 128;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct ViewPath {
    /// The view's name.
    pub name: String,
}

/// Returns the views that are defined at the epoch of `summary`.
pub(crate) fn decode_views(summary: &EncodedSummary) -> Result<Vec<ViewSummary>, ApiError> {
    let payload = SummaryPayload::decode(&summary.payload);
    Ok(payload
        .map_err(|error| ApiError::new(ErrorCode::Internal, error))?
        .views)
}

fn create_missing_group_error(name: &str, member: AccountId, epoch: Epoch) -> ApiError {
    let message = format!("account {member} is in no group of view {name:?} at epoch {epoch}");
    ApiError::new(ErrorCode::NotFound, message)
}

impl SocialApi {
    /// Returns the workers that have the view `name` at the epoch of `summary`, or `None` if it overflows.
    async fn find_view_source(
        &self,
        summary: &EncodedSummary,
        name: &str,
    ) -> Result<Option<Workers>, ApiError> {
        match decode_views(summary)?.iter().find(|view| view.name == name) {
            Some(view) if view.overflow => Ok(None),
            Some(_) => Ok(Some(self.context.history.select_source(summary).await?)),
            None => {
                let message = format!("view {name:?} is not defined at epoch {}", summary.epoch);
                Err(ApiError::new(ErrorCode::NotFound, message))
            }
        }
    }

    /// Returns the top topics of the ascending `members` in the window of `epoch`.
    async fn count_topics(
        &self,
        source: &Workers,
        epoch: Epoch,
        members: Vec<AccountId>,
        budget: ReplyBudget,
        reservation: &Reservation,
    ) -> Result<Vec<TopicAuthors>, ApiError> {
        let reserve_bytes = &|byte_count| reservation.charge_bytes(byte_count).is_ok();
        let mut tally = TopicTally::read_window(source, epoch, members, reserve_bytes).await?;
        let (node, epochs) = (&self.context.node, tally.get_expired_epochs());
        if !epochs.is_empty() {
            let (partition_count, epochs) = (
                node.cluster().partition_count(),
                epochs.start..=epochs.end - 1,
            );
            let mut scan = LogScan::open(node.clone(), partition_count, epochs, budget).await?;
            while let Some((_, batch)) = scan.read_batch().await? {
                tally.add_batch(&decode_batch(&batch.payload)?)?;
                tokio::task::coop::consume_budget().await;
            }
        }
        let (jobs, view) = (&self.context.jobs, self.context.jobs.get_view());
        let settings = jobs.get_settings(&view, view.find_job_version(epoch))?;
        Ok(tally.list_top_topics(settings.trending.top_k))
    }
}

/// List the views of an epoch, with their definitions and counts.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/views", tag = "views", params(EpochPath, WaitParameters),
    responses((status = 200, description = "All views that are defined at the epoch.", body = Complete<ViewList<ViewState>>)),
)]
pub(super) async fn list_views(
    State(social): State<Arc<SocialApi>>,
    CompleteEpoch(summary): CompleteEpoch,
) -> CompleteReply<ViewList<ViewState>> {
    let (social, summary) = (&social, &summary);
    let describe_view = |view: ViewSummary| async move {
        let source = social.context.history.select_source(summary).await?;
        let reader = ViewReader::new(&source, &view.name, summary.epoch);
        Ok::<_, ApiError>(ViewState {
            definition: reader.get_definition().await?.into(),
            overflow: view.overflow,
            group_count: view.totals.group_count,
            account_count: view.totals.account_count,
        })
    };
    let views = try_join_all(decode_views(summary)?.into_iter().map(describe_view)).await?;
    label_complete(summary, ViewList { views })
}

/// List the groups of a view, largest first.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/views/{name}", tag = "views",
    params(EpochPath, ViewPath, PageParameters, WaitParameters),
    responses((status = 200, description = "One page.", body = Complete<GroupPage>)),
)]
pub(super) async fn list_groups(
    State(social): State<Arc<SocialApi>>,
    Path(ViewPath { name }): Path<ViewPath>,
    query: PagedQuery,
) -> CompleteReply<GroupPage> {
    let page = match social.find_view_source(&query.summary, &name).await? {
        Some(source) => {
            (ViewReader::new(&source, &name, query.summary.epoch)
                .list_groups(query.after, query.limit))
            .await?
        }
        None => GroupPage {
            overflow: true,
            ..GroupPage::default()
        },
    };
    label_complete(&query.summary, page)
}

/// List the accounts in all groups of a view.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/views/{name}/accounts", tag = "views",
    params(EpochPath, ViewPath, PageParameters, WaitParameters),
    responses((status = 200, description = "One page.", body = Complete<MembershipPage>)),
)]
pub(super) async fn list_accounts(
    State(social): State<Arc<SocialApi>>,
    Path(ViewPath { name }): Path<ViewPath>,
    query: PagedQuery,
) -> CompleteReply<MembershipPage> {
    let page = match social.find_view_source(&query.summary, &name).await? {
        Some(source) => {
            (ViewReader::new(&source, &name, query.summary.epoch)
                .list_accounts(query.after, query.limit))
            .await?
        }
        None => MembershipPage {
            overflow: true,
            ..MembershipPage::default()
        },
    };
    label_complete(&query.summary, page)
}

/// Get the size, the edges and the topics of the group of any member.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/views/{name}/groups/{id}", tag = "views",
    params(EpochPath, ViewPath, AccountPath, WaitParameters),
    responses((status = 200, description = "The group.", body = Complete<GroupDetails>)),
)]
pub(super) async fn get_group(
    State(social): State<Arc<SocialApi>>,
    Path(ViewPath { name }): Path<ViewPath>,
    Path(AccountPath { id }): Path<AccountPath>,
    CompleteEpoch(summary): CompleteEpoch,
    budget: ReplyBudget,
) -> CompleteReply<GroupDetails> {
    let create_error = || create_missing_group_error(&name, id, summary.epoch);
    let source = (social.find_view_source(&summary, &name).await?).ok_or_else(create_error)?;
    let reader = ViewReader::new(&source, &name, summary.epoch);
    let row = reader.find_group(id).await?.ok_or_else(create_error)?;
    let _tally_permit = social.tally_limit.acquire().await;
    let (social, source, budget, epoch) = (&social, &source, &budget, summary.epoch);
    let byte_count = social.get_top_k() * BYTES_PER_ROW + row.size as usize * BYTES_PER_MEMBER;
    let count_topics = |reservation: Reservation| async move {
        reservation.charge_bytes(byte_count)?;
        let page = (reader.list_members(id, None, usize::MAX).await?).ok_or_else(create_error)?;
        (social.count_topics(source, epoch, page.members, budget.clone(), &reservation)).await
    };
    let trending = budget.build_reply(byte_count, count_topics).await?;
    label_complete(&summary, GroupDetails { row, trending })
}

/// List the members of the group of any member.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/views/{name}/groups/{id}/members", tag = "views",
    params(EpochPath, ViewPath, AccountPath, PageParameters, WaitParameters),
    responses((status = 200, description = "One page.", body = Complete<GroupMemberPage>)),
)]
pub(super) async fn list_group_members(
    State(social): State<Arc<SocialApi>>,
    Path(ViewPath { name }): Path<ViewPath>,
    Path(AccountPath { id }): Path<AccountPath>,
    query: PagedQuery,
) -> CompleteReply<GroupMemberPage> {
    let create_error = || create_missing_group_error(&name, id, query.summary.epoch);
    let source =
        (social.find_view_source(&query.summary, &name).await?).ok_or_else(create_error)?;
    let page = ViewReader::new(&source, &name, query.summary.epoch).list_members(
        id,
        query.after,
        query.limit,
    );
    label_complete(&query.summary, page.await?.ok_or_else(create_error)?)
}
