//! The operator that adds an epoch's mass changes to the ranks, on the accounts' base workers.

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Epoch, Input, Iteration, Operator, Output, Route, StateWriter,
    Stream,
};

use super::messages::MassReport;
use super::plan::RankPlan;
use super::{RankResults, RankSummary};
use crate::graph::SharedGraph;

/// Maintains `results` from `reports`, and returns each worker's part of their summary.
pub(super) fn build(
    dataflow: &Dataflow,
    graph: &SharedGraph,
    plans: &Stream<RankPlan>,
    reports: &Stream<MassReport>,
    results: &Rc<RefCell<RankResults>>,
) -> Stream<RankSummary> {
    let inspected_results = results.clone();
    // The order of arrival does not affect the sums, and provisional results need the reports early.
    let route = Route::nested(|report: &MassReport| report.base_worker).inspect_arrivals(
        move |epoch, report| inspected_results.borrow_mut().add_report(epoch, report),
    );
    let reports = reports.link_to(&dataflow.root(), route);
    let mut builder = dataflow.root().new_operator("rank.sum_early");
    let reports = builder.new_input(&reports);
    let (output, arrivals) = builder.new_output();
    builder.build_stateless(SumEarly {
        reports,
        output,
        graph: graph.clone(),
        results: results.clone(),
    });

    let mut builder = dataflow.root().new_operator("rank.sum");
    let arrivals = builder.new_input(&arrivals);
    let plans = builder.new_input(plans);
    let (output, summaries) = builder.new_output();
    builder.build(Sum {
        arrivals,
        plans,
        output,
        graph: graph.clone(),
        results: results.clone(),
    });
    summaries
}

/// Works on the reports that have arrived, while the worker is idle.
///
/// An eager `rank.sum` could do the same, but each of its runs would wait for the previous epoch.
struct SumEarly {
    reports: Input<MassReport>,
    output: Output<()>,
    graph: SharedGraph,
    results: Rc<RefCell<RankResults>>,
}

impl Operator for SumEarly {
    fn run(&mut self, context: &mut Context) {
        self.reports.take(context);
        self.output.send(());
        context.request_idle_work();
    }

    fn do_idle_work(&mut self) -> bool {
        (self.results.borrow_mut()).do_idle_work(&self.graph.borrow())
    }
}

struct Sum {
    arrivals: Input<()>,
    plans: Input<RankPlan>,
    output: Output<RankSummary>,
    graph: SharedGraph,
    results: Rc<RefCell<RankResults>>,
}

impl Operator for Sum {
    fn run(&mut self, context: &mut Context) {
        self.arrivals.take(context);
        let mut results = self.results.borrow_mut();
        for plan in self.plans.take(context) {
            self.output
                .send(results.finish_epoch(context.epoch(), &plan, &self.graph.borrow()));
            context.request_idle_work();
        }
    }

    fn do_idle_work(&mut self) -> bool {
        (self.results.borrow_mut()).do_idle_work(&self.graph.borrow())
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        self.results.borrow_mut().checkpoint(writer);
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        self.results.borrow_mut().restore(table, key, value)
    }

    fn finish_restore(&mut self, _: Epoch) {
        self.results
            .borrow_mut()
            .finish_restore(&self.graph.borrow());
    }

    fn retire_epoch(&mut self, epoch: Epoch) {
        self.results.borrow_mut().history.remove_expired(epoch);
    }
}
