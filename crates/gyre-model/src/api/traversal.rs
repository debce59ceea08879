//! Queries that traverse the graph from a few accounts.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::AccountId;
use crate::text_format::{self, id, id_list};

/// The edges that a traversal follows from an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TraversalDirection {
    /// To the accounts that it follows.
    Forward,
    /// To its followers.
    Reverse,
    /// To both. A mutual follow counts once.
    #[default]
    Both,
}

/// The value by which a rank query orders its accounts, descending. Ties go to the smaller id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RankOrder {
    /// `rank_units / max(degree, 1)`, as an exact fraction.
    #[default]
    RankUnitsPerDegree,
    /// `rank_units`.
    RankUnits,
}

/// The body of `POST /v1/epochs/{epoch}/rank`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RankRequest {
    /// From 1 to 10,000 accounts. A repeated one counts once.
    #[serde(with = "id_list")]
    #[schema(value_type = Vec<String>)]
    pub seeds: Vec<AccountId>,
    /// The edges along which rank flows. The default is `both`.
    #[serde(default)]
    pub direction: TraversalDirection,
    /// The number of iterations, from 1 to 200. The default is 8.
    #[serde(default = "get_constant::<{ RankRequest::DEFAULT_ITERATIONS }>")]
    pub iterations: u64,
    /// The initial mass of each seed, from 1 to 2^40. The default is 262,144.
    #[serde(default = "get_constant::<{ RankRequest::DEFAULT_UNITS_PER_SEED }>")]
    pub units_per_seed: u64,
    /// The most accounts in the reply, from 1 to 10,000. The default is 100.
    #[serde(default = "get_constant::<{ RankRequest::DEFAULT_LIMIT }>")]
    pub limit: u64,
    /// The order of the reply. The default is `rank_units_per_degree`.
    #[serde(default)]
    pub order_by: RankOrder,
}

fn get_constant<const VALUE: u64>() -> u64 {
    VALUE
}

fn check_range(name: &str, value: u64, range: RangeInclusive<u64>) -> Result<(), String> {
    let (min, max) = (range.start(), range.end());
    match range.contains(&value) {
        true => Ok(()),
        false => Err(format!(
            "{name} must be between {min} and {max}, got {value}"
        )),
    }
}

impl RankRequest {
    /// The default of `iterations`.
    pub const DEFAULT_ITERATIONS: u64 = 8;
    /// The default of `units_per_seed`.
    pub const DEFAULT_UNITS_PER_SEED: u64 = 1 << 18;
    /// The default of `limit`.
    pub const DEFAULT_LIMIT: u64 = 100;

    /// Creates the request for `seeds` with all defaults.
    pub fn new(seeds: Vec<AccountId>) -> Self {
        Self {
            seeds,
            direction: TraversalDirection::default(),
            iterations: Self::DEFAULT_ITERATIONS,
            units_per_seed: Self::DEFAULT_UNITS_PER_SEED,
            limit: Self::DEFAULT_LIMIT,
            order_by: RankOrder::default(),
        }
    }

    /// Checks the limits, within which 100 times any mass and every `rank_units` fit 64 bits.
    ///
    /// # Errors
    ///
    /// Returns a message that names the first field outside its limits.
    pub fn validate(&self) -> Result<(), String> {
        check_range("the length of seeds", self.seeds.len() as u64, 1..=10_000)?;
        check_range("iterations", self.iterations, 1..=200)?;
        check_range("units_per_seed", self.units_per_seed, 1..=1 << 40)?;
        check_range("limit", self.limit, 1..=10_000)
    }
}

/// An account with its rank from the seeds of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RankedAccount {
    /// The account.
    #[serde(with = "id")]
    #[schema(value_type = String)]
    pub account: AccountId,
    /// The exact integer rank.
    pub rank_units: u64,
    /// The number of its neighbors in the request's direction.
    pub degree: u64,
}

/// The reply to a [`RankRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RankReply {
    /// The first accounts whose rank is not 0, seeds included.
    pub accounts: Vec<RankedAccount>,
}

/// The query parameters of `GET /v1/epochs/{epoch}/path`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PathRequest {
    /// The first account.
    #[serde(with = "id")]
    #[param(value_type = String)]
    pub from: AccountId,
    /// The last account.
    #[serde(with = "id")]
    #[param(value_type = String)]
    pub to: AccountId,
    /// The edges that the path may follow. The default is `both`.
    #[serde(default)]
    #[param(inline)]
    pub direction: TraversalDirection,
    /// The most edges of the path, up to 100. The default is 6.
    #[serde(default = "get_constant::<{ PathRequest::DEFAULT_MAX_HOPS }>")]
    pub max_hops: u64,
    /// The greatest `in_degree + out_degree` of an inner account. The default is 1,000.
    #[serde(default = "get_constant::<{ PathRequest::DEFAULT_MAX_DEGREE }>")]
    pub max_degree: u64,
}

impl PathRequest {
    /// The default of `max_hops`.
    pub const DEFAULT_MAX_HOPS: u64 = 6;
    /// The default of `max_degree`.
    pub const DEFAULT_MAX_DEGREE: u64 = 1000;

    /// Creates the request for a path between `from` and `to` with all defaults.
    pub fn new(from: AccountId, to: AccountId) -> Self {
        Self {
            from,
            to,
            direction: TraversalDirection::default(),
            max_hops: Self::DEFAULT_MAX_HOPS,
            max_degree: Self::DEFAULT_MAX_DEGREE,
        }
    }

    /// Checks the limits.
    ///
    /// # Errors
    ///
    /// Returns a message that names the field outside its limits.
    pub fn validate(&self) -> Result<(), String> {
        check_range("max_hops", self.max_hops, 0..=100)
    }
}

/// The reply to a [`PathRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PathReply {
    /// Of the shortest paths, the one with the smallest ids from `from` on, or null if there is none.
    #[schema(value_type = Option<Vec<String>>, required)]
    pub path: Option<Vec<text_format::AccountId>>,
}
