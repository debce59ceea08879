//! Jumps of a monotonic clock, and of all wall clocks together.
//!
//! A monotonic clock jumps only forward here. A real node restarts its process after a backward jump.

use std::time::Duration;

use crate::Violation;
use crate::faults::{CLOCK_CORRECTION_DELAY, mark_faulty, record_fault, set_blocked};
use crate::handle::WorldHandle;
use crate::operator::{get_status, wait_for_health};
use crate::world::Shutdown;

const JUMP: Duration = Duration::from_secs(30 * 86_400);
const JUMP_MICROS: i64 = JUMP.as_micros() as i64;

/// Corrects the wrong clock, if any, and injects one of this module's faults.
pub async fn run_clock_jump(handle: &WorldHandle) -> Result<(), Violation> {
    let former_fault = handle.world().wrong_clock.take();
    if former_fault.is_some() {
        handle.sleep(CLOCK_CORRECTION_DELAY).await;
    }
    let node_count = handle.world().scenario.node_count;
    match node_count >= 3 && handle.draw_bool(0.7) {
        true => run_machine_clock_jump(handle).await,
        false => run_shared_clock_jump(handle).await,
    }
    wait_for_health(handle).await
}

/// Pauses one machine, and resumes it with its monotonic clock ahead, and usually its wall clock too.
/// It is the metadata leader if there is one, and misses the replies of one other machine, so that it
/// dates epochs without a majority of readings. It then restarts with correct clocks.
async fn run_machine_clock_jump(handle: &WorldHandle) {
    let leader = (get_status(handle).await).and_then(|status| status.metadata_leader);
    let leader_machine =
        (handle.world().machines.iter()).position(|machine| Some(machine.node_id) == leader);
    let machine = leader_machine.unwrap_or_else(|| handle.draw_machine());
    let machine_count = handle.world().machines.len() as u64;
    let other = (machine as u64 + handle.draw_number(1..machine_count)) % machine_count;
    let links = [(other as usize, machine)];
    record_fault(handle, "MachineClockJump".to_owned(), machine);
    mark_faulty(handle, machine);
    handle.world().set_paused(machine, true);
    handle.sleep_millis(0..300).await;
    set_blocked(handle, &links, true);
    let moves_wall_clock = handle.draw_bool(0.8);
    {
        let world = &mut *handle.world();
        world.wrong_clock = moves_wall_clock.then_some((machine, JUMP_MICROS));
        if let Some(process) = &mut world.machines[machine].process {
            process.monotonic_clock_error += JUMP;
        }
        world.set_paused(machine, false);
    }
    handle.sleep_millis(100..500).await;
    set_blocked(handle, &links, false);
    handle.sleep_millis(1000..4000).await;
    let world = &mut *handle.world();
    world.stop_process(machine, Shutdown::Crash);
    world.wrong_clock = None;
    world.start_process(machine);
}

/// Sets all wall clocks ahead for some seconds, as a wrong time server does.
async fn run_shared_clock_jump(handle: &WorldHandle) {
    record_fault(handle, "SharedClockJump".to_owned(), 0);
    handle.world().shared_clock_error_micros = JUMP_MICROS;
    handle.sleep_millis(2000..6000).await;
    handle.world().shared_clock_error_micros = 0;
}
