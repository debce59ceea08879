//! A worker instance's side of its session with the store on its node.

use std::io;
use std::sync::Arc;

use gyre_dataflow::{
    CheckpointReader, Iteration, RecordVisitor, StateDelta, TableDelta, TableId, Worker,
    WorkerError,
};
use gyre_fs::File;
use gyre_protocol::checkpoint::{LocalRequest, RunInfo, StoreBody, StoreMessage};
use gyre_protocol::{Address, Fatal, NodeId, Outbox, ServiceContext};

use super::directory::RunDirectory;
use super::run::{Expiry, RunError, RunReader, TableMerger, list_tables};

/// Returns the table of the instance's own record. No operator has its name.
fn get_instance_table() -> TableId {
    TableId {
        operator: "\0instance".to_owned(),
        iteration: Iteration::ROOT,
        table: 0,
    }
}

/// Makes `delta` set or delete the record that [`StoreClient::read_instance_record`] returns.
pub fn set_instance_record(delta: &mut StateDelta, record: Option<&[u8]>) {
    let mut table = TableDelta::new(get_instance_table());
    match record {
        Some(record) => table.put(&[], record),
        None => table.delete(&[]),
    }
    delta.tables.push(table);
}

/// Sends the requests of one session.
#[derive(Clone, Copy, Debug)]
pub struct StoreClient {
    node: NodeId,
    worker: usize,
    generation: u64,
    session: u64,
}

impl StoreClient {
    /// Refers to the `session` of `worker`'s instance on `node`.
    pub fn new(node: NodeId, worker: usize, generation: u64, session: u64) -> Self {
        Self {
            node,
            worker,
            generation,
            session,
        }
    }

    /// Returns the worker's index.
    pub fn worker(&self) -> usize {
        self.worker
    }

    /// Returns the session's id.
    pub fn session(&self) -> u64 {
        self.session
    }

    /// Asks for the committed checkpoint. The request is lost if the store has another generation.
    pub fn open_session(&self, outbox: &mut Outbox) {
        self.send_request(
            LocalRequest::Open {
                session: self.session,
            },
            outbox,
        );
    }

    /// Sends [`LocalRequest::Restored`].
    pub fn report_restored(&self, outbox: &mut Outbox) {
        let session = self.session;
        self.send_request(LocalRequest::Restored { session }, outbox);
    }

    /// Asks the store to save `delta`.
    pub fn save_delta(&self, delta: StateDelta, outbox: &mut Outbox) {
        self.send_request(
            LocalRequest::Save {
                session: self.session,
                delta,
            },
            outbox,
        );
    }

    /// Lets the store's thread close `files`.
    pub fn close_files(&self, files: Vec<Box<dyn File>>, outbox: &mut Outbox) {
        self.send_request(LocalRequest::CloseFiles(files), outbox);
    }

    /// Ends the session.
    pub fn close_session(&self, outbox: &mut Outbox) {
        self.send_request(
            LocalRequest::Close {
                session: self.session,
            },
            outbox,
        );
    }

    /// Loads `runs` into the new `worker`, and returns whether that succeeded, or else the error of
    /// a job that rejects a record whose checksum is valid.
    ///
    /// It does not succeed if a run is corrupt. The store is then told, and the caller must discard
    /// `worker` and ask again.
    ///
    /// # Errors
    ///
    /// Fails if the device fails.
    pub fn restore_worker(
        &self,
        context: &ServiceContext,
        runs: &[RunInfo],
        worker: &mut Worker,
        outbox: &mut Outbox,
    ) -> Result<Result<bool, WorkerError>, Fatal> {
        let Some(last_run) = runs.last() else {
            return Ok(Ok(true));
        };
        let epoch = last_run.id.checkpoint.epoch;
        let restore = |runs: &mut MergedRuns| match worker.restore(epoch, runs) {
            Ok(()) => Ok(Ok(true)),
            Err(error) => error.downcast::<WorkerError>().map(Err),
        };
        Ok((self.read_runs(context, runs, restore, outbox)?).unwrap_or(Ok(false)))
    }

    /// Returns the [record](set_instance_record) of `runs` that belongs to no operator, which is empty
    /// if there is none. It returns `None` or fails where [`Self::restore_worker`] would not succeed.
    pub fn read_instance_record(
        &self,
        context: &ServiceContext,
        runs: &[RunInfo],
        outbox: &mut Outbox,
    ) -> Result<Option<Vec<u8>>, Fatal> {
        let read_record = |runs: &mut MergedRuns| {
            let mut record = Vec::new();
            runs.read_table(&get_instance_table(), &mut |_, value| {
                record = value.to_vec();
                Ok(())
            })?;
            Ok(record)
        };
        self.read_runs(context, runs, read_record, outbox)
    }

    /// Returns the result of `read`, or tells the store of a corrupt run and returns `None`.
    fn read_runs<T>(
        &self,
        context: &ServiceContext,
        runs: &[RunInfo],
        read: impl FnOnce(&mut MergedRuns) -> io::Result<T>,
        outbox: &mut Outbox,
    ) -> Result<Option<T>, Fatal> {
        let directory = RunDirectory::for_worker(context, self.generation, self.worker);
        let result = directory.open_runs(runs).and_then(|runs| {
            let result = read(&mut MergedRuns::new(runs)?);
            result.map_err(|error| error.downcast().unwrap_or_else(RunError::Io))
        });
        match result {
            Ok(value) => Ok(Some(value)),
            Err(RunError::Corrupt { run, source }) => {
                tracing::warn!(
                    "the restore of worker {} starts again: {source}",
                    self.worker
                );
                self.send_request(LocalRequest::Discard { run }, outbox);
                Ok(None)
            }
            Err(RunError::Io(error)) => Err(Fatal::new(format_args!(
                "cannot restore worker {}: {error}",
                self.worker
            ))),
        }
    }

    fn send_request(&self, request: LocalRequest, outbox: &mut Outbox) {
        let Self {
            worker, generation, ..
        } = *self;
        let message = StoreMessage {
            worker,
            generation,
            body: StoreBody::Local(request),
        };
        outbox.send(Address::store(self.node), message);
    }
}

/// The checkpoint that consecutive runs, oldest first, add up to. Its errors wrap a [`RunError`].
pub(super) struct MergedRuns {
    runs: Vec<Arc<RunReader>>,
    expiry: Expiry,
}

impl MergedRuns {
    pub fn new(runs: Vec<Arc<RunReader>>) -> Result<Self, RunError> {
        let expiry = Expiry::from_iter(runs.iter().map(|run| &run.directory().declared_expiry));
        runs.iter().try_for_each(|run| run.check_expiry(&expiry))?;
        Ok(Self { runs, expiry })
    }
}

impl CheckpointReader for MergedRuns {
    fn list_tables(&self) -> Vec<TableId> {
        let (mut tables, instance_table) = (list_tables(&self.runs), get_instance_table());
        tables.retain(|table| *table != instance_table);
        tables
    }

    fn read_table(&mut self, table: &TableId, visitor: &mut RecordVisitor<'_>) -> io::Result<()> {
        let mut merger =
            TableMerger::new(&self.runs, table, &self.expiry).map_err(io::Error::other)?;
        let mut key_buffer = Vec::new();
        while let Some(record) = merger.get_record() {
            if let Some(value) = record.value {
                record
                    .key
                    .with_bytes(&mut key_buffer, |key| visitor(key, value))?;
            }
            merger.advance().map_err(io::Error::other)?;
        }
        Ok(())
    }
}
