//! The addresses of a node, and listening on them.

use std::fmt;
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use gyre_protocol::{NodeDescriptor, NodeId};
use gyre_transport::resolve_address;
use tokio::net::{TcpListener, TcpSocket};

/// The HTTP port of a node unless another is given.
pub const DEFAULT_PORT: u16 = 7400;

/// The distance from a node's HTTP port to its peer port.
pub const PEER_PORT_OFFSET: u16 = 1000;

/// The time between two lookups of a name that does not resolve.
pub const RESOLUTION_RETRY_DELAY: Duration = Duration::from_secs(1);
const RESOLUTION_WARNING_INTERVAL: Duration = Duration::from_secs(30);

const LISTEN_BACKLOG: u32 = 4096;

/// A host and an HTTP port, which also determines the peer port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeAddress {
    /// A DNS name or an IP address, without brackets.
    pub host: String,
    port: u16,
}

impl NodeAddress {
    /// Creates an address, unless `port` is too high for the peer port.
    pub fn new(host: &str, port: usize) -> Result<Self> {
        let max_port = u16::MAX - PEER_PORT_OFFSET;
        ensure!(
            (1..=max_port.into()).contains(&port),
            "port must be between 1 and {max_port}, because a node also uses port + {PEER_PORT_OFFSET}, got {port}"
        );
        Ok(Self {
            host: host.to_owned(),
            port: port as u16,
        })
    }

    /// Returns the address on the same host whose port is `offset` higher.
    pub fn add_port_offset(&self, offset: usize) -> Result<Self> {
        Self::new(&self.host, usize::from(self.port).saturating_add(offset))
    }

    /// Returns whether only this machine can reach the address.
    pub fn is_loopback(&self) -> bool {
        self.host == "localhost" || self.host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }

    /// Returns the `host:port` on which the node accepts other nodes.
    pub fn peer_address(&self) -> String {
        Self {
            port: self.port + PEER_PORT_OFFSET,
            ..self.clone()
        }
        .to_string()
    }

    /// Describes the initial member with index `index` at this address.
    pub fn describe_initial_member(&self, index: usize, is_spare: bool) -> NodeDescriptor {
        NodeDescriptor {
            id: NodeId(index as u32),
            peer_address: self.peer_address(),
            http_address: self.to_string(),
            is_spare,
            zone: None,
        }
    }
}

impl fmt::Display for NodeAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { host, port } = self;
        if host.contains(':') {
            write!(formatter, "[{host}]:{port}")
        } else {
            write!(formatter, "{host}:{port}")
        }
    }
}

impl FromStr for NodeAddress {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (host, port) = match text.rsplit_once(':') {
            Some((host, port)) if !text.ends_with(']') && text.parse::<Ipv6Addr>().is_err() => {
                (host, port.parse().ok())
            }
            _ => (text, Some(DEFAULT_PORT.into())),
        };
        let host = host.trim_matches(['[', ']']).to_ascii_lowercase();
        let is_name = !host.is_empty()
            && host
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        let Some(port) = port.filter(|_| is_name || host.parse::<Ipv6Addr>().is_ok()) else {
            bail!("expected HOST or HOST:PORT, got {text:?}");
        };
        ensure!(
            !host.parse().is_ok_and(|ip: IpAddr| ip.is_unspecified()),
            "other nodes cannot connect to {host}; give the machine's own name or address"
        );
        Self::new(&host, port)
    }
}

/// Returns the socket address of `host:port`, and waits for as long as the name does not resolve.
///
/// A name server often learns a machine's name only after the machine has started.
pub async fn wait_for_address(address: impl ToSocketAddrs + fmt::Debug) -> SocketAddr {
    let mut next_warning_at = Instant::now();
    loop {
        match resolve_address(&address) {
            Ok(socket_address) => return socket_address,
            Err(error) if Instant::now() >= next_warning_at => {
                tracing::warn!(?address, %error, "waiting for this node's name to resolve; --listen needs no name");
                next_warning_at = Instant::now() + RESOLUTION_WARNING_INTERVAL;
            }
            Err(_) => {}
        }
        tokio::time::sleep(RESOLUTION_RETRY_DELAY).await;
    }
}

/// Listens on `address` once it resolves, or on its port at `listen_ip`.
///
/// It also waits while no interface has the IP address, as before a DHCP lease. Exits at that time
/// would exhaust a service manager's start limit.
pub async fn bind_listener(address: &str, listen_ip: Option<IpAddr>) -> Result<TcpListener> {
    let mut next_warning_at = Instant::now();
    loop {
        let socket_address = match listen_ip {
            Some(ip) => {
                SocketAddr::new(ip, address.rsplit(':').next().unwrap_or_default().parse()?)
            }
            None => wait_for_address(address).await,
        };
        match bind_socket(socket_address) {
            Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => {}
            result => return result.with_context(|| format!("cannot listen on {address}")),
        }
        if Instant::now() >= next_warning_at {
            let ip = socket_address.ip();
            tracing::warn!(address, %ip, "waiting for an interface of this machine to get this IP address; if none will, correct the address or pass --listen 0.0.0.0");
            next_warning_at = Instant::now() + RESOLUTION_WARNING_INTERVAL;
        }
        tokio::time::sleep(RESOLUTION_RETRY_DELAY).await;
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// A name whose first lookup fails, and whose IPv6 address comes first.
    #[derive(Debug, Default)]
    struct DualStackName {
        is_registered: Cell<bool>,
    }

    impl ToSocketAddrs for DualStackName {
        type Iter = std::array::IntoIter<SocketAddr, 2>;

        fn to_socket_addrs(&self) -> io::Result<Self::Iter> {
            if !self.is_registered.replace(true) {
                return Err(io::Error::other("unknown name"));
            }
            let addresses = ["[::1]:8400", "127.0.0.1:8400"].map(|text| text.parse().unwrap());
            Ok(addresses.into_iter())
        }
    }

    #[tokio::test]
    async fn listener_does_not_fail_while_its_address_is_unassigned() {
        // No interface has this address, which is reserved for documentation.
        let ip = IpAddr::from([192, 0, 2, 1]);
        for (address, listen_ip) in [("192.0.2.1:0", None), ("localhost:0", Some(ip))] {
            let result = futures::FutureExt::now_or_never(bind_listener(address, listen_ip));
            assert!(!matches!(result, Some(Err(_))), "{result:?}");
        }
    }

    #[tokio::test]
    async fn listener_waits_for_the_address_to_which_peers_connect() {
        let name = DualStackName::default();
        let address = wait_for_address(&name).await;
        assert_eq!(address.to_string(), "127.0.0.1:8400");
        assert_eq!(address, resolve_address(&name).unwrap());
    }
}
