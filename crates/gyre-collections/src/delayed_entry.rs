//! The operator of [`Collection::enter_at`](crate::Collection::enter_at).

use gyre_dataflow::{
    Context, DecodeError, Epoch, Input, Iteration, Operator, Output, StateWriter, Stream,
};

use crate::time::{DelayQueue, get_time};
use crate::{Data, Diff, Nested, Time};

/// Whether the checkpoints say that no record beyond the last iteration has entered the loop.
/// Release 0.2.0 let such records enter, so dropping their retractions would keep them for good.
#[derive(Clone, Copy, PartialEq)]
enum LimitMarker {
    Unsaved,
    Saved,
    /// The state descends from a checkpoint of that release.
    Missing,
}

struct DelayedEntry<T, L, F> {
    input: Input<(T, Diff)>,
    output: Output<(T, Diff)>,
    delayed: DelayQueue<Nested<L>, (T, Diff)>,
    select_iteration: F,
    last_counter: Option<u32>,
    marker: LimitMarker,
}

/// Delays each of `updates` to `select_iteration` of its record, and drops it beyond `last_counter`.
pub(crate) fn delay_updates<T: Data, L: Time>(
    updates: &Stream<(T, Diff)>,
    last_counter: Option<u32>,
    select_iteration: impl Fn(&T) -> u32 + 'static,
) -> Stream<(T, Diff)> {
    let mut builder = updates.scope().new_operator("enter_at");
    let input = builder.new_input(updates);
    let (output, delayed_updates) = builder.new_output();
    builder.run_serially();
    if last_counter.is_some() {
        // Only an operator that has run is checkpointed, and every worker needs the marker.
        builder.run_every_epoch();
    }
    builder.build(DelayedEntry::<T, L, _> {
        input,
        output,
        delayed: DelayQueue::new(),
        select_iteration,
        last_counter,
        marker: LimitMarker::Unsaved,
    });
    delayed_updates
}

impl<T: Data, L: Time, F: Fn(&T) -> u32 + 'static> Operator for DelayedEntry<T, L, F> {
    fn run(&mut self, context: &mut Context) {
        let now: Nested<L> = get_time(context);
        self.output.send_all(self.delayed.take(now));
        for update in self.input.take(context) {
            match (self.select_iteration)(&update.0) {
                0 => self.output.send(update),
                counter if self.last_counter.is_some_and(|last| counter > last) => assert!(
                    self.marker != LimitMarker::Missing,
                    "iteration {counter} of enter_at exceeds the limit of iterate_times, and the \
                     state is from Gyre 0.2.0, which kept such records; raise the job's \
                     with_version and start it with --upgrade, which recomputes the state"
                ),
                counter => (self.delayed.get_mut(now.with_counter(counter.into()))).push(update),
            }
        }
        self.delayed.request_notifications(context);
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        let table = writer.table(0);
        if table.start_rewrite() && self.marker == LimitMarker::Saved {
            self.marker = LimitMarker::Unsaved;
        }
        if self.last_counter.is_some() && self.marker == LimitMarker::Unsaved {
            table.put(b"is_limited", &[1]);
            self.marker = LimitMarker::Saved;
        }
    }

    fn restore(&mut self, _: Iteration, _: u8, _: &[u8], _: &[u8]) -> Result<(), DecodeError> {
        self.marker = LimitMarker::Saved;
        Ok(())
    }

    fn finish_restore(&mut self, _: Epoch) {
        if self.marker == LimitMarker::Unsaved {
            self.marker = LimitMarker::Missing;
        }
    }
}
