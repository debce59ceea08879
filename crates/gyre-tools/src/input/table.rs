//! Edge lists and seeds files.

use std::path::Path;

use anyhow::{Result, anyhow};
use gyre_model::{AccountId, GraphEvent};

use super::blocks::{Block, BlockReader, Framing};
use super::columns::{Column, ColumnSelector};
use super::fields::{find_rounded_id, split_rows};
use super::layout::{Layout, RowError};
use crate::output::print_diagnostic;
use crate::parallel::map_in_parallel;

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
}

/// An open file with `N` account ids per row.
pub(crate) struct Table<const N: usize> {
    first_block: Block,
    blocks: BlockReader,
    layout: Layout<N>,
    append_events: fn([AccountId; N], &mut Vec<GraphEvent>),
}

impl Table<2> {
    /// Opens an edge list, whose rows become follows.
    pub fn open_edges(path: &Path, args: &EdgeListArgs) -> Result<Self> {
        let columns = [
            Column {
                name: "source",
                usual_headers: &["source", "src", "from", "follower"],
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
                ],
                selector: args.target_column.clone(),
            },
        ];
        let mut table = Self::open(path, &columns, |[source, target], events| {
            events.push(GraphEvent::Follow { source, target });
        })?;
        if args.undirected || table.layout.is_symmetric {
            table.append_events = |[source, target], events| {
                events.push(GraphEvent::Follow { source, target });
                events.extend((source != target).then_some(GraphEvent::Follow {
                    source: target,
                    target: source,
                }));
            };
        }
        Ok(table)
    }
}

impl Table<1> {
    /// Opens a seeds file, whose rows become `add_seed` events.
    pub fn open_seeds(path: &Path, args: &EdgeListArgs) -> Result<Self> {
        let column = Column {
            name: "seed",
            usual_headers: &["seed", "account", "user", "id"],
            selector: args.seed_column.clone(),
        };
        Self::open(path, &[column], |[source], events| {
            events.push(GraphEvent::AddSeed { source })
        })
    }
}

impl<const N: usize> Table<N> {
    fn open(
        path: &Path,
        columns: &[Column; N],
        append_events: fn([AccountId; N], &mut Vec<GraphEvent>),
    ) -> Result<Self> {
        let mut blocks = BlockReader::open(path, Framing::Rows)?;
        let first_block = blocks.next().transpose()?.unwrap_or(Block {
            text: Vec::new(),
            first_line_number: 1,
        });
        let layout = Layout::detect(&first_block.text, columns)
            .map_err(|error| locate_error(&blocks.name, &first_block, error))?;
        Ok(Self {
            first_block,
            blocks,
            layout,
            append_events,
        })
    }

    /// Returns messages about skipped rows, which may have been meant as data, a lack of data,
    /// and ids that look rounded.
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
        let data_rows = split_rows(&block.text[self.layout.data_offset..]);
        let ids = data_rows.filter_map(|row| self.layout.parse_row(row).ok());
        if let Some(id) = find_rounded_id(ids.flatten()) {
            warnings.push(format!(
                "{name}: the long ids, such as {id}, all end in zeros after 15 digits; if a \
                 spreadsheet has rounded them, export the original ids as text"
            ));
        }
        warnings
    }

    /// Prints [`Self::list_warnings`] to standard error.
    pub fn print_warnings(&self) {
        self.list_warnings()
            .iter()
            .for_each(|warning| print_diagnostic(format_args!("warning: {warning}")));
    }

    /// Returns a hash of the file's first block.
    pub fn compute_fingerprint(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.first_block.text)
    }

    /// Returns the events of all rows, in order, a block at a time.
    pub fn read_events(self) -> impl Iterator<Item = Result<Vec<GraphEvent>>> + Send {
        self.read_selected_blocks(|_| true)
            .map(|block| Ok(block?.1))
    }

    /// Returns the index and the events of each block for whose index `is_selected` holds.
    pub fn read_selected_blocks(
        self,
        is_selected: impl Fn(u64) -> bool + Send,
    ) -> impl Iterator<Item = Result<(u64, Vec<GraphEvent>)>> + Send {
        let Self {
            first_block,
            blocks,
            layout,
            append_events,
        } = self;
        let name = blocks.name.clone();
        let blocks = (0..).zip([Ok(first_block)].into_iter().chain(blocks));
        let selected_blocks =
            blocks.filter(move |(index, block)| block.is_err() || is_selected(*index));
        map_in_parallel(selected_blocks, move |(index, block)| {
            let block = block?;
            let data_offset = if index == 0 { layout.data_offset } else { 0 };
            let mut events = Vec::new();
            for row in split_rows(&block.text).skip_while(|row| row.offset < data_offset) {
                if row.get_comment().is_none() && !row.is_blank() {
                    let ids = layout
                        .parse_row(row)
                        .map_err(|error| locate_error(&name, &block, error))?;
                    append_events(ids, &mut events);
                }
            }
            Ok((index, events))
        })
    }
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
