//! Replays the log, and compares the recorded results with it.

use std::collections::{BTreeSet, HashMap, VecDeque};

use gyre_model::api::{PathRequest, RankRequest};
use gyre_model::{AccountId, CommunityRow, Epoch, JobSettings, Summary, TopicCount};
use gyre_reference::Reference;

use super::own_graph::OwnGraph;
use super::{Report, Rule};
use crate::history::{AccountRow, History, Operation, Query, Rows, create_view};
use crate::saved_log::SavedBatch;

struct JobVersion<'a> {
    first_epoch: Epoch,
    settings: &'a JobSettings,
    reference: Reference,
}

pub(super) struct ResultChecker<'a> {
    summaries: HashMap<Epoch, Vec<&'a Summary>>,
    account_rows: HashMap<Epoch, Vec<(AccountId, &'a AccountRow)>>,
    answers: HashMap<Epoch, Vec<(Query, &'a Rows)>>,
    /// The job versions of the open epoch and the later ones. Each applies all input.
    versions: VecDeque<JobVersion<'a>>,
    sampled_epochs: BTreeSet<Epoch>,
    open_event_count: u64,
    own_graph: OwnGraph,
}

impl<'a> ResultChecker<'a> {
    pub fn new(history: &'a History, sample_count: u64) -> Self {
        let mut summaries: HashMap<_, Vec<_>> = HashMap::new();
        let mut account_rows: HashMap<_, Vec<_>> = HashMap::new();
        let mut answers: HashMap<_, Vec<_>> = HashMap::new();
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
            if let Operation::Query {
                query,
                reply: Ok(answer),
                ..
            } = &record.operation
            {
                answers
                    .entry(answer.epoch)
                    .or_default()
                    .push((*query, &answer.rows));
            }
        }
        let mut epochs: Vec<Epoch> = summaries.keys().copied().collect();
        epochs.sort_unstable();
        let step = epochs.len().div_ceil(sample_count.max(1) as usize).max(1);
        Self {
            summaries,
            account_rows,
            answers,
            versions: (history.list_job_versions().into_iter())
                .map(|(first_epoch, settings)| JobVersion {
                    first_epoch,
                    settings,
                    reference: Reference::new(settings),
                })
                .collect(),
            sampled_epochs: epochs
                .into_iter()
                .rev()
                .step_by(step)
                .take(sample_count as usize)
                .collect(),
            open_event_count: 0,
            own_graph: OwnGraph::default(),
        }
    }

    pub fn add_batch(&mut self, batch: &SavedBatch, report: &mut Report) {
        self.finish_epochs_before(batch.epoch, report);
        self.open_event_count += batch.events.len() as u64;
        for event in &batch.events {
            (self.versions.iter_mut()).for_each(|it| it.reference.apply_event(event));
            self.own_graph.apply_event(batch.epoch, event);
        }
    }

    pub fn finish_epochs_before(&mut self, end_epoch: Epoch, report: &mut Report) {
        for epoch in self.versions[0].reference.open_epoch()..end_epoch {
            if (self.versions.get(1)).is_some_and(|it| it.first_epoch == epoch) {
                self.versions.pop_front();
            }
            (self.versions.iter_mut()).for_each(|it| _ = it.reference.finish_epoch());
            let event_count = std::mem::take(&mut self.open_event_count);
            let results = self
                .sampled_epochs
                .contains(&epoch)
                .then(|| self.versions[0].reference.compute_results());
            let summaries = self.summaries.remove(&epoch).unwrap_or_default();
            if let Some(summary) = summaries.first() {
                self.check_accounts(summary, report);
                self.check_answers(summary, report);
            }
            for summary in summaries {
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
        }
    }

    fn check_accounts(&mut self, summary: &Summary, report: &mut Report) {
        let Some(rows) = self.account_rows.remove(&summary.epoch) else {
            return;
        };
        let graph = &self.own_graph;
        let ranks = (!graph.seeds.is_empty()).then(|| {
            graph.compute_ranks(self.versions[0].settings, summary.content.units_per_seed)
        });
        for (account, row) in rows {
            let members = graph.list_members(account);
            let expected = AccountRow {
                status: "complete".into(),
                epoch: summary.epoch,
                account: account.to_string(),
                community: members.first().unwrap_or(&account).to_string(),
                community_size: members.len() as u64,
                rank_units: ranks
                    .as_ref()
                    .map_or(0, |ranks| ranks.get_account(account).rank_units),
                in_degree: graph.list_followers(account).len() as u64,
                out_degree: graph.list_following(account).len() as u64,
            };
            report.require(Rule::AccountIsExact, *row == expected, || {
                format!("got {row:?}, expected {expected:?}")
            });
        }
    }

    fn check_answers(&mut self, summary: &Summary, report: &mut Report) {
        let (graph, epoch) = (&self.own_graph, summary.epoch);
        let list_accounts = |accounts| Rows::Accounts(Vec::from_iter(accounts));
        for (query, rows) in self.answers.remove(&epoch).unwrap_or_default() {
            let expected = match query {
                Query::Community(member) => {
                    let members = graph.list_members(member);
                    let counts = graph.compute_trending(
                        &members,
                        epoch,
                        &self.versions[0].settings.trending,
                    );
                    Rows::Community(CommunityRow {
                        community: *members.first().unwrap_or(&member),
                        size: members.len() as u64,
                        trending: Vec::from_iter(counts.into_iter().map(|(topic, count)| {
                            TopicCount {
                                topic: topic.into(),
                                count,
                            }
                        })),
                    })
                }
                Query::Members(member) => list_accounts(graph.list_members(member)),
                Query::Followers(account) => list_accounts(graph.list_followers(account)),
                Query::Following(account) => list_accounts(graph.list_following(account)),
                Query::Seeds => list_accounts(graph.seeds.clone()),
                Query::Rank(seed) => {
                    let settings = self.versions[0].settings;
                    let (request, damping_percent) =
                        (RankRequest::new(vec![seed]), settings.rank.damping_percent);
                    Rows::Rank(
                        (graph.compute_ranks(settings, 1))
                            .compute_rank(&request, damping_percent.into()),
                    )
                }
                Query::Path(from, to) => {
                    let results = graph.compute_ranks(self.versions[0].settings, 1);
                    Rows::Path(results.find_path(&PathRequest::new(from, to)))
                }
                // Only the accounts of other clients can exceed the limit.
                Query::View(index)
                    if *rows == Rows::Overflow
                        && 2 * summary.content.edge_count
                            > create_view(index).rule.max_degree_sum =>
                {
                    continue;
                }
                Query::View(index) => {
                    let view =
                        graph.compute_view(self.versions[0].settings, summary, &create_view(index));
                    Rows::Groups {
                        first_group: view
                            .groups
                            .first()
                            .and_then(|row| view.find_group(row.group)),
                        groups: view.groups,
                    }
                }
                Query::Export | Query::Changes => Rows::Digests {
                    communities: summary.content.digests.communities,
                    rank: summary.content.digests.rank,
                },
            };
            report.require(Rule::QueryIsExact, *rows == expected, || {
                format!("{query:?} at epoch {epoch}: got {rows:?}, expected {expected:?}")
            });
        }
    }
}

/// Compares all fields but `sealed_at`.
fn is_same_summary(recorded: &Summary, expected: &Summary) -> bool {
    recorded.status == expected.status && recorded.content == expected.content
}
