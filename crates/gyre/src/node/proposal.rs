//! What a node's files, options and executable propose as the cluster's settings.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use gyre_dataflow::Job;
use gyre_http::{
    AccessConfig, TokenScope, format_token_key, hash_token, list_job_values, parse_setting,
};
use gyre_job::ConfiguredJob;
use gyre_model::RankScale;
use gyre_node::DataDirectory;
use gyre_protocol::check_same_job;
use gyre_protocol::control::{
    BuildDeclaration, ClusterSettings, ClusterView, FirstJob, JobVersion, SettingValues,
    SettingsProposal,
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
    pub job: &'a Arc<ConfiguredJob>,
    pub first_job: FirstJob,
    pub build: JobBuild,
    pub stored_view: &'a ClusterView,
    pub imported_job_versions: &'a [JobVersion],
}

impl NodeJob<'_> {
    fn is_active(&self) -> bool {
        let builds = (self.stored_view).list_job_builds(self.stored_view.get_current_job_version());
        (self.build.0.as_deref()).map_or(builds.is_empty(), |build| builds.contains(build))
    }

    /// Returns the declaration that `options` make for this build, if any.
    fn build_declaration(&self, options: &RuntimeOptions) -> Result<Option<BuildDeclaration>> {
        if self.build.0.is_none() || options.accept_build != self.build.0 {
            return Ok(None);
        }
        (self.job.check_snapshot_declaration()).map_err(anyhow::Error::msg)?;
        let (job, first_job) = (Arc::clone(self.job), self.first_job);
        let declaration = BuildDeclaration(Arc::new(move |view| {
            has_stored_identities(&job, first_job, view)
        }));
        // Another job must not take part in the vote on the first job's builds.
        if self.stored_view.settings.is_none() {
            (declaration.find_equivalent_binary(self.stored_view)).map_err(anyhow::Error::msg)?;
        }
        Ok(Some(declaration))
    }
}

/// Returns whether the executable of `job` has the identity of each version of the active binary that
/// is active, is being deployed, or has stored epochs. The new build may run any of them.
fn has_stored_identities(job: &ConfiguredJob, first_job: FirstJob, view: &ClusterView) -> bool {
    let binary_index = view.get_active_binary_index();
    let first_version =
        (view.find_job_version(view.get_first_stored_epoch())).min(view.get_current_job_version());
    let versions = &view.deployments.job_versions[first_version.saturating_sub(1)..];
    (binary_index > 0 || first_job == FirstJob::Own)
        && (versions.iter().filter(|it| it.binary_index == binary_index)).all(|version| {
            (job.configure_version(false, &version.job_file))
                .is_ok_and(|job| check_same_job(&version.identity, &job.identity()).is_ok())
        })
}

