//! Choosing the columns that hold account ids, or refusing if another reading is plausible.

use std::str::FromStr;

use super::fields::{Separator, parse_id, quote_excerpt};

/// What may follow one of a column's usual headers, as in `from_user_id`.
const HEADER_NOUNS: [&str; 5] = ["", "node", "vertex", "user", "account"];

/// Headers of a row index or a primary key. pandas leaves the header of its index empty.
const KEY_HEADERS: &[&str] = &[
    "",
    "id",
    "index",
    "idx",
    "unnamed0",
    "key",
    "pk",
    "no",
    "row",
    "rowid",
    "rownum",
    "rownumber",
    "edge",
    "edgeid",
];

/// Headers, or their ends, of numbers that are not ids.
const ATTRIBUTE_HEADERS: &[&str] = &["w", "t", "ts", "type", "sign", "label", "rank"];
const ATTRIBUTE_SUFFIXES: &[&str] = &[
    "weight",
    "value",
    "score",
    "rating",
    "count",
    "amount",
    "cost",
    "length",
    "distance",
    "time",
    "timestamp",
    "date",
    "year",
    "since",
    "edat",
    "unixts",
];

/// A column as the user names it: by header, or by index counted from 1.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum ColumnSelector {
    /// The index, counted from 0.
    Index(usize),
    Name(String),
}

impl FromStr for ColumnSelector {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.parse::<usize>() {
            Ok(0) => Err("column indexes count from 1"),
            Ok(number) => Ok(Self::Index(number - 1)),
            Err(_) => Ok(Self::Name(text.to_owned())),
        }
    }
}

/// A column that a reader needs.
#[derive(Clone)]
pub(super) struct Column {
    /// Its name in messages and in the option `--NAME-column`.
    pub name: &'static str,
    /// Headers that identify it when there is no `selector`.
    pub usual_headers: &'static [&'static str],
    /// A header that identifies it only if no other column can hold the ids.
    pub fallback_header: Option<&'static str>,
    pub selector: Option<ColumnSelector>,
}

impl Column {
    pub fn get_selected_index(&self) -> Option<usize> {
        match self.selector {
            Some(ColumnSelector::Index(index)) => Some(index),
            _ => None,
        }
    }

    pub fn get_selected_name(&self) -> Option<&str> {
        match &self.selector {
            Some(ColumnSelector::Name(name)) => Some(name),
            _ => None,
        }
    }

    /// Returns the selected index, or else the index of each of `headers` that names this column.
    pub fn list_candidates(&self, headers: &[String]) -> Vec<usize> {
        let is_match = |header: &str| match self.get_selected_name() {
            Some(name) => header == normalize_header(name.as_bytes()),
            None => (self.usual_headers.iter())
                .filter_map(|name| header.strip_prefix(name))
                .any(|noun| HEADER_NOUNS.contains(&noun.strip_suffix("id").unwrap_or(noun))),
        };
        if let Some(index) = self.get_selected_index() {
            return vec![index];
        }
        let mut indexes =
            Vec::from_iter((0..headers.len()).filter(|&index| is_match(&headers[index])));
        if indexes.is_empty() {
            indexes.extend(self.find_fallback_index(headers));
        }
        indexes
    }

    fn find_fallback_index(&self, headers: &[String]) -> Option<usize> {
        let name = self.fallback_header.filter(|_| self.selector.is_none())?;
        headers.iter().position(|header| header == name)
    }
}

/// Returns the fields of `row` without letter case, spaces and punctuation.
pub(super) fn split_headers(separator: Separator, row: &[u8]) -> Vec<String> {
    separator.split_fields(row).map(normalize_header).collect()
}

fn normalize_header(header: &[u8]) -> String {
    let header = String::from_utf8_lossy(header);
    header
        .chars()
        .filter(|character| character.is_alphanumeric())
        .flat_map(char::to_lowercase)
        .collect()
}

/// The columns that a reader needs, in their default order.
#[derive(Clone)]
pub(super) struct Columns<const N: usize>(pub [Column; N]);

impl<const N: usize> Columns<N> {
    /// Returns whether options select all columns, which settles every doubt about them.
    pub fn are_selected(&self) -> bool {
        self.0.iter().all(|column| column.selector.is_some())
    }

    /// Returns the indexes that apply without a header.
    pub fn get_default_indexes(&self) -> [usize; N] {
        std::array::from_fn(|position| self.0[position].get_selected_index().unwrap_or(position))
    }

