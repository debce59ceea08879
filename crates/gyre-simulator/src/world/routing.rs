//! Delivery of messages and notices: the counterpart of the production runtime's router.

use std::collections::BTreeSet;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use futures::channel::oneshot;
use gyre_protocol::control::ClusterView;
use gyre_protocol::{
    Address, Delivery, Envelope, Lane, Message, NodeId, Notice, Outbox, Output, Reply, RequestId,
    ServiceId,
};
use gyre_transport::Packet;
use rand::Rng;

use super::machine::{Process, ServiceThread};
use super::network::Arrival;
use super::{Event, MachineIndex, WAKEUP_DELAY, World};
use crate::Violation;

impl World {
    /// Sends a client's request from the gateway of machine `index`.
    ///
    /// The receiver yields an error if the request or its reply may have been lost.
    pub fn send_request(
        &mut self,
        index: MachineIndex,
        target: Address,
        create_message: impl FnOnce(RequestId) -> Message,
    ) -> oneshot::Receiver<Reply> {
        let (sender, receiver) = oneshot::channel();
        let request_id = RequestId(self.scheduler.random.random());
        if let Some(process) = &mut self.machines[index].process {
            process
                .pending_requests
                .insert(request_id, (target, sender));
            let envelope = Envelope {
                to: target,
                lane: Lane::Normal,
                message: create_message(request_id),
            };
            self.send_envelope(index, ServiceId::Gateway, envelope);
        }
        receiver
    }

    pub(super) fn flush_outbox(
        &mut self,
        index: MachineIndex,
        from: ServiceId,
        mut outbox: Outbox,
    ) -> Result<(), Violation> {
        let sender = Address::new(self.machines[index].node_id, from);
        for output in outbox.drain() {
            if self.machines[index].process.is_none() {
                break;
            }
            match output {
                Output::Send(envelope) => {
                    let Envelope { to, message, .. } = &envelope;
                    tracing::trace!(target: "messages", "{:?} {sender} -> {to}: {message:?}", self.scheduler.now());
                    self.checker
                        .observe_message(self.scheduler.now(), sender, *to, message)?;
                    self.send_envelope(index, from, envelope);
                }
                Output::Publish(notice) => self.publish_output(index, from, notice)?,
            }
        }
        Ok(())
    }

    pub(super) fn handle_arrival(
        &mut self,
        index: MachineIndex,
        arrival: Arrival,
    ) -> Result<(), Violation> {
        if self.machines[index].process.is_none() {
            return Ok(());
        }
        match arrival {
            Arrival::Packet(peer, bytes) => {
                let packet: Packet = postcard::from_bytes_exact(&bytes).map_err(|error| {
                    Violation::NodeFailure(format!(
                        "cannot decode a packet of node {peer}: {error}"
                    ))
                })?;
                if packet.is_accepted_by(&self.get_process(index).context.history, peer) {
                    self.deliver_packet(index, peer, packet);
                } else {
                    self.report_undeliverable(index, Address::new(peer, packet.from), packet.to);
                }
            }
            Arrival::Connected(peer) => {
                self.publish_notice(index, None, &Notice::PeerConnected(peer))
            }
            Arrival::Disconnected(peer) => {
                self.fail_requests(index, |target| target.node == peer);
                self.publish_notice(index, None, &Notice::PeerDisconnected(peer));
            }
        }
        Ok(())
    }

    fn get_process(&mut self, index: MachineIndex) -> &mut Process {
        self.machines[index]
            .process
            .as_mut()
            .expect("the process is running")
    }

    fn send_envelope(&mut self, index: MachineIndex, from: ServiceId, envelope: Envelope) {
        let packet = Packet {
            history_id: self.get_process(index).context.history.get_id(),
            from,
            to: envelope.to.service,
            message: Some(envelope.message),
        };
        self.send_packet(index, envelope.to.node, envelope.lane, packet);
    }

    fn send_packet(&mut self, index: MachineIndex, node: NodeId, lane: Lane, packet: Packet) {
        if node == self.machines[index].node_id {
            return self.deliver_packet(index, node, packet);
        }
        let is_address_known = self.get_process(index).known_nodes.contains(&node);
        let bytes = postcard::to_vec(&packet).expect("messages are serializable");
        if let Some(traffic) = &mut self.traffic {
            traffic.record_message(
                packet.from,
                [self.machines[index].node_id, node],
                bytes.len(),
            );
        }
        let priority = packet.get_priority(lane);
        self.network.send(
            (index, node),
            is_address_known,
            priority,
            bytes,
            &mut self.scheduler,
        );
    }

    fn deliver_packet(&mut self, index: MachineIndex, peer: NodeId, packet: Packet) {
        let from = Address::new(peer, packet.from);
        let process = self.get_process(index);
        match (packet.to, packet.message) {
            (ServiceId::Gateway, None) => self.fail_requests(index, |target| target == from),
            (ServiceId::Gateway, Some(message)) => {
                if let Message::Reply { request_id, reply } = message
                    && let Some((_, sender)) = process.pending_requests.remove(&request_id)
                {
                    self.has_woken_client |= sender.send(reply).is_ok();
                }
            }
            (to, None) => self.enqueue(index, to, Delivery::Notice(Notice::Undeliverable(from))),
            (to, Some(message)) if process.threads.contains_key(&to) => {
                self.enqueue(index, to, Delivery::Message(from, message));
            }
            (to, Some(_)) => self.report_undeliverable(index, from, to),
        }
    }

