//! The rules for announcements and queries that need no log.

use std::collections::BTreeMap;

use gyre_model::Epoch;

use super::{Report, Rule};
use crate::history::{Failure, History, Operation, Record, Time};

/// The number of most recent epochs that must answer without a rebuild.
const RECENT_EPOCH_COUNT: Epoch = 300;

/// The times at which the clients first learned of a higher complete epoch.
pub(super) struct Completions(pub Vec<(Time, Epoch)>);

impl Completions {
    pub fn new(history: &History) -> Self {
        let mut advances: Vec<(Time, Epoch)> = Vec::new();
        for record in &history.records {
            if let Some(epoch) = record.get_complete_epoch()
                && advances
                    .last()
                    .is_none_or(|&(_, last_epoch)| epoch > last_epoch)
            {
                advances.push((record.completed_at, epoch));
            }
        }
        Self(advances)
    }

    /// Returns the highest epoch that a reply received before `time` called complete.
    pub fn get_epoch_before(&self, time: Time) -> Option<Epoch> {
        let earlier_count = self
            .0
            .partition_point(|&(completed_at, _)| completed_at < time);
        self.0[..earlier_count].last().map(|&(_, epoch)| epoch)
    }

    /// Returns when `epoch` was first known to be complete.
    pub fn get_completion_time(&self, epoch: Epoch) -> Option<Time> {
        let index = self
            .0
            .partition_point(|&(_, complete_epoch)| complete_epoch < epoch);
        self.0.get(index).map(|&(time, _)| time)
    }
}

pub(super) fn check_reads(history: &History, report: &mut Report) {
    let completions = Completions::new(history);
    let last_job_epoch = history.list_job_versions().into_keys().max().unwrap_or(0);
    for record in &history.records {
        let describe = || describe_record(record);
        let known_epoch = completions.get_epoch_before(record.invoked_at);
        let failure = get_failure(record);
        if let Some(failure) = failure {
            report.require(
                Rule::ReplyMatchesRequest,
                failure.status != Some(200),
                describe,
            );
            let is_documented =
                is_documented_failure(record, failure, &completions, last_job_epoch);
            report.require(Rule::FailureIsDocumented, is_documented, describe);
        }
        match &record.operation {
            Operation::Announcement {
                expected_epoch,
                summary,
            } => {
                report.require(
                    Rule::AnnouncementOrder,
                    summary.epoch == *expected_epoch,
                    describe,
                );
            }
            Operation::Summary { epoch, .. }
            | Operation::Account { epoch, .. }
            | Operation::Query { epoch, .. } => {
                let answered_epoch = record.get_complete_epoch();
                let is_incomplete = failure.is_some_and(|failure| failure.status == Some(404));
                let is_current = match epoch {
                    Some(_) if is_incomplete => *epoch > known_epoch,
                    None if is_incomplete || answered_epoch.is_some() => {
                        answered_epoch >= known_epoch
                    }
                    Some(_) if answered_epoch.is_some() => {
                        report.require(
                            Rule::ReplyMatchesRequest,
                            answered_epoch == *epoch,
                            describe,
                        );
                        true
                    }
                    _ => continue,
                };
                report.require(Rule::LatestIsLinearizable, is_current, || {
                    format!("epoch {known_epoch:?} was complete before {}", describe())
                });
            }
            Operation::Provisional {
                first_incomplete_epoch,
                label,
            } => {
                let is_labeled =
                    label.status.as_deref() == Some("provisional") && label.iteration.is_some();
                report.require(
                    Rule::ProvisionalIsLabeled,
                    is_labeled && label.epoch >= Some(*first_incomplete_epoch),
                    describe,
                );
            }
            Operation::RevokedRead { reply } => {
                report.require(Rule::RevokedTokenIsRefused, reply.is_err(), describe)
            }
            Operation::CompletionTimeout => {
                report.require(Rule::AcknowledgedCompletes, false, describe)
            }
            Operation::RereadTimeout => report.require(Rule::SummaryIsStable, false, describe),
            _ => {}
        }
    }
    check_summaries(history, report);
}

fn is_documented_failure(
    record: &Record,
    failure: &Failure,
    completions: &Completions,
    last_job_epoch: Epoch,
) -> bool {
    let Some(status) = failure.status else {
        return true;
    };
    match (status, failure.code.as_str(), &record.operation) {
        (202, _, Operation::Account { epoch, .. } | Operation::Query { epoch, .. }) => {
            let complete_epoch = completions.get_epoch_before(record.completed_at);
            epoch.is_some_and(|epoch| {
                epoch < last_job_epoch || Some(epoch + RECENT_EPOCH_COUNT) <= complete_epoch
            })
        }
        (400, "invalid_event", Operation::Append { .. })
        | (409, "sequence_gap" | "sequence_conflict", Operation::Append { .. })
        | (409, "conflict", Operation::Query { .. })
        | (503, "refused" | "outcome_unknown", Operation::Append { .. } | Operation::Seal { .. })
        | (401, _, Operation::RevokedRead { .. })
        | (404, "epoch_not_complete", _)
        | (410, "epoch_pruned", _)
        | (408, "request_timeout", _)
        | (429, "overloaded", _)
        | (507, "insufficient_memory", _) => true,
        (503, "unavailable", Operation::Append { .. }) => false,
        (503, "unavailable", Operation::Failed { path, .. }) => path != "/v1/status",
        (503, "unavailable", _) => true,
        _ => false,
    }
}

fn check_summaries(history: &History, report: &mut Report) {
    let mut first_replies = BTreeMap::new();
    let mut seal_times = BTreeMap::new();
    for record in &history.records {
        let Some(summary) = record.get_summary() else {
            continue;
        };
        let (fingerprint, first_record) = *first_replies
            .entry(summary.epoch)
            .or_insert((summary.fingerprint, record));
        report.require(
            Rule::SummaryIsStable,
            summary.fingerprint == fingerprint,
            || {
                format!(
                    "{} differs from {}",
                    describe_record(record),
                    describe_record(first_record)
                )
            },
        );
        if let Some(body) = &summary.body {
            seal_times.entry(summary.epoch).or_insert(body.sealed_at);
        }
    }
    for (earlier, later) in seal_times.iter().zip(seal_times.iter().skip(1)) {
        report.require(
            Rule::AnnouncementOrder,
            earlier.1.is_some() && earlier.1 <= later.1,
            || format!("sealed_at goes from {earlier:?} to {later:?}"),
        );
    }
}

pub(super) fn get_failure(record: &Record) -> Option<&Failure> {
    match &record.operation {
        Operation::Append {
            reply: Err(failure),
            ..
        }
        | Operation::ProducerPosition {
            reply: Err(failure),
            ..
        }
        | Operation::Summary {
            reply: Err(failure),
            ..
        }
        | Operation::Account {
            reply: Err(failure),
            ..
        }
        | Operation::Query {
            reply: Err(failure),
            ..
        }
        | Operation::Seal {
            reply: Err(failure),
        }
        | Operation::RevokedRead {
            reply: Err(failure),
        }
        | Operation::Failed { failure, .. } => Some(failure),
        _ => None,
    }
}

/// Returns the start of the record's JSON, which is enough to find it in the history.
pub(super) fn describe_record(record: &Record) -> String {
    serde_json::to_string(record)
        .expect("a record must serialize")
        .chars()
        .take(300)
        .collect()
}
