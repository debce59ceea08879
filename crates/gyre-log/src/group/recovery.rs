//! Creates a node's replicas from its disk.

use std::io;

use gyre_fs::{corruption_error, is_corruption};

use super::replica::Replica;
use super::{Groups, GroupsConfig, StateMachine};
use crate::GroupId;
use crate::storage::{Membership, WalRecord, replay_records};

impl<S: StateMachine> Groups<S> {
    pub(super) fn recover_replicas(
        &mut self,
        records: Vec<WalRecord>,
        create_wal_error: impl Fn() -> Option<io::Error>,
    ) -> io::Result<()> {
        for (group, recovered) in replay_records(records)? {
            if let Some(error) = create_wal_error()
                && self.discard_sole_voter(group, &recovered.snapshot.membership, error)?
            {
                continue;
            }
            let (replica, rollback_error) = Replica::recover(group, recovered, &mut self.shared)?;
            if let Some(error) = rollback_error
                && self.discard_sole_voter(group, replica.membership(), error)?
            {
                continue;
            }
            self.replicas.insert(group, replica);
        }
        Ok(())
    }

    /// Starts from the cluster's initial state. If the cluster is not new, that is just a very old
    /// disk, which the rejoin rule handles.
    pub(super) fn create_initial_replicas(
        &mut self,
        config: &GroupsConfig,
        create_wal_error: impl Fn() -> Option<io::Error>,
    ) -> io::Result<()> {
        for (group, placement) in config.initial_placements.iter().enumerate() {
            if placement.replicas.contains(&config.node) {
                let checkpoint_error = (self.shared.directories.has_directory(group))
                    .then(|| corruption_error(&config.directory, "it has no valid checkpoint"));
                let replica = Replica::create_initial(group, placement, &mut self.shared);
                if let Some(error) = create_wal_error().or(checkpoint_error)
                    && self.discard_sole_voter(group, replica.membership(), error)?
                {
                    continue;
                }
                self.replicas.insert(group, replica);
            }
        }
        Ok(())
    }

    /// Handles the `error` of a write-ahead log whose valid part gives `group` the `membership`, and
    /// returns whether it has replaced the replica with an empty one.
    ///
    /// A sole voter must not continue from an earlier state. Its group may have grown since, however, and
    /// an empty replica starts only if it has.
    fn discard_sole_voter(
        &mut self,
        group: GroupId,
        membership: &Membership,
        error: io::Error,
    ) -> io::Result<bool> {
        if membership.voters.len() != 1 || !self.shared.directories.owner().has_peers {
            return tolerate_damage(group, membership, error).map(|()| false);
        }
        tracing::warn!(group, %error, "waiting for another node to supply a damaged replica");
        let replica = Replica::create_empty(group, self.shared.node, &mut self.shared);
        self.replicas.insert(group, replica);
        Ok(true)
    }
}

/// Returns `error` unless it reports damaged data of which other members have a copy.
pub(super) fn tolerate_damage(
    group: GroupId,
    membership: &Membership,
    error: io::Error,
) -> io::Result<()> {
    if !is_corruption(&error) && error.kind() != io::ErrorKind::NotFound {
        return Err(error);
    }
    if membership.voters.len() == 1 {
        let message = format!("{error}; group {group} has no other replica; restore a backup");
        return Err(io::Error::new(error.kind(), message));
    }
    tracing::warn!(group, %error, "repairing a damaged replica from the other members");
    Ok(())
}