    fn report_undeliverable(&mut self, index: MachineIndex, sender: Address, to: ServiceId) {
        let packet = Packet {
            history_id: self.get_process(index).context.history.get_id(),
            from: to,
            to: sender.service,
            message: None,
        };
        self.send_packet(index, sender.node, Lane::Normal, packet);
    }

    fn fail_requests(&mut self, index: MachineIndex, is_lost: impl Fn(Address) -> bool) {
        self.get_process(index)
            .pending_requests
            .retain(|_, (target, _)| !is_lost(*target));
        self.has_woken_client = true;
    }

    /// Puts `delivery` in the mailbox of service `id`, if it runs, and wakes its thread.
    /// Passes on a sample of the watchdog, by which node `index` notices that a worker is silent.
    #[cfg(test)]
    pub fn send_watchdog_report(&mut self, index: MachineIndex) {
        let message = gyre_protocol::control::ControlMessage::WatchdogReport(Default::default());
        let sender = Address::control(self.machines[index].node_id);
        self.enqueue(
            index,
            ServiceId::Control,
            Delivery::Message(sender, message.into()),
        );
    }

    fn enqueue(&mut self, index: MachineIndex, id: ServiceId, delivery: Delivery) {
        let Some(process) = &mut self.machines[index].process else {
            return;
        };
        let local_now = process.read_monotonic_clock(self.scheduler.now());
        let Some(thread) = process.threads.get_mut(&id) else {
            return;
        };
        let was_ready = thread.mailbox.is_ready();
        thread.mailbox.push(delivery, || local_now);
        if !thread.is_busy && !was_ready && thread.mailbox.is_ready() {
            let delay = self.scheduler.draw_delay(WAKEUP_DELAY);
            thread.due_time = Some(self.scheduler.schedule(delay, Event::Service(index, id)));
        }
    }

    fn publish_notice(
        &mut self,
        index: MachineIndex,
        publisher: Option<ServiceId>,
        notice: &Notice,
    ) {
        let services: Vec<_> = self.get_process(index).threads.keys().copied().collect();
        for id in services
            .into_iter()
            .filter(|&id| Some(id) != publisher && notice.concerns(id))
        {
            self.enqueue(index, id, Delivery::Notice(notice.clone()));
        }
    }

    fn publish_output(
        &mut self,
        index: MachineIndex,
        from: ServiceId,
        notice: Notice,
    ) -> Result<(), Violation> {
        let node_id = self.machines[index].node_id;
        let process = self.get_process(index);
        match &notice {
            Notice::Members(view) => process.known_nodes.extend(view.nodes.keys()),
            // The simulated network never releases a connection.
            Notice::NeededPeers(_) => {}
            Notice::View(view) => {
                process.known_nodes.extend(view.nodes.keys());
                process.view = Some(Arc::clone(view));
                self.checker.observe_view(self.scheduler.now(), view)?;
                self.publish_notice(index, Some(from), &notice);
                self.apply_view(index, view)?;
            }
            &Notice::Complete(epoch) => {
                let previous_epoch = process.complete_epoch.replace(epoch);
                let is_first = Some(epoch) > self.checker.announced_epoch;
                self.checker.observe_announcement(
                    self.scheduler.now(),
                    node_id,
                    previous_epoch,
                    epoch,
                )?;
                let payload = self.checker.results.encode_summary(epoch);
                if is_first && let Some(copy_count) = self.sample_missing_copies(&payload) {
                    return Err(Violation::WrongAnnouncement(format!(
                        "node {node_id} announced epoch {epoch} with {copy_count} synced copies of its summary"
                    )));
                }
                self.publish_notice(index, Some(from), &notice);
            }
            _ => self.publish_notice(index, Some(from), &notice),
        }
        Ok(())
    }

    /// Starts and stops the worker services of machine `index`.
    fn apply_view(
        &mut self,
        index: MachineIndex,
        view: &Arc<ClusterView>,
    ) -> Result<(), Violation> {
        let (node_id, now) = (self.machines[index].node_id, self.scheduler.now());
        let workers = BTreeSet::from_iter(
            view.list_worker_services(node_id)
                .into_iter()
                .map(ServiceId::Worker),
        );
        let mut services = workers.clone();
        services.extend(
            (self.get_process(index).threads.keys())
                .filter(|it| matches!(it, ServiceId::Worker(_))),
        );
        for id in services {
            let Some(process) = &mut self.machines[index].process else {
                break;
            };
            if workers.contains(&id) {
                if let Entry::Vacant(entry) = process.threads.entry(id) {
                    entry.insert(ServiceThread::default());
                    let complete_epoch = process.complete_epoch;
                    self.checker.observe_worker_start(Address::new(node_id, id));
                    self.enqueue(index, id, Delivery::Notice(Notice::View(Arc::clone(view))));
                    if let Some(epoch) = complete_epoch {
                        self.enqueue(index, id, Delivery::Notice(Notice::Complete(epoch)));
                    }
                }
            } else if let Some(mut thread) = process.threads.remove(&id) {
                if let Err(error) = thread.stop_service(process.read_monotonic_clock(now)) {
                    return self.handle_fatal_error(index, id, &error);
                }
                self.flush_outbox(index, id, thread.outbox)?;
                for delivery in thread.mailbox.take_deliveries().drain(..) {
                    if let Delivery::Message(sender, _) = delivery {
                        self.report_undeliverable(index, sender, id);
                    }
                }
            }
        }
        Ok(())
    }
}
