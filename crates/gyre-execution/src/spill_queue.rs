//! A queue in temporary files, for the part of a download that its client has not read yet.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use gyre_fs::FileSystem;
use gyre_protocol::{DiskBudget, ServiceContext, WriteClass};

use crate::spill::{SpillFiles, SpillLocation};

/// It exceeds any export that the workers can answer before they drop its epoch.
const MAX_QUEUE_BYTES: u64 = 4 << 30;

/// The last class, so that a queue gives its space up before any other writer lacks it.
const WRITE_CLASS: WriteClass = WriteClass::SpilledBatch;

/// Chunks in order of arrival. All methods block on the disk, and dropping it removes its files.
pub struct SpillQueue {
    file_system: Arc<dyn FileSystem>,
    budget: Arc<DiskBudget>,
    files: SpillFiles,
    locations: VecDeque<SpillLocation>,
    /// The chunks that follow those of `locations`, after a failed write.
    unwritten_chunks: VecDeque<Bytes>,
}

impl SpillQueue {
    /// Creates an empty queue without touching the disk. `id` must be unique on the node.
    pub fn new(context: &ServiceContext, id: u64) -> Self {
        let (file_system, budget) = (&context.file_system, &context.disk_budget);
        let name = format!("download{id}");
        Self {
            files: SpillFiles::new(
                Arc::clone(file_system),
                Arc::clone(budget),
                WRITE_CLASS,
                &name,
            ),
            file_system: Arc::clone(file_system),
            budget: Arc::clone(budget),
            locations: VecDeque::new(),
            unwritten_chunks: VecDeque::new(),
        }
    }

    /// Returns whether the queue should get further chunks. It takes at most half of the spare space.
    ///
    /// # Errors
    ///
    /// Fails if other writers need the space of its files, so that it must be dropped.
    pub fn check_space(&self) -> io::Result<bool> {
        let (byte_count, reserve_bytes) = (
            self.files.count_bytes(),
            self.budget.get_reserve(WRITE_CLASS),
        );
        let available_bytes = self.file_system.get_disk_space()?.available_bytes;
        if byte_count > 0 && available_bytes < reserve_bytes {
            let message =
                format!("the disk has {available_bytes} free bytes, and must keep {reserve_bytes}");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(self.can_write(0, available_bytes))
    }

    fn can_write(&self, added_bytes: usize, available_bytes: u64) -> bool {
        let spare_bytes = available_bytes
            .saturating_sub(self.budget.get_reserve(WRITE_CLASS))
            .saturating_sub(added_bytes as u64);
        self.unwritten_chunks.is_empty()
            && self.files.count_bytes() + (added_bytes as u64) < spare_bytes.min(MAX_QUEUE_BYTES)
    }

    /// Appends `chunk`. If it cannot be written, it stays in memory, and [`Self::check_space`]
    /// returns `false` until it has been removed.
    pub fn push_chunk(&mut self, chunk: Bytes) {
        let space = self.file_system.get_disk_space();
        if space.is_ok_and(|space| self.can_write(chunk.len(), space.available_bytes))
            && let Ok(locations) = self.files.write_payloads(0, [&chunk].into_iter())
        {
            return self.locations.extend(locations);
        }
        self.unwritten_chunks.push_back(chunk);
    }

    /// Removes and returns the oldest chunk.
    ///
    /// # Errors
    ///
    /// Fails if its file is unreadable or corrupt.
    pub fn pop_chunk(&mut self) -> io::Result<Option<Bytes>> {
        let Some(location) = self.locations.pop_front() else {
            return Ok(self.unwritten_chunks.pop_front());
        };
        let chunk = self.files.read_payload(location)?;
        self.files.release_payload(location);
        self.files.remove_released_segments()?;
        drop(self.files.take_removed_files());
        Ok(Some(chunk))
    }
}

impl Drop for SpillQueue {
    fn drop(&mut self) {
        // The node's next start removes what is left.
        _ = self.files.remove_directory();
    }
}
