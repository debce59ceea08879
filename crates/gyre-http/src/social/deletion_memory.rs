//! Charges a batch for the edges that its `delete_account` events remove, which are not in the batch.

use gyre_model::GraphEvent;
use gyre_model::api::ErrorCode;
use gyre_social::Reader;

use super::{SocialApi, decode_batch};
use crate::ApiError;

/// The peak memory per removed edge on the worker of the deleted account.
const OWNER_BYTES_PER_EDGE: u64 = 70;

/// The same on the worker of the other account, if that loses its last edge.
const NEIGHBOR_BYTES_PER_EDGE: u64 = 330;

/// The memory, spread over all nodes, that the budget of pending input allows for an event.
const BUDGETED_BYTES_PER_EVENT: u64 = 900;

impl SocialApi {
    /// Returns the number of events that need as much memory as the deletions in `payload`, or 0 if
    /// memory does not limit the input.
    ///
    /// It reads the degrees of the last complete epoch. Later edges are in the budget as pending input.
    pub async fn count_implied_events(&self, payload: &[u8]) -> Result<u64, ApiError> {
        let (batch, view) = (decode_batch(payload)?, self.context.jobs.get_view());
        if view.max_pending_bytes.is_none() || !batch.may_have_deletions() {
            return Ok(0);
        }
        let mut accounts = Vec::from_iter(batch.graph_events().filter_map(|event| match event {
            GraphEvent::DeleteAccount { source } => Some(source),
            _ => None,
        }));
        accounts.sort_unstable();
        accounts.dedup();
        let edge_count = self.sum_degrees(&accounts).await.map_err(|error| {
            let message = format!("the memory that delete_account needs is unknown: {error}");
            ApiError::new(ErrorCode::Refused, message)
        })?;
        // The budget is a multiple of the least headroom, and one node may own all of `accounts`.
        let is_host = |&&node: &&_| view.hosted_workers(node).next().is_some();
        let host_count = view.nodes.keys().filter(is_host).count() as u64;
        let bytes_per_edge = OWNER_BYTES_PER_EDGE * host_count + NEIGHBOR_BYTES_PER_EDGE;
        Ok(edge_count * bytes_per_edge / BUDGETED_BYTES_PER_EVENT)
    }

    async fn sum_degrees(&self, accounts: &[u64]) -> Result<u64, ApiError> {
        let summary = self.context.epochs.get_latest(true).await?;
        let reader = Reader::new(self.context.history.select_workers(&summary).await?);
        Ok(reader.sum_degrees(summary.epoch, accounts).await?)
    }
}
