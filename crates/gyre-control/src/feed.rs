//! A node's copy of the metadata group's recent output: the view and the latest summaries.

use std::collections::VecDeque;
use std::sync::Arc;

use gyre_protocol::Epoch;
use gyre_protocol::control::{
    ClusterView, EncodedSummary, FeedPosition, Update, ViewDelta, count_epochs, limit_summaries,
};

/// Older summaries are read from the metadata group's log.
const MAX_CACHED_SUMMARIES: usize = 1024;

/// A child that is further behind skips epochs, and fetches them only if a client asks.
const MAX_SUMMARIES_PER_UPDATE: usize = 64;

/// A node that is further behind than the cached deltas gets the whole view. Its size grows with the
/// cluster, and so does the cache.
const MIN_DELTA_CACHE_LENGTH: usize = 16;
const NODES_PER_CACHED_DELTA: usize = 4;

/// Holds only committed facts, so it accepts them from any source and in any order.
pub(super) struct MetadataFeed {
    view: Arc<ClusterView>,
    /// The deltas that led to `view`, oldest first.
    deltas: VecDeque<Arc<ViewDelta>>,
    /// Consecutive summaries that end with the latest known. All of them fit in one message.
    summaries: VecDeque<EncodedSummary>,
}

impl MetadataFeed {
    pub fn new(view: Arc<ClusterView>) -> Self {
        Self {
            view,
            deltas: VecDeque::new(),
            summaries: VecDeque::new(),
        }
    }

    pub fn view(&self) -> &Arc<ClusterView> {
        &self.view
    }

    pub fn latest_summary(&self) -> Option<&EncodedSummary> {
        self.summaries.back()
    }

    pub fn complete_epoch(&self) -> Option<Epoch> {
        self.latest_summary().map(|summary| summary.epoch)
    }

    pub fn position(&self) -> FeedPosition {
        FeedPosition {
            view_version: self.view.version,
            next_epoch: count_epochs(self.complete_epoch()),
        }
    }

    /// Returns the summary of `epoch` if it is cached.
    pub fn get_summary(&self, epoch: Epoch) -> Option<&EncodedSummary> {
        let index = epoch.checked_sub(self.summaries.front()?.epoch)?;
        self.summaries.get(usize::try_from(index).ok()?)
    }

    /// Returns the last summary sealed at or before `time` if it is cached.
    pub fn find_summary_at(&self, time: u64) -> Option<&EncodedSummary> {
        let count = self
            .summaries
            .partition_point(|summary| summary.sealed_at <= time);
        self.summaries.get(count.checked_sub(1)?)
    }

    /// Adopts `view` if it is newer.
    pub fn record_view(&mut self, view: &Arc<ClusterView>) {
        if view.version > self.view.version {
            self.view = Arc::clone(view);
            self.deltas.clear();
        }
    }

    /// Applies `delta` if it starts from the current view.
    pub fn record_delta(&mut self, delta: Arc<ViewDelta>) {
        if delta.base_version() != self.view.version {
            return;
        }
        delta.apply_to(Arc::make_mut(&mut self.view));
        self.deltas.push_back(delta);
        let max_length = MIN_DELTA_CACHE_LENGTH.max(self.view.nodes.len() / NODES_PER_CACHED_DELTA);
        self.deltas
            .drain(..self.deltas.len().saturating_sub(max_length));
    }

    /// Adopts `summary` if it is newer than the latest.
    pub fn record_summary(&mut self, summary: EncodedSummary) {
        let next_epoch = self.position().next_epoch;
        if summary.epoch < next_epoch {
            return;
        }
        if summary.epoch > next_epoch {
            self.summaries.clear();
        }
        self.summaries.push_back(summary);
        let newest_summaries = self.summaries.iter().rev().take(MAX_CACHED_SUMMARIES);
        let kept_count = limit_summaries(newest_summaries, |summary| &summary.payload).count();
        self.summaries.drain(..self.summaries.len() - kept_count);
    }

    /// Adopts `view`, and applies `deltas`, as far as they are newer.
    pub fn record_view_changes(
        &mut self,
        view: Option<Arc<ClusterView>>,
        deltas: Vec<Arc<ViewDelta>>,
    ) {
        view.inspect(|view| self.record_view(view));
        deltas
            .into_iter()
            .for_each(|delta| self.record_delta(delta));
    }

    /// Returns the deltas from `view_version` to the current view, if all of them are cached.
    pub fn list_deltas_since(&self, view_version: u64) -> Option<Vec<Arc<ViewDelta>>> {
        let missing_count = self.view.version.saturating_sub(view_version) as usize;
        let first_index = self.deltas.len().checked_sub(missing_count)?;
        Some(self.deltas.range(first_index..).cloned().collect())
    }

    pub fn record_update(&mut self, update: Update) {
        self.record_view_changes(update.view, update.view_deltas);
        // An earlier update was lost. A summary must not overtake the view that names its job version.
        if self.view.version < update.view_version {
            return;
        }
        for summary in update.summaries {
            self.record_summary(summary);
        }
    }

    /// Returns an update, without a root, that brings a node at `position` to this node's position.
    pub fn build_update(&self, position: FeedPosition) -> Update {
        let mut update = Update {
            view_version: self.view.version,
            ..Update::default()
        };
        match self.list_deltas_since(position.view_version) {
            Some(deltas) => update.view_deltas = deltas,
            None => update.view = Some(Arc::clone(&self.view)),
        }
        let missing_summary_count = self
            .position()
            .next_epoch
            .saturating_sub(position.next_epoch) as usize;
        let first_index = self
            .summaries
            .len()
            .saturating_sub(missing_summary_count.min(MAX_SUMMARIES_PER_UPDATE));
        update
            .summaries
            .extend(self.summaries.range(first_index..).cloned());
        update
    }
}
