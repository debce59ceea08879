//! Choosing the columns that hold account ids.

use std::str::FromStr;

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
pub(super) struct Column {
    /// Its name in messages.
    pub name: &'static str,
    /// Headers that identify it when there is no `selector`.
    pub usual_headers: &'static [&'static str],
    pub selector: Option<ColumnSelector>,
}

impl Column {
    /// Returns the column's index in a row of `headers`, if it is there or was given by index.
    pub fn find_index(&self, headers: &[&[u8]]) -> Option<usize> {
        let find_header = |name: &str| {
            let name = normalize_header(name.as_bytes());
            headers
                .iter()
                .position(|header| normalize_header(header) == name)
        };
        match &self.selector {
            Some(ColumnSelector::Index(index)) => Some(*index),
            Some(ColumnSelector::Name(name)) => find_header(name),
            None => self.usual_headers.iter().find_map(|name| {
                ["", "id", "nodeid"]
                    .iter()
                    .find_map(|suffix| find_header(&format!("{name}{suffix}")))
            }),
        }
    }
}

/// Drops letter case, spaces and punctuation.
fn normalize_header(header: &[u8]) -> String {
    let header = String::from_utf8_lossy(header);
    header
        .chars()
        .filter(|character| character.is_alphanumeric())
        .flat_map(char::to_lowercase)
        .collect()
}
