//! Cutting a text file into blocks of whole rows.

use std::io::{self, Read};

use anyhow::{Context, Result, bail, ensure};
use gyre_model::MAX_BATCH_BYTES;

use super::source::InputSource;

/// Small enough that a block's events fit in one batch, even as two directions of `1 2`.
const BLOCK_BYTES: usize = 512 << 10;

/// The length of the prefix that shows whether a file is binary.
const SIGNATURE_BYTES: usize = 1024;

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
    Rows,
}

pub(super) struct BlockReader {
    /// The file's name in messages.
    pub name: String,
    reader: Box<dyn Read + Send>,
    framing: Framing,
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
            let byte_count = self
                .fill_buffer()
                .with_context(|| format!("cannot read {}", self.name))?;
            if self.next_line_number == 1 {
                self.check_file_type()?;
            }
            if byte_count == 0 {
                break self.buffer.len();
            }
            if let Some(end) = self.find_block_end() {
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
        // Text can start with a short signature by chance.
        let is_binary = (self.buffer.iter().take(SIGNATURE_BYTES))
            .any(|byte| byte.is_ascii_control() && !byte.is_ascii_whitespace());
        if is_binary && let Some(file_type) = infer::get(&self.buffer) {
            bail!(
                "{}: the file has the format {}; decompress it, or export it as text, which may be gzipped",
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

    fn find_block_end(&self) -> Option<usize> {
        let text = &self.buffer;
        if self.framing != Framing::Rows {
            return memchr::memrchr(b'\n', text).map(|index| index + 1);
        }
        let terminator = if text.contains(&b'\n') { b'\n' } else { b'\r' };
        let last_end = memchr::memrchr(terminator, text)? + 1;
        // An odd number of quotes means that the last row continues, or that a quote is literal.
        // Cutting before the line with the last unmatched quote is right in both cases.
        let (mut is_quoted, mut row_start) = (false, 0);
        if memchr::memchr_iter(b'"', &text[..last_end]).count() % 2 == 1 {
            for index in memchr::memchr2_iter(b'"', terminator, &text[..last_end]) {
                is_quoted ^= text[index] == b'"';
                if !is_quoted && text[index] == terminator {
                    row_start = index + 1;
                }
            }
        }
        Some(if row_start > 0 { row_start } else { last_end })
    }
}

impl Iterator for BlockReader {
    type Item = Result<Block>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_block().transpose()
    }
}
