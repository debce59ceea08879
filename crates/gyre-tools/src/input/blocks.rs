//! Opening a text file and cutting it into blocks of whole rows.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::bufread::MultiGzDecoder;
use gyre_model::MAX_BATCH_BYTES;

/// Small enough that a block's events fit in one batch, even as two directions of `1 2`.
const BLOCK_BYTES: usize = 512 << 10;
const GZIP_MAGIC: &[u8] = &[0x1F, 0x8B];

pub(crate) fn is_standard_input(path: &Path) -> bool {
    path == Path::new("-")
}

/// Returns whether `path` is a regular file, unlike a pipe or standard input.
pub(crate) fn can_read_twice(path: &Path) -> bool {
    !is_standard_input(path) && path.is_file()
}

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
    /// Opens `path`, or standard input for `-`. Gzip and a byte order mark are decoded.
    pub fn open(path: &Path, framing: Framing) -> Result<Self> {
        let name = if is_standard_input(path) {
            "standard input".to_owned()
        } else {
            path.display().to_string()
        };
        let reader = open_text(path).with_context(|| format!("cannot read {name}"))?;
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

pub(super) fn open_text(path: &Path) -> io::Result<Box<dyn Read + Send>> {
    let source: Box<dyn Read + Send> = if is_standard_input(path) {
        Box::new(io::stdin())
    } else {
        Box::new(File::open(path)?)
    };
    let mut source = BufReader::new(source);
    let bytes: Box<dyn Read + Send> = if source.fill_buf()?.starts_with(GZIP_MAGIC) {
        Box::new(MultiGzDecoder::new(source))
    } else {
        Box::new(source)
    };
    Ok(Box::new(
        DecodeReaderBytesBuilder::new()
            .utf8_passthru(true)
            .strip_bom(true)
            .build(bytes),
    ))
}
