//! The [`FileSystem`] and [`File`] implementations of the simulated disk.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::{DirectoryChange, Disk, Inode, InodeId, SimulatedFileSystem};
use crate::{DiskSpace, File, FileSystem};

fn create_error(kind: ErrorKind, path: &Path) -> io::Error {
    io::Error::new(kind, format!("{}: {kind}", path.display()))
}

impl Disk {
    fn begin_mutation(&mut self) -> io::Result<()> {
        if let Some(count) = &mut self.remaining_mutation_count {
            *count = count
                .checked_sub(1)
                .ok_or_else(|| io::Error::other("injected disk failure"))?;
        }
        Ok(())
    }

    fn find_file(&self, path: &Path) -> io::Result<InodeId> {
        let inode_id = self.image.files.get(path).copied();
        inode_id.ok_or_else(|| create_error(ErrorKind::NotFound, path))
    }

    fn require_directory(&self, path: &Path) -> io::Result<()> {
        if path.as_os_str().is_empty() || self.image.directories.contains(path) {
            return Ok(());
        }
        Err(create_error(ErrorKind::NotFound, path))
    }

    fn change_directory_entries(
        &mut self,
        removed: Option<&Path>,
        added: Option<(&Path, InodeId)>,
    ) -> io::Result<()> {
        if let Some(parent) = added.and_then(|(path, _)| path.parent()) {
            self.require_directory(parent)?;
        }
        self.begin_mutation()?;
        let change = DirectoryChange {
            removed: removed.map(Path::to_owned),
            added: added.map(|(path, inode_id)| (path.to_owned(), inode_id)),
        };
        change.apply(&mut self.image.files);
        self.image.unsynced_changes.push(change);
        Ok(())
    }
}

impl SimulatedFileSystem {
    fn create_handle(&self, disk: &mut Disk, path: &Path, inode_id: InodeId) -> Box<dyn File> {
        *disk.handle_counts.entry(inode_id).or_default() += 1;
        Box::new(SimulatedFile {
            file_system: self.clone(),
            path: path.to_owned(),
            inode_id,
            generation: disk.generation,
        })
    }
}

impl FileSystem for SimulatedFileSystem {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        let mut disk = self.lock_disk();
        let inode_id = match disk.find_file(path) {
            Ok(inode_id) => {
                disk.begin_mutation()?;
                inode_id
            }
            Err(_) => {
                let inode_id = disk.next_inode_id;
                disk.next_inode_id += 1;
                disk.change_directory_entries(None, Some((path, inode_id)))?;
                inode_id
            }
        };
        disk.image.inodes.entry(inode_id).or_default().resize(0);
        Ok(self.create_handle(&mut disk, path, inode_id))
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        let mut disk = self.lock_disk();
        let inode_id = disk.find_file(path)?;
        Ok(self.create_handle(&mut disk, path, inode_id))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.lock_disk();
        disk.find_file(path)?;
        disk.change_directory_entries(Some(path), None)
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut disk = self.lock_disk();
        let inode_id = disk.find_file(from)?;
        disk.change_directory_entries(Some(from), Some((to, inode_id)))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.lock_disk();
        disk.begin_mutation()?;
        // On ext4, a new directory takes a block.
        if disk.require_directory(path).is_err() && disk.count_used_bytes() >= disk.capacity_bytes {
            return Err(create_error(ErrorKind::StorageFull, path));
        }
        let ancestors = path.ancestors().map(Path::to_owned);
        disk.image.directories.extend(ancestors);
        Ok(())
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.lock_disk();
        disk.begin_mutation()?;
        let is_outside = |entry: &PathBuf| !entry.starts_with(path);
        let image = &mut disk.image;
        image.directories.retain(is_outside);
        image.files.retain(|entry, _| is_outside(entry));
        image.durable_files.retain(|entry, _| is_outside(entry));
        for change in &mut image.unsynced_changes {
            change.added.take_if(|(entry, _)| !is_outside(entry));
        }
        disk.remove_unreachable_inodes();
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let disk = self.lock_disk();
        disk.require_directory(path)?;
        let entries = disk.image.files.keys().chain(&disk.image.directories);
        let mut names: Vec<String> = entries
            .filter(|entry| entry.parent() == Some(path))
            .filter_map(|entry| Some(entry.file_name()?.to_string_lossy().into_owned()))
            .collect();
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.lock_disk();
        disk.require_directory(path)?;
        disk.begin_mutation()?;
        let image = &mut disk.image;
        let synced_changes = image.unsynced_changes.extract_if(.., |change| {
            let mut entries = change.iterate_paths();
            entries.any(|entry| entry.parent() == Some(path))
        });
        synced_changes.for_each(|change| change.apply(&mut image.durable_files));
        disk.remove_unreachable_inodes();
        disk.statistics.sync_count += 1;
        Ok(())
    }

    fn run_concurrently(&self, tasks: &mut [&mut (dyn FnMut() + Send)]) {
        let start_count = self.lock_disk().statistics.sync_count;
        let mut end_count = start_count;
        for task in tasks {
            task();
            let sync_count = &mut self.lock_disk().statistics.sync_count;
            end_count = end_count.max(std::mem::replace(sync_count, start_count));
        }
        self.lock_disk().statistics.sync_count = end_count;
    }

    fn get_disk_space(&self) -> io::Result<DiskSpace> {
        let disk = self.lock_disk();
        Ok(DiskSpace {
            total_bytes: disk.capacity_bytes,
            available_bytes: disk.capacity_bytes.saturating_sub(disk.count_used_bytes()),
        })
    }
}

