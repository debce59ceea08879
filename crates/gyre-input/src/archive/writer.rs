//! Uploads and prunes the objects of the partitions that this node leads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gyre_archive::{Archive, ArchiveError, ArchiveId, MAX_OBJECT_BYTES, Task};
use gyre_log::partition::{ObjectBuilder, ObjectId, Partitions};
use gyre_protocol::control::{ClusterSettings, ClusterView, ControlReply, ControlResult};
use gyre_protocol::input::PeerQueue;
use gyre_protocol::metrics::Metric;
use gyre_protocol::{Epoch, Instant, NodeId, Outbox, RequestId, ServiceContext};

use super::binding::{ArchiveBinder, get_archive_id};
use super::confirmation::{Confirmation, ObjectLookups};
use super::{POLL_INTERVAL, RETRY_DELAY};

const IDLE_INTERVAL: Duration = Duration::from_millis(100);

enum Operation {
    Upload(Task<(ObjectId, u64)>),
    /// Follows the upload of that many bytes.
    Confirm(Confirmation, u64),
    /// Deletes the objects before the epoch.
    Prune(Task<u64>, Epoch),
    /// Erases the records before the epoch.
    Erase(Task<u64>, Epoch),
}

struct LedPartition {
    partition: usize,
    builder: ObjectBuilder,
    operation: Option<Operation>,
    /// The store has no object that precedes this epoch.
    pruned_epoch: Epoch,
    /// Set if the last operation failed.
    retry_at: Option<Instant>,
    /// Whether the last operation was a prune. The two kinds take turns, so that a store that
    /// refuses deletes still gets the uploads.
    has_tried_prune: bool,
    /// The epoch before which the next operation erases the records.
    requested_erasure: Option<Epoch>,
    /// The epoch and the result of the last erasure. A failure is reported once.
    finished_erasure: Option<(Epoch, Result<(), String>)>,
}

pub(crate) struct ArchiveWriter {
    node: NodeId,
    archive: Option<Arc<Archive>>,
    binder: ArchiveBinder,
    lookups: ObjectLookups,
    object_bytes: u64,
    led_partitions: BTreeMap<usize, LedPartition>,
    next_poll_at: Instant,
    uploaded_bytes: Metric,
    deleted_objects: Metric,
    failing_partitions: Metric,
}

impl ArchiveWriter {
    pub fn new(context: &ServiceContext) -> Self {
        let register_counter = |name, help| context.metrics.register_counter(name, help, &[]);
        // The alert rules expect this series on every node.
        let failing_partitions = context.metrics.register_gauge(
            "archive_failing_partitions",
            "Led partitions whose last upload or deletion failed.",
            &[],
        );
        Self {
            node: context.node_id,
            archive: context.archive.clone(),
            binder: ArchiveBinder::new(context),
            lookups: ObjectLookups::default(),
            object_bytes: (context.settings.archive_object_bytes).clamp(1, MAX_OBJECT_BYTES),
            led_partitions: BTreeMap::new(),
            next_poll_at: Instant::ZERO,
            uploaded_bytes: register_counter(
                "archive_uploaded_bytes",
                "Bytes of verified uploads to the archive.",
            ),
            deleted_objects: register_counter(
                "archive_deleted_objects",
                "Archived objects that pruning has deleted.",
            ),
            failing_partitions,
        }
    }

    /// Starts looking for the object `id` of `uploader` in this node's store.
    pub fn start_lookup(&mut self, uploader: NodeId, partition: usize, id: ObjectId) {
        if let Some(archive) = &self.archive {
            self.lookups.start_lookup(archive, uploader, partition, id);
            self.next_poll_at = Instant::ZERO;
        }
    }

    /// Records that `node` has found the object `id`.
    pub fn record_witness(&mut self, node: NodeId, partition: usize, id: ObjectId) {
        if let Some(state) = self.led_partitions.get_mut(&partition)
            && let Some(Operation::Confirm(confirmation, _)) = &mut state.operation
        {
            confirmation.record_witness(node, id);
        }
    }

