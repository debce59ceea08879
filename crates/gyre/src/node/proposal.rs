//! What a node's files, options and executable propose as the cluster's settings.

use std::fs::File;
use std::io::{self, BufReader};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use gyre_cluster::DataDirectory;
use gyre_dataflow::Job;
use gyre_job::ConfiguredJob;
use gyre_server::{
    AccessConfig, Scope, format_token_key, hash_token, list_job_values, parse_setting,
};
use gyre_service::control::{ClusterSettings, SettingValues, SettingsProposal};
use gyre_tools::read_text;
use xxhash_rust::xxh3::Xxh3;

use crate::job_file::configure_job;
use crate::options::RuntimeOptions;
use crate::tuning::apply_overrides;

/// The length of 128 bits in hexadecimal digits.
const MIN_TOKEN_LENGTH: usize = 32;

/// Returns the proposal of a node that has stored `job` and `access`, and runs with `options`.
pub fn build_proposal(
    directory: &DataDirectory,
    job: &ConfiguredJob,
    access: &AccessConfig,
    options: &RuntimeOptions,
    admin_token_path: Option<&Path>,
) -> Result<SettingsProposal> {
    let mut stored_values = list_job_values(job.settings());
    stored_values.extend(access.list_token_values());

    let mut option_values = SettingValues::new();
    if let Some(path) = &options.job {
        let given_job = configure_job(job.application(), Some(path))?;
        let deployments = DataDirectory::read_deployments(directory.path())?;
        let mut deployed_jobs =
            (deployments.job_versions.iter()).flat_map(|it| job.with_job_file(&it.job_file));
        if !deployed_jobs.any(|it| it.identity() == given_job.identity()) {
            (directory.config().cluster).check_job_identity(&given_job.identity())?;
        }
        option_values.extend(list_job_values(given_job.settings()));
    }
    // Omitting `--allow-origin` withdraws the origins, but archived input stays in its archive.
    let origins = [&access.allowed_origins[..], &options.allow_origin].concat();
    let mut texts = vec![(ClusterSettings::ALLOWED_ORIGINS, origins.join(","))];
    let archive_url = apply_overrides(&options.overrides)?.archive_url;
    if !archive_url.is_empty() {
        texts.push((ClusterSettings::ARCHIVE_URL, archive_url));
    }
    for (key, text) in texts {
        let value = parse_setting(key, &text).map_err(|error| anyhow!("{error}"))?;
        option_values.insert(key.to_owned(), value);
    }
    if let Some(path) = admin_token_path {
        let token = read_text(path)?;
        ensure!(
            access.requires_token() && token.trim().len() >= MIN_TOKEN_LENGTH,
            "--admin-token-file needs a cluster from `gyre init`, and a token of at least {MIN_TOKEN_LENGTH} characters"
        );
        let key = format_token_key(&hash_token(&token));
        option_values.insert(key, Scope::Admin.name().to_owned());
    }

    // The built-in job is versioned by its format constants, so that Gyre itself can be upgraded.
    let job_build = (!job.application().is_built_in())
        .then(hash_executable)
        .transpose()
        .context("cannot read this process's executable to identify the build of the job")?;
    Ok(SettingsProposal {
        stored_values,
        option_values,
        is_build_equivalent: options.accept_build == job_build,
        job_build,
    })
}

fn hash_executable() -> io::Result<String> {
    // On Linux, this is the running executable even if a deployment has since replaced its file.
    let path = match cfg!(target_os = "linux") {
        true => "/proc/self/exe".into(),
        false => std::env::current_exe()?,
    };
    let mut hasher = Xxh3::new();
    io::copy(
        &mut BufReader::with_capacity(1 << 18, File::open(path)?),
        &mut hasher,
    )?;
    Ok(format!("{:016x}", hasher.digest()))
}
