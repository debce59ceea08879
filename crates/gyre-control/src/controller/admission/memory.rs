//! Stops the input before a node runs out of memory, or the job reaches a limit of its own.
//!
//! Any partition's events reach every worker, so the whole cluster refuses input for one node.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::control::{InstanceReport, MemoryShortage, RefusalReason};
use gyre_protocol::{Instant, NodeId, WriteClass};

use super::failover_reserve::FailoverReserve;
use super::load_size::LoadSize;
use super::{RESUME_PERCENT, list_instance_reports};
use crate::controller::draft::Draft;

/// How long the reports of a node may still include the memory of a deployment that has left it.
const RELEASE_DELAY: Duration = Duration::from_secs(3);

/// How long a shortage lasts while its node stays between [`RESUME_PERCENT`] and all of its threshold.
/// Memory that a peak has left behind can keep an idle node there forever.
const RESUME_DELAY: Duration = Duration::from_secs(10);

/// The peak memory per byte of input in the worst known case: edges between new accounts, which form
/// pairs or one long chain, take up to 900 bytes each.
const MAX_BYTES_PER_INPUT_BYTE: u64 = 60;

/// One worker may gather a part of all input, as the social job's contraction does. It then grows as fast
/// as a worker in a base group of this size.
const GATHERING_SHARE_COUNT: u64 = 5;

/// Such a worker stops growing at the greater of `MIN_GATHERED_BYTES` and `1 / GATHERED_DIVISOR` of
/// the limit.
const MIN_GATHERED_BYTES: u64 = 128 << 20;
const GATHERED_DIVISOR: u64 = 5;

/// `shared_at` holds when each node last ran two deployments. The inactive one leaves before the
/// node's memory is short, so its usage must not stop the input. `below_threshold_since` holds
/// since when the node of the view's shortage has been below its threshold.
pub(crate) fn plan_input_limits(
    draft: &mut Draft,
    shared_at: &mut BTreeMap<NodeId, Instant>,
    below_threshold_since: &mut Option<Instant>,
    reserve: &mut FailoverReserve,
) {
    let (now, view) = (draft.state.now, &draft.view);
    shared_at
        .extend((view.nodes.keys().filter(|&&node| view.is_shared(node))).map(|&node| (node, now)));
    shared_at.retain(|_, time| now - *time < RELEASE_DELAY);
    let load_size = LoadSize::from_reports(draft);
    let event_bytes =
        estimate_pending_bytes_per_worker(draft, |instance| instance.base_bytes_per_event);
    let key_bytes = load_size.estimate_key_bytes() / count_input_shares(draft);
    let pending_bytes_per_worker = event_bytes.max(event_bytes / 2 + key_bytes);
    update_shortage(
        draft,
        shared_at,
        below_threshold_since,
        pending_bytes_per_worker,
    );
    update_max_pending_bytes(draft);
    update_job_refusal(draft, &load_size);
    update_disk_refusal(draft, shared_at, pending_bytes_per_worker);
    reserve.plan_refusal(draft, !shared_at.is_empty(), pending_bytes_per_worker);
    if is_recovering(draft) {
        keep_stricter_limits(draft);
    }
    if let Some(shortage) = draft.view.memory_shortage
        && draft.state.view.memory_shortage != Some(shortage)
    {
        tracing::warn!("refusing input: {shortage}");
    }
    if let Some(reason) = &draft.view.refusal_reason
        && draft.state.view.refusal_reason.is_none()
    {
        tracing::warn!("refusing input: {reason}");
    }
}

/// Returns the number of workers among which the memory for new input is divided. Every group sees
/// all input, and is sized so that its workers grow about as fast as those of the base group.
fn count_input_shares(draft: &Draft) -> u64 {
    draft.layout.workers.base_worker_count() as u64
}

/// Returns whether records of all base workers can meet on `worker`.
fn is_gathering(draft: &Draft, worker: usize) -> bool {
    worker == 0 || draft.layout.workers.find_group(worker).grid.worker_count() == 1
}

