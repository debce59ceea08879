//! The wire format of a connection between two nodes.
//!
//! Each direction starts with a preamble, `GYRE` and the version as a `u32`, followed by frames:
//!
//! ```text
//! u32  payload length (low 24 bits) and priority (high 8 bits)
//! u32  CRC-32C of the payload, XOR the first word
//! ...  payload
//! ```
//!
//! The payloads of one priority concatenate to a stream of records, each a `u32` length and that
//! many bytes. A large record therefore spans frames, and frames of a higher priority can pass
//! it. All integers are little-endian.

use bytes::{Buf, BufMut, BytesMut};

/// The version of the framing and of every message's encoding.
pub const WIRE_VERSION: u32 = 10;

/// The limit on one record. It bounds the memory that a peer can make a decoder hold.
pub const MAX_RECORD_BYTES: usize = 320 << 20;

/// The limit on a frame's payload, and about the most that an urgent record waits behind.
const MAX_FRAME_BYTES: usize = 256 << 10;

pub const MAGIC: [u8; 4] = *b"GYRE";
const PREAMBLE_BYTES: usize = 8;
const HEADER_BYTES: usize = 8;
const LENGTH_BYTES: usize = 4;
const PRIORITY_COUNT: usize = 3;

/// An empty buffer with more capacity than this is freed.
const MAX_IDLE_CAPACITY: usize = 1 << 20;

/// The order in which queued records are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// The handshake, heartbeats and other control traffic.
    Urgent,
    /// Round batches, log replication and queries.
    Normal,
    /// Checkpoint transfers and replays.
    Bulk,
}

/// A violation of the wire format, after which the connection is closed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    #[error("the stream does not start with the Gyre preamble; check the port and the TLS setup")]
    Magic,
    #[error("the peer has wire version {0}, but this node has {WIRE_VERSION}")]
    Version(u32),
    #[error("frame header {0:#010x} has an invalid priority or length")]
    Header(u32),
    #[error("frame checksum mismatch")]
    Checksum,
    #[error("record length {length} exceeds the limit of {limit} bytes")]
    RecordTooLarge { length: usize, limit: usize },
}

impl From<WireError> for std::io::Error {
    fn from(error: WireError) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

/// Records of all priorities, not yet split into frames.
#[derive(Debug, Default)]
pub struct RecordBuffer {
    streams: [BytesMut; PRIORITY_COUNT],
}

impl RecordBuffer {
    /// Appends the record that `write_body` produces, and returns its size with the prefix.
    ///
    /// # Errors
    ///
    /// Returns [`WireError::RecordTooLarge`], and appends nothing, above [`MAX_RECORD_BYTES`].
    pub fn push_record(
        &mut self,
        priority: Priority,
        write_body: impl FnOnce(&mut BytesMut),
    ) -> Result<usize, WireError> {
        let stream = &mut self.streams[priority as usize];
        let start = stream.len();
        stream.put_u32_le(0);
        write_body(stream);
        let length = stream.len() - start - LENGTH_BYTES;
        if length > MAX_RECORD_BYTES {
            stream.truncate(start);
            let limit = MAX_RECORD_BYTES;
            return Err(WireError::RecordTooLarge { length, limit });
        }
        stream[start..start + LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        Ok(LENGTH_BYTES + length)
    }

    /// Returns the number of buffered bytes.
    pub fn byte_count(&self) -> usize {
        self.streams.iter().map(BytesMut::len).sum()
    }
}

/// Splits queued records into frames, highest priority first.
#[derive(Debug, Default)]
pub struct FrameEncoder {
    records: RecordBuffer,
    output: BytesMut,
}

impl FrameEncoder {
    /// Creates an encoder whose output starts with the preamble.
    pub fn with_preamble() -> Self {
        let mut encoder = Self::default();
        encoder.output.put_slice(&MAGIC);
        encoder.output.put_u32_le(WIRE_VERSION);
        encoder
    }

