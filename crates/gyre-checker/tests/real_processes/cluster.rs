//! A cluster of real processes on this machine, with a recorder.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use gyre_checker::history::{Fault, History, MARKER_ACCOUNT, Operation, Record, Time};
use gyre_testing::PortRange;
use serde_json::Value;
use tempfile::TempDir;

const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A child process that is killed when it is dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// The nodes of a cluster, in the order of their ids, and its job file.
#[derive(Clone, Copy)]
pub struct Layout {
    /// The initial members that run one worker each.
    pub worker_count: usize,
    pub spare_count: usize,
    /// The nodes that join once the initial members run.
    pub joining_count: usize,
    pub job: &'static str,
    /// Further options of `gyre init`.
    pub init_options: &'static [&'static str],
    /// Further options of `gyre node`.
    pub node_options: &'static [&'static str],
}

impl Default for Layout {
    fn default() -> Self {
        Self {
            worker_count: 3,
            spare_count: 0,
            joining_count: 0,
            job: "",
            init_options: &[],
            node_options: &[],
        }
    }
}

pub struct LocalCluster {
    binary: PathBuf,
    /// Further options of `gyre-checker record`.
    pub recorder_options: Vec<String>,
    /// The environment of the nodes that start from now on.
    pub node_environment: Vec<(&'static str, String)>,
    node_options: &'static [&'static str],
    bug: Option<&'static str>,
    initial_member_count: usize,
    directory: TempDir,
    addresses: Vec<String>,
    nodes: Vec<Option<Process>>,
    /// Keeps concurrent tests off the ports of killed nodes. It is dropped after `nodes`.
    _ports: PortRange,
}

pub fn run_command(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?} failed: {output:?}");
}

/// Polls until `condition` holds. `description` names it in the panic after [`WAIT_TIMEOUT`].
pub fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timeout waiting for {description}"
        );
        sleep(POLL_INTERVAL);
    }
}

/// Returns the `gyre` to test.
pub fn find_binary() -> PathBuf {
    let path = std::env::var_os("GYRE_INJECTED_BINARY").expect("GYRE_INJECTED_BINARY must be set");
    std::fs::canonicalize(path).unwrap()
}

