//! Cutting a text file into blocks of whole rows.

use std::io::{self, Read};

use anyhow::{Context, Result, bail, ensure};
use gyre_model::MAX_BATCH_BYTES;

use super::delimited::{Syntax, split_rows};
use super::source::{InputSource, is_binary};

/// Small enough that a block's events fit in one batch, even as two directions of `1 2`.
const BLOCK_BYTES: usize = 512 << 10;

/// Whole rows of UTF-8 text.
pub(super) struct Block {
    pub text: Vec<u8>,
    pub first_line_number: usize,
}

/// Where a block may end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Framing {
    /// After a line, once the block is full. Equal input gives equal blocks.
    Lines,
    /// After a line, as soon as one has arrived.
    LiveLines,
    /// As `Lines`, but not inside a quoted field. A carriage return also ends a line.
    Rows(Syntax),
}

pub(super) struct BlockReader {
    /// The file's name in messages.
    pub name: String,
    reader: Box<dyn Read + Send>,
    pub framing: Framing,
    buffer: Vec<u8>,
    next_line_number: usize,
}

impl BlockReader {
    pub fn open(source: InputSource, framing: Framing) -> Result<Self> {
        let name = source.name.clone();
        let reader = source.decode_text()?;
        Ok(Self {
            name,
            reader,
            framing,
            buffer: Vec::new(),
            next_line_number: 1,
        })
    }

    fn read_block(&mut self) -> Result<Option<Block>> {
        let end = loop {
            // Lines that did not fit in the previous block must not wait for more input.
            let has_live_lines = self.framing == Framing::LiveLines && self.buffer.contains(&b'\n');
            let is_at_end = !has_live_lines
                && (self.fill_buffer()).with_context(|| format!("cannot read {}", self.name))? == 0;
            if self.next_line_number == 1 {
                self.check_file_type()?;
            }
            let end = match self.framing {
                Framing::Rows(syntax) => self.find_row_end(syntax, is_at_end),
                _ if is_at_end => Some(self.buffer.len()),
                _ => {
                    // A block of lines is the body of one request.
                    let length = self.buffer.len().min(MAX_BATCH_BYTES);
                    memchr::memrchr(b'\n', &self.buffer[..length]).map(|index| index + 1)
                }
            };
            if let Some(end) = end {
                break end;
            }
            ensure!(
                self.buffer.len() <= MAX_BATCH_BYTES,
                "{}:{}: a line must have at most {MAX_BATCH_BYTES} bytes",
                self.name,
                self.next_line_number,
            );
        };
        let remainder = self.buffer.split_off(end);
        let text = std::mem::replace(&mut self.buffer, remainder);
        let first_line_number = self.next_line_number;
        self.next_line_number += match memchr::memchr_iter(b'\n', &text).count() {
            0 => memchr::memchr_iter(b'\r', &text).count(),
            line_count => line_count,
        };
        Ok((end > 0).then_some(Block {
            text,
            first_line_number,
        }))
    }

    /// Refuses a file whose start is in `buffer` if it has the signature of a binary format.
    fn check_file_type(&self) -> Result<()> {
        if is_binary(&self.buffer)
            && let Some(file_type) = infer::get(&self.buffer)
        {
            bail!(
                "{}: the file has the format {}; decompress it, or export it as text, which may be compressed with gzip or zstd",
                self.name,
                file_type.extension()
            );
        }
        Ok(())
    }

    fn fill_buffer(&mut self) -> io::Result<usize> {
        if self.framing != Framing::LiveLines {
            self.buffer.reserve(BLOCK_BYTES);
            return self
                .reader
                .by_ref()
                .take(BLOCK_BYTES as u64)
                .read_to_end(&mut self.buffer);
        }
        let mut chunk = [0; 64 << 10];
        let byte_count = self.reader.read(&mut chunk)?;
        self.buffer.extend_from_slice(&chunk[..byte_count]);
        Ok(byte_count)
    }

    /// Returns the end of a block of whole rows, unless the buffer is too short to tell.
    ///
    /// The blocks identify a load, so moving their ends makes a later release load a file again.
    fn find_row_end(&self, syntax: Syntax, is_at_end: bool) -> Option<usize> {
        let text = &self.buffer;
        // The buffer is longer only after a search for a closing quote.
        if text.len() <= 2 * BLOCK_BYTES {
            if is_at_end {
                return Some(text.len());
            }
            if memchr::memchr(b'"', text).is_none()
                && let Some(index) = memchr::memrchr(b'\n', text)
            {
                return Some(index + 1);
            }
        }
        // A quote that stays open for the longest possible row is literal.
        let may_continue = !is_at_end && text.len() <= MAX_BATCH_BYTES;
        let mut end = 0;
        for row in split_rows(text, syntax) {
            end = row.offset;
            if end >= BLOCK_BYTES && text.len() > 2 * BLOCK_BYTES {
                return Some(end);
            }
            if row.has_open_quote && may_continue {
                return Some(end).filter(|&end| end >= BLOCK_BYTES / 2);
            }
            let terminator = &text[row.offset + row.text.len()..];
            if matches!(terminator, b"\n" | b"\r\n")
                || terminator == b"\r" && !text.contains(&b'\n')
            {
                return Some(text.len());
            }
        }
        if is_at_end {
            Some(text.len())
        } else {
            Some(end).filter(|&end| end > 0)
        }
    }

    /// Returns the next `byte_count` bytes, or fewer at the end. It must precede the first block.
    pub fn read_bytes(&mut self, byte_count: u64) -> Result<Vec<u8>> {
        let mut text = Vec::new();
        (self.reader.by_ref().take(byte_count).read_to_end(&mut text))
            .with_context(|| format!("cannot read {}", self.name))?;
        self.next_line_number += memchr::memchr_iter(b'\n', &text).count();
        Ok(text)
    }

    /// As `read_bytes`, but stops after the line that fills a block.
    pub fn read_lines_within(&mut self, byte_count: u64) -> Result<Vec<u8>> {
        let mut text = self.read_bytes(byte_count.min(BLOCK_BYTES as u64))?;
        let max_length = byte_count.min((BLOCK_BYTES + MAX_BATCH_BYTES) as u64);
        while (text.len() as u64) < max_length
            && !text.ends_with(b"\n")
            && let [byte] = self.read_bytes(1)?[..]
        {
            text.push(byte);
        }
        Ok(text)
    }

    /// Returns the first block, extended by the following ones until `is_sufficient` holds for its text.
    pub fn read_first_block(&mut self, is_sufficient: impl Fn(&[u8]) -> bool) -> Result<Block> {
        let mut text = Vec::new();
        while !is_sufficient(&text)
            && let Some(block) = self.read_block()?
        {
            ensure!(
                text.len() <= MAX_BATCH_BYTES,
                "{}: the lines before the first row must have at most {MAX_BATCH_BYTES} bytes",
                self.name,
            );
            text.extend(block.text);
        }
        Ok(Block {
            text,
            first_line_number: 1,
        })
    }
}

impl Iterator for BlockReader {
    type Item = Result<Block>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_block().transpose()
    }
}
