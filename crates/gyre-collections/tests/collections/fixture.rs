use std::fmt::Debug;
use std::sync::Arc;

use gyre_collections::testing::{accumulate_outputs, create_job, encode_input};
use gyre_collections::{Collection, Data, Diff, consolidate};
use gyre_dataflow::testing::TestCluster;
use gyre_dataflow::{Grid, Job};
use proptest::prelude::*;

/// Consolidated updates.
pub type Multiset<T> = Vec<(T, Diff)>;
pub type Pair = (u8, u8);

/// Generates epochs that toggle the presence of pairs of numbers below `bound`.
pub fn generate_epochs(bound: u8) -> impl Strategy<Value = Vec<Multiset<Pair>>> {
    let toggles = prop::collection::vec((0..bound, 0..bound), 0..usize::from(bound));
    prop::collection::vec(toggles, 4..12).prop_map(|epochs| {
        let mut present = std::collections::BTreeSet::new();
        let mut toggle = |pair| {
            let is_inserted = present.insert(pair) || !present.remove(&pair);
            (pair, if is_inserted { 1 } else { -1 })
        };
        (epochs.into_iter())
            .map(|pairs| pairs.into_iter().map(&mut toggle).collect())
            .collect()
    })
}

/// Asserts that `program` equals `reference` of the accumulated input after each of `epochs`, and
/// that two schedules, one of them with failures, send the same batches.
pub fn assert_matches_reference<T: Data, U: Data + Debug>(
    program: impl Fn(Collection<T>) -> Collection<U> + Send + Sync + 'static,
    reference: impl Fn(&Multiset<T>) -> Multiset<U>,
    epochs: &[Multiset<T>],
    seed: u64,
) {
    let results = run_with_failures(create_job(program), epochs, seed);
    let mut input = Vec::new();
    for (epoch, (updates, result)) in epochs.iter().zip(results).enumerate() {
        input.extend_from_slice(updates);
        consolidate(&mut input);
        let mut expected = reference(&input);
        consolidate(&mut expected);
        assert_eq!(result, expected, "epoch {epoch}");
    }
}

/// Returns the result of `job` after each of `epochs`, on a grid that `seed` selects.
pub fn run_with_failures<T: Data, U: Data>(
    job: Arc<dyn Job>,
    epochs: &[Multiset<T>],
    seed: u64,
) -> Vec<Multiset<U>> {
    let grids: [&[usize]; 4] = [&[1], &[2], &[3], &[2, 2]];
    let grid = Grid::new(grids[(seed % 4) as usize]);
    let worker_count = grid.worker_count();
    let mut healthy = TestCluster::new(job.clone(), grid.clone(), !seed);
    let mut failing = TestCluster::new(job, grid, seed);
    failing.set_checkpoint_interval(2);
    failing.set_full_checkpoint_interval(3 + seed / 4 % 8);
    healthy.set_checkpoint_interval(2);
    for (epoch, updates) in epochs.iter().enumerate() {
        healthy.push_epoch(encode_input(updates, worker_count));
        failing.push_epoch(encode_input(updates, worker_count));
        let random = seed.rotate_right(5 * epoch as u32) as usize;
        failing.run_actions(1 << (random % 14));
        if random % 5 < 2 {
            failing.fail_worker(random / 16 % worker_count);
        }
    }
    healthy.run_until_complete();
    failing.run_until_complete();
    assert_eq!(failing.hash_batches(), healthy.hash_batches());
    assert_eq!(failing.outputs(), healthy.outputs());
    assert_eq!(failing.outputs().len(), epochs.len());
    accumulate_outputs(failing.outputs())
}
