//! The exchange of comparable records, which verifies that each one arrives unchanged.

use std::any::type_name;

use gyre_dataflow::{Stream, codec};

use crate::{Data, hash_key};

/// Sends each record to the worker that owns its key, as collections do.
///
/// The job stops if a record does not decode to an equal value, as with a compared field that has
/// `#[serde(skip)]`.
pub fn exchange_by_key<K: std::hash::Hash, T: Data>(
    records: &Stream<T>,
    get_key: impl Fn(&T) -> &K + 'static,
) -> Stream<T> {
    let partitioner = records.scope().partitioner();
    let hash_record = move |record: &T| hash_key(&partitioner, get_key(record));
    if has_only_standard_types::<T>() {
        return records.exchange(hash_record);
    }
    // A combiner adds no operator, which would renumber the tables of existing checkpoints.
    records.exchange_combined(hash_record, |records| verify_round_trips(records))
}

fn verify_round_trips<T: Data>(records: &[T]) {
    let mut buffer = Vec::new();
    for record in records {
        buffer.clear();
        assert!(
            codec::try_encode_into(record, &mut buffer)
                && codec::decode(&buffer).is_ok_and(|decoded: T| decoded == *record),
            "a value of {} cannot pass between workers, because it does not decode to an equal value; \
             a field with serde(skip) must not take part in comparisons, and serde's tag, untagged, \
             flatten and skip_serializing_if are not supported",
            type_name::<T>()
        );
    }
}

/// Returns whether `T` consists of tuples, arrays and standard types whose encoding is lossless.
fn has_only_standard_types<T>() -> bool {
    fn split_paths(name: &str) -> impl Iterator<Item = &str> {
        name.split(|character| "()[]<>,; ".contains(character))
            .filter(|path| !path.bytes().all(|byte| byte.is_ascii_digit()))
    }
    type Unsigned = (u8, u16, u32, u64, u128, usize);
    type Signed = (i8, i16, i32, i64, i128, isize);
    let lossless_types = type_name::<(Unsigned, Signed, Vec<bool>, Option<char>, String)>();
    split_paths(type_name::<T>()).all(|path| split_paths(lossless_types).any(|it| it == path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_standard_types_are_exempt_from_verification() {
        struct String;

        assert!(has_only_standard_types::<(
            (u64, Vec<Option<std::string::String>>),
            [i8; 4],
            ()
        )>());
        assert!(!has_only_standard_types::<(u64, Vec<Option<String>>)>());
    }
}
