//! The faults that can be injected.

use std::path::Path;
use std::time::Duration;

use gyre_protocol::NodeId;
use rand::seq::SliceRandom;

use crate::handle::WorldHandle;
use crate::operator::{
    prune_history, remove_node, replace_node, retire_node, wait_for_health, wait_for_progress,
};
use crate::scenario::choose;
use crate::settings::change_max_age;
use crate::world::{MachineIndex, Shutdown};
use crate::{FaultRecord, Profile, Violation};

/// The time within which the nodes forget their readings of a clock that has been corrected.
pub const CLOCK_CORRECTION_DELAY: Duration = Duration::from_secs(8);

/// A fault of one machine, from its injection until the operator has undone it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Restart(Shutdown),
    /// Power fails in the middle of a sequence of disk operations.
    PowerLossDuringWrite,
    Pause,
    Isolate {
        inbound: bool,
        outbound: bool,
    },
    /// The machine and one other cannot reach each other.
    CutLink,
    /// The machine and a random subset of the others are separated from the rest.
    Split,
    ResetConnections,
    SlowMachine,
    SlowDisk,
    /// The wall clock jumps, and stays wrong until another one does.
    WrongClock,
    /// Free space falls below the limit at which input is refused.
    NearlyFullDisk,
    FullDisk,
    /// The machine restarts from an earlier image of its disk.
    OldDisk,
    /// The machine restarts from the directory that it was created with.
    InitialDisk,
    /// The machine joins again under a new node id.
    EmptyDisk,
    CorruptDisk,
    FailedSync,
    /// The machine is drained and removed, and joins again as a new node.
    DrainAndJoin,
    AddMachine,
    /// The machine is lost, and is removed before it joins again as a new node.
    RemoveAndJoin,
    /// The operator deletes old history.
    Prune,
    /// The operator changes `max_age`, which makes every node's files stale.
    ChangeMaxAge,
    /// All machines stop at once.
    ClusterRestart(Shutdown),
}

