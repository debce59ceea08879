//! Exactly-once sending of event batches.

use std::hash::{BuildHasher, RandomState};
use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use gyre_model::api::{
    ErrorCode, FenceReply, InvalidLine, LEADER_HEADER, NamedProducer, ProducerList, ProducerReply,
    Receipt, ValidationReply,
};
use gyre_model::{
    BATCH_CONTENT_TYPE, BatchWriter, Epoch, Event, JSON_LINES_CONTENT_TYPE, TopicError,
};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder, Response};
use tokio::time::Instant;

use crate::client::OverloadPolicy;
use crate::http::{encode_path, read_json};
use crate::{Client, ClientError};

const PRODUCERS_PATH: &str = "/v1/producers";

/// The least time between two moves to the partition's leader, which this client may be unable to reach.
const MIN_MOVE_INTERVAL: Duration = Duration::from_secs(10);

/// Events that are saved atomically, in one epoch.
#[derive(Clone, Debug)]
pub struct EventBatch {
    body: Bytes,
    content_type: &'static str,
    /// Opaque text that is saved with the events, such as a position in the caller's source.
    pub cursor: Option<String>,
    /// Whether the events belong to epoch 0, which must still be open.
    pub is_initial: bool,
}

impl EventBatch {
    /// Wraps events in the JSON Lines format. The node validates them.
    pub fn from_json_lines(body: impl Into<Bytes>) -> Self {
        Self {
            body: body.into(),
            content_type: JSON_LINES_CONTENT_TYPE,
            cursor: None,
            is_initial: false,
        }
    }

    /// Wraps events in the binary format. The node validates them.
    pub fn from_binary(body: impl Into<Bytes>) -> Self {
        Self {
            content_type: BATCH_CONTENT_TYPE,
            ..Self::from_json_lines(body)
        }
    }

    /// Encodes `events` in the binary format.
    ///
    /// # Errors
    ///
    /// Returns [`TopicError`] if a message exceeds a limit.
    pub fn from_events(events: &[Event]) -> Result<Self, TopicError> {
        let mut writer = BatchWriter::new();
        events
            .iter()
            .try_for_each(|event| writer.push_event(event))?;
        Ok(writer.into())
    }

    /// Returns the encoded events.
    pub fn body(&self) -> &[u8] {
        &self.body
    }
}

impl From<BatchWriter> for EventBatch {
    fn from(writer: BatchWriter) -> Self {
        Self::from_binary(writer.finish())
    }
}

/// A named sender whose batches apply in order and exactly once.
///
/// If a send fails with a transient error or is cancelled, the batch may have been saved. Send
/// the same batch again, or open the producer again and continue from its cursor.
///
/// If another `Producer` of this name has taken a batch's sequence, the code is `sequence_conflict`,
/// even if its events are equal. If the producer has been deleted, it is `producer_expired`. Open the
/// producer again in both cases.
///
/// It sends to its partition's leader, if the client has that URL.
pub struct Producer {
    client: Client,
    name: String,
    position: ProducerReply,
    writer_id: Option<NonZeroU32>,
    /// When it last moved to the leader.
    moved_at: Option<Instant>,
}

/// Returns the receipt in `response`, and the address of the leader if that is another node.
async fn read_receipt(
    response: Response,
) -> reqwest::Result<Result<(Receipt, Option<String>), ClientError>> {
    let header = response.headers().get(LEADER_HEADER);
    let leader_address = header.and_then(|value| Some(value.to_str().ok()?.to_owned()));
    Ok((read_json(response).await?).map(|receipt| (receipt, leader_address)))
}

fn draw_writer_id() -> NonZeroU32 {
    NonZeroU32::new(RandomState::new().hash_one(()) as u32).unwrap_or(NonZeroU32::MIN)
}

impl Client {
    /// Opens the producer `name` at the position that the cluster has saved for it. A deleted one is
    /// created again.
    ///
    /// # Errors
    ///
    /// Returns [`ClientError`] if the name is invalid or no node answers.
    pub async fn open_producer(&self, name: &str) -> Result<Producer, ClientError> {
        let producer = self.request_producer(Method::GET, name).await?;
        // Until a deleted name is created again, each deletion in its partition changes its generation.
        if producer.position.generation > 0 && producer.next_sequence() == 0 {
            return self.register_producer(name).await;
        }
        Ok(producer)
    }

    /// Opens the producer `name`, and creates it now instead of with its first batch.
    ///
    /// # Errors
    ///
    /// As for [`Self::open_producer`]. The code is `too_many_producers` if the partition is full.
    pub async fn register_producer(&self, name: &str) -> Result<Producer, ClientError> {
        self.request_producer(Method::PUT, name).await
    }

