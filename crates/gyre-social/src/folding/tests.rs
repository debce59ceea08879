//! The merge against sets that apply the events in order.

use std::collections::BTreeSet;
use std::mem::replace;

use gyre_model::ViewRule;
use rand::prelude::*;

use super::*;

type MemoryStore = BTreeMap<u64, Bytes>;

fn encode_events(events: impl IntoIterator<Item = GraphEvent>) -> Vec<u8> {
    let mut writer = BatchWriter::new();
    events
        .into_iter()
        .for_each(|event| writer.push_graph_event(event));
    writer.finish()
}

/// The outcome of applying events in order.
#[derive(Debug, Default, PartialEq)]
struct Graph {
    edges: BTreeSet<(AccountId, AccountId)>,
    seeds: BTreeSet<AccountId>,
    catalog: ViewCatalog,
}

impl Graph {
    fn apply_event(&mut self, event: GraphEvent) {
        match event {
            GraphEvent::Follow { source, target } => _ = self.edges.insert((source, target)),
            GraphEvent::Unfollow { source, target } => _ = self.edges.remove(&(source, target)),
            GraphEvent::AddSeed { source } => _ = self.seeds.insert(source),
            GraphEvent::RemoveSeed { source } => _ = self.seeds.remove(&source),
            GraphEvent::DeleteAccount { source } => {
                (self.edges).retain(|edge| edge.0 != source && edge.1 != source);
                self.seeds.remove(&source);
            }
        }
    }

    /// Reads a snapshot, which may hold no removal and only one catalog.
    fn from_snapshot(payloads: impl IntoIterator<Item = Bytes>) -> Self {
        let mut graph = Self::default();
        for payload in payloads {
            match ViewCatalog::from_payload(&payload) {
                Some(catalog) => assert_eq!(replace(&mut graph.catalog, catalog).version, 0),
                None => assert!(open_batch(&payload).is_sorted()),
            }
            (open_batch(&payload).graph_events()).for_each(|event| graph.apply_event(event));
        }
        graph
    }
}

/// Returns random batches in the order of the log, two for each position, and their outcome.
fn generate_log(seed: u64) -> (Vec<(u64, Vec<u8>)>, Graph) {
    let (mut random, mut graph) = (StdRng::seed_from_u64(seed), Graph::default());
    let mut generate_payload = || {
        if random.random_ratio(1, 40) {
            let rule = random
                .random_bool(0.5)
                .then(|| ViewRule::new("in_degree > 0"));
            graph.catalog.replace_rule("view", rule);
            return graph.catalog.encode_payload();
        }
        encode_events((0..random.random_range(0..20)).map(|_| {
            let [source, target] = [(); 2].map(|()| mix(random.random_range(0..seed / 8 + 2)));
            let event = match random.random_range(seed % 2..40) {
                0 => GraphEvent::DeleteAccount { source },
                1..5 => GraphEvent::AddSeed { source },
                5..8 => GraphEvent::RemoveSeed { source },
                8..26 => GraphEvent::Follow { source, target },
                _ => GraphEvent::Unfollow { source, target },
            };
            graph.apply_event(event);
            event
        }))
    };
    let batches = Vec::from_iter((0..120).map(|index| (index / 2, generate_payload())));
    (batches, graph)
}

#[test]
fn shards_that_receive_partitions_in_any_order_give_the_final_graph() {
    const SHARD_COUNT: usize = 2;
    for seed in 0..400 {
        let (batches, expected_graph) = generate_log(seed);
        let mut random = StdRng::seed_from_u64(seed);
        let merge_shard = |shard: usize| {
            // The batches of each partition, with the last one first.
            let mut partitions = [const { Vec::new() }; 3];
            for (position, payload) in batches.iter().rev() {
                let payload = GraphFolding
                    .shard_payload(payload, shard..shard + 1, SHARD_COUNT)
                    .remove(0);
                partitions[*position as usize % 3].extend(payload.map(|bytes| (*position, bytes)));
            }
            let (mut merger, mut store) = (GraphMerger::new(1 << (seed % 13)), MemoryStore::new());
            while let Some(frontier) = (partitions.iter())
                .filter_map(|batches| Some(batches.last()?.0))
                .min()
            {
                assert!(run_merger(&mut merger, Some(frontier), &mut store).is_empty());
                if let Some((position, payload)) = partitions[random.random_range(0..3)].pop() {
                    merger.push_payload(&payload, position);
                }
            }
            let payloads = run_merger(&mut merger, None, &mut store);
            assert!(store.is_empty());
            payloads
        };
        let graph = Graph::from_snapshot((0..SHARD_COUNT).flat_map(merge_shard));
        assert_eq!(graph, expected_graph, "seed {seed}");
    }
}

#[test]
fn compactors_of_the_lasting_events_give_the_final_graph() {
    for seed in 0..200 {
        let (batches, expected_graph) = generate_log(seed);
        let mut compactors = [(); 3].map(|()| {
            Box::new(Compactor {
                merger: GraphMerger::new(1 << (seed % 13)),
                store: MemoryStore::new(),
            })
        });
        let payloads = batches.into_iter().map(|(_, payload)| payload.into());
        for payload in payloads.filter_map(|payload| select_graph_events(&payload)) {
            GraphFolding.split_batch(&payload, &mut |key, event| {
                for (index, compactor) in (0..).zip(&mut compactors) {
                    if key.is_none_or(|key| key % 3 == index) {
                        compactor.push_event(event);
                    }
                }
            });
        }
        let payloads = compactors.into_iter().flat_map(InputCompactor::finish);
        assert_eq!(
            Graph::from_snapshot(payloads),
            expected_graph,
            "seed {seed}"
        );
    }
}

#[test]
fn runs_do_not_grow_with_the_length_of_the_input() {
    let (mut merger, mut store) = (GraphMerger::new(3200), MemoryStore::new());
    for position in 0..2000_u64 {
        let events = (100 * position..100 * position + 100).flat_map(|index| {
            let (source, expired_source) = (mix(index + 1000), mix(index));
            [
                GraphEvent::Follow { source, target: 1 },
                GraphEvent::Unfollow {
                    source: expired_source,
                    target: 1,
                },
            ]
        });
        merger.push_payload(&encode_events(events), position);
        run_merger(&mut merger, Some(position), &mut store);
        let stored_bytes: usize = store.values().map(Bytes::len).sum();
        assert!(
            stored_bytes < 30 * 1000,
            "{stored_bytes} bytes for 1,000 edges"
        );
    }
}

#[test]
fn more_runs_than_the_fan_in_give_full_payloads() {
    let (mut merger, mut store) = (GraphMerger::new(0), MemoryStore::new());
    let mut edges = Vec::from_iter((0..300_000).map(|index| (mix(index / 200), index)));
    for list in edges.chunks(200) {
        for payload in GraphFolding
            .shard_payload(&encode_sorted_batch(list, &[]), 0..3, 3)
            .iter()
            .flatten()
        {
            merger.push_payload(payload, 0);
        }
        run_merger(&mut merger, Some(0), &mut store);
    }
    edges.sort_unstable();
    let chunks = edges.chunks(merger::PAYLOAD_KEYS);
    let expected_payloads = Vec::from_iter(chunks.map(|edges| encode_sorted_batch(edges, &[])));
    assert!(run_merger(&mut merger, None, &mut store) == expected_payloads);
}
