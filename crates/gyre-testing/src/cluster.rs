//! A cluster under `gyre up`, in a temporary directory and on free ports.

use std::path::{Path, PathBuf};

use tempfile::TempDir;

use crate::process::find_gyre;
use crate::{Api, PortRange, Process, run_program, send_signal, wait_for};

/// A job file with which the test decides where epochs end.
pub const MANUAL_SEAL_JOB: &str = "[epochs]\ninterval_ms = 0\n";

/// More epochs than the workers keep.
pub const EXPIRY_EPOCH_COUNT: u64 = 370;

/// A running cluster. Dropping it stops the nodes and deletes their data.
pub struct Cluster {
    /// The process of the `up` command.
    pub up: Process,
    /// The nodes' ports.
    pub ports: PortRange,
    /// The command line that started `up`.
    pub up_arguments: String,
    program: PathBuf,
    directory: TempDir,
}

impl Cluster {
    /// Starts three nodes with the job file `job`, and waits until all are ready.
    pub fn start(job: &str) -> Self {
        Self::start_with_files(3, &[("job.toml", job)], "--job job.toml")
    }

    /// Starts the worked example of the manual at epoch 0.
    pub fn start_worked_example() -> Self {
        let files = [
            ("job.toml", MANUAL_SEAL_JOB),
            ("edges", "1 2\n2 3\n3 1\n1 3\n4 5\n"),
            ("seeds", "1\n"),
        ];
        Self::start_with_files(3, &files, "--job job.toml --edges edges --seeds seeds")
    }

    /// Writes `files`, runs `gyre up` with `options`, and waits until all nodes are ready.
    pub fn start_with_files(node_count: usize, files: &[(&str, &str)], options: &str) -> Self {
        Self::spawn(find_gyre(), node_count, files, options).wait_until_ready(node_count)
    }

    /// Starts `node_count` nodes of `program` with the job file `job`, and waits until all are ready.
    pub fn start_program(program: impl Into<PathBuf>, node_count: usize, job: &str) -> Self {
        Self::start_program_with_options(program, node_count, job, "")
    }

    /// Like [`Self::start_program`], with more space-separated `options` of `up`.
    pub fn start_program_with_options(
        program: impl Into<PathBuf>,
        node_count: usize,
        job: &str,
        options: &str,
    ) -> Self {
        Self::spawn(
            program.into(),
            node_count,
            &[("job.toml", job)],
            &format!("--job job.toml {options}"),
        )
        .wait_until_ready(node_count)
    }

    pub(crate) fn wait_until_ready(mut self, node_count: usize) -> Self {
        self.up.wait_for_output("Ready");
        (0..node_count).for_each(|index| self.get_api(index).wait_until_ready());
        self
    }

    /// Starts three nodes with the job file `job`, and waits until epoch 0 accepts input.
    pub fn start_awaiting_load(job: &str) -> Self {
        Self::start_awaiting_load_with_options(job, "")
    }

    /// Like [`Self::start_awaiting_load`], with further `options` of `gyre up`.
    pub fn start_awaiting_load_with_options(job: &str, options: &str) -> Self {
        let mut cluster = Self::spawn(
            find_gyre(),
            3,
            &[("job.toml", job)],
            &format!("--job job.toml --await-load {options}"),
        );
        cluster.up.wait_for_output("Awaiting");
        cluster
    }

    fn spawn(program: PathBuf, node_count: usize, files: &[(&str, &str)], options: &str) -> Self {
        let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
        for (name, content) in files {
            std::fs::write(directory.path().join(name), content).unwrap();
        }
        Self::spawn_in(directory, ports, program, node_count, options)
    }

    pub(crate) fn spawn_in(
        directory: TempDir,
        ports: PortRange,
        program: PathBuf,
        node_count: usize,
        options: &str,
    ) -> Self {
        let port = ports.first_port;
        let up_arguments = format!(
            "up --nodes {node_count} --workers-per-node 2 --data-dir data --port {port} {options}"
        );
        Self {
            up: Process::spawn_program(&program, directory.path(), &up_arguments),
            ports,
            up_arguments,
            program,
            directory,
        }
    }

    /// Stops `gyre up` and its nodes with SIGTERM.
    #[track_caller]
    pub fn stop(&mut self) {
        assert!(self.up.stop(libc::SIGTERM).success());
    }

    /// Runs the same `gyre up` again, after the previous one has exited.
    pub fn respawn(&mut self) {
        self.up = Process::spawn_program(&self.program, self.path(), &self.up_arguments);
    }

    /// Like [`Self::respawn`], but waits until the cluster is ready.
    pub fn restart(&mut self) {
        self.respawn();
        self.up.wait_for_output("Ready");
    }

    /// Returns the working directory of all commands.
    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    /// Returns a client of node `index`.
    pub fn get_api(&self, index: usize) -> Api {
        Api::new(format!("http://{}", self.ports.get_address(index)), None)
    }

    /// Returns a client of each of the first `node_count` nodes.
    pub fn list_apis(&self, node_count: usize) -> Vec<Api> {
        (0..node_count).map(|index| self.get_api(index)).collect()
    }

    /// Returns the sum of the metric `name` over all labels and the first `node_count` nodes.
    pub fn sum_metric(&self, node_count: usize, name: &str) -> u64 {
        let apis = self.list_apis(node_count);
        let series = apis.iter().flat_map(|api| api.get_metric(name));
        let sum = series
            .map(|(_, value)| value)
            .reduce(|sum, value| sum + value);
        sum.unwrap_or_else(|| panic!("no node has the metric {name}"))
    }

    /// Returns the process id of initial member `index`, and waits for it if it is restarting.
    pub fn get_pid(&self, index: usize) -> u32 {
        wait_for("a pid", || {
            let reply = self.get_api(index).get_with_retries("/v1/status");
            reply.expect_json()["nodes"][index]["pid"].as_u64()
        }) as u32
    }

    /// Kills the process of initial member `index` with SIGKILL.
    pub fn kill_node(&self, index: usize) {
        send_signal(self.get_pid(index), libc::SIGKILL);
    }

    /// Runs `gyre node` on the directory `node-{index}`.
    pub fn spawn_node(&self, index: usize, options: &str) -> Process {
        Process::spawn_program(
            &self.program,
            self.path(),
            &format!("node --data-dir data/node-{index} {options}"),
        )
    }

    /// Runs a client command against node `index`, and returns its output.
    #[track_caller]
    pub fn run_client(&self, index: usize, arguments: &str) -> String {
        run_program(
            &self.program,
            self.path(),
            &format!("{arguments} --url {}", self.ports.get_address(index)),
        )
        .unwrap()
    }
}
