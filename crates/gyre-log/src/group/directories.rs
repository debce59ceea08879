//! The segment directories of a node's replicas.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use gyre_fs::FileSystem;

use crate::GroupId;
use crate::storage::{
    EntryId, LogImage, LogOwner, LogUpdate, RecoveredLog, ReplicaLog, SegmentOwner,
    parse_directory_name,
};

/// Names each replica's directory `group-<group>-<number>`. A replica that starts over gets a new
/// number, and the old directory stays until the new replica has caught up: if the other copies
/// turn out to be damaged too, an operator still has it.
pub(super) struct Directories {
    file_system: Arc<dyn FileSystem>,
    parent: PathBuf,
    owner: LogOwner,
    /// The directories that exist or have been assigned, with their groups.
    names: Vec<(GroupId, String)>,
    next_number: u64,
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

    /// Deletes one file of the directory `name`, or the directory once it is empty. A long history
    /// has many large files, and deleting them at once would stall the other replicas.
    pub fn remove_one_file(&mut self, name: &str) -> io::Result<()> {
        let directory = self.parent.join(name);
        let file_names = match self.file_system.list_directory(&directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        if let Some(file_name) = file_names.last() {
            return self.file_system.remove_file(&directory.join(file_name));
        }
        self.names.retain(|(_, known_name)| known_name != name);
        self.file_system.remove_directory(&directory)
    }
}
