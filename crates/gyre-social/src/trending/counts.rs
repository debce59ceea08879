//! Counts each (group, topic) on one worker, and lists each worker's top topics per community.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use gyre_dataflow::{
    Context, DecodeError, Epoch, Input, Iteration, Operator, Output, StateWriter, Stream,
};
use gyre_model::{AccountId, weight};

use super::authors::AuthorStreams;
use super::count_change::{CountChange, consolidate_changes};
use super::dictionary::Dictionary;
use super::lists::PartialList;
use super::ranking::{Rankings, TopicLookup};
use super::totals::{TopicDifference, TopicStore, TotalChanges, Totals, consolidate_differences};
use crate::communities::{
    ClusterChange, ClusterId, Communities, CommunityIndex, DEFAULT_GROUP, Group,
};
use crate::state::Lookahead;

/// The differences of the default group wait for the end of the epoch, so that opposite ones cancel,
/// unless there are more than this many.
const MAX_PENDING_DIFFERENCE_COUNT: usize = 1 << 18;

/// Returns, for each community whose counts changed, the top topics among those that this worker
/// counts; and this worker's change to the trending digest.
pub(super) fn build(
    totals: &Totals,
    authors: &AuthorStreams,
    communities: &Communities,
    top_k: usize,
) -> (Stream<PartialList>, Stream<u64>) {
    let scope = authors.changes.scope();
    let worker_count = scope.partitioner().worker_count();
    let get_owner = move |change: &CountChange| change.topic.get_owner(worker_count);
    let changes = (authors.changes).send_to_combined(get_owner, consolidate_changes);
    let changed_groups = authors.changed_large_groups.all_reduce(BTreeSet::extend);
    let total_changes = delay_totals(&totals.changes, &changed_groups);

    let mut builder = scope.new_operator("trending.counts");
    let (lists, list_stream) = builder.new_output();
    let (digest_changes, digest_stream) = builder.new_output();
    let operator = Counts {
        total_changes: builder.new_input(&total_changes),
        changes: builder.new_input(&changes),
        changed_large_groups: builder.new_input(&changed_groups),
        cluster_changes: builder.new_input(&communities.cluster_changes),
        lists,
        digest_changes,
        topics: totals.store.clone(),
        index: communities.index.clone(),
        top_k,
        worker_index: scope.worker_index(),
        worker_count,
        rankings: Rankings::default(),
        checksums: Checksums::default(),
        current_epoch: EpochChanges::default(),
    };
    builder.run_eagerly();
    builder.run_in_background(3);
    builder.build(operator);
    (list_stream, digest_stream)
}

/// Returns `totals` once `changed_groups` is complete.
///
/// The counts run eagerly, and each run waits for the previous epoch's last one. Input in an early
/// round would therefore keep epochs from overlapping.
fn delay_totals(
    totals: &Stream<TotalChanges>,
    changed_groups: &Stream<BTreeSet<Group>>,
) -> Stream<TotalChanges> {
    let mut builder = totals.scope().new_operator("trending.delay_totals");
    let (totals, changed_groups) = (builder.new_input(totals), builder.new_input(changed_groups));
    let (output, stream) = builder.new_output();
    builder.build(move |context: &mut Context| {
        changed_groups.take(context);
        output.send_all(totals.take(context));
    });
    stream
}

/// Wrapping sums of [`Topic::compute_checksum`](super::topic::Topic::compute_checksum).
#[derive(Default)]
struct Checksums {
    /// The nonzero sums of the clusters. Their weights change with the names of their communities.
    clusters: BTreeMap<ClusterId, u64>,
    /// The weighted sum over the small communities.
    small_digest: u64,
}

impl Checksums {
    fn add(&mut self, group: Group, checksum: u64) {
        match group {
            Group::Small(name) => {
                self.small_digest =
                    (self.small_digest).wrapping_add(weight(name).wrapping_mul(checksum));
            }
            Group::Large(cluster) => {
                let sum = self.clusters.entry(cluster).or_default();
                *sum = sum.wrapping_add(checksum);
                if *sum == 0 {
                    self.clusters.remove(&cluster);
                }
            }
        }
    }
}

