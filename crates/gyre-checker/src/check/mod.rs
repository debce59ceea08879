//! Checks a history, and the saved log, against each promise.

mod confinement;
mod input;
mod own_graph;
mod reads;
mod results;
mod seals;
mod times;
mod timings;
mod zones;

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;

use crate::history::History;
use crate::saved_log::SavedBatch;
pub use timings::Timings;

const MAX_PRINTED_VIOLATIONS_PER_RULE: usize = 8;

/// One checkable consequence of the promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// An acknowledged batch is in the log, whole and at its receipt's position.
    AcknowledgedIsSaved,
    /// No batch is in the log twice, in part, or without having been sent.
    SavedAtMostOnce,
    /// A batch whose attempts were all refused is not in the log.
    RefusedIsAbsent,
    /// An invalid batch gets no receipt, and a valid one no 400 or 409.
    Validation,
    /// Every receipt for a batch is the same.
    RetryRepeatsReceipt,
    /// A producer's batches, and successive anonymous ones on a node, keep their order.
    ProducerOrder,
    /// A producer's `next_sequence` and `cursor` follow from its acknowledged batches.
    ProducerPosition,
    /// A batch's epoch was not complete before the batch was sent.
    CompleteEpochIsClosed,
    /// A seal covers the batches acknowledged before its request, and none sent after its reply.
    SealSeparatesBatches,
    /// The epoch of every receipt completes.
    AcknowledgedCompletes,
    /// The log is ordered, and each partition's offsets have no gap.
    LogIsContiguous,
    /// A subscription delivers consecutive epochs, and `sealed_at` never decreases.
    AnnouncementOrder,
    /// An epoch's summary is the same on every node at every time, and stays available.
    SummaryIsStable,
    /// `sealed_at` lies between the epoch's first batch and its announcement.
    SealTimeIsTrue,
    /// An epoch is pruned only on request, or at the age of `max_age`.
    PruningIsRequested,
    /// No node answers a request with a revoked token.
    RevokedTokenIsRefused,
    /// After any node has called an epoch complete, no node answers as if it were not.
    LatestIsLinearizable,
    /// A 200 reply has the documented form, and is about what was asked.
    ReplyMatchesRequest,
    /// An error has a documented code that does not indicate a bug, and only an old epoch gets 202.
    FailureIsDocumented,
    /// Every summary's `event_count` is the number of the epoch's events in the log.
    EventCount,
    /// An account's row follows from the log.
    AccountIsExact,
    /// Communities, topics, members, neighbors, seeds, views, ranks and paths follow from the log, and an export or
    /// a copy that follows the changes has the digests of its summary.
    QueryIsExact,
    /// A whole summary equals the reference over the log.
    SummaryIsExact,
    /// A provisional result has its label, and does not follow its epoch's announcement.
    ProvisionalIsLabeled,
    /// A node without a fault keeps its process and is not marked `down`.
    HealthyNodeKeepsRunning,
    /// A worker that stays on a node without a fault restores nothing.
    HealthyWorkerRestoresNothing,
    /// While `redundancy` is `full` in three or more zones, no two replicas of a group share one.
    FullSurvivesZoneLoss,
}

/// The outcome of the checks.
#[derive(Debug, Default)]
pub struct Report {
    /// The number of times that each rule was evaluated.
    pub check_counts: BTreeMap<Rule, u64>,
    /// A description of each violation.
    pub violations: BTreeMap<Rule, Vec<String>>,
}

impl Report {
    /// Counts one evaluation of `rule`, and a violation unless `is_satisfied`.
    fn require(&mut self, rule: Rule, is_satisfied: bool, describe: impl FnOnce() -> String) {
        *self.check_counts.entry(rule).or_default() += 1;
        if !is_satisfied {
            self.violations.entry(rule).or_default().push(describe());
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{:<30}{:>10}{:>12}",
            "rule", "checks", "violations"
        )?;
        for (rule, check_count) in &self.check_counts {
            let violation_count = self.violations.get(rule).map_or(0, Vec::len);
            writeln!(
                formatter,
                "{:<30}{check_count:>10}{violation_count:>12}",
                format!("{rule:?}")
            )?;
        }
        for (rule, descriptions) in &self.violations {
            for description in descriptions.iter().take(MAX_PRINTED_VIOLATIONS_PER_RULE) {
                writeln!(formatter, "VIOLATION {rule:?}: {description}")?;
            }
        }
        Ok(())
    }
}

/// Checks the rules that hold for any prefix of a run, without the log.
pub fn check_history(history: &History) -> Report {
    let mut report = Report::default();
    input::check_receipts(history, &mut report);
    seals::check_seals(history, &mut report);
    reads::check_reads(history, &mut report);
    times::check_times(history, &mut report);
    confinement::check_confinement(history, &mut report);
    zones::check_zone_spread(history, &mut report);
    report
}

/// Checks a finished run against `batches`, the log from epoch 0 to the last epoch of `history`.
///
/// The reference computes the whole results of `sample_count` epochs, among them the last.
pub fn check_against_log(
    history: &History,
    batches: impl Iterator<Item = Result<SavedBatch>>,
    sample_count: u64,
    report: &mut Report,
) -> Result<()> {
    let mut saved_input = input::SavedInput::default();
    let mut results = results::ResultChecker::new(history, sample_count);
    for batch in batches {
        let batch = batch?;
        saved_input.add_batch(&batch, report);
        results.add_batch(&batch, report);
    }
    results.finish_epochs_before(history.find_last_epoch() + 1, report);
    saved_input.compare_with_history(history, report);
    Ok(())
}
