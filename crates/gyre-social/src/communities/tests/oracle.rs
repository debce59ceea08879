//! The expected communities, computed from scratch by union-find.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use gyre_model::api::CommunitySize;
use gyre_model::{AccountId, mix, weight};

use crate::communities::CommunitySummary;

pub type Edge = (AccountId, AccountId);

/// The communities of one graph.
pub struct Expected {
    /// The community of each account with edges.
    names: BTreeMap<AccountId, AccountId>,
    /// The members of each community, in ascending order.
    pub members: BTreeMap<AccountId, Vec<AccountId>>,
}

impl Expected {
    pub fn compute(edges: &BTreeSet<Edge>) -> Self {
        let mut parents = BTreeMap::new();
        for &(source, target) in edges {
            let roots = [source, target].map(|account| find_root(&mut parents, account));
            parents.insert(roots[0].max(roots[1]), roots[0].min(roots[1]));
        }
        let accounts: Vec<AccountId> = parents.keys().copied().collect();
        let mut expected = Self {
            names: BTreeMap::new(),
            members: BTreeMap::new(),
        };
        for account in accounts {
            let name = find_root(&mut parents, account);
            expected.names.insert(account, name);
            expected.members.entry(name).or_default().push(account);
        }
        expected
    }

    pub fn get_community(&self, account: AccountId) -> CommunitySize {
        match self.names.get(&account) {
            Some(&name) => CommunitySize {
                community: name,
                size: self.members[&name].len() as u64,
            },
            None => CommunitySize {
                community: account,
                size: 1,
            },
        }
    }

    /// Returns the communities in ascending order of name.
    pub fn list_communities(&self) -> Vec<CommunitySize> {
        self.members
            .keys()
            .map(|&name| self.get_community(name))
            .collect()
    }

    pub fn summarize(&self, top_k: usize) -> CommunitySummary {
        let mut top_communities = self.list_communities();
        top_communities.sort_by_key(|community| Reverse(community.size));
        top_communities.truncate(top_k);
        let terms = self
            .names
            .iter()
            .map(|(&account, &name)| mix(account).wrapping_mul(weight(name)));
        CommunitySummary {
            account_count: self.names.len() as u64,
            community_count: self.members.len() as u64,
            digest: terms.fold(0, u64::wrapping_add),
            top_communities,
        }
    }
}

fn find_root(parents: &mut BTreeMap<AccountId, AccountId>, mut account: AccountId) -> AccountId {
    loop {
        let parent = *parents.entry(account).or_insert(account);
        if parent == account {
            return account;
        }
        let grandparent = parents[&parent];
        parents.insert(account, grandparent);
        account = grandparent;
    }
}
