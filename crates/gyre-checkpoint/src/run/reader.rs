//! Reads and verifies runs.

use std::cmp::Ordering;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use gyre_dataflow::TableId;
use gyre_fs::frame::{HEADER_LENGTH, read_frame};
use gyre_fs::{File, FileSystem, corruption_error, is_corruption};
use gyre_protocol::checkpoint::RunId;

use super::record::{BLOCK_PADDING, RecordLocation};
use super::{Directory, Expiry, Extent, RunOwner, RunRecord, TRAILER_LENGTH};

/// The failure of an operation on runs.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    /// A run's file is missing or has invalid contents. Another node's copy can replace it.
    #[error("{source}")]
    Corrupt { run: RunId, source: io::Error },
    /// The device failed or is full.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl RunError {
    /// Classifies `source`, an error from reading `run`.
    pub fn new(run: RunId, source: io::Error) -> Self {
        if is_corruption(&source) || source.kind() == io::ErrorKind::NotFound {
            Self::Corrupt { run, source }
        } else {
            Self::Io(source)
        }
    }
}

/// An open run. It stays readable after its file has been removed.
pub struct RunReader {
    file: Arc<dyn File>,
    path: PathBuf,
    directory: Arc<Directory>,
}

impl RunReader {
    /// Opens the run `id` in `directory`.
    pub fn open(
        file_system: &dyn FileSystem,
        directory: &Path,
        owner: RunOwner,
        id: RunId,
    ) -> Result<Arc<Self>, RunError> {
        let path = id.build_path(directory);
        let file = file_system
            .open_file(&path)
            .map_err(|error| RunError::new(id, error))?;
        Self::new(file.into(), path, owner, id)
    }

    /// Reads the directory of `file`, which must hold the run `id` of `owner`. `path` only labels errors.
    pub fn new(
        file: Arc<dyn File>,
        path: PathBuf,
        owner: RunOwner,
        id: RunId,
    ) -> Result<Arc<Self>, RunError> {
        let directory =
            read_directory(&*file, &path, owner, id).map_err(|error| RunError::new(id, error))?;
        Ok(Arc::new(Self {
            file,
            path,
            directory: Arc::new(directory),
        }))
    }

    /// Returns the run's identity and table of contents.
    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    /// Fails if a merge has dropped records from the run that are live according to `expiry`.
    pub fn check_expiry(&self, expiry: &Expiry) -> Result<(), RunError> {
        if expiry.includes(&self.directory.applied_expiry) {
            return Ok(());
        }
        let error = corruption_error(&self.path, "it was trimmed for another checkpoint");
        Err(RunError::new(self.directory.id, error))
    }

    /// Returns a cursor before the first record of `table`, or `None` if the run lacks the table.
    pub(super) fn open_table(self: &Arc<Self>, table: &TableId) -> Option<TableCursor> {
        let tables = &self.directory.tables;
        let index = tables.binary_search_by(|(id, _)| id.cmp(table)).ok()?;
        Some(TableCursor {
            run: self.clone(),
            unread: tables[index].1,
            block: vec![0; BLOCK_PADDING],
            location: RecordLocation::default(),
        })
    }

    /// Returns the first block of `extent`, and removes it from `extent`.
    fn read_block(&self, extent: &mut Extent) -> Result<Vec<u8>, RunError> {
        let mut block = Vec::new();
        loop {
            match self.read_next_frame(extent)? {
                marker if marker.is_empty() => block.extend(self.read_next_frame(extent)?),
                only_part if block.is_empty() => return Ok(only_part),
                last_part => {
                    block.extend(last_part);
                    return Ok(block);
                }
            }
        }
    }

    /// Returns the payload of the first frame of `extent`, and removes that frame from `extent`.
    fn read_next_frame(&self, extent: &mut Extent) -> Result<Vec<u8>, RunError> {
        let payload = read_frame(
            &*self.file,
            &self.path,
            extent.start_offset,
            extent.end_offset,
        )
        .map_err(|error| RunError::new(self.directory.id, error))?;
        let end_offset = extent.start_offset + (HEADER_LENGTH + payload.len()) as u64;
        self.file
            .evict_passed_pages(extent.start_offset..end_offset);
        extent.start_offset = end_offset;
        Ok(payload)
    }
}

