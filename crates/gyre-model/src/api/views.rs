//! The definitions and the results of views.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::text_format::{id, id_list, optional_id};
use crate::{AccountId, Epoch, ViewDefinition, ViewRule, mix};

/// The reply to `PUT` and `DELETE /v1/views/{name}`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ViewReceipt {
    /// The first epoch that reflects the change.
    pub epoch: Epoch,
}

/// A view's definition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NamedView {
    /// The view's name.
    pub name: String,
    /// The condition that its accounts match.
    #[serde(rename = "where")]
    pub condition: String,
    /// The least number of accounts in a listed group.
    pub min_size: u64,
    /// The sum of the matching accounts' degrees above which it overflows.
    pub max_degree_sum: u64,
}

impl From<ViewDefinition> for NamedView {
    fn from(ViewDefinition { name, rule }: ViewDefinition) -> Self {
        Self {
            name,
            condition: rule.condition,
            min_size: rule.min_size,
            max_degree_sum: rule.max_degree_sum,
        }
    }
}

impl From<NamedView> for ViewDefinition {
    fn from(view: NamedView) -> Self {
        let rule = ViewRule {
            condition: view.condition,
            min_size: view.min_size,
            max_degree_sum: view.max_degree_sum,
        };
        let name = view.name;
        Self { name, rule }
    }
}

/// A view at one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ViewState {
    /// The definition in force.
    #[serde(flatten)]
    pub definition: NamedView,
    /// Whether the matching accounts exceed `max_degree_sum`. The counts are then 0.
    pub overflow: bool,
    /// The number of groups.
    pub group_count: u64,
    /// The number of accounts in those groups.
    pub account_count: u64,
}

/// The reply to `GET /v1/views`, and with [`ViewState`] to `GET /v1/epochs/{epoch}/views`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ViewList<View = NamedView> {
    /// The views, in order of name.
    pub views: Vec<View>,
}

/// A weakly connected component of the accounts that match a view's condition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupRow {
    /// The smallest account id in the group.
    #[serde(with = "id")]
    #[schema(value_type = String)]
    pub group: AccountId,
    /// The number of members.
    pub size: u64,
    /// The directed edges between members.
    pub internal_edges: u64,
    /// The edges from another account to a member.
    pub inbound_edges: u64,
    /// The edges from a member to another account.
    pub outbound_edges: u64,
}

impl GroupRow {
    /// Returns the group's share in a view's digest. `member_hash` is the wrapping sum of
    /// `mix(account)` over its members.
    pub fn compute_hash(&self, member_hash: u64) -> u64 {
        let fields = [
            self.group,
            self.size,
            self.internal_edges,
            self.inbound_edges,
            self.outbound_edges,
        ];
        (fields.into_iter()).fold(member_hash, |hash, field| mix(hash ^ field))
    }
}

/// A page of a view's groups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupPage {
    /// Whether the matching accounts exceed `max_degree_sum`. There are then no groups.
    pub overflow: bool,
    /// The groups, largest first. Ties go to the smaller id.
    pub groups: Vec<GroupRow>,
    /// The value of `after` that requests the next page, or null on the last page.
    #[serde(default, with = "optional_id")]
    #[schema(value_type = Option<String>)]
    pub next_after: Option<AccountId>,
}

/// A topic, and the number of a group's members who used it in the window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TopicAuthors {
    /// The topic.
    pub topic: String,
    /// The number of distinct members.
    pub author_count: u64,
}

/// A group with its topics.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupDetails {
    /// The size and the edges.
    #[serde(flatten)]
    pub row: GroupRow,
    /// The `top_k` topics by `author_count`. Ties go to the smaller bytes.
    pub trending: Vec<TopicAuthors>,
}

/// A page of the members of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupMemberPage {
    /// The smallest account id in the group.
    #[serde(with = "id")]
    #[schema(value_type = String)]
    pub group: AccountId,
    /// The members, in ascending order.
    #[serde(with = "id_list")]
    #[schema(value_type = Vec<String>)]
    pub members: Vec<AccountId>,
    /// The value of `after` that requests the next page, or null on the last page.
    #[serde(default, with = "optional_id")]
    #[schema(value_type = Option<String>)]
    pub next_after: Option<AccountId>,
}

/// An account in a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupMembership {
    /// The smallest account id in its group.
    #[serde(with = "id")]
    #[schema(value_type = String)]
    pub group: AccountId,
    /// The account.
    #[serde(with = "id")]
    #[schema(value_type = String)]
    pub account: AccountId,
}

/// A page of the accounts in all groups of a view.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MembershipPage {
    /// Whether the matching accounts exceed `max_degree_sum`. There are then no accounts.
    pub overflow: bool,
    /// The accounts, in ascending order.
    pub accounts: Vec<GroupMembership>,
    /// The value of `after` that requests the next page, or null on the last page.
    #[serde(default, with = "optional_id")]
    #[schema(value_type = Option<String>)]
    pub next_after: Option<AccountId>,
}
