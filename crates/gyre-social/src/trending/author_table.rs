//! A hash table of the authors in the window.

use std::hash::BuildHasher;
use std::num::NonZeroU64;

use foldhash::quality::RandomState;
use gyre_model::AccountId;

use crate::state::ProbeTable;

/// An account with a mention in the window, and the label `L` that its mentions count under.
#[derive(Clone, Copy, Debug)]
pub(super) struct Author<L> {
    pub account: AccountId,
    pub label: L,
    pub newest_mention: NonZeroU64,
}

/// The authors by account. Its hash is keyed per process, so its order must not reach an output.
pub(super) struct AuthorTable<L> {
    authors: ProbeTable<Author<L>>,
    hasher: RandomState,
}

impl<L> AuthorTable<L> {
    /// Creates a table with capacity for about `author_count` authors.
    pub fn with_capacity(author_count: usize) -> Self {
        Self {
            authors: ProbeTable::with_capacity(author_count),
            hasher: RandomState::default(),
        }
    }

    #[inline]
    pub fn prefetch(&self, account: AccountId) {
        self.authors.prefetch(self.hasher.hash_one(account));
    }

    #[inline]
    pub fn get_mut(&mut self, account: AccountId) -> Option<&mut Author<L>> {
        let hash = self.hasher.hash_one(account);
        self.authors.find_mut(hash, |it| it.account == account)
    }

    /// Adds `author`, whose account must be absent.
    #[inline]
    pub fn insert(&mut self, author: Author<L>) {
        let get_hash = |author: &Author<L>| self.hasher.hash_one(author.account);
        self.authors.insert(get_hash(&author), author, get_hash);
    }

    /// Removes `account`, which must be present.
    pub fn remove(&mut self, account: AccountId) {
        let get_hash = |author: &Author<L>| self.hasher.hash_one(author.account);
        let hash = self.hasher.hash_one(account);
        let removed = (self.authors).remove(hash, |it| it.account == account, get_hash);
        assert!(removed.is_some(), "account {account} is not an author");
    }
}
