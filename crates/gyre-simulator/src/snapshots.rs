//! Stands in for the server's history coordinator, which replaces pruned input with a snapshot.

use std::collections::BTreeMap;
use std::convert::Infallible;

use gyre_dataflow::Epoch;
use gyre_model::{BatchWriter, EventBatch, GraphEvent};
use gyre_service::control::{AdminCommand, InputSnapshot};
use gyre_service::input::{AppendRequest, LogRequest, LogResponse, encode_snapshot_part};

use crate::Violation;
use crate::handle::WorldHandle;
use crate::operator::administer;

/// Commits a new snapshot whenever a pruned epoch has left the window of all retained ones.
pub async fn run_snapshot_writer(handle: &WorldHandle) -> Result<Infallible, Violation> {
    let window_epochs = handle.world().scenario.job.trending.window_epochs;
    loop {
        handle.sleep_millis(0..3000).await;
        let Some(view) = handle.world().checker.view.clone() else {
            continue;
        };
        let next_epoch = (view.get_first_stored_epoch() + 1).saturating_sub(window_epochs);
        if next_epoch > view.get_first_log_epoch() {
            let snapshot = write_parts(handle, next_epoch).await;
            while handle.world().checker.announced_epoch < Some(snapshot.last_part_epoch) {
                handle.sleep_millis(0..500).await;
            }
            _ = administer(handle, AdminCommand::CommitSnapshot(snapshot)).await;
        }
    }
}

/// Appends a snapshot of the epochs before `next_epoch` to the log.
pub async fn write_parts(handle: &WorldHandle, next_epoch: Epoch) -> InputSnapshot {
    let id = handle.draw_number(0..u64::MAX);
    let events = fold_input(handle, next_epoch);
    let mut part_epochs = Vec::new();
    for (chunk, index) in events.chunks(events.len() / 3 + 1).zip(0..) {
        let mut writer = BatchWriter::new();
        (chunk.iter()).for_each(|&event| writer.push_graph_event(event));
        let request = LogRequest::Append(AppendRequest {
            payload: encode_snapshot_part(id, 0, index, &writer.finish()),
            ..AppendRequest::default()
        });
        part_epochs.push(loop {
            match handle
                .request_log(handle.draw_machine(), request.clone())
                .await
            {
                Ok(LogResponse::Appended(receipt)) => break receipt.epoch,
                _ => handle.sleep_millis(0..500).await,
            }
        });
    }
    InputSnapshot {
        next_epoch,
        id,
        first_part_epoch: part_epochs.iter().copied().min().unwrap_or(0),
        last_part_epoch: part_epochs.iter().copied().max().unwrap_or(0),
        part_count: part_epochs.len() as u32,
        ..InputSnapshot::default()
    }
}

/// Returns the events that create the edges and seeds that exist before `next_epoch`.
fn fold_input(handle: &WorldHandle, next_epoch: Epoch) -> Vec<GraphEvent> {
    let world = handle.world();
    let mut events = BTreeMap::new();
    for epoch in 0..next_epoch {
        let partitions = 0..world.scenario.layout.base_worker_count();
        let batches = partitions.flat_map(|index| world.checker.input.get_epoch(index, epoch));
        for batch in batches.flatten() {
            let batch = EventBatch::new(&batch.payload).expect("a client encoded the payload");
            for event in batch.graph_events() {
                match event {
                    GraphEvent::Follow { source, target } => {
                        events.insert((source, Some(target)), event)
                    }
                    GraphEvent::Unfollow { source, target } => {
                        events.remove(&(source, Some(target)))
                    }
                    GraphEvent::AddSeed { source } => events.insert((source, None), event),
                    GraphEvent::RemoveSeed { source } => events.remove(&(source, None)),
                };
            }
        }
    }
    events.into_values().collect()
}
