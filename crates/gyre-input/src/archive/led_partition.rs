//! The updates of one partition's archive during one term of its leader.
//!
//! One update runs at a time, and only while no proposal is about to change the committed objects. That
//! gives a [`FencingToken`] its meaning. An erasure takes four steps: it stores a replacement or a probe,
//! has most members confirm that, commits the replacement, and then deletes and checks the rest.

use std::time::Duration;

use gyre_archive::{
    Archive, ArchiveError, ArchiveId, FencingToken, FreshObject, Task, UpdateScope,
};
use gyre_log::partition::{LedArchive, ObjectBuilder, Partitions};
use gyre_protocol::control::ClusterView;
use gyre_protocol::input::PeerQueue;
use gyre_protocol::metrics::Metric;
use gyre_protocol::{Epoch, Instant, NodeId, Outbox};

use super::RETRY_DELAY;
use super::binding::get_archive_id;
use super::confirmation::Confirmation;

/// A deletion is repeated, because an upload that has timed out or whose leader was paused can still
/// arrive. The interval doubles from the first of these values to the second.
const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SWEEP_INTERVAL: Duration = Duration::from_secs(3600);
/// The time without a request after which an erasure's success is forgotten, so that the next erasure
/// checks the store again.
const ERASURE_RESULT_LIFETIME: Duration = Duration::from_secs(10);

/// What the partitions of a node share during one poll.
pub(super) struct UpdateContext<'a, Ticket> {
    pub now: Instant,
    pub node: NodeId,
    pub archive: &'a Archive,
    /// It is set once this node's store is verified.
    pub archive_id: Option<ArchiveId>,
    /// Whether `archive_id` only awaits a verification that has not failed so far.
    pub is_verifying: bool,
    pub object_bytes: u64,
    pub partitions: &'a mut Partitions<Ticket>,
    pub view: &'a ClusterView,
    pub peers: &'a mut PeerQueue,
    pub outbox: &'a mut Outbox,
    pub uploaded_bytes: &'a Metric,
    pub deleted_objects: &'a Metric,
    /// Whether a partition has read from the log. One read per poll keeps the pause of the service short.
    pub has_added_records: bool,
}

enum Step {
    Upload(Task<(FreshObject, u64)>),
    /// Follows the upload of that many bytes.
    Confirm(Confirmation, u64),
    /// An erasure waits for the commit of its replacement.
    Commit,
    /// Deletes the objects before the epoch.
    Delete(Task<u64>, Epoch),
}

struct Update {
    step: Step,
    erasure: Option<ErasureEpochs>,
}

#[derive(Clone, Copy)]
struct ErasureEpochs {
    /// The local replicas have no record before this epoch, so no later upload has one.
    requested_epoch: Epoch,
    /// The erasure removes the records before this epoch, because pruning may have deleted objects up to it.
    first_epoch: Epoch,
}

struct FinishedErasure {
    epoch: Epoch,
    /// A failure is reported once.
    result: Result<(), String>,
    last_reported_at: Option<Instant>,
}

pub(super) struct LedPartition {
    pub term: u64,
    builder: ObjectBuilder,
    update: Option<Update>,
    /// The last deletion has covered the objects before this epoch.
    pruned_epoch: Epoch,
    sweep_interval: Duration,
    sweep_at: Instant,
    /// Set if the last update failed.
    retry_at: Option<Instant>,
    /// Whether the last update was a prune. The two kinds take turns, so that a store that
    /// refuses deletes still gets the uploads.
    has_tried_prune: bool,
    /// The epoch before which the next update erases the records.
    requested_erasure: Option<Epoch>,
    finished_erasure: Option<FinishedErasure>,
}

fn create_builder(led: LedArchive) -> ObjectBuilder {
    ObjectBuilder::new(led.partition, led.chain.map(|chain| chain.head))
}

impl<Ticket> UpdateContext<'_, Ticket> {
    /// Returns the scope of an update that starts now, if the archive has its id.
    fn create_scope(&self, led: LedArchive, first_epoch: Epoch) -> Option<UpdateScope> {
        Some(UpdateScope {
            archive_id: self.archive_id?,
            partition: led.partition,
            chain: led.chain,
            first_epoch,
            token: FencingToken {
                term: led.term,
                started_at: self.now.since_origin(),
            },
        })
    }
}

