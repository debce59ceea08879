//! The next epoch to post, and the file that keeps it across restarts.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use gyre_model::Epoch;
use serde::{Deserialize, Serialize};

use crate::replacement::Replacement;

pub(super) const DEFAULT_FILE_PREFIX: &str = "gyre-webhook-";

#[derive(Serialize, Deserialize)]
pub(super) struct Position {
    /// Identifies the cluster's history and the selection. It starts each `Idempotency-Key`.
    pub feed: String,
    pub next_epoch: Epoch,
    /// Whether the request for `next_epoch` has the groups that exist in it, instead of its changes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub starts_with_groups: bool,
}

impl Position {
    pub fn read_file(path: &Path) -> Result<Option<Self>> {
        match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => Ok(Some(serde_json::from_slice(&bytes?)?)),
        }
    }

    fn write_file(&self, path: &Path) -> Result<()> {
        let write_atomically = || {
            let mut replacement = Replacement::new(path)?;
            replacement.file.write_all(&serde_json::to_vec(self)?)?;
            replacement.persist()
        };
        write_atomically()
            .with_context(|| format!("cannot write --position-file {}", path.display()))
    }
}

/// A position and its file, which may lag behind it by epochs without changes.
pub(super) struct PositionFile {
    pub position: Position,
    pub path: PathBuf,
    pub saved_epoch: Option<Epoch>,
}

impl PositionFile {
    pub fn advance_past(&mut self, epoch: Epoch) {
        (self.position.next_epoch, self.position.starts_with_groups) = (epoch + 1, false);
    }

    pub fn save_position(&mut self) -> Result<()> {
        if self.saved_epoch != Some(self.position.next_epoch) {
            self.position.write_file(&self.path)?;
            self.saved_epoch = Some(self.position.next_epoch);
        }
        Ok(())
    }
}

/// Fails if the working directory has any default position file. The name of that depends on the
/// history, the selection and the URL, so it may be this sink's from before a change of those.
pub(super) fn check_no_default_file_exists() -> Result<()> {
    for entry in fs::read_dir(".").context("cannot list the working directory")? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let hash = (name.strip_prefix(DEFAULT_FILE_PREFIX)).and_then(|it| it.strip_suffix(".json"));
        ensure!(
            hash.is_none_or(|hash| hash.len() != 16 || u64::from_str_radix(hash, 16).is_err()),
            "{name} is from another cluster, selection or URL. After a restore, discard what the \
             receiver has, and delete that file; after a change of the URL, pass it as \
             --position-file; for a further sink, pass a new --position-file"
        );
    }
    Ok(())
}