struct Counts {
    total_changes: Input<TotalChanges>,
    changes: Input<CountChange>,
    changed_large_groups: Input<BTreeSet<Group>>,
    cluster_changes: Input<ClusterChange>,
    lists: Output<PartialList>,
    digest_changes: Output<u64>,
    topics: Rc<RefCell<TopicStore>>,
    index: CommunityIndex,
    top_k: usize,
    worker_index: usize,
    worker_count: usize,
    rankings: Rankings,
    /// Those at the end of the last epoch. Only the clusters' are maintained.
    checksums: Checksums,
    current_epoch: EpochChanges,
}

/// What the rounds of an epoch have changed so far. It is empty between epochs.
#[derive(Default)]
struct EpochChanges {
    checksums: Checksums,
    /// Not yet applied to the default group.
    default_differences: Vec<TopicDifference>,
    small_names: BTreeSet<AccountId>,
    large_groups: BTreeSet<Group>,
    cluster_changes: Vec<ClusterChange>,
}

impl Counts {
    /// Takes the input of one round, and applies its changes to the counts.
    fn apply_changes(
        &mut self,
        context: &Context,
        dictionary: &Dictionary,
        get_topic: TopicLookup,
    ) {
        let current = &mut self.current_epoch;
        (current.cluster_changes).extend(self.cluster_changes.take(context));
        (current.large_groups).extend(
            self.changed_large_groups
                .take(context)
                .into_iter()
                .flatten(),
        );
        for totals in self.total_changes.take(context) {
            current.default_differences.extend(totals.differences);
            current.checksums.add(DEFAULT_GROUP, totals.checksum);
        }
        let (mut changes, mut differences) = (self.changes.take(context), Vec::new());
        consolidate_changes(&mut changes);
        let get_index = |change: &CountChange| change.topic.get_index(self.worker_count);
        let mut lookahead = Lookahead::new(changes.iter().map(get_index));
        for run in changes.chunk_by(|left, right| left.group == right.group) {
            let (group, mut checksum) = (run[0].group, 0_u64);
            differences.clear();
            for change in run {
                lookahead.advance(|later| dictionary.prefetch_topic(later));
                let index = get_index(change);
                checksum =
                    checksum.wrapping_add(get_topic(index).compute_checksum(change.difference));
                differences.push((index, change.difference));
                current
                    .default_differences
                    .push((index, -change.difference));
            }
            self.rankings.add(group, &differences, get_topic);
            current.checksums.add(group, checksum);
            current
                .checksums
                .add(DEFAULT_GROUP, checksum.wrapping_neg());
            if let Group::Small(name) = group {
                current.small_names.insert(name);
            }
        }
        if context.is_complete() || current.default_differences.len() > MAX_PENDING_DIFFERENCE_COUNT
        {
            let mut differences = std::mem::take(&mut current.default_differences);
            consolidate_differences(&mut differences);
            self.rankings.add(DEFAULT_GROUP, &differences, get_topic);
        }
    }

    /// Applies `changes` to the clusters' checksums, and returns the change of the digest.
    fn update_digest(&mut self, changes: &EpochChanges, epoch: Epoch) -> u64 {
        let weigh =
            |name: Option<AccountId>, checksum: u64| name.map_or(0, weight).wrapping_mul(checksum);
        let mut digest_change = changes.checksums.small_digest;
        for &ClusterChange { cluster, old, new } in &changes.cluster_changes {
            let checksum = self.checksums.clusters.get(&cluster).copied().unwrap_or(0);
            digest_change = digest_change
                .wrapping_add(weigh(new, checksum))
                .wrapping_sub(weigh(old, checksum));
        }
        for (&cluster, &checksum) in &changes.checksums.clusters {
            let name = self.index.get_cluster_community(cluster, epoch);
            digest_change = digest_change.wrapping_add(weigh(name, checksum));
            self.checksums.add(Group::Large(cluster), checksum);
        }
        digest_change
    }

