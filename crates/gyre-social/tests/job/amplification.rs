//! Small input that changes many trending counts.

use futures::TryStreamExt;
use futures::executor::block_on;
use gyre_model::{AccountId, Event, JobSettings};
use gyre_workload::HostileEpisode;
use rand::prelude::*;

use crate::fixture::{Fixture, follow, post, unfollow};

/// Returns the `index`th message of `source`, with 64 topics of `length` bytes that no other index has.
fn post_distinct_topics(source: AccountId, index: u64, length: usize) -> Event {
    let topics = (64 * index..64 * (index + 1)).map(|number| format!("{number:0length$}"));
    Event::Message {
        source,
        topics: topics.collect(),
    }
}

#[test]
fn prolific_author_moves_and_expires_in_several_rounds() {
    let mut settings = JobSettings::default();
    settings.trending.window_epochs = 5;
    settings.rank.iterations = 1;
    let [light_rounds, heavy_rounds] = [1, 11_000].map(|message_count| {
        let mut fixture = Fixture::new(&settings, &[2, 2], 1);
        fixture.used_partition_count = 1;
        fixture.cluster.set_checkpoint_interval(2);
        let messages = (0..message_count).map(|index| post_distinct_topics(9, index % 700, 24));
        fixture.push_epoch(&Vec::from_iter(messages));
        for event in [follow(9, 1), unfollow(9, 1), follow(9, 1), unfollow(9, 1)] {
            fixture.push_epoch(&[event, post_distinct_topics(9, 3, 24)]);
        }
        fixture.push_epoch(&[]);
        fixture.complete_and_assert_summaries();
        let round_counts = [1, 5].map(|epoch| fixture.cluster.count_rounds(epoch));

        (0..fixture.worker_count).for_each(|worker| fixture.cluster.fail_worker(worker));
        let epoch = fixture.push_epoch(&[follow(9, 2)]);
        fixture.complete_and_assert_summaries();
        fixture.assert_whole_results(epoch);
        round_counts
    });
    // The move changes 45 MB and the expiry 23 MB, and a round takes about 4 MiB.
    assert!(
        heavy_rounds[0] >= light_rounds[0] + 8 && heavy_rounds[1] >= light_rounds[1] + 3,
        "heavy_rounds {heavy_rounds:?}, light_rounds {light_rounds:?}"
    );
}

#[test]
fn mentions_of_a_dominant_author_are_stored_on_all_workers() {
    let mut settings = JobSettings::default();
    settings.rank.iterations = 1;
    let [baseline, fixture] = [4_000, 44_000].map(|message_count| {
        let mut fixture = Fixture::new(&settings, &[2, 2], 1);
        fixture.cluster.set_checkpoint_interval(1);
        fixture.push_epoch(&vec![post(9, &["topic"]); message_count]);
        fixture.complete_and_assert_summaries();
        fixture
    });
    let added_bytes = Vec::from_iter((0..fixture.worker_count).map(|worker| {
        let [baseline_bytes, stored_bytes] = [&baseline, &fixture]
            .map(|fixture| fixture.cluster.committed_checkpoint(worker).byte_count());
        stored_bytes - baseline_bytes
    }));
    // A mention takes 1 to 3 bits, and each worker stores 10,000 more.
    let min_bytes = *added_bytes.iter().min().unwrap();
    assert!((1_250..4_000).contains(&min_bytes), "{added_bytes:?}");
    for (worker, &stored_bytes) in added_bytes.iter().enumerate() {
        let sent_bytes = fixture.cluster.statistics(worker).data_bytes;
        assert!(
            stored_bytes < min_bytes * 4 / 3 && sent_bytes < 10_000,
            "worker {worker} stored {stored_bytes} bytes and sent {sent_bytes}"
        );
    }
}

#[test]
fn frequent_authors_come_move_and_expire_across_failures() {
    let mut settings = JobSettings::default();
    settings.rank.iterations = 1;
    settings.trending.window_epochs = 3;
    for seed in 0..8 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut fixture = Fixture::new(&settings, &[3, 2], seed);
        fixture.cluster.set_checkpoint_interval(2);
        for epoch in 0..40 {
            let mut events = Vec::new();
            for _ in 0..random.random_range(0..4) {
                let [author, other] = [0; 2].map(|_| random.random_range(0..6));
                let message = post(author, &[&format!("topic{}", random.random_range(0..4))]);
                events.extend(vec![message; [0, 1, 300, 2000][random.random_range(0..4)]]);
                events.push([follow, unfollow, unfollow][random.random_range(0..3)](
                    other, author,
                ));
            }
            fixture.push_epoch(&events);
            if epoch % 5 == 4 {
                fixture.cluster.fail_worker(random.random_range(0..6));
                fixture.complete_and_assert_summaries();
                fixture.assert_whole_results(epoch);
            }
        }
    }
}

#[test]
fn export_of_long_lists_has_pages_of_a_bounded_size() {
    let mut settings = JobSettings::default();
    settings.trending.top_k = 64;
    let mut fixture = Fixture::new(&settings, &[1], 1);
    let messages = (0..600).map(|author| post_distinct_topics(author, 0, 256));
    let epoch = fixture.push_epoch(&Vec::from_iter(messages));
    fixture.complete_and_assert_summaries();
    fixture.assert_whole_results(epoch);
    let pages: Vec<_> = block_on(fixture.reader().export_results(epoch).try_collect()).unwrap();
    assert_eq!(pages.iter().map(Vec::len).max(), Some(16));
}

#[test]
fn hostile_episodes_equal_the_reference_across_failures() {
    let mut settings = JobSettings::default();
    settings.rank.iterations = 1;
    settings.trending.window_epochs = 4;
    for seed in 0..24 {
        let mut fixture = Fixture::new(&settings, &[3, 2], seed);
        fixture.cluster.set_checkpoint_interval(1);
        for events in &HostileEpisode::new(seed, 1100).generate_batches()[..6] {
            let epoch = fixture.push_epoch(events);
            fixture.cluster.fail_worker(epoch as usize);
            fixture.complete_and_assert_summaries();
            fixture.assert_whole_results(epoch);
        }
    }
}
