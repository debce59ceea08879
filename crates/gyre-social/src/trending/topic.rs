//! Topics, and lists of them ordered by count.

use std::cmp::Reverse;
use std::fmt;

use gyre_model::TopicCount;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

/// The bytes of a topic. Most are short enough to need no allocation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Topic(SmallVec<[u8; 24]>);

impl Topic {
    #[inline]
    pub fn new(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl Serialize for Topic {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Topic {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct TopicVisitor;

        impl de::Visitor<'_> for TopicVisitor {
            type Value = Topic;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("the bytes of a topic")
            }

            #[inline]
            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Topic, E> {
                Ok(Topic::new(bytes))
            }
        }

        deserializer.deserialize_bytes(TopicVisitor)
    }
}

/// A topic with its count. Ascending order is trending order: by count, ties to smaller bytes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct RankedTopic {
    pub count: Reverse<u64>,
    pub topic: Topic,
}

impl RankedTopic {
    pub fn new(topic: Topic, count: u64) -> Self {
        Self {
            count: Reverse(count),
            topic,
        }
    }
}

/// Converts `list` to the API's type. Topics were validated as UTF-8 when they were received.
pub(super) fn to_topic_counts(list: &[RankedTopic]) -> Vec<TopicCount> {
    let convert = |entry: &RankedTopic| TopicCount {
        topic: String::from_utf8_lossy(entry.topic.as_bytes()).into_owned(),
        count: entry.count.0,
    };
    list.iter().map(convert).collect()
}

/// Sorts `list` into trending order and keeps its first `length` entries.
pub(super) fn keep_first<T: Ord>(list: &mut Vec<T>, length: usize) {
    if list.len() > length {
        list.select_nth_unstable(length);
        list.truncate(length);
    }
    list.sort_unstable();
}
