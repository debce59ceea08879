//! Server-sent events.
//!
//! A subscriber's stream is driven by its connection and reads stored summaries at its own pace.
//! Nothing is queued for it, so a slow subscriber costs neither memory nor the job's time.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, Uri};
use axum::response::IntoResponse;
use axum::response::sse::{Event, Sse};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use gyre_model::Epoch;
use gyre_model::api::{ChangeSelection, ErrorCode, ErrorReply};
use gyre_protocol::control::EncodedSummary;
use serde::Deserialize;
use utoipa::openapi::RefOr;
use utoipa::openapi::path::{Parameter, ParameterIn};
use utoipa::{IntoParams, PartialSchema};
use utoipa_axum::router::UtoipaMethodRouter;
use utoipa_axum::routes;

use super::Server;
use super::history_fence::wait_for_history_id;
use crate::change_feed::{ChangeFeed, SelectionParameters};
use crate::connection::{BYTES_PER_ROW, catch_handler_panic};
use crate::download::UNBUFFERED_HEADER;
use crate::extract::Query;
use crate::job::estimate_render_bytes;
use crate::{ApiError, EpochTracker, JobApi, ReplyBudget, SubscriptionEncoder};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The number of attempts at one event, after which the client is told to reconnect.
const MAX_ATTEMPTS: u32 = 3;

/// The most summaries that a subscriber reads ahead, and their approximate total length.
const MAX_READ_AHEAD_COUNT: usize = 31;
const READ_AHEAD_BYTES: usize = 32 << 10;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SubscribeParameters {
    /// The first epoch. The default is the latest complete one. `Last-Event-ID` overrides it.
    from_epoch: Option<Epoch>,
    /// Also send `provisional` events.
    #[serde(default)]
    provisional: bool,
    /// Add the epoch's `changes` to each `complete` event, or `changes_omitted` if they exceed 4 MiB.
    #[serde(default)]
    changes: bool,
    /// Start the subscription and send heartbeats without consulting a quorum.
    #[serde(default)]
    allow_stale: bool,
}

/// Creates the route, whose description includes the parameters that `job` adds.
pub(super) fn create_route(job: &JobApi) -> UtoipaMethodRouter<Arc<Server>> {
    let (schemas, mut paths, router) = routes!(subscribe);
    for operation in paths.paths.values_mut().flat_map(|item| &mut item.get) {
        for (name, description) in job.list_subscription_parameters() {
            let parameter = Parameter::builder()
                .name(name)
                .parameter_in(ParameterIn::Query)
                .description(Some(description))
                .schema(Some(Vec::<String>::schema()));
            (operation.parameters.get_or_insert_default()).push(RefOr::T(parameter.build()));
        }
    }
    (schemas, paths, router)
}

/// Subscribe to epochs.
///
/// Sends a `complete` event for every epoch in order, with the epoch as its id, or `EPOCH@HISTORY` in a
/// restored cluster. An `error` event ends the stream. The job may
/// define further parameters that add rows to each event.
#[utoipa::path(
    get, path = "/v1/subscribe", tag = "results",
    params(SubscribeParameters, SelectionParameters, ("Last-Event-ID" = Option<String>, Header, description = "Resume after the event with this id.")),
    responses(
        (status = 200, description = "Server-sent events.", content_type = "text/event-stream", body = String),
        (status = 409, description = "`Last-Event-ID` is from another history.", body = ErrorReply),
    ),
)]
async fn subscribe(
    State(server): State<Arc<Server>>,
    Query(parameters): Query<SubscribeParameters>,
    Query(selection): Query<SelectionParameters>,
    uri: Uri,
    headers: HeaderMap,
    budget: ReplyBudget,
) -> Result<impl IntoResponse, ApiError> {
    let subscription = SubscriptionEncoder::parse(Arc::clone(&server.job), &uri)?;
    let selection = server.change_feed.parse_selection(selection)?;
    if !parameters.changes && selection != ChangeSelection::default() {
        return Err(ApiError::invalid_request(
            "results and min_rank_change need changes=true",
        ));
    }
    // This also ensures that the reply's headers identify the history of the events.
    let history_id = wait_for_history_id(&server.node).await?;
    let id_suffix = match server.node.cluster().restored_partition_count {
        Some(_) => format!("@{history_id}"),
        None => String::new(),
    };
    let received_epoch = parse_last_event_id(&headers, &id_suffix)?;
    // The quorum also confirms that this node knows which epochs are pruned.
    let latest = server.node.get_latest(parameters.allow_stale).await?;
    let latest_epoch = latest.map(|summary| summary.epoch);
    if let Some(last_epoch) = received_epoch
        && !parameters.allow_stale
        && Some(last_epoch) > latest_epoch
    {
        let message = format!(
            "the cluster was restored or replaced: Last-Event-ID names epoch {last_epoch}, which it has \
             not completed; discard the earlier results, and subscribe with from_epoch"
        );
        return Err(ApiError::new(ErrorCode::Conflict, message));
    }
    let resumed_epoch = received_epoch.map(|epoch| epoch.saturating_add(1));
    let next_epoch = resumed_epoch
        .or(parameters.from_epoch)
        .or(latest_epoch)
        .unwrap_or(0);
    server.epochs.check_retained(next_epoch)?;
    let subscriber = Subscriber {
        epochs: server.epochs.clone(),
        allow_stale: parameters.allow_stale,
        provisional_events: if parameters.provisional {
            subscription.stream_provisional(budget.clone())
        } else {
            stream::empty().boxed()
        },
        row_bytes: subscription.count_rows() * BYTES_PER_ROW,
        subscription,
        changes: (parameters.changes).then(|| (Arc::clone(&server.change_feed), selection)),
        budget,
        read_ahead_count: 0,
        next_epoch,
        id_suffix,
        pending_summaries: Default::default(),
    };
    let events = stream::unfold(Some(subscriber), |subscriber| async {
        let mut subscriber = subscriber?;
        let event = catch_handler_panic(subscriber.wait_for_event()).await;
        Some(match event.and_then(|event| event) {
            Ok(event) => (Ok::<_, Infallible>(event), Some(subscriber)),
            Err(error) => (Ok(create_error_event(error)), None),
        })
    });
    Ok(([UNBUFFERED_HEADER], Sse::new(events)))
}