    async fn request_producer(&self, method: Method, name: &str) -> Result<Producer, ClientError> {
        let path = encode_path(PRODUCERS_PATH, &[name], []);
        Ok(Producer {
            client: self.clone(),
            name: name.to_owned(),
            position: self.request(method, &path).await?,
            writer_id: Some(draw_writer_id()),
            moved_at: None,
        })
    }

    /// Creates a producer for input that is never resumed, in `partition` modulo the partition count
    /// or else in a random one. A partition keeps its 20,000 most recently used ones.
    ///
    /// # Errors
    ///
    /// As for [`Self::request`].
    pub async fn create_temporary_producer(
        &self,
        partition: Option<u64>,
    ) -> Result<Producer, ClientError> {
        let parameter = partition.map(|partition| ("partition", partition.to_string()));
        let path = encode_path(PRODUCERS_PATH, &[], parameter);
        let NamedProducer { name, position } = self.request(Method::POST, &path).await?;
        Ok(Producer {
            client: self.clone(),
            name,
            position,
            writer_id: Some(draw_writer_id()),
            moved_at: None,
        })
    }

    /// Returns the producers whose names start with `prefix`, in order of name.
    ///
    /// # Errors
    ///
    /// As for [`Self::request`].
    pub async fn list_producers(&self, prefix: &str) -> Result<Vec<NamedProducer>, ClientError> {
        let (mut producers, mut next_after) = (Vec::new(), Some(String::new()));
        while let Some(after) = next_after {
            let parameters = [("prefix", prefix.to_owned()), ("after", after)];
            let path = encode_path(PRODUCERS_PATH, &[], parameters);
            let page: ProducerList = self.request(Method::GET, &path).await?;
            producers.extend(page.producers);
            next_after = page.next_after;
        }
        Ok(producers)
    }

    /// Deletes the sequence, cursor and receipts of the producer `name`. Its events stay saved.
    ///
    /// # Errors
    ///
    /// As for [`Self::request`].
    pub async fn delete_producer(&self, name: &str) -> Result<(), ClientError> {
        let fence = self.get_producer_fence(Some(name)).await?;
        let path = encode_path(PRODUCERS_PATH, &[name], [("fence", fence)]);
        self.request(Method::DELETE, &path).await
    }

    /// Deletes every producer whose name starts with `prefix`, which must not be empty.
    ///
    /// # Errors
    ///
    /// As for [`Self::request`].
    pub async fn delete_producers(&self, prefix: &str) -> Result<(), ClientError> {
        let fence = self.get_producer_fence(None).await?;
        let parameters = [("prefix", prefix.to_owned()), ("fence", fence)];
        let path = encode_path(PRODUCERS_PATH, &[], parameters);
        self.request(Method::DELETE, &path).await
    }

    /// Returns the fence for all attempts of one deletion, which therefore takes effect once.
    async fn get_producer_fence(&self, name: Option<&str>) -> Result<String, ClientError> {
        let parameter = name.map(|name| ("name", name.to_owned()));
        let path = encode_path("/v1/producer-fence", &[], parameter);
        let FenceReply { fence } = self.request(Method::GET, &path).await?;
        Ok(fence)
    }

    /// Returns the first 10,000 lines of `batch`, which must hold JSON Lines, that prevent saving it.
    ///
    /// # Errors
    ///
    /// Returns [`ClientError`] if `batch` is too long or no node answers.
    pub async fn validate_events(
        &self,
        batch: &EventBatch,
    ) -> Result<Vec<InvalidLine>, ClientError> {
        let add_body = |request: RequestBuilder| request.body(batch.body.clone());
        let reply = self.request_json(Method::POST, "/v1/events/validate", add_body);
        reply
            .await
            .map(|reply: ValidationReply| reply.invalid_lines)
    }
}

impl Producer {
    /// Returns the client that sends the batches.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Accepts the receipt of another writer's batch with the same sequence, events and cursor. This
    /// suits writers that cut the same input into the same batches, such as two runs over one file.
    pub fn accept_equal_batches(&mut self) {
        self.writer_id = None;
    }

    /// Returns the name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Returns the number of batches saved so far, by any process.
    pub fn next_sequence(&self) -> u64 {
        self.position.next_sequence
    }

    /// Returns the most recently saved cursor.
    pub fn cursor(&self) -> Option<&str> {
        self.position.cursor.as_deref()
    }

    /// Saves `batch`, waiting while the cluster is overloaded.
    ///
    /// # Errors
    ///
    /// Returns the first permanent error, or the last transient one after `retry_timeout`.
    pub async fn send(&mut self, batch: &EventBatch) -> Result<Receipt, ClientError> {
        self.post_batch(batch, OverloadPolicy::Wait).await
    }

