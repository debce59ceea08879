//! Sealed batches and their wire format.
//!
//! ```text
//! payload = version:u8 length:varint progress section*
//! progress = checkpoint:bool frontier:[pointstamp]
//! section = channel:varint iteration length:u32le records
//! ```

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, decode, decode_next, encode_into};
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
        const TYPICAL_HEADER_BYTES: usize = 64;
        let [mut progress, mut header] = [(); 2].map(|()| Vec::with_capacity(TYPICAL_HEADER_BYTES));
        encode_into(&(checkpoint, frontier), &mut progress);
        encode_into(&(FORMAT_VERSION, progress.len()), &mut header);
        header.extend(progress);
        header
    }

    /// Discards the previous payload, and starts one with `header`.
    pub(crate) fn begin_payload(&mut self, header: &[u8]) {
        self.bytes.clear();
        self.bytes.extend_from_slice(header);
    }

    /// Returns the payload of each of `writers`, without spare capacity, since the driver retains
    /// them for seconds. They share one allocation.
    pub(crate) fn finish_payloads(writers: &mut [Self]) -> impl Iterator<Item = Bytes> {
        let mut bytes = Vec::with_capacity(writers.iter().map(|writer| writer.bytes.len()).sum());
        writers
            .iter()
            .for_each(|writer| bytes.extend_from_slice(&writer.bytes));
        let mut bytes = Bytes::from(bytes);
        writers.iter_mut().map(move |writer| {
            let length = writer.bytes.len();
            if writer.bytes.capacity() > MAX_REUSED_BYTES.max(4 * length) {
                writer.bytes = Vec::new();
            }
            bytes.split_to(length)
        })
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

/// A payload, whose parts are decoded on demand.
pub(crate) struct Payload<'a> {
    /// The encoded checkpoint flag and frontier. Most senders of a hop have the same.
    pub(crate) progress: &'a [u8],
    sections: &'a [u8],
}

impl<'a> Payload<'a> {
    pub(crate) fn parse(mut bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let version: u8 = decode_next(&mut bytes)?;
        if version != FORMAT_VERSION {
            return Err(DecodeError::new(format!(
                "batch format version is {version}, expected {FORMAT_VERSION}"
            )));
        }
        Ok(Self {
            progress: decode_next(&mut bytes)?,
            sections: bytes,
        })
    }

    /// Returns the checkpoint flag and the frontier.
    pub(crate) fn decode_progress(&self) -> Result<(bool, Vec<Pointstamp>), DecodeError> {
        decode(self.progress)
    }

    /// Removes and returns the next section, if there is one.
    pub(crate) fn take_section(&mut self) -> Result<Option<Section<'a>>, DecodeError> {
        if self.sections.is_empty() {
            return Ok(None);
        }
        let (channel, iteration, length) = decode_next(&mut self.sections)?;
        let length = u32::from_le_bytes(length) as usize;
        let records = (self.sections.split_off(..length)).ok_or_else(|| {
            DecodeError::new(format!("section length {length} exceeds the batch"))
        })?;
        Ok(Some(Section {
            channel,
            iteration,
            records,
        }))
    }
}
