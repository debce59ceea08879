//! Keeps a request that was delayed before it reached a node from following its retry or its reversal.
//!
//! A node cannot tell such a request from a new one. So the client reads a fence before each attempt,
//! and the leader rejects a command if another with the same subject has followed its fence.

use std::collections::VecDeque;

use gyre_protocol::control::{AdminCommand, CommandFence};
use gyre_protocol::{Epoch, NodeId};

/// The latest commands that a leader remembers. An older fence is stale for every subject.
const RETAINED_COMMAND_COUNT: usize = 4096;

/// What a command changes. Commands with different subjects do not undo each other.
#[derive(PartialEq, Eq)]
enum Subject {
    PeerAddress(String),
    Node(NodeId),
    OldestEpoch,
    Pin(Epoch),
    Setting(String),
    Deployment,
}

/// Returns `None` for the commands that only nodes send.
fn get_subject(command: &AdminCommand) -> Option<Subject> {
    Some(match command {
        AdminCommand::Join { peer_address, .. } => Subject::PeerAddress(peer_address.clone()),
        AdminCommand::Drain(node)
        | AdminCommand::Undrain(node)
        | AdminCommand::Remove(node)
        | AdminCommand::ForceRemove(node) => Subject::Node(*node),
        AdminCommand::PruneBefore(_) => Subject::OldestEpoch,
        AdminCommand::Pin(epoch) | AdminCommand::Unpin(epoch) => Subject::Pin(*epoch),
        AdminCommand::ChangeSetting { key, .. } => Subject::Setting(key.clone()),
        AdminCommand::Deploy(..) | AdminCommand::CancelDeployment(_) => Subject::Deployment,
        AdminCommand::Unfenced(command) => return get_subject(command),
        AdminCommand::CommitSnapshot(_)
        | AdminCommand::Erasure(_)
        | AdminCommand::PruneSummaries { .. }
        | AdminCommand::Rebuild { .. } => return None,
    })
}

/// The commands of one term, including those that were refused or changed nothing.
pub(super) struct CommandHistory {
    fence: CommandFence,
    /// Newest first.
    subjects: VecDeque<Subject>,
}

impl CommandHistory {
    pub fn new(term: u64) -> Self {
        Self {
            fence: CommandFence {
                term,
                command_count: 0,
            },
            subjects: VecDeque::new(),
        }
    }

    pub fn fence(&self) -> CommandFence {
        self.fence
    }

    /// Returns whether no command with the subject of `command` has followed `fence`.
    pub fn is_current(&self, fence: CommandFence, command: &AdminCommand) -> bool {
        let subject = get_subject(command);
        (self.fence.command_count.checked_sub(fence.command_count))
            .filter(|&count| fence.term == self.fence.term && count <= self.subjects.len() as u64)
            .is_some_and(|later_count| {
                let mut later_subjects = self.subjects.iter().take(later_count as usize);
                later_subjects.all(|later| Some(later) != subject.as_ref())
            })
    }

    pub fn record_command(&mut self, command: &AdminCommand) {
        if let Some(subject) = get_subject(command) {
            self.fence.command_count += 1;
            self.subjects.push_front(subject);
            self.subjects.truncate(RETAINED_COMMAND_COUNT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fence_is_stale_after_a_related_command_a_new_term_or_too_many_commands() {
        let mut history = CommandHistory::new(2);
        let (fence, command) = (history.fence(), AdminCommand::Unpin(1));
        assert!(!CommandHistory::new(3).is_current(fence, &command));
        for _ in 0..RETAINED_COMMAND_COUNT {
            history.record_command(&AdminCommand::Pin(2));
        }
        assert!(history.is_current(fence, &command));
        assert!(!history.is_current(fence, &AdminCommand::Unpin(2)));
        assert!(history.is_current(history.fence(), &AdminCommand::Unpin(2)));
        history.record_command(&AdminCommand::Pin(2));
        assert!(!history.is_current(fence, &command));
    }
}
