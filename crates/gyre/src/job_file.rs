//! Configuring an application with a job file.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use gyre_dataflow::Job;
use gyre_job::{Application, ConfiguredJob, list_result_names};
use gyre_model::JobSettings;
use gyre_protocol::ClusterConfig;
use gyre_tools::read_job_settings;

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
    let are_both_built_in =
        application.is_built_in() && list_result_names(&cluster.job_identity).is_none();
    if let Some((_, name)) = name.filter(|_| !are_both_built_in) {
        ensure!(
            name == application.name(),
            "this binary runs the job {}, but the cluster runs the job {name}; use that job's binary",
            application.name()
        );
    }
    let settings =
        JobSettings::from_stored_toml(job_file).context("the stored job file is invalid")?;
    let job = application.configure(settings)?;
    cluster.check_job_identity(&job.identity())?;
    Ok(job)
}
