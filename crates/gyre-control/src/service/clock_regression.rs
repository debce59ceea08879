//! Records the [times that select no epoch](gyre_protocol::control::AmbiguousTimes), as the metadata leader.

use gyre_protocol::Instant;
use gyre_protocol::control::{AmbiguousTimes, CLOCK_REGRESSION_TOLERANCE_MILLIS, ClusterView};

use super::ControlService;
use crate::cluster_clock::ClusterTime;

impl ControlService {
    /// Returns the next view if the clocks have gone back behind the latest `sealed_at`, or have reached it again.
    pub(super) fn plan_ambiguous_times(&mut self, now: Instant) -> Option<ClusterView> {
        let view = self.feed.view();
        let ClusterTime::Confirmed { latest: time, .. } = self.get_cluster_time(now, now)? else {
            return None;
        };
        let expected_time = (self.last_confirmed_time)
            .map(|(sampled_at, last_time)| last_time + (now - sampled_at).as_millis() as u64);
        for (index, range) in view.ambiguous_times.iter().enumerate() {
            if let Some(closed_range) = range.close_range(time, expected_time) {
                let mut next_view = ClusterView::clone(view);
                next_view.ambiguous_times[index] = closed_range;
                if let Some(skipped_times) = range.find_skipped_times(time) {
                    next_view.add_ambiguous_times(skipped_times);
                }
                return Some(next_view);
            }
        }
        self.last_confirmed_time = Some((now, time));
        let end = self.feed.latest_summary()?.sealed_at;
        let is_recorded = (view.ambiguous_times.iter()).any(|range| {
            range.start <= time + CLOCK_REGRESSION_TOLERANCE_MILLIS && range.end >= end
        });
        if time + CLOCK_REGRESSION_TOLERANCE_MILLIS >= end || is_recorded {
            return None;
        }
        let record = (self.replica).find_record_before(|record| record.sealed_at > time);
        let mut next_view = ClusterView::clone(view);
        next_view.add_ambiguous_times(AmbiguousTimes {
            start: record.map_or(0, |record| record.sealed_at + 1),
            end,
            is_open: true,
        });
        Some(next_view)
    }
}
