//! Confirms that an uploaded object is in the store that the cluster uses.
//!
//! A copy of the bucket has the archive's id and all earlier objects, so only a new object tells the
//! two apart. It is committed once most metadata replicas have found it through their own endpoints.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gyre_archive::{Archive, ArchiveError, Task};
use gyre_log::partition::ObjectId;
use gyre_service::input::{PeerBody, PeerQueue};
use gyre_service::{Instant, NodeId};

const RESEND_INTERVAL: Duration = Duration::from_secs(1);
/// The time after which an unconfirmed upload counts as failed.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(15);

/// An uploaded object that waits for its witnesses.
pub(super) struct Confirmation {
    partition: usize,
    pub id: ObjectId,
    witnesses: BTreeSet<NodeId>,
    resend_at: Instant,
    deadline: Instant,
}

impl Confirmation {
    pub fn new(now: Instant, partition: usize, id: ObjectId) -> Self {
        Self {
            partition,
            id,
            witnesses: BTreeSet::new(),
            resend_at: now,
            deadline: now + CONFIRMATION_TIMEOUT,
        }
    }

    pub fn record_witness(&mut self, node: NodeId, id: ObjectId) {
        if id == self.id {
            self.witnesses.insert(node);
        }
    }

    /// Asks the metadata `replicas` that have not found the object, and returns the result once there is one.
    pub fn poll(
        &mut self,
        now: Instant,
        replicas: &[NodeId],
        peers: &mut PeerQueue,
    ) -> Option<Result<(), ArchiveError>> {
        let silent_nodes = replicas.iter().filter(|it| !self.witnesses.contains(it));
        let witness_count = replicas.len() - silent_nodes.clone().count();
        if 2 * witness_count > replicas.len() {
            return Some(Ok(()));
        }
        if now >= self.deadline {
            return Some(Err(ArchiveError::InvalidConfig(format!(
                "only {witness_count} of {} metadata replicas have found the uploaded object, so this \
                 node's store may be a copy; give all nodes the same AWS_* variables",
                replicas.len()
            ))));
        }
        if now >= self.resend_at {
            self.resend_at = now + RESEND_INTERVAL;
            let (partition, id) = (self.partition, self.id);
            peers.extend(silent_nodes.map(|&node| (node, PeerBody::FindObject { partition, id })));
        }
        None
    }
}

/// The running lookups of this node, by uploader and partition.
#[derive(Default)]
pub(super) struct ObjectLookups(BTreeMap<(NodeId, usize), (ObjectId, Task<()>)>);

impl ObjectLookups {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn start_lookup(
        &mut self,
        archive: &Archive,
        uploader: NodeId,
        partition: usize,
        id: ObjectId,
    ) {
        let key = (uploader, partition);
        if self.0.get(&key).is_none_or(|lookup| lookup.0 != id) {
            self.0
                .insert(key, (id, archive.find_uploaded_object(partition, id)));
        }
    }

    /// Reports the objects that were found. The uploader repeats a lookup that has failed.
    pub fn report_results(&mut self, peers: &mut PeerQueue) {
        self.0.retain(|&(uploader, partition), (id, task)| {
            let result = task.take_result();
            if let Some(Ok(())) = result {
                peers.push((uploader, PeerBody::ObjectFound { partition, id: *id }));
            }
            result.is_none()
        });
    }
}
