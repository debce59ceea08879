//! Delivery of messages and notices to the services of one node.

use std::collections::BTreeMap;
use std::sync::Arc;

use gyre_service::execution::WorkerMessage;
use gyre_service::{
    Address, Delivery, Envelope, Fatal, Instant, Lane, Message, NodeHistory, NodeId, Notice,
    ServiceId, WorkerId,
};
use gyre_transport::{Packet, PacketWriter, Transport};
use parking_lot::RwLock;
use tokio::sync::watch;

use super::IncomingCall;
use super::deferred_writes::DeferredWrites;
use super::gateway::Gateway;
use super::mailbox::{Closure, MAX_REMOTE_BYTES, Mailbox, Wakeups};
use super::query_deadlines::QueryDeadlines;

/// The directory of a node's running services.
pub struct ServiceRouter {
    pub node_id: NodeId,
    pub history: Arc<NodeHistory>,
    pub transport: Arc<Transport>,
    pub gateway: Gateway,
    pub query_deadlines: QueryDeadlines,
    /// The reason why the node has stopped.
    pub failure: watch::Sender<Option<Fatal>>,
    mailboxes: RwLock<BTreeMap<ServiceId, Arc<Mailbox>>>,
    deferred_writes: DeferredWrites,
}

impl ServiceRouter {
    pub fn new(node_id: NodeId, history: Arc<NodeHistory>, transport: Arc<Transport>) -> Self {
        Self {
            node_id,
            history,
            transport,
            gateway: Gateway::new(),
            query_deadlines: QueryDeadlines::default(),
            failure: watch::Sender::new(None),
            mailboxes: RwLock::default(),
            deferred_writes: DeferredWrites::default(),
        }
    }

    /// Creates the mailbox of `service`, with `notices` ahead of everything else.
    pub fn open_mailbox(&self, service: ServiceId, notices: Vec<Notice>) -> Arc<Mailbox> {
        let mailbox = Arc::new(Mailbox::default());
        // A worker starts without an instance, and its thread may first wait for its predecessor.
        mailbox.set_restoring(matches!(service, ServiceId::Worker(id) if !id.is_rebuild()));
        for notice in notices {
            Wakeups::default().deliver(&mailbox, Delivery::Notice(notice), 0);
        }
        let mut mailboxes = self.mailboxes.write();
        if self.failure.borrow().is_some() {
            mailbox.close(Closure::NodeStopped);
        }
        mailboxes.insert(service, Arc::clone(&mailbox));
        mailbox
    }

    /// Stops `service`. Later messages to it are reported as undeliverable.
    pub fn close_mailbox(&self, service: ServiceId) {
        if let Some(mailbox) = self.mailboxes.write().remove(&service) {
            mailbox.close(Closure::Removed);
        }
    }

    /// Returns the running workers.
    pub fn list_workers(&self) -> Vec<WorkerId> {
        let get_id = |service: &ServiceId| match service {
            ServiceId::Worker(id) => Some(*id),
            _ => None,
        };
        self.mailboxes.read().keys().filter_map(get_id).collect()
    }

    /// Returns whether another worker of the generation of `service` is busy.
    fn has_busy_worker_besides(&self, service: ServiceId) -> bool {
        (self.mailboxes.read().iter()).any(|(&other, mailbox)| match (service, other) {
            (ServiceId::Worker(id), ServiceId::Worker(other)) => {
                other != id && other.generation == id.generation && mailbox.is_busy()
            }
            _ => false,
        })
    }

    /// Stops all services and the transport. The first `reason` is kept.
    pub fn stop_node(&self, reason: Fatal) {
        self.failure
            .send_modify(|failure| _ = failure.get_or_insert(reason));
        for mailbox in std::mem::take(&mut *self.mailboxes.write()).into_values() {
            mailbox.close(Closure::NodeStopped);
        }
        self.transport.stop();
        self.gateway.fail_requests(|_| true);
    }
}

/// One thread's access to the [`ServiceRouter`]. Nothing takes effect for certain until [`Self::flush`].
pub struct Dispatcher {
    router: Arc<ServiceRouter>,
    wakeups: Wakeups,
    writer: PacketWriter,
    /// The writes of [`Self::flush_worker`] since [`Self::take_write_count`].
    write_count: usize,
}

impl Dispatcher {
    pub fn new(router: Arc<ServiceRouter>) -> Self {
        Self {
            router,
            wakeups: Wakeups::default(),
            writer: PacketWriter::default(),
            write_count: 0,
        }
    }

