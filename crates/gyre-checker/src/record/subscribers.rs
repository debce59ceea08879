//! Clients that subscribe, and resume after each disconnect.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use eventsource_stream::Eventsource;
use futures::StreamExt;
use gyre_model::Epoch;
use reqwest::Method;
use tokio::time::{sleep, timeout};

use super::{Recorder, describe_transport_error, parse_json, read_body};
use crate::history::{Failure, Operation, Reply};

const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
const RECONNECT_DELAY: Duration = Duration::from_millis(200);

/// The number of epochs that a client reads from one random node before it moves to another.
const EPOCHS_PER_NODE: Epoch = 100;

/// Receives every epoch from `node`, through all its failures.
pub(super) async fn follow_node(recorder: Arc<Recorder>, node: usize) {
    let mut epochs = *recorder.complete_epoch.borrow()..Epoch::MAX;
    loop {
        receive_epochs(&recorder, node, &mut epochs, false).await;
    }
}

/// Receives every epoch and the provisional results, and keeps resuming on other nodes.
pub(super) async fn follow_random_nodes(recorder: Arc<Recorder>) {
    let mut next_epoch = *recorder.complete_epoch.borrow();
    loop {
        let mut epochs = next_epoch..next_epoch + EPOCHS_PER_NODE;
        receive_epochs(&recorder, recorder.cluster.choose_node(), &mut epochs, true).await;
        next_epoch = epochs.start;
    }
}

/// Receives all retained epochs again, from random nodes.
pub(super) async fn reread_summaries(recorder: &Recorder) {
    let end_epoch = *recorder.complete_epoch.borrow() + 1;
    let mut next_epoch = 0;
    while next_epoch < end_epoch {
        let mut epochs = next_epoch..end_epoch.min(next_epoch + EPOCHS_PER_NODE);
        receive_epochs(recorder, recorder.cluster.choose_node(), &mut epochs, false).await;
        next_epoch = epochs.start;
    }
}

/// Advances `epochs.start` over one connection, until `epochs` is empty or the connection fails.
async fn receive_epochs(
    recorder: &Recorder,
    node: usize,
    epochs: &mut Range<Epoch>,
    is_provisional: bool,
) {
    let invoked_at = recorder.get_time();
    if let Err(failure) = read_subscription(recorder, node, epochs, is_provisional).await {
        let is_pruned = failure.status == Some(410);
        recorder.add_failure(node, invoked_at, "/v1/subscribe", failure);
        sleep(RECONNECT_DELAY).await;
        if is_pruned {
            epochs.start = (epochs.start).max(recorder.oldest_epoch.load(Ordering::Relaxed));
        }
    }
}

async fn read_subscription(
    recorder: &Recorder,
    node: usize,
    epochs: &mut Range<Epoch>,
    is_provisional: bool,
) -> Reply<()> {
    let describe_failure = |code: &str| Failure {
        status: None,
        code: code.into(),
    };
    let path = format!("/v1/subscribe?from_epoch=0&provisional={is_provisional}");
    let mut request = recorder.cluster.build_request(Method::GET, node, &path);
    if let Some(last_epoch) = epochs.start.checked_sub(1) {
        request = request.header("Last-Event-ID", last_epoch);
    }
    let invoked_at = recorder.get_time();
    let response = timeout(SILENCE_TIMEOUT, request.send())
        .await
        .map_err(|_| describe_failure("timeout"))?;
    let response = response.map_err(describe_transport_error)?;
    if response.status() != 200 {
        let body = timeout(SILENCE_TIMEOUT, read_body(response)).await;
        return body.map_err(|_| describe_failure("timeout"))?.map(drop);
    }
    let mut events = response.bytes_stream().eventsource();
    while !epochs.is_empty() {
        let event = timeout(SILENCE_TIMEOUT, events.next())
            .await
            .map_err(|_| describe_failure("timeout"))?;
        let event = event
            .and_then(Result::ok)
            .ok_or_else(|| describe_failure("connection"))?;
        let operation = match event.event.as_str() {
            "complete" => {
                let summary = recorder.deduplicate_summary(parse_json(&event.data)?);
                if event.id != summary.epoch.to_string() {
                    return Err(Failure {
                        status: Some(200),
                        code: format!("epoch {} has the event id {:?}", summary.epoch, event.id),
                    });
                }
                let expected_epoch = std::mem::replace(&mut epochs.start, summary.epoch + 1);
                Operation::Announcement {
                    expected_epoch,
                    summary,
                }
            }
            "provisional" => Operation::Provisional {
                first_incomplete_epoch: epochs.start,
                label: parse_json(&event.data)?,
            },
            _ => return Err(describe_failure(&event.data)),
        };
        recorder.add_record(node, invoked_at, operation);
    }
    Ok(())
}
