//! The disk space of a node's replicas, and the limit on that of its learners.

use std::collections::BTreeMap;
use std::io;

use super::message::Body;
use super::{GroupMessage, Groups, StateMachine};
use crate::GroupId;

/// Keeps the copies to a node from filling its disk, which would also stop its voters.
#[derive(Default)]
pub(super) struct LearnerSpace {
    reserve_bytes: BTreeMap<GroupId, u64>,
    /// The bytes that learners have accepted since the last sync.
    pub unsynced_bytes: u64,
}

impl<S: StateMachine> Groups<S> {
    /// Makes the learner of each group in `reserve_bytes` ignore entries while the disk has fewer
    /// free bytes. Its leader repeats them like lost ones.
    pub fn set_learner_reserves(&mut self, reserve_bytes: BTreeMap<GroupId, u64>) {
        self.learner_space.reserve_bytes = reserve_bytes;
    }

    /// Returns the disk space that the segments of each local replica take.
    pub fn measure_replicas(&mut self) -> impl Iterator<Item = (GroupId, u64)> {
        (self.replicas.iter_mut())
            .map(|(&group, replica)| (group, replica.log_mut().measure_bytes()))
    }

    /// Returns the [measured](Self::measure_replicas) bytes of the segments of `group` that end before `index`.
    pub(crate) fn count_bytes_before(&self, group: GroupId, index: u64) -> u64 {
        (self.replicas.get(&group)).map_or(0, |replica| replica.log().count_bytes_before(index))
    }

    /// Deletes a former segment of each replica that has started over. It also runs after each sync, in
    /// order to keep up with the copy.
    pub(super) fn remove_superseded_segments(&mut self) -> io::Result<()> {
        for (&group, replica) in &self.replicas {
            // Until the sync of a snapshot, the durable records refer to the former directory.
            if !replica.is_rejoining() || replica.has_unsynced_snapshot() {
                continue;
            }
            let (log, applied_index) = (replica.log(), replica.applied_index());
            (self.shared.directories).remove_superseded_segment(group, log, applied_index)?;
        }
        Ok(())
    }

    /// Returns whether the node has the space for `message`. Only the sender knows that the replica is
    /// still a learner, on which no quorum depends.
    pub(super) fn admit_message(&mut self, message: &GroupMessage) -> bool {
        let space = &mut self.learner_space;
        let (Body::Raft(append), true, Some(&reserve_bytes)) = (
            &message.body,
            message.is_bulk,
            space.reserve_bytes.get(&message.group),
        ) else {
            return true;
        };
        let required_bytes = reserve_bytes.saturating_add(space.unsynced_bytes);
        let has_space = self.shared.directories.has_free_space(required_bytes);
        if has_space {
            space.unsynced_bytes += append.count_entry_bytes();
        }
        has_space
    }
}
