//! The input state, advanced one epoch at a time.

use std::borrow::Borrow;
use std::collections::{BTreeSet, VecDeque};

use gyre_model::{AccountId, Epoch, Event, JobSettings, Summary, SummaryContent};

use crate::communities::Communities;
use crate::edge_set::{Edge, EdgeSet};
use crate::graph::Graph;
use crate::rank::{choose_units_per_seed, compute_rank_units};
use crate::results::Results;
use crate::trending::{EpochMessages, Trending};

/// A single-machine run. Epoch 0 is open at first.
///
/// Applying and finishing an epoch costs time in proportion to its events, so epochs whose
/// results are not needed are cheap.
pub struct Reference {
    settings: JobSettings,
    edges: EdgeSet,
    seeds: BTreeSet<AccountId>,
    window: VecDeque<EpochMessages>,
    open_epoch: Epoch,
    open_messages: EpochMessages,
    open_event_count: u64,
    /// The `event_count`, `edge_count` and `units_per_seed` of the last finished epoch.
    finished_counts: SummaryContent,
}

impl Reference {
    /// Creates a run without any input.
    pub fn new(settings: &JobSettings) -> Self {
        Self {
            settings: settings.clone(),
            edges: EdgeSet::new(),
            seeds: BTreeSet::new(),
            window: VecDeque::new(),
            open_epoch: 0,
            open_messages: EpochMessages::default(),
            open_event_count: 0,
            finished_counts: SummaryContent::default(),
        }
    }

    /// Returns the epoch that [`Self::apply_event`] adds to.
    pub fn open_epoch(&self) -> Epoch {
        self.open_epoch
    }

    /// Adds `event` to the open epoch, after its earlier events.
    pub fn apply_event(&mut self, event: &Event) {
        self.open_event_count += 1;
        match *event {
            Event::Follow { source, target } => {
                self.edges.set_presence(Edge { source, target }, true)
            }
            Event::Unfollow { source, target } => {
                self.edges.set_presence(Edge { source, target }, false)
            }
            Event::Message { source, ref topics } => self.open_messages.add_message(source, topics),
            Event::AddSeed { source } => _ = self.seeds.insert(source),
            Event::RemoveSeed { source } => _ = self.seeds.remove(&source),
        }
    }

    /// Closes the open epoch, opens the next, and returns the closed one.
    pub fn finish_epoch(&mut self) -> Epoch {
        let counts = &mut self.finished_counts;
        counts.event_count = std::mem::take(&mut self.open_event_count);
        counts.edge_count = self.edges.commit();
        counts.units_per_seed = choose_units_per_seed(
            &self.settings.rank,
            counts.units_per_seed,
            counts.edge_count,
            self.seeds.len() as u64,
        );
        self.window
            .push_back(std::mem::take(&mut self.open_messages));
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
        assert!(
            self.open_epoch > 0 && self.open_event_count == 0,
            "call finish_epoch first: open_epoch {} has {} events",
            self.open_epoch,
            self.open_event_count,
        );
        let top_k = self.settings.trending.top_k;
        let units_per_seed = self.finished_counts.units_per_seed;
        let graph = Graph::new(&self.edges.collect_shards(), &self.seeds);
        let communities = Communities::compute(&graph);
        let rank_units =
            compute_rank_units(&graph, &self.seeds, units_per_seed, &self.settings.rank);
        let trending = Trending::compute(&self.window, top_k, |author| {
            communities.get_name(&graph, author)
        });
        let summary = Summary::new(self.open_epoch - 1, self.finished_counts.clone());
        let seeds = self.seeds.iter().copied().collect();
        let mut results = Results {
            summary,
            graph,
            seeds,
            communities,
            rank_units,
            trending,
        };
        results.complete_summary(top_k);
        results
    }

    /// Computes the summary of the last finished epoch; see [`Self::compute_results`].
    pub fn compute_summary(&mut self) -> Summary {
        self.compute_results().summary
    }
}
