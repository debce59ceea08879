//! One worker's answers. All results share one request, because a packet costs more than a small page.

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::codec::{decode, encode};
use gyre_dataflow::{Epoch, QueryClass, QueryError, QueryHandler};
use gyre_model::api::{Change, ChangeSelection};
use gyre_model::{AccountId, TopicCount};
use serde::{Deserialize, Serialize};

use crate::communities::{AccountMove, CommunityIndex, Transition};
use crate::graph::SharedGraph;
use crate::rank::RankResults;
use crate::trending::TrendingHandler;

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Replies with a [`ChangePage`].
    ListChanges(Cursor),
    /// Replies with the size at the previous epoch of each community, whose name must be local.
    GetPreviousSizes(Vec<AccountId>),
    /// Replies with [`CommunityIndex::search_accounts`].
    SearchAccounts(Vec<Transition>, u64),
}

/// The position in each result's changes, or `None` if no more of them are needed.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub moves: Option<usize>,
    pub ranks: Option<u32>,
    pub topics: Option<usize>,
    pub min_rank_change: u64,
}

impl Cursor {
    pub fn new(selection: &ChangeSelection) -> Self {
        let [has_communities, has_rank, has_trending] =
            ChangeSelection::SOCIAL_RESULTS.map(|name| selection.includes(name));
        Self {
            moves: has_communities.then_some(0),
            ranks: (has_rank && selection.min_rank_change.is_some()).then_some(0),
            topics: has_trending.then_some(0),
            min_rank_change: selection.min_rank_change.unwrap_or(1),
        }
    }

    pub fn is_finished(self) -> bool {
        self.moves.is_none() && self.ranks.is_none() && self.topics.is_none()
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ChangePage {
    pub moves: Vec<AccountMove>,
    /// An upper bound on the moves of all pages.
    pub max_move_count: usize,
    /// Only the first page has them.
    pub renamed_clusters: Vec<(Transition, u64)>,
    /// Some local communities whose size changed. Only the first page has them.
    pub previous_sizes: Vec<(AccountId, u64)>,
    /// Accounts with their previous and their new rank.
    ranks: Vec<(AccountId, u64, u64)>,
    topics: Vec<(AccountId, Vec<TopicCount>)>,
    pub next: Cursor,
}

impl ChangePage {
    /// Frees the moves, and excludes them from the following pages.
    pub fn clear_moves(&mut self) {
        (self.moves, self.next.moves) = (Vec::new(), None);
    }

    /// Returns the rows of the ranks and the topics, and the cursor of the next page.
    pub fn into_rows(self) -> (Vec<Change>, Cursor) {
        let describe_rank = |(account, previous_rank_units, rank_units)| Change::Rank {
            account,
            previous_rank_units,
            rank_units,
        };
        let describe_topics = |(community, trending)| Change::Trending {
            community,
            trending,
        };
        let ranks = self.ranks.into_iter().map(describe_rank);
        let rows = ranks.chain(self.topics.into_iter().map(describe_topics));
        (rows.collect(), self.next)
    }
}

/// Answers one worker's requests for changes.
pub(crate) struct ChangeHandler {
    pub graph: SharedGraph,
    pub ranks: Rc<RefCell<RankResults>>,
    pub communities: CommunityIndex,
    pub trending: TrendingHandler,
}

impl ChangeHandler {
    fn list_changes(&self, epoch: Epoch, cursor: Cursor) -> ChangePage {
        let mut page = ChangePage {
            next: cursor,
            ..ChangePage::default()
        };
        if cursor.moves == Some(0) {
            page.renamed_clusters = self.communities.list_renamed_clusters(epoch);
            page.previous_sizes = self.communities.list_previous_sizes(epoch);
        }
        if let Some(start) = cursor.moves {
            (page.moves, page.next.moves) = self.communities.list_moves(epoch, start);
            page.max_move_count = match page.next.moves {
                None if start == 0 => page.moves.len(),
                _ => self.communities.get_max_move_count(epoch),
            };
        }
        if let Some(start_index) = cursor.ranks {
            let (graph, ranks) = (self.graph.borrow(), self.ranks.borrow());
            let differences;
            (differences, page.next.ranks) =
                ranks.list_differences(epoch, cursor.min_rank_change, start_index);
            page.ranks = (differences.iter())
                .map(|it| (graph.account_id(it.index), it.previous_units, it.units))
                .collect();
        }
        if let Some(start) = cursor.topics {
            (page.topics, page.next.topics) = self.trending.list_changes(epoch, start);
        }
        page
    }
}

impl QueryHandler for ChangeHandler {
    fn classify_request(&self, _: Epoch, _: &[u8]) -> QueryClass {
        QueryClass::Changes
    }

    fn answer(&mut self, epoch: Option<Epoch>, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        let epoch = epoch.filter(|&epoch| epoch > 0).ok_or_else(|| {
            QueryError::Invalid(format!("changes need an epoch above 0, got {epoch:?}"))
        })?;
        Ok(match decode(request)? {
            Request::ListChanges(cursor) => encode(&self.list_changes(epoch, cursor)),
            Request::GetPreviousSizes(names) => {
                let get_size = |&name| self.communities.get_previous_size(name, epoch);
                encode(&Vec::from_iter(names.iter().filter_map(get_size)))
            }
            Request::SearchAccounts(transitions, start) => {
                encode(&self.communities.search_accounts(epoch, &transitions, start))
            }
        })
    }
}
