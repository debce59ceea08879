//! Opening and accepting connections, up to the end of their handshake.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use gyre_protocol::NodeId;
use mio::net::TcpStream;
use mio::{Interest, Token};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Connection, MAX_PENDING_HANDSHAKES, PeerState, RECONNECT_DELAY, Reactor, ReactorCommand, Timer,
};
use crate::PacketHandler;
use crate::frame::{FrameDecoder, FrameEncoder, MAX_RECORD_BYTES, Priority, RecordBuffer};
use crate::packet::{Handshake, Hello, decode_record, encode_record};
use crate::stream::PeerStream;

/// The time that name resolution, connecting and the handshake may take together.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
const MAX_HANDSHAKE_BYTES: usize = 1024;

/// A connection whose handshake has not finished.
pub struct PendingConnection {
    stream: PeerStream,
    encoder: FrameEncoder,
    decoder: FrameDecoder,
    /// The node that this side connected to; `None` if this side accepted the connection.
    pub target: Option<NodeId>,
}

/// Returns the delay after `timeout_count` consecutive handshakes have timed out. It doubles up to
/// [`CONNECT_TIMEOUT`], and `random_value` selects a point in its upper half, so that the nodes of a
/// mass start do not retry together.
fn compute_retry_delay(timeout_count: u32, random_value: u64) -> Duration {
    let max_delay = (RECONNECT_DELAY * (4 << timeout_count.min(8))).min(CONNECT_TIMEOUT);
    max_delay.mul_f64(0.5 + 0.5 * random_value as f64 / u64::MAX as f64)
}

impl PendingConnection {
    fn send_handshake(&mut self, handshake: &Handshake) -> io::Result<()> {
        let mut records = RecordBuffer::default();
        encode_record(&mut records, Priority::Urgent, handshake)?;
        self.encoder.append(&mut records);
        self.stream.write_frames(&mut self.encoder)
    }

    fn receive_handshake(&mut self, buffer: &mut [u8]) -> io::Result<Option<Handshake>> {
        loop {
            self.stream.write_frames(&mut self.encoder)?;
            if let Some(record) = self.decoder.next_record()? {
                return decode_record(&record).map(Some);
            }
            if self.stream.read_frames(buffer, &mut self.decoder)? == 0 {
                return Ok(None);
            }
        }
    }
}

impl Reactor {
    /// Starts connecting to `peer`, if records still wait for that.
    pub(super) fn connect(&mut self, peer: NodeId, handler: &mut impl PacketHandler) {
        match self.peers.get(&peer) {
            Some(&PeerState::Closed(retry_time)) if Instant::now() < retry_time => {
                self.timers.insert((retry_time, Timer::Connect(peer)));
                return;
            }
            Some(PeerState::Connecting(_) | PeerState::Established(_)) => return,
            _ if !self.transport.get_link(peer).lock().is_connecting() => return,
            _ => {}
        }
        let token = self.allocate_token();
        self.peers.insert(peer, PeerState::Connecting(token));
        let deadline = Instant::now() + CONNECT_TIMEOUT;
        self.timers
            .insert((deadline, Timer::ConnectTimeout(peer, token)));
        let result = match self.select_address(peer) {
            None => Err(io::Error::other("its address is unknown")),
            Some(peer_address) => match peer_address.parse() {
                Ok(address) => return self.open_socket(token, peer, Ok(address), handler),
                Err(_) => self.spawn_resolver(token, peer, peer_address),
            },
        };
        if let Err(error) = result {
            self.close_peer(peer, &error, handler);
        }
    }

    /// Ends the attempt `token` to connect to `peer`, and backs off if that node is reachable but overloaded.
    pub(super) fn handle_connect_timeout(
        &mut self,
        peer: NodeId,
        token: Token,
        handler: &mut impl PacketHandler,
    ) {
        let is_reachable =
            (self.pending_connections.get(&token)).is_some_and(|it| it.stream.is_connected());
        self.close_peer(peer, &ErrorKind::TimedOut.into(), handler);
        if is_reachable {
            let timeout_count = self.handshake_timeout_counts.entry(peer).or_default();
            *timeout_count = timeout_count.saturating_add(1);
            let random_value =
                xxh3_64_with_seed(&token.0.to_le_bytes(), self.last_stamp.incarnation);
            let retry_time = Instant::now() + compute_retry_delay(*timeout_count, random_value);
            self.peers.insert(peer, PeerState::Closed(retry_time));
        }
    }

