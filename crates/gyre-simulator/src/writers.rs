//! Clients that append batches and seal epochs.

use std::convert::Infallible;

use bytes::Bytes;
use gyre_protocol::input::{
    AppendRequest, BatchKind, LogError, LogRequest, LogResponse, ProducerSequence,
};

use crate::Violation;
use crate::checker::BatchId;
use crate::handle::WorldHandle;
use crate::scenario::choose;
use crate::workload::generate_batch;

/// A batch that the checker knows about.
pub struct PreparedBatch {
    pub id: BatchId,
    pub marker: String,
    pub request: AppendRequest,
}

/// Fills and seals epoch 0.
pub async fn load_initial_graph(handle: &WorldHandle) -> Result<(), Violation> {
    let account_count = handle.world().scenario.account_count;
    for index in 0..handle.draw_number(0..4) {
        let producer = ProducerSequence {
            name: format!("load-{index}"),
            sequence: 0,
            cursor: None,
        };
        let mut batch = prepare_batch(handle, 3 * account_count, None, Some(producer));
        batch.request.is_initial = true;
        append_until_saved(handle, &batch).await?;
    }
    while handle
        .request_log(handle.draw_machine(), LogRequest::Seal { epoch: Some(0) })
        .await
        .is_err()
    {
        handle.sleep_millis(10..100).await;
    }
    Ok(())
}

/// Sends the batches of the producer `name` through random nodes, retrying each until it is saved.
pub async fn run_producer(handle: &WorldHandle, name: &str) -> Result<Infallible, Violation> {
    let mut predecessor = None;
    for sequence in 0.. {
        let cursor = Some(sequence.to_string());
        let producer = ProducerSequence {
            name: name.to_owned(),
            sequence,
            cursor: cursor.clone(),
        };
        let batch = prepare_batch(
            handle,
            handle.draw_number(0..10),
            predecessor,
            Some(producer),
        );
        append_until_saved(handle, &batch).await?;
        predecessor = Some(batch.id);
        wait_for_next_batch(handle).await;
        match handle.draw_number(0..10) {
            0 => append_until_saved(handle, &batch).await?,
            1 => {
                let request = LogRequest::GetProducer {
                    name: name.to_owned(),
                };
                let reply = handle.request_log(handle.draw_machine(), request).await;
                if let Ok(LogResponse::Producer(status)) = reply
                    && (status.next_sequence, &status.cursor) != (sequence + 1, &cursor)
                {
                    return Err(Violation::LostInput(format!(
                        "{name} has {status:?} after sequence {sequence}"
                    )));
                }
            }
            _ => {}
        }
    }
    unreachable!("a run ends before the sequences do")
}

/// Sends anonymous batches, once each, and stays with a node for as long as it answers.
pub async fn run_anonymous_producer(handle: &WorldHandle) -> Result<Infallible, Violation> {
    let mut machine = handle.draw_machine();
    let mut predecessor = None;
    loop {
        let batch = prepare_batch(
            handle,
            handle.draw_number(0..10),
            predecessor.map(|(id, _)| id),
            None,
        );
        let node_id = handle.world().machines[machine].node_id;
        match handle
            .request_log(machine, LogRequest::Append(batch.request.clone()))
            .await
        {
            Ok(LogResponse::Appended(receipt)) => {
                let mut world = handle.world();
                if let Some(copy_count) = world.sample_missing_copies(batch.marker.as_bytes()) {
                    return Err(Violation::LostInput(format!(
                        "a batch got {receipt:?} with {copy_count} synced copies"
                    )));
                }
                world.checker.input.record_receipt(batch.id, receipt)?;
                predecessor = Some((batch.id, node_id));
            }
            Err(LogError::Refused(_) | LogError::Overloaded { .. }) => {
                handle.world().checker.input.record_refusal(batch.id)?;
            }
            Err(LogError::OutcomeUnknown(_)) => machine = handle.draw_machine(),
            reply => return Err(Violation::WrongInput(format!("an append got {reply:?}"))),
        }
        wait_for_next_batch(handle).await;
        predecessor.take_if(|(_, node_id)| *node_id != handle.world().machines[machine].node_id);
    }
}

