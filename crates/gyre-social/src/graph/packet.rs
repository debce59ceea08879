//! The records of one round from one worker to another, encoded together.

use gyre_dataflow::{DecodeError, Message, Stream, codec};

use crate::state::write_varint;

/// Encoded records that share their sender and receiver. Relays copy them without decoding.
#[derive(Clone, Debug)]
pub(super) struct Packet {
    pub sender: usize,
    pub receiver: usize,
    pub bytes: Vec<u8>,
}

impl Packet {
    /// Returns a packet for each nonempty element of `buffers`, which is indexed by receiver.
    pub fn from_buffers(sender: usize, buffers: impl IntoIterator<Item = Vec<u8>>) -> Vec<Self> {
        let buffers = buffers.into_iter().enumerate();
        buffers
            .filter(|(_, bytes)| !bytes.is_empty())
            .map(|(receiver, bytes)| Self {
                sender,
                receiver,
                bytes,
            })
            .collect()
    }

    /// Returns each of `packets` on its receiver, ordered by round and then by sender.
    pub fn exchange(packets: &Stream<Self>) -> Stream<Self> {
        packets.send_to(|packet| packet.receiver)
    }
}

impl Message for Packet {
    fn encode(&self, bytes: &mut Vec<u8>) {
        for value in [self.sender, self.receiver, self.bytes.len()] {
            write_varint(bytes, value as u64);
        }
        bytes.extend_from_slice(&self.bytes);
    }

    fn decode(bytes: &mut &[u8]) -> Result<Self, DecodeError> {
        let (sender, receiver, bytes): (_, _, &[u8]) = codec::decode_next(bytes)?;
        Ok(Self {
            sender,
            receiver,
            bytes: bytes.to_vec(),
        })
    }
}
