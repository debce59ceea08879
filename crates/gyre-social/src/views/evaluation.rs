//! Evaluates a condition for many accounts at once, in the narrowest integers that cannot overflow.

use std::ops::{BitAnd, BitOr};

use gyre_model::{BinaryOperator, Column, Expression};

use crate::rank::processor::run_optimized;

pub(super) const CHUNK_LENGTH: usize = 256;

/// A set of bits for each account of a chunk.
type Masks = [u16; CHUNK_LENGTH];

/// The values of some accounts.
pub(super) struct AccountChunk {
    /// Indexed by [`Column`].
    columns: [[u64; CHUNK_LENGTH]; 3],
    /// An upper bound of each column.
    bounds: [u64; 3],
}

impl AccountChunk {
    pub fn new() -> Self {
        Self {
            columns: [[0; CHUNK_LENGTH]; 3],
            bounds: [0; 3],
        }
    }

    /// Sets the first elements of `column` to `values`, and the others to 0.
    #[inline]
    pub fn fill_column(&mut self, column: Column, values: impl ExactSizeIterator<Item = u64>) {
        let (elements, padding) = self.columns[column as usize].split_at_mut(values.len());
        let mut bound = 0;
        for (element, value) in elements.iter_mut().zip(values) {
            (*element, bound) = (value, bound | value);
        }
        padding.fill(0);
        self.bounds[column as usize] = bound;
    }

    #[inline]
    pub fn sum_degrees(&self, position: usize) -> u64 {
        self.columns[Column::InDegree as usize][position]
            + self.columns[Column::OutDegree as usize][position]
    }

    /// Sets bit `bit` in the element of `masks` of each account that satisfies `condition`.
    pub fn mark_matches(&self, condition: &Expression, bit: usize, masks: &mut Masks) {
        let mut greatest_bound = 0;
        self.compute_bound(condition, &mut greatest_bound);
        match greatest_bound {
            ..=0x7fff_ffff => self.mark_with::<i32>(condition, bit, masks),
            0x8000_0000..=0x7fff_ffff_ffff_ffff => self.mark_with::<i64>(condition, bit, masks),
            _ => self.mark_with::<i128>(condition, bit, masks),
        }
    }

    /// Returns an upper bound of the magnitude of `expression`, and raises `greatest_bound` to those of all its parts.
    fn compute_bound(&self, expression: &Expression, greatest_bound: &mut u128) -> u128 {
        let bound = match expression {
            Expression::Integer(value) => value.unsigned_abs(),
            Expression::Column(column) => self.bounds[*column as usize].into(),
            Expression::Not(operand) => self.compute_bound(operand, greatest_bound),
            Expression::Binary(operator, operands) => {
                let [left, right] = (operands.each_ref())
                    .map(|operand| self.compute_bound(operand, greatest_bound));
                match operator {
                    BinaryOperator::Multiply => left.saturating_mul(right),
                    _ if operator.is_arithmetic() => left.saturating_add(right),
                    _ => 1,
                }
            }
        };
        *greatest_bound = bound.max(*greatest_bound);
        bound
    }

    fn mark_with<T: Integer>(&self, condition: &Expression, bit: usize, masks: &mut Masks) {
        let mut values = [T::from(false); CHUNK_LENGTH];
        self.evaluate_into(condition, &mut values);
        update_elements(masks, &values, |mask, value| {
            mask | u16::from(value == T::from(true)) << bit
        });
    }

    /// Fills `values` with those of `expression`. A truth value is 0 or 1.
    fn evaluate_into<T: Integer>(&self, expression: &Expression, values: &mut [T; CHUNK_LENGTH]) {
        match expression {
            Expression::Integer(value) => *values = [T::from_wide(*value); _],
            Expression::Column(column) => {
                let column = &self.columns[*column as usize];
                update_elements(values, column, |_, source| T::from_wide(source.into()));
            }
            Expression::Not(operand) => {
                self.evaluate_into(operand, values);
                apply_operator(BinaryOperator::Equal, values, &[T::from(false); _]);
            }
            Expression::Binary(operator, operands) => {
                self.evaluate_into(&operands[0], values);
                if let Expression::Integer(value) = operands[1] {
                    return apply_operator(*operator, values, &[T::from_wide(value); _]);
                }
                let mut right_values = [T::from(false); _];
                self.evaluate_into(&operands[1], &mut right_values);
                apply_operator(*operator, values, &right_values);
            }
        }
    }
}

