//! Tables as Parquet files.

mod batches;
mod footer;
mod marks;
mod values;

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use parquet::basic::LogicalType;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::schema::types::ColumnDescPtr;
use serde_json::Value as JsonValue;

use self::batches::{RowBatch, RowCursor, SearchedColumn};
use self::footer::{PandasIndex, list_pandas_indexes, open_reader};
use self::marks::are_rows_live;
use self::values::{ColumnValues, Value, ValueType, describe_type};
use super::columns::{Columns, IdRow, SAMPLE_ROW_COUNT, Schema, could_be_ids, normalize_name};
use super::edge_type::{TypeColumns, is_type_name};
use super::row_marks::{MARKED_ROW_REMEDY, RowMark};
use super::{EdgeListArgs, InputSource, quote_excerpt};
use crate::parallel::map_in_parallel;

/// The blocks identify a load, so another value makes a later release load a file again.
const BLOCK_ROW_COUNT: usize = 1 << 15;
/// The number of column names that a refusal shows.
const PREVIEW_COLUMN_COUNT: usize = 20;
/// The start of the name under which pandas stores an unnamed row index.
const PANDAS_INDEX_PREFIX: &str = "__index_level_";

/// Runs `decode`, whose state must not be used after an error. The library panics on some corrupt pages.
fn catch_decoder_panic<T>(decode: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(decode)).unwrap_or_else(|_| {
        Err(anyhow!(
            "the Parquet decoder has failed, so the file is corrupt"
        ))
    })
}

/// An open Parquet file with `N` account ids per row.
pub(super) struct ParquetFile<const N: usize> {
    name: String,
    reader: SerializedFileReader<File>,
    columns: Columns<N>,
    schema: Schema,
    indexes: [usize; N],
    type_columns: TypeColumns<N>,
    /// The type columns, and the other text columns, which may have directions and removals.
    searched_columns: Vec<SearchedColumn>,
    is_undirected: bool,
}

impl<const N: usize> ParquetFile<N> {
    pub fn open(source: InputSource, columns: Columns<N>, args: &EdgeListArgs) -> Result<Self> {
        let name = source.name.clone();
        let file = source.into_seekable_file()?;
        let reader = catch_decoder_panic(|| open_reader(file)).with_context(|| {
            format!("{name}: the Parquet file is truncated, concatenated, corrupt or encrypted")
        })?;
        let mut file = Self {
            name,
            reader,
            indexes: columns.get_default_indexes(&[]),
            columns,
            schema: Schema::default(),
            type_columns: TypeColumns::new(args),
            searched_columns: Vec::new(),
            is_undirected: args.undirected || args.partition_direction == Some(true),
        };
        if file.has_rows() {
            file.select_id_columns()?;
            file.select_type_columns()?;
            file.parse_block(&file.read_rows(&mut file.create_cursor(), 1)?)?;
        }
        Ok(file)
    }

    fn has_rows(&self) -> bool {
        self.reader.metadata().file_metadata().num_rows() != 0
    }

    fn get_descriptors(&self) -> &[ColumnDescPtr] {
        self.reader
            .metadata()
            .file_metadata()
            .schema_descr()
            .columns()
    }

