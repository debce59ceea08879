//! Gephi's column `Type`, which declares the direction of each row. Other tools use that name for a
//! relation, such as `FOLLOWS`.

use crate::input::columns::normalize_name;
use crate::input::quote_excerpt;

const TYPE_NAMES: [&str; 3] = ["type", "edgetype", "direction"];

/// The starts of values that state a direction in other words, and so are not relations.
const DIRECTION_PREFIXES: &str =
    "undir nondir notdir bidir mixed mutual reciprocal symmetric twoway bothway";

/// Returns whether `field` says undirected, if it is a direction. `DIRECTED` is a relation, as `ACTED_IN` is.
fn parse_direction(field: &[u8]) -> Option<bool> {
    match field {
        b"Directed" | b"directed" => Some(false),
        _ => field.eq_ignore_ascii_case(b"undirected").then_some(true),
    }
}

pub(super) fn is_type_name(name: &str) -> bool {
    TYPE_NAMES.contains(&name)
}

fn is_direction(field: &[u8]) -> bool {
    parse_direction(field).is_some()
}

fn is_relation(field: &[u8]) -> bool {
    let word = normalize_name(field);
    !(DIRECTION_PREFIXES
        .split(' ')
        .any(|prefix| word.starts_with(prefix))
        || word == "both"
        || word.starts_with('u') && strsim::osa_distance(&word, "undirected") <= 2)
}

/// The columns that the header names as edge types.
#[derive(Default)]
pub(super) struct TypeColumns {
    pub indexes: Vec<usize>,
    /// Whether the first rows have a direction there, which rules out relations.
    has_directions: bool,
}

impl TypeColumns {
    pub fn new(names: &[String], sample: &[Vec<&[u8]>]) -> Self {
        let mut columns = Self::default();
        for index in (0..names.len()).filter(|&index| is_type_name(&names[index])) {
            columns.add_column(index, sample.iter().map(|fields| fields[index]));
        }
        columns
    }

    /// Adds the column at `index`, whose first values are `sample`.
    pub fn add_column<'a>(&mut self, index: usize, mut sample: impl Iterator<Item = &'a [u8]>) {
        self.indexes.push(index);
        self.has_directions |= sample.any(is_direction);
    }

    /// Returns whether the row with `fields` is undirected, if it declares a direction.
    pub fn read_direction(&self, fields: &[&[u8]]) -> Result<Option<bool>, String> {
        let refuse = |index: usize, cause: &str| {
            let (value, number) = (quote_excerpt(fields[index]), index + 1);
            Err(format!(
                "{value} in column {number} {cause}, or pass --directed or --undirected"
            ))
        };
        let mut direction = None;
        for &index in &self.indexes {
            let field = fields.get(index).copied().unwrap_or_default();
            let is_directed = self.has_directions && field.eq_ignore_ascii_case(b"directed");
            match parse_direction(field).or(is_directed.then_some(false)) {
                Some(is_undirected) if direction == Some(!is_undirected) => {
                    return refuse(index, "contradicts another edge type; rename one column");
                }
                Some(is_undirected) => direction = Some(is_undirected),
                None if field.is_empty() || !self.has_directions && is_relation(field) => {}
                None => return refuse(index, "must be Directed or Undirected; correct it"),
            }
        }
        match fields.iter().position(|field| is_direction(field)) {
            Some(index) if direction.is_none() => {
                refuse(index, "may be an edge type; put it under the header Type")
            }
            _ => Ok(direction),
        }
    }
}
