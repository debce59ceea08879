//! Reads the changes of an epoch from the workers once for all readers in the cluster, and reads
//! ahead of those that go through consecutive epochs.
//!
//! One node, the **collector**, asks the workers. The others ask it, and all cache the outcome.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt};
use gyre_dataflow::codec::encode;
use gyre_model::Epoch;
use gyre_model::api::{ChangeSelection, ErrorCode};
use gyre_protocol::NodeId;
use gyre_protocol::control::ClusterView;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::ChangeFeed;
use crate::ApiError;
use crate::calls::{Call, Endpoint, call_node};
use crate::history::ReplayPolicy;

/// The most bytes of changes that are shared, and therefore in one `complete` event.
const MAX_SHARED_BYTES: usize = 4 << 20;

/// The most epochs that are read ahead. It times the epoch interval bounds the latency of the
/// workers at which a reader still keeps up.
const MAX_READ_AHEAD_COUNT: usize = 7;

const MAX_CACHE_ENTRY_COUNT: usize = 256;
const MAX_CACHE_BYTES: usize = 16 << 20;

/// The time after which a node asks the workers itself, so that it depends on no other node.
const COLLECTOR_TIMEOUT: Duration = Duration::from_millis(700);

/// The lines of one epoch, or `None` if they exceed [`MAX_SHARED_BYTES`].
type Outcome = Result<Option<Bytes>, ApiError>;
type SharedOutcome = Shared<BoxFuture<'static, Outcome>>;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct ChangeRequest {
    epoch: Epoch,
    selection: ChangeSelection,
}

impl Call for ChangeRequest {
    const ENDPOINT: Endpoint = Endpoint::Changes;
}

/// Who waits for an outcome.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    Client,
    ReadAhead,
    OtherNode,
}

/// The running and the recent reads, newest first.
#[derive(Default)]
pub(super) struct ChangeCache(VecDeque<(ChangeRequest, SharedOutcome)>);

impl ChangeCache {
    /// Returns the outcome of `request`, unless it has failed.
    fn find_outcome(&self, request: &ChangeRequest) -> Option<&SharedOutcome> {
        let (_, outcome) = self.0.iter().find(|entry| entry.0 == *request)?;
        (!matches!(outcome.peek(), Some(Err(_)))).then_some(outcome)
    }

    fn insert_outcome(&mut self, request: ChangeRequest, outcome: SharedOutcome) {
        self.0.push_front((request, outcome));
        self.0.truncate(MAX_CACHE_ENTRY_COUNT);
        self.limit_bytes();
    }

    /// Drops the oldest outcomes beyond [`MAX_CACHE_BYTES`].
    fn limit_bytes(&mut self) {
        let mut byte_count = 0;
        self.0.retain(|(_, outcome)| {
            if let Some(Ok(Some(lines))) = outcome.peek() {
                byte_count += lines.len();
            }
            byte_count <= MAX_CACHE_BYTES
        });
    }

    /// Returns how many epochs to read ahead of a reader whose last request was `previous_request`.
    fn get_read_ahead_count(&self, previous_request: &ChangeRequest) -> usize {
        match self.find_outcome(previous_request).and_then(Shared::peek) {
            Some(Ok(Some(lines))) => MAX_READ_AHEAD_COUNT.min(MAX_SHARED_BYTES / (lines.len() + 1)),
            _ => 0,
        }
    }
}

/// Returns a leader of a partition, if possible one without a worker or a metadata replica.
fn select_collector(view: &ClusterView) -> Option<NodeId> {
    let worker_hosts: HashSet<_> = view.workers.iter().flat_map(|it| it.instances()).collect();
    (view.partitions.iter().rev())
        .map(|partition| partition.preferred_leader)
        .filter(|&node| view.is_up(node))
        .min_by_key(|node| {
            (
                worker_hosts.contains(node),
                view.metadata_replicas.contains(node),
            )
        })
}

impl ChangeFeed {
    /// Makes this node act as the collector for those that ask it.
    pub(super) fn serve_requests(self: &Arc<Self>) {
        let feed = Arc::clone(self);
        self.context.calls.add_handler(move |request| {
            let feed = Arc::clone(&feed);
            async move {
                let outcome = timeout(
                    COLLECTOR_TIMEOUT,
                    feed.get_outcome(request, Origin::OtherNode),
                );
                let describe_timeout = |_| {
                    let message = format!("the collector needs more than {COLLECTOR_TIMEOUT:?}");
                    Err(ApiError::new(ErrorCode::Unavailable, message))
                };
                encode(&outcome.await.unwrap_or_else(describe_timeout))
            }
        });
    }

