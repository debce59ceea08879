//! Opening files and standard input as text.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::{Context, Result};
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::bufread::MultiGzDecoder;

const GZIP_MAGIC: &[u8] = &[0x1F, 0x8B];

pub(crate) fn is_standard_input(path: &Path) -> bool {
    path == Path::new("-")
}

/// Returns whether `path` is a regular file, unlike a pipe or standard input.
pub(crate) fn can_read_twice(path: &Path) -> bool {
    !is_standard_input(path) && path.is_file()
}

/// An open file or pipe.
pub(crate) struct InputSource {
    /// Its name in messages.
    pub(super) name: String,
    file: File,
}

impl InputSource {
    /// Opens `path`, or standard input for `-`.
    pub fn open(path: &Path) -> Result<Self> {
        let (name, file) = if is_standard_input(path) {
            let descriptor = io::stdin().as_fd().try_clone_to_owned();
            ("standard input".to_owned(), descriptor.map(File::from))
        } else {
            (path.display().to_string(), File::open(path))
        };
        let file = file.with_context(|| format!("cannot read {name}"))?;
        Ok(Self { name, file })
    }

    /// Opens `path` for use with [`Self::rewind`]. A pipe is copied to a temporary file.
    pub fn open_seekable(path: &Path) -> Result<Self> {
        let mut source = Self::open(path)?;
        if !can_read_twice(path) {
            let copy_to = |mut file| io::copy(&mut source.file, &mut file).map(|_| file);
            source.file = tempfile::tempfile().and_then(copy_to).with_context(|| {
                let directory = std::env::temp_dir();
                format!(
                    "cannot copy {} to TMPDIR {}",
                    source.name,
                    directory.display()
                )
            })?;
        }
        Ok(source)
    }

    /// Returns a source that reads from the start. It shares its position with the earlier ones.
    pub fn rewind(&mut self) -> Result<Self> {
        self.file.rewind()?;
        Ok(Self {
            name: self.name.clone(),
            file: self.file.try_clone()?,
        })
    }

    /// Returns the content as UTF-8. Gzip and a byte order mark are decoded.
    pub(super) fn decode_text(self) -> Result<Box<dyn Read + Send>> {
        let mut reader = BufReader::new(self.file);
        let prefix = (reader.fill_buf()).with_context(|| format!("cannot read {}", self.name))?;
        let bytes: Box<dyn Read + Send> = if prefix.starts_with(GZIP_MAGIC) {
            Box::new(MultiGzDecoder::new(reader))
        } else {
            Box::new(reader)
        };
        Ok(Box::new(
            DecodeReaderBytesBuilder::new()
                .utf8_passthru(true)
                .strip_bom(true)
                .build(bytes),
        ))
    }
}
