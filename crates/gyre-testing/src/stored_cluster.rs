//! Clusters that a release has stored in the repository, and that every later build must open.
//!
//! A stored cluster is a file `VERSION.tar.xz` below `tests` of the crate under test. It holds the
//! nodes' working directory, with the replies that the cluster gave before it stopped.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

use crate::ports::PEER_PORT_OFFSET;
use crate::{
    Api, Cluster, PortRange, create_command, list_files, read_json, wait_until, write_json,
};

/// Holds the clusters of `up`.
const STORED_DIRECTORY: &str = "tests/stored";
const REPLIES_FILE: &str = "replies.json";
const MEMBER_COUNT: usize = 3;

/// A copy of a stored cluster in a temporary directory.
pub struct StoredCluster(TempDir);

impl StoredCluster {
    /// Extracts the cluster of `up` of each release, in order of name.
    pub fn extract_all() -> Vec<Self> {
        let clusters = Self::extract_directory(STORED_DIRECTORY.as_ref());
        assert!(!clusters.is_empty(), "{STORED_DIRECTORY} is empty");
        clusters
    }

    /// Extracts each cluster in `stored_directory`, in order of name.
    pub fn extract_directory(stored_directory: &Path) -> Vec<Self> {
        let extract = |path: &PathBuf| {
            let directory = tempfile::tempdir().unwrap();
            println!("extracting {}", path.display());
            run_tar(&["--extract"], path, directory.path());
            Self(directory)
        };
        let mut paths = list_files(stored_directory);
        paths.sort();
        paths.iter().map(extract).collect()
    }