    fn select_id_columns(&mut self) -> Result<()> {
        let paths = Vec::from_iter(
            self.get_descriptors()
                .iter()
                .map(|column| column.path().string()),
        );
        let is_row_index = |index: usize| paths[index].starts_with(PANDAS_INDEX_PREFIX);
        self.schema.names =
            Vec::from_iter((0..paths.len()).map(|index| match is_row_index(index) {
                true => String::new(),
                false => normalize_name(paths[index].as_bytes()),
            }));
        let pandas_indexes = list_pandas_indexes(self.reader.metadata())
            .with_context(|| format!("cannot read {}", self.name))?;
        let mut range_names = Vec::new();
        for index in pandas_indexes {
            match index {
                PandasIndex::Column(path) => {
                    (self.schema.moved_indexes).extend(paths.iter().position(|it| *it == path));
                }
                PandasIndex::Range {
                    name: JsonValue::String(name),
                    ..
                } => range_names.push(name),
                // Without a name, these are row numbers.
                PandasIndex::Range {
                    name: JsonValue::Null,
                    start,
                    step,
                } if N > 1 || (start, step) == (0, 1) => {}
                PandasIndex::Range { .. } => range_names.push(String::new()),
            }
        }
        // The other columns are decoded only if the result depends on their values.
        self.schema.could_hold_ids = vec![true; paths.len()];
        if self.columns.select_indexes(&self.schema).is_err() {
            for index in 0..paths.len() {
                let sample = self.read_sample(index)?;
                let values = sample.iter().flat_map(ColumnValues::iter);
                self.schema.could_hold_ids[index] =
                    !is_row_index(index) && could_be_ids(values.filter_map(Value::to_number));
            }
        }
        let refuse = |cause: String| {
            let excerpts = (paths.iter().take(PREVIEW_COLUMN_COUNT))
                .map(|path| quote_excerpt(path.as_bytes()));
            let (reason, preview) = (
                self.columns.suggest_options(&cause),
                Vec::from_iter(excerpts).join(", "),
            );
            anyhow!("{}: {reason}; the columns are [{preview}]", self.name)
        };
        let indexes = self.columns.select_indexes(&self.schema);
        let selection = indexes
            .as_ref()
            .ok()
            .map(|&indexes| (&self.schema, indexes));
        if let Some(name) = range_names
            .iter()
            .find(|name| self.columns.may_have_ids_in(name, selection))
        {
            return Err(refuse(format!(
                "the pandas index {} could hold ids, but is stored in no column; if it does, write \
                 the file after reset_index()",
                quote_excerpt(name.as_bytes())
            )));
        }
        self.indexes = indexes.map_err(refuse)?;
        for (column, index) in self.columns.0.iter().zip(self.indexes) {
            let descriptor = &self.get_descriptors()[index];
            if ValueType::from_column(descriptor).is_none() {
                return Err(refuse(format!(
                    "{} is {}, whose type {} cannot hold ids",
                    column.role,
                    self.schema.describe_column(index),
                    describe_type(descriptor)
                )));
            }
        }
        Ok(())
    }

    fn select_type_columns(&mut self) -> Result<()> {
        for (index, name) in self.schema.names.iter().enumerate() {
            let descriptor = &self.get_descriptors()[index];
            let Some(value_type) = ValueType::from_column(descriptor) else {
                ensure!(
                    RowMark::from_name(name).is_none_or(|mark| are_rows_live(
                        &self.reader,
                        index,
                        mark
                    )
                    .unwrap_or(false)),
                    "{}: {} may mark rows as deleted; {MARKED_ROW_REMEDY}",
                    self.name,
                    self.schema.describe_column(index),
                );
                ensure!(
                    !self.type_columns.requires_known_words(name)
                        || descriptor.logical_type_ref() == Some(&LogicalType::Unknown),
                    "{}: {} may say what a row means, but its type {} holds no words; if every row \
                     is to be added as it is, rename the column",
                    self.name,
                    self.schema.describe_column(index),
                    describe_type(descriptor)
                );
                continue;
            };
            let is_searched_text =
                value_type == ValueType::Text && N > 1 && !self.indexes.contains(&index);
            if !is_type_name(name) && !is_searched_text {
                continue;
            }
            let mut column = SearchedColumn {
                index,
                keeps_all_values: true,
            };
            let mut cursor = RowCursor::new(Vec::new(), vec![column]);
            let is_required = self.type_columns.reads_directions || is_type_name(name);
            let batches = match self.read_rows(&mut cursor, SAMPLE_ROW_COUNT) {
                Err(_) if !is_required => continue,
                batches => batches?,
            };
            let sample =
                (batches.iter().flat_map(|batch| &batch.type_values)).map(|it| &it.text[..]);
            column.keeps_all_values = self.type_columns.add_column(index, name, sample);
            if is_required || column.keeps_all_values {
                self.searched_columns.push(column);
            }
        }
        Ok(())
    }

    /// Returns the first values of the column at `index`, or none if its type cannot hold ids.
    fn read_sample(&self, index: usize) -> Result<Vec<ColumnValues>> {
        if ValueType::from_column(&self.get_descriptors()[index]).is_none() {
            return Ok(Vec::new());
        }
        let batches = self.read_rows(
            &mut RowCursor::new(vec![index], Vec::new()),
            SAMPLE_ROW_COUNT,
        )?;
        Ok(batches
            .into_iter()
            .flat_map(|batch| batch.columns)
            .collect())
    }

