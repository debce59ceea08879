//! Clusters that a release has stored in the repository, and that every later build must open.
//!
//! A stored cluster is the file `tests/stored/VERSION.tar.xz` of the crate under test. It holds the
//! working directory of a [`Cluster`], with the replies that the cluster gave before it stopped.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::ports::PEER_PORT_OFFSET;
use crate::{
    Api, Cluster, PortRange, create_command, list_files, read_json, wait_until, write_json,
};

const STORED_DIRECTORY: &str = "tests/stored";
const REPLIES_FILE: &str = "replies.json";
const MEMBER_COUNT: usize = 3;

/// A copy of a stored cluster in a temporary directory.
pub struct StoredCluster(TempDir);

impl StoredCluster {
    /// Extracts the cluster of each release.
    pub fn extract_all() -> Vec<Self> {
        let extract = |path: PathBuf| {
            let directory = tempfile::tempdir().unwrap();
            println!("extracting {}", path.display());
            run_tar(&["--extract"], &path, directory.path());
            Self(directory)
        };
        let entries = fs::read_dir(STORED_DIRECTORY).unwrap();
        let clusters = Vec::from_iter(entries.map(|entry| extract(entry.unwrap().path())));
        assert!(!clusters.is_empty(), "{STORED_DIRECTORY} is empty");
        clusters
    }

    /// Extracts the cluster of each release twice: as it is, and [`Self::with_other_state_format`].
    pub fn extract_all_variants() -> impl Iterator<Item = Self> {
        let migrated = Self::extract_all().into_iter();
        (Self::extract_all().into_iter()).chain(migrated.map(Self::with_other_state_format))
    }

    /// Returns the working directory.
    pub fn path(&self) -> &Path {
        self.0.path()
    }

    /// Starts the nodes on free ports, with more `options` of `up`.
    pub fn spawn(self, program: &str, options: &str) -> Cluster {
        let ports = PortRange::reserve();
        self.replace_ports(ports.first_port.into());
        Cluster::spawn_in(self.0, ports, program.into(), MEMBER_COUNT, options)
    }

    /// Renames the directories of the checkpoints as if a job with other format versions had written
    /// them.
    #[must_use]
    pub fn with_other_state_format(self) -> Self {
        for path in list_checkpoint_directories(self.path()) {
            fs::rename(&path, path.with_extension("state_format_version-0")).unwrap();
        }
        self
    }

    /// Like [`Self::spawn`], but asserts that the cluster gives the stored replies. Every worker
    /// must load its checkpoint, unless the build has other format versions and replaces them all.
    pub fn start(self, program: &str, options: &str) -> Cluster {
        let stored_directories = list_checkpoint_directories(self.path());
        let cluster = self.spawn(program, options).wait_until_ready(MEMBER_COUNT);
        cluster.get_api(0).wait_until_healthy(MEMBER_COUNT);
        // No epoch has been sealed since the start, so these can only be the stored checkpoints.
        let has_restored_checkpoints = || {
            let apis = cluster.list_apis(MEMBER_COUNT);
            let mut restored_bytes: BTreeMap<_, _> = (apis.iter())
                .flat_map(|api| api.get_metric("gyre_worker_restored_bytes_total"))
                .collect();
            restored_bytes.retain(|_, byte_count| *byte_count > 0);
            let status = apis[0].get_with_retries("/v1/status").expect_json();
            status["worker_count"] == restored_bytes.len()
        };
        let has_replaced_checkpoints = || {
            let directories = list_checkpoint_directories(cluster.path());
            let get_formats = |path: &PathBuf| {
                let name = path.file_name().unwrap().to_str().unwrap();
                name.split_once('.').map(|(_, formats)| formats.to_owned())
            };
            (directories.iter())
                .all(|path| get_formats(path) != get_formats(&stored_directories[0]))
        };
        wait_until("a restore or a recomputation of every worker", || {
            has_replaced_checkpoints() || has_restored_checkpoints()
        });
        cluster.assert_stored_replies();
        cluster
    }

    /// Rewrites the initial members' addresses. The metadata keeps the old ones, but only to report them.
    fn replace_ports(&self, first_port: u64) {
        let state_path = self.path().join("data/up.json");
        let mut state: Value = read_json(&state_path);
        state["layout"]["port"] = first_port.into();
        write_json(&state_path, &state);
        let replace_addresses = |node: &mut Value| {
            let port = first_port + node["id"].as_u64().unwrap();
            let peer_port = port + u64::from(PEER_PORT_OFFSET);
            node["http_address"] = format!("127.0.0.1:{port}").into();
            node["peer_address"] = format!("127.0.0.1:{peer_port}").into();
        };
        for index in 0..MEMBER_COUNT {
            let path = self.path().join(format!("data/node-{index}/node.json"));
            let mut config: Value = read_json(&path);
            replace_addresses(&mut config["node"]);
            let initial_members = config["cluster"]["founders"].as_array_mut().unwrap();
            initial_members.iter_mut().for_each(replace_addresses);
            write_json(&path, &config);
        }
    }
}