#[derive(Debug)]
struct SimulatedFile {
    file_system: SimulatedFileSystem,
    path: PathBuf,
    inode_id: InodeId,
    generation: u64,
}

impl SimulatedFile {
    fn find_inode<'a>(&self, disk: &'a mut Disk) -> io::Result<&'a mut Inode> {
        let is_current = disk.generation == self.generation;
        let inode = disk.image.inodes.get_mut(&self.inode_id);
        inode
            .filter(|_| is_current)
            .ok_or_else(|| create_error(ErrorKind::StaleNetworkFileHandle, &self.path))
    }

    /// Begins a mutation after which the file holds at least `length` bytes.
    fn reserve_length(&self, disk: &mut Disk, length: u64) -> io::Result<()> {
        disk.begin_mutation()?;
        let growth = length.saturating_sub(self.find_inode(disk)?.contents().len() as u64);
        if growth > 0
            && disk.count_used_bytes() + growth > disk.capacity_bytes.min(disk.quota_bytes)
        {
            return Err(create_error(ErrorKind::StorageFull, &self.path));
        }
        Ok(())
    }
}

impl File for SimulatedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut disk = self.file_system.lock_disk();
        let range = offset as usize..offset as usize + buffer.len();
        if (disk.unreadable_offsets.iter())
            .any(|&(id, offset)| id == self.inode_id && range.contains(&(offset as usize)))
        {
            return Err(create_error(ErrorKind::InvalidData, &self.path));
        }
        let contents = self.find_inode(&mut disk)?.contents();
        let bytes = contents.get(range);
        buffer.copy_from_slice(
            bytes.ok_or_else(|| create_error(ErrorKind::UnexpectedEof, &self.path))?,
        );
        disk.statistics.read_bytes += buffer.len() as u64;
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut disk = self.file_system.lock_disk();
        self.reserve_length(&mut disk, offset + bytes.len() as u64)?;
        self.find_inode(&mut disk)?.write(bytes, offset as usize);
        disk.statistics.written_bytes += bytes.len() as u64;
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        let mut disk = self.file_system.lock_disk();
        Ok(self.find_inode(&mut disk)?.contents().len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut disk = self.file_system.lock_disk();
        self.reserve_length(&mut disk, length)?;
        self.find_inode(&mut disk)?.resize(length as usize);
        (disk.unreadable_offsets).retain(|&(id, _)| id != self.inode_id || length > 0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut disk = self.file_system.lock_disk();
        disk.begin_mutation()?;
        if std::mem::take(&mut disk.fail_next_sync) {
            self.find_inode(&mut disk)?.fail_sync();
            let message = format!("cannot sync {}: injected failure", self.path.display());
            return Err(io::Error::other(message));
        }
        self.find_inode(&mut disk)?.sync();
        disk.statistics.sync_count += 1;
        Ok(())
    }
}

impl Drop for SimulatedFile {
    fn drop(&mut self) {
        let mut disk = self.file_system.lock_disk();
        if disk.generation != self.generation {
            return;
        }
        disk.handle_counts.retain(|inode_id, count| {
            *count -= usize::from(*inode_id == self.inode_id);
            *count > 0
        });
    }
}