    /// Moves all of `records` to the end of the queue.
    pub fn append(&mut self, records: &mut RecordBuffer) {
        for (queue, stream) in self.records.streams.iter_mut().zip(&mut records.streams) {
            if queue.is_empty() {
                std::mem::swap(queue, stream);
            } else {
                queue.extend_from_slice(stream);
                stream.clear();
            }
            release_if_idle(stream);
        }
    }

    /// Returns the number of bytes that have not been consumed.
    pub fn pending_byte_count(&self) -> usize {
        self.records.byte_count() + self.output.len()
    }

    /// Returns the next bytes to write, which are empty only if nothing is queued.
    pub fn peek_output(&mut self) -> &[u8] {
        for (priority, stream) in self.records.streams.iter_mut().enumerate() {
            let length = stream
                .len()
                .min(MAX_FRAME_BYTES.saturating_sub(self.output.len()));
            if length > 0 {
                let descriptor = (priority as u32) << 24 | length as u32;
                self.output.put_u32_le(descriptor);
                self.output
                    .put_u32_le(compute_checksum(descriptor, &stream[..length]));
                self.output.put_slice(&stream[..length]);
                stream.advance(length);
                release_if_idle(stream);
            }
        }
        &self.output
    }

    /// Discards the first `byte_count` bytes of [`Self::peek_output`].
    pub fn consume_output(&mut self, byte_count: usize) {
        self.output.advance(byte_count);
    }
}

/// Reassembles records from received bytes.
#[derive(Debug)]
pub struct FrameDecoder {
    input: BytesMut,
    streams: [BytesMut; PRIORITY_COUNT],
    has_preamble: bool,
    max_record_bytes: usize,
}

impl FrameDecoder {
    /// Creates a decoder that refuses records above `max_record_bytes`.
    pub fn new(max_record_bytes: usize) -> Self {
        Self {
            input: BytesMut::new(),
            streams: Default::default(),
            has_preamble: false,
            max_record_bytes,
        }
    }

    /// Changes the limit for the records that have not been returned yet.
    pub fn set_max_record_bytes(&mut self, max_record_bytes: usize) {
        self.max_record_bytes = max_record_bytes;
    }

    /// Appends received bytes.
    pub fn push_input(&mut self, bytes: &[u8]) {
        self.input.extend_from_slice(bytes);
    }

    /// Returns the next record, or `None` if more input is needed.
    pub fn next_record(&mut self) -> Result<Option<BytesMut>, WireError> {
        if !self.read_preamble()? {
            return Ok(None);
        }
        loop {
            for stream in &mut self.streams {
                if let Some(record) = split_record(stream, self.max_record_bytes)? {
                    return Ok(Some(record));
                }
            }
            if !self.read_frame()? {
                return Ok(None);
            }
        }
    }

    fn read_preamble(&mut self) -> Result<bool, WireError> {
        if !self.has_preamble && self.input.len() >= PREAMBLE_BYTES {
            if self.input.split_to(MAGIC.len()) != MAGIC[..] {
                return Err(WireError::Magic);
            }
            match self.input.get_u32_le() {
                WIRE_VERSION => self.has_preamble = true,
                version => return Err(WireError::Version(version)),
            }
        }
        Ok(self.has_preamble)
    }

