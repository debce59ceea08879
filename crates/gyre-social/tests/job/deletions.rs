//! The deletion of accounts.

use std::num::NonZero;

use gyre_model::{Event, JobSettings};
use rand::prelude::*;

use crate::fixture::{Fixture, add_seed, delete_account, follow, post, unfollow};
use crate::random_streams::generate_layout;

#[test]
fn deletion_removes_earlier_edges_and_the_seed_but_keeps_messages_and_later_events() {
    for partition_count in 1..=3 {
        let mut fixture = Fixture::new(&JobSettings::default(), &[3], 0);
        fixture.used_partition_count = partition_count;
        fixture.push_epoch(&[
            follow(1, 7),
            follow(7, 2),
            follow(3, 7),
            add_seed(7),
            post(7, &["a"]),
        ]);
        fixture.push_epoch(&[
            follow(4, 7),
            follow(7, 5),
            delete_account(7),
            delete_account(99),
            follow(3, 7),
            follow(7, 6),
        ]);
        fixture.complete_and_assert_summaries();
        let summary = fixture.get_summary(1);
        assert_eq!(
            (
                summary.event_count,
                summary.edge_count,
                summary.total_rank_units
            ),
            (6, 2, 0)
        );
        let community = &summary.top_communities[0];
        assert_eq!(
            (
                community.community,
                community.size,
                community.trending.len()
            ),
            (3, 3, 1)
        );
        for epoch in 0..2 {
            fixture.assert_whole_results(epoch);
            fixture.assert_account_queries(epoch, &[1, 3, 7, 99]);
        }
    }
}

#[test]
fn deletion_keeps_its_position_in_segments_and_in_epochs_of_several_rounds() {
    let mut settings = JobSettings::default();
    settings.rank.iterations = 2;
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let part_bytes = NonZero::new([0, 1, 100][seed as usize % 3]);
        let mut fixture =
            Fixture::with_part_bytes(&settings, generate_layout(random), seed, part_bytes);
        fixture.cluster.set_checkpoint_interval(2);
        let account_count = *[6, 40].choose(random).unwrap();
        let generate_event = |random: &mut StdRng| {
            let [source, target] = [(); 2].map(|()| random.random_range(0..account_count));
            match random.random_range(0..20) {
                0 => delete_account(source),
                1 => add_seed(source),
                2..5 => unfollow(source, target),
                _ => follow(source, target),
            }
        };
        for _ in 0..6 {
            let sections = Vec::from_iter((0..random.random_range(1..5)).map(|_| {
                let event_count = *[1, 10, 200].choose(random).unwrap();
                Vec::<Event>::from_iter((0..event_count).map(|_| generate_event(random)))
            }));
            fixture.push_segment(&sections);
            fixture
                .cluster
                .run_actions(*[0, 0, 100, 1000].choose(random).unwrap());
            if random.random_bool(0.3) {
                fixture
                    .cluster
                    .fail_worker(random.random_range(0..fixture.worker_count));
            }
        }
        fixture.complete_and_assert_summaries();
        (0..6).for_each(|epoch| fixture.assert_whole_results(epoch));
    }
}

#[test]
fn deletion_of_long_lists_overlaps_the_epochs_that_edit_them() {
    let mut settings = JobSettings::default();
    settings.rank.iterations = 2;
    let layout = gyre_dataflow::Grid::new(&[3]).into();
    let mut fixture = Fixture::with_part_bytes(&settings, layout, 1, NonZero::new(8000));
    let edges = (10..5000).flat_map(|id| [follow(id, 1), follow(1, id / 2), follow(id, 2)]);
    fixture.push_epoch(&Vec::from_iter(edges.chain([add_seed(10)])));
    fixture.push_epoch(&Vec::from_iter((4000..9000).map(|id| follow(id, 1))));
    fixture.push_epoch(&[delete_account(1)]);
    fixture.push_epoch(&[follow(10, 1), delete_account(2), delete_account(11)]);
    fixture.complete_and_assert_summaries();
    assert_eq!(fixture.get_summary(3).edge_count, 1);
    (0..4).for_each(|epoch| fixture.assert_whole_results(epoch));
}
