//! Finding the part files of a table, and what the directories around them say about it.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::commit_markers::{check_commit_markers, has_files, is_hive_transaction};
use super::edge_type::has_types;
use super::source::{can_read_twice, is_directory};

/// The entries of a directory that mark a table whose files are not all current, and its format.
const TABLE_MARKERS: [(&str, &str); 4] = [
    ("_delta_log", "Delta Lake"),
    (".hoodie", "Hudi"),
    ("snapshot/EARLIEST", "Paimon"),
    ("_spark_metadata", "Spark Structured Streaming"),
];

/// The starts of the names that writers put beside their parts, and that never hold rows.
const METADATA_PREFIXES: [&str; 7] = [
    "_SUCCESS",
    "_metadata",
    "_common_metadata",
    "_started_",
    "_committed_",
    "._",
    ".DS_Store",
];

/// The most symbolic links that Linux follows in one path.
const MAX_LINK_COUNT: usize = 40;

/// A column with one value in all rows of a part, which the name of a directory holds.
#[derive(Clone)]
pub(super) struct PartitionColumn {
    /// Empty unless the directory's name has the form `KEY=VALUE`.
    pub key: String,
    pub value: String,
    /// Whether it lies above the table's root, beyond a directory without a key, as in `run=7/input`.
    pub is_location: bool,
    /// Whether the values of `key` in all parts make it a type column under any name.
    pub has_types: bool,
}

/// A file of a table.
pub(super) struct PartPath {
    pub path: PathBuf,
    pub partition_columns: Vec<PartitionColumn>,
}

/// The files of a table.
#[derive(Default)]
pub(super) struct Listing {
    pub parts: Vec<PartPath>,
    /// The hidden entries that may hold rows.
    pub skipped_paths: Vec<PathBuf>,
    /// The directories that have been checked, with whether that was as part of the table.
    checked_directories: HashSet<(PathBuf, bool)>,
}

impl Listing {
    /// Lists the files at and below `paths`, without names that start with `_` or `.`.
    ///
    /// A part has the same partition columns and table format whether `paths` name the table's
    /// root or, as after a shell's expansion, its subdirectories or files.
    pub fn new(paths: &[PathBuf]) -> Result<Self> {
        let directories =
            (paths.iter().map(|path| resolve_directory(path))).collect::<Result<Vec<_>>>()?;
        let mut listing = Self::default();
        let root = find_common_ancestor(directories.iter().flatten().cloned());
        let targets = directories.iter().flatten().flat_map(fs::canonicalize);
        let target_root = find_common_ancestor(targets);
        // A link to one of several siblings does not move their table's root upwards.
        let is_at_or_above_root = |directory: &Path| {
            let is_above = |root: &Option<PathBuf>, ancestor: &Path| {
                root.as_ref().is_some_and(|it| it.starts_with(ancestor))
            };
            is_above(&root, directory)
                || (directory.canonicalize()).is_ok_and(|target| is_above(&target_root, &target))
        };
        for (path, directory) in paths.iter().zip(&directories) {
            let mut columns = Vec::new();
            if let Some(directory) = directory {
                columns = list_partitions(directory, is_at_or_above_root);
                append_target_partitions(path, &mut columns)?;
                listing.check_ancestors(path)?;
            }
            if is_directory(path) {
                let part_count = listing.parts.len();
                listing.append_parts(path, &columns)?;
                ensure!(
                    listing.parts.len() > part_count,
                    "{}: the directory has no part files; names that start with _ or . are skipped",
                    path.display()
                );
            } else {
                listing.parts.push(PartPath {
                    path: path.clone(),
                    partition_columns: columns,
                });
            }
        }
        listing.mark_type_columns();
        Ok(listing)
    }

    fn mark_type_columns(&mut self) {
        let mut columns_by_key = HashMap::<String, Vec<&mut PartitionColumn>>::new();
        for column in (self.parts.iter_mut()).flat_map(|part| &mut part.partition_columns) {
            if !column.key.is_empty() && !column.is_location {
                (columns_by_key.entry(column.key.clone()).or_default()).push(column);
            }
        }
        for columns in columns_by_key.into_values() {
            let is_type_column = has_types(columns.iter().map(|column| column.value.as_bytes()));
            for column in columns {
                column.has_types = is_type_column;
            }
        }
    }

    fn append_parts(&mut self, directory: &Path, columns: &[PartitionColumn]) -> Result<()> {
        let mut entries: Vec<_> = (fs::read_dir(directory).and_then(Iterator::collect))
            .with_context(|| describe_failure(directory))?;
        entries.sort_by_cached_key(fs::DirEntry::file_name);
        for entry in entries {
            let (path, name) = (entry.path(), entry.file_name());
            let name = name.to_string_lossy();
            // Spark partitions by a column without a name into directories such as `_c0=1`.
            let is_partition = name.contains('=') && path.is_dir();
            if name.starts_with('.') || name.starts_with('_') && !is_partition {
                self.skip_entry(path, &name);
                continue;
            }
            let metadata = fs::metadata(&path).with_context(|| describe_failure(&path))?;
            self.check_ancestors(&path)?;
            let mut partition_columns = columns.to_vec();
            if metadata.is_dir() {
                partition_columns.extend(parse_partition(&path));
            }
            if path.is_symlink() {
                append_target_partitions(&path, &mut partition_columns)?;
            }
            if metadata.is_dir() {
                self.append_parts(&path, &partition_columns)?;
            } else {
                ensure!(
                    metadata.is_file(),
                    "{}: a part must be a regular file",
                    path.display()
                );
                self.parts.push(PartPath {
                    path,
                    partition_columns,
                });
            }
        }
        Ok(())
    }

