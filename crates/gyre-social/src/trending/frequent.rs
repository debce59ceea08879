//! Keeps the mentions of a *frequent* author on the workers that read them.
//!
//! One worker could not receive and store all mentions of an author who sends most messages. The
//! reading workers subscribe to that author's group instead, which costs one more round in each
//! epoch that adds, expires or moves such mentions.

use std::collections::BTreeMap;

use gyre_dataflow::{
    Context, DecodeError, Epoch, Input, Iteration, Operator, Output, Scope, StateMap, StateWriter,
    Stream, TableDelta,
};
use gyre_model::{AccountId, mix};

use super::authors::GroupSource;
use crate::communities::{Communities, CommunityIndex, Group, GroupChange};

/// An author with at most one mention per this many `part_bytes` is not frequent.
const PART_BYTES_PER_MENTION: usize = 16 << 10;

/// An author, and 1 if a worker keeps one more epoch of its mentions or -1 if one fewer.
pub(super) type Subscription = (AccountId, i64);

/// An author and its group, or `None` once it has no subscriptions.
type GroupUpdate = (AccountId, Option<Group>);

/// Finds the frequent authors among one worker's mentions of one epoch.
pub(super) struct FrequentAuthorFilter {
    worker_count: usize,
    min_threshold: usize,
}

impl FrequentAuthorFilter {
    pub fn new(scope: &Scope) -> Self {
        let worker_count = scope.partitioner().worker_count();
        // The author's group is sent to every worker, which must cost less than its mentions.
        let min_threshold = (scope.part_bytes() / PART_BYTES_PER_MENTION).max(worker_count);
        Self {
            worker_count,
            min_threshold,
        }
    }

    /// Returns, in ascending order, the accounts that are more than `1 / worker_count` of `authors`.
    pub fn list_authors(&self, authors: &[AccountId]) -> Vec<AccountId> {
        let threshold = self.min_threshold.max(authors.len() / self.worker_count);
        // Counting by hash first spares most epochs the sort.
        let bucket_count = (4 * self.worker_count).next_power_of_two();
        let get_bucket = |author: AccountId| mix(author) as usize & (bucket_count - 1);
        let mut counts = vec![0; bucket_count];
        for &author in authors {
            counts[get_bucket(author)] += 1;
        }
        if counts.iter().all(|&count| count <= threshold) {
            return Vec::new();
        }
        let mut authors: Vec<AccountId> = (authors.iter().copied())
            .filter(|&author| counts[get_bucket(author)] > threshold)
            .collect();
        authors.sort_unstable();
        (authors.chunk_by(PartialEq::eq))
            .filter_map(|run| (run.len() > threshold).then_some(run[0]))
            .collect()
    }
}

/// Sends the group of each author with `subscriptions` to all workers, and again when it changes.
pub(super) fn publish_groups(
    subscriptions: &Stream<Subscription>,
    communities: &Communities,
) -> Stream<GroupUpdate> {
    let subscriptions = subscriptions.exchange(|&(author, _)| author);
    let mut builder = subscriptions.scope().new_operator("trending.publisher");
    let (updates, update_stream) = builder.new_output();
    let operator = Publisher {
        subscriptions: builder.new_input(&subscriptions),
        group_changes: builder.new_input(&communities.group_changes),
        updates,
        index: communities.index.clone(),
        subscription_counts: StateMap::default(),
    };
    builder.build(operator);
    update_stream.broadcast()
}

struct Publisher {
    subscriptions: Input<Subscription>,
    group_changes: Input<GroupChange>,
    updates: Output<GroupUpdate>,
    index: CommunityIndex,
    subscription_counts: StateMap<AccountId, i64>,
}

impl Operator for Publisher {
    fn run(&mut self, context: &mut Context) {
        let mut differences = BTreeMap::<AccountId, i64>::new();
        for (author, difference) in self.subscriptions.take(context) {
            *differences.entry(author).or_default() += difference;
        }
        let mut updates = BTreeMap::new();
        for (author, difference) in differences {
            let count = self.subscription_counts.get_or_default(author);
            *count += difference;
            if *count == 0 {
                self.subscription_counts.remove(&author);
                updates.insert(author, None);
            } else if *count == difference {
                updates.insert(author, Some(self.index.get_group(author, context.epoch())));
            }
        }
        for change in self.group_changes.take(context) {
            if self.subscription_counts.get(&change.account).is_some() {
                updates.insert(change.account, Some(change.new));
            }
        }
        self.updates.buffer().extend(updates);
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        self.subscription_counts.checkpoint(writer.table(0));
    }

    fn restore(
        &mut self,
        _: Iteration,
        _: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        self.subscription_counts.restore(key, value)
    }
}

/// The groups that [`publish_groups`] has sent.
pub(super) struct PublishedGroups {
    updates: Input<GroupUpdate>,
    groups: StateMap<AccountId, Group>,
}

impl PublishedGroups {
    pub fn new(updates: Input<GroupUpdate>) -> Self {
        let groups = StateMap::default();
        Self { updates, groups }
    }
}

impl GroupSource for PublishedGroups {
    fn take_changes(&mut self, context: &Context) -> Vec<GroupChange> {
        let apply_update = |(account, group)| {
            let Some(new) = group else {
                self.groups.remove(&account);
                return None;
            };
            let old = self.groups.insert(account, new)?;
            Some(GroupChange { account, old, new })
        };
        let updates = self.updates.take(context).into_iter();
        updates.filter_map(apply_update).collect()
    }

    fn list_groups(&self, accounts: &[AccountId], _: Epoch) -> Vec<Group> {
        let get_group = |it| *self.groups.get(it).expect("the author has a subscription");
        accounts.iter().map(get_group).collect()
    }

    fn checkpoint(&mut self, table: &mut TableDelta) {
        self.groups.checkpoint(table);
    }

    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.groups.restore(key, value)
    }
}
