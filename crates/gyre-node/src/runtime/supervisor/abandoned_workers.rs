//! Threads of removed workers that do not end, because they hang or wait inside an allocation.
//!
//! Nothing can interrupt the job's code, and an allocator must not unwind, so only a restart ends
//! such a thread. One whose generation has ended is abandoned instead, unless its memory is needed.

use std::cell::OnceCell;
use std::sync::Arc;

use gyre_protocol::control::MemoryUsage;
use gyre_protocol::memory::set_block_handler;
use gyre_protocol::{Fatal, ServiceId};

use super::Supervisor;
use crate::runtime::mailbox::Mailbox;

/// An abandoned thread may keep at most the memory limit divided by this.
const ABANDONED_MEMORY_DIVISOR: u64 = 8;

impl Supervisor {
    /// Returns the services that were stuck at the watchdog's last sample, except for abandoned ones.
    pub fn list_stuck_services(&self) -> Vec<ServiceId> {
        let mut services = self.watchdog.list_stuck_services();
        services.retain(|&service| !self.has_generation_ended(service));
        services
    }

    fn has_generation_ended(&self, service: ServiceId) -> bool {
        let (ServiceId::Worker(worker), Some(view)) = (service, self.stopping_view.lock().clone())
        else {
            return false;
        };
        view.project(worker.generation).is_none()
    }

    /// Makes the calling thread restart the process if it waits for memory although its `mailbox` is
    /// closed, unless it can be abandoned. A worker that has only moved could never return beside it.
    pub(super) fn restart_if_blocked_after_removal(
        self: &Arc<Self>,
        service: ServiceId,
        mailbox: Arc<Mailbox>,
    ) {
        let supervisor = Arc::downgrade(self);
        let initial_bytes = (self.context.measure_memory)().map_or(0, |it| it.resident_bytes);
        let is_abandoned = OnceCell::new();
        set_block_handler(move |usage: MemoryUsage| {
            let Some(supervisor) = supervisor.upgrade().filter(|_| mailbox.is_closed()) else {
                return false;
            };
            let try_abandon = || {
                // The node's growth since the thread's start is the estimate of what that holds.
                let held_bytes = usage.resident_bytes.saturating_sub(initial_bytes);
                let can_abandon = supervisor.has_generation_ended(service)
                    && held_bytes <= usage.limit_bytes / ABANDONED_MEMORY_DIVISOR;
                if can_abandon {
                    tracing::warn!(%service, held_bytes, "abandoning a thread that waits for memory");
                }
                can_abandon
            };
            if *is_abandoned.get_or_init(try_abandon)
                && usage.resident_bytes < usage.threshold_bytes()
            {
                return true;
            }
            supervisor
                .router
                .stop_node(Fatal::with_restart(format_args!(
                    "{service} was moved or stopped while the job's code waited for memory"
                )));
            false
        });
    }
}
