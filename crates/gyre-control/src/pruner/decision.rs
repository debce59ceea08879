//! Whether a snapshot is due, and which epochs it covers.
//!
//! The decision is evaluated from its start after each reply, until it lacks none.

use std::collections::BTreeMap;
use std::sync::Arc;

use gyre_protocol::control::{
    AdminCommand, ClusterView, InputSnapshot, NodeStatus, get_window_start,
};
use gyre_protocol::input::ReadRequest;
use gyre_protocol::{Epoch, NodeId};

use super::progress::{SnapshotProgress, Stop};
use super::{InputSize, PruneAction, PruneOutcome, PruneReply};

/// The partitions whose expired input is counted at once. One page at a time is slower than the input.
const MAX_CONCURRENT_READS: usize = 16;

/// The expired summaries that are worth a new view.
const MIN_PRUNED_SUMMARY_COUNT: Epoch = 128;

/// A disk is nearly full once its space for input is less than its share of a snapshot divided by this.
/// The full load fills that in about twice the time of a snapshot.
const SPACE_DIVISOR: u64 = 2;

/// A nearly full disk makes a snapshot due that lowers the log by its size divided by this.
const MIN_GAIN_DIVISOR: u64 = 8;

/// The free space, in snapshots, that an extra one needs besides the input until the next. It covers its parts,
/// its temporary files, and the input while both snapshots are written and the second waits for those parts.
const EXTRA_SNAPSHOT_FACTOR: u64 = 3;

/// The snapshot with which an attempt continues.
pub(super) enum SnapshotChoice {
    New {
        next_epoch: Epoch,
    },
    /// An earlier attempt has written it.
    Written(InputSnapshot),
    /// None yet, because workers without a checkpoint may be reading the current snapshot.
    AwaitCheckpoint,
}

/// The view at the start of an attempt, and the replies so far.
#[derive(Default)]
pub(super) struct Decision {
    pub view: Arc<ClusterView>,
    /// The first epoch that no snapshot may cover, once a snapshot is chosen.
    pub max_next_epoch: Epoch,
    windows: BTreeMap<usize, Option<Epoch>>,
    compatibilities: BTreeMap<usize, bool>,
    estimated_snapshot_bytes: Option<u64>,
    nodes: Option<Vec<NodeStatus>>,
    has_pruned_summaries: bool,
    /// The next page of each partition that is not counted yet, and the bytes of the earlier pages.
    input_count: Option<(Vec<ReadRequest>, InputSize)>,
}

fn stop_idle<T>(reason: impl Into<String>) -> Result<T, Stop> {
    Err(PruneOutcome::Idle(Some(reason.into())).into())
}

fn has_max_age(view: &ClusterView) -> bool {
    (view.settings.as_ref()).is_some_and(|settings| settings.get_max_age().is_some())
}

/// Returns the input before `next_epoch` that is worth a new snapshot.
///
/// Half of the current snapshot keeps the bytes written proportional to the input. With `max_age`, the
/// retained epochs hold every snapshot that was written during them. The log is then smallest if
/// those take as much space as the expired input; see `journal/sorted-snapshots.md`.
pub(super) fn compute_required_bytes(
    view: &ClusterView,
    next_epoch: Epoch,
    complete_epoch: Option<Epoch>,
) -> u64 {
    let snapshot_bytes = view.input_snapshot.unwrap_or_default().byte_count;
    let retained_count = (complete_epoch.filter(|_| has_max_age(view)))
        .map_or(0, |epoch| epoch.saturating_sub(next_epoch));
    let snapshot_count = retained_count as f64 / (next_epoch - view.get_first_log_epoch()) as f64;
    (snapshot_bytes as f64 * snapshot_count.max(0.5)) as u64
}

impl Decision {
    pub fn new(view: Arc<ClusterView>) -> Self {
        Self {
            view,
            ..Self::default()
        }
    }

