//! Creates a cluster from a backup.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use gyre_control::{NodeImporter, RetainedHistory};
use gyre_dataflow::{Job, catch_panic};
use gyre_job::{Application, ConfiguredJob};
use gyre_model::JobSettings;
use gyre_node::DataDirectory;
use gyre_protocol::control::{ClusterSettings, EncodedSummary, JobVersion};
use serde::{Deserialize, Serialize};

use super::files::{Backup, BackupStream};
use crate::bundle::BootstrapConfig;
use crate::job_build::JobBuild;
use crate::job_file::configure_stored_job;

/// The backup that an initial member has to import before it first runs.
#[derive(Clone, Serialize, Deserialize)]
pub struct PendingImport {
    location: String,
    backup_id: u64,
    /// The results of [`Backup::update_operator_graph`], by the index of the deployed job version.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    job_identities: Vec<(usize, Vec<(String, String)>)>,
}

impl Backup {
    /// Returns the original cluster's first job, or its active one after an upgrade, with the last
    /// values of the changeable settings.
    pub fn configure_job(&self, application: &Application) -> Result<Arc<ConfiguredJob>> {
        let (mut cluster, mut job_file) = (self.manifest.cluster.clone(), &self.manifest.job_file);
        if let Some(version) = self.manifest.history.get_upgraded_job() {
            (cluster.job_identity, job_file) = (version.identity.clone(), &version.job_file);
        }
        if let Some(identity) =
            self.update_operator_graph(application, &cluster.job_identity, job_file)
        {
            cluster.job_identity = identity;
        }
        configure_stored_job(application, &cluster, &self.update_job_file(job_file)?)
    }

    /// Returns the identity of `application` with `job_file`, if an earlier release may have stored
    /// `identity`, and only the operators differ.
    ///
    /// That release's library may have built other operators for the same job. A backup has no
    /// checkpoints that depend on them, and the recomputation compares every summary.
    fn update_operator_graph(
        &self,
        application: &Application,
        identity: &[(String, String)],
        job_file: &str,
    ) -> Option<Vec<(String, String)>> {
        if self.manifest.cluster.is_from_release_0_3_or_later {
            return None;
        }
        let settings = JobSettings::from_stored_toml(job_file).ok()?;
        let updated = catch_panic(|| application.configure(settings))
            .ok()?
            .ok()?
            .identity();
        let is_compared = |pair: &&(String, String)| pair.0 != "operator_graph";
        let is_same_job =
            (updated.iter().filter(is_compared)).eq(identity.iter().filter(is_compared));
        (is_same_job && updated != identity).then_some(updated)
    }

    fn update_job_file(&self, job_file: &str) -> Result<String> {
        let (mut job_settings, settings) = (
            JobSettings::from_stored_toml(job_file)?,
            self.get_settings(),
        );
        job_settings.epochs.interval_ms = settings.get_epoch_interval().as_millis() as u64;
        job_settings.retention.max_age = settings.get_max_age();
        Ok(job_settings.to_toml())
    }

    /// Makes the new cluster of `config`, which runs `application`, start from this backup.
    pub fn configure_cluster(
        &self,
        application: &Application,
        config: &mut BootstrapConfig,
    ) -> Result<()> {
        let original = &self.manifest.cluster;
        let versions = self.manifest.history.job_versions();
        let binary_index = versions.last().map_or(0, |it| it.binary_index);
        let job_identities = (versions.iter().enumerate())
            .filter(|(_, it)| it.binary_index == binary_index)
            .filter_map(|(index, it)| {
                Some((
                    index,
                    self.update_operator_graph(application, &it.identity, &it.job_file)?,
                ))
            });
        if self.manifest.history.get_upgraded_job().is_some() {
            let identity = original.replace_job_formats(&config.cluster.job_identity);
            let updated_identity = (binary_index == 0).then(|| {
                self.update_operator_graph(application, &identity, &self.manifest.job_file)
            });
            config.cluster.job_identity = updated_identity.flatten().unwrap_or(identity);
            config.job_file = self.update_job_file(&self.manifest.job_file)?;
            config.server.job_build = Some(JobBuild::identify(application)?.name().to_owned());
        }
        // These two determine each producer's partition.
        config.cluster.seed = original.seed;
        config.cluster.restored_partition_count = Some(original.partition_count());
        let settings = self.get_settings();
        let origins = settings
            .get_value(ClusterSettings::ALLOWED_ORIGINS)
            .split_terminator(',');
        config.server.access.allowed_origins = origins.map(str::to_owned).collect();
        config.server.awaits_load = true;
        let import = PendingImport {
            location: self.location.name().to_owned(),
            backup_id: self.manifest.backup_id,
            job_identities: job_identities.collect(),
        };
        config.server.imported_job_versions = import.build_history(self).job_versions().to_vec();
        config.server.pending_import = Some(import);
        Ok(())
    }

    fn get_settings(&self) -> ClusterSettings {
        ClusterSettings {
            values: self.manifest.settings.clone(),
            is_final: true,
            ..ClusterSettings::default()
        }
    }

    async fn import_replicas(
        &self,
        directory: &DataDirectory,
        history: &RetainedHistory,
    ) -> Result<()> {
        let config = directory.config();
        let mut importer =
            NodeImporter::create(directory.path(), config.node.id, &config.cluster, history)?;
        for partition in 0..self.manifest.cluster.partition_count() {
            let Some(mut log) = importer.start_partition(partition) else {
                continue;
            };
            tracing::info!(partition, "importing a partition from the backup");
            self.read_stream(BackupStream::Records(partition), |item| {
                Ok(log.append_command(item)?)
            })
            .await?;
            let mut state = Bytes::new();
            let store_state = |item| {
                state = item;
                Ok(())
            };
            self.read_stream(BackupStream::State(partition), store_state)
                .await?;
            importer.finish_partition(partition, log, state);
        }
        if let Some(mut summaries) = importer.start_summaries() {
            let append_summary = |item: Bytes| {
                let (epoch, sealed_at, payload) = postcard::from_bytes(&item)?;
                Ok(summaries.append_summary(EncodedSummary {
                    epoch,
                    sealed_at,
                    payload,
                })?)
            };
            self.read_stream(BackupStream::Summaries, append_summary)
                .await?;
            importer.finish_summaries(summaries);
        }
        Ok(importer.commit()?)
    }
}

impl PendingImport {
    fn build_history(&self, backup: &Backup) -> RetainedHistory {
        let mut history = backup.manifest.history.clone();
        for (index, identity) in &self.job_identities {
            history.set_job_identity(*index, identity.clone());
        }
        history
    }

    /// Replaces the replicas in `directory` with those of the backup, or of its copy at `location`.
    /// Returns the imported job versions.
    pub async fn import_replicas(
        &self,
        directory: &DataDirectory,
        location: Option<&str>,
        build: Option<&str>,
    ) -> Result<Vec<JobVersion>> {
        let import = async {
            let backup = Backup::open(location.unwrap_or(&self.location)).await?;
            ensure!(
                backup.manifest.backup_id == self.backup_id,
                "{} holds another backup",
                backup.location.name()
            );
            // The recomputation compares every summary, so any build with the job's identity may try.
            let mut history = self.build_history(&backup);
            build.inspect(|build| history.accept_build(build));
            backup.import_replicas(directory, &history).await?;
            Ok(history.job_versions().to_vec())
        };
        import.await.with_context(|| {
            format!(
                "cannot import the backup from {} (pass --backup if this host has it elsewhere; if the \
                 restored cluster has already run, start its other members first)",
                self.location
            )
        })
    }
}
