//! Measures the length of a sealed round on real machines, without the rest of Gyre.
//!
//! Every host runs the same trials in turn. In each round a host computes, and then exchanges one
//! message with each grid neighbor, hop by hop. Bytes and computation are rates of the whole
//! cluster, so a longer round carries more of both, as it does in the product. The results are in
//! `journal/coordination.md`.

mod network;

use std::hint::black_box;
use std::io;
use std::str::FromStr;
use std::time::{Duration, Instant};

use clap::Parser;
use network::{Network, Protocol};

const ROUNDS_PER_EPOCH: usize = 35;
const WARMUP_ROUNDS: usize = 20;

/// One configuration, written as `GRID:PROTOCOL:MEGABYTES_PER_SECOND:CORES[:poll]`.
#[derive(Clone)]
struct Trial {
    name: String,
    dimensions: Vec<usize>,
    protocol: Protocol,
    /// The bytes per second that cross each hop, over all hosts.
    byte_rate: f64,
    /// The computation of all hosts, in cores.
    core_count: f64,
    /// Whether a waiting host polls instead of sleeping.
    is_polling: bool,
}

impl FromStr for Trial {
    type Err = Box<dyn std::error::Error + Send + Sync>;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let fields: Vec<_> = text.split(':').collect();
        let [grid, protocol, megabytes, cores, ref options @ ..] = fields[..] else {
            return Err("expected a trial such as 10x10:tcp:200:30".into());
        };
        Ok(Self {
            name: text.to_owned(),
            dimensions: grid.split('x').map(str::parse).collect::<Result<_, _>>()?,
            protocol: clap::ValueEnum::from_str(protocol, true)?,
            byte_rate: megabytes.parse::<f64>()? * 1e6,
            core_count: cores.parse()?,
            is_polling: options == ["poll"],
        })
    }
}

#[derive(Parser)]
struct Arguments {
    /// The names of the hosts; a trial uses the first ones
    #[arg(long, value_delimiter = ',')]
    hosts: Vec<String>,
    /// The index of this host in --hosts
    #[arg(long)]
    index: usize,
    /// The port of the first trial; each trial uses the next one
    #[arg(long, default_value_t = 9000)]
    port: u16,
    /// The measured rounds of each trial
    #[arg(long, default_value_t = 400)]
    rounds: usize,
    trials: Vec<Trial>,
}

/// Runs a chain of dependent operations that takes about `seconds` on a 3 GHz core.
fn compute(seconds: f64) {
    let mut value = black_box(1_u64);
    for _ in 0..(seconds * 3e9 / 5.0) as u64 {
        value = (value ^ (value >> 7)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    }
    black_box(value);
}

/// Returns the neighbors of `index` in each hop.
fn list_neighbors(dimensions: &[usize], index: usize) -> Vec<Vec<usize>> {
    let mut stride = 1;
    let list_line = |&length: &usize| {
        let first = index - (index / stride % length) * stride;
        let line = (0..length).map(|coordinate| first + coordinate * stride);
        let neighbors = line.filter(|&host| host != index).collect();
        stride *= length;
        neighbors
    };
    dimensions.iter().map(list_line).collect()
}

fn run_trial(arguments: &Arguments, trial: &Trial, port: u16) -> io::Result<()> {
    let host_count = trial.dimensions.iter().product::<usize>();
    if arguments.index >= host_count {
        return Ok(());
    }
    let hops = list_neighbors(&trial.dimensions, arguments.index);
    let get_address = |host: usize| format!("{}:{port}", arguments.hosts[host]);
    let mut network = Network::connect(arguments.index, &hops.concat(), port, get_address)?;
    let mut durations = Vec::new();
    let mut slowdowns = Vec::new();
    let mut previous = Duration::ZERO;
    for _ in 0..WARMUP_ROUNDS + arguments.rounds {
        let start = Instant::now();
        let share = previous.as_secs_f64().min(0.05) / host_count as f64;
        compute(trial.core_count * share);
        slowdowns.push(start.elapsed().as_secs_f64() / (trial.core_count * share).max(1e-4));
        for neighbors in &hops {
            let length = (trial.byte_rate * share) as usize / (neighbors.len() + 1);
            network.exchange(neighbors, length, trial.protocol, trial.is_polling)?;
        }
        previous = start.elapsed();
        durations.push(previous);
    }
    let epochs = durations[WARMUP_ROUNDS..].windows(ROUNDS_PER_EPOCH);
    let mut epochs: Vec<Duration> = epochs.map(|rounds| rounds.iter().sum()).collect();
    epochs.sort();
    durations.sort();
    slowdowns.sort_by(f64::total_cmp);
    println!(
        "{}: round p50 {:.1?}; epoch p50 {:.0?}, p99 {:.0?}; lost datagrams {}; \
         computation over nominal p50 {:.2} p90 {:.2} p99 {:.2}",
        trial.name,
        durations[durations.len() / 2],
        epochs[epochs.len() / 2],
        epochs[epochs.len() * 99 / 100],
        network.lost_count,
        slowdowns[slowdowns.len() / 2],
        slowdowns[slowdowns.len() * 9 / 10],
        slowdowns[slowdowns.len() * 99 / 100],
    );
    Ok(())
}

fn main() -> io::Result<()> {
    let arguments = Arguments::parse();
    (arguments.trials.iter().zip(arguments.port..))
        .try_for_each(|(trial, port)| run_trial(&arguments, trial, port))
}