    pub fn handle_reply(&mut self, reply: PruneReply) {
        match reply {
            PruneReply::Window(version, epochs) => _ = self.windows.insert(version, epochs),
            PruneReply::Compatibility(version, is_compatible) => {
                self.compatibilities.insert(version, is_compatible);
            }
            PruneReply::SnapshotBytes(bytes) => self.estimated_snapshot_bytes = Some(bytes),
            PruneReply::Nodes(nodes) => self.nodes = Some(nodes),
            PruneReply::InputBytes(pages) => {
                let (requests, size) = self.input_count.as_mut().expect("a page was requested");
                for (index, (page_size, cursor)) in pages.into_iter().enumerate().rev() {
                    size.event_bytes += page_size.event_bytes;
                    size.part_bytes += page_size.part_bytes;
                    match cursor {
                        Some(_) => requests[index].cursor = cursor,
                        None => _ = requests.remove(index),
                    }
                }
            }
            PruneReply::Done | PruneReply::Rebuild(_) => {}
        }
    }

    /// Returns the snapshot that replaces the input before the windows of all stored epochs, if there
    /// is enough of that.
    pub fn choose_snapshot(
        &mut self,
        complete_epoch: Option<Epoch>,
        progress: &mut SnapshotProgress,
    ) -> Result<SnapshotChoice, Stop> {
        let view = Arc::clone(&self.view);
        let window_epochs = self.find_longest_window()?;
        let next_epoch = get_window_start(view.get_first_stored_epoch(), window_epochs)
            .min(view.get_first_window_epoch());
        self.max_next_epoch = next_epoch;
        let next_epochs = view.get_first_log_epoch() + 1..=next_epoch;
        if next_epochs.is_empty() {
            return Err(PruneOutcome::Idle(None).into());
        }
        progress.adopt_rebuilds(&view, &next_epochs);
        let uncommitted_epoch = progress.uncommitted_snapshot.map(|it| it.next_epoch);
        let started_epochs = progress
            .requested_epoch
            .into_iter()
            .chain(uncommitted_epoch);
        let min_next_epoch = started_epochs
            .filter(|epoch| next_epochs.contains(epoch))
            .min();
        self.prune_summaries(min_next_epoch.unwrap_or(next_epoch) - 1)?;
        self.check_job_versions()?;
        if view.committed_checkpoint.is_none() {
            let Some(node) = self.get_nodes()?.iter().find(|node| node.is_disk_full) else {
                return Ok(SnapshotChoice::AwaitCheckpoint);
            };
            let reason = format!(
                "the disk of node {} is nearly full; free space on it for a checkpoint",
                node.id
            );
            return Err(PruneOutcome::Failed(reason).into());
        }
        if let Some(snapshot) = progress.uncommitted_snapshot
            && next_epochs.contains(&snapshot.next_epoch)
            && view.is_snapshot_of_current_job(&snapshot)
        {
            return Ok(SnapshotChoice::Written(snapshot));
        }
        let break_even_bytes = self.compute_break_even_bytes()?;
        let required_bytes = compute_required_bytes(&view, next_epoch, complete_epoch);
        let is_forced =
            view.get_first_log_epoch() < get_window_start(progress.forced_epoch, window_epochs);
        // The estimate of the wait needs an exact count, and the wait ends below twice the size.
        let size =
            self.measure_expired_input(required_bytes.max(2 * break_even_bytes), progress)?;
        (progress.requested_epoch).take_if(|epoch| !next_epochs.contains(epoch));
        // A requested snapshot continues, since its parts already take space.
        if progress.requested_epoch.is_none() {
            let last_part_epoch = view.input_snapshot.unwrap_or_default().last_part_epoch;
            let expiry_epoch = last_part_epoch.saturating_add(window_epochs);
            let may_wait =
                is_forced && break_even_bytes > 0 && view.will_prune_before(expiry_epoch);
            let stop_waiting = |node: NodeId| {
                Err(PruneOutcome::Waiting(format!(
                    "the disk of node {node} has no space for an extra snapshot, so the next one waits, at most until max_age has pruned the epochs before {expiry_epoch}"
                ))
                .into())
            };
            if let Some(reason) = self.find_delay_reason(size, required_bytes, break_even_bytes)? {
                if !is_forced {
                    return stop_idle(reason);
                }
                // This is the input between two regular snapshots, √(RS).
                let period_bytes = (required_bytes as f64 * size.event_bytes as f64).sqrt() as u64;
                let extra_bytes = EXTRA_SNAPSHOT_FACTOR * break_even_bytes + period_bytes;
                if may_wait && let Some(node) = self.find_node_without_space(extra_bytes)? {
                    return stop_waiting(node);
                }
            }
            if size.count_bytes() < break_even_bytes
                && let Some(node) = self.find_node_without_space(break_even_bytes)?
            {
                return match may_wait {
                    true => stop_waiting(node),
                    false => stop_idle(format!(
                        "a new snapshot may be larger, and the disk of node {node} is nearly full; prune the epochs before {expiry_epoch}"
                    )),
                };
            }
        }
        let next_epoch = *progress.requested_epoch.get_or_insert(next_epoch);
        Ok(SnapshotChoice::New { next_epoch })
    }

