//! The check that a [`Message`] arrives unchanged. See `journal/record-round-trips.md`.

use std::any::type_name;

use super::{Dataflow, Message, Scope};

/// Stops the job before an exchange or a link sends a record that does not decode to an equal value.
#[derive(Clone, Copy)]
pub(super) struct RoundTripCheck {
    is_enabled: bool,
}

impl RoundTripCheck {
    /// Creates the check for the records of `T`. It does nothing if their encoding is known to be lossless.
    pub(super) fn new<T: Message>(scope: &Scope) -> Self {
        let mut graph = scope.graph();
        let is_enabled = !is_lossless(type_name::<T>(), &graph.lossless_crates);
        (graph.checked_types).extend(is_enabled.then_some(type_name::<T>()));
        Self { is_enabled }
    }

    /// Panics unless each of `records` decodes to an equal value.
    #[inline]
    pub(super) fn check_records<T: Message>(self, records: &[T]) {
        if self.is_enabled {
            check_round_trips(records);
        }
    }
}

impl Dataflow {
    /// Exempts the types that the crate `name` defines from the check of each [`Message`], in the exchanges
    /// and links that are built afterwards. Every value of those types must decode to an equal one.
    pub fn declare_lossless_crate(&self, name: &'static str) {
        self.root.graph().lossless_crates.push(name);
    }

    /// Returns the record type of each exchange and link that encodes and decodes its records once more
    /// in order to check them.
    pub fn list_checked_types(&self) -> Vec<&'static str> {
        self.root.graph().checked_types.clone()
    }
}

#[inline(never)]
fn check_round_trips<T: Message>(records: &[T]) {
    let mut buffer = Vec::new();
    for record in records {
        buffer.clear();
        record.encode(&mut buffer);
        let mut bytes = &buffer[..];
        match T::decode(&mut bytes) {
            // A record with a NaN equals nothing, so its decoded value cannot be compared.
            Ok(decoded) if bytes.is_empty() && (decoded == *record || record.ne(record)) => {}
            Ok(_) => reject_record::<T>("it does not decode to an equal value"),
            Err(error) => reject_record::<T>(&error.to_string()),
        }
    }
}

/// Panics with `cause` and the requirements on the encoding of `T`.
#[cold]
pub(super) fn reject_record<T>(cause: &str) -> ! {
    panic!(
        "a value of {} cannot pass between workers: {cause}; a field with serde(skip) must not take \
         part in comparisons, and serde's tag, untagged, flatten and skip_serializing_if are not supported",
        type_name::<T>()
    )
}

/// Returns whether the type `name` consists of tuples, arrays, standard types whose encoding is lossless,
/// and types of this crate or of `lossless_crates`.
fn is_lossless(name: &str, lossless_crates: &[&str]) -> bool {
    use std::collections::{BTreeMap, BTreeSet};

    fn split_paths(name: &str) -> impl Iterator<Item = &str> {
        name.split(|character| "()[]<>,; ".contains(character))
            .filter(|path| !path.bytes().all(|byte| byte.is_ascii_digit()))
    }
    type Unsigned = (u8, u16, u32, u64, u128, usize);
    type Signed = (i8, i16, i32, i64, i128, isize, f32, f64);
    type Containers = BTreeMap<BTreeSet<String>, Vec<Option<Box<str>>>>;
    let standard_types = type_name::<(Unsigned, Signed, bool, char, Containers)>();
    split_paths(name).all(|path| {
        split_paths(standard_types).any(|standard_path| standard_path == path)
            || path.split_once("::").is_some_and(|(crate_name, _)| {
                crate_name == env!("CARGO_CRATE_NAME") || lossless_crates.contains(&crate_name)
            })
    })
}
