//! Assembles the trending part of the summary on worker 0.

use gyre_dataflow::Stream;
use gyre_model::CommunityRow;
use serde::{Deserialize, Serialize};

use super::lists::TopicList;
use super::topic::to_topic_counts;
use crate::communities::CommunitySummary;
use crate::state::scan;

/// The parts of a summary that depend on messages.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TrendingSummary {
    /// The trending digest.
    pub digest: u64,
    /// The largest communities, with their topics.
    pub top_communities: Vec<CommunityRow>,
}

/// What changed in one epoch.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct SummaryChange {
    digest_change: u64,
    /// The name and size of each of the largest communities.
    top_communities: Option<Vec<(u64, u64)>>,
    lists: Vec<TopicList>,
}

pub(super) fn build(
    top_lists: &Stream<TopicList>,
    digest_changes: &Stream<u64>,
    summaries: &Stream<CommunitySummary>,
) -> Stream<TrendingSummary> {
    let is_first_worker = summaries.scope().worker_index() == 0;
    let communities = summaries
        .filter(move |_| is_first_worker)
        .map(|summary| SummaryChange {
            top_communities: Some(
                summary
                    .top_communities
                    .iter()
                    .map(|row| (row.community, row.size))
                    .collect(),
            ),
            ..SummaryChange::default()
        });
    let lists = top_lists.map(|list| SummaryChange {
        lists: vec![list],
        ..SummaryChange::default()
    });
    let digests = digest_changes.map(|digest_change| SummaryChange {
        digest_change,
        ..SummaryChange::default()
    });
    let changes = communities
        .concat(&lists)
        .concat(&digests)
        .gather(|merged, change| {
            merged.digest_change = merged.digest_change.wrapping_add(change.digest_change);
            merged.top_communities = merged.top_communities.take().or(change.top_communities);
            merged.lists.extend(change.lists);
        });
    scan(&changes, "trending.summary", apply_change)
}

fn apply_change(summary: &mut TrendingSummary, change: SummaryChange) -> TrendingSummary {
    summary.digest = summary.digest.wrapping_add(change.digest_change);
    if let Some(top_communities) = change.top_communities {
        let previous_rows = std::mem::take(&mut summary.top_communities);
        for (community, size) in top_communities {
            let previous_row = previous_rows.iter().find(|row| row.community == community);
            let trending = previous_row
                .map(|row| row.trending.clone())
                .unwrap_or_default();
            summary.top_communities.push(CommunityRow {
                community,
                size,
                trending,
            });
        }
    }
    for row in &mut summary.top_communities {
        if let Some(list) = change
            .lists
            .iter()
            .find(|list| list.community == row.community)
        {
            row.trending = to_topic_counts(&list.topics);
        }
    }
    summary.clone()
}
