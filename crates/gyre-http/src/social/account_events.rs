//! The saved events of one account. Each partition's leader filters its own log, so that only the
//! matches cross the network.

use bytes::Bytes;
use gyre_dataflow::codec::encode;
use gyre_model::{AccountId, BatchWriter, Epoch};
use gyre_node::NodeHandle;
use gyre_protocol::input::{BatchKind, ReadRequest, SavedBatch};
use serde::{Deserialize, Serialize};

use super::decode_batch;
use crate::calls::{Call, Endpoint, call_node};
use crate::log_scan::{MAX_CONCURRENT_READS, Page, PageSource, find_reader};
use crate::{ApiError, JobContext};

/// A search keeps at most one in this many nodes busy, and at most `MAX_CONCURRENT_READS`.
const NODES_PER_READ: usize = 4;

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
        .filter(|batch| batch.kind == BatchKind::Events)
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

/// Reads the events of `account`.
pub(super) struct AccountSearch {
    pub node: NodeHandle,
    pub account: AccountId,
}

impl PageSource for AccountSearch {
    type Batch = Matches;

    async fn read_page(&self, read: ReadRequest) -> Result<Page<Matches>, ApiError> {
        let (node, account) = (&self.node, self.account);
        let (reader, request) = (
            find_reader(node, read.partition),
            FilterRequest { read, account },
        );
        let mut page = call_node(node, reader, &request).await;
        // This node finds the new leader of a partition whose leader has failed.
        if page.as_ref().is_err_and(ApiError::is_transient) && reader != node.node_id() {
            page = call_node(node, node.node_id(), &request).await;
        }
        page.map(|page: FilteredPage| (page.batches, page.next_cursor))
    }

    fn measure_batch(batch: &Matches) -> (Epoch, usize) {
        (
            batch.epoch,
            batch.payload.len() + size_of_val(&batch.offsets[..]),
        )
    }

    fn get_max_concurrent_reads(&self) -> usize {
        let node_count = self.node.get_view().map_or(0, |view| view.nodes.len());
        (node_count / NODES_PER_READ).clamp(1, MAX_CONCURRENT_READS)
    }
}
