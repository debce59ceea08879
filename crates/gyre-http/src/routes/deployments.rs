//! Replacing the layout, or the job's settings or binary. Changes need the admin token.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::{Extension, Json};
use gyre_dataflow::{Grid, RegionLayout, WorkerLayout};
use gyre_model::api::{
    BUILT_IN_BUILD, DeploymentLayout, DeploymentPhase, DeploymentProgress, Deployments, ErrorCode,
    NewDeployment, RegionShape,
};
use gyre_model::{Epoch, EventFormat, JobSettings};
use gyre_node::NodeHandle;
use gyre_protocol::control::{
    AdminCommand, ClusterStatus, ClusterView, DeploymentRequest, NewJob, NodeState,
    RequiredHistory, RolloutPhase, StateReset,
};

use gyre_protocol::{ClusterConfig, check_same_job};

use super::Server;
use super::command_fences::FenceQuery;
use super::deployment_history::check_automatic_units;
use crate::access::AccessGrant;
use crate::extract::{Path, Query};
use crate::job_catalog::{JobCatalog, JobDescription, JobRequest};
use crate::settings::{wait_for_condition, wait_for_view};
use crate::social::check_result_names;
use crate::{ApiError, ReplyBudget};

/// Returns the regions of `layout`, as the API shows them.
pub fn describe_regions(layout: &WorkerLayout) -> Vec<RegionShape> {
    let describe_region = |region: &RegionLayout| RegionShape {
        name: region.name.clone(),
        group_count: region.group_count,
        grid: region.grid.dimensions().to_vec(),
    };
    layout.regions().iter().map(describe_region).collect()
}

/// Returns the layout with `regions`.
///
/// # Errors
///
/// Fails unless the first region is one base group, and all have a valid number of workers.
pub fn convert_regions(regions: &[RegionShape]) -> Result<WorkerLayout, ApiError> {
    let counts = (regions.iter()).map(|it| {
        it.grid
            .iter()
            .copied()
            .fold(it.group_count, usize::saturating_mul)
    });
    let max_count = WorkerLayout::MAX_WORKER_COUNT;
    if counts.clone().any(|count| count == 0)
        || counts.fold(0, usize::saturating_add) > max_count
        || regions
            .iter()
            .any(|it| !(1..=max_count.ilog2() as usize).contains(&it.grid.len()))
    {
        return Err(ApiError::invalid_request(format!(
            "every region needs a positive group_count and a grid of 1 to {} positive lengths, and \
             all regions may have at most {max_count} workers",
            max_count.ilog2()
        )));
    }
    let convert_region = |region: &RegionShape| RegionLayout {
        name: region.name.clone(),
        group_count: region.group_count,
        grid: Grid::new(&region.grid),
    };
    match regions {
        [base, others @ ..] if base.name == WorkerLayout::BASE_NAME && base.group_count == 1 => Ok(
            WorkerLayout::new(Grid::new(&base.grid), others.iter().map(convert_region)),
        ),
        _ => Err(ApiError::invalid_request(
            "the first region must be base, with group_count 1",
        )),
    }
}

/// Describes the most recently requested deployment in `view`.
pub(super) fn describe_progress(
    view: &ClusterView,
    status: Option<&ClusterStatus>,
) -> Option<DeploymentProgress> {
    let rollout = view.deployments.rollout.as_ref()?;
    let (phase, first_epoch, reason) = match &rollout.phase {
        RolloutPhase::Snapshotting { .. } => (DeploymentPhase::Snapshotting, None, None),
        RolloutPhase::Placing(_) | RolloutPhase::CatchingUp => {
            (DeploymentPhase::CatchingUp, None, None)
        }
        RolloutPhase::Active { first_epoch } => (DeploymentPhase::Active, Some(*first_epoch), None),
        RolloutPhase::Aborted(reason) => (DeploymentPhase::Aborted, None, Some(reason.to_string())),
    };
    let get_start = |view: &ClusterView| view.deployments.current.as_ref()?.start;
    let start = match phase {
        DeploymentPhase::Active => get_start(view),
        _ => view.project_other().as_ref().and_then(get_start),
    };
    Some(DeploymentProgress {
        snapshot_epoch: start.map(|it| it.snapshot.next_epoch - 1),
        number: rollout.request.number,
        is_automatic: rollout.is_automatic,
        phase,
        replayed_epoch: status.and_then(|it| it.candidate_epoch),
        first_epoch,
        reason,
    })
}

