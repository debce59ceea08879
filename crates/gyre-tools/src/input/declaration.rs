//! What the first lines of a file say about its format.

use super::fields::{Row, RowError, Separator, parse_id, quote_excerpt, split_rows};

/// The size line of a Matrix Market file.
#[derive(Clone, Copy)]
pub(super) struct MatrixSize {
    /// The numbers of rows and of columns.
    pub dimensions: [u64; 2],
    pub entry_count: u64,
    /// The position of the line in the first block.
    pub offset: usize,
}

#[derive(Default)]
pub(super) struct Declaration {
    /// Whether the format defines its columns, as Matrix Market and KONECT do.
    pub has_fixed_columns: bool,
    /// Whether each row stands for both directions.
    pub is_symmetric: bool,
    pub matrix_size: Option<MatrixSize>,
}

impl Declaration {
    pub fn parse(text: &[u8]) -> Result<Self, RowError> {
        let Some(first_row) = split_rows(text, false).find(|row| !row.is_blank()) else {
            return Ok(Self::default());
        };
        // A title such as `[Export]` has a letter after its bracket.
        if let [b'{' | b'[', rest @ ..] = text.trim_ascii_start()
            && !rest.first().is_some_and(u8::is_ascii_alphabetic)
        {
            return Err(first_row.reject(
                "the file is JSON; convert it to CSV, or use `gyre send` if it holds events",
            ));
        }
        if let Some(row) = split_rows(text, false).find(|row| row.has_content())
            && let Some(word) = Separator::Whitespace.split_fields(row.text).next()
            && matches!(&*word.to_ascii_lowercase(), b"*network" | b"*vertices")
        {
            return Err(row.reject(
                "this is a Pajek file, which also lists vertices; keep only the rows after *Arcs, or \
                 those after *Edges with --undirected",
            ));
        }
        let rows = split_rows(text, false).take_while(|row| !row.has_content());
        for row in rows {
            if let Some(declaration) =
                Self::parse_comment(text, row, row.offset == first_row.offset)?
            {
                return Ok(declaration);
            }
        }
        Ok(Self::default())
    }

    /// Returns the declaration in `row`, which is one of the comments at the start of `text`.
    fn parse_comment(text: &[u8], row: Row, is_first: bool) -> Result<Option<Self>, RowError> {
        let mut line = String::from_utf8_lossy(row.text).to_lowercase();
        // KONECT's marker is a word of its own, even without a space after it.
        if !line.contains("%matrixmarket") {
            line = line.replacen('%', "% ", 1);
        }
        let words = line
            .split(|character: char| character.is_whitespace() || ",;\"".contains(character))
            .filter(|word| !word.is_empty());
        let (is_symmetric, matrix_size) = match Vec::from_iter(words)[..] {
            [
                "%%matrixmarket" | "%matrixmarket",
                _,
                "coordinate",
                ref qualifiers @ ..,
            ] => (
                qualifiers
                    .get(1)
                    .is_some_and(|&symmetry| symmetry != "general"),
                Some(parse_matrix_size(text)?),
            ),
            ["%%matrixmarket", ..] => {
                return Err(
                    row.reject("only Matrix Market files in the coordinate format list edges")
                );
            }
            // KONECT's line has two words, and a longer comment is prose.
            ["%", _, _, _, ..] if !is_first => return Ok(None),
            ["%", "sym", ..] => (true, None),
            ["%", "asym", ..] => (false, None),
            ["%", "bip", ..] => {
                return Err(row.reject(
                    "a bipartite KONECT file numbers both sides from 1, so one id names two \
                     nodes; renumber one side and delete this line",
                ));
            }
            _ => return Ok(None),
        };
        Ok(Some(Self {
            has_fixed_columns: true,
            is_symmetric,
            matrix_size,
        }))
    }
}

fn parse_matrix_size(text: &[u8]) -> Result<MatrixSize, RowError> {
    let row = split_rows(text, false).find(|row| row.has_content());
    let (line, offset) = row.map_or((&[][..], 0), |row| (row.text, row.offset));
    match Vec::from_iter(Separator::Whitespace.split_fields(line).map(parse_id))[..] {
        [Some(row_count), Some(column_count), Some(entry_count)] => Ok(MatrixSize {
            dimensions: [row_count, column_count],
            entry_count,
            offset,
        }),
        _ => Err(RowError {
            offset,
            reason: format!(
                "expected the Matrix Market size line `ROWS COLUMNS ENTRIES`, got {}; add it before the entries",
                quote_excerpt(line)
            ),
        }),
    }
}
