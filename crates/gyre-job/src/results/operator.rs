//! The operator that maintains one result's table and answers its queries.

use std::cell::RefCell;
use std::rc::Rc;

use gyre_collections::{Data, exchange_by_key, hash_key};
use gyre_dataflow::{
    Context, DecodeError, Epoch, Input, Iteration, Operator, Output, Partitioner, QueryError,
    QueryHandler, StateWriter, Stream, codec,
};
use xxhash_rust::xxh3::xxh3_128;

use super::ResultReader;
use super::cursor::{RowReference, decode_cursor_part, fits_in_cursor};
use super::handler::{Estimate, PreviousRow, ResultRequest, RowSearch, TableRequest};
use super::page::{MAX_PAGE_BYTES, take_page};
use super::summary::Totals;
use super::table::Table;

/// The parts of one result on one worker.
pub(crate) struct PublishedResult {
    pub reader: ResultReader,
    pub(super) handler: Box<dyn QueryHandler>,
    /// One record in each epoch that changed this worker's rows.
    pub(super) changes: Stream<Totals>,
}

impl PublishedResult {
    /// Builds the operators of the job's result number `index`.
    pub fn build<K: Data, V: Data>(
        index: usize,
        name: &str,
        updates: &Stream<((K, V), i64)>,
    ) -> Self {
        let updates = exchange_by_key(updates, |((key, _), _)| key);
        let state = SharedState(Rc::new(RefCell::new(State {
            table: Table::new(),
            partitioner: updates.scope().partitioner(),
            newest_epoch: 0,
            pending_iteration: None,
        })));
        let mut builder = updates.scope().new_operator(&format!("result.{name}"));
        let (output, changes) = builder.new_output();
        let operator = Publish {
            input: builder.new_input(&updates),
            output,
            state: state.clone(),
        };
        builder.run_eagerly();
        builder.build(operator);
        Self {
            reader: ResultReader::new::<K, V>(index, name),
            handler: Box::new(state),
            changes,
        }
    }
}

struct State<K, V> {
    table: Table<K, V>,
    partitioner: Partitioner,
    /// The newest epoch that the table reflects, in whole or in part.
    newest_epoch: Epoch,
    /// The loop iteration that the table's pending changes have reached.
    pending_iteration: Option<u64>,
}

#[derive(Clone)]
struct SharedState<K, V>(Rc<RefCell<State<K, V>>>);

struct Publish<K, V> {
    input: Input<((K, V), i64)>,
    output: Output<Totals>,
    state: SharedState<K, V>,
}

impl<K: Data, V: Data> Operator for Publish<K, V> {
    fn run(&mut self, context: &mut Context) {
        let mut state = self.state.0.borrow_mut();
        state.table.add_pending(self.input.take(context));
        state.newest_epoch = context.epoch();
        state.pending_iteration = context.upstream_iteration();
        if context.is_complete() {
            let change = state.table.commit_epoch(context.epoch());
            if change != Totals::default() {
                self.output.send(change);
            }
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        self.state.0.borrow_mut().table.checkpoint(writer);
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        self.state.0.borrow_mut().table.restore(table, key, value)
    }

    fn finish_restore(&mut self, epoch: Epoch) {
        self.retire_epoch(epoch);
    }

    fn retire_epoch(&mut self, epoch: Epoch) {
        let newest_epoch = &mut self.state.0.borrow_mut().newest_epoch;
        *newest_epoch = epoch.max(*newest_epoch);
    }
}

impl<K: Data, V: Data> QueryHandler for SharedState<K, V> {
    fn answer(&mut self, epoch: Option<Epoch>, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        let state = self.0.borrow();
        let get_epoch = || epoch.ok_or(QueryError::Invalid("the query needs an epoch".to_owned()));
        Ok(match codec::decode(request)? {
            ResultRequest::ListRows(request) => state.list_rows(epoch, request)?,
            ResultRequest::ListChanges { start } => {
                codec::encode(&state.table.list_changes(get_epoch()?, start)?)
            }
            ResultRequest::CreateReference(row) => {
                codec::encode(&state.create_reference(get_epoch()?, &row)?)
            }
            ResultRequest::FindRow(reference) => {
                codec::encode(&state.find_row(get_epoch()?, &reference)?)
            }
        })
    }
}

impl<K: Data, V: Data> State<K, V> {
    fn list_rows(
        &self,
        epoch: Option<Epoch>,
        request: TableRequest,
    ) -> Result<Vec<u8>, QueryError> {
        let TableRequest {
            key,
            after,
            limit,
            max_bytes,
        } = request;
        let key: Option<K> = key.as_deref().map(codec::decode).transpose()?;
        match (epoch, key) {
            (Some(epoch), key) => {
                let after = match after {
                    Some(PreviousRow::FromClient(row)) => Some(decode_cursor_part(&row)?),
                    Some(PreviousRow::FromWorker(row)) => Some(codec::decode(&row)?),
                    None => None,
                };
                let rows = self.table.iterate_rows(epoch, key.as_ref(), after);
                Ok(codec::encode(&take_page(rows, limit, max_bytes)?))
            }
            (None, Some(key)) => {
                let (values, is_truncated) =
                    take_page(self.table.estimate_values(&key), limit, max_bytes)?;
                Ok(codec::encode(&Estimate {
                    epoch: self.newest_epoch,
                    iteration: self.pending_iteration,
                    values,
                    is_truncated,
                }))
            }
            (None, None) => Err(QueryError::Invalid(
                "a provisional query requires a key".to_owned(),
            )),
        }
    }

    fn create_reference(&self, epoch: Epoch, row: &[u8]) -> Result<RowReference, QueryError> {
        let (key, value): (K, V) = codec::decode(row)?;
        let encoded_key = Some(codec::encode(&key)).filter(|bytes| fits_in_cursor::<K>(bytes));
        let rows = (self.table).iterate_rows(epoch, encoded_key.is_some().then_some(&key), None);
        Ok(RowReference {
            index: rows.take_while(|&it| it < (&key, &value)).count(),
            key: encoded_key,
            key_hash: hash_key(&self.partitioner, &key),
            worker_count: self.partitioner.worker_count(),
            row_hash: xxh3_128(row),
        })
    }

    /// Searches up to a page of rows from `reference.index` on.
    fn find_row(&self, epoch: Epoch, reference: &RowReference) -> Result<RowSearch, QueryError> {
        let key: Option<K> = reference
            .key
            .as_deref()
            .map(decode_cursor_part)
            .transpose()?;
        let rows = (self.table.iterate_rows(epoch, key.as_ref(), None)).enumerate();
        let mut byte_count = 0;
        for (index, row) in rows.skip(reference.index) {
            if byte_count >= MAX_PAGE_BYTES {
                return Ok(RowSearch::Unfinished(index));
            }
            let row = codec::encode(&row);
            if xxh3_128(&row) == reference.row_hash {
                return Ok(RowSearch::Found(row));
            }
            byte_count += row.len().max(1);
        }
        Ok(RowSearch::Absent)
    }
}
