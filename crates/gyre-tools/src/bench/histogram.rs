//! A latency histogram that merges exactly and serializes compactly.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The precision of a bucket, which gives an error below 0.8%.
const SIGNIFICANT_DIGIT_COUNT: u8 = 2;

/// The serialized form: the number of samples by the upper bound of their bucket, in microseconds.
type Buckets = BTreeMap<u64, u64>;

/// Holds each latency in microseconds minus 1, so that the upper bounds are round numbers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Buckets", into = "Buckets")]
pub(super) struct Histogram(hdrhistogram::Histogram<u64>);

/// Quantiles in milliseconds. They are 0 without samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Quantiles {
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl Default for Histogram {
    fn default() -> Self {
        Self(hdrhistogram::Histogram::new(SIGNIFICANT_DIGIT_COUNT).expect("the precision is valid"))
    }
}

impl From<Buckets> for Histogram {
    fn from(buckets: Buckets) -> Self {
        let mut histogram = Self::default();
        for (bound, count) in buckets {
            histogram.record(Duration::from_micros(bound), count);
        }
        histogram
    }
}

impl From<Histogram> for Buckets {
    fn from(histogram: Histogram) -> Self {
        (histogram.0.iter_recorded())
            .map(|bucket| (bucket.value_iterated_to() + 1, bucket.count_at_value()))
            .collect()
    }
}

impl Histogram {
    pub fn record(&mut self, latency: Duration, count: u64) {
        let value = (latency.as_micros() as u64).saturating_sub(1);
        if self.0.record_n(value, count).is_err() {
            self.0.saturating_record_n(value, count);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    pub fn count_samples(&self) -> u64 {
        self.0.len()
    }

    pub fn compute_quantiles(&self) -> Quantiles {
        if self.0.is_empty() {
            return Quantiles::default();
        }
        let [p50, p90, p99, p999, max] = [0.5, 0.9, 0.99, 0.999, 1.0]
            .map(|quantile| (self.0.value_at_quantile(quantile) + 1) as f64 / 1000.0);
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

    #[test]
    fn serialized_buckets_are_those_of_release_0_1() {
        let mut histogram = Histogram::default();
        for microseconds in [1, 255, 256, 257, 258, 10_000, 900_000] {
            histogram.record(Duration::from_micros(microseconds), 1);
        }
        let text = r#"{"1":1,"255":1,"256":1,"258":2,"10048":1,"901120":1}"#;
        assert_eq!(serde_json::to_string(&histogram).unwrap(), text);
        assert_eq!(serde_json::from_str::<Histogram>(text).unwrap(), histogram);
    }
}
