//! Edge lists and seeds files.

use anyhow::{Result, anyhow};
use gyre_model::{AccountId, GraphEvent};

use super::blocks::{Block, BlockReader, Framing};
use super::columns::{Column, ColumnSelector, Columns};
use super::detection::MAX_PREAMBLE_ROWS;
use super::fields::{RowError, find_rounded_id, split_rows};
use super::layout::ColumnLayout;
use super::source::InputSource;
use crate::output::print_diagnostic;
use crate::parallel::map_in_parallel;

/// The evidence of rounding that refuses a file whose first block has no other long id.
const MIN_ZERO_COUNT_AT_START: u32 = 3;
/// The same for one column of any block. A large file has many, so chance must be rarer.
const MIN_ZERO_COUNT_IN_COLUMN: u32 = 12;

/// How to read an edge list and a seeds file.
#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "Edge list and seeds")]
pub struct EdgeListArgs {
    /// Column of the follower: a header, or an index from 1
    #[arg(long, value_name = "COLUMN")]
    pub(crate) source_column: Option<ColumnSelector>,
    /// Column of the followed account: a header, or an index from 1
    #[arg(long, value_name = "COLUMN")]
    pub(crate) target_column: Option<ColumnSelector>,
    /// Add each row in both directions
    #[arg(long)]
    pub(crate) undirected: bool,
    /// Column of the seeds file: a header, or an index from 1
    #[arg(long, value_name = "COLUMN")]
    pub(crate) seed_column: Option<ColumnSelector>,
    /// Whether a quoted field can span lines [default: yes, but refuse if they look like rows]
    #[arg(long, value_name = "BOOL")]
    pub(crate) quoted_newlines: Option<bool>,
    /// Accept long ids that all end in zeros after 15 digits, as a spreadsheet's rounded ones do
    #[arg(long)]
    pub(crate) accept_round_ids: bool,
}

/// Appends the events of a row, given its ids and whether it is undirected.
type AppendEvents<const N: usize> = fn([AccountId; N], bool, &mut Vec<GraphEvent>);

/// An open file with `N` account ids per row.
pub(crate) struct Table<const N: usize> {
    first_block: Block,
    blocks: BlockReader,
    layout: ColumnLayout<N>,
    append_events: AppendEvents<N>,
    accepts_round_ids: bool,
}

/// The events of one block of a table.
pub(crate) struct ParsedBlock {
    pub index: u64,
    row_count: u64,
    pub events: Vec<GraphEvent>,
}

impl Table<2> {
    /// Opens an edge list, whose rows become follows.
    pub fn open_edges(file: InputSource, args: &EdgeListArgs) -> Result<Self> {
        let columns = [
            Column {
                name: "source",
                usual_headers: &["source", "src", "from", "follower", "startid"],
                fallback_header: None,
                selector: args.source_column.clone(),
            },
            Column {
                name: "target",
                usual_headers: &[
                    "target",
                    "dst",
                    "destination",
                    "to",
                    "followee",
                    "followed",
                    "following",
                    "endid",
                ],
                fallback_header: None,
                selector: args.target_column.clone(),
            },
        ];
        let append_events: AppendEvents<2> = |[source, target], is_undirected, events| {
            events.push(GraphEvent::Follow { source, target });
            if is_undirected && source != target {
                events.push(GraphEvent::Follow {
                    source: target,
                    target: source,
                });
            }
        };
        let mut table = Self::open(file, Columns(columns), args, append_events)?;
        table.layout.declaration.is_symmetric |= args.undirected;
        Ok(table)
    }
}

impl Table<1> {
    /// Opens a seeds file, whose rows become `add_seed` events.
    pub fn open_seeds(file: InputSource, args: &EdgeListArgs) -> Result<Self> {
        let column = Column {
            name: "seed",
            usual_headers: &["seed", "account", "user"],
            fallback_header: Some("id"),
            selector: args.seed_column.clone(),
        };
        Self::open(file, Columns([column]), args, |[source], _, events| {
            events.push(GraphEvent::AddSeed { source })
        })
    }
}

impl<const N: usize> Table<N> {
    fn open(
        file: InputSource,
        columns: Columns<N>,
        args: &EdgeListArgs,
        append_events: AppendEvents<N>,
    ) -> Result<Self> {
        let has_quoted_newlines = args.quoted_newlines != Some(false);
        let mut blocks = BlockReader::open(
            file,
            Framing::Rows {
                has_quoted_newlines,
            },
        )?;
        // A size line and a header may follow the titles.
        let has_data = |text: &[u8]| {
            let mut rows = split_rows(text, has_quoted_newlines).filter(|row| row.has_content());
            rows.nth(MAX_PREAMBLE_ROWS + 2).is_some()
                || ColumnLayout::detect(text, columns.clone(), args.quoted_newlines)
                    .is_ok_and(|layout| layout.data_offset < text.len())
        };
        let first_block = blocks.read_first_block(has_data)?;
        let layout = ColumnLayout::detect(&first_block.text, columns, args.quoted_newlines)
            .map_err(|error| locate_error(&blocks.name, &first_block, error))?;
        if !args.accept_round_ids {
            let rows = layout.split_data_rows(&first_block.text, true);
            let ids = rows.filter_map(|row| layout.parse_row(row).ok());
            check_rounding(&blocks.name, ids.flatten(), MIN_ZERO_COUNT_AT_START)?;
        }
        Ok(Self {
            first_block,
            blocks,
            layout,
            append_events,
            accepts_round_ids: args.accept_round_ids,
        })
    }

