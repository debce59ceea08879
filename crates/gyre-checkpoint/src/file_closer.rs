//! Closes removed spill files one at a time.
//!
//! Closing one frees its pages and disk blocks. All workers release a load's files at the same
//! commit, and freeing a gigabyte at once would stall them together.

use std::time::Duration;

use gyre_fs::File;
use gyre_protocol::Instant;

const CLOSE_INTERVAL: Duration = Duration::from_millis(500);

/// The files that are waiting to be closed.
#[derive(Default)]
pub struct FileCloser {
    files: Vec<Box<dyn File>>,
    close_time: Instant,
}

impl FileCloser {
    /// Queues `files`.
    pub fn push_files(&mut self, files: Vec<Box<dyn File>>) {
        self.files.extend(files);
    }

    /// Closes a file if one is due, or all of them if `is_space_needed`. Returns when to continue.
    pub fn poll(
        &mut self,
        now: Instant,
        is_space_needed: impl FnOnce() -> bool,
    ) -> Option<Instant> {
        if !self.files.is_empty() && is_space_needed() {
            self.files.clear();
        } else if now >= self.close_time && self.files.pop().is_some() {
            self.close_time = now + CLOSE_INTERVAL;
        }
        (!self.files.is_empty()).then_some(self.close_time)
    }
}

#[cfg(test)]
mod tests {
    use gyre_fs::{FileSystem, SimulatedFileSystem};

    use super::*;

    #[test]
    fn files_close_one_per_interval_unless_space_is_needed() {
        let disk = SimulatedFileSystem::new(0);
        let files = ["a", "b", "c", "d"].map(|name| disk.create_file(name.as_ref()).unwrap());
        let mut closer = FileCloser::default();
        closer.push_files(files.into());
        let later = Instant::ZERO + CLOSE_INTERVAL;
        for (now, expected_count) in [(Instant::ZERO, 3), (Instant::ZERO, 3), (later, 2)] {
            assert_eq!(closer.poll(now, || false), Some(now + CLOSE_INTERVAL));
            assert_eq!(closer.files.len(), expected_count);
        }
        assert_eq!(closer.poll(later, || true), None);
    }
}
