//! Creates a node's replicas from its disk.

use std::io;

use gyre_storage::{corruption_error, is_corruption};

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
            let membership = recovered.snapshot.membership.clone();
            if let Some(error) = create_wal_error() {
                tolerate_damage(group, &membership, error)?;
            }
            let replica = Replica::recover(group, recovered, &mut self.shared)?;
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
                if let Some(error) = create_wal_error().or(checkpoint_error) {
                    tolerate_damage(group, replica.membership(), error)?;
                }
                self.replicas.insert(group, replica);
            }
        }
        Ok(())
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
