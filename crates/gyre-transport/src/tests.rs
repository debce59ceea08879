//! Tests of the transport over loopback sockets.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use gyre_protocol::control::{ControlReply, EncodedSummary};
use gyre_protocol::{ClusterId, Message, NodeDescriptor, Reply, RequestId};

use super::*;
use crate::CertificateAuthority;

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, PartialEq)]
enum Event {
    Connected(NodeId),
    Disconnected(NodeId),
    Released(NodeId),
    Received { sequence: u64, length: usize },
}

impl PacketHandler for Sender<Event> {
    fn handle_packet(&mut self, _: NodeId, packet: Packet, _: usize) -> io::Result<()> {
        let Some(Message::Reply {
            reply: Reply::Control(Ok(ControlReply::Latest(Some(summary)))),
            ..
        }) = packet.message
        else {
            panic!("unexpected packet {packet:?}");
        };
        assert!(
            summary
                .payload
                .iter()
                .all(|&byte| byte == summary.epoch as u8)
        );
        _ = self.send(Event::Received {
            sequence: summary.epoch,
            length: summary.payload.len(),
        });
        Ok(())
    }

    fn handle_connect(&mut self, peer: NodeId) {
        _ = self.send(Event::Connected(peer));
    }

    fn handle_disconnect(&mut self, peer: NodeId, is_released: bool) {
        _ = self.send(if is_released {
            Event::Released(peer)
        } else {
            Event::Disconnected(peer)
        });
    }

    fn finish_batch(&mut self) {}

    fn handle_failure(&mut self, error: Fatal) {
        panic!("{error}");
    }
}

/// Two listening sockets, and a cluster whose initial members have their addresses.
struct Fixture {
    cluster: ClusterConfig,
    listeners: [TcpListener; 2],
}

impl Fixture {
    fn new() -> Self {
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let describe_node = |index: usize, host: &str| NodeDescriptor {
            id: NodeId(index as u32),
            peer_address: format!("{host}:{}", listeners[index].local_addr().unwrap().port()),
            http_address: String::new(),
            is_spare: false,
            zone: None,
        };
        let initial_members = vec![describe_node(0, "127.0.0.1"), describe_node(1, "localhost")];
        Self {
            cluster: ClusterConfig::generate(initial_members, 2, Vec::new()),
            listeners,
        }
    }

    fn start_endpoint(&self, index: usize, authority: Option<&CertificateAuthority>) -> Endpoint {
        let address = self.cluster.initial_members[index].peer_address.clone();
        let listener = self.listeners[index].try_clone().unwrap();
        self.start_endpoint_at(index, address, listener, authority)
    }

    fn start_endpoint_at(
        &self,
        index: usize,
        peer_address: String,
        listener: TcpListener,
        authority: Option<&CertificateAuthority>,
    ) -> Endpoint {
        let credentials = authority.map(|authority| authority.issue_credentials(&[]).unwrap());
        let metrics = Arc::new(Registry::default());
        let (transport, network_thread) = Transport::new(TransportConfig {
            peer_address,
            node_id: NodeId(index as u32),
            incarnation: rand::random(),
            cluster: Arc::new(self.cluster.clone()),
            listener,
            tls: credentials.map(|credentials| PeerTls::new(&credentials).unwrap()),
            metrics: Arc::clone(&metrics),
        })
        .unwrap();
        let (sender, events) = mpsc::channel();
        let thread = Some(network_thread.spawn(sender).unwrap());
        Endpoint {
            peer: NodeId((index == 0).into()),
            transport,
            thread,
            events,
            metrics,
        }
    }
}

struct Endpoint {
    peer: NodeId,
    transport: Arc<Transport>,
    thread: Option<JoinHandle<()>>,
    events: Receiver<Event>,
    metrics: Arc<Registry>,
}

impl Endpoint {
    /// Sends one packet per (lane, sequence, length) with a single flush.
    fn send_packets(&self, packets: impl IntoIterator<Item = (Lane, u64, usize)>) {
        let mut writer = PacketWriter::default();
        for (lane, sequence, length) in packets {
            let payload = vec![sequence as u8; length].into();
            let summary = EncodedSummary {
                epoch: sequence,
                sealed_at: 0,
                payload,
            };
            let reply = Reply::Control(Ok(ControlReply::Latest(Some(summary))));
            let message = Some(Message::Reply {
                request_id: RequestId(0),
                reply,
            });
            let packet = Packet {
                history_id: None,
                from: ServiceId::Log,
                to: ServiceId::Log,
                message,
            };
            writer.push(self.peer, lane, &packet).unwrap();
        }
        writer.flush(&self.transport);
    }

