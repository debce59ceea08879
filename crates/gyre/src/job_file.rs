//! Configuring an application with a job file.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use gyre_cluster::ClusterConfig;
use gyre_dataflow::Job;
use gyre_job::{Application, ConfiguredJob};
use gyre_model::JobSettings;
use gyre_tools::read_job_settings;

/// A summary lists `top_k` topics for each of `top_k` communities. With the longest topics, this
/// value gives 2.7 MB, which every epoch sends through the metadata log to every node.
const MAX_CLUSTER_TOP_K: usize = 100;

/// Checks the limits of `job` that apply only to new clusters, so that existing ones still open.
pub fn check_new_job(job: &ConfiguredJob) -> Result<()> {
    let top_k = job.settings().trending.top_k;
    ensure!(
        top_k <= MAX_CLUSTER_TOP_K,
        "trending.top_k must be at most {MAX_CLUSTER_TOP_K} in a cluster, got {top_k}: the summary \
         of every epoch could list {} topics; lower it, and read longer rankings from the export",
        top_k * top_k
    );
    Ok(())
}

/// Configures `application` with the job file at `path`, or with the default settings.
pub fn configure_job(application: &Application, path: Option<&Path>) -> Result<Arc<ConfiguredJob>> {
    let job = application.configure(read_job_settings(path)?);
    match path {
        Some(path) => job.with_context(|| format!("job file {} is invalid", path.display())),
        None => Ok(job?),
    }
}

/// Configures `application` with the stored `job_file` of `cluster`, and checks that it is the
/// cluster's job.
pub fn configure_stored_job(
    application: &Application,
    cluster: &ClusterConfig,
    job_file: &str,
) -> Result<Arc<ConfiguredJob>> {
    // Another job's file would be rejected with a less helpful error.
    let name = cluster.job_identity.iter().find(|(key, _)| key == "name");
    if let Some((_, name)) = name {
        ensure!(
            name == application.name(),
            "this binary runs the job {}, but the cluster runs the job {name}; use that job's binary",
            application.name()
        );
    }
    let settings = JobSettings::from_toml(job_file).context("the stored job file is invalid")?;
    let job = application.configure(settings)?;
    cluster.check_job_identity(&job.identity())?;
    Ok(job)
}
