//! Creates a cluster from a backup.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use gyre_cluster::DataDirectory;
use gyre_control::NodeImporter;
use gyre_job::{Application, ConfiguredJob};
use gyre_service::control::{ClusterSettings, Summary};
use serde::{Deserialize, Serialize};

use super::files::{Backup, Stream};
use crate::bundle::BootstrapConfig;
use crate::job_file::configure_stored_job;

/// The backup that an initial member has to import before it first runs.
#[derive(Clone, Serialize, Deserialize)]
pub struct PendingImport {
    location: String,
    backup_id: u64,
}

impl Backup {
    /// Returns the original cluster's first job, with the last values of its changeable settings.
    pub fn configure_job(&self, application: &Application) -> Result<Arc<ConfiguredJob>> {
        let job =
            configure_stored_job(application, &self.manifest.cluster, &self.manifest.job_file)?;
        let (mut job_settings, settings) = (job.settings().clone(), self.get_settings());
        job_settings.epochs.interval_ms = settings.get_epoch_interval().as_millis() as u64;
        job_settings.retention.max_age = settings.get_max_age();
        Ok(application.configure(job_settings)?)
    }

    /// Makes the new cluster of `config` start from this backup.
    pub fn configure_cluster(&self, config: &mut BootstrapConfig) {
        let original = &self.manifest.cluster;
        // These two determine each producer's partition.
        config.cluster.seed = original.seed;
        config.cluster.restored_partition_count = Some(original.partition_count());
        let settings = self.get_settings();
        let origins = settings
            .get_value(ClusterSettings::ALLOWED_ORIGINS)
            .split_terminator(',');
        config.server.access.allowed_origins = origins.map(str::to_owned).collect();
        config.server.awaits_load = true;
        config.server.pending_import = Some(PendingImport {
            location: self.location.name().to_owned(),
            backup_id: self.manifest.backup_id,
        });
    }

    fn get_settings(&self) -> ClusterSettings {
        let mut settings = ClusterSettings::default();
        settings.values.clone_from(&self.manifest.settings);
        settings
    }

    async fn import_replicas(&self, directory: &DataDirectory) -> Result<()> {
        let config = directory.config();
        let mut importer = NodeImporter::create(
            directory.path(),
            config.node.id,
            &config.cluster,
            &self.manifest.history,
        )?;
        for partition in 0..self.manifest.cluster.partition_count() {
            let Some(mut log) = importer.start_partition(partition) else {
                continue;
            };
            tracing::info!(partition, "importing a partition from the backup");
            self.read_stream(Stream::Records(partition), |item| {
                Ok(log.append_command(item)?)
            })
            .await?;
            let mut state = Bytes::new();
            let store_state = |item| {
                state = item;
                Ok(())
            };
            self.read_stream(Stream::State(partition), store_state)
                .await?;
            importer.finish_partition(partition, log, state);
        }
        if let Some(mut summaries) = importer.start_summaries() {
            let append_summary = |item: Bytes| {
                let (epoch, sealed_at, payload) = postcard::from_bytes(&item)?;
                Ok(summaries.append_summary(Summary {
                    epoch,
                    sealed_at,
                    payload,
                })?)
            };
            self.read_stream(Stream::Summaries, append_summary).await?;
            importer.finish_summaries(summaries);
        }
        Ok(importer.commit()?)
    }
}

impl PendingImport {
    /// Replaces the replicas in `directory` with those of the backup, or of its copy at `location`.
    pub async fn import_replicas(
        &self,
        directory: &DataDirectory,
        location: Option<&str>,
    ) -> Result<()> {
        let import = async {
            let backup = Backup::open(location.unwrap_or(&self.location)).await?;
            ensure!(
                backup.manifest.backup_id == self.backup_id,
                "{} holds another backup",
                backup.location.name()
            );
            backup.import_replicas(directory).await
        };
        import.await.with_context(|| {
            format!(
                "cannot import the backup from {} (pass --backup if this host has it elsewhere; if the \
                 restored cluster has already run, empty the data directory and pass --join)",
                self.location
            )
        })
    }
}
