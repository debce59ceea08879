//! The entry point that lets a fuzzer reach the reader of runs.

use std::path::PathBuf;

use gyre_dataflow::{Iteration, TableId};
use gyre_fs::frame::{append_frame, append_frame_with};
use gyre_fs::{FileSystem, SimulatedFileSystem};

use super::{
    Directory, Expiry, Extent, FORMAT, RunError, RunId, RunReader, RunVerifier, TableMerger,
    list_tables,
};

/// Reads a run that is `data` after its header, and one whose only block is `data`.
pub fn read_run(data: &[u8]) {
    let id: RunId = postcard::take_from_bytes(&[0; 32]).unwrap().0;
    let mut header = Vec::new();
    append_frame_with(&mut header, |buffer| FORMAT.append_header(buffer));
    _ = visit_records(&[&header, data].concat(), id);

    let mut bytes = header.clone();
    append_frame(&mut bytes, data);
    let extent = Extent {
        start_offset: header.len() as u64,
        end_offset: bytes.len() as u64,
    };
    let table = TableId {
        operator: String::new(),
        iteration: Iteration::ROOT,
        table: 0,
    };
    let directory = Directory {
        id,
        tables: vec![(table, extent)],
        declared_expiry: Expiry::default(),
        applied_expiry: Expiry::default(),
    };
    append_frame(&mut bytes, &directory.encode());
    bytes.extend(extent.end_offset.to_le_bytes());
    _ = visit_records(&bytes, id);
}

fn visit_records(bytes: &[u8], id: RunId) -> Result<(), RunError> {
    let path = PathBuf::from("run");
    let file = SimulatedFileSystem::new(0).create_file(&path)?;
    file.write_all_at(bytes, 0)?;
    let run = RunReader::new(file.into(), path, Default::default(), id)?;
    RunVerifier::new(run.clone()).verify_slice(usize::MAX)?;
    let runs = [run.clone(), run];
    for table in list_tables(&runs) {
        let mut merger = TableMerger::new(&runs, &table, &Expiry::default())?;
        while merger.get_record().is_some() {
            merger.advance()?;
        }
    }
    Ok(())
}
