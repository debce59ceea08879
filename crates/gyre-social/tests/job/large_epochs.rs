//! Epochs that exceed the limits on the output of one round, and very long neighbor lists.

use std::ops::Range;

use gyre_dataflow::{Grid, QueryTransport, WorkerLayout};
use gyre_model::{Event, JobSettings};
use gyre_social::graph::VertexSpace;

use crate::fixture::{Fixture, add_seed, follow, unfollow};

fn create_fixture() -> Fixture {
    let mut settings = JobSettings::default();
    settings.rank.iterations = 3;
    Fixture::new(&settings, &[2], 1)
}

#[test]
fn last_event_wins_when_partitions_interleave_across_rounds() {
    // The second partition's first events reach the workers before the first partition's last.
    let generate_filler = |source| (0..200_000).map(move |target| follow(source, 1_000 + target));
    let mut events: Vec<_> = generate_filler(10).collect();
    events.extend([
        follow(1, 2),
        unfollow(3, 4),
        add_seed(1),
        Event::RemoveSeed { source: 3 },
    ]);
    events.extend([
        unfollow(1, 2),
        follow(3, 4),
        Event::RemoveSeed { source: 1 },
        add_seed(3),
    ]);
    events.extend(generate_filler(11));

    let mut fixture = create_fixture();
    fixture.push_epoch(&events);
    fixture.complete_and_assert_summaries();
    let rows = fixture.get_accounts(0, &[1, 3]);
    assert_eq!([rows[0].out_degree, rows[1].out_degree], [0, 1]);
    fixture.assert_whole_results(0);
}

#[test]
fn large_fan_out_overlaps_later_epochs_and_a_restore() {
    let edges = || (1..=900).flat_map(|source| (1..=900).map(move |target| (source, target)));
    let follows = edges().map(|(source, target)| follow(source, target));
    let deletions = edges().filter(|(source, target)| (source + target) % 5 == 0);

    let mut fixture = create_fixture();
    fixture.push_epoch(&follows.chain([add_seed(1)]).collect::<Vec<_>>());
    fixture.push_epoch(&(2..=10).map(add_seed).collect::<Vec<_>>());
    fixture.push_epoch(
        &deletions
            .map(|(source, target)| unfollow(source, target))
            .collect::<Vec<_>>(),
    );
    fixture.push_epoch(&[unfollow(1, 2), follow(2, 3)]);
    while fixture.cluster.outputs().len() < 2 {
        fixture.cluster.run_actions(10);
    }
    fixture.cluster.fail_worker(1);
    fixture.complete_and_assert_summaries();
    assert_ne!(
        fixture.get_summary(0).units_per_seed,
        fixture.get_summary(1).units_per_seed
    );
}

#[test]
fn epoch_beyond_the_round_limits_of_a_large_cluster_is_exact_after_a_restore() {
    let mut fixture = Fixture::new(&JobSettings::default(), &[5, 5, 6], 1);
    assert_eq!(VertexSpace::new(fixture.worker_count).get_round_scale(), 4);
    // Worker 0 decodes all events, and holds all sources.
    fixture.used_partition_count = 1;
    let partitioner = fixture.cluster.partitioner();
    let sources = (0..).filter(|&source| partitioner.worker_for(source) == 0);
    let sources: Vec<_> = sources.take(140).collect();
    let follow_targets = |&source| (0..8_000).map(move |target| follow(source, target));
    let follow_sources = |follower| sources.iter().map(move |&source| follow(follower, source));
    let (first_seed, second_seed) = (u64::MAX, u64::MAX - 1);

    let mut events: Vec<_> = sources.iter().flat_map(follow_targets).collect();
    events.extend(follow_sources(first_seed).chain([add_seed(first_seed)]));
    fixture.push_epoch(&events);
    // The mass of every source doubles, so every edge carries a message again.
    let events = follow_sources(second_seed).chain([add_seed(second_seed)]);
    fixture.push_epoch(&events.collect::<Vec<_>>());
    fixture.push_epoch(&[unfollow(sources[0], 7_999)]);
    fixture.cluster.run_until_complete();
    fixture.cluster.fail_worker(0);
    fixture.complete_and_assert_summaries();
    let round_counts = [0, 1, 2].map(|epoch| fixture.cluster.count_rounds(epoch));
    assert!(
        round_counts[0] > round_counts[1] && round_counts[1] == round_counts[2],
        "round_counts {round_counts:?} must be greater only for the load"
    );
}

#[test]
fn hub_with_deferred_changes_is_exact_at_every_epoch_and_after_restores() {
    let link_both_ways = |account| [follow(0, account), follow(account, 0)];
    let mut fixture = create_fixture();
    fixture.push_epoch(
        &(1..10_000)
            .flat_map(link_both_ways)
            .chain([add_seed(0)])
            .collect::<Vec<_>>(),
    );
    for epoch in 1..=12 {
        let additions = (0..50).flat_map(|offset| link_both_ways(9_900 + 40 * epoch + offset));
        let leavers = (epoch..10_400).step_by(300);
        let removals = leavers.flat_map(|account| [unfollow(0, account), unfollow(account + 1, 0)]);
        fixture.push_epoch(&additions.chain(removals).collect::<Vec<_>>());
        if epoch % 4 == 1 {
            fixture.cluster.run_until_complete();
            (0..2).for_each(|worker| fixture.cluster.fail_worker(worker));
        }
    }
    fixture.complete_and_assert_summaries();
    for epoch in [0, 2, 7, 12] {
        fixture.assert_whole_results(epoch);
    }
    fixture.assert_account_queries(7, &[0]);
}

