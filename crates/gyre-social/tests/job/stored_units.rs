//! Recomputations that must take `units_per_seed` from a stored summary.

use gyre_dataflow::testing::{MemoryCheckpoint, create_single_worker};
use gyre_dataflow::{EpochInput, InputBatch, Job, Worker, WorkerEvent};
use gyre_model::{BatchWriter, Event, JobSettings, RankScale, SummaryContent};
use gyre_social::SocialJob;

use crate::fixture::{add_seed, follow, unfollow};

/// One worker that checkpoints every epoch.
struct SingleWorker {
    worker: Worker,
    checkpoint: MemoryCheckpoint,
}

impl SingleWorker {
    fn new(job: &SocialJob) -> Self {
        Self {
            worker: create_single_worker(job),
            checkpoint: MemoryCheckpoint::default(),
        }
    }

    fn restore_checkpoint(&mut self, job: &SocialJob) {
        self.worker = create_single_worker(job);
        let epoch = self.checkpoint.epoch().unwrap();
        self.worker.restore(epoch, &mut self.checkpoint).unwrap();
    }

    fn run_epoch(&mut self, events: &[Event]) -> SummaryContent {
        let mut writer = BatchWriter::new();
        for event in events {
            writer.push_event(event).unwrap();
        }
        self.worker.push_input(EpochInput {
            epoch: self.worker.next_input_epoch(),
            batches: vec![InputBatch::new(0, writer.event_count(), writer.finish())],
            checkpoint: true,
        });
        while self.worker.step().unwrap() {}
        let mut output = Vec::new();
        while let Some(event) = self.worker.poll_event() {
            match event {
                WorkerEvent::Output { payload, .. } => output = payload,
                WorkerEvent::Checkpoint(delta) => self.checkpoint.apply(&delta),
                _ => {}
            }
        }
        SummaryContent::decode(&output).unwrap()
    }
}

#[test]
fn resumed_job_adopts_the_stored_units_although_its_graph_has_no_net_change() {
    let job = SocialJob::new(JobSettings::default());
    let first_events = [follow(1, 2), add_seed(1), add_seed(2)];
    let mut original = SingleWorker::new(&job);
    let first_summary = original.run_epoch(&first_events);
    original.run_epoch(&[Event::RemoveSeed { source: 2 }]);
    original.run_epoch(&[add_seed(2)]);
    let stored_summary = original.run_epoch(&[]);
    assert_eq!(
        stored_summary.units_per_seed,
        2 * first_summary.units_per_seed
    );

    let mut candidate = SingleWorker::new(&job);
    candidate.run_epoch(&first_events);
    candidate.restore_checkpoint(
        &job.resume(3, &stored_summary.encode(), &job.identity(), 3)
            .unwrap(),
    );
    candidate.run_epoch(&[]);
    candidate.run_epoch(&[]);
    assert_eq!(candidate.run_epoch(&[]), stored_summary);
    candidate.restore_checkpoint(&job);
    let events = [follow(2, 3)];
    assert_eq!(candidate.run_epoch(&events), original.run_epoch(&events));
}

#[test]
fn resumed_job_adopts_the_seed_scale_of_its_own_rule_only() {
    const EDGE_COUNT: u64 = 5 << 18;
    let [proportional, stepwise] = [RankScale::Proportional, RankScale::Stepwise].map(|scale| {
        let mut settings = JobSettings::default();
        (settings.rank.scale, settings.rank.iterations) = (Some(scale), 1);
        SocialJob::new(settings)
    });
    let follows = (0..EDGE_COUNT).map(|number| follow(number % 1024, 1024 + number / 1024));
    let events = Vec::from_iter(follows.chain([1, 2].map(add_seed)));
    // Epoch 0 selects a seed scale of 2^21 for two seeds, and a later epoch may have kept 2^22.
    for (stored_job, stored_units, expected_units) in [
        (&proportional, 5 << 20, 5 << 20),
        (&stepwise, 1 << 23, 5 << 19),
    ] {
        let mut stored_summary = SummaryContent {
            units_per_seed: stored_units,
            edge_count: EDGE_COUNT,
            ..SummaryContent::default()
        };
        let job = proportional
            .resume(0, &stored_summary.encode(), &stored_job.identity(), 0)
            .unwrap();
        let summary = SingleWorker::new(&job).run_epoch(&events);
        assert_eq!(summary.units_per_seed, expected_units);
        (stored_summary.event_count, stored_summary.digests) =
            (summary.event_count, summary.digests);
        assert!(job.is_from_same_input(&stored_summary.encode(), &summary.encode()));
    }
}

