//! How much memory the process uses, and how much more the system would give it.

use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, System};

/// One reading of the node's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryReading {
    /// The resident bytes of the process.
    pub resident_bytes: u64,
    /// The bytes that both the machine and the process's control group can still provide.
    pub available_bytes: u64,
}

/// Reads the operating system's figures. Returns `None` on a system that has none.
pub(crate) fn measure_memory() -> Option<MemoryReading> {
    let mut system = System::new().ok()?;
    system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
    let process_id = sysinfo::get_current_pid().ok()?;
    let details = ProcessRefreshKind::nothing().with_memory().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[process_id]), false, details);
    let process = system.process(process_id)?;
    // `free_memory` would count the page cache, which the kernel reclaims before it kills.
    let group_bytes = process
        .cgroup_limits()
        .map(|limits| limits.total_memory.saturating_sub(limits.rss));
    Some(MemoryReading {
        resident_bytes: process.memory(),
        available_bytes: system
            .available_memory()
            .min(group_bytes.unwrap_or(u64::MAX)),
    })
}
