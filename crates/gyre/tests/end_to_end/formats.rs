//! Format versions, as `docs/formats.md` describes them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use gyre_fs::frame::{append_frame, split_frame};

use crate::support::{Bucket, Cluster, StoredCluster, list_files, wait_until};

/// Returns the version that a top-level constant declares, given the text after `const`.
fn parse_version(declaration: &str) -> Option<u32> {
    let (signature, value) = declaration.split_once(';')?.0.split_once(" = ")?;
    let (name, type_name) = signature.split_once(": ")?;
    let version = match type_name {
        "FileFormat" => value.split_once("version: ")?.1.split_once(',')?.0,
        _ => (name.ends_with("_VERSION") || name.ends_with("_FORMAT_TAG")).then_some(value)?,
    };
    version.parse().ok()
}

#[test]
fn manual_lists_the_version_of_every_format() {
    let crates_directory = Path::new("..");
    let mut expected = BTreeMap::<_, Vec<_>>::new();
    for entry in fs::read_dir(crates_directory).unwrap() {
        for path in list_files(&entry.unwrap().path().join("src")) {
            let source = fs::read_to_string(&path).unwrap();
            for version in source.split("const ").filter_map(parse_version) {
                let path = path.strip_prefix(crates_directory).unwrap().to_owned();
                expected.entry(path).or_default().push(version);
            }
        }
    }

    let mut listed = BTreeMap::<_, Vec<_>>::new();
    for line in fs::read_to_string("../../docs/formats.md").unwrap().lines() {
        if let [_, _, version, .., path, _] = Vec::from_iter(line.split('|'))[..]
            && path.ends_with(".rs` ")
        {
            let version = version.trim().trim_start_matches("Tag ").parse::<u32>();
            let version = version.unwrap_or_else(|_| panic!("the row has no version: {line}"));
            let path = Path::new(path.trim_matches([' ', '`'])).to_owned();
            listed.entry(path).or_default().push(version);
        }
    }
    assert_eq!(listed, expected);
}

/// Sets the version after `magic` to 99, if the first frame of the file at `path` has it.
pub fn write_unknown_version(path: &Path, magic: &str) -> Option<()> {
    let contents = fs::read(path).unwrap();
    let (payload, rest) = split_frame(&contents).ok()?;
    let offset = payload
        .windows(magic.len())
        .position(|bytes| bytes == magic.as_bytes())?;
    let (mut payload, mut frame) = (payload.to_vec(), Vec::new());
    payload[offset + magic.len()] = 99;
    append_frame(&mut frame, &payload);
    fs::write(path, [&frame, rest].concat()).unwrap();
    Some(())
}

/// Changes the version in each file of node 1 that has `magic`, and returns those files.
fn write_unknown_versions(cluster_path: &Path, magic: &str) -> Vec<PathBuf> {
    let mut paths = list_files(&cluster_path.join("data/node-1"));
    // A node deletes unfinished files when it starts.
    paths.retain(|path| path.extension() != Some("tmp".as_ref()));
    paths.retain(|path| write_unknown_version(path, magic).is_some());
    assert!(!paths.is_empty(), "no file has the magic {magic}");
    paths
}

fn assert_node_stops_and_keeps_files(mut cluster: Cluster, paths: &[PathBuf]) {
    cluster.up.wait_for_output("node-1 ended");
    (cluster.up).wait_for_output("has format version 99, but this build supports version");
    assert!(paths.iter().all(|path| path.exists()), "{paths:?}");
}

#[test]
fn file_of_an_unknown_version_stops_the_node_and_is_kept() {
    for magic in ["GYRE_WAL", "GYRE_SEG", "GYREVIEW", "GYREHIST"] {
        let stored = StoredCluster::extract_all().remove(0);
        let paths = write_unknown_versions(stored.path(), magic);
        let bucket = Bucket::serve(stored.path().join(crate::stored_clusters::BUCKET_DIRECTORY));
        let cluster = stored.spawn(env!("CARGO_BIN_EXE_gyre"), &bucket.up_options);
        assert_node_stops_and_keeps_files(cluster, &paths);
    }
}

#[test]
fn checkpoint_run_of_an_unknown_version_stops_the_node_and_is_kept() {
    // A stored cluster's runs are never read if its job's state has another format.
    let mut cluster = Cluster::start_worked_example();
    let api = cluster.get_api(0);
    api.wait_until_healthy(3);
    wait_until("a committed checkpoint", || {
        api.get_with_retries("/v1/status").expect_json()["checkpoint_epoch"].is_u64()
    });
    cluster.stop();
    let paths = write_unknown_versions(cluster.path(), "GYRE_RUN");
    cluster.respawn();
    assert_node_stops_and_keeps_files(cluster, &paths);
}