    /// Sends this worker's top topics of each community that `changes` concern.
    fn send_lists(&mut self, changes: &EpochChanges, epoch: Epoch, get_topic: TopicLookup) {
        // Every worker lists a large community anew, so that the merged list replaces the old one.
        let mut large_names = BTreeSet::new();
        for change in &changes.cluster_changes {
            large_names.extend(change.old.into_iter().chain(change.new));
        }
        for &group in &changes.large_groups {
            if let Group::Large(cluster) = group {
                large_names.extend(self.index.get_cluster_community(cluster, epoch));
            }
        }
        let mut groups = Vec::new();
        for &community in changes.small_names.union(&large_names) {
            groups.clear();
            if large_names.contains(&community) {
                let clusters = self.index.list_clusters(community, epoch);
                groups.extend(clusters.into_iter().map(Group::Large));
            }
            let sender = groups.is_empty().then_some(self.worker_index);
            groups.push(Group::Small(community));
            let topics = (self.rankings).list_first_of_sum(&groups, self.top_k, get_topic);
            self.lists.send(PartialList {
                community,
                sender,
                topics,
            });
        }
    }
}

impl Operator for Counts {
    fn run(&mut self, context: &mut Context) {
        let (epoch, topics) = (context.epoch(), Rc::clone(&self.topics));
        let dictionary = &topics.borrow().dictionary;
        let get_topic = |index| dictionary.get_topic(index, epoch).clone();
        self.apply_changes(context, dictionary, &get_topic);
        if !context.is_complete() {
            return;
        }
        let changes = std::mem::take(&mut self.current_epoch);
        self.send_lists(&changes, epoch, &get_topic);
        let digest_change = self.update_digest(&changes, epoch);
        if digest_change != 0 {
            self.digest_changes.send(digest_change);
        }
        (self.rankings.counts).release_memory(dictionary.index_count());
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        self.rankings.counts.checkpoint(writer.table(0));
    }

    fn restore(
        &mut self,
        _: Iteration,
        _: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        let (group, index, count) = self.rankings.counts.restore(key, value)?;
        if let Group::Large(_) = group {
            let dictionary = &self.topics.borrow().dictionary;
            (self.checksums).add(group, dictionary.compute_checksum(index, count));
        }
        Ok(())
    }

    fn finish_restore(&mut self, _: Epoch) {
        let (topics, counts) = (self.topics.borrow(), &mut self.rankings.counts);
        topics.visit_counts(|index, count| _ = counts.add(DEFAULT_GROUP, index, count));
        for (index, count) in counts.iterate_counts(DEFAULT_GROUP) {
            let checksum = topics.dictionary.compute_checksum(index, count as i64);
            (self.checksums).add(DEFAULT_GROUP, checksum);
        }
    }
}

#[cfg(test)]
mod tests {
    use gyre_dataflow::Partitioner;
    use gyre_model::fnv1a_64;

    use crate::trending::topic::Topic;

    const WORKER_COUNT: usize = 8;

    /// Returns the worker of each of `topics` in a cluster whose secret is `seed`.
    fn list_workers(topics: &[String], seed: u64) -> Vec<usize> {
        let partitioner = Partitioner::new(seed, WORKER_COUNT);
        let find_worker = |topic: &String| {
            partitioner.worker_for(Topic::new(topic.as_bytes()).compute_exchange_key(&partitioner))
        };
        topics.iter().map(find_worker).collect()
    }

    #[test]
    fn topics_that_collide_in_the_low_bits_of_fnv_spread_evenly() {
        let topics: Vec<String> = (0_u64..)
            .map(|index| format!("topic{index}"))
            .filter(|topic| fnv1a_64(topic.as_bytes()) as u8 == 0)
            .take(4_000)
            .collect();
        for seed in 0..4 {
            let mut topic_counts = [0_u32; WORKER_COUNT];
            for worker in list_workers(&topics, seed) {
                topic_counts[worker] += 1;
            }
            assert!(
                topic_counts.iter().all(|count| (400..600).contains(count)),
                "seed {seed} gave topic_counts {topic_counts:?}",
            );
        }
    }

    /// Topics with equal public hashes would have equal keys under every seed.
    #[test]
    fn exchange_key_of_a_topic_depends_on_the_seed() {
        let topic = Topic::new(b"topic");
        let [first_key, second_key] =
            [1, 2].map(|seed| topic.compute_exchange_key(&Partitioner::new(seed, WORKER_COUNT)));
        assert_ne!(first_key, second_key);
    }
}
