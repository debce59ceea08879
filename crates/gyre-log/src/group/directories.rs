//! The segment directories of a node's replicas.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use gyre_fs::FileSystem;

use crate::GroupId;
use crate::storage::{
    EntryId, LogImage, LogOwner, LogUpdate, RecoveredLog, ReplicaLog, SegmentOwner,
    parse_directory_name, parse_segment_name,
};

/// Names each replica's directory `group-<group>-<number>`. A replica that starts over gets a new
/// number, and each old segment stays until the new replica has passed its entries: if the other
/// copies turn out to be damaged too, an operator still has it.
pub(super) struct Directories {
    file_system: Arc<dyn FileSystem>,
    parent: PathBuf,
    owner: LogOwner,
    /// The directories that exist or have been assigned, with their groups.
    names: Vec<(GroupId, String)>,
    next_number: u64,
    /// The first index and the name of each segment in the former directories that have been listed.
    former_segments: BTreeMap<String, VecDeque<(u64, String)>>,
}

impl Directories {
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        parent: PathBuf,
        owner: LogOwner,
    ) -> io::Result<Self> {
        file_system.create_directory(&parent)?;
        let existing_names = file_system.list_directory(&parent)?;
        let mut directories = Self {
            file_system,
            parent,
            owner,
            names: Vec::new(),
            next_number: 0,
            former_segments: BTreeMap::new(),
        };
        for name in existing_names {
            directories.register_name(name);
        }
        Ok(directories)
    }

    fn register_name(&mut self, name: String) {
        if let Some((group, number)) = parse_directory_name(&name) {
            self.next_number = self.next_number.max(number + 1);
            if !self.names.iter().any(|(_, known_name)| *known_name == name) {
                self.names.push((group, name));
            }
        }
    }

    pub fn owner(&self) -> &LogOwner {
        &self.owner
    }

    fn build_segment_owner(&self, group: GroupId) -> SegmentOwner {
        SegmentOwner::new(&self.owner, &self.parent, group)
    }

    pub fn has_directory(&self, group: GroupId) -> bool {
        self.names.iter().any(|(owner, _)| *owner == group)
    }

    /// Returns a log for `group` that is empty after `base`.
    pub fn create_log(&mut self, group: GroupId, base: EntryId) -> ReplicaLog {
        let name = format!("group-{group}-{}", self.next_number);
        self.register_name(name.clone());
        ReplicaLog::new(
            Arc::clone(&self.file_system),
            &self.parent,
            self.build_segment_owner(group),
            name,
            base,
        )
    }

    pub fn recover_log(
        &mut self,
        group: GroupId,
        image: LogImage,
        updates: Vec<LogUpdate>,
    ) -> io::Result<RecoveredLog> {
        self.register_name(image.directory_name.clone());
        ReplicaLog::recover(
            Arc::clone(&self.file_system),
            &self.parent,
            self.build_segment_owner(group),
            image,
            updates,
        )
    }

    /// Returns the first directory for which `predicate(group, name)` holds.
    pub fn find_name(&self, predicate: impl Fn(GroupId, &str) -> bool) -> Option<String> {
        let mut names = self.names.iter();
        names.find_map(|(group, name)| predicate(*group, name).then(|| name.clone()))
    }

    /// Deletes the oldest segment of a former directory of `group` if `log`, its current one, has pruned
    /// or applied all entries of that, up to `applied_index`. So the two take little more space than one.
    pub fn remove_superseded_segment(
        &mut self,
        group: GroupId,
        log: &ReplicaLog,
        applied_index: u64,
    ) -> io::Result<()> {
        let is_former =
            |(owner, name): &&(_, String)| *owner == group && name != log.directory_name();
        for (_, name) in self.names.iter().filter(is_former) {
            let directory = self.parent.join(name);
            if !self.former_segments.contains_key(name) {
                let file_names = self.list_files(&directory)?.into_iter();
                let segments =
                    file_names.filter_map(|name| Some((parse_segment_name(&name)?, name)));
                self.former_segments
                    .insert(name.clone(), segments.collect());
            }
            if let Some(segments) = self.former_segments.get_mut(name)
                && (segments.get(1)).is_some_and(|&(next_index, _)| next_index <= applied_index + 1)
                && let Some((_, file_name)) = segments.pop_front()
            {
                return match self.file_system.remove_file(&directory.join(file_name)) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                    result => result,
                };
            }
        }
        Ok(())
    }

    /// Returns the sorted names in `directory`, which may not exist.
    fn list_files(&self, directory: &Path) -> io::Result<Vec<String>> {
        match self.file_system.list_directory(directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            result => result,
        }
    }

    /// Returns whether the disk has `byte_count` free bytes.
    pub fn has_free_space(&self, byte_count: u64) -> bool {
        self.file_system.check_free_space(byte_count).is_ok()
    }

    /// Deletes one file of the directory `name`, or the directory once it is empty. A long history
    /// has many large files, and deleting them at once would stall the other replicas.
    pub fn remove_one_file(&mut self, name: &str) -> io::Result<()> {
        let directory = self.parent.join(name);
        self.former_segments.remove(name);
        let file_names = self.list_files(&directory)?;
        if let Some(file_name) = file_names.last() {
            return self.file_system.remove_file(&directory.join(file_name));
        }
        self.names.retain(|(_, known_name)| known_name != name);
        self.file_system.remove_directory(&directory)
    }
}
