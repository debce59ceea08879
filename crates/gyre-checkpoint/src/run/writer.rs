//! Writes runs.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use gyre_dataflow::TableId;
use gyre_dataflow::codec::encode;
use gyre_fs::frame::{append_frame, append_frame_with};
use gyre_fs::{File, FileSystem};
use gyre_protocol::checkpoint::{RunId, RunInfo};
use xxhash_rust::xxh3::Xxh3;

use super::{Directory, Expiry, Extent, FORMAT, RunOwner, RunRecord};

/// The length at which a block ends. A merge holds one block per run in memory.
const BLOCK_LENGTH: usize = 64 << 10;

/// The most bytes of a block in one frame, whose own length field has only 32 bits.
pub const MAX_FRAME_LENGTH: usize = 4 << 20;

/// The unsynced bytes at which a file is synced. One large sync would delay the input log's syncs
/// on the same device.
pub const SYNC_LENGTH: u64 = 2 << 20;

/// A file under a temporary name, which is removed unless the file is committed.
pub struct PendingFile {
    file_system: Arc<dyn FileSystem>,
    reserved_bytes: u64,
    directory: PathBuf,
    owner: RunOwner,
    /// `None` after the commit.
    path: Option<PathBuf>,
    file: Arc<dyn File>,
    length: u64,
    synced_length: u64,
}

impl PendingFile {
    /// Creates `<directory>/<name>.tmp`. Appending fails if it would leave less than
    /// `reserved_bytes` of the disk free.
    pub fn create(
        file_system: Arc<dyn FileSystem>,
        reserved_bytes: u64,
        directory: PathBuf,
        owner: RunOwner,
        name: &str,
    ) -> io::Result<Self> {
        let path = directory.join(name).with_extension("tmp");
        let file = file_system.create_file(&path)?.into();
        Ok(Self {
            file_system,
            reserved_bytes,
            directory,
            owner,
            path: Some(path),
            file,
            length: 0,
            synced_length: 0,
        })
    }

    /// Returns the open file.
    pub fn file(&self) -> &Arc<dyn File> {
        &self.file
    }

    /// Returns the number of bytes appended.
    pub fn length(&self) -> u64 {
        self.length
    }

    /// Appends `bytes`.
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file_system
            .check_free_space(self.reserved_bytes + bytes.len() as u64)?;
        self.file.write_all_at(bytes, self.length)?;
        self.length += bytes.len() as u64;
        if self.length - self.synced_length >= SYNC_LENGTH {
            self.sync()?;
        }
        Ok(())
    }

    /// Declares that the file is the whole run `id`.
    pub fn seal(self, id: RunId) -> SealedRun {
        SealedRun {
            file: self,
            id,
            result: None,
        }
    }

    /// Durably makes the file the run `id`.
    fn commit(&mut self, id: RunId) -> io::Result<RunInfo> {
        self.sync()?;
        let path = self.path.as_ref().expect("only commit clears path");
        self.file_system
            .rename_file(path, &id.build_path(&self.directory))?;
        self.path = None;
        self.file_system
            .sync_directory(&self.directory)
            .map_err(io::Error::other)?;
        Ok(RunInfo {
            id,
            byte_count: self.length,
        })
    }

    /// The error's kind is erased, because a failed sync must stop the node even if the cause is
    /// a full disk.
    fn sync(&mut self) -> io::Result<()> {
        self.file.sync().map_err(io::Error::other)?;
        self.file
            .evict_passed_pages(self.synced_length..self.length);
        self.synced_length = self.length;
        Ok(())
    }
}

/// A run that has been written, and needs two syncs to be durable.
pub struct SealedRun {
    file: PendingFile,
    id: RunId,
    result: Option<io::Result<RunInfo>>,
}

impl SealedRun {
    /// Does the work of [`Self::commit`] in advance, on any thread.
    pub fn prepare_commit(&mut self) {
        self.result.get_or_insert_with(|| self.file.commit(self.id));
    }

    /// Makes the run durable under its name.
    pub fn commit(mut self) -> io::Result<RunInfo> {
        self.result.unwrap_or_else(|| self.file.commit(self.id))
    }
}

