//! The columns of each table, and the download of its rows.

use anyhow::{Context, Result, bail, ensure};
use gyre_client::{Client, EpochSelector, ExportFormat, Method, encode_path};
use gyre_model::api::ResultRow;
use gyre_model::{Epoch, TopicCount};
use serde::Deserialize;
use tokio::io::AsyncBufReadExt;

use super::TruncationError;
use super::writer::ColumnType::{Integer, Text};
use super::writer::{Cell, Schema, TableWriter};

/// The largest `limit` of a page.
const PAGE_ROW_COUNT: usize = 10_000;

#[derive(Clone, Copy)]
pub(super) enum Table<'a> {
    Accounts,
    Edges,
    Trending,
    NamedResult(&'a str),
    View(&'a str),
}

/// Any [`ExportLine`](gyre_model::api::ExportLine), without the buffering of an untagged enum.
#[derive(Deserialize)]
struct ResultLine<'a> {
    account: Option<&'a str>,
    #[serde(default)]
    community: &'a str,
    rank_units: Option<u64>,
    in_degree: Option<u64>,
    out_degree: Option<u64>,
    #[serde(default)]
    trending: Vec<TopicCount>,
}

/// A [`ResultPage`](gyre_model::api::ResultPage) with its epoch.
#[derive(Deserialize)]
struct Page {
    epoch: Epoch,
    rows: Vec<ResultRow>,
    next_after: Option<String>,
}

impl<'a> Table<'a> {
    /// Returns the table `name` of a social job.
    pub fn from_name(name: &'a str) -> Self {
        match name {
            "accounts" => Self::Accounts,
            "edges" => Self::Edges,
            "trending" => Self::Trending,
            _ => Self::NamedResult(name),
        }
    }

    /// Returns the table at `epoch` of a social job, where a name can be a view's, and that epoch.
    pub async fn resolve_view(
        self,
        client: &Client,
        epoch: EpochSelector,
    ) -> Result<(Self, EpochSelector)> {
        let Self::NamedResult(name) = self else {
            return Ok((self, epoch));
        };
        let summary = client.get_summary(epoch).await?;
        let is_result = summary.results.contains_key(name);
        if is_result {
            let views = client.list_views(summary.epoch.into()).await?.value.views;
            ensure!(
                views.iter().all(|view| view.definition.name != name),
                "{name:?} is both a view and a result at epoch {}; define the view under another name, \
                 and run `gyre view drop {name}`",
                summary.epoch
            );
        }
        Ok((
            if is_result { self } else { Self::View(name) },
            summary.epoch.into(),
        ))
    }

    pub fn get_schema(self) -> &'static Schema {
        match self {
            Self::Accounts => &[
                ("account", Integer),
                ("community", Integer),
                ("rank_units", Integer),
                ("in_degree", Integer),
                ("out_degree", Integer),
            ],
            Self::Edges => &[("source", Integer), ("target", Integer)],
            Self::Trending => &[("community", Integer), ("topic", Text), ("count", Integer)],
            Self::NamedResult(_) => &[("key", Text), ("value", Text)],
            Self::View(_) => &[("group", Integer), ("account", Integer)],
        }
    }

    /// Writes the rows of `epoch`, and finishes `writer` only if all have arrived.
    pub async fn download_rows(
        self,
        client: &Client,
        epoch: EpochSelector,
        mut writer: impl TableWriter,
    ) -> Result<()> {
        match self {
            Self::Accounts => {
                let format = ExportFormat::ResultsWithDegrees;
                read_lines(client, epoch, format, |line| {
                    write_account(line, &mut writer)
                })
                .await
            }
            Self::Edges => {
                let format = ExportFormat::Edges;
                read_lines(client, epoch, format, |line| write_edge(line, &mut writer)).await
            }
            Self::Trending => {
                let format = ExportFormat::Results;
                read_lines(client, epoch, format, |line| {
                    write_topics(line, &mut writer)
                })
                .await
            }
            Self::NamedResult(name) => download_result(client, epoch, name, &mut writer).await,
            Self::View(name) => download_view(client, epoch, name, &mut writer).await,
        }?;
        writer.finish_table()
    }
}

