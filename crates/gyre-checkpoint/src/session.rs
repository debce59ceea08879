//! The store's side of one worker instance's sequence of checkpoints.

use std::collections::VecDeque;
use std::io;

use gyre_dataflow::{JobPhase, StateDelta, TableDelta};
use gyre_protocol::checkpoint::{CheckpointId, RunId, RunInfo, StoreEvent};

use super::SLICE_LENGTH;
use super::delta::DeltaWriter;
use super::directory::RunDirectory;
use super::run::SealedRun;

/// The deltas of one worker instance, from the checkpoint that it restored.
pub struct Session {
    id: u64,
    /// The runs that the instance is loading, which must not be removed. Empty once it has finished.
    pub loading_runs: Vec<RunId>,
    /// The last run of the checkpoint that the next delta applies to.
    head: Option<RunId>,
    /// The unsaved deltas, oldest first. [`Self::take_credit`] limits them.
    deltas: VecDeque<StateDelta>,
    /// The deltas for which [`Self::take_credit`] has not yet returned `true`.
    uncredited_count: usize,
    writer: Option<DeltaWriter>,
    /// Whether a deferred change has panicked, so that the later deltas lack their predecessor.
    has_panicked: bool,
    /// The report of that panic, until it is sent to the instance.
    pub panic_event: Option<StoreEvent>,
    /// Whether [`StoreEvent::CheckpointLost`] has been sent since the last full checkpoint.
    pub is_loss_reported: bool,
}

impl Session {
    /// Starts the session `id` from the checkpoint that `runs` add up to.
    pub fn new(id: u64, runs: &[RunInfo]) -> Self {
        Self {
            id,
            loading_runs: runs.iter().map(|run| run.id).collect(),
            head: runs.last().map(|run| run.id),
            deltas: VecDeque::new(),
            uncredited_count: 0,
            writer: None,
            has_panicked: false,
            panic_event: None,
            is_loss_reported: false,
        }
    }

    /// Returns the id that the instance chose.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Returns the checkpoint that was last saved or restored.
    pub fn head(&self) -> Option<CheckpointId> {
        self.head.map(|run| run.checkpoint)
    }

    /// Returns whether any delta is unsaved.
    pub fn has_unsaved_deltas(&self) -> bool {
        !self.deltas.is_empty()
    }

    /// Queues `delta` to be saved.
    pub fn push_delta(&mut self, delta: StateDelta) {
        if !self.has_panicked {
            self.deltas.push_back(delta);
            self.uncredited_count += 1;
        }
    }

    /// Returns whether the instance may send one more delta.
    ///
    /// It may once a delta is saved. It also may while the deltas behind the oldest one have less
    /// than half of its size, so that epochs continue while the checkpoint of a bulk load is written.
    pub fn take_credit(&mut self) -> bool {
        let has_credit = self.uncredited_count > self.deltas.len()
            || (self.uncredited_count > 1 && self.is_backlog_small());
        self.uncredited_count -= usize::from(has_credit);
        has_credit
    }

    fn is_backlog_small(&self) -> bool {
        let mut byte_counts = self.deltas.iter().map(count_bytes);
        !self.has_unencoded_backlog() && byte_counts.next().unwrap_or(0) / 2 > byte_counts.sum()
    }

    /// Returns whether a delta behind the oldest one has deferred changes.
    pub fn has_unencoded_backlog(&self) -> bool {
        let mut tables = self.deltas.iter().skip(1).flat_map(|delta| &delta.tables);
        tables.any(TableDelta::has_deferred)
    }

    /// Encodes a slice of the deltas behind the oldest one, which shows their sizes and frees most of
    /// their memory.
    pub fn encode_backlog_slice(&mut self) {
        _ = (1..self.deltas.len()).all(|index| self.write_deferred_changes(index));
    }

    /// Writes a slice of the oldest unsaved delta, and returns its run for [`Self::commit_delta`] at the end.
    ///
    /// After an error of either, the next call starts that delta again.
    pub fn save_slice(&mut self, directory: &RunDirectory) -> io::Result<Option<SealedRun>> {
        if self.deltas.is_empty() || self.writer.is_none() && !self.write_deferred_changes(0) {
            return Ok(None);
        }
        let delta = &mut self.deltas[0];
        let mut writer = match self.writer.take() {
            Some(writer) => writer,
            None => {
                let parent = delta.previous_epoch.and(self.head);
                DeltaWriter::new(directory, parent, delta, count_bytes(delta) as u64)?
            }
        };
        if !writer.write_slice(delta, SLICE_LENGTH)? {
            self.writer = Some(writer);
            return Ok(None);
        }
        writer.seal().map(Some)
    }

    /// Makes `run` durable, which [`Self::save_slice`] has just returned.
    pub fn commit_delta(&mut self, run: SealedRun) -> io::Result<RunInfo> {
        let run = run.commit()?;
        self.head = Some(run.id);
        self.is_loss_reported &= run.id.parent.is_some();
        self.deltas.pop_front();
        Ok(run)
    }

    /// Encodes about [`SLICE_LENGTH`] bytes of the changes that the operators deferred in
    /// `deltas[index]`, and returns whether that delta is complete. A panic discards all deltas.
    fn write_deferred_changes(&mut self, index: usize) -> bool {
        let delta = &mut self.deltas[index];
        let mut byte_count = 0;
        for table in &mut delta.tables {
            let start_length = table.byte_count();
            let write_table = || {
                while table.write_deferred() {
                    if byte_count + table.byte_count() - start_length >= SLICE_LENGTH {
                        return false;
                    }
                }
                true
            };
            match JobPhase::Checkpoint(delta.epoch).catch_panic(write_table) {
                Ok(true) => byte_count += table.byte_count() - start_length,
                Ok(false) => return false,
                Err(message) => {
                    self.panic_event = Some(StoreEvent::Panicked {
                        session: self.id,
                        operator: table.id.operator.clone(),
                        epoch: delta.epoch,
                        message,
                    });
                    self.deltas.clear();
                    (self.has_panicked, self.uncredited_count, self.writer) = (true, 0, None);
                    return false;
                }
            }
        }
        true
    }
}

fn count_bytes(delta: &StateDelta) -> usize {
    delta.tables.iter().map(TableDelta::byte_count).sum()
}

#[cfg(test)]
mod tests {
    use gyre_dataflow::{Iteration, TableId};

    use super::*;

    /// Queues deltas of about `byte_counts` without saving any, and returns whether each got credit.
    fn list_credits(byte_counts: &[usize]) -> Vec<bool> {
        let mut session = Session::new(1, &[]);
        let push_delta = |(&byte_count, epoch): (&usize, u64)| {
            let mut table = TableDelta::new(TableId {
                operator: String::new(),
                iteration: Iteration::default(),
                table: 0,
            });
            match epoch {
                0 => table.put(b"key", &vec![0; byte_count]),
                _ => table.defer(move |table| table.put(b"key", &vec![0; byte_count])),
            }
            session.push_delta(StateDelta {
                epoch,
                previous_epoch: epoch.checked_sub(1),
                tables: vec![table],
            });
            session.encode_backlog_slice();
            session.take_credit()
        };
        byte_counts.iter().zip(0..).map(push_delta).collect()
    }

    #[test]
    fn only_small_deltas_behind_a_large_one_get_credit_before_they_are_saved() {
        assert_eq!(list_credits(&[1000, 1000]), [false, false]);
        let credits = list_credits(&[5000, 1000, 1000, 1000]);
        assert_eq!(credits, [false, true, true, false]);
    }
}
