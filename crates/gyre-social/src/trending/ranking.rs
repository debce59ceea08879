//! Topic counts whose highest entries can be listed without a scan.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hashbrown::HashMap;

use super::count_table::CountTable;
use super::topic::{RankedTopic, Topic, TopicIndex, keep_first};
use super::totals::TopicDifference;
use crate::communities::{DEFAULT_GROUP, Group};
use crate::state::Lookahead;

/// A group with at most this many topics is sorted on demand and has no [`Leaders`].
const MAX_UNINDEXED_TOPICS: usize = 32;

/// Returns the topic of an index.
pub(super) type TopicLookup<'a> = &'a dyn Fn(TopicIndex) -> Topic;

type IndexedTopic = (RankedTopic, TopicIndex);

/// The leading topics of one group, in order.
struct Leaders {
    /// Exactly the topics with a positive count that precede `cutoff`.
    topics: BTreeMap<RankedTopic, TopicIndex>,
    /// `None` follows every topic.
    cutoff: Option<RankedTopic>,
    /// The number of topics that the last scan was to select.
    target_length: usize,
}

/// The counts of all groups, with the leaders of the groups that have many topics.
///
/// Most updates do not concern a leader, and read no topic's bytes. When too few leaders remain, a
/// scan selects a number that grows with the square root of the group's topic count.
#[derive(Default)]
pub(super) struct Rankings {
    /// Only a restore may change a count directly.
    pub counts: CountTable,
    leaders: BTreeMap<Group, Leaders>,
}

/// Returns the first `length` of `counts` in trending order.
fn select_first(
    mut counts: Vec<(TopicIndex, u64)>,
    length: usize,
    get_topic: TopicLookup,
) -> Vec<IndexedTopic> {
    if counts.len() > length {
        let (_, &mut (_, min_count), _) =
            counts.select_nth_unstable_by_key(length.saturating_sub(1), |entry| Reverse(entry.1));
        counts.retain(|&(_, count)| count >= min_count);
    }
    let rank_topic = |(index, count)| (RankedTopic::new(get_topic(index), count), index);
    let mut topics = counts.into_iter().map(rank_topic).collect();
    keep_first(&mut topics, length);
    topics
}

impl Rankings {
    /// Adds `differences` to the counts of `group`.
    pub fn add(&mut self, group: Group, differences: &[TopicDifference], get_topic: TopicLookup) {
        let mut leaders = self.leaders.get_mut(&group);
        let min_leader_count = leaders.as_ref().map_or(i64::MAX, |leaders| {
            leaders
                .cutoff
                .as_ref()
                .map_or(1, |cutoff| cutoff.count.0 as i64)
        });
        let mut lookahead = Lookahead::new(differences);
        for &(index, difference) in differences {
            lookahead.advance(|later| self.counts.prefetch_default(later.0));
            let count = self.counts.add(group, index, difference);
            if count.max(count - difference) >= min_leader_count
                && difference != 0
                && let Some(Leaders { topics, cutoff, .. }) = &mut leaders
            {
                let mut ranked =
                    RankedTopic::new(get_topic(index), (count - difference).max(0) as u64);
                topics.remove(&ranked);
                ranked.count.0 = count as u64;
                if count > 0 && cutoff.as_ref().is_none_or(|cutoff| ranked < *cutoff) {
                    topics.insert(ranked, index);
                }
            }
        }
        if group != DEFAULT_GROUP && leaders.is_some_and(|leaders| leaders.topics.is_empty()) {
            self.leaders.remove(&group);
        }
    }

    /// Returns the first `length` topics of `group` in trending order.
    fn list_first(
        &mut self,
        group: Group,
        length: usize,
        get_topic: TopicLookup,
    ) -> Vec<IndexedTopic> {
        let min_leader_count = length.saturating_mul(2);
        if let Some(leaders) = self.leaders.get_mut(&group)
            && (leaders.topics.len() >= length || leaders.cutoff.is_none())
        {
            while leaders.topics.len() / 2 > leaders.target_length.max(min_leader_count) {
                leaders.cutoff = leaders.topics.pop_last().map(|(topic, _)| topic);
            }
            let topics = leaders.topics.iter().take(length);
            return topics
                .map(|(topic, &index)| (topic.clone(), index))
                .collect();
        }
        let counts = Vec::from_iter(self.counts.iterate_counts(group));
        let target_length = min_leader_count.max(counts.len().isqrt() / 8);
        // A scan of the default group is slow even if it finds few topics.
        if group != DEFAULT_GROUP && counts.len() <= target_length.max(MAX_UNINDEXED_TOPICS) {
            self.leaders.remove(&group);
            return select_first(counts, length, get_topic);
        }
        let mut topics =
            select_first(counts, target_length.saturating_add(1), get_topic).into_iter();
        let leaders = Leaders {
            topics: topics.by_ref().take(target_length).collect(),
            cutoff: topics.next().map(|(topic, _)| topic),
            target_length,
        };
        self.leaders.insert(group, leaders);
        self.list_first(group, length, get_topic)
    }

