//! Writes the owner into the logs of releases 0.1.0 and 0.2.0.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::time::Duration;

use gyre_fs::owner_label::{FileLabeler, insert_label};
use gyre_fs::{FileSystem, corruption_error};

use super::segment::{is_ownerless_header, parse_segment_name};
use super::{LogOwner, SegmentOwner, Wal, WalRecord, parse_directory_name};

impl LogOwner {
    /// Makes the files below `directory` that name no owner name this one. It is complete once `labeler` has
    /// been flushed, and an interrupted call can be repeated.
    ///
    /// # Errors
    ///
    /// Fails if the write-ahead log names another owner, or lacks one and is corrupt.
    pub fn claim_ownerless_files(
        &self,
        file_system: &dyn FileSystem,
        labeler: &mut FileLabeler,
        directory: &Path,
    ) -> io::Result<()> {
        file_system.create_directory(directory)?;
        // Each pass replaces one of the two files.
        for _ in 0..2 {
            rewrite_wal(file_system, directory, self)?;
        }
        for name in file_system.list_directory(directory)? {
            let Some((group, _)) = parse_directory_name(&name) else {
                continue;
            };
            let label = SegmentOwner::new(self, directory, group).encode_label();
            let path = directory.join(name);
            for name in file_system.list_directory(&path)? {
                if parse_segment_name(&name).is_some() {
                    labeler.label_file(&path.join(name), label, is_ownerless_header)?;
                }
            }
        }
        Ok(())
    }
}

/// Starts a generation with all records of the write-ahead log, if any part of it lacks an owner.
fn rewrite_wal(file_system: &dyn FileSystem, directory: &Path, owner: &LogOwner) -> io::Result<()> {
    let (mut wal, contents) = Wal::open_for_migration(file_system, directory, owner, 0)?;
    let mut records = contents.records.unwrap_or_default();
    let mut is_outdated = contents.ownerless_path.is_some();
    // Recovery restores the last sector of a segment, which holds the header if it is also the first.
    let mut manifests = BTreeMap::new();
    for record in &mut records {
        match record {
            WalRecord::Open { group, log, .. } => drop(manifests.insert(*group, log.store)),
            WalRecord::LastSector { group, bytes }
                if (manifests.get(group))
                    .is_some_and(|manifest| manifest.ends_in_first_sector()) =>
            {
                let label = SegmentOwner::new(owner, directory, *group).encode_label();
                if let Some(labeled) = insert_label(bytes, label, is_ownerless_header) {
                    (*bytes, is_outdated) = (labeled.into(), true);
                }
            }
            _ => {}
        }
    }
    match contents.corrupt_path {
        _ if !is_outdated => Ok(()),
        // A new generation would hide that the records describe an earlier state.
        Some(path) => Err(corruption_error(
            &path,
            "a synced frame is invalid; restore the file, or empty the node's data directory",
        )),
        None => wal.rotate(Duration::ZERO, records.into_iter()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use gyre_fs::SimulatedFileSystem;
    use gyre_fs::frame::append_frame;

    use super::*;
    use crate::storage::segment::{BLOCK_ENTRIES, Block, build_segment_path};
    use crate::storage::segment_store::SegmentManifest;
    use crate::storage::{Entry, EntryId, ReplicaLog, Snapshot, replay_records};

    #[test]
    fn short_segment_keeps_its_label_if_release_0_3_has_copied_its_header() {
        let (disk, owner) = (Arc::new(SimulatedFileSystem::new(0)), LogOwner::default());
        let (directory, name) = (Path::new("log"), "group-0-0");
        let entry = Entry {
            term: 1,
            is_membership: false,
            data: Bytes::from("seal"),
        };
        let block = Block {
            first_index: 2,
            entries: vec![entry; BLOCK_ENTRIES],
        };
        let mut segment = Vec::new();
        append_frame(&mut segment, b"GYRE_SEG\x02\0\0\0");
        block.encode_into(&mut segment);
        disk.create_directory(&directory.join(name)).unwrap();
        let file = disk.create_file(&build_segment_path(&directory.join(name), 2));
        file.unwrap().write_all_at(&segment, 0).unwrap();

        let (segment_owner, end_index) = (
            SegmentOwner::new(&owner, directory, 0),
            BLOCK_ENTRIES as u64 + 2,
        );
        let mut log = ReplicaLog::new(
            disk.clone(),
            directory,
            segment_owner.clone(),
            name.to_owned(),
            EntryId::INITIAL,
        )
        .capture_image();
        let manifest = (end_index - 1, Some((2_u64, segment.len() as u64, 1_u32)));
        log.store =
            crate::codec::decode::<SegmentManifest>(&crate::codec::encode(&manifest)).unwrap();
        let snapshot = Snapshot {
            index: 1,
            membership: Default::default(),
            state: Bytes::new(),
        };
        let records = [
            WalRecord::Open {
                group: 0,
                log,
                applied_index: 1,
                snapshot,
            },
            WalRecord::LastSector {
                group: 0,
                bytes: segment.into(),
            },
        ];
        let open_wal = || Wal::open(&*disk, directory, &owner, 1).unwrap();
        (open_wal().0.rotate(Duration::ZERO, records.into_iter())).unwrap();
        let read_entries = || {
            let mut replicas = replay_records(open_wal().1.records.unwrap()).unwrap();
            let image = replicas.remove(&0).unwrap().log;
            ReplicaLog::recover(
                disk.clone(),
                directory,
                segment_owner.clone(),
                image,
                Vec::new(),
            )
            .unwrap()
            .log
            .read_entries(2, end_index, u64::MAX)
        };
        assert_eq!(read_entries(), None);

        let mut labeler = FileLabeler::open(&*disk).unwrap();
        owner
            .claim_ownerless_files(&*disk, &mut labeler, directory)
            .unwrap();
        labeler.flush().unwrap();
        assert_eq!(read_entries(), Some(block.entries));
    }
}
