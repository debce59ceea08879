//! Compacts a job's own events to the last assignment of each key.

use std::any::TypeId;
use std::collections::BTreeMap;

use bytes::Bytes;
use gyre_dataflow::codec::{decode, encode};
use gyre_dataflow::{COMPACTED_BATCH_BYTES, InputCompactor, InputFolding, KeyReader};
use gyre_model::split_typed_lines;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::{EventEffect, SnapshotKey};

/// A key, and the line that assigns it unless it is removed.
type Change<'a> = (&'a [u8], Option<&'a [u8]>);

/// Identifies a function that classifies events, within one process and one set of parameters.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ClassifierId {
    /// The linker may merge functions of different types.
    signature: TypeId,
    address: usize,
}

impl ClassifierId {
    pub fn new<E: 'static, K: 'static>(classify_event: fn(E) -> EventEffect<K>) -> Self {
        Self {
            signature: TypeId::of::<(E, K)>(),
            address: classify_event as usize,
        }
    }
}

/// The [`InputFolding`] of a job that classifies its events with this function.
pub(crate) struct KeyedFolding<E, K>(pub fn(E) -> EventEffect<K>);

impl<E: DeserializeOwned + 'static, K: SnapshotKey> InputFolding for KeyedFolding<E, K> {
    fn split_batch(&self, payload: &[u8], emit: &mut dyn FnMut(Option<u64>, &[u8])) {
        for (line, _) in split_typed_lines(payload) {
            let event = serde_json::from_slice(line)
                .unwrap_or_else(|error| panic!("the event type rejects a saved event: {error}"));
            // A snapshot stores only the lines, so the encoding of keys may change between releases.
            let (key, line) = match self.0(event) {
                EventEffect::Assign(key) => (encode(&key), Some(serde_bytes::Bytes::new(line))),
                EventEffect::Remove(key) => (encode(&key), None),
                EventEffect::Transient => continue,
            };
            emit(
                Some(xxh3_64(&key)),
                &encode(&(serde_bytes::Bytes::new(&key), line)),
            );
        }
    }

    fn create_compactor(&self) -> Box<dyn InputCompactor> {
        Box::new(Compactor::default())
    }

    fn create_key_reader(&self) -> Option<KeyReader> {
        let folding = Self(self.0);
        Some(Box::new(move |payload| {
            let mut keys = Vec::new();
            folding.split_batch(payload, &mut |_, event| {
                let (key, line): Change = decode(event).expect("split_batch has encoded the event");
                keys.push((xxh3_128(key), line.map(xxh3_64)));
            });
            keys
        }))
    }
}

#[derive(Default)]
struct Compactor {
    lines: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl InputCompactor for Compactor {
    fn push_event(&mut self, event: &[u8]) {
        match decode::<Change>(event).expect("split_batch has encoded the event") {
            (key, Some(line)) => self.lines.insert(key.to_vec(), line.to_vec()),
            (key, None) => self.lines.remove(key),
        };
    }

    fn finish(self: Box<Self>) -> Vec<Bytes> {
        let (mut payloads, mut lines) = (Vec::new(), self.lines.into_values());
        while lines.len() > 0 {
            let mut payload = Vec::new();
            while payload.len() < COMPACTED_BATCH_BYTES
                && let Some(line) = lines.next()
            {
                payload.extend(line);
                payload.push(b'\n');
            }
            payloads.push(payload.into());
        }
        payloads
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, HashSet};

    use super::*;

    /// Returns the sorted lines of the snapshot of `lines`.
    fn compact_lines(folding: &dyn InputFolding, lines: &[&str]) -> Vec<String> {
        let mut compactor = folding.create_compactor();
        folding.split_batch(lines.join("\n").as_bytes(), &mut |_, event| {
            compactor.push_event(event)
        });
        let snapshot = String::from_utf8(compactor.finish().concat()).unwrap();
        itertools::sorted(snapshot.lines().map(str::to_owned)).collect()
    }

    #[test]
    fn keys_with_equal_concatenations_stay_distinct() {
        type Key = (String, String, Option<u8>, Option<u8>, BTreeSet<u8>);
        let lines = [
            r#"["","a",0,null,[]]"#,
            r#"["a","",0,null,[]]"#,
            r#"["a","",null,0,[]]"#,
            r#"["a","",null,null,[0]]"#,
            r#"["a","",null,null,[]]"#,
        ];
        let folding = KeyedFolding(EventEffect::<Key>::Assign);
        assert_eq!(compact_lines(&folding, &lines.repeat(2)), lines);
    }

    #[test]
    fn key_from_a_hash_set_is_removed_in_any_order() {
        let folding = KeyedFolding(
            |(members, is_present): (HashSet<u64>, bool)| match is_present {
                true => EventEffect::Assign(BTreeSet::from_iter(members)),
                false => EventEffect::Remove(BTreeSet::from_iter(members)),
            },
        );
        for _ in 0..200 {
            let lines = ["[[1,2],true]", "[[1,3],true]", "[[2,1],false]"];
            assert_eq!(compact_lines(&folding, &lines), [lines[1]]);
        }
    }
}
