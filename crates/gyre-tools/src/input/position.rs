//! The position of a batch in the text that `gyre send` reads, which is saved as the batch's cursor.
//!
//! It does not depend on the boundaries of earlier batches, which vary for a pipe or a growing file.

use std::fmt;

use xxhash_rust::xxh3::Xxh3;

/// The byte range of a batch in the decoded text, and a hash of all text before `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TextPosition {
    pub start: u64,
    pub end: u64,
    hash: u64,
}

impl TextPosition {
    /// Parses the output of `Display`. The cursors of `Upload` have another form.
    pub fn parse(cursor: &str) -> Option<Self> {
        let (range, hash) = cursor.split_once(':')?;
        let (start, end) = range.split_once('-')?;
        let position = Self {
            start: start.parse().ok()?,
            end: end.parse().ok()?,
            hash: u64::from_str_radix(hash, 16).ok()?,
        };
        (position.start < position.end).then_some(position)
    }
}

impl fmt::Display for TextPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}:{:016x}", self.start, self.end, self.hash)
    }
}

/// Computes the positions of consecutive parts of a text.
#[derive(Default)]
pub(super) struct PositionTracker {
    pub offset: u64,
    hasher: Xxh3,
}

impl PositionTracker {
    pub fn append_text(&mut self, text: &[u8]) -> TextPosition {
        let start = self.offset;
        self.offset += text.len() as u64;
        self.hasher.update(text);
        TextPosition {
            start,
            end: self.offset,
            hash: self.hasher.digest(),
        }
    }
}