    /// Returns why no snapshot is due for the expired input of `size`, unless one is.
    fn find_delay_reason(
        &self,
        size: InputSize,
        required_bytes: u64,
        break_even_bytes: u64,
    ) -> Result<Option<String>, Stop> {
        if size.event_bytes < required_bytes && !self.is_space_needed(size, break_even_bytes)? {
            return Ok(Some(format!(
                "it is less than the {required_bytes} bytes that are worth a new snapshot"
            )));
        }
        let awaits_parts =
            size.event_bytes < 2 * break_even_bytes && self.should_await_parts(size)?;
        let reason = "the next snapshot waits until it also replaces the parts of the last one";
        Ok(awaits_parts.then(|| reason.to_owned()))
    }

    /// Deletes the summaries before `epoch`, with which no later snapshot of the built-in job is compared.
    fn prune_summaries(&mut self, epoch: Epoch) -> Result<(), Stop> {
        let view = &self.view;
        if epoch < view.get_first_summary_epoch() + MIN_PRUNED_SUMMARY_COUNT
            || !view.are_pruned_summaries_optional()
            || view.get_snapshot_start().is_some()
            || std::mem::replace(&mut self.has_pruned_summaries, true)
        {
            return Ok(());
        }
        let command = AdminCommand::PruneSummaries {
            before_epoch: epoch,
            last_job_version: view.deployments.job_versions.len(),
        };
        Err(PruneAction::Administer(command).into())
    }

    fn get_nodes(&self) -> Result<&[NodeStatus], Stop> {
        Ok(self.nodes.as_deref().ok_or(PruneAction::GetStatus)?)
    }

    /// Returns the longest `window_epochs` of the job versions from the first stored epoch's to the
    /// active one.
    fn find_longest_window(&self) -> Result<Epoch, Stop> {
        let view = &self.view;
        let first_version = view.find_job_version(view.get_first_stored_epoch());
        let mut max_window_epochs = 0;
        for version in first_version..=view.get_current_job_version().max(first_version) {
            match self.windows.get(&version) {
                None => return Err(PruneAction::FindWindow(Arc::clone(view), version).into()),
                Some(None) => {
                    return stop_idle(
                        "the epochs of the job's first binary are not all pruned yet",
                    );
                }
                Some(&Some(epochs)) => max_window_epochs = max_window_epochs.max(epochs),
            }
        }
        match max_window_epochs {
            Epoch::MAX => {
                stop_idle("a job that does not enable snapshots needs its input from epoch 0")
            }
            _ => Ok(max_window_epochs),
        }
    }

    /// Stops if another version of the job may need events that a snapshot of the active one drops.
    fn check_job_versions(&self) -> Result<(), Stop> {
        let view = &self.view;
        if view.is_job_change_pending() {
            let reason = "another version of the job is being deployed".to_owned();
            return Err(PruneOutcome::Running(Some(reason)).into());
        }
        // The first retained epoch of each version whose binary some member runs.
        let first_epochs = view
            .deployments
            .job_versions
            .iter()
            .map(|job| job.first_epoch);
        let available_epochs = (first_epochs.chain([view.oldest_epoch])).filter(|&epoch| {
            epoch >= view.oldest_epoch && view.is_job_available(view.find_job_version(epoch))
        });
        for epoch in view.pins.iter().copied().chain(available_epochs) {
            let version = view.find_job_version(epoch);
            let create_action = || PruneAction::CheckCompatibility(Arc::clone(view), version);
            if !*self
                .compatibilities
                .get(&version)
                .ok_or_else(create_action)?
            {
                return stop_idle(format!(
                    "epoch {epoch} is retained, and its former version of the job may need events that the active one drops"
                ));
            }
        }
        Ok(())
    }

