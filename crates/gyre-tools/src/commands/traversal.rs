//! `gyre query rank` and `gyre query path`.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use gyre_model::AccountId;
use gyre_model::api::{
    Complete, PathReply, PathRequest, RankOrder, RankReply, RankRequest, TraversalDirection,
};
use serde::de::DeserializeOwned;

use crate::output::format_table;

const DIRECTIONS: &[&str] = &["forward", "reverse", "both"];

/// Returns a parser of the `names` that an enum has in JSON.
fn create_enum_parser<T>(names: &'static [&'static str]) -> impl TypedValueParser<Value = T>
where
    T: DeserializeOwned + Clone + Send + Sync + 'static,
{
    PossibleValuesParser::new(names).try_map(|name| serde_json::from_value(name.into()))
}

#[derive(clap::Args)]
pub(super) struct RankArgs {
    #[arg(value_name = "SEED", required = true)]
    seeds: Vec<AccountId>,
    /// Pass rank to followed accounts (forward), to followers (reverse), or to both
    #[arg(long, default_value = "both", value_parser = create_enum_parser::<TraversalDirection>(DIRECTIONS))]
    direction: TraversalDirection,
    /// Number of iterations
    #[arg(long, default_value_t = RankRequest::DEFAULT_ITERATIONS)]
    iterations: u64,
    /// Initial mass of each seed; more units reach more accounts
    #[arg(long, default_value_t = RankRequest::DEFAULT_UNITS_PER_SEED)]
    units_per_seed: u64,
    /// Most accounts to list
    #[arg(long, default_value_t = RankRequest::DEFAULT_LIMIT)]
    limit: u64,
    /// Value by which the accounts descend
    #[arg(
        long, default_value = "rank_units_per_degree",
        value_parser = create_enum_parser::<RankOrder>(&["rank_units_per_degree", "rank_units"]),
    )]
    order_by: RankOrder,
}

impl RankArgs {
    pub fn to_request(&self) -> RankRequest {
        RankRequest {
            seeds: self.seeds.clone(),
            direction: self.direction,
            iterations: self.iterations,
            units_per_seed: self.units_per_seed,
            limit: self.limit,
            order_by: self.order_by,
        }
    }
}

#[derive(clap::Args)]
pub(super) struct PathArgs {
    from: AccountId,
    to: AccountId,
    /// Continue to followed accounts (forward), to followers (reverse), or to both
    #[arg(long, default_value = "both", value_parser = create_enum_parser::<TraversalDirection>(DIRECTIONS))]
    direction: TraversalDirection,
    /// Most edges of the path
    #[arg(long, default_value_t = PathRequest::DEFAULT_MAX_HOPS)]
    max_hops: u64,
    /// Greatest sum of the in-degree and the out-degree of an inner account
    #[arg(long, default_value_t = PathRequest::DEFAULT_MAX_DEGREE)]
    max_degree: u64,
}

impl PathArgs {
    pub fn to_request(&self) -> PathRequest {
        PathRequest {
            from: self.from,
            to: self.to,
            direction: self.direction,
            max_hops: self.max_hops,
            max_degree: self.max_degree,
        }
    }
}

pub(super) fn format_rank(reply: &Complete<RankReply>) -> String {
    let rows = (reply.value.accounts.iter())
        .map(|row| [row.account, row.rank_units, row.degree].map(|value| value.to_string()));
    let table = format_table(["ACCOUNT", "RANK UNITS", "DEGREE"], rows);
    format!("epoch {}\n{table}", reply.epoch)
}

pub(super) fn format_path(request: &PathRequest, reply: &Complete<PathReply>) -> String {
    let text = match &reply.value.path {
        Some(path) => Vec::from_iter(path.iter().map(ToString::to_string)).join(" "),
        None => format!(
            "no path within --max-hops {} and --max-degree {}",
            request.max_hops, request.max_degree
        ),
    };
    format!("epoch {}\n{text}", reply.epoch)
}
