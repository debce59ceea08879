//! Tests of saving, merging and reading runs.

use std::collections::BTreeMap;

use gyre_dataflow::{CheckpointMode, CheckpointReader, TableDelta};
use gyre_fs::{FileSystem, SimulatedFileSystem};
use gyre_protocol::checkpoint::RunInfo;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;

use super::SLICE_LENGTH;
use super::client::MergedRuns;
use super::compaction::Compaction;
use super::directory::{MAX_OPEN_RUNS, RunDirectory};
use super::run::{Expiry, MAX_FRAME_LENGTH, RunError, RunVerifier};
use super::testing::*;

type State = BTreeMap<(u8, Vec<u8>), Vec<u8>>;

fn assert_state(directory: &RunDirectory, runs: &[RunInfo], expected: &State) {
    let mut records = Vec::new();
    visit_records(directory, runs, |table, key, value| {
        records.push(((table, key.to_vec()), value.to_vec()))
    });
    assert_eq!(records, Vec::from_iter(expected.clone()));
}

/// Keys often repeat or agree in their first 12 or 16 bytes, and some values fill a block.
fn generate_change() -> impl Strategy<Value = Change> {
    let key = (prop_oneof![Just(0), Just(11), Just(15)], vec(0..2u8, 0..4))
        .prop_map(|(prefix_length, suffix)| [vec![9; prefix_length], suffix].concat());
    let value = (any::<u8>(), prop_oneof![9 => 0..4usize, 1 => Just(40_000)]);
    (
        0..3u8,
        key,
        option::of(value.prop_map(|(byte, length)| vec![byte; length])),
    )
}

