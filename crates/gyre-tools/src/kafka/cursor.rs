//! The position of a Kafka partition, as it is saved with each batch.

use anyhow::{Result, bail};
use gyre_model::Epoch;
use rdkafka::Message;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// An offset alone does not identify a position: Kafka reuses offsets after a topic is recreated or
/// a partition is truncated.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Cursor {
    /// No record from this offset on is saved.
    pub next_offset: i64,
    /// `None` if the broker has no topic ids.
    pub topic_id: Option<String>,
    /// `None` until the partition has yielded a record.
    pub last_record: Option<Fingerprint>,
    /// Without `last_record`, an offset from which the partition had no record up to `next_offset`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub start_offset: Option<i64>,
    /// The latest timestamp that was saved before the bridge knew this partition, until the
    /// partition reaches it. An older record suggests that producers knew the partition earlier.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_timestamp: Option<i64>,
    /// The first merged record that an unread one with its key may precede in another partition.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unproven_record: Option<Fingerprint>,
    /// Whether it is known that no saved record has a key.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_keyless: bool,
    /// The last earlier position of each of the two latest epochs, oldest first. Only a bridge with
    /// long epochs saves them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub epoch_bounds: Vec<EpochBound>,
}

impl Cursor {
    /// Returns whether a saved record before this position may have a key.
    pub fn may_follow_key(&self) -> bool {
        self.last_record.is_some() && !self.is_keyless
    }

    /// Returns the [`Self::epoch_bounds`] of the next cursor. No record before this one is saved in
    /// a later epoch than `max_epoch`, if that is known.
    pub fn extend_epoch_bounds(&self, max_epoch: Option<Epoch>) -> Vec<EpochBound> {
        let max_epoch = match max_epoch {
            _ if self.is_keyless => None,
            None => return self.epoch_bounds.clone(),
            known_epoch => known_epoch,
        };
        let older_bound = (self.epoch_bounds.iter()).rfind(|bound| bound.max_epoch < max_epoch);
        let bound = EpochBound {
            next_offset: self.next_offset,
            last_record: self.last_record,
            max_epoch,
        };
        older_bound.copied().into_iter().chain([bound]).collect()
    }
}

/// States that no record with a key before `next_offset` is saved in a later epoch than `max_epoch`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct EpochBound {
    pub next_offset: i64,
    /// The [`Cursor::last_record`] at `next_offset`.
    pub last_record: Option<Fingerprint>,
    /// `None` if there is no such record.
    pub max_epoch: Option<Epoch>,
}

/// Identifies a record of a partition.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Fingerprint {
    pub offset: i64,
    /// Milliseconds since the Unix epoch.
    pub timestamp: Option<i64>,
    hash: u64,
}

impl Fingerprint {
    pub fn new(offset: i64, timestamp: Option<i64>, key: &[u8], value: &[u8]) -> Self {
        Self {
            offset,
            timestamp,
            hash: xxh3_64_with_seed(value, xxh3_64(key)),
        }
    }

    pub fn from_message(message: &impl Message) -> Self {
        let [key, value] = [message.key(), message.payload()].map(Option::unwrap_or_default);
        Self::new(
            message.offset(),
            message.timestamp().to_millis(),
            key,
            value,
        )
    }

    pub fn get_time(self) -> Option<jiff::Timestamp> {
        jiff::Timestamp::from_millisecond(self.timestamp?).ok()
    }
}

/// Fails if both ids of `topic` are known and differ.
pub(super) fn check_topic_id(
    topic: &str,
    expected_id: Option<&str>,
    actual_id: Option<&str>,
) -> Result<()> {
    match expected_id.zip(actual_id) {
        Some((expected_id, actual_id)) if expected_id != actual_id => bail!(
            "topic {topic} has id {actual_id}, but the saved offsets belong to id {expected_id}; if the topic was recreated, pass another --name to read it from its start"
        ),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A change of the hash would make every saved cursor report a truncation.
    #[test]
    fn saved_cursor_matches_its_record() {
        let text = r#"{"next_offset":9,"topic_id":null,"last_record":{"offset":7,"timestamp":5,"hash":12799176785381101966}}"#;
        let cursor = Cursor {
            next_offset: 9,
            last_record: Some(Fingerprint::new(7, Some(5), b"key", b"value")),
            ..Cursor::default()
        };
        assert_eq!(serde_json::to_string(&cursor).unwrap(), text);
    }

    #[test]
    fn epoch_bounds_are_the_last_known_positions_of_two_epochs() {
        let mut cursor = Cursor::default();
        for (max_epoch, expected) in [
            (Some(1), vec![(0, None)]),
            (Some(1), vec![(0, None), (1, Some(1))]),
            (Some(1), vec![(0, None), (2, Some(1))]),
            (None, vec![(0, None), (2, Some(1))]),
            (Some(5), vec![(2, Some(1)), (4, Some(5))]),
        ] {
            cursor.is_keyless = cursor.next_offset == 0;
            cursor.epoch_bounds = cursor.extend_epoch_bounds(max_epoch);
            cursor.next_offset += 1;
            let bounds = cursor.epoch_bounds.iter();
            let actual = Vec::from_iter(bounds.map(|it| (it.next_offset, it.max_epoch)));
            assert_eq!(actual, expected);
        }
    }
}