    /// Repeats `batch`, which must be the last saved one, and returns its original receipt.
    ///
    /// # Errors
    ///
    /// As for [`Self::send`]. The code is `sequence_conflict` if the events or the cursor differ.
    ///
    /// # Panics
    ///
    /// Panics if [`Self::next_sequence`] is 0.
    pub async fn repeat_last_batch(&self, batch: &EventBatch) -> Result<Receipt, ClientError> {
        let sequence =
            (self.next_sequence().checked_sub(1)).expect("next_sequence must be positive");
        // The batch may be from any writer.
        let request = self.create_request(batch, sequence, None, None, OverloadPolicy::Wait);
        Ok(request.await?.0)
    }

    /// Saves `batch`, or returns `None` if the cluster is overloaded and certainly did not save it.
    ///
    /// # Errors
    ///
    /// As for [`Self::send`].
    pub async fn try_send(&mut self, batch: &EventBatch) -> Result<Option<Receipt>, ClientError> {
        match self.post_batch(batch, OverloadPolicy::Return).await {
            Err(error) if error.code() == Some(ErrorCode::Overloaded) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns the number of replies with 503 `refused` since the last call, which retries hide. Producers
    /// share it unless their clients are from different calls of [`Client::with_first_node`].
    pub fn take_refusal_count(&self) -> u64 {
        self.client
            .refusal_count
            .swap(0, std::sync::atomic::Ordering::Relaxed)
    }

    /// Returns a future that saves `batch` as the last one of `epoch`, and seals `epoch`.
    ///
    /// The batch takes its sequence now and waits on the cluster until `epoch` is open, so the
    /// futures of consecutive epochs may run concurrently. If one fails or is dropped, open the
    /// producer again.
    ///
    /// # Errors
    ///
    /// As for [`Self::send`]. The code is `conflict` if `epoch` was sealed without the batch.
    pub fn send_epoch(
        &mut self,
        epoch: Epoch,
        batch: &EventBatch,
    ) -> impl Future<Output = Result<Receipt, ClientError>> + Send + use<> {
        let request = self.create_request(
            batch,
            self.next_sequence(),
            self.writer_id,
            Some(epoch),
            OverloadPolicy::Wait,
        );
        self.advance_position(batch);
        async move { Ok(request.await?.0) }
    }

    async fn post_batch(
        &mut self,
        batch: &EventBatch,
        policy: OverloadPolicy,
    ) -> Result<Receipt, ClientError> {
        let (receipt, leader_address) = self
            .create_request(batch, self.next_sequence(), self.writer_id, None, policy)
            .await?;
        self.advance_position(batch);
        if let Some(address) = leader_address {
            self.move_to_leader(&address);
        }
        Ok(receipt)
    }

    /// Leaders leave slow machines, which would otherwise still receive and parse their input.
    fn move_to_leader(&mut self, address: &str) {
        if (self.moved_at).is_none_or(|time| time.elapsed() >= MIN_MOVE_INTERVAL)
            && let Some(client) = self.client.with_first_address(address)
        {
            (self.client, self.moved_at) = (client, Some(Instant::now()));
        }
    }

    fn advance_position(&mut self, batch: &EventBatch) {
        self.position.next_sequence += 1;
        if batch.cursor.is_some() {
            self.position.cursor.clone_from(&batch.cursor);
        }
    }

    /// Returns a future that posts `batch` with `sequence`. Without a `writer_id`, it accepts any writer's receipt.
    fn create_request(
        &self,
        batch: &EventBatch,
        sequence: u64,
        writer_id: Option<NonZeroU32>,
        seal_epoch: Option<Epoch>,
        policy: OverloadPolicy,
    ) -> impl Future<Output = Result<(Receipt, Option<String>), ClientError>> + Send + use<> {
        let (client, name, batch) = (self.client.clone(), self.name.clone(), batch.clone());
        let generation = self.position.generation;
        let complete_request = move |request: RequestBuilder| {
            request
                .query(&[("producer", Some(&name)), ("cursor", batch.cursor.as_ref())])
                .query(&[("sequence", Some(sequence)), ("seal_epoch", seal_epoch)])
                .query(&[("initial", batch.is_initial.then_some(true))])
                .query(&[("writer_id", writer_id)])
                .query(&[("any_writer", writer_id.is_none().then_some(true))])
                .query(&[("generation", generation)])
                .header(CONTENT_TYPE, batch.content_type)
                .body(batch.body.clone())
        };
        async move {
            (client.execute(
                Method::POST,
                "/v1/events",
                policy,
                complete_request,
                read_receipt,
            ))
            .await
        }
    }
}