fn describe_layout(view: &ClusterView, cluster: &ClusterConfig) -> DeploymentLayout {
    // An upgrade starts on the nodes that have its binary, and spreads to the others later.
    let copy_count = view.get_copy_count(cluster);
    let hosts = BTreeSet::from_iter(
        view.workers
            .iter()
            .flat_map(|it| it.instances().take(copy_count)),
    );
    DeploymentLayout {
        regions: describe_regions(&view.get_worker_layout(cluster)),
        copy_count,
        node_count: view.count_home_nodes(cluster).max(hosts.len()),
    }
}

fn describe_deployments(
    server: &Server,
    view: &ClusterView,
    status: Option<&ClusterStatus>,
) -> Json<Deployments> {
    let job_versions = &view.deployments.job_versions[..view.get_current_job_version()];
    let members = view
        .nodes
        .values()
        .filter(|it| it.state != NodeState::Removed);
    Json(Deployments {
        layout: describe_layout(view, server.node.cluster()),
        compute_node_count: members.filter(|it| !it.is_spare).count(),
        job_epochs: std::iter::once(0)
            .chain(job_versions.iter().map(|it| it.first_epoch))
            .collect(),
        job_builds: list_build_names(view, view.get_current_job_version()),
        pending_job_builds: (view.get_pending_rollout())
            .map(|_| list_build_names(view, view.deployments.job_versions.len())),
        latest: describe_progress(view, status),
    })
}

/// Get the active layout, and the state of the most recently requested deployment.
#[utoipa::path(
    get, path = "/v1/deployments", tag = "operations",
    responses((status = 200, description = "The deployments.", body = Deployments)),
)]
pub(super) async fn get_deployments(
    State(server): State<Arc<Server>>,
) -> Result<Json<Deployments>, ApiError> {
    let status = server.node.get_status().await?;
    let view = wait_for_view(&server.node, status.view_version).await?;
    Ok(describe_deployments(&server, &view, Some(&status)))
}

/// Start to replace the active deployment. A retry with the same body changes nothing.
#[utoipa::path(
    put, path = "/v1/deployments/{number}", tag = "operations", request_body = NewDeployment,
    params(("number" = u64, Path, description = "The number of the latest deployment plus 1, or else 1."), FenceQuery),
    responses((status = 200, description = "The deployment has started.", body = Deployments)),
)]
pub(super) async fn start_deployment(
    State(server): State<Arc<Server>>,
    Query(FenceQuery { fence }): Query<FenceQuery>,
    Extension(grant): Extension<AccessGrant>,
    Path(number): Path<u64>,
    budget: ReplyBudget,
    body: Body,
) -> Result<Json<Deployments>, ApiError> {
    let deployment: NewDeployment = budget.get_body_budget().read_json(body).await?;
    let status = server.node.get_status().await?;
    let view = wait_for_view(&server.node, status.view_version).await?;
    let complete_epoch = status.complete_epoch.unwrap_or(0);
    let open_epoch = status.open_epoch.unwrap_or(0).max(complete_epoch + 1);
    let (request, required_history) = build_request(
        &server.node,
        &server.jobs,
        &view,
        complete_epoch,
        open_epoch,
        number,
        deployment,
    )
    .await?;
    let view = server
        .node
        .administer_if(
            AdminCommand::Deploy(request, required_history),
            fence,
            grant.confirm_validity(),
        )
        .await?;
    Ok(describe_deployments(&server, &view, None))
}

/// Abort a deployment that has not taken over yet.
#[utoipa::path(
    delete, path = "/v1/deployments/{number}", tag = "operations",
    params(("number" = u64, Path, description = "The number of the latest deployment."), FenceQuery),
    responses((status = 200, description = "The deployment is aborted.", body = Deployments)),
)]
pub(super) async fn cancel_deployment(
    State(server): State<Arc<Server>>,
    Query(FenceQuery { fence }): Query<FenceQuery>,
    Path(number): Path<u64>,
) -> Result<Json<Deployments>, ApiError> {
    let view = server
        .node
        .administer_after(AdminCommand::CancelDeployment(number), fence)
        .await?;
    Ok(describe_deployments(&server, &view, None))
}