#[test]
fn lists_that_cross_the_block_limit_are_exact_with_overlap_and_restores() {
    // On each of four workers, a block holds lists of up to 254 targets.
    let threshold = 4 * 254;
    let follow_range = |hub, targets: Range<u64>| targets.map(move |it| follow(hub, 100 + it));
    let unfollow_range = |hub, targets: Range<u64>| targets.map(move |it| unfollow(hub, 100 + it));
    let replace_edges = |hub, removed, added| {
        let events = unfollow_range(hub, removed).chain(follow_range(hub, added));
        events.collect::<Vec<_>>()
    };
    let mut initial_events = vec![add_seed(1), follow(1, 2)];
    initial_events.extend(follow_range(1, 0..threshold - 2).chain(follow_range(2, 0..threshold)));
    let epochs = [
        initial_events,
        // Account 1 reaches the threshold, falls below it, and passes it with a large change.
        vec![follow(1, 3)],
        vec![unfollow(1, 3), add_seed(2)],
        replace_edges(1, 0..200, threshold..threshold + 900),
        // Both remain hubs, with a large change and a small one.
        replace_edges(1, 200..500, 0..100),
        replace_edges(2, 0..5, threshold..threshold + 6),
        vec![Event::RemoveSeed { source: 2 }],
        replace_edges(1, 0..2 * threshold, 0..0),
        replace_edges(2, 100..200, 0..5),
    ];
    for failure_epoch in [2, 4] {
        let mut settings = JobSettings::default();
        settings.rank.iterations = 3;
        let mut fixture = Fixture::new(&settings, &[2, 2], failure_epoch as u64);
        for (epoch, events) in epochs.iter().enumerate() {
            fixture.push_epoch(events);
            if epoch == failure_epoch {
                fixture.cluster.run_until_complete();
                (0..4).for_each(|worker| fixture.cluster.fail_worker(worker));
            }
        }
        fixture.complete_and_assert_summaries();
    }
}

#[test]
fn pinned_units_are_halved_while_the_total_rank_would_overflow() {
    let mut settings = JobSettings::default();
    settings.rank.iterations = 127;
    settings.rank.damping_percent = 100;
    settings.rank.units_per_seed = Some(1 << 44);
    // All mass ends in the cycle of accounts 1 and 2, so 8,192 seeds would total 2^64 units.
    let add_seeds = |seeds: Range<u64>| seeds.flat_map(|seed| [add_seed(seed), follow(seed, 1)]);
    let remove_seeds = |seeds: Range<u64>| seeds.map(|source| Event::RemoveSeed { source });
    let mut fixture = Fixture::new(&settings, &[2], 1);
    let cycle = [follow(1, 2), follow(2, 1)];
    fixture.push_epoch(&Vec::from_iter(add_seeds(10_000..14_095).chain(cycle)));
    fixture.push_epoch(&Vec::from_iter(add_seeds(14_095..18_192)));
    fixture.push_epoch(&Vec::from_iter(remove_seeds(10_001..18_192)));
    fixture.complete_and_assert_summaries();
    for (epoch, seed_count, expected_units) in
        [(0, 4095, 1 << 44), (1, 8192, 1 << 42), (2, 1, 1 << 44)]
    {
        let summary = fixture.get_summary(epoch);
        assert_eq!(summary.units_per_seed, expected_units);
        assert_eq!(summary.total_rank_units, 128 * seed_count * expected_units);
    }
}

#[test]
fn load_in_several_link_batches_is_exact_after_restores() {
    let mut settings = JobSettings::default();
    settings.rank.iterations = 4;
    let layout = WorkerLayout::from(Grid::new(&[2]))
        .with_region(gyre_social::rank::REGION_NAME, 2, 1)
        .with_region(gyre_social::communities::REGION_NAME, 1, 1);
    let mut fixture = Fixture::with_layout(&settings, layout, 1);
    let get_account = |number| gyre_model::mix(number) % 600_000;
    let edges =
        (0..700_000).map(|it| follow(get_account(2 * it) << 40, get_account(2 * it + 1) << 40));
    fixture.push_epoch(&Vec::from_iter(
        edges.chain((0..500).map(|it| add_seed(it << 40))),
    ));
    fixture.push_epoch(&[
        follow(0, 1),
        unfollow(get_account(0) << 40, get_account(1) << 40),
    ]);
    fixture.cluster.run_until_complete();
    (1..fixture.worker_count).for_each(|worker| fixture.cluster.fail_worker(worker));
    fixture.push_epoch(&[follow(1, 1 << 40)]);
    fixture.complete_and_assert_summaries();
}
