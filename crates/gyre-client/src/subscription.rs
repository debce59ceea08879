//! Server-sent events that resume after a failure.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use eventsource_stream::{Event, Eventsource};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use gyre_model::api::{
    ChangeSelection, CompleteEvent, EpochLabel, ErrorCode, ErrorReply, Provisional,
    ProvisionalResult,
};
use gyre_model::{AccountId, Epoch};
use reqwest::{Method, Response};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use crate::changes::list_parameters;
use crate::http::{encode_path, parse_json};
use crate::{Client, ClientError};

const RECONNECT_DELAY: Duration = Duration::from_millis(10);

/// What a subscription delivers.
#[derive(Clone, Debug, Default)]
pub struct SubscriptionOptions {
    /// The first epoch. The default is that of [`Client::find_first_epoch`] at the first read.
    pub from_epoch: Option<Epoch>,
    /// Whether to deliver provisional results too.
    pub is_provisional: bool,
    /// Accounts whose rows each complete event includes.
    pub accounts: Vec<AccountId>,
    /// Members of the communities whose rows each complete event includes.
    pub communities: Vec<AccountId>,
    /// Keys of named results, as `NAME/KEY`. Read their events with [`Subscription::read_next_as`].
    pub keys: Vec<String>,
    /// The changes that each complete event includes, however many there are.
    pub changes: Option<ChangeSelection>,
    /// Whether an event may lack `changes` above 4 MiB, for a caller that reads those in bounded memory
    /// with [`Client::open_changes`].
    pub omits_large_changes: bool,
}

/// One event of a subscription.
#[derive(Clone, Debug, PartialEq)]
pub enum SubscriptionEvent<C = Box<CompleteEvent>, P = Provisional<ProvisionalResult>> {
    /// The next epoch is complete.
    Complete(C),
    /// An iteration of an epoch in flight has finished.
    Provisional(P),
}

/// Complete epochs in order, without gaps or duplicates.
///
/// If its node fails or sends neither an event nor a heartbeat within the client's
/// `attempt_timeout`, the subscription continues on another node. It never continues on a restored
/// cluster, where the same epoch numbers have other results.
pub struct Subscription {
    client: Client,
    /// `from_epoch` advances with each complete event.
    options: SubscriptionOptions,
    /// The node that sends `events`.
    node_index: usize,
    events: Option<BoxStream<'static, Option<Event>>>,
    /// The time of the first failure since the last complete event or heartbeat.
    failing_since: Arc<Mutex<Option<Instant>>>,
}

impl Client {
    /// Returns a subscription, which connects when its first event is read.
    pub fn subscribe(&self, options: SubscriptionOptions) -> Subscription {
        Subscription {
            client: self.pin_history(),
            options,
            node_index: 0,
            events: None,
            failing_since: Arc::default(),
        }
    }

    /// Returns the first epoch of a reader that starts now: the latest complete one, or 0 before that.
    /// If the reader `needs_changes`, and those of the latest epoch need a pruned one, it is the next.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::request`] does.
    pub async fn find_first_epoch(&self, needs_changes: bool) -> Result<Epoch, ClientError> {
        let EpochLabel { epoch } = match self.request(Method::GET, "/v1/epochs/latest").await {
            Err(error) if error.code() == Some(ErrorCode::EpochNotComplete) => return Ok(0),
            result => result?,
        };
        if !needs_changes {
            return Ok(epoch);
        }
        Ok(match self.get_status().await?.oldest_epoch {
            0 => epoch,
            oldest_epoch => epoch.max(oldest_epoch + 1),
        })
    }
}

impl Subscription {
    /// Waits for the next event. Cancelling the call loses no complete event.
    ///
    /// # Errors
    ///
    /// Returns [`ClientError`] if no node serves the subscription within `retry_timeout`, or if a
    /// node reports a permanent error, skips or repeats an epoch, or belongs to another history.
    pub async fn read_next(&mut self) -> Result<SubscriptionEvent, ClientError> {
        self.read_next_as().await
    }

    /// Like [`Self::read_next`], for a job whose complete events are `C`s and whose provisional
    /// events are `P`s.
    pub async fn read_next_as<C: DeserializeOwned, P: DeserializeOwned>(
        &mut self,
    ) -> Result<SubscriptionEvent<C, P>, ClientError> {
        // A node that chose the first epoch would choose a later one after a reconnection.
        if self.options.from_epoch.is_none() {
            let needs_changes = self.options.changes.is_some();
            self.options.from_epoch = Some(self.client.find_first_epoch(needs_changes).await?);
        }
        loop {
            let Some(events) = &mut self.events else {
                let response = self.client.open_stream(&self.format_path()).await?;
                self.node_index = self.client.find_node_index(&response);
                self.events = Some(self.stream_events(response));
                continue;
            };
            let Some(Some(event)) = events.next().await else {
                self.leave_node(ClientError::Interrupted {
                    url: self.client.get_node_url(self.node_index),
                    reason: "the subscription has ended or is silent".to_owned(),
                })
                .await?;
                continue;
            };
            match event.event.as_str() {
                "complete" => {
                    let extended_json = self.add_omitted_changes(&event.data).await?;
                    let complete_event =
                        parse_json(extended_json.as_ref().unwrap_or(&event.data).as_bytes())?;
                    self.accept_complete_event(event.data.as_bytes())?;
                    return Ok(SubscriptionEvent::Complete(complete_event));
                }
                "provisional" => {
                    return parse_json(event.data.as_bytes()).map(SubscriptionEvent::Provisional);
                }
                "error" => {
                    let ErrorReply { error } = parse_json(event.data.as_bytes())?;
                    let error = ClientError::Api {
                        status: error.code.http_status(),
                        code: error.code,
                        message: error.message,
                    };
                    self.leave_node(error).await?;
                }
                _ => {}
            }
        }
    }

