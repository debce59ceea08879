//! Work that counts against a limit until it has ended, also if its client disconnects.

use std::sync::Arc;
use std::time::Duration;

use gyre_model::api::ErrorCode;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::ApiError;

/// The wait for a permit after which a request is answered with 429.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs `work` to its end and then drops `permit`, also if the returned future is dropped first.
/// Another service or node goes on with a request for which nobody waits.
pub(crate) async fn run_with_permit<T: Send + 'static>(
    permit: impl Send + 'static,
    work: impl Future<Output = Result<T, ApiError>> + Send + 'static,
) -> Result<T, ApiError> {
    let task = tokio::spawn(async move {
        let _permit = permit;
        work.await
    });
    (task.await).map_err(|error| ApiError::new(ErrorCode::Internal, error))?
}

/// Like [`run_with_permit`] with a permit of `limit`, or else returns a 429 error about `subject`.
pub(crate) async fn run_within_limit<T: Send + 'static>(
    limit: &Arc<Semaphore>,
    subject: &str,
    work: impl Future<Output = Result<T, ApiError>> + Send + 'static,
) -> Result<T, ApiError> {
    let permit = timeout(QUEUE_TIMEOUT, Arc::clone(limit).acquire_owned()).await;
    let permit = permit.map_err(|_| {
        let message = format!("this node already reads as many {subject} as it can; retry");
        ApiError::new(ErrorCode::Overloaded, message)
    })?;
    run_with_permit(permit, work).await
}
