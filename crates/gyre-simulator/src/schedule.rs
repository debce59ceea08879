//! The orders and combinations in which faults are injected.

use std::time::Duration;

use futures::future::try_join_all;
use rand::seq::SliceRandom;

use crate::clock_faults::run_clock_jump;
use crate::compound_faults::{
    run_long_outage, run_restart_with_short_disks, run_restart_with_unscrubbed_corruption,
    run_rolling_wipe, run_stale_quorum, run_worker_outage,
};
use crate::faults::{Fault, run_fault};
use crate::handle::WorldHandle;
use crate::operator::wait_for_health;
use crate::scenario::choose;
use crate::segment_faults::run_segment_fault;
use crate::world::{Shutdown, World};
use crate::zone_faults::run_zone_faults;
use crate::{Profile, Violation};

const SHUTDOWNS: [Shutdown; 3] = [
    Shutdown::Crash,
    Shutdown::PowerLoss,
    Shutdown::TornPowerLoss,
];

/// The faults that leave synced data intact, and that may therefore overlap freely.
const TRANSIENT_FAULTS: [Fault; 16] = [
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
    Fault::SlowDisk,
    Fault::WrongClock,
    Fault::NearlyFullDisk,
];

/// Injects the scenario's faults, and returns with all of them undone and the cluster healthy.
pub async fn inject_faults(handle: &WorldHandle) -> Result<(), Violation> {
    let scenario = handle.world().scenario.clone();
    let mut has_failed_zone = false;
    for index in 0..scenario.fault_count {
        // A first burst of overlapping faults may hit the cluster while it forms.
        let is_forming =
            index == 0 && scenario.profile == Profile::Overlapping && handle.draw_bool(0.5);
        if !is_forming {
            wait_for_health(handle).await?;
        }
        handle.world().checker.faulty_nodes.clear();
        if handle.draw_bool(0.15) {
            let idle_until = handle.now() + Duration::from_millis(handle.draw_number(0..10_000));
            handle.world().idle_until = idle_until;
        }
        match handle.draw_bool(0.3) {
            true => wait_for_view_change(handle).await,
            false => handle.sleep_millis(0..1000).await,
        }
        let can_damage_disk = !has_failing_disk(&handle.world());
        let must_fail_zone = !has_failed_zone && index + 1 == scenario.fault_count;
        match scenario.profile {
            Profile::Calm => {}
            _ if !scenario.zone_pattern.is_empty() && (handle.draw_bool(0.6) || must_fail_zone) => {
                has_failed_zone = true;
                run_zone_faults(handle, can_damage_disk).await?
            }
            Profile::Sequential
                if scenario.node_count >= 3 && can_damage_disk && handle.draw_bool(0.1) =>
            {
                run_rolling_wipe(handle).await?
            }
            Profile::Sequential => {
                run_fault(handle, draw_single_fault(handle), handle.draw_machine()).await?
            }
            Profile::Overlapping
                if !is_forming && scenario.node_count >= 3 && handle.draw_bool(0.15) =>
            {
                run_stale_quorum(handle).await;
            }
            Profile::Overlapping if !is_forming && handle.draw_bool(0.1) => {
                let shutdown = choose(&mut handle.random(), &SHUTDOWNS);
                run_long_outage(handle, shutdown).await?;
            }
            Profile::Overlapping
                if !is_forming && scenario.copy_count > 1 && handle.draw_bool(0.2) =>
            {
                let shutdown = choose(&mut handle.random(), &SHUTDOWNS);
                run_worker_outage(handle, shutdown).await;
            }
            Profile::Overlapping => run_burst(handle, is_forming).await?,
        }
    }
    wait_for_health(handle).await?;
    // These faults come last, so that they do not change the earlier faults of a seed.
    if scenario.profile == Profile::Sequential
        && scenario.node_count >= 3
        && scenario.fault_count > 0
    {
        handle.world().checker.faulty_nodes.clear();
        let can_damage_disk = !has_failing_disk(&handle.world());
        match can_damage_disk && handle.draw_bool(0.5) {
            true => run_restart_with_unscrubbed_corruption(handle).await?,
            false => run_restart_with_short_disks(handle).await?,
        }
    }
    if let Some(fault) = scenario.segment_fault
        && scenario.profile == Profile::Sequential
        && scenario.node_count >= 3
        && !has_failing_disk(&handle.world())
    {
        handle.world().checker.faulty_nodes.clear();
        run_segment_fault(handle, fault).await?;
    }
    if scenario.profile == Profile::Sequential && scenario.fault_count > 0 && handle.draw_bool(0.5)
    {
        wait_for_health(handle).await?;
        run_clock_jump(handle).await?;
    }
    Ok(())
}

