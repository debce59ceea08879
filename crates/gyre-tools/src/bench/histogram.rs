//! A sparse latency histogram that merges exactly and serializes compactly.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Values are rounded up to this many significant bits, an error below 0.8%.
const SIGNIFICANT_BIT_COUNT: u32 = 8;

/// The number of samples by the upper bound of their bucket, in microseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Histogram(BTreeMap<u64, u64>);

/// Quantiles in milliseconds. They are 0 without samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Quantiles {
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl Histogram {
    pub fn record(&mut self, latency: Duration, count: u64) {
        let microseconds = latency.as_micros() as u64;
        let shift =
            (u64::BITS - microseconds.leading_zeros()).saturating_sub(SIGNIFICANT_BIT_COUNT);
        *self
            .0
            .entry(microseconds.next_multiple_of(1 << shift))
            .or_default() += count;
    }

    pub fn merge(&mut self, other: &Self) {
        for (&bound, count) in &other.0 {
            *self.0.entry(bound).or_default() += count;
        }
    }

    pub fn count_samples(&self) -> u64 {
        self.0.values().sum()
    }

    pub fn compute_quantiles(&self) -> Quantiles {
        let sample_count = self.count_samples();
        let [p50, p90, p99, p999, max] = [500, 900, 990, 999, 1000].map(|per_mille| {
            let mut remaining_count = (sample_count * per_mille).div_ceil(1000);
            let bucket = self.0.iter().find(|&(_, &count)| {
                remaining_count = remaining_count.saturating_sub(count);
                remaining_count == 0
            });
            bucket.map_or(0.0, |(&bound, _)| bound as f64 / 1000.0)
        });
        Quantiles {
            p50,
            p90,
            p99,
            p999,
            max,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_quantiles_are_weighted_and_never_understated() {
        let (mut fast, mut slow) = (Histogram::default(), Histogram::default());
        fast.record(Duration::from_millis(10), 989);
        slow.record(Duration::from_millis(900), 11);
        fast.merge(&slow);
        let quantiles = fast.compute_quantiles();
        assert!((10.0..10.08).contains(&quantiles.p90), "{quantiles:?}");
        assert!((900.0..907.0).contains(&quantiles.p99), "{quantiles:?}");
        assert_eq!(
            Histogram::default().compute_quantiles(),
            Quantiles::default()
        );
    }
}
