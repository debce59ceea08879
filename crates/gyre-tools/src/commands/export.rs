//! `gyre export`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use gyre_client::{EpochSelector, ExportFormat};
use tokio::io::AsyncBufReadExt;

use crate::connection::ConnectionArgs;

const END_LINE: &[u8] = b"{\"end\":true}\n";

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

impl ExportArgs {
    pub(super) async fn run(self) -> Result<()> {
        let Some(path) = &self.output else {
            return self.write_export(&mut io::stdout()).await;
        };
        let describe_failure = || format!("cannot write {}", path.display());
        if path.exists() && !path.is_file() {
            return self
                .write_export(&mut std::fs::File::create(path).with_context(describe_failure)?)
                .await;
        }
        let mut file = tempfile::Builder::new()
            .make_in(path.parent().unwrap_or(Path::new(".")), |path| {
                std::fs::File::create_new(path)
            })
            .with_context(describe_failure)?;
        self.write_export(&mut file).await?;
        file.persist(path).with_context(describe_failure).map(drop)
    }

    async fn write_export(&self, output: &mut impl Write) -> Result<()> {
        let has_results = self.json || self.format == Format::Results;
        let format = if has_results {
            ExportFormat::Results
        } else {
            ExportFormat::Edges
        };
        let mut reader = self
            .connection
            .connect()?
            .export(self.epoch, format)
            .await?;
        let mut tail = Vec::new();
        loop {
            let chunk = reader
                .fill_buf()
                .await
                .map_err(|error| anyhow!("the export is truncated: {error}"))?;
            if chunk.is_empty() {
                ensure!(
                    !has_results || tail == END_LINE,
                    "the export is truncated: its last line is missing"
                );
                return Ok(output.flush()?);
            }
            output.write_all(chunk)?;
            tail.extend_from_slice(chunk);
            tail.drain(..tail.len().saturating_sub(END_LINE.len()));
            let byte_count = chunk.len();
            reader.consume(byte_count);
        }
    }
}
