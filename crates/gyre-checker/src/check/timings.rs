//! Measures the effect of faults and checkpoints on completion. No figure here is a violation.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use super::confinement::{Restore, list_restores};
use super::input::group_attempts;
use super::reads::Completions;
use crate::history::{Fault, History, SECOND, Time};

const FRESHNESS_LIMIT: Time = SECOND;

/// The figures of one fault, until the next one.
struct FaultTimings {
    fault: Fault,
    started_at: Time,
    was_redundant: bool,
    longest_gap: Time,
    /// Until the first moment, after the stalest batch, at which no batch in flight became stale.
    /// It is `None` if the next fault came first.
    recovery_time: Option<Time>,
    /// Until the last status whose `redundancy` was not `full`.
    healing_time: Time,
    /// Restored by the workers that the fault's nodes hosted.
    recovered_bytes: u64,
    /// Restored by other workers, on a node that they moved to.
    moved_bytes: u64,
    unconfined_bytes: u64,
}

/// The completion gaps and the freshness of the recorder's batches.
pub struct Timings {
    longest_gap: Time,
    faults: Vec<FaultTimings>,
    /// The freshness of batches that completed before the first fault, during a checkpoint.
    during_checkpoints: Vec<Time>,
    outside_checkpoints: Vec<Time>,
}

/// The completion time and the freshness of each acknowledged batch, in the order of completion.
type FreshnessSamples = Vec<(Time, Time)>;

impl Timings {
    /// Computes the figures of `history`.
    pub fn measure(history: &History) -> Self {
        let completions = Completions::new(history);
        let mut samples: FreshnessSamples = group_attempts(history)
            .into_values()
            .filter_map(|attempts| {
                let completed_at =
                    completions.get_completion_time(attempts.receipts.first()?.epoch)?;
                Some((
                    completed_at,
                    completed_at.saturating_sub(attempts.first_invoked_at),
                ))
            })
            .collect();
        samples.sort_unstable();

        // A checkpoint lasts from the completion of its epoch until a status shows it committed.
        let mut checkpoints = BTreeMap::new();
        for (record, status) in history.list_statuses() {
            if let Some(epoch) = status.checkpoint_epoch
                && let Some(started_at) = completions.get_completion_time(epoch)
            {
                checkpoints
                    .entry(epoch)
                    .or_insert(started_at..=record.completed_at);
            }
        }
        let first_fault_time = history
            .list_fault_windows()
            .next()
            .map_or(Time::MAX, |(_, window)| window.start);
        let (mut during_checkpoints, mut outside_checkpoints) = (Vec::new(), Vec::new());
        for &(time, freshness) in samples
            .iter()
            .take_while(|&&(time, _)| time < first_fault_time)
        {
            match checkpoints.values().any(|times| times.contains(&time)) {
                true => during_checkpoints.push(freshness),
                false => outside_checkpoints.push(freshness),
            }
        }
        during_checkpoints.sort_unstable();
        outside_checkpoints.sort_unstable();

        let restores = list_restores(history);
        let faults = history.list_fault_windows().map(|(fault, window)| {
            measure_fault(history, &completions, &samples, &restores, fault, window)
        });
        Self {
            longest_gap: find_longest_gap(history, &completions, 0..Time::MAX),
            faults: faults.collect(),
            during_checkpoints,
            outside_checkpoints,
        }
    }
}

fn measure_fault(
    history: &History,
    completions: &Completions,
    samples: &FreshnessSamples,
    restores: &[Restore],
    fault: &Fault,
    window: Range<Time>,
) -> FaultTimings {
    let status = history
        .list_statuses()
        .take_while(|(record, _)| record.completed_at < window.start)
        .last()
        .map(|(_, status)| status);
    let failed_workers: BTreeSet<u32> = (status.iter().flat_map(|status| &status.nodes))
        .filter(|member| member.node.is_some_and(|node| fault.nodes.contains(&node)))
        .flat_map(|member| member.workers.iter().copied())
        .collect();
    let last_degraded = history.list_statuses().rfind(|(record, status)| {
        window.contains(&record.completed_at) && status.redundancy != "full"
    });
    let mut timings = FaultTimings {
        fault: fault.clone(),
        started_at: window.start,
        was_redundant: status.is_some_and(|status| status.redundancy == "full"),
        longest_gap: find_longest_gap(history, completions, window.clone()),
        recovery_time: find_recovery_time(samples, &window),
        healing_time: last_degraded.map_or(0, |(record, _)| record.completed_at - window.start),
        recovered_bytes: 0,
        moved_bytes: 0,
        unconfined_bytes: 0,
    };
    for restore in restores
        .iter()
        .filter(|restore| window.contains(&restore.time))
    {
        *match (
            restore.is_unconfined,
            failed_workers.contains(&restore.worker),
        ) {
            (true, _) => &mut timings.unconfined_bytes,
            (false, true) => &mut timings.recovered_bytes,
            (false, false) => &mut timings.moved_bytes,
        } += restore.byte_count;
    }
    timings
}

