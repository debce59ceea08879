//! Saving, merging and reading runs without a service, for the tests and the example `run_speed`.

use std::collections::BTreeMap;
use std::sync::Arc;

use gyre_dataflow::{CheckpointReader, Epoch, Iteration, StateDelta, TableDelta, TableId};
use gyre_fs::FileSystem;
use gyre_protocol::checkpoint::RunInfo;

use super::client::MergedRuns;
use super::compaction::Compaction;
use super::delta::DeltaWriter;
use super::directory::RunDirectory;

/// A table number, a key, and a value or a deletion.
pub type Change = (u8, Vec<u8>, Option<Vec<u8>>);

/// Returns an empty directory of runs on `file_system`.
pub fn create_directory(file_system: impl FileSystem + 'static) -> RunDirectory {
    let directory = RunDirectory::new(
        Arc::new(file_system),
        &gyre_protocol::Settings::default(),
        "runs".into(),
    );
    directory.recover_runs().unwrap();
    directory
}

/// Returns the delta of `epoch` that holds `changes`.
pub fn build_delta(epoch: Epoch, changes: impl IntoIterator<Item = Change>) -> StateDelta {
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

/// Saves `delta` as the successor of `runs`, and appends its run to them.
pub fn save_delta(
    directory: &RunDirectory,
    runs: &mut Vec<RunInfo>,
    delta: &StateDelta,
    slice_length: usize,
) {
    let parent = runs.last().map(|run| run.id);
    let mut writer = DeltaWriter::new(directory, parent, delta, 0).unwrap();
    while !writer.write_slice(delta, slice_length).unwrap() {}
    runs.push(writer.seal().unwrap().commit().unwrap());
}

/// Merges consecutive `runs` into one.
pub fn merge_runs(directory: &RunDirectory, runs: &[RunInfo], slice_length: usize) -> RunInfo {
    let checkpoint = runs[runs.len() - 1].id.checkpoint;
    let mut compaction = Compaction::new(directory, runs, checkpoint, Default::default()).unwrap();
    while !compaction.merge_slice(slice_length).unwrap() {}
    compaction.commit().unwrap()
}

/// Calls `visit` with the table, key and value of each record of the sum of `runs`.
pub fn visit_records(
    directory: &RunDirectory,
    runs: &[RunInfo],
    mut visit: impl FnMut(u8, &[u8], &[u8]),
) {
    let mut reader = MergedRuns::new(directory.open_runs(runs).unwrap()).unwrap();
    for id in reader.list_tables() {
        let mut visitor = |key: &[u8], value: &[u8]| {
            visit(id.table, key, value);
            Ok(())
        };
        reader.read_table(&id, &mut visitor).unwrap();
    }
}
