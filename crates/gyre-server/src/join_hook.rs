//! A step that must precede each join.

use std::sync::Arc;

use axum::{Extension, Router};
use gyre_service::control::ControlError;

/// An extension of the router. Its function may block, and runs after a leader has received a join, but
/// before the join can take effect. An error fails the request.
#[derive(Clone)]
pub struct JoinHook(pub Arc<dyn Fn() -> Result<(), String> + Send + Sync>);

impl JoinHook {
    /// Returns `router` with this hook before its joins.
    pub fn add_to_router(self, router: Router) -> Router {
        router.layer(Extension(self))
    }

    pub(crate) async fn prepare_join(self) -> Result<(), ControlError> {
        let result = tokio::task::spawn_blocking(move || self.0()).await;
        (result.unwrap_or_else(|error| Err(error.to_string()))).map_err(ControlError::Unavailable)
    }
}
