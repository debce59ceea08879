//! Sending one generated stream through one producer.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use gyre_client::{EventBatch, Producer};
use gyre_model::{BatchWriter, Epoch};
use gyre_workload::{ProducerStream, Shape, Workload};

use crate::connection::ClusterClients;
use crate::receipts::StreamReceipts;

/// About 6 MB of JSON. Only a late producer reaches it, and with one batch in flight, it catches up
/// only if a receipt takes less time than the batch's events span.
pub(super) const MAX_BATCH_EVENTS: u64 = 80_000;

/// Sends a stream's events in order, without gaps. The producer's cursor holds the next index, so
/// a later run continues the standard stream; a scenario starts again.
pub(super) struct StreamSender {
    pub stream: Arc<ProducerStream>,
    /// The index of the node that the producer sends to until that fails.
    pub node_index: usize,
    pub receipts: StreamReceipts,
    pub producer: Producer,
    pub is_binary: bool,
    next_index: u64,
}

/// A batch of `event_count` consecutive events.
pub(super) struct PreparedBatch {
    batch: EventBatch,
    pub event_count: u64,
}

/// Encodes the events at the given indexes of each stream as one batch.
pub(super) fn encode_events<'a>(
    parts: impl IntoIterator<Item = (&'a ProducerStream, Range<u64>)>,
    is_binary: bool,
) -> EventBatch {
    let events = (parts.into_iter())
        .flat_map(|(stream, indexes)| indexes.map(|index| stream.get_event(index)));
    if is_binary {
        let mut writer = BatchWriter::new();
        events.for_each(|event| {
            writer
                .push_event(&event.into())
                .expect("generated topics are valid")
        });
        EventBatch::from(writer)
    } else {
        let mut body = Vec::new();
        events.for_each(|event| event.write_json_line(&mut body));
        EventBatch::from_json_lines(body)
    }
}

impl StreamSender {
    pub async fn open(
        cluster: &ClusterClients,
        workload: &Workload,
        stream_index: u64,
        is_binary: bool,
    ) -> Result<Self> {
        let config = workload.config();
        let group_name = if stream_index < config.producer_count {
            let identity = (
                config.random_seed,
                config.edge_count,
                config.mix,
                config.producer_count,
            );
            let hash = xxhash_rust::xxh3::xxh3_64(&serde_json::to_vec(&identity)?);
            Some(match config.shape {
                Shape::Standard => format!("bench-{hash:016x}"),
                shape => format!("bench-{shape}-{hash:016x}"),
            })
        } else {
            None
        };
        let producer = (cluster.open_producer(group_name.as_deref(), stream_index)).await?;
        let first_index = producer.cursor().map_or(Ok(0), str::parse)?;
        Ok(Self {
            stream: Arc::new(workload.build_stream(stream_index)),
            node_index: cluster.get_producer_node(stream_index),
            receipts: StreamReceipts {
                stream_index,
                first_index,
                ..StreamReceipts::default()
            },
            producer,
            next_index: first_index,
            is_binary,
        })
    }

    pub fn prepare_batch(&self, event_count: u64) -> PreparedBatch {
        let indexes = self.next_index..self.next_index + event_count;
        let mut batch = encode_events([(&*self.stream, indexes.clone())], self.is_binary);
        batch.cursor = Some(indexes.end.to_string());
        PreparedBatch { batch, event_count }
    }

    /// Records that the next `event_count` events of the stream are in `epoch`.
    pub fn record_events(&mut self, epoch: Epoch, event_count: u64) {
        self.next_index += event_count;
        self.receipts.record_batch(epoch, event_count);
    }

    /// Saves the position in the stream with an empty batch.
    pub async fn save_cursor(&mut self) -> Result<()> {
        let PreparedBatch { batch, .. } = self.prepare_batch(0);
        self.producer.send(&batch).await?;
        Ok(())
    }

    /// Returns the batch's epoch, or `None` if the cluster refused it with 429.
    pub async fn try_send(&mut self, prepared: &PreparedBatch) -> Result<Option<Epoch>> {
        // The flag stays set if the call fails or is cancelled.
        self.receipts.has_unknown_outcome = true;
        let receipt = self.producer.try_send(&prepared.batch).await?;
        self.receipts.has_unknown_outcome = false;
        if let Some(receipt) = receipt {
            self.record_events(receipt.epoch, prepared.event_count);
            let position = (receipt.partition, receipt.offset);
            (self.receipts).record_position(position, prepared.event_count);
        }
        Ok(receipt.map(|receipt| receipt.epoch))
    }
}
