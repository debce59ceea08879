//! Finds the members that listen at another address than the known one.
//!
//! A new address becomes known through a committed view, but the metadata replicas that must commit it may
//! have moved too. So both ends of a new connection name their connected peers that have moved. These
//! addresses are only hints: the handshake verifies the node id, and attempts alternate with the known address.

use std::collections::HashMap;

use gyre_protocol::NodeId;

use super::Reactor;
use crate::frame::{Priority, RecordBuffer};
use crate::packet::{Record, encode_record};

struct AddressHint {
    address: String,
    /// The known address when the hint arrived. A view with another one supersedes the hint.
    known_address: String,
    /// Whether the current or next attempt to connect uses `address`.
    is_selected: bool,
}

/// The addresses that peers have reported, and that no view has confirmed yet.
#[derive(Default)]
pub struct AddressHints(HashMap<NodeId, AddressHint>);

impl AddressHints {
    /// Makes the next attempt to connect to `peer` use its other address, if it has a hint.
    pub fn record_failed_attempt(&mut self, peer: NodeId) {
        if let Some(hint) = self.0.get_mut(&peer) {
            hint.is_selected = !hint.is_selected;
        }
    }
}

impl Reactor {
    /// Returns the address of the current or next attempt to connect to `peer`.
    pub(super) fn select_address(&mut self, peer: NodeId) -> Option<String> {
        let known_address = self.transport.peer_addresses.read().get(&peer)?.clone();
        match self.address_hints.0.get(&peer) {
            Some(hint) if hint.known_address != known_address => {
                self.address_hints.0.remove(&peer);
            }
            Some(hint) if hint.is_selected => return Some(hint.address.clone()),
            _ => {}
        }
        Some(known_address)
    }

    /// Records that `peer` listens at `address`, by its own word if `is_connected`, or else by a third node's.
    pub(super) fn record_address(&mut self, peer: NodeId, address: String, is_connected: bool) {
        let known_address = self.transport.peer_addresses.read().get(&peer).cloned();
        let hints = &mut self.address_hints.0;
        let is_recorded = hints.get(&peer).is_some_and(|hint| hint.address == address);
        match known_address {
            Some(known_address) if known_address == address && is_connected => {
                hints.remove(&peer);
            }
            Some(known_address) if known_address != address && (is_connected || !is_recorded) => {
                let hint = AddressHint {
                    address,
                    known_address,
                    is_selected: is_connected,
                };
                hints.insert(peer, hint);
            }
            _ => {}
        }
    }

    /// Tells `receiver`, which has just connected, the addresses of the other connected peers that have moved.
    pub(super) fn send_address_hints(&self, receiver: NodeId) {
        let known_addresses = self.transport.peer_addresses.read();
        let addresses = (self.address_hints.0.keys()).filter_map(|&peer| {
            let address = &self.get_connection(peer)?.peer_address;
            (peer != receiver && known_addresses.get(&peer) != Some(address))
                .then(|| (peer, address.clone()))
        });
        let addresses = Vec::from_iter(addresses);
        if !addresses.is_empty() {
            let (mut records, record) =
                (RecordBuffer::default(), Record::<()>::Addresses(addresses));
            encode_record(&mut records, Priority::Urgent, &record)
                .expect("the members' addresses are within the limit");
            self.transport
                .get_link(receiver)
                .lock()
                .enqueue(&mut records);
        }
    }
}
