//! Counts each (group, topic) on one worker, and lists each worker's top topics per community.

use std::collections::BTreeSet;

use gyre_dataflow::{
    Context, DecodeError, Epoch, Input, Iteration, Operator, Output, StateWriter, Stream, codec,
};
use gyre_model::{AccountId, fnv1a_64, weight};
use hashbrown::HashMap;

use super::authors::{CountChange, combine_changes};
use super::count_log::{CountLog, CountLogPosition};
use super::lists::PartialList;
use super::ranking::{Ranking, list_first_of_sum};
use super::topic::Topic;
use crate::communities::{ClusterChange, ClusterId, Communities, CommunityIndex, Group};

/// Returns, for each community whose counts changed, the top topics among those that this worker
/// counts; and this worker's change to the trending digest.
pub(super) fn build(
    changes: &Stream<CountChange>,
    communities: &Communities,
    top_k: usize,
) -> (Stream<PartialList>, Stream<u64>) {
    let scope = changes.scope();
    let partitioner = scope.partitioner();
    let (changes, changed_clusters) = list_changed_clusters(changes);
    let select_key = move |change: &CountChange| change.topic.compute_exchange_key(&partitioner);
    let changes = changes.exchange_combined(select_key, combine_changes);
    let changed_clusters = changed_clusters.all_reduce(BTreeSet::extend);

    let mut builder = scope.new_operator("trending.counts");
    let (lists, list_stream) = builder.new_output();
    let (digest_changes, digest_stream) = builder.new_output();
    let operator = Counts {
        changes: builder.new_input(&changes),
        changed_clusters: builder.new_input(&changed_clusters),
        cluster_changes: builder.new_input(&communities.cluster_changes),
        lists,
        digest_changes,
        index: communities.index.clone(),
        top_k,
        worker_index: scope.worker_index(),
        groups: HashMap::new(),
        log: CountLog::default(),
        current_epoch: EpochChanges::default(),
    };
    builder.run_eagerly();
    builder.build(operator);
    (list_stream, digest_stream)
}

/// Passes `changes` through, and lists the clusters that they mention.
fn list_changed_clusters(
    changes: &Stream<CountChange>,
) -> (Stream<CountChange>, Stream<BTreeSet<ClusterId>>) {
    let mut builder = changes.scope().new_operator("trending.changed_clusters");
    let input = builder.new_input(changes);
    let (output, change_stream) = builder.new_output();
    let (cluster_output, cluster_stream) = builder.new_output();
    builder.build_stateless(move |context: &mut Context| {
        let changes: Vec<CountChange> = input.take(context);
        let mut clusters = BTreeSet::new();
        for run in changes.chunk_by(|left, right| left.group == right.group) {
            if let Group::Large(cluster) = run[0].group {
                clusters.insert(cluster);
            }
        }
        if !clusters.is_empty() {
            cluster_output.send(clusters);
        }
        output.send_all(changes);
    });
    (change_stream, cluster_stream)
}

/// This worker's part of one group's counts.
#[derive(Default)]
struct GroupCounts {
    ranking: Ranking,
    /// The wrapping sum of `fnv1a_64(topic) * count`, which the digest multiplies by a weight.
    checksum: u64,
}

impl GroupCounts {
    /// See [`Ranking::add`].
    fn add(
        &mut self,
        topic: &Topic,
        difference: i64,
        log: impl FnOnce(u64, &mut CountLogPosition),
    ) {
        let checksum_change = fnv1a_64(topic.as_bytes()).wrapping_mul(difference as u64);
        self.checksum = self.checksum.wrapping_add(checksum_change);
        self.ranking.add(topic, difference, log);
    }
}

struct Counts {
    changes: Input<CountChange>,
    changed_clusters: Input<BTreeSet<ClusterId>>,
    cluster_changes: Input<ClusterChange>,
    lists: Output<PartialList>,
    digest_changes: Output<u64>,
    index: CommunityIndex,
    top_k: usize,
    worker_index: usize,
    groups: HashMap<Group, GroupCounts>,
    log: CountLog,
    current_epoch: EpochChanges,
}

/// What the rounds of an epoch have changed so far. It is empty between epochs.
#[derive(Default)]
struct EpochChanges {
    /// The checksum that each changed group had before the epoch.
    old_checksums: HashMap<Group, u64>,
    changed_clusters: BTreeSet<ClusterId>,
    cluster_changes: Vec<ClusterChange>,
}

