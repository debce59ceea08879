//! Replies about complete epochs.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::text_format::{id, id_list, optional_id};
use crate::{AccountId, CommunityRow, Epoch, Summary, TopicCount};

/// Whether a result is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ResultStatus {
    /// The result is exact and never changes.
    Complete,
    /// The result is an estimate and may change.
    Provisional,
}

/// The epoch of a reply or event of any job, without its other fields.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct EpochLabel {
    /// The epoch.
    pub epoch: Epoch,
}

/// A result labeled with its complete epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Complete<T> {
    /// Always `complete`.
    pub status: ResultStatus,
    /// The epoch that the result belongs to.
    pub epoch: Epoch,
    /// The result.
    #[serde(flatten)]
    pub value: T,
}

impl<T> Complete<T> {
    /// Labels `value` as the complete result of `epoch`.
    pub fn new(epoch: Epoch, value: T) -> Self {
        Self {
            status: ResultStatus::Complete,
            epoch,
            value,
        }
    }
}

/// The results of one account.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AccountRow {
    /// The account.
    #[serde(with = "id")]
    #[schema(value_type = String)]
    pub account: AccountId,
    /// The smallest account id in its community.
    #[serde(with = "id")]
    #[schema(value_type = String)]
    pub community: AccountId,
    /// The number of members of its community.
    pub community_size: u64,
    /// The exact integer rank.
    pub rank_units: u64,
    /// `rank_units / total_rank_units`.
    pub rank: f64,
    /// The number of followers.
    pub in_degree: u64,
    /// The number of followed accounts.
    pub out_degree: u64,
}

/// The body of `POST /v1/epochs/{epoch}/accounts`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountsRequest {
    /// The accounts to look up.
    #[serde(with = "id_list")]
    #[schema(value_type = Vec<String>)]
    pub accounts: Vec<AccountId>,
}

/// The results of several accounts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AccountList {
    /// One row per requested account, in the order of the request.
    pub accounts: Vec<AccountRow>,
}

/// A page of the followers of an account.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FollowerPage {
    /// The account.
    #[serde(with = "id")]
    #[schema(value_type = String)]
    pub account: AccountId,
    /// The followers, in no particular order.
    #[serde(with = "id_list")]
    #[schema(value_type = Vec<String>)]
    pub followers: Vec<AccountId>,
    /// The opaque value of `after` that requests the next page, or null on the last page.
    #[serde(default, with = "optional_id")]
    #[schema(value_type = Option<String>)]
    pub next_after: Option<AccountId>,
}

/// A page of the accounts that an account follows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FollowingPage {
    /// The account.
    #[serde(with = "id")]
    #[schema(value_type = String)]
    pub account: AccountId,
    /// The followed accounts, in no particular order.
    #[serde(with = "id_list")]
    #[schema(value_type = Vec<String>)]
    pub following: Vec<AccountId>,
    /// The opaque value of `after` that requests the next page, or null on the last page.
    #[serde(default, with = "optional_id")]
    #[schema(value_type = Option<String>)]
    pub next_after: Option<AccountId>,
}

/// A page of the members of a community.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MemberPage {
    /// The smallest account id in the community.
    #[serde(with = "id")]
    #[schema(value_type = String)]
    pub community: AccountId,
    /// The number of members on all pages.
    pub size: u64,
    /// The members, in no particular order.
    #[serde(with = "id_list")]
    #[schema(value_type = Vec<String>)]
    pub members: Vec<AccountId>,
    /// The opaque value of `after` that requests the next page, or null on the last page.
    #[serde(default, with = "optional_id")]
    #[schema(value_type = Option<String>)]
    pub next_after: Option<AccountId>,
}

/// The seed set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SeedList {
    /// The seeds, in increasing order.
    #[serde(with = "id_list")]
    #[schema(value_type = Vec<String>)]
    pub seeds: Vec<AccountId>,
}

/// A community and its size.
#[derive(Clone, Debug, PartialEq, Eq, Copy, Serialize, Deserialize, ToSchema)]
pub struct CommunitySize {
    /// The smallest account id in the community.
    #[serde(with = "id")]
    #[schema(value_type = String)]
    pub community: AccountId,
    /// The number of members.
    pub size: u64,
}

/// A page of the communities of accounts with edges.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CommunityPage {
    /// The communities, in no particular order.
    pub communities: Vec<CommunitySize>,
    /// The opaque value of `after` that requests the next page, or null on the last page.
    #[serde(default, with = "optional_id")]
    #[schema(value_type = Option<String>)]
    pub next_after: Option<AccountId>,
}

/// The reply to `GET /v1/epochs?from=&to=&step=`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SummarySeries<S = Summary> {
    /// The summaries, in increasing order of epoch.
    pub summaries: Vec<S>,
    /// The value of `from` that continues the series, or null at its end.
    pub next_from: Option<Epoch>,
}

/// The data of a `complete` event of `GET /v1/subscribe`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CompleteEvent {
    /// The summary.
    #[serde(flatten)]
    pub summary: Summary,
    /// The rows of the accounts that the subscription names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub accounts: Vec<AccountRow>,
    /// The rows of the communities that the subscription names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub communities: Vec<CommunityRow>,
    /// The epoch's changes, if the subscription asks for them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub changes: Option<Vec<super::Change>>,
}

/// One line of the reply to `GET /v1/epochs/{epoch}/export`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum ExportLine {
    /// An account with an edge or a rank.
    Account {
        /// The account.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        account: AccountId,
        /// The smallest account id in its community.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        community: AccountId,
        /// The exact integer rank.
        rank_units: u64,
        /// The number of its followers. Present only with `degrees=true`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        in_degree: Option<u32>,
        /// The number of accounts that it follows. Present only with `degrees=true`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        out_degree: Option<u32>,
    },
    /// A community with a topic.
    Community {
        /// The smallest account id in the community.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        community: AccountId,
        /// The `top_k` topics.
        trending: Vec<TopicCount>,
    },
    /// The last line. A reply without it is truncated.
    End {
        /// Always true.
        end: bool,
    },
}
