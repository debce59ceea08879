//! Free loopback ports.

use std::net::{Shutdown, TcpListener};

use socket2::SockRef;

use crate::wait_for;

pub(crate) const PEER_PORT_OFFSET: u16 = 1000;
const PORTS_PER_RANGE: u16 = 10;

/// Free HTTP ports from `first_port` on, with free peer ports.
pub struct PortRange {
    /// The HTTP port of node 0.
    pub first_port: u16,
    /// Occupies the last port, which keeps concurrent tests out of the range.
    _lock: TcpListener,
}

impl PortRange {
    /// Finds a free range, and holds it until it is dropped.
    pub fn reserve() -> Self {
        wait_for("free ports", || {
            // These ports lie below the ephemeral range, from which outgoing connections take theirs.
            let first_port = 30_000 + rand::random_range(0..100) * PORTS_PER_RANGE;
            let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
            let last_port = first_port + PORTS_PER_RANGE - 1;
            let lock = bind(last_port)?;
            let is_free = (first_port..last_port)
                .flat_map(|port| [port, port + PEER_PORT_OFFSET])
                .all(|port| bind(port).map(close_listener).is_some());
            is_free.then_some(Self {
                first_port,
                _lock: lock,
            })
        })
    }

    /// Returns the HTTP address of node `index`.
    pub fn get_address(&self, index: usize) -> String {
        format!("127.0.0.1:{}", usize::from(self.first_port) + index)
    }
}

/// Closes `listener`, so that its port can be bound again at once.
///
/// Dropping it is not enough: a process that another test has forked holds a copy of the
/// descriptor until it calls `exec`.
pub fn close_listener(listener: TcpListener) {
    // Systems other than Linux cannot shut down a listener.
    _ = SockRef::from(&listener).shutdown(Shutdown::Both);
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn closed_listener_frees_its_port_despite_a_copy_of_the_descriptor() {
        let ports = PortRange::reserve();
        let listener = TcpListener::bind(ports.get_address(0)).unwrap();
        let _copy = listener.try_clone().unwrap();
        close_listener(listener);
        TcpListener::bind(ports.get_address(0)).unwrap();
    }
}