/// Seals epochs on request: often if nothing else seals them, and otherwise now and then.
pub async fn run_sealer(handle: &WorldHandle) -> Result<Infallible, Violation> {
    let is_manual = handle.world().scenario.settings.epoch_interval.is_zero();
    loop {
        handle
            .sleep_millis(if is_manual { 0..600 } else { 0..5000 })
            .await;
        let receipt_epoch = handle.world().checker.input.last_receipt_epoch();
        let reply = handle
            .request_log(handle.draw_machine(), LogRequest::Seal { epoch: None })
            .await;
        if let Ok(LogResponse::Sealed(epoch)) = reply {
            handle
                .world()
                .checker
                .input
                .record_seal(receipt_epoch, epoch)?;
        }
    }
}

/// Waits briefly, and through any period in which all producers are idle.
async fn wait_for_next_batch(handle: &WorldHandle) {
    handle.sleep_millis(0..300).await;
    let idle_time = handle.world().idle_until;
    handle.sleep(idle_time.saturating_sub(handle.now())).await;
}

fn prepare_batch(
    handle: &WorldHandle,
    event_count: u64,
    predecessor: Option<BatchId>,
    producer: Option<ProducerSequence>,
) -> PreparedBatch {
    let has_large_batches = handle.world().scenario.has_large_batches;
    let padding_bytes = if has_large_batches && handle.draw_bool(0.03) {
        choose(
            &mut handle.random(),
            &[50 << 10, 300 << 10, 300 << 10, 3 << 20],
        )
    } else {
        0
    };
    prepare_padded_batch(handle, (event_count, padding_bytes), predecessor, producer)
}

/// Returns a batch of `event_count` random events and about `padding_bytes` of topics.
pub fn prepare_padded_batch(
    handle: &WorldHandle,
    (event_count, padding_bytes): (u64, usize),
    predecessor: Option<BatchId>,
    producer: Option<ProducerSequence>,
) -> PreparedBatch {
    let world = &mut *handle.world();
    let batch = generate_batch(
        &mut world.scheduler.random,
        world.scenario.account_count,
        event_count,
        padding_bytes,
        world.scenario.has_investigations,
    );
    let id = world
        .checker
        .input
        .add_batch(batch.payload.clone(), predecessor);
    let request = AppendRequest {
        producer,
        ..create_request(batch.event_count, batch.payload)
    };
    PreparedBatch {
        id,
        marker: batch.marker,
        request,
    }
}

/// Returns the request that appends `payload` as an anonymous batch.
pub fn create_request(event_count: u32, payload: Bytes) -> AppendRequest {
    AppendRequest {
        kind: BatchKind::Events,
        writer_id: None,
        matches_any_writer: false,
        is_sequence_used: false,
        generation: None,
        producer: None,
        is_initial: false,
        is_removal: false,
        seal_epoch: None,
        event_count,
        payload,
    }
}

/// Tells the checker about the batch of `request`, and repeats that until it is saved.
pub async fn save_request(handle: &WorldHandle, request: AppendRequest) -> Result<(), Violation> {
    let id = (handle.world().checker.input).add_batch(request.payload.clone(), None);
    let marker = String::new();
    append_until_saved(
        handle,
        &PreparedBatch {
            id,
            marker,
            request,
        },
    )
    .await
}

pub async fn append_until_saved(
    handle: &WorldHandle,
    batch: &PreparedBatch,
) -> Result<(), Violation> {
    loop {
        let machine = handle.draw_machine();
        match handle
            .request_log(machine, LogRequest::Append(batch.request.clone()))
            .await
        {
            Ok(LogResponse::Appended(receipt)) => {
                return handle
                    .world()
                    .checker
                    .input
                    .record_receipt(batch.id, receipt);
            }
            Err(
                LogError::Refused(_) | LogError::Overloaded { .. } | LogError::OutcomeUnknown(_),
            ) => {
                handle.sleep_millis(10..100).await;
            }
            reply => {
                return Err(Violation::LostInput(format!(
                    "{:?} got {reply:?}",
                    batch.request.producer
                )));
            }
        }
    }
}
