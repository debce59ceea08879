//! Estimates the next snapshot, for which input must leave disk space. Without it, no prune frees input.
//!
//! A snapshot holds the graph of whichever epoch a prune selects, so the reserve is that for the largest
//! graph since the committed snapshot.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use gyre_model::{Epoch, EventFormat};
use gyre_protocol::control::{ClusterView, EncodedSummary};

use super::HistoryAccess;
use crate::social::decode_summary;

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// The size of a target in a sorted batch, and that of a source, if ids are random.
const BYTES_PER_TARGET: u64 = 8;
const BYTES_PER_SOURCE: u64 = 7;

/// The parts pass through the two files of the write-ahead log, which may first grow to this size.
const MAX_WAL_BYTES: u64 = 64 << 20;

/// The stored summaries from which a node learns the sizes before its start.
const SAMPLE_COUNT: u64 = 64;

/// A size that is less than this fraction below the previous one counts as equal.
const SIZE_PRECISION_DIVISOR: u64 = 64;

/// The sizes of snapshots that no later epoch's reaches, with their last epochs in ascending order.
#[derive(Default)]
struct PeakSizes(VecDeque<(Epoch, u64)>);

impl PeakSizes {
    fn record_size(&mut self, epoch: Epoch, byte_count: u64) {
        while (self.0.pop_back_if(|(_, size)| *size <= byte_count)).is_some() {}
        match self.0.back_mut() {
            Some((last_epoch, size)) if *size - byte_count < *size / SIZE_PRECISION_DIVISOR => {
                *last_epoch = epoch;
            }
            _ => self.0.push_back((epoch, byte_count)),
        }
    }

    /// Forgets the epochs before `first_epoch`, and returns the largest size of the others.
    fn find_peak_from(&mut self, first_epoch: Epoch) -> u64 {
        while (self.0.pop_front_if(|(epoch, _)| *epoch < first_epoch)).is_some() {}
        self.0.front().map_or(0, |&(_, byte_count)| byte_count)
    }
}

/// Returns the size of a snapshot of the graph that `summary` describes.
fn estimate_graph_bytes(summary: &EncodedSummary) -> Option<u64> {
    let content = decode_summary(summary).ok()?.content;
    let source_count = content.edge_count.min(content.account_count);
    Some(content.edge_count * BYTES_PER_TARGET + source_count * BYTES_PER_SOURCE)
}

impl HistoryAccess {
    /// Keeps the estimate of the local Log service current.
    pub(super) async fn update_snapshot_reserve(self: Arc<Self>) {
        let (mut sizes, mut has_sampled) = (PeakSizes::default(), false);
        loop {
            let epoch = self.epochs.get_last_announced().map(|it| it.epoch);
            if let Some(view) = self.node.get_view()
                && let Some(mut byte_count) = self.estimate_snapshot_bytes().await
            {
                let is_graph = matches!(self.jobs.get_event_format(), EventFormat::Social)
                    && self.has_snapshots(&view).await == Some(true);
                let graph_epoch = epoch.filter(|_| is_graph);
                if let Some(epoch) = graph_epoch {
                    sizes.record_size(epoch, byte_count);
                    byte_count = byte_count.max(sizes.find_peak_from(view.get_first_log_epoch()));
                }
                (self.node).set_snapshot_estimate(byte_count + byte_count.min(MAX_WAL_BYTES));
                if let Some(epoch) = graph_epoch.filter(|_| !has_sampled)
                    && let Some(sampled_sizes) = self.sample_sizes(&view, epoch).await
                {
                    (sizes, has_sampled) = (sampled_sizes, true);
                    continue;
                }
            }
            tokio::time::sleep(UPDATE_INTERVAL).await;
        }
    }

    /// Returns the sizes of evenly spaced epochs from the committed snapshot of `view` through `last_epoch`.
    async fn sample_sizes(&self, view: &ClusterView, last_epoch: Epoch) -> Option<PeakSizes> {
        let mut epoch = view
            .get_first_log_epoch()
            .max(view.get_first_summary_epoch());
        let step = last_epoch.saturating_sub(epoch) / SAMPLE_COUNT + 1;
        let mut sizes = PeakSizes::default();
        while epoch <= last_epoch {
            let summaries = self
                .node
                .get_summaries(epoch, last_epoch, step)
                .await
                .ok()?;
            epoch = summaries.last()?.epoch + step;
            for summary in &summaries {
                // The size may have lasted until the next sample.
                let byte_count = estimate_graph_bytes(summary).unwrap_or(0);
                sizes.record_size((summary.epoch + step - 1).min(last_epoch), byte_count);
            }
        }
        Some(sizes)
    }

    /// Returns the size of a snapshot of the last complete epoch, or `None` while that is unknown.
    pub(super) async fn estimate_snapshot_bytes(&self) -> Option<u64> {
        let view = self.node.get_view()?;
        if !matches!(self.jobs.get_event_format(), EventFormat::Social) {
            return Some(view.input_snapshot?.byte_count);
        }
        let byte_count = estimate_graph_bytes(&self.epochs.get_last_announced()?)?;
        Some(match self.has_snapshots(&view).await? {
            true => byte_count,
            false => 0,
        })
    }

    /// Returns whether the active job enables snapshots, or `None` while that is unknown.
    async fn has_snapshots(&self, view: &ClusterView) -> Option<bool> {
        let window_epochs = self.jobs.find_window(view, view.get_current_job_version());
        Some(window_epochs.await.ok()?? < Epoch::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peak_lasts_until_its_epochs_are_covered_and_a_slow_decline_takes_few_entries() {
        let mut sizes = PeakSizes::default();
        for (epoch, byte_count) in [(1, 500), (2, 9000), (3, 100), (4, 2000), (5, 0)] {
            sizes.record_size(epoch, byte_count);
        }
        let peaks = [0, 2, 3, 5, 6].map(|epoch| sizes.find_peak_from(epoch));
        assert_eq!(peaks, [9000, 9000, 2000, 0, 0]);
        (0..100_000).for_each(|epoch| sizes.record_size(epoch, 200_000 - epoch));
        assert!(sizes.0.len() < 50, "{}", sizes.0.len());
    }
}