    /// Returns a cursor over the id columns, which searches the others.
    fn create_cursor(&self) -> RowCursor {
        RowCursor::new(self.indexes.into(), self.searched_columns.clone())
    }

    fn read_rows(&self, cursor: &mut RowCursor, row_count: usize) -> Result<Vec<RowBatch>> {
        catch_decoder_panic(|| cursor.read_rows(&self.reader, row_count))
            .with_context(|| format!("cannot read {}", self.name))
    }

    /// Returns the schema and the indexes of the id columns, unless the file has no rows.
    pub fn get_selection(&self) -> Option<(&Schema, [usize; N])> {
        self.has_rows().then_some((&self.schema, self.indexes))
    }

    pub fn type_columns(&self) -> &TypeColumns<N> {
        &self.type_columns
    }

    pub fn describe_columns(&self) -> String {
        let type_index = self.type_columns.indexes.first().copied();
        let type_index = type_index.filter(|_| self.type_columns.reads_directions);
        (self.columns).describe_selection(
            &self.schema,
            self.indexes,
            self.is_undirected,
            type_index,
        )
    }

    /// Calls `map` in parallel with the index and the rows of each block that `is_selected`.
    pub fn map_blocks<T: Send>(
        self,
        is_selected: impl Fn(u64) -> bool + Send,
        map: impl Fn(u64, &[IdRow<N>]) -> Result<T> + Send + Sync,
    ) -> impl Iterator<Item = Result<T>> + Send {
        let mut cursor = self.has_rows().then(|| self.create_cursor());
        let file = Arc::new(self);
        let parser = Arc::clone(&file);
        let read_block = move || match file.read_rows(cursor.as_mut()?, BLOCK_ROW_COUNT) {
            Ok(batches) if batches.is_empty() => None,
            block => Some(block.inspect_err(|_| cursor = None)),
        };
        let blocks = (0..)
            .zip(std::iter::from_fn(read_block))
            .filter(move |(index, block)| block.is_err() || is_selected(*index));
        map_in_parallel(blocks, move |(index, block)| {
            map(index, &parser.parse_block(&block?)?)
        })
    }

    fn parse_block(&self, batches: &[RowBatch]) -> Result<Vec<IdRow<N>>> {
        let empty_row = IdRow {
            ids: [0; N],
            has_total_label: false,
            is_undirected: self.is_undirected,
        };
        let mut rows = Vec::new();
        for batch in batches {
            let start = rows.len();
            rows.resize(start + batch.row_count, empty_row);
            self.parse_batch(batch, &mut rows[start..])
                .map_err(|(offset, reason)| {
                    anyhow!(
                        "{}: row {}: {reason}",
                        self.name,
                        batch.first_row_number + offset
                    )
                })?;
        }
        Ok(rows)
    }

    /// Fills `rows` from `batch`, or returns the offset of an invalid row and the reason.
    fn parse_batch(&self, batch: &RowBatch, rows: &mut [IdRow<N>]) -> Result<(), (usize, String)> {
        for (position, values) in batch.columns.iter().enumerate() {
            let role = self.columns.0[position].role;
            for (offset, (row, value)) in rows.iter_mut().zip(values.iter()).enumerate() {
                row.ids[position] =
                    (value.to_id()).ok_or_else(|| (offset, value.describe_invalid_id(role)))?;
            }
        }
        let mut fields = vec![&[][..]; self.schema.names.len()];
        let changes = batch
            .type_values
            .chunk_by(|a, b| a.row_offset == b.row_offset);
        let mut changes = changes.peekable();
        while let Some(values) = changes.next() {
            for value in values {
                fields[value.column_index] = &value.text;
            }
            let start = values[0].row_offset;
            let end = changes.peek().map_or(rows.len(), |next| next[0].row_offset);
            let direction = self.type_columns.read_direction(&fields);
            if direction.map_err(|reason| (start, reason))? == Some(true) {
                (rows[start..end].iter_mut()).for_each(|row| row.is_undirected = true);
            }
        }
        Ok(())
    }
}
