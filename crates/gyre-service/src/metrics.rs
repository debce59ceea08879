//! Counters and gauges that services update and the HTTP server exports.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

/// How a metric's value behaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MetricKind {
    /// The value only increases while the process runs.
    Counter,
    /// The value is a current level.
    Gauge,
}

/// A handle to one time series. Updates are lock-free.
#[derive(Clone, Debug, Default)]
pub struct Metric(Arc<AtomicU64>);

impl Metric {
    /// Increases the value by `amount`.
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    /// Replaces the value.
    pub fn set(&self, value: u64) {
        self.0.store(value, Ordering::Relaxed);
    }

    /// Returns the value.
    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// The label names and values that distinguish the series of one metric.
pub type Labels = Vec<(&'static str, String)>;

/// The values of all series of one metric.
#[derive(Clone, Debug)]
pub struct MetricFamily {
    /// The Prometheus name, without the `gyre_` prefix and without a counter's `_total` suffix.
    pub name: &'static str,
    /// One sentence that describes the metric.
    pub help: &'static str,
    /// How the values behave.
    pub kind: MetricKind,
    /// Each series with its value, in order of labels.
    pub samples: Vec<(Labels, u64)>,
}

#[derive(Debug)]
struct Family {
    help: &'static str,
    kind: MetricKind,
    series: BTreeMap<Labels, Metric>,
}

/// All metrics of a node. Registering a series again returns the existing one.
#[derive(Debug, Default)]
pub struct Registry {
    families: Mutex<BTreeMap<&'static str, Family>>,
}

impl Registry {
    /// Returns the counter with `name` and `labels`.
    pub fn register_counter(
        &self,
        name: &'static str,
        help: &'static str,
        labels: &[(&'static str, &str)],
    ) -> Metric {
        self.register(name, help, MetricKind::Counter, labels)
    }

    /// Returns the gauge with `name` and `labels`.
    pub fn register_gauge(
        &self,
        name: &'static str,
        help: &'static str,
        labels: &[(&'static str, &str)],
    ) -> Metric {
        self.register(name, help, MetricKind::Gauge, labels)
    }

    /// Returns the current values, in order of name.
    pub fn take_snapshot(&self) -> Vec<MetricFamily> {
        let families = self.families.lock();
        families
            .iter()
            .map(|(&name, family)| MetricFamily {
                name,
                help: family.help,
                kind: family.kind,
                samples: (family.series.iter())
                    .map(|(labels, metric)| (labels.clone(), metric.get()))
                    .collect(),
            })
            .collect()
    }

    fn register(
        &self,
        name: &'static str,
        help: &'static str,
        kind: MetricKind,
        labels: &[(&'static str, &str)],
    ) -> Metric {
        let labels = labels.iter().map(|&(key, value)| (key, value.to_owned()));
        let mut families = self.families.lock();
        let family = families.entry(name).or_insert_with(|| Family {
            help,
            kind,
            series: BTreeMap::new(),
        });
        family.series.entry(labels.collect()).or_default().clone()
    }
}
