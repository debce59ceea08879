//! The parser of a view's `where`.

use std::iter::Peekable;
use std::vec::IntoIter;

const MAX_CONDITION_BYTES: usize = 1024;

/// The most operators and opening parentheses. It bounds the recursion and the time per account.
const MAX_OPERATOR_COUNT: usize = 64;

const NOT_PRECEDENCE: u8 = 3;
const COMPARISON_PRECEDENCE: u8 = 4;
const SIGN_PRECEDENCE: u8 = 7;

/// A value of an account at the end of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    /// The number of followers.
    InDegree,
    /// The number of followed accounts.
    OutDegree,
    /// The exact integer rank.
    RankUnits,
}

/// An operator with two operands. Arithmetic is that of saturating `i128`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant has the name of its operation")]
pub enum BinaryOperator {
    Or,
    And,
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    Add,
    Subtract,
    Multiply,
}

impl BinaryOperator {
    /// Returns the operator that `text` spells, and its precedence.
    fn parse_token(text: &str) -> Option<(Self, u8)> {
        Some(match text {
            "or" => (Self::Or, 1),
            "and" => (Self::And, 2),
            "=" => (Self::Equal, COMPARISON_PRECEDENCE),
            "<>" | "!=" => (Self::NotEqual, COMPARISON_PRECEDENCE),
            "<" => (Self::Less, COMPARISON_PRECEDENCE),
            "<=" => (Self::LessOrEqual, COMPARISON_PRECEDENCE),
            ">" => (Self::Greater, COMPARISON_PRECEDENCE),
            ">=" => (Self::GreaterOrEqual, COMPARISON_PRECEDENCE),
            "+" => (Self::Add, 5),
            "-" => (Self::Subtract, 5),
            "*" => (Self::Multiply, 6),
            _ => return None,
        })
    }

    /// Returns whether the result is a number instead of a truth value.
    pub fn is_arithmetic(self) -> bool {
        matches!(self, Self::Add | Self::Subtract | Self::Multiply)
    }
}

/// A type-checked expression. `-x` is `0 - x`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Expression {
    /// A literal, which is not negative.
    Integer(i128),
    /// A value of the account.
    Column(Column),
    /// The negation of a condition.
    Not(Box<Self>),
    /// An operator, with its left and its right operand.
    Binary(BinaryOperator, Box<[Self; 2]>),
}

impl Expression {
    /// Returns whether the value depends on `column`.
    pub fn reads_column(&self, column: Column) -> bool {
        match self {
            Self::Integer(_) => false,
            Self::Column(other) => *other == column,
            Self::Not(operand) => operand.reads_column(column),
            Self::Binary(_, operands) => {
                (operands.iter()).any(|operand| operand.reads_column(column))
            }
        }
    }

    fn is_condition(&self) -> bool {
        match self {
            Self::Integer(_) | Self::Column(_) => false,
            Self::Not(_) => true,
            Self::Binary(operator, _) => !operator.is_arithmetic(),
        }
    }
}

/// Why a `where` is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("where is invalid at position {position}: {reason}")]
pub struct ConditionError {
    /// The number of the first invalid character, from 1.
    pub position: usize,
    /// What is expected there.
    pub reason: String,
}

/// A word in lower case or an operator. The last token is empty.
struct Token {
    position: usize,
    text: String,
}

impl Token {
    fn reject(&self, expectation: &str) -> ConditionError {
        let reason = match self.text.as_str() {
            "" => format!("expected {expectation}, got the end"),
            text => format!("expected {expectation}, got {text:?}"),
        };
        let position = self.position;
        ConditionError { position, reason }
    }
}

fn split_tokens(text: &str) -> Vec<Token> {
    let is_word_part = |character: &char| character.is_alphanumeric() || "_.".contains(*character);
    let (mut characters, mut tokens) = (text.chars().zip(1..).peekable(), Vec::new());
    while let Some((first, position)) = characters.next() {
        let mut text = String::from(first);
        // SQL starts a comment with `--`, so that is one invalid token instead of two signs.
        let is_continued = |text: &str, next: char| match is_word_part(&first) {
            true => is_word_part(&next),
            false => ["<=", ">=", "<>", "!=", "==", "--"].contains(&&*format!("{text}{next}")),
        };
        while let Some((next, _)) = characters.next_if(|&(next, _)| is_continued(&text, next)) {
            text.push(next);
        }
        text.make_ascii_lowercase();
        tokens.extend((!first.is_whitespace()).then_some(Token { position, text }));
    }
    tokens.push(Token {
        position: text.chars().count() + 1,
        text: String::new(),
    });
    tokens
}

struct Parser {
    tokens: Peekable<IntoIter<Token>>,
    operator_count: usize,
}

impl Parser {
    fn peek_token(&mut self) -> &Token {
        (self.tokens.peek()).expect("parsing ends at the empty token")
    }

    fn take_operator(&mut self) -> Result<(), ConditionError> {
        self.operator_count += 1;
        if self.operator_count > MAX_OPERATOR_COUNT {
            let expectation = format!("at most {MAX_OPERATOR_COUNT} operators and parentheses");
            return Err(self.peek_token().reject(&expectation));
        }
        self.tokens.next();
        Ok(())
    }

    fn parse_typed(
        &mut self,
        min_precedence: u8,
        is_condition: bool,
    ) -> Result<Expression, ConditionError> {
        let position = self.peek_token().position;
        check_type(
            self.parse_expression(min_precedence)?,
            is_condition,
            position,
        )
    }

