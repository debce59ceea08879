//! Compacts the input of many epochs to the final edges, seeds and view definitions.

mod merger;
mod run;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use gyre_dataflow::codec::{decode, encode, encode_into};
use gyre_dataflow::{
    Epoch, EventFilters, InputBatch, InputCompactor, InputFolding, InputMerger, InputMerging,
    MergeStep, SnapshotRule,
};
use gyre_model::{
    AccountId, BatchWriter, EventBatch, GraphEvent, StateDigest, SummaryPayload, ViewCatalog,
    encode_sorted_batch, mix,
};
use serde::{Deserialize, Serialize};

use self::merger::GraphMerger;

/// A [`GraphEvent`] or the payload of a [`ViewCatalog`], on its way to a [`Compactor`].
#[derive(Serialize, Deserialize)]
enum LastingEvent<'a> {
    Follow(AccountId, AccountId),
    Unfollow(AccountId, AccountId),
    AddSeed(AccountId),
    RemoveSeed(AccountId),
    DeleteAccount(AccountId),
    Catalog(&'a [u8]),
}

/// The bytes that the compactor of a rebuild sorts at a time.
const COMPACTOR_BUFFER_BYTES: usize = 8 << 20;

/// The odd factor of [`StateDigest::Seeds`] in the digest of a snapshot.
const SEED_DIGEST_FACTOR: u64 = mix(0) | 1;

pub(crate) fn create_snapshot_rule(window_epochs: Epoch) -> SnapshotRule {
    SnapshotRule {
        window_epochs,
        folding: Arc::new(GraphFolding),
        filters: Some(EventFilters {
            select_expiring_events: select_messages,
            select_lasting_events: select_graph_events,
        }),
    }
}

fn open_batch(payload: &[u8]) -> EventBatch<'_> {
    EventBatch::new(payload).unwrap_or_else(|error| panic!("a saved batch is invalid: {error}"))
}

fn select_messages(batch: &InputBatch) -> InputBatch {
    let decode_topic = |topic| str::from_utf8(topic).expect("a saved topic is UTF-8");
    let mut writer = BatchWriter::new();
    for message in open_batch(&batch.payload).messages() {
        (writer.push_message(message.source, message.topics.map(decode_topic)))
            .expect("a saved message is within the limits");
    }
    InputBatch::new(batch.offset, batch.event_count, writer.finish())
}

fn select_graph_events(payload: &Bytes) -> Option<Bytes> {
    let batch = open_batch(payload);
    match batch.graph_events().len() {
        0 => ViewCatalog::from_payload(payload).map(|_| payload.clone()),
        count if count == batch.event_count() => Some(payload.clone()),
        _ => {
            let mut writer = BatchWriter::new();
            for event in batch.graph_events() {
                writer.push_graph_event(event);
            }
            Some(writer.finish().into())
        }
    }
}

/// Returns the account that selects the shard of `event`. A deletion has none, because any shard may
/// have edges to its account.
fn get_shard_key(event: GraphEvent) -> Option<AccountId> {
    match event {
        GraphEvent::Follow { source, .. }
        | GraphEvent::Unfollow { source, .. }
        | GraphEvent::AddSeed { source }
        | GraphEvent::RemoveSeed { source } => Some(source),
        GraphEvent::DeleteAccount { .. } => None,
    }
}

struct GraphFolding;

impl InputFolding for GraphFolding {
    fn split_batch(&self, payload: &[u8], emit: &mut dyn FnMut(Option<u64>, &[u8])) {
        if ViewCatalog::from_payload(payload).is_some() {
            return emit(Some(0), &encode(&LastingEvent::Catalog(payload)));
        }
        let mut buffer = Vec::new();
        for event in open_batch(payload).graph_events() {
            let fields = match event {
                GraphEvent::Follow { source, target } => LastingEvent::Follow(source, target),
                GraphEvent::Unfollow { source, target } => LastingEvent::Unfollow(source, target),
                GraphEvent::AddSeed { source } => LastingEvent::AddSeed(source),
                GraphEvent::RemoveSeed { source } => LastingEvent::RemoveSeed(source),
                GraphEvent::DeleteAccount { source } => LastingEvent::DeleteAccount(source),
            };
            buffer.clear();
            encode_into(&fields, &mut buffer);
            emit(get_shard_key(event), &buffer);
        }
    }

    fn create_compactor(&self) -> Box<dyn InputCompactor> {
        Box::new(Compactor {
            merger: GraphMerger::new(COMPACTOR_BUFFER_BYTES),
            store: BTreeMap::new(),
        })
    }

    fn get_merging(&self) -> Option<Arc<dyn InputMerging>> {
        Some(Arc::new(Self))
    }
}