/// Validates `deployment` as the successor of deployment `number - 1` in `view`.
async fn build_request(
    node: &NodeHandle,
    jobs: &JobCatalog,
    view: &ClusterView,
    complete_epoch: Epoch,
    open_epoch: Epoch,
    number: u64,
    deployment: NewDeployment,
) -> Result<(DeploymentRequest, RequiredHistory), ApiError> {
    // The request depends on its predecessor's job, so `view` must have that one's outcome.
    view.check_deployment_number(number)?;
    if let Some(request) = find_retried_request(jobs, view, number, &deployment) {
        return Ok((request.clone(), RequiredHistory::None));
    }
    let DeploymentLayout {
        regions,
        copy_count,
        node_count,
    } = deployment.layout;
    if !(1..=2).contains(&copy_count) || node_count < copy_count {
        return Err(ApiError::invalid_request(format!(
            "copy_count must be 1 or 2 and at most node_count {node_count}, got {copy_count}"
        )));
    }
    let version = view.get_current_job_version();
    let current_settings = jobs.get_settings(view, version)?;
    let settings = complete_settings(deployment.job, &current_settings, Some(open_epoch));
    settings.validate().map_err(ApiError::invalid_request)?;
    let current_builds = list_build_names(view, version);
    let build = (deployment.job_build).unwrap_or_else(|| current_builds[0].clone());
    let is_upgrade = !current_builds.contains(&build);
    let build = Some(build).filter(|it| it != BUILT_IN_BUILD);
    let is_social = matches!(jobs.get_event_format(), EventFormat::Social);
    if build.is_none() && !is_social {
        return Err(ApiError::invalid_request(
            "the built-in job cannot read this cluster's events",
        ));
    }
    // The build of a node that has just started may not be in the view yet.
    let has_build = |view: &ClusterView| {
        let nodes = view.list_binary_nodes(build.as_deref());
        nodes.into_iter().any(|node| view.is_up(node))
    };
    let Some(node_view) = wait_for_condition(node, has_build).await else {
        return Err(ApiError::invalid_request(format!(
            "no node that is up runs build {}; start or restart nodes with that binary and --upgrade",
            build.as_deref().unwrap_or(BUILT_IN_BUILD)
        )));
    };
    let nodes = node_view.list_binary_nodes(build.as_deref());

    let layout = convert_regions(&regions)?;
    let job_file = settings.try_to_toml().map_err(ApiError::invalid_request)?;
    let request = JobRequest::Describe {
        is_built_in: build.is_none(),
        job_file: job_file.clone(),
        layout: layout.clone(),
    };
    let job: JobDescription = jobs.call_any_node(&node_view, nodes, request).await?;
    // The identity lacks the values that a parameter's type does not serialize.
    let is_new_job = is_upgrade
        || settings.parameters != current_settings.parameters
        || check_same_job(jobs.get_identity(view, version), &job.identity).is_err();
    let has_automatic_units = is_social && settings.rank.units_per_seed.is_none();
    if is_new_job && has_automatic_units {
        check_automatic_units(jobs, view, &job, complete_epoch)?;
    }
    if is_new_job && is_social {
        check_result_names(node, &job.identity).await?;
    }
    let required_history = match is_social {
        _ if !is_new_job || deployment.is_snapshot_sufficient => RequiredHistory::None,
        true => RequiredHistory::RetainedInput,
        false => RequiredHistory::WholeInput,
    };
    let former_window_epochs = match is_new_job && !is_upgrade && build.is_some() {
        true => jobs.find_window(view, version).await?,
        false => None,
    };
    if let Some(error) = job.limit_error.filter(|_| is_new_job) {
        return Err(ApiError::invalid_request(error));
    }
    let request = DeploymentRequest {
        number,
        layout,
        copy_count,
        node_count,
        job: is_new_job.then_some(NewJob {
            job_file,
            identity: job.identity,
            build,
            former_window_epochs,
            state_reset: (settings.rank.scale_epoch)
                .filter(|_| settings.rank.scale != current_settings.rank.scale)
                .map(|epoch| {
                    let key = "scale_epoch".to_owned();
                    Box::new(StateReset { key, epoch })
                }),
        }),
        window_epochs: job.window_epochs,
        can_coalesce: job.can_coalesce,
    };
    if is_upgrade && !deployment.is_confirmed {
        // The operator is not asked to confirm a deployment that the leader would refuse.
        required_history.check_available(view)?;
        check_lost_epochs(
            view,
            request.job.as_ref().and_then(|it| it.build.as_deref()),
        )?;
    }
    Ok((request, required_history))
}

