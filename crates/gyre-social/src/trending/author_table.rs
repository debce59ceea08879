//! A hash table of the authors in the window.

use std::hash::BuildHasher;
use std::num::NonZeroU64;
use std::ops::Range;

use foldhash::quality::RandomState;
use gyre_model::AccountId;

use super::segment::Position;
use crate::state::ProbeTable;

/// How often each shard is swept while as many mentions expire as the window holds.
const SWEEPS_PER_WINDOW: u64 = 8;

const SHARD_COUNT: u64 = ProbeTable::<Author>::SHARD_COUNT as u64;

/// An account that has or recently had a mention in the window.
pub(super) struct Author {
    account: AccountId,
    /// The position of the newest mention, above the bit of [`Self::is_in_default_group`].
    state: NonZeroU64,
}

impl Author {
    fn new(account: AccountId, position: Position, is_in_default_group: bool) -> Self {
        let state = NonZeroU64::new(position << 1 | u64::from(is_in_default_group));
        let state = state.expect("positions start at 1");
        Self { account, state }
    }

    pub fn get_newest_position(&self) -> Position {
        self.state.get() >> 1
    }

    pub fn is_in_default_group(&self) -> bool {
        self.state.get() & 1 == 1
    }
}

/// The authors by account. Its hash is keyed per process, so its order must not reach an output.
///
/// Expiry looks up no author. A sequential sweep removes those without a mention later, so the
/// caller must ignore an author whose newest position has expired.
#[derive(Default)]
pub(super) struct AuthorTable {
    authors: ProbeTable<Author>,
    hasher: RandomState,
    next_swept_shard: u64,
    /// The number of mentions that expired since the last sweep.
    unswept_count: u64,
}

impl AuthorTable {
    #[inline]
    pub fn prefetch(&self, account: AccountId) {
        self.authors.prefetch(self.hasher.hash_one(account));
    }

    /// Returns the position of the newest mention of `account`, which may have expired.
    pub fn find_newest_position(&self, account: AccountId) -> Option<Position> {
        let hash = self.hasher.hash_one(account);
        let author = self.authors.find(hash, |author| author.account == account);
        author.map(Author::get_newest_position)
    }

    /// Iterates over the accounts with the positions of their newest mentions, in arbitrary order.
    pub fn iterate_newest_positions(&self) -> impl Iterator<Item = (AccountId, Position)> {
        (self.authors.iter()).map(|author| (author.account, author.get_newest_position()))
    }

    /// Makes `position` that of the newest mention of `account`, and returns its previous entry.
    #[inline]
    pub fn replace_position(&mut self, account: AccountId, position: Position) -> Option<Author> {
        let hash = self.hasher.hash_one(account);
        if let Some(author) = self
            .authors
            .find_mut(hash, |author| author.account == account)
        {
            let new_author = Author::new(account, position, author.is_in_default_group());
            return Some(std::mem::replace(author, new_author));
        }
        let get_hash = |author: &Author| self.hasher.hash_one(author.account);
        (self.authors).insert(hash, Author::new(account, position, false), get_hash);
        None
    }

    /// Sets [`Author::is_in_default_group`] of `account`, and returns its newest position.
    #[inline]
    pub fn set_default_flag(&mut self, account: AccountId, flag: bool) -> Option<Position> {
        let hash = self.hasher.hash_one(account);
        let author = self
            .authors
            .find_mut(hash, |author| author.account == account)?;
        *author = Author::new(account, author.get_newest_position(), flag);
        Some(author.get_newest_position())
    }

    /// Continues the sweep after `expired_count` mentions expired, and those at `positions` remain.
    pub fn sweep_expired(&mut self, expired_count: u64, positions: Range<Position>) {
        let mentions_per_shard =
            (positions.end - positions.start) / (SWEEPS_PER_WINDOW * SHARD_COUNT) + 1;
        self.unswept_count += expired_count;
        for _ in 0..SHARD_COUNT.min(self.unswept_count / mentions_per_shard) {
            self.authors.retain_in_shard(
                self.next_swept_shard as usize,
                |author| author.get_newest_position() >= positions.start,
                |author| self.hasher.hash_one(author.account),
            );
            self.next_swept_shard = (self.next_swept_shard + 1) % SHARD_COUNT;
        }
        self.unswept_count %= mentions_per_shard;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sweep_keeps_live_authors_and_few_expired_ones() {
        const END: Position = 200_001;
        let mut table = AuthorTable::default();
        (1..END).for_each(|position| _ = table.replace_position(position, position));
        for start in (1001..=END).step_by(1000) {
            table.sweep_expired(1000, start..END);
            if start % 50_000 == 1 {
                let [expired_count, live_count] = [1..start, start..END].map(|accounts| {
                    accounts
                        .filter_map(|account| table.set_default_flag(account, true))
                        .count() as u64
                });
                assert_eq!(live_count, END - start);
                assert!(
                    expired_count <= live_count / 8,
                    "expired_count {expired_count} at {start}"
                );
            }
        }
    }
}
