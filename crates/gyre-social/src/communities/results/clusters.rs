//! The replicated table that combines clusters into communities.

use std::collections::{BTreeMap, BTreeSet};

use gyre_dataflow::{DecodeError, StateMap, TableDelta};
use gyre_model::AccountId;
use serde::{Deserialize, Serialize};

use crate::communities::ClusterId;
use crate::communities::aggregate::Aggregate;
use crate::communities::change::Change;
use crate::communities::reports::ClusterFact;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Entry {
    representative: Option<ClusterId>,
    core_accounts: Aggregate,
    residual_accounts: Aggregate,
}

/// The changes that follow from one epoch's changes to the table.
#[derive(Default)]
pub(super) struct TableChanges {
    /// The new community name of each cluster that may have been renamed; `None` if it is gone.
    pub names: BTreeMap<ClusterId, Option<AccountId>>,
    /// The new number of accounts of each cluster that has changed; `None` if it is gone.
    pub sizes: Vec<(ClusterId, Option<u64>)>,
    /// Changes to the communities with clusters, by name.
    pub communities: Vec<Change<Aggregate>>,
}

/// All clusters of the graph. Every worker holds the same table.
#[derive(Default)]
pub(super) struct ClusterTable {
    entries: StateMap<ClusterId, Entry>,
    /// The clusters of each representative.
    communities: BTreeMap<ClusterId, BTreeSet<ClusterId>>,
}

impl ClusterTable {
    /// Applies the consolidated `facts`, and sets the members of each core in `cores`.
    ///
    /// The time is proportional to the number of clusters in the communities that changed.
    pub fn apply_changes(
        &mut self,
        facts: &[Change<(ClusterId, ClusterFact)>],
        cores: &[(ClusterId, Aggregate)],
    ) -> TableChanges {
        let edits = self.collect_edits(facts, cores);
        let representatives: BTreeSet<ClusterId> = (edits.iter())
            .flat_map(|(&cluster, entry)| [self.get_entry(cluster), *entry])
            .filter_map(|entry| entry.representative)
            .collect();

        let mut changes = TableChanges::default();
        self.report_communities(&representatives, -1, &mut changes);
        for (cluster, entry) in edits {
            let size = entry.core_accounts.size + entry.residual_accounts.size;
            (changes.sizes).push((cluster, entry.representative.map(|_| size)));
            self.replace_entry(cluster, entry);
        }
        self.report_communities(&representatives, 1, &mut changes);
        changes
    }

    /// Returns the new value of each entry that changes.
    fn collect_edits(
        &self,
        facts: &[Change<(ClusterId, ClusterFact)>],
        cores: &[(ClusterId, Aggregate)],
    ) -> BTreeMap<ClusterId, Entry> {
        let mut edits = BTreeMap::new();
        let retractions = facts.iter().filter(|change| change.difference < 0);
        let assertions = facts.iter().filter(|change| change.difference > 0);
        let core_facts = cores
            .iter()
            .map(|&(core, members)| (core, ClusterFact::CoreAccounts(members)));
        let ordered_facts = (retractions.chain(assertions))
            .map(|change| (change.value, change.difference > 0))
            .chain(core_facts.map(|fact| (fact, true)));
        for ((cluster, fact), is_asserted) in ordered_facts {
            let entry = edits
                .entry(cluster)
                .or_insert_with(|| self.get_entry(cluster));
            let select = |accounts| {
                if is_asserted {
                    accounts
                } else {
                    Aggregate::default()
                }
            };
            match fact {
                ClusterFact::Representative(other) => {
                    entry.representative = is_asserted.then_some(other);
                }
                ClusterFact::CoreAccounts(accounts) => entry.core_accounts = select(accounts),
                ClusterFact::ResidualAccounts(accounts) => {
                    entry.residual_accounts = select(accounts)
                }
            }
        }
        edits.retain(|&cluster, entry| *entry != self.get_entry(cluster));
        edits
    }

    /// Retracts (`difference` -1) or asserts (1) the current communities of `representatives`.
    fn report_communities(
        &self,
        representatives: &BTreeSet<ClusterId>,
        difference: i64,
        changes: &mut TableChanges,
    ) {
        for clusters in representatives
            .iter()
            .filter_map(|it| self.communities.get(it))
        {
            let members = self.sum_accounts(clusters, &[]);
            let name = members.smallest_account.expect("a cluster has an account");
            changes
                .communities
                .push(Change::new(name, members, difference));
            changes.names.extend(
                clusters
                    .iter()
                    .map(|&it| (it, (difference > 0).then_some(name))),
            );
        }
    }

    fn replace_entry(&mut self, cluster: ClusterId, entry: Entry) {
        if let Some(representative) = self.get_entry(cluster).representative {
            let clusters = self.communities.entry(representative).or_default();
            clusters.remove(&cluster);
            if clusters.is_empty() {
                self.communities.remove(&representative);
            }
        }
        if let Some(representative) = entry.representative {
            self.communities
                .entry(representative)
                .or_default()
                .insert(cluster);
            self.entries.insert(cluster, entry);
        } else {
            self.entries.remove(&cluster);
        }
    }

    fn get_entry(&self, cluster: ClusterId) -> Entry {
        self.entries.get(&cluster).copied().unwrap_or_default()
    }

    /// Returns all accounts of `clusters`, taking the members of a core from `cores` if listed.
    fn sum_accounts(
        &self,
        clusters: &BTreeSet<ClusterId>,
        cores: &[(ClusterId, Aggregate)],
    ) -> Aggregate {
        clusters.iter().fold(Aggregate::default(), |sum, &cluster| {
            let entry = self.get_entry(cluster);
            let core = cores.iter().find(|(core, _)| *core == cluster);
            let core_accounts = core.map_or(entry.core_accounts, |&(_, members)| members);
            sum.merge(core_accounts).merge(entry.residual_accounts)
        })
    }

    /// Returns the accounts of the community of `cluster` as they would be if the cores had the
    /// members in `cores`, and the name that the community has now.
    pub fn estimate_community(
        &self,
        cluster: ClusterId,
        cores: &[(ClusterId, Aggregate)],
    ) -> (Aggregate, Option<AccountId>) {
        let single_cluster = BTreeSet::from([cluster]);
        let representative = self.get_entry(cluster).representative;
        let clusters = representative.map_or(&single_cluster, |it| &self.communities[&it]);
        (
            self.sum_accounts(clusters, cores),
            self.sum_accounts(clusters, &[]).smallest_account,
        )
    }

    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        self.entries.checkpoint(table);
    }

    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.entries.restore(key, value)
    }

    pub fn finish_restore(&mut self) {
        for (&cluster, entry) in self.entries.iter() {
            let representative = entry
                .representative
                .expect("a stored entry has a representative");
            self.communities
                .entry(representative)
                .or_default()
                .insert(cluster);
        }
    }
}
