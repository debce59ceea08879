//! The settings with which a cluster has computed each epoch.

use anyhow::Result;
use gyre_client::{Client, Method};
use gyre_model::api::Deployments;
use gyre_model::{Epoch, JobSettings};

/// The first epoch of each job version, in the order of deployment, with the settings of that epoch.
pub(crate) type JobVersions = Vec<(Epoch, JobSettings)>;

pub(crate) async fn fetch_job_versions(client: &Client) -> Result<JobVersions> {
    let deployments: Deployments = client.request(Method::GET, "/v1/deployments").await?;
    let mut versions = Vec::new();
    for epoch in deployments.job_epochs {
        let path = format!("/v1/job?epoch={epoch}");
        let settings: JobSettings = client.request(Method::GET, &path).await?;
        versions.push((epoch, settings.migrate_stored()));
    }
    Ok(versions)
}
