//! The summary of a complete epoch.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize, Serializer};
use utoipa::ToSchema;

use crate::api::{ResultStatus, ResultSummary};
use crate::text_format::{digest, id};
use crate::{AccountId, Epoch};

/// The summary of a complete epoch, as the API and the reference print it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Summary {
    /// Always `complete`.
    pub status: ResultStatus,
    /// The epoch.
    pub epoch: Epoch,
    /// When the epoch was sealed. It never decreases. The reference omits it.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        serialize_with = "serialize_time"
    )]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub sealed_at: Option<Timestamp>,
    /// The results.
    #[serde(flatten)]
    pub content: SummaryContent,
    /// The named results that a user's binary adds to the job.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub results: BTreeMap<String, ResultSummary>,
}

/// Always writes three decimals, so that the order of the strings is the order of the times.
pub(crate) fn serialize_time<S: Serializer>(
    time: &Option<Timestamp>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    time.map(|time| format!("{time:.3}")).serialize(serializer)
}

impl Summary {
    /// Creates the summary of `epoch`, without `sealed_at`.
    pub fn new(epoch: Epoch, content: SummaryContent) -> Self {
        Self {
            status: ResultStatus::Complete,
            epoch,
            sealed_at: None,
            content,
            results: BTreeMap::new(),
        }
    }
}

/// The part of a summary that the job computes. It is equal for consecutive idle epochs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SummaryContent {
    /// The number of events in this epoch, including those that changed nothing.
    pub event_count: u64,
    /// The number of directed edges.
    pub edge_count: u64,
    /// The number of accounts with edges.
    pub account_count: u64,
    /// The number of communities of accounts with edges.
    pub community_count: u64,
    /// The initial mass of each seed, or 0 without seeds.
    pub units_per_seed: u64,
    /// The sum of `rank_units` over all accounts.
    pub total_rank_units: u64,
    /// Checksums of the three whole results.
    pub digests: Digests,
    /// The `top_k` accounts with the highest nonzero rank. Ties go to the smaller id.
    pub top_ranks: Vec<RankRow>,
    /// The `top_k` largest communities of accounts with edges. Ties go to the smaller id.
    pub top_communities: Vec<CommunityRow>,
}

/// Wrapping sums over each whole result, written as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Digests {
    /// The sum of `mix(account) * weight(community)` over accounts with edges.
    #[serde(with = "digest")]
    #[schema(value_type = String)]
    pub communities: u64,
    /// The sum of `mix(account) * rank_units`.
    #[serde(with = "digest")]
    #[schema(value_type = String)]
    pub rank: u64,
    /// The sum of `fnv1a_64(topic) * weight(community) * count`.
    #[serde(with = "digest")]
    #[schema(value_type = String)]
    pub trending: u64,
}

/// An account and its rank.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RankRow {
    /// The account.
    #[serde(with = "id")]
    #[schema(value_type = String)]
    pub account: AccountId,
    /// The exact integer rank.
    pub rank_units: u64,
    /// `rank_units / total_rank_units`.
    pub rank: f64,
}

impl RankRow {
    /// Creates the row of `account`, normalizing `rank_units` by `total_rank_units`.
    pub fn new(account: AccountId, rank_units: u64, total_rank_units: u64) -> Self {
        Self {
            account,
            rank_units,
            rank: crate::normalize_rank(rank_units, total_rank_units),
        }
    }
}

/// A community and its trending topics.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CommunityRow {
    /// The smallest account id in the community.
    #[serde(with = "id")]
    #[schema(value_type = String)]
    pub community: AccountId,
    /// The number of members.
    pub size: u64,
    /// The `top_k` topics. Ties go to the smaller topic bytes.
    pub trending: Vec<TopicCount>,
}

/// A topic and its number of messages in the window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TopicCount {
    /// The topic. It is untrusted text.
    pub topic: String,
    /// The number of messages.
    pub count: u64,
}
