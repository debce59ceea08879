//! Merges consecutive runs into one.

use std::io;
use std::sync::Arc;

use gyre_dataflow::TableId;
use gyre_protocol::checkpoint::{CheckpointId, RunId, RunInfo, RunKind};

use super::directory::RunDirectory;
use super::run::{Expiry, RunError, RunReader, RunWriter, TableMerger, list_tables};

/// The bytes that a record counts as in addition to its value, in the length of a slice.
const RECORD_OVERHEAD: usize = 16;

/// A merge in progress. It holds one block per input run in memory.
pub struct Compaction {
    pub output: RunId,
    expiry: Expiry,
    /// The length of all inputs, which bounds that of the output.
    pub input_bytes: u64,
    inputs: Vec<Arc<RunReader>>,
    /// The unmerged tables, in descending order of id. The last one is being merged.
    tables: Vec<TableId>,
    merger: Option<TableMerger>,
    writer: RunWriter,
}

impl Compaction {
    /// Starts to merge `runs`, which are consecutive, oldest first and not empty. The merge drops
    /// what `expiry` has declared dead in `checkpoint`, which is their last one or a descendant.
    pub fn new(
        directory: &RunDirectory,
        runs: &[RunInfo],
        checkpoint: CheckpointId,
        expiry: Expiry,
    ) -> Result<Self, RunError> {
        let input_bytes: u64 = runs.iter().map(|run| run.byte_count).sum();
        let file = directory.create_file("compaction", runs[0].id.origin_epoch, 0)?;
        let inputs = directory.open_runs(runs)?;
        let mut tables = list_tables(&inputs);
        tables.reverse();
        let mut output = RunId {
            parent: runs[0].id.parent,
            ..runs[runs.len() - 1].id
        };
        let mut writer = RunWriter::new(file, output.parent.is_some());
        let directories = inputs.iter().map(|input| input.directory());
        writer.declared_expiry = (directories.clone().map(|run| &run.declared_expiry)).collect();
        writer.applied_expiry = (directories.clone().map(|run| &run.applied_expiry)).collect();
        // An input that was trimmed lacks the deletions of records in the earlier inputs. Those
        // records would be live again in the output, which ends at a later epoch.
        let expiry = Expiry::from_iter([&expiry, &writer.applied_expiry]);
        for run in directories {
            let epoch = run.id.checkpoint.epoch;
            for (table, _) in run.iterate_table_lengths() {
                if expiry.is_expired(table, epoch) {
                    writer.applied_expiry.raise_epoch(table, epoch + 1);
                }
            }
        }
        // A run that was trimmed for a later checkpoint stays so.
        let is_trimmed =
            |run: &RunInfo| run.id.kind.get_trim_checkpoint() > Some(output.checkpoint);
        if runs.iter().any(is_trimmed) || !writer.declared_expiry.includes(&writer.applied_expiry) {
            output.kind = RunKind::Trimmed(checkpoint);
        }
        Ok(Self {
            output,
            expiry,
            input_bytes,
            inputs,
            tables,
            merger: None,
            writer,
        })
    }

    /// Merges about `byte_count` bytes of records, and returns whether all have been merged.
    pub fn merge_slice(&mut self, byte_count: usize) -> Result<bool, RunError> {
        let mut slice_byte_count = 0;
        while let Some(table) = self.tables.last() {
            let merger = match &mut self.merger {
                Some(merger) => merger,
                None => self
                    .merger
                    .insert(TableMerger::new(&self.inputs, table, &self.expiry)?),
            };
            while let Some(record) = merger.get_record() {
                if slice_byte_count >= byte_count {
                    self.writer.flush()?;
                    return Ok(false);
                }
                slice_byte_count += RECORD_OVERHEAD + record.value.map_or(0, <[u8]>::len);
                self.writer.append_record(record);
                merger.advance()?;
            }
            self.writer.finish_table(table);
            self.merger = None;
            self.tables.pop();
        }
        Ok(true)
    }

    /// Durably stores the run, after [`Self::merge_slice`] has returned `true`.
    pub fn commit(self) -> io::Result<RunInfo> {
        self.writer.seal(self.output)?.commit()
    }
}
