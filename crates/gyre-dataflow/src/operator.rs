//! The interface between an operator and the worker that schedules it.

use smallvec::SmallVec;

use crate::{DecodeError, Epoch, Iteration, StateWriter, Timestamp};

/// A stateful step of a dataflow.
///
/// # Scheduling
///
/// An operator runs at each timestamp for which it has input or a notification, once its frontier
/// has passed that timestamp: it has finished every earlier timestamp in the product order, and
/// no more records can arrive at any of them. Epochs overlap. At (e, i) the operator may have
/// run at (e + 1, j) for j < i, and may or may not have run at (e - 1, j) for j > i.
///
/// # Determinism
///
/// The records that a run sends, and their order, must depend only on the input at timestamps up
/// to its own. They must not depend on hash-table order, on indexes that a restore renumbers, on
/// queries, or on when the other methods are called.
///
/// # State
///
/// State is partitioned by iteration: a run at (e, i) may read state of iterations up to i as of
/// epoch e, but may modify only the state of iteration i. An operator that
/// [runs serially](crate::OperatorBuilder::run_serially) is exempt.
#[expect(
    unused_variables,
    reason = "the default methods document their parameters"
)]
pub trait Operator: 'static {
    /// Processes the input at `context.timestamp()`, all of which it must take.
    fn run(&mut self, context: &mut Context);

    /// Writes the records of `iteration`'s state that changed since its last checkpoint.
    ///
    /// The worker calls this after the last run of `iteration` in or before a checkpoint epoch
    /// and before its first later run, so the state needs no copy. A
    /// [full checkpoint](crate::TableDelta::start_rewrite) also calls it if there was no run.
    fn checkpoint(&mut self, iteration: Iteration, writer: &mut StateWriter<'_>) {}

    /// Loads one checkpointed record.
    ///
    /// Each live key is loaded once. Operators are restored in the order they were built, and an
    /// operator's records arrive ordered by iteration, table and key bytes.
    fn restore(
        &mut self,
        iteration: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        Err(DecodeError::new(format!(
            "the operator has no state table {table}"
        )))
    }

    /// Ends this operator's restore to `epoch`, before the next operator's begins.
    fn finish_restore(&mut self, epoch: Epoch) {}

    /// Reports that no operator of this worker will run at `epoch` or earlier again.
    ///
    /// The operator may compact its state, but may not change its logical content.
    fn retire_epoch(&mut self, epoch: Epoch) {}

    /// Does a few milliseconds of the next run's work while the worker waits for other workers, and
    /// returns whether more remains. See [`Context::request_idle_work`].
    ///
    /// The number of calls depends on timing, so they may send nothing and may change no later output.
    fn do_idle_work(&mut self) -> bool {
        false
    }
}

/// The capability that an operator holds during one run: it may send at this timestamp, and
/// retain capabilities for later iterations of the same epoch.
#[derive(Debug)]
pub struct Context {
    timestamp: Timestamp,
    is_complete: bool,
    pub(crate) upstream_iteration: Option<u64>,
    pub(crate) notifications: SmallVec<[Iteration; 1]>,
    pub(crate) is_in_bounded_loop: bool,
    pub(crate) resumes: bool,
    pub(crate) skips_exchange: bool,
    pub(crate) has_idle_work: bool,
    pub(crate) explanation: Option<String>,
    pub(crate) refusal_reason: Option<String>,
}

impl Context {
    pub(crate) fn new(timestamp: Timestamp, is_complete: bool) -> Self {
        Self {
            timestamp,
            is_complete,
            upstream_iteration: None,
            notifications: SmallVec::new(),
            is_in_bounded_loop: false,
            resumes: false,
            skips_exchange: false,
            has_idle_work: false,
            explanation: None,
            refusal_reason: None,
        }
    }

    /// Returns the timestamp of the run, and of the records it sends.
    pub fn timestamp(&self) -> Timestamp {
        self.timestamp
    }

    /// Returns the epoch of the run.
    pub fn epoch(&self) -> Epoch {
        self.timestamp.epoch
    }

    /// Returns the loop counters of the run.
    pub fn iteration(&self) -> Iteration {
        self.timestamp.iteration
    }

    /// Returns whether the frontier has passed this timestamp, so that no more input can arrive.
    ///
    /// It is false only in the early runs of an operator that
    /// [runs eagerly](crate::OperatorBuilder::run_eagerly).
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// In an early run, returns the least unfinished iteration of the outermost loop that can still
    /// send input. It labels provisional results.
    pub fn upstream_iteration(&self) -> Option<u64> {
        self.upstream_iteration
    }

    /// Retains a capability for `iteration` of this epoch, so that the operator runs there on
    /// this worker even without input.
    ///
    /// # Panics
    ///
    /// Panics unless `iteration` is strictly later than the current one. Also panics directly in a
    /// [`BoundedLoop`](crate::BoundedLoop), where another group may run that iteration.
    pub fn notify_at(&mut self, iteration: Iteration) {
        assert!(
            !self.is_in_bounded_loop,
            "notify_at is unavailable in a bounded loop; use BoundedLoop::new_operator or feedback"
        );
        let current = self.iteration();
        assert!(
            current != iteration
                && current.depth == iteration.depth
                && current.less_equal(&iteration),
            "iteration {iteration:?} must be later than the current iteration {current:?}",
        );
        self.notifications.push(iteration);
    }

    /// Retains the current capability, so that the operator runs at this timestamp again in the
    /// next round. This bounds the memory of a large output; input may stay untaken until then.
    pub fn resume_next_round(&mut self) {
        self.resumes = true;
    }

    /// Lets the next iteration of this operator of a [`BoundedLoop`](crate::BoundedLoop) run in the same round.
    ///
    /// The caller must know that no worker sends it a record through an exchange. A record that arrives
    /// nevertheless fails the job. The call has an effect only in the last run of an iteration.
    pub fn skip_exchange(&mut self) {
        self.skips_exchange = true;
    }

    /// Asks for calls of [`Operator::do_idle_work`] until one returns `false`.
    pub fn request_idle_work(&mut self) {
        self.has_idle_work = true;
    }

    /// Explains why this epoch will take long. Status reports show `explanation` until it ends.
    pub fn explain_delay(&mut self, explanation: String) {
        self.explanation = Some(explanation);
    }

    /// Asks the cluster to refuse new input, other than removals, until the operator next runs on
    /// this worker without this call. Clients see `reason`, which should not vary between runs.
    ///
    /// Input that is already saved still arrives, so call this well before a limit is reached.
    pub fn refuse_input(&mut self, reason: String) {
        self.refusal_reason = Some(reason);
    }
}

/// A closure is an operator without checkpointed state.
impl<F: FnMut(&mut Context) + 'static> Operator for F {
    fn run(&mut self, context: &mut Context) {
        self(context);
    }
}
