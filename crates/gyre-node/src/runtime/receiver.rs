//! What the network thread does with packets: it delivers them, or relays them if they are queries.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use gyre_protocol::execution::{ExchangeMessage, WorkerMessage};
use gyre_protocol::{
    Address, Envelope, Fatal, Lane, Message, NodeId, Notice, Reply, RequestId, ServiceId,
};
use gyre_transport::{Packet, PacketHandler};

use super::router::{Dispatcher, ServiceRouter};

/// A query that this node has sent to `target` on behalf of `origin`.
struct RelayedQuery {
    target: Address,
    origin: Address,
    origin_request_id: RequestId,
}

pub struct PacketReceiver {
    router: Arc<ServiceRouter>,
    dispatcher: Dispatcher,
    /// An entry needs no timeout, because a worker answers every query unless the connection closes.
    relayed_queries: HashMap<RequestId, RelayedQuery>,
}

impl PacketReceiver {
    pub fn new(router: Arc<ServiceRouter>) -> Self {
        Self {
            dispatcher: Dispatcher::new(Arc::clone(&router)),
            router,
            relayed_queries: HashMap::new(),
        }
    }

    fn send_message(&mut self, to: Address, message: Message) -> Result<(), Fatal> {
        let lane = Lane::Normal;
        (self.dispatcher).send(ServiceId::Gateway, Envelope { to, lane, message })
    }

    fn return_reply(&mut self, query: &RelayedQuery, reply: Reply) -> Result<(), Fatal> {
        let request_id = query.origin_request_id;
        self.send_message(query.origin, Message::Reply { request_id, reply })
    }

    /// Fails the relayed queries whose target satisfies `is_lost`.
    fn fail_relayed_queries(&mut self, is_lost: impl Fn(Address) -> bool) {
        let lost_queries = (self.relayed_queries).extract_if(|_, query| is_lost(query.target));
        for (_, query) in lost_queries.collect::<Vec<_>>() {
            (self.return_reply(&query, Reply::RelayFailed))
                .expect("an empty reply is within the size limit");
        }
    }
}

impl PacketHandler for PacketReceiver {
    fn handle_packet(&mut self, peer: NodeId, packet: Packet, byte_count: usize) -> io::Result<()> {
        let from = Address::new(peer, packet.from);
        if !packet.is_accepted_by(&self.router.history, peer) {
            let result = self.dispatcher.report_undeliverable(from, packet.to);
            return result.map_err(io::Error::other);
        }
        let result = match packet.message {
            None => {
                if packet.to == ServiceId::Gateway {
                    self.fail_relayed_queries(|target| target == from);
                }
                self.dispatcher.deliver_undeliverable(packet.to, from);
                Ok(())
            }
            Some(Message::RelayQuery {
                request_id: origin_request_id,
                target,
                epoch,
                request,
            }) => {
                let request_id = self.router.gateway.allocate_request_id();
                let query = RelayedQuery {
                    target,
                    origin: from,
                    origin_request_id,
                };
                self.relayed_queries.insert(request_id, query);
                let message = WorkerMessage::Query {
                    request_id,
                    epoch,
                    request,
                };
                self.send_message(target, message.into())
            }
            Some(Message::Reply { request_id, reply })
                if packet.to == ServiceId::Gateway
                    && let Some(query) = self.relayed_queries.remove(&request_id) =>
            {
                self.return_reply(&query, reply)
            }
            // The receiver's credit bounds these, and one round can exceed the mailbox's limit.
            Some(
                message @ Message::Worker(WorkerMessage::Exchange(ExchangeMessage::Batches {
                    ..
                })),
            ) => (self.dispatcher).deliver_message(from, packet.to, message, 0),
            Some(message) => {
                (self.dispatcher).deliver_message(from, packet.to, message, byte_count)
            }
        };
        result.map_err(io::Error::other)
    }

    fn handle_connect(&mut self, peer: NodeId) {
        self.dispatcher.publish(None, &Notice::PeerConnected(peer));
    }

    fn handle_disconnect(&mut self, peer: NodeId, is_released: bool) {
        let is_lost = |target: Address| target.node == peer;
        self.router.gateway.fail_requests(is_lost);
        (self.relayed_queries).retain(|_, query| query.origin.node != peer);
        self.fail_relayed_queries(is_lost);
        if is_released {
            (self.dispatcher).publish(None, &Notice::PeerReleased(peer));
        }
        let excluded_service = is_released.then_some(ServiceId::Control);
        (self.dispatcher).publish(excluded_service, &Notice::PeerDisconnected(peer));
    }

    fn finish_batch(&mut self) {
        self.dispatcher.flush();
    }

