//! Checks the contract that both file systems share, and the simulated faults.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;

use gyre_fs::{
    DiskImage, FileFormat, FileSystem, OsFileSystem, SimulatedFileSystem, is_corruption,
    read_atomic_file, write_atomic_file,
};

const FORMAT: FileFormat = FileFormat {
    magic: *b"GYRETEST",
    version: 1,
};

fn check_contract(file_system: &dyn FileSystem) {
    let (first, second) = (Path::new("a/b/first"), Path::new("a/b/second"));
    let error = file_system.create_file(first).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::NotFound);
    assert!(error.to_string().contains("a/b"), "{error}");

    file_system.create_directory(Path::new("a/b")).unwrap();
    let file = file_system.create_file(first).unwrap();
    file.write_all_at(b"xyz", 2).unwrap();
    assert_eq!(file_system.read_file(first).unwrap(), b"\0\0xyz");
    assert!(is_corruption(&file.read_range(3, 3).unwrap_err()));
    file.set_length(3).unwrap();
    file.sync().unwrap();

    file_system.rename_file(first, second).unwrap();
    let list = |path: &str| file_system.list_directory(Path::new(path)).unwrap();
    assert_eq!((list(""), list("a")), (vec!["a".into()], vec!["b".into()]));
    assert_eq!(list("a/b"), ["second"]);

    file_system.remove_file(second).unwrap();
    file_system.sync_directory(Path::new("a/b")).unwrap();
    assert_eq!(file.read_range(0, 3).unwrap(), b"\0\0x");
    for _ in 0..2 {
        file_system.remove_directory(Path::new("a")).unwrap();
    }
    assert!(list("").is_empty());
    let space = file_system.get_disk_space().unwrap();
    assert!(0 < space.available_bytes && space.available_bytes <= space.total_bytes);
}

#[test]
fn os_file_system_meets_contract() {
    let directory = tempfile::tempdir().unwrap();
    check_contract(&OsFileSystem::new(directory.path().join("data")).unwrap());
}

#[test]
fn simulated_file_system_meets_contract() {
    check_contract(&SimulatedFileSystem::new(0));
}

/// Creates a disk with one durable file, `file`, that holds `synced`.
fn create_disk(seed: u64) -> (SimulatedFileSystem, Box<dyn gyre_fs::File>) {
    let disk = SimulatedFileSystem::new(seed);
    let file = disk.create_file(Path::new("file")).unwrap();
    file.write_all_at(b"synced", 0).unwrap();
    file.sync().unwrap();
    disk.sync_directory(Path::new("")).unwrap();
    (disk, file)
}

#[test]
fn power_loss_drops_unsynced_data_and_directory_entries() {
    let (disk, file) = create_disk(0);
    file.write_all_at(b"unsynced", 3).unwrap();
    let unlinked_file = disk.create_file(Path::new("other")).unwrap();
    unlinked_file.sync().unwrap();
    disk.lose_power();
    assert_eq!(disk.list_directory(Path::new("")).unwrap(), ["file"]);
    assert_eq!(disk.read_file(Path::new("file")).unwrap(), b"synced");
    assert!(file.get_length().is_err());
}

#[test]
fn torn_writes_vary_by_seed_and_keep_synced_data() {
    let outcomes: BTreeSet<Vec<u8>> = (0..50)
        .map(|seed| {
            let (disk, file) = create_disk(seed);
            file.write_all_at(&[1; 2000], 6).unwrap();
            disk.lose_power_with_torn_writes();
            disk.read_file(Path::new("file")).unwrap()
        })
        .collect();
    assert!(outcomes.len() > 10);
    assert!(outcomes.iter().all(|bytes| bytes.starts_with(b"synced")));
    let has_hole = |bytes: &Vec<u8>| bytes.windows(2).any(|pair| pair == [0, 1]);
    assert!(outcomes.iter().any(has_hole));
}

#[test]
fn retrying_a_failed_sync_loses_data() {
    let (disk, file) = create_disk(0);
    file.write_all_at(b"!", 6).unwrap();
    disk.fail_next_sync();
    assert!(file.sync().is_err());
    file.sync().unwrap();
    assert_eq!(disk.read_file(Path::new("file")).unwrap(), b"synced!");
    disk.lose_power();
    assert_eq!(disk.read_file(Path::new("file")).unwrap(), b"synced\0");
}

#[test]
fn full_disk_rejects_growth() {
    let (disk, file) = create_disk(0);
    disk.set_capacity(6);
    file.write_all_at(b"SYNCED", 0).unwrap();
    let error = file.write_all_at(b"!", 6).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    assert_eq!(disk.get_disk_space().unwrap().available_bytes, 0);
}

#[test]
fn restoring_an_image_reverts_the_disk() {
    let (disk, file) = create_disk(0);
    let image = disk.capture_image();
    file.write_all_at(b"newer!", 0).unwrap();
    file.sync().unwrap();
    disk.restore_image(&image);
    assert_eq!(disk.read_file(Path::new("file")).unwrap(), b"synced");
    disk.restore_image(&DiskImage::default());
    assert!(disk.list_files().is_empty());
}

#[test]
fn atomic_file_survives_power_loss_at_every_step() {
    let path = Path::new("manifest");
    for seed in 0..200 {
        let disk = SimulatedFileSystem::new(seed);
        write_atomic_file(&disk, path, FORMAT, &[1; 1500]).unwrap();
        disk.fail_after_mutations(seed % 7);
        let result = write_atomic_file(&disk, path, FORMAT, &[2; 1700]);
        disk.lose_power_with_torn_writes();
        let payload = read_atomic_file(&disk, path, FORMAT).unwrap().unwrap();
        assert!(payload == [2; 1700] || (result.is_err() && payload == [1; 1500]));
    }
}

#[test]
fn atomic_file_distinguishes_absence_version_and_corruption() {
    let (disk, path) = (SimulatedFileSystem::new(0), Path::new("manifest"));
    assert_eq!(read_atomic_file(&disk, path, FORMAT).unwrap(), None);
    let future_format = FileFormat {
        version: 2,
        ..FORMAT
    };
    write_atomic_file(&disk, path, future_format, b"payload").unwrap();
    let error = read_atomic_file(&disk, path, FORMAT).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unsupported);
    assert_eq!(disk.corrupt_random_file(Path::new("")).unwrap(), path);
    let error = read_atomic_file(&disk, path, FORMAT).unwrap_err();
    assert!(is_corruption(&error));
}