    /// Resolves a host name on its own thread, because the lookup can block for seconds.
    fn spawn_resolver(&self, token: Token, peer: NodeId, peer_address: String) -> io::Result<()> {
        let commands = self.transport.commands.clone();
        let resolve = move || {
            let address = resolve_address(&peer_address);
            commands.send(ReactorCommand::Resolved(token, peer, address));
        };
        let builder = std::thread::Builder::new().name("resolver".to_owned());
        builder.spawn(resolve).map(drop)
    }

    pub(super) fn open_socket(
        &mut self,
        token: Token,
        peer: NodeId,
        address: io::Result<SocketAddr>,
        handler: &mut impl PacketHandler,
    ) {
        if self.is_connecting(peer, token)
            && let Err(error) = address
                .and_then(TcpStream::connect)
                .and_then(|socket| self.add_pending_connection(token, socket, Some(peer)))
        {
            self.close_peer(peer, &error, handler);
        }
    }

    pub(super) fn accept_connections(&mut self) {
        let shares = crate::DescriptorShares::from_process_limit();
        let max_pending_count = MAX_PENDING_HANDSHAKES.min(shares.peer_handshake_count);
        loop {
            match self.listener.accept() {
                Ok(_) if self.pending_connections.len() >= max_pending_count => {}
                Ok((socket, _)) => {
                    let token = self.allocate_token();
                    let deadline = Instant::now() + CONNECT_TIMEOUT;
                    self.timers.insert((deadline, Timer::AcceptTimeout(token)));
                    if let Err(error) = self.add_pending_connection(token, socket, None) {
                        tracing::debug!(%error, "cannot set up an accepted connection");
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection from another node");
                    self.timers
                        .insert((Instant::now() + RECONNECT_DELAY, Timer::Accept));
                    return;
                }
            }
        }
    }

    fn add_pending_connection(
        &mut self,
        token: Token,
        mut socket: TcpStream,
        target: Option<NodeId>,
    ) -> io::Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll
            .registry()
            .register(&mut socket, token, interest)?;
        let tls = self.tls.as_ref().map(|tls| match target {
            Some(_) => tls.create_client(),
            None => tls.create_server(),
        });
        let tls = tls.transpose().map_err(io::Error::other)?;
        let mut pending = PendingConnection {
            stream: PeerStream::new(socket, tls, self.metrics.clone())?,
            encoder: FrameEncoder::with_preamble(),
            decoder: FrameDecoder::new(MAX_HANDSHAKE_BYTES),
            target,
        };
        if let Some(peer) = target {
            pending.send_handshake(&self.create_hello(peer))?;
        }
        self.pending_connections.insert(token, pending);
        Ok(())
    }

    fn create_hello(&mut self, receiver: NodeId) -> Handshake {
        self.last_stamp.sequence += 1;
        Handshake::Hello(Hello {
            fingerprint: self.fingerprint,
            sender: self.node_id,
            receiver,
            stamp: self.last_stamp,
            address: self.own_address.clone(),
        })
    }

