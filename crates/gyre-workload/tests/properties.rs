//! Checks the documented properties of the standard load and the scenarios.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use gyre_model::Event;
use gyre_workload::{Edge, GeneratedEvent, Mix, Scenario, Shape, Workload, WorkloadConfig};

const EDGE_COUNT: u64 = 2_000_000;

fn build_workload(edge_count: u64) -> Workload {
    Workload::new(WorkloadConfig::standard(edge_count)).unwrap()
}

fn count_occurrences<K: Eq + std::hash::Hash>(keys: impl Iterator<Item = K>) -> HashMap<K, u64> {
    let mut counts = HashMap::new();
    keys.for_each(|key| *counts.entry(key).or_default() += 1);
    counts
}

fn sort_descending(values: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable_by(|left, right| right.cmp(left));
    values
}

fn compute_mutual_share(edges: &HashSet<Edge>) -> f64 {
    let is_mutual = |&&(source, target): &&Edge| edges.contains(&(target, source));
    edges.iter().filter(is_mutual).count() as f64 / edges.len() as f64
}

/// Maps each account to a representative of its community.
fn label_communities(edges: impl Iterator<Item = Edge>) -> HashMap<u64, u64> {
    fn find_root(parents: &mut HashMap<u64, u64>, mut account: u64) -> u64 {
        while *parents.entry(account).or_insert(account) != account {
            let grandparent = parents[&parents[&account]];
            parents.insert(account, grandparent);
            account = grandparent;
        }
        account
    }
    let mut parents = HashMap::new();
    for (source, target) in edges {
        let roots = [source, target].map(|account| find_root(&mut parents, account));
        parents.insert(roots[0].max(roots[1]), roots[0].min(roots[1]));
    }
    let accounts: Vec<_> = parents.keys().copied().collect();
    accounts
        .into_iter()
        .map(|account| (account, find_root(&mut parents, account)))
        .collect()
}

#[track_caller]
fn assert_between(value: f64, min: f64, max: f64) {
    assert!(
        (min..=max).contains(&value),
        "{value} is outside {min}..={max}"
    );
}

/// Applies the streams one after another and checks that every edge event changes the graph and
/// that no edge has events from two producers.
fn check_edge_events(workload: &Workload, duration: Duration) {
    let mut edges: HashSet<_> = workload.initial_edges().collect();
    assert_eq!(edges.len() as u64, workload.initial_edge_count());
    assert!(edges.iter().all(|(source, target)| source != target));
    let mut owners = HashMap::new();
    for stream_index in 0..workload.stream_count() {
        let stream = workload.build_stream(stream_index);
        for index in 0..stream.count_due_events(duration) {
            let event = stream.get_event(index);
            let (edge, is_effective) = match event {
                GeneratedEvent::Follow(edge) => (edge, edge.0 != edge.1 && edges.insert(edge)),
                GeneratedEvent::Unfollow(edge) => (edge, edges.remove(&edge)),
                _ => continue,
            };
            assert!(
                is_effective,
                "{event:?} changes nothing in {:?}",
                workload.config()
            );
            assert_eq!(
                *owners.entry(edge).or_insert(stream_index),
                stream_index,
                "{event:?}"
            );
        }
    }
}

#[test]
fn initial_graph_has_the_documented_shape() {
    let workload = build_workload(EDGE_COUNT);
    let edges: HashSet<_> = workload.initial_edges().collect();
    assert_eq!(edges.len() as u64, EDGE_COUNT);
    assert_between(compute_mutual_share(&edges), 0.33, 0.337);

    let labels = label_communities(edges.iter().copied());
    let account_count = labels.len() as f64;
    assert_between(account_count / EDGE_COUNT as f64, 0.0495, 0.0505);
    assert!(
        labels
            .keys()
            .all(|account| (1 << 60..1 << 61).contains(account))
    );
    let sizes = sort_descending(count_occurrences(labels.values()).into_values());
    assert_between(sizes[0] as f64 / account_count, 0.99, 0.998);
    assert!(
        sizes.len() > 150 && sizes[1] > 10,
        "sizes {:?}",
        &sizes[..5]
    );

    let in_degrees =
        sort_descending(count_occurrences(edges.iter().map(|edge| edge.1)).into_values());
    assert_between(in_degrees[0] as f64 / account_count, 0.045, 0.055);
    // The Hill estimator of the exponent, over the top 2% of accounts.
    let tail = &in_degrees[..2000];
    let log_sum: f64 = tail
        .iter()
        .map(|&degree| (degree as f64 / tail[1999] as f64).ln())
        .sum();
    assert_between(1.0 + 2000.0 / log_sum, 2.1, 2.45);

    let out_degrees =
        sort_descending(count_occurrences(edges.iter().map(|edge| edge.0)).into_values());
    assert_between(out_degrees[4] as f64 / account_count, 0.004, 0.006);
    assert!(
        out_degrees[5] < out_degrees[4] * 2 / 3,
        "out_degrees {:?}",
        &out_degrees[..8]
    );

    let seeds: HashSet<_> = workload.seeds().collect();
    assert_eq!(seeds.len(), 100);
    assert!(seeds.iter().all(|seed| labels.contains_key(seed)));
}

