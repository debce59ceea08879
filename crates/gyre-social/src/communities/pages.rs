//! Pages of a list that is spread over all workers and ordered by id.

use futures::future::try_join_all;
use gyre_dataflow::{Epoch, QueryError, QueryTransport};
use gyre_model::AccountId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::accounts::Chunk;
use crate::remote::query_worker;

/// The number of candidates that one request examines at most, which bounds its time.
pub(super) const MAX_CANDIDATE_COUNT: usize = if cfg!(test) { 8 } else { 2048 };

/// A request for one worker's `limit` smallest ids from `start`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Page {
    pub start: AccountId,
    limit: usize,
}

impl Page {
    /// Returns the items that `get_item` finds for the first `candidates`, which ascend from
    /// `start`, and the first candidate that was not examined.
    pub fn select_items<Candidate, Item>(
        self,
        mut candidates: impl Iterator<Item = Candidate>,
        get_item: impl FnMut(Candidate) -> Option<Item>,
    ) -> Chunk<Item, Candidate> {
        let examined = candidates.by_ref().take(MAX_CANDIDATE_COUNT);
        let items = examined.filter_map(get_item).take(self.limit).collect();
        (items, candidates.next())
    }
}

/// Returns the first `limit` items after `after` of all workers, and the cursor of the next page.
pub(super) async fn query_page<Request: Serialize, Item: DeserializeOwned>(
    transport: &impl QueryTransport,
    epoch: Epoch,
    (after, limit): (Option<AccountId>, usize),
    build_request: impl Fn(Page) -> Request,
    get_id: fn(&Item) -> AccountId,
) -> Result<(Vec<Item>, Option<AccountId>), QueryError> {
    let worker_count = transport.partitioner().worker_count();
    // Ids are hashed to workers, so a margin of four standard deviations rarely needs a second round.
    let mean_count = limit / worker_count;
    let worker_limit = mean_count.saturating_add(4 * mean_count.isqrt() + 4);
    let start = after.map_or(Some(0), |after| after.checked_add(1));
    let mut cursors: Vec<_> = (0..worker_count)
        .filter_map(|worker| Some((worker, start?)))
        .collect();
    let mut items = Vec::new();
    while !cursors.is_empty() {
        let read_chunk = |(worker, start)| {
            let request = build_request(Page {
                start,
                limit: worker_limit,
            });
            async move {
                let chunk: Chunk<Item, AccountId> =
                    query_worker(transport, worker, Some(epoch), &request).await?;
                Ok::<_, QueryError>((worker, chunk))
            }
        };
        let chunks = try_join_all(std::mem::take(&mut cursors).into_iter().map(read_chunk)).await?;
        for (worker, (worker_items, next_start)) in chunks {
            items.extend(worker_items);
            cursors.extend(next_start.map(|start| (worker, start)));
        }
        items.sort_by_key(get_id);
        // One extra item tells whether another page follows.
        items.truncate(limit.saturating_add(1));
        let end_id = items.get(limit).map(get_id);
        cursors.retain(|&(_, start)| end_id.is_none_or(|end_id| start < end_id));
    }
    let has_next_page = items.len() > limit;
    items.truncate(limit);
    let next_after = items.last().filter(|_| has_next_page).map(get_id);
    Ok((items, next_after))
}
