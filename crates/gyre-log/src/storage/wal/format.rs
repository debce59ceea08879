//! The frames of one file of the write-ahead log.
//!
//! Every frame starts with its generation's id, which ends the log at a stale frame. The id is a
//! counter in the high half and a pseudorandom number in the low half, so that bytes of an old
//! batch cannot pose as a frame. Each id follows from the previous one, so the older file identifies
//! the frames of the newer one even if that has lost its checkpoint.
//!
//! From version 4 on, the first frame names the log's owner, and every frame starts in a sector of its
//! own. A power loss can destroy the sector that is being written, and that holds no synced frame.

use std::io;
use std::path::Path;

use gyre_fs::FileFormat;
use gyre_fs::frame::{self, HEADER_LENGTH};

use crate::codec::{decode_prefix, encode_into};
use crate::storage::SECTOR_BYTES;
use crate::storage::owner::WalOwner;

const FORMAT: FileFormat = FileFormat {
    magic: *b"GYRE_WAL",
    version: 6,
};

/// Returns the owner and the records in the first `payload` of the file at `path`.
pub(super) fn split_header<'a>(
    path: &Path,
    payload: &'a [u8],
) -> io::Result<(Option<WalOwner>, &'a [u8])> {
    let unaligned_format = FileFormat {
        version: 3,
        ..FORMAT
    };
    if let Ok(records) = unaligned_format.strip_compatible_header(2, path, payload) {
        return Ok((None, records));
    }
    let (owner, records) = decode_prefix(FORMAT.strip_compatible_header(4, path, payload)?)?;
    Ok((Some(owner), records))
}

/// The valid prefix of one file.
pub(super) struct FileScan<'a> {
    /// 0 if the file has no valid checkpoint.
    pub generation: u64,
    pub payloads: Vec<&'a [u8]>,
    /// The bytes after the valid prefix.
    remaining: &'a [u8],
}

impl FileScan<'_> {
    /// Returns the generation of a valid frame after the prefix, unless it is older than
    /// `active_generation`. A frame is written only after its predecessor is synced, so such a
    /// frame proves that the prefix ends at corruption and not at a torn write.
    pub(super) fn find_frame_after_end(&self, active_generation: u64) -> Option<u64> {
        // The invalid frame's length may itself be corrupt, so look for later frames by their id.
        let windows = self.remaining.get(HEADER_LENGTH..)?.array_windows();
        let mut ids = windows.map(|&bytes| u64::from_le_bytes(bytes)).peekable();
        let own_generation = match self.generation {
            0 => *ids.peek()?,
            generation => generation,
        };
        let next_generation = compute_next_generation(active_generation);
        let is_candidate = |id| {
            id == own_generation && id >= active_generation.max(1)
                || id == next_generation && active_generation > 0
        };
        ids.enumerate()
            .filter(|&(_, id)| is_candidate(id))
            .find_map(|(offset, _)| split_generation_frame(&self.remaining[offset..]))
            .map(|(generation, ..)| generation)
    }
}

pub(super) fn compute_next_generation(generation: u64) -> u64 {
    let salt = xxhash_rust::xxh3::xxh3_64(&generation.to_le_bytes());
    ((generation >> 32) + 1) << 32 | salt >> 32
}

pub(super) fn scan_file(mut remaining: &[u8]) -> FileScan<'_> {
    let generation = split_generation_frame(remaining).map_or(0, |(generation, ..)| generation);
    let (mut payloads, mut alignment) = (Vec::new(), None);
    while let Some((frame_generation, payload, rest)) = split_generation_frame(remaining)
        && frame_generation == generation
    {
        payloads.push(payload);
        let alignment =
            *alignment.get_or_insert_with(|| match split_header(Path::new(""), payload) {
                Ok((None, _)) => 1,
                _ => SECTOR_BYTES,
            });
        let length = (remaining.len() - rest.len()).next_multiple_of(alignment);
        remaining = remaining.get(length..).unwrap_or_default();
    }
    FileScan {
        generation,
        payloads,
        remaining,
    }
}

/// Returns the frame that starts `generation`, with the records that `write_records` appends.
pub(in crate::storage) fn encode_first_frame(
    generation: u64,
    owner: &WalOwner,
    write_records: impl FnOnce(&mut Vec<u8>),
) -> Vec<u8> {
    let mut frame = Vec::new();
    append_generation_frame(&mut frame, generation, |buffer| {
        FORMAT.append_header(buffer);
        encode_into(buffer, owner);
        write_records(buffer);
    });
    frame
}

pub(super) fn append_generation_frame(
    buffer: &mut Vec<u8>,
    generation: u64,
    write_payload: impl FnOnce(&mut Vec<u8>),
) {
    frame::append_frame_with(buffer, |buffer| {
        buffer.extend_from_slice(&generation.to_le_bytes());
        write_payload(buffer);
    });
}

/// Returns the generation and payload of the frame at the start of `bytes`, and the rest.
fn split_generation_frame(bytes: &[u8]) -> Option<(u64, &[u8], &[u8])> {
    let (frame, rest) = frame::split_frame(bytes).ok()?;
    let (generation, payload) = frame.split_first_chunk()?;
    Some((u64::from_le_bytes(*generation), payload, rest))
}