    /// Returns the results of the led partitions that have finished erasing the archived records before
    /// `epoch`, and starts that for the others. The local replicas must have none of those records.
    pub fn erase_before<Ticket>(
        &mut self,
        epoch: Epoch,
        partitions: &Partitions<Ticket>,
    ) -> Vec<(usize, Result<(), String>)> {
        let get_result = |(partition, head): (usize, Option<ObjectId>)| {
            if self.archive.is_none() {
                let message = "archive_url is unset, or its leader has no credentials for it";
                return Some((partition, head.map_or(Ok(()), |_| Err(message.to_owned()))));
            }
            let state = self.led_partitions.get_mut(&partition)?;
            match state.finished_erasure.take() {
                Some((erased_epoch, result)) if erased_epoch >= epoch => {
                    state.finished_erasure = result.is_ok().then_some((erased_epoch, Ok(())));
                    return Some((partition, result));
                }
                _ if matches!(state.operation, Some(Operation::Erase(..))) => {}
                _ => state.requested_erasure = state.requested_erasure.max(Some(epoch)),
            }
            None
        };
        (partitions.list_archive_heads().into_iter())
            .filter_map(get_result)
            .collect()
    }

    /// Handles a reply of this node's Control service. A request that has failed is repeated later.
    pub fn handle_control_reply(
        &mut self,
        request_id: RequestId,
        result: ControlResult,
        outbox: &mut Outbox,
    ) {
        match result {
            Ok(ControlReply::Ticket(ticket)) => self.binder.redeem_ticket(ticket, outbox),
            Ok(ControlReply::Latest(_)) => {
                for state in self.led_partitions.values_mut() {
                    if let Some(Operation::Confirm(confirmation, _)) = &mut state.operation {
                        confirmation.record_read(request_id);
                    }
                }
            }
            _ => {}
        }
    }

    /// Advances each partition by one step, and returns when to call it again.
    pub fn poll<Ticket>(
        &mut self,
        now: Instant,
        partitions: &mut Partitions<Ticket>,
        view: &ClusterView,
        peers: &mut PeerQueue,
        outbox: &mut Outbox,
    ) -> Option<Instant> {
        let Some(archive) = self.archive.clone() else {
            let mut settings = view.settings.iter();
            // With a URL, this node's environment is invalid, so none of its partitions is archived.
            let has_url = settings.any(|it| !it.get_value(ClusterSettings::ARCHIVE_URL).is_empty());
            let failing_count = if has_url {
                partitions.list_archive_heads().len()
            } else {
                0
            };
            self.failing_partitions.set(failing_count as u64);
            return None;
        };
        if now < self.next_poll_at {
            return Some(self.next_poll_at);
        }
        self.lookups.report_results(peers);
        let archive_id = archive.get_fixed_id().or_else(|| get_archive_id(view));
        let first_epoch = view.get_first_required_input_epoch();
        let mut previous_states = std::mem::take(&mut self.led_partitions);
        let (mut has_added_records, mut needs_id, mut failing_count) = (false, false, 0);
        for (partition, head) in partitions.list_archive_heads() {
            let mut state = previous_states
                .remove(&partition)
                .unwrap_or_else(|| LedPartition {
                    partition,
                    builder: ObjectBuilder::new(partition, head),
                    operation: None,
                    pruned_epoch: 0,
                    retry_at: None,
                    has_tried_prune: false,
                    requested_erasure: None,
                    finished_erasure: None,
                });
            if state.builder.previous() != head {
                state.builder = ObjectBuilder::new(partition, head);
            }
            if state.operation.is_some() {
                if let Some(result) =
                    self.finish_operation(now, &mut state, partitions, view, peers, outbox)
                {
                    state.operation = None;
                    state.retry_at = result.err().map(|error| {
                        tracing::warn!(partition, %error, "cannot update the archive");
                        now + RETRY_DELAY
                    });
                }
            } else if let Some(epoch) = state.requested_erasure.take_if(|it| *it <= first_epoch) {
                // The collected records may precede the pruning.
                state.builder = ObjectBuilder::new(partition, head);
                match (head, archive_id) {
                    (Some(head), Some(id)) => {
                        let task = archive.erase_records(id, partition, head, epoch);
                        state.operation = Some(Operation::Erase(task, epoch));
                    }
                    (Some(_), None) => {
                        let message = "the store at archive_url has no id of this cluster yet";
                        state.finished_erasure = Some((epoch, Err(message.to_owned())));
                    }
                    (None, _) => state.finished_erasure = Some((epoch, Ok(()))),
                }
            } else if state.retry_at.is_none_or(|time| now >= time) {
                if let Some(id) = archive_id {
                    self.start_operation(&archive, id, partition, &mut state, first_epoch);
                }
                // A worker that restores reads from the seal of the checkpoint's epoch on. One
                // read per poll keeps the pause of the service short.
                has_added_records = has_added_records
                    || !self.is_object_full(&state)
                        && (state.builder)
                            .add_records(partitions.groups(), view.checkpoint_epoch().unwrap_or(0));
            }
            let awaits_id = archive_id.is_none() && (head.is_some() || self.is_object_full(&state));
            needs_id |= awaits_id;
            failing_count +=
                u64::from(state.retry_at.is_some() || awaits_id && self.binder.has_failed());
            self.led_partitions.insert(partition, state);
        }
        if needs_id {
            let heads = (self.led_partitions.iter())
                .filter_map(|(&partition, state)| Some((partition, state.builder.previous()?)));
            self.binder.poll(now, &archive, view, heads, outbox);
        }
        self.failing_partitions.set(failing_count);
        let mut states = self.led_partitions.values();
        let is_busy = has_added_records
            || !self.lookups.is_empty()
            || states.any(|state| state.operation.is_some());
        self.next_poll_at = now
            + if is_busy {
                POLL_INTERVAL
            } else {
                IDLE_INTERVAL
            };
        Some(self.next_poll_at)
    }