impl Drop for PendingFile {
    fn drop(&mut self) {
        // A file that cannot be removed now is removed at the next start.
        if let Some(path) = &self.path {
            let _ = self.file_system.remove_file(path);
        }
    }
}

/// Encodes tables of sorted records into a [`PendingFile`].
pub struct RunWriter {
    file: PendingFile,
    /// Whether the run starts from the empty state, in which there is nothing to delete.
    drops_deletions: bool,
    /// Frames that have not been written to `file`.
    frames: Vec<u8>,
    block: Vec<u8>,
    previous_head: u128,
    table_offset: u64,
    tables: Vec<(TableId, Extent)>,
    hasher: Box<Xxh3>,
    /// See [`Directory`] for both.
    pub declared_expiry: Expiry,
    pub applied_expiry: Expiry,
}

impl RunWriter {
    /// Starts a run in `file`. Deletions are omitted unless the run `has_parent`.
    pub fn new(file: PendingFile, has_parent: bool) -> Self {
        let mut frames = Vec::new();
        append_frame_with(&mut frames, |buffer| {
            FORMAT.append_header(buffer);
            buffer.extend(encode(&file.owner));
        });
        Self {
            file,
            drops_deletions: !has_parent,
            table_offset: frames.len() as u64,
            frames,
            block: Vec::new(),
            previous_head: 0,
            tables: Vec::new(),
            hasher: Box::default(),
            declared_expiry: Expiry::default(),
            applied_expiry: Expiry::default(),
        }
    }

    /// Appends `record` to the current table. Its key must exceed the previous record's.
    #[inline]
    pub fn append_record(&mut self, record: RunRecord<'_>) {
        if self.drops_deletions && record.value.is_none() {
            return;
        }
        record.encode(self.previous_head, &mut self.block);
        self.previous_head = record.key.head;
        if self.block.len() >= BLOCK_LENGTH {
            self.finish_block();
        }
    }

    /// Assigns the records since the previous call to the table `id`.
    ///
    /// # Panics
    ///
    /// Panics if `id` does not exceed the previous table's.
    pub fn finish_table(&mut self, id: &TableId) {
        if let Some((previous, _)) = self.tables.last() {
            assert!(previous < id, "table {id:?} must follow table {previous:?}");
        }
        self.finish_block();
        let (start_offset, end_offset) = (self.table_offset, self.get_offset());
        if start_offset < end_offset {
            self.tables.push((
                id.clone(),
                Extent {
                    start_offset,
                    end_offset,
                },
            ));
            self.table_offset = end_offset;
        }
    }

    /// Writes the finished blocks, which stay in memory until then.
    pub fn flush(&mut self) -> io::Result<()> {
        self.file.append(&self.frames)?;
        self.frames.clear();
        Ok(())
    }

    /// Returns a hash of the finished tables and of `context`.
    pub fn compute_digest(&self, context: &impl serde::Serialize) -> u64 {
        let mut hasher = self.hasher.clone();
        hasher.update(&encode(&(&self.tables, &self.declared_expiry, context)));
        hasher.digest()
    }

    /// Ends the file, whose finished tables are the run `id`.
    pub fn seal(mut self, id: RunId) -> io::Result<SealedRun> {
        let directory_offset = self.get_offset();
        let directory = Directory {
            id,
            tables: self.tables,
            declared_expiry: self.declared_expiry,
            applied_expiry: self.applied_expiry,
        };
        directory.append_with_trailer(directory_offset, &mut self.frames);
        self.file.append(&self.frames)?;
        Ok(self.file.seal(id))
    }

    fn get_offset(&self) -> u64 {
        self.file.length() + self.frames.len() as u64
    }

    fn finish_block(&mut self) {
        if self.block.is_empty() {
            return;
        }
        self.hasher.update(&self.block);
        let mut parts = self.block.chunks(MAX_FRAME_LENGTH).peekable();
        while let Some(part) = parts.next() {
            if parts.peek().is_some() {
                append_frame(&mut self.frames, &[]);
            }
            append_frame(&mut self.frames, part);
        }
        self.block.clear();
        self.previous_head = 0;
    }
}
