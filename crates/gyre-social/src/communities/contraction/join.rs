//! The incremental join of one value per vertex with a multiset of items per vertex.

use std::collections::BTreeMap;

use gyre_dataflow::{
    Context, DecodeError, Input, Iteration, Operator, Output, Record, StateMap, StateWriter, Stream,
};

use super::multimap::Multimap;
use crate::communities::change::{Change, consolidate, iterate_replacements};
use crate::communities::reject_table;
use crate::graph::Vertex;

const VALUE_TABLE: u8 = 0;
const ITEM_TABLE: u8 = 1;

/// Returns `combine(value, item, difference)` for the changes to the pairs of a value and an item of
/// the same vertex, which is the key of both streams. Each iteration has its own state.
pub(super) fn join_by_vertex<V, T, R>(
    name: &str,
    values: &Stream<Change<V>>,
    items: &Stream<Change<T>>,
    combine: impl Fn(V, T, i64) -> Option<R> + 'static,
) -> Stream<R>
where
    V: Record + Copy + Ord,
    T: Record + Copy + Default + Ord,
    R: Clone + 'static,
{
    let mut builder = values.scope().new_operator(name);
    let (output, stream) = builder.new_output();
    let operator = JoinOperator {
        values: builder.new_input(values),
        items: builder.new_input(items),
        output,
        combine,
        states: BTreeMap::new(),
    };
    builder.build(operator);
    stream
}

struct JoinOperator<V, T, R, F> {
    values: Input<Change<V>>,
    items: Input<Change<T>>,
    output: Output<R>,
    combine: F,
    states: BTreeMap<Iteration, (StateMap<Vertex, V>, Multimap<T>)>,
}

impl<V, T, R, F> Operator for JoinOperator<V, T, R, F>
where
    V: Record + Copy + Ord,
    T: Record + Copy + Default + Ord,
    R: Clone + 'static,
    F: Fn(V, T, i64) -> Option<R> + 'static,
{
    fn run(&mut self, context: &mut Context) {
        let (values, items) = self.states.entry(context.iteration()).or_default();
        let mut output = self.output.buffer();

        let mut item_changes = self.items.take(context);
        consolidate(&mut item_changes);
        for change in item_changes {
            let (vertex, item) = (change.get_vertex(), change.value);
            items.add_item(vertex, item, change.difference);
            if let Some(&value) = values.get(&vertex) {
                output.extend((self.combine)(value, item, change.difference));
            }
        }

        let mut value_changes = self.values.take(context);
        consolidate(&mut value_changes);
        for (key, old, new) in iterate_replacements(&value_changes) {
            let vertex = Vertex(key as u32);
            for (item, count) in items.iterate_items(vertex) {
                output.extend(old.and_then(|value| (self.combine)(value, item, -count)));
                output.extend(new.and_then(|value| (self.combine)(value, item, count)));
            }
            match new {
                Some(value) => values.insert(vertex, value),
                None => values.remove(&vertex),
            };
        }
    }

    fn checkpoint(&mut self, iteration: Iteration, writer: &mut StateWriter<'_>) {
        let (values, items) = self.states.entry(iteration).or_default();
        values.checkpoint(writer.table(VALUE_TABLE));
        items.checkpoint(writer.table(ITEM_TABLE));
    }

    fn restore(
        &mut self,
        iteration: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        let (values, items) = self.states.entry(iteration).or_default();
        match table {
            VALUE_TABLE => values.restore(key, value),
            ITEM_TABLE => items.restore(key, value),
            _ => reject_table(table),
        }
    }
}
