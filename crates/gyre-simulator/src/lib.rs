//! Runs a whole cluster deterministically under injected faults, and checks its promises.
//!
//! The real services and the real social job run on one thread, on simulated disks and a
//! simulated network, in virtual time. Clients write and read throughout, and everything that they
//! are told is compared with `gyre-reference`. A seed determines the whole run.
//!
//! ```no_run
//! use gyre_simulator::{Scenario, run_simulation};
//!
//! let report = run_simulation(&Scenario::generate(7, None));
//! assert!(report.violation.is_none(), "{report}");
//! ```

mod checker;
mod clock_faults;
mod compound_faults;
mod deployments;
mod failovers;
mod faults;
#[cfg(test)]
mod full_disks;
mod handle;
#[cfg(test)]
mod large_graphs;
#[cfg(test)]
mod layout_changes;
#[cfg(test)]
mod lost_partitions;
mod memory_faults;
mod operator;
mod pruners;
mod readers;
mod rebuilds;
#[cfg(test)]
mod recomputations;
#[cfg(test)]
mod removals;
mod scale_test;
mod scenario;
mod schedule;
mod segment_faults;
mod settings;
mod views;
mod workload;
mod world;
mod writers;
mod zone_faults;

use std::convert::Infallible;
use std::fmt;
use std::sync::Mutex;
use std::time::Duration;

use futures::FutureExt;
use futures::executor::LocalPool;
use futures::future::{Either, select, select_all};
use futures::task::LocalSpawnExt;
use gyre_dataflow::Epoch;
use tracing_subscriber::EnvFilter;

pub use crate::failovers::{FailedRole, Outage, run_failovers};
use crate::handle::WorldHandle;
use crate::operator::wait_until;
pub use crate::scale_test::{TrafficPhase, run_scale_test};
pub use crate::scenario::{Profile, Scenario};
pub use crate::segment_faults::SegmentFault;
use crate::world::World;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// Acknowledged input is not durable, or not where its receipt says.
    #[error("lost input: {0}")]
    LostInput(String),
    /// The log holds input that was refused, duplicated, reordered or never sent.
    #[error("wrong input: {0}")]
    WrongInput(String),
    /// A result differs from the reference, or was complete before its input was.
    #[error("wrong result: {0}")]
    WrongResult(String),
    /// An announcement went backwards, left a gap or changed.
    #[error("wrong announcement: {0}")]
    WrongAnnouncement(String),
    /// A `sealed_at` changed, decreased or is far from the true time.
    #[error("wrong time: {0}")]
    WrongTime(String),
    /// An epoch was pruned although the operator had not asked for that.
    #[error("lost history: {0}")]
    LostHistory(String),
    /// The status claims redundancy that the cluster lacks.
    #[error("wrong status: {0}")]
    WrongStatus(String),
    /// Two executions of a worker produced different bytes for one batch.
    #[error("divergent batch: {0}")]
    DivergentBatch(String),
    /// A single failure made a healthy worker restore its state.
    #[error("unconfined recovery: {0}")]
    UnconfinedRecovery(String),
    /// A node panicked, or stopped although its disk was healthy.
    #[error("node failure: {0}")]
    NodeFailure(String),
    /// The cluster did not make progress or heal when it should have.
    #[error("stall: {0}")]
    Stall(String),
}

/// An injected fault.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FaultRecord {
    /// The kind of fault.
    pub name: String,
    /// The index of the machine.
    pub machine: usize,
    /// The longest time between two completions, from this fault until the next.
    pub longest_gap: Duration,
}

