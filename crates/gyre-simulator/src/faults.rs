//! The faults, and the schedules in which they are injected.

use std::path::Path;

use futures::future::try_join_all;
use gyre_cluster::NodeId;
use rand::seq::SliceRandom;

use crate::handle::WorldHandle;
use crate::operator::{replace_node, retire_node, wait_for_health, wait_for_progress};
use crate::scenario::choose;
use crate::world::{MachineIndex, Shutdown};
use crate::{Profile, Violation};

/// A fault of one machine, from its injection until the operator has undone it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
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
    ResetConnections,
    SlowMachine,
    ClockJump,
    /// Free space falls below the limit at which input is refused.
    NearlyFullDisk,
    FullDisk,
    /// The machine restarts from an earlier image of its disk.
    OldDisk,
    EmptyDisk,
    CorruptDisk,
    FailedSync,
    /// The machine is drained and removed, and joins again as a new node.
    DrainAndJoin,
    AddMachine,
    /// All machines stop at once.
    ClusterRestart(Shutdown),
}

const SHUTDOWNS: [Shutdown; 3] = [
    Shutdown::Crash,
    Shutdown::PowerLoss,
    Shutdown::TornPowerLoss,
];

/// The faults that leave synced data intact, and that may therefore overlap freely.
const TRANSIENT_FAULTS: [Fault; 15] = [
    Fault::Restart(Shutdown::Crash),
    Fault::Restart(Shutdown::Crash),
    Fault::Restart(Shutdown::PowerLoss),
    Fault::Restart(Shutdown::TornPowerLoss),
    Fault::PowerLossDuringWrite,
    Fault::Pause,
    Fault::Pause,
    Fault::Isolate {
        inbound: true,
        outbound: true,
    },
    Fault::Isolate {
        inbound: true,
        outbound: false,
    },
    Fault::Isolate {
        inbound: false,
        outbound: true,
    },
    Fault::CutLink,
    Fault::ResetConnections,
    Fault::SlowMachine,
    Fault::ClockJump,
    Fault::NearlyFullDisk,
];

/// Injects the scenario's faults, and returns with all of them undone and the cluster healthy.
pub async fn inject_faults(handle: &WorldHandle) -> Result<(), Violation> {
    let scenario = handle.world().scenario.clone();
    for index in 0..scenario.fault_count {
        // A first burst of overlapping faults may hit the cluster while it forms.
        let is_forming =
            index == 0 && scenario.profile == Profile::Overlapping && handle.draw_bool(0.5);
        if !is_forming {
            wait_for_health(handle).await?;
        }
        handle.world().checker.faulty_nodes.clear();
        handle.sleep_millis(0..1000).await;
        match scenario.profile {
            Profile::Calm => {}
            Profile::Sequential => {
                run_fault(handle, draw_single_fault(handle), handle.draw_machine()).await?
            }
            Profile::Overlapping => run_burst(handle, is_forming).await?,
        }
    }
    wait_for_health(handle).await
}

fn draw_single_fault(handle: &WorldHandle) -> Fault {
    let world = &mut *handle.world();
    let random = &mut world.scheduler.random;
    let mut faults = TRANSIENT_FAULTS.to_vec();
    faults.extend([Fault::ClusterRestart(choose(random, &SHUTDOWNS)); 2]);
    if world.scenario.node_count >= 3 {
        faults.extend([
            Fault::OldDisk,
            Fault::OldDisk,
            Fault::EmptyDisk,
            Fault::EmptyDisk,
        ]);
        faults.extend([Fault::FullDisk, Fault::AddMachine]);
        // Damage can stay undetected, so a second damaged disk would be a second failure.
        if world.machines.iter().all(|machine| !machine.may_fail) {
            faults.extend([Fault::CorruptDisk, Fault::CorruptDisk, Fault::FailedSync]);
        }
    }
    if world.machines.len() >= 4 {
        faults.extend([Fault::DrainAndJoin; 2]);
    }
    choose(random, &faults)
}

