//! Sealed batches and their wire format.
//!
//! ```text
//! payload = version:u8 length:varint progress section*
//! progress = checkpoint:bool (frontier:[pointstamp] | link:varint iteration is_last:bool)
//! section = channel:varint iteration (length:u32le | 0xffffffff length:u64le) records
//! ```

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::clear_buffer;
use crate::codec::{
    DecodeError, Decoder, decode, decode_next, encode_into, take_array, write_varint,
};
use crate::progress::Pointstamp;
use crate::{Epoch, Iteration, MAX_LOOP_DEPTH};

const FORMAT_VERSION: u8 = 2;
const LENGTH_BYTES: usize = size_of::<u32>();

/// Replaces the length of a section that has at least this many bytes, and precedes 64 bits of it.
const LONG_LENGTH_MARKER: u32 = u32::MAX;

/// A longer payload takes its buffer along, instead of doubling the memory of the round.
const MAX_SHARED_PAYLOAD_BYTES: usize = 1 << 30;

/// Everything that one worker sends to one neighbor in one hop of one round, or one part of what
/// it sends to a worker of another group.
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
    /// The round, counted from 0 in each epoch. Between groups, it counts the batches of the pair.
    pub round: u32,
    /// The grid dimension that the batch travels along, or [`Self::LINK_HOP`].
    pub hop: usize,
    /// The sender's progress and the records of all channels.
    pub payload: Bytes,
}

impl Batch {
    /// The `hop` of a batch between groups.
    pub const LINK_HOP: usize = u8::MAX as usize;
}

/// What precedes the frontier in the batches of a round. Without a proposal, its encoding is that of
/// `is_checkpoint`.
#[derive(Clone, Copy, Serialize, serde::Deserialize)]
#[serde(into = "u32", try_from = "u32")]
pub(crate) struct RoundHeader {
    pub(crate) is_checkpoint: bool,
    /// See [`Worker::propose_segment`](crate::Worker::propose_segment).
    pub(crate) segment_proposal: u16,
}

impl From<RoundHeader> for u32 {
    fn from(header: RoundHeader) -> Self {
        Self::from(header.segment_proposal) << 1 | Self::from(header.is_checkpoint)
    }
}

impl TryFrom<u32> for RoundHeader {
    type Error = std::num::TryFromIntError;

    fn try_from(bits: u32) -> Result<Self, Self::Error> {
        Ok(Self {
            is_checkpoint: bits & 1 == 1,
            segment_proposal: (bits >> 1).try_into()?,
        })
    }
}

/// Builds the payloads of one hop at a time, in buffers that it reuses.
#[derive(Default)]
pub(crate) struct HopWriter {
    /// By coordinate of the receiver. Only the first `line_length` are in use.
    buffers: Vec<Vec<u8>>,
    line_length: usize,
    header_length: usize,
    /// Working memory for what all payloads share.
    prefix: Vec<u8>,
    /// Working memory for the offset of the current section's records in each buffer.
    record_offsets: Vec<usize>,
}

impl HopWriter {
    /// Discards the previous payloads, and starts `line_length` new ones with the given progress.
    pub(crate) fn begin_payloads(&mut self, line_length: usize, progress: &impl Serialize) {
        self.line_length = line_length;
        self.buffers
            .resize(self.buffers.len().max(line_length), Vec::new());
        self.prefix.clear();
        encode_into(progress, &mut self.prefix);
        for buffer in &mut self.buffers[..line_length] {
            buffer.clear();
            buffer.push(FORMAT_VERSION);
            write_varint(buffer, self.prefix.len() as u64);
            buffer.extend_from_slice(&self.prefix);
            self.header_length = buffer.len();
        }
    }

    /// Returns the number of bytes of each payload that precede its sections.
    pub(crate) fn header_length(&self) -> usize {
        self.header_length
    }

    /// Adds a section to each payload to which `write_records` appends anything.
    pub(crate) fn write_sections(
        &mut self,
        channel: usize,
        iteration: Iteration,
        write_records: &mut dyn FnMut(&mut [Vec<u8>]),
    ) {
        let buffers = &mut self.buffers[..self.line_length];
        self.prefix.clear();
        encode_into(
            &(channel, iteration, [0_u8; LENGTH_BYTES]),
            &mut self.prefix,
        );
        self.record_offsets.clear();
        for buffer in &mut *buffers {
            buffer.extend_from_slice(&self.prefix);
            self.record_offsets.push(buffer.len());
        }
        write_records(buffers);
        for (buffer, &offset) in buffers.iter_mut().zip(&self.record_offsets) {
            let byte_count = buffer.len() - offset;
            let length = u32::try_from(byte_count).unwrap_or(LONG_LENGTH_MARKER);
            buffer[offset - LENGTH_BYTES..offset].copy_from_slice(&length.to_le_bytes());
            if length == 0 {
                buffer.truncate(offset - self.prefix.len());
            } else if length == LONG_LENGTH_MARKER {
                insert_long_length(buffer, offset);
            }
        }
    }

