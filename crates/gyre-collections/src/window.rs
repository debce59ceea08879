//! Sliding windows over epochs.

use gyre_dataflow::{
    Context, DecodeError, Epoch, EpochMap, Input, Iteration, Operator, Output, StateWriter,
};

use crate::state_codec::{decode_state, encode_state};
use crate::{Collection, Data, Diff, consolidate};

impl<T: Data> Collection<T> {
    /// Returns the sum of the updates of the last `epoch_count` epochs, including the current one.
    ///
    /// It is meant for a collection of events, which only grows. A deletion is an update like any
    /// other: it expires `epoch_count` epochs after its own epoch, not with its insertion.
    ///
    /// ```
    /// # use gyre_collections::{Collection, testing::evaluate_program};
    /// let program = |words: Collection<char>| words.window(2);
    /// let results = evaluate_program(program, [vec![('a', 1)], vec![('b', 1)], vec![], vec![]]);
    /// assert_eq!(results, [vec!['a'], vec!['a', 'b'], vec!['b'], vec![]]);
    /// ```
    pub fn window(&self, epoch_count: Epoch) -> Self {
        let mut builder = self.updates.scope().new_operator("window");
        let input = builder.new_input(&self.updates);
        let (output, updates) = builder.new_output();
        builder.run_every_epoch();
        builder.build(Window {
            epoch_count,
            input,
            output,
            epochs: EpochMap::default(),
        });
        self.with_updates(updates, self.partitioning)
    }
}

/// Passes updates on, and negates them `epoch_count` epochs later on the same worker.
struct Window<T> {
    epoch_count: Epoch,
    input: Input<(T, Diff)>,
    output: Output<(T, Diff)>,
    epochs: EpochMap<Box<[(T, Diff)]>>,
}

impl<T: Data> Operator for Window<T> {
    fn run(&mut self, context: &mut Context) {
        let mut updates = self.input.take(context);
        consolidate(&mut updates);
        if !updates.is_empty() {
            self.epochs.insert(context.epoch(), updates[..].into());
        }
        if let Some(expired) = self
            .epochs
            .remove_expired(context.epoch(), self.epoch_count)
        {
            let negate = |(record, diff): (T, Diff)| (record, diff.wrapping_neg());
            updates.extend(expired.into_iter().map(negate));
        }
        self.output.send_all(updates);
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        self.epochs.checkpoint_with(writer.table(0), encode_state);
    }

    fn restore(
        &mut self,
        _: Iteration,
        _: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        self.epochs.restore_with(key, |_| decode_state(value))
    }
}
