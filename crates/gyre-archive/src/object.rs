//! The names and the format of objects.
//!
//! An object is a directory and then its pages, each compressed with LZ4. The directory has the
//! hash of each page, and the object's name has the hash of the directory, so one page can be read
//! and verified alone. The name is `PREFIX/CLUSTER_ID/partition-P/END_INDEX-END_EPOCH-HASH-PREVIOUS_HASH`.
//! The directory also names recent predecessors, which lead a reader past a missing object.
//!
//! It ends with the object's [`Origin`], so no two uploads have the same name.
//!
//! Release 0.4.0 erased an object in place: it overwrote the first pages with zeros, and appended what
//! it retained of the last of them as a [`Remainder`].

use std::ops::Range;

use gyre_fs::FileFormat;
use gyre_fs::frame::{append_frame_with, split_frame};
use gyre_log::Epoch;
use gyre_log::partition::{ArchivePage, LogPosition, ObjectId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{ArchiveError, ArchiveId, FencingToken};

const FORMAT: FileFormat = FileFormat {
    magic: *b"GYRE_OBJ",
    version: 6,
};

/// The largest target length of an object. It bounds the number of pages.
pub const MAX_OBJECT_BYTES: u64 = 64 << 20;
/// The directory of an object of [`MAX_OBJECT_BYTES`] fits in this many bytes.
pub(crate) const MAX_DIRECTORY_BYTES: u64 = 8 << 10;
/// A reader can follow the chain past one less than this many consecutive missing objects.
pub(crate) const MAX_ANCESTOR_COUNT: usize = 256;

#[derive(Serialize, Deserialize)]
pub(crate) struct Directory {
    /// The hashes of the preceding objects, newest first.
    pub ancestor_hashes: Vec<u64>,
    pub entries: Vec<PageEntry>,
    /// A suffix of the encoding, which versions before 6 lack.
    #[serde(skip)]
    pub origin: Option<Origin>,
}

/// Identifies the one request that stores an object.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub archive_id: ArchiveId,
    pub token: FencingToken,
    /// Counts the requests with the same `token`.
    pub attempt_index: u8,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PageEntry {
    pub first_index: u64,
    pub end: LogPosition,
    /// Counted from the end of the directory in the object, and from its start after decoding.
    pub byte_range: Range<u64>,
    pub hash: u64,
}

/// The retained commands of the last page that release 0.4.0 has overwritten.
#[derive(Serialize, Deserialize)]
pub(crate) struct Remainder {
    /// The `hash` of that page's entry.
    pub page_hash: u64,
    pub first_index: u64,
    pub compressed_bytes: Vec<u8>,
}

impl Directory {
    /// Returns the offset after the pages, at which an object has its [`Remainder`].
    pub fn get_end_offset(&self) -> u64 {
        self.entries.last().map_or(0, |entry| entry.byte_range.end)
    }

    /// Returns the page in `bytes`, which start at [`Self::get_end_offset`].
    pub fn decode_remainder(&self, bytes: &[u8]) -> Option<ArchivePage> {
        let remainder: Remainder = postcard::from_bytes(split_frame(bytes).ok()?.0).ok()?;
        let entry = (self.entries.iter()).find(|entry| entry.hash == remainder.page_hash)?;
        Some(ArchivePage {
            first_index: remainder.first_index,
            end: entry.end,
            bytes: lz4_flex::block::decompress_size_prepended(&remainder.compressed_bytes).ok()?,
        })
    }
}

/// What the reads from one epoch on need of an object.
pub(crate) struct RetainedContents {
    pub ancestor_hashes: Vec<u64>,
    pub pages: Vec<ArchivePage>,
    /// Whether the object holds further commands.
    pub has_pruned_commands: bool,
}

/// Returns what the reads from `first_epoch` on need of `object`, which is the whole object `id`. Every
/// returned byte is verified.
pub(crate) fn decode_retained_contents(
    id: ObjectId,
    object: &[u8],
    first_epoch: Epoch,
) -> Result<RetainedContents, ArchiveError> {
    let create_error = || ArchiveError::Corrupt(format_name(id));
    let directory = decode_directory(id, object)?;
    let suffix = object.get(directory.get_end_offset() as usize..);
    let mut remainder = directory.decode_remainder(suffix.ok_or_else(create_error)?);
    let erased_index = remainder.as_ref().map_or(0, |page| page.end.index);
    let (mut pages, mut has_pruned_commands) = (Vec::new(), false);
    for entry in (directory.entries.iter()).filter(|entry| entry.end.index >= erased_index) {
        let remainder = remainder.take();
        if entry.end.epoch < first_epoch {
            has_pruned_commands = true;
            continue;
        }
        let bytes = &object[entry.byte_range.start as usize..entry.byte_range.end as usize];
        let mut page = (remainder.or_else(|| entry.decode_page(bytes))).ok_or_else(create_error)?;
        has_pruned_commands |= page.remove_pruned_commands(first_epoch)?;
        pages.push(page);
    }
    Ok(RetainedContents {
        ancestor_hashes: directory.ancestor_hashes,
        pages,
        has_pruned_commands,
    })
}

/// Names sort in log order.
pub(crate) fn format_name(id: ObjectId) -> String {
    let LogPosition { index, epoch } = id.end;
    format!(
        "{index:020}-{epoch}-{:016x}-{:016x}",
        id.hash, id.previous_hash
    )
}

pub(crate) fn parse_name(name: &str) -> Option<ObjectId> {
    let mut parts = name.split('-');
    let mut parse_part = |radix| u64::from_str_radix(parts.next()?, radix).ok();
    let id = ObjectId {
        end: LogPosition {
            index: parse_part(10)?,
            epoch: parse_part(10)?,
        },
        hash: parse_part(16)?,
        previous_hash: parse_part(16)?,
    };
    (format_name(id) == name).then_some(id)
}

pub(crate) fn encode_object(
    origin: Option<Origin>,
    ancestor_hashes: &[u64],
    pages: &[ArchivePage],
) -> (ObjectId, Vec<u8>) {
    let (mut entries, mut body) = (Vec::new(), Vec::new());
    for page in pages {
        let bytes = lz4_flex::block::compress_prepend_size(&page.bytes);
        entries.push(PageEntry {
            first_index: page.first_index,
            end: page.end,
            byte_range: body.len() as u64..(body.len() + bytes.len()) as u64,
            hash: xxh3_64(&bytes),
        });
        body.extend(bytes);
    }
    let directory = Directory {
        ancestor_hashes: Vec::from_iter(ancestor_hashes.iter().copied().take(MAX_ANCESTOR_COUNT)),
        entries,
        origin,
    };
    let mut object = Vec::new();
    append_frame_with(&mut object, |buffer| {
        FORMAT.append_header(buffer);
        postcard::to_extend(&directory, &mut *buffer).expect("serializing to a Vec cannot fail");
        if let Some(origin) = &directory.origin {
            postcard::to_extend(origin, buffer).expect("serializing to a Vec cannot fail");
        }
    });
    assert!(
        object.len() as u64 <= MAX_DIRECTORY_BYTES,
        "the directory of {} pages exceeds {MAX_DIRECTORY_BYTES} bytes",
        directory.entries.len()
    );
    let id = ObjectId {
        end: directory.entries.last().expect("an object has a page").end,
        hash: xxh3_64(&object),
        previous_hash: directory.ancestor_hashes.first().copied().unwrap_or(0),
    };
    object.extend(body);
    (id, object)
}

/// Decodes the directory from `prefix`, the first [`MAX_DIRECTORY_BYTES`] of the object `id`.
pub(crate) fn decode_directory(id: ObjectId, prefix: &[u8]) -> Result<Directory, ArchiveError> {
    let name = format_name(id);
    let create_error = || ArchiveError::Corrupt(name.clone());
    let (payload, rest) = split_frame(prefix).map_err(|_| create_error())?;
    let length = prefix.len() - rest.len();
    if xxh3_64(&prefix[..length]) != id.hash {
        return Err(create_error());
    }
    let payload = FORMAT.strip_compatible_header(2, name.as_ref(), payload)?;
    let (mut directory, suffix): (Directory, _) =
        postcard::take_from_bytes(payload).map_err(|_| create_error())?;
    if !suffix.is_empty() {
        directory.origin = Some(postcard::from_bytes(suffix).map_err(|_| create_error())?);
    }
    for PageEntry { byte_range, .. } in &mut directory.entries {
        *byte_range = byte_range.start + length as u64..byte_range.end + length as u64;
    }
    Ok(directory)
}

impl PageEntry {
    /// Returns the page, unless `bytes` differ from what was stored in `byte_range`.
    pub fn decode_page(&self, bytes: &[u8]) -> Option<ArchivePage> {
        let bytes = (xxh3_64(bytes) == self.hash).then_some(bytes)?;
        Some(ArchivePage {
            first_index: self.first_index,
            end: self.end,
            bytes: lz4_flex::block::decompress_size_prepended(bytes).ok()?,
        })
    }
}
