//! Turns the workload into the differences that differential dataflow takes.
//!
//! None of this is timed. It spares the peer work that Gyre does: parsing, dropping repeated
//! follows, tracking `units_per_seed`, and comparing topics as text.

use gyre_model::{Event, fnv1a_64};
use gyre_workload::Workload;
use hashbrown::HashMap;
use rayon::prelude::*;

/// A topic's position among all topics in byte order.
pub type TopicIndex = u32;

/// The effective changes of one epoch.
#[derive(Default)]
pub struct EpochChanges {
    pub event_count: usize,
    pub edges: Vec<((u64, u64), i64)>,
    /// The change of each seed's initial mass.
    pub seeds: Vec<(u64, i64)>,
    pub mentions: Vec<(u64, TopicIndex)>,
}

/// The whole input of a run.
pub struct Input {
    pub initial_edges: Vec<(u64, u64)>,
    /// From epoch 0.
    pub epochs: Vec<EpochChanges>,
    pub topic_hashes: Vec<u64>,
}

/// The seeds never change, so their scale is that of epoch 0.
fn compute_units_per_seed(edge_count: u64, seed_count: u64) -> u64 {
    let seed_scale = (1_u64 << 22).div_ceil(seed_count).next_power_of_two();
    (seed_scale * edge_count.max(1 << 20)) >> 20
}

/// Generates epochs 0 to `epoch_count` of a `workload` whose seeds do not change.
pub fn generate_input(workload: &Workload, epoch_count: u64) -> Input {
    let mut initial_edges: Vec<_> = (0..workload.initial_edge_count())
        .into_par_iter()
        .map(|index| workload.get_initial_edge(index))
        .filter(|(source, target)| source != target)
        .collect();
    initial_edges.par_sort_unstable();
    initial_edges.dedup();
    let mut events = vec![Vec::new()];
    events.par_extend(
        (1..=epoch_count)
            .into_par_iter()
            .map(|epoch| workload.generate_epoch(epoch)),
    );

    let mut topics: Vec<&String> = (events.par_iter().flatten())
        .flat_map_iter(|event| match event {
            Event::Message { topics, .. } => &topics[..],
            _ => &[],
        })
        .collect();
    topics.par_sort_unstable();
    topics.dedup();
    let topic_indexes: HashMap<&String, TopicIndex> = topics.iter().copied().zip(0..).collect();

    let seeds: Vec<u64> = workload.seeds().collect();
    let mut presence = HashMap::new();
    let (mut edge_count, mut units_per_seed) = (initial_edges.len() as i64, 0);
    let resolve_epoch = |events: &Vec<Event>| {
        let mut changes = EpochChanges {
            event_count: events.len(),
            ..EpochChanges::default()
        };
        for event in events {
            match *event {
                Event::Follow { source, target } | Event::Unfollow { source, target } => {
                    let (edge, is_follow) =
                        ((source, target), matches!(event, Event::Follow { .. }));
                    let was_present = (presence.insert(edge, is_follow))
                        .unwrap_or_else(|| initial_edges.binary_search(&edge).is_ok());
                    if source != target && was_present != is_follow {
                        let difference = if is_follow { 1 } else { -1 };
                        changes.edges.push((edge, difference));
                        edge_count += difference;
                    }
                }
                Event::Message { source, ref topics } => {
                    let distinct = (0..topics.len())
                        .filter(|&index| !topics[..index].contains(&topics[index]));
                    changes
                        .mentions
                        .extend(distinct.map(|index| (source, topic_indexes[&topics[index]])));
                }
                _ => panic!("the workload must not change its seeds, got {event:?}"),
            }
        }
        let units = compute_units_per_seed(edge_count as u64, seeds.len() as u64);
        if units != units_per_seed {
            changes.seeds = seeds
                .iter()
                .map(|&seed| (seed, units as i64 - units_per_seed as i64))
                .collect();
            units_per_seed = units;
        }
        changes
    };
    let epochs = events.iter().map(resolve_epoch).collect();
    let topic_hashes = topics
        .iter()
        .map(|topic| fnv1a_64(topic.as_bytes()))
        .collect();
    Input {
        initial_edges,
        epochs,
        topic_hashes,
    }
}