/// The outcome of a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The first broken promise, which ended the run.
    pub violation: Option<Violation>,
    /// The injected faults, in order.
    pub faults: Vec<FaultRecord>,
    /// The virtual time that the run took.
    pub duration: Duration,
    /// The last complete epoch.
    pub complete_epoch: Option<Epoch>,
    /// The number of acknowledged batches.
    pub receipt_count: usize,
    /// The number of sealed batches that were sent again and found identical.
    pub repeated_batch_count: u64,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let faults = self
            .faults
            .iter()
            .map(|fault| format!("{}@{}", fault.name, fault.machine));
        write!(
            formatter,
            "{:.3?}, {} epochs, {} receipts, {} repeated batches, faults [{}]",
            self.duration,
            self.complete_epoch.map_or(0, |epoch| epoch + 1),
            self.receipt_count,
            self.repeated_batch_count,
            faults.collect::<Vec<_>>().join(", "),
        )?;
        self.violation
            .iter()
            .try_for_each(|violation| write!(formatter, "\n  {violation}"))
    }
}

/// Runs `scenarios` on `thread_count` threads, and passes each report to `handle_report`.
pub fn run_simulations(
    scenarios: impl Iterator<Item = Scenario> + Send,
    thread_count: usize,
    handle_report: impl Fn(Scenario, Report) + Sync,
) {
    let scenarios = Mutex::new(scenarios);
    let take_scenario = || {
        scenarios
            .lock()
            .expect("a simulation thread panicked")
            .next()
    };
    let run_thread = || {
        // The reference then runs on this thread: its graphs are too small to share among threads.
        let builder = rayon::ThreadPoolBuilder::new()
            .num_threads(1)
            .use_current_thread();
        let _pool = builder.build().expect("a new thread belongs to no pool");
        while let Some(scenario) = take_scenario() {
            let report = run_simulation(&scenario);
            handle_report(scenario, report);
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_thread))));
}

/// Runs `scenario` to its end or to its first violation.
pub fn run_simulation(scenario: &Scenario) -> Report {
    run_world(scenario, run_clients)
}

/// Runs the world of `scenario` until `script` has finished or a promise is broken.
fn run_world(
    scenario: &Scenario,
    script: impl AsyncFnOnce(WorldHandle) -> Result<(), Violation> + 'static,
) -> Report {
    #[cfg(test)]
    install_logger();
    tracing::info!("{scenario:?}");
    let handle = WorldHandle::new(World::new(scenario));
    let script_handle = handle.clone();
    let mut pool = LocalPool::new();
    let mut outcome = (pool
        .spawner()
        .spawn_local_with_handle(async move { script(script_handle).await }))
    .expect("the pool is running");
    let result = loop {
        pool.run_until_stalled();
        if let Some(result) = (&mut outcome).now_or_never() {
            break result;
        }
        if let Err(violation) = handle.world().run_until_client_wakes() {
            break Err(violation);
        }
    };
    let world = handle.world();
    Report {
        violation: result.err(),
        faults: world.checker.faults.clone(),
        duration: world.scheduler.now(),
        complete_epoch: world.checker.announced_epoch,
        receipt_count: world.checker.input.count_receipts(),
        repeated_batch_count: world.checker.repeated_batch_count,
    }
}

async fn run_clients(handle: WorldHandle) -> Result<(), Violation> {
    let handle = &handle;
    let (machine_count, profile) = {
        let world = handle.world();
        (world.machines.len(), world.scenario.profile)
    };
    if profile != Profile::Calm && handle.draw_bool(0.3) {
        faults::set_wrong_clock(handle, handle.draw_machine()).await;
    }
    if profile != Profile::Calm && machine_count >= 3 && handle.draw_bool(0.3) {
        let machine = handle.draw_machine();
        handle.world().misconfigured_machine = Some(machine);
    }
    for machine in 0..machine_count {
        handle.world().start_process(machine);
        handle.sleep_millis(0..100).await;
    }
    let has_resource_limits = handle.world().scenario.has_resource_limits;
    let workload = async {
        writers::load_initial_graph(handle).await?;
        let mut clients = vec![
            writers::run_producer(handle, "first").boxed_local(),
            writers::run_producer(handle, "second").boxed_local(),
            writers::run_anonymous_producer(handle).boxed_local(),
            writers::run_sealer(handle).boxed_local(),
            match has_resource_limits {
                true => pruners::keep_pruning(handle).boxed_local(),
                false => rebuilds::run_snapshot_writer(handle).boxed_local(),
            },
            rebuilds::run_history_reader(handle).boxed_local(),
            readers::run_latest_reader(handle).boxed_local(),
            readers::run_result_reader(handle).boxed_local(),
        ];
        if handle.world().scenario.has_views {
            clients.push(views::run_view_writer(handle).boxed_local());
            clients.push(views::run_view_reader(handle).boxed_local());
        }
        select_all(clients).await.0
    };
    let faults = async {
        let faults = match has_resource_limits {
            true => memory_faults::inject_faults_and_shortages(handle).boxed_local(),
            false => schedule::inject_faults(handle).boxed_local(),
        };
        if handle.world().scenario.has_deployments {
            run_alongside(deployments::run_deployer(handle), faults).await?;
            deployments::finish_deployments(handle).await?;
        } else {
            faults.await?;
        }
        if has_resource_limits {
            pruners::audit_pruning(handle).await?;
        }
        audit_history(handle).await
    };
    run_alongside(workload, faults).await
}

