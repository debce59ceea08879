//! Enforces the revocation of a token or an origin on requests that a node has admitted.
//!
//! A node admits a request by its own view, which is arbitrarily old after a pause or a partition.
//! So a quorum read that starts after the request's arrival precedes its effect or its reply.

use std::pin::pin;

use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Request};
use axum::http::header;
use axum::middleware::Next;
use axum::response::Response;
use axum::{BoxError, Extension};
use futures::future::try_join;
use futures::{FutureExt, StreamExt};
use gyre_model::api::ErrorCode;
use gyre_node::NodeHandle;
use gyre_protocol::control::ClusterSettings;

use super::local_token::{is_recovery_token, is_unregistered_local_token};
use super::policy::{Confirmation, get_confirmation};
use super::{
    check_allowed_origin, create_refusal_converter, create_unconfirmed_error,
    create_unknown_token_error, get_header,
};
use crate::ApiError;

/// The settings by which a request was admitted. Handlers extract it as an [`Extension`].
#[derive(Clone)]
pub(crate) struct AccessGrant {
    pub(super) node: NodeHandle,
    /// `None` in a cluster without tokens.
    pub(super) token_key: Option<String>,
    pub(super) foreign_origin: Option<String>,
}

impl AccessGrant {
    /// Fails if `settings` would not admit the request.
    pub fn check_settings(&self, settings: &ClusterSettings) -> Result<(), ApiError> {
        if let Some(key) = &self.token_key
            && !settings.values.contains_key(key)
        {
            let is_local = is_unregistered_local_token(&self.node, Some(settings), key);
            return Err(match settings.is_final && !is_local {
                true => create_unknown_token_error(),
                false => create_unconfirmed_error("the bearer token"),
            });
        }
        (self.foreign_origin.iter()).try_for_each(|origin| check_allowed_origin(settings, origin))
    }

    /// Fails if a revocation was committed before the call, or if no quorum answers.
    pub async fn confirm_validity(&self) -> Result<(), ApiError> {
        if !self.is_revocable() {
            return Ok(());
        }
        let settings = self.node.read_cluster_settings().await;
        self.check_settings(&*settings.map_err(|_| create_unconfirmed_error("access"))?)
    }

    /// Like [`Self::confirm_validity`], but a recovery token needs no quorum. Nor does any token of the
    /// bundle on a node without settings, which has nothing to show but its wait for an activation.
    async fn confirm_unless_recovery(&self) -> Result<(), ApiError> {
        let (Some(settings), _) = self.node.find_cluster_settings().await? else {
            return Ok(());
        };
        if (self.token_key.as_ref())
            .is_some_and(|key| is_recovery_token(&self.node, &settings, key))
        {
            return Ok(());
        }
        let message = "this node reaches no metadata quorum, so it cannot rule out a revocation of the \
                       bearer token; retry, or use another node; an operator can diagnose that with the \
                       admin token of the bundle or of --admin-token-file";
        let settings = self.node.read_cluster_settings().await;
        self.check_settings(&*settings.map_err(|_| ApiError::new(ErrorCode::Unavailable, message))?)
    }

    fn is_revocable(&self) -> bool {
        self.token_key.is_some() || self.foreign_origin.is_some()
    }

    fn check_view(&self) -> Result<(), ApiError> {
        let settings = self.node.get_cluster_settings();
        settings.map_or(Ok(()), |settings| self.check_settings(&settings))
    }

    /// Returns the output of `read`, unless this node learns of a revocation first.
    async fn run_until_revoked<T>(&self, read: impl Future<Output = T>) -> Result<T, ApiError> {
        let (mut views, mut read) = (self.node.watch_view(), pin!(read));
        loop {
            self.check_view()?;
            tokio::select! {
                // A node adopts a view before the epochs that complete after it.
                output = &mut read => return self.check_view().map(|()| output),
                Ok(()) = views.changed() => {}
            }
        }
    }

    /// Makes a revocation end a subscription, and fail a download.
    fn guard_stream(self, response: Response) -> Response {
        if response.body().size_hint().exact().is_some() {
            return response;
        }
        let is_subscription =
            get_header(response.headers(), header::CONTENT_TYPE) == Some("text/event-stream");
        response.map(|body| {
            let mut chunks = body.into_data_stream();
            Body::from_stream(async_stream::stream! {
                let error = loop {
                    match self.run_until_revoked(chunks.next()).await {
                        Ok(Some(chunk)) => yield chunk.map_err(BoxError::from),
                        Ok(None) => return,
                        Err(error) => break error,
                    }
                };
                if !is_subscription {
                    yield Err(error.into());
                }
            })
        })
    }
}

/// Middleware that confirms a request's [`AccessGrant`]. It must be inside the check for undeclared
/// input, which can wait for the client.
///
/// A handler that changes something is never canceled, because a refusal means that it had no effect.
pub(crate) async fn enforce_revocations(
    Extension(grant): Extension<AccessGrant>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if !grant.is_revocable() {
        return Ok(next.run(request).await);
    }
    let has_token = grant.token_key.is_some();
    let response =
        match get_confirmation(request.method(), route.as_str(), request.uri(), has_token) {
            Confirmation::InHandler => return Ok(next.run(request).await),
            Confirmation::BeforeHandler => {
                (grant.confirm_validity().await).map_err(create_refusal_converter(&request))?;
                return Ok(next.run(request).await);
            }
            Confirmation::Never => grant.run_until_revoked(next.run(request)).await?,
            Confirmation::UnlessRecovery => {
                let read = try_join(grant.confirm_unless_recovery(), next.run(request).map(Ok));
                grant.run_until_revoked(read).await??.1
            }
            Confirmation::BeforeReply => {
                let read = try_join(grant.confirm_validity(), next.run(request).map(Ok));
                grant.run_until_revoked(read).await??.1
            }
        };
    Ok(grant.guard_stream(response))
}