impl LocalCluster {
    pub fn start(binary: &Path, bug: Option<&'static str>, layout: Layout) -> Self {
        let initial_member_count = layout.worker_count + layout.spare_count;
        let node_count = initial_member_count + layout.joining_count;
        let ports = PortRange::reserve();
        let mut cluster = Self {
            binary: binary.into(),
            recorder_options: Vec::new(),
            node_environment: Vec::new(),
            node_options: layout.node_options,
            bug,
            initial_member_count,
            directory: TempDir::new().unwrap(),
            addresses: (0..node_count)
                .map(|node| ports.get_address(node))
                .collect(),
            nodes: (0..node_count).map(|_| None).collect(),
            _ports: ports,
        };
        std::fs::write(
            cluster.get_path("hosts"),
            cluster.addresses[..initial_member_count].join("\n"),
        )
        .unwrap();
        std::fs::write(cluster.get_path("job.toml"), layout.job).unwrap();
        run_command(
            cluster
                .build_command(binary)
                .args([
                    "init",
                    "--hosts=hosts",
                    "--output=bundle",
                    "--job=job.toml",
                    "--workers-per-node=1",
                    &format!("--spares={}", layout.spare_count),
                ])
                .args(layout.init_options),
        );
        for node in 0..node_count {
            if node >= initial_member_count {
                cluster.wait_for_status(|_| true);
            }
            cluster.start_node(node);
            if node + 1 == initial_member_count {
                cluster.run_client(&["activate", "--allow-joins"]);
            }
        }
        let seed = format!(r#"{{"type":"add_seed","source":{MARKER_ACCOUNT}}}"#);
        std::fs::write(cluster.get_path("seed.jsonl"), seed).unwrap();
        cluster.wait_for_redundancy();
        cluster.run_client(&["send", "seed.jsonl"]);
        cluster
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn build_command(&self, program: impl AsRef<Path>) -> Command {
        let mut command = gyre_testing::create_command(program.as_ref());
        command.current_dir(&self.directory);
        command
    }

    fn build_client(&self, program: impl AsRef<Path>) -> Command {
        let token = std::fs::read_to_string(self.get_path("bundle/client/admin.token")).unwrap();
        let mut command = self.build_command(program);
        command
            .env("GYRE_URL", self.addresses.join(","))
            .env("GYRE_TOKEN", token.trim())
            .env("GYRE_CA", "bundle/client/ca.pem");
        command
    }

    pub fn run_client(&self, arguments: &[&str]) {
        run_command(self.build_client(&self.binary).args(arguments));
    }

    pub fn start_node(&mut self, node: usize) {
        let mut command = self.build_command(&self.binary);
        command.args([
            "node",
            "--bundle=bundle",
            &format!("--data-dir=node-{node}"),
        ]);
        match node < self.initial_member_count {
            true => command.arg(format!("--id={node}")),
            false => command.args([
                "--join",
                &self.addresses[0],
                "--address",
                &self.addresses[node],
            ]),
        };
        command
            .args(self.node_options)
            .envs(self.bug.map(|bug| ("GYRE_INJECTED_BUG", bug)))
            .envs(self.node_environment.clone())
            .stderr(Stdio::null());
        self.nodes[node] = Some(Process(command.spawn().unwrap()));
    }

    pub fn kill_nodes(&mut self, nodes: &[usize]) {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let fault = Fault {
            kind: "crash".into(),
            nodes: nodes.into(),
            unix_ms,
        };
        let mut file: File = OpenOptions::new()
            .create(true)
            .append(true)
            .open(self.get_path("faults.jsonl"))
            .unwrap();
        writeln!(file, "{}", serde_json::to_string(&fault).unwrap()).unwrap();
        nodes.iter().for_each(|&node| self.nodes[node] = None);
    }

    /// Kills `node` and deletes its data directory.
    pub fn wipe_node(&mut self, node: usize) {
        self.kill_nodes(&[node]);
        std::fs::remove_dir_all(self.get_path(&format!("node-{node}"))).unwrap();
    }

    /// Returns the nodes that store the checkpoints of `worker`.
    pub fn list_checkpoint_holders(&self, worker: usize) -> Vec<usize> {
        let is_holder = |node: &usize| {
            let generations = std::fs::read_dir(self.get_path(&format!("node-{node}/checkpoints")));
            (generations.into_iter().flatten())
                .any(|generation| generation.unwrap().path().join(worker.to_string()).exists())
        };
        (0..self.nodes.len()).filter(is_holder).collect()
    }

    pub fn has_bug(&self) -> bool {
        self.bug.is_some()
    }

    /// Returns the first sample of the metric `name` on `node`.
    pub fn read_metric(&self, node: usize, name: &str) -> Option<u64> {
        let token = std::fs::read_to_string(self.get_path("bundle/client/admin.token")).unwrap();
        let mut command = self.build_command("curl");
        command.args([
            "--cacert",
            "bundle/client/ca.pem",
            "--oauth2-bearer",
            token.trim(),
        ]);
        let output = command
            .arg(format!("https://{}/metrics", self.addresses[node]))
            .output();
        let text = String::from_utf8(output.unwrap().stdout).unwrap();
        let line = (text.lines()).find(|line| line.split(['{', ' ']).next() == Some(name))?;
        line.rsplit(' ').next()?.parse().ok()
    }

    /// Waits for a record that satisfies `condition`.
    pub fn wait_for_record(&self, description: &str, condition: impl Fn(&Record) -> bool) {
        wait_until(description, || {
            History::load(self.directory.path()).is_ok_and(|it| it.records.iter().any(&condition))
        });
    }

    /// Returns the present as a time of the history.
    pub fn get_recorder_time(&self) -> Time {
        let header = History::load(self.directory.path()).unwrap().header;
        SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as Time
            - header.started_at_unix_ms * 1000
    }

    /// Waits for the receipt of a batch that was sent after `time`.
    pub fn wait_for_receipt(&self, time: Time) {
        self.wait_for_record("a receipt", |record| {
            record.invoked_at > time
                && matches!(record.operation, Operation::Append { reply: Ok(_), .. })
        });
    }

    pub fn wait_for_redundancy(&self) {
        self.wait_for_status(|status| status["redundancy"] == "full");
    }

    /// Returns the first status that lists every process and satisfies `condition`.
    fn wait_for_status(&self, condition: fn(&Value) -> bool) -> Value {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        loop {
            let output = self
                .build_client(&self.binary)
                .args(["status", "--json"])
                .output()
                .unwrap();
            let status: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            let members = status["nodes"].as_array().map_or(&[][..], Vec::as_slice);
            let is_listed =
                |process: &Process| members.iter().any(|it| it["pid"] == process.0.id());
            if self.nodes.iter().flatten().all(is_listed)
                && !status["complete_epoch"].is_null()
                && condition(&status)
            {
                return status;
            }
            assert!(Instant::now() < deadline, "unexpected status: {output:?}");
            sleep(POLL_INTERVAL);
        }
    }

    /// Records while `scenario` runs, and returns the output of the check.
    pub fn check_scenario(mut self, scenario: impl FnOnce(&mut Self)) -> String {
        let checker = env!("CARGO_BIN_EXE_gyre-checker");
        let mut recorder = Process(
            self.build_client(checker)
                .args(["record", ".", "--duration=10m"])
                .args(&self.recorder_options)
                .spawn()
                .unwrap(),
        );
        self.wait_for_receipt(0);
        sleep(Duration::from_secs(4));
        scenario(&mut self);
        sleep(Duration::from_secs(3));
        run_command(Command::new("sh").args(["-c", &format!("kill -TERM {}", recorder.0.id())]));
        assert!(recorder.0.wait().unwrap().success(), "the recorder failed");
        // An injected bug can stop the cluster, which then cannot return its log.
        let has_log = self
            .build_client(checker)
            .args(["download", "."])
            .status()
            .unwrap()
            .success();
        let mode = if has_log {
            "--samples=20"
        } else {
            "--history-only"
        };
        let output = self
            .build_command(checker)
            .args(["check", ".", mode])
            .output()
            .unwrap();
        assert!(output.stderr.is_empty(), "{output:?}");
        let report = String::from_utf8(output.stdout).unwrap();
        assert!(has_log || self.has_bug(), "the download failed:\n{report}");
        report
    }
}
