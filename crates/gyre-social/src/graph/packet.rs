//! The records of one round from one worker to another, encoded together.

use gyre_dataflow::{DecodeError, Message, Stream};
use smallvec::SmallVec;

use crate::state::{Decoder, write_varint};

/// With hundreds of workers most packets hold one or two records, and then need no allocation.
const INLINE_BYTES: usize = 40;

/// Encoded records that share their sender and receiver. Relays copy them without decoding.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Packet {
    pub sender: usize,
    pub receiver: usize,
    pub bytes: SmallVec<[u8; INLINE_BYTES]>,
}

impl Packet {
    /// Returns a packet for each receiver for whose element of `contents` `encode` appends any bytes.
    pub fn encode_all<T>(
        sender: usize,
        contents: &mut [T],
        mut encode: impl FnMut(&mut T, &mut Vec<u8>),
    ) -> Vec<Self> {
        let (mut packets, mut buffer) = (Vec::new(), Vec::new());
        for (receiver, content) in contents.iter_mut().enumerate() {
            encode(content, &mut buffer);
            if !buffer.is_empty() {
                packets.push(Self {
                    sender,
                    receiver,
                    bytes: SmallVec::from_slice(&buffer),
                });
                buffer.clear();
            }
        }
        packets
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
        let mut decoder = Decoder::new(bytes);
        let (sender, receiver) = (decoder.read_u32()? as usize, decoder.read_u32()? as usize);
        let length = decoder.read_u32()? as usize;
        let packet = Self {
            sender,
            receiver,
            bytes: SmallVec::from_slice(decoder.read_bytes(length)?),
        };
        *bytes = decoder.remainder();
        Ok(packet)
    }
}
