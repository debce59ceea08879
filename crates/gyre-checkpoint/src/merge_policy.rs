//! Chooses the runs of a checkpoint that are worth merging.

use std::ops::Range;

use super::directory::MAX_OPEN_RUNS;
use super::run::{Directory, Expiry};

/// Expired records are left alone below this fraction of the live ones.
const MIN_EXPIRED_FRACTION: f64 = 0.125;

/// A checkpoint may have one run per this many live bytes, within [`RUN_LIMITS`].
const BYTES_PER_RUN: u64 = 1 << 20;

/// The bounds of [`get_run_limit`].
const RUN_LIMITS: Range<usize> = 3..512;

/// The bytes of a run's records, as of one checkpoint.
#[derive(Clone, Copy, Debug, Default)]
pub struct RunUsage {
    pub expired_bytes: u64,
    pub live_bytes: u64,
    /// The part of `live_bytes` in tables without an expiry, whose dead records only a merge finds.
    pub keyed_bytes: u64,
}

impl RunUsage {
    /// Returns the usage of the run with `directory` in the checkpoint with `expiry`.
    pub fn new(directory: &Directory, expiry: &Expiry) -> Self {
        let mut usage = Self::default();
        for (table, byte_count) in directory.iterate_table_lengths() {
            match expiry.get_epoch(table) {
                Some(epoch) if directory.id.checkpoint.epoch < epoch => {
                    usage.expired_bytes += byte_count;
                }
                Some(_) => usage.live_bytes += byte_count,
                None => usage.keyed_bytes += byte_count,
            }
        }
        usage.live_bytes += usage.keyed_bytes;
        usage
    }
}

/// Returns the most runs that a checkpoint of `byte_count` bytes keeps unmerged.
pub fn get_run_limit(byte_count: u64) -> usize {
    ((byte_count / BYTES_PER_RUN) as usize).clamp(RUN_LIMITS.start, RUN_LIMITS.end)
}

/// Returns the indexes of those `runs` of a checkpoint, oldest first, that should become one run.
pub fn choose_merged_runs(runs: &[RunUsage]) -> Option<Range<usize>> {
    let range = (find_expired_runs(runs))
        .or_else(|| find_overwritten_runs(runs))
        .or_else(|| find_shortest_runs(runs))?;
    Some(range.start.max(range.end.saturating_sub(MAX_OPEN_RUNS))..range.end)
}

fn count_live_bytes(runs: &[RunUsage]) -> u64 {
    runs.iter().map(|run| run.live_bytes).sum()
}

/// Returns the runs whose expired bytes exceed the cost of copying their live ones by the most.
///
/// That cost falls as expired bytes accumulate. Some range pays for it by the time they equal the live ones.
fn find_expired_runs(runs: &[RunUsage]) -> Option<Range<usize>> {
    let expired_bytes: u64 = runs.iter().map(|run| run.expired_bytes).sum();
    let expired_fraction = expired_bytes as f64 / (count_live_bytes(runs) + BYTES_PER_RUN) as f64;
    if expired_fraction < MIN_EXPIRED_FRACTION {
        return None;
    }
    let (mut best_gain, mut best_range, mut gain, mut start) = (0.0, None, 0.0, 0);
    for (index, run) in runs.iter().enumerate() {
        if gain < 0.0 {
            (gain, start) = (0.0, index);
        }
        gain += run.expired_bytes as f64 - run.live_bytes as f64 / expired_fraction;
        if gain > best_gain {
            (best_gain, best_range) = (gain, Some(start..index + 1));
        }
    }
    best_range
}

/// Returns all runs once the keyed records outside the longest run are a third of the live bytes.
/// That bounds the disk space of a keyed state, and costs a constant amount per changed byte.
fn find_overwritten_runs(runs: &[RunUsage]) -> Option<Range<usize>> {
    let lengths = runs.iter().map(|run| run.keyed_bytes);
    let delta_bytes = lengths.clone().sum::<u64>() - lengths.max()?;
    (runs.len() > RUN_LIMITS.start && 3 * delta_bytes >= count_live_bytes(runs))
        .then_some(0..runs.len())
}

