//! Creates a node's replicas from its disk, and replaces those whose files are damaged.

use std::io;

use gyre_storage::{corruption_error, is_corruption};

use super::replica::Replica;
use super::{GroupEvent, Groups, GroupsConfig, StateMachine};
use crate::storage::{Membership, Record, replay_records};
use crate::{GroupId, NodeId};

impl<S: StateMachine> Groups<S> {
    pub(super) fn recover_replicas(
        &mut self,
        records: Vec<Record>,
        create_wal_error: impl Fn() -> Option<io::Error>,
    ) -> io::Result<()> {
        for (group, recovered) in replay_records(records) {
            let membership = recovered.snapshot.membership.clone();
            if let Some(error) = create_wal_error() {
                tolerate_damage(group, &membership, error)?;
            }
            match Replica::recover(group, recovered, &mut self.shared) {
                Ok(replica) => drop(self.replicas.insert(group, replica)),
                Err(error) => self.replace_damaged_replica(group, &membership, error)?,
            }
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
                let archive_error = (self.shared.directories.has_directory(group))
                    .then(|| corruption_error(&config.directory, "it has no valid checkpoint"));
                let replica = Replica::create_initial(group, placement, &mut self.shared);
                if let Some(error) = create_wal_error().or(archive_error) {
                    tolerate_damage(group, replica.membership(), error)?;
                }
                self.replicas.insert(group, replica);
            }
        }
        Ok(())
    }

    fn replace_damaged_replica(
        &mut self,
        group: GroupId,
        membership: &Membership,
        error: io::Error,
    ) -> io::Result<()> {
        tolerate_damage(group, membership, error)?;
        self.create_empty_replica(group, membership.iterate_members().collect());
        Ok(())
    }

    pub(super) fn create_empty_replica(&mut self, group: GroupId, contacts: Vec<NodeId>) {
        let replica = Replica::create_empty(group, contacts, &mut self.shared);
        self.replicas.insert(group, replica);
        self.shared.events.push(GroupEvent::LeaderChanged { group });
    }

    pub(super) fn replace_damaged_replicas(&mut self) -> io::Result<()> {
        let damaged_groups: Vec<_> = (self.replicas.iter())
            .filter_map(|(&group, replica)| {
                let error = replica.log().take_read_error()?;
                Some((
                    group,
                    replica.membership().clone(),
                    replica.get_commitments(),
                    error,
                ))
            })
            .collect();
        for (group, membership, commitments, error) in damaged_groups {
            self.replace_damaged_replica(group, &membership, error)?;
            // The running replica knew its term and position, so its successor need not ask.
            if let (Some(replica), Some(admission)) = (self.replicas.get_mut(&group), commitments) {
                replica.admit(admission, &self.shared);
            }
        }
        Ok(())
    }
}

/// Returns `error` unless it reports damaged data of which other members have a copy.
fn tolerate_damage(group: GroupId, membership: &Membership, error: io::Error) -> io::Result<()> {
    if !is_corruption(&error) && error.kind() != io::ErrorKind::NotFound {
        return Err(error);
    }
    if membership.voters.len() == 1 {
        let message = format!("{error}; group {group} has no other replica; restore a backup");
        return Err(io::Error::new(error.kind(), message));
    }
    tracing::warn!(group, %error, "recovering a damaged replica from the other members");
    Ok(())
}
