//! Reports that epochs last longer than their interval.

use std::time::Duration;

use gyre_protocol::{Epoch, Instant};

/// The time over which completions are counted, and the least number of intervals in it.
const PERIOD: Duration = Duration::from_secs(20);
const MIN_PERIOD_INTERVALS: u32 = 20;
/// The ratio of the mean epoch to the interval from which it is reported.
const MIN_STRETCH_FACTOR: f64 = 1.25;

#[derive(Default)]
pub(crate) struct EpochRateMonitor {
    interval: Duration,
    /// The start of the current period, and the complete epoch at that time.
    period_start: Option<(Instant, Epoch)>,
    /// The mean time between the completions of the last period, if it had any.
    mean_duration: Option<Duration>,
}

impl EpochRateMonitor {
    /// Records the `complete_epoch` of a cluster whose timer has `interval`.
    pub fn record_progress(&mut self, now: Instant, complete_epoch: Epoch, interval: Duration) {
        if self.interval != interval {
            *self = Self {
                interval,
                ..Self::default()
            };
        }
        let (started_at, first_epoch) = *self.period_start.get_or_insert((now, complete_epoch));
        if now - started_at >= PERIOD.max(interval * MIN_PERIOD_INTERVALS) {
            let epoch_count = u32::try_from(complete_epoch.saturating_sub(first_epoch));
            self.mean_duration = (now - started_at).checked_div(epoch_count.unwrap_or(u32::MAX));
            self.period_start = Some((now, complete_epoch));
        }
    }

    pub fn describe_capacity_issue(&self) -> Option<String> {
        let duration = self.mean_duration.filter(|_| !self.interval.is_zero())?;
        let factor = duration.div_duration_f64(self.interval);
        (factor >= MIN_STRETCH_FACTOR).then(|| {
            format!(
                "recent epochs lasted {} ms instead of epochs.interval_ms {}, so a window of epochs covers \
                 {factor:.1} times as much time and input; if that continues, lower the rate or add workers",
                duration.as_millis(),
                self.interval.as_millis()
            )
        })
    }
}
