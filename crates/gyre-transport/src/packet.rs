//! The records that a connection carries: one [`Handshake`] each way, then [`Record`]s.

use std::convert::Infallible;
use std::io;

use bytes::BytesMut;
use gyre_protocol::{ClusterConfig, ClusterId, Lane, Message, NodeHistory, NodeId, ServiceId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::frame::{Priority, RecordBuffer, WireError};

/// What an established connection carries. `P` is [`Packet`], or a reference to one for encoding.
#[derive(Debug, Serialize, Deserialize)]
pub enum Record<P = Packet> {
    Packet(P),
    /// The sender's connected peers that listen at another address than its view has.
    Addresses(Vec<(NodeId, String)>),
}

/// A unit of traffic between services on different nodes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Packet {
    /// The history id of the sending node, if it has one.
    pub history_id: Option<u64>,
    /// The service on the sending node.
    pub from: ServiceId,
    /// The service on the receiving node.
    pub to: ServiceId,
    /// The message, or `None` to report that service `from` is not running.
    pub message: Option<Message>,
}

impl Packet {
    /// Returns whether a node with `history` may deliver the packet, which `sender` sent.
    pub fn is_accepted_by(&self, history: &NodeHistory, sender: NodeId) -> bool {
        (self.message.as_ref())
            .is_none_or(|message| history.accepts_message(sender, self.history_id, message))
    }

    /// Returns the priority of the packet if it is sent in `lane`.
    pub fn get_priority(&self, lane: Lane) -> Priority {
        match (lane, self.from) {
            (Lane::Bulk, _) => Priority::Bulk,
            (Lane::Normal, ServiceId::Control) => Priority::Urgent,
            (Lane::Normal, _) => Priority::Normal,
        }
    }
}

/// What both ends of a connection must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFingerprint {
    cluster_id: ClusterId,
    job_hash: u64,
}

impl ClusterFingerprint {
    pub fn new(cluster: &ClusterConfig) -> Self {
        let job = postcard::to_vec(&(
            cluster.seed,
            &cluster.grid,
            &cluster.regions,
            cluster.copy_count,
            // A node with another binary cannot compute the first job's graph.
            Vec::from_iter((cluster.job_identity.iter()).filter(|it| it.0 != "operator_graph")),
        ));
        Self {
            cluster_id: cluster.cluster_id,
            job_hash: xxhash_rust::xxh3::xxh3_64(&job.expect("strings are serializable")),
        }
    }
}

/// Orders the handshakes of one process, so that a delayed one cannot replace a newer connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandshakeStamp {
    pub incarnation: u64,
    pub sequence: u64,
}

impl HandshakeStamp {
    pub fn is_older_than(self, other: Self) -> bool {
        self.incarnation == other.incarnation && self.sequence < other.sequence
    }
}

/// One side's description of itself and of the node that it expects.
#[derive(Debug, Serialize, Deserialize)]
pub struct Hello {
    pub fingerprint: ClusterFingerprint,
    pub sender: NodeId,
    pub receiver: NodeId,
    pub stamp: HandshakeStamp,
    /// The `host:port` at which the sender listens.
    pub address: String,
}

impl Hello {
    /// Checks that the sender is another member of the cluster and means to reach `local_id`.
    pub fn validate(&self, expected: ClusterFingerprint, local_id: NodeId) -> Result<(), String> {
        let Self {
            fingerprint,
            sender,
            receiver,
            ..
        } = self;
        if fingerprint.cluster_id != expected.cluster_id {
            let (actual, expected) = (fingerprint.cluster_id, expected.cluster_id);
            Err(format!(
                "node {sender} has cluster id {actual}, but node {local_id} has {expected}"
            ))
        } else if fingerprint.job_hash != expected.job_hash {
            Err(format!(
                "nodes {sender} and {local_id} differ in job settings, partitioning seed or grid of workers"
            ))
        } else if *receiver != local_id || *sender == local_id {
            Err(format!(
                "node {sender} expected node {receiver}, but reached node {local_id}"
            ))
        } else {
            Ok(())
        }
    }
}

/// The first record in each direction.
#[derive(Debug, Serialize, Deserialize)]
pub enum Handshake {
    /// The connecting side's request, or the accepting side's consent.
    Hello(Hello),
    /// Both nodes connected at once, and the accepting side's own connection is kept.
    Duplicate,
    /// The accepting side refuses the connection for the given reason.
    Refused(String),
}

/// Appends `value` to `records`, and returns the record's size.
pub fn encode_record(
    records: &mut RecordBuffer,
    priority: Priority,
    value: &impl Serialize,
) -> Result<usize, WireError> {
    records.push_record(priority, |buffer| {
        let result = postcard::serialize_with_flavor(value, BufferFlavor(buffer));
        result.expect("messages are serializable");
    })
}

/// Lets `postcard` append slices. Through [`Extend`] it would append one byte at a time.
struct BufferFlavor<'a>(&'a mut BytesMut);

impl postcard::ser_flavors::Flavor for BufferFlavor<'_> {
    type Output = ();
    type PushError = Infallible;
    type FinalizeError = Infallible;

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    #[inline]
    fn try_push(&mut self, byte: u8) -> Result<(), Infallible> {
        self.try_extend(&[byte])
    }

    fn finalize(self) -> Result<(), Infallible> {
        Ok(())
    }
}

/// Decodes the body of a record.
pub fn decode_record<T: DeserializeOwned>(record: &[u8]) -> io::Result<T> {
    postcard::from_bytes_exact(record)
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error.to_string()))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        /// Small bytes select valid enum variants, so that decoding reaches nested messages.
        #[test]
        fn arbitrary_record_is_rejected_or_round_trips(
            record in vec(prop_oneof![6 => 0..2u8, 3 => 0..12u8, 1 => any::<u8>()], 0..40),
        ) {
            if let Ok((packet, _)) = postcard::take_from_bytes::<Packet>(&record) {
                let encoded = postcard::to_vec(&packet).unwrap();
                let decoded: Packet = decode_record(&encoded).unwrap();
                prop_assert_eq!(postcard::to_vec(&decoded).unwrap(), encoded);
            }
        }
    }
}
