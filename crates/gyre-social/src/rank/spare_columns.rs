//! The operator that allocates the memory for a copy of a rank worker's masses, over several epochs.
//!
//! On a virtual machine the page faults can cost 10 ms per MiB, many times as much as the copy itself.
//! The pool affects only timing, so it is not checkpointed.

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::{Context, Epoch, Input, Operator, Stream};

use super::delta::GraphDelta;
use super::edit::SharedRankGraph;
use super::masses::MassCell;
use super::plan::SEED_EXPIRY_EPOCH_COUNT;
use crate::state::LargeArray;

/// Columns whose pages are mapped.
pub(super) type SpareColumns = Rc<RefCell<Vec<LargeArray<MassCell>>>>;

/// Returns a pool of `column_count` columns that grow as the plans of `deltas` request.
pub(super) fn build(
    deltas: &Stream<GraphDelta>,
    graph: &SharedRankGraph,
    column_count: usize,
) -> SpareColumns {
    let mut builder = deltas.scope().new_operator("rank.allocate");
    let (deltas, columns) = (builder.new_input(deltas), SpareColumns::default());
    // Otherwise the input would hold all edges of a load until the last part arrives.
    builder.run_eagerly();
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
            let index_count = self.graph.borrow().index_count() as f64 * fraction;
            let mut columns = self.columns.borrow_mut();
            columns.resize_with(self.column_count, LargeArray::default);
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

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use gyre_dataflow::Grid;
    use gyre_dataflow::testing::{TestCluster, job_from_fn};

    use super::*;
    use crate::rank::edit::{EdgeStore, RankGraph};

    #[test]
    fn parts_of_a_load_are_released_before_the_epoch_ends() {
        const PART_COUNT: u8 = 5;
        let job = job_from_fn(|dataflow| {
            let mut builder = dataflow.root().new_operator("parts");
            let (output, deltas) = builder.new_output();
            let (part, mut sent_count) = (Bytes::from(vec![0; 100]), 0);
            builder.run_every_epoch();
            builder.build(move |context: &mut Context| {
                assert!(part.is_unique(), "{sent_count} parts are still buffered");
                output.send(GraphDelta {
                    source_changes: part.clone(),
                    ..GraphDelta::default()
                });
                sent_count += 1;
                if sent_count < PART_COUNT {
                    context.resume_next_round();
                }
            });
            let graph = RankGraph::new(EdgeStore::Replica(Box::default()));
            build(&deltas, &Rc::new(RefCell::new(graph)), 1);
        });
        let mut cluster = TestCluster::new(job, Grid::new(&[1]), 1);
        cluster.push_epoch(Vec::new());
        cluster.run_until_complete();
        assert_eq!(cluster.outputs().len(), 1);
    }
}
