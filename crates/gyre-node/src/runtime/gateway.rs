//! The requests that a node's clients are waiting for.

use std::collections::HashMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use gyre_protocol::{Address, Reply, RequestId};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::IncomingCall;
use super::hedging::HedgeBudget;

/// Matches replies to pending requests. It has no thread: whoever delivers a reply completes it.
pub struct Gateway {
    next_request_id: AtomicU64,
    pending: Mutex<HashMap<RequestId, (Address, oneshot::Sender<Reply>)>>,
    calls: OnceLock<mpsc::UnboundedSender<IncomingCall>>,
    pub hedge_budget: HedgeBudget,
}

/// A request that has not been answered. Dropping it discards the reply.
pub struct PendingRequest<'a> {
    gateway: &'a Gateway,
    pub id: RequestId,
    /// Yields the reply, or an error if the request or its reply may have been lost.
    pub receiver: oneshot::Receiver<Reply>,
}

impl Gateway {
    /// Starts the ids at a random value, so that a reply to an earlier process matches nothing.
    pub fn new() -> Self {
        Self {
            next_request_id: AtomicU64::new(rand::random()),
            pending: Mutex::default(),
            calls: OnceLock::new(),
            hedge_budget: HedgeBudget::default(),
        }
    }

    pub fn allocate_request_id(&self) -> RequestId {
        RequestId(self.next_request_id.fetch_add(1, Ordering::Relaxed))
    }

    /// Starts waiting for the reply to a request to `target`.
    pub fn register_request(&self, target: Address) -> PendingRequest<'_> {
        let id = self.allocate_request_id();
        let (sender, receiver) = oneshot::channel();
        self.pending.lock().insert(id, (target, sender));
        PendingRequest {
            gateway: self,
            id,
            receiver,
        }
    }

    /// Passes `reply` to the client, if it still waits.
    pub fn complete_request(&self, id: RequestId, reply: Reply) {
        let request = self.pending.lock().remove(&id);
        if let Some((_, sender)) = request {
            _ = sender.send(reply);
        }
    }

    /// Creates the queue of incoming calls. Every caller limits its own outstanding calls.
    pub fn accept_calls(&self) -> mpsc::UnboundedReceiver<IncomingCall> {
        let (sender, receiver) = mpsc::unbounded_channel();
        (self.calls.set(sender)).expect("a node has one receiver of calls");
        receiver
    }

    /// Queues `call`, and returns whether anything receives it.
    pub fn deliver_call(&self, call: IncomingCall) -> bool {
        (self.calls.get()).is_some_and(|calls| calls.send(call).is_ok())
    }

    /// Fails the requests whose target satisfies `is_lost`.
    pub fn fail_requests(&self, is_lost: impl Fn(Address) -> bool) {
        self.pending
            .lock()
            .retain(|_, (target, _)| !is_lost(*target));
    }
}

impl Drop for PendingRequest<'_> {
    fn drop(&mut self) {
        self.gateway.pending.lock().remove(&self.id);
    }
}
