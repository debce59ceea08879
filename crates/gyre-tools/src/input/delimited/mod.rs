//! Tables as delimited text.

mod declaration;
mod fields;
mod layout;
mod preamble;
mod skipped;
mod spacing;

use std::iter::Peekable;

use anyhow::{Result, anyhow};

use self::fields::RowError;
pub(super) use self::fields::{Syntax, describe_invalid_id, parse_id, parse_number, split_rows};
use self::layout::Layout;
use self::preamble::Preamble;
use super::blocks::{Block, BlockReader, Framing};
use super::columns::{Columns, IdRow, Schema};
use super::edge_type::TypeColumns;
use super::summary_rows::CountLine;
use super::{EdgeListArgs, InputSource, quote_excerpt};
use crate::parallel::map_in_parallel;

/// The number of rows that a refusal shows.
const PREVIEW_ROW_COUNT: usize = 3;

/// An open text file with `N` account ids per row.
pub(super) struct DelimitedFile<const N: usize> {
    context: ErrorContext,
    first_block: Block,
    other_blocks: Peekable<BlockReader>,
    layout: Layout<N>,
}

impl<const N: usize> DelimitedFile<N> {
    pub fn open(source: InputSource, columns: Columns<N>, args: &EdgeListArgs) -> Result<Self> {
        let mut blocks = BlockReader::open(source, Framing::Rows(Syntax::new(args)))?;
        let first_block = blocks.read_first_block(|text| {
            let preamble = Preamble::parse(text, &columns, args);
            preamble.map_or(true, |preamble| preamble.first_row.is_some())
        })?;
        let context = ErrorContext::new(blocks.name.clone(), &first_block);
        let mut other_blocks = blocks.peekable();
        // Even a small file has a second block if its last line is not terminated.
        let next_text = match other_blocks.peek() {
            Some(Ok(block)) => &block.text[..],
            _ => &[],
        };
        let layout = Layout::new([&first_block.text, next_text], columns, args)
            .map_err(|error| context.locate_error(&first_block, error))?;
        Ok(Self {
            context,
            first_block,
            other_blocks,
            layout,
        })
    }

    pub fn describe_columns(&self) -> String {
        self.layout.describe_columns()
    }

    /// Returns the schema and the indexes of the id columns, unless the file has no rows.
    pub fn get_selection(&self) -> Option<(&Schema, [usize; N])> {
        (self.layout.data_offset < self.first_block.text.len())
            .then_some((&self.layout.schema, self.layout.indexes))
    }

    /// Returns messages about skipped rows.
    pub fn list_warnings(&self) -> Vec<String> {
        let name = &self.context.file_name;
        Vec::from_iter(self.layout.skipped_offsets.iter().map(|&offset| {
            let line_number = find_line_number(&self.first_block, offset);
            format!("{name}:{line_number}: skipped as a title or header")
        }))
    }

    /// Returns the number of rows that the file declares, and the number of the line that does.
    pub fn get_declared_row_count(&self) -> Option<(u64, usize)> {
        let (row_count, offset) = self.layout.declarations.row_count?;
        Some((row_count, find_line_number(&self.first_block, offset)))
    }

    /// Returns the first row and the number of its line, if it has the form of a size line.
    pub fn get_count_line(&self) -> Option<(CountLine, usize)> {
        let line_number = find_line_number(&self.first_block, self.layout.data_offset);
        Some((self.layout.count_line?, line_number))
    }

    pub fn has_header(&self) -> bool {
        self.layout.has_header
    }

    pub fn type_columns(&self) -> &TypeColumns<N> {
        &self.layout.type_columns
    }

    /// Calls `map` in parallel with the index and the rows of each block that `is_selected`.
    pub fn map_blocks<T: Send>(
        self,
        is_selected: impl Fn(u64) -> bool + Send,
        map: impl Fn(u64, &[IdRow<N>]) -> Result<T> + Send + Sync,
    ) -> impl Iterator<Item = Result<T>> + Send {
        let blocks = (0..)
            .zip([Ok(self.first_block)].into_iter().chain(self.other_blocks))
            .filter(move |(index, block)| block.is_err() || is_selected(*index));
        map_in_parallel(blocks, move |(index, block)| {
            let block = block?;
            let rows = (self.layout.parse_block(&block.text, index == 0))
                .map_err(|error| self.context.locate_error(&block, error))?;
            map(index, &rows)
        })
    }
}

/// What every refusal of a file shows.
struct ErrorContext {
    file_name: String,
    preview: String,
}

impl ErrorContext {
    fn new(file_name: String, first_block: &Block) -> Self {
        let rows = split_rows(&first_block.text, Syntax::LINES).filter(|row| row.has_content());
        let excerpts = (rows.take(PREVIEW_ROW_COUNT)).map(|row| quote_excerpt(row.text));
        let preview = Vec::from_iter(excerpts).join(", ");
        Self { file_name, preview }
    }

    fn locate_error(&self, block: &Block, error: RowError) -> anyhow::Error {
        let Self { file_name, preview } = self;
        let line_number = find_line_number(block, error.offset);
        anyhow!(
            "{file_name}:{line_number}: {}; the first rows are [{preview}]",
            error.reason
        )
    }
}

fn find_line_number(block: &Block, offset: usize) -> usize {
    let count_preceding = |byte| memchr::memchr_iter(byte, &block.text[..offset]).count();
    block.first_line_number + count_preceding(b'\n').max(count_preceding(b'\r'))
}
