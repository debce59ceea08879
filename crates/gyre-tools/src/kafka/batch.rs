//! Kafka records, and their conversion to a batch of JSON Lines.

use std::sync::LazyLock;

use gyre_model::MAX_BATCH_BYTES;
use gyre_model::api::InvalidLine;
use memchr::memmem::Finder;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::cursor::{Cursor, Fingerprint};

/// A batch ends before the record that would take it beyond this length.
pub(super) const TARGET_BATCH_BYTES: usize = 1 << 20;

/// A Kafka record, or an offset that has none. An empty `value` holds no events.
#[derive(Default)]
pub(super) struct Record {
    pub offset: i64,
    /// That of the last Kafka record at or before `offset`.
    pub fingerprint: Option<Fingerprint>,
    /// See [`Cursor::unproven_record`].
    pub unproven_record: Option<Fingerprint>,
    pub key: Option<Vec<u8>>,
    pub value: Vec<u8>,
}

/// Parses only from a `delete_account` event.
#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Deletion {
    DeleteAccount {},
}

impl Record {
    /// Returns the position of the last record before `cursor`, without its key and value.
    pub fn from_cursor(cursor: &Cursor) -> Self {
        Self {
            offset: cursor.next_offset - 1,
            fingerprint: cursor.last_record,
            unproven_record: cursor.unproven_record,
            ..Self::default()
        }
    }

    /// Returns the record without its key and value.
    pub fn copy_position(&self) -> Self {
        Self {
            key: None,
            value: Vec::new(),
            ..*self
        }
    }

    /// Returns the key, unless the record has only deletions, which are written to every partition.
    pub fn get_ordering_key(&self) -> Option<&[u8]> {
        static FINDER: LazyLock<Finder> = LazyLock::new(|| Finder::new("delete_account"));
        self.key.as_deref().filter(|_| {
            FINDER.find(&self.value).is_none()
                || serde_json::Deserializer::from_slice(self.get_json_text())
                    .into_iter::<Deletion>()
                    .any(|event| event.is_err())
        })
    }

    /// Returns the memory that the record occupies.
    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.value.len() + self.key.as_ref().map_or(0, Vec::len)
    }

    /// Returns why the server cannot even be asked about the record, if that is so.
    pub fn check_length(&self) -> Option<String> {
        let length = self.value.len();
        (length >= MAX_BATCH_BYTES)
            .then(|| format!("the value has {length} bytes, but the limit is {MAX_BATCH_BYTES}"))
    }

    /// Returns the schema id and the payload, if the value has the Schema Registry wire format.
    fn split_schema_prefix(&self) -> Option<(u32, &[u8])> {
        let (schema_id, payload) = self.value.strip_prefix(&[0])?.split_first_chunk()?;
        Some((u32::from_be_bytes(*schema_id), payload))
    }

    /// Returns the value without the prefix that a JSON Schema serializer adds.
    fn get_json_text(&self) -> &[u8] {
        match self.split_schema_prefix() {
            Some((_, payload)) if starts_with_json(payload) => payload,
            _ => &self.value,
        }
    }

    /// Extends `reason`, for which the record is invalid, with the likely cause.
    pub fn explain_rejection(&self, reason: &mut String) {
        if let Some((schema_id, payload)) = self.split_schema_prefix()
            && serde_json::from_slice::<IgnoredAny>(payload).is_err()
        {
            *reason = format!(
                "the value has a Schema Registry prefix (schema id {schema_id}) and its payload is not JSON ({reason}); convert Avro or Protobuf to JSON"
            );
        }
    }
}

/// Returns whether `payload` starts with an object or an array, or its first line is a JSON value.
fn starts_with_json(payload: &[u8]) -> bool {
    let mut lines = payload.trim_ascii_start().split(|&byte| byte == b'\n');
    lines.next().is_some_and(|line| {
        matches!(line, [b'{' | b'[', ..]) || serde_json::from_slice::<IgnoredAny>(line).is_ok()
    })
}

