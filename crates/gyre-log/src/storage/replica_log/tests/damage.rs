//! Stale and corrupt segments.

use super::*;

fn create_blocks(term: u64, block_count: usize) -> Vec<Entry> {
    vec![create_entry(term, BLOCK_BYTES); block_count]
}

fn get_first_path() -> std::path::PathBuf {
    build_segment_path(Path::new("group"), 2)
}

impl Fixture {
    /// Saves `stale_entries`, replaces them with `entries`, and returns the first segment's former content.
    fn replace_entries(&mut self, stale_entries: &[Entry], entries: &[Entry]) -> Vec<u8> {
        self.save_entries(2, stale_entries).unwrap();
        let stale_bytes = self.disk.read_file(&get_first_path()).unwrap();
        self.save_entries(2, &[]).unwrap();
        self.save_entries(2, entries).unwrap();
        stale_bytes
    }

    fn overwrite_first_segment(&self, bytes: &[u8]) {
        let file = self.disk.create_file(&get_first_path()).unwrap();
        file.write_all_at(bytes, 0).unwrap();
    }

    /// Applies all entries, and leaves none in memory or in references of the write-ahead log.
    fn apply_all_entries(&mut self) {
        self.log.release_entries(self.log.last_index());
        self.log.trim_cache(0);
        self.write_checkpoint().unwrap();
    }

    /// Repairs the damage that the next scrub finds, with the `entries` from index 2 on.
    fn repair_segment(&mut self, entries: &[Entry]) {
        self.log.scrub_blocks();
        let (index, _) = self.log.take_read_error().unwrap();
        self.log.start_repair(index).unwrap();
        self.write_checkpoint().unwrap();
        while self.log.is_repairing() {
            let start = (self.log.get_needed_index()).map_or(entries.len(), |it| it as usize - 2);
            self.log.continue_repair(entries[start..].to_vec()).unwrap();
        }
    }
}

#[test]
fn stale_segment_is_neither_read_nor_accepted_as_a_repair() {
    let mut fixture = Fixture::open(&SimulatedFileSystem::new(0));
    let [stale_entries, entries] = [2, 3].map(|term| create_blocks(term, 3));
    let stale_bytes = fixture.replace_entries(&stale_entries, &entries);
    fixture.apply_all_entries();
    fixture.overwrite_first_segment(&stale_bytes);

    let mut fixture = Fixture::open(&fixture.disk);
    assert!(fixture.log.read_entries(2, 5, u64::MAX).is_none());
    let (index, error) = fixture.log.take_read_error().unwrap();
    assert!(error.to_string().contains("term 2 instead of 3"), "{error}");

    fixture.log.start_repair(index).unwrap();
    fixture.write_checkpoint().unwrap();
    fixture.log.continue_repair(Vec::new()).unwrap();
    fixture.log.continue_repair(stale_entries).unwrap();
    assert_eq!(fixture.log.get_needed_index(), Some(2));
    fixture.log.continue_repair(entries.clone()).unwrap();
    assert!(fixture.read_all_entries() == entries);
}

#[test]
fn scrub_finds_a_stale_segment() {
    let mut fixture = Fixture::open(&SimulatedFileSystem::new(0));
    let entries = create_blocks(3, 3);
    let stale_bytes = fixture.replace_entries(&create_blocks(2, 3), &entries);
    fixture.apply_all_entries();
    fixture.overwrite_first_segment(&stale_bytes);

    let mut fixture = Fixture::open(&fixture.disk);
    fixture.repair_segment(&entries);
    assert!(fixture.read_all_entries() == entries);
}

#[test]
fn scrub_resumes_after_a_restart() {
    let mut fixture = Fixture::open(&SimulatedFileSystem::new(0));
    fixture.save_entries(2, &create_blocks(2, 24)).unwrap();
    fixture.apply_all_entries();
    (fixture.disk).corrupt_file(&get_first_path(), BLOCK_BYTES as u64 * 41 / 2);
    fixture.log.scrub_blocks();
    assert!(!fixture.log.is_damaged());
    fixture.write_checkpoint().unwrap();

    let mut fixture = Fixture::open(&fixture.disk);
    fixture.log.scrub_blocks();
    assert!(fixture.log.is_damaged());
}

#[test]
fn restart_does_not_adopt_a_stale_segment_before_a_current_one() {
    let mut fixture = Fixture::open(&SimulatedFileSystem::new(0));
    let stale_bytes = fixture.replace_entries(&create_blocks(2, 40), &create_blocks(3, 40));
    assert_eq!(
        fixture
            .disk
            .list_directory(Path::new("group"))
            .unwrap()
            .len(),
        2
    );
    fixture.overwrite_first_segment(&stale_bytes);

    let mut fixture = Fixture::open(&fixture.disk);
    assert!(fixture.is_rolled_back && fixture.read_all_entries().is_empty());
}

#[test]
fn crash_after_a_repair_that_shortens_the_segment_revives_no_block() {
    let mut fixture = Fixture::open(&SimulatedFileSystem::new(0));
    let mut entries = create_blocks(2, 6);
    fixture.save_entries(2, &entries).unwrap();
    fixture.apply_all_entries();
    fixture.log.prune(7);
    (fixture.disk).corrupt_file(&get_first_path(), BLOCK_BYTES as u64 * 11 / 2);
    fixture.repair_segment(&entries);
    fixture.save_entries(8, &create_blocks(2, 8)).unwrap();

    fixture.disk.lose_power_with_torn_writes();
    let mut fixture = Fixture::open(&fixture.disk);
    entries.extend(create_blocks(3, 2));
    fixture.save_entries(8, &[]).unwrap();
    fixture.save_entries(8, &entries[6..]).unwrap();
    fixture.apply_all_entries();
    assert!(fixture.log.read_entries(7, 10, u64::MAX).unwrap() == entries[5..]);
    assert!(fixture.log.take_read_error().is_none());
}

#[test]
fn copy_of_the_last_sector_does_not_come_from_the_disk() {
    let mut fixture = Fixture::open(&SimulatedFileSystem::new(0));
    // Each block compresses to a small part of a sector.
    let entries = vec![create_entry(2, 1); 2 * BLOCK_ENTRIES];
    for entries in entries.chunks(BLOCK_ENTRIES) {
        (fixture.save_entries(fixture.log.last_index() + 1, entries)).unwrap();
        fixture.log.flush_blocks(fixture.log.last_index()).unwrap();
        if fixture.log.last_index() == BLOCK_ENTRIES as u64 + 1 {
            fixture.disk.corrupt_file(&get_first_path(), 0);
        }
    }
    fixture.apply_all_entries();
    assert!(fixture.disk.read_file(&get_first_path()).unwrap().len() < SECTOR_BYTES);
    assert!(Fixture::open(&fixture.disk).read_all_entries() == entries);
}

#[test]
fn reference_of_release_0_4_without_terms_is_recovered() {
    let mut fixture = Fixture::open(&SimulatedFileSystem::new(0));
    let entries = [create_blocks(2, 1), create_blocks(3, 1)].concat();
    fixture.log.append(2, entries.clone());
    fixture.log.write_complete_blocks(3).unwrap();
    // The variant, the group, `first_index`, `end` and `last_term`.
    let record = (
        4_u8,
        0_u8,
        2_u8,
        fixture.log.store.get_written_extent(),
        3_u8,
    );
    (fixture.wal).stage(&crate::codec::decode(&crate::codec::encode(&record)).unwrap());
    fixture.wal.sync().unwrap();
    assert!(Fixture::open(&fixture.disk).read_all_entries() == entries);
}