/// Checks that `given_job` is the cluster's first job or a deployed version.
fn check_given_job(
    directory: &DataDirectory,
    node_job: &NodeJob,
    given_job: &ConfiguredJob,
) -> Result<()> {
    // A job file without `rank.scale` has that of whichever version it is compared with.
    let complete_identity = |stored: &[(String, String)]| {
        let mut identity = given_job.identity();
        if given_job.settings().rank.scale.is_none() {
            let is_scale = |pair: &(String, String)| pair.0 == RankScale::IDENTITY_KEY;
            identity.retain(|pair| !is_scale(pair));
            identity.extend(stored.iter().filter(|pair| is_scale(pair)).cloned());
        }
        identity
    };
    let versions = (node_job.stored_view.deployments.job_versions.iter())
        .chain(node_job.imported_job_versions)
        .filter(|version| {
            check_same_job(&version.identity, &complete_identity(&version.identity)).is_ok()
        });
    let mut job_files = Vec::from_iter(versions.map(|it| it.job_file.as_str()));
    let cluster = &directory.config().cluster;
    match cluster.check_job_identity(&complete_identity(&cluster.job_identity)) {
        Ok(()) => job_files.push(directory.job_file()),
        Err(mismatch) if job_files.is_empty() => return Err(mismatch.into()),
        Err(_) => {}
    }
    // A job file that this executable cannot configure belongs to another binary.
    let differing_keys = Option::<Vec<_>>::from_iter(job_files.into_iter().map(|job_file| {
        let stored_job = given_job.configure_version(false, job_file).ok()?;
        given_job.find_unidentified_difference(&stored_job).cloned()
    }));
    match differing_keys {
        Some(keys) => Err(anyhow!(
            "parameters.{} differs from the cluster's in a value that its type does not serialize; \
             restore it, and change it with `gyre deploy --job`",
            keys[0]
        )),
        None => Ok(()),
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
        // The file of an upgrade takes effect when it is deployed.
        let is_staged = options.upgrade && !node_job.is_active();
        if !is_staged {
            check_given_job(directory, &node_job, &given_job)?;
        }
        (given_job.settings().retention.check_max_age()).map_err(anyhow::Error::msg)?;
        option_values.extend(list_job_values(given_job.settings()));
    }
    let parse_value =
        |key, text: &str| parse_setting(key, text).map_err(|error| anyhow!("{error}"));
    // The origins of a backup or of release 0.1.0 are part of the first value only.
    let key = ClusterSettings::ALLOWED_ORIGINS;
    let first_origins = [&access.allowed_origins[..], &options.allow_origin].concat();
    stored_values.insert(key.to_owned(), parse_value(key, &first_origins.join(","))?);
    // Omitting `--allow-origin` withdraws the origins, but archived input stays in its archive.
    let mut texts = vec![(key, options.allow_origin.join(","))];
    let archive_url = apply_overrides(&options.overrides)?.archive_url;
    if !archive_url.is_empty() {
        texts.push((ClusterSettings::ARCHIVE_URL, archive_url));
    }
    for (key, text) in texts {
        option_values.insert(key.to_owned(), parse_value(key, &text)?);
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

    let mut proposal = SettingsProposal {
        stored_values,
        option_values,
        build_declaration: node_job.build_declaration(options)?,
        equivalent_binary: None,
        is_upgrade: options.upgrade,
        first_job: node_job.first_job,
        job_build: node_job.build.0,
    };
    if directory
        .config()
        .cluster
        .restored_partition_count
        .is_some()
    {
        keep_restored_settings(&mut proposal);
    }
    Ok(proposal)
}

/// Drops the values of `--job` that differ from the backup's, unless they prune less. A command may
/// have replaced them in the original cluster, and the file may first be given at any later start.
fn keep_restored_settings(proposal: &mut SettingsProposal) {
    let restored = ClusterSettings {
        values: proposal.stored_values.clone(),
        ..ClusterSettings::default()
    };
    for key in [ClusterSettings::EPOCH_INTERVAL, ClusterSettings::MAX_AGE] {
        if let Some(value) = proposal.option_values.get(key).cloned()
            && value != restored.get_value(key)
            && !restored.is_retention_extended(key, &value)
        {
            proposal.option_values.remove(key);
            tracing::warn!(
                key,
                value,
                "a restored cluster ignores this value of --job; change it with `gyre settings set`"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use gyre_dataflow::{Grid, Stream};
    use gyre_job::Application;
    use gyre_model::JobSettings;
    use gyre_protocol::control::Deployment;

    use super::*;

    fn configure_build<const DEFAULT_MINIMUM: u64>() -> Arc<ConfiguredJob> {
        let application = Application::new("numbers", |_: Stream<u64>, job| {
            job.get_parameter("minimum", DEFAULT_MINIMUM);
        });
        application.configure(JobSettings::default()).unwrap()
    }

    #[test]
    fn accepted_build_needs_the_parameters_of_each_retained_version() {
        let (job, other_job) = (configure_build::<10>(), configure_build::<20>());
        let mut view = ClusterView::default();
        for (first_epoch, job_file) in [(5, ""), (9, "parameters.minimum = 7")] {
            let deployments = Arc::make_mut(&mut view.deployments);
            deployments.job_versions.push(JobVersion {
                state_reset: None,
                first_epoch,
                job_file: job_file.to_owned(),
                identity: job.configure_version(false, job_file).unwrap().identity(),
                binary_index: 0,
                window_epochs: 1,
            });
            deployments.current = Some(Deployment {
                layout: Grid::for_worker_count(1).into(),
                copy_count: 1,
                job_version: deployments.job_versions.len(),
                home_nodes: Vec::new(),
                start: None,
                first_exact_epoch: first_epoch,
            });
            assert!(has_stored_identities(&job, FirstJob::Own, &view));
            assert!(!has_stored_identities(&other_job, FirstJob::Own, &view));
        }
        view.oldest_epoch = 9;
        assert!(has_stored_identities(&other_job, FirstJob::Own, &view));
    }
}