/// Runs `script` to its end, unless the endless `workload` finds a violation first.
async fn run_alongside(
    workload: impl Future<Output = Result<Infallible, Violation>>,
    script: impl Future<Output = Result<(), Violation>>,
) -> Result<(), Violation> {
    match select(std::pin::pin!(workload), std::pin::pin!(script)).await {
        Either::Left((Err(violation), _)) => Err(violation),
        Either::Right((result, _)) => result,
    }
}

/// Checks that the healed cluster completes all acknowledged input and still serves its history.
async fn audit_history(handle: &WorldHandle) -> Result<(), Violation> {
    let receipt_epoch = handle.world().checker.input.last_receipt_epoch();
    let is_complete = async || {
        Ok(handle
            .world()
            .checker
            .announced_epoch
            .filter(|&epoch| Some(epoch) >= receipt_epoch))
    };
    let last_epoch = wait_until(handle, "the completion of all receipts", is_complete).await?;
    handle.world().checker.input.check_order()?;

    let mut next_epoch = 0;
    wait_until(handle, "all summaries", async || {
        next_epoch = next_epoch.max(handle.world().checker.get_oldest_epoch());
        next_epoch +=
            readers::read_summaries(handle, handle.draw_machine(), next_epoch, last_epoch).await?;
        Ok((next_epoch > last_epoch).then_some(()))
    })
    .await?;
    let cluster = handle.world().cluster.clone();
    for partition in 0..cluster.partition_count() {
        let is_read = async || {
            Ok(readers::read_partition(handle, partition, last_epoch)
                .await?
                .then_some(()))
        };
        wait_until(handle, "a read of the log", is_read).await?;
    }
    let machine_count = handle.world().machines.len();
    for machine in 0..machine_count {
        let is_answered = async || {
            let view = handle.world().checker.view.clone().unwrap_or_default();
            let first_epoch = view
                .get_job_epochs()
                .start
                .max(view.get_first_exact_epoch());
            // With short epochs, `last_epoch` can leave the workers' history during the audit.
            // They must retain 300 epochs, of which 20 are left for the duration of the query.
            let announced_epoch = handle.world().checker.announced_epoch.unwrap_or(0);
            let retained_epoch = announced_epoch.saturating_sub(280);
            let epoch = (last_epoch.max(first_epoch).max(retained_epoch))
                .max(handle.world().checker.get_oldest_epoch());
            Ok(readers::read_account(handle, machine, epoch)
                .await?
                .then_some(()))
        };
        wait_until(handle, "an answer to a query", is_answered).await?;
    }
    rebuilds::audit_old_epoch(handle).await
}

/// Prints the logs that `RUST_LOG` selects, unless a logger is installed already.
pub fn install_logger() {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off"));
    let logger = tracing_subscriber::fmt().with_env_filter(filter);
    _ = logger.without_time().with_ansi(false).try_init();
}
