//! One message to and from each neighbor, over TCP or over UDP without retransmission.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

use mio::{Events, Interest, Poll, Token};

const MAX_MESSAGE_LENGTH: usize = 59_000;
const DATAGRAM_TOKEN: Token = Token(usize::MAX);
const DATAGRAM_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Protocol {
    Tcp,
    Udp,
}

struct Peer {
    address: SocketAddr,
    stream: mio::net::TcpStream,
    input: Vec<u8>,
    /// The messages received minus those sent.
    surplus: i64,
}

pub struct Network {
    index: usize,
    poll: Poll,
    socket: mio::net::UdpSocket,
    peers: HashMap<usize, Peer>,
    buffer: Vec<u8>,
    pub lost_count: usize,
}

impl Network {
    /// Connects to the `neighbors` with lower indexes, and accepts the others.
    pub fn connect(
        index: usize,
        neighbors: &[usize],
        port: u16,
        get_address: impl Fn(usize) -> String,
    ) -> io::Result<Self> {
        let local_address = SocketAddr::from(([0; 4], port));
        let poll = Poll::new()?;
        let mut socket = mio::net::UdpSocket::bind(local_address)?;
        (poll.registry()).register(&mut socket, DATAGRAM_TOKEN, Interest::READABLE)?;
        let listener = TcpListener::bind(local_address)?;
        let mut streams = Vec::new();
        for &host in neighbors.iter().filter(|&&host| host < index) {
            let mut stream = loop {
                match TcpStream::connect(get_address(host)) {
                    Ok(stream) => break stream,
                    Err(_) => std::thread::sleep(Duration::from_secs(1)),
                }
            };
            stream.write_all(&(index as u32).to_le_bytes())?;
            streams.push((host, stream));
        }
        while streams.len() < neighbors.len() {
            let mut stream = listener.accept()?.0;
            let mut host = [0; 4];
            stream.read_exact(&mut host)?;
            streams.push((u32::from_le_bytes(host) as usize, stream));
        }
        let mut peers = HashMap::new();
        for (host, stream) in streams {
            stream.set_nodelay(true)?;
            stream.set_nonblocking(true)?;
            let mut stream = mio::net::TcpStream::from_std(stream);
            (poll.registry()).register(&mut stream, Token(host), Interest::READABLE)?;
            let address = get_address(host).to_socket_addrs()?.next();
            let peer = Peer {
                address: address.ok_or(ErrorKind::NotFound)?,
                stream,
                input: Vec::new(),
                surplus: 0,
            };
            peers.insert(host, peer);
        }
        Ok(Self {
            index,
            poll,
            socket,
            peers,
            buffer: vec![0; 4 * MAX_MESSAGE_LENGTH],
            lost_count: 0,
        })
    }

    /// Sends `length` bytes to each of `neighbors`, and waits for a message from each.
    pub fn exchange(
        &mut self,
        neighbors: &[usize],
        length: usize,
        protocol: Protocol,
        is_polling: bool,
    ) -> io::Result<()> {
        let mut message = vec![0; length.clamp(64, MAX_MESSAGE_LENGTH)];
        let header = match protocol {
            Protocol::Tcp => message.len(),
            Protocol::Udp => self.index,
        };
        message[..4].copy_from_slice(&(header as u32).to_le_bytes());
        for host in neighbors {
            let peer = self.peers.get_mut(host).expect("neighbors are connected");
            peer.surplus -= 1;
            match protocol {
                Protocol::Tcp => peer.stream.write_all(&message)?,
                Protocol::Udp => _ = self.socket.send_to(&message, peer.address)?,
            }
        }
        let start = Instant::now();
        let mut events = Events::with_capacity(256);
        while let Some(host) = neighbors.iter().find(|host| self.peers[host].surplus < 0) {
            if protocol == Protocol::Udp && start.elapsed() > DATAGRAM_TIMEOUT {
                self.lost_count += 1;
                self.peers.entry(*host).and_modify(|peer| peer.surplus += 1);
            }
            if is_polling {
                std::thread::yield_now();
            }
            let timeout = Duration::from_millis(if is_polling { 0 } else { 100 });
            self.poll.poll(&mut events, Some(timeout))?;
            for event in &events {
                match event.token() {
                    DATAGRAM_TOKEN => self.receive_datagrams(),
                    Token(host) => self.read_stream(host),
                }
            }
        }
        Ok(())
    }

    fn receive_datagrams(&mut self) {
        while self.socket.recv_from(&mut self.buffer).is_ok() {
            let sender = self.peers.entry(read_header(&self.buffer));
            sender.and_modify(|peer| peer.surplus += 1);
        }
    }

    fn read_stream(&mut self, host: usize) {
        let peer = self.peers.get_mut(&host).expect("tokens are neighbors");
        let length = peer.stream.read(&mut self.buffer).unwrap_or(0);
        peer.input.extend_from_slice(&self.buffer[..length]);
        while peer.input.len() >= 4 && peer.input.len() >= read_header(&peer.input) {
            peer.input.drain(..read_header(&peer.input));
            peer.surplus += 1;
        }
    }
}

fn read_header(message: &[u8]) -> usize {
    u32::from_le_bytes(*message.first_chunk().expect("messages have a header")) as usize
}
