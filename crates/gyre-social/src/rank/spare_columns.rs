//! The operator that allocates the memory for a copy of a rank worker's masses, over several epochs.
//!
//! On a virtual machine the page faults can cost 10 ms per MiB, many times as much as the copy itself.
//! The pool affects only timing, so it is not checkpointed.

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::{Context, Epoch, Input, Operator, Stream};

use super::delta::GraphDelta;
use super::edit::SharedRankGraph;
use super::masses::MassColumn;
use super::plan::SEED_EXPIRY_EPOCH_COUNT;

/// Columns whose pages are mapped.
pub(super) type SpareColumns = Rc<RefCell<Vec<MassColumn>>>;

/// Returns a pool of `column_count` columns that grow as the plans of `deltas` request.
pub(super) fn build(
    deltas: &Stream<GraphDelta>,
    graph: &SharedRankGraph,
    column_count: usize,
) -> SpareColumns {
    let mut builder = deltas.scope().new_operator("rank.allocate");
    let (deltas, columns) = (builder.new_input(deltas), SpareColumns::default());
    builder.build(Allocate {
        deltas,
        graph: graph.clone(),
        columns: columns.clone(),
        column_count,
        expiry_epoch: 0,
    });
    columns
}

struct Allocate {
    deltas: Input<GraphDelta>,
    graph: SharedRankGraph,
    columns: SpareColumns,
    column_count: usize,
    expiry_epoch: Epoch,
}

impl Operator for Allocate {
    fn run(&mut self, context: &mut Context) {
        let deltas = self.deltas.take(context).into_iter();
        for fraction in deltas.filter_map(|delta| delta.plan?.spare_fraction) {
            let index_count = self.graph.borrow().sources.index_count() as f64 * fraction;
            let mut columns = self.columns.borrow_mut();
            columns.resize_with(self.column_count, MassColumn::default);
            (columns.iter_mut()).for_each(|column| column.grow_to(index_count as usize));
            self.expiry_epoch = context.epoch() + SEED_EXPIRY_EPOCH_COUNT;
        }
    }

    fn retire_epoch(&mut self, epoch: Epoch) {
        if epoch >= self.expiry_epoch {
            self.columns.borrow_mut().clear();
        }
    }
}
