//! Replies about epochs in flight.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{CommunitySize, ResultStatus};
use crate::text_format::id;
use crate::{AccountId, Epoch, RankRow};

/// The reply to `GET /v1/provisional`.
#[derive(Clone, Debug, PartialEq, Default, Serialize, Deserialize, ToSchema)]
pub struct ProvisionalReply {
    /// One entry per loop and epoch in flight. It is empty while the job is idle.
    pub results: Vec<Provisional<ProvisionalResult>>,
}

/// The reply to `GET /v1/provisional/accounts/{id}`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProvisionalAccountReply {
    /// The account.
    #[serde(with = "id")]
    #[schema(value_type = String)]
    pub account: AccountId,
    /// One entry per loop and epoch in flight. It is empty while the job is idle.
    pub results: Vec<Provisional<ProvisionalAccountValue>>,
}

/// The data of a `provisional` event of `GET /v1/subscribe`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProvisionalEvent {
    /// The estimate.
    #[serde(flatten)]
    pub estimate: Provisional<ProvisionalResult>,
    /// The estimates for the accounts that the subscription names, each with its own label.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub accounts: Vec<ProvisionalAccountReply>,
}

/// An estimate labeled with its epoch and iteration. It may change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Provisional<T> {
    /// Always `provisional`.
    pub status: ResultStatus,
    /// The epoch in flight.
    pub epoch: Epoch,
    /// The last finished iteration of the loop.
    pub iteration: u32,
    /// The estimate.
    #[serde(flatten)]
    pub value: T,
}

impl<T> Provisional<T> {
    /// Labels `value` as the estimate of `epoch` after `iteration`.
    pub fn new(epoch: Epoch, iteration: u32, value: T) -> Self {
        Self {
            status: ResultStatus::Provisional,
            epoch,
            iteration,
            value,
        }
    }
}

/// The estimate of one loop.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum ProvisionalResult {
    /// The rank loop.
    Rank {
        /// The accounts with the highest estimated rank. The list may be sampled.
        top_ranks: Vec<RankRow>,
    },
    /// The communities loop.
    Communities {
        /// The largest groups of accounts known to be connected. The list may be sampled.
        top_communities: Vec<CommunitySize>,
    },
}

/// The estimate of one loop for one account.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum ProvisionalAccountValue {
    /// The rank loop.
    Rank {
        /// The estimated integer rank.
        rank_units: u64,
    },
    /// The communities loop.
    Communities {
        /// The estimated community.
        #[serde(with = "id")]
        #[schema(value_type = String)]
        community: AccountId,
    },
}
