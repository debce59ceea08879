//! Connections between nodes.
//!
//! Two nodes share one TCP connection, which the first message opens. A service's thread encodes
//! its messages and writes them to the socket itself. One network thread does everything that
//! would block it: connecting, reading, and writing what did not fit.

mod credentials;
mod descriptors;
mod frame;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod link;
mod packet;
mod reactor;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::thread::JoinHandle;

use parking_lot::{Mutex, RwLock};

pub use self::credentials::{
    CertificateAuthority, Credentials, CredentialsError, PeerTls, is_certificate_trusted,
};
pub use self::descriptors::DescriptorShares;
pub use self::frame::Priority;
use self::frame::RecordBuffer;
use self::link::PeerLink;
pub use self::packet::Packet;
use self::packet::Record;
pub use self::reactor::resolve_address;
use gyre_protocol::metrics::{Metric, Registry};
use gyre_protocol::{ClusterConfig, Fatal, Lane, NodeId, ServiceId};

use self::reactor::{CommandSender, Reactor, ReactorCommand};

/// The name of the thread that connects, reads and finishes writes.
pub const NETWORK_THREAD_NAME: &str = "network";

/// Consumes what the network thread receives. No method may block.
pub trait PacketHandler: Send + 'static {
    /// Handles a packet that took `byte_count` bytes. An error closes the connection.
    fn handle_packet(&mut self, peer: NodeId, packet: Packet, byte_count: usize) -> io::Result<()>;

    /// Handles a new connection, before any of its packets.
    fn handle_connect(&mut self, peer: NodeId);

    /// Handles a closed connection or a failed attempt to connect. With `is_released`, the connection was
    /// idle and unneeded, so its end is no sign of a failure.
    fn handle_disconnect(&mut self, peer: NodeId, is_released: bool);

    /// Called when the network thread has nothing more to deliver for now.
    fn finish_batch(&mut self);

    /// Handles an error after which the network thread stops.
    fn handle_failure(&mut self, error: Fatal);
}

/// What a node needs in order to talk to the others.
#[allow(missing_docs, reason = "the other fields are described by their names")]
pub struct TransportConfig {
    pub node_id: NodeId,
    pub incarnation: u64,
    /// The `host:port` at which the other nodes reach `listener`.
    pub peer_address: String,
    pub cluster: Arc<ClusterConfig>,
    pub listener: TcpListener,
    pub tls: Option<PeerTls>,
    pub metrics: Arc<Registry>,
}

/// The sending side of a node's connections.
pub struct Transport {
    links: RwLock<HashMap<NodeId, Arc<Mutex<PeerLink>>>>,
    peer_addresses: RwLock<HashMap<NodeId, String>>,
    /// See [`Self::set_needed_peers`]. `None` stands for all nodes.
    needed_peers: RwLock<Option<BTreeSet<NodeId>>>,
    commands: CommandSender,
    traffic: [TrafficMetrics; TRAFFIC_CLASSES.len()],
}

/// The receiving side of a node's connections, before its thread is started.
pub struct NetworkThread(Reactor);

impl Transport {
    /// Creates both sides. The initial members' addresses are known from the start.
    pub fn new(config: TransportConfig) -> io::Result<(Arc<Self>, NetworkThread)> {
        let poll = mio::Poll::new()?;
        let (commands, command_receiver) = CommandSender::new(&poll)?;
        let initial_members = config.cluster.initial_members.iter();
        let peer_addresses = initial_members.map(|node| (node.id, node.peer_address.clone()));
        let transport = Arc::new(Self {
            links: RwLock::default(),
            needed_peers: RwLock::default(),
            peer_addresses: RwLock::new(peer_addresses.collect()),
            commands,
            traffic: TRAFFIC_CLASSES.map(|class| TrafficMetrics::register(&config.metrics, class)),
        });
        let reactor = Reactor::new(config, poll, command_receiver, Arc::clone(&transport))?;
        Ok((transport, NetworkThread(reactor)))
    }

    /// Records the address of `peer` for the next connection.
    pub fn add_peer(&self, peer: NodeId, peer_address: &str) {
        (self.peer_addresses.write()).insert(peer, peer_address.to_owned());
    }

    /// Lets the connections to all nodes other than `peers` be closed while they are idle.
    pub fn set_needed_peers(&self, peers: BTreeSet<NodeId>) {
        *self.needed_peers.write() = Some(peers);
    }

    fn is_needed(&self, peer: NodeId) -> bool {
        (self.needed_peers.read().as_ref()).is_none_or(|peers| peers.contains(&peer))
    }

    /// Closes all connections and ends the network thread.
    pub fn stop(&self) {
        self.commands.send(ReactorCommand::Stop);
    }

    /// Writes the records that are queued for `peer`, without blocking.
    pub fn write_queue(&self, peer: NodeId) {
        let request = self.get_link(peer).lock().send();
        if let Some(request) = request {
            self.commands.send(ReactorCommand::Link(peer, request));
        }
    }

