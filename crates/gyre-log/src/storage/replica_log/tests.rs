mod damage;

use std::time::Duration;

use gyre_fs::SimulatedFileSystem;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::storage::segment::build_segment_path;
use crate::storage::{LogOwner, SECTOR_BYTES, replay_records};

/// One replica's storage, used as [`crate::Groups`] uses it.
struct Fixture {
    disk: SimulatedFileSystem,
    wal: Wal,
    log: ReplicaLog,
    is_rolled_back: bool,
}

impl Fixture {
    fn open(disk: &SimulatedFileSystem) -> Self {
        let (parent, file_system) = (Path::new(""), Arc::new(disk.clone()));
        let (wal, contents) = Wal::open(disk, parent, &LogOwner::default(), 0).unwrap();
        let (mut replicas, owner) = (
            replay_records(contents.records.unwrap_or_default()).unwrap(),
            SegmentOwner::default(),
        );
        let (log, is_rolled_back) = match replicas.remove(&0) {
            Some(replica) => {
                let recovered =
                    ReplicaLog::recover(file_system, parent, owner, replica.log, replica.updates)
                        .unwrap();
                (recovered.log, recovered.rollback_error.is_some())
            }
            None => (
                ReplicaLog::new(file_system, parent, owner, "group".into(), EntryId::INITIAL),
                false,
            ),
        };
        let mut fixture = Self {
            disk: disk.clone(),
            wal,
            log,
            is_rolled_back,
        };
        fixture.write_checkpoint().unwrap();
        fixture
    }

    fn write_checkpoint(&mut self) -> io::Result<()> {
        let snapshot = Snapshot {
            index: 1,
            membership: Default::default(),
            state: Bytes::new(),
        };
        let records = (self.log).build_checkpoint(0, HardState::default(), 1, snapshot);
        self.wal.rotate(Duration::ZERO, records.into_iter())?;
        self.log.complete_checkpoint();
        Ok(())
    }

    fn save_entries(&mut self, first_index: u64, entries: &[Entry]) -> io::Result<()> {
        self.log.append(first_index, entries.iter().cloned());
        if self.log.has_stale_references() {
            return self.write_checkpoint();
        }
        self.log
            .stage_changes(0, HardState::default(), &mut self.wal)?;
        self.wal.sync()
    }

    fn read_all_entries(&mut self) -> Vec<Entry> {
        self.log.trim_cache(0);
        self.log
            .read_entries(2, self.log.last_index() + 1, u64::MAX)
            .unwrap()
    }
}

fn create_entry(term: u64, length: usize) -> Entry {
    Entry {
        term,
        is_membership: false,
        data: vec![term as u8; length].into(),
    }
}

#[test]
fn large_entries_are_written_once() {
    let mut fixture = Fixture::open(&SimulatedFileSystem::new(0));
    let entries = [create_entry(1, 20), create_entry(1, 40_000)];
    for first_index in (2..202).step_by(2) {
        fixture.save_entries(first_index, &entries).unwrap();
        fixture.log.release_entries(first_index);
    }
    let written_bytes = fixture.wal.activity().written_bytes;
    assert!(
        (4_000_000..4_400_000).contains(&written_bytes),
        "{written_bytes}"
    );
    assert_eq!(Fixture::open(&fixture.disk).read_all_entries().len(), 200);
}

