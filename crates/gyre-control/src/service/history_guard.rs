//! Decides which node stops when two histories, or a history and its fork, meet.
//!
//! [`NodeHistory`](gyre_protocol::NodeHistory) keeps every other message of another history from the
//! services, so only its pings and pongs arrive here.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use gyre_protocol::control::ControlPeerMessage;
use gyre_protocol::{Fatal, Instant, NodeId, ServiceContext};

use super::ControlService;
use crate::history_file::{
    DIVERGED_MARKER, OUTDATED_MARKER, create_marker, load_history_id, store_history_id,
};
use crate::view_file::label_view;

/// A process that outlives its cluster stops reporting a leader within this many failure timeouts.
const STALE_LEADER_IN_TIMEOUTS: u32 = 2;

/// Stores the node's history id, and tracks the peers that have another.
pub(super) struct HistoryGuard {
    is_stored: bool,
    is_diverged: bool,
    /// The peers of other histories, each with the time since which it has reported a leader.
    foreign_peers: BTreeMap<NodeId, Option<Instant>>,
}

impl HistoryGuard {
    pub fn open(context: &ServiceContext) -> Result<Self, Fatal> {
        let file_system = &*context.file_system;
        Ok(Self {
            is_stored: load_history_id(file_system)?.is_some(),
            is_diverged: file_system.open_file(Path::new(DIVERGED_MARKER)).is_ok(),
            foreign_peers: BTreeMap::new(),
        })
    }

    /// Fails if an earlier process found that this node belongs to a second cluster.
    pub fn check_not_diverged(&self, context: &ServiceContext) -> Result<(), Fatal> {
        match self.is_diverged {
            true => Err(create_second_cluster_error(context.node_id)),
            false => Ok(()),
        }
    }

    /// Stores the metadata group's `history_id` the first time, and fails if the node has another.
    pub fn check_history(
        &mut self,
        context: &ServiceContext,
        history_id: u64,
    ) -> Result<(), Fatal> {
        let own_id = context.history.adopt_id(history_id);
        if own_id != history_id {
            return Err(Fatal::new(format_args!(
                "node {} has history_id {own_id:016x}, but the metadata group has {history_id:016x}: \
                 all of its replicas were restarted with empty disks; restore their data directories, \
                 or empty this node's to add it to the new cluster",
                context.node_id
            )));
        }
        if !self.is_stored {
            let file_system = &*context.file_system;
            let result = label_view(file_system, context.cluster.cluster_id, history_id)
                .and_then(|()| store_history_id(file_system, history_id));
            // Every log, view and checkpoint that is written before the retry holds the id itself.
            self.is_stored = match result {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => false,
                result => result.map(|()| true)?,
            };
        }
        Ok(())
    }
}

fn create_second_cluster_error(node: NodeId) -> Fatal {
    Fatal::new(format_args!(
        "node {node} formed a second cluster from an empty or old disk while the first could not \
         reach it; the first cluster lacks the input that it acknowledged since; move its data \
         directory away and start it again"
    ))
}

impl ControlService {
    /// Records what `message` from `peer` reveals about the cluster. Returns whether to handle it.
    ///
    /// # Errors
    ///
    /// Fails if this node's files are not of the cluster's history.
    pub(super) fn check_peer_history(
        &mut self,
        now: Instant,
        peer: NodeId,
        message: &mut ControlPeerMessage,
    ) -> Result<bool, Fatal> {
        self.history_guard.check_not_diverged(&self.context)?;
        let root = match message {
            ControlPeerMessage::Pong { root, .. } => *root,
            ControlPeerMessage::Update(update) => update.root,
            _ => None,
        };
        // A node with an empty disk joins only a history that has a leader.
        if let (None, Some(root)) = (self.context.history.get_id(), root) {
            (self.history_guard).check_history(&self.context, root.history_id)?;
        }
        let own_id = self.context.history.get_id();
        let (peer_id, has_leader) = match message {
            ControlPeerMessage::Ping {
                history_id,
                stale_view_version,
            } => (*history_id, stale_view_version.is_none()),
            ControlPeerMessage::Pong {
                history_id,
                root,
                view,
                view_deltas,
            } => {
                // A view must not precede its history.
                if own_id.is_none() {
                    (*view, *view_deltas) = Default::default();
                }
                (*history_id, root.is_some())
            }
            _ if root.is_some_and(|root| Some(root.history_id) != own_id) => return Ok(false),
            _ => return Ok(!self.is_disk_older_than(peer)?),
        };
        if let (Some(own_id), Some(peer_id)) = (own_id, peer_id)
            && own_id != peer_id
        {
            self.record_foreign_peer(now, peer, peer_id, has_leader)?;
            // The pong tells the peer about this history.
            return Ok(matches!(message, ControlPeerMessage::Ping { .. }));
        }
        self.history_guard.foreign_peers.remove(&peer);
        self.formation_guard.record_peer(peer, peer_id.is_some());
        if self.is_disk_older_than(peer)? && peer_id.is_some() {
            create_marker(&*self.context.file_system, OUTDATED_MARKER)?;
            return Err(Fatal::with_restart(format_args!(
                "the data of node {} is from before node {peer} joined, and may have changed since; \
                 the node copies the cluster's data instead",
                self.context.node_id
            )));
        }
        Ok(true)
    }

