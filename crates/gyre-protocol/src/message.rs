//! What services send to each other, and what the runtime tells them.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::checkpoint::StoreMessage;
use crate::control::{ClusterView, ControlMessage, ControlResult};
use crate::execution::{WorkerMessage, WorkerReply};
use crate::input::{LogMessage, LogReply};
use crate::{Address, Epoch, NodeId, RequestId, ServiceId};

/// A message between services. The receiving service defines each variant's content.
///
/// A message to the same node is moved. A message to another node is encoded with `postcard`.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// A message to the log service.
    Log(LogMessage),
    /// A message to the control service.
    Control(ControlMessage),
    /// A message to a worker service.
    Worker(WorkerMessage),
    /// A message to the checkpoint store.
    Store(StoreMessage),
    /// The answer to a message that carried `request_id`.
    Reply {
        /// The id that the request carried.
        request_id: RequestId,
        /// The answer.
        reply: Reply,
    },
    /// A request to a gateway; see `gyre_node::NodeHandle::call`.
    Call {
        /// Identifies the reply.
        request_id: RequestId,
        /// The request, which the services do not interpret.
        request: Bytes,
    },
    /// Asks a gateway to send a [`WorkerMessage::Query`] to another node, and to return the reply.
    RelayQuery {
        /// Identifies the reply.
        request_id: RequestId,
        /// The worker instance.
        target: Address,

        /// The query's epoch.
        epoch: Option<Epoch>,
        /// The query's request.
        #[serde(with = "serde_bytes")]
        request: Vec<u8>,
    },
}

/// The answer to a request. The replying service defines each variant's content.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// An answer from the log service.
    Log(LogReply),
    /// An answer from the control service.
    Control(#[serde(with = "crate::tagged")] ControlResult),
    /// An answer from a worker service.
    Worker(#[serde(with = "worker_reply")] WorkerReply),
    /// An answer from a gateway.
    Call(Bytes),
    /// A relayed query or its answer may have been lost.
    RelayFailed,
}

macro_rules! impl_from {
    ($target:ident: $($variant:ident($source:ty)),*) => {$(
        impl From<$source> for $target {
            fn from(value: $source) -> Self {
                Self::$variant(value)
            }
        }
    )*};
}

/// Serializes a worker's answer with one copy, where a plain `Vec<u8>` takes a call per byte.
mod worker_reply {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use serde_bytes::{ByteBuf, Bytes};

    use super::WorkerReply;

    pub fn serialize<S: Serializer>(reply: &WorkerReply, serializer: S) -> Result<S::Ok, S::Error> {
        reply.as_deref().map(Bytes::new).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<WorkerReply, D::Error> {
        Ok(Result::deserialize(deserializer)?.map(ByteBuf::into_vec))
    }
}

impl_from!(Message: Log(LogMessage), Control(ControlMessage), Worker(WorkerMessage), Store(StoreMessage));
impl_from!(Reply: Log(LogReply), Control(ControlResult), Worker(WorkerReply));

/// An event on the local node. Notices are ordered with the messages in a service's mailbox.
#[derive(Clone, Debug)]
pub enum Notice {
    /// The control service adopted this view. A worker service receives the current view first.
    View(Arc<ClusterView>),
    /// The members have changed. The view may be stale, so only the transport may act on it.
    Members(Arc<ClusterView>),
    /// Every epoch up to this one is complete. Epochs may be skipped. Only the Log and Worker services get it.
    Complete(u64),
    /// A connection to the node was established. It precedes every message on that connection.
    PeerConnected(NodeId),
    /// The connection to the node was closed or could not be opened.
    ///
    /// Any suffix of the messages sent so far, in either direction, may be lost. The next message
    /// to the node opens a new connection, so retry on a timer and not in response to this notice.
    PeerDisconnected(NodeId),
    /// The Control service gets this instead of [`Self::PeerDisconnected`] for a connection that was idle.
    PeerReleased(NodeId),
    /// The nodes whose connections must stay open while they are idle. Only the transport gets it.
    NeededPeers(std::collections::BTreeSet<NodeId>),
    /// A message from this service was dropped because the address's node does not run that
    /// worker service, which happens while the two nodes have different views.
    Undeliverable(Address),
}

impl Notice {
    /// Returns whether `service` needs the notice. A delivery wakes the service's thread.
    pub fn concerns(&self, service: ServiceId) -> bool {
        match self {
            Self::Complete(_) => matches!(service, ServiceId::Log | ServiceId::Worker(_)),
            Self::PeerReleased(_) => service == ServiceId::Control,
            Self::NeededPeers(_) => false,
            _ => true,
        }
    }
}