    /// Returns the input that a new snapshot must replace for the log not to grow.
    ///
    /// It is 0 if the current snapshot is deleted too, since the new one holds only deleted events.
    fn compute_break_even_bytes(&self) -> Result<u64, Stop> {
        match self.view.input_snapshot {
            Some(snapshot) if snapshot.last_part_epoch >= self.max_next_epoch => {
                let estimate = self
                    .estimated_snapshot_bytes
                    .ok_or(PruneAction::EstimateSnapshot)?;
                Ok(estimate.max(snapshot.byte_count))
            }
            _ => Ok(0),
        }
    }

    /// Returns the size of the log before `max_next_epoch`. The count ends at `max_event_bytes`.
    fn measure_expired_input(
        &mut self,
        max_event_bytes: u64,
        progress: &mut SnapshotProgress,
    ) -> Result<InputSize, Stop> {
        let (first_epoch, next_epoch) = (self.view.get_first_log_epoch(), self.max_next_epoch);
        if progress.expired_epochs.start != first_epoch {
            progress.expired_epochs = first_epoch..first_epoch;
            progress.expired_size = InputSize::default();
        }
        if progress.expired_epochs.end < next_epoch {
            let create_request = |partition| ReadRequest {
                partition,
                from_epoch: progress.expired_epochs.end,
                to_epoch: next_epoch - 1,
                cursor: None,
            };
            let &mut (ref requests, size) = self.input_count.get_or_insert_with(|| {
                let requests = (0..self.view.partitions.len()).map(create_request);
                (requests.collect(), progress.expired_size)
            });
            if !requests.is_empty() && size.event_bytes < max_event_bytes {
                let requests = requests.iter().copied().take(MAX_CONCURRENT_READS);
                return Err(PruneAction::CountInput(requests.collect()).into());
            }
            (progress.expired_epochs.end, progress.expired_size) = (next_epoch, size);
        }
        Ok(progress.expired_size)
    }

    /// Returns whether a disk is nearly full, and a snapshot that deletes `size` frees more than it writes.
    ///
    /// While a disk refuses input, any events suffice if the current snapshot is deleted with them.
    fn is_space_needed(&self, size: InputSize, break_even_bytes: u64) -> Result<bool, Stop> {
        let snapshot = self.view.input_snapshot.unwrap_or_default();
        let written_bytes = snapshot.byte_count.max(break_even_bytes);
        if size.count_bytes() > written_bytes + written_bytes / MIN_GAIN_DIVISOR
            && (self.find_node_without_space(written_bytes / SPACE_DIVISOR)?).is_some()
        {
            return Ok(true);
        }
        Ok(size.event_bytes > 0
            && snapshot.last_part_epoch < self.max_next_epoch
            && (self.get_nodes()?.iter().filter_map(|node| node.disk))
                .any(|disk| disk.usable_bytes == 0))
    }

    /// Returns whether the parts of the current snapshot expire after little further input, which fits on
    /// every disk. A snapshot before then would leave them in the log until its own successor is written.
    fn should_await_parts(&self, size: InputSize) -> Result<bool, Stop> {
        let (view, snapshot) = (&self.view, self.view.input_snapshot.unwrap_or_default());
        let epoch_count = (snapshot.last_part_epoch + 1).saturating_sub(self.max_next_epoch);
        let expired_count = self.max_next_epoch - view.get_first_log_epoch();
        let input_bytes =
            (size.event_bytes as f64 / expired_count as f64 * epoch_count as f64) as u64;
        Ok(has_max_age(view)
            && view.has_seal_timer()
            && input_bytes < snapshot.byte_count / 2
            && self.find_node_without_space(input_bytes)?.is_none())
    }

    /// Returns a live node that would need its reserve for its share of `snapshot_bytes`.
    fn find_node_without_space(&self, snapshot_bytes: u64) -> Result<Option<NodeId>, Stop> {
        let partition_bytes = snapshot_bytes / self.view.partitions.len() as u64;
        let full_node = self.get_nodes()?.iter().find(|node| {
            let required_bytes = partition_bytes * node.partitions.len() as u64;
            self.view.is_live(node.id)
                && node
                    .disk
                    .is_some_and(|disk| disk.usable_bytes < required_bytes)
        });
        Ok(full_node.map(|node| node.id))
    }
}