    pub(super) fn advance_handshake(
        &mut self,
        token: Token,
        mut pending: PendingConnection,
        handler: &mut impl PacketHandler,
    ) -> io::Result<()> {
        let hello = match pending.receive_handshake(&mut self.read_buffer)? {
            None => {
                self.pending_connections.insert(token, pending);
                return Ok(());
            }
            Some(Handshake::Hello(hello)) => hello,
            // The peer's connection takes over. If it never arrives, the attempt times out.
            Some(Handshake::Duplicate) => return Ok(()),
            Some(Handshake::Refused(reason)) => {
                return Err(io::Error::new(ErrorKind::InvalidData, reason));
            }
        };
        let peer = hello.sender;
        let validation = hello.validate(self.fingerprint, self.node_id);
        if let Err(reason) = validation.and_then(|()| self.check_single_address(&hello)) {
            pending.send_handshake(&Handshake::Refused(reason.clone()))?;
            return Err(io::Error::new(ErrorKind::InvalidData, reason));
        }
        match pending.target {
            Some(target) if target != peer => {
                let reason = format!("expected node {target}, but node {peer} answered");
                return Err(io::Error::new(ErrorKind::InvalidData, reason));
            }
            Some(_) => {}
            None if self.is_duplicate(&hello) => {
                return pending.send_handshake(&Handshake::Duplicate);
            }
            None => pending.send_handshake(&self.create_hello(peer))?,
        }
        if pending.encoder.pending_byte_count() > 0 {
            return Err(io::Error::other(
                "a new socket had no buffer space for the handshake",
            ));
        }
        self.establish(token, pending, &hello, handler);
        Ok(())
    }

    /// Fails while the sender of `hello` is connected from another address, so that a copy of a data
    /// directory cannot displace its original.
    fn check_single_address(&self, hello: &Hello) -> Result<(), String> {
        match self.get_connection(hello.sender) {
            Some(connection) if connection.peer_address != hello.address => Err(format!(
                "node {} is still connected from another address",
                hello.sender
            )),
            _ => Ok(()),
        }
    }

    /// Returns whether the accepted connection that sent `hello` loses to this node's own.
    ///
    /// When two nodes connect at once, the one with the smaller id keeps its connection, unless
    /// that goes to an address which the other has left.
    fn is_duplicate(&mut self, hello: &Hello) -> bool {
        match self.peers.get(&hello.sender) {
            Some(PeerState::Connecting(_)) => {
                self.node_id < hello.sender
                    && self.select_address(hello.sender).as_ref() == Some(&hello.address)
            }
            Some(PeerState::Established(token)) => hello
                .stamp
                .is_older_than(self.connections[token].peer_stamp),
            _ => false,
        }
    }

    fn establish(
        &mut self,
        token: Token,
        pending: PendingConnection,
        hello: &Hello,
        handler: &mut impl PacketHandler,
    ) {
        let peer = hello.sender;
        match self.peers.get(&peer) {
            Some(PeerState::Established(_)) => {
                self.close_peer(peer, &io::Error::other("the node has reconnected"), handler);
            }
            Some(PeerState::Connecting(token)) => drop(self.pending_connections.remove(token)),
            _ => {}
        }
        let PendingConnection {
            stream,
            mut decoder,
            ..
        } = pending;
        decoder.set_max_record_bytes(MAX_RECORD_BYTES);
        let link = self.transport.get_link(peer);
        link.lock().establish(stream);
        let peer_stamp = hello.stamp;
        self.connections.insert(
            token,
            Connection {
                peer,
                link,
                decoder,
                peer_stamp,
                peer_address: hello.address.clone(),
                received_addresses: Vec::new(),
                has_release_offer: false,
            },
        );
        self.peers.insert(peer, PeerState::Established(token));
        self.handshake_timeout_counts.remove(&peer);
        self.record_address(peer, hello.address.clone(), true);
        self.send_address_hints(peer);
        self.ready_sockets.push((token, false));
        handler.handle_connect(peer);
    }
}

/// Returns the first address of `host:port`, preferring IPv4. A node must listen on the address that
/// this returns, because the others connect to it.
pub fn resolve_address(address: impl ToSocketAddrs) -> io::Result<SocketAddr> {
    let first = address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    first.ok_or_else(|| io::Error::other("the host has no address"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_delay_doubles_up_to_the_connect_timeout() {
        let compute_range =
            |count| [0, u64::MAX].map(|it| compute_retry_delay(count, it).as_millis());
        assert_eq!(
            [1, 2, 3, 4, u32::MAX].map(compute_range),
            [
                [200, 400],
                [400, 800],
                [800, 1600],
                [1250, 2500],
                [1250, 2500]
            ]
        );
    }
}
