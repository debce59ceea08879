//! The operator that allocates the memory for a copy of a rank worker's masses.
//!
//! Page faults cost several times as much as the copy itself. Here all groups take them at the same
//! time, whereas in the loop each iteration would wait for those of its predecessor.

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::{Context, Stream};

use super::delta::GraphDelta;
use super::edit::SharedRankGraph;
use super::masses::MassColumn;

/// Columns whose pages are mapped and whose content is arbitrary.
pub(super) type SpareColumns = Rc<RefCell<Vec<MassColumn>>>;

/// Returns a pool that gains `column_count` columns for each plan of `deltas` that copies the masses.
pub(super) fn build(
    deltas: &Stream<GraphDelta>,
    graph: &SharedRankGraph,
    column_count: usize,
) -> SpareColumns {
    let mut builder = deltas.scope().new_operator("rank.spare_columns");
    let deltas = builder.new_input(deltas);
    let (graph, columns) = (graph.clone(), SpareColumns::default());
    let pool = columns.clone();
    builder.build_stateless(move |context: &mut Context| {
        let deltas = deltas.take(context).into_iter();
        let copy_count = deltas.filter_map(|delta| delta.plan?.copy_slot).count();
        for _ in 0..copy_count * column_count {
            let mut column = MassColumn::default();
            column.grow_to(graph.borrow().sources.index_count());
            columns.borrow_mut().push(column);
        }
    });
    pool
}
