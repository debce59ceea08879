//! Gephi's column `Type`, which gives the direction of each row.
//!
//! Only a header makes a column the type column; values never do. `Undirected` in any other column
//! is refused, unless that column has its own header and holds mostly other text. Other tools use
//! the header `Type` for the name of a relation, such as `FOLLOWS`.

use super::fields::{Row, RowError, Separator, is_numeric, quote_excerpt};

/// The normalized headers of the type column.
pub(super) const TYPE_HEADERS: [&str; 3] = ["type", "edgetype", "direction"];

/// The starts of other words for `Undirected`, in lowercase letters.
const SYNONYM_PREFIXES: [&str; 4] = ["undir", "nondir", "notdir", "bidir"];

const SYNONYMS: [&str; 6] = [
    "mutual",
    "reciprocal",
    "symmetric",
    "twoway",
    "both",
    "bothways",
];

const MONTHS: &str =
    "january february march april may june july august september october november december";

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

/// A date or a time has digits, and either no more letters than those or the name of a month.
fn may_be_date(field: &[u8]) -> bool {
    let text = String::from_utf8_lossy(field).to_lowercase();
    let letter_count = text.chars().filter(|it| it.is_alphabetic()).count();
    let digit_count = text.chars().filter(char::is_ascii_digit).count();
    let is_month = |word: &str| word.len() >= 3 && MONTHS.split(' ').any(|it| it.starts_with(word));
    digit_count > 0
        && (digit_count >= letter_count || text.split(|it: char| !it.is_alphabetic()).any(is_month))
}

/// `DIRECTED` is also the name of a relation, beside `ACTED_IN`.
fn is_direction(field: &[u8]) -> bool {
    parse_edge_type(field).is_some() && field != b"DIRECTED"
}

/// Returns the letters of `field` in lowercase.
fn normalize_word(field: &[u8]) -> String {
    let letters = field.iter().filter(|byte| byte.is_ascii_alphabetic());
    String::from_iter(letters.map(|byte| char::from(byte.to_ascii_lowercase())))
}

/// Returns whether the normalized `word` is `undirected` or a misspelling of it.
fn is_spelling_of_undirected(word: &str) -> bool {
    // Two edits of the prefix give other words, such as `redirected`.
    let max_edit_distance = if word.starts_with('u') { 2 } else { 1 };
    word.len().abs_diff("undirected".len()) <= max_edit_distance
        && strsim::osa_distance(word, "undirected") <= max_edit_distance
}

/// Returns whether `field` is `Undirected`, a misspelling of it, or a synonym.
fn resembles_undirected(field: &[u8]) -> bool {
    let word = normalize_word(field);
    SYNONYMS.contains(&word.as_str())
        || (SYNONYM_PREFIXES.iter()).any(|prefix| word.starts_with(prefix))
        || is_spelling_of_undirected(&word)
}

/// Returns whether `field` is `Directed` or a misspelling of it, and not the name of a relation.
fn resembles_directed(field: &[u8]) -> bool {
    field != b"DIRECTED" && strsim::osa_distance(&normalize_word(field), "directed") <= 1
}

/// Returns whether `field`, which resembles `Undirected`, forms a phrase with `previous_field`.
fn continues_phrase(previous_field: &[u8], field: &[u8]) -> bool {
    previous_field.eq_ignore_ascii_case(b"not")
        || !previous_field.iter().any(u8::is_ascii_digit)
            && !is_spelling_of_undirected(&normalize_word(field))
}

struct TypeColumn {
    index: usize,
    /// Whether the first rows have a direction in this column, so that it holds no relation names.
    has_directions: bool,
}

/// Reads the direction of each row of an edge list.
pub(super) struct DirectionReader {
    type_column: Option<TypeColumn>,
    /// The columns with one of [`TYPE_HEADERS`], which must not contradict each other.
    type_header_indexes: Vec<usize>,
    /// For each header, whether at least half of the first values of its column are neither
    /// directions, numbers nor dates.
    is_text_column: Vec<bool>,
    /// Whether words beyond the header continue the last column, if whitespace separates the fields.
    has_trailing_text: bool,
}

