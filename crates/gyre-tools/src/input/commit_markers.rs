//! What the entries of a table's directory say about whether all of its parts are committed.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

/// A file `_committed_ID` of Databricks' commit protocol.
#[derive(Deserialize)]
struct CommitRecord {
    #[serde(default)]
    removed: Vec<String>,
}

/// Fails if a writer has left parts in `directory` that are not committed, or are superseded.
pub(super) fn check_commit_markers(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        let (path, name) = (entry.path(), entry.file_name());
        let name = name.to_string_lossy();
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
        if name.starts_with("_committed_") {
            let text =
                fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            let record = serde_json::from_slice::<CommitRecord>(&text);
            for part_name in record.map_or(Vec::new(), |record| record.removed) {
                ensure!(
                    !directory.join(&part_name).exists(),
                    "{}: the part {part_name:?} is superseded, but still exists; delete it",
                    path.display()
                );
            }
        }
    }
    Ok(())
}

/// Returns whether `directory` holds one transaction of a Hive table, as `base_0000002` does.
pub(super) fn is_hive_transaction(directory: &Path) -> bool {
    let name = directory.file_name().unwrap_or_default().to_string_lossy();
    (["base_", "delta_", "delete_delta_"].iter())
        .filter_map(|prefix| name.strip_prefix(prefix)?.split('_').next())
        .any(|id| id.len() == 7 && id.bytes().all(|byte| byte.is_ascii_digit()))
}

/// Returns whether `path` is, or may contain, anything but empty directories.
pub(super) fn has_files(path: &Path) -> bool {
    path.is_symlink()
        || fs::read_dir(path).map_or(true, |mut entries| {
            entries.any(|entry| entry.map_or(true, |entry| has_files(&entry.path())))
        })
}
