//! Confirms that an uploaded object is in the store that the cluster uses.
//!
//! A copy of the bucket has the archive's id and all earlier objects, so only a new object tells the
//! two apart. It is committed once most members have found it through their own endpoints. An
//! erasure without such an object writes a probe, so that it never succeeds on a copy.
//!
//! The operator copies the store once a change of `archive_url` is committed, which the views of the
//! uploader and of its witnesses may not show yet. So a linearizable read follows the upload. A view
//! with a change precedes its reply and drops the confirmation. Otherwise the copy will have the object.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use gyre_archive::{Archive, ArchiveError, FreshObject, Task};
use gyre_protocol::control::{ClusterView, ControlMessage, ControlRequest};
use gyre_protocol::input::{PeerBody, PeerQueue};
use gyre_protocol::{Address, Instant, NodeId, Outbox, RequestId};

use super::binding::list_members;

const RESEND_INTERVAL: Duration = Duration::from_secs(1);
/// The time after which an unconfirmed upload counts as failed.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(15);

/// Returns the id of a read that starts at `now`. Ids keep increasing when the archive is replaced.
fn create_read_id(now: Instant) -> RequestId {
    RequestId(now.since_origin().as_nanos() as u64)
}

/// An uploaded object that waits for its witnesses, and for a linearizable read.
pub(super) struct Confirmation {
    uploader: NodeId,
    partition: usize,
    pub object: FreshObject,
    witnesses: BTreeSet<NodeId>,
    /// The number of members at `uploaded_at`.
    member_count: usize,
    uploaded_at: Instant,
    /// Whether the uploader's view includes every change that was committed before `uploaded_at`.
    is_view_current: bool,
    resend_at: Instant,
    deadline: Instant,
}

impl Confirmation {
    pub fn new(
        now: Instant,
        view: &ClusterView,
        uploader: NodeId,
        partition: usize,
        object: FreshObject,
    ) -> Self {
        Self {
            uploader,
            partition,
            object,
            witnesses: BTreeSet::new(),
            member_count: list_members(view).len(),
            uploaded_at: now,
            is_view_current: false,
            resend_at: now,
            deadline: now + CONFIRMATION_TIMEOUT,
        }
    }

    pub fn record_witness(&mut self, node: NodeId, object: FreshObject) {
        if object == self.object {
            self.witnesses.insert(node);
        }
    }

    /// Records the success of the linearizable read `read_id`.
    pub fn record_read(&mut self, read_id: RequestId) {
        self.is_view_current |= read_id > create_read_id(self.uploaded_at);
    }

    /// Repeats the read, and the lookups of the members of `view`, until they succeed. Returns the
    /// result once there is one.
    pub fn poll(
        &mut self,
        now: Instant,
        view: &ClusterView,
        peers: &mut PeerQueue,
        outbox: &mut Outbox,
    ) -> Option<Result<(), ArchiveError>> {
        let (witness_count, member_count) = (self.witnesses.len(), self.member_count);
        let has_majority = 2 * witness_count > member_count;
        if has_majority && self.is_view_current {
            return Some(Ok(()));
        }
        if has_majority && now >= self.deadline {
            let message = "the metadata group has not confirmed that archive_url is unchanged";
            return Some(Err(io::Error::new(io::ErrorKind::TimedOut, message).into()));
        }
        if now >= self.deadline {
            return Some(Err(ArchiveError::InvalidConfig(format!(
                "only {witness_count} of {member_count} nodes have found the uploaded object, so this \
                 node's store may be a copy; give all nodes the same AWS_* variables"
            ))));
        }
        if now >= self.resend_at {
            self.resend_at = now + RESEND_INTERVAL;
            let (partition, object) = (self.partition, self.object);
            let silent_nodes = (view.nodes.iter())
                .filter(|(node, info)| info.state.is_live() && !self.witnesses.contains(node));
            peers.extend(
                silent_nodes.map(|(&node, _)| (node, PeerBody::FindObject { partition, object })),
            );
            if !self.is_view_current {
                let message = ControlMessage::Request {
                    request_id: create_read_id(now),
                    request: ControlRequest::GetLatest { allow_stale: false },
                };
                outbox.send(Address::control(self.uploader), message);
            }
        }
        None
    }
}

/// The running lookups of this node, by uploader and partition.
#[derive(Default)]
pub(super) struct ObjectLookups(BTreeMap<(NodeId, usize), (FreshObject, Task<()>)>);

impl ObjectLookups {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn start_lookup(
        &mut self,
        archive: &Archive,
        uploader: NodeId,
        partition: usize,
        object: FreshObject,
    ) {
        let key = (uploader, partition);
        if self.0.get(&key).is_none_or(|lookup| lookup.0 != object) {
            self.0
                .insert(key, (object, archive.find_fresh_object(partition, object)));
        }
    }

    /// Reports the objects that were found. The uploader repeats a lookup that has failed.
    pub fn report_results(&mut self, peers: &mut PeerQueue) {
        self.0.retain(|&(uploader, partition), (object, task)| {
            let result = task.take_result();
            if let Some(Ok(())) = result {
                peers.push((
                    uploader,
                    PeerBody::ObjectFound {
                        partition,
                        object: *object,
                    },
                ));
            }
            result.is_none()
        });
    }
}
