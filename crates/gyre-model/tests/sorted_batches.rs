//! The encoding of initial loads and snapshots.

use gyre_model::{
    BatchError, EventBatch, GraphEvent, MAX_SORTED_BATCH_EVENTS, encode_sorted_batch, mix,
};
use proptest::collection::vec;
use proptest::prelude::*;

fn generate_id() -> impl Strategy<Value = u64> {
    prop_oneof![
        0..4_u64,
        Just(u64::MAX),
        (any::<u64>(), 0..64).prop_map(|(bits, shift)| bits >> shift)
    ]
}

fn generate_contents() -> impl Strategy<Value = (Vec<(u64, u64)>, Vec<u64>)> {
    let edges = vec((generate_id(), generate_id()), 0..60);
    (edges, vec(generate_id(), 0..5)).prop_map(|(mut edges, mut seeds)| {
        edges.sort_unstable();
        seeds.sort_unstable();
        (edges, seeds)
    })
}

proptest! {
    #[test]
    fn batch_yields_its_edges_and_seeds((edges, seeds) in generate_contents()) {
        let payload = encode_sorted_batch(&edges, &seeds);
        let follows = edges.iter().map(|&(source, target)| GraphEvent::Follow { source, target });
        let expected_events = follows.chain(seeds.iter().map(|&source| GraphEvent::AddSeed { source }));
        let batch = EventBatch::validate(&payload).unwrap();
        prop_assert!(batch.events().eq(expected_events.map(Into::into)));
        prop_assert!(EventBatch::validate(&[&payload[..], &[0]].concat()).is_err());
        for length in 0..payload.len() {
            prop_assert!(EventBatch::validate(&payload[..length]).is_err());
        }
    }

    #[test]
    fn damaged_batch_is_rejected_or_readable(
        (edges, seeds) in generate_contents(), index: prop::sample::Index, byte: u8,
    ) {
        let mut payload = encode_sorted_batch(&edges, &seeds);
        *index.get_mut(&mut payload) = byte;
        if let Ok(batch) = EventBatch::validate(&payload) {
            prop_assert_eq!(Vec::from_iter(batch.events()).len(), batch.event_count());
        }
    }
}

#[test]
fn format_is_stable() {
    let expected: [&[u8]; 4] = [
        &[2, 2, 0, 0, 0, 1, 0, 0, 0],
        &[7, 0, 0, 0, 0, 0, 0, 0],
        &[2, 0, 0, 2, 0],
        &[0b0110_0110, 0b1001],
    ];
    assert_eq!(
        encode_sorted_batch(&[(5, 7), (5, 9)], &[1]),
        expected.concat()
    );
}

#[test]
fn random_ids_take_about_their_entropy() {
    // Each of 20 targets has 57 - log2(20!) / 20 = 53.9 bits, and its share of the source 2.3.
    let mut edges =
        Vec::from_iter((0..100_000).map(|index| (mix(index / 20) >> 7, mix(!index) >> 7)));
    edges.sort_unstable();
    let bits_per_edge = 8.0 * encode_sorted_batch(&edges, &[]).len() as f64 / 100_000.0;
    assert!(bits_per_edge < 57.0, "{bits_per_edge}");
}

#[test]
fn event_count_is_limited() {
    let mut payload = encode_sorted_batch(&vec![(1, 2); MAX_SORTED_BATCH_EVENTS], &[]);
    EventBatch::validate(&payload).unwrap();
    payload[5] = 1;
    assert_eq!(
        EventBatch::new(&payload).unwrap_err(),
        BatchError::Malformed("a sorted batch has too many events")
    );
}
