//! The saved events of one account. Each partition's leader filters its own log, so that only the
//! matches cross the network.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use futures::Stream;
use gyre_cluster::NodeHandle;
use gyre_dataflow::codec::encode;
use gyre_model::{AccountId, BatchWriter, Epoch};
use gyre_service::input::{ReadRequest, SavedBatch};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use super::decode_batch;
use crate::calls::{Call, Endpoint, call_node};
use crate::log_scan::find_reader;
use crate::{ApiError, JobContext};

/// A search keeps at most one in this many nodes busy, and at most `MAX_CONCURRENT_READS`.
const NODES_PER_READ: usize = 4;
const MAX_CONCURRENT_READS: usize = 16;

/// The matches that a partition finds ahead of the client.
const READ_AHEAD_BATCH_COUNT: usize = 64;

/// The events of one saved batch that involve the account.
#[derive(Serialize, Deserialize)]
pub(super) struct Matches {
    pub epoch: Epoch,
    /// The offset of each event.
    pub offsets: Vec<u64>,
    /// The events, as a batch.
    pub payload: Bytes,
}

/// Asks for the [`FilteredPage`] of one page of the log.
#[derive(Serialize, Deserialize)]
struct FilterRequest {
    read: ReadRequest,
    account: AccountId,
}

impl Call for FilterRequest {
    const ENDPOINT: Endpoint = Endpoint::AccountEvents;
}

#[derive(Serialize, Deserialize)]
struct FilteredPage {
    batches: Vec<Matches>,
    next_cursor: Option<u64>,
}

/// Makes this node filter pages for the others.
pub(super) fn serve_filter_requests(context: &JobContext) {
    let node = context.node.clone();
    context.calls.add_handler(move |request: FilterRequest| {
        let node = node.clone();
        async move { encode(&filter_page(&node, request).await) }
    });
}

async fn filter_page(node: &NodeHandle, request: FilterRequest) -> Result<FilteredPage, ApiError> {
    let page = (node.read_epochs(request.read).await).map_err(ApiError::from_log_read)?;
    let batches = (page.batches.iter())
        .filter(|batch| !batch.is_snapshot_part())
        .filter_map(|batch| filter_batch(batch, request.account).transpose());
    Ok(FilteredPage {
        batches: batches.collect::<Result<_, _>>()?,
        next_cursor: page.next_cursor,
    })
}

fn filter_batch(saved: &SavedBatch, account: AccountId) -> Result<Option<Matches>, ApiError> {
    let batch = decode_batch(&saved.payload)?;
    // Unlike `events`, these iterators allocate nothing, and most batches have no match.
    let has_match = (batch.messages()).any(|message| message.source == account)
        || (batch.graph_events())
            .any(|event| gyre_model::Event::from(event).involves_account(account));
    if !has_match {
        return Ok(None);
    }
    let (mut offsets, mut writer) = (Vec::new(), BatchWriter::new());
    for (offset, event) in (saved.offset..).zip(batch.events()) {
        if event.involves_account(account) {
            offsets.push(offset);
            (writer.push_event(&event)).expect("a saved event is within the limits");
        }
    }
    Ok(Some(Matches {
        epoch: saved.epoch,
        offsets,
        payload: writer.finish().into(),
    }))
}

/// Streams the events of `account` in `epochs` with their partitions, in the order of the log.
pub(super) fn search_log(
    node: NodeHandle,
    epochs: RangeInclusive<Epoch>,
    account: AccountId,
) -> impl Stream<Item = Result<(usize, Matches), ApiError>> {
    let node_count = node.get_view().map_or(0, |view| view.nodes.len());
    let read_count = (node_count / NODES_PER_READ).clamp(1, MAX_CONCURRENT_READS);
    let read_limit = Arc::new(Semaphore::new(read_count));
    async_stream::try_stream! {
        // Dropping the stream aborts the searches.
        let (mut searches, mut queues) = (JoinSet::new(), Vec::new());
        for partition in 0..node.cluster().partition_count() {
            let (from_epoch, to_epoch) = epochs.clone().into_inner();
            let read = ReadRequest { partition, from_epoch, to_epoch, cursor: None };
            let (sender, queue) = mpsc::channel(READ_AHEAD_BATCH_COUNT);
            let request = FilterRequest { read, account };
            searches.spawn(search_partition(node.clone(), request, Arc::clone(&read_limit), sender));
            queues.push((queue, None));
        }
        let mut next_batches = BinaryHeap::new();
        let mut consumed_partitions = 0..queues.len();
        loop {
            for partition in consumed_partitions {
                let (queue, head) = &mut queues[partition];
                *head = queue.recv().await.transpose()?;
                next_batches.extend(head.as_ref().map(|head| Reverse((head.epoch, partition))));
            }
            let Some(Reverse((_, partition))) = next_batches.pop() else {
                break;
            };
            yield (partition, queues[partition].1.take().expect("a partition in the heap has a head"));
            consumed_partitions = partition..partition + 1;
        }
    }
}

async fn search_partition(
    node: NodeHandle,
    mut request: FilterRequest,
    read_limit: Arc<Semaphore>,
    results: mpsc::Sender<Result<Matches, ApiError>>,
) {
    loop {
        let permit = read_limit.acquire().await;
        let reader = find_reader(&node, request.read.partition);
        let mut page = call_node(&node, reader, &request).await;
        // This node finds the new leader of a partition whose leader has failed.
        if page.as_ref().is_err_and(ApiError::is_transient) && reader != node.node_id() {
            page = call_node(&node, node.node_id(), &request).await;
        }
        drop(permit);
        let page: FilteredPage = match page {
            Ok(page) => page,
            Err(error) => return drop(results.send(Err(error)).await),
        };
        for matches in page.batches {
            _ = results.send(Ok(matches)).await;
        }
        request.read.cursor = page.next_cursor;
        if page.next_cursor.is_none() {
            return;
        }
    }
}
