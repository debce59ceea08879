//! Compares `sealed_at` and the deletion of history with the true time.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_dataflow::Epoch;
use gyre_protocol::control::EncodedSummary;

use crate::world::{MAX_CLOCK_SKEW, START_TIME};
use crate::{Profile, Scenario, Violation};

/// The skew of healthy clocks, plus the longest round trip with which one node reads another's.
const TOLERANCE: Duration = MAX_CLOCK_SKEW.saturating_add(Duration::from_secs(2));

/// When each epoch was sealed, and what the operator has allowed the cluster to delete.
pub struct TimeHistory {
    /// The first epoch that the operator has not tried to prune.
    pub requested_oldest_epoch: Epoch,
    /// The lowest `max_age` that may be in effect.
    pub max_age: Option<Duration>,
    /// The true time at which each run of epochs was first seen sealed, by its last epoch.
    true_times: BTreeMap<Epoch, Duration>,
    /// The `sealed_at` of each summary that has been served.
    served_times: BTreeMap<Epoch, u64>,
    /// Whether the correct clocks are always a majority of those that can be read.
    has_correct_majority: bool,
}

impl TimeHistory {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            requested_oldest_epoch: 0,
            max_age: scenario.job.retention.max_age,
            true_times: BTreeMap::new(),
            served_times: BTreeMap::new(),
            has_correct_majority: scenario.node_count >= 3
                && scenario.profile != Profile::Overlapping,
        }
    }

    /// Records that the epochs up to `epoch` are sealed at `now`.
    pub fn record_seal(&mut self, now: Duration, epoch: Epoch) {
        if self.find_true_time(epoch).is_none() {
            self.true_times.insert(epoch, now);
        }
    }

    /// Checks that the `sealed_at` of a summary that is served at `now` never changes, never
    /// decreases, and lies between the seal and `now`.
    pub fn check_seal_time(
        &mut self,
        now: Duration,
        summary: &EncodedSummary,
    ) -> Result<(), Violation> {
        let EncodedSummary {
            epoch, sealed_at, ..
        } = *summary;
        let earlier = self.served_times.range(..=epoch).next_back();
        let later = self.served_times.range(epoch..).next();
        if earlier.is_some_and(|(_, &time)| time > sealed_at)
            || later.is_some_and(|(_, &time)| time < sealed_at)
        {
            return Err(Violation::WrongTime(format!(
                "epoch {epoch} has sealed_at {sealed_at}, which is not between {earlier:?} and {later:?}"
            )));
        }
        self.served_times.insert(epoch, sealed_at);

        let true_time = (self.find_true_time(epoch)).filter(|_| self.has_correct_majority);
        let earliest = true_time.map_or(Duration::ZERO, |time| START_TIME + time - TOLERANCE);
        let expected_times = earliest..=START_TIME + now + TOLERANCE;
        if !expected_times.contains(&Duration::from_millis(sealed_at)) {
            return Err(Violation::WrongTime(format!(
                "epoch {epoch} has sealed_at {sealed_at} ms, expected {expected_times:?}"
            )));
        }
        Ok(())
    }

    /// Checks that a view may raise `oldest_epoch` to this value at `now`.
    pub fn check_pruning(&self, now: Duration, oldest_epoch: Epoch) -> Result<(), Violation> {
        let age = now - self.find_true_time(oldest_epoch).unwrap_or(now);
        if oldest_epoch <= self.requested_oldest_epoch
            || self
                .max_age
                .is_some_and(|max_age| age + TOLERANCE >= max_age)
        {
            return Ok(());
        }
        Err(Violation::LostHistory(format!(
            "oldest_epoch became {oldest_epoch} at the age of {age:?}, with max_age {:?}",
            self.max_age
        )))
    }

    fn find_true_time(&self, epoch: Epoch) -> Option<Duration> {
        self.true_times.range(epoch..).next().map(|(_, &time)| time)
    }
}
