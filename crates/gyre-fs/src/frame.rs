//! Length-prefixed, checksummed frames.
//!
//! A frame is the payload length and a CRC-32C, each a little-endian `u32`, and then the payload.
//! The checksum covers the length too, so a run of zero bytes is not a valid frame.

use std::fmt;
use std::io;
use std::path::Path;

use crc_fast::{CrcAlgorithm, Digest};

use crate::{File, corruption_error};

/// The bytes that a frame adds before its payload.
pub const HEADER_LENGTH: usize = 8;

/// The reason that bytes do not start with a valid frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameError {
    /// The bytes end before the frame does.
    Truncated,
    /// The stored checksum differs from the computed one.
    ChecksumMismatch,
}

impl fmt::Display for FrameError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Truncated => "truncated frame",
            Self::ChecksumMismatch => "frame checksum mismatch",
        })
    }
}

impl std::error::Error for FrameError {}

/// Appends a frame that holds `payload` to `buffer`.
pub fn append_frame(buffer: &mut Vec<u8>, payload: &[u8]) {
    append_frame_with(buffer, |buffer| buffer.extend_from_slice(payload));
}

/// Appends a frame to `buffer` whose payload is whatever `write_payload` appends.
///
/// # Panics
///
/// Panics if the payload is 4 GiB or longer.
pub fn append_frame_with(buffer: &mut Vec<u8>, write_payload: impl FnOnce(&mut Vec<u8>)) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_LENGTH]);
    write_payload(buffer);
    let (header, payload) = buffer[start..].split_at_mut(HEADER_LENGTH);
    let length = u32::try_from(payload.len())
        .unwrap_or_else(|_| panic!("frame payload length {} exceeds u32", payload.len()));
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..].copy_from_slice(&compute_checksum(payload).to_le_bytes());
}

/// Verifies the frame at the start of `bytes`, and returns its payload and the bytes after it.
pub fn split_frame(bytes: &[u8]) -> Result<(&[u8], &[u8]), FrameError> {
    let (header, rest) = bytes.split_first_chunk().ok_or(FrameError::Truncated)?;
    let (length, checksum) = parse_header(header);
    let (payload, rest) = rest.split_at_checked(length).ok_or(FrameError::Truncated)?;
    if compute_checksum(payload) != checksum {
        return Err(FrameError::ChecksumMismatch);
    }
    Ok((payload, rest))
}

/// Reads and verifies the frame at `offset` of `file`, and returns its payload.
///
/// The frame must end by `end_offset`, which bounds the allocation if the length is corrupt.
/// `path` only labels errors.
pub fn read_frame(
    file: &dyn File,
    path: &Path,
    offset: u64,
    end_offset: u64,
) -> io::Result<Vec<u8>> {
    let create_error = |error| corruption_error(path, format_args!("{error} at offset {offset}"));
    let payload_offset = offset + HEADER_LENGTH as u64;
    if payload_offset > end_offset {
        return Err(create_error(FrameError::Truncated));
    }
    let mut header = [0; HEADER_LENGTH];
    file.read_exact_at(&mut header, offset)?;
    let (length, checksum) = parse_header(&header);
    if payload_offset + length as u64 > end_offset {
        return Err(create_error(FrameError::Truncated));
    }
    let payload = file.read_range(payload_offset, length)?;
    if compute_checksum(&payload) != checksum {
        return Err(create_error(FrameError::ChecksumMismatch));
    }
    Ok(payload)
}

fn parse_header(&[l0, l1, l2, l3, c0, c1, c2, c3]: &[u8; HEADER_LENGTH]) -> (usize, u32) {
    (
        u32::from_le_bytes([l0, l1, l2, l3]) as usize,
        u32::from_le_bytes([c0, c1, c2, c3]),
    )
}

fn compute_checksum(payload: &[u8]) -> u32 {
    // A fuzzer cannot guess a checksum.
    if cfg!(fuzzing) {
        return 0;
    }
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    digest.update(&(payload.len() as u32).to_le_bytes());
    digest.update(payload);
    digest.finalize() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_round_trip() {
        let mut buffer = Vec::new();
        append_frame(&mut buffer, b"first");
        append_frame(&mut buffer, b"");
        let (first, rest) = split_frame(&buffer).unwrap();
        assert_eq!(first, b"first");
        assert_eq!(split_frame(rest), Ok((&[][..], &[][..])));
    }

    #[test]
    fn every_truncation_and_bit_flip_is_detected() {
        let mut buffer = Vec::new();
        append_frame(&mut buffer, b"payload");
        for length in 0..buffer.len() {
            assert_eq!(split_frame(&buffer[..length]), Err(FrameError::Truncated));
        }
        for bit in 0..buffer.len() * 8 {
            let mut corrupt = buffer.clone();
            corrupt[bit / 8] ^= 1 << (bit % 8);
            assert!(split_frame(&corrupt).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn zero_bytes_are_not_a_frame() {
        assert_eq!(split_frame(&[0; 64]), Err(FrameError::ChecksumMismatch));
    }
}
