//! Delivery of messages and notices to the services of one node.

use std::collections::BTreeMap;
use std::sync::Arc;

use gyre_dataflow::trace::{self, Span};
use gyre_protocol::execution::{ExchangeMessage, RoundPosition, SentHop, WorkerMessage};
use gyre_protocol::{
    Address, Clock, Delivery, Envelope, Fatal, Instant, Lane, Message, NodeHistory, NodeId, Notice,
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
    clock: Arc<dyn Clock>,
    pub gateway: Gateway,
    pub query_deadlines: QueryDeadlines,
    /// The reason why the node has stopped.
    pub failure: watch::Sender<Option<Fatal>>,
    mailboxes: RwLock<BTreeMap<ServiceId, Arc<Mailbox>>>,
    deferred_writes: DeferredWrites,
}

impl ServiceRouter {
    pub fn new(
        node_id: NodeId,
        history: Arc<NodeHistory>,
        transport: Arc<Transport>,
        clock: Arc<dyn Clock>,
    ) -> Self {
        Self {
            node_id,
            history,
            transport,
            clock,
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
            Wakeups::default().deliver_notice(&mailbox, notice);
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

    /// Returns whether `worker` runs on this node, and lacks its state.
    pub fn is_restoring(&self, worker: WorkerId) -> bool {
        (self.mailboxes.read().get(&ServiceId::Worker(worker))).is_some_and(|it| it.is_restoring())
    }

    /// Returns the running workers.
    pub fn list_workers(&self) -> Vec<WorkerId> {
        let get_id = |service: &ServiceId| match service {
            ServiceId::Worker(id) => Some(*id),
            _ => None,
        };
        self.mailboxes.read().keys().filter_map(get_id).collect()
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
    /// When the first batch since the last flush was delivered.
    arrival_time: Option<Instant>,
    /// When [`Self::flush_worker`] must be called again.
    write_deadline: Option<Instant>,
}

impl Dispatcher {
    pub fn new(router: Arc<ServiceRouter>) -> Self {
        Self {
            router,
            wakeups: Wakeups::default(),
            writer: PacketWriter::default(),
            arrival_time: None,
            write_deadline: None,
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
        if let Err(error) = (self.writer).push(to.node, lane, &packet) {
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
                self.wakeups.deliver_notice(mailbox, notice.clone());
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
        self.writer.push(sender.node, Lane::Normal, &packet)
    }

    /// Wakes the local receivers, and writes once to each remote node.
    pub fn flush(&mut self) {
        self.wake_receivers();
        self.writer.flush(&self.router.transport);
    }

    fn wake_receivers(&mut self) {
        self.wakeups.wake_all();
        self.arrival_time = None;
    }

    /// Like [`Self::flush`] for `worker`, but leaves the writes of new `hops` to the last of this
    /// node's workers to send them. Returns the number of writes.
    pub fn flush_worker(&mut self, worker: WorkerId, hops: &[SentHop], now: Instant) -> usize {
        let mut peers = self.writer.enqueue(&self.router.transport);
        let deferred_writes = &self.router.deferred_writes;
        if !hops.is_empty() {
            self.write_deadline = deferred_writes.add_hops(worker, hops, &mut peers, now);
        }
        if (self.write_deadline.take_if(|deadline| *deadline <= now)).is_some() {
            deferred_writes.take_due_peers(&mut peers, now);
        }
        self.wake_receivers();
        for &peer in &peers {
            let span = Span::start();
            self.router.transport.write_queue(peer);
            span.finish(format_args!("write {} {peer}", worker.index));
        }
        peers.len()
    }

    /// Returns when [`Self::flush_worker`] must be called again.
    pub fn write_deadline(&self) -> Option<Instant> {
        self.write_deadline
    }

    /// Flushes everything that `worker`, which has stopped, has left to others or they to it.
    pub fn remove_worker(&mut self, worker: WorkerId) {
        for peer in self.router.deferred_writes.remove_worker(worker) {
            self.router.transport.write_queue(peer);
        }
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
            {
                (self.router.query_deadlines).add_query(
                    from,
                    request_id,
                    worker,
                    mailbox.is_restoring(),
                );
            }
            if trace::is_enabled() {
                trace_arrival(from, to, &message);
            }
            let get_time = || *(self.arrival_time).get_or_insert_with(|| self.router.clock.now());
            self.wakeups.deliver(
                mailbox,
                Delivery::Message(from, message),
                remote_bytes,
                get_time,
            );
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
            self.wakeups.deliver_notice(mailbox, notice);
        }
    }
}

/// Adds the batches that `message` completes to the trace.
fn trace_arrival(from: Address, to: ServiceId, message: &Message) {
    if let Message::Worker(WorkerMessage::Exchange(ExchangeMessage::Batches { fragments, .. })) =
        message
        && let (ServiceId::Worker(sender), ServiceId::Worker(receiver)) = (from.service, to)
        && !receiver.is_rebuild()
    {
        for fragment in fragments.iter().filter(|fragment| fragment.is_last) {
            let (RoundPosition { epoch, round }, hop) = (fragment.position, fragment.hop);
            let byte_count = fragment.offset + fragment.data.len() as u64;
            trace::record_event(format_args!(
                "arrival {} {epoch} {round} {hop} {} {} {byte_count}",
                receiver.index, sender.index, from.node
            ));
        }
    }
}