    /// Returns the first candidate of each column, if each has one.
    pub fn find_indexes(&self, headers: &[String]) -> Option<[usize; N]> {
        let find_index = |column: &Column| column.list_candidates(headers).first().copied();
        Vec::from_iter(self.0.iter().filter_map(find_index))
            .try_into()
            .ok()
    }

    /// Appends the options that settle an ambiguity to its `cause`.
    pub fn describe_ambiguity(&self, cause: String) -> String {
        let options = (self.0.each_ref()).map(|column| format!("--{}-column", column.name));
        format!("{cause}; select the ids with {}", options.join(" and "))
    }

    /// Returns the indexes of the columns in a table whose `headers` line up with its `first_row`.
    pub fn choose_by_header(
        &self,
        headers: &[String],
        first_row: &[&[u8]],
    ) -> Result<[usize; N], String> {
        let describe_column =
            |index: usize| match headers.get(index).filter(|name| !name.is_empty()) {
                Some(name) => format!("column {} ({})", index + 1, quote_excerpt(name.as_bytes())),
                None => format!("the unnamed column {}", index + 1),
            };
        let refuse = |cause| Err(self.describe_ambiguity(cause));
        let mut indexes = self.get_default_indexes();
        let mut unnamed_columns = Vec::new();
        for (column, index) in self.0.iter().zip(&mut indexes) {
            match column.list_candidates(headers)[..] {
                [] => unnamed_columns.push((column, *index)),
                [candidate] if column.find_fallback_index(headers) == Some(candidate) => {
                    *index = candidate;
                    unnamed_columns.push((column, candidate));
                }
                [candidate] => *index = candidate,
                [first, second, ..] => {
                    let [first, second] = [first, second].map(describe_column);
                    return refuse(format!(
                        "both {first} and {second} may be the {}",
                        column.name
                    ));
                }
            }
        }

        // A column without a known name keeps its default index only if it has no rival.
        let is_attribute = |header: &String| {
            ATTRIBUTE_HEADERS.contains(&header.as_str())
                || ATTRIBUTE_SUFFIXES
                    .iter()
                    .any(|suffix| header.ends_with(suffix))
        };
        let rival_index = (0..first_row.len()).find(|index| {
            !indexes.contains(index)
                && parse_id(first_row[*index]).is_some()
                && !headers.get(*index).is_some_and(is_attribute)
        });
        for (column, index) in unnamed_columns {
            let header = headers.get(index).map_or("", String::as_str);
            let doubt = if KEY_HEADERS.contains(&header) && column.fallback_header != Some(header) {
                format!(
                    "{} may be a row index or a primary key",
                    describe_column(index)
                )
            } else if indexes.iter().filter(|&&other| other == index).count() > 1 {
                format!("{} is not in its usual position", describe_column(index))
            } else if let Some(rival_index) = rival_index {
                format!("{} may hold ids too", describe_column(rival_index))
            } else {
                continue;
            };
            return refuse(format!(
                "the header does not name the {}, and {doubt}",
                column.name
            ));
        }
        Ok(indexes)
    }

    /// Refuses the `rows` of a table without a header if its ids may not be in the first columns.
    pub fn check_values(&self, rows: &[Vec<&[u8]>]) -> Result<(), String> {
        let get_id = |row: &[&[u8]], index| row.get(index).copied().and_then(parse_id);
        if self.are_selected() || get_id(&rows[0], N).is_none() {
            return Ok(());
        }
        let counts_rows_from = |start: u64| {
            (start..)
                .zip(rows)
                .all(|(number, row)| get_id(row, 0) == Some(number))
        };
        // The sources of a path or a ring count the rows too.
        let path_edge_count = (rows.windows(2))
            .filter(|pair| get_id(&pair[0], 1) == get_id(&pair[1], 0))
            .count();
        let cause = if N == 1 {
            "the row has several integers and no header, but each seed needs its own row"
        } else if (counts_rows_from(0) || counts_rows_from(1))
            && 2 * path_edge_count < rows.len() - 1
        {
            "column 1 counts the rows, so it may be a row index or a primary key"
        } else if rows.len() > 2
            && rows
                .iter()
                .flatten()
                .all(|field| matches!(parse_id(field), Some(0 | 1)))
        {
            "all values are 0 or 1, as in an adjacency matrix, which must be converted to one edge per row"
        } else {
            return Ok(());
        };
        Err(self.describe_ambiguity(cause.to_owned()))
    }
}
