//! A batch without events that announces a change of the seeds, so that rank prepares it in a shadow.
//!
//! A hint never affects a result. See `journal/background-rescale.md`.
//!
//! ```text
//! an empty EventBatch, version: u8, the encoded SeedHint
//! ```

use gyre_dataflow::{WorkerLayout, codec};
use gyre_model::{AccountId, BatchWriter, EventBatch, GraphEvent, SummaryContent};
use serde::{Deserialize, Serialize};

use super::REGION_NAME;

const FORMAT_VERSION: u8 = 1;

/// The most seed events in a batch that is prepared.
pub(super) const MAX_CHANGE_COUNT: usize = 256;

/// A change gets one step for this much initial mass per worker of a rank group. Each unit causes about
/// 5 messages.
const STEP_UNITS_PER_WORKER: u64 = 1 << 19;

/// A change that needs fewer steps completes in about a second without preparation.
const MIN_STEP_COUNT: u64 = 8;

/// An account, and whether it is a seed afterwards.
pub(super) type SeedChange = (AccountId, bool);

/// Requests one step of the preparation of `changes`, in the epoch that holds it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SeedHint {
    pub(super) changes: Vec<SeedChange>,
    /// The number of steps that share the remaining work, including this one. The last step is the
    /// announced batch itself.
    pub step_count: u32,
}

impl SeedHint {
    /// Returns the hint for the seed events of `batch`, unless it has none or too many.
    pub fn new(batch: &EventBatch, step_count: u32) -> Option<Self> {
        let changes = batch.graph_events().filter_map(|event| match event {
            GraphEvent::AddSeed { source } => Some((source, true)),
            GraphEvent::RemoveSeed { source } => Some((source, false)),
            _ => None,
        });
        let mut changes = Vec::from_iter(changes.take(MAX_CHANGE_COUNT + 1));
        if !(1..=MAX_CHANGE_COUNT).contains(&changes.len()) {
            return None;
        }
        // The last event of an account wins.
        changes.reverse();
        changes.sort_by_key(|change| change.0);
        changes.dedup_by_key(|change| change.0);
        Some(Self {
            changes,
            step_count,
        })
    }

    /// Returns the first hint for `batch`, if workers in `layout` should prepare it after `summary`.
    pub fn plan(
        batch: &EventBatch,
        summary: &SummaryContent,
        layout: &WorkerLayout,
    ) -> Option<Self> {
        let hint = Self::new(batch, 0)?;
        let region = layout.regions().iter().find(|it| it.name == REGION_NAME);
        let width = region.map_or(layout.base_worker_count(), |it| it.grid.worker_count());
        let moved_units = (summary.units_per_seed).saturating_mul(hint.changes.len() as u64);
        let step_count = moved_units / (STEP_UNITS_PER_WORKER * width as u64);
        // Beyond one unit per edge, the steps together cost far more than one dense epoch.
        (step_count >= MIN_STEP_COUNT && moved_units <= summary.edge_count).then(|| Self {
            step_count: step_count.try_into().unwrap_or(u32::MAX),
            ..hint
        })
    }

    /// Returns the payload for the input log. [`EventBatch::new`] reads it as an empty batch, and
    /// [`EventBatch::validate`] rejects it, so no client can send one.
    pub fn encode(&self) -> Vec<u8> {
        let mut payload = BatchWriter::new().finish();
        payload.push(FORMAT_VERSION);
        codec::encode_into(self, &mut payload);
        payload
    }

    /// Returns the hint in the saved `payload`, unless that is an ordinary batch.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        match payload.strip_prefix(&BatchWriter::new().finish()[..])? {
            [FORMAT_VERSION, bytes @ ..] => codec::decode(bytes).ok(),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use gyre_dataflow::Grid;

    use super::*;

    fn encode_batch(changes: impl IntoIterator<Item = SeedChange>) -> Vec<u8> {
        let mut writer = BatchWriter::new();
        for (source, is_seed) in changes {
            writer.push_graph_event(match is_seed {
                true => GraphEvent::AddSeed { source },
                false => GraphEvent::RemoveSeed { source },
            });
        }
        writer.finish()
    }

    #[test]
    fn hint_is_an_empty_batch_that_no_client_can_send() {
        let batch = encode_batch([(7, true), (3, true), (7, false)]);
        let hint = SeedHint::new(&EventBatch::new(&batch).unwrap(), 5).unwrap();
        assert_eq!(hint.changes, [(3, true), (7, false)]);
        let payload = hint.encode();
        assert_eq!(SeedHint::decode(&payload), Some(hint));
        assert_eq!(EventBatch::new(&payload).unwrap().events().count(), 0);
        assert!(EventBatch::validate(&payload).is_err());
        assert_eq!(SeedHint::decode(&batch), None);
        assert_eq!(SeedHint::decode(&encode_batch([])), None);
    }

    #[test]
    fn only_a_few_expensive_seeds_of_a_large_graph_are_prepared() {
        let count_steps = |change_count: u64, edge_count, units_per_seed, width| {
            let batch = encode_batch((0..change_count).map(|account| (account, true)));
            let summary = SummaryContent {
                edge_count,
                units_per_seed,
                ..SummaryContent::default()
            };
            let layout = WorkerLayout::from(Grid::new(&[8, 8])).with_region(REGION_NAME, 2, width);
            let hint = SeedHint::plan(&EventBatch::new(&batch).unwrap(), &summary, &layout);
            hint.map(|it| it.step_count)
        };
        assert_eq!(count_steps(1, 2_000_000_000, 1 << 27, 8), Some(32));
        assert_eq!(count_steps(3, 2_000_000_000, 1 << 27, 8), Some(96));
        assert_eq!(count_steps(0, 2_000_000_000, 1 << 27, 8), None);
        assert_eq!(count_steps(50, 2_000_000_000, 1 << 27, 8), None);
        assert_eq!(count_steps(1, 2_000_000_000, 1 << 20, 8), None);
        assert_eq!(count_steps(257, 2_000_000_000, 1 << 20, 8), None);
        assert_eq!(count_steps(1, 4_000_000, 1 << 24, 1), None);
        assert_eq!(count_steps(1, 2_000_000_000, 0, 8), None);
    }
}
