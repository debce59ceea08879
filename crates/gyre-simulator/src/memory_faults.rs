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
        process.min_memory_percent = percent;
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
            fill_memory(handle, machine, percent);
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
