//! Sealed batches and their wire format.
//!
//! ```text
//! payload = version:u8 checkpoint:bool frontier:[pointstamp] section*
//! section = channel:varint iteration length:u32le records
//! ```

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, decode_next, encode, encode_into};
use crate::progress::Pointstamp;
use crate::{Epoch, Iteration};

const FORMAT_VERSION: u8 = 1;
/// A writer keeps a larger buffer only while its payloads need it.
const MAX_REUSED_BYTES: usize = 64 << 10;
const LENGTH_BYTES: usize = size_of::<u32>();

/// Everything that one worker sends to one neighbor in one hop of one round.
///
/// The first five fields identify the batch; `payload` is a deterministic function of the input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The index of the sending worker.
    pub sender: usize,
    /// The index of the receiving worker.
    pub receiver: usize,
    /// The epoch that the round belongs to.
    pub epoch: Epoch,
    /// The round, counted from 0 in each epoch.
    pub round: u32,
    /// The grid dimension that the batch travels along.
    pub hop: usize,
    /// The sender's progress and the records of all channels.
    pub payload: Bytes,
}

/// Builds the payloads of successive batches in one buffer.
#[derive(Clone, Default)]
pub(crate) struct PayloadWriter {
    pub(crate) bytes: Vec<u8>,
    section_start: usize,
    records_start: usize,
}

impl PayloadWriter {
    /// Encodes the part of a payload that precedes its sections.
    pub(crate) fn encode_header(checkpoint: bool, frontier: &[Pointstamp]) -> Vec<u8> {
        encode(&(FORMAT_VERSION, checkpoint, frontier))
    }

    /// Discards the previous payload, and starts one with `header`.
    pub(crate) fn begin_payload(&mut self, header: &[u8]) {
        self.bytes.clear();
        self.bytes.extend_from_slice(header);
    }

    /// Returns the payload without spare capacity, since the driver retains it for seconds.
    pub(crate) fn finish_payload(&mut self) -> Bytes {
        let payload = Bytes::copy_from_slice(&self.bytes);
        if self.bytes.capacity() > MAX_REUSED_BYTES.max(4 * payload.len()) {
            self.bytes = Vec::new();
        }
        payload
    }

    /// Starts a section, whose records the caller appends to `bytes`.
    pub(crate) fn begin_section(&mut self, channel: usize, iteration: Iteration) {
        self.section_start = self.bytes.len();
        encode_into(&(channel, iteration, [0_u8; LENGTH_BYTES]), &mut self.bytes);
        self.records_start = self.bytes.len();
    }

    /// Ends the current section, and removes it if it has no records.
    pub(crate) fn end_section(&mut self) {
        let byte_count = self.bytes.len() - self.records_start;
        if byte_count == 0 {
            self.bytes.truncate(self.section_start);
            return;
        }
        let length = u32::try_from(byte_count).unwrap_or_else(|_| {
            panic!("byte_count {byte_count} of one round exceeds 4 GiB; use resume_next_round")
        });
        self.bytes[self.records_start - LENGTH_BYTES..self.records_start]
            .copy_from_slice(&length.to_le_bytes());
    }
}

/// The encoded records of one channel at one iteration.
pub(crate) struct Section<'a> {
    pub(crate) channel: usize,
    pub(crate) iteration: Iteration,
    pub(crate) records: &'a [u8],
}

/// A parsed payload.
pub(crate) struct Payload<'a> {
    pub(crate) checkpoint: bool,
    pub(crate) frontier: Vec<Pointstamp>,
    pub(crate) sections: Vec<Section<'a>>,
}

impl<'a> Payload<'a> {
    pub(crate) fn parse(mut bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let version: u8 = decode_next(&mut bytes)?;
        if version != FORMAT_VERSION {
            return Err(DecodeError::new(format!(
                "batch format version is {version}, expected {FORMAT_VERSION}"
            )));
        }
        let (checkpoint, frontier) = decode_next(&mut bytes)?;
        let mut sections = Vec::new();
        while !bytes.is_empty() {
            let (channel, iteration, length) = decode_next(&mut bytes)?;
            let length = u32::from_le_bytes(length) as usize;
            let records = bytes.split_off(..length).ok_or_else(|| {
                DecodeError::new(format!("section length {length} exceeds the batch"))
            })?;
            sections.push(Section {
                channel,
                iteration,
                records,
            });
        }
        Ok(Self {
            checkpoint,
            frontier,
            sections,
        })
    }
}
