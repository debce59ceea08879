//! Refuses a new version of the job that could not equal a run over all input.

use gyre_model::api::ErrorCode;
use gyre_model::{Epoch, RankScale};
use gyre_protocol::control::{ClusterView, JobWindow};

use crate::ApiError;
use crate::job_catalog::{JobCatalog, JobDescription};

/// Fails while an extension with snapshots switches `rank.scale`, until it has a summary. Its rebuilds
/// need the seed scale of the window before the takeover, and take it from that summary.
pub(super) fn check_seed_change(
    jobs: &JobCatalog,
    complete_epoch: Option<Epoch>,
) -> Result<(), ApiError> {
    let view = jobs.get_view();
    let versions = &view.deployments.job_versions;
    if (versions.last())
        .is_some_and(|job| job.state_reset.is_some() && job.window_epochs < Epoch::MAX)
        && !jobs.is_built_in(&view, versions.len())
        && (view.is_job_change_pending()
            || view.find_first_resumable_epoch(complete_epoch).is_err())
    {
        return Err(ApiError::new(
            ErrorCode::Refused,
            "seed events are refused while a deployment switches rank.scale; retry once its first epoch is complete",
        ));
    }
    Ok(())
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
    // The stepwise seed scale also follows the edges, which `check_seed_change` does not refuse.
    let scale = RankScale::from_identity(&job.identity);
    if !job.can_coalesce && scale == Some(RankScale::Stepwise) && scale != current_scale {
        return Err(ApiError::invalid_request(
            "an extension with snapshots cannot switch rank.scale to stepwise; keep it, or pin rank.units_per_seed",
        ));
    }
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
