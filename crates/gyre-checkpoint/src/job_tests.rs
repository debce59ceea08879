//! The social job continues exactly after a restore from runs that were merged in any order.

use gyre_dataflow::testing::create_single_worker;
use gyre_dataflow::{
    Epoch, EpochInput, HISTORY_EPOCHS, InputBatch, StateDelta, TableDelta, Worker, WorkerEvent,
};
use gyre_fs::SimulatedFileSystem;
use gyre_model::{BatchWriter, GraphEvent, JobSettings, SummaryPayload, mix};
use gyre_protocol::checkpoint::RunInfo;
use gyre_social::SocialJob;

use super::SLICE_LENGTH;
use super::client::MergedRuns;
use super::compaction::Compaction;
use super::directory::RunDirectory;
use super::run::Expiry;
use super::testing::{create_directory, save_delta};

const ACCOUNT_COUNT: u64 = 40;
const CHECKPOINT_INTERVAL: Epoch = 3;

/// A sequence of pseudorandom numbers.
struct Random(u64);

impl Random {
    fn draw_below(&mut self, bound: u64) -> u64 {
        self.0 = mix(self.0);
        self.0 % bound
    }
}

/// Returns random edges, seeds and messages. Each topic is used for a few epochs only.
fn generate_input(epoch: Epoch, random: &mut Random) -> EpochInput {
    let mut writer = BatchWriter::new();
    for _ in 0..8 {
        let source = random.draw_below(ACCOUNT_COUNT);
        let target = (source + 1 + random.draw_below(3)) % ACCOUNT_COUNT;
        let topic = (epoch / 2 + random.draw_below(3)).to_string();
        match random.draw_below(20) {
            0 => writer.push_graph_event(GraphEvent::AddSeed { source: source % 4 }),
            1..6 => writer.push_graph_event(GraphEvent::Follow { source, target }),
            6..12 => writer.push_graph_event(GraphEvent::Unfollow { source, target }),
            _ => writer.push_message(source, [topic]).unwrap(),
        }
    }
    EpochInput {
        epoch,
        batches: vec![InputBatch::new(0, writer.event_count(), writer.finish())],
        checkpoint: epoch.is_multiple_of(CHECKPOINT_INTERVAL),
    }
}

/// Returns the summary of the epoch of `input`, and its checkpoint if it has one.
fn run_epoch(worker: &mut Worker, input: EpochInput) -> (SummaryPayload, Option<StateDelta>) {
    worker.push_input(input);
    while worker.step().unwrap() {}
    let (mut summary, mut checkpoint) = (None, None);
    while let Some(event) = worker.poll_event() {
        match event {
            WorkerEvent::Output { payload, .. } => summary = Some(payload),
            WorkerEvent::Checkpoint(delta) => checkpoint = Some(delta),
            WorkerEvent::Send(_) | WorkerEvent::Retired(_) => {}
        }
    }
    (
        SummaryPayload::decode(&summary.unwrap()).unwrap(),
        checkpoint,
    )
}

/// Merges a few consecutive `runs`, and returns whether that has dropped expired records.
/// Half of the merges apply no expiry, as in a catalog with a branch.
fn merge_random_runs(
    directory: &RunDirectory,
    runs: &mut Vec<RunInfo>,
    random: &mut Random,
) -> bool {
    let expiry = match random.draw_below(2) {
        0 => Expiry::default(),
        _ => (directory.open_runs(runs).unwrap().iter())
            .map(|run| &run.directory().declared_expiry)
            .collect(),
    };
    let checkpoint = runs[runs.len() - 1].id.checkpoint;
    let start = random.draw_below(runs.len() as u64) as usize;
    let range = start..runs.len().min(start + 1 + random.draw_below(3) as usize);
    let mut merge = Compaction::new(directory, &runs[range.clone()], checkpoint, expiry).unwrap();
    while !merge.merge_slice(SLICE_LENGTH).unwrap() {}
    let run = merge.commit().unwrap();
    runs.splice(range, [run]);
    run.id.kind.get_trim_checkpoint().is_some()
}

#[test]
fn job_that_is_restored_from_merged_runs_equals_an_uninterrupted_one() {
    let settings = "rank.iterations = 3\ntrending.window_epochs = 5";
    let job = SocialJob::new(JobSettings::from_toml(settings).unwrap());
    for seed in 0..4 {
        let random = &mut Random(seed);
        let (directory, mut runs) = (create_directory(SimulatedFileSystem::new(0)), Vec::new());
        let (mut uninterrupted_worker, mut worker) =
            (create_single_worker(&job), create_single_worker(&job));
        let mut trim_count = 0;
        // The histories expire only after `HISTORY_EPOCHS`.
        for epoch in 0..2 * HISTORY_EPOCHS {
            let input = generate_input(epoch, random);
            let (expected_summary, _) = run_epoch(&mut uninterrupted_worker, input.clone());
            let (summary, delta) = run_epoch(&mut worker, input);
            assert_eq!(summary, expected_summary, "seed {seed}, epoch {epoch}");
            let Some(mut delta) = delta else { continue };
            (delta.tables.iter_mut()).for_each(TableDelta::write_all_deferred);
            save_delta(&directory, &mut runs, &delta, SLICE_LENGTH);
            while runs.len() > 8 {
                trim_count += usize::from(merge_random_runs(&directory, &mut runs, random));
            }
            if random.draw_below(4) == 0 {
                let mut reader = MergedRuns::new(directory.open_runs(&runs).unwrap()).unwrap();
                worker = create_single_worker(&job);
                let result = worker.restore(epoch, &mut reader);
                result.unwrap_or_else(|error| panic!("seed {seed}, epoch {epoch}: {error}"));
            }
        }
        assert!(trim_count > 10, "seed {seed}: trim_count is {trim_count}");
    }
}
