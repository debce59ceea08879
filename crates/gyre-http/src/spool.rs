//! Makes a download independent of its client's speed.
//!
//! The workers keep an epoch for a fixed number of later ones. So once a client has delayed its
//! download, a task reads the rest as fast as the workers answer, into a [`SpillQueue`].

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use gyre_model::api::ErrorCode;
use gyre_node::SpillQueue;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{MissedTickBehavior, interval};

use crate::ApiError;
use crate::download::Chunks;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The number of checks that find the client busy, after which the task reads ahead of it.
const MAX_DELAYED_CHECK_COUNT: usize = 5;

/// The client's request for the next chunk. The reply is `None` after the last.
type ChunkRequest = oneshot::Sender<Result<Option<Vec<u8>>, ApiError>>;

/// Returns the chunks of `source`, which is dropped with `guard` as soon as it has been read.
///
/// While `queue` has no space, `source` is read at the client's speed. The result fails if other
/// writers need the space that `queue` has taken.
pub(crate) fn spool_chunks(
    source: Chunks,
    guard: impl Send + 'static,
    queue: SpillQueue,
) -> Chunks {
    let (sender, mut requests) = mpsc::channel(1);
    tokio::spawn(async move {
        let queue = SharedQueue(Arc::new(Mutex::new(queue)));
        let mut request = None;
        let result = serve_requests((source, guard), &queue, &mut requests, &mut request).await;
        _ = spawn_blocking(move || drop(queue)).await;
        if let Err(error) = result {
            let request = match request {
                None => requests.recv().await,
                request => request,
            };
            _ = request.map(|request| request.send(Err(error)));
        }
    });
    let read_chunk = |sender: mpsc::Sender<ChunkRequest>| async move {
        let (request, reply) = oneshot::channel();
        _ = sender.send(request).await;
        let chunk = (reply.await).map_err(|error| ApiError::new(ErrorCode::Internal, error))??;
        Ok(chunk.map(|chunk| (chunk, sender)))
    };
    stream::try_unfold(sender, read_chunk).boxed()
}

struct SharedQueue(Arc<Mutex<SpillQueue>>);

impl SharedQueue {
    async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut SpillQueue) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ApiError> {
        let queue = Arc::clone(&self.0);
        let result = spawn_blocking(move || operation(&mut queue.lock())).await;
        (result.unwrap_or_else(|error| Err(error.into()))).map_err(|error| {
            tracing::warn!(%error, "cannot keep the rest of a slow download on the disk");
            ApiError::new(ErrorCode::Unavailable, error)
        })
    }
}