#[test]
fn full_scale_graph_has_the_documented_extremes() {
    let workload = build_workload(2_000_000_000);
    let sample: Vec<_> = (0..2_000_000)
        .map(|index| workload.get_initial_edge(index))
        .collect();
    let estimate_degrees = |get_endpoint: fn(&Edge) -> u64| {
        sort_descending(
            count_occurrences(sample.iter().map(get_endpoint))
                .into_values()
                .map(|count| count * 1000),
        )
    };
    assert_between(estimate_degrees(|edge| edge.1)[0] as f64, 4.5e6, 5.5e6);
    let out_degrees = estimate_degrees(|edge| edge.0);
    assert_between(out_degrees[0] as f64, 4e5, 6e5);
    assert_between(out_degrees[4] as f64, 4e5, 6e5);
    // A degree of 5,000 is 5 edges of the sample, plus sampling noise.
    assert!(
        out_degrees[5] < 25_000,
        "out_degrees {:?}",
        &out_degrees[..8]
    );
    assert_eq!(workload.config().events_per_second, 1_500_000);
}

#[test]
fn stream_has_the_documented_shape() {
    let workload = build_workload(EDGE_COUNT);
    let stream = workload.build_stream(0);
    let (mut follows, mut unfollows, mut authors) = (Vec::new(), Vec::new(), Vec::new());
    for index in 0..200_000 {
        match stream.get_event(index) {
            GeneratedEvent::Follow(edge) => follows.push(edge),
            GeneratedEvent::Unfollow(edge) => unfollows.push(edge),
            GeneratedEvent::Message(author, _) => authors.push(author),
            event => panic!("unexpected {event:?}"),
        }
    }
    assert_between(follows.len() as f64, 29_950.0, 30_050.0);
    assert_between(unfollows.len() as f64, 9_950.0, 10_050.0);
    assert_eq!(authors.len(), 160_000);
    assert_between(
        compute_mutual_share(&follows.iter().copied().collect()),
        0.32,
        0.34,
    );

    let degrees = count_occurrences(workload.initial_edges().flat_map(<[u64; 2]>::from));
    let newest_id = *degrees.keys().max().unwrap();
    assert!(follows.iter().filter(|edge| edge.0 > newest_id).count() > 200);
    let degree_sum: u64 = authors
        .iter()
        .filter_map(|author| degrees.get(author))
        .sum();
    let mean_degree = 2.0 * EDGE_COUNT as f64 / degrees.len() as f64;
    assert!(degree_sum as f64 / authors.len() as f64 > 3.0 * mean_degree);

    let labels = label_communities(workload.initial_edges());
    let is_bridge = |edge: &&Edge| {
        labels
            .get(&edge.0)
            .zip(labels.get(&edge.1))
            .is_some_and(|(source, target)| source != target)
    };
    assert!(follows.iter().filter(is_bridge).count() > 300);
    assert!(unfollows.iter().filter(is_bridge).count() > 300);
}

#[test]
fn topics_follow_a_zipf_distribution_that_drifts() {
    let stream = build_workload(2_000_000_000).build_stream(0);
    let count_topics = |first_index: u64| {
        count_occurrences((first_index..first_index + 400_000).flat_map(|index| {
            match stream.get_event(index) {
                GeneratedEvent::Message(_, topics) => topics.as_slice().to_vec(),
                _ => Vec::new(),
            }
        }))
    };
    let (early_counts, late_counts) = (count_topics(0), count_topics(600 * 1_500_000));
    let counts = sort_descending(early_counts.values().copied());
    assert_between(counts[9] as f64 / counts[99] as f64, 8.0, 12.0);
    assert_between(counts[99] as f64 / counts[999] as f64, 8.0, 12.0);
    let names: HashSet<_> = early_counts.keys().map(|topic| topic.to_name()).collect();
    assert!(names.len() == early_counts.len() && names.len() > 100_000);
    let [early_top, late_top] = [early_counts, late_counts].map(|counts| {
        counts
            .into_iter()
            .max_by_key(|(_, count)| *count)
            .unwrap()
            .0
    });
    assert_ne!(early_top, late_top);
}