impl InputMerging for GraphFolding {
    fn shard_payload(
        &self,
        payload: &[u8],
        shards: Range<usize>,
        shard_count: usize,
    ) -> Vec<Option<Bytes>> {
        if ViewCatalog::from_payload(payload).is_some() {
            let copy_payload = |shard| (shard == 0).then(|| Bytes::copy_from_slice(payload));
            return shards.map(copy_payload).collect();
        }
        let batch = open_batch(payload);
        // The indexes in `shards` that receive `event`.
        let get_indexes = |event| {
            let Some(key) = get_shard_key(event) else {
                return 0..shards.len();
            };
            let shard = ((u128::from(mix(key)) * shard_count as u128) >> 64) as usize;
            let index = shard.wrapping_sub(shards.start).min(shards.len());
            index..(index + 1).min(shards.len())
        };
        if !batch.is_sorted() {
            let mut writers = vec![BatchWriter::new(); shards.len()];
            for event in batch.graph_events() {
                get_indexes(event).for_each(|index| writers[index].push_graph_event(event));
            }
            let finish_shard =
                |writer: BatchWriter| (writer.event_count() > 0).then(|| writer.finish().into());
            return writers.into_iter().map(finish_shard).collect();
        }
        // A part of the previous snapshot belongs to one shard, unless their number has changed.
        let mut indexes = batch.graph_events().map(get_indexes);
        if let Some(first_indexes) = indexes.next()
            && (shard_count == 1 || indexes.all(|indexes| indexes == first_indexes))
        {
            let copy_payload = |index| {
                first_indexes
                    .contains(&index)
                    .then(|| Bytes::copy_from_slice(payload))
            };
            return (0..shards.len()).map(copy_payload).collect();
        }
        let mut keys = vec![(Vec::new(), Vec::new()); shards.len()];
        for event in batch.graph_events() {
            for (edges, seeds) in &mut keys[get_indexes(event)] {
                match event {
                    GraphEvent::Follow { source, target } => edges.push((source, target)),
                    GraphEvent::AddSeed { source } => seeds.push(source),
                    _ => unreachable!("a sorted batch has the event {event:?}"),
                }
            }
        }
        let encode_shard = |(edges, seeds): (Vec<_>, Vec<_>)| {
            (edges.len() + seeds.len() > 0).then(|| encode_sorted_batch(&edges, &seeds).into())
        };
        keys.into_iter().map(encode_shard).collect()
    }

    fn has_deletions(&self, payload: &[u8]) -> bool {
        open_batch(payload).has_deletions()
    }

    fn create_merger(&self, buffer_bytes: usize) -> Box<dyn InputMerger> {
        Box::new(GraphMerger::new(buffer_bytes))
    }

    /// Follows the definitions of [`StateDigest`], and shares no code with the operators that it is compared with.
    fn compute_digest(&self, payload: &[u8]) -> u64 {
        if let Some(catalog) = ViewCatalog::from_payload(payload) {
            return catalog.compute_digest();
        }
        let hash_event = |event| match event {
            // The graph has no such edge, but an extension receives the event.
            GraphEvent::Follow { source, target } if source == target => 0,
            GraphEvent::Follow { source, target } => {
                mix(mix(target).wrapping_add(mix(source) >> 32))
            }
            GraphEvent::AddSeed { source } => mix(source).wrapping_mul(SEED_DIGEST_FACTOR),
            _ => unreachable!("a snapshot has the event {event:?}"),
        };
        (open_batch(payload).graph_events().map(hash_event)).fold(0, u64::wrapping_add)
    }

    fn find_expected_digest(&self, output: &[u8]) -> Option<u64> {
        let summary = SummaryPayload::decode(output).ok()?;
        let digests = &summary.state_digests;
        let seed_digest = digests
            .get(&StateDigest::Seeds)?
            .wrapping_mul(SEED_DIGEST_FACTOR);
        let graph_digest = digests.get(&StateDigest::Edges)?.wrapping_add(seed_digest);
        Some(graph_digest.wrapping_add(summary.sum_view_definitions()))
    }
}

/// Runs `merger` until it needs input or has finished, and returns its payloads.
fn run_merger(
    merger: &mut GraphMerger,
    frontier: Option<u64>,
    store: &mut BTreeMap<u64, Bytes>,
) -> Vec<Bytes> {
    let mut payloads = Vec::new();
    loop {
        match merger
            .run_step(frontier, store)
            .expect("the store has every block")
        {
            MergeStep::Busy => {}
            MergeStep::Payload(payload) => payloads.push(payload.into()),
            MergeStep::NeedsInput | MergeStep::Finished => return payloads,
        }
    }
}

/// A merger with its runs in memory. Its events arrive in order, so all have position 0, and none can
/// precede those that it has.
struct Compactor {
    merger: GraphMerger,
    store: BTreeMap<u64, Bytes>,
}

impl InputCompactor for Compactor {
    fn push_event(&mut self, event: &[u8]) {
        let event = match decode(event).expect("split_batch has encoded the event") {
            LastingEvent::Follow(source, target) => GraphEvent::Follow { source, target },
            LastingEvent::Unfollow(source, target) => GraphEvent::Unfollow { source, target },
            LastingEvent::AddSeed(source) => GraphEvent::AddSeed { source },
            LastingEvent::RemoveSeed(source) => GraphEvent::RemoveSeed { source },
            LastingEvent::DeleteAccount(source) => GraphEvent::DeleteAccount { source },
            LastingEvent::Catalog(payload) => return self.merger.push_payload(payload, 0),
        };
        self.merger.push_event(event, 0);
        if self.merger.is_buffer_full() {
            run_merger(&mut self.merger, Some(1), &mut self.store);
        }
    }

    fn finish(mut self: Box<Self>) -> Vec<Bytes> {
        run_merger(&mut self.merger, None, &mut self.store)
    }
}
