//! An operator's activation of the running process.

use std::sync::Arc;

use gyre_control::create_marker;
use gyre_protocol::control::{ControlError, ControlRequest};
use gyre_protocol::{Activation, FormationPhase, ServiceContext};

use super::NodeHandle;
use crate::directory::JOINS_MARKER;

/// What an activation does to a [standalone](Activation::is_standalone) cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinPermission {
    /// The cluster keeps refusing joins.
    Unchanged,
    /// It accepts joins, provided that it has never run.
    AllowIfNew,
    /// It accepts joins. The operator has confirmed that no earlier image of the node exists.
    AllowConfirmed,
}

impl NodeHandle {
    /// Returns the random number that distinguishes this process from the node's other processes.
    pub fn incarnation(&self) -> u64 {
        self.supervisor.context.incarnation
    }

    /// Returns the state of this process's activation.
    pub fn get_activation(&self) -> Activation {
        *self.supervisor.context.history.lock_activation()
    }

    /// Lets this process start the metadata group, if it is waiting for that.
    ///
    /// # Errors
    ///
    /// Fails without an effect if `join_permission` lacks a confirmation, or cannot be stored.
    pub async fn activate(&self, join_permission: JoinPermission) -> Result<(), ControlError> {
        let supervisor = Arc::clone(&self.supervisor);
        tokio::task::spawn_blocking(move || record_request(&supervisor.context, join_permission))
            .await
            .map_err(|error| ControlError::Unavailable(error.to_string()))??;
        // Any request wakes the Control service.
        _ = (self.request_control(ControlRequest::GetLatest { allow_stale: true })).await;
        Ok(())
    }
}

fn record_request(
    context: &ServiceContext,
    join_permission: JoinPermission,
) -> Result<(), ControlError> {
    // The lock is held during the write, so that no other request founds the cluster meanwhile.
    let mut activation = context.history.lock_activation();
    if activation.is_standalone && join_permission != JoinPermission::Unchanged {
        let has_run = activation.phase != FormationPhase::New || activation.is_requested;
        if has_run && join_permission != JoinPermission::AllowConfirmed {
            return Err(ControlError::ConfirmationRequired(
                "the cluster has run without joins, so an earlier image or copy of its data \
                 directory would start alone and fork its history; delete all of them, and repeat \
                 the command with --confirm-images-deleted"
                    .to_owned(),
            ));
        }
        create_marker(&*context.file_system, JOINS_MARKER).map_err(|error| {
            ControlError::Unavailable(format!("cannot write {JOINS_MARKER}: {error}"))
        })?;
        activation.is_standalone = false;
    }
    activation.is_requested = true;
    Ok(())
}
