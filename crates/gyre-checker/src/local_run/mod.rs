//! Records a cluster of local processes under load, while its nodes and zones fail.

mod network;
mod nodes;

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use self::network::run_command;
use self::nodes::LocalNodes;
use crate::history::Fault;

/// It exceeds the two minutes for which a slow node is avoided.
const WAIT_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The cluster, the load and the faults of a run.
#[derive(clap::Args)]
pub struct RunOptions {
    /// The binary to test.
    #[arg(long, value_name = "FILE", default_value = "target/release/gyre")]
    gyre: PathBuf,
    /// The number of nodes.
    #[arg(long, value_name = "COUNT", default_value_t = 12, value_parser = clap::value_parser!(u8).range(3..254))]
    nodes: u8,
    /// The number of zones, which get the nodes in turn.
    #[arg(long, value_name = "COUNT", default_value_t = 3, value_parser = clap::value_parser!(u8).range(3..=26))]
    zones: u8,
    /// The size of the generated graph.
    #[arg(long, value_name = "COUNT", default_value = "2M")]
    edges: String,
    /// The events per second of `gyre bench`.
    #[arg(long, default_value = "5000")]
    rate: String,
    /// The length of the load. The last fault starts before its end.
    #[arg(long, default_value = "6m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The kinds of faults. Each hits one node and one zone, in random order, before any repeats.
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "kill,pause,partition,isolate,wipe,replace"
    )]
    faults: Vec<FaultKind>,
    /// The longest time for which a fault is held.
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    max_outage: Duration,
    /// Selects the graph, the stream, and the order, nodes and lengths of the faults.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Further options of `gyre init`, separated by spaces.
    #[arg(
        long,
        allow_hyphen_values = true,
        default_value = "--workers-per-node=1 --host-memory=4"
    )]
    init_options: String,
    /// Further options of `gyre node`, separated by spaces.
    #[arg(long, allow_hyphen_values = true, default_value = "")]
    node_options: String,
    /// Further options of `gyre-checker record`, separated by spaces.
    #[arg(long, allow_hyphen_values = true, default_value = "")]
    record_options: String,
}

