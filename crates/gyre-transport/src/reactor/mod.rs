//! The network thread: an event loop that opens, accepts, reads and closes connections.

mod addresses;
mod handshake;
mod release;
mod warnings;

use std::collections::{BTreeSet, HashMap};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token, Waker};
use parking_lot::Mutex;

use self::handshake::PendingConnection;
pub use self::handshake::resolve_address;
use gyre_protocol::{Fatal, NodeId};

use super::frame::FrameDecoder;
use super::link::{LinkRequest, PeerLink};
use super::packet::{ClusterFingerprint, HandshakeStamp, Record, decode_record};
use super::stream::SocketMetrics;
use super::{PacketHandler, Transport, TransportConfig};
use crate::PeerTls;

const WAKER: Token = Token(0);
const LISTENER: Token = Token(1);

/// The least time between a failed attempt to connect and the next one.
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// A refusal, such as by the successor of a wiped node, lasts until an operator acts.
const RECONNECT_DELAY_AFTER_REFUSAL: Duration = Duration::from_secs(1);
/// The most connections that may be in their handshake when another is accepted.
const MAX_PENDING_HANDSHAKES: usize = 2048;
const READ_BUFFER_BYTES: usize = 256 << 10;

/// A request from another thread.
pub enum ReactorCommand {
    Link(NodeId, LinkRequest),
    Resolved(Token, NodeId, io::Result<SocketAddr>),
    Stop,
}

/// Sends [`ReactorCommand`]s and wakes the network thread.
#[derive(Clone)]
pub struct CommandSender {
    sender: Sender<ReactorCommand>,
    waker: Arc<Waker>,
}

impl CommandSender {
    pub fn new(poll: &Poll) -> io::Result<(Self, Receiver<ReactorCommand>)> {
        let (sender, receiver) = mpsc::channel();
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        Ok((Self { sender, waker }, receiver))
    }

    /// Sends `command`, unless the network thread has stopped.
    pub fn send(&self, command: ReactorCommand) {
        if self.sender.send(command).is_ok() {
            self.waker
                .wake()
                .expect("an event file descriptor is always writable");
        }
    }
}

/// The receiving side of an established connection. Its stream is in the link.
struct Connection {
    peer: NodeId,
    link: Arc<Mutex<PeerLink>>,
    decoder: FrameDecoder,
    peer_stamp: HandshakeStamp,
    peer_address: String,
    /// The contents of the [`Record::Addresses`] that the reactor has yet to record.
    received_addresses: Vec<(NodeId, String)>,
    /// Whether the peer has offered to release the connection, and has no answer yet.
    has_release_offer: bool,
}

impl Connection {
    /// Reads once, continues writing, delivers the packets, and returns the bytes read.
    fn transfer(
        &mut self,
        buffer: &mut [u8],
        handler: &mut impl PacketHandler,
    ) -> io::Result<usize> {
        let result = {
            let mut link = self.link.lock();
            match link.stream_mut() {
                Some(stream) => (stream.read_frames(buffer, &mut self.decoder))
                    .and_then(|byte_count| link.flush().map(|()| byte_count)),
                None => Ok(0),
            }
        };
        let mut has_packets = false;
        while let Some(record) = self.decoder.next_record()? {
            self.has_release_offer = record.is_empty();
            if !record.is_empty() {
                if !std::mem::replace(&mut has_packets, true) {
                    self.link.lock().record_usage();
                }
                match decode_record(&record)? {
                    Record::Packet(packet) => {
                        handler.handle_packet(self.peer, packet, record.len())?
                    }
                    Record::Addresses(addresses) => self.received_addresses.extend(addresses),
                }
            }
        }
        result
    }
}

/// The state of the connection to one peer. A token identifies one attempt and its socket.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PeerState {
    /// The last connection ended, and the next attempt may start at this time.
    Closed(Instant),
    Connecting(Token),
    Established(Token),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Connect(NodeId),
    ConnectTimeout(NodeId, Token),
    AcceptTimeout(Token),
    Accept,
    Release,
}

