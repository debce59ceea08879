//! Uploads and prunes the objects of the partitions that this node leads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gyre_archive::{Archive, FreshObject, MAX_OBJECT_BYTES};
use gyre_log::partition::{LedArchive, Partitions};
use gyre_protocol::control::{ClusterSettings, ClusterView, ControlReply, ControlResult};
use gyre_protocol::input::PeerQueue;
use gyre_protocol::metrics::Metric;
use gyre_protocol::{Epoch, Instant, NodeId, Outbox, RequestId, ServiceContext};

use super::POLL_INTERVAL;
use super::binding::{ArchiveBinder, get_archive_id};
use super::confirmation::ObjectLookups;
use super::led_partition::{LedPartition, UpdateContext};

const IDLE_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct ArchiveWriter {
    node: NodeId,
    archive: Option<Arc<Archive>>,
    pub binder: ArchiveBinder,
    lookups: ObjectLookups,
    /// Whether an upload or an erasure has needed this node's store.
    is_store_needed: bool,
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
            is_store_needed: false,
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

    /// Starts looking for `object` of `uploader` in this node's store.
    pub fn start_lookup(&mut self, uploader: NodeId, partition: usize, object: FreshObject) {
        if let Some(archive) = &self.archive {
            (self.lookups).start_lookup(archive, uploader, partition, object);
            (self.is_store_needed, self.next_poll_at) = (true, Instant::ZERO);
        }
    }

    /// Records that `node` has found `object`.
    pub fn record_witness(&mut self, node: NodeId, partition: usize, object: FreshObject) {
        let state = self.led_partitions.get_mut(&partition);
        if let Some(confirmation) = state.and_then(LedPartition::get_confirmation) {
            confirmation.record_witness(node, object);
        }
    }

    /// Returns the results of the led partitions that have finished erasing the archived records before
    /// `epoch`, and starts that for the others. The local replicas must have none of those records.
    pub fn erase_before<Ticket>(
        &mut self,
        now: Instant,
        epoch: Epoch,
        partitions: &Partitions<Ticket>,
        view: &ClusterView,
    ) -> Vec<(usize, Result<(), String>)> {
        self.is_store_needed = true;
        let get_result = |led: LedArchive| {
            let result = match (&self.archive, led.chain) {
                (Some(_), _) => {
                    (self.led_partitions.get_mut(&led.partition)?).erase_before(now, epoch)?
                }
                (None, None) => Ok(()),
                (None, Some(_)) if has_archive_url(view) => {
                    Err("its leader has no credentials for archive_url".to_owned())
                }
                // The cluster needs none of the objects, so they are a former archive, which is the operator's.
                (None, Some(chain)) if chain.head.end.epoch < epoch => Ok(()),
                (None, Some(chain)) => Err(format!(
                    "archive_url is unset; set it again, or prune the archived epochs up to {}",
                    chain.head.end.epoch
                )),
            };
            Some((led.partition, result))
        };
        (partitions.list_led_archives().into_iter())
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
                    if let Some(confirmation) = state.get_confirmation() {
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
            // With a URL, this node's environment is invalid, so none of its partitions is archived.
            let failing_count = match has_archive_url(view) {
                true => partitions.list_led_archives().len(),
                false => 0,
            };
            self.failing_partitions.set(failing_count as u64);
            return None;
        };
        if now < self.next_poll_at {
            return Some(self.next_poll_at);
        }
        let archive_id = (archive.get_fixed_id()).or_else(|| self.binder.get_verified_id(view));
        let is_unverified = archive_id.is_none() && get_archive_id(view).is_some();
        if archive_id.is_some() {
            self.lookups.report_results(peers);
        }
        let led_archives = partitions.list_led_archives();
        let mut context = UpdateContext {
            now,
            node: self.node,
            archive: &archive,
            archive_id,
            is_verifying: is_unverified && !self.binder.has_failed(),
            object_bytes: self.object_bytes,
            partitions,
            view,
            peers,
            outbox,
            uploaded_bytes: &self.uploaded_bytes,
            deleted_objects: &self.deleted_objects,
            has_added_records: false,
        };
        let mut previous_states = std::mem::take(&mut self.led_partitions);
        let (mut is_busy, mut needs_id, mut failing_count) = (false, false, 0);
        for led in led_archives {
            let state = previous_states.remove(&led.partition);
            let mut state = (state.filter(|state| state.term == led.term))
                .unwrap_or_else(|| LedPartition::new(led));
            let was_updating = state.is_updating();
            state.poll(led, &mut context);
            is_busy |= was_updating || state.is_updating() || led.has_proposal;
            let awaits_id = archive_id.is_none()
                && (led.chain.is_some() || state.is_object_full(self.object_bytes));
            needs_id |= awaits_id;
            failing_count += u64::from(state.is_failing() || awaits_id && self.binder.has_failed());
            self.led_partitions.insert(led.partition, state);
        }
        is_busy |= context.has_added_records || archive_id.is_some() && !self.lookups.is_empty();
        if needs_id || is_unverified && self.is_store_needed {
            self.binder.poll(now, &archive, view, outbox);
        }
        self.failing_partitions.set(failing_count);
        self.next_poll_at = now
            + if is_busy {
                POLL_INTERVAL
            } else {
                IDLE_INTERVAL
            };
        Some(self.next_poll_at)
    }
}

fn has_archive_url(view: &ClusterView) -> bool {
    let mut settings = view.settings.iter();
    settings.any(|it| !it.get_value(ClusterSettings::ARCHIVE_URL).is_empty())
}
