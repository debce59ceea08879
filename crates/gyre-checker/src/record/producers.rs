//! Clients that write: retries, repeated batches, invalid batches, anonymous batches and seals.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use gyre_model::{Epoch, Event};
use rand::{random_bool, random_range};
use reqwest::Method;
use serde::Deserialize;
use tokio::time::sleep;

use super::{Recorder, parse_json, send_request};
use crate::history::{MARKER_ACCOUNT, OWN_ACCOUNTS, Operation, Receipt, Reply, SentBatch};

/// The number of a producer's batches whose receipts the API must repeat.
const RETRY_WINDOW: usize = 64;

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The distance between the ids of the accounts that may become seeds.
const SEED_SPACING: u64 = 16;

#[derive(Deserialize)]
struct SealReply {
    epoch: Epoch,
}

/// Sends numbered batches to `partition`, and retries each on other nodes until it has a receipt.
pub(super) async fn run_named_producer(recorder: Arc<Recorder>, partition: u32) {
    let producer = format!("checker-{}@{partition}", recorder.run_id);
    let mut recent_batches = VecDeque::new();
    let mut node = recorder.cluster.choose_node();
    for sequence in 0.. {
        let build_numbered_batch = |suffix, sent_sequence| SentBatch {
            producer: Some((producer.clone(), sent_sequence)),
            is_invalid: sent_sequence != sequence,
            ..build_batch(
                &recorder,
                format!("{}/{partition}/{sequence}{suffix}", recorder.run_id),
            )
        };
        let batch = build_numbered_batch("", sequence);
        while append_batch(&recorder, node, &batch, "").await.is_err() {
            node = recorder.cluster.choose_node();
            sleep(RETRY_DELAY).await;
        }
        if recent_batches.len() == RETRY_WINDOW {
            recent_batches.pop_front();
        }
        recent_batches.push_back(batch);

        // These replies matter only to the check, and the other node may be unreachable.
        let other_node = recorder.cluster.choose_node();
        match random_range(0..50) {
            0..4 => {
                let batch = &recent_batches[random_range(0..recent_batches.len())];
                let _ = append_batch(&recorder, other_node, batch, "").await;
            }
            4 => {
                let batch = build_numbered_batch("/gap", sequence + 1_000_000);
                let _ = append_batch(&recorder, other_node, &batch, "").await;
            }
            5 => {
                let batch = SentBatch {
                    is_invalid: true,
                    ..build_numbered_batch("/conflict", sequence)
                };
                let _ = append_batch(&recorder, other_node, &batch, "").await;
            }
            6 => {
                let (path, invoked_at) = (format!("/v1/producers/{producer}"), recorder.get_time());
                let reply = recorder.get_json(other_node, &path).await;
                let operation = Operation::ProducerPosition {
                    acknowledged_count: sequence + 1,
                    reply,
                };
                recorder.add_record(other_node, invoked_at, operation);
            }
            7 => node = other_node,
            _ => {}
        }
        if recorder.is_stopping.load(Ordering::Relaxed) {
            return;
        }
        sleep(Duration::from_millis(random_range(50..350))).await;
    }
}

/// Sends each batch once, so that a refusal is final. Some end in a malformed line.
pub(super) async fn run_anonymous_producer(recorder: Arc<Recorder>, index: usize) {
    let mut node = recorder.cluster.choose_node();
    for batch_index in 0_u64.. {
        let mut batch = build_batch(
            &recorder,
            format!("{}/anonymous-{index}/{batch_index}", recorder.run_id),
        );
        batch.is_invalid = random_bool(0.03);
        let last_line = if batch.is_invalid {
            "{\"type\":\"follow\"}\n"
        } else {
            ""
        };
        let reply = append_batch(&recorder, node, &batch, last_line).await;
        if reply.is_err_and(|failure| failure.status.is_none()) || random_bool(0.05) {
            node = recorder.cluster.choose_node();
        }
        if recorder.is_stopping.load(Ordering::Relaxed) {
            return;
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Seals the open epoch through random nodes, about twice a second.
pub(super) async fn seal_at_random(recorder: Arc<Recorder>) {
    while !recorder.is_stopping.load(Ordering::Relaxed) {
        let (node, invoked_at) = (recorder.cluster.choose_node(), recorder.get_time());
        let request = recorder
            .cluster
            .build_request(Method::POST, node, "/v1/epochs/seal");
        let reply = send_request(request)
            .await
            .and_then(|body| parse_json(&body));
        let reply = reply.map(|SealReply { epoch }| epoch);
        recorder.add_record(node, invoked_at, Operation::Seal { reply });
        sleep(Duration::from_millis(random_range(0..1000))).await;
    }
}

/// Builds a marker and a few changes to a sparse graph, whose communities keep merging and splitting.
fn build_batch(recorder: &Recorder, name: String) -> SentBatch {
    let mut events = vec![Event::Message {
        source: MARKER_ACCOUNT,
        topics: vec![name.clone()],
    }];
    events.extend((0..random_range(1..5)).map(|_| {
        let source = random_range(OWN_ACCOUNTS);
        let target = source ^ (1 << random_range(0..4));
        match random_range(0..10) {
            0..2 => Event::Follow { source, target },
            2..9 => Event::Unfollow { source, target },
            _ => Event::Message {
                source,
                topics: vec![format!("topic-{}", random_range(0..20))],
            },
        }
    }));
    if recorder.options.extended && random_bool(0.05) {
        let source = random_range(OWN_ACCOUNTS);
        events.insert(
            random_range(1..=events.len()),
            Event::DeleteAccount { source },
        );
    }
    if recorder.options.extended && random_bool(0.02) {
        let source = random_range(OWN_ACCOUNTS) / SEED_SPACING * SEED_SPACING;
        events.push(match random_bool(0.7) {
            true => Event::AddSeed { source },
            false => Event::RemoveSeed { source },
        });
    }
    SentBatch {
        name,
        producer: None,
        events,
        is_invalid: false,
    }
}

async fn append_batch(
    recorder: &Recorder,
    node: usize,
    batch: &SentBatch,
    last_line: &str,
) -> Reply<Receipt> {
    let lines = batch
        .events
        .iter()
        .map(|event| serde_json::to_string(event).expect("an event must serialize") + "\n");
    let mut request = recorder
        .cluster
        .build_request(Method::POST, node, "/v1/events");
    if let Some((producer, sequence)) = &batch.producer {
        let sequence = &sequence.to_string();
        request = request.query(&[
            ("producer", producer),
            ("sequence", sequence),
            ("cursor", sequence),
        ]);
    }
    let request = request
        .header("Content-Type", "application/x-ndjson")
        .body(lines.collect::<String>() + last_line);
    let invoked_at = recorder.get_time();
    let reply = send_request(request)
        .await
        .and_then(|body| parse_json::<Receipt>(&body));
    if let Ok(receipt) = &reply {
        recorder
            .acknowledged_epoch
            .fetch_max(receipt.epoch, Ordering::Relaxed);
    }
    recorder.add_record(
        node,
        invoked_at,
        Operation::Append {
            batch: batch.clone(),
            reply: reply.clone(),
        },
    );
    reply
}