/// Returns the shortest few consecutive runs, if there are too many runs.
fn find_shortest_runs(runs: &[RunUsage]) -> Option<Range<usize>> {
    let run_limit = get_run_limit(count_live_bytes(runs));
    if runs.len() <= run_limit {
        return None;
    }
    let merged_count = (run_limit / 16).max(RUN_LIMITS.start) + (runs.len() - run_limit - 1);
    let ranges = (0..=runs.len() - merged_count).map(|start| start..start + merged_count);
    ranges.min_by_key(|range| count_live_bytes(&runs[range.clone()]))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEBIBYTE: u64 = 1 << 20;

    /// Returns the bytes that merges write per saved byte, and the greatest stored bytes per byte of
    /// state. Each delta overwrites `keyed_delta_bytes` of `keyed_state_bytes`, and each of
    /// `expiring_tables` has its bytes per delta and their lifetime in deltas.
    fn simulate_merges(
        keyed_state_bytes: u64,
        keyed_delta_bytes: u64,
        expiring_tables: &[(u64, u64)],
    ) -> (f64, f64) {
        let delta_lengths = Vec::from_iter(expiring_tables.iter().map(|table| table.0));
        let mut runs = vec![(0, keyed_state_bytes, vec![0; expiring_tables.len()])];
        let (delta_count, mut merged_bytes, mut max_stored_bytes) = (2000, 0, 0);
        for epoch in 1..=delta_count {
            runs.push((epoch, keyed_delta_bytes, delta_lengths.clone()));
            let get_live_length = |run: &(u64, u64, Vec<u64>), table: usize| {
                run.2[table] * u64::from(run.0 + expiring_tables[table].1 > epoch)
            };
            let get_usage = |run: &(u64, u64, Vec<u64>)| {
                let live_bytes: u64 = (0..run.2.len())
                    .map(|table| get_live_length(run, table))
                    .sum();
                RunUsage {
                    expired_bytes: run.2.iter().sum::<u64>() - live_bytes,
                    live_bytes: live_bytes + run.1,
                    keyed_bytes: run.1,
                }
            };
            let lengths = runs.iter().map(|run| run.1 + run.2.iter().sum::<u64>());
            max_stored_bytes = max_stored_bytes.max(lengths.sum::<u64>());
            while let Some(range) = choose_merged_runs(&Vec::from_iter(runs.iter().map(get_usage)))
            {
                let inputs = &runs[range.clone()];
                let sum_table = |table| inputs.iter().map(|run| get_live_length(run, table)).sum();
                let output = (
                    runs[range.end - 1].0,
                    keyed_state_bytes.min(inputs.iter().map(|run| run.1).sum()),
                    Vec::from_iter((0..expiring_tables.len()).map(sum_table)),
                );
                merged_bytes += get_usage(&output).live_bytes;
                runs.splice(range, [output]);
            }
            let usages = Vec::from_iter(runs.iter().map(get_usage));
            assert!(runs.len() <= get_run_limit(count_live_bytes(&usages)));
        }
        let saved_bytes = delta_count * (keyed_delta_bytes + delta_lengths.iter().sum::<u64>());
        let expiring_bytes: u64 = expiring_tables.iter().map(|table| table.0 * table.1).sum();
        (
            merged_bytes as f64 / saved_bytes as f64,
            max_stored_bytes as f64 / (keyed_state_bytes + expiring_bytes) as f64,
        )
    }

    #[test]
    fn keyed_state_has_bounded_space_and_merged_bytes() {
        for (state_bytes, delta_bytes) in [
            (150 * MEBIBYTE, 6 * MEBIBYTE),
            (7500 * MEBIBYTE, 6 * MEBIBYTE),
            (99, 99),
        ] {
            let (amplification, space) = simulate_merges(state_bytes, delta_bytes, &[]);
            let max_space = 1.5 + 3.0 * delta_bytes as f64 / state_bytes as f64;
            assert!(
                amplification <= 5.0 && space <= max_space,
                "state_bytes {state_bytes}: amplification {amplification}, space {space}"
            );
        }
    }

    #[test]
    fn expiring_records_are_rarely_copied() {
        let long_lived_tables = [(2 * MEBIBYTE, 280), (MEBIBYTE, 100)];
        let short_lived_tables = [(8 * MEBIBYTE, 20), (7 * MEBIBYTE, 12)];
        for tables in [
            &long_lived_tables[..],
            &[long_lived_tables, short_lived_tables].concat(),
        ] {
            let (amplification, space) = simulate_merges(10 * MEBIBYTE, MEBIBYTE / 8, tables);
            assert!(
                amplification <= 0.3 && space <= 1.7,
                "{amplification}, {space}"
            );
        }
    }

    #[test]
    fn long_path_is_merged_in_bounded_steps() {
        let mut runs = vec![RunUsage::default(); 1000];
        while let Some(range) = choose_merged_runs(&runs) {
            assert!(range.len() <= MAX_OPEN_RUNS, "{range:?}");
            runs.splice(range, [RunUsage::default()]);
        }
        assert_eq!(runs.len(), 1);
    }
}