#[test]
fn edge_events_are_effective_and_ordered_at_any_size_and_mix() {
    for (edge_count, producer_count) in [(100, 1), (1_000, 3), (30_000, 6), (200_000, 7)] {
        for mix in [
            "15/5/80",
            "10/10/80",
            "1.5/0.5/98",
            "50/50/0",
            "100/0/0",
            "0/0/100",
        ] {
            let config = WorkloadConfig {
                mix: mix.parse().unwrap(),
                producer_count,
                events_per_second: 1000,
                ..WorkloadConfig::standard(edge_count)
            };
            check_edge_events(&Workload::new(config).unwrap(), Duration::from_secs(60));
        }
    }
}

#[test]
fn scenario_edge_events_are_effective_and_ordered() {
    for &scenario in Scenario::ALL {
        let config = WorkloadConfig {
            scenario: Some(scenario),
            scenario_size_percent: 2,
            producer_count: 3,
            ..WorkloadConfig::standard(200_000)
        };
        let workload = Workload::new(config).unwrap();
        check_edge_events(&workload, Duration::from_secs(60));
        let streams = [3, 4, 5].map(|index| workload.build_stream(index));
        assert!(
            streams.iter().any(|stream| stream.event_count() > Some(0)),
            "{scenario}"
        );
        for stream in streams {
            let times: Vec<_> = (0..stream.event_count().unwrap())
                .map(|index| stream.get_scheduled_time(index))
                .collect();
            assert!(times.is_sorted(), "{scenario}");
            assert!(
                times.iter().all(|time| (10..50).contains(&time.as_secs())),
                "{scenario}"
            );
        }
    }
}

#[test]
fn structures_are_built_whole_and_cut_in_the_middle() {
    for (scenario, expected_sizes) in [
        (Scenario::Chain, vec![501, 499]),
        (Scenario::Ring, vec![1000]),
        (Scenario::Tree, vec![504, 496]),
        (Scenario::Mesh, vec![450, 450]),
    ] {
        let config = WorkloadConfig {
            scenario: Some(scenario),
            scenario_size_percent: 1,
            ..WorkloadConfig::standard(1000)
        };
        let stream = Workload::new(config).unwrap().build_stream(1);
        let compute_sizes = |seconds| {
            let mut edges = HashSet::new();
            for index in 0..stream.count_due_events(Duration::from_secs(seconds)) {
                match stream.get_event(index) {
                    GeneratedEvent::Follow(edge) => edges.insert(edge),
                    GeneratedEvent::Unfollow(edge) => edges.remove(&edge),
                    event => panic!("unexpected {event:?}"),
                };
            }
            sort_descending(
                count_occurrences(label_communities(edges.into_iter()).into_values()).into_values(),
            )
        };
        assert_eq!(
            compute_sizes(11),
            [expected_sizes.iter().sum::<u64>()],
            "{scenario}"
        );
        assert_eq!(compute_sizes(35), expected_sizes, "{scenario}");
        assert!(compute_sizes(50).is_empty(), "{scenario}");
    }
}

#[test]
fn epochs_hold_the_standard_rate_for_any_producer_count() {
    let config = WorkloadConfig {
        producer_count: 7,
        ..WorkloadConfig::standard(40_000_000)
    };
    let workload = Workload::new(config).unwrap();
    for epoch in [1, 2, 11, 36_000] {
        assert_eq!(workload.generate_epoch(epoch).len(), 3000);
    }
}

#[test]
fn json_lines_hold_the_same_events() {
    let stream = build_workload(10_000).build_stream(0);
    let seed_events = [
        GeneratedEvent::AddSeed(u64::MAX),
        GeneratedEvent::RemoveSeed(0),
    ];
    for event in (0..1000)
        .map(|index| stream.get_event(index))
        .chain(seed_events)
    {
        let mut line = Vec::new();
        event.write_json_line(&mut line);
        assert_eq!(
            serde_json::from_slice::<Event>(&line).unwrap(),
            Event::from(event)
        );
    }
}

#[test]
fn random_seed_determines_the_load() {
    let generate = |random_seed| {
        let workload = Workload::new(WorkloadConfig {
            random_seed,
            ..WorkloadConfig::standard(100_000)
        })
        .unwrap();
        (workload.get_initial_edge(5), workload.generate_epoch(3))
    };
    assert_eq!(generate(1), generate(1));
    assert_ne!(generate(1), generate(2));
}

