//! How long a node's disk will accept input.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Instant;
use crate::metrics::{Metric, Registry};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// Checkpoints and pruning free space in steps, so the trend needs a minute, and covers up to an hour.
const MIN_SAMPLE_COUNT: usize = 7;
const MAX_SAMPLE_COUNT: usize = 361;

/// The space on a node's disk, and its trend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskForecast {
    /// The free bytes beyond the reserve of [`WriteClass::Input`](crate::WriteClass::Input).
    pub usable_bytes: u64,
    /// The time until those are used up, if they are decreasing.
    pub remaining_seconds: Option<u64>,
}

/// Fits a line to recent samples of the free space, whoever uses it.
pub struct DiskForecaster {
    samples: VecDeque<(Instant, u64)>,
    forecast: Option<DiskForecast>,
    usable_bytes: Metric,
    total_bytes: Metric,
    /// The space that input leaves for the node's share of the next snapshot.
    pub snapshot_reserve_bytes: Metric,
}

impl DiskForecaster {
    /// Registers the disk gauges in `registry`.
    pub fn new(registry: &Registry) -> Self {
        let register_gauge = |name, help| registry.register_gauge(name, help, &[]);
        Self {
            samples: VecDeque::new(),
            forecast: None,
            usable_bytes: register_gauge(
                "disk_usable_bytes",
                "Disk space that is left before this node refuses input.",
            ),
            snapshot_reserve_bytes: register_gauge(
                "snapshot_reserve_bytes",
                "Disk space that input leaves for this node's share of the next snapshot.",
            ),
            total_bytes: register_gauge(
                "disk_size_bytes",
                "The size of the data directory's file system.",
            ),
        }
    }

    /// Returns the latest forecast.
    pub fn forecast(&self) -> Option<DiskForecast> {
        self.forecast
    }

    /// Records that `usable_bytes` of `total_bytes` are left at `now`.
    pub fn record_space(&mut self, now: Instant, usable_bytes: u64, total_bytes: u64) {
        self.usable_bytes.set(usable_bytes);
        self.total_bytes.set(total_bytes);
        if (self.samples.back()).is_some_and(|&(time, _)| now < time + SAMPLE_INTERVAL) {
            return;
        }
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back((now, usable_bytes));
        let bytes_per_second = self.compute_growth_rate(now, usable_bytes);
        self.forecast = Some(DiskForecast {
            usable_bytes,
            remaining_seconds: (self.samples.len() >= MIN_SAMPLE_COUNT && bytes_per_second >= 1.0)
                .then(|| (usable_bytes as f64 / bytes_per_second).round() as u64),
        });
    }

    /// Returns the least-squares slope of the samples by their age, in bytes per second.
    fn compute_growth_rate(&self, now: Instant, usable_bytes: u64) -> f64 {
        let points = (self.samples.iter()).map(|&(time, bytes)| {
            (
                (now - time).as_secs_f64(),
                bytes as f64 - usable_bytes as f64,
            )
        });
        let mean_age = points.clone().map(|(age, _)| age).sum::<f64>() / self.samples.len() as f64;
        let covariance: f64 = points
            .clone()
            .map(|(age, bytes)| (age - mean_age) * bytes)
            .sum();
        covariance / points.map(|(age, _)| (age - mean_age).powi(2)).sum::<f64>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn forecast_seconds(duration_seconds: u64, get_usable_bytes: fn(u64) -> u64) -> Option<u64> {
        let mut forecaster = DiskForecaster::new(&Registry::default());
        for second in 0..=duration_seconds {
            let now = Instant::ZERO + Duration::from_secs(second);
            forecaster.record_space(now, get_usable_bytes(second), u64::MAX);
        }
        forecaster.forecast().unwrap().remaining_seconds
    }

    #[test]
    fn forecast_follows_the_trend_of_the_last_hour() {
        assert_eq!(forecast_seconds(59, |second| (1000 - second) * 500), None);
        assert_eq!(
            forecast_seconds(60, |second| (1000 - second) * 500),
            Some(940)
        );
        assert_eq!(forecast_seconds(600, |second| 1000 + second), None);
        assert_eq!(
            forecast_seconds(3700, |second| (1000 - second.min(100)) << 20),
            None
        );
        // A checkpoint that comes and goes is 100 seconds' worth of growth.
        let seconds = forecast_seconds(3600, |second| {
            (10_000 - second - second / 30 % 2 * 100) << 20
        });
        assert!(seconds.unwrap().abs_diff(6400) < 64, "{seconds:?}");
    }
}