fn draw_single_fault(handle: &WorldHandle) -> Fault {
    let world = &mut *handle.world();
    let shutdown = choose(&mut world.scheduler.random, &SHUTDOWNS);
    let mut faults = TRANSIENT_FAULTS.to_vec();
    faults.extend([Fault::ClusterRestart(shutdown); 2]);
    faults.extend([Fault::Prune, Fault::ChangeMaxAge]);
    if world.scenario.node_count >= 3 {
        faults.extend([
            Fault::OldDisk,
            Fault::OldDisk,
            Fault::EmptyDisk,
            Fault::EmptyDisk,
        ]);
        faults.extend([
            Fault::InitialDisk,
            Fault::FullDisk,
            Fault::AddMachine,
            Fault::RemoveAndJoin,
        ]);
        if !has_failing_disk(world) {
            faults.extend([Fault::CorruptDisk, Fault::CorruptDisk, Fault::FailedSync]);
        }
    }
    if world.machines.len() >= 4 {
        faults.extend([Fault::DrainAndJoin; 2]);
    }
    choose(&mut world.scheduler.random, &faults)
}

/// Returns whether a disk may hold undetected damage, so that damaging another is a second failure.
fn has_failing_disk(world: &World) -> bool {
    world.machines.iter().any(|machine| machine.may_fail)
}

/// Runs a sequence of faults on each of several machines at the same time.
async fn run_burst(handle: &WorldHandle, is_forming: bool) -> Result<(), Violation> {
    let machine_count = handle.world().machines.len();
    let mut machines: Vec<_> = (0..machine_count).collect();
    machines.shuffle(&mut *handle.random());
    machines.truncate(1 + handle.draw_number(0..machine_count as u64) as usize);
    let mut special_faults = vec![None; 4];
    if !is_forming {
        special_faults.extend([Fault::Prune, Fault::ChangeMaxAge].map(Some));
    }
    if machine_count >= 3 && !is_forming {
        special_faults.extend(
            [
                Fault::OldDisk,
                Fault::OldDisk,
                Fault::InitialDisk,
                Fault::FullDisk,
                Fault::AddMachine,
                Fault::RemoveAndJoin,
            ]
            .map(Some),
        );
    }
    if machine_count >= 3 && !is_forming && !has_failing_disk(&handle.world()) {
        special_faults.extend([Some(Fault::CorruptDisk); 2]);
    }
    if machine_count >= 4 && !is_forming {
        special_faults.extend([Some(Fault::DrainAndJoin); 2]);
    }
    let special_fault = choose(&mut handle.random(), &special_faults);
    let run_sequence = async |(position, machine)| {
        if let Some(fault) = special_fault.filter(|_| position == 0) {
            return run_fault(handle, fault, machine).await;
        }
        for _ in 0..handle.draw_number(1..4) {
            match handle.draw_bool(0.5) {
                true => wait_for_view_change(handle).await,
                false => handle.sleep_millis(0..3000).await,
            }
            let fault = match handle.draw_bool(0.1) {
                true => Fault::Split,
                false => choose(&mut handle.random(), &TRANSIENT_FAULTS),
            };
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

/// Waits until just after the next view, or for a few seconds, so that the next fault interrupts a
/// checkpoint, a recovery or a change of membership.
async fn wait_for_view_change(handle: &WorldHandle) {
    let get_version = || {
        handle
            .world()
            .checker
            .view
            .as_ref()
            .map(|view| view.version)
    };
    let (initial_version, deadline) = (get_version(), handle.now() + Duration::from_secs(4));
    while get_version() == initial_version && handle.now() < deadline {
        handle.sleep_millis(1..10).await;
    }
    let max_delay = choose(&mut handle.random(), &[1, 20, 300]);
    handle.sleep_millis(0..max_delay).await;
}
