//! Faults of all machines of one zone.

use rand::seq::SliceRandom;

use crate::faults::{
    Fault, list_pairs, mark_faulty, record_fault, run_fault, set_blocked, start_machines,
};
use crate::handle::WorldHandle;
use crate::operator::{
    remove_node, replace_node, wait_for_first_full_status, wait_for_health, wait_for_progress,
};
use crate::scenario::choose;
use crate::world::{MachineIndex, Shutdown};
use crate::{Profile, Violation};

/// A fault of one zone, from its injection until the operator has undone it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ZoneFault {
    Restart(Shutdown),
    Pause,
    /// The zone's machines still reach each other.
    Isolate {
        inbound: bool,
        outbound: bool,
    },
    /// The machines restart from earlier images of their disks.
    OldDisks,
    /// The machines restart with their ids, from the directories that they were created with.
    InitialDisks,
    /// The machines lose their disks, and join again under new ids.
    EmptyDisks,
}

/// The faults that leave synced data intact.
const TRANSIENT_FAULTS: [ZoneFault; 7] = [
    ZoneFault::Restart(Shutdown::Crash),
    ZoneFault::Restart(Shutdown::PowerLoss),
    ZoneFault::Restart(Shutdown::TornPowerLoss),
    ZoneFault::Pause,
    ZoneFault::Isolate {
        inbound: true,
        outbound: true,
    },
    ZoneFault::Isolate {
        inbound: true,
        outbound: false,
    },
    ZoneFault::Isolate {
        inbound: false,
        outbound: true,
    },
];

const DISK_FAULTS: [ZoneFault; 3] = [
    ZoneFault::OldDisks,
    ZoneFault::InitialDisks,
    ZoneFault::EmptyDisks,
];

/// Restarts some machines and zones, which changes the placement, and then fails one zone.
///
/// In the sequential profile, each step follows the first status that says `full`, and the last one
/// may destroy the zone's disks if `can_damage_disks`. Otherwise no step waits for the repair.
pub async fn run_zone_faults(
    handle: &WorldHandle,
    can_damage_disks: bool,
) -> Result<(), Violation> {
    let is_sequential = handle.world().scenario.profile == Profile::Sequential;
    for _ in 0..handle.draw_number(0..3) {
        let machine = handle.draw_machine();
        match handle.draw_bool(0.5) {
            true => run_fault(handle, Fault::Restart(Shutdown::Crash), machine).await?,
            false => run_zone_fault(handle, ZoneFault::Restart(Shutdown::Crash), machine).await?,
        }
        match is_sequential {
            true => wait_for_first_full_status(handle).await?,
            false => handle.sleep_millis(0..10_000).await,
        }
    }
    let faults = match is_sequential && can_damage_disks && handle.draw_bool(0.5) {
        true => &DISK_FAULTS[..],
        false => &TRANSIENT_FAULTS,
    };
    let fault = choose(&mut handle.random(), faults);
    run_zone_fault(handle, fault, handle.draw_machine()).await
}

/// Injects `fault` in the zone of `member`, holds it for a while and undoes it.
async fn run_zone_fault(
    handle: &WorldHandle,
    fault: ZoneFault,
    member: MachineIndex,
) -> Result<(), Violation> {
    record_fault(handle, format!("Zone{fault:?}"), member);
    let mut machines = Vec::from_iter(0..handle.world().machines.len());
    let get_zone = |machine| handle.world().scenario.get_zone(machine);
    machines.retain(|&machine| get_zone(machine) == get_zone(member));
    machines.shuffle(&mut *handle.random());
    let for_each_machine =
        |action: &dyn Fn(MachineIndex)| machines.iter().copied().for_each(action);
    for_each_machine(&|machine| mark_faulty(handle, machine));
    match fault {
        ZoneFault::Restart(shutdown) => {
            for_each_machine(&|machine| handle.world().stop_process(machine, shutdown));
            hold_zone_outage(handle, &machines).await?;
        }
        ZoneFault::Pause => {
            for_each_machine(&|machine| handle.world().set_paused(machine, true));
            hold_zone_outage(handle, &machines).await?;
            for_each_machine(&|machine| handle.world().set_paused(machine, false));
        }
        ZoneFault::Isolate { inbound, outbound } => {
            let pairs = (machines.iter())
                .flat_map(|&machine| list_pairs(handle, machine, inbound, outbound))
                .filter(|&(sender, receiver)| get_zone(sender) != get_zone(receiver));
            let pairs = Vec::from_iter(pairs);
            set_blocked(handle, &pairs, true);
            hold_zone_outage(handle, &machines).await?;
            set_blocked(handle, &pairs, false);
        }
        ZoneFault::OldDisks | ZoneFault::InitialDisks => {
            let capture_image = |&index: &MachineIndex| {
                let machine = &handle.world().machines[index];
                match fault {
                    ZoneFault::OldDisks => machine.disk.capture_image(),
                    _ => machine.initial_image.clone(),
                }
            };
            let images = Vec::from_iter(machines.iter().map(capture_image));
            if fault == ZoneFault::OldDisks {
                handle.sleep_millis(0..5000).await;
            }
            for (&machine, image) in machines.iter().zip(&images) {
                (handle.world()).replace_disk(machine, Shutdown::PowerLoss, image);
            }
            hold_zone_outage(handle, &machines).await?;
        }
        ZoneFault::EmptyDisks => {
            for_each_machine(&|machine| handle.world().stop_process(machine, Shutdown::PowerLoss));
            handle.world().has_damaged_disk = true;
            hold_zone_outage(handle, &machines).await?;
            for &machine in &machines {
                // The start of another replacement is no reason to force this removal.
                let now = handle.now();
                handle.world().last_healthy_time = now;
                if handle.draw_bool(0.5) {
                    remove_node(handle, machine).await?;
                }
                replace_node(handle, machine).await?;
            }
        }
    }
    tracing::info!(time = ?handle.now(), "undoing {fault:?} on machines {machines:?}");
    start_machines(handle, machines).await;
    Ok(())
}

/// Leaves a zone unavailable for a while.
///
/// If that is the only failure, the job has to go on. If the zone is stopped and three machines are
/// left, redundancy has to return without it.
async fn hold_zone_outage(
    handle: &WorldHandle,
    zone_machines: &[MachineIndex],
) -> Result<(), Violation> {
    let is_tolerated = handle.world().scenario.profile == Profile::Sequential;
    let can_heal = is_tolerated && {
        let machines = &handle.world().machines;
        let running_count = machines.iter().flat_map(|machine| &machine.process).count();
        running_count >= 3 && (zone_machines.iter()).all(|&index| machines[index].process.is_none())
    };
    match handle.draw_number(0..5) {
        0 => handle.sleep_millis(0..500).await,
        1 | 2 if can_heal => {
            handle.sleep_millis(3000..4000).await;
            wait_for_health(handle).await?;
        }
        1..=3 if is_tolerated => {
            handle.sleep_millis(100..15_000).await;
            wait_for_progress(handle).await?;
        }
        _ => handle.sleep_millis(500..20_000).await,
    }
    Ok(())
}
