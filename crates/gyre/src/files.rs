//! Small configuration files, with their paths in errors.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use gyre_node::config_file::{decode_json, encode_json, write_private_file};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Replaces the file at `path`, as [`write_private_file`] does.
pub fn write_text(path: &Path, text: &str) -> Result<()> {
    write_private_file(path, text).with_context(|| format!("cannot write {}", path.display()))
}

/// Reads a file that [`write_json`] wrote.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    decode_json(&text).with_context(|| format!("{} is invalid", path.display()))
}

/// Writes `content` and a format version as JSON, as [`write_text`] does.
pub fn write_json(path: &Path, content: &impl Serialize) -> Result<()> {
    write_text(path, &encode_json(content))
}
