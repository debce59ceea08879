//! The requests of a traversal, within its limits.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use futures::future::try_join_all;
use gyre_dataflow::{Epoch, QueryError, QueryTransport};
use gyre_model::AccountId;

use super::{Degrees, ListPage, ListRead, ListSelection, Request, TraversalError, TraversalLimits};
use crate::graph::{Vertex, VertexSpace};
use crate::remote::{query_keys, query_worker};

/// The most accounts in one request for lists.
const MAX_SELECTIONS_PER_REQUEST: usize = 8192;

/// The number of hash table operations after which a traversal lets other tasks run.
pub(super) const STEPS_PER_POLL: usize = 1 << 14;

/// The bytes of one account in a request for lists and in its reply.
const BYTES_PER_SELECTION: usize = 32;

/// One query's access to the graph of `epoch`.
pub(crate) struct Traversal<'a, T> {
    transport: T,
    epoch: Epoch,
    pub(super) limits: TraversalLimits<'a>,
    edge_count: AtomicUsize,
    /// The most selections in one call of `read_lists`, whose memory is reused.
    reserved_selection_count: AtomicUsize,
    step_count: AtomicUsize,
}

/// The results of [`Traversal::read_lists`], by worker.
pub(super) struct Lists(Vec<(Vec<ListSelection>, ListPage)>);

impl Lists {
    /// Iterates over each account with its degrees and the length of its list.
    pub fn iterate_rows(&self) -> impl Iterator<Item = (Vertex, Degrees, u32)> + Send {
        let rows = (self.0.iter()).flat_map(|(selections, page)| selections.iter().zip(&page.rows));
        rows.map(|(&(vertex, _), &(degrees, length))| (vertex, degrees, length))
    }

    /// Iterates over each account with its degrees and its neighbors, after [`ListRead::Neighbors`].
    pub fn iterate_lists(&self) -> impl Iterator<Item = (Vertex, Degrees, &[Vertex])> + Send {
        self.0.iter().flat_map(|(selections, page)| {
            let mut remainder = &page.neighbors[..];
            (selections.iter().zip(&page.rows)).map(move |(&(vertex, _), &(degrees, length))| {
                let neighbors;
                (neighbors, remainder) = remainder.split_at(length as usize);
                (vertex, degrees, neighbors)
            })
        })
    }
}

impl<'a, T: QueryTransport> Traversal<'a, T> {
    pub fn new(transport: T, epoch: Epoch, limits: TraversalLimits<'a>) -> Self {
        Self {
            transport,
            epoch,
            limits,
            edge_count: AtomicUsize::new(0),
            reserved_selection_count: AtomicUsize::new(0),
            step_count: AtomicUsize::new(0),
        }
    }

    fn get_space(&self) -> VertexSpace {
        VertexSpace::new(self.transport.partitioner().worker_count())
    }

    pub(super) fn reserve_bytes(&self, byte_count: usize) -> Result<(), QueryError> {
        ((self.limits.reserve_bytes)(byte_count).then_some(())).ok_or(QueryError::Overloaded)
    }

    /// Fails unless `edge_count` more edges are within the limit.
    pub(super) fn check_edge_limit(&self, edge_count: usize) -> Result<(), TraversalError> {
        let max_edge_count = self.limits.max_edge_count;
        if self.edge_count.load(Relaxed) + edge_count <= max_edge_count {
            return Ok(());
        }
        Err(TraversalError::WorkLimitExceeded(format!(
            "the query would visit more than {max_edge_count} edges"
        )))
    }

    /// Counts `edge_count` visits toward the limit.
    pub(super) fn count_edges(&self, edge_count: usize) -> Result<(), TraversalError> {
        self.edge_count.fetch_add(edge_count, Relaxed);
        self.check_edge_limit(0)
    }

    /// Counts `step_count` steps, and yields to the executor after every [`STEPS_PER_POLL`].
    pub(super) async fn yield_periodically(&self, step_count: usize) {
        let step_count = self.step_count.load(Relaxed) + step_count;
        let mut must_yield = step_count >= STEPS_PER_POLL;
        (self.step_count).store(if must_yield { 0 } else { step_count }, Relaxed);
        std::future::poll_fn(|context| match std::mem::take(&mut must_yield) {
            true => {
                context.waker().wake_by_ref();
                Poll::Pending
            }
            false => Poll::Ready(()),
        })
        .await;
    }

    /// Returns the vertex of each of `accounts` that has an edge.
    pub(super) async fn find_vertices(
        &self,
        accounts: &[AccountId],
    ) -> Result<Vec<Option<Vertex>>, QueryError> {
        let partitioner = self.transport.partitioner();
        let get_worker = |account| partitioner.worker_for(account);
        query_keys(
            &self.transport,
            self.epoch,
            accounts,
            get_worker,
            Request::FindVertices,
        )
        .await
    }

    pub(super) async fn get_ids(&self, vertices: &[Vertex]) -> Result<Vec<AccountId>, QueryError> {
        let space = self.get_space();
        let get_worker = |vertex| space.worker(vertex);
        query_keys(
            &self.transport,
            self.epoch,
            vertices,
            get_worker,
            Request::GetIds,
        )
        .await
    }

    /// Reads the degrees and the selected lists, whose neighbors count toward the limits.
    pub(super) async fn read_lists(
        &self,
        read: ListRead,
        selections: Vec<ListSelection>,
    ) -> Result<Lists, TraversalError> {
        let reserved_count = (self.reserved_selection_count).fetch_max(selections.len(), Relaxed);
        self.reserve_bytes(selections.len().saturating_sub(reserved_count) * BYTES_PER_SELECTION)?;
        let space = self.get_space();
        let mut selections_by_worker =
            vec![Vec::new(); self.transport.partitioner().worker_count()];
        for selection in selections {
            selections_by_worker[space.worker(selection.0)].push(selection);
        }
        let reads = (selections_by_worker.into_iter().enumerate())
            .map(|(worker, selections)| self.read_worker_lists(worker, read, selections));
        Ok(Lists(try_join_all(reads).await?))
    }

    async fn read_worker_lists(
        &self,
        worker: usize,
        read: ListRead,
        selections: Vec<ListSelection>,
    ) -> Result<(Vec<ListSelection>, ListPage), TraversalError> {
        let (mut lists, mut selection_count) = (ListPage::default(), MAX_SELECTIONS_PER_REQUEST);
        while lists.rows.len() < selections.len() || lists.next_start.is_some() {
            let previous_length =
                (lists.next_start.and_then(|_| lists.rows.pop())).map_or(0, |row| row.1);
            let unread_selections = selections[lists.rows.len()..].iter();
            let request = Request::ReadLists {
                read,
                selections: unread_selections.take(selection_count).copied().collect(),
                start: lists.next_start.unwrap_or_default(),
            };
            let mut page: ListPage =
                query_worker(&self.transport, worker, Some(self.epoch), &request).await?;
            self.count_edges(page.neighbors.len())?;
            self.reserve_bytes(2 * size_of_val(&page.neighbors[..]))?;
            // The worker decodes the whole request, however few lists it then reads.
            selection_count = (4 * page.rows.len()).clamp(256, MAX_SELECTIONS_PER_REQUEST);
            page.rows[0].1 += previous_length;
            lists.rows.extend(page.rows);
            lists.neighbors.extend(page.neighbors);
            lists.next_start = page.next_start;
        }
        Ok((selections, lists))
    }
}