/// Returns the longest gap that ends in `window`. The end of the history ends the last gap.
fn find_longest_gap(history: &History, completions: &Completions, window: Range<Time>) -> Time {
    let times = completions.0.iter().map(|&(time, _)| time);
    let end_times = times
        .clone()
        .skip(1)
        .chain(history.records.last().map(|record| record.completed_at));
    let gaps = times.zip(end_times).filter(|(_, end)| window.contains(end));
    gaps.map(|(start, end)| end - start).max().unwrap_or(0)
}

fn find_recovery_time(samples: &FreshnessSamples, window: &Range<Time>) -> Option<Time> {
    let stale_samples = samples
        .iter()
        .filter(|&&(time, freshness)| time >= window.start && freshness > FRESHNESS_LIMIT);
    let completed_in_window = stale_samples
        .clone()
        .take_while(|&&(time, _)| time < window.end);
    let stalest = completed_in_window.max_by_key(|&&(_, freshness)| freshness);
    let mut recovered_at = stalest.map_or(window.start, |&(time, _)| time);
    for &(time, freshness) in stale_samples {
        // Recovery lasts while some batch that was sent before its end is stale.
        if time - freshness < recovered_at {
            recovered_at = recovered_at.max(time);
        }
    }
    window
        .contains(&recovered_at)
        .then(|| recovered_at - window.start)
}

fn convert_to_seconds(time: Time) -> f64 {
    time as f64 / SECOND as f64
}

/// Returns the value at `percent` of the sorted `times`, in seconds.
fn get_percentile(times: &[Time], percent: usize) -> f64 {
    let index = (times.len() * percent).div_ceil(100).saturating_sub(1);
    times
        .get(index)
        .map_or(f64::NAN, |&time| convert_to_seconds(time))
}

impl fmt::Display for Timings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "   time fault            nodes  was_full   gap  fresh  healed recovered_MB moved_MB healthy_bytes"
        )?;
        let mut kinds: BTreeMap<&str, Vec<&FaultTimings>> = BTreeMap::new();
        for timings in &self.faults {
            kinds.entry(&timings.fault.kind).or_default().push(timings);
            let [time, gap, healed] = [
                timings.started_at,
                timings.longest_gap,
                timings.healing_time,
            ]
            .map(convert_to_seconds);
            let fresh = timings.recovery_time.map_or("-".into(), |time| {
                format!("{:.1}", convert_to_seconds(time))
            });
            writeln!(
                formatter,
                "{time:7.1} {:<16} {:<6} {:<8} {gap:5.1} {fresh:>6} {healed:7.1} {:12} {:8} {:13}",
                timings.fault.kind,
                format!("{:?}", timings.fault.nodes),
                timings.was_redundant,
                timings.recovered_bytes / 1_000_000,
                timings.moved_bytes / 1_000_000,
                timings.unconfined_bytes,
            )?;
        }
        writeln!(
            formatter,
            "\nfault            count  gap p50/max  fresh p50/max  healed p50/max  next fault before fresh"
        )?;
        for (kind, faults) in kinds {
            let format_column = |get_time: fn(&FaultTimings) -> Option<Time>| {
                let mut times: Vec<Time> = faults.iter().copied().filter_map(get_time).collect();
                times.sort_unstable();
                format!(
                    "{:.1}/{:.1}",
                    get_percentile(&times, 50),
                    get_percentile(&times, 100)
                )
            };
            writeln!(
                formatter,
                "{kind:<16} {:5} {:>12} {:>14} {:>15} {:24}",
                faults.len(),
                format_column(|timings| Some(timings.longest_gap)),
                format_column(|timings| timings.recovery_time),
                format_column(|timings| Some(timings.healing_time)),
                faults
                    .iter()
                    .filter(|timings| timings.recovery_time.is_none())
                    .count(),
            )?;
        }
        writeln!(
            formatter,
            "\nlongest gap in completions: {:.2} s",
            convert_to_seconds(self.longest_gap)
        )?;
        for (name, times) in [
            ("during", &self.during_checkpoints),
            ("outside", &self.outside_checkpoints),
        ] {
            let (median, tail) = (get_percentile(times, 50), get_percentile(times, 99));
            writeln!(
                formatter,
                "freshness before the first fault, {name} checkpoints: p50 {median:.3} s, p99 {tail:.3} s, {} batches",
                times.len()
            )?;
        }
        Ok(())
    }
}
