//! Topic counts per community over the window.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use gyre_model::{AccountId, TopicCount, fnv1a_64, weight};
use rayon::prelude::*;

/// The distinct topics of each message of one epoch.
#[derive(Default)]
pub(crate) struct EpochMessages {
    /// The author and the topic's length in `topic_text`, for each topic of each message.
    mentions: Vec<(AccountId, usize)>,
    topic_text: String,
}

impl EpochMessages {
    pub fn add_message(&mut self, author: AccountId, topics: &[String]) {
        for (index, topic) in topics.iter().enumerate() {
            if !topics[..index].contains(topic) {
                self.mentions.push((author, topic.len()));
                self.topic_text.push_str(topic);
            }
        }
    }

    fn iter_mentions(&self) -> impl Iterator<Item = (AccountId, &str)> {
        self.mentions.iter().scan(0, |end, &(author, length)| {
            *end += length;
            Some((author, &self.topic_text[*end - length..*end]))
        })
    }
}

pub(crate) struct Trending {
    /// The top topics of each community that has any.
    pub lists: BTreeMap<AccountId, Vec<TopicCount>>,
    pub digest: u64,
}

impl Trending {
    pub fn compute(
        window: &VecDeque<EpochMessages>,
        top_k: usize,
        get_community: impl Fn(AccountId) -> AccountId + Sync,
    ) -> Self {
        let epochs_per_task = window.len().div_ceil(rayon::current_num_threads()).max(1);
        let mut rows: Vec<((AccountId, &str), u64)> = window
            .par_iter()
            .fold_chunks(epochs_per_task, HashMap::default, |mut counts, messages| {
                for (author, topic) in messages.iter_mentions() {
                    *counts.entry((get_community(author), topic)).or_default() += 1;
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
        rows.par_sort_unstable_by_key(|&((community, topic), count)| {
            (community, Reverse(count), topic)
        });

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
                list.push(TopicCount {
                    topic: topic.to_owned(),
                    count,
                });
            }
        }
        trending
    }
}
