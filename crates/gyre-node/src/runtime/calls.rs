//! Requests between the code above the services on different nodes.

use bytes::Bytes;
use gyre_protocol::{Address, Envelope, Lane, Message, NodeId, Reply, RequestId};
use tokio::sync::mpsc;

use super::NodeHandle;

/// A request from [`NodeHandle::call`], which [`NodeHandle::reply_to_call`] answers.
#[derive(Debug)]
pub struct IncomingCall {
    /// What the caller sent.
    pub request: Bytes,
    pub(super) caller: Address,
    pub(super) request_id: RequestId,
}

impl NodeHandle {
    /// Sends `request` to `node`, which may be this one, and waits for the reply.
    ///
    /// Returns `None` after a timeout, if either may have been lost, or if `node` accepts no calls.
    pub async fn call(&self, node: NodeId, lane: Lane, request: Bytes) -> Option<Bytes> {
        let create_message = |request_id| Message::Call {
            request_id,
            request,
        };
        let reply = self.send_request(Address::gateway(node), lane, create_message);
        match tokio::time::timeout(super::handle::REQUEST_TIMEOUT, reply).await {
            Ok(Some(Reply::Call(reply))) => Some(reply),
            _ => None,
        }
    }

    /// Returns the queue of the calls to this node.
    ///
    /// # Panics
    ///
    /// Panics if it is called twice.
    pub fn accept_calls(&self) -> mpsc::UnboundedReceiver<IncomingCall> {
        self.get_router().gateway.accept_calls()
    }

    /// Sends `reply` to the caller of `call`.
    pub fn reply_to_call(&self, call: &IncomingCall, reply: Bytes) {
        let message = Message::Reply {
            request_id: call.request_id,
            reply: Reply::Call(reply),
        };
        // The caller times out if the reply exceeds the size limit.
        _ = self.send_envelope(Envelope {
            to: call.caller,
            lane: Lane::Normal,
            message,
        });
    }
}
