//! Refuses a new version of the job that could not equal a run over all input.

use gyre_model::api::ErrorCode;
use gyre_model::{Epoch, RankScale};
use gyre_service::control::{ClusterView, JobWindow};

use crate::ApiError;
use crate::job_catalog::{JobCatalog, JobDescription};

/// Fails while a deployment switches `rank.scale` of an extension with snapshots. Its rebuilds need the
/// seed scale of the window before the takeover, which no summary has.
pub(super) fn check_seed_change(jobs: &JobCatalog) -> Result<(), ApiError> {
    let view = jobs.get_view();
    let request = view.get_pending_rollout().map(|rollout| &rollout.request);
    if request.is_none_or(|request| request.can_coalesce || request.window_epochs == Epoch::MAX) {
        return Ok(());
    }
    let versions = [
        view.get_current_job_version(),
        view.deployments.job_versions.len(),
    ];
    match versions.map(|version| RankScale::from_identity(jobs.get_identity(&view, version))) {
        [Some(active), Some(newest)] if active != newest => Err(ApiError::new(
            ErrorCode::Refused,
            "seed events are refused while a deployment switches rank.scale; retry after its takeover",
        )),
        _ => Ok(()),
    }
}

/// Fails unless the stored summaries have the automatic `units_per_seed` that `job`, a social job
/// that does not pin it, would adopt when it is deployed after `complete_epoch`.
pub(super) fn check_automatic_units(
    jobs: &JobCatalog,
    view: &ClusterView,
    job: &JobDescription,
    complete_epoch: Epoch,
) -> Result<(), ApiError> {
    if job.window_epochs == Epoch::MAX {
        return Ok(());
    }
    let window = JobWindow {
        epoch_count: job.window_epochs,
        can_coalesce: job.can_coalesce,
    };
    let resumed_epoch = view
        .find_resumed_epoch(complete_epoch, window)
        .min(complete_epoch);
    let current_version = view.get_current_job_version();
    let current_scale = jobs.get_settings(view, current_version)?.rank.scale;
    for version in (view.find_job_version(resumed_epoch)..=current_version).rev() {
        let settings = jobs.get_settings(view, version)?.rank;
        let mut message = if settings.units_per_seed.is_some() {
            "rank.units_per_seed must stay pinned, because its automatic value depends on every \
             earlier epoch; give it a value"
        } else if settings.scale != current_scale {
            "rank.scale has changed within the job's window; pin rank.units_per_seed"
        } else {
            continue;
        }
        .to_owned();
        if version < current_version {
            let first_epoch = view.deployments.job_versions[version].first_epoch;
            let epoch = first_epoch.saturating_add(if job.can_coalesce {
                0
            } else {
                job.window_epochs
            });
            message += &format!(", or deploy once epoch {epoch} is complete");
        }
        return Err(ApiError::invalid_request(message));
    }
    Ok(())
}