/// Returns whether some worker is down, restoring or replaying.
fn is_recovering(draft: &Draft) -> bool {
    let mut primaries = (draft.view.workers.iter().enumerate())
        .map(|(worker, placement)| (worker, placement.primary));
    primaries.any(|(worker, node)| !draft.view.is_live(node) || !draft.is_caught_up(node, worker))
}

/// Undoes every relaxation in this step. A recovering worker holds only part of its state, so input
/// that fits now could stall it once it has caught up.
fn keep_stricter_limits(draft: &mut Draft) {
    let (view, previous) = (&mut draft.view, draft.state.view);
    view.memory_shortage = previous.memory_shortage.or(view.memory_shortage);
    let limits = [previous.max_pending_bytes, view.max_pending_bytes];
    view.max_pending_bytes = limits.into_iter().flatten().min();
    if view.refusal_reason.is_none() {
        (view.refusal_reason).clone_from(&previous.refusal_reason);
    }
}

fn update_job_refusal(draft: &mut Draft, load_size: &LoadSize) {
    let reason = list_instance_reports(draft).find_map(|instance| instance.refusal_reason.clone());
    draft.view.refusal_reason = reason
        .or_else(|| load_size.check_capacity().err())
        .map(RefusalReason::JobLimit);
}

/// Refuses input whose retained batches would fit neither on some node's disk nor in its memory.
/// Each worker's state will grow by `pending_bytes_per_worker`.
fn update_disk_refusal(
    draft: &mut Draft,
    shared_at: &BTreeMap<NodeId, Instant>,
    pending_bytes_per_worker: u64,
) {
    let previous_reason = (draft.state.view.refusal_reason.clone())
        .filter(|reason| matches!(reason, RefusalReason::RetainedBatches(_)));
    let percent = previous_reason.as_ref().map_or(100, |_| RESUME_PERCENT);
    let disk_bytes_per_worker =
        estimate_pending_bytes_per_worker(draft, |instance| instance.disk_bytes_per_event);
    let is_short = |node| {
        let report = draft.observations.get_report(draft.state.now, node)?;
        let (usage, disk) = (report.memory?, report.disk?);
        let worker_count = draft.view.hosted_workers(node).count() as u64;
        let memory_bytes = usage.projected_bytes() + worker_count * pending_bytes_per_worker;
        // Spilling leaves more than input does, and space for a checkpoint of the current state.
        let margin_bytes = WriteClass::SpilledBatch.get_min_reserve(draft.settings)
            - WriteClass::Input.get_min_reserve(draft.settings);
        let spillable_bytes =
            (disk.usable_bytes).saturating_sub(margin_bytes + usage.projected_bytes());
        // The batches are at most as large as the state's growth; the rest is the checkpoint.
        let unspilled_bytes = (worker_count * disk_bytes_per_worker)
            .saturating_sub(spillable_bytes)
            .min(worker_count * pending_bytes_per_worker);
        Some(
            unspilled_bytes > draft.settings.max_resident_batch_bytes
                && memory_bytes + unspilled_bytes >= usage.threshold_bytes() / 100 * percent,
        )
    };
    let node = (draft.view.nodes.keys().copied())
        .find(|&node| !shared_at.contains_key(&node) && is_short(node) == Some(true));
    if let Some(node) = node {
        // The node stays as first recorded, so that a refusal costs one view.
        let reason = previous_reason.unwrap_or(RefusalReason::RetainedBatches(node));
        draft.view.refusal_reason.get_or_insert(reason);
    }
}

