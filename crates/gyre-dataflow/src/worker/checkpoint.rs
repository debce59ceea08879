//! Selective checkpoints: each iteration's state is written as the checkpoint epoch passes it.
//!
//! A *stage* is one operator at one iteration. A stage runs its epochs in order, so between its
//! last run at or before epoch C and its first run after C, its state is exactly as of C. All
//! iterations of a serial operator form one stage.
//!
//! A *full* checkpoint visits every stage that has records, and depends on no earlier checkpoint.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use super::{JobPhase, WorkerError, catch_panic};
use crate::graph::Vertex;
use crate::growth::{ArrayPeak, limit_restored_arrays};
use crate::progress::{Location, Pointstamp};
use crate::{
    CheckpointMode, CheckpointPolicy, CheckpointReader, Epoch, Iteration, StateDelta, StateWriter,
    TableDelta, TableId, Timestamp,
};

struct Stage {
    last_epoch: Epoch,
    /// Whether the stage has run at `last_epoch` for the last time.
    is_finished: bool,
}

struct OpenCheckpoint {
    delta: StateDelta,
    mode: CheckpointMode,
    /// Whether it was opened as a full one, and no table has prevented that so far.
    is_full: bool,
}

/// An operator and an iteration.
type StageKey = (Location, Iteration);

/// The run history of every stage, and the checkpoints being written.
pub(super) struct Stages {
    /// Indexed by location.
    stages: Vec<BTreeMap<Iteration, Stage>>,
    /// The stages that ran since they were last written, with the epoch of their last run. A stage
    /// that has left a checkpoint incomplete counts as having run in the epoch after it.
    dirty_stages: BTreeMap<StageKey, Epoch>,
    /// The numbers of each stage's tables that may have records.
    stored_tables: BTreeMap<StageKey, BTreeSet<u8>>,
    /// Whether the next checkpoint that is opened is a full one.
    pub(super) is_full_requested: bool,
    /// The last table that has prevented a full checkpoint.
    pub(super) unrewritable_table: Option<TableId>,
    /// Oldest first.
    open_checkpoints: VecDeque<OpenCheckpoint>,
    newest_checkpoint: Option<Epoch>,
    /// The first epoch whose checkpoint is not opened.
    pub(super) end_epoch: Epoch,
    policy: CheckpointPolicy,
    /// The epochs of the checkpoints after the committed one, while `policy` allows spreading.
    uncommitted_epochs: BTreeSet<Epoch>,
    pub(super) array_peak: ArrayPeak,
}

impl Stages {
    pub(super) fn new(vertex_count: usize) -> Self {
        Self {
            stages: (0..vertex_count).map(|_| BTreeMap::new()).collect(),
            dirty_stages: BTreeMap::new(),
            stored_tables: BTreeMap::new(),
            is_full_requested: false,
            unrewritable_table: None,
            open_checkpoints: VecDeque::new(),
            newest_checkpoint: None,
            end_epoch: Epoch::MAX,
            policy: CheckpointPolicy::default(),
            uncommitted_epochs: BTreeSet::new(),
            array_peak: ArrayPeak::default(),
        }
    }

    pub(super) fn set_policy(&mut self, policy: CheckpointPolicy) {
        self.policy = policy;
        (self.uncommitted_epochs).retain(|&epoch| Some(epoch) > policy.committed_epoch);
    }

    fn select_mode(&mut self, epoch: Epoch) -> CheckpointMode {
        // A copy that lags must be able to hold the committed checkpoint once it has reached it.
        if !self.policy.allows_spreading || Some(epoch) <= self.policy.committed_epoch {
            return CheckpointMode::Complete;
        }
        self.uncommitted_epochs.insert(epoch);
        CheckpointMode::Gradual {
            uncommitted_count: self.uncommitted_epochs.range(..epoch).count(),
        }
    }

