//! Keeps a delayed request from crossing the deletion of its producer.
//!
//! A deleted name starts again at sequence 0, so the log cannot tell a late copy of a deletion or of
//! a first batch from a new request. Each therefore carries a fence that was read before it was sent,
//! and is rejected if its producer may have been deleted since.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::partition::LogError;

/// The latest deletions that a leader remembers. An older fence is stale for every producer.
const RETAINED_DELETION_COUNT: usize = 1024;

/// A position in the sequence of a partition's producer deletions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletionFence {
    term: u64,
    /// The deletions that the leader of `term` had accepted.
    deletion_count: u64,
}

/// The producers that a request concerns.
#[derive(Clone)]
pub(super) enum Selection {
    Name(String),
    Prefix(String),
}

impl Selection {
    fn overlaps(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Name(first), Self::Name(second)) => first == second,
            (Self::Name(name), Self::Prefix(prefix)) | (Self::Prefix(prefix), Self::Name(name)) => {
                name.starts_with(prefix)
            }
            (Self::Prefix(first), Self::Prefix(second)) => {
                first.starts_with(second) || second.starts_with(first)
            }
        }
    }
}

/// The deletions of one term.
pub(super) struct Deletions {
    fence: DeletionFence,
    /// Newest first.
    selections: VecDeque<Selection>,
}

impl Deletions {
    pub fn new(term: u64) -> Self {
        Self {
            fence: DeletionFence {
                term,
                deletion_count: 0,
            },
            selections: VecDeque::new(),
        }
    }

    pub fn fence(&self) -> DeletionFence {
        self.fence
    }

    /// Fails if a producer of `selection` may have been deleted since `fence` was read.
    pub fn check_fence(&self, fence: DeletionFence, selection: &Selection) -> Result<(), LogError> {
        let later_count = (self.fence.deletion_count.checked_sub(fence.deletion_count))
            .filter(|&count| fence.term == self.fence.term && count <= self.selections.len() as u64)
            .ok_or(LogError::StaleFence)?;
        let mut later_selections = self.selections.iter().take(later_count as usize);
        match later_selections.any(|deleted| deleted.overlaps(selection)) {
            true => Err(LogError::StaleFence),
            false => Ok(()),
        }
    }

    pub fn record_deletion(&mut self, selection: Selection) {
        self.fence.deletion_count += 1;
        self.selections.push_front(selection);
        self.selections.truncate(RETAINED_DELETION_COUNT);
    }
}
