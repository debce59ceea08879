//! Keeps the [`MemoryReserve`] of each node's workers free.
//!
//! The job needs it in an epoch that one small event can cause, so no count of pending input predicts it.

use gyre_dataflow::MemoryReserve;
use gyre_protocol::NodeId;
use gyre_protocol::control::RefusalReason;

use super::RESUME_PERCENT;
use crate::controller::draft::Draft;

/// The percentage of a node's limit that its usage and its reserve may add up to. It is below the pause.
const MAX_RESERVED_PERCENT: u64 = 90;

/// Pending input may use up this fraction of the headroom, because several epochs complete before a
/// report of their effect changes the view.
const HEADROOM_DIVISOR: u64 = 4;

/// The reserve of one node's workers, and its memory.
struct ReservingNode {
    node: NodeId,
    reserve: MemoryReserve,
    used_bytes: u64,
    max_bytes: u64,
}

fn list_reserving_nodes<'a>(draft: &'a Draft) -> impl Iterator<Item = ReservingNode> + 'a {
    let reports = draft.observations.list_reports(draft.state.now);
    reports.filter_map(|report| {
        let instances = (report.instances.iter())
            .filter(|instance| instance.generation == draft.view.generation);
        let reserve: MemoryReserve = instances.map(|instance| instance.memory_reserve).sum();
        let usage = report.memory.filter(|_| reserve.max_byte_count > 0)?;
        Some(ReservingNode {
            node: report.node,
            reserve,
            used_bytes: usage.resident_bytes + usage.awaited_bytes,
            max_bytes: usage.limit_bytes / 100 * MAX_RESERVED_PERCENT,
        })
    })
}

/// Returns the most pending events whose growth of the reserves is sure to fit, unless any growth does.
pub(super) fn limit_pending_events(draft: &Draft) -> Option<u64> {
    let limits = list_reserving_nodes(draft).filter_map(|node| {
        let (reserve, free_bytes) = (node.reserve, node.max_bytes.saturating_sub(node.used_bytes));
        (free_bytes.saturating_sub(reserve.byte_count) / HEADROOM_DIVISOR)
            .checked_div(reserve.bytes_per_event)
            .filter(|_| reserve.max_byte_count > free_bytes)
    });
    limits.min()
}

/// Refuses input while some node that is not `is_shared` with another deployment lacks its reserve.
pub(super) fn plan_refusal(draft: &mut Draft, is_shared: impl Fn(NodeId) -> bool) {
    let is_short = |node: &ReservingNode| {
        let previous_reason = &draft.state.view.refusal_reason;
        let percent = match *previous_reason == Some(RefusalReason::JobReserve(node.node)) {
            true => RESUME_PERCENT * RESUME_PERCENT / 100,
            // The limit on pending events approaches 0 at 100%, and does not name the cause.
            false => RESUME_PERCENT,
        };
        node.used_bytes + node.reserve.byte_count >= node.max_bytes / 100 * percent
    };
    let node = list_reserving_nodes(draft).find(|node| !is_shared(node.node) && is_short(node));
    if let Some(node) = node {
        (draft.view.refusal_reason).get_or_insert(RefusalReason::JobReserve(node.node));
    }
}
