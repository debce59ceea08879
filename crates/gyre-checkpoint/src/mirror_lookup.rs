//! Asks a worker's mirror for runs that the primary has offered, in order to spare the primary.
//!
//! The mirror may lag, and may have followed another instance, whose checkpoints can differ. So the
//! question names the offered checkpoints, and the primary supplies whatever the answer leaves out.

use std::time::Duration;

use gyre_service::checkpoint::RunInfo;
use gyre_service::{Instant, NodeId};

/// The time to wait for an answer. On some networks a first connection takes seconds.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

/// A mirror is bypassed once this many lookups or downloads have not been completed.
const MAX_FAILURE_COUNT: u32 = 3;

enum State {
    Idle,
    /// The question has been sent, and times out then.
    Pending(Instant),
    Answered(Vec<RunInfo>),
}

/// What a store that has an offer of the primary does next.
pub enum LookupStep {
    /// It sends the question.
    Ask,
    /// It waits for the answer.
    Wait,
    /// It reads those of these runs that it lacks from the mirror, or else accepts the offer.
    Finish(Vec<RunInfo>),
}

/// The lookups of a store that prepares a new copy.
pub struct MirrorLookup {
    pub mirror: NodeId,
    state: State,
    failure_count: u32,
}

impl MirrorLookup {
    /// Creates the state for `mirror`.
    pub fn new(mirror: NodeId) -> Self {
        Self {
            mirror,
            state: State::Idle,
            failure_count: 0,
        }
    }

    /// Records the mirror's answer, unless none is awaited.
    pub fn record_answer(&mut self, runs: Vec<RunInfo>) {
        if let State::Pending(_) = self.state {
            self.state = State::Answered(runs);
        }
    }

    /// Records that a download from `source` has been abandoned, or that `source` is unreachable.
    pub fn record_failure(&mut self, source: NodeId) {
        if source == self.mirror {
            self.failure_count += 1;
            self.state = State::Idle;
        }
    }

    /// Returns when the awaited answer times out.
    pub fn get_deadline(&self) -> Option<Instant> {
        match self.state {
            State::Pending(deadline) => Some(deadline),
            State::Idle | State::Answered(_) => None,
        }
    }

    /// Returns the next step, and records that it is taken.
    pub fn take_step(&mut self, now: Instant) -> LookupStep {
        if self.get_deadline().is_some_and(|deadline| now >= deadline) {
            self.record_failure(self.mirror);
        }
        match std::mem::replace(&mut self.state, State::Idle) {
            State::Answered(runs) => LookupStep::Finish(runs),
            _ if self.failure_count >= MAX_FAILURE_COUNT => LookupStep::Finish(Vec::new()),
            State::Idle => {
                self.state = State::Pending(now + LOOKUP_TIMEOUT);
                LookupStep::Ask
            }
            pending @ State::Pending(_) => {
                self.state = pending;
                LookupStep::Wait
            }
        }
    }
}
