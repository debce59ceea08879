//! Versioned, checksummed files that are replaced as a whole.

use std::io;
use std::path::Path;

use crate::frame::{append_frame_with, split_frame};
use crate::{FileSystem, corruption_error};

/// Identifies a kind of file and the version of its layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileFormat {
    /// Distinguishes this kind of file from others.
    pub magic: [u8; 8],
    /// The layout version that this build writes.
    pub version: u32,
}

impl FileFormat {
    /// Appends the magic and version to `buffer`.
    pub fn append_header(self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(&self.magic);
        buffer.extend_from_slice(&self.version.to_le_bytes());
    }

    /// Checks that `bytes`, read from `path`, start with this format's header, and returns the rest.
    ///
    /// # Errors
    ///
    /// Another magic is corruption. Another version is [`io::ErrorKind::Unsupported`]; verify a
    /// checksum first, so that a flipped bit is not mistaken for a version.
    pub fn strip_header<'a>(self, path: &Path, bytes: &'a [u8]) -> io::Result<&'a [u8]> {
        self.strip_compatible_header(self.version, path, bytes)
    }

    /// Like [`Self::strip_header`], for a format that has only been extended since `oldest_version`.
    ///
    /// # Errors
    ///
    /// As for [`Self::strip_header`].
    pub fn strip_compatible_header<'a>(
        self,
        oldest_version: u32,
        path: &Path,
        bytes: &'a [u8],
    ) -> io::Result<&'a [u8]> {
        let (version, rest) = bytes
            .strip_prefix(&self.magic)
            .and_then(<[u8]>::split_first_chunk)
            .ok_or_else(|| {
                let magic = self.magic.escape_ascii();
                corruption_error(path, format_args!("expected magic {magic}"))
            })?;
        let version = u32::from_le_bytes(*version);
        if !(oldest_version..=self.version).contains(&version) {
            let message = format!(
                "{} has format version {version}, but this build supports version {}",
                path.display(),
                self.version
            );
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        }
        Ok(rest)
    }
}

/// Durably replaces the file at `path`. After a crash it holds the old or the new `payload`.
///
/// A crash can leave `<path>.tmp` behind; the next call replaces it.
pub fn write_atomic_file(
    file_system: &dyn FileSystem,
    path: &Path,
    format: FileFormat,
    payload: &[u8],
) -> io::Result<()> {
    let mut contents = Vec::new();
    append_frame_with(&mut contents, |buffer| {
        format.append_header(buffer);
        buffer.extend_from_slice(payload);
    });
    let temporary_path = path.with_added_extension("tmp");
    let file = file_system.create_file(&temporary_path)?;
    file.write_all_at(&contents, 0)?;
    file.sync()?;
    file_system.rename_file(&temporary_path, path)?;
    file_system.sync_directory(path.parent().unwrap_or(Path::new("")))
}

/// Returns the payload that [`write_atomic_file`] stored at `path`, or `None` if there is no file.
pub fn read_atomic_file(
    file_system: &dyn FileSystem,
    path: &Path,
    format: FileFormat,
) -> io::Result<Option<Vec<u8>>> {
    let contents = match file_system.read_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let (frame, _) = split_frame(&contents).map_err(|error| corruption_error(path, error))?;
    Ok(Some(format.strip_header(path, frame)?.to_vec()))
}
