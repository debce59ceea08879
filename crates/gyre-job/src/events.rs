//! A job's own events, which are stored as the JSON Lines that clients sent.
//!
//! JSON supports every serde representation, including tagged enums and default values, which the
//! binary codec does not. See `journal/job-api.md`.

use gyre_dataflow::{InputBatch, Stream};
use gyre_model::parse_typed_lines;
use serde::de::DeserializeOwned;

/// Returns the events of `batches`, which the server validated before it saved them.
pub(crate) fn decode_events<E: DeserializeOwned + Clone + 'static>(
    batches: &Stream<InputBatch>,
) -> Stream<E> {
    batches.map_batch(|batches| {
        let event_count = batches.iter().map(|batch| batch.event_count as usize).sum();
        let mut events = Vec::with_capacity(event_count);
        for InputBatch {
            offset, payload, ..
        } in &batches
        {
            events.extend(parse_typed_lines::<E>(payload).map(|event| {
                event.unwrap_or_else(|error| {
                    panic!("the event type rejects the saved batch at offset {offset}: {error}")
                })
            }));
        }
        events
    })
}
