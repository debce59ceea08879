//! Edge lists and seeds files as events.
//!
//! The reader of a file format describes its columns to [`Columns::select_indexes`], and yields
//! numbered blocks of [`IdRow`]s. Nothing else here depends on the format.

use anyhow::{Result, anyhow};
use gyre_model::GraphEvent;

use super::columns::{Columns, IdRow, Schema, normalize_name};
use super::delimited::{DelimitedFile, parse_id};
use super::directory::PartitionColumn;
use super::edge_type::{TypeColumns, is_type_name, is_type_value};
use super::parquet::ParquetFile;
use super::rounding::check_rounding;
use super::source::InputSource;
use super::summary_rows::{HEADER_REMEDY, RowTotals};
use super::{EdgeListArgs, quote_excerpt};

/// Appends the events of a row.
type AppendEvents<const N: usize> = fn(IdRow<N>, &mut Vec<GraphEvent>);

enum TableFile<const N: usize> {
    Delimited(Box<DelimitedFile<N>>),
    Parquet(Box<ParquetFile<N>>),
}

impl<const N: usize> TableFile<N> {
    fn type_columns(&self) -> &TypeColumns<N> {
        match self {
            Self::Delimited(file) => file.type_columns(),
            Self::Parquet(file) => file.type_columns(),
        }
    }
}

/// An open file with `N` account ids per row.
pub(crate) struct Table<const N: usize> {
    pub(super) name: String,
    pub(super) columns: Columns<N>,
    file: TableFile<N>,
    /// The relations in the type columns of the first rows and of the directories.
    pub(super) relations: Vec<Vec<u8>>,
    append_events: AppendEvents<N>,
    accepts_round_ids: bool,
}

/// How Hive, Spark and pandas name the partition of the rows without a value.
const NULL_PARTITION_VALUE: &str = "__HIVE_DEFAULT_PARTITION__";

/// The events of one block of a table.
pub(crate) struct ParsedBlock<const N: usize> {
    pub index: u64,
    totals: RowTotals<N>,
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
        let name = source.name.clone();
        let partition_columns = std::mem::take(&mut source.partition_columns);
        let (args, mut relations) = (&mut args.clone(), Vec::new());
        for column in &partition_columns {
            apply_partition_type::<N>(column, args, &mut relations)
                .map_err(|reason| anyhow!("{name}: in its directories' names, {reason}"))?;
        }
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
            relations: [relations, file.type_columns().list_relations()].concat(),
            file,
            append_events,
            accepts_round_ids: args.accept_round_ids,
        });
        let selection = table.as_ref().ok().and_then(Self::get_selection);
        let has_rows = selection.is_some();
        let id_column = partition_columns.iter().find(|column| {
            parse_id(column.value.as_bytes()).is_some()
                && (!column.is_location || columns.is_id_name(&column.key))
                && columns.may_have_ids_in(&column.key, selection)
        });
        let reason = id_column.map(|PartitionColumn { key, value, .. }| {
            format!(
                "the partition column {} with the value {value} could hold ids, which are not read \
                 from directory names; if it does, write it into the files",
                quote_excerpt(key.as_bytes())
            )
        });
        match (table, reason) {
            (Ok(_), Some(reason)) if has_rows => {
                Err(anyhow!("{name}: {}", columns.suggest_options(&reason)))
            }
            (Err(error), Some(reason)) => Err(anyhow!("{error:#}; {reason}")),
            (table, _) => table,
        }
    }

    pub(super) fn type_columns(&self) -> &TypeColumns<N> {
        self.file.type_columns()
    }

    /// Returns whether the file names its columns, as it would even without rows.
    pub(super) fn has_header(&self) -> bool {
        match &self.file {
            TableFile::Delimited(file) => file.has_header(),
            TableFile::Parquet(_) => true,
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
    /// declares another number of rows, or if its first or last row describes the others.
    pub fn read_events(self) -> impl Iterator<Item = Result<Vec<GraphEvent>>> + Send {
        let name = self.name.clone();
        let (mut declaration, mut count_line) = match &self.file {
            TableFile::Delimited(file) => (file.get_declared_row_count(), file.get_count_line()),
            TableFile::Parquet(_) => (None, None),
        };
        let mut blocks = self.read_selected_blocks(|_| true).fuse();
        let mut totals = RowTotals::default();
        std::iter::from_fn(move || {
            if let Some(block) = blocks.next() {
                return Some(block.map(|block| {
                    totals.append(block.totals);
                    block.events
                }));
            }
            let totals = std::mem::take(&mut totals);
            let row_count = totals.row_count;
            if totals.ends_with_sums() {
                return Some(Err(anyhow!(
                    "{name}: the last row has the sums of the other rows' ids; delete it"
                )));
            } else if let Some((counts, line_number)) = count_line.take()
                && counts.describes(&totals)
            {
                return Some(Err(anyhow!(
                    "{name}:{line_number}: the first row ends with the number of the other rows, {}, \
                     so it may be a size line; {HEADER_REMEDY}",
                    row_count - 1
                )));
            }
            let (declared_count, line_number) = declaration.take()?;
            (declared_count != row_count).then(|| Err(anyhow!(
                "{name}:{line_number}: the size line declares {declared_count} entries, but the \
                 file has {row_count}; restore the whole file, or correct the size line"
            )))
        })
    }

    /// Parses each block for whose index `is_selected` holds. It does not check the number of rows.
    pub fn read_selected_blocks(
        self,
        is_selected: impl Fn(u64) -> bool + Send + 'static,
    ) -> Box<dyn Iterator<Item = Result<ParsedBlock<N>>> + Send> {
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
                totals: RowTotals::new(rows, index == 0),
                events,
            })
        };
        match self.file {
            TableFile::Delimited(file) => Box::new(file.map_blocks(is_selected, convert_rows)),
            TableFile::Parquet(file) => Box::new(file.map_blocks(is_selected, convert_rows)),
        }
    }
}

/// Reads a partition `column` as a type column of the file would be read. It adds its direction to
/// `args`, and its relation to `relations`.
fn apply_partition_type<const N: usize>(
    column: &PartitionColumn,
    args: &mut EdgeListArgs,
    relations: &mut Vec<Vec<u8>>,
) -> Result<(), String> {
    let value = match column.value.as_str() {
        NULL_PARTITION_VALUE => &[],
        value => value.as_bytes(),
    };
    let mut type_columns = TypeColumns::<N>::new(args);
    let mut name = normalize_name(column.key.as_bytes());
    if column.has_types && N > 1 && !is_type_name(&name) {
        name = "type".to_owned();
    }
    if is_type_name(&name) {
        type_columns.add_column(0, &name, std::iter::once(value));
        args.partition_direction = type_columns.read_direction(&[value])?;
        relations.extend(type_columns.list_relations());
    } else if type_columns.reads_directions && is_type_value(value) {
        return Err(format!(
            "{} may be an edge type; name the directory type={}, or pass --directed or --undirected",
            quote_excerpt(value),
            column.value
        ));
    }
    Ok(())
}
