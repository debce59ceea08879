//! Server-sent events that resume after a failure.

use std::time::Duration;

use eventsource_stream::{Event, Eventsource};
use futures::StreamExt;
use futures::stream::BoxStream;
use gyre_model::api::{CompleteEvent, Provisional, ProvisionalResult};
use gyre_model::{AccountId, Epoch};
use tokio::time::{sleep, timeout};

use crate::client::parse_json;
use crate::{Client, ClientError};

const RECONNECT_DELAY: Duration = Duration::from_millis(10);

/// What a subscription delivers.
#[derive(Clone, Debug, Default)]
pub struct SubscriptionOptions {
    /// The first epoch. By default the node chooses, starting at the present.
    pub from_epoch: Option<Epoch>,
    /// Whether to deliver provisional results too.
    pub is_provisional: bool,
    /// Accounts whose rows each complete event includes.
    pub accounts: Vec<AccountId>,
    /// Members of the communities whose rows each complete event includes.
    pub communities: Vec<AccountId>,
}

/// One event of a subscription.
#[derive(Clone, Debug, PartialEq)]
pub enum SubscriptionEvent {
    /// The next epoch is complete.
    Complete(Box<CompleteEvent>),
    /// An iteration of an epoch in flight has finished.
    Provisional(Provisional<ProvisionalResult>),
}

/// Complete epochs in order, without gaps or duplicates.
///
/// If its node fails or sends no event within the client's `attempt_timeout`, the subscription
/// continues on the next node.
pub struct Subscription {
    client: Client,
    /// `from_epoch` advances with each complete event.
    options: SubscriptionOptions,
    events: Option<BoxStream<'static, Option<Event>>>,
}

impl Client {
    /// Returns a subscription, which connects when its first event is read.
    pub fn subscribe(&self, options: SubscriptionOptions) -> Subscription {
        Subscription {
            client: self.clone(),
            options,
            events: None,
        }
    }
}

impl Subscription {
    /// Waits for the next event. Cancelling the call loses no complete event.
    ///
    /// # Errors
    ///
    /// Returns [`ClientError`] if no node accepts the subscription within `retry_timeout`, or if a
    /// node skips or repeats an epoch.
    pub async fn read_next(&mut self) -> Result<SubscriptionEvent, ClientError> {
        loop {
            let Some(events) = &mut self.events else {
                let response = self.client.open_stream(&self.format_path()).await?;
                self.events = Some(
                    response
                        .bytes_stream()
                        .eventsource()
                        .map(Result::ok)
                        .boxed(),
                );
                continue;
            };
            let Ok(Some(Some(event))) = timeout(self.client.attempt_timeout(), events.next()).await
            else {
                self.events = None;
                self.client.fail_over();
                sleep(RECONNECT_DELAY).await;
                continue;
            };
            match event.event.as_str() {
                "complete" => {
                    return self.accept_complete_event(parse_json(event.data.as_bytes())?);
                }
                "provisional" => {
                    return parse_json(event.data.as_bytes()).map(SubscriptionEvent::Provisional);
                }
                _ => {}
            }
        }
    }

    fn accept_complete_event(
        &mut self,
        event: Box<CompleteEvent>,
    ) -> Result<SubscriptionEvent, ClientError> {
        let epoch = event.summary.epoch;
        let expected_epoch = self.options.from_epoch.unwrap_or(epoch);
        if epoch != expected_epoch {
            return Err(ClientError::InvalidReply(format!(
                "expected epoch {expected_epoch}, got {epoch}"
            )));
        }
        self.options.from_epoch = Some(epoch + 1);
        Ok(SubscriptionEvent::Complete(event))
    }

    fn format_path(&self) -> String {
        let SubscriptionOptions {
            from_epoch,
            is_provisional,
            accounts,
            communities,
        } = &self.options;
        let mut path = format!("/v1/subscribe?provisional={is_provisional}");
        if let Some(epoch) = from_epoch {
            path += &format!("&from_epoch={epoch}");
        }
        for (name, ids) in [("accounts", accounts), ("communities", communities)] {
            if !ids.is_empty() {
                let ids: Vec<_> = ids.iter().map(AccountId::to_string).collect();
                path += &format!("&{name}={}", ids.join(","));
            }
        }
        path
    }
}
