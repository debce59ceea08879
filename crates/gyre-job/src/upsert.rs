//! The conversion of assignments into insertions and deletions.

use gyre_collections::{Data, exchange_by_key};
use gyre_dataflow::{
    Context, DecodeError, Input, Iteration, Operator, Output, StateMap, StateWriter, Stream,
};

/// Returns the changes of the map in which each key has the value of its last assignment. An
/// assignment of `None` removes the key, and a repeated assignment changes nothing.
///
/// Assignments that come straight from the events apply in the order of the input log: by epoch,
/// partition and offset. One producer's events therefore apply in the order it sent them.
///
/// ```
/// use gyre_job::testing::TestJob;
/// use gyre_job::{Application, upsert};
///
/// let mut job = TestJob::new(Application::new("stock", |assignments, job| {
///     job.publish("stock", upsert::<String, u32>(&assignments));
/// }));
/// job.push_epoch([("nail", Some(5)), ("screw", Some(9))]);
/// let epoch = job.push_epoch([("nail", Some(6)), ("nail", Some(4)), ("screw", None)]);
/// assert_eq!(job.get_rows("stock", epoch), [("nail".to_owned(), 4)]);
/// ```
///
/// # Panics
///
/// Panics inside a loop.
pub fn upsert<K: Data, V: Data>(assignments: &Stream<(K, Option<V>)>) -> Stream<((K, V), i64)> {
    let scope = assignments.scope();
    assert!(scope.parent().is_none(), "upsert cannot be inside a loop");
    let assignments = exchange_by_key(assignments, |(key, _)| key);
    let mut builder = scope.new_operator("upsert");
    let (output, updates) = builder.new_output();
    let operator = Upsert {
        input: builder.new_input(&assignments),
        output,
        values: StateMap::default(),
    };
    builder.build(operator);
    updates
}

struct Upsert<K, V> {
    input: Input<(K, Option<V>)>,
    output: Output<((K, V), i64)>,
    values: StateMap<K, V>,
}

impl<K: Data, V: Data> Operator for Upsert<K, V> {
    fn run(&mut self, context: &mut Context) {
        let mut assignments = self.input.take(context);
        // The sort is stable, so each key's last assignment comes first, and `dedup` keeps it.
        assignments.reverse();
        assignments.sort_by(|left, right| left.0.cmp(&right.0));
        assignments.dedup_by(|earlier, last| earlier.0 == last.0);
        let mut updates = self.output.buffer();
        for (key, value) in assignments {
            if self.values.get(&key) == value.as_ref() {
                continue;
            }
            let previous_value = match &value {
                Some(value) => self.values.insert(key.clone(), value.clone()),
                None => self.values.remove(&key),
            };
            updates.extend(previous_value.map(|value| ((key.clone(), value), -1)));
            updates.extend(value.map(|value| ((key, value), 1)));
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        self.values.checkpoint(writer.table(0));
    }

    fn restore(
        &mut self,
        _: Iteration,
        _: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        self.values.restore(key, value)
    }
}
