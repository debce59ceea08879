//! Checks the reference against known answers and against naive definitions.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use gyre_model::{Digests, Event, JobSettings, TopicCount, mix};
use gyre_reference::{EventChunk, Reference};
use gyre_testing::{GRAPHALYTICS_COMPONENT_CASES, read_rows};
use proptest::prelude::*;

fn follow(source: u64, target: u64) -> Event {
    Event::Follow { source, target }
}

fn post(source: u64, topics: &[&str]) -> Event {
    Event::Message {
        source,
        topics: topics.iter().map(|&topic| topic.to_owned()).collect(),
    }
}

fn list_topics(counts: &[TopicCount]) -> Vec<(&str, u64)> {
    counts
        .iter()
        .map(|row| (row.topic.as_str(), row.count))
        .collect()
}

#[test]
fn worked_example_matches() {
    let mut reference = Reference::new(&JobSettings::default());
    let edges =
        [(1, 2), (2, 3), (3, 1), (1, 3), (4, 5)].map(|(source, target)| follow(source, target));
    reference.apply_epoch(edges.into_iter().chain([Event::AddSeed { source: 1 }]));
    let results = reference.compute_results();
    let accounts = [1, 2, 3, 4, 5].map(|account| results.get_account(account));
    assert_eq!(
        accounts.map(|row| row.rank_units),
        [12572804, 5337999, 9869862, 0, 0]
    );
    assert_eq!(accounts.map(|row| row.community), [1, 1, 1, 4, 4]);
    let content = &results.summary().content;
    let expected_digests = Digests {
        communities: 0xf9301c3802349290,
        rank: 0x11887cc20adda1c4,
        trending: 0,
    };
    assert_eq!(content.digests, expected_digests);
    assert_eq!((content.event_count, content.top_ranks.len()), (6, 3));

    reference.apply_epoch([
        Event::Unfollow {
            source: 1,
            target: 3,
        },
        follow(3, 4),
        post(5, &["rust", "café", "rust"]),
        post(9, &["rust"]),
    ]);
    let results = reference.compute_results();
    let content = &results.summary().content;
    let top_ranks: Vec<_> = content
        .top_ranks
        .iter()
        .map(|row| (row.account, row.rank_units))
        .collect();
    assert_eq!(
        top_ranks,
        [
            (1, 6052919),
            (2, 5144953),
            (3, 4373210),
            (4, 1858615),
            (5, 1579796)
        ]
    );
    let expected_digests = Digests {
        communities: 0x70fa18ce40874260,
        rank: 0xc1b1e89380170b15,
        trending: 0x1ae46076ee194e19,
    };
    assert_eq!(content.digests, expected_digests);
    assert_eq!(
        [
            content.event_count,
            content.edge_count,
            content.account_count,
            content.community_count
        ],
        [4, 5, 5, 1]
    );
    assert_eq!(
        (content.units_per_seed, content.total_rank_units),
        (4194304, 19009493)
    );
    assert_eq!(
        list_topics(&content.top_communities[0].trending),
        [("café", 1), ("rust", 1)]
    );
    assert_eq!(
        list_topics(&results.get_community(9).trending),
        [("rust", 1)]
    );
}

#[test]
fn units_per_seed_has_hysteresis_across_epochs_that_are_not_computed() {
    let mut reference = Reference::new(&JobSettings::default());
    let add_seed = |source| Event::AddSeed { source };
    reference.apply_epoch([add_seed(1)]);
    reference.apply_epoch([2, 3].map(add_seed));
    assert_eq!(reference.compute_summary().content.units_per_seed, 1 << 22);
    reference.apply_epoch([add_seed(4)]);
    reference.apply_epoch([Event::RemoveSeed { source: 4 }]);
    assert_eq!(reference.compute_summary().content.units_per_seed, 1 << 21);
    reference.apply_epoch([1, 2, 3].map(|source| Event::RemoveSeed { source }));
    let content = reference.compute_summary().content;
    assert_eq!((content.units_per_seed, content.total_rank_units), (0, 0));
}

#[test]
fn shares_above_32_bits_are_propagated() {
    let mut settings = JobSettings::default();
    settings.rank.units_per_seed = Some(100 << 32);
    let mut reference = Reference::new(&settings);
    reference.apply_epoch([follow(1, 2), Event::AddSeed { source: 1 }]);
    assert_eq!(
        reference.compute_results().get_account(2).rank_units,
        85 << 32
    );
}

#[test]
fn communities_match_graphalytics() {
    for (input, output) in GRAPHALYTICS_COMPONENT_CASES {
        let Some(rows) = read_rows::<u64>(&format!("graphalytics/{input}")) else {
            return;
        };
        let mut reference = Reference::new(&JobSettings::default());
        reference.apply_epoch(
            rows.iter()
                .flat_map(|row| row[1..].iter().map(|&target| follow(row[0], target))),
        );
        let results = reference.compute_results();
        for row in read_rows::<u64>(&format!("graphalytics/{output}")).unwrap() {
            assert_eq!(results.get_account(row[0]).community, row[1], "{input}");
        }
    }
}

