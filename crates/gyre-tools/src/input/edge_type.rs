//! Gephi's column `Type`, which gives the direction of each row.
//!
//! Other tools use the same header for the name of a relation, such as `FOLLOWS`.

use super::fields::{Row, RowError, Separator, quote_excerpt};

pub(super) const TYPE_HEADER: &str = "type";

/// The starts of other words for `Undirected`, in lowercase letters.
const SYNONYM_PREFIXES: [&str; 9] = [
    "undir",
    "nondir",
    "notdir",
    "bidir",
    "mutual",
    "reciprocal",
    "symmetric",
    "twoway",
    "both",
];

/// The edit distance up to which a value is a misspelling of `Undirected`.
const MAX_EDIT_DISTANCE: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum EdgeType {
    Directed,
    Undirected,
}

fn parse_edge_type(field: &[u8]) -> Option<EdgeType> {
    if field.eq_ignore_ascii_case(b"directed") {
        return Some(EdgeType::Directed);
    }
    (field.eq_ignore_ascii_case(b"undirected")).then_some(EdgeType::Undirected)
}

fn resembles_undirected(field: &[u8]) -> bool {
    let letters = field.iter().filter(|byte| byte.is_ascii_alphabetic());
    let word = String::from_iter(letters.map(|byte| char::from(byte.to_ascii_lowercase())));
    SYNONYM_PREFIXES
        .iter()
        .any(|prefix| word.starts_with(prefix))
        || word.len().abs_diff("undirected".len()) <= MAX_EDIT_DISTANCE
            && strsim::osa_distance(&word, "undirected") <= MAX_EDIT_DISTANCE
}

#[derive(Clone, Copy)]
pub(super) struct TypeColumn {
    index: usize,
    /// The number of fields of the header, or else of the first row.
    field_count: usize,
    /// Whether the first rows have a direction in this column, so that it holds no relation names.
    has_directions: bool,
}

impl TypeColumn {
    /// Finds the column by its name in `headers`, which may be empty, or by its values in `sample`.
    pub fn detect(headers: &[String], sample: &[Vec<&[u8]>]) -> Option<Self> {
        let count_directions = |index: usize| {
            let fields = sample.iter().filter_map(|row| row.get(index));
            fields.filter_map(|field| parse_edge_type(field)).count()
        };
        // Under another header, a few such words may be labels.
        let holds_directions = |&index: &usize| match headers.get(index) {
            Some(_) => 2 * count_directions(index) > sample.len(),
            None => count_directions(index) > 0,
        };
        let named_index = headers.iter().position(|header| header == TYPE_HEADER);
        let field_count = match headers.len() {
            0 => sample[0].len(),
            header_count => header_count,
        };
        // Beside a column `Type`, directions in a later or unnamed column may have shifted there.
        let max_field_count = sample.iter().map(Vec::len).max()?;
        let index = (named_index.filter(|&index| count_directions(index) > 0))
            .or_else(|| (0..named_index.unwrap_or(max_field_count)).find(holds_directions))
            .or(named_index)?;
        Some(Self {
            index,
            field_count,
            has_directions: count_directions(index) > 0,
        })
    }

    pub fn is_undirected(self, separator: Separator, row: Row) -> bool {
        let field = separator.split_fields(row.text).nth(self.index);
        field.and_then(parse_edge_type) == Some(EdgeType::Undirected)
    }

    /// Refuses a `row` whose type is misspelled, or may have shifted to another column.
    pub fn check_row(self, separator: Separator, row: Row) -> Result<(), RowError> {
        let split_fields = || separator.split_fields(row.text);
        let field = split_fields().nth(self.index).unwrap_or_default();
        let edge_type = parse_edge_type(field);
        if edge_type.is_some() && split_fields().count() == self.field_count {
            return Ok(());
        }
        let opposite_type = match edge_type {
            Some(EdgeType::Undirected) => EdgeType::Directed,
            _ => EdgeType::Undirected,
        };
        let column = self.index + 1;
        if let Some(index) =
            split_fields().position(|it| parse_edge_type(it) == Some(opposite_type))
        {
            return Err(row.reject(format!(
                "\"{opposite_type:?}\" is in column {} while Type is column {column}; quote each field \
                 that is empty or holds a separator, and name only the column of directions Type",
                index + 1
            )));
        }
        if edge_type.is_none()
            && !field.is_empty()
            && (self.has_directions || resembles_undirected(field))
        {
            return Err(row.reject(format!(
                "the edge type in column {column} must be Directed or Undirected, got {}; correct it, \
                 or delete the column if every row is directed",
                quote_excerpt(field)
            )));
        }
        Ok(())
    }
}
