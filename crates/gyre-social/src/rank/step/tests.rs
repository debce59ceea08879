//! Compares the dense and the sparse way to run an iteration.

use gyre_dataflow::Message;
use rand::prelude::*;

use super::*;
use crate::rank::edges::EdgeIndex;
use crate::rank::masses::tests::restore_column;
use crate::rank::message_sums::MessageSums;
use crate::rank::placement::WorkerSet;
use crate::rank::propagate::split_report;
use crate::rank::sources::Sources;
use crate::state::{write_list, write_varint};

const WIDTH: usize = 2;
const INDEX_COUNT: u32 = 12_000;
const SOURCE_COUNT: u32 = 24_000;

fn sample_indexes(random: &mut StdRng, end: u32, probability: f64) -> Vec<u32> {
    (0..end)
        .filter(|_| random.random_bool(probability))
        .collect()
}

/// Toggles random in-edges, among them those of the long list of source 7, and changes out-edges.
fn edit_graph(graph: &mut RankGraph, epoch: Epoch, placement: Placement, random: &mut StdRng) {
    let probability = if epoch == 0 { 0.9 } else { 0.02 };
    let write_lists = |random: &mut StdRng, bytes: &mut Vec<u8>| {
        let vertex = random.random_range(8..SOURCE_COUNT);
        write_list(&[7, vertex], bytes);
        write_list(&[random.random_range(8..200_u32)], bytes);
    };
    let mut bytes = Vec::new();
    for target in sample_indexes(random, INDEX_COUNT, probability) {
        write_varint(&mut bytes, target.into());
        write_lists(random, &mut bytes);
    }
    graph.edges.buffer_toggles(&bytes);
    graph.edges.apply_buffered_toggles(epoch);

    bytes.clear();
    // The last accounts have only in-edges.
    for index in sample_indexes(random, INDEX_COUNT - 100, probability) {
        let is_new = graph.sources.get(index, epoch).1.degree == 0;
        write_varint(&mut bytes, index.into());
        write_varint(
            &mut bytes,
            random.random_range(1..30_u64) << 1 | u64::from(is_new),
        );
        bytes.extend_from_slice(&random.random_range(1..4_u16).to_le_bytes());
        if is_new {
            write_varint(&mut bytes, random.random());
        } else {
            write_lists(random, &mut bytes);
        }
    }
    graph
        .sources
        .apply_changes(epoch, &bytes, (epoch > 0).then_some(placement));
}

/// Returns a batch from each worker, with corrections and two ascending runs of shares.
fn generate_batches(random: &mut StdRng, probability: f64) -> Vec<ShareBatch> {
    let differences = [1, 1, 1, -1, 3, 40, 32_767, -32_768, 1 << 40, i64::MIN];
    let sources = sample_indexes(random, SOURCE_COUNT + 100, probability);
    let generate_batch = |worker| {
        let mut writer = ShareWriter::new(worker, WIDTH);
        for index in sample_indexes(random, INDEX_COUNT, 0.01) {
            writer.push_correction(0, index, *differences.choose(random).unwrap());
        }
        for is_edited in [true, false] {
            for &source in &sources {
                if source as usize % WIDTH == worker && (source % 5 == 0) == is_edited {
                    let difference = *differences.choose(random).unwrap();
                    writer.push_share(Vertex(source), difference, WorkerSet::from_worker(0));
                }
            }
            writer.encode_shares();
        }
        writer.take_batches(0)
    };
    (0..WIDTH).flat_map(generate_batch).collect()
}

#[test]
fn dense_and_sparse_iterations_write_the_same_bytes_with_overlap_and_restores() {
    let probabilities = [0.9, 0.001, 0.01, 0.5, 0.001, 0.0, 1.0];
    for base_width in [2, 4] {
        let random = &mut StdRng::seed_from_u64(1);
        let placement = Placement::from_widths(base_width, WIDTH);
        let mut graph = RankGraph {
            edges: EdgeIndex::new(false),
            sources: Sources::default(),
            plans: Default::default(),
        };
        // All epochs are in flight, so each must undo the edits of the later ones.
        for epoch in 0..probabilities.len() as Epoch {
            edit_graph(&mut graph, epoch, placement, random);
        }
        let inputs = probabilities.map(|probability| generate_batches(random, probability));
        let run_epochs = |is_dense: fn(Epoch) -> bool, is_restored: bool| {
            let (mut masses, mut buffers, mut records) = Default::default();
            let (mut share_writer, mut dense) = (
                ShareWriter::new(1, WIDTH),
                DenseIteration::new(MessageSums::new(0)),
            );
            let mut output = Vec::new();
            for (epoch, batches) in (0..).zip(&inputs) {
                let mut step = Step {
                    graph: &graph,
                    edits: graph.sources.get_edits(epoch).unwrap(),
                    placement,
                    worker: 1,
                    epoch,
                    iteration: 3,
                    damping_percent: 85,
                    shadow_slot: None,
                    masses: &mut masses,
                    buffers: &mut buffers,
                    share_writer: &mut share_writer,
                };
                let reports = if is_dense(epoch) {
                    (batches.chunks(1)).for_each(|part| step.receive_dense(part, &mut dense));
                    step.advance_dense(&mut dense, usize::MAX).unwrap()
                } else {
                    split_report(None, 3, &[step.run_sparse(&[], batches)], placement, 1)
                };
                reports.iter().for_each(|it| it.encode(&mut output));
                (share_writer.take_batches(0).iter()).for_each(|it| it.encode(&mut output));
                if is_restored {
                    masses = restore_column(&mut masses, &mut records);
                }
            }
            (
                output,
                Vec::from_iter((0..INDEX_COUNT).map(|index| masses.get(index))),
            )
        };
        let expected = run_epochs(|_| false, false);
        let selections: [fn(Epoch) -> bool; 3] = [|_| false, |_| true, |epoch| epoch % 2 == 0];
        for (number, is_dense) in selections.into_iter().enumerate() {
            for is_restored in [false, true] {
                assert!(
                    run_epochs(is_dense, is_restored) == expected,
                    "base_width {base_width}, selection {number}, is_restored {is_restored}"
                );
            }
        }
    }
}
