//! The roots of the contraction whose smallest account is local, readable as of recent epochs.

use std::ops::RangeInclusive;

use gyre_dataflow::{DecodeError, Epoch, StateWriter};
use gyre_model::AccountId;
use gyre_model::api::CommunitySize;
use itertools::Itertools;

use super::CommunitySummary;
use crate::communities::aggregate::Aggregate;
use crate::communities::contraction::{Node, RootChange};
use crate::communities::labels::{CoreSet, MAX_CORE_COUNT};
use crate::communities::tables::{RowMap, StoredMap, UndoLog};
use crate::graph::Graph;

/// It takes two checkpoint tables.
pub(super) struct RootTable {
    /// The local index of a root's smallest account, and the root's attributes.
    newest: StoredMap<2, 1>,
    /// The same columns and that account. The attributes of an absent root are 0.
    history: UndoLog<3>,
    /// The [`get_order_row`] of each newest root.
    ordered: RowMap<2, 2>,
    /// A size bucket, a community, and the number of their rows in `newest` and `history`.
    names_by_size: RowMap<3, 2>,
    /// The total size of the roots, by their contacts.
    total_sizes: [u64; 1 << MAX_CORE_COUNT],
    community_count: u64,
}

/// Sizes within a factor of two share a bucket, so that any range of sizes has few buckets.
fn get_size_bucket(size: u64) -> u64 {
    size.max(1).ilog2().into()
}

fn get_size_key(root: Node) -> Option<[u64; 2]> {
    let CommunitySize { community, size } = root.to_community()?;
    Some([get_size_bucket(size), community])
}

/// Orders the communities by decreasing size, and the other roots after them by their contacts.
fn get_order_row(root: Node) -> [u64; 2] {
    match root.contacts.0 {
        0 => [(!root.size).into(), root.smallest_account],
        cores => [u64::from(cores) << u32::BITS, root.smallest_account],
    }
}

fn decode_root([_, attributes, smallest_account]: [u64; 3]) -> Option<Node> {
    (attributes > 0).then(|| Node::from_attributes(smallest_account, attributes))
}

impl RootTable {
    pub fn new() -> Self {
        Self {
            newest: StoredMap::new(16),
            history: UndoLog::default(),
            ordered: RowMap::default(),
            names_by_size: RowMap::default(),
            total_sizes: Default::default(),
            community_count: 0,
        }
    }

    pub fn apply_changes(&mut self, epoch: Epoch, changes: Vec<RootChange>, graph: &Graph) {
        let encode_change = |RootChange { node, is_added }| {
            let index = graph.find_index(node.smallest_account);
            let index = index.expect("an account that has or had edges has an index");
            [index.into(), node.get_attributes() * u64::from(is_added)]
        };
        let mut rows = Vec::from_iter(changes.into_iter().map(encode_change));
        rows.sort_unstable_by_key(|&[index, attributes]| (index, attributes == 0));
        rows.dedup_by_key(|row| row[0]);
        self.newest.prefetch_rows(rows.iter().map(|row| [row[0]]));
        let (mut replaced_rows, mut size_differences) = (Vec::new(), Vec::new());
        let [mut removed_rows, mut added_rows] = [Vec::new(), Vec::new()];
        for row @ [index, attributes] in rows {
            let old_row = self
                .newest
                .set_row([index], (attributes > 0).then_some(row));
            let [_, old_attributes] = old_row.unwrap_or_default();
            if epoch == 0 || old_attributes == attributes {
                continue;
            }
            let account = graph.account_id(index as u32);
            replaced_rows.push([index, old_attributes, account]);
            if let Some(root) = decode_root([index, old_attributes, account]) {
                self.count_root(root, -1);
                removed_rows.push(get_order_row(root));
            }
            if let Some(root) = decode_root([index, attributes, account]) {
                self.count_root(root, 1);
                added_rows.push(get_order_row(root));
                size_differences.extend(get_size_key(root).map(|key| (key, 1)));
            }
        }
        self.history.record_epoch(epoch, &replaced_rows, |row| {
            size_differences.extend(decode_root(row).and_then(get_size_key).map(|key| (key, -1)));
        });
        self.ordered.assign_rows(removed_rows.into_iter(), false);
        self.ordered.assign_rows(added_rows.into_iter(), true);
        self.names_by_size.add_counts(size_differences);
        if epoch == 0 {
            self.build_indexes(graph);
        }
    }

