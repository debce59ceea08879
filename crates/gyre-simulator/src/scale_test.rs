//! Takes a large cluster through its start, a load, steady epochs and the loss of two machines,
//! and measures the traffic of every node in each phase.

use std::cell::RefCell;
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, select_all};
use gyre_protocol::NodeId;

use crate::faults::record_fault;
use crate::handle::WorldHandle;
use crate::operator::{wait_for_health, wait_for_progress, wait_until};
use crate::world::{Shutdown, Traffic, Volume};
use crate::{Report, Scenario, Violation, readers, run_alongside, run_world, writers};

/// The machines start at random times within this many milliseconds.
const START_WINDOW_MILLIS: u64 = 30_000;

const STEADY_DURATION: Duration = Duration::from_secs(3);

/// The traffic during one part of a scale test.
#[derive(Debug)]
pub struct TrafficPhase {
    /// What the cluster did.
    pub name: &'static str,
    /// The virtual time that it took.
    pub duration: Duration,
    node_count: usize,
    traffic: Traffic,
}

impl TrafficPhase {
    /// Returns the highest rate at which any node sent and received messages of `service`.
    pub fn get_max_message_rate(&self, service: &str) -> f64 {
        let volumes = self
            .traffic
            .0
            .get(service)
            .into_iter()
            .flat_map(|volumes| volumes.values());
        let max_count = volumes.map(|volume| volume.message_count).max();
        max_count.unwrap_or(0) as f64 / self.duration.as_secs_f64()
    }
}

impl fmt::Display for TrafficPhase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{}, {:.1?}; sent and received per second:",
            self.name, self.duration
        )?;
        let seconds = self.duration.as_secs_f64();
        for (service, volumes) in &self.traffic.0 {
            let find_peak = |get_count: fn(&Volume) -> u64| {
                let counts = volumes
                    .iter()
                    .map(|(&node, volume)| (get_count(volume), node));
                let total: u64 = counts.clone().map(|(count, _)| count).sum();
                let (max, node) = counts.max().expect("a service with traffic has nodes");
                let mean = total as f64 / self.node_count as f64;
                format!(
                    "mean {:8.0}, max {:8.0} on node {:3}",
                    mean / seconds,
                    max as f64 / seconds,
                    node.0
                )
            };
            writeln!(
                formatter,
                "  {service:10} messages: {}; bytes: {}",
                find_peak(|volume| volume.message_count),
                find_peak(|volume| volume.byte_count),
            )?;
        }
        Ok(())
    }
}

/// Runs the scale test of `scenario`, which ignores its profile, and returns the finished phases.
///
/// Besides the usual promises, no node may be marked down or slow unless it has lost power.
pub fn run_scale_test(scenario: &Scenario) -> (Report, Vec<TrafficPhase>) {
    let phases = Rc::new(RefCell::new(Vec::new()));
    let shared_phases = Rc::clone(&phases);
    let report = run_world(scenario, async move |handle| {
        run_phases(&handle, &shared_phases).await
    });
    (report, phases.take())
}

async fn run_phases(
    handle: &WorldHandle,
    phases: &RefCell<Vec<TrafficPhase>>,
) -> Result<(), Violation> {
    let node_count = handle.world().machines.len();
    handle.world().traffic = Some(Traffic::default());
    let finish_phase = |name| {
        let traffic = handle.world().traffic.replace(Traffic::default());
        let started_at: Duration = phases.borrow().iter().map(|phase| phase.duration).sum();
        let phase = TrafficPhase {
            name,
            duration: handle.now() - started_at,
            node_count,
            traffic: traffic.expect("traffic is being counted"),
        };
        phases.borrow_mut().push(phase);
        check_outcome(handle)
    };
    join_all((0..node_count).map(async |machine| {
        handle.sleep_millis(0..START_WINDOW_MILLIS).await;
        handle.world().start_process(machine);
    }))
    .await;
    finish_phase("start")?;
    writers::load_initial_graph(handle).await?;

    run_with_clients(handle, async {
        wait_for_health(handle).await?;
        // The holders of the first checkpoint open the connections that a failover needs.
        let get_checkpoint = async || {
            Ok(handle
                .world()
                .checker
                .view
                .as_ref()
                .and_then(|view| view.checkpoint_epoch()))
        };
        wait_until(handle, "a checkpoint", get_checkpoint).await?;
        let contact_delay = handle.world().scenario.max_first_contact_delay;
        handle.sleep(contact_delay).await;
        finish_phase("load")?;
        handle.sleep(STEADY_DURATION).await;
        finish_phase("steady epochs")?;

        let view = handle.expect_view();
        cut_power(handle, view.workers[view.workers.len() / 2].primary).await?;
        finish_phase("loss of a worker's node")?;
        cut_power(handle, view.partitions[0].preferred_leader).await?;
        finish_phase("loss of the node that leads partition 0")
    })
    .await
}

/// Runs `steps` while two producers write and a reader asks for `latest`.
pub(crate) async fn run_with_clients(
    handle: &WorldHandle,
    steps: impl Future<Output = Result<(), Violation>>,
) -> Result<(), Violation> {
    let clients = [
        writers::run_producer(handle, "first").boxed_local(),
        writers::run_anonymous_producer(handle).boxed_local(),
        readers::run_latest_reader(handle).boxed_local(),
    ];
    run_alongside(select_all(clients).map(|(result, ..)| result), steps).await
}

/// Stops `node` for good, and waits until the cluster has healed.
async fn cut_power(handle: &WorldHandle, node: NodeId) -> Result<(), Violation> {
    let machine = node.0 as usize;
    handle.world().checker.faulty_nodes.insert(node);
    record_fault(handle, "PowerLoss".to_owned(), machine);
    handle.world().stop_process(machine, Shutdown::PowerLoss);
    wait_for_progress(handle).await?;
    wait_for_health(handle).await
}

/// Fails if a node without a fault has been marked down or slow.
pub(crate) fn check_outcome(handle: &WorldHandle) -> Result<(), Violation> {
    let checker = &handle.world().checker;
    let mut nodes = checker.demoted_nodes.difference(&checker.faulty_nodes);
    nodes.next().map_or(Ok(()), |node| {
        Err(Violation::UnconfinedRecovery(format!(
            "the healthy node {node} was marked down or slow"
        )))
    })
}