    fn get_link(&self, peer: NodeId) -> Arc<Mutex<PeerLink>> {
        if let Some(link) = self.links.read().get(&peer) {
            return Arc::clone(link);
        }
        Arc::clone(self.links.write().entry(peer).or_default())
    }
}

impl NetworkThread {
    /// Starts delivering to `handler`, until [`Transport::stop`].
    pub fn spawn(self, handler: impl PacketHandler) -> io::Result<JoinHandle<()>> {
        self.spawn_with(handler, |run| run())
    }

    /// Like [`Self::spawn`], but the new thread passes its event loop to `wrapper`, which must call it.
    pub fn spawn_with(
        self,
        handler: impl PacketHandler,
        wrapper: impl FnOnce(Box<dyn FnOnce()>) + Send + 'static,
    ) -> io::Result<JoinHandle<()>> {
        let builder = std::thread::Builder::new().name(NETWORK_THREAD_NAME.to_owned());
        builder.spawn(move || wrapper(Box::new(move || self.0.run(handler))))
    }
}

/// Collects one thread's packets, so that each peer gets one write per flush.
#[derive(Default)]
pub struct PacketWriter {
    /// The first `peer_count` entries are in use. The others keep their buffers for reuse.
    buffers: Vec<(NodeId, RecordBuffer)>,
    peer_count: usize,
    /// The messages and bytes of each class since the last flush. The metrics are shared by all threads.
    traffic: [(u64, u64); TRAFFIC_CLASSES.len()],
}

impl PacketWriter {
    /// Encodes `packet` for `peer`.
    ///
    /// # Errors
    ///
    /// Returns an error if the packet exceeds the size limit, which is a bug in its sender.
    pub fn push(&mut self, peer: NodeId, lane: Lane, packet: &Packet) -> Result<(), Fatal> {
        let priority = packet.get_priority(lane);
        let byte_count =
            packet::encode_record(self.get_buffer(peer), priority, &Record::Packet(packet))
                .map_err(|error| Fatal::new(format!("message to {}: {error}", packet.to)))?;
        let traffic = &mut self.traffic[classify_packet(packet)];
        *traffic = (traffic.0 + 1, traffic.1 + byte_count as u64);
        Ok(())
    }

    /// Sends everything that was pushed, without blocking.
    pub fn flush(&mut self, transport: &Transport) {
        for peer in self.enqueue(transport) {
            transport.write_queue(peer);
        }
    }

    /// Queues everything that was pushed, and returns the peers that need a
    /// [`Transport::write_queue`]. Any other thread's write to such a peer carries it too.
    pub fn enqueue(&mut self, transport: &Transport) -> Vec<NodeId> {
        let traffic = std::mem::take(&mut self.traffic);
        for (metrics, (message_count, byte_count)) in transport.traffic.iter().zip(traffic) {
            if message_count > 0 {
                metrics.message_count.add(message_count);
                metrics.byte_count.add(byte_count);
            }
        }
        let buffers = &mut self.buffers[..std::mem::take(&mut self.peer_count)];
        for (peer, records) in &mut *buffers {
            transport.get_link(*peer).lock().enqueue(records);
        }
        buffers.iter().map(|(peer, _)| *peer).collect()
    }

    fn get_buffer(&mut self, peer: NodeId) -> &mut RecordBuffer {
        let used_buffers = &self.buffers[..self.peer_count];
        let index = used_buffers.iter().rposition(|(id, _)| *id == peer);
        let index = index.unwrap_or_else(|| {
            match self.buffers.get_mut(self.peer_count) {
                Some((id, _)) => *id = peer,
                None => self.buffers.push((peer, RecordBuffer::default())),
            }
            self.peer_count += 1;
            self.peer_count - 1
        });
        &mut self.buffers[index].1
    }
}

const TRAFFIC_CLASSES: [&str; 5] = ["query", "control", "checkpoint", "log", "dataflow"];

/// Returns the index of the packet's class in [`TRAFFIC_CLASSES`].
fn classify_packet(packet: &Packet) -> usize {
    let classify_service = |service| match service {
        ServiceId::Gateway => 0,
        ServiceId::Control => 1,
        ServiceId::Store => 2,
        ServiceId::Log => 3,
        ServiceId::Worker(_) => 4,
    };
    classify_service(packet.from).min(classify_service(packet.to))
}

struct TrafficMetrics {
    message_count: Metric,
    byte_count: Metric,
}

impl TrafficMetrics {
    fn register(registry: &Registry, class: &str) -> Self {
        let register = |name, help| registry.register_counter(name, help, &[("class", class)]);
        Self {
            message_count: register("sent_messages", "Messages sent to other nodes."),
            byte_count: register(
                "sent_bytes",
                "Encoded bytes of messages sent to other nodes.",
            ),
        }
    }
}
