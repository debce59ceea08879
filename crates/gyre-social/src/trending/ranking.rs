//! Topic counts whose highest entries can be listed without a scan.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use hashbrown::hash_map::EntryRef;

use super::count_log::CountLogPosition;
use super::topic::{RankedTopic, Topic, keep_first};

/// A ranking with at most this many topics is sorted on demand and has no index.
const MAX_UNINDEXED_TOPICS: usize = 32;

#[derive(Default)]
struct Counter {
    count: u64,
    log_position: CountLogPosition,
}

impl From<&Topic> for Topic {
    fn from(topic: &Topic) -> Self {
        topic.clone()
    }
}

/// The positive counts of one group's topics.
///
/// Only the leading topics are kept in order, so most updates cost one hash lookup. When too few
/// leaders remain, a scan selects at least the square root of the topic count anew.
#[derive(Default)]
pub(super) struct Ranking {
    counters: HashMap<Topic, Counter>,
    /// Exactly the topics that precede `cutoff`; empty without one.
    leaders: BTreeSet<RankedTopic>,
    cutoff: Option<RankedTopic>,
}

impl Ranking {
    pub fn is_empty(&self) -> bool {
        self.counters.is_empty()
    }

    /// Adds `difference` to the count of `topic`, and passes the sum and its position to `log`.
    #[inline]
    pub fn add(
        &mut self,
        topic: &Topic,
        difference: i64,
        log: impl FnOnce(u64, &mut CountLogPosition),
    ) {
        let mut entry = match self.counters.entry_ref(topic) {
            EntryRef::Occupied(entry) => entry,
            EntryRef::Vacant(entry) => entry.insert_entry(Counter::default()),
        };
        let counter = entry.get_mut();
        let old_count = counter.count;
        let count = old_count.checked_add_signed(difference).unwrap_or_else(|| {
            panic!("difference {difference} exceeds count {old_count} of {topic:?}")
        });
        counter.count = count;
        log(count, &mut counter.log_position);
        if count == 0 {
            entry.remove();
        }
        if let Some(cutoff) = &self.cutoff
            && old_count.max(count) >= cutoff.count.0
        {
            let mut ranked = RankedTopic::new(topic.clone(), old_count);
            self.leaders.remove(&ranked);
            ranked.count.0 = count;
            if count > 0 && ranked < *cutoff {
                self.leaders.insert(ranked);
            }
        }
    }

    /// Shrinks the table if it is mostly empty.
    pub fn release_memory(&mut self) {
        if self.counters.capacity() / 4 > self.counters.len() {
            self.counters.shrink_to_fit();
        }
    }

    /// Returns the first `length` topics in trending order.
    pub fn list_first(&mut self, length: usize) -> Vec<RankedTopic> {
        let topic_count = self.counters.len();
        let leader_count = length.saturating_mul(2).max(topic_count.isqrt());
        if topic_count <= leader_count.max(MAX_UNINDEXED_TOPICS) {
            (self.leaders, self.cutoff) = (BTreeSet::new(), None);
            return self.scan_first(length);
        }
        if self.leaders.len() < length {
            let mut leaders = self.scan_first(leader_count + 1);
            self.cutoff = leaders.pop();
            self.leaders = leaders.into_iter().collect();
        }
        while self.leaders.len() > 2 * leader_count {
            self.cutoff = self.leaders.pop_last();
        }
        self.leaders.iter().take(length).cloned().collect()
    }

    fn scan_first(&self, length: usize) -> Vec<RankedTopic> {
        let rank = |(topic, counter): (_, &Counter)| (std::cmp::Reverse(counter.count), topic);
        let mut entries: Vec<(_, &Topic)> = self.counters.iter().map(rank).collect();
        keep_first(&mut entries, length);
        entries
            .into_iter()
            .map(|(count, topic)| RankedTopic {
                count,
                topic: topic.clone(),
            })
            .collect()
    }

    /// Adds this ranking's counts to the topics that are keys of `totals`.
    fn add_counts_to(&self, totals: &mut HashMap<Topic, u64>) {
        if self.counters.len() < totals.len() {
            for (topic, counter) in &self.counters {
                if let Some(total) = totals.get_mut(topic) {
                    *total += counter.count;
                }
            }
        } else {
            for (topic, total) in totals {
                *total += self.counters.get(topic).map_or(0, |counter| counter.count);
            }
        }
    }
}

/// Returns the first `length` topics of the sum of `rankings`.
///
/// This is the threshold algorithm: it reads each ranking only to the depth at which no unread
/// topic can enter the result, so merging two large communities costs little.
pub(super) fn list_first_of_sum(rankings: &mut [&mut Ranking], length: usize) -> Vec<RankedTopic> {
    if let [ranking] = rankings {
        return ranking.list_first(length);
    }
    let mut depth = length.max(1);
    loop {
        let mut totals = HashMap::new();
        // No unread topic precedes this: it reaches the sum only by tying in every ranking.
        let mut bound: Option<RankedTopic> = None;
        for ranking in &mut *rankings {
            let mut first = ranking.list_first(depth + 1);
            if let Some(unread) = first.split_off(depth.min(first.len())).pop() {
                bound = Some(match bound {
                    Some(bound) => RankedTopic::new(
                        bound.topic.max(unread.topic),
                        bound.count.0 + unread.count.0,
                    ),
                    None => unread,
                });
            }
            totals.extend(first.into_iter().map(|entry| (entry.topic, 0)));
        }
        rankings
            .iter()
            .for_each(|ranking| ranking.add_counts_to(&mut totals));
        let mut list: Vec<_> = totals
            .into_iter()
            .map(|(topic, sum)| RankedTopic::new(topic, sum))
            .collect();
        keep_first(&mut list, length);
        if bound.is_none_or(|bound| list.last().is_none_or(|last| *last <= bound)) {
            return list;
        }
        depth *= 2;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn sum_of_rankings_matches_a_full_sort(
            ranking_count in 1..4_usize,
            length in 1..6_usize,
            steps in prop::collection::vec((0..3_usize, 0..120_u8, 0..4_u64), 0..600),
        ) {
            let mut rankings: Vec<Ranking> = (0..ranking_count).map(|_| Ranking::default()).collect();
            let mut counts = BTreeMap::new();
            for (index, byte, count) in steps {
                let (index, topic) = (index % ranking_count, Topic::new(&[byte]));
                let old_count = counts.insert((topic.clone(), index), count).unwrap_or(0);
                rankings[index].add(&topic, count as i64 - old_count as i64, |_, _| {});

                let mut totals = BTreeMap::<Topic, u64>::new();
                for ((topic, _), &count) in counts.iter().filter(|(_, count)| **count > 0) {
                    *totals.entry(topic.clone()).or_default() += count;
                }
                let mut expected: Vec<_> = totals.into_iter().map(|(topic, sum)| RankedTopic::new(topic, sum)).collect();
                expected.sort();
                expected.truncate(length);
                let mut references: Vec<_> = rankings.iter_mut().collect();
                prop_assert_eq!(list_first_of_sum(&mut references, length), expected);
            }
        }
    }
}
