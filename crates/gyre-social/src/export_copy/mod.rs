//! Lets an export outlast the undo logs.
//!
//! While the export reads its first rows, each worker copies its encoded pages into memory. Once the
//! epoch has expired, the copy answers the same requests. Copies are in no checkpoint.

mod handler;

use futures::future::join_all;
use gyre_dataflow::{Epoch, HISTORY_EPOCHS, Partitioner, QueryError, QueryTransport, codec};
use serde::{Deserialize, Serialize};

pub(crate) use self::handler::{CopyHandler, CopyTable};
use crate::job::{Part, PartTransport};
use crate::remote::{query_worker, query_workers};

/// A worker drops a copy this many epochs after its epoch, or after its last renewal.
pub const COPY_LIFETIME_EPOCHS: Epoch = 2 * HISTORY_EPOCHS;

/// A request to fill a copy can outlast the transport's timeout several times.
const MAX_FILL_ATTEMPTS: usize = 8;

/// The attempts to delete a copy on an unavailable worker. At the default epoch interval, their
/// timeouts outlast the copy.
const MAX_DELETE_ATTEMPTS: usize = 20;

/// The export that a copy answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyContent {
    /// [`Reader::export_results`](crate::Reader::export_results)
    Results,
    /// [`Reader::export_edges`](crate::Reader::export_edges)
    Edges,
}

/// It follows the id of a copy. The first two have the exported epoch, and the others a recent one.
#[derive(Serialize, Deserialize)]
enum Request {
    Create(CopyContent),
    Fill,
    /// Replies as the exported epoch would have to this request of another [`Part`].
    Read(Vec<u8>),
    Renew,
    Delete,
}

/// The workers' copy of one export, and the transport for that export's [`Reader`](crate::Reader).
#[derive(Clone)]
pub struct ExportCopy<T, GetEpoch> {
    /// Reaches the workers.
    pub transport: T,
    /// Distinguishes this copy from all others.
    pub id: u64,
    /// The exported epoch.
    pub epoch: Epoch,
    /// Returns the latest complete epoch.
    pub get_latest_epoch: GetEpoch,
}

impl<T: QueryTransport, GetEpoch: Fn() -> Epoch> ExportCopy<T, GetEpoch> {
    fn route(&self) -> PartTransport<'_, T> {
        PartTransport {
            transport: &self.transport,
            part: Part::ExportCopy,
        }
    }

    /// Creates the empty copy on worker 0, which thereby admits exports for the whole cluster.
    ///
    /// # Errors
    ///
    /// Returns [`QueryError::Overloaded`] if it has as many copies of `content` as it keeps.
    pub async fn reserve_copy(&self, content: CopyContent) -> Result<(), QueryError> {
        let request = (self.id, Request::Create(content));
        query_worker(&self.route(), 0, Some(self.epoch), &request).await
    }

    /// Like [`Self::reserve_copy`], which must precede it, on the other workers.
    pub async fn create_copy(&self, content: CopyContent) -> Result<(), QueryError> {
        let workers = 1..self.transport.partitioner().worker_count();
        let request = (self.id, Request::Create(content));
        query_workers::<()>(&self.route(), workers, Some(self.epoch), &request).await?;
        Ok(())
    }

    /// Waits until every worker has copied all of its pages, or has failed to.
    pub async fn fill_copy(&self) -> Result<(), QueryError> {
        let (transport, request) = (&self.route(), &(self.id, Request::Fill));
        let fill_worker = |worker| async move {
            for _ in 1..MAX_FILL_ATTEMPTS {
                match query_worker(transport, worker, Some(self.epoch), request).await {
                    Err(QueryError::Unavailable(_) | QueryError::Unfinished) => {}
                    result => return result,
                }
            }
            query_worker(transport, worker, Some(self.epoch), request).await
        };
        let workers = 0..transport.partitioner().worker_count();
        join_all(workers.map(fill_worker))
            .await
            .into_iter()
            .collect()
    }

    /// Keeps the copy for [`COPY_LIFETIME_EPOCHS`] more. It ignores errors, because the next read
    /// reports a missing copy.
    pub async fn renew_copy(&self) {
        let (transport, request) = (self.route(), codec::encode(&(self.id, Request::Renew)));
        let epoch = Some((self.get_latest_epoch)());
        let workers = 0..transport.partitioner().worker_count();
        join_all(workers.map(|worker| transport.query(worker, epoch, request.clone()))).await;
    }

    /// Undoes a failed [`Self::reserve_copy`], which may still have reached an instance of worker 0.
    pub async fn cancel_reservation(&self) {
        self.delete_on_worker(0).await;
    }

    /// Frees the copy's memory before it expires.
    pub async fn delete_copy(&self) {
        let workers = 0..self.transport.partitioner().worker_count();
        join_all(workers.map(|worker| self.delete_on_worker(worker))).await;
    }

    /// Deletes the copy on all instances of `worker`, since a hedged request creates it on several.
    async fn delete_on_worker(&self, worker: usize) {
        let (transport, request) = (self.route(), codec::encode(&(self.id, Request::Delete)));
        for _ in 0..MAX_DELETE_ATTEMPTS {
            let epoch = Some((self.get_latest_epoch)());
            let reply = transport.query_all_instances(worker, epoch, request.clone());
            if !matches!(reply.await, Err(QueryError::Unavailable(_))) {
                return;
            }
        }
    }
}

impl<T: QueryTransport + Sync, GetEpoch: Fn() -> Epoch + Sync> QueryTransport
    for ExportCopy<T, GetEpoch>
{
    fn partitioner(&self) -> Partitioner {
        self.transport.partitioner()
    }

    async fn query(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> Result<Vec<u8>, QueryError> {
        if (self.get_latest_epoch)() <= self.epoch + HISTORY_EPOCHS {
            match self.transport.query(worker, epoch, request.clone()).await {
                Err(QueryError::EpochNotRetained { .. }) => {}
                reply => return reply,
            }
        }
        let request = codec::encode(&(self.id, Request::Read(request)));
        let latest_epoch = Some((self.get_latest_epoch)());
        self.route().query(worker, latest_epoch, request).await
    }
}
