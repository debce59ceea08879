//! Tests whether the node's disk returns what is written to it.
//!
//! The services treat a failed read as one corrupt file and copy it again, which never ends if the
//! disk itself is defective. The probe distinguishes the two cases.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use gyre_fs::{File, FileSystem, corruption_error};

/// The file is removed as soon as it is open.
const FILE_NAME: &str = "disk-probe.tmp";
const FILE_LENGTH: usize = 4096;

/// The consecutive failures after which the disk counts as defective.
const MIN_FAILURE_COUNT: u32 = 2;

#[derive(Default)]
pub struct DiskProbe {
    file: Option<Box<dyn File>>,
    failure_count: u32,
    /// The duration of the sync in the last test, unless that has failed.
    pub sync_time: Option<Duration>,
}

impl DiskProbe {
    /// Tests the disk once, and returns whether it is defective.
    ///
    /// A lack of space or of file descriptors leaves the result unchanged.
    pub fn test_disk(&mut self, file_system: &dyn FileSystem) -> bool {
        if self.file.is_none() {
            self.file = create_unlinked_file(file_system).ok();
        }
        self.sync_time = None;
        match self.file.as_deref().map(write_and_verify) {
            Some(Ok(sync_time)) => (self.failure_count, self.sync_time) = (0, Some(sync_time)),
            Some(Err(error)) if error.kind() != io::ErrorKind::StorageFull => {
                self.failure_count = self.failure_count.saturating_add(1);
                if self.failure_count == MIN_FAILURE_COUNT {
                    tracing::error!(%error, "the disk does not return what is written to it");
                }
            }
            _ => {}
        }
        self.failure_count >= MIN_FAILURE_COUNT
    }
}

fn create_unlinked_file(file_system: &dyn FileSystem) -> io::Result<Box<dyn File>> {
    let file = file_system.create_file(Path::new(FILE_NAME))?;
    file_system.remove_file(Path::new(FILE_NAME))?;
    Ok(file)
}

/// Writes random bytes to `file`, and reads them from the device instead of the page cache.
/// Returns the duration of the sync.
fn write_and_verify(file: &dyn File) -> io::Result<Duration> {
    let bytes: [u8; FILE_LENGTH] = rand::random();
    file.write_all_at(&bytes, 0)?;
    let start_time = Instant::now();
    file.sync()?;
    let sync_time = start_time.elapsed();
    file.evict_cached_pages(0..FILE_LENGTH as u64);
    if file.read_range(0, FILE_LENGTH)? != bytes {
        let reason = "its contents differ from the written bytes";
        return Err(corruption_error(Path::new(FILE_NAME), reason));
    }
    Ok(sync_time)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};

    use gyre_fs::SimulatedFileSystem;

    use super::*;

    type ReadFault = fn(&mut [u8]) -> io::Result<()>;

    /// Passes each read through `read_fault` while `is_faulty`.
    #[derive(Debug)]
    struct FaultyFile {
        file: Box<dyn File>,
        is_faulty: Arc<AtomicBool>,
        read_fault: ReadFault,
    }

    impl File for FaultyFile {
        fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
            self.file.read_exact_at(buffer, offset)?;
            match self.is_faulty.load(Ordering::Relaxed) {
                true => (self.read_fault)(buffer),
                false => Ok(()),
            }
        }

        fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
            self.file.write_all_at(bytes, offset)
        }

        fn get_length(&self) -> io::Result<u64> {
            self.file.get_length()
        }

        fn set_length(&self, length: u64) -> io::Result<()> {
            self.file.set_length(length)
        }

        fn sync(&self) -> io::Result<()> {
            self.file.sync()
        }
    }

    #[test]
    fn disk_is_defective_while_consecutive_reads_fail_or_differ() {
        let read_faults: [ReadFault; 2] = [
            |_| Err(io::ErrorKind::InvalidData.into()),
            |buffer| {
                buffer[100] ^= 1;
                Ok(())
            },
        ];
        for read_fault in read_faults {
            let (disk, is_faulty) = (SimulatedFileSystem::new(0), Arc::default());
            let mut probe = DiskProbe {
                file: Some(Box::new(FaultyFile {
                    file: create_unlinked_file(&disk).unwrap(),
                    is_faulty: Arc::clone(&is_faulty),
                    read_fault,
                })),
                ..DiskProbe::default()
            };
            let results = [false, true, false, true, true, true, false].map(|has_fault| {
                is_faulty.store(has_fault, Ordering::Relaxed);
                probe.test_disk(&disk)
            });
            assert_eq!(results, [false, false, false, false, true, true, false]);
        }
    }

    #[test]
    fn full_disk_is_not_defective_and_no_file_remains() {
        let (disk, mut probe) = (SimulatedFileSystem::new(0), DiskProbe::default());
        disk.set_capacity(0);
        assert!((0..5).all(|_| !probe.test_disk(&disk)));
        assert_eq!(disk.list_files(), []);
    }
}
