//! The input state, advanced one epoch at a time.

use std::borrow::Borrow;
use std::collections::{BTreeSet, VecDeque};

use gyre_model::{
    AccountId, Epoch, Event, JobSettings, Summary, SummaryContent, ViewCatalog, ViewDefinition,
};

use crate::chunk::EventChunk;
use crate::communities::Communities;
use crate::graph::GraphBuilder;
use crate::rank::{choose_scale_and_units, compute_rank_units};
use crate::results::Results;
use crate::trending::{MentionSource, Trending};
use crate::views::ViewResult;

/// A single-machine run. Epoch 0 is open at first.
///
/// Applying and finishing an epoch costs time in proportion to its events, so epochs whose
/// results are not needed are cheap.
pub struct Reference {
    settings: JobSettings,
    graph: GraphBuilder,
    seeds: BTreeSet<AccountId>,
    window: VecDeque<Vec<MentionSource>>,
    open_epoch: Epoch,
    open_mentions: Vec<MentionSource>,
    /// The latest events, which no other field reflects yet.
    open_chunk: EventChunk,
    open_event_count: u64,
    /// The `event_count`, `edge_count` and `units_per_seed` of the last finished epoch.
    finished_counts: SummaryContent,
    /// The value that the open epoch keeps if it is inside the band.
    seed_scale: u64,
    catalog: ViewCatalog,
}

impl Reference {
    /// Creates a run without any input.
    pub fn new(settings: &JobSettings) -> Self {
        Self {
            settings: settings.clone(),
            graph: GraphBuilder::new(),
            seeds: BTreeSet::new(),
            window: VecDeque::new(),
            open_epoch: 0,
            open_mentions: Vec::new(),
            open_chunk: EventChunk::default(),
            open_event_count: 0,
            finished_counts: SummaryContent::default(),
            seed_scale: 0,
            catalog: ViewCatalog::default(),
        }
    }

    /// Returns the epoch that [`Self::apply_event`] adds to.
    pub fn open_epoch(&self) -> Epoch {
        self.open_epoch
    }

    /// Adds `event` to the open epoch, after its earlier events.
    pub fn apply_event(&mut self, event: &Event) {
        self.open_chunk.push_event(event);
        if self.open_chunk.event_count() == EventChunk::PREFERRED_EVENT_COUNT {
            self.close_chunk();
        }
    }

    /// Adds the events of `chunk` to the open epoch, after its earlier events.
    pub fn apply_chunk(&mut self, chunk: EventChunk) {
        self.close_chunk();
        self.open_chunk = chunk;
        self.close_chunk();
    }

    /// Defines the views from the open epoch on, unless a later version of `catalog` does.
    pub fn apply_catalog(&mut self, catalog: ViewCatalog) {
        if catalog.version > self.catalog.version {
            self.catalog = catalog;
        }
    }

    fn close_chunk(&mut self) {
        if self.open_chunk.event_count() == 0 {
            return;
        }
        let mut chunk = std::mem::take(&mut self.open_chunk);
        self.open_event_count += chunk.event_count();
        self.open_mentions.extend(chunk.take_mentions());
        self.graph
            .push_changes(chunk.edge_changes, &chunk.deletions);
        for (account, is_seed) in chunk.seed_changes {
            if is_seed {
                self.seeds.insert(account);
            } else {
                self.seeds.remove(&account);
            }
        }
    }

    /// Closes the open epoch, opens the next, and returns the closed one.
    pub fn finish_epoch(&mut self) -> Epoch {
        self.close_chunk();
        let counts = &mut self.finished_counts;
        counts.event_count = std::mem::take(&mut self.open_event_count);
        counts.edge_count = self.graph.count_edges();
        let has_previous_scale = self.open_epoch > self.settings.rank.scale_epoch.unwrap_or(0);
        let previous_scale = if has_previous_scale {
            self.seed_scale
        } else {
            0
        };
        (self.seed_scale, counts.units_per_seed) = choose_scale_and_units(
            &self.settings.rank,
            previous_scale,
            counts.edge_count,
            self.seeds.len() as u64,
        );
        self.window
            .push_back(std::mem::take(&mut self.open_mentions));
        if self.window.len() as u64 > self.settings.trending.window_epochs {
            self.window.pop_front();
        }
        self.open_epoch += 1;
        self.open_epoch - 1
    }

    /// Applies `events` in order, finishes the open epoch and returns it.
    pub fn apply_epoch(&mut self, events: impl IntoIterator<Item: Borrow<Event>>) -> Epoch {
        events
            .into_iter()
            .for_each(|event| self.apply_event(event.borrow()));
        self.finish_epoch()
    }

    /// Computes all results of the last finished epoch from scratch.
    ///
    /// # Panics
    ///
    /// Panics unless an epoch is finished and the open epoch has no events.
    pub fn compute_results(&mut self) -> Results {
        let mut results = self.compute_without_index(|results| results);
        results.graph = self.graph.take_snapshot(&[]);
        let views = (self.catalog.views.iter()).map(|view| self.compute_view(&results, view));
        results.views = views.collect();
        results
    }

    /// Computes the view with the valid `definition`. `results` must be those of the last finished epoch.
    pub fn compute_view(&self, results: &Results, definition: &ViewDefinition) -> ViewResult {
        let mut view = ViewResult::compute(results, definition);
        view.add_topics(&self.window, self.settings.trending.top_k);
        view
    }

    /// Computes only the summary of [`Self::compute_results`], which takes less memory.
    pub fn compute_summary(&mut self) -> Summary {
        self.compute_without_index(|results| results.summary)
    }

    /// Computes results that cannot look up an account. What `select` drops of them is freed before the
    /// index of accounts is rebuilt.
    fn compute_without_index<T>(&mut self, select: impl FnOnce(Results) -> T) -> T {
        self.close_chunk();
        assert!(
            self.open_epoch > 0 && self.open_event_count == 0,
            "call finish_epoch first: open_epoch {} has {} events",
            self.open_epoch,
            self.open_event_count,
        );
        let top_k = self.settings.trending.top_k;
        let units_per_seed = self.finished_counts.units_per_seed;
        let seeds: Vec<_> = self.seeds.iter().copied().collect();
        let graph = self.graph.take_snapshot(&seeds);
        let communities = Communities::compute(&graph);
        let trending = Trending::compute(&self.window, top_k, |authors| {
            communities.list_names(&graph, authors)
        });
        let find_seed =
            |&seed: &AccountId| graph.find_vertex(seed).expect("every seed is a vertex");
        let seed_vertices: Vec<_> = seeds.iter().map(find_seed).collect();
        drop(graph);
        self.graph.compute_without_index(|graph| {
            let mut results = Results {
                summary: Summary::new(self.open_epoch - 1, self.finished_counts.clone()),
                seed_scale: self.seed_scale,
                rank_units: compute_rank_units(
                    &graph,
                    &seed_vertices,
                    units_per_seed,
                    &self.settings.rank,
                ),
                graph,
                degrees: Default::default(),
                seeds,
                communities,
                trending,
                state_digests: Default::default(),
                views: Vec::new(),
            };
            results.complete_summary(top_k);
            select(results)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_does_not_allocate_degrees() {
        let mut reference = Reference::new(&JobSettings::default());
        reference.apply_epoch([Event::Follow {
            source: 2,
            target: 1,
        }]);
        let results = reference.compute_results();
        assert_eq!(results.summary().content.top_communities[0].size, 2);
        assert!(results.degrees.get().is_none());
    }
}