    fn is_object_full(&self, state: &LedPartition) -> bool {
        state.builder.count_bytes() >= self.object_bytes
    }

    fn start_operation(
        &self,
        archive: &Archive,
        id: ArchiveId,
        partition: usize,
        state: &mut LedPartition,
        first_epoch: Epoch,
    ) {
        let can_upload = self.is_object_full(state);
        if let Some(head) = state.builder.previous()
            && state.pruned_epoch < first_epoch
            && !(can_upload && state.has_tried_prune)
        {
            let task = archive.prune_objects(id, partition, head, first_epoch);
            state.operation = Some(Operation::Prune(task, first_epoch));
            state.has_tried_prune = true;
        } else if can_upload {
            let (previous, pages) = (state.builder.previous(), state.builder.pages().to_vec());
            let task = archive.upload_object(id, partition, previous, first_epoch, pages);
            state.operation = Some(Operation::Upload(task));
            state.has_tried_prune = false;
        }
    }

    fn finish_operation<Ticket>(
        &self,
        now: Instant,
        state: &mut LedPartition,
        partitions: &mut Partitions<Ticket>,
        view: &ClusterView,
        peers: &mut PeerQueue,
        outbox: &mut Outbox,
    ) -> Option<Result<(), ArchiveError>> {
        let partition = state.partition;
        Some(match state.operation.as_mut()? {
            Operation::Upload(task) => match task.take_result()? {
                Ok((id, byte_count)) => {
                    let confirmation = Confirmation::new(now, view, self.node, partition, id);
                    state.operation = Some(Operation::Confirm(confirmation, byte_count));
                    return None;
                }
                Err(error) => Err(error),
            },
            Operation::Confirm(confirmation, byte_count) => {
                let result = confirmation.poll(now, view, peers, outbox)?;
                result.map(|()| {
                    self.uploaded_bytes.add(*byte_count);
                    partitions.commit_object(partition, confirmation.id);
                    // Pruning may have passed the object while it was being uploaded.
                    state.pruned_epoch = state.pruned_epoch.min(confirmation.id.end.epoch);
                })
            }
            Operation::Prune(task, epoch) => task.take_result()?.map(|object_count| {
                self.deleted_objects.add(object_count);
                state.pruned_epoch = *epoch;
            }),
            Operation::Erase(task, epoch) => {
                let result = (task.take_result()?).map(|count| self.deleted_objects.add(count));
                let outcome = result.as_ref().copied().map_err(ToString::to_string);
                state.finished_erasure = Some((*epoch, outcome));
                result
            }
        })
    }
}
