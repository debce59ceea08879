//! The node processes of a local run, and the commands of its operator.

use std::ffi::OsStr;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail};

use super::network::{Network, Process, get_ip_address, run_command};
use super::{RunOptions, wait_until};
use crate::history::Status;

fn get_http_address(node: usize) -> String {
    format!("{}:7400", get_ip_address(node))
}

pub struct LocalNodes<'a> {
    options: &'a RunOptions,
    binary: PathBuf,
    directory: &'a Path,
    processes: Vec<Option<Process>>,
    /// The options that identify each node, as an initial member or a joining one.
    identity_options: Vec<Vec<String>>,
    pub network: Network,
}

impl<'a> LocalNodes<'a> {
    /// Creates a cluster in `directory` that awaits its load, and starts its nodes.
    pub fn start(directory: &'a Path, options: &'a RunOptions) -> Result<Self> {
        let node_count = usize::from(options.nodes);
        let mut nodes = Self {
            options,
            binary: (options.gyre.canonicalize())
                .with_context(|| format!("cannot find {:?}", options.gyre))?,
            directory,
            processes: (0..node_count).map(|_| None).collect(),
            identity_options: (0..node_count)
                .map(|node| vec![format!("--id={node}")])
                .collect(),
            network: Network::create(node_count)?,
        };
        let describe_host = |node| {
            format!(
                "{} zone={}\n",
                get_http_address(node),
                options.get_zone(node)
            )
        };
        std::fs::write(
            directory.join("hosts"),
            String::from_iter((0..node_count).map(describe_host)),
        )?;
        run_command(
            (nodes.network.clients.create_command(&nodes.binary))
                .current_dir(directory)
                .args(["init", "--hosts=hosts", "--output=bundle", "--await-load"])
                .args(options.init_options.split_whitespace()),
        )?;
        (0..node_count).try_for_each(|node| nodes.start_node(node))?;
        Ok(nodes)
    }

    /// Starts `command`, and appends its output to the file `log_name`.
    pub fn spawn_process(&self, command: &mut Command, log_name: &str) -> Result<Process> {
        let log =
            (File::options().create(true).append(true)).open(self.directory.join(log_name))?;
        command
            .current_dir(self.directory)
            .stdout(log.try_clone()?)
            .stderr(log);
        Ok(Process(command.spawn()?))
    }

    pub fn start_node(&mut self, node: usize) -> Result<()> {
        let mut command = self.network.nodes[node].create_command(&self.binary);
        command
            .args([
                "node",
                "--bundle=bundle",
                &format!("--data-dir=node-{node}"),
            ])
            .args(&self.identity_options[node])
            .args(self.options.node_options.split_whitespace());
        self.processes[node] = Some(self.spawn_process(&mut command, &format!("node-{node}.log"))?);
        Ok(())
    }

    pub fn signal_nodes(&self, nodes: &[usize], signal: i32) {
        for process in nodes.iter().flat_map(|&node| &self.processes[node]) {
            gyre_testing::send_signal(process.0.id(), signal);
        }
    }

    pub fn kill_nodes(&mut self, nodes: &[usize]) {
        self.signal_nodes(nodes, libc::SIGKILL);
        nodes.iter().for_each(|&node| self.processes[node] = None);
    }

    pub fn delete_disk(&self, node: usize) -> Result<()> {
        Ok(std::fs::remove_dir_all(
            self.directory.join(format!("node-{node}")),
        )?)
    }

    /// Makes the emptied `node` join through `member` at its next start.
    pub fn prepare_join(&mut self, node: usize, member: usize, is_spare: bool) {
        self.identity_options[node] = vec![
            format!("--join={}", get_http_address(member)),
            format!("--address={}", get_http_address(node)),
            format!("--zone={}", self.options.get_zone(node)),
        ];
        self.identity_options[node].extend(is_spare.then(|| "--spare".to_owned()));
    }

    /// Returns a command that runs `program` with the addresses of all nodes but `excluded_nodes`.
    pub fn create_client(
        &self,
        program: impl AsRef<OsStr>,
        excluded_nodes: &[usize],
    ) -> Result<Command> {
        let token = std::fs::read_to_string(self.directory.join("bundle/client/admin.token"))?;
        let nodes = (0..self.processes.len()).filter(|node| !excluded_nodes.contains(node));
        let mut command = self.network.clients.create_command(program);
        command
            .current_dir(self.directory)
            .env(
                "GYRE_URL",
                Vec::from_iter(nodes.map(get_http_address)).join(","),
            )
            .env("GYRE_TOKEN", token.trim())
            .env("GYRE_CA", "bundle/client/ca.pem");
        Ok(command)
    }

    pub fn create_gyre_client(&self) -> Result<Command> {
        self.create_client(&self.binary, &[])
    }

    /// Polls the nodes other than `failed_nodes` until a status satisfies `condition`, and returns it.
    ///
    /// # Errors
    ///
    /// Fails after the timeout, or if a node has exited by itself.
    pub fn wait_for_status(
        &mut self,
        description: &str,
        failed_nodes: &[usize],
        condition: impl Fn(&Status) -> bool,
    ) -> Result<Status> {
        let mut reply = String::new();
        wait_until(description, || {
            for (node, process) in self.processes.iter_mut().enumerate() {
                if let Some(Process(child)) = process
                    && let Some(exit_status) = child.try_wait()?
                {
                    bail!("node {node} has ended with {exit_status}; see node-{node}.log");
                }
            }
            let mut command = self.create_client(&self.binary, failed_nodes)?;
            command.args(["status", "--json", "--no-discovery", "--retry-timeout=2s"]);
            reply = String::from_utf8(command.output()?.stdout)?;
            Ok(serde_json::from_str(&reply)
                .is_ok_and(|status: Status| status.has_quorum && condition(&status)))
        })
        .with_context(|| format!("the last status was {reply}"))?;
        Ok(serde_json::from_str(&reply)?)
    }

    /// Waits until `redundancy` is `full` and every process is a live member.
    pub fn wait_for_redundancy(&mut self) -> Result<Status> {
        let pids = Vec::from_iter(
            self.processes
                .iter()
                .flatten()
                .map(|process| process.0.id()),
        );
        self.wait_for_status("full redundancy", &[], |status| {
            let is_live = |&pid: &u32| {
                (status.nodes.iter()).any(|member| member.pid == Some(pid) && member.is_available())
            };
            status.redundancy == "full" && pids.iter().all(is_live)
        })
    }
}
