//! Estimates of the epochs in flight.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use gyre_model::Epoch;
use gyre_model::api::{Provisional, ProvisionalAccountReply, ProvisionalReply};
use gyre_node::NodeHandle;
use gyre_social::Reader;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::SocialApi;
use super::queries::AccountPath;
use crate::ApiError;
use crate::epoch_request::EstimateParameters;
use crate::extract::{Path, Query};
use crate::job::pause_after_sample;

/// Samples the workers once for all of a node's subscribers, and only while there are any.
pub(super) struct ProvisionalFeed {
    samples: watch::Sender<ProvisionalReply>,
    new_subscriber: Arc<Notify>,
}

impl ProvisionalFeed {
    /// Spawns the sampling task.
    pub fn start(node: NodeHandle) -> Self {
        let feed = Self {
            samples: watch::Sender::default(),
            new_subscriber: Arc::default(),
        };
        let (samples, new_subscriber) = (feed.samples.clone(), Arc::clone(&feed.new_subscriber));
        tokio::spawn(async move {
            loop {
                new_subscriber.notified().await;
                while !samples.is_closed() {
                    let start = Instant::now();
                    // An estimate may be skipped, so a failed sample is an empty one.
                    let sample = read_estimates(&node).await.unwrap_or_default();
                    if *samples.borrow() != sample {
                        samples.send_replace(sample);
                    }
                    pause_after_sample(start, &node).await;
                }
                samples.send_replace(ProvisionalReply::default());
            }
        });
        feed
    }

    /// Returns a receiver of the newest sample.
    pub fn subscribe(&self) -> watch::Receiver<ProvisionalReply> {
        let receiver = self.samples.subscribe();
        self.new_subscriber.notify_one();
        receiver
    }
}

/// Removes the estimates through `complete_epoch`, which a restored worker has while it replays.
pub(super) fn remove_complete_epochs<T>(
    estimates: &mut Vec<Provisional<T>>,
    complete_epoch: Option<Epoch>,
) {
    estimates.retain(|estimate| Some(estimate.epoch) > complete_epoch);
}

async fn read_estimates(node: &NodeHandle) -> Result<ProvisionalReply, ApiError> {
    Ok(Reader::new(node.get_workers().await?)
        .get_provisional()
        .await?)
}

/// Get the estimates of the epochs in flight.
#[utoipa::path(
    get, path = "/v1/provisional", tag = "results", params(EstimateParameters),
    responses((status = 200, description = "Estimates, which may change.", body = ProvisionalReply)),
)]
pub(super) async fn get_provisional(
    State(social): State<Arc<SocialApi>>,
    Query(EstimateParameters { allow_stale }): Query<EstimateParameters>,
) -> Result<Json<ProvisionalReply>, ApiError> {
    let mut reply = read_estimates(&social.context.node).await?;
    let latest = social.context.node.get_latest(allow_stale).await?;
    remove_complete_epochs(&mut reply.results, latest.map(|summary| summary.epoch));
    Ok(Json(reply))
}

/// Get the estimates for one account.
#[utoipa::path(
    get, path = "/v1/provisional/accounts/{id}", tag = "results", params(AccountPath, EstimateParameters),
    responses((status = 200, description = "Estimates, which may change.", body = ProvisionalAccountReply)),
)]
pub(super) async fn get_provisional_account(
    State(social): State<Arc<SocialApi>>,
    Query(EstimateParameters { allow_stale }): Query<EstimateParameters>,
    Path(AccountPath { id }): Path<AccountPath>,
) -> Result<Json<ProvisionalAccountReply>, ApiError> {
    let reader = Reader::new(social.context.node.get_workers().await?);
    let mut reply = reader.get_provisional_account(id).await?;
    let latest = social.context.node.get_latest(allow_stale).await?;
    remove_complete_epochs(&mut reply.results, latest.map(|summary| summary.epoch));
    Ok(Json(reply))
}
