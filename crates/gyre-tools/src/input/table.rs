//! Edge lists and seeds files as events.
//!
//! The reader of a file format describes its columns to [`Columns::select_indexes`], and yields
//! numbered blocks of [`IdRow`]s. Nothing else here depends on the format.

use anyhow::{Result, anyhow};
use gyre_model::GraphEvent;

use super::EdgeListArgs;
use super::columns::{Columns, IdRow, Schema};
use super::delimited::DelimitedFile;
use super::parquet::ParquetFile;
use super::rounding::check_rounding;
use super::source::InputSource;

/// Appends the events of a row.
type AppendEvents<const N: usize> = fn(IdRow<N>, &mut Vec<GraphEvent>);

enum TableFile<const N: usize> {
    Delimited(Box<DelimitedFile<N>>),
    Parquet(Box<ParquetFile<N>>),
}

/// An open file with `N` account ids per row.
pub(crate) struct Table<const N: usize> {
    pub(super) name: String,
    pub(super) columns: Columns<N>,
    file: TableFile<N>,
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
    pub fn open_edges(source: InputSource, args: &EdgeListArgs) -> Result<Self> {
        let columns = Columns::for_edges(args.source_column.clone(), args.target_column.clone());
        Self::open(source, columns, args, |row, events| {
            let [source, target] = row.ids;
            events.push(GraphEvent::Follow { source, target });
            if row.is_undirected && source != target {
                events.push(GraphEvent::Follow {
                    source: target,
                    target: source,
                });
            }
        })
    }
}

impl Table<1> {
    /// Opens a seeds file, whose rows become `add_seed` events.
    pub fn open_seeds(source: InputSource, args: &EdgeListArgs) -> Result<Self> {
        let columns = Columns::for_seeds(args.seed_column.clone());
        Self::open(source, columns, args, |row, events| {
            events.push(GraphEvent::AddSeed { source: row.ids[0] })
        })
    }
}

impl<const N: usize> Table<N> {
    fn open(
        mut source: InputSource,
        columns: Columns<N>,
        args: &EdgeListArgs,
        append_events: AppendEvents<N>,
    ) -> Result<Self> {
        let (name, partition_keys) = (source.name.clone(), source.partition_keys.clone());
        let file = if source.is_parquet()? {
            ParquetFile::open(source, columns.clone(), args)
                .map(|file| TableFile::Parquet(file.into()))
        } else {
            DelimitedFile::open(source, columns.clone(), args)
                .map(|file| TableFile::Delimited(file.into()))
        };
        let table = file.map(|file| Self {
            name: name.clone(),
            columns: columns.clone(),
            file,
            append_events,
            accepts_round_ids: args.accept_round_ids,
        });
        let selection = table.as_ref().ok().and_then(Self::get_selection);
        let has_rows = selection.is_some();
        let partition_check =
            (partition_keys.iter()).try_for_each(|key| columns.check_partition_key(key, selection));
        match (table, partition_check) {
            (Ok(_), Err(reason)) if has_rows => {
                Err(anyhow!("{name}: {}", columns.suggest_options(&reason)))
            }
            (Err(error), Err(reason)) => Err(anyhow!("{error:#}; {reason}")),
            (table, _) => table,
        }
    }

    /// Returns the schema and the indexes of the id columns, unless the file has no rows.
    pub(super) fn get_selection(&self) -> Option<(&Schema, [usize; N])> {
        match &self.file {
            TableFile::Delimited(file) => file.get_selection(),
            TableFile::Parquet(file) => file.get_selection(),
        }
    }

    /// Describes the chosen columns and direction.
    pub(super) fn describe_columns(&self) -> String {
        match &self.file {
            TableFile::Delimited(file) => file.describe_columns(),
            TableFile::Parquet(file) => file.describe_columns(),
        }
    }

    /// Returns messages about skipped rows, which may have been meant as data, and a lack of data.
    pub(super) fn list_warnings(&self) -> Vec<String> {
        let mut warnings = match &self.file {
            TableFile::Delimited(file) => file.list_warnings(),
            TableFile::Parquet(_) => Vec::new(),
        };
        if self.get_selection().is_none() {
            warnings.push(format!("{}: no row of ids was found", self.name));
        }
        warnings
    }

    /// Returns the events of all rows, in order, a block at a time, and last an error if the file
    /// declares another number of rows.
    pub fn read_events(self) -> impl Iterator<Item = Result<Vec<GraphEvent>>> + Send {
        let name = self.name.clone();
        let mut declaration = match &self.file {
            TableFile::Delimited(file) => file.get_declared_row_count(),
            TableFile::Parquet(_) => None,
        };
        let mut blocks = self.read_selected_blocks(|_| true).fuse();
        let mut row_count = 0;
        std::iter::from_fn(move || match blocks.next() {
            Some(block) => Some(block.map(|block| {
                row_count += block.row_count;
                block.events
            })),
            None => {
                let (declared_count, line_number) = declaration.take()?;
                (declared_count != row_count).then(|| Err(anyhow!(
                    "{name}:{line_number}: the size line declares {declared_count} entries, but the \
                     file has {row_count}; restore the whole file, or correct the size line"
                )))
            }
        })
    }

    /// Parses each block for whose index `is_selected` holds. It does not check the number of rows.
    pub fn read_selected_blocks(
        self,
        is_selected: impl Fn(u64) -> bool + Send + 'static,
    ) -> Box<dyn Iterator<Item = Result<ParsedBlock>> + Send> {
        let convert_rows = move |index, rows: &[IdRow<N>]| {
            if !self.accepts_round_ids {
                check_rounding(&self.name, index, rows)?;
            }
            let mut events = Vec::with_capacity(rows.len());
            for &row in rows {
                (self.append_events)(row, &mut events);
            }
            Ok(ParsedBlock {
                index,
                row_count: rows.len() as u64,
                events,
            })
        };
        match self.file {
            TableFile::Delimited(file) => Box::new(file.map_blocks(is_selected, convert_rows)),
            TableFile::Parquet(file) => Box::new(file.map_blocks(is_selected, convert_rows)),
        }
    }
}