    fn handle_failure(&mut self, error: Fatal) {
        self.router.stop_node(error);
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use gyre_protocol::Delivery;
    use gyre_protocol::testing::build_cluster;
    use gyre_transport::{Transport, TransportConfig};

    use super::*;
    use crate::runtime::clock::SystemClock;
    use crate::runtime::mailbox::MAX_REMOTE_BYTES;

    /// Starts the routers and network threads of three nodes without services.
    fn start_routers() -> Vec<Arc<ServiceRouter>> {
        let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let mut cluster = build_cluster(3, 0, 3);
        for (initial_member, listener) in cluster.initial_members.iter_mut().zip(&listeners) {
            initial_member.peer_address = listener.local_addr().unwrap().to_string();
        }
        let start_router = |(id, listener)| {
            let config = TransportConfig {
                peer_address: String::new(),
                node_id: NodeId(id),
                incarnation: 1,
                cluster: Arc::new(cluster.clone()),
                listener,
                tls: None,
                metrics: Arc::default(),
            };
            let (transport, network_thread) = Transport::new(config).unwrap();
            let clock = Arc::new(SystemClock::start());
            let router = Arc::new(ServiceRouter::new(
                NodeId(id),
                Arc::default(),
                transport,
                clock,
            ));
            (network_thread.spawn(PacketReceiver::new(Arc::clone(&router)))).unwrap();
            router
        };
        (0..).zip(listeners).map(start_router).collect()
    }

    fn send_message(router: &Arc<ServiceRouter>, to: Address, message: Message) {
        let mut sender = PacketReceiver::new(Arc::clone(router));
        sender.send_message(to, message).unwrap();
        sender.finish_batch();
    }

    #[test]
    fn only_batches_may_exceed_the_limit_of_a_mailbox() {
        let routers = start_routers();
        let service = ServiceId::worker(0, 0);
        routers[0].open_mailbox(service, Vec::new());
        let mut receiver = PacketReceiver::new(Arc::clone(&routers[0]));
        let mut is_delivered = |message: ExchangeMessage| {
            let packet = Packet {
                history_id: None,
                from: ServiceId::worker(0, 1),
                to: service,
                message: Some(WorkerMessage::Exchange(message).into()),
            };
            (receiver.handle_packet(NodeId(1), packet, MAX_REMOTE_BYTES)).is_ok()
        };
        let create_batches = || ExchangeMessage::Batches {
            fragments: Default::default(),
            needs_credit: false,
            arrival_time: None,
        };
        assert_eq!([(); 3].map(|()| is_delivered(create_batches())), [true; 3]);
        let outcomes = [(); 3].map(|()| is_delivered(ExchangeMessage::Started));
        assert_eq!(outcomes, [true, true, false]);
        routers.iter().for_each(|router| router.transport.stop());
    }

    #[tokio::test]
    async fn message_of_another_history_is_not_delivered() {
        let routers = start_routers();
        for (router, history_id) in routers.iter().zip([7, 8, 8]) {
            router.history.adopt_id(history_id);
        }
        let target = Address::worker(NodeId(2), 0, 2);
        let mailbox = routers[2].open_mailbox(target.service, Vec::new());
        let send_query = |router: &Arc<ServiceRouter>, request_id| {
            let message = WorkerMessage::Query {
                request_id,
                epoch: None,
                request: Vec::new(),
            };
            send_message(router, target, message.into());
        };
        let mut request = routers[0].gateway.register_request(target);
        send_query(&routers[0], request.id);
        let timeout = std::time::Duration::from_secs(60);
        let reply = tokio::time::timeout(timeout, &mut request.receiver).await;
        assert!(matches!(reply, Ok(Err(_))), "{reply:?}");

        send_query(&routers[1], RequestId(0));
        let mut deliveries = Vec::new();
        mailbox.receive_all(&mut deliveries, None).unwrap();
        while !matches!(deliveries.last(), Some(Delivery::Message(..))) {
            deliveries.clear();
            mailbox.receive_all(&mut deliveries, None).unwrap();
        }
        for delivery in deliveries {
            assert!(!matches!(delivery, Delivery::Message(from, _) if from.node != NodeId(1)));
        }
        routers.iter().for_each(|router| router.transport.stop());
    }

    #[tokio::test]
    async fn relay_returns_the_reply_or_reports_its_loss() {
        let routers = start_routers();
        let relay = Address::gateway(NodeId(1));
        let send_query = || {
            let request = routers[0].gateway.register_request(relay);
            let message = Message::RelayQuery {
                request_id: request.id,
                target: Address::worker(NodeId(2), 0, 2),
                epoch: None,
                request: vec![7],
            };
            send_message(&routers[0], relay, message);
            request
        };
        let reply = (&mut send_query().receiver).await;
        assert!(matches!(reply, Ok(Reply::RelayFailed)), "{reply:?}");

        let mailbox = routers[2].open_mailbox(ServiceId::worker(0, 2), Vec::new());
        let (mut pending_request, mut deliveries) = (send_query(), Vec::new());
        mailbox.receive_all(&mut deliveries, None).unwrap();
        let Some(Delivery::Message(from, Message::Worker(message))) = deliveries.pop() else {
            panic!("the worker received no message");
        };
        let WorkerMessage::Query {
            request_id,
            request,
            ..
        } = message
        else {
            panic!("the worker received {message:?}");
        };
        let reply = Reply::Worker(Ok(request));
        send_message(&routers[2], from, Message::Reply { request_id, reply });
        let reply = (&mut pending_request.receiver).await;
        assert!(matches!(reply, Ok(Reply::Worker(Ok(bytes))) if bytes == [7]));

        let mut pending_request = send_query();
        mailbox.receive_all(&mut Vec::new(), None).unwrap();
        routers[2].transport.stop();
        let reply = (&mut pending_request.receiver).await;
        assert!(matches!(reply, Ok(Reply::RelayFailed)), "{reply:?}");
        routers.iter().for_each(|router| router.transport.stop());
    }
}