/// Replaces each of `values` by `apply` of it and the element of `others`, with vector instructions.
#[inline(always)]
fn update_elements<T: Copy, U: Copy, V: Into<T>>(
    values: &mut [T; CHUNK_LENGTH],
    others: &[U; CHUNK_LENGTH],
    apply: impl Fn(T, U) -> V,
) {
    run_optimized(
        #[inline(always)]
        || {
            for index in 0..CHUNK_LENGTH {
                values[index] = apply(values[index], others[index]).into();
            }
        },
    );
}

/// Replaces each of `values` by the result of `operator` for it and the element of `others`.
fn apply_operator<T: Integer>(
    operator: BinaryOperator,
    values: &mut [T; CHUNK_LENGTH],
    others: &[T; CHUNK_LENGTH],
) {
    match operator {
        BinaryOperator::Or => update_elements(values, others, T::bitor),
        BinaryOperator::And => update_elements(values, others, T::bitand),
        BinaryOperator::Equal => update_elements(values, others, |left, right| left == right),
        BinaryOperator::NotEqual => update_elements(values, others, |left, right| left != right),
        BinaryOperator::Less => update_elements(values, others, |left, right| left < right),
        BinaryOperator::LessOrEqual => update_elements(values, others, |left, right| left <= right),
        BinaryOperator::Greater => update_elements(values, others, |left, right| left > right),
        BinaryOperator::GreaterOrEqual => {
            update_elements(values, others, |left, right| left >= right)
        }
        BinaryOperator::Add => update_elements(values, others, T::add),
        BinaryOperator::Subtract => update_elements(values, others, T::subtract),
        BinaryOperator::Multiply => update_elements(values, others, T::multiply),
    }
}

/// Only `i128` saturates, because the others are used within their range.
trait Integer: Copy + Ord + From<bool> + BitAnd<Output = Self> + BitOr<Output = Self> {
    fn from_wide(value: i128) -> Self;
    fn add(self, other: Self) -> Self;
    fn subtract(self, other: Self) -> Self;
    fn multiply(self, other: Self) -> Self;
}

macro_rules! implement_integer {
    ($type:ty, $add:ident, $subtract:ident, $multiply:ident) => {
        impl Integer for $type {
            fn from_wide(value: i128) -> Self {
                value as Self
            }

            fn add(self, other: Self) -> Self {
                self.$add(other)
            }

            fn subtract(self, other: Self) -> Self {
                self.$subtract(other)
            }

            fn multiply(self, other: Self) -> Self {
                self.$multiply(other)
            }
        }
    };
}

implement_integer!(i32, wrapping_add, wrapping_sub, wrapping_mul);
implement_integer!(i64, wrapping_add, wrapping_sub, wrapping_mul);
implement_integer!(i128, saturating_add, saturating_sub, saturating_mul);

#[cfg(test)]
mod tests {
    use gyre_model::parse_condition;
    use gyre_reference::satisfies_condition;
    use rand::prelude::*;

    use super::*;

    fn generate_number(random: &mut StdRng, depth: u32) -> String {
        match random.random_range(0..if depth == 0 { 2 } else { 5 }) {
            0 => {
                (random.random::<u128>() >> random.random_range(1..128) >> (depth * 30)).to_string()
            }
            1 => ["in_degree", "out_degree", "rank_units"][random.random_range(0..3)].to_owned(),
            kind => {
                let [left, right] = [(); 2].map(|()| generate_number(random, depth - 1));
                format!("({left} {} {right})", ["+", "-", "*"][kind - 2])
            }
        }
    }

    #[test]
    fn every_integer_width_agrees_with_the_reference() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let [first, second] = [(); 2].map(|()| {
                let [left, right] = [(); 2].map(|()| generate_number(&mut random, 2));
                let operator = ["=", "<>", "<", "<=", ">", ">="][random.random_range(0..6)];
                format!("{left} {operator} {right}")
            });
            let text = format!(
                "{first} {} {second}",
                ["and", "or not"][random.random_range(0..2)]
            );
            let (condition, shift) = (parse_condition(&text).unwrap(), random.random_range(0..64));
            let rows =
                [(); 4].map(|()| [32, 32, 0].map(|it| random.random::<u64>() >> shift.max(it)));
            let (mut chunk, mut masks) = (AccountChunk::new(), [0; CHUNK_LENGTH]);
            for column in [Column::InDegree, Column::OutDegree, Column::RankUnits] {
                chunk.fill_column(column, rows.iter().map(|row| row[column as usize]));
            }
            chunk.mark_matches(&condition, 3, &mut masks);
            let expected = rows.map(|row| u16::from(satisfies_condition(&condition, row)) << 3);
            assert_eq!(masks[..4], expected, "{text} for {rows:?}");
        }
    }
}