    /// Adds the counts of `group` to the topics that are keys of `totals`, by reading the smaller side.
    fn add_counts_to(&self, group: Group, totals: &mut HashMap<TopicIndex, u64>) {
        if group != DEFAULT_GROUP
            && self
                .counts
                .iterate_counts(group)
                .nth(totals.len())
                .is_none()
        {
            for (index, count) in self.counts.iterate_counts(group) {
                totals.entry(index).and_modify(|total| *total += count);
            }
        } else {
            for (&index, total) in totals {
                *total += self.counts.get(group, index);
            }
        }
    }

    /// Returns the first `length` topics of the sum of `groups`.
    ///
    /// This is the threshold algorithm: it reads each group only to the depth at which no unread
    /// topic can enter the result, so merging two large communities costs little.
    pub fn list_first_of_sum(
        &mut self,
        groups: &[Group],
        length: usize,
        get_topic: TopicLookup,
    ) -> Vec<RankedTopic> {
        let remove_indexes =
            |list: Vec<IndexedTopic>| list.into_iter().map(|entry| entry.0).collect();
        if let [group] = *groups {
            return remove_indexes(self.list_first(group, length, get_topic));
        }
        let mut depth = length.max(1);
        loop {
            let mut totals = HashMap::new();
            // No unread topic precedes this: it reaches the sum only by tying in every group.
            let mut bound: Option<RankedTopic> = None;
            for &group in groups {
                let mut first = self.list_first(group, depth + 1, get_topic).into_iter();
                totals.extend(first.by_ref().take(depth).map(|(_, index)| (index, 0)));
                if let Some((unread, _)) = first.next() {
                    bound = Some(match bound {
                        Some(bound) => RankedTopic::new(
                            bound.topic.max(unread.topic),
                            bound.count.0 + unread.count.0,
                        ),
                        None => unread,
                    });
                }
            }
            for &group in groups {
                self.add_counts_to(group, &mut totals);
            }
            let list = select_first(totals.into_iter().collect(), length, get_topic);
            if bound.is_none_or(|bound| list.last().is_none_or(|last| last.0 <= bound)) {
                return remove_indexes(list);
            }
            depth *= 2;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn sum_of_rankings_matches_a_full_sort(
            groups in prop::sample::subsequence(vec![DEFAULT_GROUP, Group::Small(1), Group::Small(2)], 1..=3),
            length in 1..6_usize,
            steps in prop::collection::vec((0..3_usize, 0..120_u32, 0..4_u64), 0..600),
        ) {
            let get_topic = |index: TopicIndex| Topic::new(&[(index * 37) as u8]);
            let (mut rankings, mut counts) = (Rankings::default(), BTreeMap::new());
            for (group_index, index, count) in steps {
                let group = groups[group_index % groups.len()];
                let old_count = counts.insert((get_topic(index), group), count).unwrap_or(0);
                // The default group's count may be negative between two rounds.
                let offset = if group == DEFAULT_GROUP { -5 } else { 5 };
                let differences = [(index, offset), (index, count as i64 - old_count as i64 - offset)];
                rankings.add(group, &differences, &get_topic);

                let mut totals = BTreeMap::<Topic, u64>::new();
                for ((topic, _), &count) in counts.iter().filter(|(_, count)| **count > 0) {
                    *totals.entry(topic.clone()).or_default() += count;
                }
                let mut expected: Vec<_> = totals.into_iter().map(|(topic, sum)| RankedTopic::new(topic, sum)).collect();
                expected.sort();
                expected.truncate(length);
                prop_assert_eq!(rankings.list_first_of_sum(&groups, length, &get_topic), expected);
            }
        }
    }
}
