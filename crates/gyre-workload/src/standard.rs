//! One producer's part of the standard stream.
//!
//! Producer `p` of `n` owns the sequence edges and the islands whose index is `p` modulo `n`, so
//! all events of one edge come from one producer.

use std::sync::Arc;

use crate::config::{Mix, WorkloadConfig};
use crate::event::GeneratedEvent;
use crate::graph::{Edge, Graph};
use crate::random::{Interleaving, Random, Side};
use crate::shape::EdgeSequence;
use crate::topics::Topics;

/// One in this many unfollows removes a bridge between communities.
const UNFOLLOWS_PER_BRIDGE: u64 = 25;
const BRIDGE_LIFETIME_SECONDS: u64 = 10;

pub(crate) struct StandardStream {
    graph: Arc<dyn EdgeSequence>,
    producer_index: u64,
    producer_count: u64,
    events_per_second: u64,
    edge_events: Interleaving,
    /// Selects among the edge events.
    bridge_events: Interleaving,
    /// Selects among the other edge events.
    unfollows: Interleaving,
    initial_edge_count: u64,
    island_count: u64,
    /// The number of this producer's bridges that exist at once.
    live_bridge_count: u64,
    message_random: Random,
    bridge_random: Random,
    drift_random: Random,
}

impl StandardStream {
    pub fn new(graph: Arc<dyn EdgeSequence>, config: &WorkloadConfig, producer_index: u64) -> Self {
        let Mix {
            follow_count,
            unfollow_count,
        } = config.mix;
        let count_owned = |total| count_congruent(total, producer_index, config.producer_count);
        let island_count = count_owned(graph.get_bridged_graph().map_or(0, Graph::island_count));
        let bridge_count = if island_count == 0 {
            0
        } else {
            unfollow_count / UNFOLLOWS_PER_BRIDGE
        };
        let events_per_lifetime = count_owned(config.events_per_second * BRIDGE_LIFETIME_SECONDS);
        let edge_event_count = follow_count + unfollow_count;
        let random = Random::new(config.random_seed);
        Self {
            producer_index,
            producer_count: config.producer_count,
            events_per_second: config.events_per_second,
            edge_events: Interleaving::new(edge_event_count, Mix::PERIOD),
            bridge_events: Interleaving::new(2 * bridge_count, edge_event_count),
            unfollows: Interleaving::new(
                unfollow_count - bridge_count,
                edge_event_count - 2 * bridge_count,
            ),
            initial_edge_count: count_owned(graph.prefix_length()),
            island_count,
            live_bridge_count: (events_per_lifetime * bridge_count / Mix::PERIOD)
                .min(island_count / 2)
                .max(1),
            message_random: random.derive("messages"),
            bridge_random: random.derive("bridges"),
            drift_random: random.derive("drift"),
            graph,
        }
    }

    pub fn get_event(&self, index: u64) -> GeneratedEvent {
        match self.edge_events.split(index) {
            Side::Remaining(_) => self.get_message(index),
            Side::Selected(index) => match self.bridge_events.split(index) {
                Side::Selected(index) => self.get_bridge_event(index),
                Side::Remaining(index) => match self.unfollows.split(index) {
                    Side::Selected(index) => GeneratedEvent::Unfollow(self.get_edge(index)),
                    Side::Remaining(index) => {
                        GeneratedEvent::Follow(self.get_edge(self.initial_edge_count + index))
                    }
                },
            },
        }
    }

    /// Maps an index among this producer's items to the index among all producers' items.
    pub fn to_global_index(&self, index: u64) -> u64 {
        index * self.producer_count + self.producer_index
    }

    fn get_edge(&self, index: u64) -> Edge {
        self.graph.get_sequence_edge(self.to_global_index(index))
    }

    /// Adds `live_bridge_count` bridges, then alternately removes the oldest and adds one.
    fn get_bridge_event(&self, index: u64) -> GeneratedEvent {
        let graph =
            (self.graph.get_bridged_graph()).expect("only a graph with islands has bridges");
        let get_bridge = |ordinal: u64| {
            let island_index = self.to_global_index(ordinal % self.island_count);
            graph.get_bridge(
                island_index,
                self.bridge_random
                    .derive_indexed(self.to_global_index(ordinal)),
            )
        };
        match index.checked_sub(self.live_bridge_count) {
            None => GeneratedEvent::Follow(get_bridge(index)),
            Some(step) if step % 2 == 0 => GeneratedEvent::Unfollow(get_bridge(step / 2)),
            Some(step) => GeneratedEvent::Follow(get_bridge(self.live_bridge_count + step / 2)),
        }
    }

    fn get_message(&self, index: u64) -> GeneratedEvent {
        let global_index = self.to_global_index(index);
        let random = self.message_random.derive_indexed(global_index);
        let edge_event_count = self.edge_events.count_selected(global_index);
        let follow_count = edge_event_count - self.unfollows.count_selected(edge_event_count);
        let author = self
            .graph
            .sample_author(self.graph.prefix_length() + follow_count, random);
        let elapsed_ms = global_index * 1000 / self.events_per_second;
        GeneratedEvent::Message(
            author,
            Topics::sample(random, elapsed_ms, self.drift_random),
        )
    }
}

/// Returns how many of `0..total` are congruent to `residue` modulo `modulus`.
pub(crate) fn count_congruent(total: u64, residue: u64, modulus: u64) -> u64 {
    total.saturating_sub(residue).div_ceil(modulus)
}
