//! The change feed. It is derived on request from the undo logs that answer queries about recent
//! epochs, so it costs nothing while nobody reads it.

mod handler;
mod initial;
mod renames;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::lock::Mutex;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use gyre_dataflow::{Epoch, QueryError, QueryTransport};
use gyre_model::AccountId;
use gyre_model::api::{Change, ChangeSelection};

pub(crate) use self::handler::ChangeHandler;
use self::handler::{ChangePage, Cursor, Request};
pub use self::initial::stream_initial_changes;
use self::renames::Renames;
use crate::accounts::Chunk;
use crate::communities::{AccountMove, MAX_SEARCHED_TRANSITION_COUNT, Transition};
use crate::job::{Part, PartTransport};
use crate::remote::{query_keys, query_worker};

/// The number of workers whose further pages are read at a time.
const PAGE_CONCURRENCY: usize = 64;

/// The number of moves in one chunk of rows.
const MOVES_PER_CHUNK: usize = 4096;

/// The memory that a move, and a previous community with its transitions, are assumed to take.
const BYTES_PER_MOVE: usize = 128;

/// The moves of one epoch, which the first stream that needs them reads. Clones share them, and
/// must be used for the same epoch of the same workers, with a selection that includes communities.
#[derive(Clone, Default)]
pub struct MoveCache(Arc<Mutex<Option<Arc<EpochMoves>>>>);

struct EpochMoves {
    moves: Vec<AccountMove>,
    renames: Renames,
    rename_rows: Vec<Change>,
    searched_transitions: Arc<[Transition]>,
}

impl EpochMoves {
    /// Iterates over chunks of the renames, and then of the rows of the moves.
    fn iterate_rows(self: Arc<Self>) -> impl Iterator<Item = Vec<Change>> {
        let rename_chunk_count = self.rename_rows.len().div_ceil(MOVES_PER_CHUNK);
        (0usize..).map_while(move |index| match index.checked_sub(rename_chunk_count) {
            None => Some(
                self.rename_rows
                    .chunks(MOVES_PER_CHUNK)
                    .nth(index)?
                    .to_vec(),
            ),
            Some(index) => {
                let moves = self.moves.chunks(MOVES_PER_CHUNK).nth(index)?;
                Some(self.renames.describe_moves(moves))
            }
        })
    }
}

/// Streams the rows that turn the `selection` of the epoch before `epoch` into that of `epoch`, apart
/// from [`Change::Rescale`]. A chunk may be empty.
///
/// A typical epoch takes one request per worker, and a second if a community splits. The accounts that change their community
/// individually are held in memory, because they determine the renames, which come first.
/// Before they are read, `reserve_bytes` is awaited with their size. It returns their
/// cache, and a guard that is dropped with them.
pub fn stream_changes<'a, T: QueryTransport, Reserve, Reservation, Guard>(
    transport: &'a T,
    epoch: Epoch,
    selection: &ChangeSelection,
    reserve_bytes: Reserve,
) -> impl Stream<Item = Result<Vec<Change>, QueryError>> + use<'a, T, Reserve, Reservation, Guard>
where
    Reserve: FnOnce(usize) -> Reservation,
    Reservation: Future<Output = Result<(MoveCache, Guard), QueryError>>,
{
    let (feed, cursor) = (Feed { transport, epoch }, Cursor::new(selection));
    let streams = stream::once(feed.open_stream(cursor, reserve_bytes));
    streams
        .take(usize::from(!cursor.is_finished()))
        .try_flatten()
}

struct Feed<'a, T> {
    transport: &'a T,
    epoch: Epoch,
}

impl<T> Clone for Feed<'_, T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Feed<'_, T> {}

