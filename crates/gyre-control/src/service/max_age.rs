//! Pruning by `retention.max_age`, which the metadata leader does.

use std::time::Duration;

use gyre_protocol::{Epoch, Instant};

use super::ControlService;
use crate::cluster_clock::ClusterTime;

const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(60);

impl ControlService {
    /// Returns the last epoch that has reached `max_age`, if a check is due since `checked_at`.
    ///
    /// The epoch must have that age both on the [running clock](crate::running_clock) and on the wall
    /// clocks, of which two must confirm its `sealed_at` and the present. An epoch with another
    /// `sealed_at` stays until a later one has expired. A `sealed_at` in the future gives no age.
    pub(super) fn poll_expired_epoch(
        &self,
        now: Instant,
        checked_at: &mut Instant,
    ) -> Option<Epoch> {
        let max_age = self.get_max_age()?;
        if now - *checked_at < (max_age / 10).clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL) {
            return None;
        }
        *checked_at = now;
        let ClusterTime::Confirmed { earliest, latest } = self.get_cluster_time(now, now)? else {
            return None;
        };
        let max_age_millis = max_age.as_millis().try_into().ok()?;
        let running_cutoff =
            (self.running_clock.get_running_time()?).checked_sub(max_age_millis)?;
        let candidate = (self.replica)
            .find_record_before(|record| record.get_running_time() > running_cutoff)?;
        if candidate.sealed_at > latest {
            return Some(candidate.epoch);
        }
        let wall_cutoff = earliest.checked_sub(max_age_millis)?;
        let record = (self.replica).find_record_before(|record| record.sealed_at > wall_cutoff)?;
        (record.is_time_confirmed).then_some(record.epoch.min(candidate.epoch))
    }

    fn get_max_age(&self) -> Option<Duration> {
        #[cfg(feature = "injected-bugs")]
        if gyre_log::injected_bugs::is_injected(
            gyre_log::injected_bugs::InjectedBug::TrustLocalSettings,
        ) {
            let values = &self.context.settings.proposal.as_ref()?.stored_values;
            let value = values.get(gyre_protocol::control::ClusterSettings::MAX_AGE)?;
            return humantime::parse_duration(value).ok();
        }
        self.feed.view().settings.as_ref()?.get_max_age()
    }
}
