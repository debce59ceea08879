//! How much memory the process uses, and how much more the system would give it.

mod guard;
mod large_blocks;
#[cfg(target_os = "linux")]
mod linux;
mod overflow;
mod page_release;
mod shared_budget;

pub use guard::{GuardedAllocator, guard_mapping, set_near_limit};
pub use guard::{MemoryGuard, RETRY_INTERVAL, is_any_thread_blocked, set_block_handler};
use overflow::get_overflow;
pub use overflow::{AccessScope, Overflow, set_overflow, set_overflow_addresses};
pub use page_release::{
    release_free_pages, request_page_release, serve_release_request, set_release_hook,
};
use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::ServiceContext;
use crate::control::{ClusterView, DeploymentRole, MemoryUsage};

/// One reading of the node's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryReading {
    /// The resident bytes of the process, apart from its [`Overflow`].
    pub resident_bytes: u64,
    /// The bytes that both the machine and the process's control groups can still provide.
    pub available_bytes: u64,
    /// The further resident bytes that fit in `RLIMIT_DATA` and `RLIMIT_AS`, which are per process.
    pub mappable_bytes: u64,
}

/// What a node's memory limit is derived from.
#[derive(Clone, Copy, Debug)]
pub struct MemoryLimit {
    /// The setting `memory_limit_bytes`.
    configured_bytes: u64,
    /// The space that the overflow leaves on the disk.
    disk_reserve_bytes: u64,
    /// The setting `max_overflow_bytes`.
    max_overflow_bytes: u64,
    /// Nodes on one host divide its available memory, so that together they do not exceed it.
    sharing_node_count: u64,
    /// Whether the view describes a candidate that shares the node with the active deployment.
    is_shared_candidate: bool,
    measure_memory: fn() -> Option<MemoryReading>,
}

impl MemoryLimit {
    /// Returns the limit of the node of `context` in `view`.
    pub fn new(context: &ServiceContext, view: &ClusterView) -> Self {
        let get_host = |node| Some(view.nodes.get(node)?.peer_address.rsplit_once(':')?.0);
        let host = get_host(&context.node_id);
        let sharing_nodes =
            (view.nodes.keys()).filter(|&node| view.is_live(*node) && get_host(node) == host);
        Self {
            configured_bytes: context.settings.memory_limit_bytes,
            disk_reserve_bytes: context.disk_budget.get_reserve(crate::WriteClass::Overflow),
            max_overflow_bytes: context.settings.max_overflow_bytes,
            sharing_node_count: sharing_nodes.count().max(1) as u64,
            is_shared_candidate: view.get_role() == DeploymentRole::Candidate
                && view.is_shared(context.node_id),
            measure_memory: context.measure_memory,
        }
    }

    /// Returns whether a worker must pause at `usage`.
    fn requires_pause(self, usage: MemoryUsage) -> bool {
        (self.is_shared_candidate && usage.is_too_full_to_share())
            || (usage.without_overflow().is_at_pause_level() && !usage.can_overflow())
    }

    /// Returns `max_bytes`, or less if one buffer of that size per worker would crowd out the state.
    pub fn limit_buffer_bytes(self, max_bytes: u64) -> u64 {
        (self.measure_usage()).map_or(max_bytes, |usage| max_bytes.min(usage.limit_bytes / 64))
    }

    /// Reads the node's usage and limit, with `growth_bytes` and `transient_bytes` 0.
    pub fn measure_usage(self) -> Option<MemoryUsage> {
        let reading = (self.measure_memory)()?;
        let get_limit = |available_bytes: u64| {
            let system_bytes = reading.resident_bytes + available_bytes.min(reading.mappable_bytes);
            match self.configured_bytes {
                0 => system_bytes,
                configured_bytes => configured_bytes.min(system_bytes),
            }
        };
        // The free space between the overflow's blocks takes only the disk and the page cache.
        let overflow_bytes = get_overflow().map_or(0, Overflow::count_live_bytes);
        let file_bytes = get_overflow().map_or(0, Overflow::measure_used_bytes);
        let max_limit_bytes = get_limit(reading.available_bytes);
        let spare_memory_bytes = reading.available_bytes.saturating_sub(max_limit_bytes);
        let free_bytes = get_overflow().map_or(0, |overflow| {
            overflow.measure_free_bytes(spare_memory_bytes)
        });
        Some(MemoryUsage {
            resident_bytes: reading.resident_bytes + overflow_bytes,
            overflow_bytes,
            spare_overflow_bytes: (free_bytes.saturating_sub(self.disk_reserve_bytes))
                .min(self.max_overflow_bytes.saturating_sub(file_bytes)),
            growth_bytes: 0,
            transient_bytes: 0,
            awaited_bytes: guard::count_awaited_bytes(),
            limit_bytes: get_limit(reading.available_bytes / self.sharing_node_count),
            max_limit_bytes,
        })
    }
}

/// The memory of the machine, or what a control group allows of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct MemoryPool {
    total_bytes: u64,
    available_bytes: u64,
}

/// Reads the operating system's figures. Returns `None` on a system that has none.
pub fn measure_memory() -> Option<MemoryReading> {
    let (resident_bytes, pool) = measure_process()?;
    Some(MemoryReading {
        resident_bytes,
        available_bytes: pool.available_bytes,
        #[cfg(target_os = "linux")]
        mappable_bytes: linux::measure_mappable_bytes().unwrap_or(u64::MAX),
        #[cfg(not(target_os = "linux"))]
        mappable_bytes: u64::MAX,
    })
}

/// Returns the machine's memory, or the least limit of this process's control groups if that is less.
pub fn measure_total_bytes() -> Option<u64> {
    measure_process().map(|(_, pool)| pool.total_bytes)
}

/// Returns the resident bytes of this process, and the pool from which it allocates.
fn measure_process() -> Option<(u64, MemoryPool)> {
    let mut system = System::new().ok()?;
    system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
    let process_id = sysinfo::get_current_pid().ok()?;
    let details = ProcessRefreshKind::nothing().with_memory().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[process_id]), false, details);
    let resident_bytes = (get_overflow().and_then(Overflow::measure_other_bytes))
        .unwrap_or(system.process(process_id)?.memory());
    let pool = MemoryPool {
        total_bytes: system.total_memory(),
        available_bytes: system.available_memory(),
    };
    // `sysinfo` reports zeros for figures that it cannot read.
    let pool = (pool.total_bytes > 0).then_some(pool);
    #[cfg(target_os = "linux")]
    let pool = linux::apply_group_limits(pool, resident_bytes);
    Some((resident_bytes, pool?))
}
