//! Runs that a round does not wait for. See [`OperatorBuilder::run_in_background`].
//!
//! Such a task is deferred to the next round, which depends only on its epoch's pointstamps. Its input
//! is complete, so the operator can be called at any time until then. Its output is delivered only
//! when the task is selected again, so no batch depends on that time.
//!
//! [`OperatorBuilder::run_in_background`]: crate::OperatorBuilder::run_in_background

use super::epoch::Task;
use super::{Worker, WorkerError};
use crate::Context;
use crate::progress::Pointstamp;

/// A task that has been deferred. Each is deferred only once, even if the operator resumes.
pub(super) enum BackgroundRun {
    Waiting,
    /// The operator has been called, and its output is in its buffers.
    Called(Box<Context>),
    Delivered,
}

impl Worker {
    /// Defers `task` of `epochs[index]` if that cannot lengthen the epoch, and returns whether it did.
    pub(super) fn defer_task(&mut self, index: usize, task: Task) -> bool {
        let (state, vertices) = (&mut self.epochs[index], &self.vertices);
        let Some(following_count) = vertices[task.pointstamp.location].following_round_count else {
            return false;
        };
        let has_spare_round = |pointstamp: Pointstamp| {
            let repetition = vertices[pointstamp.location].repetition;
            repetition
                .is_some_and(|it| it.count_iterations_after(pointstamp.iteration) > following_count)
        };
        let is_deferred = task.is_complete
            && !state.background_runs.contains_key(&task.pointstamp)
            && state.pending_pointstamps().any(has_spare_round);
        if is_deferred {
            state.finish_task(task, true, vertices);
            (state.background_runs).insert(task.pointstamp, BackgroundRun::Waiting);
        }
        is_deferred
    }

    /// Returns the epoch index and the pointstamp of each deferred task whose operator has not been called.
    pub(super) fn iterate_waiting_runs(&self) -> impl Iterator<Item = (usize, Pointstamp)> {
        self.epochs.iter().enumerate().flat_map(|(index, state)| {
            (state.background_runs.range(..))
                .filter(|(_, run)| matches!(run, BackgroundRun::Waiting))
                .map(move |&(pointstamp, _)| (index, pointstamp))
        })
    }

    /// Calls the operator of the first deferred task that earlier epochs allow, and returns whether there is one.
    pub(super) fn call_background_operator(&mut self) -> Result<bool, WorkerError> {
        let is_ready =
            |(index, pointstamp): &_| self.find_blocking_epoch(*index, pointstamp).is_none();
        let Some((index, pointstamp)) = self.iterate_waiting_runs().find(is_ready) else {
            return Ok(false);
        };
        let task = Task {
            pointstamp,
            is_complete: true,
        };
        let context = self.catch_operator_panic(index, task, |it| it.call_operator(index, task))?;
        let run = BackgroundRun::Called(Box::new(context));
        self.epochs[index].background_runs.insert(pointstamp, run);
        Ok(true)
    }

    /// Returns the context of `task` if its operator has been called in the background.
    pub(super) fn take_background_context(&mut self, index: usize, task: Task) -> Option<Context> {
        let run = self.epochs[index]
            .background_runs
            .get_mut(&task.pointstamp)?;
        match std::mem::replace(run, BackgroundRun::Delivered) {
            BackgroundRun::Called(context) => Some(*context),
            BackgroundRun::Waiting | BackgroundRun::Delivered => None,
        }
    }
}