#[test]
fn college_msg_has_the_published_counts() {
    let Some(rows) = read_rows::<u64>("college-msg/CollegeMsg.txt") else {
        return;
    };
    let mut reference = Reference::new(&JobSettings::default());
    reference.apply_epoch(rows.iter().map(|row| follow(row[0], row[1])));
    let content = reference.compute_summary().content;
    assert_eq!(
        [
            content.event_count,
            content.edge_count,
            content.account_count
        ],
        [59_835, 20_296, 1_899]
    );
    let sizes: Vec<_> = content.top_communities.iter().map(|row| row.size).collect();
    assert_eq!(sizes, [1_893, 2, 2, 2]);
}

fn generate_event() -> impl Strategy<Value = Event> {
    let topics = prop::collection::vec("[a-c]", 0..4);
    prop_oneof![
        (0..10u64, 0..10u64).prop_map(|(source, target)| follow(source, target)),
        (0..10u64, 0..10u64).prop_map(|(source, target)| Event::Unfollow { source, target }),
        (0..40u64).prop_map(|source| Event::DeleteAccount { source }),
        (0..12u64, topics).prop_map(|(source, topics)| Event::Message { source, topics }),
    ]
}

proptest! {
    #[test]
    fn edges_communities_and_trending_match_naive_definitions(
        epochs in prop::collection::vec((prop::collection::vec(generate_event(), 0..30), any::<bool>()), 1..8),
    ) {
        let mut settings = JobSettings::default();
        (settings.rank.iterations, settings.trending.window_epochs, settings.trending.top_k) = (1, 2, 2);
        let mut reference = Reference::new(&settings);
        let mut edges = BTreeSet::new();
        for (epoch, (events, is_computed)) in epochs.iter().enumerate() {
            if events.len() % 2 == 0 {
                reference.apply_epoch(events);
            } else {
                let (indexes, events) = (0..events.len() as u64, events.clone());
                reference.apply_chunk(EventChunk::from_generator(indexes, move |index| events[index as usize].clone()));
                reference.finish_epoch();
            }
            for event in events {
                match *event {
                    Event::Follow { source, target } if source != target => edges.insert((source, target)),
                    Event::Unfollow { source, target } => edges.remove(&(source, target)),
                    Event::DeleteAccount { source } => {
                        edges.retain(|edge| edge.0 != source && edge.1 != source);
                        true
                    }
                    _ => false,
                };
            }
            if !is_computed {
                continue;
            }
            let mut labels: Vec<u64> = (0..12).collect();
            for &(source, target) in edges.iter().cycle().take(10 * edges.len()) {
                let label = labels[source as usize].min(labels[target as usize]);
                (labels[source as usize], labels[target as usize]) = (label, label);
            }
            let mut counts = BTreeMap::<u64, BTreeMap<&str, u64>>::new();
            for event in epochs[epoch.saturating_sub(1)..=epoch].iter().flat_map(|(events, _)| events) {
                if let Event::Message { source, topics } = event {
                    for topic in topics.iter().collect::<BTreeSet<_>>() {
                        *counts.entry(labels[*source as usize]).or_default().entry(topic).or_default() += 1;
                    }
                }
            }

            let results = reference.compute_results();
            prop_assert_eq!(results.summary().content.edge_count, edges.len() as u64);
            prop_assert_eq!(&results.edges().collect::<BTreeSet<_>>(), &edges);
            for (account, label) in (0..).zip(&labels) {
                let mut expected_topics: Vec<_> = counts.get(label).cloned().unwrap_or_default().into_iter().collect();
                expected_topics.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
                expected_topics.truncate(2);
                let community = results.get_community(account);
                prop_assert_eq!(community.community, *label);
                prop_assert_eq!(community.size as usize, labels.iter().filter(|other| *other == label).count());
                prop_assert_eq!(list_topics(&community.trending), expected_topics);
            }
        }
    }
}

#[test]
fn edges_of_many_accounts_match_a_set_and_earlier_results_stay_unchanged() {
    let mut reference = Reference::new(&JobSettings::default());
    let mut edges = BTreeSet::new();
    let mut snapshots = Vec::new();
    for epoch in 0..3 {
        let mut events = Vec::new();
        for index in 0..300_000 {
            let key = mix(3 * index + epoch) % 400_000;
            let (source, target) = (mix(key) % 150_000, mix(!key) % 150_000);
            if index > 250_000 && index % 2 == 0 {
                events.push(Event::Unfollow { source, target });
                edges.remove(&(source, target));
            } else {
                events.push(follow(source, target));
                edges.extend((source != target).then_some((source, target)));
            }
        }
        let (first_events, last_events) = events.split_at(275_000);
        first_events
            .iter()
            .for_each(|event| reference.apply_event(event));
        reference.apply_chunk(last_events.iter().cloned().collect());
        reference.finish_epoch();
        snapshots.push((reference.compute_results(), edges.clone()));
    }
    for (results, edges) in snapshots {
        assert!(results.edges().collect::<BTreeSet<_>>() == edges);
        assert_eq!(results.summary().content.edge_count, edges.len() as u64);
        let mut expected_degrees = HashMap::<u64, [u64; 2]>::new();
        for (source, target) in edges {
            expected_degrees.entry(source).or_default()[0] += 1;
            expected_degrees.entry(target).or_default()[1] += 1;
        }
        let degrees =
            (results.accounts()).map(|row| (row.account, [row.out_degree, row.in_degree]));
        assert!(degrees.collect::<HashMap<_, _>>() == expected_degrees);
    }
}
