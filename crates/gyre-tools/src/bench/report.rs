//! The report of a run, which merges with those of other shards.

use std::collections::BTreeSet;
use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use gyre_model::Epoch;
use gyre_workload::WorkloadConfig;
use indicatif::HumanCount;
use serde::{Deserialize, Serialize};

use super::balance::Balance;
use super::failures::Failures;
use super::histogram::{Histogram, Quantiles};
use crate::output::{format_table, print_diagnostic};
use crate::shard::Shard;

pub(super) const FORMAT_VERSION: u32 = 2;
/// A merge warns if the shards began further apart than this.
const MAX_START_SKEW_SECONDS: f64 = 0.5;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct BenchReport {
    pub format_version: u32,
    pub workload: WorkloadConfig,
    pub shards: Vec<Shard>,
    /// The wall-clock time at which second 0 began.
    pub start_unix_seconds: f64,
    pub warmup_seconds: f64,
    pub measured_seconds: f64,
    /// The first and last epoch with measured events.
    pub measured_epochs: Option<[Epoch; 2]>,
    /// The share of the trending window that this run had filled at those two epochs.
    pub window_fill: [f64; 2],
    pub longest_completion_gap_ms: f64,
    #[serde(flatten)]
    pub totals: BenchTotals,
    pub balance: Option<Balance>,
    pub errors: Vec<String>,
    pub query_failures: Failures,
    #[serde(default)]
    pub bulk_failures: Failures,
    pub series: Vec<Second>,
    pub histograms: Histograms,
}

/// The figures that follow from the series and the histograms.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct BenchTotals {
    /// The rate of acknowledged events after the warmup.
    events_per_second: f64,
    freshness_ms: Quantiles,
    acknowledgement_ms: Quantiles,
    query_ms: Quantiles,
    #[serde(default)]
    change_delay_ms: Quantiles,
    /// The number of times that the committed checkpoint advanced after the warmup. Only shard 0
    /// polls the status, so a report without it has none.
    checkpoint_count: Option<usize>,
    /// These include the warmup.
    counts: Counts,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Histograms {
    pub freshness: Histogram,
    pub acknowledgement: Histogram,
    pub query: Histogram,
    /// From an epoch's first announcement until a subscriber has its changes. Only the whole run has it.
    #[serde(default)]
    pub change_delay: Histogram,
}

/// Events and queries count at their scheduled time, the rest at their arrival.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Counts {
    pub acknowledged_events: u64,
    /// Events of batches that got 429, once per refusal, and those that were shed with them.
    pub refused_events: u64,
    /// Attempts to send a batch that got 503 `refused`. They are repeated, so their events count as late.
    pub refused_attempts: u64,
    /// Events that were unsent or incomplete at the end of the drain timeout.
    pub unfinished_events: u64,
    pub queries: u64,
    pub failed_queries: u64,
    pub provisional_results: u64,
    pub completed_epochs: u64,
    /// The pages and batch lookups that the bulk readers received.
    pub bulk_pages: u64,
    pub finished_exports: u64,
    pub exported_bytes: u64,
    /// The epochs and rows of the change feed, summed over its subscribers.
    pub change_epochs: u64,
    pub change_rows: u64,
}

/// One second of the run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Second {
    /// [`BenchReport::compute_totals`] sets the private fields.
    second: u64,
    #[serde(flatten)]
    pub counts: Counts,
    freshness_p50_ms: f64,
    freshness_p99_ms: f64,
    freshness_max_ms: f64,
    /// Of the gaps that ended in this second.
    pub longest_completion_gap_ms: f64,
    pub checkpoint_epoch: Option<Epoch>,
    pub histograms: Histograms,
}

impl Histograms {
    fn merge(&mut self, other: &Self) {
        self.freshness.merge(&other.freshness);
        self.acknowledgement.merge(&other.acknowledgement);
        self.query.merge(&other.query);
        self.change_delay.merge(&other.change_delay);
    }
}

impl Counts {
    fn add(&mut self, other: &Self) {
        self.acknowledged_events += other.acknowledged_events;
        self.refused_events += other.refused_events;
        self.refused_attempts += other.refused_attempts;
        self.unfinished_events += other.unfinished_events;
        self.queries += other.queries;
        self.failed_queries += other.failed_queries;
        self.provisional_results += other.provisional_results;
        self.completed_epochs += other.completed_epochs;
        self.bulk_pages += other.bulk_pages;
        self.finished_exports += other.finished_exports;
        self.exported_bytes += other.exported_bytes;
        self.change_epochs += other.change_epochs;
        self.change_rows += other.change_rows;
    }
}

