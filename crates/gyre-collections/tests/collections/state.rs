//! Large keys, windows, and the size of checkpoints.

use gyre_collections::testing::{create_job, encode_input};
use gyre_collections::{Collection, Keyed, consolidate, hash_key};
use gyre_dataflow::testing::{TestCluster, ThreadedCluster};
use gyre_dataflow::{Grid, Partitioner};
use proptest::prelude::*;

use crate::fixture::{
    Multiset, Pair, assert_matches_reference, generate_epochs, run_with_failures,
};
use crate::interpreter::take_least;

/// Generates epochs that insert or delete a few ranges of numbers, as text.
fn generate_ranges() -> impl Strategy<Value = Vec<Multiset<String>>> {
    let range = (0..1000_u32, prop_oneof![1..6_u32, 1..900_u32], -1..=1_i64);
    let expand = |(start, length, diff): (u32, u32, i64)| {
        (start..start + length).map(move |number| (format!("{number:04}"), diff))
    };
    let epoch = prop::collection::vec(range, 0..3)
        .prop_map(move |ranges| ranges.into_iter().flat_map(expand).collect::<Multiset<_>>());
    // Undoing the epochs one by one empties chunks, and finally the key.
    prop::collection::vec(epoch, 3..7).prop_map(|epochs| {
        let negate = |updates: &Multiset<String>| {
            (updates.iter().map(|(text, diff)| (text.clone(), -diff))).collect()
        };
        let deletions: Vec<_> = epochs.iter().map(negate).collect();
        [&epochs[..], &deletions, &epochs[..2]].concat()
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn a_key_with_many_values_is_reduced_and_joined(epochs in generate_ranges(), seed: u64) {
        let program = |texts: Collection<String>| {
            texts.iterate_times("drop least", 2, |_, texts| {
                let texts = texts.map(|text| ((), text)).arrange();
                let least = texts.min();
                texts.join_flat_map(&least, |(), text, least| (text > least).then(|| text.clone()))
            })
        };
        let reference = |texts: &Multiset<String>| {
            (0..2).fold(texts.clone(), |mut texts, _| {
                let least = take_least(&texts, 1).pop();
                texts.retain(|(text, _)| least.as_ref().is_some_and(|(least, _)| text > least));
                texts
            })
        };
        assert_matches_reference(program, reference, &epochs, seed);
    }

    #[test]
    fn a_window_holds_the_last_epochs(
        epochs in generate_epochs(6),
        epoch_count in 0..5_usize,
        seed: u64,
    ) {
        let job = create_job(move |pairs: Collection<Pair>| pairs.window(epoch_count as u64));
        for (epoch, result) in run_with_failures::<_, Pair>(job, &epochs, seed).iter().enumerate() {
            let mut expected = epochs[(epoch + 1).saturating_sub(epoch_count)..epoch + 1].concat();
            consolidate(&mut expected);
            prop_assert_eq!(result, &expected, "epoch {}", epoch);
        }
    }
}

fn select_minima(pairs: Collection<(u32, u32)>) -> Collection<(u32, u32)> {
    pairs.min().into_collection()
}

#[test]
fn a_checkpoint_holds_only_the_changed_part_of_a_large_key() {
    let mut cluster = ThreadedCluster::new(create_job(select_minima), Grid::new(&[1]), 1);
    let mut measure_checkpoints = |updates: &[((u32, u32), i64)]| {
        cluster.push_epoch(encode_input(updates, 1), true);
        // A checkpoint is whole once the next epoch has retired.
        cluster.push_epoch(Vec::new(), false);
        cluster.wait_for_output();
        cluster.wait_for_output();
        cluster.collect_reports()[0].checkpoint_bytes
    };
    let values: Vec<_> = (0..100_000).map(|value| ((7, value), 1)).collect();
    let load_bytes = measure_checkpoints(&values);
    let update_bytes = measure_checkpoints(&[((7, 50_000), -1)]) - load_bytes;
    assert!(load_bytes > 300_000, "load_bytes is {load_bytes}");
    assert!(
        (1..2_000).contains(&update_bytes),
        "update_bytes is {update_bytes}"
    );
}

#[test]
fn deleted_input_leaves_no_state() {
    let mut cluster = TestCluster::new(create_job(select_minima), Grid::new(&[1]), 1);
    cluster.set_checkpoint_interval(1);
    for diff in [1, -1] {
        let updates: Vec<_> = (0..5_000_u32).map(|it| ((it.min(999), it), diff)).collect();
        cluster.push_epoch(encode_input(&updates, 1));
        cluster.run_until_complete();
        assert_eq!(cluster.committed_checkpoint(0).byte_count() > 0, diff > 0);
    }
}

/// Checkpoints depend on these hashes, and so on what the standard library passes to a hasher.
#[test]
fn key_hashes_are_stable() {
    let partitioner = Partitioner::new(1, 8);
    assert_eq!(hash_key(&partitioner, &42_u32), 42);
    let hashes = [
        hash_key(&partitioner, "topic"),
        hash_key(&partitioner, &(1_u64, -2_i32)),
        hash_key(&partitioner, &Some(vec![1_u16, 2])),
    ];
    assert_eq!(
        hashes,
        [
            4055784097480348531,
            2828315891400829909,
            17872475070443919960
        ]
    );
}