    /// Stores the working `directory` of a stopped cluster in `stored_directory`, as the cluster of
    /// the current version.
    pub fn create(directory: &Path, stored_directory: &Path) {
        let version = env!("CARGO_PKG_VERSION");
        let tar_path = stored_directory.join(format!("{version}.tar.xz"));
        assert!(
            !tar_path.exists(),
            "{} exists; delete it only if version {version} has not been released",
            tar_path.display()
        );
        fs::create_dir_all(stored_directory).unwrap();
        let options = [
            "--create",
            "--dereference",
            "--sort=name",
            "--owner=0",
            "--group=0",
            "--mtime=@1",
        ];
        run_tar(&options, &tar_path, directory);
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

    /// Returns whether release 0.1.0 has stored this cluster of `up`, without checksums or builds.
    pub fn is_first_release(&self) -> bool {
        read_json::<Value>(&self.path().join("data/up.json"))["format_version"] == 1
    }

    /// Starts the nodes on free ports, with more `options` of `up`.
    pub fn spawn(self, program: &str, options: &str) -> Cluster {
        let (directory, ports) = self.replace_ports();
        Cluster::spawn_in(directory, ports, program.into(), MEMBER_COUNT, options)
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

    /// Like [`Self::spawn`], but calls [`wait_until_restored`] and asserts the stored replies.
    /// The checkpoints of the first release must be replaced, because it recorded no build.
    pub fn start(self, program: &str, options: &str) -> Cluster {
        let stored_directories = list_checkpoint_directories(self.path());
        let is_first_release = self.is_first_release();
        let cluster = self.spawn(program, options).wait_until_ready(MEMBER_COUNT);
        let apis = cluster.list_apis(MEMBER_COUNT);
        if is_first_release {
            wait_until("a recomputation of every worker", || {
                !stored_directories.iter().any(|path| path.exists())
            });
            apis[0].wait_until_healthy(MEMBER_COUNT);
        } else {
            wait_until_restored(cluster.path(), &stored_directories, &apis);
        }
        cluster.assert_stored_replies();
        cluster
    }

    /// Gives the initial members free ports, and returns the working directory with those ports.
    ///
    /// The metadata keeps the old addresses, but only to report them.
    pub fn replace_ports(self) -> (TempDir, PortRange) {
        let ports = PortRange::reserve();
        let replace_addresses = |node: &mut Value| {
            let port = u64::from(ports.first_port) + node["id"].as_u64().unwrap();
            let peer_port = port + u64::from(PEER_PORT_OFFSET);
            node["http_address"] = format!("127.0.0.1:{port}").into();
            node["peer_address"] = format!("127.0.0.1:{peer_port}").into();
        };
        let replace_members = |config: &mut Value| {
            let initial_members = config["cluster"]["founders"].as_array_mut().unwrap();
            initial_members.iter_mut().for_each(replace_addresses);
        };
        for path in list_files(self.path()) {
            match path.file_name().unwrap().to_str().unwrap() {
                "up.json" => edit_configuration(&path, |state| {
                    state["layout"]["port"] = ports.first_port.into();
                }),
                "node.json" => edit_configuration(&path, |config| {
                    replace_addresses(&mut config["node"]);
                    replace_members(config);
                }),
                "cluster.json" => edit_configuration(&path, replace_members),
                "urls" => {
                    let format_url = |index| format!("https://{}", ports.get_address(index));
                    let urls = Vec::from_iter((0..MEMBER_COUNT).map(format_url));
                    fs::write(path, urls.join(",")).unwrap();
                }
                _ => {}
            }
        }
        (self.0, ports)
    }
}

/// Applies `edit` to the configuration file at `path`, and recomputes its checksum if it has one.
///
/// The product's own writer would also raise the file's `format_version`.
fn edit_configuration(path: &Path, edit: impl FnOnce(&mut Value)) {
    let mut config: Value = read_json(path);
    edit(&mut config);
    if config.as_object_mut().unwrap().remove("checksum").is_none() {
        return write_json(path, &config);
    }
    let suffix = format!("\",{}", &config.to_string()[1..]);
    let checksum = xxh3_64(suffix.as_bytes());
    fs::write(
        path,
        format!("{{\n  \"checksum\": \"{checksum:016x}{suffix}"),
    )
    .unwrap();
}

/// Waits until every worker of the stored cluster in `directory` has loaded its checkpoint, unless
/// the build has other format versions and replaces the `stored_directories` of the checkpoints.
///
/// No epoch may have been sealed since the start. `apis` has a client of each node.
pub fn wait_until_restored(directory: &Path, stored_directories: &[PathBuf], apis: &[Api]) {
    apis[0].wait_until_healthy(apis.len());
    let has_restored_checkpoints = || {
        let mut restored_bytes: BTreeMap<_, _> = (apis.iter())
            .flat_map(|api| api.get_metric("gyre_worker_restored_bytes_total"))
            .collect();
        // A former deployment is restored too, until it has retired.
        restored_bytes
            .retain(|labels, byte_count| labels.contains("\"active\"") && *byte_count > 0);
        let status = apis[0].get_with_retries("/v1/status").expect_json();
        status["worker_count"] == restored_bytes.len()
    };
    let has_replaced_checkpoints = || {
        let get_formats = |path: &PathBuf| {
            let name = path.file_name().unwrap().to_str().unwrap();
            name.split_once('.').map(|(_, formats)| formats.to_owned())
        };
        (list_checkpoint_directories(directory).iter())
            .all(|path| get_formats(path) != get_formats(&stored_directories[0]))
    };
    wait_until("a restore or a recomputation of every worker", || {
        has_replaced_checkpoints() || has_restored_checkpoints()
    });
}

/// Records the replies of `api` to `GET` of each of `paths` in `directory`.
pub fn record_replies(directory: &Path, api: &Api, paths: impl IntoIterator<Item = String>) {
    let record_reply = |path: String| (path.clone(), fetch_reply(api, &path));
    let replies: BTreeMap<_, _> = paths.into_iter().map(record_reply).collect();
    write_json(&directory.join(REPLIES_FILE), &replies);
}

/// Asserts that `apis` give the replies that are recorded in `directory`, or ones with further fields.
pub fn assert_recorded_replies(directory: &Path, apis: &[Api]) {
    let replies: BTreeMap<String, Value> = read_json(&directory.join(REPLIES_FILE));
    for ((path, expected), api) in replies.iter().zip(apis.iter().cycle()) {
        assert_contains(&fetch_reply(api, path), expected, path);
    }
}

impl Cluster {
    /// Records the replies to `GET` of each of `paths`, stops the three nodes, and stores the
    /// working directory as the cluster of the current version.
    pub fn store(mut self, paths: impl IntoIterator<Item = String>) {
        let api = self.get_api(0);
        api.wait_until_healthy(MEMBER_COUNT);
        record_replies(self.path(), &api, paths);
        self.stop();
        assert!(
            self.count_directories_with_deltas() > 0,
            "the checkpoints have no deltas"
        );
        StoredCluster::create(self.path(), STORED_DIRECTORY.as_ref());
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
            status["checkpoint_epoch"] == epoch
                && self.count_directories_with_deltas() >= 2 * MEMBER_COUNT
        });
        self.stop();
        self.up_arguments += " --set checkpoint_interval=1h";
        self.restart();
    }

    /// Asserts that a [`StoredCluster`] still gives its stored replies, and has discarded no file.
    pub fn assert_stored_replies(&self) {
        assert_recorded_replies(self.path(), &self.list_apis(MEMBER_COUNT));
        let output = self.up.get_output();
        assert!(!output.contains("corrupt"), "{output}");
    }

    /// Counts the workers' directories that have one full run and too few deltas for a merge.
    fn count_directories_with_deltas(&self) -> usize {
        let mut counts = BTreeMap::<_, [usize; 2]>::new();
        for path in list_files(&self.path().join("data")) {
            let name = path.file_name().unwrap().to_str().unwrap();
            if name.ends_with(".run") {
                let directory = path.parent().unwrap().to_owned();
                counts.entry(directory).or_default()[usize::from(!name.starts_with("empty_"))] += 1;
            }
        }
        let has_deltas = |counts: &&[usize; 2]| matches!(counts, [1, 1..=2]);
        counts.values().filter(has_deltas).count()
    }
}

/// Returns the directory of each generation of checkpoints on each node of the cluster at `path`.
pub fn list_checkpoint_directories(path: &Path) -> Vec<PathBuf> {
    // `up` keeps its nodes in a subdirectory.
    let parent = Some(path.join("data")).filter(|path| path.exists());
    let nodes = fs::read_dir(parent.as_deref().unwrap_or(path)).unwrap();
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
