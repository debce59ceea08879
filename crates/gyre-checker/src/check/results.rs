//! Replays the log, and compares the recorded results with it.

use std::collections::{BTreeSet, HashMap};

use gyre_model::{AccountId, Epoch, Event, Summary};
use gyre_reference::Reference;

use super::{Report, Rule};
use crate::history::{AccountRow, History, OWN_ACCOUNTS, Operation};
use crate::saved_log::SavedBatch;

pub(super) struct ResultChecker<'a> {
    summaries: HashMap<Epoch, Vec<&'a Summary>>,
    account_rows: HashMap<Epoch, Vec<(AccountId, &'a AccountRow)>>,
    sampled_epochs: BTreeSet<Epoch>,
    reference: Reference,
    open_event_count: u64,
    /// The edges among the recorder's accounts, which are few enough to search in every epoch.
    own_edges: BTreeSet<(AccountId, AccountId)>,
}

impl<'a> ResultChecker<'a> {
    pub fn new(history: &'a History, sample_count: u64) -> Self {
        let mut summaries: HashMap<_, Vec<_>> = HashMap::new();
        let mut account_rows: HashMap<_, Vec<_>> = HashMap::new();
        for record in &history.records {
            if let Some(summary) = record
                .get_summary()
                .and_then(|summary| summary.body.as_deref())
            {
                summaries.entry(summary.epoch).or_default().push(summary);
            }
            if let Operation::Account {
                account,
                reply: Ok(row),
                ..
            } = &record.operation
            {
                account_rows
                    .entry(row.epoch)
                    .or_default()
                    .push((*account, row));
            }
        }
        let mut epochs: Vec<Epoch> = summaries.keys().copied().collect();
        epochs.sort_unstable();
        let step = epochs.len().div_ceil(sample_count.max(1) as usize).max(1);
        Self {
            summaries,
            account_rows,
            sampled_epochs: epochs
                .into_iter()
                .rev()
                .step_by(step)
                .take(sample_count as usize)
                .collect(),
            reference: Reference::new(&history.header.settings),
            open_event_count: 0,
            own_edges: BTreeSet::new(),
        }
    }

    pub fn add_batch(&mut self, batch: &SavedBatch, report: &mut Report) {
        self.finish_epochs_before(batch.epoch, report);
        self.open_event_count += batch.events.len() as u64;
        for event in &batch.events {
            self.reference.apply_event(event);
            match *event {
                Event::Follow { source, target }
                    if OWN_ACCOUNTS.contains(&source) && source != target =>
                {
                    self.own_edges.insert((source, target));
                }
                Event::Unfollow { source, target } if OWN_ACCOUNTS.contains(&source) => {
                    self.own_edges.remove(&(source, target));
                }
                _ => {}
            }
        }
    }

    pub fn finish_epochs_before(&mut self, end_epoch: Epoch, report: &mut Report) {
        while self.reference.open_epoch() < end_epoch {
            let epoch = self.reference.finish_epoch();
            let event_count = std::mem::take(&mut self.open_event_count);
            let results = self
                .sampled_epochs
                .contains(&epoch)
                .then(|| self.reference.compute_results());
            for summary in self.summaries.remove(&epoch).unwrap_or_default() {
                let content = &summary.content;
                report.require(Rule::EventCount, content.event_count == event_count, || {
                    format!(
                        "epoch {epoch} has event_count {}, but {event_count} saved events",
                        content.event_count
                    )
                });
                if let Some(results) = &results {
                    let expected = results.summary();
                    report.require(
                        Rule::SummaryIsExact,
                        is_same_summary(summary, expected),
                        || {
                            let describe = |Summary { content, .. }: &Summary| {
                                format!("{} edges and {:x?}", content.edge_count, content.digests)
                            };
                            format!(
                                "epoch {epoch} differs: {}, expected {}",
                                describe(summary),
                                describe(expected)
                            )
                        },
                    );
                }
            }
            for (account, row) in self.account_rows.remove(&epoch).unwrap_or_default() {
                // Rank depends on the whole graph, so it is known only at the sampled epochs.
                let rank_units = results.as_ref().map_or(row.rank_units, |results| {
                    results.get_account(account).rank_units
                });
                let expected = self.build_account_row(epoch, account, rank_units);
                report.require(Rule::AccountIsExact, *row == expected, || {
                    format!("got {row:?}, expected {expected:?}")
                });
            }
        }
    }

    fn build_account_row(&self, epoch: Epoch, account: AccountId, rank_units: u64) -> AccountRow {
        let mut members = BTreeSet::from([account]);
        while let Some(&(source, target)) = self
            .own_edges
            .iter()
            .find(|(source, target)| members.contains(source) != members.contains(target))
        {
            members.extend([source, target]);
        }
        AccountRow {
            status: "complete".into(),
            epoch,
            account: account.to_string(),
            community: members.first().unwrap_or(&account).to_string(),
            community_size: members.len() as u64,
            rank_units,
            in_degree: self
                .own_edges
                .iter()
                .filter(|edge| edge.1 == account)
                .count() as u64,
            out_degree: self
                .own_edges
                .iter()
                .filter(|edge| edge.0 == account)
                .count() as u64,
        }
    }
}

/// Compares all fields but `sealed_at`.
fn is_same_summary(recorded: &Summary, expected: &Summary) -> bool {
    recorded.status == expected.status && recorded.content == expected.content
}