/// Injects `fault` on `machine`, holds it for a while and undoes it.
pub async fn run_fault(
    handle: &WorldHandle,
    fault: Fault,
    machine: MachineIndex,
) -> Result<(), Violation> {
    record_fault(handle, format!("{fault:?}"), machine);
    mark_faulty(handle, machine);
    let disk = handle.world().machines[machine].disk.clone();
    match fault {
        Fault::Restart(shutdown) => {
            handle.world().stop_process(machine, shutdown);
            hold_outage(handle).await?;
        }
        Fault::PowerLossDuringWrite => {
            let may_fail = set_may_fail(handle, machine, true);
            disk.fail_after_mutations(handle.draw_number(0..20));
            wait_for_failure(handle, machine).await;
            handle
                .world()
                .stop_process(machine, Shutdown::TornPowerLoss);
            set_may_fail(handle, machine, may_fail);
            hold_outage(handle).await?;
        }
        Fault::Pause => {
            handle.world().set_paused(machine, true);
            hold_outage(handle).await?;
            handle.world().set_paused(machine, false);
        }
        Fault::Isolate { inbound, outbound } => {
            let pairs = list_pairs(handle, machine, inbound, outbound);
            set_blocked(handle, &pairs, true);
            hold_outage(handle).await?;
            set_blocked(handle, &pairs, false);
        }
        Fault::CutLink => {
            let other = handle.draw_machine();
            mark_faulty(handle, other);
            let pairs = [(machine, other), (other, machine)];
            set_blocked(handle, &pairs, true);
            hold_outage(handle).await?;
            set_blocked(handle, &pairs, false);
        }
        Fault::Split => {
            let machine_count = handle.world().machines.len();
            let (inside, outside): (Vec<_>, Vec<_>) =
                (0..machine_count).partition(|&other| other == machine || handle.draw_bool(0.4));
            let pairs = inside.iter().flat_map(|&first| {
                outside
                    .iter()
                    .flat_map(move |&second| [(first, second), (second, first)])
            });
            let pairs: Vec<_> = pairs.collect();
            set_blocked(handle, &pairs, true);
            hold_outage(handle).await?;
            set_blocked(handle, &pairs, false);
        }
        Fault::ResetConnections => {
            for _ in 0..handle.draw_number(1..10) {
                handle.world().reset_connections(machine);
                handle.sleep_millis(0..200).await;
            }
        }
        Fault::SlowMachine => {
            let slowdown = choose(&mut handle.random(), &[5, 30, 200]);
            handle.world().machines[machine].slowdown = slowdown;
            handle.sleep_millis(1000..15_000).await;
            handle.world().machines[machine].slowdown = 1;
        }
        Fault::SlowDisk => {
            let slowdown = choose(&mut handle.random(), &[20, 300]);
            handle.world().machines[machine].disk_slowdown = slowdown;
            handle.sleep_millis(1000..15_000).await;
            handle.world().restore_disk_speed(machine);
        }
        Fault::WrongClock => set_wrong_clock(handle, machine).await,
        Fault::NearlyFullDisk => {
            let min_free_bytes = handle.world().scenario.settings.min_free_disk_bytes;
            disk.set_capacity(disk.count_used_bytes() + min_free_bytes / 2);
            handle.sleep_millis(500..5000).await;
            disk.set_capacity(u64::MAX);
        }
        Fault::FullDisk => {
            let may_fail = set_may_fail(handle, machine, true);
            disk.set_capacity(disk.count_used_bytes() + handle.draw_number(0..4096));
            handle.sleep_millis(500..5000).await;
            disk.set_capacity(u64::MAX);
            set_may_fail(handle, machine, may_fail);
        }
        Fault::OldDisk | Fault::InitialDisk => {
            let initial_image = handle.world().machines[machine].initial_image.clone();
            let image = if fault == Fault::OldDisk {
                disk.capture_image()
            } else {
                initial_image
            };
            handle.sleep_millis(0..5000).await;
            handle
                .world()
                .replace_disk(machine, Shutdown::PowerLoss, &image);
            hold_outage(handle).await?;
        }
        Fault::EmptyDisk => {
            handle.world().stop_process(machine, Shutdown::PowerLoss);
            handle.world().has_damaged_disk = true;
            hold_outage(handle).await?;
            replace_node(handle, machine).await?;
        }
        Fault::CorruptDisk => {
            handle.world().has_damaged_disk = true;
            set_may_fail(handle, machine, true);
            for _ in 0..handle.draw_number(1..4) {
                let path = disk.corrupt_random_file(Path::new(""));
                tracing::info!("corrupted {path:?}");
            }
            if handle.draw_bool(0.7) {
                handle.world().stop_process(machine, Shutdown::Crash);
                hold_outage(handle).await?;
                handle.world().start_process(machine);
            }
            // Until a scrub has found the damage, the next fault would be a second failure.
            let scrub_interval = handle.world().scenario.settings.checkpoint_scrub_interval;
            handle.sleep(2 * scrub_interval).await;
        }
        Fault::FailedSync => {
            handle.world().has_damaged_disk = true;
            set_may_fail(handle, machine, true);
            disk.fail_next_sync();
            wait_for_failure(handle, machine).await;
            hold_outage(handle).await?;
        }
        Fault::DrainAndJoin => {
            retire_node(handle, machine).await?;
            hold_outage(handle).await?;
            replace_node(handle, machine).await?;
        }
        Fault::RemoveAndJoin => {
            handle.world().stop_process(machine, Shutdown::PowerLoss);
            handle.world().has_damaged_disk = true;
            remove_node(handle, machine).await?;
            hold_outage(handle).await?;
            replace_node(handle, machine).await?;
        }
        Fault::Prune => prune_history(handle).await?,
        Fault::ChangeMaxAge => change_max_age(handle).await?,
        Fault::AddMachine => {
            let new_machine = handle.world().add_machine(NodeId(u32::MAX));
            replace_node(handle, new_machine).await?;
        }
        Fault::ClusterRestart(shutdown) => {
            let machines = (0..handle.world().machines.len()).collect();
            restart_machines(handle, machines, shutdown).await;
        }
    }
    tracing::info!(time = ?handle.now(), "undoing {fault:?} on machine {machine}");
    // A node that fails again on a damaged disk is left for the operator to replace.
    if fault != Fault::CorruptDisk {
        handle.world().start_process(machine);
    }
    Ok(())
}

