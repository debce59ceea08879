//! An operator whose whole state is one small value.

use gyre_dataflow::{
    Context, DecodeError, Input, Iteration, Operator, Output, Record, StateWriter, Stream, codec,
};

/// Replaces each record of `stream`, which must be in the root scope, by the result of `step`.
///
/// `step` may update a state that starts as the default value and is checkpointed under `name`.
pub fn scan<State: Record + Default, T: Clone + 'static, U: Clone + 'static>(
    stream: &Stream<T>,
    name: &str,
    step: impl Fn(&mut State, T) -> U + 'static,
) -> Stream<U> {
    let mut builder = stream.scope().new_operator(name);
    let input = builder.new_input(stream);
    let (output, results) = builder.new_output();
    builder.build(Scan {
        input,
        output,
        state: State::default(),
        step,
    });
    results
}

struct Scan<State, T, U, Step> {
    input: Input<T>,
    output: Output<U>,
    state: State,
    step: Step,
}

impl<State: Record, T: 'static, U: 'static, Step> Operator for Scan<State, T, U, Step>
where
    Step: Fn(&mut State, T) -> U + 'static,
{
    fn run(&mut self, context: &mut Context) {
        for record in self.input.take(context) {
            self.output.send((self.step)(&mut self.state, record));
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        writer.table(0).set_sole_record(&self.state);
    }

    fn restore(&mut self, _: Iteration, _: u8, _: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.state = codec::decode(value)?;
        Ok(())
    }
}