impl Second {
    fn merge(&mut self, other: &Self) {
        // Every shard sees the same epochs, so the first shard's count stands.
        self.counts.add(&Counts {
            completed_epochs: 0,
            ..other.counts
        });
        self.histograms.merge(&other.histograms);
        self.longest_completion_gap_ms =
            (self.longest_completion_gap_ms).max(other.longest_completion_gap_ms);
        self.checkpoint_epoch = self.checkpoint_epoch.max(other.checkpoint_epoch);
    }
}

impl BenchReport {
    pub fn compute_totals(&mut self) {
        let measured_series = self.series.iter().skip(self.warmup_seconds as usize);
        let checkpoints: BTreeSet<_> = measured_series
            .filter_map(|second| second.checkpoint_epoch)
            .collect();
        let mut counts = Counts::default();
        for (second, index) in self.series.iter_mut().zip(0..) {
            let quantiles = second.histograms.freshness.compute_quantiles();
            second.second = index;
            second.freshness_p50_ms = quantiles.p50;
            second.freshness_p99_ms = quantiles.p99;
            second.freshness_max_ms = quantiles.max;
            counts.add(&second.counts);
        }
        let measured_event_count = self.histograms.acknowledgement.count_samples() as f64;
        self.totals = BenchTotals {
            events_per_second: (measured_event_count / self.measured_seconds.max(1e-9)).round(),
            freshness_ms: self.histograms.freshness.compute_quantiles(),
            acknowledgement_ms: self.histograms.acknowledgement.compute_quantiles(),
            query_ms: self.histograms.query.compute_quantiles(),
            change_delay_ms: self.histograms.change_delay.compute_quantiles(),
            checkpoint_count: (self.shards.iter().any(|shard| shard.index == 0))
                .then_some(checkpoints.len().saturating_sub(1)),
            counts,
        };
    }

    /// Merges the reports of all shards of one run.
    pub fn merge_files(paths: &[PathBuf]) -> Result<Self> {
        let read_report = |path: &PathBuf| {
            let report: serde_json::Value = serde_json::from_slice(&std::fs::read(path)?)?;
            let version = &report["format_version"];
            ensure!(
                *version == FORMAT_VERSION,
                "format_version is {version}, expected {FORMAT_VERSION}"
            );
            Ok(serde_json::from_value::<Self>(report)?)
        };
        let mut reports = paths.iter().map(|path| {
            read_report(path).with_context(|| format!("cannot read the report {}", path.display()))
        });
        let mut merged = reports.next().expect("paths must not be empty")?;
        for report in reports {
            merged.merge(report?)?;
        }
        merged.shards.sort_by_key(|shard| shard.index);
        let count = merged.shards.first().map_or(1, |shard| shard.count);
        if !merged
            .shards
            .iter()
            .copied()
            .eq((0..count).map(|index| Shard { index, count }))
        {
            let shards: Vec<_> = merged.shards.iter().map(Shard::to_string).collect();
            merged.errors.push(format!(
                "expected one report for each of {count} shards, got {}",
                shards.join(", ")
            ));
        }
        merged.compute_totals();
        Ok(merged)
    }

    fn merge(&mut self, other: Self) -> Result<()> {
        ensure!(
            self.workload == other.workload,
            "the reports are of different workloads"
        );
        let skew_seconds = (self.start_unix_seconds - other.start_unix_seconds).abs();
        if skew_seconds > MAX_START_SKEW_SECONDS {
            print_diagnostic(format_args!(
                "warning: two shards began {skew_seconds:.1} s apart, so their series are misaligned; pass a future --start-at"
            ));
        }
        self.shards.extend(other.shards);
        self.errors.extend(other.errors);
        self.balance = self.balance.or(other.balance);
        self.query_failures.merge(other.query_failures);
        self.bulk_failures.merge(other.bulk_failures);
        self.measured_seconds = self.measured_seconds.max(other.measured_seconds);
        let epoch_ranges = self
            .measured_epochs
            .into_iter()
            .chain(other.measured_epochs);
        self.measured_epochs =
            epoch_ranges.reduce(|left, right| [left[0].min(right[0]), left[1].max(right[1])]);
        self.window_fill =
            [0, 1].map(|index| self.window_fill[index].min(other.window_fill[index]));
        self.longest_completion_gap_ms = self
            .longest_completion_gap_ms
            .max(other.longest_completion_gap_ms);
        self.histograms.merge(&other.histograms);
        for (index, second) in other.series.into_iter().enumerate() {
            match self.series.get_mut(index) {
                Some(merged_second) => merged_second.merge(&second),
                None => self.series.push(second),
            }
        }
        Ok(())
    }

