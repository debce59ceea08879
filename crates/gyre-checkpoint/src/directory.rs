//! The location of runs on disk: `checkpoints/<generation>/<worker>/<parent>_<checkpoint>.run`.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use gyre_fs::{File, FileSystem};
use gyre_protocol::checkpoint::{RunId, RunInfo, format_origin};
use gyre_protocol::{Epoch, ServiceContext, Settings, WriteClass};

use super::generations::build_generation_path;
use super::run::{PendingFile, RunError, RunOwner, RunReader};

/// The most descriptors of one merge or restore. While merges are suspended, as on a full disk, every
/// checkpoint adds a run.
pub(crate) const MAX_OPEN_RUNS: usize = 256;

/// A read-only file that holds a descriptor only during a call.
#[derive(Debug)]
struct ReopenedFile {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
}

impl File for ReopenedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        (self.file_system.open_file(&self.path)?).read_exact_at(buffer, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file_system.open_file(&self.path)?.get_length()
    }

    fn write_all_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn set_length(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// Returns the names in the directory `path`, or none if it has not been created yet.
pub(crate) fn list_names(file_system: &dyn FileSystem, path: &Path) -> io::Result<Vec<String>> {
    match file_system.list_directory(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        result => result,
    }
}

/// The directory with the runs of one worker in one generation.
///
/// It is created with its first file, because that needs disk space and only writes are retried.
#[derive(Clone)]
pub struct RunDirectory {
    file_system: Arc<dyn FileSystem>,
    /// The free disk space that no write may use.
    reserved_bytes: u64,
    /// The same for a merge.
    merge_reserved_bytes: u64,
    path: PathBuf,
    owner: RunOwner,
}

impl RunDirectory {
    /// Refers to the runs of `worker` in `generation`, without accessing the disk.
    pub fn for_worker(context: &ServiceContext, generation: u64, worker: usize) -> Self {
        let path = build_generation_path(context, generation).join(worker.to_string());
        let owner = RunOwner {
            cluster_id: context.cluster.cluster_id.0,
            generation,
            worker,
            history_id: context.history.get_id().unwrap_or_default(),
        };
        Self {
            owner,
            ..Self::new(context.file_system.clone(), &context.settings, path)
        }
    }

    /// Refers to the runs in `path`, with the default owner and without accessing the disk.
    pub fn new(file_system: Arc<dyn FileSystem>, settings: &Settings, path: PathBuf) -> Self {
        Self {
            file_system,
            reserved_bytes: WriteClass::Checkpoint.get_min_reserve(settings),
            merge_reserved_bytes: WriteClass::CheckpointMerge.get_min_reserve(settings),
            path,
            owner: RunOwner::default(),
        }
    }

    /// Returns the directory's path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the owner of the runs.
    pub fn owner(&self) -> RunOwner {
        self.owner
    }

    /// Removes temporary files, and returns the runs.
    pub fn recover_runs(&self) -> io::Result<Vec<RunInfo>> {
        let mut runs = Vec::new();
        for name in list_names(&*self.file_system, &self.path)? {
            let path = self.path.join(&name);
            if let Some(id) = RunId::parse_file_name(&name) {
                let byte_count = self.file_system.open_file(&path)?.get_length()?;
                runs.push(RunInfo { id, byte_count });
            } else if name.ends_with(".tmp") {
                self.file_system.remove_file(&path)?;
            }
        }
        // The previous process may have stopped between a rename and the sync that follows it.
        if !runs.is_empty() {
            self.file_system.sync_directory(&self.path)?;
        }
        Ok(runs)
    }

    /// Returns this directory with the reserve of a merge, which leaves space for deltas.
    pub fn with_merge_reserve(&self) -> Self {
        Self {
            reserved_bytes: self.merge_reserved_bytes,
            ..self.clone()
        }
    }

    /// Returns the free bytes beyond the reserve.
    pub fn get_usable_bytes(&self) -> io::Result<u64> {
        let space = self.file_system.get_disk_space()?;
        Ok(space.available_bytes.saturating_sub(self.reserved_bytes))
    }

    /// Fails unless the disk has `required_bytes` of free space.
    pub fn check_free_space(&self, required_bytes: u64) -> io::Result<()> {
        self.file_system
            .check_free_space(self.reserved_bytes + required_bytes)
    }

    /// Creates a temporary file if the disk has `required_bytes` of free space. `name` distinguishes it
    /// from others that exist at the same time, and `origin_epoch` is that of its run.
    pub fn create_file(
        &self,
        name: &str,
        origin_epoch: Epoch,
        required_bytes: u64,
    ) -> io::Result<PendingFile> {
        self.check_free_space(required_bytes)?;
        self.file_system.create_directory(&self.path)?;
        PendingFile::create(
            self.file_system.clone(),
            self.reserved_bytes,
            self.path.clone(),
            self.owner,
            &format!("{name}{}", format_origin(origin_epoch)),
        )
    }

    /// Opens the run `id`.
    pub fn open_run(&self, id: RunId) -> Result<Arc<RunReader>, RunError> {
        RunReader::open(&*self.file_system, &self.path, self.owner, id)
    }

    /// Opens all of `runs`. Those after the first [`MAX_OPEN_RUNS`] must not be removed while in use.
    pub fn open_runs(&self, runs: &[RunInfo]) -> Result<Vec<Arc<RunReader>>, RunError> {
        let open_run = |(index, run): (usize, &RunInfo)| {
            if index < MAX_OPEN_RUNS {
                return self.open_run(run.id);
            }
            let path = run.id.build_path(&self.path);
            let file = ReopenedFile {
                file_system: self.file_system.clone(),
                path: path.clone(),
            };
            RunReader::new(Arc::new(file), path, self.owner, run.id)
        };
        runs.iter().enumerate().map(open_run).collect()
    }

    /// Returns `length` bytes of the file of the run `id`, without verifying them.
    pub fn read_range(&self, id: RunId, offset: u64, length: usize) -> Result<Vec<u8>, RunError> {
        let read = || {
            let file = self.file_system.open_file(&id.build_path(&self.path))?;
            let bytes = file.read_range(offset, length)?;
            file.evict_passed_pages(offset..offset + length as u64);
            Ok(bytes)
        };
        read().map_err(|error| RunError::new(id, error))
    }

    /// Removes the run `id`. The removal is not synced: a run that reappears is still valid.
    pub fn remove_run(&self, id: RunId) -> io::Result<()> {
        match self.file_system.remove_file(&id.build_path(&self.path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }
}
