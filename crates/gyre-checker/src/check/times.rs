//! The rules for `sealed_at` and for pruning, which take the recorder's clock as the true time.

use std::collections::BTreeMap;

use gyre_model::Epoch;

use super::input::group_attempts;
use super::reads::{describe_record, get_failure};
use super::{Report, Rule};
use crate::history::{History, Operation, Query, Record, SECOND, Time};

/// The allowance for the skew of healthy clocks, and for a seal on its way to a partition.
const TOLERANCE: Time = 10 * SECOND;

/// When the first batch of each epoch was sent. The epoch and all later ones were sealed after that.
struct OpenTimes(BTreeMap<Epoch, Time>);

impl OpenTimes {
    fn new(history: &History) -> Self {
        let mut times = BTreeMap::new();
        for attempts in group_attempts(history).values() {
            if let Some(receipt) = attempts.receipts.first() {
                let time = times.entry(receipt.epoch).or_insert(Time::MAX);
                *time = attempts.first_invoked_at.min(*time);
            }
        }
        Self(times)
    }

    /// Returns a time at which `epoch` was not sealed yet.
    fn find_open_time(&self, epoch: Epoch) -> Option<Time> {
        self.0.range(..=epoch).next_back().map(|(_, &time)| time)
    }
}

pub(super) fn check_times(history: &History, report: &mut Report) {
    let open_times = OpenTimes::new(history);
    check_seal_times(history, &open_times, report);
    check_pruning(history, &open_times, report);
}

fn check_seal_times(history: &History, open_times: &OpenTimes, report: &mut Report) {
    let started_at_micros = history.header.started_at_unix_ms as i64 * 1000;
    for record in &history.records {
        let body = record.get_summary().and_then(|seen| seen.body.as_ref());
        if let Some(summary) = body
            && let Some(sealed_at) = summary.sealed_at
        {
            let open_time = open_times.find_open_time(summary.epoch);
            let earliest = open_time.map_or(i64::MIN, |time| time as i64 - TOLERANCE as i64);
            let expected_times = earliest..=(record.completed_at + TOLERANCE) as i64;
            let time = sealed_at.as_microsecond() - started_at_micros;
            report.require(Rule::SealTimeIsTrue, expected_times.contains(&time), || {
                format!(
                    "epoch {} has sealed_at {sealed_at}, which is time {time}; expected {expected_times:?}",
                    summary.epoch
                )
            });
        }
    }
}

fn check_pruning(history: &History, open_times: &OpenTimes, report: &mut Report) {
    // One client sends these in ascending order, and a failed request may still take effect.
    let mut request_times = BTreeMap::from([(0, 0)]);
    for record in &history.records {
        if let Operation::Prune { before_epoch } = record.operation {
            (request_times.entry(before_epoch)).or_insert(record.invoked_at);
        }
    }
    let max_age = history.header.settings.retention.max_age;
    for record in &history.records {
        let Some(oldest_epoch) = get_min_oldest_epoch(record) else {
            continue;
        };
        let first_request = request_times.range(oldest_epoch..).next();
        let is_requested = first_request.is_some_and(|(_, &time)| time <= record.completed_at);
        let is_expired = max_age.is_some_and(|max_age| {
            (open_times.find_open_time(oldest_epoch)).is_none_or(|time| {
                u128::from(time) + max_age.as_micros()
                    <= u128::from(record.completed_at + TOLERANCE)
            })
        });
        report.require(Rule::PruningIsRequested, is_requested || is_expired, || {
            format!("with max_age {max_age:?}: {}", describe_record(record))
        });
    }
}

/// Returns the least `oldest_epoch` that explains the reply, if the reply says anything about it.
fn get_min_oldest_epoch(record: &Record) -> Option<Epoch> {
    let is_pruned = get_failure(record).is_some_and(|failure| failure.status == Some(410));
    match &record.operation {
        Operation::Status(status) => Some(status.oldest_epoch),
        _ if !is_pruned => None,
        // The changes of an epoch need the one before.
        Operation::Query {
            epoch,
            query: Query::Changes,
            ..
        } => *epoch,
        Operation::Summary { epoch, .. }
        | Operation::Account { epoch, .. }
        | Operation::Query { epoch, .. } => Some(epoch.unwrap_or(0) + 1),
        _ => Some(1),
    }
}