#[test]
fn mix_rejects_invalid_percentages() {
    assert_eq!(
        "1.5/0.5/98".parse::<Mix>().unwrap().to_string(),
        "1.5/0.5/98"
    );
    for text in ["15/5", "15/5/70", "5/15/80", "a/b/c", "-5/-5/110"] {
        assert!(text.parse::<Mix>().is_err(), "{text}");
    }
}

#[test]
fn edge_indexes_above_32_bits_give_distinct_edges() {
    let workload = build_workload(5_000_000_000);
    let starts = [0, (1 << 32) - 10_000, 1 << 32, 5_000_000_000 - 10_000];
    let indexes = starts.into_iter().flat_map(|start| start..start + 10_000);
    let edges: HashSet<_> = indexes
        .map(|index| workload.get_initial_edge(index))
        .collect();
    assert_eq!(edges.len(), 40_000);
}

/// Stored receipts name only the parameters, so their load must never change.
#[test]
fn standard_load_equals_that_of_release_0_3_0() {
    let config_text = r#"{"random_seed":1,"edge_count":100000,"seed_count":100,"events_per_second":75,"mix":"15/5/80","producer_count":3,"scenario":null,"scenario_size_percent":100}"#;
    let workload = Workload::new(serde_json::from_str(config_text).unwrap()).unwrap();
    assert_eq!(
        serde_json::to_string(workload.config()).unwrap(),
        config_text
    );
    let edges = (workload.initial_edges()).map(|(source, target)| format!("{source} {target}\n"));
    let seeds = workload.seeds().map(|seed| format!("{seed}\n"));
    let mut text = String::from_iter(edges.chain(seeds)).into_bytes();
    for stream in (0..3).map(|index| workload.build_stream(index)) {
        (0..7500).for_each(|index| stream.get_event(index).write_json_line(&mut text));
    }
    assert_eq!(gyre_model::fnv1a_64(&text), 0xEBCC_0594_9AAE_3673);
}

#[test]
fn edge_events_of_sparse_and_clustered_shapes_are_effective_and_ordered() {
    for shape in [Shape::Sparse, Shape::Clustered] {
        for (edge_count, producer_count) in [(100, 1), (1001, 7), (50_000, 16)] {
            let config = WorkloadConfig {
                events_per_second: 2 * edge_count,
                mix: "50/40/10".parse().unwrap(),
                producer_count,
                ..WorkloadConfig::new(shape, edge_count)
            };
            check_edge_events(&Workload::new(config).unwrap(), Duration::from_secs(10));
        }
    }
}

#[test]
fn scenario_needs_the_standard_shape() {
    let result = Workload::new(WorkloadConfig {
        scenario: Some(Scenario::Chain),
        ..WorkloadConfig::new(Shape::Sparse, 1000)
    });
    assert_eq!(
        result.err().unwrap().to_string(),
        "scenario chain needs the shape standard, got sparse"
    );
}

#[test]
fn clustered_graph_has_consecutive_ids_and_mostly_local_edges() {
    let workload = Workload::new(WorkloadConfig::new(Shape::Clustered, 256_000)).unwrap();
    let degrees = count_occurrences(workload.initial_edges().map(|(source, _)| source));
    assert!((1..=12_800).all(|account| degrees[&account] == 20));
    let is_local = |(source, target): &Edge| (source - 1) / 128 == (target - 1) / 128;
    assert_between(
        workload.initial_edges().filter(is_local).count() as f64 / 256_000.0,
        0.89,
        0.91,
    );
}

#[test]
fn hot_lists_change_in_nearly_every_epoch() {
    let workload = Workload::new(WorkloadConfig::new(Shape::HotLists, EDGE_COUNT)).unwrap();
    assert!(
        workload
            .initial_events()
            .eq(build_workload(EDGE_COUNT).initial_events())
    );
    let mut edges: HashSet<_> = workload.initial_edges().collect();
    let mut changed_lists = HashSet::new();
    for epoch in 1..=100 {
        for event in workload.generate_epoch(epoch) {
            let (source, target) = match event {
                Event::Follow { source, target } if edges.insert((source, target)) => {
                    (source, target)
                }
                Event::Unfollow { source, target } => edges.take(&(source, target)).unwrap(),
                _ => continue,
            };
            changed_lists.extend([(epoch, (source, "out")), (epoch, (target, "in"))]);
        }
    }
    let epoch_counts = count_occurrences(changed_lists.into_iter().map(|(_, list)| list));
    let epoch_counts = sort_descending(epoch_counts.into_values());
    assert!(
        epoch_counts[19] >= 90 && epoch_counts[20] < 10,
        "{:?}",
        &epoch_counts[..21]
    );
}