    fn count_root(&mut self, root: Node, difference: i64) {
        let total_size = &mut self.total_sizes[usize::from(root.contacts.0)];
        *total_size = total_size.strict_add_signed(i64::from(root.size) * difference);
        if root.contacts.is_empty() {
            self.community_count = self.community_count.strict_add_signed(difference);
        }
    }

    /// Derives the fields that are not checkpointed. They must be empty.
    pub fn build_indexes(&mut self, graph: &Graph) {
        let newest = std::mem::replace(&mut self.newest, StoredMap::new(0));
        let roots = newest.iterate_from([0]).map(|[index, attributes]| {
            Node::from_attributes(graph.account_id(index as u32), attributes)
        });
        roots.clone().for_each(|root| self.count_root(root, 1));
        (self.ordered).append_rows(roots.clone().map(get_order_row).sorted_unstable());
        let all_roots = roots.chain(self.history.iterate_rows().filter_map(decode_root));
        self.names_by_size = RowMap::from_counted_keys(all_roots.filter_map(get_size_key));
        self.newest = newest;
    }

    /// Returns the size of the community without a core that `name` names at the end of `epoch`.
    pub fn find_size(&self, name: AccountId, epoch: Epoch, graph: &Graph) -> Option<u64> {
        let index = graph.find_index(name)?.into();
        let row = (self.history.find_row(index, epoch))
            .or_else(|| Some([index, self.newest.get([index])?[1], name]))?;
        Some(decode_root(row)?.to_community()?.size)
    }

    /// Iterates over the previous value of each root that `epoch` changed.
    pub fn iterate_replaced_roots(&self, epoch: Epoch) -> impl Iterator<Item = Option<Node>> {
        self.history.iterate_changes(epoch, 0).map(decode_root)
    }

    /// Iterates in ascending order from `start` over a superset of the communities without a core
    /// that had one of `sizes` in any retained epoch. A name can repeat.
    pub fn iterate_candidates(
        &self,
        sizes: &RangeInclusive<u64>,
        start: AccountId,
    ) -> impl Iterator<Item = AccountId> {
        let iterate_bucket = move |bucket| {
            (self.names_by_size.iterate_from([bucket, start]))
                .map_while(move |row| (row[0] == bucket).then_some(row[1]))
        };
        (get_size_bucket(*sizes.start())..=get_size_bucket(*sizes.end()))
            .map(iterate_bucket)
            .kmerge()
    }

    /// Returns the summary of the communities without a core, apart from its digest.
    pub fn summarize(&self, top_k: usize) -> CommunitySummary {
        let decode_community = |[order, community]: [u64; 2]| {
            let size = (!u32::try_from(order).ok()?).into();
            Some(CommunitySize { community, size })
        };
        let communities = self
            .ordered
            .iterate_from([0, 0])
            .map_while(decode_community);
        CommunitySummary {
            account_count: self.total_sizes[0],
            community_count: self.community_count,
            digest: 0,
            top_communities: communities.take(top_k).collect(),
        }
    }

    /// Iterates over the accounts of the roots that have an edge to a core, by those cores.
    pub fn iterate_attached_accounts(&self) -> impl Iterator<Item = (CoreSet, Aggregate)> {
        let sizes = (0..).zip(self.total_sizes).skip(1);
        sizes.filter(|&(_, size)| size > 0).map(|(cores, size)| {
            let first_row = self
                .ordered
                .iterate_prefix(u64::from(cores) << u32::BITS)
                .next();
            let smallest_account = first_row.map(|row| row[1]);
            (
                CoreSet(cores),
                Aggregate {
                    size,
                    smallest_account,
                },
            )
        })
    }

    /// Writes the tables `first_table`, which must be even, and `first_table + 1`.
    pub fn checkpoint(&mut self, first_table: u8, writer: &mut StateWriter<'_>) {
        self.newest.checkpoint(writer.table(first_table));
        self.history.checkpoint(writer.table(first_table + 1));
    }

    pub fn restore(&mut self, table: u8, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        match table % 2 {
            0 => self.newest.restore(key, value),
            _ => self.history.restore(key, value),
        }
    }
}