#[test]
fn erasure_leaves_only_the_retained_entries_in_the_files_despite_power_losses() {
    let create_marked_entry = |index: u64, length: usize| {
        let marker = format!("<entry {index}>");
        let mut random = SmallRng::seed_from_u64(index);
        let padding = (0..length).map(|_| random.random::<u8>());
        Entry {
            data: marker.bytes().chain(padding).collect(),
            ..create_entry(1, 0)
        }
    };
    for seed in 0..100 {
        let (disk, random) = (
            SimulatedFileSystem::new(seed),
            &mut SmallRng::seed_from_u64(seed),
        );
        let (mut fixture, mut entries) = (Fixture::open(&disk), Vec::new());
        let mut append_entry = |fixture: &mut Fixture, length| {
            let index = entries.len() as u64 + 2;
            entries.push(create_marked_entry(index, length));
            fixture
                .save_entries(index, &entries[index as usize - 2..])
                .unwrap();
            fixture.log.release_entries(index);
            index
        };
        let (mut last_index, mut pruned_index) = (0, 2);
        for _ in 0..3 {
            for _ in 0..*[1, 5, 40].choose(random).unwrap() {
                last_index =
                    append_entry(&mut fixture, *[5000, 5000, 200_000].choose(random).unwrap());
            }
            pruned_index = random.random_range(pruned_index..=last_index);
            loop {
                disk.fail_after_mutations(random.random_range(0..60));
                let mut erase_entries = || {
                    fixture.log.prune(pruned_index);
                    if !fixture.log.isolate_pruned_entries(last_index)? {
                        return Ok(false);
                    }
                    fixture.wal.erase_files();
                    fixture.write_checkpoint()?;
                    fixture.write_checkpoint()?;
                    fixture.log.start_trimming();
                    while !fixture.log.trim_segments()? {}
                    io::Result::Ok(true)
                };
                let result = erase_entries();
                disk.fail_after_mutations(u64::MAX);
                disk.lose_power_with_torn_writes();
                fixture = Fixture::open(&disk);
                assert!(!fixture.is_rolled_back && fixture.log.take_read_error().is_none());
                match result {
                    Ok(true) => break,
                    Ok(false) => last_index = append_entry(&mut fixture, 5000),
                    Err(_) => {}
                }
            }
        }
        let (erased_entries, retained_entries) = entries.split_at(pruned_index as usize - 2);
        let stored_entries = (fixture.log).read_entries(pruned_index, last_index + 1, u64::MAX);
        assert!(stored_entries.unwrap() == retained_entries, "seed {seed}");

        let names = disk.list_directory(Path::new("group")).unwrap_or_default();
        let paths = (names.iter().map(|name| Path::new("group").join(name)))
            .chain(["wal-0".into(), "wal-1".into()]);
        let bytes = Vec::from_iter(paths.flat_map(|path| disk.read_file(&path).unwrap()));
        let text = String::from_utf8_lossy(&bytes);
        let is_stored = |index: usize| text.contains(&format!("<entry {}>", index + 2));
        assert!(!(0..erased_entries.len()).any(is_stored), "seed {seed}");
        assert!(
            (erased_entries.len()..entries.len()).all(is_stored),
            "seed {seed}"
        );
    }
}

#[test]
fn power_loss_keeps_the_log_of_the_last_or_the_interrupted_sync() {
    for seed in 0..60 {
        let (disk, mut random) = (
            SimulatedFileSystem::new(seed),
            SmallRng::seed_from_u64(seed),
        );
        let (mut fixture, mut synced_entries) = (Fixture::open(&disk), Vec::new());
        let mut applied_count = 0;
        for term in 2..150 {
            let kept_count = match random.random_bool(0.2) {
                true => random.random_range(applied_count..=synced_entries.len()),
                false => synced_entries.len(),
            };
            let mut entries = synced_entries[..kept_count].to_vec();
            for _ in 0..random.random_range(1..4) {
                let lengths = [10, 9000, 30_000, 40_000, 300_000];
                entries.push(create_entry(term, *lengths.choose(&mut random).unwrap()));
            }
            match random.random_range(0..10) {
                0..2 => disk.fail_after_mutations(random.random_range(0..8)),
                2 => disk.set_capacity(0),
                _ => {}
            }
            let result = fixture
                .save_entries(kept_count as u64 + 2, &entries[kept_count..])
                .and_then(|()| {
                    synced_entries.clone_from(&entries);
                    applied_count = random.random_range(applied_count..=entries.len());
                    fixture.log.release_entries(applied_count as u64 + 1);
                    match random.random_bool(0.1) {
                        true => fixture.write_checkpoint(),
                        false => fixture.log.flush_blocks(applied_count as u64 + 1),
                    }
                });
            disk.set_capacity(u64::MAX);
            if result.is_err() || term == 149 {
                disk.lose_power_with_torn_writes();
                fixture = Fixture::open(&disk);
                let recovered_entries = fixture.read_all_entries();
                assert!(!fixture.is_rolled_back, "seed {seed}, term {term}");
                assert!(
                    [&synced_entries, &entries].contains(&&recovered_entries),
                    "seed {seed}, term {term}"
                );
                synced_entries = recovered_entries;
            }
        }
    }
}