    #[track_caller]
    fn expect_event(&self, expected: Event) {
        assert_eq!(self.events.recv_timeout(TIMEOUT), Ok(expected));
    }

    #[track_caller]
    fn expect_refusal(&self) {
        self.send_packets([(Lane::Normal, 0, 1)]);
        self.expect_event(Event::Disconnected(self.peer));
    }

    fn connect_to(&self, other: &Self) {
        self.send_packets([(Lane::Normal, 0, 1)]);
        self.expect_event(Event::Connected(self.peer));
        other.expect_event(Event::Connected(other.peer));
        other.expect_event(Event::Received {
            sequence: 0,
            length: 1,
        });
    }
}

impl Drop for Endpoint {
    fn drop(&mut self) {
        self.transport.stop();
        self.thread.take().unwrap().join().unwrap();
    }
}

#[test]
fn simultaneous_senders_share_one_connection_and_lose_nothing() {
    let authority = CertificateAuthority::generate().unwrap();
    for attempt in 0..60 {
        let fixture = Fixture::new();
        let authority = (attempt % 2 == 0).then_some(&authority);
        let endpoints = [0, 1].map(|index| fixture.start_endpoint(index, authority));
        let get_length = |sequence: u64| if sequence % 10 == 3 { 700_000 } else { 100 };
        for sequence in 0..40 {
            for endpoint in &endpoints {
                endpoint.send_packets([(Lane::Normal, sequence, get_length(sequence))]);
            }
        }
        for endpoint in &endpoints {
            endpoint.expect_event(Event::Connected(endpoint.peer));
            for sequence in 0..40 {
                endpoint.expect_event(Event::Received {
                    sequence,
                    length: get_length(sequence),
                });
            }
        }
    }
}

#[test]
fn idle_connection_is_released_once_neither_node_needs_it() {
    let fixture = Fixture::new();
    let [first, second] = [0, 1].map(|index| fixture.start_endpoint(index, None));
    first.connect_to(&second);
    second.transport.set_needed_peers([second.peer].into());
    first.transport.set_needed_peers([].into());
    assert!(first.events.recv_timeout(Duration::from_secs(1)).is_err());

    second.transport.set_needed_peers([].into());
    for endpoint in [&first, &second] {
        endpoint.expect_event(Event::Released(endpoint.peer));
    }
    first.connect_to(&second);
}

#[test]
fn normal_packet_passes_queued_bulk_packet() {
    let fixture = Fixture::new();
    let [sender, receiver] = [0, 1].map(|index| fixture.start_endpoint(index, None));
    sender.connect_to(&receiver);
    sender.send_packets([(Lane::Bulk, 1, 20 << 20), (Lane::Normal, 2, 10)]);
    receiver.expect_event(Event::Received {
        sequence: 2,
        length: 10,
    });
    receiver.expect_event(Event::Received {
        sequence: 1,
        length: 20 << 20,
    });
}

#[test]
fn burst_above_the_queue_limit_is_delivered() {
    let (packet_count, length) = (300, 1 << 20);
    let fixture = Fixture::new();
    let [sender, receiver] = [0, 1].map(|index| fixture.start_endpoint(index, None));
    sender.connect_to(&receiver);
    sender.send_packets((0..packet_count).map(|sequence| (Lane::Bulk, sequence, length)));
    for sequence in 0..packet_count {
        receiver.expect_event(Event::Received { sequence, length });
    }
}

#[test]
fn flush_of_many_packets_is_one_socket_write() {
    for authority in [None, Some(&CertificateAuthority::generate().unwrap())] {
        let fixture = Fixture::new();
        let [sender, receiver] = [0, 1].map(|index| fixture.start_endpoint(index, authority));
        sender.connect_to(&receiver);
        // The network thread counts its write before it releases the link.
        drop(sender.transport.get_link(sender.peer).lock());
        let write_count = sender.metrics.register_counter("socket_writes", "", &[]);
        let initial_write_count = write_count.get();
        sender.send_packets((0..100).map(|sequence| (Lane::Normal, sequence, 200)));
        assert_eq!(write_count.get() - initial_write_count, 1);
    }
}

#[test]
fn restarted_peer_is_reported_and_reachable_again() {
    let fixture = Fixture::new();
    let [first, second] = [0, 1].map(|index| fixture.start_endpoint(index, None));
    first.connect_to(&second);
    drop(second);
    first.expect_event(Event::Disconnected(NodeId(1)));
    first.connect_to(&fixture.start_endpoint(1, None));
}

