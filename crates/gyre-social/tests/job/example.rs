//! The documented example, and the cost and progress reports of small epochs.

use gyre_dataflow::{EpochInput, Grid, InputBatch, Worker, WorkerConfig};
use gyre_model::{BatchWriter, Digests, GraphEvent, JobSettings};
use gyre_social::SocialJob;

use crate::fixture::{Fixture, add_seed, follow, post, unfollow};

fn run_example(dimensions: &[usize]) -> Fixture {
    let mut fixture = Fixture::new(&JobSettings::default(), dimensions, 1);
    fixture.push_epoch(&[
        follow(1, 2),
        follow(2, 3),
        follow(3, 1),
        follow(1, 3),
        follow(4, 5),
        add_seed(1),
    ]);
    fixture.push_epoch(&[
        unfollow(1, 3),
        follow(3, 4),
        post(5, &["rust", "café", "rust"]),
        post(9, &["rust"]),
    ]);
    fixture.complete_and_assert_summaries();
    fixture
}

#[test]
fn documented_example_gives_the_documented_results() {
    let expected_ranks = [
        [12572804, 5337999, 9869862, 0, 0],
        [6052919, 5144953, 4373210, 1858615, 1579796],
    ];
    let expected_digests = [
        Digests {
            communities: 0xf9301c3802349290,
            rank: 0x11887cc20adda1c4,
            trending: 0,
        },
        Digests {
            communities: 0x70fa18ce40874260,
            rank: 0xc1b1e89380170b15,
            trending: 0x1ae46076ee194e19,
        },
    ];
    for dimensions in [&[1][..], &[3], &[3, 2, 2]] {
        let fixture = run_example(dimensions);
        for epoch in 0..2 {
            let rows = fixture.get_accounts(epoch, &[1, 2, 3, 4, 5]);
            let ranks: Vec<_> = rows.iter().map(|row| row.rank_units).collect();
            assert_eq!(ranks, expected_ranks[epoch as usize]);
            assert_eq!(
                fixture.get_summary(epoch).digests,
                expected_digests[epoch as usize]
            );
            fixture.assert_whole_results(epoch);
            fixture.assert_account_queries(epoch, &[1, 2, 3, 4, 5, 9, 10]);
        }
    }
}

#[test]
fn round_count_follows_what_an_epoch_changes() {
    let mut fixture = run_example(&[2, 2]);
    let busy_epoch = fixture.push_epoch(&[follow(5, 1)]);
    let redundant_epoch = fixture.push_epoch(&[follow(5, 1)]);
    let idle_epoch = fixture.push_epoch(&[]);
    let seed_edge_epoch = fixture.push_epoch(&[unfollow(1, 2), follow(1, 4), follow(1, 5)]);
    let seed_epoch = fixture.push_epoch(&[add_seed(4), follow(1, 2)]);
    fixture.complete_and_assert_summaries();
    let count_rounds = |epoch| fixture.cluster.count_rounds(epoch);
    // Iteration 0 needs an exchange only in the epoch that changes the seeds.
    assert_eq!(
        [busy_epoch, seed_edge_epoch, seed_epoch].map(count_rounds),
        [33, 33, 34]
    );
    assert!(
        count_rounds(redundant_epoch) <= 8,
        "{}",
        count_rounds(redundant_epoch)
    );
    assert!(
        count_rounds(idle_epoch) <= 2,
        "{}",
        count_rounds(idle_epoch)
    );
}

#[test]
fn only_an_epoch_that_rescales_explains_its_delay() {
    let config = WorkerConfig {
        index: 0,
        layout: Grid::new(&[1]).into(),
        seed: 1,
        max_epochs_in_flight: 1,
    };
    let mut worker = Worker::new(config, &SocialJob::new(JobSettings::default()));
    let mut explanations = Vec::new();
    for epoch in 0..4 {
        let mut writer = BatchWriter::new();
        writer.push_graph_event(GraphEvent::AddSeed { source: epoch });
        let batches = vec![InputBatch::new(epoch, 1, writer.finish())];
        worker.push_input(EpochInput {
            epoch,
            batches,
            checkpoint: false,
        });
        let mut explanation = None;
        while worker.step().unwrap() {
            explanation = worker
                .progress()
                .pop()
                .and_then(|it| it.explanation)
                .or(explanation);
        }
        explanations.push(explanation);
    }
    let expected = "recomputing all ranks: units_per_seed changes from 4194304 to 1048576";
    assert_eq!(explanations[1..], [None, None, Some(expected.to_owned())]);
}
