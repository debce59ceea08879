//! One run of an operator, and the delivery of its output within the worker.

use super::epoch::{EpochState, Task};
use super::{JobPhase, Worker, WorkerError};
use crate::graph::Schedule;
use crate::progress::Pointstamp;
use crate::{Context, Epoch, Iteration, Timestamp};

impl Worker {
    /// Returns an epoch before `epochs[index]` that must advance before `pointstamp` can run.
    pub(super) fn find_blocking_epoch(
        &self,
        index: usize,
        pointstamp: &Pointstamp,
    ) -> Option<Epoch> {
        let vertex = &self.vertices[pointstamp.location];
        if vertex.schedule == Schedule::Stateless {
            return None;
        }
        // State may move past an epoch only when it is known whether that epoch is checkpointed.
        let is_blocking = |earlier: &&EpochState| {
            !earlier.is_checkpoint_known
                || earlier.must_precede(pointstamp, vertex, &self.reachability)
        };
        self.epochs
            .range(..index)
            .rev()
            .find(is_blocking)
            .map(|earlier| earlier.epoch)
    }

    /// Runs `task`, and delivers its output.
    pub(super) fn run_task(&mut self, index: usize, task: Task) -> Result<(), WorkerError> {
        self.catch_operator_panic(index, task, |it| {
            let context = match it.take_background_context(index, task) {
                Some(context) => context,
                None => it.call_operator(index, task)?,
            };
            it.finish_run(index, task, context);
            Ok(())
        })
    }

    /// Runs `action` for `task`. A panic in the operator, in the check of its contract or in the `Clone`
    /// of its output records is reported as a panic of the operator.
    pub(super) fn catch_operator_panic<T>(
        &mut self,
        index: usize,
        task: Task,
        action: impl FnOnce(&mut Self) -> Result<T, WorkerError>,
    ) -> Result<T, WorkerError> {
        let epoch = self.epochs[index].epoch;
        let result = JobPhase::Epoch(epoch).catch_panic(|| action(self));
        result.map_err(|message| WorkerError::Panicked {
            operator: self.vertices[task.pointstamp.location].name.clone(),
            epoch,
            message,
        })?
    }

    /// Calls the operator of `task`, whose output stays in its buffers until [`Self::finish_run`].
    pub(super) fn call_operator(
        &mut self,
        index: usize,
        task: Task,
    ) -> Result<Context, WorkerError> {
        let Pointstamp {
            iteration,
            location,
        } = task.pointstamp;
        let timestamp = Timestamp {
            epoch: self.epochs[index].epoch,
            iteration,
        };
        let vertex = &mut self.vertices[location];
        let is_stateful = vertex.schedule != Schedule::Stateless;
        if is_stateful {
            self.stages.prepare_run(location, vertex, timestamp)?;
        }
        let mut context = Context::new(timestamp, task.is_complete);
        context.is_in_bounded_loop = vertex.scope.is_bounded_loop();
        if !task.is_complete {
            context.upstream_iteration = (self.epochs[index].frontier.iter())
                .filter(|source| self.reachability.reaches_remotely(source, &task.pointstamp))
                .filter_map(|source| source.iteration.counters().first().copied())
                .min();
        }
        crate::profiling::observe_call(&vertex.name, || vertex.operator.run(&mut context));
        assert!(
            context.resumes
                || !vertex
                    .inputs
                    .iter()
                    .any(|input| input.has_records(&timestamp)),
            "operator {} did not take all of its input at {timestamp:?}",
            vertex.name,
        );
        if is_stateful {
            self.stages.record_run(
                location,
                vertex,
                timestamp,
                task.is_complete && !context.resumes,
            );
        }
        Ok(context)
    }

    fn finish_run(&mut self, index: usize, task: Task, context: Context) {
        let (state, location) = (&mut self.epochs[index], task.pointstamp.location);
        state.finish_task(task, context.resumes, &self.vertices);
        if context.skips_exchange && task.is_complete && !context.resumes {
            state.exclude_remote_input(task.pointstamp, &self.vertices);
        }
        for &(_, pointstamp) in self.triggers.iter().filter(|it| it.0 == location) {
            state.add_pending(pointstamp, false);
        }
        if context.has_idle_work {
            self.idle_operators.insert(location, state.epoch);
        }
        if context.explanation.is_some() {
            state.explanation = context.explanation;
        }
        match context.refusal_reason {
            Some(reason) => self.refusal_reasons.insert(location, reason),
            None => self.refusal_reasons.remove(&location),
        };
        for iteration in context.notifications {
            assert_counter_in_range(iteration);
            state.add_pending(
                Pointstamp {
                    iteration,
                    location,
                },
                false,
            );
        }
        self.flush_outputs(index, task.pointstamp);
    }

    /// Calls [`Operator::do_idle_work`](crate::Operator::do_idle_work) of the first operator that has
    /// asked for it, and returns whether there is one.
    pub(super) fn run_idle_operator(&mut self) -> Result<bool, WorkerError> {
        let Some((location, epoch)) = self.idle_operators.pop_first() else {
            return Ok(false);
        };
        let (vertex, mut has_more) = (&mut self.vertices[location], false);
        let call = || has_more = vertex.operator.do_idle_work();
        JobPhase::Epoch(epoch)
            .catch_panic(|| crate::profiling::observe_call(&vertex.name, call))
            .map_err(|message| WorkerError::Panicked {
                operator: vertex.name.clone(),
                epoch,
                message,
            })?;
        (self.idle_operators).extend(has_more.then_some((location, epoch)));
        Ok(true)
    }

    /// Runs `action`, which calls the job's routing functions, and reports a panic as one of `operator`.
    pub(super) fn catch_routing_panic<T>(
        &mut self,
        operator: &str,
        epoch: Epoch,
        action: impl FnOnce(&mut Self) -> T,
    ) -> Result<T, WorkerError> {
        let result = JobPhase::Epoch(epoch).catch_panic(|| action(self));
        result.map_err(|message| WorkerError::Panicked {
            operator: operator.to_owned(),
            epoch,
            message,
        })
    }

    /// Delivers the records that the vertex at `source` has sent to their local consumers.
    pub(super) fn flush_outputs(&mut self, index: usize, source: Pointstamp) {
        let state = &mut self.epochs[index];
        let epoch = state.epoch;
        let activated = &mut self.pointstamp_buffer;
        for output in &self.vertices[source.location].outputs {
            output.flush(
                Timestamp {
                    epoch,
                    iteration: source.iteration,
                },
                activated,
            );
        }
        for pointstamp in activated.drain(..) {
            let Pointstamp {
                iteration,
                location,
            } = pointstamp;
            assert_counter_in_range(iteration);
            let timestamp = Timestamp { epoch, iteration };
            self.stages
                .assert_not_passed(location, &self.vertices[location], timestamp);
            state.add_pending(pointstamp, true);
        }
    }
}

/// A pointstamp at the greatest counter would wait for its own feedback.
fn assert_counter_in_range(iteration: Iteration) {
    assert!(
        iteration.counter() < u64::MAX,
        "a loop has reached iteration {iteration:?}, but must converge before u64::MAX; \
         pass lower iterations to notify_at"
    );
}
