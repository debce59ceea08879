//! Topics, and lists of them ordered by count.

use std::cell::RefCell;
use std::cmp::{Ordering, Reverse};
use std::collections::HashSet;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use gyre_dataflow::{DecodeError, Partitioner, codec};
use gyre_model::{TopicCount, fnv1a_64};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// The length of the longest topic that needs no allocation.
const INLINE_LENGTH: usize = 22;

/// The index of a topic in the [dictionary](super::dictionary) of its owner.
pub(super) type TopicIndex = u32;

/// A topic's owner and index. It identifies the topic while the window has a mention of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct TopicId(pub u64);

impl TopicId {
    pub fn new(owner: usize, index: TopicIndex, worker_count: usize) -> Self {
        Self(u64::from(index) * worker_count as u64 + owner as u64)
    }

    pub fn get_owner(self, worker_count: usize) -> usize {
        (self.0 % worker_count as u64) as usize
    }

    pub fn get_index(self, worker_count: usize) -> TopicIndex {
        (self.0 / worker_count as u64) as TopicIndex
    }
}

/// The bytes of a topic.
///
/// Most topics are inline, and are copied, compared and hashed at a fixed width, which avoids the
/// calls and mispredicted branches of a variable length.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Topic {
    /// `bytes` is zero from `length` on.
    Inline {
        length: u8,
        bytes: [u8; INLINE_LENGTH],
    },
    /// Longer than [`INLINE_LENGTH`]. The dictionary and the lists share the bytes.
    Shared(Arc<[u8]>),
}

impl Topic {
    #[inline]
    pub fn new(text: &[u8]) -> Self {
        if text.len() > INLINE_LENGTH {
            return Self::Shared(text.into());
        }
        let (length, mut bytes) = (text.len() as u8, [0; INLINE_LENGTH]);
        bytes[..text.len()].copy_from_slice(text);
        Self::Inline { length, bytes }
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Inline { length, bytes } => &bytes[..usize::from(*length)],
            Self::Shared(bytes) => bytes,
        }
    }

    /// Returns the key whose owner counts the topic in every group.
    ///
    /// No move of authors can therefore collect counts on one worker. Clients choose the topics, so
    /// the hash is the secret one of `partitioner`, not the digest's public `fnv1a_64`.
    #[inline]
    pub fn compute_exchange_key(&self, partitioner: &Partitioner) -> u64 {
        partitioner.hash_bytes(self.as_bytes())
    }

    /// Returns what `count` mentions of the topic add to the digest, before the community's weight.
    #[inline]
    pub fn compute_checksum(&self, count: i64) -> u64 {
        fnv1a_64(self.as_bytes()).wrapping_mul(count as u64)
    }

    /// Decodes a topic from the start of `input`, and advances `input` past it.
    #[inline]
    pub fn read_from(input: &mut &[u8]) -> Result<Self, DecodeError> {
        match input.first_chunk::<{ 1 + INLINE_LENGTH }>() {
            Some(&[length, ref source @ ..]) if usize::from(length) <= INLINE_LENGTH => {
                static MASKS: [[u8; INLINE_LENGTH]; 2] = [[u8::MAX; _], [0; _]];
                let mask = &MASKS.as_flattened()[INLINE_LENGTH - usize::from(length)..];
                let bytes = std::array::from_fn(|index| source[index] & mask[index]);
                *input = &input[1 + usize::from(length)..];
                Ok(Self::Inline { length, bytes })
            }
            _ => codec::decode_next(input),
        }
    }
}

impl Hash for Topic {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            Self::Inline { length, bytes } => {
                let (head, tail) = (bytes.first_chunk(), bytes.last_chunk());
                state.write_u128(u128::from_le_bytes(*head.expect("bytes has a head")));
                state.write_u64(u64::from_le_bytes(*tail.expect("bytes has a tail")));
                state.write_u8(*length);
            }
            Self::Shared(bytes) => bytes.hash(state),
        }
    }
}

impl Ord for Topic {
    fn cmp(&self, other: &Self) -> Ordering {
        self.as_bytes().cmp(other.as_bytes())
    }
}

impl PartialOrd for Topic {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Serialize for Topic {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_bytes())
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
                Ok(match bytes.len() > INLINE_LENGTH {
                    true => Topic::Shared(intern_bytes(bytes)),
                    false => Topic::new(bytes),
                })
            }
        }

        deserializer.deserialize_bytes(TopicVisitor)
    }
}

thread_local! {
    /// Present during [`TopicInterner::share_topics`].
    static INTERNER: RefCell<Option<TopicInterner>> = const { RefCell::new(None) };
}

/// The long topics that have been deserialized.
#[derive(Default)]
pub(super) struct TopicInterner(HashSet<Arc<[u8]>>);

impl TopicInterner {
    /// Calls `decode`. Equal topics that it and earlier calls deserialize share their bytes.
    pub fn share_topics<T>(&mut self, decode: impl FnOnce() -> T) -> T {
        struct Scope<'a>(&'a mut TopicInterner);

        impl Drop for Scope<'_> {
            fn drop(&mut self) {
                *self.0 = INTERNER.take().unwrap_or_default();
            }
        }

        INTERNER.set(Some(std::mem::take(self)));
        let _scope = Scope(self);
        decode()
    }
}

fn intern_bytes(bytes: &[u8]) -> Arc<[u8]> {
    INTERNER.with_borrow_mut(|interner| {
        let Some(TopicInterner(topics)) = interner else {
            return bytes.into();
        };
        topics.get(bytes).cloned().unwrap_or_else(|| {
            let topic = Arc::from(bytes);
            topics.insert(Arc::clone(&topic));
            topic
        })
    })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fixed_width_codec_matches_serde_at_every_length() {
        for length in 1..=256 {
            let text: Vec<u8> = (0..length).map(|index| (index * 7) as u8).collect();
            let topic = Topic::new(&text);
            assert_eq!(topic.as_bytes(), text);
            let encoded = codec::encode(&topic);
            assert!(Topic::read_from(&mut &encoded[..encoded.len() - 1]).is_err());
            for suffix in [&[][..], &[u8::MAX; 2 * INLINE_LENGTH]] {
                let mut input = &[&encoded, suffix].concat()[..];
                assert_eq!(Topic::read_from(&mut input).as_ref(), Ok(&topic));
                assert_eq!(input, suffix);
            }
        }
    }
}
