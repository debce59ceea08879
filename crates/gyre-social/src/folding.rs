//! Compacts the input of many epochs to the final edges and seeds.

use std::hash::Hash;
use std::sync::Arc;

use bytes::Bytes;
use gyre_dataflow::codec::{decode, encode_into};
use gyre_dataflow::{
    COMPACTED_BATCH_BYTES, Epoch, EventFilters, InputBatch, InputCompactor, InputFolding,
    SnapshotRule,
};
use gyre_model::{AccountId, BatchWriter, EventBatch, GraphEvent};
use hashbrown::HashSet;

/// The source and the target of an edge, or a seed alone, and whether it is present.
type Change = (AccountId, Option<AccountId>, bool);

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
        0 => None,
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

struct GraphFolding;

impl InputFolding for GraphFolding {
    fn split_batch(&self, payload: &[u8], emit: &mut dyn FnMut(u64, &[u8])) {
        let mut buffer = Vec::new();
        for event in open_batch(payload).graph_events() {
            let change: Change = match event {
                GraphEvent::Follow { source, target } => (source, Some(target), true),
                GraphEvent::Unfollow { source, target } => (source, Some(target), false),
                GraphEvent::AddSeed { source } => (source, None, true),
                GraphEvent::RemoveSeed { source } => (source, None, false),
                GraphEvent::DeleteAccount { .. } => unimplemented!("deletions are not folded"),
            };
            buffer.clear();
            encode_into(&change, &mut buffer);
            emit(change.0, &buffer);
        }
    }

    fn create_compactor(&self) -> Box<dyn InputCompactor> {
        Box::new(Compactor::default())
    }
}

#[derive(Default)]
struct Compactor {
    edges: HashSet<(AccountId, AccountId)>,
    seeds: HashSet<AccountId>,
}

impl InputCompactor for Compactor {
    fn push_event(&mut self, event: &[u8]) {
        match decode::<Change>(event).expect("split_batch has encoded the event") {
            (source, Some(target), is_present) => {
                update_set(&mut self.edges, (source, target), is_present);
            }
            (account, None, is_present) => update_set(&mut self.seeds, account, is_present),
        }
    }

    fn finish(self: Box<Self>) -> Vec<Bytes> {
        let follows =
            sort_set(self.edges).map(|(source, target)| GraphEvent::Follow { source, target });
        let seeds = sort_set(self.seeds).map(|source| GraphEvent::AddSeed { source });
        let (mut payloads, mut events) = (Vec::new(), follows.chain(seeds).peekable());
        while events.peek().is_some() {
            let mut writer = BatchWriter::new();
            while writer.byte_count() < COMPACTED_BATCH_BYTES
                && let Some(event) = events.next()
            {
                writer.push_graph_event(event);
            }
            payloads.push(writer.finish().into());
        }
        payloads
    }
}

fn update_set<T: Eq + Hash>(set: &mut HashSet<T>, element: T, is_present: bool) {
    if is_present {
        set.insert(element);
    } else {
        set.remove(&element);
    }
}

fn sort_set<T: Ord>(set: HashSet<T>) -> impl Iterator<Item = T> {
    let mut elements = Vec::from_iter(set);
    elements.sort_unstable();
    elements.into_iter()
}