/// Returns the settings that a request with the `given` ones deploys in place of `current`.
/// `switch_epoch` becomes their `rank.scale_epoch` if they switch `rank.scale`.
fn complete_settings(
    given: Option<JobSettings>,
    current: &JobSettings,
    switch_epoch: Option<Epoch>,
) -> JobSettings {
    let mut settings =
        (given.unwrap_or_else(|| current.clone())).with_default_scale(current.rank.get_scale());
    settings.rank.scale_epoch = match settings.rank.scale == current.rank.scale {
        true => current.rank.scale_epoch,
        false => switch_epoch,
    };
    settings
}

/// Returns the accepted request that `deployment` repeats. A retry is not validated again, because
/// the active job, the nodes and the retained history may have changed since.
fn find_retried_request<'a>(
    jobs: &JobCatalog,
    view: &'a ClusterView,
    number: u64,
    deployment: &NewDeployment,
) -> Option<&'a DeploymentRequest> {
    let rollout = view.deployments.rollout.as_ref()?;
    let (request, layout) = (&rollout.request, &deployment.layout);
    if (number, layout.copy_count, layout.node_count)
        != (request.number, request.copy_count, request.node_count)
        || convert_regions(&layout.regions).ok()? != request.layout
    {
        return None;
    }
    // Omitted fields have the values of the version that was active at the first attempt.
    let is_replaced = request.job.is_some() && matches!(rollout.phase, RolloutPhase::Active { .. });
    let former_version = view.get_current_job_version() - usize::from(is_replaced);
    let former_settings = jobs.get_settings(view, former_version).ok()?;
    let former_builds = list_build_names(view, former_version);
    let is_upgrade = |build: &&str| !former_builds.iter().any(|it| it == build);
    let (settings, build) = match &request.job {
        Some(job) => (
            &JobSettings::from_stored_toml(&job.job_file).ok()?,
            Some(job.build.as_deref().unwrap_or(BUILT_IN_BUILD)),
        ),
        None => (&former_settings, None),
    };
    (complete_settings(
        deployment.job.clone(),
        &former_settings,
        settings.rank.scale_epoch,
    ) == *settings
        && deployment.job_build.as_deref().filter(is_upgrade) == build.filter(is_upgrade))
    .then_some(request)
}

fn list_build_names(view: &ClusterView, version: usize) -> Vec<String> {
    let mut builds = view.list_job_builds(version);
    builds.extend(builds.is_empty().then_some(BUILT_IN_BUILD));
    builds.into_iter().map(str::to_owned).collect()
}

/// Fails if `build` could not rebuild some retained epoch.
fn check_lost_epochs(view: &ClusterView, build: Option<&str>) -> Result<(), ApiError> {
    let versions = &view.deployments.job_versions[..view.get_current_job_version()];
    let mut ranges: Vec<Range<Epoch>> = Vec::new();
    let mut start = view.get_first_stored_epoch();
    let ends = versions.iter().map(|it| it.first_epoch).chain([Epoch::MAX]);
    for (version, end) in ends.enumerate() {
        if start < end && !view.can_build_run_job(build, version) {
            match ranges.last_mut().filter(|it| it.end == start) {
                Some(range) => range.end = end,
                None => ranges.push(start..end),
            }
        }
        start = start.max(end);
    }
    if ranges.is_empty() {
        return Ok(());
    }
    let describe_range = |range: &Range<Epoch>| match range.end {
        Epoch::MAX => format!("from {} up to the takeover", range.start),
        end => format!("{} to {}", range.start, end - 1),
    };
    let message = format!(
        "the epochs {} need another binary. They keep their summaries and any built-in results, but \
         once no node runs that binary, their named results get job_version_unavailable",
        Vec::from_iter(ranges.iter().map(describe_range)).join(" and ")
    );
    Err(ApiError::new(ErrorCode::ConfirmationRequired, message))
}
