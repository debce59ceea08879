//! The job of the backups in `tests/backups`, for which release 0.2.0 built other operators.

use gyre::{Application, Collection, JobBuilder, Stream};

/// Counts down from each event's number, which enters the loop at the event's iteration.
fn build(events: Stream<(u32, u32)>, job: &mut JobBuilder) {
    let iteration_count = job.get_parameter("iteration_count", 3);
    let starts = Collection::from(events.map(|event| (event, 1)));
    let reached = starts.iterate_times("countdown", iteration_count, |scope, _| {
        let predecessors = scope.new_variable();
        let reached = (starts.enter_at(scope, |&(_, iteration)| iteration)).concat(&predecessors);
        predecessors.set(&reached.flat_map(|(number, _)| Some((number.checked_sub(1)?, 0))));
        reached
    });
    job.publish("counts", &reached.map(|(number, _)| number).count());
}

fn main() -> std::process::ExitCode {
    gyre::run(Application::new("limited-loop", build))
}
