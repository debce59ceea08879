//! What a node's files, options and executable propose as the cluster's settings.

use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use gyre_cluster::DataDirectory;
use gyre_dataflow::Job;
use gyre_job::ConfiguredJob;
use gyre_server::{
    AccessConfig, TokenScope, format_token_key, hash_token, list_job_values, parse_setting,
};
use gyre_service::check_same_job;
use gyre_service::control::{
    ClusterSettings, ClusterView, FirstJob, SettingValues, SettingsProposal,
};
use gyre_tools::read_text;

use crate::job_build::JobBuild;
use crate::job_file::configure_job;
use crate::options::RuntimeOptions;
use crate::tuning::apply_overrides;

/// The length of 128 bits in hexadecimal digits.
const MIN_TOKEN_LENGTH: usize = 32;

/// The job with which a node starts, and what the node last knew of the cluster's.
pub struct NodeJob<'a> {
    pub job: &'a ConfiguredJob,
    pub first_job: FirstJob,
    pub build: JobBuild,
    pub stored_view: &'a ClusterView,
}

impl NodeJob<'_> {
    fn is_active(&self) -> bool {
        let builds = (self.stored_view).list_job_builds(self.stored_view.get_current_job_version());
        (self.build.0.as_deref()).map_or(builds.is_empty(), |build| builds.contains(build))
    }

    /// Returns the index of the active binary, if `options` declare a new build equivalent to it.
    fn find_equivalent_binary(&self, options: &RuntimeOptions) -> Result<Option<usize>> {
        let (view, build) = (self.stored_view, self.build.0.as_deref());
        if build.is_none()
            || options.accept_build.as_deref() != build
            || gyre_service::control::find_binary(&view.deployments.binaries, build).is_some()
        {
            return Ok(None);
        }
        let version = view.get_current_job().filter(|it| it.binary_index > 0);
        let has_same_identity = match version {
            Some(version) => (self.job.configure_version(false, &version.job_file))
                .is_ok_and(|job| job.identity() == version.identity),
            None => self.first_job == FirstJob::Own,
        };
        ensure!(
            has_same_identity,
            "--accept-build needs the name, version, results, parameters and operators of the active \
             job; pass --upgrade instead, and deploy this binary"
        );
        Ok(Some(version.map_or(0, |it| it.binary_index)))
    }
}

/// Returns the proposal of a node that has `node_job`, has stored `access`, and runs with `options`.
pub fn build_proposal(
    directory: &DataDirectory,
    node_job: NodeJob,
    access: &AccessConfig,
    options: &RuntimeOptions,
    admin_token_path: Option<&Path>,
) -> Result<SettingsProposal> {
    let job = node_job.job;
    let mut stored_values = list_job_values(job.settings());
    stored_values.extend(access.list_token_values());

    let mut option_values = SettingValues::new();
    if let Some(path) = &options.job {
        let given_job = configure_job(&job.application().select_extent(false), Some(path))?;
        let mut versions = node_job.stored_view.deployments.job_versions.iter();
        // The file of an upgrade takes effect when it is deployed.
        let is_staged = options.upgrade && !node_job.is_active();
        if !is_staged
            && !versions.any(|it| check_same_job(&it.identity, &given_job.identity()).is_ok())
        {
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
        option_values.insert(key, TokenScope::Admin.name().to_owned());
    }

    Ok(SettingsProposal {
        stored_values,
        option_values,
        equivalent_binary: node_job.find_equivalent_binary(options)?,
        is_upgrade: options.upgrade,
        first_job: node_job.first_job,
        job_build: node_job.build.0,
    })
}