    /// Parses operators of at least `min_precedence`, which associate to the left.
    fn parse_expression(&mut self, min_precedence: u8) -> Result<Expression, ConditionError> {
        let position = self.peek_token().position;
        let mut left = self.parse_operand()?;
        while let Some((operator, precedence)) =
            BinaryOperator::parse_token(&self.peek_token().text)
            && precedence >= min_precedence
        {
            self.take_operator()?;
            let is_logical = precedence < NOT_PRECEDENCE;
            let operands = [
                check_type(left, is_logical, position)?,
                self.parse_typed(precedence + 1, is_logical)?,
            ];
            left = Expression::Binary(operator, Box::new(operands));
        }
        // Otherwise `in_degree / 2 > 1` would be reported as a number that is no condition.
        let token = self.peek_token();
        match token.text.as_str() {
            "" | ")" => Ok(left),
            text if BinaryOperator::parse_token(text).is_some() => Ok(left),
            _ => Err(token.reject("and, or, =, <>, <, <=, >, >=, +, - or *")),
        }
    }

    fn parse_operand(&mut self) -> Result<Expression, ConditionError> {
        let token = self.peek_token();
        let leaf = match token.text.as_str() {
            "in_degree" => Expression::Column(Column::InDegree),
            "out_degree" => Expression::Column(Column::OutDegree),
            "rank_units" => Expression::Column(Column::RankUnits),
            "not" => {
                self.take_operator()?;
                let operand = self.parse_typed(NOT_PRECEDENCE, true)?;
                return Ok(Expression::Not(Box::new(operand)));
            }
            sign @ ("+" | "-") => {
                let (operator, _) =
                    BinaryOperator::parse_token(sign).expect("a sign is an operator");
                self.take_operator()?;
                let operand = self.parse_typed(SIGN_PRECEDENCE, false)?;
                let operands = Box::new([Expression::Integer(0), operand]);
                return Ok(Expression::Binary(operator, operands));
            }
            "(" => {
                self.take_operator()?;
                let inner = self.parse_expression(0)?;
                if self.peek_token().text != ")" {
                    return Err(self.peek_token().reject("\")\""));
                }
                inner
            }
            text if text.starts_with(|first: char| first.is_ascii_digit()) => Expression::Integer(
                (text.parse()).map_err(|_| token.reject("a decimal integer below 2^127"))?,
            ),
            _ => return Err(token.reject("in_degree, out_degree, rank_units or an integer")),
        };
        self.tokens.next();
        Ok(leaf)
    }
}

/// Returns `expression`, which starts at `position`, if it is a condition exactly if `is_condition`.
fn check_type(
    expression: Expression,
    is_condition: bool,
    position: usize,
) -> Result<Expression, ConditionError> {
    let reason = match (is_condition, expression.is_condition()) {
        (true, false) => "expected a condition such as in_degree > 0, got a number",
        (false, true) => "expected a number, got a condition",
        _ => return Ok(expression),
    };
    let reason = reason.to_owned();
    Err(ConditionError { position, reason })
}

/// Parses `text` with SQL's syntax and precedence.
///
/// # Errors
///
/// Fails if `text` is no condition, or has over 1,024 bytes or 64 operators and parentheses.
pub fn parse_condition(text: &str) -> Result<Expression, ConditionError> {
    if text.len() > MAX_CONDITION_BYTES {
        let valid_prefix = &text[..text.floor_char_boundary(MAX_CONDITION_BYTES)];
        return Err(ConditionError {
            position: valid_prefix.chars().count() + 1,
            reason: format!(
                "expected at most {MAX_CONDITION_BYTES} bytes, got {}",
                text.len()
            ),
        });
    }
    let mut parser = Parser {
        tokens: split_tokens(text).into_iter().peekable(),
        operator_count: 0,
    };
    let condition = parser.parse_typed(0, true)?;
    match parser.peek_token() {
        token if token.text.is_empty() => Ok(condition),
        token => Err(token.reject("an operator or the end")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn precedence_and_associativity_are_those_of_sql() {
        for (text, parenthesized) in [
            ("1<2 OR 3<4 And 5<6", "(1<2) or ((3<4) and (5<6))"),
            ("not 1<2 and not not 3=4", "(not(1<2)) and (not(not(3=4)))"),
            ("1-2-3*-4*5 != +6", "((1-2)-((3*(0-4))*5)) <> (0+6)"),
            ("IN_DEGREE\n>=\t- -1", "in_degree >= 0-(0-1)"),
        ] {
            let expected = parse_condition(parenthesized).unwrap();
            assert_eq!(parse_condition(text), Ok(expected), "{text}");
        }
    }

    #[test]
    fn error_names_the_position_of_the_cause() {
        for (text, position, reason) in [
            ("", 1, "got the end"),
            ("in_degree", 1, "got a number"),
            ("in_degree >", 12, "got the end"),
            ("in_degree / 2 > 1", 11, "got \"/\""),
            ("in_degree == 1", 11, "got \"==\""),
            ("followers > 1", 1, "got \"followers\""),
            ("1 < 2 and rank_units < 0.5", 24, "integer"),
            ("1 < 2 and 3", 11, "got a number"),
            ("1 < in_degree < 5", 1, "got a condition"),
            ("(1 < 2", 7, "expected \")\""),
            ("1 < 2)", 6, "got \")\""),
            ("1 --1 < 2", 3, "got \"--\""),
            ("1 < 2; drop", 6, "got \";\""),
            ("é < 2", 1, "got \"é\""),
            (&format!("{} > 0", i128::MAX as u128 + 1), 1, "2^127"),
            (&"(".repeat(1000), 65, "at most 64"),
            (&"é".repeat(1000), 513, "at most 1024 bytes"),
        ] {
            let error = parse_condition(text).unwrap_err();
            assert_eq!(error.position, position, "{text}: {error}");
            assert!(error.reason.contains(reason), "{text}: {error}");
        }
    }
}
