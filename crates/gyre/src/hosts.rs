//! Node addresses and the hosts file.

use std::collections::HashSet;
use std::fmt;
use std::net::Ipv6Addr;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use gyre_cluster::{NodeDescriptor, NodeId};

/// The HTTP port of a node unless another is given.
pub const DEFAULT_PORT: u16 = 7400;

/// The distance from a node's HTTP port to its peer port.
pub const PEER_PORT_OFFSET: u16 = 1000;

/// A host and an HTTP port, which also determines the peer port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeAddress {
    /// A DNS name or an IP address, without brackets.
    pub host: String,
    port: u16,
}

impl NodeAddress {
    /// Creates an address, unless `port` leaves no room for the peer port.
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
        self.host == "localhost"
            || self
                .host
                .parse()
                .is_ok_and(|ip: std::net::IpAddr| ip.is_loopback())
    }

    /// Returns the `host:port` on which the node accepts other nodes.
    pub fn peer_address(&self) -> String {
        Self {
            port: self.port + PEER_PORT_OFFSET,
            ..self.clone()
        }
        .to_string()
    }

    /// Describes the founder with index `index` at this address.
    pub fn describe_founder(&self, index: usize, is_spare: bool) -> NodeDescriptor {
        NodeDescriptor {
            id: NodeId(index as u32),
            peer_address: self.peer_address(),
            http_address: self.to_string(),
            is_spare,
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
            !host
                .parse()
                .is_ok_and(|ip: std::net::IpAddr| ip.is_unspecified()),
            "other nodes cannot connect to {host}; give the machine's own name or address"
        );
        Self::new(&host, port)
    }
}

/// Parses a hosts file: one `HOST` or `HOST:PORT` per line, with `#` comments and blank lines.
pub fn parse_hosts(text: &str) -> Result<Vec<NodeAddress>> {
    let mut addresses = Vec::new();
    let mut used_ports = HashSet::new();
    for (line, line_number) in text.lines().zip(1..) {
        let entry = line.split('#').next().unwrap_or_default().trim();
        if entry.is_empty() {
            continue;
        }
        let address: NodeAddress = entry
            .parse()
            .with_context(|| format!("line {line_number}"))?;
        for socket in [address.to_string(), address.peer_address()] {
            ensure!(
                used_ports.insert(socket.clone()),
                "line {line_number}: an earlier node already uses {socket}"
            );
        }
        addresses.push(address);
    }
    ensure!(
        !addresses.is_empty(),
        "there is no host; write one HOST or HOST:PORT per line"
    );
    Ok(addresses)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_file_accepts_names_addresses_and_comments() {
        let text =
            "# rack 1\r\nAlpha.example\r\n\r\n 10.0.0.2:7500 # second\n::1\n[::1]:9000\n[fd00::2]";
        let addresses: Vec<_> = parse_hosts(text)
            .unwrap()
            .iter()
            .map(NodeAddress::peer_address)
            .collect();
        assert_eq!(
            addresses,
            [
                "alpha.example:8400",
                "10.0.0.2:8500",
                "[::1]:8400",
                "[::1]:10000",
                "[fd00::2]:8400"
            ]
        );
    }

    #[test]
    fn hosts_file_errors_name_the_line() {
        let cases = [
            ("a\nb c", "line 2: expected HOST or HOST:PORT"),
            ("http://a", "line 1: expected HOST or HOST:PORT"),
            ("a:65000", "line 1: port must be between 1 and 64535"),
            ("0.0.0.0", "line 1: other nodes cannot connect"),
            ("a\n\na:8400", "line 3: an earlier node already uses a:8400"),
            ("# none", "there is no host"),
        ];
        for (text, expected_message) in cases {
            let message = format!("{:#}", parse_hosts(text).unwrap_err());
            assert!(message.starts_with(expected_message), "{message}");
        }
    }
}