/// Leaves a machine unavailable for a while.
///
/// If it is the only failure in a cluster that tolerates one, the job has to go on without it.
/// If it is stopped and there are enough others, redundancy has to return without it.
async fn hold_outage(handle: &WorldHandle) -> Result<(), Violation> {
    let scenario = handle.world().scenario.clone();
    let is_tolerated = scenario.profile == Profile::Sequential && scenario.node_count >= 3;
    let can_heal = is_tolerated && {
        let machines = &handle.world().machines;
        machines.len() >= 4 && machines.iter().any(|machine| machine.process.is_none())
    };
    match handle.draw_number(0..4) {
        0 => handle.sleep_millis(0..500).await,
        1 if is_tolerated => {
            handle.sleep_millis(100..1000).await;
            wait_for_progress(handle).await?;
        }
        2 if can_heal => {
            handle.sleep_millis(3000..4000).await;
            wait_for_health(handle).await?;
        }
        _ => handle.sleep_millis(500..8000).await,
    }
    Ok(())
}

/// Makes the wall clock of `machine` the only wrong one. A single node has no other clock to use.
pub async fn set_wrong_clock(handle: &WorldHandle, machine: MachineIndex) {
    const DAY_SECONDS: i64 = 86_400;
    if handle.world().scenario.node_count == 1 {
        return;
    }
    if std::mem::replace(&mut handle.world().is_correcting_clock, true) {
        return;
    }
    let former_fault = handle.world().wrong_clock.take();
    if former_fault.is_some() {
        handle.sleep(CLOCK_CORRECTION_DELAY).await;
    }
    let magnitudes = [60, DAY_SECONDS, 30 * DAY_SECONDS, 30 * DAY_SECONDS];
    let magnitude = choose(&mut handle.random(), &magnitudes);
    let error_seconds = choose(&mut handle.random(), &[-magnitude, magnitude]);
    tracing::info!(time = ?handle.now(), machine, error_seconds, "setting a wall clock");
    let world = &mut *handle.world();
    world.wrong_clock = Some((machine, error_seconds * 1_000_000));
    world.is_correcting_clock = false;
}

/// Stops `machines` at once, and starts them in random order.
pub async fn restart_machines(
    handle: &WorldHandle,
    machines: Vec<MachineIndex>,
    shutdown: Shutdown,
) {
    for &machine in &machines {
        mark_faulty(handle, machine);
        handle.world().stop_process(machine, shutdown);
    }
    start_machines(handle, machines).await;
}

/// Starts those of `machines` that are stopped, in random order.
pub async fn start_machines(handle: &WorldHandle, mut machines: Vec<MachineIndex>) {
    machines.shuffle(&mut *handle.random());
    let max_delay = choose(&mut handle.random(), &[10, 500, 2000]);
    for machine in machines {
        handle.sleep_millis(0..max_delay).await;
        handle.world().start_process(machine);
    }
}

/// Waits until a disk error has stopped the process, or for a few seconds if it does not write.
async fn wait_for_failure(handle: &WorldHandle, machine: MachineIndex) {
    for _ in 0..100 {
        if handle.world().machines[machine].process.is_none() {
            return;
        }
        handle.sleep_millis(0..60).await;
    }
}

pub fn record_fault(handle: &WorldHandle, name: String, machine: MachineIndex) {
    tracing::info!(time = ?handle.now(), "injecting {name} on machine {machine}");
    let record = FaultRecord {
        name,
        machine,
        longest_gap: Duration::ZERO,
    };
    handle.world().checker.faults.push(record);
}

/// Returns the (sender, receiver) pairs between `machine` and all others, in the given directions.
pub fn list_pairs(
    handle: &WorldHandle,
    machine: MachineIndex,
    inbound: bool,
    outbound: bool,
) -> Vec<(MachineIndex, MachineIndex)> {
    let others = (0..handle.world().machines.len()).filter(|&other| other != machine);
    let pairs = others.flat_map(|other| {
        [
            inbound.then_some((other, machine)),
            outbound.then_some((machine, other)),
        ]
    });
    pairs.flatten().collect()
}

/// Allows the workers on `machine` to restore their state.
pub fn mark_faulty(handle: &WorldHandle, machine: MachineIndex) {
    let mut world = handle.world();
    let node_id = world.machines[machine].node_id;
    world.checker.faulty_nodes.insert(node_id);
}

/// Sets whether the process on `machine` may stop with an error, and returns the previous value.
fn set_may_fail(handle: &WorldHandle, machine: MachineIndex, may_fail: bool) -> bool {
    std::mem::replace(&mut handle.world().machines[machine].may_fail, may_fail)
}

pub fn set_blocked(handle: &WorldHandle, pairs: &[(MachineIndex, MachineIndex)], is_blocked: bool) {
    let world = &mut *handle.world();
    for &(sender, receiver) in pairs {
        world
            .network
            .set_blocked(sender, receiver, is_blocked, &mut world.scheduler);
    }
}
