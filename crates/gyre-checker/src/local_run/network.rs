//! A private network with one namespace for each node, and one for the clients.

use std::ffi::OsStr;
use std::process::{Child, Command};

use anyhow::{Context, Result, ensure};
use gyre_testing::create_command;

use super::wait_until;

const CLIENT_ADDRESS: &str = "10.0.0.254";

/// A child process that is killed when it is dropped.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Runs `command` to its end, and returns its standard output.
pub fn run_command(command: &mut Command) -> Result<String> {
    let output = (command.output()).with_context(|| format!("cannot run {command:?}"))?;
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    let arguments = Vec::from_iter(command.get_args());
    ensure!(
        output.status.success(),
        "{arguments:?} failed: {stdout}{stderr}"
    );
    Ok(stdout.into_owned())
}

/// A network namespace, which exists until its idle process is dropped.
pub struct Namespace(Process);

impl Namespace {
    fn create() -> Result<Self> {
        let arguments = ["--net", "sleep", "infinity"];
        let mut process = Process(create_command("unshare").args(arguments).spawn()?);
        wait_until("a network namespace", || {
            ensure!(
                process.0.try_wait()?.is_none(),
                "cannot create a network namespace; run as root"
            );
            Ok(std::fs::read_to_string(format!("/proc/{}/comm", process.0.id()))? == "sleep\n")
        })?;
        let namespace = Self(process);
        namespace.configure_interface("link set lo up")?;
        Ok(namespace)
    }

    fn get_pid(&self) -> u32 {
        self.0.0.id()
    }

    /// Returns a command that runs `program` in this namespace.
    pub fn create_command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = create_command("nsenter");
        command
            .arg(format!("--net=/proc/{}/ns/net", self.get_pid()))
            .arg(program);
        command
    }

    fn configure_interface(&self, arguments: &str) -> Result<()> {
        run_command(self.create_command("ip").args(arguments.split(' '))).map(drop)
    }

    fn replace_firewall_rules(&self, rules: &str) -> Result<()> {
        run_command(
            self.create_command("nft")
                .arg(format!("flush ruleset; {rules}")),
        )
        .map(drop)
    }
}

/// The namespaces, joined by a bridge in that of the clients.
pub struct Network {
    pub clients: Namespace,
    pub nodes: Vec<Namespace>,
}

/// Returns the IP address of the node with index `node`.
pub fn get_ip_address(node: usize) -> String {
    format!("10.0.0.{}", node + 1)
}

impl Network {
    pub fn create(node_count: usize) -> Result<Self> {
        let clients = Namespace::create()?;
        clients.configure_interface("link add hub up type bridge")?;
        clients.configure_interface(&format!("address add {CLIENT_ADDRESS}/24 dev hub"))?;
        let create_node = |node| {
            let namespace = Namespace::create()?;
            clients.configure_interface(&format!(
                "link add node{node} up master hub type veth peer name eth0 netns {}",
                namespace.get_pid()
            ))?;
            namespace.configure_interface(&format!(
                "address add {}/24 dev eth0",
                get_ip_address(node)
            ))?;
            namespace.configure_interface("link set eth0 up")?;
            Ok(namespace)
        };
        let nodes = (0..node_count).map(create_node).collect::<Result<_>>()?;
        Ok(Self { clients, nodes })
    }

    /// Drops the packets between `nodes` and all other nodes, and the clients unless `keeps_clients`.
    pub fn disconnect_nodes(&self, nodes: &[usize], keeps_clients: bool) -> Result<()> {
        let mut peers = Vec::from_iter(nodes.iter().copied().map(get_ip_address));
        peers.extend(keeps_clients.then(|| CLIENT_ADDRESS.to_owned()));
        let peers = peers.join(", ");
        let own_addresses = Vec::from_iter(nodes.iter().copied().map(get_ip_address)).join(", ");
        // A packet that is dropped in transit causes no error for its sender.
        let chains = ["prerouting", "output"].map(|hook| {
            format!(
                "chain {hook} {{ type filter hook {hook} priority 0; \
                 ip saddr {{ {own_addresses} }} ip daddr != {{ {peers} }} drop; \
                 ip daddr {{ {own_addresses} }} ip saddr != {{ {peers} }} drop; }};"
            )
        });
        (self.clients)
            .replace_firewall_rules(&format!("table bridge faults {{ {} }}", chains.concat()))
    }

    pub fn reconnect_nodes(&self) -> Result<()> {
        self.clients.replace_firewall_rules("")
    }
}
