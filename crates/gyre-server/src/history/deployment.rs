//! The snapshot from which a new deployment starts, which the coordinator writes.

use std::sync::Arc;

use gyre_model::Epoch;
use gyre_service::control::{AdminCommand, ClusterView, InputSnapshot, RolloutPhase};
use tokio::time::sleep;

use super::MAINTENANCE_INTERVAL;
use super::coordinator::{Coordinator, is_retryable};

/// The interrupted snapshots after which a deployment replays the log instead.
const MAX_ATTEMPT_COUNT: usize = 5;

/// Returns the number of the deployment that waits for a snapshot, and the snapshot's `next_epoch`.
fn find_request(view: &ClusterView) -> Option<(u64, Epoch)> {
    let rollout = view.get_pending_rollout()?;
    match rollout.phase {
        RolloutPhase::Snapshotting { next_epoch } => Some((rollout.request.number, next_epoch)),
        _ => None,
    }
}

/// Starts the candidate of each deployment that waits for a snapshot, while this node coordinates.
pub(super) async fn write_snapshots(coordinator: Arc<Coordinator>) {
    let get_request = || find_request(&*coordinator.get_view().ok()?);
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        let Some(request @ (number, next_epoch)) = get_request() else {
            continue;
        };
        let start_candidate = async {
            let snapshot = try_snapshot(&coordinator, next_epoch).await;
            let command = AdminCommand::StartCandidate { number, snapshot };
            loop {
                _ = coordinator
                    .environment
                    .node
                    .administer(command.clone())
                    .await;
                sleep(MAINTENANCE_INTERVAL).await;
            }
        };
        let wait_for_next_phase = async {
            while get_request() == Some(request) {
                sleep(MAINTENANCE_INTERVAL).await;
            }
        };
        tokio::select! {
            () = start_candidate => {}
            () = wait_for_next_phase => {}
        }
        *coordinator.stall_cause.lock() = None;
    }
}

/// Returns `None` if no snapshot can be written, as when the log refuses input. A snapshot only
/// saves time, and the deployment may be the remedy for that very failure.
async fn try_snapshot(coordinator: &Coordinator, next_epoch: Epoch) -> Option<InputSnapshot> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let wait_for_stall = async {
            loop {
                sleep(MAINTENANCE_INTERVAL).await;
                if let Some(cause) = coordinator.stall_cause.lock().clone() {
                    return cause;
                }
            }
        };
        let (error, is_stalled) = tokio::select! {
            result = coordinator.write_snapshot(next_epoch) => match result {
                Ok(snapshot) => return Some(snapshot),
                Err(error) => (error, false),
            },
            cause = wait_for_stall => (cause, true),
        };
        tracing::warn!(%error, "cannot write the snapshot for a deployment");
        if is_stalled || !is_retryable(&error) {
            break;
        }
        sleep(MAINTENANCE_INTERVAL).await;
    }
    None
}
