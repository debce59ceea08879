//! Runs generated dataflows under seeded schedules and failures.
//!
//! Every stateful operator checks progress safety against its own complete run history, and sends
//! records that depend on all input at earlier timestamps. A record that arrives late, or state
//! that a checkpoint loses, therefore changes the batches.

mod groups;
mod shapes;

use std::sync::Arc;

use gyre_dataflow::testing::{TestCluster, job_from_fn};
use gyre_dataflow::{Grid, InputBatch, Job, WorkerLayout};
use proptest::prelude::*;

use crate::shapes::{build_shape, generate_shape, output_sum, read_tokens};

#[derive(Clone, Debug)]
struct Schedule {
    seed: u64,
    /// The number of actions before each failure, and the worker that fails.
    failures: Vec<(usize, usize)>,
    /// Bit i is set if worker i never has credit for link batches.
    exhausted_worker_mask: u64,
}

fn generate_schedule() -> impl Strategy<Value = Schedule> {
    let failures = prop::collection::vec((0..400_usize, any::<usize>()), 0..6);
    let mask = prop_oneof![Just(0), Just(u64::MAX), any::<u64>()];
    (any::<u64>(), failures, mask).prop_map(|(seed, failures, exhausted_worker_mask)| Schedule {
        seed,
        failures,
        exhausted_worker_mask,
    })
}

/// Generates the input bytes of each epoch. Some epochs are idle.
fn generate_epochs(max_byte_count: usize) -> impl Strategy<Value = Vec<Vec<u8>>> {
    let bytes = prop::collection::vec(any::<u8>(), 1..=max_byte_count);
    prop::collection::vec(prop_oneof![1 => Just(Vec::new()), 5 => bytes], 1..10)
}

fn push_epoch(cluster: &mut TestCluster, layout: &WorkerLayout, bytes: &[u8]) {
    let mut payloads = vec![Vec::new(); layout.base_worker_count()];
    for &byte in bytes {
        payloads[usize::from(byte) % layout.base_worker_count()].push(byte);
    }
    let to_batches = |payload: Vec<u8>| vec![InputBatch::new(0, payload.len() as u32, payload)];
    cluster.push_epoch(payloads.into_iter().map(to_batches).collect());
}

fn run_sequentially(job: &Arc<dyn Job>, layout: &WorkerLayout, epochs: &[Vec<u8>]) -> TestCluster {
    let mut cluster = TestCluster::new(job.clone(), layout.clone(), 0);
    for bytes in epochs {
        push_epoch(&mut cluster, layout, bytes);
        cluster.run_until_complete();
    }
    cluster
}

/// Asserts that `schedule` gives the batches, outputs and checkpoints of a sequential run.
fn assert_schedule_has_no_effect(
    job: &Arc<dyn Job>,
    layout: &WorkerLayout,
    epochs: &[Vec<u8>],
    schedule: Schedule,
) {
    let sequential = run_sequentially(job, layout, epochs);
    let mut overlapped = TestCluster::new(job.clone(), layout.clone(), schedule.seed);
    (0..layout.worker_count())
        .filter(|worker| schedule.exhausted_worker_mask >> worker & 1 == 1)
        .for_each(|worker| overlapped.exhaust_link_credit(worker));
    for bytes in epochs {
        push_epoch(&mut overlapped, layout, bytes);
    }
    for (action_count, worker) in schedule.failures {
        overlapped.run_actions(action_count);
        overlapped.fail_worker(worker % layout.worker_count());
    }
    overlapped.run_until_complete();

    assert_eq!(overlapped.outputs().len(), epochs.len());
    assert_eq!(overlapped.outputs(), sequential.outputs());
    assert_eq!(overlapped.hash_batches(), sequential.hash_batches());
    for worker in 0..layout.worker_count() {
        assert_eq!(
            overlapped.committed_checkpoint(worker),
            sequential.committed_checkpoint(worker)
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 200, ..ProptestConfig::default() })]

    #[test]
    fn batches_are_identical_under_every_schedule_and_failure(
        shape in generate_shape(4),
        dimensions in prop::sample::select(vec![vec![1], vec![3], vec![2, 2], vec![3, 2], vec![2, 2, 2]]),
        epochs in generate_epochs(5),
        schedule in generate_schedule(),
    ) {
        let job = job_from_fn(move |dataflow| {
            output_sum(dataflow, &build_shape(&shape, &read_tokens(dataflow)));
        });
        assert_schedule_has_no_effect(&job, &Grid::new(&dimensions).into(), &epochs, schedule);
    }
}
