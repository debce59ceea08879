//! Foreign files and destroyed sectors.

use std::sync::Arc;

use gyre_fs::owner_label::FileLabeler;
use gyre_fs::{FileFormat, SimulatedFileSystem};

use super::*;

fn create_owner(cluster_id: u64, node: u32, history_id: u64) -> LogOwner {
    LogOwner {
        cluster_id,
        node,
        history_id: Arc::new(history_id.into()),
        has_peers: true,
    }
}

fn open_wal(disk: &SimulatedFileSystem, owner: &LogOwner) -> io::Result<(Wal, WalContents)> {
    Wal::open(disk, Path::new(""), owner, 1)
}

fn create_wal(owner: &LogOwner) -> (SimulatedFileSystem, Wal) {
    let disk = SimulatedFileSystem::new(0);
    let mut wal = open_wal(&disk, owner).unwrap().0;
    wal.rotate(Duration::ZERO, std::iter::empty()).unwrap();
    (disk, wal)
}

#[test]
fn log_of_another_cluster_node_or_history_is_refused() {
    let (disk, _) = create_wal(&create_owner(1, 1, 1));
    open_wal(&disk, &create_owner(1, 1, 1)).unwrap();
    for owner in [
        create_owner(2, 1, 1),
        create_owner(1, 2, 1),
        create_owner(1, 1, 2),
    ] {
        let error = open_wal(&disk, &owner).err().unwrap().to_string();
        assert!(
            error.starts_with("wal-1 is invalid: it belongs to"),
            "{error}"
        );
    }
}

#[test]
fn history_id_is_stored_once_known_and_recovered_from_the_log() {
    let [owner, next_owner] = [(); 2].map(|()| LogOwner::default());
    let (disk, mut wal) = create_wal(&owner);
    owner.history_id.set(7).unwrap();
    assert!(!wal.has_rotated());
    wal.rotate(Duration::ZERO, std::iter::empty()).unwrap();
    open_wal(&disk, &next_owner).unwrap();
    assert_eq!(next_owner.history_id.get(), Some(&7));
}

fn create_version_3_wal() -> SimulatedFileSystem {
    let (disk, mut bytes) = (SimulatedFileSystem::new(0), Vec::new());
    let format = FileFormat {
        magic: *b"GYRE_WAL",
        version: 3,
    };
    append_generation_frame(&mut bytes, 1, |buffer| format.append_header(buffer));
    let record = WalRecord::Remove { group: 0 };
    append_generation_frame(&mut bytes, 1, |buffer| encode_into(buffer, &record));
    let file = disk.create_file(Path::new("wal-0")).unwrap();
    file.write_all_at(&bytes, 0).unwrap();
    disk
}

fn migrate_wal(disk: &SimulatedFileSystem, owner: &LogOwner) -> io::Result<()> {
    owner.claim_ownerless_files(disk, &mut FileLabeler::open(disk)?, Path::new(""))
}

#[test]
fn log_without_an_owner_is_read_only_by_the_node_that_has_migrated_it() {
    let (disk, owner) = (create_version_3_wal(), create_owner(1, 1, 1));
    assert!(open_wal(&disk, &owner).is_err());
    migrate_wal(&disk, &owner).unwrap();
    let (_, contents) = open_wal(&disk, &owner).unwrap();
    assert_eq!(contents.records.unwrap().len(), 1);
    assert!(open_wal(&disk, &create_owner(2, 1, 1)).is_err());
    assert!(migrate_wal(&disk, &create_owner(2, 1, 1)).is_err());
}

#[test]
fn migration_does_not_hide_a_corrupt_frame() {
    let (disk, path) = (create_version_3_wal(), Path::new("wal-0"));
    let mut bytes = disk.read_file(path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    append_generation_frame(&mut bytes, 1, |_| {});
    (disk.open_file(path).unwrap().write_all_at(&bytes, 0)).unwrap();
    let error = migrate_wal(&disk, &create_owner(1, 1, 1)).unwrap_err();
    assert!(gyre_fs::is_corruption(&error), "{error}");
}

#[test]
fn destroying_the_sectors_of_a_write_loses_no_earlier_record() {
    let (owner, path) = (LogOwner::default(), Path::new("wal-1"));
    let (disk, mut wal) = create_wal(&owner);
    let mut previous_bytes = Vec::new();
    for group in 0..4 {
        previous_bytes = disk.read_file(path).unwrap();
        wal.stage(&WalRecord::Remove { group });
        wal.sync().unwrap();
    }
    let (file, bytes) = (disk.open_file(path).unwrap(), disk.read_file(path).unwrap());
    previous_bytes.resize(bytes.len(), 0);
    for offset in (0..bytes.len()).filter(|&offset| bytes[offset] != previous_bytes[offset]) {
        let sector_offset = (offset - offset % SECTOR_BYTES) as u64;
        file.write_all_at(&[0xff; SECTOR_BYTES], sector_offset)
            .unwrap();
    }
    let (_, contents) = open_wal(&disk, &owner).unwrap();
    assert_eq!(contents.records.map(|records| records.len()), Some(3));
    assert_eq!(contents.corrupt_path, None);
}
