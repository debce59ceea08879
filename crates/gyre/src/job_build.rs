//! The build of this executable, and its relation to the job of a cluster.

use std::fs::File;
use std::io::{self, BufReader};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use gyre_dataflow::{SpawnOrigin, SpawnScope};
use gyre_job::{Application, ConfiguredJob, list_result_names};
use gyre_model::api::BUILT_IN_BUILD;
use gyre_model::{EventFormat, JobSettings};
use gyre_protocol::ClusterConfig;
use gyre_protocol::control::FirstJob;
use xxhash_rust::xxh3::Xxh3;

use crate::job_file::configure_stored_job;
use crate::shared_libraries::list_own_libraries;

/// The hash of this executable and its libraries, or `None` if it has only the built-in job. That job
/// is versioned by its format constants, so that Gyre itself can be upgraded.
#[derive(Clone, PartialEq, Eq)]
pub struct JobBuild(pub Option<String>);

impl JobBuild {
    pub fn identify(application: &Application) -> Result<Self> {
        let hash = (!application.is_built_in())
            .then(hash_executable)
            .transpose();
        hash.map(Self)
            .context("cannot read this process's executable to identify the build of the job")
    }

    /// Returns the build as the API names it.
    pub fn name(&self) -> &str {
        self.0.as_deref().unwrap_or(BUILT_IN_BUILD)
    }
}

fn hash_executable() -> Result<String> {
    let path = crate::process::get_executable_path()?;
    let mut hasher = Xxh3::new();
    for path in std::iter::once(path).chain(list_own_libraries()?) {
        io::copy(
            &mut BufReader::with_capacity(1 << 18, File::open(path)?),
            &mut hasher,
        )?;
    }
    Ok(format!("{:016x}", hasher.digest()))
}

/// Fails unless `application` can read the events of `cluster`. A job's name stands for its own type.
pub fn check_same_events(application: &Application, cluster: &ClusterConfig) -> Result<()> {
    let identity = &cluster.job_identity;
    let is_social = identity.iter().any(|(key, _)| key == "rank.iterations");
    let name = (identity.iter().find(|(key, _)| key == "name")).map_or("", |(_, name)| name);
    let has_same_events = match application.event_format() {
        EventFormat::Social => is_social,
        EventFormat::Json(_) => !is_social && name == application.name(),
    };
    ensure!(
        has_same_events,
        "the job {} cannot read the events of the cluster's job {name}",
        application.name()
    );
    Ok(())
}

/// Returns the job with which a node of `cluster` starts: the first job, with its stored `job_file`,
/// or else that of `application` with default parameters.
///
/// # Errors
///
/// Fails if `application` is not the first job, unless it has the same events and `may_differ`.
pub fn configure_node_job(
    application: &Application,
    cluster: &ClusterConfig,
    job_file: &str,
    may_differ: bool,
) -> Result<(Arc<ConfiguredJob>, FirstJob)> {
    // The first run of the build function may start a thread pool.
    let _scope = SpawnScope::enter(SpawnOrigin::Job);
    let error = match configure_stored_job(application, cluster, job_file) {
        Ok(job) => return Ok((job, FirstJob::Own)),
        Err(error) => error,
    };
    let identity = &cluster.job_identity;
    let is_first_job_built_in = list_result_names(identity).is_none();
    if check_same_events(application, cluster).is_err()
        || is_first_job_built_in && application.is_built_in()
    {
        return Err(error);
    } else if !may_differ {
        return Err(error.context("this binary needs --upgrade to run in this cluster"));
    } else if is_first_job_built_in {
        let job = configure_stored_job(&application.select_extent(true), cluster, job_file)?;
        return Ok((job, FirstJob::BuiltIn));
    }
    let mut settings =
        JobSettings::from_stored_toml(job_file).context("the stored job file is invalid")?;
    settings.parameters.clear();
    Ok((application.configure(settings)?, FirstJob::Missing))
}