proptest! {
    #[test]
    fn runs_add_up_to_the_last_value_of_each_key(
        deltas in vec(vec(generate_change(), 0..60), 2..9),
        slice_length in 1..200usize,
        merge_start in any::<prop::sample::Index>(),
    ) {
        let directory = create_directory(SimulatedFileSystem::new(0));
        let (mut runs, mut expected) = (Vec::new(), State::new());
        for (epoch, changes) in (0..).zip(deltas) {
            save_delta(&directory, &mut runs, &build_delta(epoch, changes.clone()), slice_length);
            for (table, key, value) in changes {
                match value {
                    Some(value) => expected.insert((table, key), value),
                    None => expected.remove(&(table, key)),
                };
            }
        }
        assert_state(&directory, &runs, &expected);

        let read_file = |run: RunInfo| directory.read_range(run.id, 0, run.byte_count as usize).unwrap();
        let merged_at_once = read_file(merge_runs(&directory, &runs, slice_length));
        let suffix = runs.split_off(merge_start.index(runs.len() - 1));
        runs.push(merge_runs(&directory, &suffix, slice_length));
        assert_state(&directory, &runs, &expected);
        // A download that changes its source relies on this.
        prop_assert_eq!(read_file(merge_runs(&directory, &runs, slice_length)), merged_at_once);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn expired_records_stay_deleted_after_any_merges(
        window_length in 1..5u8,
        merges in vec((any::<prop::sample::Index>(), 1..4usize, any::<bool>()), 0..5),
    ) {
        let (directory, mut runs) = (create_directory(SimulatedFileSystem::new(0)), Vec::new());
        let (mut expected, mut expiry) = (State::new(), Expiry::default());
        for epoch in 0..9_u8 {
            let mut delta = build_delta(epoch.into(), [(0, vec![epoch], Some(vec![]))]);
            let id = delta.tables[0].id.clone();
            let mut table = TableDelta::for_checkpoint(id, epoch.into(), CheckpointMode::Complete);
            table.put(&[epoch], &[]);
            expected.insert((0, vec![epoch]), vec![]);
            if let Some(expired_epoch) = epoch.checked_sub(window_length) {
                table.delete(&[expired_epoch]);
                table.expire_before((expired_epoch + 1).into());
                expiry.raise_epoch(&table.id, (expired_epoch + 1).into());
                expected.remove(&(0, vec![expired_epoch]));
            }
            delta.tables = vec![table];
            save_delta(&directory, &mut runs, &delta, SLICE_LENGTH);
        }
        let checkpoint = runs[runs.len() - 1].id.checkpoint;
        for (start, run_count, may_trim) in merges {
            let start = start.index(runs.len());
            let range = start..runs.len().min(start + run_count);
            let expiry = if may_trim { expiry.clone() } else { Expiry::default() };
            let mut merge = Compaction::new(&directory, &runs[range.clone()], checkpoint, expiry).unwrap();
            while !merge.merge_slice(SLICE_LENGTH).unwrap() {}
            runs.splice(range, [merge.commit().unwrap()]);
            assert_state(&directory, &runs, &expected);
        }
    }
}

/// Saves, verifies, merges and reads a key and a value of `length` bytes between short records.
fn assert_long_records_round_trip(length: usize) {
    let long_bytes = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
    let records: [(&[u8], &[u8]); 4] = [
        (&[], &[1]),
        (&long_bytes, &[2]),
        (&[1], &long_bytes),
        (&[2], &[3]),
    ];
    let (directory, mut runs) = (create_directory(SimulatedFileSystem::new(0)), Vec::new());
    for (epoch, records) in (0..).zip(records.chunks(2)) {
        let changes = (records.iter()).map(|(key, value)| (0, key.to_vec(), Some(value.to_vec())));
        let delta = build_delta(epoch, changes);
        save_delta(&directory, &mut runs, &delta, SLICE_LENGTH);
    }
    let merged = merge_runs(&directory, &runs, SLICE_LENGTH);
    let mut verifier = RunVerifier::new(directory.open_run(merged.id).unwrap());
    while !verifier.verify_slice(SLICE_LENGTH).unwrap() {}
    let mut expected = records.into_iter();
    visit_records(&directory, &[merged], |_, key, value| {
        assert!(expected.next() == Some((key, value)), "length {length}");
    });
    assert_eq!(expected.len(), 0);
}

#[test]
fn records_longer_than_a_frame_round_trip() {
    // Among these, a block ends exactly at the end of a frame.
    (MAX_FRAME_LENGTH - 10..MAX_FRAME_LENGTH - 4).for_each(assert_long_records_round_trip);
    assert_long_records_round_trip(3 * MAX_FRAME_LENGTH);
}

#[test]
#[ignore = "needs about 60 GiB of memory"]
fn records_longer_than_4_gibibytes_round_trip() {
    assert_long_records_round_trip((1 << 32) + 5);
}

#[test]
fn every_flipped_byte_and_truncation_is_detected() {
    let disk = SimulatedFileSystem::new(0);
    let directory = create_directory(disk.clone());
    let mut runs = Vec::new();
    let changes = (0..20).map(|key| (key % 2, vec![key], Some(vec![key])));
    save_delta(
        &directory,
        &mut runs,
        &build_delta(0, changes),
        SLICE_LENGTH,
    );
    let id = runs[0].id;
    let path = id.build_path(directory.path());
    let original = disk.read_file(&path).unwrap();
    let verify = |contents: &[u8]| {
        disk.create_file(&path)
            .unwrap()
            .write_all_at(contents, 0)
            .unwrap();
        RunVerifier::new(directory.open_run(id)?).verify_slice(SLICE_LENGTH)
    };
    assert!(verify(&original).unwrap());
    for offset in 0..original.len() {
        let mut flipped = original.clone();
        flipped[offset] ^= 0x10;
        for contents in [&flipped[..], &original[..offset]] {
            assert!(
                matches!(verify(contents), Err(RunError::Corrupt { .. })),
                "offset {offset}"
            );
        }
    }
}

#[test]
fn long_path_is_read_with_a_bounded_number_of_descriptors() {
    let directory = create_directory(SimulatedFileSystem::new(0));
    let (mut runs, mut expected) = (Vec::new(), State::new());
    for epoch in 0..MAX_OPEN_RUNS as u64 + 50 {
        let (key, value) = (epoch.to_be_bytes().to_vec(), vec![epoch as u8]);
        expected.insert((0, key.clone()), value.clone());
        let delta = build_delta(epoch, [(0, key, Some(value))]);
        save_delta(&directory, &mut runs, &delta, SLICE_LENGTH);
    }
    assert_state(&directory, &runs, &expected);

    // Only a descriptor keeps a removed file readable.
    let readers = directory.open_runs(&runs).unwrap();
    (runs.iter()).for_each(|run| directory.remove_run(run.id).unwrap());
    let readable_runs = readers.into_iter().filter(|run| {
        let runs = vec![run.clone()];
        let mut reader = MergedRuns::new(runs).unwrap();
        let table = reader.list_tables().remove(0);
        reader.read_table(&table, &mut |_, _| Ok(())).is_ok()
    });
    assert_eq!(readable_runs.count(), MAX_OPEN_RUNS);
}