#[test]
fn changed_job_compares_the_units_that_it_has_adopted() {
    let [stored_output, output] = [1 << 21, 1 << 22].map(|units_per_seed| {
        let summary = SummaryContent {
            units_per_seed,
            ..SummaryContent::default()
        };
        summary.encode()
    });
    for pinned_units in [None, Some(1 << 22)] {
        let mut settings = JobSettings::default();
        settings.rank.units_per_seed = pinned_units;
        let job = SocialJob::new(settings);
        let job = job.resume(0, &stored_output, &job.identity(), 0).unwrap();
        assert_eq!(
            job.is_from_same_input(&stored_output, &output),
            pinned_units.is_some()
        );
    }
}

#[test]
fn pinned_units_are_not_halved_in_the_epochs_that_stored_them_whole() {
    let mut settings = JobSettings::default();
    settings.rank.iterations = 127;
    settings.rank.units_per_seed = Some(1 << 44);
    let job = SocialJob::new(settings);
    let stored_summary = SummaryContent {
        units_per_seed: 1 << 44,
        ..SummaryContent::default()
    };
    let epochs = [
        (Vec::from_iter((0..5000).map(add_seed)), true),
        (Vec::new(), true),
        (vec![follow(10_000, 10_001)], true),
        (Vec::new(), false),
        (vec![follow(10_001, 10_002)], false),
    ];
    let mut single = SingleWorker::new(&job);
    for (epoch, (events, is_stored)) in (0..).zip(epochs) {
        if is_stored {
            let outputs = single.worker.get_stored_outputs();
            outputs.insert_output(epoch, stored_summary.encode().into());
        }
        let summary = single.run_epoch(&events);
        let expected_units = if is_stored { 1 << 44 } else { 1 << 43 };
        assert_eq!(summary.units_per_seed, expected_units, "epoch {epoch}");
        assert_eq!(summary.total_rank_units, 5000 * expected_units);
        single.restore_checkpoint(&job);
    }
}

/// Halving keeps each mass below 2^63, so only stored units reach that difference.
#[test]
fn mass_that_changes_by_2_to_the_63_is_exact() {
    const SEED_COUNT: u64 = 1 << 19;
    let mut settings = JobSettings::default();
    (settings.rank.iterations, settings.rank.damping_percent) = (1, 100);
    settings.rank.units_per_seed = Some(1 << 44);
    let job = SocialJob::new(settings);
    let stored_summary = SummaryContent {
        units_per_seed: 1 << 44,
        ..SummaryContent::default()
    };
    let seeds = || 2..2 + SEED_COUNT;
    let load = seeds().flat_map(|seed| [add_seed(seed), follow(seed, 0)]);
    let moves = seeds().flat_map(|seed| [unfollow(seed, 0), follow(seed, 1)]);
    let mut single = SingleWorker::new(&job);
    for (epoch, events) in [(0, Vec::from_iter(load)), (1, Vec::from_iter(moves))] {
        let outputs = single.worker.get_stored_outputs();
        outputs.insert_output(epoch, stored_summary.encode().into());
        let top_ranks = single.run_epoch(&events).top_ranks;
        let rows = top_ranks[..2].iter().map(|it| (it.account, it.rank_units));
        // All seeds follow the account whose id is the epoch.
        assert_eq!(Vec::from_iter(rows), [(epoch, 1 << 63), (2, 1 << 44)]);
        single.restore_checkpoint(&job);
    }
}