/// Answers `requests` until the client has gone. `request` is the unanswered one, if any.
async fn serve_requests<Guard>(
    source: (Chunks, Guard),
    queue: &SharedQueue,
    requests: &mut mpsc::Receiver<ChunkRequest>,
    request: &mut Option<ChunkRequest>,
) -> Result<(), ApiError> {
    let mut source = Some(source);
    let (mut queued_count, mut delayed_check_count, mut can_read_ahead) = (0_usize, 0, false);
    let mut checks = interval(CHECK_INTERVAL);
    checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        if request.is_some() && (queued_count > 0 || source.is_none()) {
            let chunk = match queued_count {
                0 => None,
                _ => queue.run_blocking(SpillQueue::pop_chunk).await?,
            };
            queued_count = queued_count.saturating_sub(1);
            _ = (request.take()).map(|request| request.send(Ok(chunk.map(Vec::from))));
        }
        let read = (source.as_mut()).filter(|_| request.is_some() || can_read_ahead);
        let read = OptionFuture::from(read.map(|(chunks, _)| chunks.next()));
        tokio::select! {
            next_request = requests.recv() => match next_request {
                None => return Ok(()),
                next_request => *request = next_request,
            },
            Some(chunk) = read => match chunk.transpose()? {
                None => source = None,
                Some(chunk) if let Some(request) = request.take() => _ = request.send(Ok(Some(chunk))),
                Some(chunk) => {
                    let push_chunk = |queue: &mut SpillQueue| {
                        queue.push_chunk(chunk.into());
                        queue.check_space()
                    };
                    can_read_ahead = queue.run_blocking(push_chunk).await?;
                    queued_count += 1;
                }
            },
            _ = checks.tick() => {
                delayed_check_count += usize::from(request.is_none());
                if delayed_check_count >= MAX_DELAYED_CHECK_COUNT {
                    can_read_ahead = queue.run_blocking(|queue| queue.check_space()).await?;
                }
            }
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::path::Path;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::TryStreamExt;
    use gyre_fs::{FileSystem, SimulatedFileSystem};
    use gyre_protocol::testing::{build_cluster, create_context};
    use gyre_protocol::{NodeId, Settings, WriteClass};
    use tokio::time::sleep;

    use super::*;

    const CHUNK_COUNT: usize = 100;
    const CHUNK_BYTES: usize = 10_000;

    /// Returns a queue on a new disk that has `spare_bytes` beyond its reserve.
    pub fn create_queue(spare_bytes: u64) -> (SpillQueue, SimulatedFileSystem) {
        let disk = SimulatedFileSystem::new(0);
        set_spare_bytes(&disk, spare_bytes);
        let cluster = Arc::new(build_cluster(1, 0, 1));
        let context = create_context(NodeId(0), &cluster, &Arc::default(), &disk);
        (SpillQueue::new(&context, 7), disk)
    }

    fn set_spare_bytes(disk: &SimulatedFileSystem, spare_bytes: u64) {
        let reserve_bytes = WriteClass::SpilledBatch.get_min_reserve(&Settings::default());
        disk.set_capacity(reserve_bytes + spare_bytes);
    }

    fn create_chunk(index: usize) -> Vec<u8> {
        vec![index as u8; CHUNK_BYTES]
    }

    /// Starts a download whose client reads one chunk and then pauses. Returns the rest, and the number
    /// of chunks that have been read from its source.
    async fn pause_download(queue: SpillQueue) -> (Chunks, usize) {
        let read_count = Arc::new(AtomicUsize::new(0));
        let source_count = Arc::clone(&read_count);
        let source = stream::iter(0..CHUNK_COUNT).map(move |index| {
            source_count.fetch_add(1, Relaxed);
            Ok(create_chunk(index))
        });
        let mut chunks = spool_chunks(source.boxed(), (), queue);
        assert_eq!(chunks.try_next().await.unwrap(), Some(create_chunk(0)));
        assert_eq!(read_count.load(Relaxed), 1);
        sleep(Duration::from_secs(1)).await;
        (chunks, read_count.load(Relaxed))
    }

    async fn wait_until_files_are_removed(disk: &SimulatedFileSystem) {
        sleep(Duration::from_secs(1)).await;
        let names = disk.list_directory(Path::new("batches"));
        assert_eq!(names.unwrap_or_default(), [""; 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn source_of_a_paused_client_is_read_into_at_most_half_of_the_spare_space() {
        for (spare_bytes, expected_counts) in [
            (1 << 30, CHUNK_COUNT..=CHUNK_COUNT),
            (40 * CHUNK_BYTES as u64, 18..=22),
            (0, 1..=1),
        ] {
            let (queue, disk) = create_queue(spare_bytes);
            let (chunks, read_count) = pause_download(queue).await;
            assert!(expected_counts.contains(&read_count), "{read_count}");
            let chunks: Vec<_> = chunks.try_collect().await.unwrap();
            assert!(chunks.into_iter().eq((1..CHUNK_COUNT).map(create_chunk)));
            wait_until_files_are_removed(&disk).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn paused_download_frees_its_files_and_fails_once_the_disk_is_short() {
        let (queue, disk) = create_queue(1 << 30);
        let (mut chunks, _) = pause_download(queue).await;
        set_spare_bytes(&disk, 0);
        wait_until_files_are_removed(&disk).await;
        let error = chunks.try_next().await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::Unavailable);
    }

    #[tokio::test(start_paused = true)]
    async fn canceled_download_frees_its_files() {
        let (queue, disk) = create_queue(1 << 30);
        drop(pause_download(queue).await);
        wait_until_files_are_removed(&disk).await;
    }

    #[tokio::test(start_paused = true)]
    async fn failure_of_the_source_is_not_the_end_of_the_download() {
        let error = ApiError::new(ErrorCode::Overloaded, "");
        let source = stream::iter([Ok(create_chunk(0)), Err(error)]);
        let chunks = spool_chunks(source.boxed(), (), create_queue(1 << 30).0);
        sleep(Duration::from_secs(1)).await;
        let error = chunks.try_concat().await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::Overloaded);
    }
}
