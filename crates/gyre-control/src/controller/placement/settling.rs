//! Tracks how long ago the last recovery or move ended.

use std::time::Duration;

use gyre_protocol::Instant;

use crate::controller::draft::Draft;

/// A backlog that outlasts a recovery by this time is the job's normal state, as it is in a cluster
/// whose rounds are long.
const MAX_CATCH_UP_TIME: Duration = Duration::from_secs(15);

pub(crate) struct SettlingTracker {
    unsteady_at: Instant,
    /// Whether the job has been far behind ever since `unsteady_at`.
    has_backlog: bool,
}

impl SettlingTracker {
    pub fn new(now: Instant) -> Self {
        Self {
            unsteady_at: now,
            has_backlog: false,
        }
    }

    /// Sets [`Draft::steady_time`] and [`Draft::is_catching_up`].
    pub fn update_draft(&mut self, draft: &mut Draft) {
        if draft.state.complete_epoch.is_none() || !draft.is_steady() {
            (self.unsteady_at, self.has_backlog) = (draft.state.now, true);
        }
        self.has_backlog &= draft.is_backlogged();
        draft.steady_time = draft.state.now - self.unsteady_at;
        draft.is_catching_up = self.has_backlog && draft.steady_time < MAX_CATCH_UP_TIME;
    }
}
