//! The operator that maintains one result's table and answers its queries.

use std::cell::RefCell;
use std::rc::Rc;

use gyre_collections::Data;
use gyre_dataflow::{
    Context, DecodeError, Epoch, Input, Iteration, Operator, Output, QueryError, QueryHandler,
    StateWriter, Stream, codec,
};

use super::handler::{Estimate, ResultRequest, TableRequest};
use super::summary::Totals;
use super::table::Table;
use super::{ResultReader, exchange_by_key};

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
    /// The newest epoch that the table reflects, in whole or in part.
    newest_epoch: Epoch,
    /// The loop iteration that the table's pending changes have reached.
    pending_iteration: Option<u32>,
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
        let TableRequest { key, after, limit } = match codec::decode(request)? {
            ResultRequest::ListRows(request) => request,
            ResultRequest::ListChanges { start } => {
                let epoch = epoch.ok_or(QueryError::Invalid("changes need an epoch".to_owned()))?;
                return Ok(codec::encode(&state.table.list_changes(epoch, start)));
            }
        };
        let key: Option<K> = key.as_deref().map(codec::decode).transpose()?;
        match (epoch, key) {
            (Some(epoch), key) => {
                let after = after.as_deref().map(codec::decode).transpose()?;
                let rows = state.table.list_rows(epoch, key.as_ref(), after, limit);
                Ok(codec::encode(&rows))
            }
            (None, Some(key)) => Ok(codec::encode(&Estimate {
                epoch: state.newest_epoch,
                iteration: state.pending_iteration,
                values: state.table.estimate_values(&key, limit),
            })),
            (None, None) => Err(QueryError::Invalid(
                "a provisional query requires a key".to_owned(),
            )),
        }
    }
}
