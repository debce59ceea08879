//! The format of segment files.
//!
//! A segment is a header frame, which names its owner, and then blocks. The headers of versions 1 and 2
//! are [replaced by a label](gyre_fs::owner_label).
//! A block is a fixed-size descriptor frame and a
//! body frame with consecutive entries. A reader finds a block by following the descriptors, so a
//! segment needs no index and is self-contained.

use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use gyre_fs::frame::{HEADER_LENGTH, append_frame, append_frame_with, read_frame};
use gyre_fs::owner_label::parse_label;
use gyre_fs::{File, FileFormat, FileSystem, corruption_error};
use serde::{Deserialize, Serialize};

use super::{Entry, SECTOR_BYTES, SegmentOwner};
use crate::codec::{decode, encode, encode_into};

const FORMAT: FileFormat = FileFormat {
    magic: *b"GYRE_SEG",
    version: 5,
};

/// A block ends at the entry that reaches one of these limits. Only entries in complete blocks can
/// bypass the write-ahead log, and smaller blocks would need more descriptors and files.
pub(super) const BLOCK_BYTES: usize = 32 << 10;
pub(super) const BLOCK_ENTRIES: usize = 1024;

/// Blocks whose entries are larger than this on average hold bulk input, which compresses too
/// little to pay for the CPU time. Small entries are mostly seals, which compress well.
const MAX_COMPRESSED_ENTRY_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct BlockDescriptor {
    #[serde(with = "postcard::fixint::le")]
    first_index: u64,
    #[serde(with = "postcard::fixint::le")]
    body_length: u32,
    is_compressed: bool,
}

const DESCRIPTOR_FRAME_LENGTH: u64 = HEADER_LENGTH as u64 + 13;

/// Consecutive entries.
pub(super) struct Block {
    pub first_index: u64,
    pub entries: Vec<Entry>,
}

impl Block {
    /// Returns the entries from `index` on, unless the block lacks `index`.
    pub fn get_entries_from(&self, index: u64) -> Option<&[Entry]> {
        let start = index.checked_sub(self.first_index)? as usize;
        self.entries.get(start..).filter(|rest| !rest.is_empty())
    }

    pub fn count_data_bytes(&self) -> usize {
        self.entries.iter().map(|entry| entry.data.len()).sum()
    }

    /// Appends the block's frames to `buffer`.
    pub fn encode_into(&self, buffer: &mut Vec<u8>) {
        let data_bytes = self.count_data_bytes();
        let is_compressed = data_bytes <= self.entries.len() * MAX_COMPRESSED_ENTRY_BYTES;
        let descriptor_offset = buffer.len();
        let body_offset = descriptor_offset + DESCRIPTOR_FRAME_LENGTH as usize;
        buffer.reserve(data_bytes + self.entries.len() * 16 + 64);
        buffer.resize(body_offset, 0);
        append_frame_with(buffer, |buffer| {
            if is_compressed {
                buffer.extend(lz4_flex::block::compress_prepend_size(&encode(
                    &self.entries,
                )));
            } else {
                encode_into(buffer, &self.entries);
            }
        });
        let descriptor = BlockDescriptor {
            first_index: self.first_index,
            body_length: (buffer.len() - body_offset) as u32,
            is_compressed,
        };
        let mut descriptor_frame = Vec::new();
        append_frame(&mut descriptor_frame, &encode(&descriptor));
        buffer[descriptor_offset..body_offset].copy_from_slice(&descriptor_frame);
    }
}

/// Returns the number of leading `entries` that form a block of `block_bytes`, if there are enough.
pub(super) fn find_block_length<'a>(
    entries: impl IntoIterator<Item = &'a Entry>,
    block_bytes: usize,
) -> Option<usize> {
    let mut byte_count = 0;
    (1..).zip(entries).find_map(|(length, entry)| {
        byte_count += entry.data.len();
        (byte_count >= block_bytes || length >= BLOCK_ENTRIES).then_some(length)
    })
}

/// Appends the frame with which a segment of `owner` starts to `buffer`.
pub(super) fn encode_segment_header(buffer: &mut Vec<u8>, owner: &SegmentOwner) {
    append_frame_with(buffer, |buffer| {
        FORMAT.append_header(buffer);
        buffer.extend(owner.encode_label());
    });
}

