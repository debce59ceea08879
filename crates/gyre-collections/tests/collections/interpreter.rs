//! A language of programs over pairs, and its from-scratch evaluation.

use gyre_collections::{Diff, consolidate};

use crate::fixture::{Multiset, Pair};

/// All numbers stay below this bound, so that keys collide often.
pub const BOUND: u8 = 5;

#[derive(Clone, Debug)]
pub enum Program {
    /// The variable of the innermost loop, or the input outside all loops.
    Variable,
    /// The initial value of the innermost loop, or the input.
    Initial,
    Unary(Unary, Box<Program>),
    Concat(Box<Program>, Box<Program>),
    Join(Box<Program>, Box<Program>),
    Antijoin(Box<Program>, Box<Program>),
    /// Applies the body to the initial value the given number of times.
    Iterate(u32, Box<Program>, Box<Program>),
}

#[derive(Clone, Copy, Debug)]
pub enum Unary {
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
    /// Reads all values of a key.
    Checksum,
    /// Joins with the one arrangement of the input that all scopes share.
    JoinInput,
    /// Joins with the arrangement of [`Program::Initial`] in the enclosing scope.
    JoinInitial,
    /// Joins an arrangement with itself.
    JoinSelf,
}

pub fn permute((key, value): Pair) -> Pair {
    (value, (2 * key + 1) % BOUND)
}

pub fn is_selected(&(key, value): &Pair) -> bool {
    (key + value) % 3 != 0
}

pub fn reduce_modulo(number: Diff) -> u8 {
    number.rem_euclid(BOUND.into()) as u8
}

pub fn compute_checksum(values: impl Iterator<Item = (u8, Diff)>) -> u8 {
    values.fold(0, |checksum, (value, count)| {
        (3 * checksum + value + reduce_modulo(count)) % BOUND
    })
}

#[derive(Clone, Copy)]
pub struct Bindings<'a> {
    pub input: &'a Multiset<Pair>,
    pub initial: &'a Multiset<Pair>,
    pub variable: &'a Multiset<Pair>,
}

pub fn interpret(program: &Program, bindings: Bindings<'_>) -> Multiset<Pair> {
    let evaluate = |program| interpret(program, bindings);
    let mut result = match program {
        Program::Variable => bindings.variable.clone(),
        Program::Initial => bindings.initial.clone(),
        Program::Unary(operator, operand) => apply_unary(*operator, evaluate(operand), bindings),
        Program::Concat(left, right) => [evaluate(left), evaluate(right)].concat(),
        Program::Join(left, right) => join(&evaluate(left), &evaluate(right)),
        Program::Antijoin(left, right) => {
            let (mut pairs, right) = (evaluate(left), evaluate(right));
            pairs.retain(|&((key, _), _)| sum_key(&right, key, |_| 1) <= 0);
            pairs
        }
        Program::Iterate(iteration_count, initial, body) => {
            let initial = evaluate(initial);
            (0..*iteration_count).fold(initial.clone(), |variable, _| {
                let bindings = Bindings {
                    initial: &initial,
                    variable: &variable,
                    ..bindings
                };
                interpret(body, bindings)
            })
        }
    };
    consolidate(&mut result);
    result
}

fn apply_unary(operator: Unary, pairs: Multiset<Pair>, bindings: Bindings<'_>) -> Multiset<Pair> {
    let groups = pairs.chunk_by(|left, right| left.0.0 == right.0.0);
    let sum_keys = |weight: fn(u8) -> Diff| {
        let sums = (0..BOUND).map(|key| (key, sum_key(&pairs, key, weight)));
        (sums.filter(|&(_, sum)| sum != 0))
            .map(|(key, sum)| ((key, reduce_modulo(sum)), 1))
            .collect()
    };
    let updates = pairs.iter().copied();
    match operator {
        Unary::Permute => updates.map(|(pair, diff)| (permute(pair), diff)).collect(),
        Unary::Filter => updates.filter(|(pair, _)| is_selected(pair)).collect(),
        Unary::Negate => (updates.map(|(pair, diff)| (pair, diff.wrapping_neg()))).collect(),
        Unary::Consolidate => pairs,
        Unary::Distinct => (updates.map(|(pair, diff)| (pair, Diff::from(diff > 0)))).collect(),
        Unary::Count => sum_keys(|_| 1),
        Unary::Sum => sum_keys(Diff::from),
        Unary::Min => groups.flat_map(|group| take_least(group, 1)).collect(),
        Unary::TopKPerKey => groups.flat_map(|group| take_least(group, 2)).collect(),
        Unary::TopK => take_least(&pairs, 3),
        Unary::Checksum => groups
            .map(|group| {
                let values = group.iter().map(|&((_, value), count)| (value, count));
                ((group[0].0.0, compute_checksum(values)), 1)
            })
            .collect(),
        Unary::JoinInput => join(&pairs, bindings.input),
        Unary::JoinInitial => join(&pairs, bindings.initial),
        Unary::JoinSelf => join(&pairs, &pairs),
    }
}

pub fn take_least<T: Clone>(sorted: &[(T, Diff)], limit: usize) -> Multiset<T> {
    let repeat = |(record, count): &(T, Diff)| {
        std::iter::repeat_n((record.clone(), 1), usize::try_from(*count).unwrap_or(0))
    };
    sorted.iter().flat_map(repeat).take(limit).collect()
}

fn sum_key(pairs: &Multiset<Pair>, key: u8, weight: fn(u8) -> Diff) -> Diff {
    (pairs.iter().filter(|(pair, _)| pair.0 == key))
        .map(|&((_, value), count)| weight(value).wrapping_mul(count))
        .fold(0, Diff::wrapping_add)
}

fn join(left: &Multiset<Pair>, right: &Multiset<Pair>) -> Multiset<Pair> {
    let mut result = Vec::new();
    for &((key, left_value), left_count) in left {
        for &((_, right_value), right_count) in right.iter().filter(|(pair, _)| pair.0 == key) {
            let count = left_count.wrapping_mul(right_count);
            result.push(((right_value, left_value), count));
        }
    }
    result
}
