//! `gyre up --upgrade`.

use std::path::Path;

use anyhow::Result;
use gyre_client::{Client, Method};
use gyre_job::Application;
use gyre_model::api::{Deployments, NewDeployment, NodeStatus};
use gyre_tools::read_job_settings;

use super::STATUS_POLL_INTERVAL;
use crate::deploy::run_deployment;
use crate::job_build::JobBuild;

/// Deploys the job of this executable, with the settings at `job_path` or else the active ones, once
/// every live node runs it. It does nothing if that job is active.
pub async fn deploy_own_build(
    client: &Client,
    application: &Application,
    job_path: Option<&Path>,
    is_confirmed: bool,
) -> Result<()> {
    let build = JobBuild::identify(application)?;
    let is_ready = |node: &NodeStatus| match node.job_build == build.0 {
        true => node.pid.is_some() || node.state == "down",
        false => node.state == "down" || node.state == "removed",
    };
    loop {
        let status = client.get_status().await?;
        if status.has_quorum && status.nodes.iter().all(is_ready) {
            break;
        }
        tokio::time::sleep(STATUS_POLL_INTERVAL).await;
    }
    let mut deployments: Deployments = client.request(Method::GET, "/v1/deployments").await?;
    let last_number = deployments.latest.as_ref().map_or(0, |it| it.number);
    if (deployments.latest.as_ref())
        .is_some_and(|it| it.first_epoch.is_none() && it.reason.is_none())
    {
        // It may wait for a binary that no longer runs. The request fails if it has taken over.
        let path = format!("/v1/deployments/{last_number}");
        _ = client.request::<Deployments>(Method::DELETE, &path).await;
        deployments = client.request(Method::GET, "/v1/deployments").await?;
    }
    if deployments.job_builds.iter().any(|it| it == build.name()) {
        return Ok(());
    }
    let deployment = NewDeployment {
        layout: deployments.layout,
        job: job_path
            .map(|path| read_job_settings(Some(path)))
            .transpose()?,
        job_build: Some(build.name().to_owned()),
        is_confirmed,
    };
    run_deployment(client, last_number + 1, deployment).await
}
