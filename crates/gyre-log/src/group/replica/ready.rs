//! Turns Raft's `Ready` batches into records, messages and applied commands.

use std::io;

use raft::eraftpb::{self, MessageType};
use raft::{Ready, SnapshotStatus};

use super::Replica;
use crate::NodeId;
use crate::codec::decode;
use crate::group::driver::Shared;
use crate::group::message::{Body, FollowerState, RaftMessage};
use crate::group::pacing::{AppendExtent, split_append};
use crate::group::raft_adapter::{build_conf_change, convert_from_raft_entry, to_node_id};
use crate::group::{GroupEvent, GroupMessage, StateMachine};
use crate::storage::{EntryId, HardState, Membership, Snapshot, tolerate_full_disk};

/// The written entries that a replica keeps in memory, for readers and lagging followers.
const CACHE_BYTES: usize = 2 << 20;

impl<S: StateMachine> Replica<S> {
    pub fn has_work(&self) -> bool {
        self.raw_node.has_ready() || self.has_queued_reads()
    }

    /// Stages what Raft needs persisted, applies what it has committed, and queues its messages.
    pub fn process_ready(&mut self, shared: &mut Shared<S::Output>) -> io::Result<()> {
        tolerate_full_disk(self.continue_repair(shared))?;
        self.submit_reads();
        self.commit_noticed_entry();
        while self.raw_node.has_ready() {
            let mut ready = self.raw_node.ready();
            let has_new_term = ready
                .hs()
                .is_some_and(|new| new.term != self.hard_state.term);
            self.stage_ready(&ready, shared)?;
            let must_wait = ready.must_sync() || self.unsynced_ready.is_some();
            let leader_messages = ready.take_messages();
            let persisted_messages = ready.take_persisted_messages();
            self.record_read_states(ready.take_read_states());
            let committed_entries = ready.take_committed_entries();
            let number = ready.number();
            self.raw_node.advance_append_async(ready);

            // A leader's messages do not vouch for its disk, provided that its term is durable.
            for message in leader_messages {
                if self.is_bulk(&message) {
                    for part in split_append(message) {
                        self.queue_message(part, has_new_term, shared);
                    }
                } else {
                    self.queue_message(message, has_new_term, shared);
                }
            }
            for message in persisted_messages {
                self.queue_message(message, must_wait, shared);
            }
            if must_wait {
                self.unsynced_ready = Some(number);
            } else {
                self.raw_node.on_persist_ready(number);
            }
            for entry in committed_entries {
                self.apply_entry(&entry, shared)?;
            }
        }
        let applied_index = self.applied_index();
        self.log_mut().release_entries(applied_index);
        self.log_mut().trim_cache(CACHE_BYTES);
        self.release_appends_to_former_learners(shared);
        self.finish_rejoin_if_caught_up();
        self.announce_leader(shared);
        self.release_reads(shared);
        Ok(())
    }

    pub fn has_unsynced_snapshot(&self) -> bool {
        self.applied_index() < self.log().base().index
    }

    pub(super) fn has_unsynced_entries(&self) -> bool {
        let raft_log = &self.raw_node.raft.raft_log;
        raft_log.persisted < raft_log.last_index()
    }

    /// Reports that everything staged so far is durable.
    pub fn complete_sync(&mut self, shared: &mut Shared<S::Output>) {
        if let Some(number) = self.unsynced_ready.take() {
            let had_snapshot = self.has_unsynced_snapshot();
            self.raw_node.on_persist_ready(number);
            if had_snapshot {
                self.raw_node.advance_apply_to(self.log().base().index);
            }
            shared.messages.append(&mut self.held_messages);
            self.send_sync_notices(shared);
        }
    }

    /// Reports that the staged records cannot be written yet. Until they can, the replica is silent,
    /// so the others carry on without it.
    pub fn handle_full_disk(&mut self, shared: &mut Shared<S::Output>) {
        self.held_messages.clear();
        if self.is_leader() && self.membership.voters.len() > 1 {
            self.resign(shared);
        }
    }

    fn stage_ready(&mut self, ready: &Ready, shared: &mut Shared<S::Output>) -> io::Result<()> {
        if let Some(hard_state) = ready.hs() {
            self.hard_state = HardState {
                term: hard_state.term,
                vote: hard_state.vote,
                commit_index: hard_state.commit,
            };
        }
        if !ready.snapshot().is_empty() {
            self.install_snapshot(ready.snapshot(), shared)?;
        }
        // A new commit index alone is not worth a write. It is saved with the next entries.
        if ready.must_sync() {
            let first_entry = ready.entries().first();
            let first_index = first_entry.map_or(self.log().last_index() + 1, |entry| entry.index);
            let entries = ready.entries().iter().map(convert_from_raft_entry);
            self.log_mut().append(first_index, entries);
            shared.wal.request_sync();
        }
        Ok(())
    }

