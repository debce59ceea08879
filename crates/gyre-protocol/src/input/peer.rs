//! The messages between Log services.

use gyre_archive::FreshObject;
use gyre_log::GroupMessage;
use gyre_log::partition::{DiskShortage, Outcome, PartitionRequest, RequestOrigin};
use serde::{Deserialize, Serialize};

use crate::{Address, Epoch, NodeId, RequestId};

/// A message between Log services, with the facts that every such message carries along.
#[derive(Debug, Serialize, Deserialize)]
pub struct LogPeerMessage {
    /// The last epoch that the sender knows some partition to have sealed.
    pub sealed_epoch: Option<Epoch>,
    /// A recent epoch that the sender knows to have a batch.
    pub active_epoch: Epoch,
    /// The highest version of the cluster settings that the sender knows to have changed the interval.
    pub interval_version: u64,
    /// Whether the sender's disk is nearly full.
    pub disk_shortage: Option<DiskShortage>,
    pub body: PeerBody,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum PeerBody {
    Group(GroupMessage),
    Reservation(ReservationMessage),
    /// Carries only `sealed_epoch` and `active_epoch`. The receiver repeats them to `forward_to`.
    Announce {
        forward_to: Vec<NodeId>,
    },
    /// Asks the leader of `partition` to send [`PeerBody::Leader`] to `origin`. A follower that
    /// gets it from `origin` forwards it to its leader.
    Locate {
        partition: usize,
        origin: NodeId,
    },
    /// The sender serves `partition` in `term`.
    Leader {
        partition: usize,
        term: u64,
    },
    Request {
        attempt: Attempt,
        term: u64,
        origin: RequestOrigin,
        request: PartitionRequest,
    },
    Outcome {
        attempt: Attempt,
        outcome: Outcome,
    },
    /// Asks for [`PeerBody::ObjectFound`] if the receiver's archive has `object`.
    FindObject {
        partition: usize,
        object: FreshObject,
    },
    ObjectFound {
        partition: usize,
        object: FreshObject,
    },
}

/// Identifies one transmission of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub partition: usize,
    pub request_number: u64,
    /// Differs each time that the sender finds the partition's leader, across restarts too.
    pub route_id: u64,
}

/// The messages that a Log service is about to send, to itself too.
pub type PeerQueue = Vec<(NodeId, PeerBody)>;

/// Identifies a client request.
pub type ClientKey = (Address, RequestId);

#[derive(Debug, Serialize, Deserialize)]
pub struct ReservationMessage {
    pub key: ClientKey,
    pub step: ReservationStep,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ReservationStep {
    Request {
        byte_count: u64,
    },
    Decision {
        is_granted: bool,
    },
    /// The batch is saved in `epoch`, or not at all.
    Settlement {
        epoch: Option<Epoch>,
    },
}
