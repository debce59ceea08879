//! The input of a stored cluster, which the example `store_job_cluster` shares with the tests.

use std::collections::BTreeMap;

use gyre_testing::Api;

/// Returns the events of `epoch`. The stored clusters hold them, so they must not change.
fn generate_links(epoch: u64) -> impl Iterator<Item = (u64, u64, Option<u64>)> {
    (60 * epoch.saturating_sub(1)..60 * epoch).map(|index| {
        let (source, length) = (index % 23, index % 7);
        (
            source,
            (source + 1 + index % 4) % 23,
            Some(length).filter(|&length| length > 0),
        )
    })
}

/// Compares the results of `epoch` with a computation from all events.
fn assert_results_match_reference(api: &Api, epoch: u64) {
    let events = (0..=epoch).flat_map(generate_links);
    let links: BTreeMap<_, _> = events
        .map(|(source, target, length)| ((source, target), length))
        .collect();
    let mut distances = BTreeMap::<u64, u64>::new();
    for _ in 0..links.len() {
        for (&(source, target), &length) in &links {
            let start = if source == 0 {
                Some(0)
            } else {
                distances.get(&source).copied()
            };
            if let Some((start, length)) = start.zip(length) {
                let distance = distances.entry(target).or_insert(u64::MAX);
                *distance = (start + length).min(*distance);
            }
        }
    }
    assert!(!distances.is_empty());
    assert_eq!(api.get_rows("distance", epoch), Vec::from_iter(distances));

    let mut counts = BTreeMap::<u64, u64>::new();
    for (source, ..) in (epoch.saturating_sub(2)..=epoch).flat_map(generate_links) {
        *counts.entry(source).or_default() += 1;
    }
    assert_eq!(
        api.get_rows("recent_event_count", epoch),
        Vec::from_iter(counts)
    );
}

pub fn complete_next_epoch(api: &Api) -> u64 {
    let latest = api.get_with_retries("/v1/epochs/latest").expect_json();
    let epoch = api.send_epoch(generate_links(latest["epoch"].as_u64().unwrap() + 1));
    assert_results_match_reference(api, epoch);
    epoch
}
