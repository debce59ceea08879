//! The binary encoding of a batch of events, as stored in the input log.
//!
//! Graph events and messages lie in separate sections, so that a reader of one kind never touches
//! the other. All integers are little-endian.
//!
//! ```text
//! header    version: u8 = 1, graph_event_count: u32, message_count: u32, graph_byte_count: u32
//! order     one bit per event, set for a message; absent unless both counts are nonzero
//! graph     per event: tag: u8, source, target (edge events only)
//! messages  per message: source: u64, topic_byte_count: u16, then per topic: length - 1: u8, bytes
//! ```
//!
//! A tag holds the kind in bits 0-1, an index into [`SOURCE_WIDTHS`] in bits 2-4 and the target's
//! width minus one in bits 5-7. An id is stored without its leading zero bytes, and a source of
//! width 0 repeats the previous source, so an edge list sorted by source takes at most 9 bytes
//! per edge. Version 2 is a [sorted batch](encode_sorted_batch).
//!
//! A deletion has the kind of a seed's removal and 1 in bits 5-7. Releases before 0.4.0 ignore those bits
//! in a seed event, so they count only if the version has [`DELETION_FLAG`], which those releases refuse.

mod reader;
mod sorted;
mod writer;

pub use reader::{EventBatch, GraphEvents, Message, Messages, Topics};
pub use sorted::{MAX_SORTED_BATCH_EVENTS, encode_sorted_batch};
pub use writer::BatchWriter;

/// The media type of an encoded batch in an HTTP request or reply.
pub const BATCH_CONTENT_TYPE: &str = "application/vnd.gyre.batch";

const FORMAT_VERSION: u8 = 1;
/// Set in the version of a batch that has a deletion.
const DELETION_FLAG: u8 = 1 << 7;
const HEADER_BYTES: usize = 13;
const SOURCE_WIDTHS: [usize; 8] = [0, 1, 2, 3, 4, 5, 6, 8];

const FOLLOW: u8 = 0;
const UNFOLLOW: u8 = 1;
const ADD_SEED: u8 = 2;
const REMOVE_SEED: u8 = 3;
const DELETE_ACCOUNT: u8 = REMOVE_SEED | 1 << 5;

/// A payload is not a valid encoded batch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    /// The payload has a format version that this build cannot read.
    #[error("batch format version is {0}, expected 1, 2 or 129")]
    UnsupportedVersion(u8),
    /// The payload is truncated or inconsistent.
    #[error("malformed batch: {0}")]
    Malformed(&'static str),
}

/// Returns the first `N` of `bytes`, with zeros for those that it lacks.
#[inline]
fn load_padded<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; N];
        padded[..bytes.len()].copy_from_slice(bytes);
        padded
    })
}

/// Returns the bytes after the header of `payload`, if that is the header of a batch without events.
pub(crate) fn find_trailer(payload: &[u8]) -> Option<&[u8]> {
    (payload.strip_prefix(&[FORMAT_VERSION])?).strip_prefix(&[0; HEADER_BYTES - 1])
}

fn count_order_bytes(graph_event_count: usize, message_count: usize) -> usize {
    if graph_event_count == 0 || message_count == 0 {
        0
    } else {
        (graph_event_count + message_count).div_ceil(8)
    }
}