impl LedPartition {
    pub fn new(led: LedArchive) -> Self {
        Self {
            term: led.term,
            builder: create_builder(led),
            update: None,
            pruned_epoch: 0,
            sweep_interval: MIN_SWEEP_INTERVAL,
            sweep_at: Instant::ZERO,
            retry_at: None,
            has_tried_prune: false,
            requested_erasure: None,
            finished_erasure: None,
        }
    }

    pub fn is_updating(&self) -> bool {
        self.update.is_some()
    }

    /// Returns whether the last update has failed.
    pub fn is_failing(&self) -> bool {
        self.retry_at.is_some()
    }

    pub fn is_object_full(&self, object_bytes: u64) -> bool {
        self.builder.count_bytes() >= object_bytes
    }

    /// Returns the confirmation that the current update waits for.
    pub fn get_confirmation(&mut self) -> Option<&mut Confirmation> {
        match &mut self.update.as_mut()?.step {
            Step::Confirm(confirmation, _) => Some(confirmation),
            _ => None,
        }
    }

    /// Returns the result of erasing the records before `epoch`, or requests that erasure.
    pub fn erase_before(&mut self, now: Instant, epoch: Epoch) -> Option<Result<(), String>> {
        let is_current = |erasure: &FinishedErasure| {
            erasure.epoch >= epoch
                && (erasure.last_reported_at).is_none_or(|at| now < at + ERASURE_RESULT_LIFETIME)
        };
        if let Some(mut erasure) = self.finished_erasure.take().filter(is_current) {
            let result = erasure.result.clone();
            erasure.last_reported_at = Some(now);
            self.finished_erasure = result.is_ok().then_some(erasure);
            return Some(result);
        }
        if (self.update.as_ref()).is_none_or(|update| update.erasure.is_none()) {
            self.requested_erasure = self.requested_erasure.max(Some(epoch));
        }
        None
    }

    /// Takes at most one step.
    pub fn poll<Ticket>(&mut self, led: LedArchive, context: &mut UpdateContext<Ticket>) {
        if led.has_proposal {
            return;
        }
        if self.builder.previous() != led.chain.map(|chain| chain.head) {
            self.builder = create_builder(led);
        }
        let first_epoch = context.view.get_first_required_input_epoch();
        if let Some(mut update) = self.update.take() {
            match self.advance_update(&mut update, led, context) {
                None => self.update = Some(update),
                Some(result) => {
                    if let Some(epochs) = update.erasure {
                        let result = result.as_ref().copied().map_err(ToString::to_string);
                        self.record_erasure(epochs.requested_epoch, result);
                    }
                    self.retry_at = result.err().map(|error| {
                        tracing::warn!(partition = led.partition, %error, "cannot update the archive");
                        context.now + RETRY_DELAY
                    });
                }
            }
        } else if let Some(epoch) = self
            .requested_erasure
            .take_if(|it| *it <= first_epoch && !context.is_verifying)
        {
            self.start_erasure(led, epoch, context);
        } else if self.retry_at.is_none_or(|time| context.now >= time) {
            self.start_update(led, first_epoch, context);
            // A worker that restores reads from the seal of the checkpoint's epoch on.
            let end_epoch = context.view.checkpoint_epoch().unwrap_or(0);
            context.has_added_records = context.has_added_records
                || !self.is_object_full(context.object_bytes)
                    && (self.builder).add_records(context.partitions.groups(), end_epoch);
        }
    }

    fn record_erasure(&mut self, epoch: Epoch, result: Result<(), String>) {
        self.finished_erasure = Some(FinishedErasure {
            epoch,
            result,
            last_reported_at: None,
        });
    }

