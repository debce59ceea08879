//! Opening files and standard input as text.

use std::fs::{File, Metadata};
use std::io::{self, BufReader, Cursor, Read, Seek};
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::bufread::MultiGzDecoder;

use super::directory::PartitionColumn;

/// The length of the prefix that shows whether a file is binary.
const SIGNATURE_BYTES: usize = 1024;
/// The length of the longest signature of a compression. No event is shorter, so none waits for more input.
const MAGIC_BYTES: usize = 4;
/// The extensions of the formats in which even a file without rows has bytes.
const BINARY_EXTENSIONS: [&str; 3] = [".parquet", ".gz", ".zst"];

/// Returns whether a file that starts with `prefix` is binary. Text can start with a signature by chance.
pub(super) fn is_binary(prefix: &[u8]) -> bool {
    (prefix.iter().take(SIGNATURE_BYTES))
        .any(|byte| byte.is_ascii_control() && !byte.is_ascii_whitespace())
}

pub(crate) fn is_standard_input(path: &Path) -> bool {
    path == Path::new("-")
}

/// Returns whether `path` is a regular file, unlike a pipe or standard input.
pub(crate) fn can_read_twice(path: &Path) -> bool {
    !is_standard_input(path) && path.is_file()
}

pub(super) fn is_directory(path: &Path) -> bool {
    !is_standard_input(path) && path.is_dir()
}

/// An open file or pipe.
pub(crate) struct InputSource {
    /// Its name in messages.
    pub(super) name: String,
    pub(super) partition_columns: Vec<PartitionColumn>,
    /// The bytes that have been read from `file` to find its format.
    prefix: Vec<u8>,
    file: File,
}

impl InputSource {
    pub(super) fn new(name: String, file: File) -> Self {
        Self {
            name,
            partition_columns: Vec::new(),
            prefix: Vec::new(),
            file,
        }
    }

    /// Opens `path`, or standard input for `-`.
    pub fn open(path: &Path) -> Result<Self> {
        let (name, file) = if is_standard_input(path) {
            let descriptor = io::stdin().as_fd().try_clone_to_owned();
            ("standard input".to_owned(), descriptor.map(File::from))
        } else {
            (path.display().to_string(), File::open(path))
        };
        let file = file.with_context(|| format!("cannot read {name}"))?;
        Ok(Self::new(name, file))
    }

    pub(super) fn read_metadata(&self) -> Result<Metadata> {
        (self.file.metadata()).with_context(|| format!("cannot read {}", self.name))
    }

    /// Returns the unread content as a file, at any position. A pipe is copied to a temporary file.
    pub(super) fn into_seekable_file(mut self) -> Result<File> {
        let prefix_length = self.prefix.len() as u64;
        if self.read_metadata()?.is_file() && self.file.stream_position()? == prefix_length {
            return Ok(self.file);
        }
        let mut reader = self.prefix.chain(&self.file);
        let copy_to = |mut file| io::copy(&mut reader, &mut file).map(|_| file);
        tempfile::tempfile().and_then(copy_to).with_context(|| {
            let directory = std::env::temp_dir();
            format!(
                "cannot copy {} to TMPDIR {}",
                self.name,
                directory.display()
            )
        })
    }

    /// Returns at least the first `length` bytes, or all. One read of a pipe may return fewer.
    fn peek_prefix(&mut self, length: usize) -> Result<&[u8]> {
        let missing_length = length.saturating_sub(self.prefix.len()) as u64;
        ((&self.file).take(missing_length))
            .read_to_end(&mut self.prefix)
            .with_context(|| format!("cannot read {}", self.name))?;
        ensure!(
            !self.prefix.is_empty() || !BINARY_EXTENSIONS.iter().any(|it| self.name.ends_with(it)),
            "{}: the file has 0 bytes, so it is truncated; restore or delete it",
            self.name
        );
        Ok(&self.prefix)
    }

    pub(super) fn is_parquet(&mut self) -> Result<bool> {
        // `PARE` marks an encrypted footer.
        if !matches!(
            self.peek_prefix(MAGIC_BYTES)?,
            [b'P', b'A', b'R', b'1' | b'E', ..]
        ) {
            return Ok(false);
        }
        let prefix = self.peek_prefix(SIGNATURE_BYTES)?;
        Ok(prefix.len() == MAGIC_BYTES || is_binary(prefix))
    }

    /// Returns the content as UTF-8. Gzip, zstd and a byte order mark are decoded.
    pub(super) fn decode_text(mut self) -> Result<Box<dyn Read + Send>> {
        ensure!(
            !self.is_parquet()?,
            "{}: expected text, got Parquet, which is accepted only for edges and seeds",
            self.name
        );
        let reader = BufReader::new(Cursor::new(self.prefix.clone()).chain(self.file));
        let bytes: Box<dyn Read + Send> = match self.prefix[..] {
            [0x1F, 0x8B, ..] => Box::new(MultiGzDecoder::new(reader)),
            // The second pattern is a skippable frame, with which `pzstd` starts.
            [0x28, 0xB5, 0x2F, 0xFD, ..] | [0x50..=0x5F, 0x2A, 0x4D, 0x18, ..] => {
                Box::new(zstd::Decoder::with_buffer(reader)?)
            }
            _ => Box::new(reader),
        };
        Ok(Box::new(
            DecodeReaderBytesBuilder::new()
                .utf8_passthru(true)
                .strip_bom(true)
                .build(bytes),
        ))
    }
}
