//! An operator that runs in the background delays no batch of its round, and lengthens no epoch.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use gyre_dataflow::testing::{TestCluster, job_from_fn};
use gyre_dataflow::{
    Context, EpochInput, Grid, InputBatch, Job, Route, Worker, WorkerConfig, WorkerEvent,
};

/// Returns a job with a loop of `iteration_count`, and an operator that has input when the loop starts.
fn create_job(
    iteration_count: u32,
    is_background: bool,
    run_count: Arc<AtomicUsize>,
) -> Arc<dyn Job> {
    job_from_fn(move |dataflow| {
        let bytes = dataflow.input().flat_map(|batch| batch.payload);
        let mut builder = dataflow.root().new_operator("double");
        let input = builder.new_input(&bytes.broadcast());
        let (output, doubled) = builder.new_output();
        if is_background {
            builder.run_in_background(2);
        }
        let run_count = run_count.clone();
        builder.build(move |context: &mut Context| {
            run_count.fetch_add(1, Relaxed);
            output.send(2 * input.take(context).iter().sum::<u8>());
        });
        let sums = doubled.broadcast().gather(|sum, part| *sum += part);
        dataflow.output(&sums.map(|sum| vec![sum]));

        let bounded_loop = dataflow
            .root()
            .new_bounded_loop("loop", iteration_count, &bytes);
        let (feedback, previous) = bounded_loop.feedback::<u8>();
        let mut builder = bounded_loop.new_operator("step");
        let input = builder.new_input(&previous);
        let (output, next) = builder.new_output();
        builder.build(move |context: &mut Context| output.send(input.take(context).len() as u8));
        feedback.connect(&next, Route::to(|_| 0));
    })
}

#[test]
fn epochs_keep_their_outputs_and_round_counts_under_every_schedule() {
    for iteration_count in 1..7 {
        let run_job = |is_background, schedule_seed| {
            let job = create_job(iteration_count, is_background, Arc::default());
            let mut cluster = TestCluster::new(job, Grid::new(&[2]), schedule_seed);
            for byte in 0..5 {
                cluster.push_epoch(vec![vec![InputBatch::new(0, 1, vec![byte])]]);
            }
            cluster.run_actions(200);
            cluster.fail_worker(1);
            cluster.run_until_complete();
            cluster
        };
        let (expected, first) = (run_job(false, 0), run_job(true, 0));
        for schedule_seed in 1..10 {
            let actual = run_job(true, schedule_seed);
            assert_eq!(actual.outputs(), expected.outputs());
            assert_eq!(actual.count_rounds(4), expected.count_rounds(4));
            assert_eq!(actual.hash_batches(), first.hash_batches());
        }
    }
}

#[test]
fn operator_runs_after_the_batches_of_its_round_have_left() {
    let run_count = Arc::new(AtomicUsize::new(0));
    let job = create_job(10, true, run_count.clone());
    let mut workers = [0, 1].map(|index| {
        let config = WorkerConfig {
            index,
            layout: Grid::new(&[2]).into(),
            seed: 1,
            max_epochs_in_flight: 1,
        };
        let mut worker = Worker::new(config, &*job);
        worker.push_input(EpochInput {
            epoch: 0,
            batches: vec![InputBatch::new(0, 1, vec![1])],
            checkpoint: false,
        });
        worker
    });
    for round in 0..2 {
        let mut batches = Vec::new();
        for worker in &mut workers {
            while worker.advance_epochs().unwrap() || worker.resume_epochs() {}
            let Some(WorkerEvent::Send(batch)) = worker.poll_event() else {
                panic!("the worker has not ended round {round}");
            };
            batches.push(batch);
        }
        for batch in batches {
            workers[batch.receiver].handle_batch(batch).unwrap();
        }
    }
    assert_eq!(run_count.load(Relaxed), 0);
    assert!(workers[0].has_idle_work() && workers[0].do_idle_work().unwrap());
    assert!(!workers[0].has_idle_work());
    assert_eq!(run_count.load(Relaxed), 1);
    workers
        .iter_mut()
        .for_each(|worker| while worker.step().unwrap() {});
    assert_eq!(run_count.load(Relaxed), 2);
}