impl Counts {
    /// Returns the name of the community of `group`, or `None` for a dissolved cluster.
    fn find_name(&self, group: Group, epoch: Epoch) -> Option<AccountId> {
        match group {
            Group::Small(name) => Some(name),
            Group::Large(cluster) => self.index.get_cluster_community(cluster, epoch),
        }
    }

    /// Takes the input of one round, and applies its changes to the counts.
    fn apply_changes(&mut self, context: &mut Context) {
        let EpochChanges {
            old_checksums,
            changed_clusters,
            cluster_changes,
        } = &mut self.current_epoch;
        cluster_changes.extend(self.cluster_changes.take(context));
        changed_clusters.extend(self.changed_clusters.take(context).into_iter().flatten());
        let changes = self.changes.take(context);
        for run in changes.chunk_by(|left, right| left.group == right.group) {
            let group = run[0].group;
            let counts = self.groups.entry(group).or_default();
            old_checksums.entry(group).or_insert(counts.checksum);
            for change in run {
                counts.add(&change.topic, change.difference, |count, position| {
                    self.log.record(change, count, position);
                });
            }
            counts.ranking.release_memory();
        }
    }

    fn get_checksum(&self, group: Group) -> u64 {
        self.groups.get(&group).map_or(0, |counts| counts.checksum)
    }

    /// Sends this worker's top topics of the community `name`, which has these `clusters`.
    fn send_list(&mut self, name: AccountId, clusters: Vec<ClusterId>) {
        let sender = clusters.is_empty().then_some(self.worker_index);
        let groups = clusters
            .into_iter()
            .map(Group::Large)
            .chain([Group::Small(name)]);
        let mut members: Vec<(Group, GroupCounts)> = groups
            .filter_map(|group| self.groups.remove_entry(&group))
            .collect();
        let mut rankings: Vec<_> = members
            .iter_mut()
            .map(|(_, counts)| &mut counts.ranking)
            .collect();
        let topics = list_first_of_sum(&mut rankings, self.top_k);
        self.groups.extend(members);
        self.lists.send(PartialList {
            community: name,
            sender,
            topics,
        });
    }
}

impl Operator for Counts {
    fn run(&mut self, context: &mut Context) {
        self.apply_changes(context);
        if !context.is_complete() {
            return;
        }
        let (epoch, changes) = (context.epoch(), std::mem::take(&mut self.current_epoch));
        let weigh =
            |name: Option<AccountId>, checksum: u64| name.map_or(0, weight).wrapping_mul(checksum);
        let mut digest_change = 0_u64;
        // Every worker lists a large community anew, so that the merged list replaces the old one.
        let mut large_names = BTreeSet::new();
        for ClusterChange { cluster, old, new } in changes.cluster_changes {
            let group = Group::Large(cluster);
            let old_checksum = changes.old_checksums.get(&group).copied();
            let checksum = old_checksum.unwrap_or_else(|| self.get_checksum(group));
            digest_change = digest_change
                .wrapping_add(weigh(new, checksum))
                .wrapping_sub(weigh(old, checksum));
            large_names.extend(old.into_iter().chain(new));
        }
        for cluster in changes.changed_clusters {
            large_names.extend(self.find_name(Group::Large(cluster), epoch));
        }
        let mut changed_names = large_names.clone();
        for (group, old_checksum) in changes.old_checksums {
            let name = self.find_name(group, epoch);
            let checksum_change = self.get_checksum(group).wrapping_sub(old_checksum);
            digest_change = digest_change.wrapping_add(weigh(name, checksum_change));
            changed_names.extend(name);
            if self.groups[&group].ranking.is_empty() {
                self.groups.remove(&group);
            }
        }
        for name in changed_names {
            let clusters = large_names
                .contains(&name)
                .then(|| self.index.list_clusters(name, epoch));
            self.send_list(name, clusters.unwrap_or_default());
        }
        if digest_change != 0 {
            self.digest_changes.send(digest_change);
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        self.log.checkpoint(writer.table(0));
        if self.groups.capacity() / 4 > self.groups.len() {
            self.groups.shrink_to_fit();
        }
    }

    fn restore(
        &mut self,
        _: Iteration,
        _: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        let (group, topic): (Group, Topic) = codec::decode(key)?;
        let counts = self.groups.entry(group).or_default();
        counts.add(&topic, codec::decode::<u64>(value)? as i64, |_, _| {});
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use gyre_dataflow::Partitioner;

    use super::*;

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
