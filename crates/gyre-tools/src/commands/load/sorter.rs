//! Sorts the edges of an initial load in runs, which nearly halves the bytes that the cluster sends and stores.

use std::sync::mpsc;

use anyhow::Result;
use gyre_client::EventBatch;
use gyre_model::{AccountId, GraphEvent, MAX_SORTED_BATCH_EVENTS, encode_sorted_batch};
use rayon::prelude::*;

use crate::upload::CountedBatch;

/// The events after which a run ends. Each takes 16 bytes while it is sorted. A repeated load skips
/// only equal batches, so the value depends on no property of the machine.
pub(super) const RUN_EVENTS: usize = 1 << 25;

/// A short run is cut into this many batches, so that it still reaches many partitions.
const MIN_BATCHES_PER_RUN: usize = 64;
const MIN_BATCH_EVENTS: usize = 1 << 15;

/// Returns the `Follow` and `AddSeed` events of `blocks` as sorted batches. A thread sorts the next
/// run of `run_events` while the caller consumes the previous one.
pub(super) fn sort_in_runs(
    mut blocks: impl Iterator<Item = Result<Vec<GraphEvent>>> + Send + 'static,
    run_events: usize,
) -> impl Iterator<Item = Result<CountedBatch>> {
    let (sender, receiver) = mpsc::sync_channel(0);
    let thread = std::thread::spawn(move || {
        let mut run = Run::default();
        while run.read_events(&mut blocks, run_events)? && sender.send(run.encode_batches()).is_ok()
        {
        }
        Ok(())
    });
    let error = std::iter::once_with(|| thread.join().expect("the sorting thread panicked").err());
    (receiver.into_iter().flatten().map(Ok)).chain(error.flatten().map(Err))
}

#[derive(Default)]
struct Run {
    edges: Vec<(AccountId, AccountId)>,
    seeds: Vec<AccountId>,
}

impl Run {
    /// Replaces the events with about `run_events` of `blocks`, and returns whether there are any.
    fn read_events(
        &mut self,
        blocks: &mut impl Iterator<Item = Result<Vec<GraphEvent>>>,
        run_events: usize,
    ) -> Result<bool> {
        self.edges.clear();
        self.seeds.clear();
        while self.edges.len() + self.seeds.len() < run_events
            && let Some(events) = blocks.next()
        {
            for event in events? {
                match event {
                    GraphEvent::Follow { source, target } => self.edges.push((source, target)),
                    GraphEvent::AddSeed { source } => self.seeds.push(source),
                    _ => unreachable!("a load has the event {event:?}"),
                }
            }
        }
        Ok(self.edges.len() + self.seeds.len() > 0)
    }

    fn encode_batches(&mut self) -> Vec<CountedBatch> {
        self.edges.par_sort_unstable_by_key(|&(source, target)| {
            u128::from(source) << 64 | u128::from(target)
        });
        self.seeds.par_sort_unstable();
        let batch_events = (self.edges.len().div_ceil(MIN_BATCHES_PER_RUN))
            .clamp(MIN_BATCH_EVENTS, MAX_SORTED_BATCH_EVENTS);
        let edge_chunks = self.edges.par_chunks(batch_events);
        let seed_chunks = self.seeds.par_chunks(batch_events);
        (edge_chunks.map(|edges| (edges, &[][..])))
            .chain(seed_chunks.map(|seeds| (&[][..], seeds)))
            .map(|(edges, seeds)| CountedBatch {
                batch: EventBatch::from_binary(encode_sorted_batch(edges, seeds)),
                event_count: (edges.len() + seeds.len()) as u32,
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_run_is_sorted_and_an_error_follows_the_complete_runs() {
        let create_follows = |sources: &[u64]| {
            let sources = sources.iter();
            Vec::from_iter(sources.map(|&source| GraphEvent::Follow { source, target: 1 }))
        };
        let blocks = [[9, 3], [5, 3], [8, 2], [1, 7], [4, 6]].map(|ids| Ok(create_follows(&ids)));
        let blocks = blocks.into_iter().chain([Err(anyhow::anyhow!("row 11"))]);
        let outcomes = Vec::from_iter(sort_in_runs(blocks, 4).map(|result| {
            let counted = result.map_err(|error| error.to_string())?;
            let batch = gyre_model::EventBatch::validate(counted.batch.body()).unwrap();
            Ok(Vec::from_iter(batch.graph_events()))
        }));
        let expected_outcomes = [
            Ok(create_follows(&[3, 3, 5, 9])),
            Ok(create_follows(&[1, 2, 7, 8])),
            Err("row 11".to_owned()),
        ];
        assert_eq!(outcomes, expected_outcomes);
    }
}
