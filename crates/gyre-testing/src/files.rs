//! Files that tests inspect and edit.

use std::fs;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Returns the files at any depth below `directory`, which a running node may be changing.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let expand_path = |path: PathBuf| match path.is_file() {
        true => vec![path],
        false => list_files(&path),
    };
    entries
        .flat_map(|entry| expand_path(entry.path()))
        .collect()
}

/// Parses the JSON file at `path`.
#[track_caller]
pub fn read_json<T: DeserializeOwned>(path: &Path) -> T {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// Replaces the file at `path` with the JSON of `content`.
#[track_caller]
pub fn write_json(path: &Path, content: &impl Serialize) {
    fs::write(path, serde_json::to_vec(content).unwrap()).unwrap();
}

/// Copies the files below `source` to the same paths below `target`. An existing file keeps its inode.
pub fn copy_directory(source: &Path, target: &Path) {
    for path in list_files(source) {
        let target_path = target.join(path.strip_prefix(source).unwrap());
        std::fs::create_dir_all(target_path.parent().unwrap()).unwrap();
        std::fs::copy(path, target_path).unwrap();
    }
}