/// Returns the partly filled sector at the end of a file once `appended` follows its `last_sector`.
pub(super) fn extend_last_sector(last_sector: &[u8], appended: &[u8]) -> Bytes {
    let length = (last_sector.len() + appended.len()) % SECTOR_BYTES;
    match appended.len().checked_sub(length) {
        Some(start) => Bytes::copy_from_slice(&appended[start..]),
        None => [last_sector, appended].concat().into(),
    }
}

/// Returns whether release 0.1.0 or 0.2.0 has written `header`.
pub(super) fn is_ownerless_header(header: &[u8]) -> bool {
    (FORMAT.strip_compatible_header(1, Path::new(""), header)).is_ok_and(<[u8]>::is_empty)
}

fn check_header(path: &Path, header: &[u8], owner: &SegmentOwner) -> io::Result<()> {
    let is_own = match parse_label(header) {
        Some(label) => owner.matches_label(&label),
        None => owner.matches_label(FORMAT.strip_compatible_header(1, path, header)?),
    };
    if is_own {
        return Ok(());
    }
    Err(corruption_error(
        path,
        "it belongs to another cluster, history or group",
    ))
}

pub(super) fn build_segment_path(directory: &Path, first_index: u64) -> PathBuf {
    directory.join(format!("{first_index:020}.segment"))
}

pub(crate) fn parse_segment_name(name: &str) -> Option<u64> {
    name.strip_suffix(".segment")?.parse().ok()
}

/// An open segment and the descriptors that have been read from it.
pub(super) struct SegmentReader {
    path: PathBuf,
    file: Box<dyn File>,
    /// Each block's descriptor and the offset of its body.
    blocks: Vec<(BlockDescriptor, u64)>,
    scanned_length: u64,
}

impl SegmentReader {
    pub fn open(
        file_system: &dyn FileSystem,
        path: PathBuf,
        owner: &SegmentOwner,
    ) -> io::Result<Self> {
        let file = file_system.open_file(&path)?;
        let header = read_frame(&*file, &path, 0, file.get_length()?)?;
        check_header(&path, &header, owner)?;
        Ok(Self {
            path,
            file,
            blocks: Vec::new(),
            scanned_length: (HEADER_LENGTH + header.len()) as u64,
        })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Reads descriptors before `length` until one starts after `index`.
    fn scan_descriptors(&mut self, index: u64, length: u64) -> io::Result<()> {
        while let previous_index = (self.blocks.last()).map(|(block, _)| block.first_index)
            && previous_index <= Some(index)
            && self.scanned_length < length
        {
            let frame = read_frame(&*self.file, &self.path, self.scanned_length, length)?;
            let descriptor: BlockDescriptor = decode(&frame)?;
            if Some(descriptor.first_index) <= previous_index {
                let reason = format!("first_index {} does not ascend", descriptor.first_index);
                return Err(corruption_error(&self.path, reason));
            }
            let body_offset = self.scanned_length + DESCRIPTOR_FRAME_LENGTH;
            self.blocks.push((descriptor, body_offset));
            self.scanned_length = body_offset + u64::from(descriptor.body_length);
        }
        Ok(())
    }

    /// Returns the block that holds `index`. Bytes from `end_offset` on are left from a failed write.
    pub fn read_block(&mut self, index: u64, end_offset: u64) -> io::Result<Block> {
        let length = self.file.get_length()?.min(end_offset);
        // The block before a damaged descriptor is still readable.
        let mut scan_error = self.scan_descriptors(index, length).err();
        let mut create_error = || {
            scan_error.take().unwrap_or_else(|| {
                corruption_error(&self.path, format_args!("entry {index} is missing"))
            })
        };
        let count = (self.blocks).partition_point(|(block, _)| block.first_index <= index);
        let &(descriptor, body_offset) =
            self.blocks[..count].last().ok_or_else(&mut create_error)?;
        let mut body = read_frame(&*self.file, &self.path, body_offset, length)?;
        if descriptor.is_compressed {
            body = lz4_flex::block::decompress_size_prepended(&body)
                .map_err(|error| corruption_error(&self.path, error))?;
        }
        let block = Block {
            first_index: descriptor.first_index,
            entries: decode(&body)?,
        };
        block.get_entries_from(index).ok_or_else(create_error)?;
        Ok(block)
    }
}
