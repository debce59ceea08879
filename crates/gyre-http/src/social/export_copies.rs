//! Keeps the workers' [`ExportCopy`] for as long as its download runs.

use std::time::{Duration, Instant};

use gyre_dataflow::QueryError;
use gyre_model::Epoch;
use gyre_model::api::ErrorCode;
use gyre_node::Workers;
use gyre_social::{COPY_LIFETIME_EPOCHS, CopyContent, ExportCopy};
use tokio::sync::oneshot;

use super::export_leases::ExportLease;
use crate::{ApiError, JobContext};

const RENEWAL_INTERVAL_EPOCHS: Epoch = COPY_LIFETIME_EPOCHS / 4;

/// Dropping it deletes the copy.
pub(super) struct CopyGuard(#[expect(dead_code, reason = "only dropped")] oneshot::Sender<()>);

/// Makes `workers` start to copy the `content` of `epoch`, which takes `duration` and must end
/// within `retention_time`.
///
/// # Errors
///
/// Returns a 429 error if they have as many copies as they keep, or too many exports are running.
pub(super) async fn start_copy(
    context: &JobContext,
    workers: Workers,
    epoch: Epoch,
    content: CopyContent,
    (duration, retention_time): (Duration, Duration),
) -> Result<
    (
        ExportCopy<Workers, impl Fn() -> Epoch + Clone + use<>>,
        CopyGuard,
    ),
    ApiError,
> {
    let complete_epoch = context.node.watch_complete();
    let copy = ExportCopy {
        transport: workers,
        id: rand::random(),
        epoch,
        get_latest_epoch: move || complete_epoch.borrow().unwrap_or(0).max(epoch),
    };
    let (stop_sender, stop_receiver) = oneshot::channel();
    let (task_copy, node, epochs) = (copy.clone(), context.node.clone(), context.epochs.clone());
    let (start_sender, start_receiver) = oneshot::channel();
    // The task creates the copy, so that it also deletes it if this future is dropped meanwhile.
    tokio::spawn(async move {
        if let Err(error) = task_copy.reserve_copy(content).await {
            _ = start_sender.send(Err(describe_error(error)));
            return task_copy.cancel_reservation().await;
        }
        let start = async {
            let lease = ExportLease::acquire(&node, duration, retention_time).await?;
            task_copy
                .create_copy(content)
                .await
                .map_err(describe_error)?;
            Ok(lease)
        };
        let lease = start.await;
        _ = start_sender.send(lease.as_ref().map(drop).map_err(ApiError::clone));
        let fill = async {
            let Ok(_lease) = lease else {
                return;
            };
            let start_time = Instant::now();
            match task_copy.fill_copy().await {
                Ok(()) => {
                    let duration = start_time.elapsed();
                    tracing::info!(?content, ?duration, "copied epoch {epoch} for an export");
                }
                Err(error) => {
                    tracing::warn!(%error, "the workers could not copy epoch {epoch} for an export");
                    task_copy.delete_copy().await;
                }
            }
        };
        let renew = async {
            loop {
                let renewal_epoch = (task_copy.get_latest_epoch)() + RENEWAL_INTERVAL_EPOCHS;
                epochs.wait_until_announced(renewal_epoch).await;
                task_copy.renew_copy().await;
            }
        };
        tokio::select! {
            biased;
            _ = stop_receiver => task_copy.delete_copy().await,
            _ = futures::future::join(fill, renew) => {}
        }
    });
    (start_receiver.await).map_err(|error| ApiError::new(ErrorCode::Internal, error))??;
    Ok((copy, CopyGuard(stop_sender)))
}

fn describe_error(error: QueryError) -> ApiError {
    let message =
        "the workers already hold as many copies for large exports as they keep; retry later";
    match error {
        QueryError::Overloaded => ApiError::new(ErrorCode::Overloaded, message),
        error => error.into(),
    }
}
