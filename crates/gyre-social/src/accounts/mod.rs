//! Queries about the edges, seeds and ranks of accounts.

mod client;
mod copy;
mod handler;

use gyre_model::AccountId;
use serde::{Deserialize, Serialize};

pub use client::*;
pub(crate) use copy::AccountCopy;
pub use handler::AccountHandler;

use crate::communities::LocalCommunity;
use crate::graph::{Direction, Vertex};

/// What the worker of an account knows about it at one epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AccountValues {
    pub community: LocalCommunity,
    pub rank_units: u64,
    pub in_degree: u32,
    pub out_degree: u32,
}

/// One account of an export.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExportedAccount {
    pub account: AccountId,
    pub community: AccountId,
    pub rank_units: u64,
    pub in_degree: u32,
    pub out_degree: u32,
}

/// The position of an edge among one worker's out-neighbor lists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EdgeCursor {
    index: u32,
    target: Vertex,
}

/// Some items of one worker, and the cursor from which the rest start.
pub type Chunk<Item, Cursor> = (Vec<Item>, Option<Cursor>);

#[derive(Serialize, Deserialize)]
enum Request {
    /// Replies with the [`AccountValues`] of the first local accounts.
    GetValues(Vec<AccountId>),
    /// Replies with the local index, if any, of each account.
    FindIndexes(Vec<AccountId>),
    /// Replies with the id of each local vertex.
    GetIds(Vec<Vertex>),
    /// Like `GetIds`, as part of an export.
    ExportIds(Vec<Vertex>),
    /// Replies with a [`Chunk`] of at most `limit` neighbors from `start`.
    ListNeighbors {
        account: AccountId,
        direction: Direction,
        start: Vertex,
        limit: usize,
    },
    /// Replies with a [`Chunk`] of the ids of the local seeds, or of those without edges.
    ListSeeds {
        start_index: u32,
        is_isolated_only: bool,
    },
    /// Replies with a [`Chunk`] of the accounts that have an edge or a rank.
    ExportAccounts { start_index: u32 },
    /// Replies with a [`Chunk`] of the source id and some targets of accounts.
    ExportEdges(EdgeCursor),
    /// Replies with estimates of the local part of the rank summary.
    EstimateSummary,
    /// Replies with estimates of the rank of a local account.
    EstimateRank(AccountId),
}
