//! A cluster from `gyre init` whose nodes keep their command lines, as under a service manager.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use super::{Api, PortRange, Process, run_gyre};

/// The bundle, the data directories and the processes. Dropping it stops and deletes them.
pub struct Deployment {
    /// The running nodes, by the index of their address.
    pub processes: BTreeMap<usize, Process>,
    /// The `gyre activate` of a new cluster, which waits for the nodes.
    activation: Option<Process>,
    initial_member_count: usize,
    node_options: String,
    /// The addresses of the nodes.
    pub ports: PortRange,
    directory: TempDir,
}

impl Deployment {
    /// Runs `gyre init` with `options` for `initial_member_count` hosts, and waits until all are ready.
    pub fn start(initial_member_count: usize, options: &str) -> Self {
        Self::start_with_node_options(initial_member_count, options, "")
    }

    /// Like [`Self::start`], with further `node_options` of `gyre node`.
    pub fn start_with_node_options(
        initial_member_count: usize,
        options: &str,
        node_options: &str,
    ) -> Self {
        Self::start_with_command(
            initial_member_count,
            &format!("init {options}"),
            node_options,
        )
    }

    /// Like [`Self::start_with_node_options`], with another `command` that creates the bundle.
    pub fn start_with_command(
        initial_member_count: usize,
        command: &str,
        node_options: &str,
    ) -> Self {
        let mut deployment = Self::spawn(initial_member_count, command, node_options);
        let (status, output) = deployment.activation.take().unwrap().wait_for_exit();
        assert!(status.success(), "{output}");
        (0..initial_member_count).for_each(|index| deployment.get_api(index).wait_until_ready());
        deployment
    }

    /// Like [`Self::start_with_command`], without waiting for the nodes.
    pub fn spawn(initial_member_count: usize, command: &str, node_options: &str) -> Self {
        let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
        Self::create_bundle(directory.path(), &ports, initial_member_count, command);
        Self::spawn_in(directory, ports, initial_member_count, node_options)
    }

    /// Runs `command` to create `bundle` in `directory`, with the first addresses of `ports`.
    pub fn create_bundle(
        directory: &Path,
        ports: &PortRange,
        initial_member_count: usize,
        command: &str,
    ) {
        let hosts = (0..initial_member_count).map(|index| ports.get_address(index) + "\n");
        fs::write(directory.join("hosts"), hosts.collect::<String>()).unwrap();
        let arguments = format!("{command} --hosts hosts --workers-per-node 1 -o bundle");
        run_gyre(directory, &arguments).unwrap();
    }

    /// Starts the initial members of the bundle in `directory`, which has the addresses of `ports`.
    /// A new cluster is activated.
    pub fn spawn_in(
        directory: TempDir,
        ports: PortRange,
        initial_member_count: usize,
        node_options: &str,
    ) -> Self {
        let is_new = !directory.path().join("node-0/node.json").exists();
        let mut deployment =
            Self::spawn_inactive(directory, ports, initial_member_count, node_options);
        let arguments = deployment.add_client_variables("activate");
        deployment.activation = is_new.then(|| Process::spawn(deployment.path(), &arguments));
        deployment
    }

    /// Like [`Self::spawn_in`], without an activation.
    pub fn spawn_inactive(
        directory: TempDir,
        ports: PortRange,
        initial_member_count: usize,
        node_options: &str,
    ) -> Self {
        let mut deployment = Self {
            processes: BTreeMap::new(),
            activation: None,
            initial_member_count,
            node_options: node_options.to_owned(),
            ports,
            directory,
        };
        (0..initial_member_count).for_each(|index| deployment.start_node(index));
        deployment
    }

    /// Returns the nodes' working directory.
    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    /// Returns the path of `name` in the nodes' working directory.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns the token of `scope`.
    pub fn read_token(&self, scope: &str) -> String {
        fs::read_to_string(self.get_path(&format!("bundle/client/{scope}.token"))).unwrap()
    }

    /// Returns a client of node `index` without a token.
    pub fn get_anonymous_api(&self, index: usize) -> Api {
        let authority = fs::read(self.get_path("bundle/client/ca.pem")).unwrap();
        let url = format!("https://{}", self.ports.get_address(index));
        Api::new(url, Some(&authority))
    }

    /// Returns a client of node `index` with the admin token.
    pub fn get_api(&self, index: usize) -> Api {
        self.get_anonymous_api(index)
            .with_token(&self.read_token("admin"))
    }

    /// Runs `gyre` with `arguments` as an admin of the cluster, and returns its output.
    pub fn run_client(&self, arguments: &str) -> Result<String, String> {
        run_gyre(self.directory.path(), &self.add_client_variables(arguments))
    }

    /// Lets a cluster of one host accept joins, and activates it if it waits for that.
    pub fn allow_joins(&self) {
        (self.run_client("activate --allow-joins --confirm-images-deleted")).unwrap();
    }

    fn add_client_variables(&self, arguments: &str) -> String {
        let urls = fs::read_to_string(self.get_path("bundle/client/urls")).unwrap();
        let authority = match urls.starts_with("https") {
            true => "GYRE_CA=bundle/client/ca.pem",
            false => "",
        };
        let token = self.read_token("admin");
        format!("{arguments} GYRE_URL={urls} GYRE_TOKEN={token} {authority}")
    }

    /// Returns a client of each of the first `node_count` nodes.
    pub fn list_apis(&self, node_count: usize) -> Vec<Api> {
        (0..node_count).map(|index| self.get_api(index)).collect()
    }

    /// Starts node `index`. Unless it is an initial member, it joins through node 0.
    pub fn start_node(&mut self, index: usize) {
        match index < self.initial_member_count {
            true => self.spawn_node(index, &format!("--id {index}")),
            false => self.join_node(index),
        }
    }

    /// Starts node `index` as a new member that joins through node 0.
    pub fn join_node(&mut self, index: usize) {
        let [first_address, address] = [0, index].map(|index| self.ports.get_address(index));
        self.spawn_node(
            index,
            &format!("--join {first_address} --address {address}"),
        );
    }

    /// Starts the node of the data directory `index` with `options`.
    pub fn spawn_node(&mut self, index: usize, options: &str) {
        let arguments = format!(
            "node --data-dir node-{index} --bundle bundle {options} {}",
            self.node_options
        );
        let process = Process::spawn(self.directory.path(), &arguments);
        self.processes.insert(index, process);
    }

    /// Kills node `index` with SIGKILL.
    pub fn kill_node(&mut self, index: usize) {
        self.processes.remove(&index);
    }

    /// Kills node `index` and deletes its data directory.
    pub fn wipe_node(&mut self, index: usize) {
        self.kill_node(index);
        fs::remove_dir_all(self.get_path(&format!("node-{index}"))).unwrap();
    }
}
