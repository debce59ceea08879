//! The workload as encoded batches, by worker.

use std::ops::Range;

use gyre_dataflow::InputBatch;
use gyre_model::{BatchWriter, Event, EventBatch, ViewCatalog, ViewRule};
use gyre_social::rank::SeedHint;
use gyre_workload::Workload;
use itertools::Itertools;
use rayon::prelude::*;

const INITIAL_BATCH_LENGTH: u64 = 50_000;
const SEED_INTERVAL: u64 = 100;
const DELETED_ACCOUNT: u64 = u64::MAX - 1;

fn encode_batch(events: impl IntoIterator<Item = Event>) -> InputBatch {
    let mut writer = BatchWriter::new();
    for event in events {
        writer
            .push_event(&event)
            .expect("generated topics must be valid");
    }
    InputBatch::new(0, writer.event_count(), writer.finish())
}

/// Returns epoch 0, spread evenly over `worker_count` partitions.
pub fn encode_initial_epoch(workload: &Workload, worker_count: usize) -> Vec<Vec<InputBatch>> {
    let edge_count = workload.initial_edge_count();
    let encode_edges = |batch_index| {
        let indexes =
            (batch_index * INITIAL_BATCH_LENGTH..edge_count).take(INITIAL_BATCH_LENGTH as usize);
        let edges = indexes.map(|index| workload.get_initial_edge(index));
        encode_batch(edges.map(|(source, target)| Event::Follow { source, target }))
    };
    let batch_indexes = 0..edge_count.div_ceil(INITIAL_BATCH_LENGTH);
    let mut batches: Vec<_> = batch_indexes.into_par_iter().map(encode_edges).collect();
    batches.push(encode_batch(
        workload.seeds().map(|source| Event::AddSeed { source }),
    ));

    let mut partitions = vec![Vec::new(); worker_count];
    for (index, batch) in batches.into_iter().enumerate() {
        partitions[index % worker_count].push(batch);
    }
    partitions
}

/// Returns `epochs`. Each is cut into `worker_count` consecutive parts, which keeps its order.
pub fn encode_epochs(
    workload: &Workload,
    epochs: Range<u64>,
    worker_count: usize,
) -> Vec<Vec<Vec<InputBatch>>> {
    let encode_epoch = |epoch| {
        let mut events = workload.generate_epoch(epoch).into_iter();
        let part_length = events.len().div_ceil(worker_count);
        (0..worker_count)
            .map(|_| vec![encode_batch(events.by_ref().take(part_length))])
            .collect()
    };
    epochs.into_par_iter().map(encode_epoch).collect()
}

/// Returns the event that `--seed-steps` adds to `epoch`.
pub fn generate_seed_event(workload: &Workload, epoch: u64) -> Option<Event> {
    let (source, _) = workload.get_initial_edge(workload.initial_edge_count() / 2);
    match epoch % (2 * SEED_INTERVAL) {
        0 => Some(Event::RemoveSeed { source }),
        SEED_INTERVAL => Some(Event::AddSeed { source }),
        _ => None,
    }
}

/// Returns the seed event of `epoch`, or the hint if it is one of the `step_count` up to that event.
pub fn encode_seed_step(workload: &Workload, epoch: u64, step_count: u64) -> Option<InputBatch> {
    let event_epoch = epoch.next_multiple_of(SEED_INTERVAL);
    let batch = encode_batch(generate_seed_event(workload, event_epoch));
    match event_epoch - epoch + 1 {
        1 => Some(batch),
        count if count <= step_count => {
            let hint = SeedHint::new(&EventBatch::new(&batch.payload).ok()?, count as u32)?;
            Some(InputBatch::new_hint(hint.encode()))
        }
        _ => None,
    }
}

/// Returns the catalog with a view for each of `conditions`.
pub fn encode_views(conditions: &[String]) -> InputBatch {
    let mut catalog = ViewCatalog::default();
    for (index, condition) in conditions.iter().enumerate() {
        catalog.replace_rule(&format!("view-{index}"), Some(ViewRule::new(condition)));
    }
    InputBatch::new(0, 0, catalog.encode_payload())
}

/// Returns the follows of `follower_count` accounts of the initial graph to the account that is deleted.
pub fn encode_followers(workload: &Workload, follower_count: usize) -> Vec<InputBatch> {
    let accounts = workload.initial_edges().flat_map(<[u64; 2]>::from).unique();
    let target = DELETED_ACCOUNT;
    let follows = (accounts.take(follower_count)).map(|source| Event::Follow { source, target });
    let batches = follows.chunks(INITIAL_BATCH_LENGTH as usize);
    batches.into_iter().map(encode_batch).collect()
}

pub fn encode_deletion() -> InputBatch {
    encode_batch([Event::DeleteAccount {
        source: DELETED_ACCOUNT,
    }])
}