    /// Adds the changes of the processed `Ready` batches to the next sync.
    pub fn stage_changes(&mut self, shared: &mut Shared<S::Output>) -> io::Result<()> {
        let (group, hard_state) = (self.group, self.hard_state);
        self.log_mut()
            .stage_changes(group, hard_state, &mut shared.wal)
    }

    fn install_snapshot(
        &mut self,
        raft_snapshot: &eraftpb::Snapshot,
        shared: &mut Shared<S::Output>,
    ) -> io::Result<()> {
        let metadata = raft_snapshot.get_metadata();
        let base = EntryId {
            term: metadata.term,
            index: metadata.index,
        };
        let snapshot: Snapshot = decode(&raft_snapshot.data)?;
        self.state = S::decode_state(&snapshot.state)?;
        self.state_index = snapshot.index;
        self.membership = snapshot.membership;
        *self.log_mut() = shared.directories.create_log(self.group, base);
        self.stage_checkpoint(shared);
        Ok(())
    }

    fn apply_entry(
        &mut self,
        raft_entry: &eraftpb::Entry,
        shared: &mut Shared<S::Output>,
    ) -> io::Result<()> {
        let (group, index, term) = (self.group, raft_entry.index, raft_entry.term);
        if index > self.state_index {
            self.state_index = index;
            let entry = convert_from_raft_entry(raft_entry);
            if entry.is_membership {
                let membership = decode(&entry.data)?;
                self.apply_membership(
                    Membership {
                        index,
                        ..membership
                    },
                    shared,
                );
            } else if !entry.data.is_empty() {
                let output = self.state.apply(index, &entry.data)?;
                shared.events.push(GroupEvent::Applied {
                    group,
                    index,
                    term,
                    output,
                });
            }
        }
        self.raw_node.advance_apply_to(index);
        Ok(())
    }

    fn apply_membership(&mut self, membership: Membership, shared: &mut Shared<S::Output>) {
        // A leader never removes itself, but it can inherit its removal from its predecessor.
        if self.is_leader() && !membership.contains(self.node) {
            self.resign(shared);
        }
        let change = build_conf_change(&self.membership, &membership);
        if let Err(error) = self.raw_node.apply_conf_change(&change) {
            panic!("Raft rejected membership {membership:?}: {error}");
        }
        if self.is_leader() {
            tracing::info!(group = self.group, ?membership, "changed the membership");
        }
        self.membership = membership;
        // Save the commit index, or a restart of an idle group would wait for a removed member.
        let end_index = self.log().last_index() + 1;
        self.log_mut().append(end_index, []);
        shared.wal.request_sync();
    }

    /// See [`GroupMessage::is_bulk`].
    fn is_bulk(&self, message: &eraftpb::Message) -> bool {
        message.msg_type == MessageType::MsgAppend
            && to_node_id(message.to).is_some_and(|to| self.membership.learners.contains(&to))
    }

    fn queue_message(
        &mut self,
        message: eraftpb::Message,
        must_wait: bool,
        shared: &mut Shared<S::Output>,
    ) {
        let to: NodeId = to_node_id(message.to).expect("Raft addressed a message to id 0");
        let (is_bulk, extent) = (self.is_bulk(&message), AppendExtent::new(&message));
        let body = match message.msg_type {
            MessageType::MsgHeartbeat if !self.admit_heartbeat(to, &message) => return,
            MessageType::MsgSnapshot => {
                // If the snapshot is lost, the follower rejects the next append and gets another.
                self.raw_node
                    .report_snapshot(message.to, SnapshotStatus::Finish);
                let metadata = message.get_snapshot().get_metadata();
                Body::Snapshot {
                    term: message.term,
                    base: EntryId {
                        term: metadata.term,
                        index: metadata.index,
                    },
                    snapshot: self.capture_snapshot(),
                }
            }
            _ => {
                let follower = FollowerState {
                    incarnation: shared.incarnation,
                    copy_bytes_per_second: shared.copy_bytes_per_second,
                    is_damaged: self.log().is_damaged(),
                    notice_token: self.get_notice_token(),
                };
                Body::Raft(RaftMessage::from_raft(message, follower))
            }
        };
        let message = GroupMessage {
            group: self.group,
            body,
            is_bulk,
        };
        if must_wait {
            self.held_messages.push((to, message));
        } else if message.is_bulk
            && let Some(queue) = self.get_paced_appends(to)
        {
            queue.push_append(message, extent);
        } else {
            shared.messages.push((to, message));
        }
    }
}
