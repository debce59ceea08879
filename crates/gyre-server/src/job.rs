//! The interface between the job-independent routes and one job.

use axum::http::Uri;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use gyre_cluster::NodeHandle;
use gyre_cluster::control::Summary;
use gyre_model::Epoch;
use serde_json::value::RawValue;
use utoipa_axum::router::OpenApiRouter;

use crate::body::BodyBudget;
use crate::{ApiError, EpochTracker, Scope};

/// What a [`JobApi`] is built from.
pub struct JobContext {
    /// The local node.
    pub node: NodeHandle,
    /// The complete epochs.
    pub epochs: EpochTracker,
    pub(crate) body_budget: BodyBudget,
}

/// The part of the HTTP API that depends on the job.
pub trait JobApi: Send + Sync + 'static {
    /// Validates the `body` of `POST /v1/events` and converts it to the job's input encoding.
    ///
    /// `media_type` is the request's `Content-Type` without parameters, or empty. Equal bodies must
    /// give equal payloads, because the log recognizes a retry by its payload.
    fn encode_batch(&self, media_type: &str, body: Bytes) -> Result<EncodedBatch, ApiError>;

    /// Converts the job's output for a complete epoch to JSON on one line.
    fn render_summary(&self, summary: &Summary) -> Result<Box<RawValue>, ApiError>;

    /// Interprets the job's own query parameters in the `uri` of `GET /v1/subscribe`.
    fn open_subscription(&self, uri: &Uri) -> Result<Box<dyn Subscription>, ApiError>;

    /// Returns the job's own routes. Every valid token can call them.
    fn create_routes(&self) -> OpenApiRouter;
}

/// A batch that is ready for the input log.
pub struct EncodedBatch {
    /// The events, as the job's dataflow decodes them.
    pub payload: Bytes,
    /// The number of events in `payload`.
    pub event_count: u32,
    /// The scope that a token needs in order to send these events.
    pub required_scope: Scope,
}

/// Produces the data of one subscriber's events, each as JSON on one line.
pub trait Subscription: Send + Sync {
    /// Returns the data of the `complete` event for `summary`.
    fn render_complete<'a>(
        &'a self,
        summary: &'a Summary,
    ) -> BoxFuture<'a, Result<String, ApiError>>;

    /// Returns the epoch and the data of each `provisional` event. It may skip iterations.
    fn stream_provisional(&self) -> BoxStream<'static, (Epoch, String)>;
}
