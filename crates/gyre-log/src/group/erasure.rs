//! The removal of all pruned entries from the node's files, on request.
//!
//! Pruning alone deletes only whole segments, and leaves old frames in the write-ahead log.

use std::io;
use std::time::Duration;

use super::{Groups, StateMachine};

/// The state of the last requested erasure. It does not survive a restart.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ErasurePhase {
    /// Some replica has pruned entries in its tail or in its last segment.
    Isolating,
    /// Some replica has pruned entries in a closed segment.
    Trimming,
    Finished,
}

impl<S: StateMachine> Groups<S> {
    /// Returns whether no file holds an entry that was [pruned](Self::prune) before the first call with
    /// this `request_id` or a higher one. That call starts the erasure, which may wait for another entry of
    /// each group.
    pub fn erase_pruned_entries(&mut self, request_id: u64) -> bool {
        self.erasure.take_if(|erasure| erasure.0 < request_id);
        let (_, phase) = (self.erasure).get_or_insert((request_id, ErasurePhase::Isolating));
        *phase == ErasurePhase::Finished
    }

    pub(super) fn continue_erasure(&mut self, now: Duration) -> io::Result<()> {
        let Some((request_id, phase)) = self.erasure else {
            return Ok(());
        };
        let next_phase = match phase {
            ErasurePhase::Isolating if self.isolate_pruned_entries(now)? => ErasurePhase::Trimming,
            ErasurePhase::Trimming if self.trim_segments()? => ErasurePhase::Finished,
            _ => phase,
        };
        self.erasure = Some((request_id, next_phase));
        Ok(())
    }

    /// Returns `true` once the pruned entries are only in closed segments.
    fn isolate_pruned_entries(&mut self, now: Duration) -> io::Result<bool> {
        let mut is_isolated = true;
        for replica in self.replicas.values_mut() {
            let applied_index = replica.applied_index();
            is_isolated &= !replica.is_rejoining()
                && replica.log_mut().isolate_pruned_entries(applied_index)?;
        }
        if is_isolated {
            self.shared.wal.erase_files();
            self.write_checkpoint(now)?;
            self.write_checkpoint(now)?;
            for replica in self.replicas.values_mut() {
                replica.log_mut().start_trimming();
            }
        }
        Ok(is_isolated)
    }

    /// Takes one step for one replica. Returns `true` once the directories of former replicas are gone too.
    fn trim_segments(&mut self) -> io::Result<bool> {
        for replica in self.replicas.values_mut() {
            if !replica.log_mut().trim_segments()? {
                return Ok(false);
            }
        }
        let is_unused = |group, name: &str| {
            (self.replicas.get(&group)).is_none_or(|replica| replica.log().directory_name() != name)
        };
        Ok(self.shared.directories.find_name(is_unused).is_none())
    }
}