#[test]
fn peer_connects_from_a_new_address_while_its_former_one_is_silent() {
    let (fixture, former_listener) = (Fixture::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let [endpoint, moved_endpoint] = [0, 1].map(|index| fixture.start_endpoint(index, None));
    let former_address = former_listener.local_addr().unwrap().to_string();
    endpoint.transport.add_peer(NodeId(1), &former_address);
    endpoint.send_packets([(Lane::Normal, 0, 8)]);
    let _unanswered_connection = former_listener.accept().unwrap();
    moved_endpoint.connect_to(&endpoint);
}

#[test]
fn moved_nodes_find_each_other_through_a_common_peer() {
    let mut fixture = Fixture::new();
    let mut third_member = fixture.cluster.initial_members[0].clone();
    third_member.id = NodeId(2);
    fixture.cluster.initial_members.push(third_member);
    let common_peer = fixture.start_endpoint(0, None);
    // The address that the moved nodes know of each other is now node 0's.
    fixture.cluster.initial_members[1].peer_address =
        fixture.cluster.initial_members[0].peer_address.clone();
    let [_first, mut second] = [1, 2].map(|index| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let endpoint = fixture.start_endpoint_at(index, address, listener, None);
        endpoint.send_packets([(Lane::Normal, 0, 1)]);
        endpoint.expect_event(Event::Connected(NodeId(0)));
        endpoint
    });
    second.peer = NodeId(1);
    let is_connected = (0..10).any(|_| {
        second.send_packets([(Lane::Normal, 0, 1)]);
        second.events.recv_timeout(TIMEOUT) == Ok(Event::Connected(NodeId(1)))
    });
    assert!(is_connected);
    drop(common_peer);
}

#[test]
fn unresponsive_peer_is_reported_and_retried_after_a_delay() {
    let fixture = Fixture::new();
    let endpoint = fixture.start_endpoint(0, None);
    let start_time = Instant::now();
    endpoint.expect_refusal();
    endpoint.send_packets([(Lane::Normal, 0, 1)]);
    let _attempts = [(); 2].map(|()| fixture.listeners[1].accept().unwrap());
    assert!(start_time.elapsed() >= Duration::from_millis(2700));
}

#[test]
fn abandoned_handshake_is_not_answered() {
    let (fixture, authority) = (Fixture::new(), CertificateAuthority::generate().unwrap());
    // The attempt stays in the backlog of the listener.
    let client = fixture.start_endpoint(0, Some(&authority));
    client.expect_refusal();
    let server = fixture.start_endpoint(1, Some(&authority));
    let read_count = server.metrics.register_counter("socket_reads", "", &[]);
    assert!(
        server
            .events
            .recv_timeout(Duration::from_millis(300))
            .is_err()
    );
    assert_eq!(read_count.get(), 0);
    client.connect_to(&server);
}

#[test]
fn node_of_another_cluster_or_job_is_refused() {
    let mut fixture = Fixture::new();
    let member = fixture.start_endpoint(0, None);
    fixture
        .cluster
        .job_identity
        .push(("rank.iterations".to_owned(), "5".to_owned()));
    fixture.start_endpoint(1, None).expect_refusal();
    fixture.cluster.job_identity.clear();
    fixture.cluster.cluster_id = ClusterId(!fixture.cluster.cluster_id.0);
    fixture.start_endpoint(1, None).expect_refusal();
    assert!(member.events.try_recv().is_err());
}

#[test]
fn node_without_the_clusters_certificate_is_refused() {
    let fixture = Fixture::new();
    let member = fixture.start_endpoint(0, Some(&CertificateAuthority::generate().unwrap()));
    fixture.start_endpoint(1, None).expect_refusal();
    let stranger = fixture.start_endpoint(1, Some(&CertificateAuthority::generate().unwrap()));
    stranger.expect_refusal();
    assert!(member.events.try_recv().is_err());
    member.expect_refusal();
}

#[test]
fn http_request_to_the_peer_port_is_closed_without_affecting_peers() {
    let fixture = Fixture::new();
    let [first, second] = [0, 1].map(|index| fixture.start_endpoint(index, None));
    let mut socket = TcpStream::connect(fixture.listeners[0].local_addr().unwrap()).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    socket.read_to_end(&mut Vec::new()).unwrap();
    first.connect_to(&second);
}