/// Returns the epoch of the last event that the subscriber has received.
fn parse_last_event_id(headers: &HeaderMap, id_suffix: &str) -> Result<Option<Epoch>, ApiError> {
    let Some(value) = headers
        .get("last-event-id")
        .filter(|value| !value.is_empty())
    else {
        return Ok(None);
    };
    let id = value.to_str().unwrap_or_default();
    let (epoch, suffix) = id.split_at(id.find('@').unwrap_or(id.len()));
    let last_epoch: Epoch = epoch.parse().map_err(|_| {
        ApiError::invalid_request(format!(
            "Last-Event-ID must be EPOCH or EPOCH@HISTORY, got {value:?}"
        ))
    })?;
    if suffix != id_suffix {
        let message = format!(
            "the cluster was restored or replaced: its event ids have the form EPOCH{id_suffix}, but \
             Last-Event-ID is {value:?}; discard the earlier results, and subscribe with from_epoch"
        );
        return Err(ApiError::new(ErrorCode::Conflict, message));
    }
    Ok(Some(last_epoch))
}

fn create_error_event(error: ApiError) -> Event {
    Event::default()
        .event("error")
        .json_data(error.into_reply())
        .expect("an error is serializable")
}

/// Reads the latest complete epoch after each `interval`, and returns it once a quorum has confirmed it.
///
/// It precedes every comment. A node that is cut off is therefore silent, and its subscribers can fail over.
async fn confirm_quorum(
    epochs: &EpochTracker,
    interval: Duration,
    allow_stale: bool,
) -> Option<Epoch> {
    loop {
        tokio::time::sleep(interval).await;
        match epochs.get_latest(allow_stale).await {
            Err(error) if error.is_transient() => {}
            result => return result.ok().map(|latest| latest.epoch),
        }
    }
}

/// Waits for one heartbeat interval, and then until it is certain that `epoch` is incomplete.
async fn confirm_incomplete(epochs: &EpochTracker, epoch: Epoch, allow_stale: bool) {
    while confirm_quorum(epochs, HEARTBEAT_INTERVAL, allow_stale).await >= Some(epoch) {}
}

struct Subscriber {
    epochs: EpochTracker,
    allow_stale: bool,
    subscription: SubscriptionEncoder,
    changes: Option<(Arc<ChangeFeed>, ChangeSelection)>,
    provisional_events: BoxStream<'static, (Epoch, String)>,
    next_epoch: Epoch,
    /// Follows the epoch in an event's id.
    id_suffix: String,
    budget: ReplyBudget,
    /// The memory that the rows of the next event are expected to take.
    row_bytes: usize,
    read_ahead_count: usize,
    /// Summaries from `next_epoch` on that have been read but not sent.
    pending_summaries: std::vec::IntoIter<EncodedSummary>,
}

impl Subscriber {
    async fn wait_for_event(&mut self) -> Result<Event, ApiError> {
        loop {
            tokio::select! {
                biased;
                () = self.epochs.wait_until_announced(self.next_epoch) => break,
                () = confirm_incomplete(&self.epochs, self.next_epoch, self.allow_stale) => {
                    return Ok(Event::default().comment("heartbeat"));
                }
                Some((epoch, data)) = self.provisional_events.next() => {
                    // An estimate must not follow the complete result of its epoch.
                    if epoch >= self.next_epoch {
                        return Ok(Event::default().event("provisional").data(data));
                    }
                }
            }
        }
        for _ in 1..MAX_ATTEMPTS {
            match self.create_complete_event().await {
                Err(error) if error.is_rebuilding() => {
                    confirm_quorum(&self.epochs, RETRY_DELAY, self.allow_stale).await;
                    return Ok(Event::default().comment("rebuilding"));
                }
                Err(error) if error.is_transient() => tokio::time::sleep(RETRY_DELAY).await,
                result => return result,
            }
        }
        self.create_complete_event().await
    }

    async fn create_complete_event(&mut self) -> Result<Event, ApiError> {
        let epoch = self.next_epoch;
        if self.pending_summaries.len() == 0 {
            self.pending_summaries = self
                .epochs
                .get_summaries(epoch, epoch + self.read_ahead_count as u64, 1)
                .await?
                .into_iter();
        }
        let summary = &self.pending_summaries.as_slice()[0];
        assert_eq!(summary.epoch, epoch, "summaries must be consecutive");
        let estimated_bytes = estimate_render_bytes(summary).max(self.row_bytes);
        let (subscription, changes) = (&self.subscription, &self.changes);
        let build_data = |reservation| async move {
            let mut data = subscription.render_complete(summary, &reservation).await?;
            if let Some((feed, selection)) = changes {
                (feed.extend_event(&mut data, epoch, selection, &reservation)).await?;
            }
            Ok(data)
        };
        let data = self.budget.build_reply(estimated_bytes, build_data).await?;
        self.row_bytes = 2 * data.len();
        self.read_ahead_count =
            MAX_READ_AHEAD_COUNT.min(READ_AHEAD_BYTES / summary.payload.len().max(1));
        self.pending_summaries.next();
        self.next_epoch += 1;
        Ok(Event::default()
            .event("complete")
            .id(format!("{epoch}{}", self.id_suffix))
            .data(data))
    }
}