/// Limits the pending input to what every worker could process without pausing. The log's leaders
/// apply that limit themselves, so it holds however fast input arrives. It covers removals too,
/// because their history takes memory for some time.
fn update_max_pending_bytes(draft: &mut Draft) {
    // The growth of all workers together at which `node` would be full.
    let count_headroom = |&node| {
        let usage = draft
            .observations
            .get_report(draft.state.now, node)?
            .memory?;
        let headroom = usage
            .max_planned_bytes()
            .saturating_sub(usage.resident_bytes);
        let list_workers = || draft.view.hosted_workers(node);
        let worker_headroom = headroom.checked_div(list_workers().count() as u64)?;
        let total_headroom = worker_headroom.saturating_mul(count_input_shares(draft));
        let max_gathered_bytes = MIN_GATHERED_BYTES.max(usage.limit_bytes / GATHERED_DIVISOR);
        if headroom < max_gathered_bytes && list_workers().any(|it| is_gathering(draft, it)) {
            return Some(total_headroom.min(headroom * GATHERING_SHARE_COUNT));
        }
        Some(total_headroom)
    };
    let Some(total_headroom) = draft.view.nodes.keys().filter_map(count_headroom).min() else {
        return;
    };
    let total_bytes = total_headroom / MAX_BYTES_PER_INPUT_BYTE;
    let safe_bytes = total_bytes / draft.view.partitions.len() as u64;
    let configured_bytes = draft.settings.max_pending_bytes;
    // Each change costs a view, so the limit stays while it is safe and at least half of that.
    let current_bytes = draft.view.max_pending_bytes.unwrap_or(configured_bytes);
    if !(safe_bytes / 2..=safe_bytes).contains(&current_bytes) {
        let new_bytes = safe_bytes / 4 * 3;
        draft.view.max_pending_bytes = (new_bytes < configured_bytes).then_some(new_bytes);
    }
}

/// Returns a worker's bytes for the input that is saved but not yet processed. The initial load
/// consists entirely of such input.
fn estimate_pending_bytes_per_worker(
    draft: &Draft,
    get_bytes_per_event: fn(&InstanceReport) -> u64,
) -> u64 {
    let reports = draft
        .observations
        .list_reports(draft.state.now)
        .filter(|report| draft.view.is_live(report.node));
    let pending_event_count: u64 = reports.map(|report| report.pending_event_count).sum();
    let estimates = list_instance_reports(draft).map(get_bytes_per_event);
    let bytes_per_event = estimates.max().unwrap_or(0);
    pending_event_count * bytes_per_event / count_input_shares(draft)
}

/// Sets the view's shortage while some node's memory, plus `pending_bytes_per_worker` for each of
/// its workers, exceeds its threshold.
fn update_shortage(
    draft: &mut Draft,
    shared_at: &BTreeMap<NodeId, Instant>,
    below_threshold_since: &mut Option<Instant>,
    pending_bytes_per_worker: u64,
) {
    let now = draft.state.now;
    let find_shortage = |node, threshold_percent: u64| {
        let usage = draft.observations.get_report(now, node)?.memory?;
        let instance_count = draft.view.hosted_workers(node).count() as u64;
        let needed_bytes = usage.projected_bytes() + instance_count * pending_bytes_per_worker;
        (instance_count > 0 && needed_bytes >= usage.threshold_bytes() / 100 * threshold_percent)
            .then_some(MemoryShortage {
                node,
                needed_bytes,
                limit_bytes: usage.limit_bytes,
            })
    };
    let is_below_threshold =
        (draft.view.memory_shortage).is_some_and(|it| find_shortage(it.node, 100).is_none());
    *below_threshold_since = is_below_threshold.then(|| below_threshold_since.unwrap_or(now));
    let is_delay_over = below_threshold_since.is_some_and(|time| now - time >= RESUME_DELAY);
    // The figures stay as first recorded, so that a shortage costs one view and not one per step.
    let lasting_shortage = draft.view.memory_shortage.filter(|shortage| {
        let is_unreported = draft.view.is_live(shortage.node)
            && draft.observations.get_report(now, shortage.node).is_none();
        is_unreported || (!is_delay_over && find_shortage(shortage.node, RESUME_PERCENT).is_some())
    });
    draft.view.memory_shortage = lasting_shortage.or_else(|| {
        draft
            .view
            .nodes
            .keys()
            .filter(|node| !shared_at.contains_key(node))
            .find_map(|&node| find_shortage(node, 100))
    });
}
