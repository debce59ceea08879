//! `gyre export`.

mod table;
mod writer;

use std::fmt;
use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use gyre_client::{Client, EpochSelector, ExportFormat};
use tokio::io::AsyncBufReadExt;

use self::table::Table;
use self::writer::{CsvWriter, ParquetWriter, extract_io_error};
use crate::connection::ConnectionArgs;
use crate::output::print_diagnostic;
use crate::replacement::Replacement;
use crate::terminal::DataWriter;

/// How often an export to a file starts before its truncation is an error.
const MAX_ATTEMPT_COUNT: u32 = 3;

/// The arguments of `gyre export`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre export --table accounts --output accounts.parquet
  gyre export --table trending --format csv
  gyre export --output results.jsonl
  gyre export --epoch 1200 --format edges | gzip > edges.txt.gz")]
pub struct ExportArgs {
    /// The table to write: accounts, edges, trending, or the name of a view or a result
    #[arg(long, required_if_eq_any = [("format", "parquet"), ("format", "csv")])]
    table: Option<String>,
    /// What to write [default: results; with --table, parquet for a FILE.parquet, or else csv]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// Print JSON Lines; the same as --format results
    #[arg(long, conflicts_with_all = ["format", "table"])]
    json: bool,
    #[command(flatten)]
    download: DownloadArgs,
}

/// The arguments of `export` in a job with its own events.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre export --table NAME --output rows.parquet
  gyre export --table NAME --epoch 1200 --format csv")]
pub struct JobExportArgs {
    /// The result to write
    #[arg(long)]
    table: String,
    /// The file format [default: parquet for a FILE.parquet, or else csv]
    #[arg(long, value_enum)]
    format: Option<TableFormat>,
    #[command(flatten)]
    download: DownloadArgs,
}

#[derive(clap::Args)]
struct DownloadArgs {
    /// Epoch number, latest, or a time such as 2027-01-31T12:00:00Z
    #[arg(long, default_value = "latest")]
    epoch: EpochSelector,
    /// File to create once the export is whole [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Read what the node knows; latest may lag. Without tokens, it needs no metadata quorum
    #[arg(long)]
    allow_stale: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// Communities, rank and trending, as JSON Lines
    Results,
    /// The graph, as an edge list
    Edges,
    /// The --table, as Parquet
    Parquet,
    /// The --table, as CSV with a header
    Csv,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum TableFormat {
    Parquet,
    Csv,
}

#[derive(Clone, Copy)]
enum Content<'a> {
    /// The unchanged body of the HTTP export.
    Lines(ExportFormat),
    /// Without a format, the extension of the output selects it.
    Table(Table<'a>, Option<TableFormat>),
}

/// A download that failed after it had begun.
#[derive(Debug)]
struct TruncationError(io::Error);

impl fmt::Display for TruncationError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "the export is truncated: {}", self.0)
    }
}

impl std::error::Error for TruncationError {}

impl ExportArgs {
    pub(super) async fn run(mut self) -> Result<()> {
        let mut content = match (self.table.as_deref().map(Table::from_name), self.format) {
            (None, Some(Format::Edges)) => Content::Lines(ExportFormat::Edges),
            (None, _) => Content::Lines(ExportFormat::Results),
            (Some(table), None) => Content::Table(table, None),
            (Some(table), Some(Format::Csv)) => Content::Table(table, Some(TableFormat::Csv)),
            (Some(table), Some(Format::Parquet)) => {
                Content::Table(table, Some(TableFormat::Parquet))
            }
            (Some(_), Some(Format::Results | Format::Edges)) => {
                let message = "--table needs --format parquet or --format csv\n";
                clap::Error::raw(clap::error::ErrorKind::ArgumentConflict, message).exit()
            }
        };
        if let Content::Table(table, _) = &mut content {
            let client = self.download.connect()?;
            (*table, self.download.epoch) =
                table.resolve_view(&client, self.download.epoch).await?;
        }
        self.download.export_content(content).await
    }
}

impl JobExportArgs {
    pub(super) async fn run(self) -> Result<()> {
        let content = Content::Table(Table::NamedResult(&self.table), self.format);
        self.download.export_content(content).await
    }
}

impl DownloadArgs {
    fn connect(&self) -> Result<Client> {
        Ok((self.connection.connect()?).with_stale_reads(self.allow_stale))
    }

    async fn export_content(&self, content: Content<'_>) -> Result<()> {
        let client = self.connect()?;
        let Some(path) = &self.output else {
            return self.write_export(&client, content, io::stdout()).await;
        };
        let describe_failure = || format!("cannot write {}", path.display());
        if path.exists() && (!path.is_file() || is_descriptor(path)) {
            let file = File::options()
                .append(true)
                .open(path)
                .with_context(describe_failure)?;
            return self.write_export(&client, content, file).await;
        }
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let replacement = Replacement::new(path).with_context(describe_failure)?;
            match self
                .write_export(&client, content, replacement.file.try_clone()?)
                .await
            {
                Ok(()) => return replacement.persist().with_context(describe_failure),
                Err(error)
                    if error.is::<TruncationError>() && attempt_count < MAX_ATTEMPT_COUNT =>
                {
                    print_diagnostic(format_args!("{error}; starting it again"));
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn infer_table_format(&self) -> TableFormat {
        match self.output.as_deref().and_then(Path::extension) {
            Some(extension) if extension.eq_ignore_ascii_case("parquet") => TableFormat::Parquet,
            _ => TableFormat::Csv,
        }
    }

    async fn write_export(
        &self,
        client: &Client,
        content: Content<'_>,
        output: impl Write + IsTerminal + Send,
    ) -> Result<()> {
        let output = &mut DataWriter::new(output);
        let (table, format) = match content {
            Content::Lines(format) => return self.copy_lines(client, format, output).await,
            Content::Table(table, format) => (table, format),
        };
        match format.unwrap_or_else(|| self.infer_table_format()) {
            TableFormat::Parquet if output.is_terminal => {
                bail!("cannot write Parquet to a terminal; pass --output with a file")
            }
            TableFormat::Parquet => {
                let writer = ParquetWriter::new(output, table.get_schema())?;
                (table.download_rows(client, self.epoch, writer).await).map_err(extract_io_error)
            }
            TableFormat::Csv => {
                let writer = CsvWriter::new(output, table.get_schema())?;
                table.download_rows(client, self.epoch, writer).await
            }
        }
    }

    async fn copy_lines(
        &self,
        client: &Client,
        format: ExportFormat,
        output: &mut impl Write,
    ) -> Result<()> {
        let mut reader = client.export(self.epoch, format).await?;
        loop {
            let chunk = reader.fill_buf().await.map_err(TruncationError)?;
            if chunk.is_empty() {
                return Ok(output.flush()?);
            }
            output.write_all(chunk)?;
            let byte_count = chunk.len();
            reader.consume(byte_count);
        }
    }
}

/// Returns whether the existing `path` leads through an open descriptor, as `/dev/stdout` does.
fn is_descriptor(path: &Path) -> bool {
    let directory = path.parent().and_then(|it| it.canonicalize().ok());
    directory.is_some_and(|directory| directory.starts_with("/proc"))
        || (path.read_link()).is_ok_and(|target| is_descriptor(&path.with_file_name(target)))
}
