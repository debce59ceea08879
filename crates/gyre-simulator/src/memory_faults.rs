//! Nodes whose memory fills for a while.

use crate::faults::record_fault;
use crate::handle::WorldHandle;
use crate::operator::wait_for_health;
use crate::schedule::inject_faults;
use crate::world::MachineIndex;
use crate::{Profile, Violation};

const SHORTAGE_COUNT: usize = 3;

/// Makes the process of `machine` use at least `percent` of its memory, until it restarts.
pub fn fill_memory(handle: &WorldHandle, machine: MachineIndex, percent: u64) {
    if let Some(process) = &mut handle.world().machines[machine].process {
        (process.min_memory_percent, process.is_near_limit) = (percent, false);
    }
}

/// Like [`fill_memory`], and the workers' allocations notice it. From the pause level, they take no step.
fn exhaust_memory(handle: &WorldHandle, machine: MachineIndex, percent: u64) {
    if let Some(process) = &mut handle.world().machines[machine].process {
        (process.min_memory_percent, process.is_near_limit) = (percent, true);
    }
}

/// Like [`inject_faults`], with shortages of memory during those faults if they may overlap, and
/// otherwise after them.
pub async fn inject_faults_and_shortages(handle: &WorldHandle) -> Result<(), Violation> {
    let profile = handle.world().scenario.profile;
    let shortages = async {
        for _ in 0..SHORTAGE_COUNT {
            match profile {
                Profile::Overlapping => handle.sleep_millis(2000..15_000).await,
                _ => wait_for_health(handle).await?,
            }
            let (machine, percent) = (handle.draw_machine(), handle.draw_number(70..96));
            record_fault(handle, "FullMemory".to_owned(), machine);
            let node = handle.world().machines[machine].node_id;
            handle.world().checker.faulty_nodes.insert(node);
            exhaust_memory(handle, machine, percent);
            handle.sleep_millis(1000..12_000).await;
            fill_memory(handle, machine, 0);
        }
        Ok(())
    };
    if profile == Profile::Overlapping {
        futures::try_join!(inject_faults(handle), shortages)?;
    } else {
        inject_faults(handle).await?;
        shortages.await?;
    }
    wait_for_health(handle).await
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Scenario, audit_history, run_alongside, run_world, writers};

    const NODE_COUNT: usize = 4;

    /// Exhausts the memory of all nodes, so that no move can end the pause, and then frees it.
    async fn pause_all_workers(handle: &WorldHandle) -> Result<(), Violation> {
        wait_for_health(handle).await?;
        // Input is refused, so these epochs are empty.
        (0..NODE_COUNT).for_each(|machine| exhaust_memory(handle, machine, 94));
        handle.sleep(Duration::from_secs(2)).await;
        let paused_epoch = handle.world().checker.announced_epoch;
        handle.sleep(Duration::from_secs(20)).await;
        assert_eq!(handle.world().checker.announced_epoch, paused_epoch);
        (0..NODE_COUNT).for_each(|machine| fill_memory(handle, machine, 0));
        wait_for_health(handle).await?;
        audit_history(handle).await
    }

    #[test]
    fn paused_workers_continue_exactly_once_memory_is_free() {
        for (seed, copy_count) in [(0, 1), (1, 2)] {
            let scenario = Scenario {
                copy_count,
                has_resource_limits: true,
                ..Scenario::for_scale_test(seed, NODE_COUNT, NODE_COUNT)
            };
            let report = run_world(&scenario, async |handle| {
                (0..NODE_COUNT).for_each(|machine| handle.world().start_process(machine));
                writers::load_initial_graph(&handle).await?;
                let workload = writers::run_producer(&handle, "first");
                run_alongside(workload, pause_all_workers(&handle)).await
            });
            assert!(report.violation.is_none(), "seed {seed}: {report}");
        }
    }
}