    /// Sends `envelope` from the local service `from`.
    pub fn send(&mut self, from: ServiceId, envelope: Envelope) -> Result<(), Fatal> {
        let Envelope { to, lane, message } = envelope;
        if to.node == self.router.node_id {
            return self.deliver_message(Address::new(to.node, from), to.service, message, 0);
        }
        let packet = Packet {
            history_id: self.router.history.get_id(),
            from,
            to: to.service,
            message: Some(message),
        };
        if let Err(error) = (self.writer).push(&self.router.transport, to.node, lane, &packet) {
            // The message is too long. Stopping would not help, because the next node would repeat it.
            tracing::error!("dropping a {error}");
            self.deliver_undeliverable(from, to);
            if matches!(packet.message, Some(Message::Reply { .. })) {
                self.report_undeliverable(to, from)?;
            }
        }
        Ok(())
    }

    /// Sends `notice` to every running service except `publisher`.
    pub fn publish(&mut self, publisher: Option<ServiceId>, notice: &Notice) {
        for (&service, mailbox) in self.router.mailboxes.read().iter() {
            if Some(service) != publisher && notice.concerns(service) {
                self.wakeups
                    .deliver(mailbox, Delivery::Notice(notice.clone()), 0);
            }
        }
    }

    /// Tells `sender` that its message to the local service `to` was dropped.
    pub fn report_undeliverable(&mut self, sender: Address, to: ServiceId) -> Result<(), Fatal> {
        if sender.node == self.router.node_id {
            self.deliver_undeliverable(sender.service, Address::new(sender.node, to));
            return Ok(());
        }
        let packet = Packet {
            history_id: self.router.history.get_id(),
            from: to,
            to: sender.service,
            message: None,
        };
        self.writer
            .push(&self.router.transport, sender.node, Lane::Normal, &packet)
    }

    /// Wakes the local receivers, and writes once to each remote node.
    pub fn flush(&mut self) {
        self.wakeups.wake_all();
        self.writer.flush(&self.router.transport);
    }

    /// Like [`Self::flush`] for the service `worker`, but leaves the writes to the last of this
    /// node's workers to become idle. Returns the time at which it must be called again.
    ///
    /// A worker with `has_work` cannot keep that deadline, and writes at once.
    pub fn flush_worker(
        &mut self,
        worker: ServiceId,
        has_work: bool,
        now: Instant,
    ) -> Option<Instant> {
        self.wakeups.wake_all();
        let router = &*self.router;
        let deadline = router
            .deferred_writes
            .add_peers(self.writer.enqueue(&router.transport), now)?;
        if !has_work && now < deadline && router.has_busy_worker_besides(worker) {
            return Some(deadline);
        }
        for peer in router.deferred_writes.take_peers() {
            router.transport.write_queue(peer);
            self.write_count += 1;
        }
        None
    }

    /// Returns and resets the number of socket writes that [`Self::flush_worker`] has made.
    pub fn take_write_count(&mut self) -> usize {
        std::mem::take(&mut self.write_count)
    }

    /// Passes `message`, which took `remote_bytes` on the network, to the local service `to`.
    pub fn deliver_message(
        &mut self,
        from: Address,
        to: ServiceId,
        message: Message,
        remote_bytes: usize,
    ) -> Result<(), Fatal> {
        if to == ServiceId::Gateway {
            let gateway = &self.router.gateway;
            match message {
                Message::Reply { request_id, reply } => gateway.complete_request(request_id, reply),
                Message::Call {
                    request_id,
                    request,
                } => {
                    let call = IncomingCall {
                        request,
                        caller: from,
                        request_id,
                    };
                    if !gateway.deliver_call(call) {
                        return self.report_undeliverable(from, to);
                    }
                }
                _ => {}
            }
            return Ok(());
        }
        if let Some(mailbox) = self.router.mailboxes.read().get(&to) {
            if remote_bytes > 0 && mailbox.remote_bytes() > MAX_REMOTE_BYTES {
                let reason = format!("service {to} has over {MAX_REMOTE_BYTES} unread bytes");
                return Err(Fatal::new(reason));
            }
            if let Message::Worker(WorkerMessage::Query { request_id, .. }) = message
                && let ServiceId::Worker(worker) = to
                && mailbox.is_restoring()
            {
                (self.router.query_deadlines).add_query(from, request_id, worker);
            }
            self.wakeups
                .deliver(mailbox, Delivery::Message(from, message), remote_bytes);
            return Ok(());
        }
        self.report_undeliverable(from, to)
    }

    /// Tells the local service `to` that its message to `target` was dropped.
    pub fn deliver_undeliverable(&mut self, to: ServiceId, target: Address) {
        if to == ServiceId::Gateway {
            self.router
                .gateway
                .fail_requests(|address| address == target);
        } else if let Some(mailbox) = self.router.mailboxes.read().get(&to) {
            let notice = Notice::Undeliverable(target);
            self.wakeups.deliver(mailbox, Delivery::Notice(notice), 0);
        }
    }
}
