//! Disk work that no acknowledgement depends on, done in small steps.

use std::io;
use std::time::Duration;

use super::replica::Replica;
use super::{Groups, StateMachine};
use crate::GroupId;

/// The ticks for which one replica deletes its pruned segments.
const DELETION_TICKS: usize = 20;

impl<S: StateMachine> Groups<S> {
    pub(super) fn is_checkpoint_due(&self, now: Duration) -> bool {
        self.shared.wal.is_rotation_due(now)
            || self
                .replicas
                .values()
                .any(|replica| replica.log().needs_checkpoint())
    }

    pub(super) fn find_fullest_replica(&self) -> Option<GroupId> {
        let backlogs = self.replicas.iter().filter_map(|(&group, replica)| {
            let backlog = replica.log().get_flush_backlog(replica.applied_index())?;
            Some((backlog, group))
        });
        backlogs.max().map(|(_, group)| group)
    }

    /// Writes a checkpoint or flushes one replica's entries. It runs in the poll after a sync,
    /// when that sync's acknowledgements have left.
    pub(super) fn maintain_storage(&mut self, now: Duration) -> io::Result<()> {
        if self.is_checkpoint_due(now) {
            return self.write_checkpoint(now);
        }
        let fullest_group = self.find_fullest_replica();
        if let Some(replica) = fullest_group.and_then(|group| self.replicas.get_mut(&group)) {
            let applied_index = replica.applied_index();
            replica.log_mut().flush_blocks(applied_index)?;
        }
        Ok(())
    }

    pub(super) fn write_checkpoint(&mut self, now: Duration) -> io::Result<()> {
        let records = self.replicas.values().flat_map(Replica::build_checkpoint);
        self.shared.wal.rotate(now, records)?;
        self.complete_sync()?;
        for replica in self.replicas.values_mut() {
            replica.log_mut().complete_checkpoint();
        }
        Ok(())
    }

    /// Deletes a little of one replica and scrubs a little of one; the replicas take turns.
    pub(super) fn tick_storage(&mut self) -> io::Result<()> {
        let replica_count = self.replicas.len().max(1);
        if let Some(replica) = self
            .replicas
            .values_mut()
            .nth(self.tick_count / DELETION_TICKS % replica_count)
        {
            replica.log_mut().remove_pruned_segment()?;
        }
        let due_logs = self.replicas.values_mut().filter_map(|replica| {
            let log = replica.log_mut();
            Some((log.advance_scrub_timer(replica_count)?, log))
        });
        if let Some((_, log)) = due_logs.max_by_key(|&(priority, _)| priority) {
            log.scrub_blocks();
        }
        self.remove_superseded_segments()?;
        // The durable records may still refer to a directory that the staged ones replace.
        if self.shared.wal.needs_sync() {
            return Ok(());
        }
        let is_obsolete = |group, name: &str| match self.replicas.get(&group) {
            Some(replica) => !replica.is_rejoining() && replica.log().directory_name() != name,
            None => self.shared.is_undesired(group),
        };
        match self.shared.directories.find_name(is_obsolete) {
            Some(name) => self.shared.directories.remove_one_file(&name),
            None => Ok(()),
        }
    }
}