/// The state of the network thread.
pub struct Reactor {
    node_id: NodeId,
    fingerprint: ClusterFingerprint,
    last_stamp: HandshakeStamp,
    own_address: String,
    address_hints: addresses::AddressHints,
    /// The consecutive attempts in which a peer has accepted the socket, but not finished the handshake.
    handshake_timeout_counts: HashMap<NodeId, u32>,
    tls: Option<PeerTls>,
    metrics: SocketMetrics,
    transport: Arc<Transport>,
    poll: Poll,
    listener: TcpListener,
    commands: Receiver<ReactorCommand>,
    last_token: Token,
    peers: HashMap<NodeId, PeerState>,
    pending_connections: HashMap<Token, PendingConnection>,
    handshake_warnings: warnings::WarningFilter,
    connections: HashMap<Token, Connection>,
    timers: BTreeSet<(Instant, Timer)>,
    /// Sockets to service without a new event, each with whether the peer has closed it.
    ready_sockets: Vec<(Token, bool)>,
    read_buffer: Vec<u8>,
}

impl Reactor {
    pub fn new(
        config: TransportConfig,
        poll: Poll,
        commands: Receiver<ReactorCommand>,
        transport: Arc<Transport>,
    ) -> io::Result<Self> {
        config.listener.set_nonblocking(true)?;
        socket2::SockRef::from(&config.listener).listen(MAX_PENDING_HANDSHAKES as i32)?;
        let mut listener = TcpListener::from_std(config.listener);
        poll.registry()
            .register(&mut listener, LISTENER, Interest::READABLE)?;
        Ok(Self {
            node_id: config.node_id,
            fingerprint: ClusterFingerprint::new(&config.cluster),
            last_stamp: HandshakeStamp {
                incarnation: config.incarnation,
                sequence: 0,
            },
            own_address: config.peer_address,
            address_hints: addresses::AddressHints::default(),
            handshake_timeout_counts: HashMap::new(),
            tls: config.tls,
            metrics: SocketMetrics::register(&config.metrics),
            transport,
            poll,
            listener,
            commands,
            last_token: LISTENER,
            peers: HashMap::new(),
            pending_connections: HashMap::new(),
            handshake_warnings: warnings::WarningFilter::default(),
            connections: HashMap::new(),
            timers: BTreeSet::from([(Instant::now(), Timer::Release)]),
            ready_sockets: Vec::new(),
            read_buffer: vec![0; READ_BUFFER_BYTES],
        })
    }

    /// Runs the event loop until [`ReactorCommand::Stop`], and closes all connections.
    pub fn run(mut self, mut handler: impl PacketHandler) {
        let run_loop = || self.run_loop(&mut handler).map_err(Fatal::from);
        if let Err(error) = Fatal::catch_panic(run_loop) {
            handler.handle_failure(Fatal::new(format!("network thread: {error}")));
        }
        for connection in self.connections.values() {
            *connection.link.lock() = PeerLink::default();
        }
    }

