//! Assembles what each epoch commits about the views, on worker 0.

use gyre_dataflow::{
    Context, DecodeError, Input, Iteration, Operator, Output, StateWriter, Stream, codec,
};
use gyre_model::{ViewSummary, ViewTotals};

use super::matches::Redefinition;
use super::{ViewId, get_view_id};

pub(super) fn build(
    redefinitions: &Stream<Redefinition>,
    overflows: &Stream<(ViewId, bool)>,
    totals: &Stream<(ViewId, ViewTotals)>,
) -> Stream<Vec<ViewSummary>> {
    let mut builder = totals.scope().new_operator("views.summary");
    let (output, summaries) = builder.new_output();
    let operator = Summarize {
        redefinitions: builder.new_input(redefinitions),
        overflows: builder.new_input(overflows),
        totals: builder.new_input(totals),
        output,
        views: Vec::new(),
    };
    builder.build(operator);
    summaries
}

struct Summarize {
    redefinitions: Input<Redefinition>,
    overflows: Input<(ViewId, bool)>,
    totals: Input<(ViewId, ViewTotals)>,
    output: Output<Vec<ViewSummary>>,
    /// The totals are those of the owner, also during an overflow.
    views: Vec<ViewSummary>,
}

impl Summarize {
    fn get_view_mut(&mut self, id: ViewId) -> &mut ViewSummary {
        let mut views = self.views.iter_mut();
        (views.find(|view| get_view_id(&view.name) == id)).expect("the view is defined")
    }
}

impl Operator for Summarize {
    fn run(&mut self, context: &mut Context) {
        for (id, definition) in self.redefinitions.take(context) {
            self.views.retain(|view| get_view_id(&view.name) != id);
            self.views.extend(definition.map(|definition| ViewSummary {
                definition_hash: definition.compute_hash(),
                name: definition.name,
                overflow: false,
                totals: ViewTotals::default(),
            }));
            self.views.sort_by(|left, right| left.name.cmp(&right.name));
        }
        for (id, overflow) in self.overflows.take(context) {
            self.get_view_mut(id).overflow = overflow;
        }
        for (id, totals) in self.totals.take(context) {
            self.get_view_mut(id).totals = totals;
        }
        let mut views = self.views.clone();
        for view in views.iter_mut().filter(|view| view.overflow) {
            view.totals = ViewTotals::default();
        }
        self.output.send(views);
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        writer.table(0).set_sole_record(&self.views);
    }

    fn restore(&mut self, _: Iteration, _: u8, _: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.views = codec::decode(value)?;
        Ok(())
    }
}