    /// Starts the checkpoint of `epoch`, before any stage runs at a later epoch.
    pub(super) fn open_checkpoint(&mut self, epoch: Epoch) {
        if epoch >= self.end_epoch {
            return;
        }
        // Rounds of different epochs can end in either order.
        let index = self
            .open_checkpoints
            .partition_point(|open| open.delta.epoch < epoch);
        let delta = StateDelta {
            epoch,
            previous_epoch: None,
            tables: Vec::new(),
        };
        let is_full = std::mem::take(&mut self.is_full_requested);
        if is_full {
            // The write may be spread however old the committed checkpoint is.
            self.uncommitted_epochs.clear();
            for &key in self.stored_tables.keys() {
                self.dirty_stages.entry(key).or_insert(epoch);
            }
        }
        let mode = self.select_mode(epoch);
        (self.open_checkpoints).insert(
            index,
            OpenCheckpoint {
                delta,
                mode,
                is_full,
            },
        );
    }

    pub(super) fn oldest_open_checkpoint(&self) -> Option<Epoch> {
        self.open_checkpoints.front().map(|open| open.delta.epoch)
    }

    /// Writes a stage's state if its run at `timestamp` would move it past a checkpoint.
    pub(super) fn prepare_run(
        &mut self,
        location: Location,
        vertex: &mut Vertex,
        timestamp: Timestamp,
    ) -> Result<(), WorkerError> {
        let key = (location, vertex.select_stage(timestamp.iteration));
        if !self.open_checkpoints.is_empty()
            && let Some(&last_epoch) = self.dirty_stages.get(&key)
        {
            for index in 0..self.open_checkpoints.len() {
                let epoch = self.open_checkpoints[index].delta.epoch;
                if (last_epoch..timestamp.epoch).contains(&epoch)
                    && self.write_stage(key, vertex, index)?
                {
                    break;
                }
            }
        }
        Ok(())
    }

    pub(super) fn record_run(
        &mut self,
        location: Location,
        vertex: &Vertex,
        timestamp: Timestamp,
        is_finished: bool,
    ) {
        let Timestamp { epoch, iteration } = timestamp;
        self.stages[location].insert(
            iteration,
            Stage {
                last_epoch: epoch,
                is_finished,
            },
        );
        self.dirty_stages
            .insert((location, vertex.select_stage(iteration)), epoch);
    }

    /// Asserts progress safety: no record arrives at or before a timestamp that has finished.
    ///
    /// It checks the stage of `timestamp` and the next one, so that its cost stays constant.
    pub(super) fn assert_not_passed(
        &self,
        location: Location,
        vertex: &Vertex,
        timestamp: Timestamp,
    ) {
        for (&iteration, stage) in self.stages[location].range(timestamp.iteration..).take(2) {
            let last_run = Timestamp {
                epoch: stage.last_epoch,
                iteration,
            };
            let has_passed = stage.is_finished || last_run.epoch > timestamp.epoch;
            assert!(
                !(has_passed && timestamp.less_equal(&last_run)),
                "operator {} received a record at {timestamp:?} after it ran at {last_run:?}",
                vertex.name,
            );
        }
    }

    /// Returns the stages that ran at or before `epoch` and have not been written since.
    pub(super) fn list_unwritten(&self, epoch: Epoch) -> impl Iterator<Item = Pointstamp> {
        (self.dirty_stages.iter())
            .filter(move |&(_, &last_epoch)| last_epoch <= epoch)
            .map(|(&(location, iteration), _)| Pointstamp {
                iteration,
                location,
            })
    }

    /// Writes `stage` to the oldest open checkpoint, which must have passed it.
    pub(super) fn write_early(
        &mut self,
        stage: Pointstamp,
        vertices: &mut [Vertex],
    ) -> Result<(), WorkerError> {
        let epoch = self.oldest_open_checkpoint().expect("a checkpoint is open");
        let key = (stage.location, stage.iteration);
        self.dirty_stages.remove(&key);
        if !self.write_stage(key, &mut vertices[stage.location], 0)? {
            self.dirty_stages.insert(key, epoch + 1);
        }
        Ok(())
    }

