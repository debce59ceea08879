//! What the entries of a table's directory say about whether all of its parts are committed.

use std::collections::HashSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

/// A file `_committed_ID` of Databricks' commit protocol.
#[derive(Deserialize)]
struct CommitRecord {
    added: Option<HashSet<String>>,
    #[serde(default)]
    removed: HashSet<String>,
}

/// Fails if a writer has left parts in `directory` that are not committed, or are superseded.
pub(super) fn check_commit_markers(directory: &Path) -> Result<()> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let names =
        Vec::from_iter(entries.map(|entry| entry.file_name().to_string_lossy().into_owned()));
    for name in &names {
        let path = directory.join(name);
        let is_uncommitted = match name.strip_prefix("_started_") {
            Some(id) => !directory.join(format!("_committed_{id}")).exists(),
            None => name == "_temporary" && has_files(&path),
        };
        ensure!(
            !is_uncommitted,
            "{}: the job that writes this table has not committed its files; wait for it, or \
             delete this entry and that job's parts",
            path.display()
        );
        let Some(id) = name.strip_prefix("_committed_") else {
            continue;
        };
        let text = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let Ok(CommitRecord { added, removed }) = serde_json::from_slice(&text) else {
            continue;
        };
        let transaction = format!("-tid-{id}-");
        let is_superseded = |name: &&String| {
            removed.contains(*name)
                || name.starts_with("part")
                    && name.contains(&transaction)
                    && added.as_ref().is_some_and(|added| !added.contains(*name))
        };
        if let Some(part_name) = names.iter().find(is_superseded) {
            bail!(
                "{}: the part {part_name:?} is superseded, but still exists; delete it",
                path.display()
            );
        }
    }
    Ok(())
}

/// Returns whether `directory` holds one transaction of a Hive table, as `base_0000002` does.
pub(super) fn is_hive_transaction(directory: &Path) -> bool {
    let name = directory.file_name().unwrap_or_default().to_string_lossy();
    (["base_", "delta_", "delete_delta_"].iter())
        .filter_map(|prefix| name.strip_prefix(prefix)?.split('_').next())
        .any(|id| {
            id.len() == 7 && id.starts_with('0') && id.bytes().all(|byte| byte.is_ascii_digit())
        })
}

/// Returns whether `path` is, or may contain, anything but empty directories.
pub(super) fn has_files(path: &Path) -> bool {
    path.is_symlink()
        || fs::read_dir(path).map_or(true, |mut entries| {
            entries.any(|entry| entry.map_or(true, |entry| has_files(&entry.path())))
        })
}