    fn run_loop(&mut self, handler: &mut impl PacketHandler) -> io::Result<()> {
        let mut events = Events::with_capacity(1024);
        let mut ready_sockets = Vec::new();
        loop {
            let timeout = match self.timers.first() {
                _ if !self.ready_sockets.is_empty() => Some(Duration::ZERO),
                Some((deadline, _)) => Some(deadline.saturating_duration_since(Instant::now())),
                None => None,
            };
            match self.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result?,
            }
            ready_sockets.append(&mut self.ready_sockets);
            for event in &events {
                match event.token() {
                    WAKER => {}
                    LISTENER => self.accept_connections(),
                    token => ready_sockets.push((token, event.is_read_closed())),
                }
            }
            ready_sockets.sort_unstable_by_key(|&(token, is_closed)| (token, !is_closed));
            ready_sockets.dedup_by_key(|(token, _)| *token);
            for (token, is_closed) in ready_sockets.drain(..) {
                self.service_socket(token, is_closed, handler);
            }
            while let Ok(command) = self.commands.try_recv() {
                match command {
                    ReactorCommand::Link(peer, LinkRequest::Connect) => self.connect(peer, handler),
                    ReactorCommand::Link(peer, LinkRequest::Close) => {
                        self.close_if_failed(peer, handler)
                    }
                    ReactorCommand::Resolved(token, peer, address) => {
                        self.open_socket(token, peer, address, handler);
                    }
                    ReactorCommand::Stop => return Ok(()),
                }
            }
            self.run_timers(handler);
            handler.finish_batch();
            gyre_protocol::memory::serve_release_request();
        }
    }

    fn run_timers(&mut self, handler: &mut impl PacketHandler) {
        while let Some(&(deadline, timer)) = self.timers.first()
            && deadline <= Instant::now()
        {
            self.timers.pop_first();
            match timer {
                Timer::Connect(peer) => self.connect(peer, handler),
                Timer::ConnectTimeout(peer, token) if self.is_connecting(peer, token) => {
                    self.handle_connect_timeout(peer, token, handler);
                }
                Timer::ConnectTimeout(..) => {}
                Timer::AcceptTimeout(token) => drop(self.pending_connections.remove(&token)),
                Timer::Accept => self.accept_connections(),
                Timer::Release => self.offer_releases(),
            }
        }
    }

    fn is_connecting(&self, peer: NodeId, token: Token) -> bool {
        self.peers.get(&peer) == Some(&PeerState::Connecting(token))
    }

    fn get_connection(&self, peer: NodeId) -> Option<&Connection> {
        match self.peers.get(&peer)? {
            PeerState::Established(token) => self.connections.get(token),
            _ => None,
        }
    }

    fn allocate_token(&mut self) -> Token {
        self.last_token.0 += 1;
        self.last_token
    }

    /// Writes and reads a socket once. A socket with more input is serviced again after the others.
    fn service_socket(&mut self, token: Token, is_closed: bool, handler: &mut impl PacketHandler) {
        let (peer, result) = if let Some(connection) = self.connections.get_mut(&token) {
            let (peer, result) = (
                connection.peer,
                connection.transfer(&mut self.read_buffer, handler),
            );
            let addresses = std::mem::take(&mut connection.received_addresses);
            if std::mem::take(&mut connection.has_release_offer) && result.is_ok() {
                self.answer_release_offer(peer, handler);
            }
            for (node, address) in addresses {
                self.record_address(node, address, false);
            }
            (Some(peer), result)
        } else if let Some(pending) = self.pending_connections.remove(&token) {
            // An overloaded node must not spend its time on handshakes that their clients have abandoned.
            if is_closed && pending.target.is_none() {
                return;
            }
            (
                pending.target,
                self.advance_handshake(token, pending, handler).map(|()| 0),
            )
        } else {
            return;
        };
        match (result, peer) {
            // A short read has drained the socket, which saves a call that would block.
            (Ok(byte_count), _) if byte_count < READ_BUFFER_BYTES && !is_closed => {}
            (Ok(_), _) => self.ready_sockets.push((token, is_closed)),
            (Err(error), Some(peer)) => self.close_peer(peer, &error, handler),
            (Err(error), None) if error.kind() == ErrorKind::InvalidData => {
                if self
                    .handshake_warnings
                    .admit_warning(Instant::now(), &error)
                {
                    tracing::warn!(%error, "refused a connection to the peer port");
                }
            }
            (Err(error), None) => tracing::debug!(%error, "an incoming handshake failed"),
        }
    }

    fn close_if_failed(&mut self, peer: NodeId, handler: &mut impl PacketHandler) {
        let link = self.transport.get_link(peer);
        let failure = link.lock().failure().map(ToString::to_string);
        if let Some(failure) = failure {
            self.close_peer(peer, &io::Error::other(failure), handler);
        }
    }

    /// Ends the connection or the attempt, and discards the records that wait for it.
    fn close_peer(&mut self, peer: NodeId, error: &io::Error, handler: &mut impl PacketHandler) {
        let link = std::mem::take(&mut *self.transport.get_link(peer).lock());
        let closed = PeerState::Closed(Instant::now() + RECONNECT_DELAY);
        match self.peers.insert(peer, closed) {
            Some(PeerState::Established(token)) => {
                if !link.is_released() {
                    tracing::info!(%peer, %error, "lost the connection to a node");
                }
                self.connections.remove(&token);
            }
            Some(PeerState::Connecting(token)) => {
                if error.kind() == ErrorKind::InvalidData {
                    let retry_time = Instant::now() + RECONNECT_DELAY_AFTER_REFUSAL;
                    self.peers.insert(peer, PeerState::Closed(retry_time));
                    if self.handshake_warnings.admit_warning(Instant::now(), error) {
                        tracing::warn!(%peer, %error, "the handshake with a node failed");
                    }
                }
                self.pending_connections.remove(&token);
                self.address_hints.record_failed_attempt(peer);
            }
            _ => {}
        }
        handler.handle_disconnect(peer, link.is_released());
    }
}