fn read_directory(
    file: &dyn File,
    path: &Path,
    owner: RunOwner,
    id: RunId,
) -> io::Result<Directory> {
    let trailer_offset = file.get_length()?.saturating_sub(TRAILER_LENGTH);
    let header = read_frame(file, path, 0, trailer_offset)?;
    if !owner.matches_header(path, &header)? {
        return Err(corruption_error(
            path,
            "it belongs to another cluster, history, generation or worker",
        ));
    }
    let mut trailer = [0; TRAILER_LENGTH as usize];
    file.read_exact_at(&mut trailer, trailer_offset)?;
    let directory_offset = u64::from_le_bytes(trailer).min(trailer_offset);
    let encoded = read_frame(file, path, directory_offset, trailer_offset)?;
    let directory = Directory::decode(&encoded).map_err(|error| corruption_error(path, error))?;
    if directory.id != id {
        return Err(corruption_error(
            path,
            format_args!("it holds run {}", directory.id),
        ));
    }
    Ok(directory)
}

/// Returns the tables that have records in any of `runs`, in order of id.
pub fn list_tables(runs: &[Arc<RunReader>]) -> Vec<TableId> {
    let extents = runs.iter().flat_map(|run| &run.directory.tables);
    let mut tables: Vec<_> = extents.map(|(id, _)| id.clone()).collect();
    tables.sort_unstable();
    tables.dedup();
    tables
}

/// Iterates over the records of one table of one run.
pub(super) struct TableCursor {
    run: Arc<RunReader>,
    /// The blocks after `block`.
    unread: Extent,
    /// The current block, followed by [`BLOCK_PADDING`] bytes.
    block: Vec<u8>,
    location: RecordLocation,
}

impl TableCursor {
    /// Moves to the next record, and returns whether there is one.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, RunError> {
        if self.location.end_offset + BLOCK_PADDING == self.block.len() && !self.load_block()? {
            return Ok(false);
        }
        match self.location.decode_next(&self.block) {
            Some(location) => self.location = location,
            None => return Err(self.create_malformed_record_error()),
        }
        Ok(true)
    }

    /// Returns the current record.
    #[inline]
    pub fn get_record(&self) -> RunRecord<'_> {
        self.location.get_record(&self.block)
    }

    /// Compares the keys of the two current records.
    #[inline]
    pub fn compare_key(&self, other: &Self) -> Ordering {
        let heads = self.location.head.cmp(&other.location.head);
        heads.then_with(|| self.get_record().key.cmp(&other.get_record().key))
    }

    #[cold]
    fn load_block(&mut self) -> Result<bool, RunError> {
        if self.unread.start_offset == self.unread.end_offset {
            return Ok(false);
        }
        self.block = self.run.read_block(&mut self.unread)?;
        self.block.reserve_exact(BLOCK_PADDING);
        self.block.extend([0; BLOCK_PADDING]);
        self.location = RecordLocation::default();
        Ok(true)
    }

    #[cold]
    fn create_malformed_record_error(&self) -> RunError {
        let reason = format!(
            "malformed record before offset {}",
            self.unread.start_offset
        );
        RunError::new(
            self.run.directory.id,
            corruption_error(&self.run.path, reason),
        )
    }
}

/// Checks the checksums of all blocks of a run, a slice at a time.
pub struct RunVerifier {
    run: Arc<RunReader>,
    /// The unverified blocks, last table first.
    extents: Vec<Extent>,
}

impl RunVerifier {
    /// Starts to verify `run`.
    pub fn new(run: Arc<RunReader>) -> Self {
        let extents = run
            .directory
            .tables
            .iter()
            .rev()
            .map(|&(_, extent)| extent)
            .collect();
        Self { run, extents }
    }

    /// Verifies about `byte_count` bytes, and returns whether the whole run has been verified.
    pub fn verify_slice(&mut self, byte_count: usize) -> Result<bool, RunError> {
        let mut verified_byte_count = 0;
        while verified_byte_count < byte_count
            && let Some(extent) = self.extents.last_mut()
        {
            verified_byte_count += self.run.read_next_frame(extent)?.len();
            self.extents
                .pop_if(|extent| extent.start_offset == extent.end_offset);
        }
        Ok(self.extents.is_empty())
    }
}
