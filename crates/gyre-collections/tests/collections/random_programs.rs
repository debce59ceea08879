//! Random programs with up to three nested loops, whose bodies need not be monotone or converge.

use gyre_collections::{Arrangement, Collection, Diff, Keyed, Nested, Root, Time};
use proptest::prelude::*;

use crate::fixture::{Multiset, Pair, assert_matches_reference, generate_epochs};
use crate::interpreter::{
    BOUND, Bindings, Program, Unary, compute_checksum, interpret, is_selected, permute,
    reduce_modulo,
};

struct Collections<L: Level> {
    input: Arrangement<u8, u8, L, Root>,
    initial: Arrangement<u8, u8, L, L::Outer>,
    variable: Collection<Pair, L>,
}

/// A scope of a generated program. The trait bounds the recursion of types.
trait Level: Time {
    type Outer: Time;

    fn build_loop(
        iteration_count: u32,
        initial: Collection<Pair, Self>,
        body: &Program,
        input: &Arrangement<u8, u8, Self, Root>,
    ) -> Collection<Pair, Self>;
}

macro_rules! implement_level {
    ($level:ty, $outer:ty) => {
        impl Level for $level {
            type Outer = $outer;

            fn build_loop(
                iteration_count: u32,
                initial: Collection<Pair, Self>,
                body: &Program,
                input: &Arrangement<u8, u8, Self, Root>,
            ) -> Collection<Pair, Self> {
                initial.iterate_times("loop", iteration_count, |scope, variable| {
                    let collections = Collections {
                        input: input.enter(scope),
                        initial: initial.arrange().enter(scope),
                        variable: variable.clone(),
                    };
                    build(body, &collections)
                })
            }
        }
    };
}

implement_level!(Root, Root);
implement_level!(Nested, Root);
implement_level!(Nested<Nested>, Nested);

impl Level for Nested<Nested<Nested>> {
    type Outer = Nested<Nested>;

    fn build_loop(
        _: u32,
        _: Collection<Pair, Self>,
        _: &Program,
        _: &Arrangement<u8, u8, Self, Root>,
    ) -> Collection<Pair, Self> {
        unreachable!("generate_program nests at most three loops")
    }
}

fn swap_values(_: &u8, &left: &u8, &right: &u8) -> Pair {
    (right, left)
}

fn build<L: Level>(program: &Program, collections: &Collections<L>) -> Collection<Pair, L> {
    let build = |program| build(program, collections);
    match program {
        Program::Variable => collections.variable.clone(),
        Program::Initial => collections.initial.clone().into_collection(),
        Program::Unary(operator, operand) => build_unary(*operator, build(operand), collections),
        Program::Concat(left, right) => build(left).concat(&build(right)),
        Program::Join(left, right) => build(left).join_map(&build(right), swap_values),
        Program::Antijoin(left, right) => build(left).antijoin(&build(right).keys().distinct()),
        Program::Iterate(iteration_count, initial, body) => {
            L::build_loop(*iteration_count, build(initial), body, &collections.input)
        }
    }
}

fn build_unary<L: Level>(
    operator: Unary,
    pairs: Collection<Pair, L>,
    collections: &Collections<L>,
) -> Collection<Pair, L> {
    match operator {
        Unary::Permute => pairs.map(permute),
        Unary::Filter => pairs.filter(is_selected),
        Unary::Negate => pairs.negate(),
        Unary::Consolidate => pairs.consolidate(),
        Unary::Distinct => pairs.distinct(),
        Unary::Count => pairs.keys().count().map_values(reduce_modulo),
        Unary::Sum => pairs.map_values(Diff::from).sum().map_values(reduce_modulo),
        Unary::Min => pairs.min().into_collection(),
        Unary::TopKPerKey => pairs.top_k_per_key(2).into_collection(),
        Unary::TopK => pairs.top_k(3),
        Unary::Checksum => {
            let checksums = pairs.reduce(|_, values, output| {
                let values = values.map(|(&value, count)| (value, count));
                output.push((compute_checksum(values), 1));
            });
            checksums.into_collection()
        }
        Unary::JoinInput => pairs.join_map(&collections.input, swap_values),
        Unary::JoinInitial => pairs.join_map(&collections.initial, swap_values),
        Unary::JoinSelf => {
            let pairs = pairs.arrange();
            pairs.join_map(&pairs, swap_values)
        }
    }
}

fn generate_program(loop_depth: u32) -> BoxedStrategy<Program> {
    use Unary::*;
    let mut leaf = prop_oneof![3 => Just(Program::Variable), 1 => Just(Program::Initial)].boxed();
    if loop_depth > 0 {
        let parts = (0..5_u32, leaf.clone(), generate_program(loop_depth - 1));
        let iterate = parts.prop_map(|(iteration_count, initial, body)| {
            Program::Iterate(iteration_count, initial.into(), body.into())
        });
        leaf = prop_oneof![1 => leaf, 2 => iterate].boxed();
    }
    let operators = vec![
        Permute,
        Permute,
        Filter,
        Negate,
        Consolidate,
        Distinct,
        Count,
        Sum,
        Min,
        TopKPerKey,
        TopK,
        Checksum,
        JoinInput,
        JoinInitial,
        JoinSelf,
    ];
    let compose = move |operand: BoxedStrategy<Program>| {
        let operand = operand.prop_map(Box::new);
        let unary = (prop::sample::select(operators.clone()), operand.clone());
        let binary = (operand.clone(), operand);
        prop_oneof![
            6 => unary.prop_map(|(operator, operand)| Program::Unary(operator, operand)),
            2 => binary.clone().prop_map(|(left, right)| Program::Concat(left, right)),
            1 => binary.clone().prop_map(|(left, right)| Program::Join(left, right)),
            1 => binary.prop_map(|(left, right)| Program::Antijoin(left, right)),
        ]
    };
    leaf.prop_recursive(3, 8, 1, compose).boxed()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn random_programs_match_the_interpreter(
        program in (1..=3_u32).prop_flat_map(generate_program),
        epochs in generate_epochs(BOUND),
        seed: u64,
    ) {
        let built = program.clone();
        let incremental = move |variable: Collection<Pair>| {
            let input = variable.arrange();
            build(&built, &Collections { initial: input.clone(), input, variable })
        };
        let reference = |input: &Multiset<Pair>| {
            interpret(&program, Bindings { input, initial: input, variable: input })
        };
        assert_matches_reference(incremental, reference, &epochs, seed);
    }
}