impl<'a, T: QueryTransport> Feed<'a, T> {
    fn route(self) -> PartTransport<'a, T> {
        PartTransport {
            transport: self.transport,
            part: Part::Changes,
        }
    }

    async fn open_stream<
        Reservation: Future<Output = Result<(MoveCache, Guard), QueryError>>,
        Guard,
    >(
        self,
        cursor: Cursor,
        reserve_bytes: impl FnOnce(usize) -> Reservation,
    ) -> Result<impl Stream<Item = Result<Vec<Change>, QueryError>>, QueryError> {
        let workers = 0..self.transport.partitioner().worker_count();
        let mut pages = try_join_all(workers.clone().map(|it| self.read_page(it, cursor))).await?;
        let move_count: usize = pages.iter().map(|page| page.max_move_count).sum();
        let reservation = reserve_bytes(move_count * BYTES_PER_MOVE).await?;
        let moves = {
            let mut cached_moves = reservation.0.0.lock().await;
            match cached_moves.clone() {
                Some(moves) => moves,
                None => {
                    let moves = self.read_epoch_moves(&mut pages).await?;
                    Arc::clone(cached_moves.insert(Arc::new(moves)))
                }
            }
        };
        pages.iter_mut().for_each(ChangePage::clear_moves);

        let transitions = Arc::clone(&moves.searched_transitions);
        let searches = stream::iter(workers).flat_map_unordered(PAGE_CONCURRENCY, move |worker| {
            Box::pin(self.search_accounts(worker, Arc::clone(&transitions)))
        });
        let other_rows = stream::iter(pages.into_iter().enumerate())
            .flat_map_unordered(PAGE_CONCURRENCY, move |(worker, page)| {
                Box::pin(self.continue_pages(worker, page))
            });
        let rows = stream::iter(moves.iterate_rows().map(Ok));
        let searches = searches.inspect(move |_| _ = &reservation);
        // Unlike `chain`, `flatten` drops each stream, and its memory, as soon as it has ended.
        let rows = stream::iter([rows.chain(searches)]).flatten();
        Ok(rows.chain(other_rows))
    }

    /// Reads all moves, starting with those of each worker's first page in `pages`.
    async fn read_epoch_moves(self, pages: &mut Vec<ChangePage>) -> Result<EpochMoves, QueryError> {
        let reads = (std::mem::take(pages).into_iter().enumerate())
            .map(|(worker, page)| self.read_all_moves(worker, page));
        *pages = try_join_all(reads).await?;
        let moves: Vec<_> = (pages.iter_mut())
            .flat_map(|page| std::mem::take(&mut page.moves))
            .collect();
        let renamed_clusters = pages.iter().flat_map(|page| &page.renamed_clusters);
        let counts = renames::count_transitions(&moves, renamed_clusters.copied());
        let known_sizes = pages.iter().flat_map(|page| &page.previous_sizes).copied();
        let sizes =
            (self.get_previous_sizes(&counts.list_communities(), known_sizes.collect())).await?;
        let renames = Renames::new(counts, &sizes);
        Ok(EpochMoves {
            moves,
            rename_rows: renames.list_rows(),
            searched_transitions: renames.searched_transitions().iter().copied().collect(),
            renames,
        })
    }

    async fn read_page(self, worker: usize, cursor: Cursor) -> Result<ChangePage, QueryError> {
        let request = Request::ListChanges(cursor);
        query_worker(&self.route(), worker, Some(self.epoch), &request).await
    }

    /// Adds the moves of all later pages of `worker` to its first `page`.
    async fn read_all_moves(
        self,
        worker: usize,
        mut page: ChangePage,
    ) -> Result<ChangePage, QueryError> {
        while page.next.moves.is_some() {
            let cursor = Cursor {
                moves: page.next.moves,
                ..Cursor::default()
            };
            let mut next_page = self.read_page(worker, cursor).await?;
            page.moves.append(&mut next_page.moves);
            page.next.moves = next_page.next.moves;
        }
        Ok(page)
    }

    /// Returns the previous size of each of `names`, and requests those that `sizes` lacks.
    async fn get_previous_sizes(
        self,
        names: &[AccountId],
        mut sizes: BTreeMap<AccountId, u64>,
    ) -> Result<Vec<u64>, QueryError> {
        let missing_names =
            Vec::from_iter(names.iter().copied().filter(|it| !sizes.contains_key(it)));
        let (transport, request) = (self.route(), Request::GetPreviousSizes);
        let partitioner = transport.partitioner();
        let get_worker = |name| partitioner.worker_for(name);
        let missing_sizes: Vec<u64> =
            query_keys(&transport, self.epoch, &missing_names, get_worker, request).await?;
        sizes.extend(missing_names.into_iter().zip(missing_sizes));
        Ok(names.iter().map(|name| sizes[name]).collect())
    }

    /// Streams the ranks and topics of `first_page`, and of the pages of `worker` that follow it.
    fn continue_pages(
        self,
        worker: usize,
        first_page: ChangePage,
    ) -> impl Stream<Item = Result<Vec<Change>, QueryError>> {
        let (rows, cursor) = first_page.into_rows();
        let later_rows = stream::try_unfold(cursor, move |cursor| async move {
            if cursor.is_finished() {
                return Ok(None);
            }
            Ok(Some(self.read_page(worker, cursor).await?.into_rows()))
        });
        stream::iter([Ok(rows)]).chain(later_rows)
    }

    /// Streams a row for each account of `worker` with one of `transitions`.
    fn search_accounts(
        self,
        worker: usize,
        transitions: Arc<[Transition]>,
    ) -> impl Stream<Item = Result<Vec<Change>, QueryError>> {
        let read_page = move |(chunk_index, start): (usize, u64)| {
            let chunk = (transitions.chunks(MAX_SEARCHED_TRANSITION_COUNT)).nth(chunk_index);
            let request = chunk.map(|chunk| Request::SearchAccounts(chunk.to_vec(), start));
            async move {
                let Some(request) = request else {
                    return Ok(None);
                };
                let (accounts, next_start): Chunk<(AccountId, Transition), u64> =
                    query_worker(&self.route(), worker, Some(self.epoch), &request).await?;
                let next_page = next_start.map_or((chunk_index + 1, 0), |it| (chunk_index, it));
                let rows = (accounts.into_iter())
                    .map(|(account, transition)| renames::describe_membership(account, transition));
                Ok(Some((rows.collect(), next_page)))
            }
        };
        stream::try_unfold((0, 0), read_page)
    }
}
