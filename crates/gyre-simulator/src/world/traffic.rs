//! Counts the messages between machines.

use std::collections::BTreeMap;

use gyre_protocol::{NodeId, ServiceId};

/// What one node has sent and received for one service.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Volume {
    pub message_count: u64,
    pub byte_count: u64,
}

/// The volumes by the name of the sending service, and by node.
#[derive(Debug, Default)]
pub struct Traffic(pub BTreeMap<&'static str, BTreeMap<NodeId, Volume>>);

impl Traffic {
    /// Charges a message of `service` with `byte_count` bytes to both of `nodes`.
    pub fn record_message(&mut self, service: ServiceId, nodes: [NodeId; 2], byte_count: usize) {
        let name = match service {
            ServiceId::Control => "control",
            ServiceId::Log => "log",
            ServiceId::Store => "checkpoint",
            ServiceId::Worker(_) => "dataflow",
            ServiceId::Gateway => "query",
        };
        for node in nodes {
            let volume = self.0.entry(name).or_default().entry(node).or_default();
            volume.message_count += 1;
            volume.byte_count += byte_count as u64;
        }
    }
}
