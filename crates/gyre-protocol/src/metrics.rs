//! Counters and gauges that services update and the HTTP server exports.

use std::collections::HashMap;

use parking_lot::Mutex;
use prometheus::Opts;
use prometheus::core::{AtomicU64, Collector, GenericGauge, GenericGaugeVec};
use prometheus::proto::{Counter, MetricFamily, MetricType};

/// The suffixes of names whose values are exported in seconds, with the units per second.
const TIME_UNITS: [(&str, f64); 3] = [
    ("_nanoseconds", 1e9),
    ("_microseconds", 1e6),
    ("_milliseconds", 1e3),
];

const COUNTER_SUFFIX: &str = "_total";

/// A handle to one time series. Updates are lock-free.
///
/// Counters have this type too, because some copy a total that is kept elsewhere.
pub type Metric = GenericGauge<AtomicU64>;

/// All metrics of a node. Registering a series again returns the existing one.
#[derive(Debug, Default)]
pub struct Registry {
    registry: prometheus::Registry,
    families: Mutex<HashMap<&'static str, GenericGaugeVec<AtomicU64>>>,
}

impl Registry {
    /// Returns the counter with `name` and `labels`.
    pub fn register_counter(
        &self,
        name: &'static str,
        help: &str,
        labels: &[(&str, &str)],
    ) -> Metric {
        self.register(name, COUNTER_SUFFIX, help, labels)
    }

    /// Returns the gauge with `name` and `labels`.
    pub fn register_gauge(
        &self,
        name: &'static str,
        help: &str,
        labels: &[(&str, &str)],
    ) -> Metric {
        self.register(name, "", help, labels)
    }

    /// Returns the sum of all series that were registered as `name`.
    pub fn sum_series(&self, name: &str) -> u64 {
        let families = self.families.lock().get(name).map(Collector::collect);
        let series = families.iter().flatten().flat_map(MetricFamily::get_metric);
        series
            .map(|series| series.get_gauge().get_value() as u64)
            .sum()
    }

    /// Returns the current values under their exported names, with times in seconds.
    pub fn gather(&self) -> Vec<MetricFamily> {
        let mut families = self.registry.gather();
        families.iter_mut().for_each(convert_for_export);
        families
    }

    fn register(
        &self,
        name: &'static str,
        suffix: &str,
        help: &str,
        labels: &[(&str, &str)],
    ) -> Metric {
        let (label_names, label_values): (Vec<_>, Vec<_>) = labels.iter().copied().unzip();
        let create_family = || {
            let options = Opts::new(format!("gyre_{name}{suffix}"), help);
            let family = GenericGaugeVec::new(options, &label_names)?;
            self.registry.register(Box::new(family.clone()))?;
            prometheus::Result::Ok(family)
        };
        let mut families = self.families.lock();
        let family = families.entry(name).or_insert_with(|| {
            create_family().unwrap_or_else(|error| panic!("the metric {name} is invalid: {error}"))
        });
        family.with_label_values(&label_values)
    }
}

/// Converts the times of `family` to seconds, and gives it the type of a counter if it is one.
fn convert_for_export(family: &mut MetricFamily) {
    let is_counter = family.name().ends_with(COUNTER_SUFFIX);
    let base_name = family.name().trim_end_matches(COUNTER_SUFFIX);
    let time_unit = TIME_UNITS
        .iter()
        .find(|(unit, _)| base_name.ends_with(unit));
    if let Some((unit, _)) = time_unit {
        family.set_name(family.name().replace(unit, "_seconds"));
    }
    if is_counter {
        family.set_field_type(MetricType::COUNTER);
    }
    for series in family.mut_metric() {
        let mut gauge = series.get_gauge().clone();
        gauge.set_value(gauge.get_value() / time_unit.map_or(1.0, |unit| unit.1));
        let mut counter = Counter::default();
        counter.set_value(gauge.get_value());
        match is_counter {
            true => series.set_counter(counter),
            false => series.set_gauge(gauge),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn export_has_sorted_series_with_times_in_seconds() {
        let registry = Registry::default();
        for (worker, amount) in [("1", 1_500_000), ("0", 250), ("1", 500_000)] {
            let labels = [("worker", worker)];
            registry
                .register_counter("busy_microseconds", "Busy.", &labels)
                .add(amount);
        }
        registry
            .register_gauge("disk_total_bytes", "Disk.", &[])
            .set(7);
        assert_eq!(registry.sum_series("busy_microseconds"), 2_000_250);
        let text = prometheus::TextEncoder::new()
            .encode_to_string(&registry.gather())
            .unwrap();
        let expected_lines = [
            "# HELP gyre_busy_seconds_total Busy.",
            "# TYPE gyre_busy_seconds_total counter",
            r#"gyre_busy_seconds_total{worker="0"} 0.00025"#,
            r#"gyre_busy_seconds_total{worker="1"} 2"#,
            "# HELP gyre_disk_total_bytes Disk.",
            "# TYPE gyre_disk_total_bytes gauge",
            "gyre_disk_total_bytes 7",
        ];
        assert_eq!(Vec::from_iter(text.lines()), expected_lines);
    }
}
