//! Generated pieces of a dataflow within one region.

use std::collections::BTreeMap;

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Input, Iteration, Operator, Output, StateWriter, Stream,
    Timestamp, codec,
};
use proptest::prelude::*;

/// A record: `fuel` bounds the number of loop iterations that it and its successors take.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize, PartialEq)]
pub struct Token {
    pub value: u64,
    pub fuel: u8,
}

/// A piece of a generated dataflow, from one stream to another of the same scope.
#[derive(Clone, Debug)]
pub enum Shape {
    Probe {
        is_eager: bool,
        runs_every_epoch: bool,
    },
    Exchange,
    AllReduce,
    Sequence(Vec<Shape>),
    Parallel(Box<Shape>, Box<Shape>),
    Loop(Box<Shape>),
}

pub fn generate_shape(max_depth: u32) -> impl Strategy<Value = Shape> {
    let leaf = prop_oneof![
        4 => any::<(bool, bool)>()
            .prop_map(|(is_eager, runs_every_epoch)| Shape::Probe { is_eager, runs_every_epoch }),
        4 => Just(Shape::Exchange),
        1 => Just(Shape::AllReduce),
    ];
    leaf.prop_recursive(max_depth, 24, 4, |inner| {
        prop_oneof![
            3 => prop::collection::vec(inner.clone(), 2..5).prop_map(Shape::Sequence),
            1 => (inner.clone(), inner.clone())
                .prop_map(|(left, right)| Shape::Parallel(left.into(), right.into())),
            3 => prop::collection::vec(inner, 1..4)
                .prop_map(|body| Shape::Loop(Shape::Sequence(body).into())),
        ]
    })
}

pub fn mix(left: u64, right: u64) -> u64 {
    (left.rotate_left(23) ^ right)
        .wrapping_mul(0x9E37_79B9_7F4A_7C15)
        .rotate_left(31)
}

struct Probe {
    input: Input<Token>,
    output: Output<Token>,
    /// A hash of the input at each timestamp.
    input_hashes: BTreeMap<Timestamp, u64>,
    finished: Vec<Timestamp>,
    can_notify: bool,
    /// Tokens held for a notification or for the next round.
    held: BTreeMap<Timestamp, Vec<Token>>,
}

impl Operator for Probe {
    fn run(&mut self, context: &mut Context) {
        let timestamp = context.timestamp();
        let passed = self
            .finished
            .iter()
            .find(|finished| timestamp.less_equal(finished));
        assert!(
            passed.is_none(),
            "ran at {timestamp:?} after finishing {passed:?}"
        );
        let mut tokens = self.input.take(context);
        let hash = self.input_hashes.entry(timestamp).or_default();
        *hash = tokens
            .iter()
            .fold(*hash, |hash, token| mix(hash, token.value));
        tokens.extend(self.held.remove(&timestamp).unwrap_or_default());
        if !context.is_complete() {
            self.held.insert(timestamp, tokens);
            return;
        }
        if tokens.len() > 3 {
            self.held.insert(timestamp, tokens.split_off(3));
            context.resume_next_round();
        } else {
            self.finished.push(timestamp);
        }
        let history_hash = (self.input_hashes.iter())
            .filter(|(earlier, _)| earlier.less_equal(&timestamp))
            .fold(1, |sum, (_, &hash)| mix(sum, hash));
        for Token { value, fuel } in tokens {
            let token = Token {
                value: mix(value, history_hash),
                fuel,
            };
            if token.value.is_multiple_of(5) && fuel > 0 && self.can_notify {
                let iteration = timestamp.iteration.next().next();
                let held = self
                    .held
                    .entry(Timestamp {
                        iteration,
                        ..timestamp
                    })
                    .or_default();
                held.push(Token {
                    fuel: fuel - 1,
                    ..token
                });
                context.notify_at(iteration);
            } else {
                self.output.send(token);
            }
        }
    }

    fn checkpoint(&mut self, iteration: Iteration, writer: &mut StateWriter<'_>) {
        let checkpoint_epoch = writer.epoch();
        for (timestamp, hash) in self
            .input_hashes
            .iter()
            .filter(|(at, _)| at.iteration == iteration)
        {
            assert!(
                timestamp.epoch <= checkpoint_epoch,
                "{timestamp:?} is past the checkpoint"
            );
            writer.table(0).set_encoded(&timestamp.epoch, Some(hash));
        }
    }

    fn restore(
        &mut self,
        iteration: Iteration,
        _: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        let timestamp = Timestamp {
            epoch: codec::decode(key)?,
            iteration,
        };
        self.input_hashes.insert(timestamp, codec::decode(value)?);
        Ok(())
    }
}

pub fn build_shape(shape: &Shape, stream: &Stream<Token>) -> Stream<Token> {
    build_nested_shape(shape, stream, false)
}

/// Builds `shape`. `can_notify` is true directly inside an unbounded loop.
fn build_nested_shape(shape: &Shape, stream: &Stream<Token>, can_notify: bool) -> Stream<Token> {
    let build_shape = |shape, stream: &Stream<Token>| build_nested_shape(shape, stream, can_notify);
    match shape {
        &Shape::Probe {
            is_eager,
            runs_every_epoch,
        } => {
            let mut builder = stream.scope().new_operator("probe");
            let input = builder.new_input(stream);
            let (output, result) = builder.new_output();
            if is_eager {
                builder.run_eagerly();
            }
            if runs_every_epoch {
                builder.run_every_epoch();
            }
            let (input_hashes, finished, held) = Default::default();
            builder.build(Probe {
                input,
                output,
                input_hashes,
                finished,
                can_notify,
                held,
            });
            result
        }
        Shape::Exchange => stream.exchange(|token| token.value),
        Shape::AllReduce => stream.all_reduce(|merged, token| {
            merged.value = merged.value.wrapping_add(token.value);
            merged.fuel = merged.fuel.min(token.fuel);
        }),
        Shape::Sequence(shapes) => shapes
            .iter()
            .fold(stream.clone(), |stream, shape| build_shape(shape, &stream)),
        Shape::Parallel(left, right) => {
            build_shape(left, &stream.filter(|token| token.value % 2 == 0)).concat(&build_shape(
                right,
                &stream.filter(|token| token.value % 2 == 1),
            ))
        }
        Shape::Loop(body) => {
            let inner = stream.scope().new_loop("loop");
            let (feedback, repeated) = inner.feedback();
            let result = build_nested_shape(body, &stream.enter(&inner).concat(&repeated), true);
            let repeats = |token: &Token| token.fuel > 0 && !(token.value >> 8).is_multiple_of(4);
            let advance = |token: Token| Token {
                value: mix(token.value, 1),
                fuel: token.fuel - 1,
            };
            feedback.connect(&result.filter(repeats).map(advance));
            result.filter(move |token| !repeats(token)).leave()
        }
    }
}

pub fn read_tokens(dataflow: &Dataflow) -> Stream<Token> {
    let to_token = |byte: u8| Token {
        value: mix(byte.into(), 7),
        fuel: byte % 8,
    };
    (dataflow.input()).flat_map(move |batch| batch.payload.into_iter().map(to_token))
}

pub fn output_sum(dataflow: &Dataflow, tokens: &Stream<Token>) {
    let values = tokens.map(|token| token.value);
    let sums = values.gather(|sum, value| *sum = sum.wrapping_add(value));
    dataflow.output(&sums.map(|sum| codec::encode(&sum)));
}