impl Cluster {
    /// Records the replies to `GET` of each of `paths`, stops the three nodes, and stores the
    /// working directory as the cluster of the current version.
    pub fn store(mut self, paths: impl IntoIterator<Item = String>) {
        let version = env!("CARGO_PKG_VERSION");
        let tar_path = Path::new(STORED_DIRECTORY).join(format!("{version}.tar.xz"));
        assert!(
            !tar_path.exists(),
            "{} exists; delete it only if version {version} has not been released",
            tar_path.display()
        );
        let api = self.get_api(0);
        api.wait_until_healthy(MEMBER_COUNT);
        let record_reply = |path: String| (path.clone(), fetch_reply(&api, &path));
        let replies: BTreeMap<_, _> = paths.into_iter().map(record_reply).collect();
        write_json(&self.path().join(REPLIES_FILE), &replies);
        self.stop();
        assert!(
            self.count_delta_runs() > 0,
            "the checkpoints have no deltas"
        );
        fs::create_dir_all(STORED_DIRECTORY).unwrap();
        let options = [
            "--create",
            "--dereference",
            "--sort=name",
            "--owner=0",
            "--group=0",
            "--mtime=@1",
        ];
        run_tar(&options, &tar_path, self.path());
    }

    /// Calls `send_epoch` and waits for a checkpoint of the epoch that it returns, until the
    /// checkpoints have deltas. Then restarts the cluster so that it takes no more checkpoints.
    pub fn write_last_checkpoints(&mut self, mut send_epoch: impl FnMut() -> u64) {
        let api = self.get_api(0);
        wait_until("checkpoints with deltas", || {
            let epoch = send_epoch();
            api.wait_for_summary(epoch);
            // This leaves time for the commit and for a merge.
            std::thread::sleep(std::time::Duration::from_secs(1));
            let status = api.get_with_retries("/v1/status").expect_json();
            status["checkpoint_epoch"] == epoch && self.count_delta_runs() >= 2 * MEMBER_COUNT
        });
        self.stop();
        self.up_arguments += " --set checkpoint_interval=1h";
        self.restart();
    }

    /// Asserts that a [`StoredCluster`] still gives its stored replies, and has discarded no file.
    /// A reply may have further fields.
    pub fn assert_stored_replies(&self) {
        let replies: BTreeMap<String, Value> = read_json(&self.path().join(REPLIES_FILE));
        let apis = self.list_apis(MEMBER_COUNT);
        for ((path, expected), api) in replies.iter().zip(apis.iter().cycle()) {
            assert_contains(&fetch_reply(api, path), expected, path);
        }
        let output = self.up.get_output();
        assert!(!output.contains("corrupt"), "{output}");
    }

    fn count_delta_runs(&self) -> usize {
        let paths = list_files(&self.path().join("data"));
        let names = paths.iter().filter_map(|path| path.file_name()?.to_str());
        let is_delta = |name: &&str| name.ends_with(".run") && !name.starts_with("empty_");
        names.filter(is_delta).count()
    }
}

/// Returns the directory of each generation of checkpoints on each node of the cluster at `path`.
pub fn list_checkpoint_directories(path: &Path) -> Vec<PathBuf> {
    let nodes = fs::read_dir(path.join("data")).unwrap();
    let roots =
        nodes.filter_map(|node| fs::read_dir(node.unwrap().path().join("checkpoints")).ok());
    roots.flatten().map(|entry| entry.unwrap().path()).collect()
}

/// Returns the status of the reply, and its sorted lines if the status is 200.
fn fetch_reply(api: &Api, path: &str) -> Value {
    let reply = api.get_after_rebuild(path);
    let mut lines = Vec::from_iter(reply.text.lines().filter(|_| reply.status == 200));
    lines.sort_unstable();
    let parse_line = |line| serde_json::from_str(line).unwrap_or_else(|_| json!(line));
    json!({"status": reply.status, "lines": Vec::from_iter(lines.into_iter().map(parse_line))})
}

/// Asserts that `actual` equals `expected`, apart from fields that only `actual` has.
fn assert_contains(actual: &Value, expected: &Value, location: &str) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            for (key, expected) in fields {
                assert_contains(&actual[key], expected, &format!("{location} .{key}"));
            }
        }
        (Value::Array(actual), Value::Array(expected)) => {
            assert_eq!(actual.len(), expected.len(), "the length of {location}");
            for (actual, expected) in actual.iter().zip(expected) {
                assert_contains(actual, expected, location);
            }
        }
        _ => assert_eq!(actual, expected, "{location}"),
    }
}

fn run_tar(options: &[&str], tar_path: &Path, directory: &Path) {
    let mut command = create_command("tar");
    command.args(options).args(["--xz", "--file"]).arg(tar_path);
    // A larger dictionary finds the copies among the replicas.
    command.env("XZ_OPT", "-9");
    let status = command.arg("-C").arg(directory).arg(".").status().unwrap();
    assert!(status.success(), "{command:?} ended with {status}");
}
