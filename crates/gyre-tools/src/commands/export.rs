//! `gyre export`.

use std::fmt;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use gyre_client::{Client, EpochSelector, ExportFormat};
use tempfile::NamedTempFile;
use tokio::io::AsyncBufReadExt;

use crate::connection::ConnectionArgs;

/// How often an export to a file starts before its truncation is an error.
const MAX_ATTEMPT_COUNT: u32 = 3;

/// The arguments of `gyre export`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre export --output results.jsonl
  gyre export --epoch 1200 --format edges | gzip > edges.txt.gz")]
pub struct ExportArgs {
    /// Epoch number, latest, or a time such as 2027-01-31T12:00:00Z
    #[arg(long, default_value = "latest")]
    epoch: EpochSelector,
    /// What to write
    #[arg(long, value_enum, default_value = "results")]
    format: Format,
    /// Print JSON Lines; the same as --format results
    #[arg(long, conflicts_with = "format")]
    json: bool,
    /// File to create once the export is whole [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Read what the node knows, even without a metadata quorum; latest may lag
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
    pub(super) async fn run(self) -> Result<()> {
        let client = self.connection.connect()?;
        let client = client.with_stale_reads(self.allow_stale);
        let Some(path) = &self.output else {
            return self.write_export(&client, &mut io::stdout()).await;
        };
        let describe_failure = || format!("cannot write {}", path.display());
        if path.exists() && (!path.is_file() || is_descriptor(path)) {
            let mut file = File::options()
                .append(true)
                .open(path)
                .with_context(describe_failure)?;
            return self.write_export(&client, &mut file).await;
        }
        let path = resolve_links(path).with_context(describe_failure)?;
        let directory = path.parent().with_context(describe_failure)?;
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let mut file = tempfile::Builder::new()
                .make_in(directory, |path| File::create_new(path))
                .with_context(describe_failure)?;
            match self.write_export(&client, &mut file).await {
                Ok(()) => {
                    return persist_durably(file, directory, &path).with_context(describe_failure);
                }
                Err(error)
                    if error.is::<TruncationError>() && attempt_count < MAX_ATTEMPT_COUNT =>
                {
                    _ = writeln!(io::stderr(), "{error}; starting it again");
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn write_export(&self, client: &Client, output: &mut impl Write) -> Result<()> {
        let format = if self.json || self.format == Format::Results {
            ExportFormat::Results
        } else {
            ExportFormat::Edges
        };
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

/// Returns the absolute path that opening `path` would write, even if no such file exists.
fn resolve_links(path: &Path) -> io::Result<PathBuf> {
    match path.canonicalize() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => match path.read_link() {
            Ok(target) => resolve_links(&path.with_file_name(target)),
            Err(_) => std::path::absolute(path),
        },
        result => result,
    }
}

/// Renames `file` to `path` in `directory`, so that a power loss cannot leave a part of it there.
fn persist_durably(file: NamedTempFile, directory: &Path, path: &Path) -> io::Result<()> {
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(directory)?.sync_all()
}