    /// Returns messages about skipped rows, which may have been meant as data, and a lack of data.
    pub fn list_warnings(&self) -> Vec<String> {
        let (name, block) = (&self.blocks.name, &self.first_block);
        let describe_row = |&offset| {
            format!(
                "{name}:{}: skipped as a title or header",
                find_line_number(block, offset)
            )
        };
        let mut warnings: Vec<_> = self
            .layout
            .skipped_offsets
            .iter()
            .map(describe_row)
            .collect();
        if self.layout.data_offset == block.text.len() {
            warnings.push(format!("{name}: no row of ids was found"));
        }
        warnings
    }

    /// Prints [`Self::list_warnings`] to standard error.
    pub fn print_warnings(&self) {
        self.list_warnings()
            .iter()
            .for_each(|warning| print_diagnostic(format_args!("warning: {warning}")));
    }

    /// Returns the events of all rows, in order, a block at a time, and last an error if the file
    /// declares another number of rows.
    pub fn read_events(self) -> impl Iterator<Item = Result<Vec<GraphEvent>>> + Send {
        let name = self.blocks.name.clone();
        let mut declared_size = (self.layout.declaration.matrix_size).map(|size| {
            (
                size.entry_count,
                find_line_number(&self.first_block, size.offset),
            )
        });
        let mut blocks = self.read_selected_blocks(|_| true).fuse();
        let mut row_count = 0;
        std::iter::from_fn(move || match blocks.next() {
            Some(block) => Some(block.map(|block| {
                row_count += block.row_count;
                block.events
            })),
            None => {
                let (entry_count, line_number) = declared_size.take()?;
                (entry_count != row_count).then(|| Err(anyhow!(
                    "{name}:{line_number}: the size line declares {entry_count} entries, but the \
                         file has {row_count}; restore the whole file, or correct or add the size line"
                )))
            }
        })
    }

    /// Parses each block for whose index `is_selected` holds.
    pub fn read_selected_blocks(
        self,
        is_selected: impl Fn(u64) -> bool + Send,
    ) -> impl Iterator<Item = Result<ParsedBlock>> + Send {
        let Self {
            first_block,
            blocks,
            layout,
            append_events,
            accepts_round_ids,
        } = self;
        let name = blocks.name.clone();
        let blocks = (0..).zip([Ok(first_block)].into_iter().chain(blocks));
        let selected_blocks =
            blocks.filter(move |(index, block)| block.is_err() || is_selected(*index));
        map_in_parallel(selected_blocks, move |(index, block)| {
            let block = block?;
            let (mut rows, mut events) = (Vec::new(), Vec::new());
            for row in layout.split_data_rows(&block.text, index == 0) {
                let add_location = |error| locate_error(&name, &block, error);
                let ids = layout.parse_row(row).map_err(add_location)?;
                let is_undirected = layout.is_undirected(row).map_err(add_location)?;
                append_events(ids, is_undirected, &mut events);
                rows.push(ids);
            }
            for column in (0..N).filter(|_| !accepts_round_ids) {
                let ids = rows.iter().map(|ids| ids[column]);
                check_rounding(&name, ids, MIN_ZERO_COUNT_IN_COLUMN)?;
            }
            Ok(ParsedBlock {
                index,
                row_count: rows.len() as u64,
                events,
            })
        })
    }
}

/// Fails if a spreadsheet seems to have rounded `ids`, which merges distinct accounts.
fn check_rounding(
    file_name: &str,
    ids: impl Iterator<Item = AccountId>,
    min_zero_count: u32,
) -> Result<()> {
    find_rounded_id(ids, min_zero_count).map_or(Ok(()), |id| {
        Err(anyhow!(
            "{file_name}: the long ids, such as {id}, end in zeros after 15 digits, as if a spreadsheet \
             had rounded them; export the original ids as text, or pass --accept-round-ids if they are exact"
        ))
    })
}

fn locate_error(file_name: &str, block: &Block, error: RowError) -> anyhow::Error {
    anyhow!(
        "{file_name}:{}: {}",
        find_line_number(block, error.offset),
        error.reason
    )
}

fn find_line_number(block: &Block, offset: usize) -> usize {
    let count_preceding = |byte| memchr::memchr_iter(byte, &block.text[..offset]).count();
    block.first_line_number + count_preceding(b'\n').max(count_preceding(b'\r'))
}