    /// Returns the payloads without spare capacity, since the driver retains them for seconds.
    /// They share one allocation, except for those that are too long to copy.
    pub(crate) fn finish_payloads(&mut self) -> impl Iterator<Item = Bytes> {
        let buffers = &mut self.buffers[..self.line_length];
        let is_shared = |buffer: &Vec<u8>| buffer.len() <= MAX_SHARED_PAYLOAD_BYTES;
        let list_shared_buffers = || buffers.iter().filter(|buffer| is_shared(buffer));
        let mut bytes = Vec::with_capacity(list_shared_buffers().map(Vec::len).sum());
        list_shared_buffers().for_each(|buffer| bytes.extend_from_slice(buffer));
        let mut bytes = Bytes::from(bytes);
        buffers.iter_mut().map(move |buffer| {
            if !is_shared(buffer) {
                return std::mem::take(buffer).into_boxed_slice().into();
            }
            let payload = bytes.split_to(buffer.len());
            clear_buffer(buffer);
            payload
        })
    }
}

/// Inserts the length of the records from `offset` on before them.
#[cold]
fn insert_long_length(buffer: &mut Vec<u8>, offset: usize) {
    let end = buffer.len();
    let length = ((end - offset) as u64).to_le_bytes();
    buffer.reserve_exact(length.len());
    buffer.extend_from_slice(&length);
    buffer.copy_within(offset..end, offset + length.len());
    buffer[offset..][..length.len()].copy_from_slice(&length);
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
    #[inline]
    pub(crate) fn parse(mut bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let [version] = take_array(&mut bytes)?;
        if version != FORMAT_VERSION {
            return Err(DecodeError::new(format!(
                "batch format version is {version}, expected {FORMAT_VERSION}"
            )));
        }
        let mut decoder = Decoder::new(bytes);
        let length = decoder.read_u32()?;
        Ok(Self {
            progress: decoder.read_bytes(length as usize)?,
            sections: decoder.remainder(),
        })
    }

    /// Returns whether the sender checkpoints the epoch.
    pub(crate) fn read_checkpoint_flag(&self) -> Result<bool, DecodeError> {
        decode_next(&mut &*self.progress)
    }

    /// Passes each element of the frontier to `visit`, and returns the round's header.
    pub(crate) fn read_progress(
        &self,
        mut visit: impl FnMut(Pointstamp) -> Result<(), DecodeError>,
    ) -> Result<RoundHeader, DecodeError> {
        let mut bytes = self.progress;
        let (header, pointstamp_count): (RoundHeader, usize) = decode_next(&mut bytes)?;
        let mut decoder = Decoder::new(bytes);
        for _ in 0..pointstamp_count {
            visit(Pointstamp {
                iteration: read_iteration(&mut decoder)?,
                location: decoder.read_u32()? as usize,
            })?;
        }
        decode(decoder.remainder()).map(|()| header)
    }

    /// Removes and returns the next section, if there is one.
    #[inline]
    pub(crate) fn take_section(&mut self) -> Result<Option<Section<'a>>, DecodeError> {
        if self.sections.is_empty() {
            return Ok(None);
        }
        let mut decoder = Decoder::new(self.sections);
        let (channel, iteration) = (decoder.read_u32()? as usize, read_iteration(&mut decoder)?);
        self.sections = decoder.remainder();
        let length = match u32::from_le_bytes(take_array(&mut self.sections)?) {
            LONG_LENGTH_MARKER => u64::from_le_bytes(take_array(&mut self.sections)?) as usize,
            length => length as usize,
        };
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

/// Decodes an [`Iteration`] without the calls that its `Deserialize` makes per counter.
#[inline]
fn read_iteration(decoder: &mut Decoder) -> Result<Iteration, DecodeError> {
    let depth = decoder.read_bytes(1)?[0];
    let mut iteration = Iteration::zero(depth);
    let counters = (iteration.counters.get_mut(..usize::from(depth)))
        .ok_or_else(|| DecodeError::new(format!("loop depth {depth} exceeds {MAX_LOOP_DEPTH}")))?;
    for counter in counters {
        *counter = decoder.read_varint()?;
    }
    Ok(iteration)
}
