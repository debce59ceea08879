//! Small configuration files.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use gyre_cluster::ClusterConfig;
use gyre_dataflow::Job;
use gyre_job::{Application, ConfiguredJob};
use gyre_model::JobSettings;
use gyre_tools::{read_job_settings, read_text};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format_version: u32,
    #[serde(flatten)]
    content: T,
}

/// Replaces the file at `path` atomically and durably, creating its directory if necessary.
///
/// Only the owner can read the file.
pub fn write_text(path: &Path, text: &str) -> Result<()> {
    let write = || -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let directory = path.parent().expect("a file has a directory");
        let missing_count = directory
            .ancestors()
            .take_while(|path| !path.exists())
            .count();
        fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        let mut changed_directories = directory.ancestors().take(missing_count + 1);
        changed_directories.try_for_each(|directory| File::open(directory)?.sync_all())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Reads a file that [`write_json`] wrote.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    #[derive(Deserialize)]
    struct Unparsed {}

    let text = read_text(path)?;
    let parse = || {
        let version = serde_json::from_str::<Versioned<Unparsed>>(&text)?.format_version;
        ensure!(
            version == FORMAT_VERSION,
            "format_version is {version}, but this build reads {FORMAT_VERSION}"
        );
        Ok(serde_json::from_str::<Versioned<T>>(&text)?.content)
    };
    parse().with_context(|| format!("{} is invalid", path.display()))
}

/// Writes `content` and a format version as JSON, as [`write_text`] does.
pub fn write_json(path: &Path, content: &impl Serialize) -> Result<()> {
    let document = Versioned {
        format_version: FORMAT_VERSION,
        content,
    };
    write_text(path, &(serde_json::to_string_pretty(&document)? + "\n"))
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