/// Runs a sequence of faults on each of several machines at the same time.
async fn run_burst(handle: &WorldHandle, is_forming: bool) -> Result<(), Violation> {
    let machine_count = handle.world().machines.len();
    let mut machines: Vec<_> = (0..machine_count).collect();
    machines.shuffle(&mut *handle.random());
    machines.truncate(1 + handle.draw_number(0..machine_count as u64) as usize);
    let has_old_disk = machine_count >= 3 && !is_forming && handle.draw_bool(0.4);
    let run_sequence = async |(position, machine)| {
        if has_old_disk && position == 0 {
            return run_fault(handle, Fault::OldDisk, machine).await;
        }
        for _ in 0..handle.draw_number(1..4) {
            handle.sleep_millis(0..3000).await;
            let fault = choose(&mut handle.random(), &TRANSIENT_FAULTS);
            run_fault(handle, fault, machine).await?;
        }
        Ok(())
    };
    try_join_all(machines.into_iter().enumerate().map(run_sequence)).await?;
    if handle.draw_bool(0.3) {
        handle.sleep_millis(0..2000).await;
        let shutdown = choose(&mut handle.random(), &SHUTDOWNS);
        run_fault(handle, Fault::ClusterRestart(shutdown), 0).await?;
    }
    Ok(())
}

async fn run_fault(
    handle: &WorldHandle,
    fault: Fault,
    machine: MachineIndex,
) -> Result<(), Violation> {
    tracing::info!(time = ?handle.now(), "injecting {fault:?} on machine {machine}");
    handle
        .world()
        .fault_log
        .push(format!("{fault:?}@{machine}"));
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
            let machine_count = handle.world().machines.len();
            let others = (0..machine_count).filter(|&other| other != machine);
            let mut pairs: Vec<_> = others
                .clone()
                .filter(|_| inbound)
                .map(|other| (other, machine))
                .collect();
            pairs.extend(others.filter(|_| outbound).map(|other| (machine, other)));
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
        Fault::ClockJump => {
            const DAY_MICROS: u64 = 86_400_000_000;
            let forward_micros = handle.draw_number(0..2 * DAY_MICROS);
            let origin = &mut handle.world().machines[machine].wall_clock_origin;
            *origin = *origin + forward_micros - DAY_MICROS;
        }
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
        Fault::OldDisk => {
            let image = disk.capture_image();
            handle.sleep_millis(0..5000).await;
            handle.world().stop_process(machine, Shutdown::PowerLoss);
            handle.world().has_damaged_disk = true;
            disk.restore_image(&image);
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
            }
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
        Fault::AddMachine => {
            let new_machine = handle.world().add_machine(NodeId(u32::MAX));
            replace_node(handle, new_machine).await?;
        }
        Fault::ClusterRestart(shutdown) => restart_cluster(handle, shutdown).await,
    }
    tracing::info!(time = ?handle.now(), "undoing {fault:?} on machine {machine}");
    handle.world().start_process(machine);
    Ok(())
}

/// Leaves a machine unavailable for a while.
///
/// If it is the only failure in a cluster that tolerates one, the job has to go on without it.
async fn hold_outage(handle: &WorldHandle) -> Result<(), Violation> {
    let scenario = handle.world().scenario.clone();
    let is_tolerated = scenario.profile == Profile::Sequential && scenario.node_count >= 3;
    match handle.draw_number(0..3) {
        0 => handle.sleep_millis(0..500).await,
        1 if is_tolerated => {
            handle.sleep_millis(100..1000).await;
            wait_for_progress(handle).await?;
        }
        _ => handle.sleep_millis(500..8000).await,
    }
    Ok(())
}

async fn restart_cluster(handle: &WorldHandle, shutdown: Shutdown) {
    let mut machines: Vec<_> = (0..handle.world().machines.len()).collect();
    for &machine in &machines {
        mark_faulty(handle, machine);
        handle.world().stop_process(machine, shutdown);
    }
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

fn mark_faulty(handle: &WorldHandle, machine: MachineIndex) {
    let mut world = handle.world();
    let node_id = world.machines[machine].node_id;
    world.checker.faulty_nodes.insert(node_id);
}

/// Sets whether the process on `machine` may stop with an error, and returns the previous value.
fn set_may_fail(handle: &WorldHandle, machine: MachineIndex, may_fail: bool) -> bool {
    std::mem::replace(&mut handle.world().machines[machine].may_fail, may_fail)
}

fn set_blocked(handle: &WorldHandle, pairs: &[(MachineIndex, MachineIndex)], is_blocked: bool) {
    let world = &mut *handle.world();
    for &(sender, receiver) in pairs {
        world
            .network
            .set_blocked(sender, receiver, is_blocked, &mut world.scheduler);
    }
}