/// Passes each complete line of an export to `handle_line`, without its line feed.
async fn read_lines(
    client: &Client,
    epoch: EpochSelector,
    format: ExportFormat,
    mut handle_line: impl FnMut(&str) -> Result<()>,
) -> Result<()> {
    let mut reader = client.export(epoch, format).await?;
    let mut buffer = Vec::new();
    loop {
        let chunk = reader.fill_buf().await.map_err(TruncationError)?;
        let byte_count = chunk.len();
        if byte_count == 0 {
            return Ok(());
        }
        buffer.extend_from_slice(chunk);
        reader.consume(byte_count);
        if let Some(end_index) = memchr::memrchr(b'\n', &buffer) {
            (str::from_utf8(&buffer[..end_index])?.split('\n')).try_for_each(&mut handle_line)?;
            buffer.drain(..=end_index);
        }
    }
}

fn write_account(line: &str, writer: &mut impl TableWriter) -> Result<()> {
    let row: ResultLine = serde_json::from_str(line)?;
    let Some(account) = row.account else {
        return Ok(());
    };
    let (Some(rank_units), Some(in_degree), Some(out_degree)) =
        (row.rank_units, row.in_degree, row.out_degree)
    else {
        bail!("the cluster exports no in_degree and out_degree; upgrade it to this release");
    };
    let (account, community) = (account.parse()?, row.community.parse()?);
    writer.write_row(&[account, community, rank_units, in_degree, out_degree].map(Cell::Integer))
}

fn write_edge(line: &str, writer: &mut impl TableWriter) -> Result<()> {
    let (source, target) = (line.split_once(' ')).context("an exported edge has no target")?;
    writer.write_row(&[source.parse()?, target.parse()?].map(Cell::Integer))
}

fn write_topics(line: &str, writer: &mut impl TableWriter) -> Result<()> {
    let row: ResultLine = serde_json::from_str(line)?;
    for TopicCount { topic, count } in &row.trending {
        let community = Cell::Integer(row.community.parse()?);
        writer.write_row(&[community, Cell::Text(topic), Cell::Integer(*count)])?;
    }
    Ok(())
}

/// Writes the rows of the result `name`. All pages are from the epoch of the first.
async fn download_result(
    client: &Client,
    mut epoch: EpochSelector,
    name: &str,
    writer: &mut impl TableWriter,
) -> Result<()> {
    let mut after = None;
    loop {
        let parameters = [("limit", PAGE_ROW_COUNT.to_string())]
            .into_iter()
            .chain(after);
        let path = encode_path(&format!("/v1/epochs/{epoch}/results"), &[name], parameters);
        let page: Page = client.request(Method::GET, &path).await?;
        for row in &page.rows {
            writer.write_row(&[row.key.get(), row.value.get()].map(Cell::Json))?;
        }
        let Some(next_after) = page.next_after else {
            return Ok(());
        };
        (epoch, after) = (page.epoch.into(), Some(("after", next_after)));
    }
}

/// Writes the accounts of the view `name` at the numbered `epoch`.
async fn download_view(
    client: &Client,
    epoch: EpochSelector,
    name: &str,
    writer: &mut impl TableWriter,
) -> Result<()> {
    let mut after = None;
    loop {
        let page = client.list_view_accounts(epoch, name, after).await;
        let page =
            page.with_context(|| format!("cannot export {name:?}, which is no table or result"))?;
        if page.value.overflow {
            bail!(
                "view {name:?} overflows at epoch {epoch}, so it has no rows; narrow its condition"
            );
        }
        for row in page.value.accounts {
            writer.write_row(&[row.group, row.account].map(Cell::Integer))?;
        }
        after = page.value.next_after;
        if after.is_none() {
            return Ok(());
        }
    }
}