    /// Returns an error if the figures do not describe a whole run.
    pub fn check_outcome(&self) -> Result<()> {
        if let Some(error) = self.errors.first() {
            bail!("the run is invalid: {error}");
        }
        let event_count = self.totals.counts.unfinished_events;
        ensure!(
            event_count == 0,
            "{event_count} events were not complete by the end of the run; their freshness is a lower bound"
        );
        Ok(())
    }
}

impl fmt::Display for BenchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let BenchTotals {
            counts,
            events_per_second,
            checkpoint_count,
            ..
        } = &self.totals;
        let rows = [
            ("freshness", self.totals.freshness_ms),
            ("acknowledgement", self.totals.acknowledgement_ms),
            ("point query", self.totals.query_ms),
            ("change delay", self.totals.change_delay_ms),
        ]
        .into_iter()
        .filter(|(_, quantiles)| quantiles.max > 0.0)
        .map(
            |(
                name,
                Quantiles {
                    p50,
                    p90,
                    p99,
                    p999,
                    max,
                },
            )| {
                let [p50, p90, p99, p999, max] =
                    [p50, p90, p99, p999, max].map(|value| format!("{value:.1}"));
                [name.to_owned(), p50, p90, p99, p999, max]
            },
        );
        writeln!(
            formatter,
            "{}\n",
            format_table(["MILLISECONDS", "P50", "P90", "P99", "P99.9", "MAX"], rows)
        )?;
        let [first_epoch, last_epoch] = self.measured_epochs.unwrap_or_default();
        let checkpoints = match checkpoint_count {
            Some(count) => format!("{count} checkpoints"),
            None => "only shard 0 counts checkpoints".to_owned(),
        };
        writeln!(
            formatter,
            "{} events/s for {:.1} s after {:.1} s of warmup; epochs {first_epoch} to {last_epoch}, {checkpoints}",
            HumanCount(*events_per_second as u64),
            self.measured_seconds,
            self.warmup_seconds,
        )?;
        let [acknowledged, refused, unfinished, queries, failed] = [
            counts.acknowledged_events,
            counts.refused_events,
            counts.unfinished_events,
            counts.queries,
            counts.failed_queries,
        ]
        .map(HumanCount);
        writeln!(
            formatter,
            "events: {acknowledged} acknowledged, {refused} refused, {unfinished} unfinished; queries: {queries} sent, {failed} failed"
        )?;
        if counts.refused_attempts > 0 {
            let attempt_count = HumanCount(counts.refused_attempts);
            writeln!(
                formatter,
                "input was also refused with 503 and sent again, {attempt_count} times"
            )?;
        }
        write!(formatter, "{}", self.query_failures)?;
        let bulk_counts = [
            counts.bulk_pages,
            counts.finished_exports,
            counts.exported_bytes / 1_000_000,
            self.bulk_failures.count_failures(),
        ];
        if bulk_counts != [0; 4] {
            let [pages, exports, megabytes, failed] = bulk_counts.map(HumanCount);
            write!(
                formatter,
                "bulk readers: {pages} pages, {exports} exports finished, {megabytes} MB exported, {failed} reads failed\n{}",
                self.bulk_failures
            )?;
        }
        if counts.change_epochs > 0 {
            let [epochs, rows] = [counts.change_epochs, counts.change_rows].map(HumanCount);
            writeln!(
                formatter,
                "change subscribers: {epochs} epochs, {rows} rows"
            )?;
        }
        if let Some(balance) = &self.balance {
            writeln!(formatter, "{balance}")?;
        }
        let [first_fill, last_fill] = self.window_fill.map(|share| 100.0 * share);
        write!(
            formatter,
            "longest completion gap {:.0} ms; trending window {first_fill:.0}% to {last_fill:.0}% full",
            self.longest_completion_gap_ms,
        )
    }
}
