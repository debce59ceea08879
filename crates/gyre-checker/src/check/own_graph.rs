//! The results for the recorder's accounts, which are few enough to compute in every epoch.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use gyre_model::{AccountId, Epoch, Event, JobSettings, Summary, TrendingSettings, ViewDefinition};
use gyre_reference::{Reference, Results, ViewResult};

use crate::history::OWN_ACCOUNTS;

/// Returns the source of `event` if it is one of [`OWN_ACCOUNTS`].
pub(super) fn get_own_source(event: &Event) -> Option<AccountId> {
    let (Event::Follow { source, .. }
    | Event::Unfollow { source, .. }
    | Event::Message { source, .. }
    | Event::AddSeed { source }
    | Event::RemoveSeed { source }
    | Event::DeleteAccount { source }) = *event;
    OWN_ACCOUNTS.contains(&source).then_some(source)
}

/// The edges, seeds and messages of [`OWN_ACCOUNTS`].
#[derive(Default)]
pub(super) struct OwnGraph {
    edges: BTreeSet<(AccountId, AccountId)>,
    pub seeds: BTreeSet<AccountId>,
    topics_by_author: HashMap<AccountId, Vec<(Epoch, String)>>,
}

impl OwnGraph {
    /// Applies `event` of `epoch`, unless it belongs to another client.
    pub fn apply_event(&mut self, epoch: Epoch, event: &Event) {
        let Some(source) = get_own_source(event) else {
            return;
        };
        match *event {
            Event::Follow { target, .. } if target == source => {}
            Event::Follow { target, .. } => _ = self.edges.insert((source, target)),
            Event::Unfollow { target, .. } => _ = self.edges.remove(&(source, target)),
            Event::AddSeed { .. } => _ = self.seeds.insert(source),
            Event::RemoveSeed { .. } => _ = self.seeds.remove(&source),
            Event::DeleteAccount { .. } => {
                self.edges
                    .retain(|edge| edge.0 != source && edge.1 != source);
                self.seeds.remove(&source);
            }
            Event::Message { ref topics, .. } => self
                .topics_by_author
                .entry(source)
                .or_default()
                .extend(topics.iter().map(|topic| (epoch, topic.clone()))),
        }
    }

    pub fn list_members(&self, account: AccountId) -> BTreeSet<AccountId> {
        let mut members = BTreeSet::from([account]);
        while let Some(&(source, target)) = self
            .edges
            .iter()
            .find(|(source, target)| members.contains(source) != members.contains(target))
        {
            members.extend([source, target]);
        }
        members
    }

    pub fn list_followers(&self, account: AccountId) -> BTreeSet<AccountId> {
        let edges = self.edges.iter().filter(|edge| edge.1 == account);
        edges.map(|edge| edge.0).collect()
    }

    pub fn list_following(&self, account: AccountId) -> BTreeSet<AccountId> {
        let edges = self.edges.iter().filter(|edge| edge.0 == account);
        edges.map(|edge| edge.1).collect()
    }

    /// Returns the top topics of `members` with their counts. `epoch` is the last applied one.
    pub fn compute_trending(
        &self,
        members: &BTreeSet<AccountId>,
        epoch: Epoch,
        settings: &TrendingSettings,
    ) -> Vec<(&str, u64)> {
        let mut counts = BTreeMap::new();
        let topics = members
            .iter()
            .filter_map(|member| self.topics_by_author.get(member));
        for (message_epoch, topic) in topics.flatten() {
            if epoch - message_epoch < settings.window_epochs {
                *counts.entry(topic.as_str()).or_default() += 1;
            }
        }
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|&(_, count)| Reverse(count));
        counts.truncate(settings.top_k);
        counts
    }

    /// Returns a run whose only epoch has the edges, the seeds and `messages`. No edge enters
    /// [`OWN_ACCOUNTS`], so their ranks depend on the rest of the graph only through `units_per_seed`.
    fn build_reference(
        &self,
        settings: &JobSettings,
        units_per_seed: u64,
        messages: impl Iterator<Item = Event>,
    ) -> Reference {
        let mut settings = settings.clone();
        settings.rank.units_per_seed = Some(units_per_seed);
        let mut reference = Reference::new(&settings);
        let edges = self.edges.iter();
        let follows = edges.map(|&(source, target)| Event::Follow { source, target });
        let seeds = self.seeds.iter().map(|&source| Event::AddSeed { source });
        reference.apply_epoch(follows.chain(seeds).chain(messages));
        reference
    }

    pub fn compute_ranks(&self, settings: &JobSettings, units_per_seed: u64) -> Results {
        (self.build_reference(settings, units_per_seed, std::iter::empty())).compute_results()
    }

    /// Computes the groups of [`OWN_ACCOUNTS`] in `view` at the epoch of `summary`, the last applied one.
    pub fn compute_view(
        &self,
        settings: &JobSettings,
        summary: &Summary,
        view: &ViewDefinition,
    ) -> ViewResult {
        let messages = self.topics_by_author.iter().flat_map(|(&source, topics)| {
            let topics = (topics.iter())
                .filter(|(epoch, _)| summary.epoch - epoch < settings.trending.window_epochs);
            topics.map(move |(_, topic)| Event::Message {
                source,
                topics: vec![topic.clone()],
            })
        });
        let mut reference =
            self.build_reference(settings, summary.content.units_per_seed, messages);
        let results = reference.compute_results();
        reference.compute_view(&results, view)
    }
}
