//! Small text files that people write by hand.

use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result};
use gyre_model::JobSettings;

use super::source::InputSource;

/// Reads the text file at `path`, or standard input for `-`, with every line end as LF.
///
/// # Errors
///
/// Fails if the file is neither UTF-8 nor UTF-16 with a byte order mark.
pub fn read_text(path: &Path) -> Result<String> {
    let mut text = String::new();
    (InputSource::open(path)?
        .decode_text()?
        .read_to_string(&mut text))
    .with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}

/// Reads the job file at `path`, or returns the default settings.
///
/// # Errors
///
/// Fails if the file is unreadable or invalid.
pub fn read_job_settings(path: Option<&Path>) -> Result<JobSettings> {
    let Some(path) = path else {
        return Ok(JobSettings::default());
    };
    JobSettings::from_toml(&read_text(path)?)
        .with_context(|| format!("job file {} is invalid", path.display()))
}