    /// Returns the lines of [`Self::open_lines`], or `None` if they exceed 4 MiB.
    pub async fn get_shared_lines(
        self: &Arc<Self>,
        epoch: Epoch,
        selection: &ChangeSelection,
    ) -> Outcome {
        let create_request = |epoch| ChangeRequest {
            epoch,
            selection: selection.clone(),
        };
        let mut read_ahead_count = 0;
        if let Some(previous_epoch) = self.context.history.find_previous_epoch(epoch).await? {
            self.context.epochs.check_retained(previous_epoch)?;
            read_ahead_count =
                (self.cache.lock()).get_read_ahead_count(&create_request(previous_epoch));
        }
        let outcome = self.get_outcome(create_request(epoch), Origin::Client);
        let read_ahead = async {
            for later_epoch in (epoch + 1..).take(read_ahead_count) {
                self.context.epochs.wait_until_announced(later_epoch).await;
                // The last free permit is left for `epoch` itself.
                if self.read_limit.available_permits() > 1
                    && let Ok(permit) = Arc::clone(&self.read_limit).try_acquire_owned()
                {
                    let request = create_request(later_epoch);
                    drop(self.find_or_start_read(request, Origin::ReadAhead, permit));
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            outcome = read_ahead => outcome,
            outcome = outcome => outcome,
        }
    }

    async fn get_outcome(self: &Arc<Self>, request: ChangeRequest, origin: Origin) -> Outcome {
        let outcome = self.cache.lock().find_outcome(&request).cloned();
        if let Some(outcome) = outcome {
            return outcome.await;
        }
        let permit = Arc::clone(&self.read_limit).acquire_owned().await;
        (self.find_or_start_read(request, origin, permit.expect("read_limit is never closed")))
            .await
    }

    /// A new read holds `permit` until it ends, also if no reader waits for it any more.
    fn find_or_start_read(
        self: &Arc<Self>,
        request: ChangeRequest,
        origin: Origin,
        permit: OwnedSemaphorePermit,
    ) -> SharedOutcome {
        let mut cache = self.cache.lock();
        if let Some(outcome) = cache.find_outcome(&request) {
            return outcome.clone();
        }
        let task = tokio::spawn(Arc::clone(self).read_lines(request.clone(), origin));
        let outcome =
            task.map(|it| it.map_err(|error| ApiError::new(ErrorCode::Internal, error))?);
        let outcome = outcome.boxed().shared();
        // The cache sees the outcome only once it has been polled, which no reader may do.
        let feed = Arc::clone(self);
        tokio::spawn(outcome.clone().map(move |_| {
            feed.cache.lock().limit_bytes();
            drop(permit);
        }));
        cache.insert_outcome(request, outcome.clone());
        outcome
    }

    async fn read_lines(self: Arc<Self>, request: ChangeRequest, origin: Origin) -> Outcome {
        let node = &self.context.node;
        if origin != Origin::OtherNode
            && let Some(collector) = node.get_view().and_then(|view| select_collector(&view))
            && collector != node.node_id()
            && let Ok(Ok(lines)) =
                timeout(COLLECTOR_TIMEOUT, call_node(node, collector, &request)).await
        {
            return Ok(lines);
        }
        // Each epoch that is read ahead would start a replay of its own.
        let policy = match origin {
            Origin::Client => ReplayPolicy::Start,
            Origin::ReadAhead | Origin::OtherNode => ReplayPolicy::UseExisting,
        };
        let summary = self.context.epochs.get_summary(request.epoch).await?;
        let memory = self.collection_memory.clone();
        let mut chunks = self
            .open_lines(&summary, request.selection, false, policy, memory)
            .await?;
        let _permit = self.collection_limit.acquire().await;
        let mut lines = Vec::new();
        while let Some(chunk) = chunks.next().await {
            match chunk {
                // The client downloads the changes instead, and can choose another node.
                Err(error) if error.code() == ErrorCode::InsufficientMemory => return Ok(None),
                chunk => lines.extend(chunk?),
            }
            if lines.len() > MAX_SHARED_BYTES {
                return Ok(None);
            }
        }
        Ok(Some(lines.into_boxed_slice().into()))
    }
}

#[cfg(test)]
mod tests {
    use gyre_protocol::control::{NodeState, build_initial_view};
    use gyre_protocol::testing::build_cluster;

    use super::*;

    fn create_request(epoch: Epoch) -> ChangeRequest {
        let selection = ChangeSelection::default();
        ChangeRequest { epoch, selection }
    }

    fn insert_finished_read(cache: &mut ChangeCache, epoch: Epoch, outcome: Outcome) {
        let outcome = std::future::ready(outcome).boxed().shared();
        assert!(outcome.clone().now_or_never().is_some());
        cache.insert_outcome(create_request(epoch), outcome);
    }

    #[test]
    fn read_ahead_follows_only_a_successful_read_and_is_bounded_in_bytes() {
        let mut cache = ChangeCache::default();
        let create_lines = |byte_count| Ok(Some(vec![0; byte_count].into()));
        for (epoch, (outcome, expected)) in (0..).zip([
            (create_lines(0), 7),
            (create_lines(300 << 10), 7),
            (create_lines(1500 << 10), 2),
            (Ok(None), 0),
            (Err(ApiError::new(ErrorCode::Unavailable, "")), 0),
        ]) {
            assert_eq!(cache.get_read_ahead_count(&create_request(epoch)), 0);
            insert_finished_read(&mut cache, epoch, outcome);
            assert_eq!(cache.get_read_ahead_count(&create_request(epoch)), expected);
        }
        assert!(cache.find_outcome(&create_request(4)).is_none());
        (5..10).for_each(|epoch| insert_finished_read(&mut cache, epoch, create_lines(4 << 20)));
        assert!(cache.0.iter().map(|it| it.0.epoch).eq([9, 8, 7, 6]));
    }

    #[test]
    fn collector_is_a_storage_node_that_is_up() {
        let mut view = build_initial_view(&build_cluster(64, 36, 64));
        for _ in 0..3 {
            let collector = select_collector(&view).unwrap();
            assert!(view.is_up(collector) && view.hosted_workers(collector).count() == 0);
            assert!(!view.metadata_replicas.contains(&collector));
            view.nodes.get_mut(&collector).unwrap().state = NodeState::Down;
        }
    }
}
