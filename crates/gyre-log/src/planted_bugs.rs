//! Deliberate bugs, which tests switch on to show that their checkers detect them.

use std::cell::Cell;

/// A violation of a durability rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// Replicas acknowledge entries that they have written but not synced.
    AcknowledgeBeforeSync,
    /// A restarted replica trusts its disk, and votes without asking the other members.
    OldDiskVotes,
}

thread_local! {
    static PLANTED_BUG: Cell<Option<PlantedBug>> = const { Cell::new(None) };
}

/// Selects the bug that all groups on the calling thread have from now on.
pub fn plant_bug(bug: Option<PlantedBug>) {
    PLANTED_BUG.set(bug);
}

pub(crate) fn is_planted(bug: PlantedBug) -> bool {
    PLANTED_BUG.get() == Some(bug)
}
