//! The input, closed loop and JSON report that the two engines' binaries share.

mod input;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use clap::{Args, ValueEnum};
use gyre_model::mix;
pub use input::{Edge, Input, generate_input};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy, ValueEnum)]
pub enum Program {
    ShortestPaths,
    StrongComponents,
}

#[derive(Clone, Copy, ValueEnum)]
enum Graph {
    /// The power-law follower graph of the standard load, with its follows and unfollows.
    Social,
    /// Two random edges per vertex. Each epoch replaces the oldest edges.
    Uniform,
}

#[derive(Clone, Copy, Args)]
pub struct Arguments {
    #[arg(long)]
    pub program: Program,
    #[arg(long, default_value = "social")]
    graph: Graph,
    /// The number of edges in the initial graph.
    #[arg(long)]
    edges: u64,
    /// The number of worker threads.
    #[arg(long, default_value_t = 8)]
    pub workers: usize,
    /// The number of stream epochs.
    #[arg(long, default_value_t = 100)]
    epochs: usize,
    /// The number of inserted or deleted edges in each epoch.
    #[arg(long, default_value_t = 1000)]
    changes_per_epoch: usize,
    /// The number of epochs in flight.
    #[arg(long, default_value_t = 1)]
    epochs_in_flight: usize,
}

/// An engine that has been built and has its input at hand.
pub trait Driver {
    /// Starts the next `epoch`.
    fn push_epoch(&mut self, epoch: usize);

    /// Returns when `epoch`, the oldest in flight, is complete.
    fn wait_for_epoch(&mut self, epoch: usize);
}

pub struct Timings {
    load: Duration,
    stream: Duration,
    latencies: Vec<Duration>,
}

/// Loads epoch 0 alone, then keeps `epochs_in_flight` epochs running.
pub fn time_epochs(driver: &mut impl Driver, arguments: &Arguments) -> Timings {
    let start = Instant::now();
    driver.push_epoch(0);
    driver.wait_for_epoch(0);
    let load = start.elapsed();
    let (mut in_flight, mut latencies) = (VecDeque::new(), Vec::new());
    for epoch in 1..=arguments.epochs {
        in_flight.push_back((epoch, Instant::now()));
        driver.push_epoch(epoch);
        while (in_flight.len() >= arguments.epochs_in_flight || epoch == arguments.epochs)
            && let Some((oldest, sent)) = in_flight.pop_front()
        {
            driver.wait_for_epoch(oldest);
            latencies.push(sent.elapsed());
        }
    }
    Timings {
        load,
        stream: start.elapsed() - load,
        latencies,
    }
}

/// Returns an update's term of its epoch's digest, which is the sum of all terms.
pub fn hash_update((account, value): (u64, u64), diff: i64) -> u64 {
    mix(mix(account) ^ value).wrapping_mul(diff as u64)
}

fn read_peak_resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|it| it.strip_prefix("VmHWM:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}

/// Prints `timings`, the peak memory and a hash of all epochs' `digests`.
pub fn print_report(mut timings: Timings, digests: &[u64]) {
    timings.latencies.sort_unstable();
    let get_percentile_ms = |percent: usize| {
        timings.latencies[(timings.latencies.len() - 1) * percent / 100].as_secs_f64() * 1e3
    };
    let digest = digests.iter().fold(0, |all, digest| mix(all ^ digest));
    let report = serde_json::json!({
        "load_ms": timings.load.as_secs_f64() * 1e3,
        "epoch_ms": timings.stream.as_secs_f64() * 1e3 / timings.latencies.len() as f64,
        "p50_ms": get_percentile_ms(50),
        "p99_ms": get_percentile_ms(99),
        "peak_resident_bytes": read_peak_resident_bytes(),
        "digest": format!("{digest:016x}"),
    });
    println!("{report}");
}