#[test]
fn damage_to_a_referenced_block_is_reported_as_a_rollback() {
    let mut fixture = Fixture::open(&SimulatedFileSystem::new(0));
    let entries = [2, 3, 4].map(|term| create_entry(term, BLOCK_BYTES));
    for (index, entry) in (2..).zip(entries.chunks(1)) {
        fixture.save_entries(index, entry).unwrap();
    }
    let path = build_segment_path(Path::new("group"), 2);
    fixture.disk.corrupt_file(&path, BLOCK_BYTES as u64 * 3 / 2);
    let mut fixture = Fixture::open(&fixture.disk);
    assert!(fixture.is_rolled_back && fixture.read_all_entries() == entries[..1]);
    fixture.save_entries(3, &entries[1..]).unwrap();
    assert!(Fixture::open(&fixture.disk).read_all_entries() == entries);
}

#[test]
fn old_write_ahead_log_does_not_adopt_replaced_blocks() {
    let mut fixture = Fixture::open(&SimulatedFileSystem::new(0));
    fixture
        .save_entries(2, &[create_entry(2, BLOCK_BYTES)])
        .unwrap();
    let paths = ["wal-0", "wal-1"].map(Path::new);
    let old_files = paths.map(|path| (path, fixture.disk.read_file(path).unwrap()));
    fixture.save_entries(2, &[]).unwrap();
    fixture
        .save_entries(2, &[create_entry(3, BLOCK_BYTES)])
        .unwrap();
    for (path, contents) in old_files {
        fixture
            .disk
            .create_file(path)
            .unwrap()
            .write_all_at(&contents, 0)
            .unwrap();
    }
    let mut fixture = Fixture::open(&fixture.disk);
    assert!(fixture.is_rolled_back && fixture.read_all_entries().is_empty());
}

#[test]
fn sector_that_an_append_destroys_is_restored_from_the_write_ahead_log() {
    let mut fixture = Fixture::open(&SimulatedFileSystem::new(0));
    let entries = [create_entry(1, BLOCK_BYTES)];
    fixture.save_entries(2, &entries).unwrap();
    // The first restart finds the sector in a reference, and the others in a checkpoint.
    for _ in 0..3 {
        let path = build_segment_path(Path::new("group"), 2);
        let file = fixture.disk.open_file(&path).unwrap();
        let offset = file.get_length().unwrap() / SECTOR_BYTES as u64 * SECTOR_BYTES as u64;
        file.write_all_at(&[0xff; SECTOR_BYTES], offset).unwrap();
        fixture = Fixture::open(&fixture.disk);
        fixture.log.release_entries(2);
        assert!(fixture.read_all_entries() == entries);
        fixture.write_checkpoint().unwrap();
    }
}

#[test]
fn last_segment_of_a_checkpoint_is_deleted_only_after_the_next_checkpoint() {
    let Fixture { disk, mut log, .. } = Fixture::open(&SimulatedFileSystem::new(0));
    let append_segment = |log: &mut ReplicaLog| {
        log.append(log.last_index() + 1, [create_entry(1, 1 << 20)]);
        log.flush_blocks(log.last_index()).unwrap();
    };
    let count_kept_segments = |log: &mut ReplicaLog| {
        log.remove_pruned_segment().unwrap();
        disk.list_directory(Path::new("group")).unwrap().len()
    };
    append_segment(&mut log);
    log.prune(u64::MAX);
    log.complete_checkpoint();
    append_segment(&mut log);

    // A restart would report a missing first segment as corruption.
    assert_eq!(count_kept_segments(&mut log), 2);
    assert!(log.needs_checkpoint());
    log.complete_checkpoint();
    assert_eq!(count_kept_segments(&mut log), 1);
}