impl DirectionReader {
    /// `headers` are normalized and may be empty. `sample` has the fields of the first rows.
    pub fn new(headers: &[String], sample: &[Vec<&[u8]>]) -> Self {
        let list_values = |index: usize| {
            let fields = sample.iter().filter_map(move |row| row.get(index).copied());
            fields.filter(|field| !field.is_empty())
        };
        let has_type_header = |&index: &usize| TYPE_HEADERS.contains(&headers[index].as_str());
        let type_header_indexes = Vec::from_iter((0..headers.len()).filter(has_type_header));
        let type_column = (type_header_indexes.iter().copied())
            .map(|index| TypeColumn {
                index,
                has_directions: list_values(index).any(is_direction),
            })
            .min_by_key(|column| !column.has_directions);
        let may_be_type =
            |field: &[u8]| parse_edge_type(field).is_some() || resembles_undirected(field);
        let holds_text = |index| {
            let texts = list_values(index)
                .filter(|field| !may_be_type(field) && !is_numeric(field) && !may_be_date(field));
            2 * texts.count() >= list_values(index).count().max(1)
        };
        let is_text_column = Vec::from_iter((0..headers.len()).map(holds_text));
        let rows_with_surplus_type = (sample.iter()).filter(|row| {
            row.iter()
                .skip(headers.len())
                .any(|field| may_be_type(field))
        });
        Self {
            type_column,
            type_header_indexes,
            has_trailing_text: is_text_column.last() == Some(&true)
                && 2 * rows_with_surplus_type.count() <= sample.len(),
            is_text_column,
        }
    }

    /// Returns whether `row` stands for both directions, and refuses it if that is uncertain.
    pub fn is_undirected(&self, separator: Separator, row: Row) -> Result<bool, RowError> {
        let fields = Vec::from_iter(separator.split_fields(row.text));
        let comment_index = (fields.iter())
            .position(|field| separator == Separator::Whitespace && matches!(*field, b"#" | b"%"));
        let (fields, comment) = fields.split_at(comment_index.unwrap_or(fields.len()));
        let Some(column) = &self.type_column else {
            return self
                .check_other_columns(separator, fields, row)
                .map(|()| false);
        };
        if column.index >= fields.len() && comment.iter().any(|word| resembles_undirected(word)) {
            return Err(row.reject(
                "the text after # or % may be a comment or hold the edge type; \
                 write the type before a comment, and quote a label that has spaces",
            ));
        }
        let field = fields.get(column.index).copied().unwrap_or_default();
        let Some(edge_type) = parse_edge_type(field) else {
            column.check_shift(fields, EdgeType::Undirected, row)?;
            if !field.is_empty() && (column.has_directions || resembles_undirected(field)) {
                return Err(row.reject(format!(
                    "the edge type in column {} must be Directed or Undirected, got {}; correct it, \
                     or rename the column if it does not hold directions",
                    column.index + 1,
                    quote_excerpt(field)
                )));
            }
            return self
                .check_other_columns(separator, fields, row)
                .map(|()| false);
        };
        let is_contradiction = |other: &[u8]| match edge_type {
            EdgeType::Directed => resembles_undirected(other),
            EdgeType::Undirected => resembles_directed(other),
        };
        let mut type_fields = self
            .type_header_indexes
            .iter()
            .filter_map(|&index| fields.get(index));
        if let Some(other) = type_fields.find(|other| is_contradiction(other)) {
            return Err(row.reject(format!(
                "{} contradicts the edge type {}; name only the column of directions Type",
                quote_excerpt(other),
                quote_excerpt(field)
            )));
        }
        if fields.len() != self.is_text_column.len() {
            let opposite_type = match edge_type {
                EdgeType::Directed => EdgeType::Undirected,
                EdgeType::Undirected => EdgeType::Directed,
            };
            column.check_shift(fields, opposite_type, row)?;
        }
        Ok(edge_type == EdgeType::Undirected)
    }

    /// Refuses a `row` without a type if one of its `fields` may declare it undirected.
    fn check_other_columns(
        &self,
        separator: Separator,
        fields: &[&[u8]],
        row: Row,
    ) -> Result<(), RowError> {
        let is_surplus_text = self.has_trailing_text && separator == Separator::Whitespace;
        let is_text = |index: usize| match self.is_text_column.get(index) {
            Some(&is_text) => is_text,
            None => is_surplus_text && continues_phrase(fields[index - 1], fields[index]),
        };
        let may_be_type = |&index: &usize| !is_text(index) && resembles_undirected(fields[index]);
        (0..fields.len()).find(may_be_type).map_or(Ok(()), |index| {
            Err(row.reject(format!(
                "{} in column {} may be an edge type; name that column Type in a header row and write \
                 Directed or Undirected in it, or delete the value, or pass --undirected if every row is undirected",
                quote_excerpt(fields[index]),
                index + 1
            )))
        })
    }
}

impl TypeColumn {
    /// Refuses `row` if one of its `fields` is `other_type`, which this column does not have.
    fn check_shift(
        &self,
        fields: &[&[u8]],
        other_type: EdgeType,
        row: Row,
    ) -> Result<(), RowError> {
        let index = (fields.iter()).position(|field| parse_edge_type(field) == Some(other_type));
        index.map_or(Ok(()), |index| {
            Err(row.reject(format!(
                "\"{other_type:?}\" is in column {} while Type is column {}; quote each field \
                 that is empty or holds a separator, and name only the column of directions Type",
                index + 1,
                self.index + 1
            )))
        })
    }
}
