//! Deliberate bugs, which tests switch on to show that their checkers detect them.

use std::cell::Cell;

/// A violation of a durability rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InjectedBug {
    /// Replicas acknowledge entries that they have written but not synced.
    AcknowledgeBeforeSync,
    /// A restarted replica trusts its disk, and votes without asking the other members.
    OldDiskVotes,
    /// An erasure writes an archived object back under its own name, without verifying its later pages.
    OverwriteArchivedObject,
    /// A restored worker does not replay the input of the first epoch after its checkpoint.
    SkipReplay,
    /// The metadata leader announces a summary when it proposes it, before it is committed.
    CompleteEarly,
    /// The metadata leader takes the time from its own wall clock alone.
    TrustLocalClock,
    /// A metadata replica keeps its clock offsets across a gap in its monotonic clock.
    TrustMonotonicClock,
    /// A metadata replica accepts a forward step of its wall clock at once.
    TrustWallClockStep,
    /// The metadata leader prunes by the `max_age` in its own files.
    TrustLocalSettings,
    /// A replica does not verify the terms of the entries that it reads from its segments.
    TrustSegments,
    /// Like `TrustSegments`, and a replica appends to a repaired segment before its length is durable.
    ForgetRepairedLength,
}

thread_local! {
    static INJECTED_BUG: Cell<Option<InjectedBug>> = Cell::new(read_environment());
}

/// Returns the bug that `GYRE_INJECTED_BUG` names, with which every thread of a process starts.
fn read_environment() -> Option<InjectedBug> {
    Some(match std::env::var("GYRE_INJECTED_BUG").ok()?.as_str() {
        "AcknowledgeBeforeSync" => InjectedBug::AcknowledgeBeforeSync,
        "OldDiskVotes" => InjectedBug::OldDiskVotes,
        "OverwriteArchivedObject" => InjectedBug::OverwriteArchivedObject,
        "SkipReplay" => InjectedBug::SkipReplay,
        "CompleteEarly" => InjectedBug::CompleteEarly,
        "TrustLocalClock" => InjectedBug::TrustLocalClock,
        "TrustMonotonicClock" => InjectedBug::TrustMonotonicClock,
        "TrustWallClockStep" => InjectedBug::TrustWallClockStep,
        "TrustLocalSettings" => InjectedBug::TrustLocalSettings,
        "TrustSegments" => InjectedBug::TrustSegments,
        "ForgetRepairedLength" => InjectedBug::ForgetRepairedLength,
        name => panic!("GYRE_INJECTED_BUG is {name:?}, which is not a variant of InjectedBug"),
    })
}

/// Selects the bug that all groups on the calling thread have from now on.
pub fn inject_bug(bug: Option<InjectedBug>) {
    INJECTED_BUG.set(bug);
}

/// Returns whether `bug` is selected on the calling thread.
pub fn is_injected(bug: InjectedBug) -> bool {
    let injected_bug = INJECTED_BUG.get();
    injected_bug == Some(bug)
        || (bug, injected_bug)
            == (
                InjectedBug::TrustSegments,
                Some(InjectedBug::ForgetRepairedLength),
            )
}
