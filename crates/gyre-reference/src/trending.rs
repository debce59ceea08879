//! Topic counts per community over the window.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use gyre_model::{AccountId, TopicCount, fnv1a_64, weight};
use rayon::prelude::*;

/// Limits memory, because each task counts nearly all topics in a table of its own.
const MAX_TASK_COUNT: usize = 16;

/// One mention for each distinct topic of each of several messages.
#[derive(Clone, Default)]
pub(crate) struct Mentions {
    pub authors: Vec<AccountId>,
    /// The length of each mention's topic in `topic_text`.
    topic_lengths: Vec<u16>,
    topic_text: String,
}

impl Mentions {
    pub fn add_message(&mut self, author: AccountId, topics: &[String]) {
        for (index, topic) in topics.iter().enumerate() {
            if !topics[..index].contains(topic) {
                let length = u16::try_from(topic.len());
                self.topic_lengths
                    .push(length.expect("a topic's length must be below 2^16"));
                self.authors.push(author);
                self.topic_text.push_str(topic);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.authors.is_empty()
    }

    pub fn iter_topics(&self) -> impl Iterator<Item = &str> {
        self.topic_lengths.iter().scan(0, |end, &length| {
            let start = std::mem::replace(end, *end + usize::from(length));
            Some(&self.topic_text[start..*end])
        })
    }
}

/// The mentions of one chunk in the window.
pub(crate) enum MentionSource {
    Stored(Mentions),
    Generated(Box<dyn Fn() -> Mentions + Send + Sync>),
}

impl MentionSource {
    pub fn load_mentions(&self) -> Cow<'_, Mentions> {
        match self {
            Self::Stored(mentions) => Cow::Borrowed(mentions),
            Self::Generated(generate_mentions) => Cow::Owned(generate_mentions()),
        }
    }
}

pub(crate) struct Trending {
    /// The top topics of each community that has any.
    pub lists: BTreeMap<AccountId, Vec<TopicCount>>,
    pub digest: u64,
}

impl Trending {
    pub fn compute(
        window: &VecDeque<Vec<MentionSource>>,
        top_k: usize,
        list_communities: impl Fn(&[AccountId]) -> Vec<AccountId> + Sync,
    ) -> Self {
        let task_count = rayon::current_num_threads().min(MAX_TASK_COUNT);
        let epochs_per_task = window.len().div_ceil(task_count).max(1);
        let mut rows: Vec<((AccountId, String), u64)> = window
            .par_iter()
            .fold_chunks(epochs_per_task, HashMap::default, |mut counts, epoch| {
                let mut key = (0, String::new());
                for mentions in epoch.iter().map(MentionSource::load_mentions) {
                    let communities = list_communities(&mentions.authors);
                    for (community, topic) in communities.into_iter().zip(mentions.iter_topics()) {
                        key.0 = community;
                        topic.clone_into(&mut key.1);
                        if let Some(count) = counts.get_mut(&key) {
                            *count += 1;
                        } else {
                            counts.insert(key.clone(), 1);
                        }
                    }
                }
                counts
            })
            .flatten_iter()
            .collect();
        rows.par_sort_unstable();
        rows.dedup_by(|(key, count), (kept_key, kept_count)| {
            let is_duplicate = key == kept_key;
            *kept_count += if is_duplicate { *count } else { 0 };
            is_duplicate
        });
        // The sort is stable, so topics with equal counts stay in ascending order.
        rows.par_sort_by_key(|&((community, _), count)| (community, Reverse(count)));

        let mut trending = Self {
            lists: BTreeMap::new(),
            digest: 0,
        };
        for ((community, topic), count) in rows {
            let term = fnv1a_64(topic.as_bytes())
                .wrapping_mul(weight(community))
                .wrapping_mul(count);
            trending.digest = trending.digest.wrapping_add(term);
            let list = trending.lists.entry(community).or_default();
            if list.len() < top_k {
                list.push(TopicCount { topic, count });
            }
        }
        trending
    }
}