    /// Returns whether this node has started as the only member of a cluster that `peer` joined later.
    ///
    /// # Errors
    ///
    /// Fails if it has already continued that cluster alone.
    fn is_disk_older_than(&mut self, peer: NodeId) -> Result<bool, Fatal> {
        let view = self.feed.view();
        if peer.0 < view.next_node_id {
            return Ok(false);
        }
        // A sole voter has committed every join of its own history. Only its log has all of them,
        // because the `view` file may be corrupt or stale.
        if self.replica.is_sole_voter() && !self.replica.has_logged_join(peer) {
            return Err(self.mark_diverged());
        }
        self.formation_guard.record_unknown_member(peer);
        Ok(self.replica.has_recovered_as_sole_voter()
            && view.metadata_replicas == [self.context.node_id]
            && !self.replica.has_logged_join(peer))
    }

    /// Records that `peer` has the other `history_id`, and fails if that is the cluster's.
    fn record_foreign_peer(
        &mut self,
        now: Instant,
        peer: NodeId,
        history_id: u64,
        has_leader: bool,
    ) -> Result<(), Fatal> {
        let leader_since = (self.history_guard.foreign_peers.entry(peer)).or_insert_with(|| {
            tracing::warn!(
                peer = peer.0,
                "ignoring a node whose data directory belongs to history {history_id:016x}"
            );
            None
        });
        *leader_since = has_leader.then(|| leader_since.unwrap_or(now));
        let min_duration = self.context.settings.failure_timeout * STALE_LEADER_IN_TIMEOUTS;
        let has_live_leader = leader_since.is_some_and(|since| now - since >= min_duration);

        // A second cluster needs all of the initial replicas, so the first has none of them.
        let (view, initial_replicas) = (self.feed.view(), &self.initial_view.metadata_replicas);
        if initial_replicas.contains(&self.context.node_id)
            && !initial_replicas.contains(&peer)
            && (has_live_leader || view.nodes.len() == 1)
        {
            return Err(self.mark_diverged());
        }
        let foreign_peers = &self.history_guard.foreign_peers;
        let replicas = &view.metadata_replicas;
        let foreign_replicas = replicas.iter().filter(|it| foreign_peers.contains_key(it));
        if foreign_replicas.count() > replicas.len() / 2 && self.get_root(now).is_none() {
            (self.history_guard).check_history(&self.context, history_id)?;
        }
        Ok(())
    }

    /// Keeps this node from starting again, and returns the error with which it stops.
    fn mark_diverged(&self) -> Fatal {
        match create_marker(&*self.context.file_system, DIVERGED_MARKER) {
            Ok(()) => create_second_cluster_error(self.context.node_id),
            Err(error) => error.into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gyre_fs::SimulatedFileSystem;
    use gyre_protocol::testing::{build_cluster, create_context};

    use super::*;

    #[test]
    fn history_id_is_stored_once_a_full_disk_has_space() {
        let (disk, cluster) = (
            SimulatedFileSystem::new(0),
            Arc::new(build_cluster(1, 0, 1)),
        );
        let context = create_context(NodeId(0), &cluster, &Arc::default(), &disk);
        let mut guard = HistoryGuard::open(&context).unwrap();
        for (capacity_bytes, expected) in [(0, None), (u64::MAX, Some(7))] {
            disk.set_capacity(capacity_bytes);
            guard.check_history(&context, 7).unwrap();
            assert!(guard.check_history(&context, 8).is_err());
            assert_eq!(load_history_id(&disk).unwrap(), expected);
        }
    }
}
