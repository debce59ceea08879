//! Spreads the forest's input and output over rounds, because base worker 0 relays all of it.

use std::collections::BTreeMap;

use gyre_dataflow::{Context, Epoch, Stream};

/// Passes on one part of each of `records` per round. `split_part` removes the next part from a
/// record, or returns `None` if the rest is small enough.
pub(super) fn send_in_parts<T: Clone + 'static>(
    records: &Stream<T>,
    split_part: impl Fn(&mut T) -> Option<T> + 'static,
) -> Stream<T> {
    let mut builder = records.scope().new_operator("send in parts");
    let input = builder.new_input(records);
    let (output, stream) = builder.new_output();
    let mut remainders: BTreeMap<Epoch, Vec<T>> = BTreeMap::new();
    // A stateful operator would wait a round for its frontier. No remainder outlives its epoch.
    builder.build_stateless(move |context: &mut Context| {
        let epoch = context.epoch();
        let earlier_records = remainders.remove(&epoch).unwrap_or_default();
        for mut record in earlier_records.into_iter().chain(input.take(context)) {
            if let Some(part) = split_part(&mut record) {
                output.send(part);
                remainders.entry(epoch).or_default().push(record);
                context.resume_next_round();
            } else {
                output.send(record);
            }
        }
    });
    stream
}

/// Removes and returns the last `max_length` of `items`, or all of them.
pub(super) fn split_off_tail<T>(items: &mut Vec<T>, max_length: usize) -> Vec<T> {
    items.split_off(items.len().saturating_sub(max_length))
}