    fn skip_entry(&mut self, path: PathBuf, name: &str) {
        let is_metadata = name.ends_with(".crc")
            || (METADATA_PREFIXES.iter()).any(|prefix| name.starts_with(prefix));
        if !is_metadata && has_files(&path) {
            self.skipped_paths.push(path);
        }
    }

    /// Refuses `path` if it, or its target, lies in a table whose files are not all current.
    fn check_ancestors(&mut self, path: &Path) -> Result<()> {
        // The target of a descriptor's path may have been deleted.
        let resolved_path = path.canonicalize().unwrap_or_default();
        let mut is_in_table = true;
        for directory in resolved_path.ancestors().skip(usize::from(!path.is_dir())) {
            if directory.as_os_str().is_empty()
                || !(self.checked_directories).insert((directory.to_owned(), is_in_table))
            {
                break;
            } else if let Some(format) = find_table_format(directory) {
                bail!(
                    "{}: {} is a table of {format}, whose files include deleted or uncommitted rows; \
                     export its current version as plain Parquet to another directory",
                    path.display(),
                    directory.display()
                );
            } else if is_in_table {
                check_commit_markers(directory)?;
            }
            let name = directory.file_name().unwrap_or_default().to_string_lossy();
            is_in_table = is_in_table && name.contains('=') || name == "_temporary";
        }
        Ok(())
    }
}

fn describe_failure(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

/// Returns the absolute directory that `path` is or lies in, unless it is a pipe or is missing. It
/// keeps the names of symbolic links.
fn resolve_directory(path: &Path) -> Result<Option<PathBuf>> {
    let mut directory = path.to_owned();
    if can_read_twice(path) {
        directory.set_file_name(".");
    } else if !is_directory(path) {
        return Ok(None);
    }
    // The directory of a descriptor's path has the process id in its name.
    let target = (directory.canonicalize()).with_context(|| describe_failure(path))?;
    if target.starts_with("/proc") || target == Path::new("/dev") {
        return Ok(None);
    }
    make_absolute(&directory).map(Some)
}

/// Returns `path` from the root and without `..`. It keeps the names of the other symbolic links.
fn make_absolute(path: &Path) -> Result<PathBuf> {
    let mut absolute_path = PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        absolute_path.push(component);
        if component == Component::ParentDir {
            absolute_path =
                (absolute_path.canonicalize()).with_context(|| describe_failure(path))?;
        }
    }
    Ok(absolute_path)
}

/// Returns the deepest directory that is or contains each of the absolute `directories`.
fn find_common_ancestor(directories: impl Iterator<Item = PathBuf>) -> Option<PathBuf> {
    directories.reduce(|mut ancestor, directory| {
        while !directory.starts_with(&ancestor) && ancestor.pop() {}
        ancestor
    })
}

/// Returns the partition columns of `directory` and its ancestors.
fn list_partitions(
    directory: &Path,
    is_at_or_above_root: impl Fn(&Path) -> bool,
) -> Vec<PartitionColumn> {
    let (mut columns, mut is_location) = (Vec::new(), false);
    for ancestor in directory.ancestors() {
        match parse_partition(ancestor) {
            // From the root upwards, a name without a key is only the location of the table.
            Some(column) if column.key.is_empty() && is_at_or_above_root(ancestor) => {
                is_location = true
            }
            column => columns.extend(column.map(|it| PartitionColumn { is_location, ..it })),
        }
    }
    columns
}

/// Appends to `columns` those that the file or directory `path` has after each link is followed.
fn append_target_partitions(path: &Path, columns: &mut Vec<PartitionColumn>) -> Result<()> {
    let (mut target, is_directory) = (make_absolute(path)?, path.is_dir());
    for _ in 0..MAX_LINK_COUNT {
        let Some(link) = target.ancestors().find(|it| it.is_symlink()) else {
            break;
        };
        let link_text = fs::read_link(link).with_context(|| describe_failure(link))?;
        let link_target = link.parent().unwrap_or(link).join(link_text);
        target = make_absolute(&link_target.join(target.strip_prefix(link)?))?;
        let directory = target.parent().filter(|_| !is_directory).unwrap_or(&target);
        for column in list_partitions(directory, |_| true) {
            if !(columns.iter()).any(|it| it.key == column.key && it.value == column.value) {
                columns.push(column);
            }
        }
    }
    Ok(())
}

fn parse_partition(directory: &Path) -> Option<PartitionColumn> {
    let name = directory.file_name()?.to_string_lossy();
    let (key, value) = name.split_once('=').unwrap_or(("", &name));
    Some(PartitionColumn {
        key: key.to_owned(),
        value: value.to_owned(),
        is_location: false,
        has_types: false,
    })
}

fn find_table_format(directory: &Path) -> Option<&'static str> {
    let entries = fs::read_dir(directory.join("metadata"))
        .into_iter()
        .flatten()
        .flatten();
    let names =
        Vec::from_iter(entries.map(|entry| entry.file_name().to_string_lossy().into_owned()));
    // Iceberg's metadata has a version, as in `v2` and `00002-UUID`, or manifests beside it.
    let has_manifests = names.iter().any(|name| name.ends_with(".avro"));
    let has_version = |name: &str| {
        name.trim_start_matches('v')
            .starts_with(|it: char| it.is_ascii_digit())
    };
    let is_iceberg = (names.iter())
        .any(|name| name.contains(".metadata.json") && (has_manifests || has_version(name)));
    let marker = (TABLE_MARKERS.iter()).find(|(name, _)| directory.join(name).exists());
    (marker.map(|&(_, format)| format))
        .or(is_iceberg.then_some("Iceberg"))
        .or(is_hive_transaction(directory).then_some("Hive"))
}