    fn start_erasure<Ticket>(
        &mut self,
        led: LedArchive,
        epoch: Epoch,
        context: &UpdateContext<Ticket>,
    ) {
        // The collected records may precede the pruning.
        self.builder = create_builder(led);
        let first_epoch = (context.view.get_first_required_input_epoch()).max(self.pruned_epoch);
        match context.create_scope(led, first_epoch) {
            Some(scope) => {
                self.update = Some(Update {
                    step: Step::Upload(context.archive.prepare_erasure(scope)),
                    erasure: Some(ErasureEpochs {
                        requested_epoch: epoch,
                        first_epoch,
                    }),
                });
            }
            // Nothing is uploaded before the cluster has an id.
            None if led.chain.is_none() && get_archive_id(context.view).is_none() => {
                self.record_erasure(epoch, Ok(()))
            }
            None => {
                let message =
                    "its leader's store lacks this cluster's id or objects; see that node's log";
                self.record_erasure(epoch, Err(message.to_owned()));
            }
        }
    }

    /// Starts a prune before `first_epoch` or an upload, if one is due.
    fn start_update<Ticket>(
        &mut self,
        led: LedArchive,
        first_epoch: Epoch,
        context: &UpdateContext<Ticket>,
    ) {
        let Some(mut scope) = context.create_scope(led, first_epoch.max(self.pruned_epoch)) else {
            return;
        };
        let can_upload = self.is_object_full(context.object_bytes);
        let can_prune = self.pruned_epoch < first_epoch
            || self.pruned_epoch > 0 && context.now >= self.sweep_at;
        let step = if can_prune && !(can_upload && self.has_tried_prune) {
            Step::Delete(context.archive.prune_objects(scope), scope.first_epoch)
        } else if can_upload {
            // `first_epoch` falls while a computation has no checkpoint, but deleted objects stay deleted.
            scope.first_epoch = context.view.get_first_log_epoch();
            let pages = self.builder.pages().to_vec();
            Step::Upload(context.archive.upload_object(scope, pages))
        } else {
            return;
        };
        self.has_tried_prune = matches!(step, Step::Delete(..));
        self.update = Some(Update {
            step,
            erasure: None,
        });
    }

    /// Returns the result of `update` once it has one.
    fn advance_update<Ticket>(
        &mut self,
        update: &mut Update,
        led: LedArchive,
        context: &mut UpdateContext<Ticket>,
    ) -> Option<Result<(), ArchiveError>> {
        let (now, partition, view) = (context.now, led.partition, context.view);
        update.step = match &mut update.step {
            Step::Upload(task) => match task.take_result()? {
                Ok((object, byte_count)) => {
                    let confirmation =
                        Confirmation::new(now, view, context.node, partition, object);
                    Step::Confirm(confirmation, byte_count)
                }
                Err(error) => return Some(Err(error)),
            },
            Step::Confirm(confirmation, byte_count) => {
                if let Err(error) = confirmation.poll(now, view, context.peers, context.outbox)? {
                    (context.archive).discard_fresh_object(partition, confirmation.object);
                    return Some(Err(error));
                }
                context.uploaded_bytes.add(*byte_count);
                match confirmation.object {
                    FreshObject::Head(id) => {
                        context.partitions.commit_object(partition, id);
                        // Pruning may have passed the object while it was being uploaded.
                        self.pruned_epoch = self.pruned_epoch.min(id.end.epoch);
                        return Some(Ok(()));
                    }
                    FreshObject::Replacement(id) => {
                        context.partitions.commit_replacement(partition, id);
                    }
                    FreshObject::Probe(_) => {}
                }
                Step::Commit
            }
            Step::Commit => {
                let scope = context.create_scope(led, update.erasure?.first_epoch)?;
                Step::Delete(context.archive.finish_erasure(scope), scope.first_epoch)
            }
            Step::Delete(task, epoch) => {
                return Some(task.take_result()?.map(|deleted_count| {
                    context.deleted_objects.add(deleted_count);
                    let is_sweep = *epoch <= self.pruned_epoch && update.erasure.is_none();
                    self.sweep_interval = match is_sweep {
                        true => MAX_SWEEP_INTERVAL.min(2 * self.sweep_interval),
                        false => MIN_SWEEP_INTERVAL,
                    };
                    self.sweep_at = now + self.sweep_interval;
                    self.pruned_epoch = self.pruned_epoch.max(*epoch);
                }));
            }
        };
        None
    }
}