/// The values of consecutive records.
pub(super) struct RecordBatch {
    pub body: Vec<u8>,
    /// For each record, the number of its last line, counted from 1.
    last_lines: Vec<usize>,
}

impl RecordBatch {
    /// Joins the values of a prefix of `records`, which is not empty unless `records` is.
    pub fn new<'a>(records: impl IntoIterator<Item = &'a Record>) -> Self {
        let (mut body, mut last_lines, mut line_count) = (Vec::new(), Vec::new(), 0);
        for value in records.into_iter().map(Record::get_json_text) {
            if !last_lines.is_empty() && body.len() + value.len() >= TARGET_BATCH_BYTES {
                break;
            }
            let value = value.trim_ascii_end();
            let newline_count = memchr::memchr_iter(b'\n', value).count();
            if newline_count > 0 && serde_json::from_slice::<IgnoredAny>(value).is_ok() {
                // The value is one indented event. JSON has no literal newline inside a string.
                body.extend(value.iter().filter(|&&byte| byte != b'\n'));
            } else {
                body.extend_from_slice(value);
                line_count += newline_count;
            }
            body.push(b'\n');
            line_count += 1;
            last_lines.push(line_count);
        }
        Self { body, last_lines }
    }

    pub fn record_count(&self) -> usize {
        self.last_lines.len()
    }

    /// Returns the index of each record with one of `invalid_lines`, and its first reason.
    pub fn locate_records(&self, invalid_lines: Vec<InvalidLine>) -> Vec<(usize, String)> {
        let locate = |InvalidLine { line, reason }| {
            let index = self.last_lines.partition_point(|&last| last < line);
            (index < self.record_count()).then_some((index, reason))
        };
        let mut records: Vec<_> = invalid_lines.into_iter().filter_map(locate).collect();
        records.dedup_by_key(|(index, _)| *index);
        records
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_record(value: &str) -> Record {
        Record {
            value: value.into(),
            ..Record::default()
        }
    }

    #[test]
    fn invalid_lines_are_attributed_to_their_records() {
        let records = ["{\n\"a\": 1\n}\n", "", "{}\nx\ny", "z"].map(create_record);
        let batch = RecordBatch::new(&records);
        assert_eq!(batch.body, b"{\"a\": 1}\n\n{}\nx\ny\nz\n");
        let invalid_lines = [4, 5, 6].map(|line| InvalidLine {
            line,
            reason: line.to_string(),
        });
        assert_eq!(
            batch.locate_records(invalid_lines.into()),
            [(2, "4".into()), (3, "6".into())]
        );
    }

    #[test]
    fn schema_prefix_is_removed_from_every_json_type() {
        let add_prefix = |payload| create_record(&format!("\0\0\0\0\x07{payload}"));
        for payload in ["[0,1,5]", " {}", "\"text\"", "12\n13"] {
            assert_eq!(add_prefix(payload).get_json_text(), payload.as_bytes());
        }
        // Without its prefix, a blank Avro payload would be accepted as a record without events.
        for record in ["", " ", "\x02T"].map(add_prefix) {
            assert_eq!(record.get_json_text(), record.value);
        }
    }

    #[test]
    fn only_a_record_of_deletions_has_no_ordering_key() {
        let deletion = r#"{"source": 1, "type": "delete_account"}"#;
        let message = r#"{"type": "message", "source": 1, "topics": ["delete_account"]}"#;
        for (lines, expected) in [([deletion; 2], false), ([deletion, message], true)] {
            let record = Record {
                key: Some("1".into()),
                ..create_record(&lines.join("\n"))
            };
            assert_eq!(record.get_ordering_key().is_some(), expected);
        }
    }

    #[test]
    fn long_record_has_a_batch_of_its_own() {
        let long_value = "x".repeat(2 * TARGET_BATCH_BYTES);
        let records = ["{}", &long_value, "{}"].map(create_record);
        assert_eq!(RecordBatch::new(&records).record_count(), 1);
        assert_eq!(RecordBatch::new(&records[1..]).record_count(), 1);
    }
}
