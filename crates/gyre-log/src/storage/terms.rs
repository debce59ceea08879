//! The term of every retained entry, against which each block that is read from a segment is verified.
//!
//! Segments hold uncommitted entries too, so a block with valid checksums can belong to a suffix that Raft
//! has replaced. Two entries with the same index and term are equal, so the term identifies the content.

use serde::{Deserialize, Serialize};

use super::{Entry, EntryId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TermIndex {
    /// The entry before the first retained one.
    base: EntryId,
    /// The first entry of each term after `base`.
    starts: Vec<EntryId>,
}

impl TermIndex {
    /// Describes a log that is empty after `base`.
    pub fn new(base: EntryId) -> Self {
        Self {
            base,
            starts: Vec::new(),
        }
    }

    pub fn base(&self) -> EntryId {
        self.base
    }

    /// Returns the term of the entry at `index`, which must not precede the base.
    pub fn get_term(&self, index: u64) -> u64 {
        let count = self.starts.partition_point(|start| start.index <= index);
        self.starts[..count].last().unwrap_or(&self.base).term
    }

    /// Forgets the entries from `first_index` on.
    pub fn truncate(&mut self, first_index: u64) {
        self.starts.retain(|start| start.index < first_index);
    }

    /// Records `entry`, which must follow the last one.
    pub fn push(&mut self, entry: EntryId) {
        if self.starts.last().unwrap_or(&self.base).term != entry.term {
            self.starts.push(entry);
        }
    }

    /// Forgets the entries up to `index`, which becomes the base.
    pub fn advance_base(&mut self, index: u64) {
        let term = self.get_term(index);
        self.base = EntryId { term, index };
        self.starts.retain(|start| start.index > index);
    }

    /// Returns the terms of the entries from `first_index` on.
    pub fn copy_suffix(&self, first_index: u64) -> Self {
        let mut suffix = self.clone();
        suffix.advance_base(first_index - 1);
        suffix
    }

    /// Describes the first retained one of `entries`, which start at `first_index`, that has another term.
    pub fn verify_entries(&self, first_index: u64, entries: &[Entry]) -> Result<(), String> {
        #[cfg(feature = "injected-bugs")]
        if crate::injected_bugs::is_injected(crate::injected_bugs::InjectedBug::TrustSegments) {
            return Ok(());
        }
        let retained = (first_index..)
            .zip(entries)
            .filter(|&(index, _)| index > self.base.index);
        for (index, Entry { term, .. }) in retained {
            let expected_term = self.get_term(index);
            if *term != expected_term {
                return Err(format!(
                    "entry {index} has term {term} instead of {expected_term}"
                ));
            }
        }
        Ok(())
    }
}