    /// Moves one frame's payload to its stream, and returns whether a whole frame had arrived.
    fn read_frame(&mut self) -> Result<bool, WireError> {
        let Some(mut header) = self.input.get(..HEADER_BYTES) else {
            return Ok(false);
        };
        let (descriptor, checksum) = (header.get_u32_le(), header.get_u32_le());
        let (priority, length) = ((descriptor >> 24) as usize, descriptor as usize & 0xFF_FFFF);
        if priority >= PRIORITY_COUNT || !(1..=MAX_FRAME_BYTES).contains(&length) {
            return Err(WireError::Header(descriptor));
        }
        let Some(payload) = self.input.get(HEADER_BYTES..HEADER_BYTES + length) else {
            return Ok(false);
        };
        if compute_checksum(descriptor, payload) != checksum {
            return Err(WireError::Checksum);
        }
        self.streams[priority].extend_from_slice(payload);
        self.input.advance(HEADER_BYTES + length);
        Ok(true)
    }
}

fn split_record(stream: &mut BytesMut, limit: usize) -> Result<Option<BytesMut>, WireError> {
    let Some(mut prefix) = stream.get(..LENGTH_BYTES) else {
        release_if_idle(stream);
        return Ok(None);
    };
    let length = prefix.get_u32_le() as usize;
    if length > limit {
        return Err(WireError::RecordTooLarge { length, limit });
    }
    if stream.len() < LENGTH_BYTES + length {
        return Ok(None);
    }
    stream.advance(LENGTH_BYTES);
    Ok(Some(stream.split_to(length)))
}

fn compute_checksum(descriptor: u32, payload: &[u8]) -> u32 {
    // A fuzzer cannot guess a checksum.
    if cfg!(fuzzing) {
        return 0;
    }
    crc_fast::crc32_iscsi(payload) ^ descriptor
}

/// Frees a large empty buffer, so that one burst does not pin memory on every connection.
fn release_if_idle(buffer: &mut BytesMut) {
    if buffer.is_empty() && buffer.try_reclaim(MAX_IDLE_CAPACITY) {
        *buffer = BytesMut::new();
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn record_holds_a_partition_state_with_a_full_producer_table() {
        let length = gyre_protocol::input::MAX_PRODUCER_TABLE_BYTES + (32 << 20);
        let write_body = |buffer: &mut BytesMut| buffer.put_bytes(0, length);
        let result = RecordBuffer::default().push_record(Priority::Normal, write_body);
        assert_eq!(result, Ok(LENGTH_BYTES + length));
    }

    const PRIORITIES: [Priority; 3] = [Priority::Urgent, Priority::Normal, Priority::Bulk];

    fn queue_record(encoder: &mut FrameEncoder, priority: Priority, body: &[u8]) {
        let mut records = RecordBuffer::default();
        records
            .push_record(priority, |buffer| buffer.put_slice(body))
            .unwrap();
        encoder.append(&mut records);
    }

    fn take_output(encoder: &mut FrameEncoder, max_bytes: usize) -> Vec<u8> {
        let mut wire = Vec::new();
        while wire.len() < max_bytes && encoder.pending_byte_count() > 0 {
            let output = encoder.peek_output();
            let length = output.len().min(max_bytes - wire.len());
            wire.extend_from_slice(&output[..length]);
            encoder.consume_output(length);
        }
        wire
    }

    fn decode_in_chunks(wire: &[u8], chunk_bytes: usize) -> (Vec<Vec<u8>>, Option<WireError>) {
        let mut decoder = FrameDecoder::new(MAX_RECORD_BYTES);
        let mut records = Vec::new();
        for chunk in wire.chunks(chunk_bytes) {
            decoder.push_input(chunk);
            loop {
                match decoder.next_record() {
                    Ok(Some(record)) => records.push(record.to_vec()),
                    Ok(None) => break,
                    Err(error) => return (records, Some(error)),
                }
            }
        }
        (records, None)
    }

    fn encode_frame(priority: u32, payload: &[u8]) -> Vec<u8> {
        let descriptor = priority << 24 | payload.len() as u32;
        let checksum = compute_checksum(descriptor, payload);
        [&descriptor.to_le_bytes(), &checksum.to_le_bytes(), payload].concat()
    }

    fn encode_preamble() -> Vec<u8> {
        take_output(&mut FrameEncoder::with_preamble(), usize::MAX)
    }

    #[test]
    fn urgent_record_passes_bulk_record_in_progress() {
        let mut encoder = FrameEncoder::with_preamble();
        queue_record(&mut encoder, Priority::Bulk, &vec![7; 8 << 20]);
        let mut wire = take_output(&mut encoder, 1000);
        queue_record(&mut encoder, Priority::Urgent, b"heartbeat");
        wire.extend(take_output(&mut encoder, MAX_FRAME_BYTES + 100));
        assert_eq!(
            decode_in_chunks(&wire, 4096),
            (vec![b"heartbeat".to_vec()], None)
        );
    }

    #[test]
    fn decoder_rejects_other_protocol_and_version() {
        assert_eq!(
            decode_in_chunks(b"GET / HTTP/1.1\r\n", 3).1,
            Some(WireError::Magic)
        );
        assert_eq!(
            decode_in_chunks(b"GYRE\x08\0\0\0", 3).1,
            Some(WireError::Version(8))
        );
    }

    #[test]
    fn decoder_rejects_oversized_record_from_its_prefix() {
        let wire = [encode_preamble(), encode_frame(1, &u32::MAX.to_le_bytes())].concat();
        let (length, limit) = (u32::MAX as usize, MAX_RECORD_BYTES);
        assert_eq!(
            decode_in_chunks(&wire, 1).1,
            Some(WireError::RecordTooLarge { length, limit })
        );
    }

    #[test]
    fn oversized_record_is_not_queued() {
        let mut records = RecordBuffer::default();
        let write_body = |buffer: &mut BytesMut| buffer.put_bytes(0, MAX_RECORD_BYTES + 1);
        assert!(records.push_record(Priority::Normal, write_body).is_err());
        assert_eq!(records.byte_count(), 0);
    }

    proptest! {
        #[test]
        fn records_round_trip_in_order_per_priority(
            steps in vec((0..3usize, prop_oneof![0..40usize, 0..600_000usize], 0..300_000usize), 0..12),
            chunk_bytes in 50..100_000usize,
        ) {
            let mut encoder = FrameEncoder::with_preamble();
            let (mut wire, mut expected) = (Vec::new(), Vec::new());
            for (index, &(priority, length, written_bytes)) in steps.iter().enumerate() {
                let body = [vec![priority as u8], vec![index as u8; length]].concat();
                queue_record(&mut encoder, PRIORITIES[priority], &body);
                expected.push(body);
                wire.extend(take_output(&mut encoder, written_bytes));
            }
            wire.extend(take_output(&mut encoder, usize::MAX));
            let (mut records, error) = decode_in_chunks(&wire, chunk_bytes);
            records.sort_by_key(|record| record[0]);
            expected.sort_by_key(|record| record[0]);
            prop_assert_eq!(error, None);
            prop_assert!(records == expected);
        }

        #[test]
        fn corrupted_stream_yields_only_a_proper_prefix(
            bodies in vec(vec(any::<u8>(), 0..50), 1..8),
            position: prop::sample::Index,
            mask in 1..=u8::MAX,
        ) {
            let mut encoder = FrameEncoder::with_preamble();
            let mut wire = Vec::new();
            for body in &bodies {
                queue_record(&mut encoder, Priority::Normal, body);
                wire.extend(take_output(&mut encoder, usize::MAX));
            }
            *position.get_mut(&mut wire) ^= mask;
            let (records, _) = decode_in_chunks(&wire, 7);
            prop_assert!(records.len() < bodies.len() && bodies.starts_with(&records));
        }

        #[test]
        fn arbitrary_frames_never_yield_more_than_was_received(
            frames in vec((0..4u32, vec(prop_oneof![Just(0), 0..8u8, any::<u8>()], 0..64)), 0..16),
            trailing_bytes in vec(any::<u8>(), 0..64),
        ) {
            let mut wire = encode_preamble();
            for (priority, payload) in &frames {
                wire.extend(encode_frame(*priority, payload));
            }
            wire.extend(trailing_bytes);
            let (records, _) = decode_in_chunks(&wire, 5);
            prop_assert!(records.concat().len() <= wire.len());
        }
    }
}
