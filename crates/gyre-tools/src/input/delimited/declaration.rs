//! What a Matrix Market, KONECT or SNAP file declares about itself.

use super::fields::{Row, RowError, parse_id};
use crate::input::quote_excerpt;

const CONFLICT: &str = "this declaration differs from the start of the file; load concatenated \
                        files separately, or delete the wrong line";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Format {
    MatrixMarket,
    Konect,
    Snap,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Declarations {
    pub format: Option<Format>,
    /// Whether each row stands for both directions.
    pub is_undirected: bool,
    /// The number of data rows, and the offset of its line in the first block.
    pub row_count: Option<(u64, usize)>,
    /// The numbers of rows and of columns of a matrix.
    pub dimensions: Option<[u64; 2]>,
}

fn split_words(line: &str) -> Vec<&str> {
    let is_separator = |character: char| character.is_whitespace() || ",;|:\"".contains(character);
    Vec::from_iter(line.split(is_separator).filter(|word| !word.is_empty()))
}

fn parse_counts<const COUNT: usize>(words: &[&str]) -> Option<[u64; COUNT]> {
    let counts = words.iter().map(|word| parse_id(word.as_bytes()));
    counts.collect::<Option<Vec<_>>>()?.try_into().ok()
}

impl Declarations {
    /// Adds the declaration in the comment `row`, if it has one.
    pub fn add_comment(&mut self, row: Row) -> Result<(), RowError> {
        let line = String::from_utf8_lossy(row.get_comment().unwrap_or_default()).to_lowercase();
        let has_percent_marker = row.text.iter().find(|byte| b"#%".contains(byte)) == Some(&b'%');
        let words = split_words(line.trim_start_matches(['#', '%']));
        // KONECT's line is `% FORMAT WEIGHTS`.
        let may_be_konect = has_percent_marker && (words.len() <= 2 || row.offset == 0);
        let (format, is_undirected) = match words[..] {
            ["matrixmarket", "matrix", ref qualifiers @ ..] if has_percent_marker => match qualifiers {
                ["coordinate"] | ["coordinate", _] | ["coordinate", _, "general", ..] => (Format::MatrixMarket, false),
                ["coordinate", _, "symmetric" | "skew-symmetric" | "hermitian", ..] => (Format::MatrixMarket, true),
                _ => return Err(row.reject("a Matrix Market file must have the coordinate format and a standard symmetry")),
            },
            ["bip", ..] if may_be_konect => {
                return Err(row.reject(
                    "a bipartite KONECT file numbers both sides from 1, so one id names two \
                     nodes; renumber one side and delete this line",
                ));
            }
            ["sym" | "asym", "dynamic", ..] if may_be_konect => {
                return Err(row.reject(
                    "a dynamic KONECT file also removes edges; convert it to events for `gyre send`",
                ));
            }
            [word @ ("sym" | "asym"), ..] if may_be_konect => (Format::Konect, word == "sym"),
            [word @ ("undirected" | "directed"), "graph", ..] if !has_percent_marker => {
                (self.format.unwrap_or(Format::Snap), word == "undirected")
            }
            ["nodes", _, "edges", word, ..] if !has_percent_marker => {
                return parse_counts(&[word]).map_or(Ok(()), |[count]| self.add_row_count(row, count));
            }
            [_, _, _] if self.format == Some(Format::Konect) => {
                return parse_counts(&words).map_or(Ok(()), |[count, _, _]| self.add_row_count(row, count));
            }
            _ => return Ok(()),
        };
        if self.format.is_some()
            && (self.format, self.is_undirected) != (Some(format), is_undirected)
        {
            return Err(row.reject(CONFLICT));
        }
        (self.format, self.is_undirected) = (Some(format), is_undirected);
        Ok(())
    }

    /// Refuses the comment `row`, which follows a data row, if it declares anything new.
    pub fn check_later_comment(&self, row: Row) -> Result<(), RowError> {
        let mut declarations = *self;
        declarations.add_comment(row)?;
        if declarations != *self {
            return Err(row.reject(CONFLICT));
        }
        Ok(())
    }

    pub fn add_row_count(&mut self, row: Row, row_count: u64) -> Result<(), RowError> {
        if self.row_count.get_or_insert((row_count, row.offset)).0 != row_count {
            return Err(row.reject(CONFLICT));
        }
        Ok(())
    }

    pub fn defines_columns(&self) -> bool {
        matches!(self.format, Some(Format::MatrixMarket | Format::Konect))
    }

    pub fn lacks_size_line(&self) -> bool {
        self.format == Some(Format::MatrixMarket) && self.dimensions.is_none()
    }

    pub fn is_size_line(&self, row: Row) -> bool {
        (self.row_count).is_some_and(|(_, offset)| offset == row.offset)
    }

    pub fn add_size_line(&mut self, row: Row) -> Result<(), RowError> {
        let counts = parse_counts(&split_words(&String::from_utf8_lossy(row.text)));
        let Some([row_count, column_count, entry_count]) = counts else {
            return Err(row.reject(format!(
                "expected the Matrix Market size line `ROWS COLUMNS ENTRIES`, got {}; add it before the entries",
                quote_excerpt(row.text)
            )));
        };
        self.dimensions = Some([row_count, column_count]);
        self.add_row_count(row, entry_count)
    }
}