impl RunOptions {
    fn get_zone(&self, node: usize) -> char {
        char::from(b'a' + node as u8 % self.zones)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum FaultKind {
    /// SIGKILL, and a restart.
    Kill,
    /// SIGSTOP, and SIGCONT.
    Pause,
    /// The nodes reach only each other and the clients.
    Partition,
    /// The nodes reach only each other.
    Isolate,
    /// SIGKILL, and a restart with the same command line and an empty disk.
    Wipe,
    /// SIGKILL, and a join as a new member with an empty disk.
    Replace,
}

/// Leaves a history, its faults and its input log in the new `directory`.
///
/// # Errors
///
/// Fails if the job stops during a fault, redundancy does not return after one, a node exits, the
/// load does not complete, or `gyre verify` finds a difference.
pub fn record_local_cluster(directory: &Path, options: &RunOptions) -> Result<()> {
    std::fs::create_dir(directory).with_context(|| format!("cannot create {directory:?}"))?;
    let mut nodes = LocalNodes::start(directory, options)?;
    let seed_option = format!("--seed={}", options.seed);
    let load_arguments = [
        "load",
        "--initial",
        "--finish",
        "--generate",
        &options.edges,
        &seed_option,
    ];
    run_command(nodes.create_gyre_client()?.args(load_arguments))?;
    nodes.wait_for_status("a checkpoint", &[], |status| {
        status.checkpoint_epoch.is_some()
    })?;
    nodes.wait_for_redundancy()?;

    let checker = std::env::current_exe()?;
    let mut command = nodes.create_client(&checker, &[])?;
    command
        .args(["record", ".", "--duration=1year"])
        .args(options.record_options.split_whitespace());
    let mut recorder = nodes.spawn_process(&mut command, "record.log")?;
    let mut command = nodes.create_gyre_client()?;
    command.args([
        "bench",
        "--edges",
        &options.edges,
        "--rate",
        &options.rate,
        &seed_option,
    ]);
    command.arg(format!("--duration={}ms", options.duration.as_millis()));
    let mut bench = nodes.spawn_process(&mut command, "bench.log")?;

    inject_faults(&mut nodes, directory, options)?;
    ensure!(
        bench.0.wait()?.success(),
        "gyre bench failed; see bench.log"
    );
    gyre_testing::send_signal(recorder.0.id(), libc::SIGTERM);
    ensure!(
        recorder.0.wait()?.success(),
        "the recorder failed; see record.log"
    );
    run_command(nodes.create_client(&checker, &[])?.args(["download", "."]))?;
    if nodes.wait_for_redundancy()?.oldest_epoch == 0 {
        print!(
            "{}",
            run_command(nodes.create_gyre_client()?.arg("verify"))?
        );
    }
    Ok(())
}

fn inject_faults(nodes: &mut LocalNodes, directory: &Path, options: &RunOptions) -> Result<()> {
    let mut random = SmallRng::seed_from_u64(options.seed);
    let mut file = File::create(directory.join("faults.jsonl"))?;
    let (started_at, mut pending_faults) = (Instant::now(), Vec::new());
    while started_at.elapsed() < options.duration {
        let Some((kind, is_zone_fault)) = pending_faults.pop() else {
            pending_faults.extend(
                options
                    .faults
                    .iter()
                    .flat_map(|&kind| [(kind, false), (kind, true)]),
            );
            pending_faults.shuffle(&mut random);
            continue;
        };
        let node_count = usize::from(options.nodes);
        let node = random.random_range(0..node_count);
        let is_affected = |&other: &usize| {
            other == node || (is_zone_fault && options.get_zone(other) == options.get_zone(node))
        };
        let outage = options.max_outage.mul_f64(random.random());
        sleep(Duration::from_millis(random.random_range(1000..8000)));
        let status = nodes.wait_for_redundancy()?;
        let has_dedicated_roles = status.nodes.iter().any(|member| member.role == "compute");
        let fault = Fault {
            kind: format!("{kind:?}{}", if is_zone_fault { "Zone" } else { "Node" }),
            nodes: (0..node_count).filter(is_affected).collect(),
            unix_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?,
        };
        println!(
            "{:4} s: {} {:?} for {outage:.1?}",
            started_at.elapsed().as_secs(),
            fault.kind,
            fault.nodes
        );
        writeln!(file, "{}", serde_json::to_string(&fault)?)?;
        run_fault(nodes, kind, &fault.nodes, outage, has_dedicated_roles)?;
        nodes.wait_for_redundancy()?;
    }
    Ok(())
}

/// Injects a fault of `kind` on `failed_nodes`, holds it for `outage` and undoes it.
fn run_fault(
    nodes: &mut LocalNodes,
    kind: FaultKind,
    failed_nodes: &[usize],
    outage: Duration,
    joins_as_spare: bool,
) -> Result<()> {
    match kind {
        FaultKind::Pause => {
            nodes.signal_nodes(failed_nodes, libc::SIGSTOP);
            hold_outage(nodes, failed_nodes, outage)?;
            nodes.signal_nodes(failed_nodes, libc::SIGCONT);
        }
        FaultKind::Partition | FaultKind::Isolate => {
            (nodes.network).disconnect_nodes(failed_nodes, kind == FaultKind::Partition)?;
            hold_outage(nodes, failed_nodes, outage)?;
            nodes.network.reconnect_nodes()?;
        }
        FaultKind::Kill | FaultKind::Wipe | FaultKind::Replace => {
            nodes.kill_nodes(failed_nodes);
            if kind != FaultKind::Kill {
                failed_nodes
                    .iter()
                    .try_for_each(|&node| nodes.delete_disk(node))?;
            }
            hold_outage(nodes, failed_nodes, outage)?;
            // Consecutive nodes are in different zones.
            let member = usize::from(failed_nodes.contains(&0));
            for &node in failed_nodes {
                if kind == FaultKind::Replace {
                    nodes.prepare_join(node, member, joins_as_spare);
                }
                nodes.start_node(node)?;
            }
        }
    }
    Ok(())
}

/// Waits for `outage`, and then until the open epoch has completed without `failed_nodes`.
fn hold_outage(nodes: &mut LocalNodes, failed_nodes: &[usize], outage: Duration) -> Result<()> {
    sleep(outage);
    let open_epoch = nodes
        .wait_for_status("a quorum", failed_nodes, |_| true)?
        .open_epoch;
    let description = "a complete epoch during the fault";
    nodes.wait_for_status(description, failed_nodes, |status| {
        status.complete_epoch >= open_epoch
    })?;
    Ok(())
}

/// Polls until `condition` holds. `description` names it in the error after [`WAIT_TIMEOUT`].
fn wait_until(description: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition()? {
        ensure!(
            Instant::now() < deadline,
            "waited {WAIT_TIMEOUT:?} for {description}"
        );
        sleep(POLL_INTERVAL);
    }
    Ok(())
}
