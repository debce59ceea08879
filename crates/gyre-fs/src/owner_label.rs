//! Writes an owner into files whose header frame names none.
//!
//! The new header is a tag and a hash of the owner, padded to the length of the old one. So no offset
//! changes, and a file of any size costs one sector. A power loss can destroy the sector that is being
//! written, so a redo file holds its new contents first. The rest of that sector is unverified, so it is
//! written only from the redo file of an interrupted run.

use std::io;
use std::path::Path;

use crate::frame::{append_frame, split_frame};
use crate::{FileFormat, FileSystem, SECTOR_BYTES, read_atomic_file, write_atomic_file};

/// A hash of a file's owner.
pub type OwnerLabel = [u8; 8];

/// With a label, it is as long as the shortest header: a [`FileFormat`].
const TAG: [u8; 4] = *b"GOWN";

const REDO_FILE: &str = "owner-labels";
const REDO_FORMAT: FileFormat = FileFormat {
    magic: *b"GYREREDO",
    version: 1,
};
/// The length at which the redo file is applied, which bounds the free space that labeling needs.
const MAX_REDO_BYTES: usize = 256 << 10;

/// Returns the label in `header`, the payload of a file's first frame, if it has been replaced by one.
pub fn parse_label(header: &[u8]) -> Option<OwnerLabel> {
    header.strip_prefix(&TAG)?.first_chunk().copied()
}

/// Returns `bytes`, the start of a file, with `label` in place of a header for which `is_replaced` holds.
pub fn insert_label(
    bytes: &[u8],
    label: OwnerLabel,
    is_replaced: impl FnOnce(&[u8]) -> bool,
) -> Option<Vec<u8>> {
    let (old_header, rest) = split_frame(bytes).ok()?;
    let mut header = [&TAG[..], &label].concat();
    if old_header.len() < header.len() || !is_replaced(old_header) {
        return None;
    }
    header.resize(old_header.len(), 0);
    let mut labeled = Vec::new();
    append_frame(&mut labeled, &header);
    labeled.extend_from_slice(rest);
    Some(labeled)
}

/// Labels files that nothing else uses until [`Self::flush`] has returned.
pub struct FileLabeler<'a> {
    file_system: &'a dyn FileSystem,
    /// Two frames for each pending file: its path, and its new first sector.
    redo_frames: Vec<u8>,
}

impl<'a> FileLabeler<'a> {
    /// Completes the writes of an interrupted labeler.
    pub fn open(file_system: &'a dyn FileSystem) -> io::Result<Self> {
        let redo_frames = read_atomic_file(file_system, Path::new(REDO_FILE), REDO_FORMAT)?;
        let mut labeler = Self {
            file_system,
            redo_frames: redo_frames.unwrap_or_default(),
        };
        labeler.write_labels(true)?;
        Ok(labeler)
    }

    /// Applies [`insert_label`] to the file at `path`, at the latest in the next [`Self::flush`].
    pub fn label_file(
        &mut self,
        path: &Path,
        label: OwnerLabel,
        is_replaced: impl FnOnce(&[u8]) -> bool,
    ) -> io::Result<()> {
        let file = self.file_system.open_file(path)?;
        let sector = file.read_range(0, file.get_length()?.min(SECTOR_BYTES as u64) as usize)?;
        if let Some(sector) = insert_label(&sector, label, is_replaced) {
            append_frame(&mut self.redo_frames, path.to_string_lossy().as_bytes());
            append_frame(&mut self.redo_frames, &sector);
        }
        if self.redo_frames.len() >= MAX_REDO_BYTES {
            self.flush()?;
        }
        Ok(())
    }

    /// Makes the pending labels durable.
    pub fn flush(&mut self) -> io::Result<()> {
        self.write_labels(false)
    }

    fn write_labels(&mut self, may_be_torn: bool) -> io::Result<()> {
        let (frames, redo_path) = (std::mem::take(&mut self.redo_frames), Path::new(REDO_FILE));
        if frames.is_empty() {
            return Ok(());
        }
        write_atomic_file(self.file_system, redo_path, REDO_FORMAT, &frames)?;
        let mut remaining = &frames[..];
        while let Ok((path, rest)) = split_frame(remaining)
            && let Ok((sector, rest)) = split_frame(rest)
        {
            let file = (self.file_system).open_file(Path::new(&*String::from_utf8_lossy(path)))?;
            let kept_length = match split_frame(sector) {
                Ok((_, unverified)) if !may_be_torn => unverified.len(),
                _ => 0,
            };
            file.write_all_at(&sector[..sector.len() - kept_length], 0)?;
            file.sync()?;
            remaining = rest;
        }
        self.file_system.remove_file(redo_path)?;
        self.file_system.sync_directory(Path::new(""))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SimulatedFileSystem;

    #[test]
    fn corrupt_read_is_not_written_back() {
        let mut original = Vec::new();
        append_frame(&mut original, b"header of a former release");
        original.extend([1; 100]);
        let (disk, path) = (SimulatedFileSystem::new(0), Path::new("file"));
        let file = disk.create_file(path).unwrap();
        file.write_all_at(&original, 0).unwrap();
        // The last byte is wrong only during the read.
        let offset = original.len() as u64 - 1;
        let mut labeler = FileLabeler::open(&disk).unwrap();
        file.write_all_at(&[0], offset).unwrap();
        labeler.label_file(path, [7; 8], |_| true).unwrap();
        file.write_all_at(&[1], offset).unwrap();
        labeler.flush().unwrap();
        let expected = insert_label(&original, [7; 8], |_| true).unwrap();
        assert_eq!(disk.read_file(path).unwrap(), expected);
    }

    #[test]
    fn power_loss_that_destroys_the_written_sector_loses_nothing() {
        const LABEL: OwnerLabel = [7; 8];
        let mut original = Vec::new();
        append_frame(&mut original, b"header of a former release");
        original.extend((0..5000_u32).map(|index| index as u8));
        let expected = insert_label(&original, LABEL, |_| true).unwrap();
        assert_eq!(expected.len(), original.len());
        // The files fill more than one redo file.
        let names = Vec::from_iter((0..70).map(|index| index.to_string()));
        let label_files = |disk: &SimulatedFileSystem| {
            let mut labeler = FileLabeler::open(disk)?;
            for name in &names {
                labeler.label_file(name.as_ref(), LABEL, |header| parse_label(header).is_none())?;
            }
            labeler.flush()
        };
        for mutation_count in 0.. {
            let disk = SimulatedFileSystem::new(mutation_count);
            let write_durably = |file: Box<dyn crate::File>, bytes: &[u8]| {
                file.write_all_at(bytes, 0).unwrap();
                file.sync().unwrap();
            };
            for name in &names {
                write_durably(disk.create_file(name.as_ref()).unwrap(), &original);
            }
            disk.sync_directory(Path::new("")).unwrap();
            let read_files = || {
                Vec::from_iter((names.iter()).map(|name| disk.read_file(name.as_ref()).unwrap()))
            };

            disk.fail_after_mutations(mutation_count);
            let is_complete = label_files(&disk).is_ok();
            let cached_files = read_files();
            disk.lose_power();
            for ((name, cached), durable) in names.iter().zip(cached_files).zip(read_files()) {
                if cached != durable {
                    write_durably(
                        disk.open_file(name.as_ref()).unwrap(),
                        &[0xff; SECTOR_BYTES],
                    );
                }
            }
            if !is_complete {
                label_files(&disk).unwrap();
            }
            assert!(
                read_files().iter().all(|bytes| *bytes == expected),
                "mutation_count {mutation_count}"
            );
            if is_complete {
                break;
            }
        }
    }
}