    /// Closes the stream after `error`, and returns that if it is permanent or has lasted for `retry_timeout`.
    async fn leave_node(&mut self, error: ClientError) -> Result<(), ClientError> {
        self.events = None;
        self.client.leave_node(self.node_index);
        let failure_time = *lock_time(&self.failing_since).get_or_insert_with(Instant::now);
        if !error.is_transient() || failure_time.elapsed() >= self.client.retry_timeout() {
            *lock_time(&self.failing_since) = None;
            return Err(error);
        }
        sleep(RECONNECT_DELAY).await;
        Ok(())
    }

    /// Parses the body of `response` until it ends or fails, or the client gives up on the node.
    ///
    /// The timeout applies to bytes, because heartbeats are comments, which the parser discards.
    fn stream_events(&self, response: Response) -> BoxStream<'static, Option<Event>> {
        let (node_index, failing_since) = (self.node_index, Arc::clone(&self.failing_since));
        let read_chunk = move |(client, mut response): (Client, Response)| async move {
            let chunk =
                client.wait_for_reply(node_index, 0, client.attempt_timeout(), response.chunk());
            let chunk = chunk.await.ok()?.ok()??;
            Some((chunk, (client, response)))
        };
        let record_heartbeat = move |chunk: &Bytes| {
            if chunk.starts_with(b":") {
                *lock_time(&failing_since) = None;
            }
        };
        let chunks = stream::unfold((self.client.clone(), response), read_chunk);
        parse_events(chunks.inspect(record_heartbeat))
    }

    /// Returns the complete event `json` with its changes, if the node has omitted them for their size.
    async fn add_omitted_changes(&mut self, json: &str) -> Result<Option<String>, ClientError> {
        #[derive(Deserialize)]
        struct Header {
            epoch: Epoch,
            #[serde(default)]
            changes_omitted: bool,
        }

        let Some(selection) = &self.options.changes else {
            return Ok(None);
        };
        let header: Header = parse_json(json.as_bytes())?;
        if !header.changes_omitted || self.options.omits_large_changes {
            return Ok(None);
        }
        // If the download fails or is cancelled, the next call reconnects and gets this event again.
        let events = self.events.take();
        let changes = (self.client.download_changes(header.epoch, selection)).await?;
        self.events = events;
        Ok(Some(json.replacen(
            '{',
            &format!(r#"{{"changes":{changes},"#),
            1,
        )))
    }

    /// Checks that `json` is the complete event of the next epoch, and advances to the one after.
    fn accept_complete_event(&mut self, json: &[u8]) -> Result<(), ClientError> {
        let EpochLabel { epoch } = parse_json(json)?;
        let expected_epoch = self.options.from_epoch.unwrap_or(epoch);
        if epoch != expected_epoch {
            return Err(ClientError::InvalidReply(format!(
                "expected epoch {expected_epoch}, got {epoch}"
            )));
        }
        self.options.from_epoch = Some(epoch + 1);
        *lock_time(&self.failing_since) = None;
        Ok(())
    }

    fn format_path(&self) -> String {
        let options = &self.options;
        let mut parameters = vec![("provisional", options.is_provisional.to_string())];
        parameters.extend((options.from_epoch).map(|epoch| ("from_epoch", epoch.to_string())));
        for (name, ids) in [
            ("accounts", &options.accounts),
            ("communities", &options.communities),
        ] {
            if !ids.is_empty() {
                let ids: Vec<_> = ids.iter().map(AccountId::to_string).collect();
                parameters.push((name, ids.join(",")));
            }
        }
        parameters.extend(options.keys.iter().map(|key| ("key", key.clone())));
        if let Some(selection) = &options.changes {
            parameters.push(("changes", true.to_string()));
            parameters.extend(list_parameters(selection));
        }
        encode_path("/v1/subscribe", &[], parameters)
    }
}

fn lock_time(time: &Mutex<Option<Instant>>) -> MutexGuard<'_, Option<Instant>> {
    time.lock().expect("no holder of the lock panics")
}

/// Parses `chunks`, which may start with a byte order mark.
///
/// The parser of `eventsource-stream` 0.2.3 panics if its first character is one. It therefore gets
/// an empty line, which has no effect, instead of the mark or before the other bytes.
fn parse_events(
    chunks: impl Stream<Item = Bytes> + Send + 'static,
) -> BoxStream<'static, Option<Event>> {
    const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

    let mut first_bytes = Some(Vec::new());
    let replace_mark = move |chunk: Bytes| {
        let Some(mut bytes) = first_bytes.take() else {
            return chunk;
        };
        bytes.extend_from_slice(&chunk);
        if BYTE_ORDER_MARK.starts_with(&bytes) {
            first_bytes = Some(bytes);
            return Bytes::new();
        }
        let text = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&bytes);
        [b"\n", text].concat().into()
    };
    let chunks = chunks.map(replace_mark).map(Ok::<_, Infallible>);
    chunks.eventsource().map(Result::ok).boxed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn byte_order_mark_is_skipped_wherever_the_chunks_end() {
        for mark in ["", "\u{feff}", "\u{feff}\u{feff}\n"] {
            let body = Bytes::from(format!("{mark}event: complete\ndata: 7\n\n"));
            for chunk_length in 1..=body.len() {
                let chunks = Vec::from_iter(body.chunks(chunk_length).map(Bytes::copy_from_slice));
                let events = parse_events(stream::iter(chunks));
                let events = events.map(|event| event.map(|it| [it.event, it.data]));
                let expected = [Some(["complete", "7"].map(str::to_owned))];
                assert_eq!(events.collect::<Vec<_>>().await, expected);
            }
        }
    }
}
