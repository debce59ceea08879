//! Finding the part files of a table in a directory tree.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::delimited::parse_id;
use crate::output::print_diagnostic;

/// A file of a table.
pub(super) struct PartPath {
    pub path: PathBuf,
    /// The `KEY` of each enclosing partition directory `KEY=VALUE` whose value could be an id.
    pub partition_keys: Vec<String>,
}

/// Returns the files below `directory` in the order of their paths, without names that start with `_` or `.`.
pub(super) fn list_parts(directory: &Path) -> Result<Vec<PartPath>> {
    let mut parts = Vec::new();
    append_parts(directory, &[], &mut parts)?;
    ensure!(
        !parts.is_empty(),
        "{}: the directory has no part files; names that start with _ or . are skipped",
        directory.display()
    );
    Ok(parts)
}

fn append_parts(
    directory: &Path,
    partition_keys: &[String],
    parts: &mut Vec<PartPath>,
) -> Result<()> {
    let describe_failure = |path: &Path| format!("cannot read {}", path.display());
    let mut entries: Vec<_> = (fs::read_dir(directory).and_then(Iterator::collect))
        .with_context(|| describe_failure(directory))?;
    entries.sort_by_cached_key(fs::DirEntry::file_name);
    for entry in entries {
        let (path, name) = (entry.path(), entry.file_name());
        let name = name.to_string_lossy();
        if name.starts_with(['_', '.']) {
            check_skipped_name(directory, &name)?;
            continue;
        }
        let metadata = fs::metadata(&path).with_context(|| describe_failure(&path))?;
        let mut partition_keys = partition_keys.to_vec();
        if metadata.is_dir() {
            if let Some((key, value)) = name.split_once('=')
                && parse_id(value.as_bytes()).is_some()
            {
                partition_keys.push(key.to_owned());
            }
            append_parts(&path, &partition_keys, parts)?;
        } else {
            ensure!(
                metadata.is_file(),
                "{}: a part must be a regular file",
                path.display()
            );
            parts.push(PartPath {
                path,
                partition_keys,
            });
        }
    }
    Ok(())
}

/// Reports an entry `name` which shows that the files in `directory` are not the table's rows.
fn check_skipped_name(directory: &Path, name: &str) -> Result<()> {
    let directory = directory.display();
    match name {
        "_delta_log" | ".hoodie" => bail!(
            "{directory}: {name} marks a Delta Lake or Hudi table, whose files include deleted rows; \
             export its current version as plain Parquet"
        ),
        "_temporary" => print_diagnostic(format_args!(
            "warning: {directory}: skipped {name}; the job that writes this table may not have finished"
        )),
        _ => {}
    }
    Ok(())
}