    /// Returns the oldest open checkpoint, whose stages must all be written.
    pub(super) fn close_checkpoint(&mut self) -> StateDelta {
        let open = (self.open_checkpoints.pop_front()).expect("a checkpoint is open");
        let mut delta = open.delta;
        delta.previous_epoch =
            (self.newest_checkpoint.replace(delta.epoch)).filter(|_| !open.is_full);
        self.array_peak.write(&mut delta);
        delta
    }

    pub(super) fn restore(
        &mut self,
        epoch: Epoch,
        vertices: &mut [Vertex],
        reader: &mut dyn CheckpointReader,
    ) -> io::Result<()> {
        let reject = |operator: &str, message: String| {
            let error = WorkerError::RestoreFailed {
                operator: operator.to_owned(),
                epoch,
                message,
            };
            io::Error::new(io::ErrorKind::InvalidData, error)
        };
        let mut tables = reader.list_tables();
        tables.sort_unstable();
        if let Ok(index) = tables.binary_search(&ArrayPeak::get_table_id()) {
            tables.remove(index);
            self.array_peak.restore(reader)?;
        }
        for (location, Vertex { name, operator, .. }) in vertices.iter_mut().enumerate() {
            let restore_operator = || {
                for id in tables.extract_if(.., |id| id.operator == *name) {
                    let mut has_records = false;
                    reader.read_table(&id, &mut |key, value| {
                        has_records = true;
                        (operator.restore(id.iteration, id.table, key, value))
                            .map_err(|error| reject(name, format!("table {}: {error}", id.table)))
                    })?;
                    if has_records {
                        let key = (location, id.iteration);
                        self.stored_tables.entry(key).or_default().insert(id.table);
                    }
                }
                Ok::<_, io::Error>(())
            };
            limit_restored_arrays(&self.array_peak, || catch_panic(restore_operator))
                .map_err(|message| reject(name, message))??;
            // An index of all restored records may be far larger than any array of a running worker.
            catch_panic(|| operator.finish_restore(epoch))
                .map_err(|message| reject(name, message))?;
        }
        if let Some(id) = tables.first() {
            let message = format!("it has {id:?}, which this job lacks");
            return Err(reject(&id.operator, message));
        }
        self.array_peak.record_growth();
        self.newest_checkpoint = Some(epoch);
        Ok(())
    }

    /// Writes the stage `key` to `open_checkpoints[index]`, and returns whether later checkpoints
    /// can omit it until it runs again.
    fn write_stage(
        &mut self,
        key: StageKey,
        vertex: &mut Vertex,
        index: usize,
    ) -> Result<bool, WorkerError> {
        let precedes_full = (self.open_checkpoints.range(index + 1..)).any(|open| open.is_full);
        let (open, iteration) = (&mut self.open_checkpoints[index], key.1);
        let epoch = open.delta.epoch;
        let mut writer = StateWriter {
            operator: &vertex.name,
            epoch,
            mode: open.mode,
            is_full: open.is_full,
            iteration,
            tables: Vec::new(),
        };
        let write_state = || vertex.operator.checkpoint(iteration, &mut writer);
        (JobPhase::Checkpoint(epoch).catch_panic(write_state)).map_err(|message| {
            WorkerError::CheckpointFailed {
                operator: vertex.name.clone(),
                epoch,
                message,
            }
        })?;
        if open.is_full {
            let mut numbers = self.stored_tables.get(&key).into_iter().flatten();
            if let Some(&number) = numbers.find(|&&number| !writer.table(number).is_rewritable()) {
                self.unrewritable_table = Some(writer.table(number).id.clone());
                open.is_full = false;
            }
        }
        let is_complete = writer.tables.iter().all(TableDelta::is_complete);
        (writer.tables).retain(|table| !table.is_empty() || !table.is_complete());
        for table in &writer.tables {
            (self.stored_tables.entry(key).or_default()).insert(table.id.table);
        }
        open.delta.tables.append(&mut writer.tables);
        Ok(is_complete && !precedes_full)
    }
}
