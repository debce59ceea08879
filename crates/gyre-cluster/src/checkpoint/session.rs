//! The store's side of one worker instance's sequence of checkpoints.

use std::collections::VecDeque;
use std::io;

use gyre_dataflow::{StateDelta, TableDelta};

use super::delta::DeltaWriter;
use super::directory::RunDirectory;
use super::{CheckpointId, RunInfo, SLICE_LENGTH};

/// The deltas of one worker instance, from the checkpoint that it restored.
pub struct Session {
    id: u64,
    /// Whether the instance is still loading its first `head`.
    pub is_loading: bool,
    /// The checkpoint that the next delta applies to.
    head: Option<CheckpointId>,
    /// The unsaved deltas, oldest first. The instance limits their number.
    deltas: VecDeque<StateDelta>,
    writer: Option<DeltaWriter>,
}

impl Session {
    /// Starts the session `id` from the checkpoint `head`.
    pub fn new(id: u64, head: Option<CheckpointId>) -> Self {
        Self {
            id,
            is_loading: head.is_some(),
            head,
            deltas: VecDeque::new(),
            writer: None,
        }
    }

    /// Returns the id that the instance chose.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Returns the checkpoint that was last saved or restored.
    pub fn head(&self) -> Option<CheckpointId> {
        self.head
    }

    /// Returns whether any delta is unsaved.
    pub fn has_unsaved_deltas(&self) -> bool {
        !self.deltas.is_empty()
    }

    /// Queues `delta` to be saved.
    pub fn push_delta(&mut self, delta: StateDelta) {
        self.deltas.push_back(delta);
    }

    /// Writes a slice of the oldest unsaved delta, and returns its run once that is durable.
    ///
    /// After an error, the next call starts that delta again.
    pub fn save_slice(&mut self, directory: &RunDirectory) -> io::Result<Option<RunInfo>> {
        let Some(delta) = self.deltas.front_mut() else {
            return Ok(None);
        };
        let mut writer = match self.writer.take() {
            Some(writer) => writer,
            None if !write_deferred_slice(delta) => return Ok(None),
            None => {
                let byte_count: usize = delta.tables.iter().map(TableDelta::byte_count).sum();
                DeltaWriter::new(
                    directory.create_file("delta", byte_count as u64)?,
                    self.head,
                    delta,
                )
            }
        };
        if !writer.write_slice(delta, SLICE_LENGTH)? {
            self.writer = Some(writer);
            return Ok(None);
        }
        let run = writer.commit()?;
        self.head = Some(run.id.checkpoint);
        self.deltas.pop_front();
        Ok(Some(run))
    }
}

/// Encodes a slice of the changes that the operators deferred, and returns whether none remain.
fn write_deferred_slice(delta: &mut StateDelta) -> bool {
    let mut slice_byte_count = 0;
    for table in &mut delta.tables {
        let start_length = table.byte_count();
        while table.write_deferred() {
            if slice_byte_count + table.byte_count() - start_length >= SLICE_LENGTH {
                return false;
            }
        }
        slice_byte_count += table.byte_count() - start_length;
    }
    true
}
