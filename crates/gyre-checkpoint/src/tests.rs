//! Tests of saving, merging and reading runs, and a benchmark of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use gyre_dataflow::{CheckpointReader, Epoch, Iteration, StateDelta, TableDelta, TableId};
use gyre_service::checkpoint::RunInfo;
use gyre_storage::{FileSystem, OsFileSystem, SimulatedFileSystem};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;

use super::SLICE_LENGTH;
use super::client::MergedRuns;
use super::compaction::Compaction;
use super::delta::DeltaWriter;
use super::directory::RunDirectory;
use super::run::{RunError, RunVerifier};

/// A table number, a key, and a value or a deletion.
type Change = (u8, Vec<u8>, Option<Vec<u8>>);

type State = BTreeMap<(u8, Vec<u8>), Vec<u8>>;

fn create_directory(file_system: impl FileSystem + 'static) -> RunDirectory {
    let directory = RunDirectory::new(
        Arc::new(file_system),
        &gyre_service::Settings::default(),
        "runs".into(),
    );
    directory.recover_runs().unwrap();
    directory
}

fn build_delta(epoch: Epoch, changes: impl IntoIterator<Item = Change>) -> StateDelta {
    let mut tables = BTreeMap::new();
    for (table, key, value) in changes {
        let create_id = || TableId {
            operator: "test".to_owned(),
            iteration: Iteration::ROOT,
            table,
        };
        let delta = tables
            .entry(table)
            .or_insert_with(|| TableDelta::new(create_id()));
        match value {
            Some(value) => delta.put(&key, &value),
            None => delta.delete(&key),
        }
    }
    StateDelta {
        epoch,
        previous_epoch: epoch.checked_sub(1),
        tables: tables.into_values().rev().collect(),
    }
}

fn save_delta(
    directory: &RunDirectory,
    runs: &mut Vec<RunInfo>,
    delta: &StateDelta,
    slice_length: usize,
) {
    let parent = runs.last().map(|run| run.id.checkpoint);
    let mut writer = DeltaWriter::new(directory.create_file("delta", 0).unwrap(), parent, delta);
    while !writer.write_slice(delta, slice_length).unwrap() {}
    runs.push(writer.commit().unwrap());
}

fn merge_runs(directory: &RunDirectory, runs: &[RunInfo], slice_length: usize) -> RunInfo {
    let mut compaction = Compaction::new(directory, runs, 0).unwrap();
    while !compaction.merge_slice(slice_length).unwrap() {}
    compaction.commit().unwrap()
}

fn visit_records(
    directory: &RunDirectory,
    runs: &[RunInfo],
    mut visit: impl FnMut(u8, &[u8], &[u8]),
) {
    let mut reader = MergedRuns {
        runs: directory.open_runs(runs).unwrap(),
    };
    for id in reader.list_tables() {
        let mut visitor = |key: &[u8], value: &[u8]| {
            visit(id.table, key, value);
            Ok(())
        };
        reader.read_table(&id, &mut visitor).unwrap();
    }
}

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

/// Run with `cargo test --release -p gyre-checkpoint --lib measure_runs -- --ignored --nocapture`.
#[test]
#[ignore = "a benchmark"]
fn measure_runs() {
    const LIVE_COUNT: u64 = 12_000_000;
    const CHANGE_COUNT: u64 = 500_000;
    fn measure<T>(name: &str, record_count: u64, run: impl FnOnce() -> T) -> T {
        let start = std::time::Instant::now();
        let result = run();
        let elapsed = start.elapsed();
        println!(
            "{name}: {elapsed:.1?}, {} ns per record",
            elapsed.as_nanos() as u64 / record_count
        );
        result
    }
    let hash = |number: u64| xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes());
    let create_change = |index: u64| {
        let key = hash(index % LIVE_COUNT);
        (
            (key % 32) as u8,
            key.to_be_bytes().to_vec(),
            Some(index.to_le_bytes()[..3].to_vec()),
        )
    };
    let root = tempfile::tempdir().unwrap();
    let directory = create_directory(OsFileSystem::new(root.path()).unwrap());
    let mut runs = Vec::new();
    let delta = build_delta(0, (0..LIVE_COUNT).map(create_change));
    measure("save all", LIVE_COUNT, || {
        save_delta(&directory, &mut runs, &delta, SLICE_LENGTH)
    });
    for epoch in 1..=8 {
        let indexes = (0..CHANGE_COUNT).map(|index| hash(epoch * CHANGE_COUNT + index));
        let delta = build_delta(epoch, indexes.map(create_change));
        measure("save delta", CHANGE_COUNT, || {
            save_delta(&directory, &mut runs, &delta, SLICE_LENGTH)
        });
    }
    println!(
        "base {} bytes, delta {} bytes",
        runs[0].byte_count, runs[1].byte_count
    );
    for run_count in [1, 9] {
        let mut count = 0;
        let read = || visit_records(&directory, &runs[..run_count], |_, _, _| count += 1);
        measure(&format!("read {run_count} runs"), LIVE_COUNT, read);
        assert_eq!(count, LIVE_COUNT);
    }
    measure("merge 4 deltas", 4 * CHANGE_COUNT, || {
        merge_runs(&directory, &runs[1..5], SLICE_LENGTH)
    });
    measure("merge all", LIVE_COUNT + 8 * CHANGE_COUNT, || {
        merge_runs(&directory, &runs, SLICE_LENGTH)
    });
}
