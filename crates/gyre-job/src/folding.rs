//! Compacts a job's own events to the last assignment of each key.

use std::any::TypeId;
use std::collections::BTreeMap;

use bytes::Bytes;
use gyre_dataflow::codec::{decode, encode};
use gyre_dataflow::{COMPACTED_BATCH_BYTES, InputCompactor, InputFolding, KeyReader};
use gyre_model::split_typed_lines;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::EventEffect;
use crate::builder::ORDER_CHECK_COUNT;
use crate::key_encoding::{encode_key, may_have_hash_order};

/// A key, and the line that assigns it unless it is removed.
type Change<'a> = (&'a [u8], Option<&'a [u8]>);

/// Identifies a function that classifies events, within one process. Equal ids mean equal behavior.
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

impl<E: DeserializeOwned + 'static, K: Serialize + 'static> InputFolding for KeyedFolding<E, K> {
    fn split_batch(&self, payload: &[u8], emit: &mut dyn FnMut(u64, &[u8])) {
        for (line, _) in split_typed_lines(payload) {
            let classify_line = || {
                let event = serde_json::from_slice(line).unwrap_or_else(|error| {
                    panic!("the event type rejects a saved event: {error}")
                });
                match self.0(event) {
                    EventEffect::Assign(key) => {
                        Some((encode_key(&key), Some(serde_bytes::Bytes::new(line))))
                    }
                    EventEffect::Remove(key) => Some((encode_key(&key), None)),
                    EventEffect::Transient => None,
                }
            };
            let Some((key, line)) = classify_line() else {
                continue;
            };
            let check_count = if may_have_hash_order(&key) {
                ORDER_CHECK_COUNT
            } else {
                1
            };
            assert!(
                (0..check_count).all(|_| classify_line().is_some_and(|it| it.0 == key)),
                "a key of enable_snapshots serializes differently each time; sort its elements"
            );
            emit(
                xxh3_64(&key),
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
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use gyre_dataflow::Stream;
    use gyre_model::JobSettings;

    use super::{InputFolding, KeyedFolding};
    use crate::{Application, EventEffect};

    #[test]
    fn keys_with_equal_compact_encodings_stay_distinct() {
        #[derive(serde::Serialize, serde::Deserialize)]
        #[serde(untagged)]
        enum Owner {
            User { user: u64 },
            Group { group: u64 },
            Other(serde_json::Value),
        }
        let lines = ["-1", "1", "true", r#"{"group":1}"#, r#"{"user":1}"#];
        let folding = KeyedFolding(EventEffect::<Owner>::Assign);
        let mut compactor = folding.create_compactor();
        let payload = (lines.join("\n") + "\n").repeat(2);
        folding.split_batch(payload.as_bytes(), &mut |_, event| {
            compactor.push_event(event)
        });
        let snapshot = String::from_utf8(compactor.finish().concat()).unwrap();
        assert_eq!(Vec::from_iter(itertools::sorted(snapshot.lines())), lines);
    }

    #[test]
    fn key_in_an_unrecognized_hash_order_fails_the_snapshot() {
        struct Members(std::collections::HashSet<u64>);
        impl serde::Serialize for Members {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_seq(self.0.iter().map(u64::to_string))
            }
        }
        let folding = KeyedFolding(|ids| EventEffect::Assign(Members(ids)));
        for _ in 0..20 {
            let split_batch = || folding.split_batch(b"[1,2]\n", &mut |_, _| {});
            let error = std::panic::catch_unwind(split_batch).unwrap_err();
            assert!(
                error
                    .downcast_ref::<&str>()
                    .unwrap()
                    .contains("serializes differently each time")
            );
        }
    }

    /// A known issue: a `Vec` is checked once, and two elements keep their order in half of the checks.
    #[test]
    #[should_panic(expected = "a key in hash order was accepted")]
    fn list_in_hash_order_fails_the_snapshot() {
        let folding = KeyedFolding(|ids: std::collections::HashSet<u64>| {
            EventEffect::Assign(Vec::from_iter(ids))
        });
        for _ in 0..200 {
            let result =
                std::panic::catch_unwind(|| folding.split_batch(b"[1,2]\n", &mut |_, _| {}));
            assert!(result.is_err(), "a key in hash order was accepted");
        }
    }

    /// A known issue: the function has the same address for every value of the parameter.
    #[test]
    #[should_panic(expected = "the change of the classifier is not detected")]
    fn parameter_in_a_global_variable_changes_the_classifier() {
        static KEY_COUNT: AtomicU64 = AtomicU64::new(1);
        let application = Application::new("keys", |events: Stream<u64>, job| {
            KEY_COUNT.store(job.get_parameter("key_count", 1), Relaxed);
            job.enable_snapshots(&events, 1, |it| {
                EventEffect::Assign(it % KEY_COUNT.load(Relaxed))
            });
        });
        let [first_job, second_job] = [2, 3].map(|key_count| {
            let mut settings = JobSettings::default();
            settings
                .parameters
                .insert("key_count".to_owned(), key_count.into());
            application.configure(settings).unwrap()
        });
        assert!(
            !first_job.has_same_classifier(&second_job),
            "the change of the classifier is not detected"
        );
    }
}
